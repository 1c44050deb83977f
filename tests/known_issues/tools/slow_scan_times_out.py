"""A `scan` of 16 ranges on nine nodes times out on a link of 4 Mbit/s, although one page needs only 2 s of its 10 s.

With one replica, the pages come from all nine nodes. --control has one node.
"""

from harness import IS_CONTROL, run_test
from slow_link import ProxiedCluster, create_rate_limiter

RANGE_COUNT, VALUE_SIZE, BYTES_PER_S = 16, 1_000_000, 500_000
NODE_COUNT = 1 if IS_CONTROL else 9


def test_scan(directory: str) -> bool:
    cluster = ProxiedCluster(directory, node_count=NODE_COUNT, replica_count=1, region_count=1)
    endpoints = cluster.start_proxies(handle_response=create_rate_limiter(BYTES_PER_S))
    cluster.initialize_cluster()
    keys = [f"key-{index:02}" for index in range(RANGE_COUNT)]
    cluster.run_command("--timeout", "40s", "range", "split", *keys[1:])
    for key in keys:
        cluster.put_value(key.encode(), b"v" * VALUE_SIZE)
    cluster.wait_until_healthy()
    result = cluster.run_command("scan", "--prefix", "key-", endpoints=endpoints, is_checked=False)
    print(f"status {result.returncode}, {len(result.stdout)} bytes of output", result.stderr)
    assert result.returncode == 0 or "no result within timeout" in result.stderr, "the scan failed for another reason"
    return result.returncode != 0


run_test(test_scan)
