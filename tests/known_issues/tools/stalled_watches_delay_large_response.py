"""A large response of a watch waits for seconds while other watches of its connection have stopped reading.

--control puts the stalled watches on a connection of their own.
"""

import time
from collections.abc import Iterator

import grpc
from harness import CHANNEL_OPTIONS, IS_CONTROL, Cluster, pb, run_test

STALLED_COUNT, STALLED_VALUE_SIZE = 80, 500_000
# This value exceeds the room that the stalled watches leave.
READ_VALUE_SIZE, READ_COUNT = 900_000, 20
MAX_DELAY_S = 1.5
# These keep each stream's window at 64 KiB, and give each channel its own connection.
WATCH_OPTIONS = [*CHANNEL_OPTIONS, ("grpc.http2.bdp_probe", 0), ("grpc.use_local_subchannel_pool", 1)]


def start_watch(channel: grpc.Channel, key: bytes) -> Iterator[pb.WatchResponse]:
    """Returns a watch of `key` that has caught up."""
    method = channel.unary_stream(
        "/epochkv.v1.KeyValue/Watch", pb.WatchRequest.SerializeToString, pb.WatchResponse.FromString
    )
    call = method(pb.WatchRequest(key=key), timeout=120)
    next(response for response in call if response.is_caught_up)
    return call


def test_watches(directory: str) -> bool:
    # The client buffers have their smallest budget, 64 MiB.
    cluster = Cluster(directory, node_count=1, replica_count=1, settings={"max_data_bytes": 128 << 20})
    cluster.initialize_cluster()
    node = cluster.nodes[0]
    channel, other_channel = (grpc.insecure_channel(node.address, WATCH_OPTIONS) for _ in range(2))
    reading_call = start_watch(channel, b"read")
    stalled_calls = [start_watch(other_channel if IS_CONTROL else channel, b"unread") for _ in range(STALLED_COUNT)]
    node.call_method("Put", pb.PutRequest(key=b"unread", value=bytes(STALLED_VALUE_SIZE)))
    delays_s = []
    for _ in range(READ_COUNT):
        node.call_method("Put", pb.PutRequest(key=b"read", value=bytes(READ_VALUE_SIZE)))
        acknowledged_at = time.monotonic()
        next(response for response in reading_call if response.events)
        delays_s.append(time.monotonic() - acknowledged_at)
        time.sleep(0.1)
    print(f"max_delay_s {max(delays_s):.2f} beside {len(stalled_calls)} stalled watches")
    return max(delays_s) > MAX_DELAY_S


run_test(test_watches)
