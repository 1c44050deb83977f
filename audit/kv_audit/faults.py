"""Faults and operator actions on a local cluster, all inside the documented fault model."""

import asyncio
import contextlib
import json
import random
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path

from kv_audit.bulk_data import BackupReader
from kv_audit.clients import Clients
from kv_audit.command_line import CommandLine
from kv_audit.leases import LeaseProbe

PROTOCOLS = ["multi-paxos", "leaderless", "leaderless-timestamp"]
STALLED_SYNC_MS = 10_000
MAJORITY_TIMEOUT_S = 4


class FaultSchedule:
    """Injects every kind of fault once per round, in a seeded order."""

    def __init__(
        self,
        cli: CommandLine,
        clients: Clients,
        backups: BackupReader,
        cluster_file: Path,
        seed: int,
    ) -> None:
        """Reads the nodes from `cluster_file`."""
        self.cli, self.clients, self.backups = cli, clients, backups
        self.rng = random.Random(seed)
        self.regions = clients.workload.regions
        nodes = json.loads(cluster_file.read_text())["nodes"]
        self.data_directories = {node["id"]: Path(node["data_dir"]) for node in nodes}
        self.node_ids = list(self.data_directories)

    async def run_round(self) -> None:
        """Injects each fault, on top of changed delays, loss, slow disks and one-way cuts."""
        faults: list[Callable[[], Awaitable[None]]] = [
            self.kill_two_regions,
            self.kill_all_nodes,
            self.kill_all_nodes_during_syncs,
            lambda: self.interrupt_nodes("kill", "start", self.choose_nodes(5)),
            lambda: self.interrupt_nodes("stop", "start", self.choose_nodes(2)),
            lambda: self.interrupt_nodes("pause", "resume", self.choose_regions(1)),
            lambda: self.interrupt_nodes("pause", "resume", self.choose_regions(3)),
            lambda: self.isolate_regions(1),
            lambda: self.isolate_regions(2),
            self.overlap_interruptions,
            self.pause_nodes_briefly,
            self.replace_leaders,
            self.wipe_nodes,
            self.roll_back_node,
        ]
        self.rng.shuffle(faults)
        for inject_fault in faults:
            await self.degrade_network()
            await self.slow_down_disks()
            await asyncio.sleep(1)
            await inject_fault()
            await self.cli.run_command("fault", "heal")
            await asyncio.sleep(self.rng.uniform(0, 3))
        await self.restart_stalled_majority()
        await self.restore_health()

    def choose_nodes(self, max_count: int) -> list[int]:
        """Returns 1 to `max_count` node IDs."""
        return self.rng.sample(self.node_ids, self.rng.randint(1, max_count))

    def choose_regions(self, count: int) -> list[str]:
        """Returns `count` regions."""
        return self.rng.sample(self.regions, count)

    async def degrade_network(self) -> None:
        """Changes two round-trip times, loses packets, and cuts up to three links one way."""
        for _ in range(2):
            round_trip_ms = self.rng.choice([1, 20, 400, 600])
            await self.cli.run_command("fault", "delay", *self.choose_regions(2), round_trip_ms)
        for _ in range(self.rng.choice([1, 2, 5])):
            loss_percent = self.rng.choice([0.5, 2, 8, 25])
            await self.cli.run_command("fault", "loss", *self.choose_regions(2), loss_percent)
        for _ in range(self.rng.choice([0, 0, 1, 3])):
            await self.cli.run_command("fault", "cut", *self.rng.sample(self.node_ids, 2))

    async def slow_down_disks(self) -> None:
        """Delays the syncs of up to four nodes, so that a kill loses records that they had sent."""
        for node_id in self.choose_nodes(4):
            sync_ms = self.rng.choice([20, 150, 600, 1200])
            await self.cli.run_command("fault", "slow-disk", node_id, sync_ms)

    async def interrupt_nodes(
        self, action: str, reversal: str, nodes: list[int] | list[str]
    ) -> None:
        """Applies the fault `action` to `nodes`, and `reversal` after a delay."""
        await self.cli.run_command("fault", action, *nodes)
        await asyncio.sleep(self.rng.uniform(0.3, 5 if action == "pause" else 2))
        await self.cli.run_command("fault", reversal, *nodes)

    async def overlap_interruptions(self) -> None:
        """Kills, pauses and stops four groups of nodes independently, also during recoveries."""
        node_ids = self.rng.sample(self.node_ids, len(self.node_ids))
        actions = [("kill", "start"), ("kill", "start"), ("pause", "resume"), ("stop", "start")]

        async def interrupt_group(group: list[int]) -> None:
            for _ in range(2):
                await asyncio.sleep(self.rng.uniform(0, 1.5))
                await self.interrupt_nodes(*self.rng.choice(actions), [self.rng.choice(group)])

        await asyncio.gather(*(interrupt_group(node_ids[index::4]) for index in range(4)))

    async def pause_nodes_briefly(self) -> None:
        """Pauses nodes for about as long as a suspicion or a lease takes, so that both race."""
        for _ in range(8):
            node_ids = self.choose_nodes(2)
            await self.cli.run_command("fault", "pause", *node_ids)
            await asyncio.sleep(self.rng.choice([0.03, 0.1, 0.3, 0.7, 1.0]))
            await self.cli.run_command("fault", "resume", *node_ids)

    async def restore_health(self) -> None:
        """Heals the network and waits for all replicas, so that disk losses do not add up."""
        await self.cli.run_command("fault", "heal")
        await self.cli.wait_until_healthy()

    async def kill_two_regions(self) -> None:
        """Requires the other three regions to serve while two are down."""
        await self.restore_health()
        regions = self.choose_regions(2)
        await self.cli.run_command("fault", "kill", *regions)
        await self.clients.require_progress([r for r in self.regions if r not in regions])
        await self.cli.run_command("fault", "start", *regions)

    async def kill_all_nodes(self) -> None:
        """Kills and restarts the whole cluster."""
        await self.interrupt_nodes("kill", "start", self.node_ids)

    async def kill_all_nodes_during_syncs(self) -> None:
        """Kills the cluster while every node holds records that wait behind a slow sync."""
        await self.restore_health()
        for region in self.regions:
            await self.cli.run_command("fault", "slow-disk", region, 700)
        await asyncio.sleep(3)
        await self.cli.run_command("fault", "kill", *self.node_ids)
        await self.cli.run_command("fault", "heal")
        await self.cli.run_command("fault", "start", *self.node_ids)

    async def restart_stalled_majority(self) -> None:
        """Stalls the syncs of three regions, kills the cluster, and restarts those regions first.

        They close the epochs alone, so a write is lost if it was acknowledged without a durable
        vote of one of them. A node sends no frame after 1 s of a sync, which ends that window.
        """
        await self.restore_health()
        regions = self.choose_regions(3)
        for region in regions:
            await self.cli.run_command("fault", "slow-disk", region, STALLED_SYNC_MS)
        await asyncio.sleep(1)
        await self.cli.run_command("fault", "kill", *self.node_ids)
        await self.cli.run_command("fault", "heal")
        await self.cli.run_command("fault", "start", *regions)
        # A range that was moving a replica may need the other regions.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAJORITY_TIMEOUT_S):
                await self.clients.require_progress(regions)
        await self.cli.run_command("fault", "start", *self.node_ids)

    async def isolate_regions(self, count: int) -> None:
        """Isolates `count` regions for long enough that the others move on, or for a moment."""
        await self.cli.run_command("fault", "isolate", *self.choose_regions(count))
        await asyncio.sleep(self.rng.uniform(1, 6))

    async def replace_leaders(self) -> None:
        """Cuts off leaders that hold a lease, and asks each for reads and for a backup."""
        for region, has_pause in zip(self.choose_regions(2), (False, True), strict=True):
            await self.restore_health()
            await LeaseProbe(self.cli, self.clients, region).probe_leader(has_pause)
            await self.backups.take_backup(region)

    async def wipe_nodes(self) -> None:
        """Empties the data directories of one or two nodes."""
        await self.restore_health()
        await self.interrupt_nodes("wipe", "start", self.choose_nodes(2))
        await self.cli.wait_until_healthy()

    async def roll_back_node(self) -> None:
        """Restarts a node with an older copy of its data directory."""
        await self.restore_health()
        node_id = self.rng.choice(self.node_ids)
        directory = self.data_directories[node_id]
        old_copy = directory.with_name("old-data")
        await self.cli.run_command("fault", "pause", node_id)
        await asyncio.to_thread(shutil.copytree, directory, old_copy)
        await self.cli.run_command("fault", "resume", node_id)
        await asyncio.sleep(2)
        await self.cli.run_command("fault", "kill", node_id)
        shutil.rmtree(directory)
        old_copy.rename(directory)
        await self.cli.run_command("fault", "start", node_id)
        await self.cli.wait_until_healthy()


