#!/usr/bin/env python3
"""Measure searches whose filter has a long list, which differs from request to request.

    pip install ./python -r benchmarks/requirements.txt
    benchmarks/list_filters.py DATA OLD_BINARY NEW_BINARY --rows 1000000

DATA has base.npy and queries.npy of unit vectors. The first binary loads the table, and then each
serves it in turns, without writes. Each line of output is one case of one binary. `cpu_us` has the
CPU time of a search in each repeat, with HTTP and without the threads of background work.
"""

import argparse
import json
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import vlake
from ground_truth import compute_recall, compute_tie_limit
from local_nodes import start_node
from peers import K

CHUNK_ROW_COUNT = 100_000
CASES = ["no filter", "range"] + [
    f"{column} {operator}" for column in ["id", "number", "text"] for operator in ["IN", "NOT IN"]
]


def create_columns(ids: Any) -> dict[str, Any]:
    """`number` and `text` are unique, and unrelated to the order of the ids."""
    numbers = ids * 0x9E3779B97F % (1 << 40)
    return {"id": ids, "number": numbers, "text": [f"doc-{it:011x}" for it in numbers.tolist()]}


def create_filter(
    case: str, generator: np.random.Generator, options: argparse.Namespace
) -> tuple[str | None, Any]:
    """Return the filter and whether each row matches. A range has as many rows as a list."""
    if case == "no filter":
        return None, np.ones(options.rows, bool)
    if case == "range":
        return f"id < {options.list_length}", np.arange(options.rows) < options.list_length
    ids = generator.choice(options.rows, options.list_length, replace=False)
    is_listed = np.zeros(options.rows, bool)
    is_listed[ids] = True
    values = np.asarray(create_columns(ids)[case.split()[0]]).tolist()
    return f"{case} ({','.join(map(repr, values))})", is_listed != ("NOT" in case)


def load_table(url: str, base: Any) -> None:
    connection = vlake.connect(url, timeout=600)
    table = connection.create_table("rows", base.shape[1], attributes=["number", "text"])
    for start in range(0, len(base), CHUNK_ROW_COUNT):
        chunk = base[start : start + CHUNK_ROW_COUNT]
        vectors = pa.FixedSizeListArray.from_arrays(chunk.ravel(), base.shape[1])
        columns = create_columns(np.arange(start, start + len(chunk)))
        table.append(pa.table({"vector": vectors} | columns), defer=True)
    table.flush()
    table.request_rebuild(wait=True)


def measure_cases(store: str, base: Any, queries: Any, options: argparse.Namespace) -> None:
    generator, filters, limits = np.random.default_rng(options.seed), {}, {}
    all_cosines = queries @ base.T
    for case in CASES:
        filters[case] = [create_filter(case, generator, options) for _ in queries]
        limits[case] = [
            compute_tie_limit(base, query, np.where(is_match, cosines, -np.inf))
            for query, cosines, (_, is_match) in zip(
                queries, all_cosines, filters[case], strict=True
            )
        ]
    figures: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for binary in options.binaries * options.repeats:
        flags = ["--memory-limit", options.memory_limit, "--roles", "query"]
        with start_node(binary, store, options.threads, *flags) as node:
            table = vlake.connect(node.url, timeout=600).open_table("rows")
            for case in CASES:
                requests = list(zip(queries, filters[case], strict=True))
                # Other lists load the columns.
                for query in queries[:5]:
                    table.search(query, K, filter=create_filter(case, generator, options)[0])
                start_seconds = node.get_foreground_cpu_seconds()
                results = [table.search(query, K, filter=text) for query, (text, _) in requests]
                cpu_seconds = node.get_foreground_cpu_seconds() - start_seconds
                ids = [result["id"].to_pylist() for result in results]
                for row_ids, (_, is_match) in zip(ids, filters[case], strict=True):
                    assert is_match[row_ids].all(), f"{row_ids} do not match the case {case}"
                recall = compute_recall(base, queries, np.array(limits[case]), ids)
                figures[binary, case]["cpu_us"].append(round(cpu_seconds / len(queries) * 1e6))
                figures[binary, case]["recall"].append(round(recall, 3))
    for (binary, case), values in figures.items():
        print(json.dumps({"binary": binary, "case": case} | values))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--list-length", type=int, default=10_000)
    parser.add_argument("--queries", type=int, default=30, help="of each case in each repeat")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=3, help="of each node")
    parser.add_argument("--memory-limit", default="8GiB", help="of each node")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    base = np.load(options.data / "base.npy", mmap_mode="r")[: options.rows]
    queries = np.load(options.data / "queries.npy")[: options.queries]
    with tempfile.TemporaryDirectory() as store:
        flags = ["--memory-limit", options.memory_limit]
        with start_node(options.binaries[0], store, options.threads, *flags) as node:
            load_table(node.url, base)
        measure_cases(store, base, queries, options)


if __name__ == "__main__":
    main()
