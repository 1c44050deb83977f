#!/usr/bin/env python3
"""Prints one JSON line per second with a machine's cumulative CPU, disk and network counters, and those of its node.

`scripts/summarize_samples.py` turns the samples of all machines into the table of where the time goes.
"""

import argparse
import json
import os
import ssl
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
METRICS_TIMEOUT_S = 0.8


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"cpu.{state}": int(count) / TICKS_PER_SECOND
        for state, count in zip(CPU_STATES, ticks)
    }
    interfaces = [
        line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    return counters | {
        f"sent_bytes.{fields[0].rstrip(':')}": float(fields[9]) for fields in interfaces
    }


def read_process_counters(pid: int) -> Counter[str]:
    """Returns the process's CPU time in ticks, and by thread name the nanoseconds on a CPU and in the run queue."""
    process = Path(f"/proc/{pid}")
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    counters = Counter({"user_ticks": int(fields[11]), "system_ticks": int(fields[12])})
    for thread in (process / "task").iterdir():
        name = (thread / "comm").read_text().strip()
        running_ns, queued_ns, _ = (thread / "schedstat").read_text().split()
        counters.update(
            {f"running_ns.{name}": int(running_ns), f"queued_ns.{name}": int(queued_ns)}
        )
    return counters


def fetch_metrics(
    request: urllib.request.Request, context: ssl.SSLContext
) -> dict[str, float]:
    with urllib.request.urlopen(
        request, timeout=METRICS_TIMEOUT_S, context=context
    ) as response:
        lines = response.read().decode().splitlines()
    pairs = (
        line.removeprefix("epochkv_").rsplit(" ", 1)
        for line in lines
        if line.startswith("epochkv_")
    )
    return {
        name: float(value)
        for name, value in pairs
        if float(value) and not name.startswith("peer_")
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument(
        "--pid-file", type=Path, help="the node's, as scripts/start-node writes it"
    )
    parser.add_argument("--metrics-url")
    parser.add_argument("--ca-file")
    parser.add_argument("--token-file", type=Path)
    arguments = parser.parse_args()
    context = ssl.create_default_context(cafile=arguments.ca_file)
    headers = (
        {"Authorization": f"Bearer {arguments.token_file.read_text().strip()}"}
        if arguments.token_file
        else {}
    )
    end_time = time.time() + arguments.duration_s
    while time.time() < end_time:
        time.sleep(1 - time.time() % 1)
        sample: dict[str, object] = {"time": time.time(), **read_machine_counters()}
        try:
            if arguments.pid_file:
                sample |= read_process_counters(int(arguments.pid_file.read_text()))
            if arguments.metrics_url:
                sample |= fetch_metrics(
                    urllib.request.Request(arguments.metrics_url, headers=headers),
                    context,
                )
        except OSError as error:
            sample["error"] = str(error)
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
