#!/usr/bin/env python3
"""Prints where the machines' time went in each phase of a run on separate machines, as Markdown tables.

Each DIRECTORY belongs to one machine. A node's has `samples.jsonl.xz`, from `scripts/sample_machine.py`. A generator's
has `report.json`, from `epochkv bench`. A cell has the median machine, the one at 90%, and the last.
"""

import argparse
import json
import lzma
import math
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

Sample = dict[str, float]


@dataclass
class Interval:
    """The samples of one machine at the start and the end of a phase."""

    machine: str
    first: Sample
    last: Sample

    def get_rate(self, pattern: str) -> float:
        """Returns the increase per second of the sum of the counters whose names start with `pattern`."""
        names = [name for name in self.last if re.match(pattern, name)]
        increase = sum(self.last[name] - self.first.get(name, 0) for name in names)
        return increase / (self.last["time"] - self.first["time"])

    def get_mean_ms(self, histogram: str, labels: str = "") -> float:
        rate = self.get_rate(f"{histogram}_count{labels}")
        return 1e3 * self.get_rate(f"{histogram}_sum{labels}") / rate if rate else 0

    def get_write_ms(self) -> float:
        return self.get_mean_ms("request_duration_seconds", '{operation="write"')


ROWS: dict[str, Callable[[Interval], float]] = {
    "Mean write at the node, ms": Interval.get_write_ms,
    "Requests/s": lambda interval: interval.get_rate("request_duration_seconds_count"),
    "Node in user mode, % of a core": lambda interval: interval.get_rate("user_ticks"),
    "Node in the kernel, % of a core": lambda interval: interval.get_rate(
        "system_ticks"
    ),
    "Threads wait for a CPU, % of a core": lambda interval: (
        interval.get_rate("queued_ns") / 1e7
    ),
    "Log is syncing, %": lambda interval: (
        100 * interval.get_rate("log_sync_duration_seconds_sum")
    ),
    "Mean sync, ms": lambda interval: interval.get_mean_ms("log_sync_duration_seconds"),
    "Syncs/s": lambda interval: interval.get_rate("log_sync_duration_seconds_count"),
    "Sent on the busiest interface, MB/s": lambda interval: (
        max(
            interval.get_rate(name)
            for name in interval.last
            if name.startswith("sent_bytes")
        )
        / 1e6
    ),
    "Machine busy, % of a core": lambda interval: (
        100 * interval.get_rate("cpu.(user|nice|system|irq|softirq)")
    ),
    "Machine idle, % of a core": lambda interval: (
        100 * interval.get_rate("cpu.(idle|iowait)")
    ),
    "Withheld by the host, % of a core": lambda interval: (
        100 * interval.get_rate("cpu.steal")
    ),
    "Resident MiB": lambda interval: (
        interval.last["process_resident_memory_bytes"] / 2**20
    ),
}


def read_samples(path: Path) -> list[Sample]:
    with lzma.open(path, "rt") as file:
        return [sample for sample in map(json.loads, file) if "error" not in sample]


def find_nearest_sample(samples: list[Sample], time: float) -> Sample:
    return min(samples, key=lambda sample: abs(sample["time"] - time))


def format_percentiles(values: Iterable[float]) -> str:
    ordered = sorted(values)
    selected = (
        ordered[math.ceil(fraction * len(ordered)) - 1] for fraction in (0.5, 0.9, 1)
    )
    return " / ".join(
        f"{value:.1f}" if value < 10 else f"{value:,.0f}" for value in selected
    )


def print_row(name: str, cells: Iterable[str]) -> None:
    print("|", " | ".join([name, *cells]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--start-at", type=float, required=True, help="as given to epochkv bench"
    )
    parser.add_argument("directories", metavar="DIRECTORY", type=Path, nargs="+")
    arguments = parser.parse_args()
    directories: list[Path] = arguments.directories
    machines = {
        str(path.parent): read_samples(path)
        for directory in directories
        for path in directory.glob("samples.jsonl.xz")
    }
    reports = [
        path for directory in directories for path in directory.glob("report.json")
    ]
    if not machines or not reports:
        parser.error(
            f"found {len(machines)} samples.jsonl.xz and {len(reports)} report.json; expected one or more"
        )

    phases: dict[str, list[Interval]] = {}
    end_time = arguments.start_at
    for phase in json.loads(reports[0].read_text())["phases"]:
        start_time, end_time = end_time, end_time + phase["duration_s"]
        intervals = (
            Interval(
                machine,
                find_nearest_sample(samples, start_time),
                find_nearest_sample(samples, end_time),
            )
            for machine, samples in machines.items()
        )
        phases[phase["name"]] = [
            interval for interval in intervals if interval.first is not interval.last
        ]

    print_row("Median / 90% / last machine", phases)
    print_row("---", ["---"] * len(phases))
    for name, compute_value in ROWS.items():
        print_row(
            name,
            (
                format_percentiles(map(compute_value, intervals))
                for intervals in phases.values()
            ),
        )
    for name, phase_intervals in phases.items():
        print(f"\nThe machines with the slowest writes in {name}:\n")
        print_row("Machine", ROWS)
        print_row("---", ["---"] * len(ROWS))
        for interval in sorted(phase_intervals, key=Interval.get_write_ms)[-5:]:
            print_row(
                interval.machine,
                (f"{compute_value(interval):.1f}" for compute_value in ROWS.values()),
            )


if __name__ == "__main__":
    main()
