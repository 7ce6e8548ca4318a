#!/usr/bin/env python3
"""Prints a Linux host's cumulative CPU, network, disk and node counters, as a JSON line a second.

Each line also has the resident memory of the nodes and of the benchmark.
`summarize_hosts.py` reads the output. See docs/performance/scale.md.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SECTOR_BYTES = 512
METRIC_PREFIXES = (
    "vlake_indexer_step_seconds_sum",
    "vlake_query_index_memory_bytes",
    "vlake_store_bytes_total",
    "vlake_store_limit_bytes",
    "vlake_store_request_seconds_count",
    "vlake_store_request_seconds_sum",
    "vlake_store_errors_total",
    "vlake_query_hedges_total",
    "vlake_query_refusals_total",
    "vlake_disk_cache_bytes",
)


def read_host_counters(directory: Path) -> Counter[str]:
    counters: Counter[str] = Counter()
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters.update(dict(zip(CPU_FIELDS, map(int, ticks), strict=False)))
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, fields = path.read_text().split(" (", 1)[1].rsplit(") ", 1)
            if name in ("vlake", "vlake-bench"):
                counters[name] += sum(map(int, fields.split()[11:13]))
                counters[f"{name}_resident_bytes"] += int(fields.split()[21]) * PAGE_BYTES
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        counters[f"{name.strip()}_received_bytes"] = int(fields.split()[0])
        counters[f"{name.strip()}_sent_bytes"] = int(fields.split()[8])
    for path in Path("/sys/block").glob("*/device"):
        disk = [int(field) for field in path.with_name("stat").read_text().split()]
        counters.update(
            disk_read_count=disk[0],
            disk_read_bytes=disk[2] * SECTOR_BYTES,
            disk_read_ms=disk[3],
            disk_written_bytes=disk[6] * SECTOR_BYTES,
            disk_busy_ms=disk[9],
        )
    for path in Path("/proc/pressure").glob("*"):
        counters[f"{path.name}_stall_us"] = int(path.read_text().split("total=")[1].split()[0])
    counters["disk_free_bytes"] = shutil.disk_usage(directory).free
    return counters


def read_node_metrics(url: str) -> dict[str, float]:
    """Returns nothing if no node answers at `url`."""
    headers = {"Authorization": f"Bearer {os.environ.get('VLAKE_TOKEN', '')}"}
    request = urllib.request.Request(f"{url}/metrics", headers=headers)
    with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=0.5) as response:
        lines = response.read().decode().splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line.startswith(METRIC_PREFIXES))
        return {name: float(value) for name, value in samples}
    return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-url", help="of this host's node, whose token is in VLAKE_TOKEN")
    parser.add_argument("--data-directory", type=Path, required=True)
    arguments = parser.parse_args()
    for index in itertools.count():
        sample = {"time": round(time.time(), 2), "ticks_per_second": TICKS_PER_SECOND}
        sample |= read_host_counters(arguments.data_directory)
        if arguments.node_url and index % 2 == 0:
            sample |= read_node_metrics(arguments.node_url)
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
