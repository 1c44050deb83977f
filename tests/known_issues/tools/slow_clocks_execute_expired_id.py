"""While the nodes' clocks are behind, a request ID executes for the first time after its lifetime has ended.

--control leaves the clocks unchanged.
"""

import os
import time

from harness import IS_CONTROL, Cluster, create_uuid7, format_status, run_test
from wall_clock import WallClock


def test_lifetime(directory):
    clock = WallClock(directory)
    clock.set_offset(0 if IS_CONTROL else -900)
    cluster = Cluster(directory, environment=clock.environment)
    cluster.start_nodes()
    cluster.run_command("cluster", "init", "--replicas", 3, env=dict(os.environ, **clock.environment))
    cluster.wait_until_healthy()
    status = format_status(cluster.add_to_counter(b"seats", create_uuid7(time.time() - 600, lifetime_s=60)))
    print("status 540 s after the end of the lifetime:", status)
    return status == "APPLIED"


run_test(test_lifetime)
