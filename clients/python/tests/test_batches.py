"""Batches and the asyncio client."""

import asyncio
import inspect
import socket
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import TIMEOUT_S, Cluster, start_cluster

from epochkv import (
    Absent,
    AsyncClient,
    Client,
    IdMismatchError,
    Put,
    RefusalReason,
    RefusedError,
    Request,
    Reserve,
    UnknownOutcomeError,
    WriteStatus,
)
from epochkv._batch import Batch, divide_requests
from epochkv._request_id import RequestClock
from epochkv._stream import Attempt, Stream
from epochkv._transport import UnansweredError, _Endpoint
from epochkv.v1 import epochkv_pb2 as proto


def test_batch_returns_each_outcome_at_its_index(client: Client, prefix: str) -> None:
    keys = [f"{prefix}{index}" for index in range(3_000)]
    assert all(r.is_applied for r in client.execute_batch(Request.put(k, k) for k in keys))
    values = [result.value for result in client.execute_batch(map(Request.get, keys))]
    assert values == [key.encode() for key in keys]
    assert client.execute_batch([]) == []


def test_failed_request_leaves_the_others_of_its_batch(client: Client, prefix: str) -> None:
    request_id = client.create_request_id()
    client.put(prefix + "leg", "10", request_id=request_id)
    invalid, mismatch, oversized, booking, hold, lock, conflict = client.execute_batch(
        [
            Request.get(""),
            Request.delete(prefix + "leg", request_id=request_id),
            Request.put(prefix, bytes(9 << 20)),
            Request.transact([Reserve(prefix + "leg", 2), Put(prefix + "booking", "x")]),
            Request.create_hold(prefix + "hold", {prefix + "leg": 3}, 600),
            Request.put(prefix + "lock", "x", ttl_s=600),
            Request.put(prefix + "leg", "0", condition=Absent()),
        ]
    )
    assert invalid.reason is oversized.reason is RefusalReason.INVALID
    assert isinstance(mismatch, IdMismatchError)
    assert [result.is_applied for result in (booking, hold, lock)] == [True] * 3
    assert conflict.status is WriteStatus.CONDITION_FAILED
    assert client.get_hold(prefix + "hold").hold_id == hold.hold_id
    assert client.get(prefix + "leg").value == b"5"


def test_batch_with_an_invalid_argument_sends_nothing(client: Client, prefix: str) -> None:
    with pytest.raises(TypeError, match="expected a Request, got Put"):
        client.execute_batch([*[Request.add(prefix, 1)] * 1_000, Put(prefix, "x")])
    assert client.get(prefix).value is None


def test_generated_ids_are_distinct_version_7_uuids(client: Client) -> None:
    request_ids = client._clock.create_request_ids(60, 1_000)
    uuids = {uuid.UUID(request_id.removesuffix("/60")) for request_id in request_ids}
    assert {f"{value}/60" for value in uuids} == set(request_ids)
    assert (len(uuids), {value.version for value in uuids}) == (1_000, {7})


def test_batch_replaces_ids_from_before_a_clock_correction(client: Client, prefix: str) -> None:
    offsets_s = iter([7_200, 0])

    def read_directories() -> list[bytes]:
        time_ms = int(time.time() + next(offsets_s)) * 1000
        return [proto.GetDirectoryResponse(request_id_time_ms=time_ms).SerializeToString()]

    client._clock = RequestClock(read_directories)
    results = client.execute_batch([Request.add(prefix, 1)] * 10)
    assert sorted(result.counter for result in results) == list(range(1, 11))


