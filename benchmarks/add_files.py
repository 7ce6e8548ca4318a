#!/usr/bin/env python3
"""Measures `vlake add-files` on the test S3 server, and prints the result as JSON.

The nodes have only the ingest role, so no index is built. See docs/performance/scale.md.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from typing import Any

from local_nodes import Process, start_node

STORE = "s3://lake/store"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vlake", required=True)
    parser.add_argument("--vlake-bench", required=True)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", type=int, default=4, help="of each node")
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--file-rows", type=int, default=1000)
    parser.add_argument("--dimension", type=int, default=768)
    parser.add_argument("--s3-latency", choices=["none", "log", "all"], default="all")
    parser.add_argument(
        "--kill-interval",
        type=float,
        metavar="SECONDS",
        help="kills the command and its node after this time, and repeats it on a new node",
    )
    return parser.parse_args()


def start_store(arguments: argparse.Namespace, stack: ExitStack) -> Process:
    """Also sets the `AWS_*` variables of its clients."""
    command = [arguments.vlake_bench, "test-store", "--repeat-vectors"]
    command += ["--data-directory", stack.enter_context(tempfile.TemporaryDirectory())]
    for name in ["files", "file_rows", "dimension", "s3_latency"]:
        command += [f"--{name.replace('_', '-')}", str(getattr(arguments, name))]
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    stack.callback(process.kill)
    assert process.stdout is not None
    os.environ.update(json.loads(process.stdout.readline()))
    return Process(os.environ["AWS_ENDPOINT_URL"], process.pid)


def measure_import(arguments: argparse.Namespace, stack: ExitStack) -> dict[str, object]:
    def start_ingest_node() -> Process:
        node = start_node(arguments.vlake, STORE, arguments.threads, "--roles", "ingest")
        return stack.enter_context(node)

    def run_command(*words: str, timeout: float | None = None) -> dict[str, Any]:
        command = [arguments.vlake, *words, "--json", "--url", nodes[-1].url]
        return dict(json.loads(subprocess.check_output(command, timeout=timeout)))

    store = start_store(arguments, stack)
    nodes = [start_ingest_node() for _ in range(arguments.nodes)]
    run_command("create-table", "t", "--dimension", str(arguments.dimension))
    start_time, kill_count = time.monotonic(), 0
    while True:
        try:
            run_command("add-files", "t", "import", timeout=arguments.kill_interval)
            break
        except subprocess.TimeoutExpired:
            os.kill(nodes[-1].process_id, signal.SIGKILL)
            nodes[-1], kill_count = start_ingest_node(), kill_count + 1
    seconds, table = time.monotonic() - start_time, run_command("status", "t")
    counts = (table["file_count"], table["row_count"])
    if counts != (arguments.files, arguments.files * arguments.file_rows):
        raise SystemExit(f"the table has (files, rows) {counts}")
    return {
        "files_per_second": round(arguments.files / seconds),
        "snapshot": table["snapshot"],
        "kill_count": kill_count,
        "node_cpu_seconds": [node.get_cpu_seconds() for node in nodes],
        "store_cpu_seconds": store.get_cpu_seconds(),
    }


if __name__ == "__main__":
    with ExitStack() as exit_stack:
        print(json.dumps(measure_import(parse_arguments(), exit_stack)))
