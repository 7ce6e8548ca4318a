#!/usr/bin/env python3
"""Draw the plots of docs/performance.md, with one panel for each input file.

recall    recall against queries a second, from the output of compare_static.py
timeline  latency over time, from `vlake-bench live --report`
"""

import argparse
import json
import statistics
from pathlib import Path
from typing import Any

from matplotlib import pyplot, ticker
from matplotlib.axes import Axes

LATENCY_TARGET_MS = 100


def draw_recall(axes: Axes, report: dict[str, Any]) -> None:
    for index in report["indexes"]:
        recalls = [point["recall"] for point in index["points"]]
        rates = [statistics.median(point["one_core_qps"]) for point in index["points"]]
        if index["name"] == "vlake":
            axes.plot(recalls, rates, "k*", markersize=14, label="vlake, default settings")
        else:
            style = "--" if index["parameters"].get("is_graph") else "-"
            axes.plot(recalls, rates, style, marker=".", label=index["name"])
    axes.set(title=report["data"], xlabel="recall@10", ylabel="queries/s on one core", yscale="log")


def draw_timeline(axes: Axes, report: dict[str, Any]) -> None:
    timeline = report["timeline"]
    for name in ("p99", "p50"):
        axes.stairs([second[f"{name}_ms"] for second in timeline], baseline=None, label=name)
    for name, color in (("refused", "orange"), ("failed", "red")):
        seconds = [index + 0.5 for index, second in enumerate(timeline) if second[f"{name}_count"]]
        if seconds:
            label = f"{report['searches'][f'{name}_count']} {name}"
            axes.plot(seconds, [1] * len(seconds), "|", color=color, label=label)
    events = [
        (event["seconds"], f"{event['action']} {event['node']}") for event in report["events"]
    ]
    for time, label in events + [(time, "swap") for time in report["publication_times"]]:
        axes.axvline(time, color="gray", linewidth=0.5)
        transform = axes.get_xaxis_transform()
        axes.text(time, 0.02, label, rotation=90, fontsize=7, transform=transform)
    axes.axhline(LATENCY_TARGET_MS, color="black", linestyle=":")
    title = f"{report['offered_qps']:,.0f} queries/s offered on {report['row_count']:,} rows"
    axes.set(title=title, xlabel="seconds", ylabel="latency in each second (ms)", yscale="log")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=["recall", "timeline"])
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    count = len(options.reports)
    if options.kind == "recall":
        draw_panel, shape, size = draw_recall, (1, count), (4.5 * count, 4.5)
    else:
        draw_panel, shape, size = draw_timeline, (count, 1), (11, 3 * count)
    figure, panels = pyplot.subplots(*shape, figsize=size, squeeze=False, layout="constrained")
    for axes, path in zip(panels.flat, options.reports, strict=True):
        draw_panel(axes, json.loads(path.read_text()))
        axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
        axes.yaxis.set_major_formatter(ticker.StrMethodFormatter("{x:,g}"))
        axes.yaxis.set_minor_formatter(ticker.NullFormatter())
        axes.grid(alpha=0.3)
        axes.legend(fontsize=7)
    figure.savefig(options.output, dpi=110)


if __name__ == "__main__":
    main()
