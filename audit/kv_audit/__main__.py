"""Records client histories under faults, and checks them. Exits with 0 only if all checks pass."""

import argparse
import asyncio
import json
import os
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from kv_audit.bulk_data import BackupReader, Importer
from kv_audit.checker import check_history
from kv_audit.clients import Clients, connect_node
from kv_audit.command_line import CommandLine, check_node_logs, start_cluster
from kv_audit.faults import PROTOCOLS, FaultSchedule, Operator
from kv_audit.history import Attempt, load_history, save_history
from kv_audit.id_removal import RemovalProbe
from kv_audit.metrics import EventMonitor

COVERAGE_TIMEOUT_S = 90
THREAD_SETTING = "runtime.thread_toggle_ms=700"
OVERLAY_SETTING = "overlay_width=1"
LEASE_SETTING = "reads=lease"
KEYS_PER_STREAMED_RANGE = 4


def parse_options() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    add_option = parser.add_argument
    add_option("--seed", type=int, default=1, help="selects the requests and the faults")
    add_option("--rounds", type=int, default=1, help="repetitions of every fault")
    add_option("--nodes", type=int, default=10, help="the count of nodes, at least 10")
    add_option("--topology", default="delmora", help="as for `epochkv dev`; needs five regions")
    add_option("--set", action="append", default=[], help="as for `epochkv dev`")
    add_option(
        "--endpoints",
        help="HOST:GRPC_PORT[/REDIS_PORT],... of a running cluster, which gets no faults; "
        "REDIS_PORT defaults to GRPC_PORT + 1",
    )
    add_option("--duration-s", type=float, default=60, help="the time of load with --endpoints")
    add_option("--check", type=Path, metavar="HISTORY", help="only check a recorded history")
    add_option(
        "--output-directory", type=Path, default=Path(), help="keeps the files of failed runs"
    )
    add_option("--executable", default=os.environ.get("EPOCHKV", "epochkv"))
    return parser.parse_args()


async def create_clients(cli: CommandLine, endpoints: list[str], seed: int) -> Clients:
    """Connects to `endpoints`, and gives each group of keys its own ranges."""
    clients = Clients([await connect_node(endpoint) for endpoint in endpoints], seed)
    workload = clients.workload
    await cli.run_command("range", "split", *(f"{workload.prefix}{g}/" for g in workload.keys))
    await cli.run_command("range", "split", *workload.keys["streamed"][::KEYS_PER_STREAMED_RANGE])
    pin = ["--prefix", f"{workload.prefix}streamed/", "--protocol", "leaderless-timestamp"]
    await cli.run_command("range", "pin", *pin, "--strict")
    await clients.write_short_lived_ids()
    return clients


async def count_epochs(cli: CommandLine) -> Counter[str]:
    """Counts the cluster's epochs by cause and by protocol."""
    command = ["cluster", "events", "--json", "--limit=30000", "--timeout=60s"]
    epochs = json.loads(await cli.run_command(*command))
    return Counter(epoch[field] for epoch in epochs for field in ("cause", "protocol"))


async def wait_for_coverage(cli: CommandLine) -> None:
    """Waits until every protocol has run, and the policy has switched a range by itself."""
    async with asyncio.timeout(COVERAGE_TIMEOUT_S):
        while True:
            counts = await count_epochs(cli)
            if all(counts[name] for name in PROTOCOLS) and counts["escape"] + counts["improvement"]:
                return
            await asyncio.sleep(1)


async def finish_run(cli: CommandLine, clients: Clients) -> None:
    """Reads the final state, and compares the replicas."""
    await cli.wait_until_healthy()
    await clients.read_final_state()
    await cli.run_command("cluster", "verify")
    print(f"cluster verify passed; epochs: {dict(sorted((await count_epochs(cli)).items()))}")


def list_settings(options: argparse.Namespace) -> list[str]:
    """Returns the nodes' settings. An odd seed adds lease reads, extra threads and relays."""
    settings = [LEASE_SETTING, THREAD_SETTING, OVERLAY_SETTING] if options.seed % 2 else []
    return [*settings, *options.set]


