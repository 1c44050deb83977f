"""A copyset in the short last row of the overlay is cut off from all others while one other copyset is down.

With --control a copyset of another column is down instead.
With --defaults the rows have the default width, which takes 51 nodes and 204 ports.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, RedisError, run_test, write_log

REGION_COUNT, OVERLAY_WIDTH, OBSERVATION_S = 3, 16 if "--defaults" in sys.argv else 3, 30


def test_short_row(cluster):
    cluster.settings["overlay_width"] = OVERLAY_WIDTH
    cluster.create_nodes(REGION_COUNT * (OVERLAY_WIDTH + 1), REGION_COUNT)
    cluster.initialize_cluster(REGION_COUNT)
    starts = cluster.spread_ranges([f"k{index:02}" for index in range(1, 2 * OVERLAY_WIDTH + 2)], OVERLAY_WIDTH + 1)
    copysets = sorted(starts)
    write_log(copysets)
    keys = {copyset: starts[copyset] + "/probe" for copyset in copysets}
    cluster.write_values(keys.values(), 1)
    stopped_copyset = copysets[1 if IS_CONTROL else 0]
    for node_id in stopped_copyset:
        cluster.nodes[node_id].stop_process()
    del keys[stopped_copyset]
    running = [node for node in cluster.nodes.values() if node.process]
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        time.sleep(5)
        with ThreadPoolExecutor(len(running)) as pool:
            replies = dict(
                zip(
                    (node.id for node in running),
                    pool.map(lambda node: node.run_pipeline([("GET", key) for key in keys.values()]), running),
                    strict=False,
                )
            )
        failed = {
            copyset: [node_id for node_id, values in replies.items() if isinstance(values[index], RedisError)]
            for index, copyset in enumerate(keys)
        }
        failed = {copyset: node_ids for copyset, node_ids in failed.items() if node_ids}
        write_log("running copysets, with the nodes through which GET fails:", failed)
    return bool(failed)


run_test(test_short_row)
