"""Running a copy of a stopped cluster with the same name, peer addresses and markers makes the original unusable.

--control gives the copy its own marker directory.
"""

import os
import shutil

from harness import IS_CONTROL, Cluster, run_test


def test_copy(directory):
    original = Cluster(f"{directory}/original").initialize_cluster()
    original.put_value(b"key", b"original")
    original.stop_nodes()
    copy = Cluster(f"{directory}/copy")
    copy.name = original.name
    for source, target in zip(original.nodes, copy.nodes, strict=True):
        shutil.copytree(source.data_directory, target.data_directory)
        if not IS_CONTROL:
            os.symlink(f"{source.directory}/marker", f"{target.directory}/marker")
    copy.start_nodes()
    copy.run_command("--timeout", "30s", "put", "key", "copy")
    copy.stop_nodes()
    original.start_nodes()
    return original.read_value("key") != "original"


run_test(test_copy)
