#!/usr/bin/env python3
"""Sends reads and writes to random nodes of a local cluster at a fixed rate, over the Redis protocol.

The keys lie between those of a benchmark's keyset, so they use all of its ranges. A register is one key for SET and GET,
or two distant keys that MULTI and EXEC write together and MGET reads together. A line reports five seconds, and a request
without a result after 5 s has failed. At the end, or after SIGTERM, every register is read, and the exit status is 1
unless its history is linearizable.
"""

import argparse
import asyncio
import gc
import json
import math
import random
import signal
import ssl
import sys
import time
from collections import defaultdict, deque
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "audit"))
from kv_audit.history import Attempt, Request, Result
from kv_audit.registers import check_register

TIMEOUT_S = 5.0
REPORT_INTERVAL_S = 5
BATCH_INTERVAL_S = 0.005
MAX_LAG_S = 1.0
RECONNECT_DELAY_S = 0.5
WRITE_FRACTION = 0.28
# The requests of one connection are answered in order, so a request takes a connection without any if there is one.
CONNECTIONS_PER_NODE = 8
# Few registers make each write likely to be read.
REGISTER_COUNT = 4000

Register = tuple[bytes, ...]


@dataclass
class ErrorReply:
    message: bytes


Reply = bytes | ErrorReply | list["Reply"] | None


def encode_command(*arguments: bytes) -> bytes:
    parts = (b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)
    return b"*%d\r\n%s" % (len(arguments), b"".join(parts))


async def read_reply(reader: asyncio.StreamReader) -> Reply:
    line = await reader.readuntil(b"\r\n")
    kind, text = line[:1], line[1:-2]
    if kind == b"-":
        return ErrorReply(text)
    if kind == b"*":
        return [await read_reply(reader) for _ in range(int(text))]
    if kind == b"$":
        return None if text == b"-1" else (await reader.readexactly(int(text) + 2))[:-2]
    return text


@dataclass(slots=True)
class Operation:
    """A write of `value` to all keys of `register`, or a read if `value` is None."""

    register: Register
    value: bytes | None
    scheduled_s: float
    start_s: float = math.inf
    end_s: float = math.inf
    reply: Reply = None

    def encode_commands(self) -> list[bytes]:
        is_transaction = len(self.register) > 1
        if self.value is None:
            name = b"MGET" if is_transaction else b"GET"
            return [encode_command(name, *self.register)]
        writes = [encode_command(b"SET", key, self.value) for key in self.register]
        if is_transaction:
            return [encode_command(b"MULTI"), *writes, encode_command(b"EXEC")]
        return writes

    def has_result(self) -> bool:
        return self.end_s < math.inf and not isinstance(self.reply, ErrorReply)

    def create_attempt(self) -> Attempt:
        """Returns the checker's record. Different values in one MGET become a value that no write has."""
        key, start_s = self.register[0].decode(), self.start_s
        request = Request("get", key)
        if self.value is not None:
            request = Request("put", key, value=self.value.decode())
        if not self.has_result():
            is_refused = (
                isinstance(self.reply, ErrorReply)
                and b"This one was refused:" in self.reply.message
            )
            outcome = "refused" if is_refused else "unknown"
            return Attempt(request, start_s, self.end_s, outcome)
        replies = self.reply if isinstance(self.reply, list) else [self.reply]
        if self.value is not None:
            assert replies == [b"OK"] * len(self.register), f"{self} has a wrong reply"
            return Attempt(request, start_s, self.end_s, "result", Result("applied"))
        value = replies[0] if replies == replies[:1] * len(self.register) else replies
        text = value.decode() if isinstance(value, bytes) else value and repr(value)
        result = Result("read", value=text)
        return Attempt(request, start_s, self.end_s, "result", result)


class Connection:
    """One connection to a node, which is opened again whenever it ends."""

    def __init__(
        self, address: str, tls: ssl.SSLContext | None, token: bytes | None
    ) -> None:
        self.address, self.tls, self.token = address, tls, token
        self.writer: asyncio.StreamWriter | None = None
        # One item per unanswered command. The last command of an operation has its result.
        self.pending: deque[Operation | None] = deque()

    def send_operation(self, operation: Operation) -> None:
        assert self.writer is not None
        commands = operation.encode_commands()
        operation.start_s = time.monotonic()
        self.writer.write(b"".join(commands))
        self.pending.extend([*(None for _ in commands[1:]), operation])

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
            await read_reply(reader)
        self.writer = writer
        while True:
            reply = await read_reply(reader)
            if operation := self.pending.popleft():
                operation.reply, operation.end_s = reply, time.monotonic()


