"""A client that gRPC generates, without this library."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import Cluster, start_cluster

from epochkv.v1 import epochkv_pb2 as proto

RETRY_POLICY = {
    "maxAttempts": 4,
    "initialBackoff": "0.05s",
    "maxBackoff": "1s",
    "backoffMultiplier": 2,
    "retryableStatusCodes": ["UNAVAILABLE"],
}


def test_no_call_fails_while_its_node_stops() -> None:
    service_config = json.dumps({"methodConfig": [{"name": [{}], "retryPolicy": RETRY_POLICY}]})
    options = [("grpc.service_config", service_config), ("grpc.default_authority", "localhost")]
    request = proto.GetRequest(key=b"key").SerializeToString()
    # With the delays between regions, the handover outlasts the retries.
    with start_cluster("--nodes", "5", topology="delmora") as cluster:
        target = "ipv4:" + ",".join(cluster.list_endpoints()[:3])
        with grpc.insecure_channel(target, options) as channel, ThreadPoolExecutor(1) as pool:
            get_method = channel.unary_unary("/epochkv.v1.KeyValue/Get")
            get_method(request, timeout=30)
            stop, calls = pool.submit(cluster.inject_fault, "stop", 1), []
            while not stop.done():
                calls.append(get_method.future(request, timeout=30))
                time.sleep(0.01)
            stop.result()
            assert len(calls) > 10
            assert [call.details() for call in calls if call.exception()] == []


def get_refusal(error: grpc.RpcError) -> tuple[grpc.StatusCode, str | None]:
    return error.code(), dict(error.trailing_metadata()).get("epochkv-refusal")


def test_protocol_errors_are_refusals(cluster: Cluster) -> None:
    request = proto.RequestBatch(requests=[{"get": {"key": bytes(1_000)}}]).SerializeToString()
    with grpc.insecure_channel(cluster.list_endpoints()[0]) as channel:
        with pytest.raises(grpc.RpcError) as malformed:
            channel.unary_unary("/epochkv.v1.KeyValue/Put")(b"\xff", timeout=30)
        execute = channel.unary_stream("/epochkv.v1.KeyValue/Execute")
        with pytest.raises(grpc.RpcError) as compressed:
            list(execute(request, timeout=30, compression=grpc.Compression.Gzip))
        query = proto.ConfigQuery(text=json.dumps("\u00e9" * 20_000)).SerializeToString()
        with pytest.raises(grpc.RpcError) as verbose:
            channel.unary_unary("/epochkv.v1.Admin/Query")(query, timeout=30)
    assert [get_refusal(raised.value) for raised in (malformed, compressed, verbose)] == [
        (grpc.StatusCode.INTERNAL, "REFUSAL_REASON_INVALID"),
        (grpc.StatusCode.UNIMPLEMENTED, "REFUSAL_REASON_INVALID"),
        (grpc.StatusCode.INVALID_ARGUMENT, "REFUSAL_REASON_INVALID"),
    ]


@pytest.mark.xfail(raises=grpc.RpcError, strict=True, reason="a known issue")
def test_list_of_addresses_needs_no_default_authority(cluster: Cluster) -> None:
    request, address = proto.GetRequest(key=b"key").SerializeToString(), cluster.list_endpoints()[0]
    with grpc.insecure_channel(f"ipv4:{address},{address}") as channel:
        channel.unary_unary("/epochkv.v1.KeyValue/Get")(request, timeout=30)
