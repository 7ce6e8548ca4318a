#!/usr/bin/env python3
"""Time the calls that list, change, group and page rows, beside LanceDB's.

    pip install ./python lancedb
    benchmarks/row_calls.py DIRECTORY --rows 1000000 --binary target/release/vlake

The rows are generated: 1,000 topics, and videos of 10 similar frames. Two more videos have 1% of
the rows each. vlake is called through its Python client. LanceDB runs in this process, with an
IVF_SQ index and scalar indexes. Each case alternates between the two, with new arguments for each
call, and prints their row counts. DIRECTORY keeps both tables for a later run.
"""

import argparse
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import lancedb
import numpy as np
import pyarrow as pa
from lancedb.index import Bitmap, BTree, IvfSq

import vlake
from local_nodes import start_node

DIMENSION = 384
BATCH_ROW_COUNT = 20_000
OWNER_COUNT = 100
ATTRIBUTES = ["owner", "video", "title", "year"]
WORDS = np.array([f"word{index}" for index in range(1000)])

# Gets a number that no other call of the case has, and returns a number of rows.
Call = Callable[[int], int]


def generate_rows(start: int, row_count: int) -> pa.Table:
    topics = np.random.default_rng(0).standard_normal((1000, DIMENSION), np.float32)
    rng, ids = np.random.default_rng(start + 1), np.arange(start, start + BATCH_ROW_COUNT)
    videos = np.where(ids < row_count // 50, ids % 2, ids // 10)
    centers = topics[rng.integers(1000, size=BATCH_ROW_COUNT // 10)]
    centers = (centers + rng.standard_normal(centers.shape, np.float32)).repeat(10, axis=0)
    centers[videos < 2] = topics[videos[videos < 2]]
    vectors = centers + 0.5 * rng.standard_normal(centers.shape, np.float32)
    vectors *= np.arange(1, DIMENSION + 1, dtype=np.float32) ** -0.5
    columns = {
        "id": ids,
        "vector": pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION),
        "owner": [f"owner {it}" for it in rng.integers(OWNER_COUNT, size=len(ids))],
        "video": videos,
        "title": [" ".join(words) for words in rng.choice(WORDS, (len(ids), 5))],
        "year": rng.integers(1990, 2025, size=len(ids)),
    }
    return pa.table(columns)


def load_tables(lake: vlake.Connection, database: Any, row_count: int) -> None:
    table = lake.create_table("clips", DIMENSION, attributes=ATTRIBUTES)
    starts = range(0, row_count, BATCH_ROW_COUNT)
    for start in starts:
        table.append(generate_rows(start, row_count), defer=True)
    table.flush()
    table.wait_until_indexed()
    batches = (it for start in starts for it in generate_rows(start, row_count).to_batches())
    peer = database.create_table("clips", batches, schema=generate_rows(0, row_count).schema)
    peer.create_index("vector", config=IvfSq("cosine", num_partitions=row_count // 4000))
    peer.create_index("id", config=BTree())
    peer.create_index("owner", config=Bitmap())


def list_cases(table: vlake.Table, peer: Any, row_count: int) -> dict[str, list[Call]]:
    """A case without a second call has no counterpart in LanceDB."""
    rng = np.random.default_rng(1)
    stored = table.get(rng.integers(row_count // 50, row_count, 200))["vector"].to_pylist()
    queries = np.float32(stored) * rng.uniform(0.7, 1.3, (len(stored), DIMENSION))
    large_query = table.get(range(0, 200, 2))["vector"][0].as_py()
    columns = ["id", *ATTRIBUTES]

    def select_ids(seed: int, count: int) -> list[int]:
        return list(map(int, np.random.default_rng(seed).choice(row_count, count, replace=False)))

    def match_ids(seed: int, count: int) -> str:
        return f"id IN ({','.join(map(str, select_ids(seed, count)))})"

    def match_owner(seed: int) -> str:
        return f"owner = 'owner {seed % OWNER_COUNT}'"

    def match_word(seed: int) -> str:
        return f"title LIKE '%word{100 + seed}%'"

    def search_peer(seed: int, k: int, names: list[str]) -> Any:
        search = peer.search(queries[seed]).distance_type("cosine").nprobes(20)
        return search.limit(k).select([*names, "_distance"])

    def read_peer(filter: str | None, names: list[str]) -> int:
        search = peer.search() if filter is None else peer.search().where(filter)
        return len(search.select(names).limit(None).to_arrow())

    def read_pages(seed: int) -> int:
        pages = [table.search(queries[seed], cursor="start")]
        while len(pages) < 10:
            cursor = (pages[-1].schema.metadata or {})[b"next_cursor"]
            pages.append(table.search(queries[seed], cursor=cursor))
        return sum(map(len, pages))

    def scan(filter: str | None, include_vectors: bool) -> int:
        return len(table.scan(filter, columns=["*"], include_vectors=include_vectors).read_all())

    def create_years(seed: int) -> pa.Table:
        return pa.table({"id": select_ids(seed, 10_000), "year": np.full(10_000, 2030)})

    def merge_years(seed: int) -> int:
        merge = peer.merge_insert("id").when_matched_update_all()
        return int(merge.execute(create_years(seed)).num_updated_rows)

    return {
        "top 10": [
            lambda seed: len(table.search(queries[seed])),
            lambda seed: len(search_peer(seed, 10, ["id"]).to_arrow()),
        ],
        "top 100 with vectors": [
            lambda seed: len(table.search(queries[seed], 100, include_vectors=True)),
            lambda seed: len(search_peer(seed, 100, ["id", "vector"]).to_arrow()),
        ],
        "top 100 with all columns": [
            lambda seed: len(table.search(queries[seed], 100, columns=["*"])),
            lambda seed: len(search_peer(seed, 100, columns).to_arrow()),
        ],
        "top 100 with max_distance": [
            lambda seed: len(table.search(queries[seed], 100, max_distance=0.3)),
            lambda seed: len(search_peer(seed, 100, ["id"]).distance_range(0, 0.3).to_arrow()),
        ],
        "10 pages of 10": [
            read_pages,
            lambda seed: sum(
                len(search_peer(seed, 10, ["id"]).offset(offset).to_arrow())
                for offset in range(0, 100, 10)
            ),
        ],
        "10 groups of small videos": [lambda it: len(table.search(queries[it], group_by="video"))],
        "10 groups, one large": [lambda _: len(table.search(large_query, group_by="video"))],
        "10 groups of 3 rows": [
            lambda seed: len(table.search(queries[seed], group_by="video", group_size=3))
        ],
        "self-join of 200 ids": [
            lambda _: len(table.search(ids=table.search(large_query, 200)["id"], max_distance=0.2))
        ],
        "get 100 with attributes": [
            lambda seed: len(
                table.get(select_ids(seed, 100), columns=["*"], include_vectors=False)
            ),
            lambda seed: read_peer(match_ids(seed, 100), columns),
        ],
        "get 10,000 with vectors": [
            lambda seed: len(table.get(select_ids(seed, 10_000), columns=["*"])),
            lambda seed: read_peer(match_ids(seed, 10_000), [*columns, "vector"]),
        ],
        "count 1%": [
            lambda seed: table.count_rows(match_owner(seed)),
            lambda seed: peer.count_rows(match_owner(seed)),
        ],
        "count with LIKE": [
            lambda seed: table.count_rows(match_word(seed)),
            lambda seed: peer.count_rows(match_word(seed)),
        ],
        "scan 1% without vectors": [
            lambda seed: scan(match_owner(seed), False),
            lambda seed: read_peer(match_owner(seed), columns),
        ],
        "scan 1% with vectors": [
            lambda seed: scan(match_owner(seed), True),
            lambda seed: read_peer(match_owner(seed), [*columns, "vector"]),
        ],
        "scan all without vectors": [
            lambda _: scan(None, False),
            lambda _: read_peer(None, columns),
        ],
        "scan all with vectors": [
            lambda _: scan(None, True),
            lambda _: read_peer(None, [*columns, "vector"]),
        ],
        "change: update 1 row": [
            lambda seed: table.update([{"id": select_ids(seed, 1)[0], "year": 1}]).row_count or 0,
            lambda seed: peer.update(match_ids(seed, 1), {"year": 1}).rows_updated,
        ],
        "change: update 1% by filter": [
            lambda seed: table.update(filter=match_owner(seed), values={"year": 2}).row_count or 0,
            lambda seed: peer.update(match_owner(seed), {"year": 2}).rows_updated,
        ],
        "change: delete 1% by filter": [
            lambda seed: table.delete(filter=match_owner(seed + 50)).row_count or 0,
            lambda seed: peer.delete(match_owner(seed + 50)).num_deleted_rows,
        ],
        "change: update 10,000 ids": [
            lambda seed: table.update(create_years(seed)).row_count or 0,
            merge_years,
        ],
    }


def measure_case(name: str, calls: list[Call], seeds: range, node_id: int) -> None:
    """Print each system's milliseconds. The median, the worst and the CPU omit the first call."""

    def get_node_seconds(is_peer: bool) -> float:
        tasks = [] if is_peer else Path(f"/proc/{node_id}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in tasks) / 1e9

    clocks, counts = np.zeros((len(calls), len(seeds), 2)), np.zeros((len(calls), len(seeds)))
    for seed_index, seed in enumerate(seeds):
        for index, call in enumerate(calls):
            node_seconds = get_node_seconds(index > 0)
            start_clocks = np.array([time.perf_counter(), time.process_time()])
            counts[index, seed_index] = call(seed)
            clocks[index, seed_index] = [time.perf_counter(), time.process_time()] - start_clocks
            clocks[index, seed_index, 1] += get_node_seconds(index > 0) - node_seconds
    cells = [
        f"{first:.1f} | {np.median(later):.1f} | {max(later):.1f} | {np.median(cpu[1:]):.1f}"
        for (first, *later), cpu in 1000 * clocks.transpose(0, 2, 1)
    ]
    print(f"| {name} | {counts.mean(axis=1).round()} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=60_000, help="a multiple of 20,000")
    parser.add_argument("--binary", default="vlake")
    parser.add_argument("--threads", type=int, default=3)
    parser.add_argument("--memory-limit", default="16GiB", help="of the node")
    parser.add_argument("--cases", default="", help="a regular expression for their names")
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--seed", type=int, default=0, help="a later run of changes needs new ones")
    arguments = parser.parse_args()
    store = arguments.directory / "vlake"
    is_new = not store.exists()
    store.mkdir(parents=True, exist_ok=True)
    database = lancedb.connect(arguments.directory / "lancedb")
    with start_node(
        arguments.binary, str(store), arguments.threads, "--memory-limit", arguments.memory_limit
    ) as node:
        lake = vlake.connect(node.url)
        if is_new:
            load_tables(lake, database, arguments.rows)
        cases = list_cases(lake.open_table("clips"), database.open_table("clips"), arguments.rows)
        print("| Case | Rows" + " | First | Median | Worst | CPU" * 2 + " |")
        seeds = range(arguments.seed, arguments.seed + arguments.repeats + 1)
        for name, calls in cases.items():
            if re.search(arguments.cases, name):
                measure_case(name, calls, seeds, node.process_id)


if __name__ == "__main__":
    main()
