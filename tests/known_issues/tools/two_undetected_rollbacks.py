"""If both holders of a write reboot on older copies of their directories, the range serves without that write.

--control rolls back only one of them.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_test


def test_rollbacks(directory):
    cluster = Cluster(directory).initialize_cluster()
    holders = cluster.nodes[:2]
    cluster.put_value(b"key", b"old")
    cluster.stop_nodes()
    for node in holders:
        shutil.copytree(node.data_directory, f"{node.directory}/older-copy")
    cluster.start_nodes(holders)
    cluster.run_command("--timeout", "30s", "put", "key", "acknowledged")
    cluster.stop_nodes()
    for node in holders[:1] if IS_CONTROL else holders:
        shutil.rmtree(node.data_directory)
        shutil.move(f"{node.directory}/older-copy", node.data_directory)
        node.remove_markers()
    cluster.start_nodes()
    return cluster.read_value("key") not in ("acknowledged", None)


run_test(test_rollbacks)
