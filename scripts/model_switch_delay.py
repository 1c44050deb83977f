#!/usr/bin/env python3
"""Prints how long each design of a planned switch stalls each region, from the network alone.

Usage: model_switch_delay.py TOPOLOGY.toml
The first region is the coordinator. The stall lasts from the last moment at which a write still
enters the epoch until the region opens the successor.
"""

import sys
import tomllib
from pathlib import Path

Times = list[float]


def load_delays(path: Path) -> tuple[list[str], list[Times]]:
    """Returns the regions and the one-way delays between them."""
    topology = tomllib.loads(path.read_text())
    regions: list[str] = topology["regions"]
    delays = [[0.0] * len(regions) for _ in regions]
    for source, row in topology["rtt_ms"].items():
        for target, round_trip in row.items():
            first, second = regions.index(source), regions.index(target)
            delays[first][second] = delays[second][first] = round_trip / 2
    return regions, delays


def broadcast_messages(delays: list[Times], sent_at: Times, count: int) -> Times:
    """Returns when each member has `count` of the messages that all members send at `sent_at`."""
    return [
        sorted(map(sum, zip(sent_at, row, strict=True)))[count - 1] for row in delays
    ]


def subtract_times(ends: Times, starts: Times) -> Times:
    return [end - start for end, start in zip(ends, starts, strict=True)]


def compute_stalls(delays: list[Times]) -> dict[str, Times]:
    size, coordinator = len(delays), delays[0]
    majority, zero = size // 2 + 1, [0.0] * len(delays)
    # When each member has a majority's votes on a message of each sender.
    learned = [broadcast_messages(delays, row, majority) for row in delays]
    reporters = sorted(range(size), key=lambda member: coordinator[member])[:majority]
    last_writes = [
        max(coordinator[member] - row[member] for member in reporters) for row in delays
    ]
    phase_2 = [learned[0][0] + time for time in learned[0]]

    def cut_over(lane_ends: Times) -> Times:
        accepted = broadcast_messages(delays, lane_ends, size)
        return subtract_times(broadcast_messages(delays, accepted, majority), lane_ends)

    return {
        "two phases": subtract_times(phase_2, last_writes),
        "cutover, lanes end when the plan arrives": cut_over(coordinator),
        "cutover, lanes end together": cut_over(zero),
        "cutover of Multi-Paxos": subtract_times(
            learned[0], [-time for time in coordinator]
        ),
        "each lane's end is chosen separately": [
            max(row) for row in zip(*learned, strict=True)
        ],
    }


def main() -> None:
    regions, delays = load_delays(Path(sys.argv[1]))
    print(f"{'stall in ms':42}" + "".join(f"{region:>11}" for region in regions))
    for design, stalls in compute_stalls(delays).items():
        print(f"{design:42}" + "".join(f"{stall:11.0f}" for stall in stalls))


if __name__ == "__main__":
    main()
