"""The goodput falls well below the capacity for some seconds when the load rises just above it.

Five nodes share two CPUs, and the rate of writes rises in steps of 10%. The bug shows if, within two steps of the first that
fails requests, three consecutive seconds have under 85% of the rate of the step before. --control offers a tenth of each rate.
"""

import os
import statistics

from harness import IS_CONTROL, run_bench, run_main, start_cluster, write_log

RATES = [int((2_000 if IS_CONTROL else 20_000) * 1.1**index) for index in range(21)]
STEP_DURATION_S, WINDOW_S, MIN_GOODPUT_PERCENT = 4, 3, 85
KEYSET = '{ name = "records", prefix = "r/", count = 200000, kind = "record", value_bytes = [100, 300] }'


def format_phase(rate: int) -> str:
    stream = f'{{ keyset = "records", rate = {rate}, zipf = 0, mix = {{ put = 1.0 }} }}'
    return f'[[phase]]\nname = "rate-{rate}"\nduration_s = {STEP_DURATION_S}\nstream = [{stream}]\n'


def run_test() -> bool:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:2])
    workload = f'name = "rise"\nseed = 1\nkeyset = [{KEYSET}]\n' + "".join(map(format_phase, RATES))
    with start_cluster(5, "delmora") as cluster:
        os.sched_setaffinity(0, cpus[2:])
        steps = list(run_bench(cluster, workload, "--ranges", 60, "--pin", "leaderless-timestamp").values())
    failing_indexes = [index for index, step in enumerate(steps) if step["write"]["failed"]]
    if not failing_indexes:
        assert IS_CONTROL, f"the capacity exceeds {RATES[-1]} writes/s"
        return False
    index = failing_indexes[0]
    assert index > 0, f"the capacity is below {RATES[0]} writes/s"
    counts = [second["count"] - second["failed"] for step in steps[index : index + 3] for second in step["seconds"]]
    goodput = min(statistics.mean(counts[start : start + WINDOW_S]) for start in range(len(counts) - WINDOW_S + 1))
    write_log(f"after {RATES[index - 1]} writes/s without a failure, the seconds have the goodputs {counts}")
    return 100 * goodput < MIN_GOODPUT_PERCENT * RATES[index - 1]


run_main(run_test)
