#!/usr/bin/env python3
"""Prints what a failure costs the writes of timestamp order, from the network alone.

Usage: model_failure_delay.py TOPOLOGY.toml
Each column is the region of the failure. A cell has the slowest write and the p99 of the worst
second, in ms. The first region is the coordinator, and a node holds a ninth of the ranges.
"""

import sys
from dataclasses import dataclass
from pathlib import Path

from model_switch_delay import Times, broadcast_messages, load_delays

NEVER = float("inf")
MAJORITY = 3
# The times of the second's writes, from before the oldest one that can be in flight.
WRITE_TIMES = range(-300, 700)


@dataclass
class Failure:
    name: str
    # When the report of the failure starts to travel from the failed region, or its silence counts.
    detected_at: float
    # When the clients of the failed region send their requests to the nearest other one.
    hedged_at: float
    range_share: float


FAILURES = [
    Failure("a node exits", 0, 0, 1 / 9),
    Failure("a node is silent", 140, 190, 1 / 9),
    Failure("a region is silent", 400, 260, 1),
]


def close_epoch(
    delays: list[Times], sealed_at: Times, design: str
) -> tuple[Times, Times]:
    """Returns each region's last time at which a write enters the closing, and its opening."""
    members = [member for member, time in enumerate(sealed_at) if time < NEVER]
    if design == "one phase":
        accepted_at = broadcast_messages(delays, sealed_at, len(members))
        accepted_at = list(map(max, accepted_at, sealed_at))
        return sealed_at, broadcast_messages(delays, accepted_at, MAJORITY)

    def get_precedence(member: int) -> tuple[bool, float]:
        round_trips = sorted(delays[member][other] for other in members)
        return member != 0, round_trips[MAJORITY - 1]

    sealer = min(members, key=get_precedence)
    arrivals = sorted(
        (sealed_at[each] + delays[each][sealer], each) for each in members
    )
    closed_at = arrivals[MAJORITY - 1][0]
    reports = [(sealed_at[member], member) for _, member in arrivals[:MAJORITY]]
    if design == "two phases, with the sealer's log":
        reports.append((closed_at, sealer))
    last_writes = [
        min(seal, max(time - row[member] for time, member in reports))
        for seal, row in zip(sealed_at, delays, strict=True)
    ]
    accepted_at = [
        closed_at + delay if member in members else NEVER
        for member, delay in enumerate(delays[sealer])
    ]
    return last_writes, broadcast_messages(delays, accepted_at, MAJORITY)


def compute_latencies(
    delays: list[Times], failed: int, failure: Failure, design: str
) -> Times:
    """Returns the latencies of one write per region and millisecond, in descending order."""
    members = [member for member in range(len(delays)) if member != failed]
    sealed_at = [failure.detected_at + delay for delay in delays[failed]]
    sealed_at[failed] = NEVER
    last_writes, opened_at = close_epoch(delays, sealed_at, design)
    opened_at[failed] = NEVER

    def get_answer_time(region: int, time: float) -> float:
        row = delays[region]
        if time < 0:
            return time + 2 * sorted(row)[MAJORITY - 1]
        if time <= last_writes[region]:
            return opened_at[region]
        time = max(time, opened_at[region])
        voted_at = [
            max(time + delay, at) for delay, at in zip(row, opened_at, strict=True)
        ]
        promises = [max(time, opened_at[member]) + row[member] for member in members]
        return max(broadcast_messages(delays, voted_at, MAJORITY)[region], *promises)

    latencies = [
        get_answer_time(region, time) - time
        for region in members
        for time in WRITE_TIMES
    ]
    nearest = min(members, key=lambda member: delays[failed][member])
    delay = delays[failed][nearest]
    for time in WRITE_TIMES:
        answered_at = time + 2 * sorted(delays[failed])[MAJORITY - 1]
        if answered_at > 0:
            hedge = max(time, failure.hedged_at) + delay
            # The closing carries a write that the failed node has proposed.
            carried_at = max(hedge, opened_at[nearest]) if time < 0 else NEVER
            answered_at = min(carried_at, get_answer_time(nearest, hedge)) + delay
        latencies.append(answered_at - time)
    return sorted(latencies, reverse=True)


def main() -> None:
    regions, delays = load_delays(Path(sys.argv[1]))
    for failure in FAILURES:
        print(f"{failure.name:36}" + "".join(f"{region:>11}" for region in regions))
        rank = round(len(regions) * len(WRITE_TIMES) / 100 / failure.range_share)
        for design in ["two phases", "two phases, with the sealer's log", "one phase"]:
            columns = [
                compute_latencies(delays, failed, failure, design)
                for failed in range(len(regions))
            ]
            cells = [f"{column[0]:.0f}/{column[rank]:.0f}" for column in columns]
            print(f"  {design:34}" + "".join(f"{cell:>11}" for cell in cells))


if __name__ == "__main__":
    main()
