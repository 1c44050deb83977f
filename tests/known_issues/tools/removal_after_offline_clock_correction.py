"""If settled slow clocks are corrected while all nodes are down, a removal takes a new permanent ID, whose retry applies again.

--control corrects the clocks while the nodes run.
"""

import os
import time

from harness import IS_CONTROL, Cluster, run_test
from wall_clock import WallClock


def test_removal(directory):
    clock = WallClock(directory)
    clock.set_offset(-86400)
    cluster = Cluster(directory, environment=clock.environment, settings={"clock_settling_ms": 3000})
    cluster.start_nodes()
    cluster.run_command("cluster", "init", "--replicas", 3, env=dict(os.environ, **clock.environment))
    cluster.wait_until_healthy()
    time.sleep(6)  # The slow clocks settle.
    cluster.add_to_counter(b"seats", b"booking-1")
    if IS_CONTROL:
        clock.set_offset(0)
    time.sleep(8)
    cluster.stop_nodes()
    clock.set_offset(0)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    time.sleep(6)  # The correction settles.
    print(cluster.run_command("request-id", "remove", "--all", "--older-than", "1h").stdout)
    counter = cluster.add_to_counter(b"seats", b"booking-1").counter
    print("counter after the retry:", counter)
    return counter == 2


run_test(test_removal)
