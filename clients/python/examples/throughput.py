"""Prints the requests per second of batches and of asyncio tasks. It writes under `throughput/`."""

import argparse
import asyncio
import time
from collections.abc import Callable

from epochkv import AsyncClient, Client, EpochKvError, Request

KEYS = [f"throughput/{index}" for index in range(200_000)]
VALUE = "v" * 100


def run_batch(endpoints: list[str], is_write: bool) -> None:
    """Sends one request for each key in one batch."""
    requests: list[Request[object]] = [
        Request.put(key, VALUE) if is_write else Request.get(key) for key in KEYS
    ]
    with Client(endpoints) as client:
        for outcome in client.execute_batch(requests):
            if isinstance(outcome, EpochKvError):
                raise outcome


async def run_tasks(endpoints: list[str], is_write: bool, task_count: int) -> None:
    """Sends one request for each key, from tasks that each wait for their last one."""
    async with AsyncClient(endpoints) as client:

        async def send_requests(keys: list[str]) -> None:
            for key in keys:
                await (client.put(key, VALUE) if is_write else client.get(key))

        await asyncio.gather(*(send_requests(KEYS[i::task_count]) for i in range(task_count)))


def print_rate(name: str, run: Callable[[], None]) -> None:
    """Times `run`."""
    started_at = time.monotonic()
    run()
    print(f"{name}: {len(KEYS) / (time.monotonic() - started_at):,.0f} requests/s")


def main() -> None:
    """Runs the four measurements."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", default=".epochkv/cluster.json")
    parser.add_argument("--task-count", type=int, default=2_000)
    arguments = parser.parse_args()
    endpoints, task_count = Client.load_endpoints(arguments.cluster), arguments.task_count
    print_rate("batch, put", lambda: run_batch(endpoints, True))
    print_rate("batch, get", lambda: run_batch(endpoints, False))
    print_rate("asyncio, put", lambda: asyncio.run(run_tasks(endpoints, True, task_count)))
    print_rate("asyncio, get", lambda: asyncio.run(run_tasks(endpoints, False, task_count)))


if __name__ == "__main__":
    main()
