#!/usr/bin/env python3
"""Sends GET and SET to random nodes of a local cluster at a fixed rate, over the Redis protocol.

The keys lie between those of a benchmark's keyset, so they use all of its ranges. Each GET must return nothing or its
key's own value. A line reports five seconds, and a request without a result after 5 s has failed.
"""

import argparse
import asyncio
import json
import math
import random
import ssl
import time
from collections import deque
from pathlib import Path

TIMEOUT_S = 5.0
REPORT_INTERVAL_S = 5
BATCH_INTERVAL_S = 0.005
RECONNECT_DELAY_S = 0.5
WRITE_FRACTION = 0.28
# The requests of one connection are answered in order, so a request takes a connection without any if there is one.
CONNECTIONS_PER_NODE = 8


def encode_command(*arguments: bytes) -> bytes:
    parts = (b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)
    return b"*%d\r\n%s" % (len(arguments), b"".join(parts))


class Connection:
    """One connection to a node, which is opened again whenever it ends."""

    def __init__(
        self, address: str, tls: ssl.SSLContext | None, token: bytes | None
    ) -> None:
        self.address, self.tls, self.token = address, tls, token
        self.writer: asyncio.StreamWriter | None = None
        # Each unanswered request's scheduled time, its key, and the latencies of its interval.
        self.pending: deque[tuple[float, bytes, list[float]]] = deque()

    def send_request(
        self, key: bytes, scheduled_s: float, latencies_s: list[float]
    ) -> None:
        assert self.writer is not None
        is_write = random.random() < WRITE_FRACTION
        self.writer.write(
            encode_command(b"SET", key, key)
            if is_write
            else encode_command(b"GET", key)
        )
        self.pending.append((scheduled_s, key, latencies_s))

    async def keep_open(self) -> None:
        while True:
            try:
                await self.read_replies()
            except (OSError, asyncio.IncompleteReadError):
                self.writer = None
                self.pending.clear()
                await asyncio.sleep(RECONNECT_DELAY_S * random.uniform(1, 2))

    async def read_replies(self) -> None:
        host, port = self.address.rsplit(":", 1)
        reader, writer = await asyncio.open_connection(host, int(port), ssl=self.tls)
        if self.token is not None:
            writer.write(encode_command(b"AUTH", self.token))
            await reader.readuntil(b"\r\n")
        self.writer = writer
        while True:
            line = await reader.readuntil(b"\r\n")
            scheduled_s, key, latencies_s = self.pending.popleft()
            if line.startswith(b"$") and line != b"$-1\r\n":
                value = (await reader.readuntil(b"\r\n"))[:-2]
                assert value == key, f"GET {key!r} returned {value!r}"
            if not line.startswith(b"-"):
                latencies_s.append(time.monotonic() - scheduled_s)


async def report_interval(
    second: int, request_count: int, latencies_s: list[float]
) -> None:
    await asyncio.sleep(TIMEOUT_S)
    answered_s = sorted(
        latency_s for latency_s in latencies_s if latency_s <= TIMEOUT_S
    )
    failed_count = request_count - len(answered_s)
    all_s = answered_s + [math.inf] * failed_count
    p50_ms, p99_ms = (1000 * all_s[int(request_count * share)] for share in (0.5, 0.99))
    summary = f"{request_count} operations, {failed_count} failed; p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms"
    print(f"second {second}: {summary}", flush=True)


async def run_load(arguments: argparse.Namespace) -> None:
    cluster = json.loads(arguments.cluster.read_text())
    tls = (
        ssl.create_default_context(cafile=cluster["ca_file"])
        if "ca_file" in cluster
        else None
    )
    token = (
        Path(cluster["token_file"]).read_bytes().strip()
        if "token_file" in cluster
        else None
    )
    pools = [
        [Connection(node["resp"], tls, token) for _ in range(CONNECTIONS_PER_NODE)]
        for node in cluster["nodes"]
    ]
    async with asyncio.TaskGroup() as tasks:
        readers = [
            tasks.create_task(connection.keep_open())
            for pool in pools
            for connection in pool
        ]
        while any(connection.writer is None for pool in pools for connection in pool):
            await asyncio.sleep(RECONNECT_DELAY_S)
        start_s, request_count = time.monotonic(), arguments.rate * REPORT_INTERVAL_S
        for second in range(0, arguments.duration, REPORT_INTERVAL_S):
            latencies_s: list[float] = []
            for index in range(request_count):
                scheduled_s = start_s + second + index / arguments.rate
                if scheduled_s > time.monotonic():
                    await asyncio.sleep(
                        max(BATCH_INTERVAL_S, scheduled_s - time.monotonic())
                    )
                # Like a load balancer, it passes over the nodes that accept no connection.
                candidates = (random.choice(pools) for _ in pools)
                pool = next(
                    (pool for pool in candidates if all(each.writer for each in pool)),
                    None,
                )
                if pool is not None:
                    key = b"%s%010d/redis" % (
                        arguments.prefix.encode(),
                        random.randrange(arguments.keys),
                    )
                    min(pool, key=lambda each: len(each.pending)).send_request(
                        key, scheduled_s, latencies_s
                    )
            report = tasks.create_task(
                report_interval(second, request_count, latencies_s)
            )
        await report
        for reader in readers:
            reader.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster.json")
    parser.add_argument("--prefix", required=True, help="the keyset's prefix")
    parser.add_argument("--keys", type=int, required=True, help="the keyset's count")
    parser.add_argument("--rate", type=int, default=3000, help="requests per second")
    parser.add_argument("--duration", type=int, default=90, help="seconds")
    asyncio.run(run_load(parser.parse_args()))


if __name__ == "__main__":
    main()
