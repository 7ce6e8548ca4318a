#!/usr/bin/env python3
"""Measure a live table that is sharded over query processes of this machine, in two zones.

    benchmarks/sharded_live.py target/release DIRECTORY --rows 100000000 --dimension 64 \\
        --steps peak faults costly

The first argument has the programs vlake and vlake-bench. The first run creates the table in
DIRECTORY and calibrates it, and later ones continue with it. The store has S3 latency. Each node
has a disk cache, and memory for 1.3 times the scan codes of its shards. `vlake-bench live` sends
the load, and checks every answer. Each line of output is one run.

  peak    Finds the highest rate with no refusal and a p99 under --max-p99-ms, then holds it.
  faults  Offers 70% of that rate, while one node is killed and restarted, and another is paused.
  swap    Offers 50% of that rate, through one rebuild and its swap.
  join    Offers 50% of that rate, while one node restarts with an empty disk.
  costly  Offers 70% of that rate, without and then with 2% of each kind of costly search.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from local_nodes import start_node

ZONE_COUNT = 2
GENERATIONS_IN_MEMORY = 1.3
# Shards get this share of --index-cache-limit, up to 4 GiB. The rest is for buffers and caches.
SHARD_MEMORY_SHARE = 22.5 / 32
LOAD_FACTOR = 0.7
FAULT_EVENTS = "5:kill:1,20:start:1,32:pause:2,37:resume:2"
FAULT_SECONDS = 45
LIFECYCLE_LOAD_FACTOR = 0.5
LIFECYCLE_EVENTS = {"swap": "5:rebuild:0", "join": "3:kill:1,3:wipe:1,5:start:1"}
COSTLY_KINDS = ["conservative", "large-k", "id-filter"]
FILE_VALUE_COUNT = 16_000_000


def run_live(options: argparse.Namespace, cores: str, *flags: object, **variables: str) -> Any:
    report_path = options.directory / "report.json"
    command = ["taskset", "--cpu-list", cores, options.programs / "vlake-bench", "live"]
    command += ["--store", options.directory / "store", "--history", options.directory / "history"]
    command += ["--rows", options.rows, "--dimension", options.dimension, "--seed", options.seed]
    command += ["--report", report_path, "--no-final-checks", *flags]
    environment = {"VLAKE_LOG_LEVEL": "warn", **os.environ, **variables}
    report_path.unlink(missing_ok=True)
    process = subprocess.run(list(map(str, command)), env=environment, stdout=subprocess.DEVNULL)
    # A run with a violation fails too, but has a report.
    if not report_path.exists():
        process.check_returncode()
    return json.loads(report_path.read_text())


def create_table(options: argparse.Namespace) -> None:
    (options.directory / "store").mkdir(parents=True)
    cores = ",".join([*options.query_cores, options.index_cores, options.client_cores])
    flags = ["--query-node", cores, "--index-node", cores, "--adopt", "float16", "--no-rebuilds"]
    flags += ["--file-rows", str(FILE_VALUE_COUNT // options.dimension), "--recall-samples", "0"]
    flags += ["--rate", "10", "--seconds", "1"]
    flags += ["--calibration-queries", str(options.calibration_queries)]
    run_live(options, cores, *flags, VLAKE_MEMORY_LIMIT=options.setup_memory_limit)


def measure_index_bytes(options: argparse.Namespace) -> dict[str, float]:
    """Return the memory of each part of the index, on a single node that owns all shards."""
    flags = ["--roles", "query", "--memory-limit", options.setup_memory_limit]
    binary, store = str(options.programs / "vlake"), str(options.directory / "store")
    with start_node(binary, store, len(os.sched_getaffinity(0)), *flags) as node:
        # The node updates these gauges in the background.
        time.sleep(2)
        with urlopen(f"{node.url}/metrics") as response:
            metrics = response.read().decode()
    pattern = r'vlake_query_index_memory_bytes\{kind="(\w+)"\} (\S+)'
    return {kind: float(size) for kind, size in re.findall(pattern, metrics)}


def compute_index_limit_bytes(options: argparse.Namespace) -> int:
    path = options.directory / "index-bytes.json"
    if not path.exists():
        path.write_text(json.dumps(measure_index_bytes(options)))
    sizes: dict[str, float] = json.loads(path.read_text())
    zone_node_count = len(options.query_cores) // ZONE_COUNT
    share_bytes = sizes["routing"] + (sizes["scan"] + sizes["attribute"]) / zone_node_count
    return round(GENERATIONS_IN_MEMORY * share_bytes / SHARD_MEMORY_SHARE)


def get_cache_root(options: argparse.Namespace) -> Path:
    return Path(options.cache_root or options.directory / "caches")


def run_cluster(options: argparse.Namespace, name: str, *flags: object) -> Any:
    """Run the load on the sharded cluster, and print its summary."""
    # The killed nodes of the previous run hold their cache directories until they have exited.
    time.sleep(2)
    cluster_flags = [flag for cores in options.query_cores for flag in ["--query-node", cores]]
    cluster_flags += ["--index-node", options.index_cores, "--zones", ZONE_COUNT, "--s3-latency"]
    # A node's address decides its shards, so with the same ports it finds them in its disk cache.
    cluster_flags += ["--cache-root", get_cache_root(options), "--port", options.port]
    cluster_flags += ["--client-threads", options.client_threads, *options.live_flags.split()]
    report = run_live(
        options,
        options.client_cores,
        *cluster_flags,
        *flags,
        VLAKE_MEMORY_LIMIT=options.memory_limit,
        VLAKE_INDEX_CACHE_LIMIT=f"{compute_index_limit_bytes(options)}B",
    )
    print(json.dumps({"run": name, **summarize_report(options, report)}), flush=True)
    return report


def summarize_report(options: argparse.Namespace, report: Any) -> dict[str, Any]:
    searches, peer_calls = report["searches"], report["traffic"]["peer_calls"]
    cpu_seconds = sum(node["cpu_seconds"] for node in report["usage"] if node["is_query_node"])
    call_rate = sum(rate["total"] for name, rate in peer_calls.items() if "round" in name)
    summary = {
        "peak_qps": report["peak_qps"],
        "offered_qps": report["offered_qps"],
        **{name: searches[name] for name in ["p50_ms", "p99_ms", "refused_count", "failed_count"]},
        "worst_5_s_p99_ms": report["worst_window_p99_ms"],
        "recall": report["recall"],
        "cross_modal_recall": report["cross_modal_recall"],
        "calibrated_share": report["calibrated_answer_fraction"],
        "calibrated_offered_share": report["calibrated_offered_fraction"],
        "violations": report["violations"],
        "swap_count": len(report["publication_times"]),
        "costly_p99_ms": (report.get("costly_searches") or {}).get("p99_ms"),
    }
    if report["events"]:
        summary["errors_by_node"] = [node["error_count"] for node in report["nodes"]]
        for event in report["events"]:
            if event["action"] == "start":
                directory = get_cache_root(options) / str(event["node"])
                final_bytes = sum(path.stat().st_size for path in directory.rglob("*"))
                summary["seconds_until_ready"] = event["duration_seconds"]
                summary["share_of_bytes_when_ready"] = event["cache_bytes"] / final_bytes
    else:
        summary["cpu_ms_a_search"] = 1000 * cpu_seconds / searches["answered_count"]
        summary["calls_a_search"] = call_rate / report["qps"]
    return {
        name: round(value, 3) if isinstance(value, float) else value
        for name, value in summary.items()
        if value is not None
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("programs", type=Path)
    parser.add_argument("directory", type=Path)
    steps = ["peak", "faults", *LIFECYCLE_EVENTS, "costly"]
    parser.add_argument("--steps", nargs="*", choices=steps, default=[])
    parser.add_argument("--rows", type=int, default=100_000_000)
    parser.add_argument("--dimension", type=int, default=64)
    parser.add_argument("--seed", type=int, default=4102)
    query_cores = [f"{first}-{first + 3}" for first in range(0, 24, 4)]
    parser.add_argument("--query-cores", nargs="+", default=query_cores, help="one list a node")
    parser.add_argument("--index-cores", default="24-27")
    parser.add_argument("--client-cores", default="28-31")
    parser.add_argument("--client-threads", type=int, default=4)
    parser.add_argument("--memory-limit", default="8GiB", help="of each node")
    parser.add_argument("--setup-memory-limit", default="24GiB", help="holds all scan codes")
    parser.add_argument("--cache-root", type=Path, help="by default in DIRECTORY")
    parser.add_argument("--port", type=int, default=17700, help="of the first node")
    parser.add_argument("--calibration-queries", type=int, default=2000, help="of each class")
    parser.add_argument("--rate", type=int, default=4000, help="the peak, without the peak step")
    parser.add_argument("--max-p99-ms", type=float, default=70)
    parser.add_argument("--warmup-seconds", type=int, default=60, help="of the peak step")
    parser.add_argument("--seconds", type=int, default=60, help="for which the peak is held")
    parser.add_argument("--lifecycle-seconds", type=int, default=300, help="of a swap or a join")
    parser.add_argument("--costly-seconds", type=int, default=15)
    parser.add_argument("--recall-samples", type=int, default=300)
    parser.add_argument("--live-flags", default="", help="further flags of vlake-bench live")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if not (options.directory / "store").exists():
        create_table(options)
    compute_index_limit_bytes(options)
    rate, recall_flags, reports = options.rate, ["--recall-samples", options.recall_samples], []
    if "peak" in options.steps:
        flags = ["--rate", rate, "--warmup-seconds", options.warmup_seconds, "--trial-seconds", 3]
        flags += ["--find-peak", options.max_p99_ms, "--seconds", options.seconds]
        reports.append(run_cluster(options, "peak", *flags, *recall_flags))
        rate = reports[-1]["peak_qps"]
    for step, events in LIFECYCLE_EVENTS.items():
        if step in options.steps:
            flags = ["--rate", round(LIFECYCLE_LOAD_FACTOR * rate), "--warmup-seconds", 5]
            flags += ["--no-rebuilds", "--event", events, "--seconds", options.lifecycle_seconds]
            reports.append(run_cluster(options, step, *flags, *recall_flags))
    flags = ["--rate", round(LOAD_FACTOR * rate), "--warmup-seconds", 5]
    if "faults" in options.steps:
        fault_flags = ["--event", FAULT_EVENTS, "--seconds", FAULT_SECONDS]
        reports.append(run_cluster(options, "faults", *flags, *fault_flags, *recall_flags))
    if "costly" in options.steps:
        flags += ["--seconds", options.costly_seconds, "--recall-samples", 0]
        reports.append(run_cluster(options, "no costly searches", *flags))
        reports += [run_cluster(options, kind, *flags, "--costly", kind) for kind in COSTLY_KINDS]
    sys.exit(any(report["violations"] for report in reports))


if __name__ == "__main__":
    main()
