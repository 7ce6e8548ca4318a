#!/usr/bin/env python3
"""Run the job of `vlake-bench live` on Lance, and print the result as JSON.

The load is the same: 1,000-row files, an append and a delete of one query's results every second,
and Zipf-distributed queries with fresh noise, each on the latest version. Three differences favor
Lance: the clients are closed-loop, so the rate is its capacity at any latency; they call it in
process; and each query class has its own nprobes.

DATA is the output of `vlake-bench generate --queries 20000`. Run this under taskset.
"""

import argparse
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import lance
import numpy as np
import pyarrow as pa

from ground_truth import compute_recall, compute_tie_limit
from peers import K, Vectors, get_core_count

FILE_ROW_COUNT = 1000
NOISE_NORM = 0.1
QUERY_FILES = ("queries.npy", "queries_cross_modal.npy")
RECALL_SAMPLE_COUNT = 1000
# The workers start and load the index during this time.
STARTUP_SECONDS = 15
OPTIMIZE_INTERVAL_SECONDS = 10


@dataclass
class Job:
    options: argparse.Namespace
    table_directory: str
    start_time: float

    def is_running(self) -> bool:
        return bool(time.monotonic() < self.start_time + self.options.seconds)

    def wait_for_start(self) -> None:
        time.sleep(max(0.0, self.start_time - time.monotonic()))


@dataclass
class Answer:
    query_class: int
    vector: Vectors
    latency_seconds: float
    version: int
    ids: list[int]


@dataclass
class Commit:
    version: int
    row_count: int
    deleted_ids: list[int]


class Searcher:
    def __init__(self, job: Job, seed: int) -> None:
        self.options = job.options
        self.table = lance.dataset(job.table_directory)
        self.table.prewarm_index("vector_idx")
        self.generator = np.random.default_rng(seed)
        self.pools = [np.load(job.options.data / name) for name in QUERY_FILES]
        self.zipf_sums = np.cumsum(1 / np.arange(1, len(self.pools[0]) + 1))

    def search(self) -> Answer:
        query_class = int(self.generator.random() < self.options.cross_modal_fraction)
        rank = np.searchsorted(self.zipf_sums, self.generator.random() * self.zipf_sums[-1])
        query = self.pools[query_class][rank]
        noise = self.generator.standard_normal(len(query), np.float32)
        vector = query + noise * (NOISE_NORM / len(query) ** 0.5)
        nprobes = self.options.nprobes[query_class]
        start = time.monotonic()
        self.table.checkout_latest()
        nearest = {"column": "vector", "q": vector, "k": K, "nprobes": nprobes}
        addresses = self.table.to_table(columns=["_rowid", "_distance"], nearest=nearest)["_rowid"]
        latency_seconds = time.monotonic() - start
        # A row address is (fragment, offset), and fragment N holds the ids from N * FILE_ROW_COUNT.
        ids = [(a >> 32) * FILE_ROW_COUNT + (a & 0xFFFFFFFF) for a in addresses.to_pylist()]
        return Answer(query_class, vector, latency_seconds, self.table.version, ids)


def load_base(options: argparse.Namespace) -> Vectors:
    return np.asarray(np.load(options.data / "base.npy", mmap_mode="r"))


def create_rows(base: Vectors, start: int, end: int) -> Any:
    vectors = pa.FixedSizeListArray.from_arrays(base[start:end].ravel(), base.shape[1])
    return pa.table({"id": np.arange(start, end), "vector": vectors})


def build_index(options: argparse.Namespace, table_directory: str) -> None:
    table = lance.dataset(table_directory)
    table.create_index("vector", replace=True, metric="cosine", **options.index)


def send_searches(job: Job, seed: int) -> list[Answer]:
    searcher, answers = Searcher(job, seed), []
    job.wait_for_start()
    while job.is_running():
        answers.append(searcher.search())
    return answers