def list_required_events(options: argparse.Namespace) -> list[str]:
    """Returns the events without which a local run has not reached the code that it is for."""
    settings = list_settings(options)
    has_datagrams = options.topology != "none" and "runtime.use_datagrams=false" not in settings
    events = ["source_sent", "recovered", "retransmitted", "fallback"] if has_datagrams else []
    events += ["execution_task"] if THREAD_SETTING in settings else []
    events += ["request_relayed"] if OVERLAY_SETTING in settings else []
    return [*events, "busy_cycle", "stream_started"]


async def audit_local_cluster(options: argparse.Namespace, directory: Path) -> None:
    """Starts the nodes, and records `directory/history.jsonl` during the faults."""
    # The variable overrides `--cluster`, and would send splits and drains to another cluster.
    os.environ.pop("EPOCHKV_ENDPOINTS", None)
    dev_options = ["--nodes", str(options.nodes), "--topology", options.topology]
    dev_options += [f"--set={setting}" for setting in list_settings(options)]
    async with start_cluster(options.executable, directory / "cluster", dev_options) as path:
        cli = CommandLine(options.executable, ["--cluster", str(path)], directory / "commands.log")
        nodes = json.loads(path.read_text())["nodes"]
        endpoints = [f"{node['grpc']}/{node['resp'].rpartition(':')[2]}" for node in nodes]
        clients = await create_clients(cli, endpoints, options.seed)
        operator = Operator(cli, clients, options.seed)
        importer, backups = Importer(cli, clients, directory), BackupReader(cli, clients, directory)
        schedule = FaultSchedule(cli, clients, backups, path, options.seed)
        removal_probe = RemovalProbe(cli, clients)
        monitor = EventMonitor([node["http"] for node in nodes])
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(clients.run_clients())
                tasks.create_task(operator.change_ranges())
                tasks.create_task(operator.drain_nodes())
                tasks.create_task(importer.import_records())
                tasks.create_task(backups.take_backups())
                tasks.create_task(removal_probe.remove_ids())
                scrape_task = tasks.create_task(monitor.scrape_nodes())
                for _ in range(options.rounds):
                    await schedule.run_round()
                await wait_for_coverage(cli)
                clients.is_running = False
                scrape_task.cancel()
            await finish_run(cli, clients)
            check_node_logs(directory / "cluster")
            removal_probe.require_removal()
            await importer.check_records()
            await backups.record_backups()
            print(f"events: {dict(sorted(monitor.totals.items()))}")
            monitor.require_events(list_required_events(options))
        finally:
            save_history(clients.history, directory / "history.jsonl")


async def audit_endpoints(options: argparse.Namespace, directory: Path) -> None:
    """Records `directory/history.jsonl` on a cluster whose faults come from elsewhere."""
    endpoints = options.endpoints.split(",")
    addresses = ",".join(endpoint.partition("/")[0] for endpoint in endpoints)
    cli = CommandLine(options.executable, ["--endpoints", addresses], directory / "commands.log")
    clients = await create_clients(cli, endpoints, options.seed)
    print(f"load starts, for {options.duration_s} s", flush=True)
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(clients.run_clients())
            tasks.create_task(Operator(cli, clients, options.seed).change_ranges())
            await asyncio.sleep(options.duration_s)
            clients.is_running = False
        await finish_run(cli, clients)
    finally:
        save_history(clients.history, directory / "history.jsonl")


def report_history(history: list[Attempt]) -> bool:
    """Prints the counts and violations of `history`, and tells whether it has no violation."""
    outcomes = Counter(f"{attempt.interface} {attempt.outcome}" for attempt in history)
    statuses = Counter(attempt.result.status for attempt in history if attempt.result)
    print(f"outcomes: {dict(sorted(outcomes.items()))}\nresults: {dict(sorted(statuses.items()))}")
    violations = check_history(history)
    for violation in violations[:10]:
        print(f"VIOLATION {violation.rule} on {violation.key}: {violation.evidence[:3000]}")
    print(f"{len(history)} attempts, {len(violations)} violations")
    return not violations


def main() -> int:
    """Runs the audit, and returns the exit status."""
    options = parse_options()
    if options.check:
        return 0 if report_history(load_history(options.check)) else 1
    options.output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=f"seed-{options.seed}-", dir=options.output_directory))
    print(f"seed {options.seed}; a failed run leaves its files in {directory}", flush=True)
    record_history = audit_endpoints if options.endpoints else audit_local_cluster
    asyncio.run(record_history(options, directory.resolve()))
    if not report_history(load_history(directory / "history.jsonl")):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
