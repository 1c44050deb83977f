"""A `put` whose upload takes 10 s fails on five nodes, although its timeout is 25 s.

--control has one node.
"""

from harness import IS_CONTROL, run_test
from slow_link import ProxiedCluster, create_rate_limiter

VALUE_SIZE, BYTES_PER_S = 1_000_000, 100_000
NODE_COUNT = 1 if IS_CONTROL else 5


def test_upload(directory: str) -> bool:
    cluster = ProxiedCluster(directory, node_count=NODE_COUNT, replica_count=NODE_COUNT)
    endpoints = cluster.start_proxies(handle_request=create_rate_limiter(BYTES_PER_S))
    cluster.initialize_cluster()
    arguments = ["--timeout", "25s", "put", "key", "--value-file", "-"]
    result = cluster.run_command(*arguments, endpoints=endpoints, is_checked=False, input="v" * VALUE_SIZE)
    print(f"status {result.returncode}", result.stdout, result.stderr)
    assert result.returncode == 0 or "no result within timeout" in result.stderr, "the put failed for another reason"
    return result.returncode != 0


run_test(test_upload)
