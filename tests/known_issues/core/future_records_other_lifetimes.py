"""Request records from a short forward clock jump keep the cluster full if their IDs have many distant lifetimes.

--control gives all IDs one lifetime.
"""

import time

from harness import IS_CONTROL, RedisError, create_uuid7, run_test, wait_until, write_log

YEAR_S, RECOVERY_TIMEOUT_S = 365 * 86400, 150
LIFETIMES_S = [3600 if IS_CONTROL else 300 * (index + 1) for index in range(500)]


def is_full(reply):
    return isinstance(reply, RedisError) and reply.startswith("OOM")


def test_future_records(cluster):
    cluster.build_wall_clock_shim()
    cluster.settings.update(max_data_bytes=1 << 20, horizon_interval_ms=1000)
    cluster.create_nodes(3, 3)
    cluster.initialize_cluster(3)
    node, offset_s = cluster.nodes[1], YEAR_S

    def create_write(index, lifetime_s):
        return (
            "ONCE",
            f"{create_uuid7(time.time() + offset_s)}/{lifetime_s}",
            "SET",
            f"key-{index}",
            "1",
        )

    assert node.run_redis("SET", "key-0", "1") == "OK"
    time.sleep(3)
    for member in cluster.nodes.values():
        member.set_wall_offset(offset_s)
    start_time, write_count = time.monotonic(), 0
    time.sleep(2)
    while not any(
        map(
            is_full,
            replies := node.run_pipeline([create_write(index, LIFETIMES_S[index]) for index in range(500)]),
        )
    ):
        write_count += replies.count("OK")
        assert time.monotonic() - start_time < 20, (
            f"the node was not full after write_count {write_count}: {set(replies)}"
        )
    for member in cluster.nodes.values():
        member.set_wall_offset(0)
    write_log(f"full after {write_count} writes; all clocks are right after {time.monotonic() - start_time:.0f} s")

    # The seven lifetimes that a range abandons make room for a few hundred writes.
    assert wait_until(lambda: node.run_redis("SET", "key-0", "2") == "OK", RECOVERY_TIMEOUT_S, 2), "no room is freed"
    time.sleep(20)
    return any(map(is_full, node.run_pipeline([("SET", f"key-{index}", "2") for index in range(500)] * 10)))


run_test(test_future_records)
