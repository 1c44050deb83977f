"""Without any fault, the policy's switches keep a cluster that is short of CPU time from serving.

Ten nodes on 4 CPUs get RATE operations/s on RANGE_COUNT ranges for 30 s. The bug shows if over 45% of the requests of the last
10 s fail. --control offers the same load with all ranges pinned to leaderless-timestamp, so that the policy does not switch.
"""

import os

from harness import IS_CONTROL, run_bench, run_main, start_cluster, write_log

RANGE_COUNT, RATE = int(os.environ.get("RANGE_COUNT", 4000)), int(os.environ.get("RATE", 70_000))


def format_phase(name, duration_s, rate):
    return f'[[phase]]\nname = "{name}"\nduration_s = {duration_s}\nstream = [{{ keyset = "records", rate = {rate}, zipf = 0.5, mix = {{ get = 0.72, put = 0.28 }} }}]\n'


def run_test():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    workload = (
        'name = "shortage"\nseed = 1\nkeyset = [{ name = "records", prefix = "r/", count = 40000, kind = "record", value_bytes = [100, 300] }]\n'
        + "".join(format_phase(f"second-{second}", 10, RATE) for second in (0, 10, 20))
    )
    with start_cluster(10, "delmora") as cluster:
        phases = run_bench(
            cluster, workload, "--ranges", RANGE_COUNT, *(["--pin", "leaderless-timestamp"] if IS_CONTROL else [])
        )
        for name, phase in phases.items():
            failed_share = (phase["write"]["failed"] + phase["read"]["failed"]) / (
                phase["write"]["count"] + phase["read"]["count"]
            )
            write_log(
                f"{name}: {failed_share:.1%} failed, write p50 {phase['write']['p50_ms']} ms, {phase['switches']} switches, "
                f"{phase['server_cpu_cores']:.1f} cores, {phase['protocols']}"
            )
        return failed_share > 0.45


run_main(run_test)
