"""Request records from a short forward clock jump still keep the cluster full.

Usage: future_records_other_lifetimes.py [--control] [--day]
By default, 1 write each has an ID with one of 8 lifetimes below an hour, and the others have the default of an hour.
  --day      all IDs have a lifetime of one day
  --control  leaves out the 8 writes; with --day, the clocks stay right, and the same removal frees the records
"""

import sys
import time

from harness import IS_CONTROL, RedisError, create_uuid7, run_test, wait_until, write_log

YEAR_S, RECOVERY_TIMEOUT_S, USES_DAY = 365 * 86400, 150, "--day" in sys.argv
OTHER_LIFETIMES_S = [30, 180, 300, 600, 900, 1200, 1800, 2700]


def is_full(reply):
    return isinstance(reply, RedisError) and reply.startswith("OOM")


def test_future_records(cluster):
    cluster.build_wall_clock_shim()
    cluster.settings.update(max_data_bytes=1 << 20, horizon_interval_ms=1000)
    cluster.create_nodes(3, 3)
    cluster.initialize_cluster(3)
    node, offset_s = cluster.nodes[1], 0 if IS_CONTROL and USES_DAY else YEAR_S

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
    if not IS_CONTROL and not USES_DAY:
        replies = node.run_pipeline([create_write(0, lifetime_s) for lifetime_s in OTHER_LIFETIMES_S])
        assert set(replies) == {"OK"}, replies
    while not any(
        map(
            is_full,
            replies := node.run_pipeline([create_write(index, 86400 if USES_DAY else 3600) for index in range(500)]),
        )
    ):
        write_count += replies.count("OK")
        assert time.monotonic() - start_time < 20, (
            f"the node was not full after write_count {write_count}: {set(replies)}"
        )
    for member in cluster.nodes.values():
        member.set_wall_offset(0)
    write_log(f"full after {write_count} writes; all clocks are right after {time.monotonic() - start_time:.0f} s")

    def is_writable():
        return node.run_redis("SET", "key-0", "2") == "OK"

    if wait_until(is_writable, 5 if IS_CONTROL and USES_DAY else RECOVERY_TIMEOUT_S, 2):
        write_log("writes work again")
        return False
    write_log(
        "removal:",
        cluster.run_cli("request-id", "remove", "--all", "--any-age", "--include-cancelled", "--yes")
        if "--yes" in cluster.run_cli("request-id", "remove", "--help")[1]
        else cluster.run_cli("request-id", "remove", "--all", "--any-age", "--include-cancelled"),
    )
    write_log("deletes:", set(node.run_pipeline([("DEL", f"key-{index}") for index in range(1, 500)])))
    wait_until(is_writable, 15, 2)
    reply = node.run_redis("SET", "key-0", "2")
    write_log("SET:", repr(reply))
    assert reply == "OK" or is_full(reply), f"unexpected reply {reply!r}"
    return is_full(reply)


run_test(test_future_records)
