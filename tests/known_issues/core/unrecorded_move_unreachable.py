"""A range with five running replicas is unreachable through other nodes while the configuration log has no majority.

The log loses its majority while the parts of a split are being copied to other copysets. With --control it loses its majority after those moves.
"""

import json
import os
import re
import time
import urllib.request

from harness import IS_CONTROL, RedisError, run_test, wait_until, write_log

PART_COUNT, VALUES_PER_PART, VALUE_SIZE, OBSERVATION_S = 4, 40, 100_000, 70


def get_transfer_count(node):
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://127.0.0.1:{node.port + 2}/metrics", timeout=5)
        .read()
        .decode()
    )
    return sum(map(int, re.findall(r'^epochkv_events_total\{event="transfer_full"\} (\d+)', text, re.M)))


def test_unrecorded_move(cluster):
    # The low rate only lengthens the copy, so that the test hits it reliably.
    cluster.settings["transfer_bytes_per_s"] = 2 << 20
    cluster.create_nodes(20)
    cluster.initialize_cluster(5)
    starts = cluster.spread_ranges([f"k{index}" for index in range(1, 8)], 4)
    report = json.loads(cluster.require_cli("--json", "cluster", "status"))
    log_members = tuple(sorted(node["id"] for node in report["nodes"] if node["replica_count"] == 3))
    assert log_members in starts, f"cannot identify the members of the configuration log: {log_members}"
    source = next(copyset for copyset in sorted(starts) if copyset != log_members)
    sources, prefixes = (
        [cluster.nodes[node_id] for node_id in source],
        [f"{starts[source]}/{index}/" for index in range(PART_COUNT)],
    )
    for prefix in prefixes:
        for index in range(VALUES_PER_PART):
            assert wait_until(
                lambda key=f"{prefix}{index}": sources[0].run_redis("SET", key, os.urandom(VALUE_SIZE)) == "OK", 30
            )
        assert sources[0].run_redis("SET", prefix + "probe", "1") == "OK"

    initial_count = sum(map(get_transfer_count, sources))
    cluster.require_cli("range", "split", *prefixes[1:])
    assert wait_until(lambda: sum(map(get_transfer_count, sources)) >= initial_count + 5, 30, 0.05), (
        "no copy started within 30 s"
    )
    time.sleep(20 if IS_CONTROL else 0.5)
    for node_id in log_members[:3]:
        cluster.nodes[node_id].stop_process()
    write_log(f"killed nodes {log_members[:3]} of the configuration log {log_members}; the split range was on {source}")

    # A part that moves to the log's copyset stays where it is, because its learners are down.
    running = [node for node in cluster.nodes.values() if node.process]
    from concurrent.futures import ThreadPoolExecutor

    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        time.sleep(8)
        with ThreadPoolExecutor(len(running)) as pool:
            replies = dict(
                zip(
                    (node.id for node in running),
                    pool.map(
                        lambda node: node.run_pipeline([("GET", prefix + "probe") for prefix in prefixes]), running
                    ),
                    strict=False,
                )
            )
        failed = {
            prefix: [node_id for node_id, values in replies.items() if isinstance(values[index], RedisError)]
            for index, prefix in enumerate(prefixes)
        }
        # Only a part that some node reads has a majority.
        failed = {prefix: node_ids for prefix, node_ids in failed.items() if 0 < len(node_ids) < len(running)}
        write_log("parts that serve, with the nodes through which GET fails:", failed)
    for prefix, node_ids in failed.items():
        write_log(
            f"node {node_ids[-1]}: GET",
            repr(cluster.nodes[node_ids[-1]].run_redis("GET", prefix + "probe")),
            "SET",
            repr(cluster.nodes[node_ids[-1]].run_redis("SET", prefix + "probe", "2")),
        )
        write_log("command line:", cluster.run_cli("get", prefix + "probe", nodes=[cluster.nodes[node_ids[-1]]]))
    return bool(failed)


run_test(test_unrecorded_move)
