"""A state transfer through a rate policer of 100 kB/s moves to datagrams, of which the policer drops most.

It needs nft, and its own network namespace. With --control there is no policer.
"""

import re
import subprocess
import time

from harness import IS_CONTROL, run_test, write_log

RATE_KBYTES = 100
DURATION_S = 25


def test_policed_transfer(cluster):
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1".split(), check=True)
    cluster.create_nodes(3)
    cluster.initialize_cluster(3)
    first, _, third = cluster.nodes.values()
    third.stop_process()
    time.sleep(3)
    for index in range(128):
        assert first.run_redis("SET", f"key-{index}", bytes(64 << 10)) == "OK", f"write {index} failed"
    rules = [
        "add table ip faults",
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input th dport {0 if IS_CONTROL else third.port + 3}"
        f" limit rate over {RATE_KBYTES} kbytes/second burst 64 kbytes counter drop",
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)
    third.start_process()
    time.sleep(DURATION_S)
    ruleset = subprocess.check_output(["nft", "list", "ruleset"], text=True)
    dropped_kbytes = int(re.search(r"counter packets \d+ bytes (\d+)", ruleset)[1]) // 1000
    write_log(f"the policer dropped {dropped_kbytes} kB, and passed up to {RATE_KBYTES * DURATION_S} kB")
    return dropped_kbytes > 2 * RATE_KBYTES * DURATION_S


run_test(test_policed_transfer)
