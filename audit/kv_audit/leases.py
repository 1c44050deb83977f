"""Reads through a Multi-Paxos leader that the other regions have replaced.

The other clients would hide a stale lease: their writes through the cut-off leader never execute,
and its reads of the same keys wait for them. So nobody else uses the `leased` keys.
"""

import asyncio
import itertools

from kv_audit.clients import Clients, Node
from kv_audit.command_line import CommandLine
from kv_audit.history import Request

REQUEST_INTERVAL_S = 0.04
LEASE_WARM_UP_S = 1.5


class LeaseProbe:
    """Cuts off the leader in one region, and reads each of its successor's writes through it."""

    def __init__(self, cli: CommandLine, clients: Clients, region: str) -> None:
        """Prepares a leader in `region`."""
        self.cli, self.clients, self.region = cli, clients, region
        self.keys = clients.workload.keys["leased"]
        self.local_nodes = [node for node in clients.nodes if node.region == region]
        self.remote_nodes = [node for node in clients.nodes if node.region != region]

    async def probe_leader(self, has_pause: bool) -> None:
        """Isolates the region, and leaves it so. With `has_pause`, it is paused during the writes.

        A running leader stops serving when it suspects its peers. A resumed one does not suspect
        them yet, so only its lease keeps it from answering.
        """
        prefix = f"{self.clients.workload.prefix}leased/"
        pin = ["--protocol", "multi-paxos", "--leader", self.region, "--strict"]
        await self.cli.run_command("range", "pin", "--prefix", prefix, *pin)
        async with asyncio.TaskGroup() as tasks:
            for _ in range(int(LEASE_WARM_UP_S / REQUEST_INTERVAL_S)):
                tasks.create_task(self.read_key(self.keys[0]))
                await asyncio.sleep(REQUEST_INTERVAL_S)
            await self.cli.run_command("fault", "isolate", self.region)
            if has_pause:
                await self.cli.run_command("fault", "pause", self.region)
            for key, node in zip(self.keys, itertools.cycle(self.remote_nodes)):
                tasks.create_task(self.write_and_read_key(node, key))
                await asyncio.sleep(REQUEST_INTERVAL_S)
            if has_pause:
                await self.cli.run_command("fault", "resume", self.region)

    async def write_and_read_key(self, node: Node, key: str) -> None:
        """Writes `key` through `node`, and reads it in the leader's region after the result."""
        put = self.clients.workload.create_put(key)
        await self.clients.send_requests(node, "unary", [put])
        await self.read_key(key)

    async def read_key(self, key: str) -> None:
        """Reads `key` through each node of the leader's region."""
        reads = [Request("get", key)]
        await asyncio.gather(
            *(self.clients.send_requests(node, "unary", reads) for node in self.local_nodes)
        )
