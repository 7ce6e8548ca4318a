#!/usr/bin/env python3
"""Draw the plots of docs/performance.md, with panels or one column for each input file.

recall    recall against queries a second, from the output of compare_static.py
timeline  latency over time, from `vlake-bench live --report`
lifetime  cost, latency, memory and storage over the days, from `vlake-bench lifetime`
"""

import argparse
import json
import math
import statistics
from itertools import accumulate
from pathlib import Path
from typing import Any

from matplotlib import pyplot, ticker
from matplotlib.axes import Axes

LATENCY_TARGET_MS = 100
MAX_COLUMN_COUNT = 4


def split_query_classes(report: dict[str, Any]) -> list[dict[str, Any]]:
    """Return report once for each of its query classes."""
    names = dict.fromkeys(point["query_class"] for point in report["indexes"][0]["points"])
    return [{**report, "query_class": name} for name in names]


def draw_recall(axes: Axes, report: dict[str, Any]) -> None:
    for index in report["indexes"]:
        points = [it for it in index["points"] if it["query_class"] == report["query_class"]]
        recalls = [point["recall"] for point in points]
        rates = [statistics.median(point["one_core_qps"]) for point in points]
        if index["name"] == "vlake":
            axes.plot(recalls, rates, "k*", markersize=14, label="vlake, default settings")
        else:
            style = "--" if index["parameters"].get("is_graph") else "-"
            axes.plot(recalls, rates, style, marker=".", label=index["name"])
    axes.locator_params(axis="x", nbins=5)
    title = f"{report['data']}, {report['query_class']}"
    axes.set(title=title, xlabel="recall@10", ylabel="queries/s on one core", yscale="log")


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


def draw_lifetime(panels: list[Axes], report: dict[str, Any]) -> None:
    days = report["days"][1:]
    numbers = [day["day"] for day in days]
    lives = [day["live"] for day in days]
    series = {
        "CPU a search (ms)": {
            "measured": [day["cost"]["cpu_ms"] for day in days],
            "fresh build": [day["fresh_cpu_ms"] for day in days],
        },
        "p99 during writes (ms)": {"p99": [live["p99_ms"] for live in lives]},
        "index RAM of a node (MB)": {
            "highest": [live["max_index_memory_bytes"] / 1e6 for live in lives],
            "limit": [report["memory_limit_bytes"] / 1e6] * len(days),
        },
        "stored (GB)": {"data and index": [day["stored_bytes"] / 1e9 for day in days]},
        "written so far (GB)": {
            "data and index": list(accumulate(day["written_bytes"] / 1e9 for day in days))
        },
    }
    for axes, (label, lines) in zip(panels, series.items(), strict=True):
        for name, values in lines.items():
            axes.plot(numbers, values, label=name)
        axes.set(ylabel=label, ylim=(0, None))
        axes.grid(alpha=0.3)
        axes.legend(fontsize=7)
    rows, upserts = report["days"][0]["live_row_count"], report["upsert_share"]
    panels[0].set(title=f"{rows:,} rows on day 0, {upserts:.0%} upserts")
    panels[-1].set(xlabel="day")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=["recall", "timeline", "lifetime"])
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    count = len(options.reports)
    if options.kind == "lifetime":
        size = (6.5 * count, 11.0)
        figure, panels = pyplot.subplots(
            5, count, figsize=size, squeeze=False, sharex=True, layout="constrained"
        )
        for column, path in zip(panels.T, options.reports, strict=True):
            draw_lifetime(list(column), json.loads(path.read_text()))
        figure.savefig(options.output, dpi=80)
        return
    reports = [json.loads(path.read_text()) for path in options.reports]
    if options.kind == "recall":
        reports = [part for report in reports for part in split_query_classes(report)]
        shape = (math.ceil(len(reports) / MAX_COLUMN_COUNT), min(len(reports), MAX_COLUMN_COUNT))
        draw_panel, size = draw_recall, (4.0 * shape[1], 4.0 * shape[0])
    else:
        draw_panel, shape, size = draw_timeline, (count, 1), (11, 3 * count)
    figure, panels = pyplot.subplots(*shape, figsize=size, squeeze=False, layout="constrained")
    for axes in panels.flat[len(reports) :]:
        axes.remove()
    for axes, report in zip(panels.flat, reports, strict=False):
        draw_panel(axes, report)
        axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
        axes.yaxis.set_major_formatter(ticker.StrMethodFormatter("{x:,g}"))
        axes.yaxis.set_minor_formatter(ticker.NullFormatter())
        axes.grid(alpha=0.3)
    if options.kind == "recall":
        # A marker in a panel's own legend would look like a measurement.
        handles, labels = panels[0, 0].get_legend_handles_labels()
        figure.legend(handles, labels, loc="outside lower center", ncols=len(labels))
    else:
        for axes in panels.flat:
            axes.legend(fontsize=7)
    figure.savefig(options.output, dpi=110)


if __name__ == "__main__":
    main()
