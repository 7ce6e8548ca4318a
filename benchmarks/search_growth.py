#!/usr/bin/env python3
"""Measure how the cost of calibrated searches grows with a table, and their recall.

    pip install ./python -r benchmarks/requirements.txt
    vlake-bench generate --rows 10000000 --dimension 64 --queries 6000 --output-directory DATA
    benchmarks/search_growth.py DATA BINARY --rows 1000000 10000000

DATA has base.npy, queries.npy and optionally queries_cross_modal.npy. The last queries of each
file are measured, and the others calibrate the table. Under dot, the rows get lognormal norms.
Each line of output is one case. Its work is the mean of its searches. `cpu_us` is the node's
CPU time for a search, with HTTP and without background work, in each of three passes.
`first_recall` is that of the case's first searches, when the table has learned only earlier cases.

The filter of "1%" is unrelated to the vectors. A topic is the nearest of 1,000 rows, and "near 1%"
and "far 1%" match the ten topics that are nearest to each query, or farthest from it. A case such
as "id IN" has another list of 10,000 values of a unique column in each search.
"""

import argparse
import http.client
import json
import tempfile
import time
from dataclasses import dataclass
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
BUCKET_COUNT = 100_000
TOPIC_COUNT = 1000
LIST_LENGTH = 10_000
Metric = Literal["cosine", "dot"]


@dataclass(frozen=True)
class Case:
    metric: Metric = "cosine"
    k: int = 10
    share: float = 1
    # 1 selects the topics nearest to the query, and -1 the farthest.
    topic_sign: int = 0
    # The column and the operator of a list.
    list_test: str | None = None


CASES = {f"k{k}": Case(k=k) for k in [10, 100, 1000]} | {"dot": Case("dot")}
for prefix, sign in [("", 0), ("near ", 1), ("far ", -1)]:
    for percent in [99, 90, 50, 13, 1, 0.1, 0.01, 0.001]:
        CASES[f"{prefix}{percent}%"] = Case(share=percent / 100, topic_sign=sign)
for column in ["id", "number", "text"]:
    CASES |= {f"{column} {it}": Case(list_test=f"{column} {it}") for it in ["IN", "NOT IN"]}


@dataclass(frozen=True)
class Filter:
    text: str | None = None
    bucket_end: int = BUCKET_COUNT
    topics: Any = None
    listed_ids: Any = None
    is_negated: bool = False


def create_unique_column(name: str, ids: Any) -> list[Any]:
    """`number` and `text` are unrelated to the order of the ids."""
    numbers: list[int] = (ids if name == "id" else ids * 0x9E3779B97F % (1 << 40)).tolist()
    return [f"doc-{it:011x}" for it in numbers] if name == "text" else numbers


