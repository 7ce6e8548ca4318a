"""Runs `vlake-bench live` on a local cluster, and prints its resource use over time. Linux only.

The arguments after `--` go to `vlake-bench live`. The exit status is that command's.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any, TextIO

SAMPLE_INTERVAL_SECONDS = 5

Sample = dict[str, float]
# Each with its time in seconds.
TimedSamples = list[tuple[float, Sample]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vlake-bench", required=True, help="the binary")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--store-directory", type=Path, required=True, help="what to measure")
    parser.add_argument("--port", type=int, default=7700, help="of the first node")
    parser.add_argument("--column-minutes", type=float, default=10)
    parser.add_argument("live_arguments", nargs="+")
    return parser.parse_args()


def measure_directory(directory: Path) -> tuple[int, int]:
    """Returns the size in bytes and the number of the files, which GC deletes meanwhile."""
    sizes = []
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes.append(os.stat(os.path.join(parent, name)).st_size)
    return sum(sizes), len(sizes)


def take_sample(bench_pid: int, port: int, store_directory: Path) -> Sample:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/tables/bench", timeout=60) as response:
        status = json.load(response)
    size_bytes, file_count = measure_directory(store_directory)
    sample = {
        "Rows, thousands": status["row_count"] / 1000,
        "Tombstones": status["tombstone_count"],
        "Stored bytes a row": size_bytes / max(status["row_count"], 1),
        "Stored files": file_count,
    }
    node_pids = subprocess.getoutput(f"pgrep --parent {bench_pid}").split()
    for node, pid in enumerate(node_pids):
        page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        sample[f"Resident MiB, node {node}"] = page_count * os.sysconf("SC_PAGESIZE") / 2**20
        sample[f"Open files, node {node}"] = len(os.listdir(f"/proc/{pid}/fd"))
        sample[f"Threads, node {node}"] = len(os.listdir(f"/proc/{pid}/task"))
    return sample


def record_samples(
    bench: subprocess.Popen[bytes], arguments: argparse.Namespace, log: TextIO
) -> TimedSamples:
    """Samples from the end of the initial load until `bench` exits."""
    samples = []
    while bench.poll() is None:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        if "indexed after" not in (arguments.output_directory / "log.txt").read_text():
            continue
        try:
            sample = take_sample(bench.pid, arguments.port, arguments.store_directory)
        except OSError as error:
            print(f"no sample: {error}", file=sys.stderr)
            continue
        samples.append((time.monotonic(), sample))
        print(json.dumps(sample), file=log, flush=True)
    return [(sample_time - samples[0][0], sample) for sample_time, sample in samples]


def summarize_interval(timed: TimedSamples, report: Any, start: int, end: int) -> dict[str, str]:
    """Returns the means of the samples and the medians of the searches in seconds [start, end)."""
    samples = [sample for sample_time, sample in timed if start <= sample_time < end]
    means = {name: statistics.mean(sample[name] for sample in samples) for name in samples[0]}
    column = {name: f"{mean:,.0f}" for name, mean in sorted(means.items())}
    seconds = report["timeline"][start:end]
    for percentile in ["p50", "p99"]:
        median = statistics.median(second[f"{percentile}_ms"] for second in seconds)
        column[f"Search {percentile} in ms, median of the seconds"] = f"{median:.1f}"
    for outcome in ["refused", "failed"]:
        column[f"Searches {outcome}"] = str(sum(second[f"{outcome}_count"] for second in seconds))
    column["Rebuilds"] = str(sum(start <= at < end for at in report["publication_times"]))
    return column


def print_table(samples: TimedSamples, report: Any, column_seconds: int) -> None:
    starts = range(0, len(report["timeline"]), column_seconds)
    columns = [summarize_interval(samples, report, at, at + column_seconds) for at in starts]
    rows = [["Minutes", *(f"{at / 60:g}-{(at + column_seconds) / 60:g}" for at in starts)]]
    rows.append(["---"] * len(rows[0]))
    rows.extend([name, *(column[name] for column in columns)] for name in columns[0])
    for row in rows:
        print("|", " | ".join(row), "|")


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    report_path = directory / "report.json"
    command = [arguments.vlake_bench, "live", "--port", str(arguments.port)]
    command += ["--report", report_path, *arguments.live_arguments]
    with open(directory / "log.txt", "w") as log, open(directory / "samples.jsonl", "w") as lines:
        bench = subprocess.Popen(command, stdout=log, stderr=log)
        samples = record_samples(bench, arguments, lines)
    if report_path.exists():
        report = json.loads(report_path.read_text())
        print_table(samples, report, round(60 * arguments.column_minutes))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
