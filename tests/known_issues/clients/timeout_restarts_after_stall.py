"""A request that waits for a stalled sync gets a second whole request_timeout_ms in the node afterwards.

Node 1 has one sync of 5.5 s and loses its peers. `--control` leaves out the slow sync.
"""

import socket
import time

import grpc
from epochkv.v1 import epochkv_pb2 as proto
from harness import Cluster, run_reproduction

MAX_LATENCY_S = 5


def check_latency(is_control):
    with (
        Cluster(3, 3) as cluster,
        grpc.insecure_channel(cluster.get_endpoints()[0], [("grpc.enable_http_proxy", 0)]) as channel,
    ):
        set_rules = channel.unary_unary("/epochkv.v1.Admin/SetFaultRules")
        cluster.require_command("put", "k", "0")
        connection = socket.create_connection(("127.0.0.1", cluster.get_port(1, 1)), 30)
        set_rules(proto.FaultRules(sync_us=0 if is_control else 5_500_000).SerializeToString(), timeout=10)
        connection.sendall(b"SET trigger 1\r\n")
        time.sleep(2)
        cluster.set_paused(2, True)
        cluster.set_paused(3, True)
        set_rules(proto.FaultRules(sync_us=0).SerializeToString(), timeout=10)
        connection = socket.create_connection(("127.0.0.1", cluster.get_port(1, 1)), 30)
        started_at = time.monotonic()
        connection.sendall(b"SET k 1\r\n")
        reply, latency_s = connection.recv(200), time.monotonic() - started_at
        print(f"{reply!r} after {latency_s:.1f} s; request_timeout_ms is 4000")
        return latency_s > MAX_LATENCY_S


run_reproduction(check_latency)
