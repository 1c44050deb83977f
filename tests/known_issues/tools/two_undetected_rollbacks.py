"""If both holders of a write reboot on older copies of all their disks, the range serves without that write.

--control rolls back only their data directories, and keeps their state directories.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_test


def test_rollbacks(directory):
    cluster = Cluster(directory)
    for node in cluster.nodes:
        node.environment = {"XDG_STATE_HOME": f"{node.directory}/state"}
    cluster.initialize_cluster()
    holders = cluster.nodes[:2]
    cluster.put_value(b"key", b"old")
    cluster.stop_nodes()
    for node in holders:
        shutil.copytree(node.directory, f"{node.directory}-image")
    cluster.start_nodes(holders)
    cluster.run_command("--timeout", "30s", "put", "key", "acknowledged")
    cluster.stop_nodes()
    for node in holders:
        for name in ["data"] if IS_CONTROL else ["data", "state"]:
            shutil.rmtree(f"{node.directory}/{name}")
            shutil.move(f"{node.directory}-image/{name}", f"{node.directory}/{name}")
        node.remove_markers()
    cluster.start_nodes()
    return cluster.read_value("key") not in ("acknowledged", None)


run_test(test_rollbacks)
