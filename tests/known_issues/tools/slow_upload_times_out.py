"""A `put` whose upload takes 10 s fails, although its timeout is 25 s.

--control makes the link five times as fast.
"""

from harness import BASE_PORT, IS_CONTROL, Cluster, run_test
from tcp_proxy import create_rate_limiter, start_proxy

VALUE_SIZE, BYTES_PER_S = 1_000_000, 500_000 if IS_CONTROL else 100_000


def test_upload(directory):
    endpoint = start_proxy(BASE_PORT + 20, BASE_PORT, handle_request=create_rate_limiter(BYTES_PER_S))
    extra_lines = ["[advertise]", f'grpc = "{endpoint}"']
    cluster = Cluster(directory, node_count=1, replica_count=1, extra_lines=extra_lines).initialize_cluster()
    arguments = ["--timeout", "25s", "put", "key", "--value-file", "-"]
    result = cluster.run_command(*arguments, endpoints=endpoint, is_checked=False, input="v" * VALUE_SIZE)
    print(f"status {result.returncode}", result.stdout, result.stderr)
    return result.returncode != 0


run_test(test_upload)
