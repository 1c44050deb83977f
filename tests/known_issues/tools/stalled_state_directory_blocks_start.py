"""A node with an intact data directory does not start while the files in its state directory cannot be opened.

A write lease blocks each `open` as a frozen file system would, but needs no privileges and ends with this process.
--control takes no lease.
"""

import contextlib
import fcntl
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_test


def test_start(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1, environment={"XDG_STATE_HOME": f"{directory}/state"})
    cluster.initialize_cluster().put_value(b"key", b"value")
    cluster.stop_nodes()
    paths = list(Path(directory, "state").rglob("node-1-position-*"))
    assert paths, "the state directory has no position file"
    # The kernel sends SIGIO to ask for the release of a lease.
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with contextlib.ExitStack() as leases:
        for path in [] if IS_CONTROL else paths:
            fcntl.fcntl(leases.enter_context(path.open("r+b")), fcntl.F_SETLEASE, fcntl.F_WRLCK)
        cluster.start_node(cluster.nodes[0])
        is_serving = cluster.read_value("key", 8) == "value"
    assert cluster.read_value("key") == "value", "the node does not serve after the release of the leases"
    return not is_serving


run_test(test_start)
