"""Concurrent clients in every region, which record each attempt."""

import asyncio
import time
from dataclasses import dataclass

from kv_audit import redis_client
from kv_audit.grpc_client import GrpcClient
from kv_audit.history import Attempt, Request
from kv_audit.redis_client import RedisClient
from kv_audit.workload import Workload

CLIENTS_PER_NODE = {"unary": 3, "redis": 4, "stream": 2}
BATCH_SIZE = 24
RETRY_DELAY_S = 0.2
PROGRESS_TIMEOUT_S = 90


@dataclass(frozen=True)
class Node:
    """The two client interfaces of one node."""

    region: str
    grpc: GrpcClient
    redis: RedisClient


async def connect_node(endpoint: str) -> Node:
    """Connects to `HOST:GRPC_PORT[/REDIS_PORT]`, and asks for the node's region."""
    address, _, redis_port = endpoint.partition("/")
    host, _, grpc_port = address.rpartition(":")
    client = GrpcClient(address)
    redis = RedisClient(f"{host}:{redis_port or int(grpc_port) + 1}")
    return Node(await client.fetch_region(), client, redis)


class Clients:
    """All clients of a run, and their shared history."""

    def __init__(self, nodes: list[Node], seed: int) -> None:
        """Prepares clients for `nodes`."""
        self.nodes = nodes
        self.workload = Workload(seed, sorted({node.region for node in nodes}))
        self.rng = self.workload.rng
        self.history: list[Attempt] = []
        self.short_lived_writes: list[Request] = []
        self.is_running = True

    async def send_requests(
        self, node: Node, interface: str, requests: list[Request]
    ) -> list[Attempt]:
        """Makes and records one attempt at each of `requests`.

        A cancelled task records its attempts as unknown, because their writes may still execute.
        """
        start_s = time.monotonic()
        try:
            if interface == "stream":
                attempts = await node.grpc.send_batch(requests)
            elif interface == "redis" and all(map(redis_client.is_supported, requests)):
                attempts = await node.redis.send_pipeline(requests)
            else:
                attempts = await asyncio.gather(*map(node.grpc.send_unary, requests))
        except asyncio.CancelledError:
            end_s = time.monotonic()
            self.history += [
                Attempt(request, start_s, end_s, "unknown", None, interface) for request in requests
            ]
            raise
        self.history += attempts
        for attempt in attempts:
            self.workload.record_read(attempt)
        return attempts

    async def send_until_answered(self, nodes: list[Node], requests: list[Request]) -> None:
        """Retries `requests` through `nodes` until each has a result."""
        deadline_s = time.monotonic() + PROGRESS_TIMEOUT_S
        while requests:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no result in {PROGRESS_TIMEOUT_S} s for {requests[0]}")
            attempts = await self.send_requests(self.rng.choice(nodes), "stream", requests)
            requests = [attempt.request for attempt in attempts if attempt.result is None]
            await asyncio.sleep(RETRY_DELAY_S if requests else 0)

    async def require_progress(self, regions: list[str]) -> None:
        """Waits until a node of `regions` has answered new requests in every group of keys."""
        keys = [
            key
            for group, keys in self.workload.keys.items()
            if group not in ("plain", "removed")
            for key in keys[:24]
        ]
        nodes = [node for node in self.nodes if node.region in regions]
        await self.send_until_answered(nodes, list(map(self.workload.create_request, keys)))

    async def run_clients(self) -> None:
        """Runs every client until `is_running` is cleared. Clients stay with a failed node."""
        async with asyncio.TaskGroup() as tasks:
            for node in self.nodes:
                for interface, client_count in CLIENTS_PER_NODE.items():
                    for _ in range(client_count):
                        tasks.create_task(self.run_client(node, interface))
                tasks.create_task(self.run_client(node, "stream", "streamed"))
                tasks.create_task(self.run_reader(node))
                tasks.create_task(self.run_scanner(node))

    async def sleep_while_running(self, duration_s: float) -> None:
        """Returns after `duration_s`, or soon after `is_running` is cleared."""
        deadline_s = time.monotonic() + duration_s
        while self.is_running and time.monotonic() < deadline_s:
            await asyncio.sleep(0.1)

    async def write_short_lived_ids(self) -> None:
        """Executes writes that clients repeat before and after their request IDs expire."""
        self.short_lived_writes = self.workload.create_short_lived_writes()
        await self.send_until_answered(self.nodes, self.short_lived_writes)

    def create_requests(self, region: str, interface: str, group: str | None) -> list[Request]:
        """Returns a batch, a pipeline on one key, or a single request. `group` gives a batch."""
        if group is not None:
            keys = self.rng.choices(self.workload.keys[group], k=BATCH_SIZE)
        elif interface == "stream":
            keys = [self.workload.choose_key(region) for _ in range(BATCH_SIZE)]
        else:
            is_pipeline = interface == "redis" and self.rng.random() < 0.3
            keys = [self.workload.choose_key(region)] * (3 if is_pipeline else 1)
        return list(map(self.workload.create_request, keys))

    async def run_client(self, node: Node, interface: str, group: str | None = None) -> None:
        """Sends new requests through `node`, and follows up on some through any node."""
        while self.is_running:
            requests = self.create_requests(node.region, interface, group)
            attempts = await self.send_requests(node, interface, requests)
            follow_ups = [request for a in attempts if (request := self.choose_follow_up(a))]
            if self.rng.random() < 0.03:
                follow_ups.append(self.rng.choice(self.short_lived_writes))
            if follow_ups:
                other_interface = self.rng.choice(list(CLIENTS_PER_NODE))
                await self.send_requests(self.rng.choice(self.nodes), other_interface, follow_ups)
            if any(attempt.result is None for attempt in attempts):
                await asyncio.sleep(RETRY_DELAY_S)

    def choose_follow_up(self, attempt: Attempt) -> Request | None:
        """Retries, resolves or abandons a write, or reuses its ID for another operation."""
        request = attempt.request
        if request.request_id is None:
            return None
        resolve = Request("resolve", request.key, request.request_id)
        if attempt.result is None:
            return self.rng.choice([request, request, resolve, None])
        mismatch = Request("put", request.key, request.request_id, "mismatch")
        return self.rng.choices([request, resolve, mismatch, None], [2, 1, 1, 96])[0]

    async def run_reader(self, node: Node) -> None:
        """Reads busy keys without waiting for earlier reads, which detects a stale leader."""
        keys = self.workload.keys["hot"] + self.workload.keys["pinned"]
        async with asyncio.TaskGroup() as tasks:
            while self.is_running:
                reads = [Request("get", self.rng.choice(keys))]
                interface = self.rng.choice(["unary", "redis"])
                tasks.create_task(self.send_requests(node, interface, reads))
                await asyncio.sleep(0.05)

    async def run_scanner(self, node: Node) -> None:
        """Scans the keys whose ranges are pinned and split, in several pages."""
        keys = self.workload.keys["pinned"]
        while self.is_running:
            attempts = await node.grpc.scan_keys(f"{self.workload.prefix}pinned/", keys, 7)
            self.history += attempts
            await asyncio.sleep(1)

    async def read_final_state(self) -> None:
        """Resolves every request ID, repeats writes, and reads every key from every region."""
        writes: dict[str, Request] = {}
        for attempt in self.history:
            request = attempt.request
            if request.request_id is not None:
                writes.setdefault(request.request_id, request)
        resolves = [Request("resolve", write.key, write.request_id) for write in writes.values()]
        await self.send_in_batches(self.nodes, resolves)
        repeats = self.rng.sample(list(writes.values()), min(len(writes), 3000))
        await self.send_in_batches(self.nodes, repeats + self.short_lived_writes)
        reads = self.workload.create_reads()
        await asyncio.gather(
            *(
                self.send_in_batches([node for node in self.nodes if node.region == region], reads)
                for region in self.workload.regions
            )
        )

    async def send_in_batches(self, nodes: list[Node], requests: list[Request]) -> None:
        """Gets a result for each of `requests`, with at most 8 batches of 500 in flight."""
        offsets = iter(range(0, len(requests), 500))

        async def send_remaining_batches() -> None:
            for offset in offsets:
                await self.send_until_answered(nodes, requests[offset : offset + 500])

        await asyncio.gather(*(send_remaining_batches() for _ in range(8)))
