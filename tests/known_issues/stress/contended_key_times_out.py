"""Under a strict leaderless pin, writes to one key from five regions commit and do not execute.

Five clients, one per region and node, each start a SET of one key every 25 ms on 160 connections in turn, for 8 s.
--control gives each region a key of its own.
"""

import collections
import threading
import time

from harness import IS_CONTROL, classify_reply, run_main, start_cluster, write_log

WRITE_COUNT, WRITE_INTERVAL_S, CONNECTION_COUNT = 320, 0.025, 160


def write_key(cluster, node_id, index, started_at, outcomes):
    connection = cluster.connect_redis(node_id)
    for number in range(index, WRITE_COUNT, CONNECTION_COUNT):
        time.sleep(max(0, started_at + number * WRITE_INTERVAL_S - time.monotonic()))
        outcomes.append(
            classify_reply(connection.run_command("SET", f"key/{node_id if IS_CONTROL else 0}", number)).split()[0]
        )


def run_test():
    with start_cluster(5, "delmora") as cluster:
        cluster.run_setup_cli("range", "pin", "--all", "--protocol", "leaderless", "--strict")
        outcomes, started_at = [], time.monotonic() + 2
        threads = [
            threading.Thread(target=write_key, args=(cluster, node_id, index, started_at, outcomes))
            for node_id in range(1, 6)
            for index in range(CONNECTION_COUNT)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        write_log(dict(collections.Counter(outcomes)))
        assert len(outcomes) == 5 * WRITE_COUNT, f"only {len(outcomes)} writes have an outcome"
        return outcomes.count("ok") < 0.8 * len(outcomes)


run_main(run_test)
