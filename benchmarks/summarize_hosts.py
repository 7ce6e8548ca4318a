#!/usr/bin/env python3
"""Prints a Markdown table of where a group of hosts spent each phase, from `sample_host.py`.

A host has finished a phase when its node has transferred 99% of the phase's bytes of the store.
The shares of CPU time and the rates a host cover the time until 90% of the hosts have finished.
"""

import argparse
import itertools
import json
import math
from collections import Counter
from pathlib import Path

from sample_host import CPU_FIELDS

Sample = dict[str, float]
FINISHED_SHARE = 0.99
HEADER = (
    "Phase | Seconds | Finished: 50%; 90%; last | Node, % | Benchmark, % | Kernel and tunnels, % | "
    "Steal, % | Disk wait, % | Idle, % | Network MB/s: in; out | Disk MB/s: read; written"
)


def count_store_bytes(sample: Sample) -> float:
    return sum(value for key, value in sample.items() if key.startswith("vlake_store_bytes_total"))


def find_finish_time(samples: list[Sample]) -> float:
    """A host without a node, such as one of the store, finishes with the phase."""
    samples = [sample for sample in samples if count_store_bytes(sample)] or samples[-1:]
    first_count, last_count = count_store_bytes(samples[0]), count_store_bytes(samples[-1])
    min_count = last_count - (1 - FINISHED_SHARE) * (last_count - first_count)
    return next(sample["time"] for sample in samples if count_store_bytes(sample) >= min_count)


def sum_increases(hosts: list[list[Sample]], end_time: float) -> Counter[str]:
    """A counter that a restart has reset does not count for that second."""
    increases: Counter[str] = Counter()
    for samples in hosts:
        for earlier, later in itertools.pairwise(it for it in samples if it["time"] <= end_time):
            increases.update(
                {key: max(0, later[key] - earlier[key]) for key in later.keys() & earlier}
            )
    return increases


def format_phase(hosts: list[list[Sample]], start: float, end: float, interface: str) -> str:
    hosts = [[it for it in samples if start <= it["time"] <= end] for samples in hosts]
    hosts = [samples for samples in hosts if samples]
    finish_times = sorted(find_finish_time(samples) for samples in hosts)
    quantiles = [finish_times[math.ceil(share * len(hosts)) - 1] for share in (0.5, 0.9, 1)]
    totals = sum_increases(hosts, quantiles[1])
    if not totals:
        return "Too short for two samples"
    tick_count = sum(totals[field] for field in CPU_FIELDS)
    measured_ticks = [totals[key] for key in ("vlake", "vlake-bench", "steal", "iowait", "idle")]
    measured_ticks.insert(2, tick_count - sum(measured_ticks))
    rate_keys = (
        (f"{interface}_received_bytes", f"{interface}_sent_bytes"),
        ("disk_read_bytes", "disk_written_bytes"),
    )
    cells = [f"{end - start:.0f}", "; ".join(f"{time - start:.0f}" for time in quantiles)]
    cells += [f"{100 * ticks / tick_count:.0f}" for ticks in measured_ticks]
    for keys in rate_keys:
        cells.append("; ".join(f"{totals[key] / totals['time'] / 1e6:.0f}" for key in keys))
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path, nargs="+", help="one file for each host")
    parser.add_argument(
        "--phases",
        type=Path,
        required=True,
        help="a JSON list of [name, Unix time of its start], like `steps` of results.json",
    )
    parser.add_argument("--interface", default="eth0", help="the network interface between hosts")
    arguments = parser.parse_args()
    hosts = [list(map(json.loads, path.read_text().splitlines())) for path in arguments.samples]
    print(f"| {HEADER} |\n|{' --- |' * (HEADER.count('|') + 1)}")
    for (name, start), (_, end) in itertools.pairwise(json.loads(arguments.phases.read_text())):
        row = format_phase(hosts, start, end, arguments.interface)
        print(f"| {name} | {row} |")


if __name__ == "__main__":
    main()
