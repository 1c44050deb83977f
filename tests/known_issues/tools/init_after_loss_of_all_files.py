"""`cluster init` creates an empty cluster once its nodes have lost their volumes, markers and state directories.

--control keeps the markers.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_test


def test_second_init(directory):
    environment = {"XDG_STATE_HOME": f"{directory}/state"}
    cluster = Cluster(directory, node_count=1, replica_count=1, environment=environment).initialize_cluster()
    cluster.put_value(b"key", b"acknowledged")
    cluster.stop_nodes()
    shutil.rmtree(cluster.nodes[0].data_directory)
    shutil.rmtree(environment["XDG_STATE_HOME"])
    if not IS_CONTROL:
        cluster.nodes[0].remove_markers()
    cluster.start_nodes()
    result = cluster.run_command("cluster", "init", "--replicas", 1, is_checked=False)
    print("status", result.returncode, result.stdout, result.stderr)
    return result.returncode == 0 and cluster.read_value("key") == ""


run_test(test_second_init)
