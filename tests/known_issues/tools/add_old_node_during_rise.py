"""If the cluster version rises during `cluster add`, a node of the previous release stays listed, and the status is 4.

A proxy delays the command's request to add the node until the version has risen. --control upgrades no node meanwhile.
"""

import signal
import threading

from harness import BINARY, IS_CONTROL, Cluster, Node, get_previous_binary, run_test, wait_until
from tcp_proxy import start_proxy


def test_addition(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1, binary=get_previous_binary()).initialize_cluster()
    member, old_node = cluster.nodes[0], Node(cluster, 2)
    cluster.nodes.append(old_node)
    cluster.start_nodes([old_node])
    upgrade_lock, old_version = threading.Lock(), cluster.get_status(member.address)["cluster_version"]

    def get_status():
        return cluster.get_status(member.address)

    def upgrade_before_addition(request):
        if f"127.0.0.1:{old_node.port + 3}".encode() not in request or IS_CONTROL:
            return
        with upgrade_lock:
            if member.binary != BINARY:
                cluster.stop_nodes([member], signal.SIGTERM)
                member.binary = BINARY
                cluster.start_nodes([member])
                wait_until(lambda: get_status().get("cluster_version", 0) > old_version, 30)

    endpoint = start_proxy(member.port + 20, member.port, upgrade_before_addition)
    arguments = ["--timeout", "60s", "cluster", "add", old_node.address]
    result = cluster.run_command(*arguments, binary=BINARY, endpoints=endpoint, is_checked=False)
    print(f"status {result.returncode}", result.stdout, result.stderr)
    status = get_status()
    has_risen = status["cluster_version"] > old_version
    assert has_risen != IS_CONTROL, f"cluster_version is {status['cluster_version']}, and was {old_version}"
    is_listed = any(entry["id"] == old_node.id for entry in status["nodes"])
    assert has_risen or is_listed, "the node was not added to a cluster of its own version"
    return is_listed and result.returncode != 0


run_test(test_addition)