def test_batch_keeps_an_id_that_a_later_attempt_may_have_executed(
    client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    add_ids: list[bytes] = []
    run_attempt = _Endpoint.run_attempt

    def run_scripted_attempt(
        endpoint: _Endpoint, stream: Stream, attempt: Attempt, timeout_s: float
    ) -> None:
        add = proto.RequestBatch.FromString(attempt.messages[0]).requests[0]
        add_ids.append(add.add.request_id)
        response, handle_responses = proto.Response(tag=add.tag), attempt.handle_responses
        if len(add_ids) == 1:
            # The node refuses the add, and the connection breaks before the answer to the put.
            response.refused.reason = proto.REFUSAL_REASON_INVALID
            response.refused.message = "the time in request_id is in the future"
            handle_responses([response])
            raise UnansweredError(endpoint.address, "the connection broke")
        if len(add_ids) == 2:
            # A node with a fast clock executes the add, and answers that its outcome is unknown.
            response.unknown.SetInParent()
            attempt.handle_responses = lambda responses: handle_responses(
                [response if each.tag == add.tag else each for each in responses]
            )
        run_attempt(endpoint, stream, attempt, timeout_s)

    monkeypatch.setattr(_Endpoint, "run_attempt", run_scripted_attempt)
    added, _ = client.execute_batch([Request.add(prefix, 1), Request.put(prefix + "other", "x")])
    assert len(add_ids) > 2
    assert (added.counter, client.get(prefix).value, len(set(add_ids))) == (1, b"1", 1)


def test_batch_of_the_largest_transactions_fits_in_messages() -> None:
    request = Request.get_many(f"{index}" for index in range(128))
    groups = divide_requests([request] * 512)
    assert max(len(group) * (1 + 128) for group in groups) <= 65_536


def test_batch_respects_the_limits_of_its_node() -> None:
    limits = ["--set", "limits.max_batch_requests=7", "--set", "limits.max_message_bytes=4096"]
    with (
        start_cluster("--nodes", "1", *limits) as cluster,
        Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as client,
    ):
        sizes = [*[1] * 100, *[1_500] * 20, 5_000]
        *results, oversized = client.execute_batch(Request.put("key", bytes(s)) for s in sizes)
        assert sorted(result.version for result in results) == list(range(1, 121))
        assert "exceeds max_message_bytes 4096" in str(oversized)


def test_oversized_request_does_not_end_the_stream_of_other_requests(
    cluster: Cluster, prefix: str
) -> None:
    with Client(
        cluster.list_endpoints()[:1], timeout_s=TIMEOUT_S, attempt_timeout_s=TIMEOUT_S
    ) as client:
        client.execute_batch([Request.get(prefix)])
        stream = client._transport._endpoints[0]._stream
        (oversized,) = client.execute_batch([Request.put(prefix, bytes(9 << 20))])
        assert oversized.reason is RefusalReason.INVALID
        assert stream.is_open()


def test_stream_that_refuses_a_message_fails_no_valid_request(
    cluster: Cluster, prefix: str
) -> None:
    with Client(cluster.list_endpoints()[:1], timeout_s=TIMEOUT_S) as client:
        client.execute_batch([Request.get(prefix)])
        endpoint = client._transport._endpoints[0]
        stream = endpoint._stream
        stream.run_attempt(Attempt(0, [bytes(9 << 20)], 1, print), TIMEOUT_S)
        # Another thread can have checked the stream just before its end.
        stream.is_open = iter([True, *[False] * 100]).__next__
        assert client.execute_batch([Request.add(prefix, 1)])[0].counter == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_each_write_applies_once_through_a_failure_of_its_endpoint(fault: str) -> None:
    async def add_repeatedly(client: AsyncClient, has_failed: asyncio.Event) -> list[int]:
        counters = []
        while not has_failed.is_set():
            counters.append((await client.add("counter", 1)).counter)
        return [*counters, (await client.add("counter", 1)).counter]

    async def run_tasks(cluster: Cluster) -> None:
        async with AsyncClient(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as client:
            await client.put("counter", "0")
            has_failed = asyncio.Event()
            tasks = asyncio.gather(*(add_repeatedly(client, has_failed) for _ in range(1_000)))
            await asyncio.sleep(0.5)
            await asyncio.to_thread(cluster.inject_fault, fault, 1)
            has_failed.set()
            counters = sorted(counter for counters in await tasks for counter in counters)
            assert counters == list(range(1, len(counters) + 1))
            assert int((await client.get("counter")).value) == len(counters)

    with start_cluster("--nodes", "5", topology="delmora") as cluster:
        asyncio.run(run_tasks(cluster))


def test_unanswered_write_is_unknown_and_a_read_is_refused() -> None:
    with (
        start_cluster("--nodes", "1") as cluster,
        Client(cluster.list_endpoints(), timeout_s=3, attempt_timeout_s=1) as client,
    ):
        client.execute_batch([Request.put("key", "0")])
        cluster.inject_fault("pause", 1)
        write, read = client.execute_batch([Request.add("key", 1), Request.get("key")])
        cluster.inject_fault("resume", 1)
        assert (type(write), type(read)) == (UnknownOutcomeError, RefusedError)
        with Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as other:
            is_applied = other.resolve("key", write.request_id).is_applied
            assert int(other.get("key").value) == is_applied


def test_threads_share_one_stream(client: Client, prefix: str) -> None:
    with ThreadPoolExecutor(40) as executor:
        batches = executor.map(client.execute_batch, [[Request.add(prefix, 1)] * 10] * 40)
        assert sorted(r.counter for batch in batches for r in batch) == list(range(1, 401))


def test_async_client_limits_the_size_of_its_running_requests(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    value, max_running_count = bytes(50_000), 4
    started_counts: list[int] = []

    class ObservedBatch(Batch):
        def run(self) -> None:
            started_counts.append(len(self._requests))
            super().run()

    monkeypatch.setattr("epochkv._async_client.Batch", ObservedBatch)
    monkeypatch.setattr("epochkv._async_client._MAX_RUNNING_BYTES", max_running_count * len(value))

    async def write_values() -> None:
        async with AsyncClient(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as client:
            tasks = [asyncio.ensure_future(client.put(f"{prefix}{i}", value)) for i in range(40)]
            assert all(await asyncio.gather(*tasks))

    asyncio.run(write_values())
    assert (sum(started_counts), max(started_counts)) == (40, max_running_count)


def test_async_client_has_every_operation(cluster: Cluster, prefix: str) -> None:
    names = {name for name in dir(Client) if not name.startswith("_")}
    assert names <= set(dir(AsyncClient))
    assert list(inspect.signature(AsyncClient(["a:1"]).get).parameters) == ["key"]

    async def use_client() -> None:
        async with AsyncClient(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as client:
            keys = [f"{prefix}{index:05}" for index in range(20_000)]
            await client.execute_batch(Request.put(key, "5") for key in keys)
            assert [entry.key.decode() async for entry in client.scan(prefix)] == keys
            request_id = await client.create_request_id()
            for _ in range(2):
                await client.reserve_all(dict.fromkeys(keys[:2], 2), request_id=request_id)
            assert [read.value for read in await client.get_many(keys[:3])] == [b"3", b"3", b"5"]
            with pytest.raises(RefusedError, match="INVALID"):
                await client.get("")
            cancelled = asyncio.ensure_future(client.get(prefix))
            await asyncio.sleep(0)
            cancelled.cancel()
            assert (await client.get(keys[2])).value == b"5"
        with pytest.raises(RefusedError, match="closed"):
            await client.get(prefix)

    asyncio.run(use_client())


GEVENT_PROGRAM = """
from gevent import monkey
monkey.patch_all()
import sys, gevent, epochkv
with epochkv.Client(sys.argv[2:], timeout_s=60) as client:
    call = gevent.spawn(client.add, sys.argv[1], 1)
    switch_count = 0
    while not call.ready():
        gevent.sleep(0.01)
        switch_count += 1
    (result,) = client.execute_batch([epochkv.Request.add(sys.argv[1], 1)])
    print(call.get().counter, result.counter, switch_count > 20)
"""


def test_other_greenlets_run_during_a_call(cluster: Cluster, prefix: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        endpoints = [f"127.0.0.1:{silent.getsockname()[1]}", *cluster.list_endpoints()]
        command = [sys.executable, "-c", GEVENT_PROGRAM, prefix, *endpoints]
        output = subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=90).stdout
    assert output == b"1 2 True\n"
