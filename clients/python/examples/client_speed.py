"""Times single requests of the Python client against the first node of a local cluster.

Usage: client_speed.py CLUSTER_FILE
"""

import os
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial

from epochkv import Client, Put

DURATION_S = 0.3
SCAN_KEY_COUNT = 1000


def print_latency(name: str, send_request: Callable[[], object]) -> None:
    """Repeats `send_request` for `DURATION_S`, and prints its median duration in ms."""
    durations: list[float] = []
    while len(durations) < 3 or sum(durations) < DURATION_S:
        started_at = time.perf_counter()
        send_request()
        durations.append(time.perf_counter() - started_at)
    print(f"| {name} | {statistics.median(durations) * 1e3:.2f} |")


def check_value(client: Client, key: str, expected: bytes) -> None:
    """Reads `key`, and fails unless its value is `expected`."""
    if client.get(key).value != expected:
        raise RuntimeError(f"key {key} lacks the value that was written")


def check_scan(client: Client, prefix: str) -> None:
    """Scans `prefix`, and fails unless it has `SCAN_KEY_COUNT` keys."""
    if (key_count := len(list(client.scan(prefix)))) != SCAN_KEY_COUNT:
        raise RuntimeError(f"prefix {prefix} has {key_count} keys, expected {SCAN_KEY_COUNT}")


def hold_and_release(client: Client, legs: dict[str, int]) -> None:
    """Creates a hold, and releases it."""
    hold = client.create_hold("client-speed/hold", legs, 60)
    if not client.release_hold("client-speed/hold", hold.hold_id).is_applied:
        raise RuntimeError(f"the hold has status {hold.status.name}, and was not released")


def print_transaction_latencies(client: Client) -> None:
    """Prints one table row for each request on several keys, and each size."""
    for key_count, value_bytes in ((3, 1 << 10), (127, 10), (3, 1 << 20)):
        keys = [f"client-speed/many/{index}" for index in range(key_count)]
        puts = [Put(key, os.urandom(value_bytes)) for key in keys]
        print_latency(f"Put, {key_count} keys, {value_bytes} B", partial(client.transact, puts))
        print_latency(f"Get, {key_count} keys, {value_bytes} B", partial(client.get_many, keys))
    for key_count in (3, 127):
        legs = {f"client-speed/leg/{index}": 1 for index in range(key_count)}
        client.transact(Put(leg, str(10**9)) for leg in legs)
        print_latency(f"Reserve, {key_count} keys", partial(client.reserve_all, legs))
        print_latency(
            f"Hold and release, {key_count} keys", partial(hold_and_release, client, legs)
        )


def main() -> None:
    """Prints one table row for each operation and value size."""
    with Client(Client.load_endpoints(sys.argv[1])[:1]) as client:
        for value_bytes in (10, 1 << 10, 64 << 10, 1 << 20):
            key, value = f"client-speed/{value_bytes}", os.urandom(value_bytes)
            print_latency(f"Put, {value_bytes} B", partial(client.put, key, value))
            print_latency(f"Get, {value_bytes} B", partial(check_value, client, key, value))
        print_latency("Add", partial(client.add, "client-speed/counter", 1))
        for index in range(SCAN_KEY_COUNT):
            client.put(f"client-speed/scan/{index:04}", os.urandom(1 << 10))
        print_latency("Scan, 1024 B", partial(check_scan, client, "client-speed/scan/"))
        print_transaction_latencies(client)


if __name__ == "__main__":
    main()
