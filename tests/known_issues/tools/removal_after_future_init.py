"""If the clocks were ahead during `cluster init`, `request-id remove --older-than` misses IDs that are written after their correction.

--control leaves the clocks unchanged.
"""

import json
import os
import time

import grpc
from harness import IS_CONTROL, Cluster, run_test
from wall_clock import WallClock


def test_removal(directory):
    clock = WallClock(directory)
    clock.set_offset(0 if IS_CONTROL else 365 * 86400)
    cluster = Cluster(
        directory, environment=clock.environment, settings={"clock_settling_ms": 5000, "horizon_interval_ms": 1000}
    )
    for node in cluster.nodes:
        cluster.start_node(node)
        grpc.channel_ready_future(node.channel).result(30)
    cluster.run_command("cluster", "init", "--replicas", 3, env=dict(os.environ, **clock.environment))
    clock.set_offset(0)
    cluster.wait_until_healthy()
    time.sleep(15)  # The correction settles.
    cluster.add_to_counter(b"voyage/1", b"booking-1")
    time.sleep(12)
    report = json.loads(cluster.run_command("--json", "request-id", "remove", "--all", "--older-than", "5s").stdout)
    print(report)
    return report["selected_id_count"] == 0


run_test(test_removal)
