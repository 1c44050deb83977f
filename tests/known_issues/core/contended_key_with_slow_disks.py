"""Writes of three regions to one key time out under a strict `leaderless` pin, while a bare majority has slow disks.

Only a write under ONCE gets the whole request timeout. With --control each write has its own key.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, REGIONS, run_test, write_log

SYNC_US = 200_000
DELAY_US = 80_000


def test_contended_key(cluster):
    cluster.create_nodes(5)
    cluster.initialize_cluster(5)
    cluster.require_cli("range", "pin", "--all", "--protocol", "leaderless", "--strict")
    for node_id in (4, 5):
        cluster.nodes[node_id].stop_process()
    time.sleep(5)
    nodes = [cluster.nodes[node_id] for node_id in (1, 2, 3)]
    for node in nodes:
        delays_us = {region: DELAY_US for region in REGIONS if region != node.region}
        node.set_fault_rules(delays_us=delays_us, sync_us=SYNC_US)

    with ThreadPoolExecutor(200) as executor:
        futures = []
        for index in range(300):
            key = f"key-{index}" if IS_CONTROL else "key"
            futures.append(executor.submit(nodes[index % 3].run_redis, "ONCE", f"write-{index}", "SET", key, index))
            time.sleep(0.05)
        errors = [future.result() for future in futures if future.result() != "OK"]
    write_log(f"{len(errors)} of {len(futures)} writes failed", *errors[:1])
    return len(errors) > 0


run_test(test_contended_key)