def commit_periodically(job: Job) -> list[Commit]:
    searcher, base, commits = Searcher(job, 0), load_base(job.options), []
    table, row_count = lance.dataset(job.table_directory), job.options.rows
    job.wait_for_start()
    while job.is_running():
        next_time = time.monotonic() + 1
        rows = create_rows(base, row_count, row_count + FILE_ROW_COUNT)
        table = lance.write_dataset(rows, table, mode="append")
        row_count += FILE_ROW_COUNT
        commits.append(Commit(table.version, row_count, []))
        ids = searcher.search().ids
        table.delete(f"id IN ({', '.join(map(str, ids))})")
        commits.append(Commit(table.version, row_count, ids))
        time.sleep(max(0.0, next_time - time.monotonic()))
    return commits


def maintain_index(job: Job) -> int:
    """Return the number of commits to the index. A rebuild fails if another one precedes it."""
    commit_count = 0
    job.wait_for_start()
    while job.is_running():
        if job.options.no_rebuilds:
            time.sleep(OPTIMIZE_INTERVAL_SECONDS)
            lance.dataset(job.table_directory).optimize.optimize_indices()
        else:
            build_index(job.options, job.table_directory)
        commit_count += 1
    return commit_count


def measure_recall(job: Job, answers: list[Answer], commits: list[Commit]) -> float | None:
    base, recalls = load_base(job.options), []
    for answer in answers[:: max(1, len(answers) // RECALL_SAMPLE_COUNT)]:
        visible = [commit for commit in commits if commit.version <= answer.version]
        scores = base @ (answer.vector / np.linalg.norm(answer.vector))
        scores[visible[-1].row_count if visible else job.options.rows :] = -np.inf
        scores[[row_id for commit in visible for row_id in commit.deleted_ids]] = -np.inf
        tie_limits = np.array([compute_tie_limit(base, answer.vector, scores)])
        recalls.append(compute_recall(base, answer.vector[None], tie_limits, [answer.ids]))
    return float(np.mean(recalls)) if recalls else None


def run_job(options: argparse.Namespace, table_directory: str) -> dict[str, Any]:
    rows = create_rows(load_base(options), 0, options.rows)
    table = lance.write_dataset(rows, table_directory, max_rows_per_file=FILE_ROW_COUNT)
    table.create_scalar_index("id", "BTREE")
    build_index(options, table_directory)

    job = Job(options, table_directory, time.monotonic() + STARTUP_SECONDS)
    with ProcessPoolExecutor(options.clients + 2, multiprocessing.get_context("spawn")) as pool:
        writer, indexer = pool.submit(commit_periodically, job), pool.submit(maintain_index, job)
        clients = [pool.submit(send_searches, job, seed + 1) for seed in range(options.clients)]
    answers = [answer for client in clients for answer in client.result()]
    latencies_ms = [answer.latency_seconds * 1000 for answer in answers]
    recall, cross_modal_recall = (
        measure_recall(job, [a for a in answers if a.query_class == query_class], writer.result())
        for query_class in range(len(QUERY_FILES))
    )
    return {
        "qps": len(answers) / options.seconds,
        "p50_ms": np.percentile(latencies_ms, 50),
        "p99_ms": np.percentile(latencies_ms, 99),
        "recall": recall,
        "cross_modal_recall": cross_modal_recall,
        "append_count": len(writer.result()) // 2,
        "index_commit_count": indexer.result(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("--rows", type=int, default=2_000_000, help="a multiple of 1000")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--clients", type=int, default=get_core_count())
    parser.add_argument("--cross-modal-fraction", type=float, default=0.2)
    parser.add_argument("--nprobes", type=int, nargs=2, default=[20, 80], help="for each class")
    parser.add_argument(
        "--index",
        type=json.loads,
        default={"index_type": "IVF_SQ", "num_partitions": 1024},
        help="the arguments of create_index, as JSON",
    )
    parser.add_argument(
        "--no-rebuilds", action="store_true", help="call optimize_indices every 10 s instead"
    )
    with tempfile.TemporaryDirectory() as table_directory:
        print(json.dumps(run_job(parser.parse_args(), table_directory)))


if __name__ == "__main__":
    main()