async def send_when_due(operation: Operation, pools: list[list[Connection]]) -> None:
    delay_s = operation.scheduled_s - time.monotonic()
    if delay_s > 0:
        await asyncio.sleep(max(BATCH_INTERVAL_S, delay_s))
    elif delay_s < -MAX_LAG_S:
        # A late generator skips the operation, so that it still reads its replies.
        await asyncio.sleep(0)
        return
    # Like a load balancer, it passes over the nodes that accept no connection.
    for pool in (random.choice(pools) for _ in pools):
        if all(each.writer for each in pool):
            min(pool, key=lambda each: len(each.pending)).send_operation(operation)
            return


async def report_interval(label: str, operations: list[Operation]) -> None:
    await asyncio.sleep(TIMEOUT_S)
    latencies_s = sorted(
        each.end_s - each.scheduled_s
        if each.has_result() and each.end_s <= each.scheduled_s + TIMEOUT_S
        else math.inf
        for each in operations
    )
    count, failed_count = len(latencies_s), latencies_s.count(math.inf)
    p50_ms, p99_ms = (1000 * latencies_s[int(count * share)] for share in (0.5, 0.99))
    unsent_count = sum(each.start_s == math.inf for each in operations)
    summary = f"{count} operations, {failed_count} failed; p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms"
    print(f"{label}: {summary}; {unsent_count} not sent", flush=True)


def create_register(arguments: argparse.Namespace, index: int) -> Register:
    """Returns keys that no earlier run has written."""
    key_count = 2 if random.random() < arguments.transaction_fraction else 1
    first = index * arguments.keys // REGISTER_COUNT
    key_indexes = (first, (first + arguments.keys // 2) % arguments.keys)[:key_count]
    suffix = f"redis/{index}/{time.time_ns()}"
    return tuple(
        f"{arguments.prefix}{each:010}/{suffix}".encode() for each in key_indexes
    )


def create_pools(cluster_file: Path) -> list[list[Connection]]:
    cluster = json.loads(cluster_file.read_text())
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
    return [
        [Connection(node["resp"], tls, token) for _ in range(CONNECTIONS_PER_NODE)]
        for node in cluster["nodes"]
    ]


async def run_load(arguments: argparse.Namespace) -> list[Operation]:
    pools = create_pools(arguments.cluster)
    registers = [create_register(arguments, index) for index in range(REGISTER_COUNT)]
    history: list[Operation] = []
    stop = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        readers = [
            tasks.create_task(connection.keep_open())
            for pool in pools
            for connection in pool
        ]
        while any(connection.writer is None for pool in pools for connection in pool):
            await asyncio.sleep(RECONNECT_DELAY_S)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
        start_s, request_count = time.monotonic(), arguments.rate * REPORT_INTERVAL_S
        for second in range(0, arguments.duration, REPORT_INTERVAL_S):
            for index in range(request_count):
                is_write = random.random() < WRITE_FRACTION
                value = b"%d" % len(history) if is_write else None
                scheduled_s = start_s + second + index / arguments.rate
                history.append(Operation(random.choice(registers), value, scheduled_s))
                await send_when_due(history[-1], pools)
            label = f"second {second}"
            tasks.create_task(report_interval(label, history[-request_count:]))
            if stop.is_set():
                break
        start_s = time.monotonic()
        for index, register in enumerate(registers):
            history.append(Operation(register, None, start_s + index / arguments.rate))
            await send_when_due(history[-1], pools)
        await report_interval("final reads", history[-len(registers) :])
        for reader in readers:
            reader.cancel()
    return history


def check_history(history: list[Operation]) -> bool:
    """Prints the violations in `history`, and returns whether it has none."""
    attempts: dict[str, list[Attempt]] = defaultdict(list)
    for attempt in (operation.create_attempt() for operation in history):
        attempts[attempt.request.key].append(attempt)
    violations = [each for item in attempts.items() for each in check_register(*item)]
    print(*violations[:10], sep="\n", end="\n" if violations else "")
    print(f"check: {len(history)} operations, {len(violations)} violations")
    return not violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster.json")
    parser.add_argument("--prefix", required=True, help="the keyset's prefix")
    parser.add_argument("--keys", type=int, required=True, help="the keyset's count")
    parser.add_argument("--rate", type=int, default=3000, help="requests per second")
    parser.add_argument("--duration", type=int, default=90, help="seconds")
    parser.add_argument(
        "--transaction-fraction",
        type=float,
        default=0.0,
        help="the share of the registers that have two keys",
    )
    # A full collection visits the whole history, and would delay the requests.
    gc.disable()
    sys.exit(0 if check_history(asyncio.run(run_load(parser.parse_args()))) else 1)


if __name__ == "__main__":
    main()
