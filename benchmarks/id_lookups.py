#!/usr/bin/env python3
"""Time `get` and the search by id on a large table, through the Python client.

    pip install ./python
    benchmarks/id_lookups.py DATA --rows 100000000 --binary target/release/vlake

The rows are in Parquet files of pyarrow, which are registered in place. They repeat the vectors
of DATA/base.npy with fresh noise. Their ids are scattered over all 64-bit integers, so no run of
the id index can be skipped. After indexing, the table gets small appends and deletes. A new node
then serves one request at a time, each for random ids, and every answer is checked.
"""

import argparse
import json
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import vlake
from local_nodes import start_node

FILE_ROW_COUNT = 100_000
SMALL_FILE_ROW_COUNT = 1000
SMALL_FILE_COUNT = 16
DELETED_STRIDE = 1_000_003
QUIET_SECONDS = 30
# Multiplying by an odd number permutes the 64-bit integers.
ID_FACTOR = np.uint64(0x9E3779B97F4A7C15)


def compute_ids(serials: Any) -> Any:
    return (serials.astype(np.uint64) * ID_FACTOR).view(np.int64)


def create_rows(base: Any, start: int, row_count: int) -> Any:
    serials, generator = np.arange(start, start + row_count), np.random.default_rng(start)
    noise = generator.standard_normal((row_count, base.shape[1]), np.float32)
    vectors = base[serials % len(base)] + noise * np.float32(0.1 / base.shape[1] ** 0.5)
    vector_array = pa.FixedSizeListArray.from_arrays(vectors.ravel(), base.shape[1])
    return pa.table({"id": compute_ids(serials), "vector": vector_array, "serial": serials})


def load_table(table: vlake.Table, base: Any, row_count: int, source: str) -> int:
    """Return the number of rows."""
    for start in range(0, row_count, FILE_ROW_COUNT):
        rows = create_rows(base, start, FILE_ROW_COUNT)
        pq.write_table(rows, f"{source}/{start:012}.parquet", use_dictionary=False)
    table.add_files(source)
    return append_small_files(table, base, row_count)


def append_small_files(table: vlake.Table, base: Any, row_count: int) -> int:
    for _ in range(SMALL_FILE_COUNT):
        table.append(create_rows(base, row_count, SMALL_FILE_ROW_COUNT))
        row_count += SMALL_FILE_ROW_COUNT
    return row_count


def wait_for_id_index(url: str) -> None:
    """Return when no run has been added for a while."""
    start_time = last_time = time.time()
    while time.time() < last_time + QUIET_SECONDS:
        time.sleep(1)
        with urllib.request.urlopen(f"{url}/v1/tables/rows/snapshots?limit=100") as response:
            commits = json.load(response)["snapshots"]
        times = [it["written_at"] for it in commits if "add_id_run" in it["operations"]]
        last_time = max([last_time, *times])
    print(json.dumps({"id_index_seconds": round(last_time - start_time, 1)}), flush=True)


def time_lookups(table: vlake.Table, row_count: int, call_count: int, has_index: bool) -> None:
    def get_rows(serials: Any, **options: Any) -> None:
        rows, live = (
            table.get(compute_ids(serials), **options),
            serials[serials % DELETED_STRIDE > 0],
        )
        assert rows["id"].to_pylist() == compute_ids(live).tolist()
        assert "serial" not in rows.column_names or rows["serial"].to_pylist() == live.tolist()

    def get_absent_row(serials: Any) -> None:
        assert table.get(compute_ids(serials + row_count)).num_rows == 0

    def search_by_id(serials: Any) -> None:
        row_id = int(compute_ids(serials + (serials % DELETED_STRIDE == 0))[0])
        ids = table.search(id=row_id)["id"].to_pylist()
        assert len(ids) == 10 and row_id not in ids

    cases: list[tuple[str, int, Callable[[Any], None]]] = [
        ("get without the vector", 1, lambda serials: get_rows(serials, include_vectors=False)),
        ("get", 1, get_rows),
        ("get with a column", 1, lambda serials: get_rows(serials, columns=["serial"])),
        ("get of an absent id", 1, get_absent_row),
        ("get", 100, get_rows),
    ]
    cases += [("search by id", 1, search_by_id)] if has_index else []
    generator = np.random.default_rng()
    for name, id_count, call in cases:
        latencies = []
        for _ in range(max(call_count // id_count, 30)):
            serials, start_time = generator.choice(row_count - 1, id_count, False), time.monotonic()
            call(serials)
            latencies.append((time.monotonic() - start_time) * 1000)
        p50, p99 = np.percentile(latencies, [50, 99]).round(2)
        print(json.dumps({"case": name, "ids": id_count, "p50_ms": p50, "p99_ms": p99}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("--rows", type=int, required=True, help="a multiple of 100,000")
    parser.add_argument("--binary", default="vlake")
    parser.add_argument("--directory", help="for the store")
    parser.add_argument("--source-directory", help="for the Parquet files")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--memory-limit", default="12GiB")
    parser.add_argument("--calls", type=int, default=2000)
    parser.add_argument(
        "--without-vector-index",
        action="store_true",
        help="stalls the first build, which get does not need, to save disk space",
    )
    options = parser.parse_args()
    base = np.load(options.data / "base.npy")
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as store,
        tempfile.TemporaryDirectory(dir=options.source_directory) as source,
    ):
        flags = ["--memory-limit", options.memory_limit, "--source", source]
        start = partial(start_node, options.binary, store, options.threads, *flags)
        roles = "ingest" if options.without_vector_index else "query,ingest"
        with start("--roles", "ingest") as node:
            connection = vlake.connect(node.url, timeout=3600)
            table = connection.create_table("rows", base.shape[1], retention_seconds=60)
            row_count = load_table(table, base, options.rows, source)
            rate_flags = ["--max-rebuild-row-rate", "1"] if options.without_vector_index else []
            with start("--roles", "index", *rate_flags):
                wait_for_id_index(node.url)
                if not options.without_vector_index:
                    table.wait_until_indexed()
            row_count = append_small_files(table, base, row_count)
            table.delete(compute_ids(np.arange(0, row_count, DELETED_STRIDE)))
        for latency, call_count in [("none", options.calls), ("s3", options.calls // 20)]:
            print(json.dumps({"store_latency": latency}))
            latency_flags = ["--allow-fault-injection", "--store-latency", latency]
            with start("--roles", roles, *latency_flags) as node:
                table = vlake.connect(node.url, timeout=3600).open_table("rows")
                time_lookups(table, row_count, call_count, not options.without_vector_index)


if __name__ == "__main__":
    main()
