"""Requests that start well after a majority has returned still fail.

Five nodes hold RANGE_COUNT ranges under an even load. Three of them are killed for 6 s (or cut off, with ACTION=isolate). The bug shows if requests fail
that start at least 2 s after the return; each has 5 s and retries. --control omits the fault.
"""

import os

from harness import IS_CONTROL, run_bench, run_main, start_cluster, write_log

RANGE_COUNT, RATE = int(os.environ.get("RANGE_COUNT", 10_000)), int(os.environ.get("RATE", 10_000))
ACTION = os.environ.get("ACTION", "kill")


def format_phase(name, duration_s):
    return f'[[phase]]\nname = "{name}"\nduration_s = {duration_s}\nstream = [{{ keyset = "records", rate = {RATE}, zipf = 0, mix = {{ get = 0.7, put = 0.3 }} }}]\n'


def run_test():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    faults = "".join(
        f'[[phase.fault]]\nat_s = 0\nduration_s = 6\naction = "{ACTION}"\nregion = "{region}"\n'
        for region in ("virginia", "frankfurt", "singapore")
    )
    workload = (
        'name = "return"\nseed = 1\nkeyset = [{ name = "records", prefix = "r/", count = 40000, kind = "record", value_bytes = [100, 300] }]\n'
        + format_phase("before", 3)
        + format_phase("outage", 6)
        + ("" if IS_CONTROL else faults)
        + format_phase("return", 2)
        + "".join(format_phase(f"after-{second}", 3) for second in range(2, 14, 3))
    )
    with start_cluster(5, "delmora") as cluster:
        phases = run_bench(cluster, workload, "--ranges", RANGE_COUNT, "--pin", "leaderless-timestamp")
        failed_counts = {name: phase["write"]["failed"] + phase["read"]["failed"] for name, phase in phases.items()}
        write_log("failed requests by phase:", failed_counts)
        if os.environ.get("PRINTS_EVENTS"):
            print(
                {name: (phase["write"]["p50_ms"], phase["write"]["p99_ms"]) for name, phase in phases.items()},
                cluster.get_events(1),
                cluster.get_events(5),
            )
        return sum(count for name, count in failed_counts.items() if name.startswith("after")) > 100


run_main(run_test)
