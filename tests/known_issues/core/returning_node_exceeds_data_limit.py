"""A node whose range has grown while it was down stores over twice its `max_data_bytes` after it returns.

A node stops catching up only between ranges, and this one range exceeds its limit. Its peers have a higher limit.
--control leaves the node running.
"""

import re
import urllib.request

from harness import IS_CONTROL, run_test, wait_until, write_log

MAX_DATA_BYTES, VALUE_BYTES = 2_000_000, 50_000


def get_data_bytes(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{node.port + 2}/metrics", timeout=15) as response:
        return float(re.search(r"^epochkv_data_bytes\S* (\S+)", response.read().decode(), re.MULTILINE)[1])


def put_unless_full(node, key):
    def is_answered():
        reply = node.run_redis("SET", key, "x" * VALUE_BYTES)
        return reply == "OK" or "refused: OOM " in reply

    assert wait_until(is_answered, 40), f"the SET of {key} still failed after 40 s"


def test_return(cluster):
    cluster.create_nodes(3)
    client_node, limited_node = cluster.nodes[1], cluster.nodes[3]
    limited_node.settings["max_data_bytes"] = MAX_DATA_BYTES
    cluster.initialize_cluster(3)
    if not IS_CONTROL:
        limited_node.stop_process()
    for index in range(4 * MAX_DATA_BYTES // VALUE_BYTES):
        put_unless_full(client_node, f"key-{index}")
    if not IS_CONTROL:
        limited_node.start_process()
    assert wait_until(lambda: limited_node.run_redis("EXISTS", "key-0") == 1, 40), "node 3 did not serve within 40 s"
    exceeds_limit = wait_until(lambda: get_data_bytes(limited_node) > 2 * MAX_DATA_BYTES, 15)
    write_log("data_bytes", get_data_bytes(limited_node))
    return exceeds_limit


run_test(test_return)
