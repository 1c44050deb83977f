"""Request records from nodes that started with fast clocks stay if the clocks are corrected during a restart.

--control corrects the clocks while the nodes run.
"""

import time

from harness import IS_CONTROL, RedisError, run_test, wait_until, write_log

YEAR_S = 365 * 86400


def is_full(reply):
    return isinstance(reply, RedisError) and "refused: OOM " in reply


def test_future_records(cluster):
    cluster.build_wall_clock_shim()
    cluster.settings |= {"max_data_bytes": 8 << 20, "clock_settling_ms": 20_000, "horizon_interval_ms": 1000}
    cluster.create_nodes(1)
    cluster.initialize_cluster(1)
    node = cluster.nodes[1]
    node.stop_process()
    node.set_wall_offset(YEAR_S)
    node.start_process()
    time.sleep(2)
    commands = [("SET", f"key-{index}", "1") for index in range(500)]
    assert wait_until(lambda: any(map(is_full, node.run_pipeline(commands))), 15, 0), (
        "the node was not full within 15 s"
    )
    if not IS_CONTROL:
        node.stop_process()
    node.set_wall_offset(0)
    if not IS_CONTROL:
        node.start_process()
    write_log("the node is full, and its clock is corrected")
    wait_until(lambda: node.run_redis("SET", "key-0", "2") == "OK", 35, 1)
    reply = node.run_redis("SET", "key-0", "2")
    assert reply == "OK" or is_full(reply), f"unexpected reply {reply!r}"
    return is_full(reply)


run_test(test_future_records)
