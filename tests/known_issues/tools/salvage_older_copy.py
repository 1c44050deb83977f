"""`salvage` exits with 0 without an acknowledged write if one directory of a bare majority is an older copy.

--control passes the current directory.
"""

import shutil
from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, run_program, run_test


def test_salvage(directory):
    cluster = Cluster(directory).initialize_cluster()
    first_node, second_node, stale_node = cluster.nodes
    cluster.put_value(b"key", b"old")
    cluster.stop_nodes()
    older_copy = shutil.copytree(second_node.data_directory, f"{directory}/older-copy")
    cluster.start_nodes([first_node, second_node])
    cluster.run_command("--timeout", "30s", "put", "key", "acknowledged")
    cluster.stop_nodes()
    source = second_node.data_directory if IS_CONTROL else older_copy
    result = run_program(BINARY, "salvage", source, stale_node.data_directory, "--output", f"{directory}/backup")
    has_write = any(b"acknowledged" in path.read_bytes() for path in Path(directory).glob("backup/*.range"))
    print(f"status {result.returncode}, has_write {has_write}", result.stdout, result.stderr)
    return result.returncode == 0 and not has_write


run_test(test_salvage)
