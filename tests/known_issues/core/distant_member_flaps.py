"""Under constant link faults of two nodes, ranges switch without end, and requests fail at three nodes with healthy links between them.

All links have a round trip of 180 ms. Node 2's round trip to nodes 1 and 3 rises to 1.18 s, and node 5 cannot reach nodes 1 and 3.
With --control node 5 reaches no node, which is the more severe fault. Needs grpcio and the product's Python client.
"""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, RedisError, run_test, write_log

BASE_DELAY_US, EXTRA_DELAY_US, SETTLING_S, OBSERVATION_S = 90_000, 500_000, 15, 30
MAX_SWITCH_COUNT = 60
HEALTHY_IDS, SLOW_LINKS = (1, 3, 4), [{2, 1}, {2, 3}]
CUT_LINKS = [{5, node_id} for node_id in ((1, 2, 3, 4) if IS_CONTROL else (1, 3))]


def test_constant_link_faults(cluster):
    cluster.create_nodes(5)
    cluster.initialize_cluster(5)
    nodes, keys = list(cluster.nodes.values()), [f"k{index}" for index in range(8)]
    cluster.require_cli("range", "split", *keys[1:])

    def set_links(slow_links, cut_links):
        for node in nodes:
            delays_us = {
                other.region: BASE_DELAY_US + EXTRA_DELAY_US * ({node.id, other.id} in slow_links)
                for other in nodes
                if other is not node
            }
            node.set_fault_rules(
                blocked_nodes=[other.id for other in nodes if {node.id, other.id} in cut_links], delays_us=delays_us
            )

    pool, samples, stop_event = ThreadPoolExecutor(250), [], threading.Event()

    def send_request(node, key):
        start_time = time.monotonic()
        reply = node.run_redis(
            *random.choice([("SET", f"{key}/{random.randrange(1000)}", "1"), ("GET", key)]), timeout_s=8
        )
        samples.append((start_time, node.id, isinstance(reply, RedisError)))

    def run_load():
        while not stop_event.wait(0.02):
            pool.submit(send_request, random.choice(nodes), random.choice(keys))

    set_links([], [])
    threading.Thread(target=run_load, daemon=True).start()
    time.sleep(5)
    set_links(SLOW_LINKS, CUT_LINKS)
    start_time, start_ms = time.monotonic() + SETTLING_S, 1000 * (time.time() + SETTLING_S)
    time.sleep(SETTLING_S + OBSERVATION_S)
    stop_event.set()
    time.sleep(5)
    set_links([], [])
    failures = [
        has_failed for sent_time, node_id, has_failed in samples if sent_time > start_time and node_id in HEALTHY_IDS
    ]
    time.sleep(6)
    epochs = json.loads(cluster.require_cli("--json", "cluster", "events", "--limit", "5000"))
    reasons = [
        epoch["reason"] for epoch in epochs if start_ms < epoch["opened_at_ms"] < start_ms + 1000 * OBSERVATION_S
    ]
    membership_switch_count = sum("distant" in reason or "caught up" in reason for reason in reasons)
    write_log(
        f"from {SETTLING_S} to {SETTLING_S + OBSERVATION_S} s after the change: {sum(failures)} of {len(failures)} requests at nodes {HEALTHY_IDS} failed; "
        f"{len(reasons)} switches of 9 ranges, of which {membership_switch_count} remove or name a member"
    )
    assert len(failures) > 300, f"only {len(failures)} samples"
    return sum(failures) > len(failures) / 100 or membership_switch_count > MAX_SWITCH_COUNT


run_test(test_constant_link_faults)
