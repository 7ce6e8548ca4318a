#!/usr/bin/env python3
"""Measure how the cost of calibrated searches grows with a table, and their recall.

    pip install ./python -r benchmarks/requirements.txt
    vlake-bench generate --rows 10000000 --dimension 64 --queries 6000 --output-directory DATA
    benchmarks/search_growth.py DATA BINARY --rows 1000000 10000000

DATA has base.npy, queries.npy and optionally queries_cross_modal.npy. The last queries of each
file are measured, and the others calibrate the table. Under dot, the rows get lognormal norms.
Each line of output is one case. Its work is the mean of the calibrated searches. `cpu_us` is the
node's CPU time for any search, with HTTP and without background work, in the best of three passes.
"""

import argparse
import http.client
import json
import tempfile
import time
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pyarrow as pa

import vlake
from local_nodes import Process, start_node

CHUNK_ROW_COUNT = 100_000
QUERY_BLOCK_SIZE = 32
NORM_LOG_SIGMA = 0.1
PASS_COUNT = 3
# A table measures its strata again on the first seconds of searches with another filter.
FILTER_WARM_UP_SECONDS = 12
BUCKET_COUNT = 100_000
# Each has a metric, a k, and the buckets that its filter matches, whatever their rows' vectors.
Metric = Literal["cosine", "dot"]
CASES: dict[str, tuple[Metric, int, int]] = {
    "k10": ("cosine", 10, BUCKET_COUNT),
    "k100": ("cosine", 100, BUCKET_COUNT),
    "k1000": ("cosine", 1000, BUCKET_COUNT),
    "dot": ("dot", 10, BUCKET_COUNT),
}
for percent in [90, 13, 1, 0.1, 0.01, 0.001]:
    CASES[f"{percent}%"] = ("cosine", 10, round(percent * BUCKET_COUNT / 100))


def compute_buckets(ids: Any) -> Any:
    return ids * 7919 % BUCKET_COUNT


def format_filter(bucket_end: int) -> str | None:
    return f"bucket < {bucket_end}" if bucket_end < BUCKET_COUNT else None


def load_table(url: str, metric: Metric, rows: Any) -> vlake.Table:
    connection = vlake.connect(url, timeout=3600)
    table = connection.create_table("rows", rows.shape[1], metric=metric, attributes=["bucket"])
    for start in range(0, len(rows), CHUNK_ROW_COUNT):
        chunk = rows[start : start + CHUNK_ROW_COUNT]
        vectors = pa.FixedSizeListArray.from_arrays(chunk.ravel(), rows.shape[1])
        ids = np.arange(start, start + len(chunk))
        columns = {"id": ids, "vector": vectors, "bucket": compute_buckets(ids)}
        table.append(pa.table(columns), defer=True)
    table.flush()
    table.wait_until_indexed()
    return table


def send_searches(node: Process, queries: Any, k: int, bucket_end: int) -> tuple[list[Any], float]:
    """Also returns the node's CPU seconds."""
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
    headers, responses = {"Content-Type": "application/json"}, []
    start_seconds = node.get_foreground_cpu_seconds()
    for vector in queries.tolist():
        body = {"vector": vector, "k": k, "filter": format_filter(bucket_end)}
        connection.request("POST", "/v1/tables/rows/search", json.dumps(body), headers)
        responses.append(json.load(connection.getresponse()))
    return responses, node.get_foreground_cpu_seconds() - start_seconds


def measure_searches(
    node: Process, rows: Any, queries: Any, k: int, bucket_end: int
) -> dict[str, Any]:
    passes = [send_searches(node, queries, k, bucket_end) for _ in range(PASS_COUNT)]
    responses, cpu_seconds = passes[0][0], min(seconds for _, seconds in passes)
    row_ids = np.flatnonzero(compute_buckets(np.arange(len(rows))) < bucket_end)
    rows = rows[row_ids] if len(row_ids) < len(rows) else rows
    hit_count = 0
    for start in range(0, len(queries), QUERY_BLOCK_SIZE):
        block = queries[start : start + QUERY_BLOCK_SIZE] @ rows.T
        for scores, response in zip(block, responses[start:], strict=False):
            ids = [result["id"] for result in response["results"]]
            true_ids = row_ids[scores >= np.partition(scores, -k)[-k]]
            hit_count += int(np.isin(ids, true_ids).sum())
    stats = [it["stats"] for it in responses if it["stats"]["search_path"] == "calibrated"]

    def compute_mean(name: str) -> float:
        return sum(float(it[name]) for it in stats) / max(len(stats), 1)

    return {
        "recall": round(hit_count / (k * len(queries)), 4),
        "calibrated_share": round(len(stats) / len(queries), 3),
        "clusters": round(compute_mean("probed_cluster_count")),
        "scanned_rows": round(compute_mean("scanned_row_count")),
        "cpu_us": round(1e6 * cpu_seconds / len(queries)),
    }


def measure_table(
    node: Process, metric: Metric, row_count: int, options: argparse.Namespace
) -> None:
    rows = np.load(options.data / "base.npy", mmap_mode="r")[:row_count]
    if metric == "dot":
        norms = np.random.default_rng(0).lognormal(0, NORM_LOG_SIGMA, (len(rows), 1))
        rows = rows * norms.astype(np.float32)
    table = load_table(node.url, metric, rows)
    for case in options.cases:
        case_metric, k, bucket_end = CASES[case]
        for path in sorted(options.data.glob("queries*.npy")) if case_metric == metric else []:
            samples, queries = np.split(np.load(path), [-options.queries])
            start_time = time.monotonic()
            table.calibrate(samples, k, filter=format_filter(bucket_end))
            seconds = round(time.monotonic() - start_time, 1)
            end_time = time.monotonic() + FILTER_WARM_UP_SECONDS * (bucket_end < BUCKET_COUNT)
            while time.monotonic() < end_time:
                send_searches(node, samples, k, bucket_end)
            line = {"rows": len(rows), "case": case, "queries": path.stem, "calibrate_s": seconds}
            print(
                json.dumps(line | measure_searches(node, rows, queries, k, bucket_end)), flush=True
            )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, nargs="+", required=True)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--queries", type=int, default=500, help="of each case")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--memory-limit", default="8GiB")
    options = parser.parse_args()
    for row_count in options.rows:
        for metric in sorted({CASES[case][0] for case in options.cases}):
            flags = ["--memory-limit", options.memory_limit]
            with (
                tempfile.TemporaryDirectory() as store,
                start_node(options.binary, store, options.threads, *flags) as node,
            ):
                measure_table(node, metric, row_count, options)


if __name__ == "__main__":
    main()
