"""A machine that is reverted with its marker and state directory stays trusted, and forms a majority without an acknowledged write.

--control reverts only the data directory.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_test


def test_reverted_machine(directory):
    cluster = Cluster(directory)
    for node in cluster.nodes:
        node.environment["XDG_STATE_HOME"] = f"{node.directory}/state"
    cluster.initialize_cluster()
    witness_node, reverted_node, stale_node = cluster.nodes
    cluster.put_value(b"key", b"old")
    cluster.stop_nodes()
    shutil.copytree(reverted_node.directory, f"{directory}/image")
    cluster.start_nodes([witness_node, reverted_node])
    cluster.run_command("--timeout", "30s", "put", "key", "acknowledged")
    cluster.stop_nodes()
    for name in ["data"] if IS_CONTROL else ["data", "marker", "state"]:
        shutil.rmtree(f"{reverted_node.directory}/{name}")
        shutil.copytree(f"{directory}/image/{name}", f"{reverted_node.directory}/{name}")
    cluster.start_nodes([reverted_node, stale_node])
    return cluster.read_value("key", 15 if IS_CONTROL else 90) not in ("acknowledged", None)


run_test(test_reverted_machine)