class Rows:
    def __init__(self, vectors: Any) -> None:
        self.vectors = vectors
        self.chunks = np.array_split(np.arange(len(vectors)), -(len(vectors) // -CHUNK_ROW_COUNT))
        self.buckets = (np.arange(len(vectors)) * 7919 % BUCKET_COUNT).astype(np.int32)
        self.anchors = vectors[np.random.default_rng(0).choice(len(vectors), TOPIC_COUNT, False)]
        scores = (vectors[ids] @ self.anchors.T for ids in self.chunks)
        self.topics = np.concatenate([it.argmax(axis=1) for it in scores])

    def load_table(self, url: str, metric: Metric) -> vlake.Table:
        connection, dimension = vlake.connect(url, timeout=3600), self.vectors.shape[1]
        attributes = ["bucket", "topic", "number", "text"]
        table = connection.create_table("rows", dimension, metric=metric, attributes=attributes)
        for ids in self.chunks:
            vectors = pa.FixedSizeListArray.from_arrays(self.vectors[ids].ravel(), dimension)
            columns = {"vector": vectors, "bucket": self.buckets[ids], "topic": self.topics[ids]}
            columns |= {name: create_unique_column(name, ids) for name in ["id", "number", "text"]}
            table.append(pa.table(columns), defer=True)
        table.flush()
        table.wait_until_indexed()
        return table

    def create_filter(self, case: Case, query: Any, generator: np.random.Generator) -> Filter:
        if case.list_test:
            ids = generator.choice(len(self.vectors), LIST_LENGTH, replace=False)
            values = ",".join(map(repr, create_unique_column(case.list_test.split()[0], ids)))
            text = f"{case.list_test} ({values})"
            return Filter(text, listed_ids=ids, is_negated="NOT" in case.list_test)
        conditions, share, topics = [], case.share, None
        if case.topic_sign:
            topic_count = max(round(share * TOPIC_COUNT), 1)
            topics = np.argsort(-case.topic_sign * (self.anchors @ query))[:topic_count]
            conditions.append(f"topic IN ({','.join(map(str, topics.tolist()))})")
            share *= TOPIC_COUNT / topic_count
        bucket_end = round(share * BUCKET_COUNT)
        conditions += [f"bucket < {bucket_end}"] * (bucket_end < BUCKET_COUNT)
        return Filter(" AND ".join(conditions) or None, bucket_end, topics)

    def match_rows(self, row_filter: Filter) -> Any:
        is_match = self.buckets < row_filter.bucket_end
        if row_filter.topics is not None:
            is_match &= np.isin(np.arange(TOPIC_COUNT), row_filter.topics)[self.topics]
        if row_filter.listed_ids is not None:
            is_match[:] = row_filter.is_negated
            is_match[row_filter.listed_ids] = not row_filter.is_negated
        return is_match

    def find_true_ids(self, queries: Any, filters: list[Filter], k: int) -> list[Any]:
        """The nearest `k` matches of each query, and any that tie with the last."""
        true_ids = []
        for start in range(0, len(queries), QUERY_BLOCK_SIZE):
            block = queries[start : start + QUERY_BLOCK_SIZE] @ self.vectors.T
            for all_scores, row_filter in zip(block, filters[start:], strict=False):
                ids = np.flatnonzero(self.match_rows(row_filter))
                scores = all_scores[ids] if len(ids) < len(all_scores) else all_scores
                true_ids.append(
                    ids[scores >= np.partition(scores, -k)[-k]] if ids[k:].size else ids
                )
        return true_ids


def send_searches(
    node: Process, queries: Any, filters: list[Filter], k: int
) -> tuple[list[Any], float]:
    """Also returns the node's CPU seconds."""
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
    headers, responses = {"Content-Type": "application/json"}, []
    start_seconds = node.get_foreground_cpu_seconds()
    for vector, row_filter in zip(queries.tolist(), filters, strict=True):
        body = json.dumps({"vector": vector, "k": k, "filter": row_filter.text}).encode()
        connection.request("POST", "/v1/tables/rows/search", body, headers)
        responses.append(json.load(connection.getresponse()))
    return responses, node.get_foreground_cpu_seconds() - start_seconds


def compute_recall(responses: list[Any], true_ids: list[Any], k: int) -> float:
    hit_count = 0
    for response, ids in zip(responses, true_ids, strict=True):
        hit_count += int(np.isin([result["id"] for result in response["results"]], ids).sum())
    return round(hit_count / max(sum(min(len(ids), k) for ids in true_ids), 1), 4)


def describe_work(responses: list[Any]) -> dict[str, float]:
    stats = [response["stats"] for response in responses]
    return {
        "calibrated_share": sum(it["search_path"] == "calibrated" for it in stats) / len(stats),
        "clusters": round(sum(it["probed_cluster_count"] for it in stats) / len(stats)),
        "scanned_rows": round(sum(it["scanned_row_count"] for it in stats) / len(stats)),
    }


def measure_case(
    node: Process, table: vlake.Table, rows: Rows, case: Case, path: Path, options: Any
) -> dict[str, Any]:
    generator = np.random.default_rng(options.seed)
    samples, queries = np.split(np.load(path), [-options.queries])
    filters = [rows.create_filter(case, query, generator) for query in queries]
    true_ids = rows.find_true_ids(queries, filters, case.k)
    first_responses, _ = send_searches(node, queries, filters, case.k)
    if not (case.topic_sign or case.list_test):
        table.calibrate(samples, case.k, filter=filters[0].text)
    # A table measures its strata again on the first seconds of searches with another filter.
    end_time = time.monotonic() + options.warm_up_seconds * (filters[0].text is not None)
    while time.monotonic() < end_time:
        block = generator.choice(samples, QUERY_BLOCK_SIZE, replace=False)
        send_searches(
            node, block, [rows.create_filter(case, it, generator) for it in block], case.k
        )
    passes = [send_searches(node, queries, filters, case.k) for _ in range(PASS_COUNT)]
    return {
        "first_recall": compute_recall(first_responses, true_ids, case.k),
        "recall": min(compute_recall(responses, true_ids, case.k) for responses, _ in passes),
        "cpu_us": [round(1e6 * seconds / len(queries)) for _, seconds in passes],
    } | describe_work(passes[-1][0])


def measure_table(
    node: Process, metric: Metric, row_count: int, options: argparse.Namespace
) -> None:
    vectors = np.load(options.data / "base.npy", mmap_mode="r")[:row_count]
    if metric == "dot":
        norms = np.random.default_rng(0).lognormal(0, NORM_LOG_SIGMA, (len(vectors), 1))
        vectors = vectors * norms.astype(np.float32)
    rows = Rows(vectors)
    table = rows.load_table(node.url, metric)
    for name in (name for name in options.cases if CASES[name].metric == metric):
        for path in sorted(options.data.glob("queries*.npy")):
            line = {"rows": len(vectors), "case": name, "queries": path.stem}
            figures = measure_case(node, table, rows, CASES[name], path, options)
            print(json.dumps(line | figures), flush=True)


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
    parser.add_argument("--warm-up-seconds", type=float, default=12, help="of each filter")
    parser.add_argument("--seed", type=int, default=0, help="of the lists")
    options = parser.parse_args()
    for row_count in options.rows:
        for metric in sorted({CASES[case].metric for case in options.cases}):
            flags = ["--memory-limit", options.memory_limit]
            with (
                tempfile.TemporaryDirectory() as store,
                start_node(options.binary, store, options.threads, *flags) as node,
            ):
                measure_table(node, metric, row_count, options)


if __name__ == "__main__":
    main()
