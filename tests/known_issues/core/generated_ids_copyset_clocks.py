"""Writes with node-generated request IDs keep failing while 3 of 15 wall clocks are 5 minutes behind.

The three nodes are members of one copyset. With --control the three nodes are members of three different copysets.
Only a failure in each of the last two rounds counts, so a single refusal does not.
"""

import time

from harness import IS_CONTROL, RedisError, run_test, write_log

OFFSET_S = -300


def test_generated_ids(cluster):
    cluster.build_wall_clock_shim()
    cluster.create_nodes(15)
    cluster.initialize_cluster(5)
    starts = cluster.spread_ranges([f"k{index}" for index in range(1, 6)], 3)
    keys_by_copyset = {copyset: start + "/key" for copyset, start in starts.items()}
    write_log("copysets", keys_by_copyset)
    copysets = sorted(keys_by_copyset)
    keys = list(keys_by_copyset.values())
    for node in cluster.nodes.values():
        assert node.run_pipeline([("SET", key, "1") for key in keys]) == ["OK"] * 3, (
            f"a write through node {node.id} failed before the fault"
        )

    wrong_ids = [copyset[0] for copyset in copysets] if IS_CONTROL else copysets[-1][:3]
    write_log(f"the wall clocks of nodes {wrong_ids} step by {OFFSET_S} s")
    for node_id in wrong_ids:
        cluster.nodes[node_id].set_wall_offset(OFFSET_S)
    commands = [("SET", key, "2") for key in keys]
    error_counts = []
    for _ in range(3):
        time.sleep(10)
        replies = [reply for node in cluster.nodes.values() for reply in node.run_pipeline(commands)]
        errors = [reply for reply in replies if isinstance(reply, RedisError)]
        write_log(f"{len(errors)} of {len(replies)} plain SET commands failed", *errors[:1])
        error_counts.append(len(errors))
    return min(error_counts[-2:]) > 0


run_test(test_generated_ids)