class Operator:
    """Pins, splits and drains during the faults. A fault may make such a command fail."""

    def __init__(self, cli: CommandLine, clients: Clients, seed: int) -> None:
        """Prepares actions on the keys of `clients`."""
        self.cli, self.clients = cli, clients
        self.rng = random.Random(seed)

    async def change_ranges(self) -> None:
        """Pins the `pinned` and `plain` keys to random protocols, and sometimes splits a range."""
        workload = self.clients.workload
        while self.clients.is_running:
            group = self.rng.choice(["pinned", "pinned", "plain"])
            protocol = self.rng.choice(PROTOCOLS)
            command = ["pin", "--prefix", f"{workload.prefix}{group}/", "--protocol", protocol]
            if protocol == "multi-paxos":
                command += ["--leader", self.rng.choice(workload.regions)]
            if self.rng.random() < 0.7:
                command += ["--strict"]
            if self.rng.random() < 0.25:
                command = ["split", self.rng.choice(workload.keys[group])]
            await self.cli.try_command("range", *command, "--stall-timeout=5s")
            await asyncio.sleep(self.rng.uniform(0, 2))

    async def drain_nodes(self) -> None:
        """Drains one node at a time, and makes it active again.

        It keeps to a node until `cluster add` succeeds. With both nodes of a region draining,
        another region would get two replicas, and killing two regions could kill a majority.
        """
        node_id = self.rng.randint(1, len(self.clients.nodes))
        while self.clients.is_running:
            arguments = [node_id, "--stall-timeout=5s"]
            await self.cli.try_command("cluster", "drain", *arguments)
            if await self.cli.try_command("cluster", "add", *arguments):
                node_id = self.rng.randint(1, len(self.clients.nodes))
            await asyncio.sleep(self.rng.uniform(1, 5))
