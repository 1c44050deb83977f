"""With syncs of 2 s on one node under writes, most samples of the status do not name `slow-disk`.

--control uses syncs of 150 ms.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_test

SAMPLE_COUNT = 10


def test_status(directory):
    cluster = Cluster(directory, extra_lines=["[fault_injection]"]).initialize_cluster()
    cluster.nodes[2].set_fault_rules(sync_us=150_000 if IS_CONTROL else 2_000_000)

    def write_continuously():
        while True:
            cluster.put_value(b"key", b"value")
            time.sleep(0.05)

    writer = threading.Thread(target=write_continuously, daemon=True)
    writer.start()
    time.sleep(12)  # The warning averages over 10 s.
    match_count = 0
    for _ in range(SAMPLE_COUNT):
        kinds = [problem["kind"] for problem in cluster.get_status()["findings"]]
        print(kinds)
        match_count += "slow-disk" in kinds
        time.sleep(1)
    assert writer.is_alive(), "the writes have failed"
    return match_count <= SAMPLE_COUNT // 2


run_test(test_status)
