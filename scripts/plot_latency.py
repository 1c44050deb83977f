"""Plots CSV files as SVG files beside them: `python3 scripts/plot_latency.py journal/details/*.csv`.

The first column is the x axis, and each other column is a latency in ms. Needs matplotlib.
"""

import csv
import sys
from pathlib import Path

from matplotlib import pyplot

MAX_MARKED_ROW_COUNT = 20


def plot_latency(csv_path: Path) -> None:
    """Writes the plot of `csv_path` to the same path with the suffix `.svg`."""
    header, *rows = csv.reader(csv_path.read_text().splitlines())
    x_values, *columns = ([float(cell) for cell in column] for column in zip(*rows))
    marker = "o" if len(rows) <= MAX_MARKED_ROW_COUNT else ""
    figure, axes = pyplot.subplots(figsize=(8, 3), layout="constrained")
    for label, latencies_ms in zip(header[1:], columns):
        axes.plot(x_values, latencies_ms, label=label, marker=marker)
    axes.set(xlabel=header[0], ylabel="Latency in ms", ylim=(0, None))
    axes.legend()
    figure.savefig(csv_path.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    pyplot.rcParams["svg.fonttype"] = "none"
    for argument in sys.argv[1:]:
        plot_latency(Path(argument))
