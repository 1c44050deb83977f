"""A node that restarts on an empty directory copies its data back, and the status reports nothing about the lost disk.

--control damages the node's log instead, which the status reports.
"""

import shutil
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_test, wait_until
from log_frames import BLOCK_SIZE, HEADER_SIZE, overwrite_bytes

# A busy machine causes these.
UNRELATED_KINDS = ("slow-disk", "slow-node", "slow-link", "lossy-link")


def test_status(directory):
    cluster = Cluster(directory).initialize_cluster()
    node = cluster.nodes[2]
    cluster.put_value(b"key", b"value")
    cluster.stop_nodes([node])
    if IS_CONTROL:
        for path in Path(node.data_directory).glob("*.segment"):
            overwrite_bytes(path, BLOCK_SIZE + HEADER_SIZE, b"damaged")
    else:
        shutil.rmtree(node.data_directory)
    cluster.start_nodes([node])
    cluster.wait_until_healthy()

    def list_problems():
        return [problem for problem in cluster.get_status()["findings"] if problem["kind"] not in UNRELATED_KINDS]

    problems = wait_until(list_problems, 5)
    print(problems)
    return not problems


run_test(test_status)
