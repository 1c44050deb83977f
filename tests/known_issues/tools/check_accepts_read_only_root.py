"""`node --check` accepts a configuration whose data directory is on a read-only file system, and the start then fails.

--control mounts the file system writable. The script needs a mount namespace of its own.
"""

import os
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, run_program, run_test, wait_until


def test_check(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1)
    [node] = cluster.nodes
    os.mkdir(node.data_directory)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "rw" if IS_CONTROL else "ro", "tmpfs", node.data_directory], check=True
    )
    try:
        cluster.start_node(node)
        has_exited = wait_until(lambda: node.process.poll() is not None, 5)
        cluster.stop_nodes()
        result = run_program(BINARY, "node", "--config", f"{node.directory}/node.toml", "--check")
    finally:
        subprocess.run(["umount", node.data_directory], check=True)
    with open(f"{node.directory}/node.log") as file:
        print(f"has_exited {has_exited}, status of --check {result.returncode}", file.read()[-300:])
    return has_exited and result.returncode == 0


run_test(test_check)
