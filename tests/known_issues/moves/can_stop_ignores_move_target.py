"""`cluster can-stop` permits stopping a node that is receiving the only replica of a range.

--control asks after the move has finished.
"""

import subprocess
import time

from harness import BINARY, IS_CONTROL, run_test, write_log


def test_can_stop(cluster):
    cluster.settings["transfer_bytes_per_s"] = 1 << 20
    cluster.create_nodes(3, 1)
    cluster.initialize_cluster(1)
    cluster.write_values([f"key-{index}" for index in range(16)], 800_000)
    [source_id] = cluster.list_ranges()[0]["members"]
    drain = subprocess.Popen([BINARY, "--endpoints", cluster.nodes[1].address, "cluster", "drain", str(source_id)])
    time.sleep(3)  # The copy takes 12 s.
    if IS_CONTROL:
        drain.wait(60)
    statuses = {node_id: cluster.run_cli("cluster", "can-stop", node_id)[0] for node_id in cluster.nodes}
    assert IS_CONTROL or drain.poll() is None, "the drain ended before the answers of can-stop"
    assert drain.wait(60) == 0, "the drain has failed"
    [target_id] = cluster.list_ranges()[0]["members"]
    write_log(f"source_id {source_id}, target_id {target_id}, statuses of can-stop {statuses}")
    return statuses[target_id] == 0


run_test(test_can_stop)
