"""After a reboot of four members with two unordered writes of two votes each, a `leaderless` range stalls until an operator acts.

The fifth member stays down. --control restarts the four processes without a reboot.
"""

import time

from harness import IS_CONTROL, Cluster, pb, run_test


def test_closing(directory):
    cluster = Cluster(directory, node_count=5, replica_count=5, extra_lines=["[fault_injection]"]).initialize_cluster()
    cluster.run_command("range", "pin", "--all", "--protocol", "leaderless")
    cluster.put_value(b"key", b"acknowledged")
    cluster.wait_until_healthy()
    pairs = [cluster.nodes[:2], cluster.nodes[2:4]]
    for group in [*pairs, cluster.nodes[4:]]:
        for node in group:
            node.set_fault_rules(blocked_nodes=[other.id for other in cluster.nodes if other not in group])
    writes = [
        origin.channel.unary_unary("/epochkv.v1.KeyValue/Put").future(
            pb.PutRequest(key=b"key", value=b"pair-%d" % origin.id).SerializeToString(), timeout=10
        )
        for origin, _ in pairs
    ]
    time.sleep(0.5)
    assert not any(write.done() for write in writes), "a write has ended without a majority"
    cluster.stop_nodes()
    for node in [] if IS_CONTROL else cluster.nodes:
        node.remove_markers()
    cluster.start_nodes(cluster.nodes[:4])
    if cluster.read_value("key") is not None:
        return False
    output = cluster.run_command("cluster", "status", is_checked=False).stdout
    print(output)
    assert "confirm-disks" in output, "the range stalls, but the status does not name confirm-disks"
    return True


run_test(test_closing)
