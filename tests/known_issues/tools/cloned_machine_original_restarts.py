"""A clone of a whole machine is confirmed, and the original then forms a majority without an acknowledged write.

The clone has the original's host label and state directory, so nothing shows the move. --control reboots the original.
"""

import os
import re
import shutil

from harness import IS_CONTROL, Cluster, run_test, wait_until


def test_cloned_machine(directory):
    cluster = Cluster(directory)
    for node in cluster.nodes:
        node.environment["XDG_STATE_HOME"] = f"{node.directory}/state"
    cluster.initialize_cluster()
    _, cloned_node, stale_node = cluster.nodes
    cluster.put_value(b"key", b"old")
    cluster.stop_nodes()
    shutil.copytree(cloned_node.directory, f"{directory}/original")
    cloned_node.remove_markers()
    cluster.start_nodes(cluster.nodes[:2])

    def confirm_and_write():
        question = cluster.run_command("cluster", "confirm-disks", is_checked=False).stderr
        if listing := re.search(r"--listing (\w+)", question):
            cluster.run_command(
                "cluster", "confirm-disks", "--listing", listing[1], "--none-restored", is_checked=False
            )
        return cluster.run_command("--timeout", "3s", "put", "key", "acknowledged", is_checked=False).returncode == 0

    assert wait_until(confirm_and_write, 120), "the confirmed clone does not serve"
    cluster.stop_nodes()
    shutil.rmtree(cloned_node.directory)
    os.rename(f"{directory}/original", cloned_node.directory)
    if IS_CONTROL:
        cloned_node.remove_markers()
    cluster.start_nodes([cloned_node, stale_node])
    return cluster.read_value("key", 15 if IS_CONTROL else 90) not in ("acknowledged", None)


run_test(test_cloned_machine)
