"""After a reboot, a last frame whose header is zeroed counts as never written, so an acknowledged write is lost.

--control leaves the header intact.
"""

from harness import IS_CONTROL, Cluster, run_test
from log_frames import HEADER_SIZE, kill_after_write, overwrite_bytes


def test_destroyed_header(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1).initialize_cluster()
    path, offset, _ = kill_after_write(cluster, b"key", b"acknowledged")
    if not IS_CONTROL:
        overwrite_bytes(path, offset, bytes(HEADER_SIZE))
    cluster.nodes[0].remove_markers()
    cluster.start_nodes()
    return cluster.read_value("key") not in ("acknowledged", None)


run_test(test_destroyed_header)
