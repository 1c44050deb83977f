"""A node whose wall clock is 5 minutes behind starts during a partition, and reports unknown outcomes with expired IDs.

With --control its clock is unchanged.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from epochkv.v1 import epochkv_pb2
from harness import IS_CONTROL, run_test, wait_until, write_log

OFFSET_S = -300
EXPIRED_STATUS = 5
CHANNEL_OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]


def find_unknown_id(node):
    """Sends a Put without a request ID, and returns the generated ID if the outcome is unknown."""
    request = epochkv_pb2.PutRequest(key=b"key", value=b"value")
    with grpc.insecure_channel(node.address, CHANNEL_OPTIONS) as channel:
        try:
            channel.unary_unary("/epochkv.v1.KeyValue/Put")(request.SerializeToString(), timeout=15)
        except grpc.RpcError as error:
            return dict(error.trailing_metadata() or ()).get("epochkv-request-id-bin")
    return None


def test_unknown_ids(cluster):
    cluster.build_wall_clock_shim()
    cluster.create_nodes(3)
    cluster.initialize_cluster(3)
    *peers, node = cluster.nodes.values()
    node.set_wall_offset(0 if IS_CONTROL else OFFSET_S)
    node.fault_lines = [f"blocked_nodes = {[peer.id for peer in peers]}"]
    for _ in range(3):
        node.stop_process()
        node.start_process()
        assert wait_until(lambda: node.run_redis("PING") == "PONG", 60, 0.05), "node 3 did not listen within 60 s"
        with ThreadPoolExecutor(5) as executor:
            results = executor.map(find_unknown_id, [node] * 5)
            time.sleep(2.5)
            node.set_fault_rules()
            request_ids = [request_id.decode() for request_id in results if request_id]
        statuses = [cluster.run_cli("resolve", "key", request_id, nodes=peers)[0] for request_id in request_ids]
        write_log("exit statuses of resolve:", statuses)
        if EXPIRED_STATUS in statuses:
            return True
        cluster.require_cli("cluster", "status", "--wait", "90s")
    return False


run_test(test_unknown_ids)
