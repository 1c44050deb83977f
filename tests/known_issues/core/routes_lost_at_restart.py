"""After a simultaneous restart while the configuration log's members are down, no node can route to another copyset.

With --control the other ten nodes restart one after another, so each gets the routes from a peer.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, RedisError, run_test, wait_until, write_log

OBSERVATION_S = 65


def test_routes_after_restart(cluster):
    cluster.create_nodes(15)
    cluster.initialize_cluster(5)
    starts = cluster.spread_ranges([f"k{index}" for index in range(1, 6)], 3)
    report = json.loads(cluster.require_cli("--json", "cluster", "status"))
    log_members = tuple(sorted(node["id"] for node in report["nodes"] if node["replica_count"] == 3))
    assert log_members in starts, f"cannot identify the members of the configuration log: {log_members}"
    keys = [start + "/key" for copyset, start in starts.items() if copyset != log_members]
    others = [node for node in cluster.nodes.values() if node.id not in log_members]
    assert others[0].run_pipeline([("SET", key, "1") for key in keys]) == ["OK", "OK"]

    def list_failures():
        with ThreadPoolExecutor(len(others)) as pool:
            replies = pool.map(lambda node: node.run_pipeline([("GET", key) for key in keys]), others)
        return [
            (node.id, key)
            for node, values in zip(others, replies, strict=False)
            for key, value in zip(keys, values, strict=False)
            if isinstance(value, RedisError)
        ]

    for node_id in log_members:
        cluster.nodes[node_id].stop_process()
    assert wait_until(lambda: not list_failures(), 30), "reads failed before the restart"
    for group in [[node] for node in others] if IS_CONTROL else [others]:
        for node in group:
            node.stop_process()
        for node in group:
            node.start_process()
        time.sleep(3)
    write_log(f"nodes {log_members} are down, and the other ten have restarted with their directories")
    if wait_until(lambda: not list_failures(), OBSERVATION_S):
        return False
    failures = list_failures()
    assert len(failures) < len(others) * len(keys), "no range serves"
    write_log(f"after {OBSERVATION_S} s, {len(failures)} of {len(others) * len(keys)} reads fail:", failures)
    for key in keys:
        write_log(f"command line with all ten endpoints, get {key}:", cluster.run_cli("get", key))
    return bool(failures)


run_test(test_routes_after_restart)
