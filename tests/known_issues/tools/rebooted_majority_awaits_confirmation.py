"""If one node of a bare majority has rebooted, the configuration log stalls also after `declare-lost` of the third node.

--control restarts that process without a reboot.
"""

from harness import IS_CONTROL, Cluster, run_test


def test_declaration(directory):
    cluster = Cluster(directory).initialize_cluster()
    cluster.put_value(b"key", b"acknowledged")
    _, rebooted_node, lost_node = cluster.nodes
    cluster.stop_nodes([lost_node, rebooted_node])
    if not IS_CONTROL:
        rebooted_node.remove_markers()
    cluster.start_nodes([rebooted_node])
    for _ in range(2):
        result = cluster.run_command("--timeout", "8s", "cluster", "declare-lost", lost_node.id, is_checked=False)
        print(f"status {result.returncode}", result.stdout, result.stderr)
        if result.returncode == 0:
            return False
    output = cluster.run_command("cluster", "status", is_checked=False).stdout
    print(output)
    assert "unverified-disks" in output, "declare-lost fails, but the status does not name unverified-disks"
    return True


run_test(test_declaration)
