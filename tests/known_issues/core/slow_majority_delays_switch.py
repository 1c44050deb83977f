"""Writes time out during a switch while the syncs of 3 of 5 members take 950 ms.

Only a write under ONCE gets the whole request timeout. With --control no switch is requested.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import IS_CONTROL, run_test, write_log

SYNC_US = 950_000


def test_slow_switch(cluster):
    cluster.create_nodes(5)
    cluster.initialize_cluster(5)
    cluster.require_cli("range", "pin", "--all", "--protocol", "leaderless", "--strict")
    for node_id in (3, 4, 5):
        cluster.nodes[node_id].set_fault_rules(sync_us=SYNC_US)

    def request_switch():
        time.sleep(3)
        with suppress(subprocess.TimeoutExpired):
            cluster.run_cli("cluster", "verify", timeout_s=15)

    with ThreadPoolExecutor(32) as executor:
        if not IS_CONTROL:
            executor.submit(request_switch)
        futures = []
        for index in range(20):
            command = ("ONCE", f"write-{index}", "SET", f"key-{index}", "1")
            futures.append(executor.submit(cluster.nodes[1].run_redis, *command))
            time.sleep(1)
        errors = [future.result() for future in futures if future.result() != "OK"]
    write_log(f"{len(errors)} of {len(futures)} writes failed", *errors[:1])
    return len(errors) > 0


run_test(test_slow_switch)
