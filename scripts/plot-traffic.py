#!/usr/bin/env python3
"""Draws the plot of journal/tree-of-sums.md from its last table, into journal/plots.

    scripts/plot-traffic.py
"""

from collections import defaultdict
from pathlib import Path

import plotting

JOURNAL = Path(__file__).parent.parent / "journal"
KINDS = ["naive broadcast", "sums by machine", "tree", "(records)"]


def table_rows(page):
    lines = [line.strip("|").split("|") for line in page.splitlines() if line.startswith("|")]
    return [[cell.strip(" *") for cell in line] for line in lines]


def number(cell):
    return int(cell.replace(",", ""))


def draw(axes, title, machines, series):
    """Both axes are logarithmic, so growth as any power of the cluster's size is a straight line."""
    for name, values in series.items():
        axes.loglog(machines, values, "o-", label=name)
    axes.set_xticks(machines, labels=[f"{count:,}" for count in machines])
    axes.set_xticks([], minor=True)
    axes.set(title=title, xlabel="simulated machines")


def progress_traffic(rows):
    rows = [row for row in rows if len(row) == 7 and row[2] in KINDS]
    machines = sorted({number(row[1]) for row in rows})
    figure, panels = plotting.panels(2)
    for axes, unit, column in zip(panels, ["Messages", "Bytes"], [5, 6]):
        series = defaultdict(list)
        for row in rows:
            series[row[2]].append(number(row[column]))
        draw(axes, f"{unit} an epoch, busiest machine", machines, series)
    figure.legend(*axes.get_legend_handles_labels(), loc="outside lower center", ncols=4)
    return figure


if __name__ == "__main__":
    tables = table_rows((JOURNAL / "tree-of-sums.md").read_text().split("## Traffic from")[1])
    plotting.save(progress_traffic(tables), JOURNAL / "plots/progress-traffic.svg")
