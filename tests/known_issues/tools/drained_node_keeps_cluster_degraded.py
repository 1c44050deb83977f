"""A drained node that is stopped keeps the cluster degraded, although every range has all its replicas.

--control leaves the drained node running.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, run_test


def test_status(directory):
    cluster = Cluster(directory, node_count=4).initialize_cluster()
    cluster.run_command("cluster", "drain", 4)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.stop_nodes(cluster.nodes[3:], signal.SIGTERM)
    time.sleep(5)
    result = cluster.run_command("cluster", "status", "--wait", "15s", is_checked=False)
    print("status", result.returncode, result.stdout, result.stderr)
    return result.returncode != 0


run_test(test_status)
