"""A drain of a range with a bare majority stalls it permanently if the target loses its disk just before the switch.

--control loses the target before the first copy of a data range ends instead of after it.
"""

import signal
import subprocess
import time

from harness import BINARY, IS_CONTROL, REGIONS, run_test, wait_until, write_log

RANGE_COUNT, ONE_WAY_DELAY_US = 4, 60_000


def build_delay_lines(own_region):
    delays = ", ".join(f"{region} = {ONE_WAY_DELAY_US}" for region in REGIONS if region != own_region)
    return [f"delays_us = {{ {delays} }}"]


def test_target_loss(cluster):
    cluster.settings["transfer_bytes_per_s"] = 1 << 20
    cluster.create_nodes(3, 3)
    nodes = cluster.nodes
    for node in nodes.values():
        node.fault_lines = build_delay_lines(node.region)
    cluster.initialize_cluster(3)
    reader, source, dead_node = nodes.values()
    keys = [f"k{index}" for index in range(RANGE_COUNT)]
    cluster.require_cli("range", "split", *keys[1:])
    for key in keys:
        cluster.require_cli("put", key, "acknowledged")
    cluster.write_values([f"{key}/{index}" for key in keys for index in range(2)], 800_000)

    def is_readable():
        return reader.run_pipeline([("GET", key) for key in keys], 8) == ["acknowledged"] * RANGE_COUNT

    target = cluster.create_node(source.region)
    target.fault_lines = build_delay_lines(target.region)
    target.start_process()
    target.wait_for_listener()
    dead_node.stop_process()
    assert wait_until(is_readable, 30), "the ranges did not serve with 2 of 3 members"
    time.sleep(4)
    # Balancing waits while the ranges have a bare majority, so only the drain starts moves.
    cluster.run_cli("cluster", "add", target.address, "--stall-timeout", "2s")
    drain = subprocess.Popen([BINARY, "--endpoints", reader.address, "cluster", "drain", str(source.id)])

    def is_loss_due():
        # The first image is that of the configuration log.
        return target.get_event_count("image_installed") >= (1 if IS_CONTROL else 2)

    assert wait_until(is_loss_due, 30, 0.005), "the drain copied no range within 30 s"
    time.sleep(0.03)
    # SIGSTOP comes first, because a machine that loses power closes no connection.
    target.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    target.stop_process()
    drain.kill()
    is_serving = wait_until(is_readable, 15)
    write_log(cluster.run_cli("cluster", "status")[1])
    return not is_serving


run_test(test_target_loss)
