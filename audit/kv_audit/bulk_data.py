"""Imports and backups during the faults, and the checks of what they contain."""

import asyncio
import json
import time
from dataclasses import dataclass, replace
from pathlib import Path

from kv_audit.clients import Clients, connect_node
from kv_audit.command_line import CommandLine, start_cluster
from kv_audit.history import Attempt, Request

IMPORT_RECORD_COUNT = 25_000
"""Enough that the import splits its ranges first."""
IMPORT_INTERVAL_S = 15
BACKUP_INTERVAL_S = 30
MAX_RESOLVE_COUNT = 2_000


class Importer:
    """Sends bursts of writes, at the cluster's full rate, to the ranges of the `spread` keys."""

    def __init__(self, cli: CommandLine, clients: Clients, directory: Path) -> None:
        """Prepares imports, whose files go into `directory`."""
        self.cli, self.clients, self.directory = cli, clients, directory
        self.records: dict[str, str] = {}

    async def import_records(self) -> None:
        """Imports new keys at intervals. An import that a fault interrupts is continued."""
        base_keys = self.clients.workload.keys["spread"]
        while self.clients.is_running:
            numbers = range(len(self.records), len(self.records) + IMPORT_RECORD_COUNT)
            records = {f"{base_keys[n % len(base_keys)]}/{n}": f"record-{n:090}" for n in numbers}
            path = self.directory / "import.csv"
            path.write_text("key,value\n" + "".join(f"{k},{v}\n" for k, v in records.items()))
            while not await self.cli.try_command("import", path):
                if not self.clients.is_running:
                    return
                await asyncio.sleep(1)
            self.records |= records
            await self.clients.sleep_while_running(IMPORT_INTERVAL_S)

    async def check_records(self) -> None:
        """Raises an error unless an export has every record of the completed imports."""
        prefix = f"{self.clients.workload.prefix}spread/"
        output = await self.cli.run_command("export", "--prefix", prefix, "--format", "jsonl")
        exported = {row["key"]: row["value"] for row in map(json.loads, output.splitlines())}
        lost_keys = [key for key, value in self.records.items() if exported.get(key) != value]
        if lost_keys or not self.records:
            counts = f"{len(lost_keys)} of {len(self.records)}"
            raise ValueError(f"{counts} imported records are lost or changed: {lost_keys[:10]}")
        print(f"the export has all {len(self.records)} imported records")


@dataclass(frozen=True)
class Backup:
    """A complete backup, and the times between which its command ran."""

    path: Path
    start_s: float
    end_s: float


class BackupReader:
    """Takes backups, and records their contents as reads that ran as long as the command."""

    def __init__(self, cli: CommandLine, clients: Clients, directory: Path) -> None:
        """Prepares backups, which go into `directory`."""
        self.cli, self.clients, self.directory = cli, clients, directory
        self.backups: list[Backup] = []

    async def take_backups(self) -> None:
        """Takes a backup at intervals."""
        while self.clients.is_running:
            await self.clients.sleep_while_running(BACKUP_INTERVAL_S)
            await self.take_backup(self.clients.rng.choice(self.clients.workload.regions))

    async def take_backup(self, region: str) -> None:
        """Takes a backup that prefers the replicas in `region`. A fault may make it fail."""
        start_s = time.monotonic()
        path = self.directory / f"backup-{start_s:.6f}"
        if await self.cli.try_command("backup", path, "--region", region):
            self.backups.append(Backup(path, start_s, time.monotonic()))

    async def record_backups(self) -> None:
        """Restores each backup into a new cluster of one node, and records what that answers."""
        if not self.backups:
            raise RuntimeError("no backup has succeeded")
        options = ["--nodes", "1", "--topology", "none"]
        for backup in self.backups:
            directory = backup.path.with_name(f"{backup.path.name}-cluster")
            async with start_cluster(self.cli.executable, directory, options) as path:
                cli = replace(self.cli, cluster_options=["--cluster", str(path)])
                await cli.run_command("restore", backup.path)
                node = await connect_node(json.loads(path.read_text())["nodes"][0]["grpc"])
                reader = Clients([node], seed=0)
                await reader.send_in_batches([node], self.create_requests(backup))
                await node.grpc.channel.close()
            self.clients.history += [convert_attempt(a, backup) for a in reader.history if a.result]
        print(f"restored and read {len(self.backups)} backups")

    def create_requests(self, backup: Backup) -> list[Request]:
        """Returns a read of every key, and resolves of the last writes answered before `backup`."""
        resolves = [
            Request("resolve", a.request.key, a.request.request_id)
            for a in self.clients.history
            if a.result is not None
            and a.end_s < backup.start_s
            and a.request.request_id is not None
            and a.request.kind != "resolve"
            and a.request.expires_at_s is None
        ]
        return self.clients.workload.create_reads() + resolves[-MAX_RESOLVE_COUNT:]


def convert_attempt(attempt: Attempt, backup: Backup) -> Attempt:
    """Moves `attempt` to the time of `backup`. A read loses its version, which a restore raises."""
    result = attempt.result
    if result is not None and attempt.request.kind == "get":
        result = replace(result, version=None)
    return Attempt(attempt.request, backup.start_s, backup.end_s, "result", result, "backup")
