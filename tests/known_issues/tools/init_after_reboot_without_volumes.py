"""After every machine has rebooted without its volume, `cluster init` succeeds, and reads find no key.

--control restarts the nodes without a reboot, so their markers remain.
"""

import os

from harness import IS_CONTROL, Cluster, run_test


def test_initialization(directory):
    cluster = Cluster(directory).initialize_cluster()
    cluster.put_value(b"key", b"acknowledged")
    cluster.stop_nodes()
    for node in cluster.nodes:
        os.rename(node.data_directory, f"{node.directory}/unmounted")
        if not IS_CONTROL:
            node.remove_markers()
    cluster.start_nodes()
    result = cluster.run_command("cluster", "init", "--replicas", 3, is_checked=False)
    print("cluster init: status", result.returncode, result.stderr)
    return result.returncode == 0 and cluster.read_value("key") == ""


run_test(test_initialization)
