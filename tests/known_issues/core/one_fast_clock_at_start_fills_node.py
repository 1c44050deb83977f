"""A node starts beside one fast clock while the third is down, and its request records keep the nodes full afterwards.

--control leaves that clock right.
"""

import time

from harness import IS_CONTROL, RedisError, run_test, wait_until, write_log

LEAD_S = 3_000
# The lifetime of a generated ID is 60 s.
EXPIRY_TIMEOUT_S = 75


def is_full(reply):
    return isinstance(reply, RedisError) and "refused: OOM " in reply


def test_future_records(cluster):
    cluster.build_wall_clock_shim()
    cluster.settings |= {"max_data_bytes": 1 << 20, "clock_settling_ms": 20_000, "horizon_interval_ms": 1000}
    cluster.create_nodes(3)
    cluster.initialize_cluster(3)
    restarted_node, fast_node, stopped_node = cluster.nodes.values()
    fast_node.set_wall_offset(0 if IS_CONTROL else LEAD_S)
    time.sleep(3)
    stopped_node.stop_process()
    restarted_node.stop_process()
    restarted_node.start_process()
    assert wait_until(lambda: restarted_node.run_redis("SET", "key-0", "1") == "OK", 40), "no write within 40 s"
    commands = [("SET", f"key-{index}", "1") for index in range(200)]
    assert wait_until(lambda: any(map(is_full, restarted_node.run_pipeline(commands))), 40, 0), (
        "the node was not full within 40 s"
    )
    fast_node.set_wall_offset(0)
    stopped_node.start_process()
    write_log("the nodes are full, all run, and the clock is corrected")
    wait_until(lambda: restarted_node.run_redis("SET", "key-0", "2") == "OK", EXPIRY_TIMEOUT_S, 1)
    reply = restarted_node.run_redis("SET", "key-0", "2")
    assert reply == "OK" or is_full(reply), f"unexpected reply {reply!r}"
    return is_full(reply)


run_test(test_future_records)
