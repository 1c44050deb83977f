"""A `scan` of 16 ranges times out on a link of 4 Mbit/s, although one page needs only 2 s of the timeout of 10 s.

--control leaves the data in one range.
"""

from harness import BASE_PORT, IS_CONTROL, Cluster, run_test
from tcp_proxy import create_rate_limiter, start_proxy

RANGE_COUNT, VALUE_SIZE, BYTES_PER_S = 16, 1_000_000, 500_000


def test_scan(directory):
    endpoint = start_proxy(BASE_PORT + 20, BASE_PORT, handle_response=create_rate_limiter(BYTES_PER_S))
    extra_lines = ["[advertise]", f'grpc = "{endpoint}"']
    cluster = Cluster(directory, node_count=1, replica_count=1, extra_lines=extra_lines).initialize_cluster()
    keys = [f"key-{index:02}" for index in range(RANGE_COUNT)]
    if not IS_CONTROL:
        cluster.run_command("range", "split", *keys[1:])
    for key in keys:
        cluster.put_value(key.encode(), b"v" * VALUE_SIZE)
    result = cluster.run_command("scan", "--prefix", "key-", endpoints=endpoint, is_checked=False)
    print(f"status {result.returncode}, {len(result.stdout)} bytes of output", result.stderr)
    return result.returncode != 0


run_test(test_scan)
