#!/usr/bin/env python3
"""Measure how the cost of calibrated searches grows with a table, and their recall.

    pip install ./python -r benchmarks/requirements.txt
    vlake-bench generate --rows 10000000 --dimension 64 --queries 6000 --output-directory DATA
    benchmarks/search_growth.py DATA BINARY --rows 1000000 10000000

DATA has base.npy, queries.npy and optionally queries_cross_modal.npy. The last queries of each
file are measured, and the others calibrate the table. Under dot, the rows get lognormal norms.
Each line of output is one case. Its work and `elapsed_us` are means over the calibrated searches.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any, Literal
from urllib.request import Request, urlopen

import numpy as np
import pyarrow as pa

import vlake
from local_nodes import start_node

CHUNK_ROW_COUNT = 100_000
QUERY_BLOCK_SIZE = 32
NORM_LOG_SIGMA = 0.1
# The filter matches this share of the rows, whatever their vectors.
FILTER_PERCENT = 13
FILTER = f"percent < {FILTER_PERCENT}"
# Each has a metric, a k and a filter.
Metric = Literal["cosine", "dot"]
CASES: dict[str, tuple[Metric, int, str | None]] = {
    "k10": ("cosine", 10, None),
    "k100": ("cosine", 100, None),
    "k1000": ("cosine", 1000, None),
    "filter": ("cosine", 10, FILTER),
    "dot": ("dot", 10, None),
}


def load_table(url: str, metric: Metric, rows: Any) -> vlake.Table:
    connection = vlake.connect(url, timeout=3600)
    table = connection.create_table("rows", rows.shape[1], metric=metric, attributes=["percent"])
    for start in range(0, len(rows), CHUNK_ROW_COUNT):
        chunk = rows[start : start + CHUNK_ROW_COUNT]
        vectors = pa.FixedSizeListArray.from_arrays(chunk.ravel(), rows.shape[1])
        ids = np.arange(start, start + len(chunk))
        table.append(pa.table({"id": ids, "vector": vectors, "percent": ids % 100}), defer=True)
    table.flush()
    table.wait_until_indexed()
    return table


def send_search(url: str, body: dict[str, Any]) -> Any:
    headers = {"Content-Type": "application/json"}
    request = Request(f"{url}/v1/tables/rows/search", json.dumps(body).encode(), headers)
    with urlopen(request) as response:
        return json.load(response)


def measure_searches(url: str, rows: Any, queries: Any, k: int, text: str | None) -> dict[str, Any]:
    responses = [
        send_search(url, {"vector": query.tolist(), "k": k, "filter": text}) for query in queries
    ]
    is_excluded = np.arange(len(rows)) % 100 >= (FILTER_PERCENT if text else 100)
    hit_count = 0
    for start in range(0, len(queries), QUERY_BLOCK_SIZE):
        block = queries[start : start + QUERY_BLOCK_SIZE] @ rows.T
        for scores, response in zip(block, responses[start:], strict=False):
            scores[is_excluded] = -np.inf
            ids = [result["id"] for result in response["results"]]
            hit_count += int(np.sum(scores[ids] >= np.partition(scores, -k)[-k]))
    stats = [it["stats"] for it in responses if it["stats"]["search_path"] == "calibrated"]

    def compute_mean(name: str) -> float:
        return sum(float(it[name]) for it in stats) / max(len(stats), 1)

    return {
        "recall": round(hit_count / (k * len(queries)), 4),
        "calibrated_share": round(len(stats) / len(queries), 3),
        "clusters": round(compute_mean("probed_cluster_count")),
        "scanned_rows": round(compute_mean("scanned_row_count")),
        "elapsed_us": round(1000 * compute_mean("elapsed_ms")),
    }


def measure_table(url: str, metric: Metric, row_count: int, options: argparse.Namespace) -> None:
    rows = np.load(options.data / "base.npy", mmap_mode="r")[:row_count]
    if metric == "dot":
        norms = np.random.default_rng(0).lognormal(0, NORM_LOG_SIGMA, (len(rows), 1))
        rows = rows * norms.astype(np.float32)
    table = load_table(url, metric, rows)
    for case in options.cases:
        case_metric, k, text = CASES[case]
        for path in sorted(options.data.glob("queries*.npy")) if case_metric == metric else []:
            samples, queries = np.split(np.load(path), [-options.queries])
            start_time = time.monotonic()
            table.calibrate(samples, k, filter=text)
            seconds = round(time.monotonic() - start_time, 1)
            line = {"rows": len(rows), "case": case, "queries": path.stem, "calibrate_s": seconds}
            print(json.dumps(line | measure_searches(url, rows, queries, k, text)), flush=True)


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
                measure_table(node.url, metric, row_count, options)


if __name__ == "__main__":
    main()
