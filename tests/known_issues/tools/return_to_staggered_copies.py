"""A cluster that returns to copies of its data directories stalls if they were taken one node at a time.

--control stops all nodes for the copies.
"""

import shutil
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_test


def test_return(directory):
    cluster = Cluster(directory, node_count=5, replica_count=5)
    for node in cluster.nodes:
        node.environment = {"XDG_STATE_HOME": f"{node.directory}/state"}
    cluster.initialize_cluster()
    cluster.put_value(b"key", b"initial")
    for nodes in [cluster.nodes] if IS_CONTROL else [[node] for node in cluster.nodes]:
        cluster.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(node.data_directory, f"{node.directory}/copy")
        cluster.start_nodes(nodes)
        cluster.wait_until_healthy()
        cluster.put_value(b"key", b"after-copy-%d" % nodes[-1].id)
    cluster.stop_nodes()
    for node in cluster.nodes:
        for pattern in ("state/**/node-*-position-*", "marker/**/node-*-log-*"):
            paths = list(Path(node.directory).glob(pattern))
            assert paths, f"node {node.id} has no file that matches {pattern}"
            for path in paths:
                path.unlink()
        shutil.rmtree(node.data_directory)
        shutil.move(f"{node.directory}/copy", node.data_directory)
    cluster.start_nodes()
    is_stalled = cluster.read_value("key") is None
    print(cluster.run_command("cluster", "status", is_checked=False).stdout)
    return is_stalled


run_test(test_return)
