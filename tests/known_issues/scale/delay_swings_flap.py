#!/usr/bin/env python3
"""Counts the policy's switches while round trips swing between 80 and 400 ms and the demand is constant.

Exit status: 1 if the ranges switch more than MAX_MEAN_SWITCH_COUNT times on average, 0 if not, 2 on a harness error.
`--control` has the same swings with 28% writes instead of 3%. It uses 20 ports from BASE_PORT.
"""

import argparse
import collections
import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

BINARY = os.environ["EPOCHKV_BINARY"]
BASE_PORT = os.environ["BASE_PORT"]
RANGE_COUNT = 40
KEYS_PER_RANGE = 100
WARM_UP_S = 60
MAX_MEAN_SWITCH_COUNT = 2  # docs/performance-scenarios.md#delay-swings, for 10 minutes.
MIN_DWELL_S = 43  # docs/policy.md#improvements, if only the delays have changed.
SWINGING_LINKS = [("virginia", "frankfurt"), ("singapore", "sydney"), ("virginia", "sao-paulo")]


def list_swings(arguments: argparse.Namespace) -> list[tuple[str, str, int]]:
    """Returns both regions and the period in seconds of each swinging link."""
    if arguments.constant_delays:
        return []
    if arguments.period:
        return [(*link, arguments.period) for link in SWINGING_LINKS]
    workload = tomllib.loads((Path(os.environ["EPOCHKV_CHECKOUT"]) / "workloads/delay-swings.toml").read_text())
    return [(fault["region"], fault["peer_region"], fault["period_s"]) for fault in workload["phase"][-1]["fault"]]


def format_workload(arguments: argparse.Namespace) -> str:
    mix = f"get = {1 - arguments.write_share:.3f}, put = {arguments.write_share}"
    stream = (
        f'stream = [{{ keyset = "records", rate = {RANGE_COUNT * arguments.range_rate}, zipf = 0, mix = {{ {mix} }} }}]'
    )
    keyset = f'name = "records", prefix = "r/", count = {RANGE_COUNT * KEYS_PER_RANGE}, kind = "record", value_bytes = [20, 30]'
    lines = ['name = "swings"', f"seed = {os.getpid()}", f"keyset = [{{ {keyset} }}]"]
    for name, duration_s in (("warm-up", WARM_UP_S), ("measured", arguments.duration)):
        lines += ["[[phase]]", f'name = "{name}"', f"duration_s = {duration_s}", stream]
    for region, peer_region, period_s in list_swings(arguments):
        lines += [
            "[[phase.fault]]",
            "at_s = 0",
            f"duration_s = {arguments.duration}",
            'action = "delay"',
            f'region = "{region}"',
        ]
        lines += [f'peer_region = "{peer_region}"', "rtt_ms = [80, 400]", f"period_s = {period_s}"]
    return "\n".join(lines)


def wait_until(predicate, timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.1)


def list_policy_switches(cli_command: list, range_index: int) -> list[tuple[float, str]]:
    """Returns the Unix time and the table row of each improvement and each escape of one range."""
    key = f"r/{range_index * KEYS_PER_RANGE + KEYS_PER_RANGE // 2:010}"
    rows = subprocess.check_output([*cli_command, "range", "history", key], text=True, timeout=60).splitlines()
    return [(datetime.datetime.fromisoformat(row.split()[0]).timestamp(), row) for row in rows if "; predicted " in row]


def run_scenario(arguments: argparse.Namespace, directory: Path, processes: list) -> int:
    cluster_file, log_path, report_path = (
        directory / "cluster/cluster.json",
        directory / "bench.log",
        directory / "report.json",
    )
    cli_command = [BINARY, "--cluster", cluster_file]
    dev_command = [BINARY, "dev", "--nodes", "5", "--base-port", BASE_PORT, "--data-dir", directory / "cluster"]
    processes.append(subprocess.Popen(dev_command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    wait_until(cluster_file.exists, 60, "start of epochkv dev")
    (directory / "workload.toml").write_text(format_workload(arguments))
    with open(log_path, "w") as log_file:
        bench_command = [
            *cli_command,
            "bench",
            directory / "workload.toml",
            "--ranges",
            str(RANGE_COUNT),
            "--report",
            report_path,
        ]
        processes.append(subprocess.Popen(bench_command, stdout=log_file, stderr=log_file))
    wait_until(lambda: "Running the phases" in log_path.read_text(), 90, "start of the phases")
    start_time = time.time() + WARM_UP_S
    assert processes[-1].wait(WARM_UP_S + arguments.duration + 120) == 0, f"bench failed: {log_path.read_text()[-500:]}"

    histories = [list_policy_switches(cli_command, index) for index in range(RANGE_COUNT)]
    histories = [
        [switch for switch in history if 0 <= switch[0] - start_time <= arguments.duration] for history in histories
    ]
    pairs = [pair for history in histories for pair in zip(history, history[1:], strict=False)]
    intervals_s = sorted(second[0] - first[0] for first, second in pairs if "lower latency" in second[1])
    short_intervals_s = [round(interval_s) for interval_s in intervals_s if interval_s < MIN_DWELL_S - 1]
    phase = json.loads(report_path.read_text())["phases"][-1]
    mean_count = sum(map(len, histories)) / RANGE_COUNT
    print("\n".join(row[11:240] for _, row in max(histories, key=len)))
    print(f"{mean_count:.2f} switches per range in {arguments.duration} s (max {MAX_MEAN_SWITCH_COUNT})")
    print(f"ranges by switch count: {sorted(collections.Counter(map(len, histories)).items())}")
    print(
        f"{len(short_intervals_s)} of {len(intervals_s)} intervals are below {MIN_DWELL_S} s; the shortest: {short_intervals_s[:10]}"
    )
    print(
        f"configuration log entries: {phase['config_log_entries']}; failed requests: {phase['write']['failed'] + phase['read']['failed']}"
    )
    return int(mean_count > MAX_MEAN_SWITCH_COUNT)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_const", dest="write_share", const=0.28, default=0.03)
    parser.add_argument("--constant-delays", action="store_true")
    parser.add_argument(
        "--period", type=int, default=0, help="seconds; 0 selects the links and periods of workloads/delay-swings.toml"
    )
    parser.add_argument("--duration", type=int, default=300, help="seconds of the measured phase")
    parser.add_argument(
        "--range-rate", type=int, default=40, help="requests per second and range, equally from five regions"
    )
    parser.add_argument("--write-share", type=float, default=0.03)
    arguments, directory, processes = parser.parse_args(), Path(tempfile.mkdtemp(prefix="swings-")), []
    try:
        return run_scenario(arguments, directory, processes)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait(60)
        for path in directory.glob("cluster/node-*/node.toml"):  # `dev` keeps its markers outside its data directory.
            config = tomllib.loads(path.read_text())
            if Path(config.get("marker_directory", "")).name == config["cluster_name"]:
                shutil.rmtree(config["marker_directory"], ignore_errors=True)
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
