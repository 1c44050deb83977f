#!/usr/bin/env python3
"""Times a rate limiter's script against the cluster in EPOCHKV_CLUSTER, and checks its replies.

The cluster needs allow_counters_without_id. A connection has one pipeline in flight.
"""

import argparse
import asyncio
import json
import os
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

SOURCE = """local count = redis.call('INCR', KEYS[1])
if count == 1 then redis.call('EXPIRE', KEYS[1], 600) end
return count"""


@dataclass(frozen=True)
class Workload:
    """Which commands are sent, and from where."""

    name: str
    node_count: int
    connections_per_node: int
    has_hot_key: bool
    depth: int = 1
    is_script: bool = True
    is_under_once: bool = False


@dataclass
class Results:
    """What the connections of one workload have received."""

    latencies_ms: list[float] = field(default_factory=list)
    counts: list[tuple[str, bytes]] = field(default_factory=list)
    error_count: int = 0


WORKLOADS = [
    Workload("plain", 1, 1, has_hot_key=False, is_script=False),
    Workload("single", 1, 1, has_hot_key=False),
    Workload("single-once", 1, 1, has_hot_key=False, is_under_once=True),
    Workload("plain-pipeline", 1, 4, has_hot_key=False, depth=500, is_script=False),
    Workload("pipeline", 1, 4, has_hot_key=False, depth=500),
    Workload("hot", 1, 50, has_hot_key=True),
    Workload("hot-pipeline", 1, 4, has_hot_key=True, depth=500),
    Workload("hot-two-nodes", 2, 10, has_hot_key=True),
    Workload("hot-five-nodes", 5, 10, has_hot_key=True),
    Workload("hot-once", 1, 10, has_hot_key=True, is_under_once=True),
    Workload("hot-once-five-nodes", 5, 1, has_hot_key=True, is_under_once=True),
]


def encode_command(workload: Workload, key: str) -> bytes:
    """Return one increment of `key`."""
    arguments = ["EVAL", SOURCE, "1", key] if workload.is_script else ["INCR", key]
    if workload.is_under_once:
        arguments = ["ONCE", uuid.uuid4().hex, *arguments]
    bulks = "".join(f"${len(argument)}\r\n{argument}\r\n" for argument in arguments)
    return f"*{len(arguments)}\r\n{bulks}".encode()


async def run_connection(
    address: str, workload: Workload, prefix: str, end_time: float, results: Results
) -> None:
    """Send pipelines to `address` until `end_time`."""
    host, _, port = address.rpartition(":")
    reader, writer = await asyncio.open_connection(host, int(port))
    suffixes = [
        "" if workload.has_hot_key else uuid.uuid4().hex for _ in range(workload.depth)
    ]
    keys = [prefix + suffix for suffix in suffixes]
    while (start_time := time.monotonic()) < end_time:
        writer.write(b"".join(encode_command(workload, key) for key in keys))
        for key in keys:
            reply = await reader.readline()
            if reply.startswith(b":"):
                results.counts.append((key, reply))
            else:
                results.error_count += 1
        results.latencies_ms.append((time.monotonic() - start_time) * 1000)
    writer.close()


async def run_workload(
    addresses: list[str], workload: Workload, duration_s: float
) -> None:
    """Run `workload`, and print one line."""
    results, prefix, start_time = Results(), uuid.uuid4().hex, time.monotonic()
    async with asyncio.TaskGroup() as group:
        for address in addresses[: workload.node_count] * workload.connections_per_node:
            group.create_task(
                run_connection(
                    address, workload, prefix, start_time + duration_s, results
                )
            )
    rate = len(results.counts) / (time.monotonic() - start_time)
    assert len(set(results.counts)) == len(results.counts), (
        "two increments have the same count"
    )
    latencies_ms = sorted(results.latencies_ms)
    p50, p99 = (latencies_ms[int(len(latencies_ms) * share)] for share in (0.5, 0.99))
    print(
        f"{workload.name:20} {rate:9.1f}/s  p50 {p50:7.1f} ms  p99 {p99:7.1f} ms"
        f"  errors {results.error_count}",
        flush=True,
    )


def main() -> None:
    """Run the selected workloads."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=5)
    parser.add_argument("names", nargs="*", help="the workloads; by default all")
    arguments = parser.parse_args()
    nodes = json.loads(Path(os.environ["EPOCHKV_CLUSTER"]).read_text())["nodes"]
    workloads = {workload.name: workload for workload in WORKLOADS}
    for name in arguments.names or workloads:
        addresses = [node["resp"] for node in nodes]
        asyncio.run(run_workload(addresses, workloads[name], arguments.duration_s))


if __name__ == "__main__":
    main()
