"""Removals of request IDs during the faults, each on a counter of its own."""

import time

from kv_audit.clients import Clients
from kv_audit.command_line import CommandLine
from kv_audit.history import Request
from kv_audit.workload import create_uuid7

MIN_AGE_S = 10
LIFETIME_S = 86_400
WRITE_COUNT = 8


class RemovalProbe:
    """Removes old IDs, and repeats their writes and those of younger IDs.

    The checker then reports a removed ID that executes again or resolves as cancelled, and a
    younger ID that has lost its result.
    """

    def __init__(self, cli: CommandLine, clients: Clients) -> None:
        """Prepares removals on the `removed` keys."""
        self.cli, self.clients = cli, clients
        self.removal_count = 0

    async def remove_ids(self) -> None:
        """Runs one removal per key until the clients stop."""
        for key in self.clients.workload.keys["removed"]:
            if self.clients.is_running:
                await self.probe_key(key)

    async def probe_key(self, key: str) -> None:
        """Writes `key` long before a removal, just before it, and after it."""
        clients = self.clients
        old_writes = await self.write_long_lived_ids(key)
        await clients.sleep_while_running(MIN_AGE_S + 3)
        if not clients.is_running:
            return
        young_writes = await self.write_long_lived_ids(key)
        options = ["--prefix", key, f"--older-than={MIN_AGE_S}s", "--stall-timeout=5s"]
        is_complete = await self.cli.try_command("request-id", "remove", *options)
        # A delayed step of the command must not remove these.
        permanent_writes = [Request("add", key, f"{key}-{n}", delta=1) for n in range(WRITE_COUNT)]
        writes = old_writes + young_writes + permanent_writes
        await clients.send_until_answered(clients.nodes, writes)
        if is_complete:
            self.removal_count += self.has_expired_reply(old_writes)

    async def write_long_lived_ids(self, key: str) -> list[Request]:
        """Executes increments of `key` whose IDs may be removed after `MIN_AGE_S`."""
        expires_at_s = time.monotonic() + MIN_AGE_S
        request_ids = [f"{create_uuid7(self.clients.rng)}/{LIFETIME_S}" for _ in range(WRITE_COUNT)]
        writes = [
            Request("add", key, request_id, delta=1, expires_at_s=expires_at_s)
            for request_id in request_ids
        ]
        await self.clients.send_until_answered(self.clients.nodes, writes)
        return writes

    def has_expired_reply(self, writes: list[Request]) -> bool:
        """Returns whether one of `writes` was answered as expired."""
        key = writes[0].key
        return any(
            a.request in writes and a.result is not None and a.result.status == "id_expired"
            for a in self.clients.history
            if a.request.key == key
        )

    def require_removal(self) -> None:
        """Raises an error unless a completed command has removed an ID."""
        if not self.removal_count:
            raise RuntimeError("no `request-id remove` has removed an ID")
        print(f"{self.removal_count} removals of request IDs have completed")
