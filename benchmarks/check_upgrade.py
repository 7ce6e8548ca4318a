#!/usr/bin/env python3
"""Run the upgrade procedure of docs/operations.md from one vlake binary to another, under load.

The old release writes a table with a base, deltas and tombstones. Searches run throughout, and
writes whenever the procedure allows them. Each answer is compared with brute force on its snapshot.
The script prints one line for each phase, and fails on a failed search, a wrong answer, a recall
below 0.95, or a copy that the old release cannot serve.

    benchmarks/check_upgrade.py old/vlake target/release/vlake
"""

import argparse
import json
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import numpy as np

K = 10
MIN_RECALL = 0.95
DIMENSION = 64
WRITE_ROW_COUNT = 100
MAX_WRITE_COUNT = 5000
PHASE_SECONDS = 3
TIMEOUT_SECONDS = 600
NEVER = np.iinfo(np.int64).max


@dataclass
class Node:
    process: "subprocess.Popen[str]"
    url: str

    def call(self, path: str, body: object = None, key: str | None = None) -> Any:
        headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        content = None if body is None else json.dumps(body).encode()
        request = Request(f"{self.url}/v1/tables/items{path}", content, headers)
        with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return json.load(response)

    def run_command(self, binary: str, *arguments: object) -> None:
        command = [binary, *map(str, arguments), "--url", self.url]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()


class Workload:
    """Row `id` is live from snapshot `added_at[id]` until snapshot `deleted_at[id]`."""

    def __init__(self, row_count: int, seed: int) -> None:
        self.rng = np.random.default_rng(seed)
        total_count = row_count + MAX_WRITE_COUNT * WRITE_ROW_COUNT
        centers = self.rng.normal(size=(2000, DIMENSION))[self.rng.zipf(1.3, total_count) % 2000]
        self.vectors = (centers + self.rng.normal(size=centers.shape) * 0.7).astype(np.float32)
        self.added_at = np.full(total_count, NEVER)
        self.deleted_at = np.full(total_count, NEVER)
        self.row_count = row_count
        self.acknowledged_snapshot = 0
        # The nodes that a load balancer would call. The locks are held during a call.
        self.nodes: list[Node] = []
        self.search_lock, self.write_lock = threading.Lock(), threading.Lock()
        self.is_done = threading.Event()
        self.phase = ""
        self.answers: dict[str, list[tuple[Any, float, Any]]] = {}

    def write_rows(self) -> None:
        """Append rows, and delete a few of those that are queried most."""
        ids = range(self.row_count, self.row_count + WRITE_ROW_COUNT)
        rows = [{"id": id, "vector": self.vectors[id].tolist()} for id in ids]
        self.added_at[ids] = self.nodes[0].call("/append", {"rows": rows})["snapshot"]
        self.row_count = ids.stop
        deleted_ids = self.rng.integers(5000, size=3)
        snapshot = self.nodes[-1].call("/delete", {"ids": deleted_ids.tolist()})["snapshot"]
        self.deleted_at[deleted_ids] = np.minimum(self.deleted_at[deleted_ids], snapshot)
        self.acknowledged_snapshot = snapshot

    def run_writes(self) -> None:
        while not self.is_done.wait(0.2):
            with self.write_lock:
                self.write_rows()

    def run_searches(self, seed: int) -> None:
        rng = np.random.default_rng(seed)
        while not self.is_done.wait(0.01):
            query = self.vectors[rng.integers(5000)] + rng.normal(size=DIMENSION) * 0.3
            with self.search_lock:
                min_snapshot, started_at = self.acknowledged_snapshot, time.monotonic()
                node = self.nodes[rng.integers(len(self.nodes))]
                response = node.call("/search", {"vector": query.tolist(), "k": K})
            assert response["snapshot"] >= min_snapshot, "a search missed an acknowledged write"
            answer = (query, time.monotonic() - started_at, response)
            self.answers.setdefault(self.phase, []).append(answer)

    def check_answers(self) -> None:
        vectors = self.vectors[: self.row_count]
        squared_norms = (vectors**2).sum(axis=1)
        for phase, answers in self.answers.items():
            hit_count = 0
            for query, _, response in answers:
                snapshot, ids = response["snapshot"], [row["id"] for row in response["results"]]
                is_live = ((self.added_at <= snapshot) & (snapshot < self.deleted_at))[
                    : len(vectors)
                ]
                assert len(set(ids)) == K and is_live[ids].all(), f"wrong answer {response}"
                scores = squared_norms - 2 * (vectors @ query.astype(np.float32))
                scores[~is_live] = np.inf
                hit_count += (scores[ids] <= np.partition(scores, K - 1)[K - 1]).sum()
            recall = hit_count / K / len(answers)
            p50, p99 = np.percentile([1000 * seconds for _, seconds, _ in answers], [50, 99])
            print(
                f"{phase}: {len(answers)} searches, recall {recall:.3f}, "
                f"p50 {p50:.1f} ms, p99 {p99:.1f} ms"
            )
            assert recall >= MIN_RECALL


def start_node(stack: ExitStack, binary: str, store: Path, roles: str, port: int = 0) -> Node:
    command = [binary, "serve", "--store", str(store), "--roles", roles, "--threads", "2"]
    command += ["--listen", f"127.0.0.1:{port}", "--memory-limit", "2GiB", "--log-level", "error"]
    command += ["--drain-seconds", "5", "--exit-on-stdin-close"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert stack.enter_context(process).stdout is not None and process.stdout is not None
    return Node(process, process.stdout.readline().split()[1])


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_SECONDS} s"
        time.sleep(0.2)


def upgrade_cluster(stack: ExitStack, arguments: argparse.Namespace, directory: Path) -> None:
    old, new, store = arguments.old_binary, arguments.new_binary, directory / "store"
    workload = Workload(arguments.rows, arguments.seed)
    nodes = workload.nodes = [start_node(stack, old, store, "query,ingest") for _ in range(2)]
    index_node = start_node(stack, old, store, "index")
    np.save(directory / "rows.npy", workload.vectors[: arguments.rows])
    nodes[0].run_command(old, "create-table", "items", "--dimension", DIMENSION, "--metric", "l2")
    nodes[0].run_command(old, "ingest", "items", directory / "rows.npy")
    nodes[0].run_command(old, "rebuild", "items", "--wait")
    workload.added_at[: arguments.rows] = 0
    keyed_delete = ("/delete", {"ids": [-1]}, "written by the old release")
    old_receipt = nodes[0].call(*keyed_delete)

    def run_phase(name: str) -> None:
        workload.phase = name
        time.sleep(PHASE_SECONDS)

    workload.phase = "old release"
    executor = stack.enter_context(ThreadPoolExecutor())
    stack.callback(workload.is_done.set)
    searches = executor.submit(workload.run_searches, arguments.seed)
    writes = executor.submit(workload.run_writes)
    run_phase("old release")
    with workload.write_lock:
        index_node.stop()
        subprocess.run(["cp", "-a", store, directory / "copy"], check=True)
        old_status = nodes[0].call("")
        for _ in range(len(nodes)):
            with workload.search_lock:
                node = nodes.pop(0)
            workload.phase = "both releases"
            node.stop()
            port = int(node.url.rpartition(":")[2])
            nodes.append(start_node(stack, new, store, "query,ingest", port))
            time.sleep(PHASE_SECONDS)
    run_phase("new release, old index")
    workload.phase = "migration"
    start_node(stack, new, store, "index")
    # The upgrade keeps this table's index unless 0.1.0 has built it.
    if "0.1.0" not in subprocess.check_output([old, "--version"], text=True).split():
        nodes[0].run_command(new, "rebuild", "items")
    wait_until(lambda: nodes[0].call("")["generation"] > old_status["generation"])
    run_phase("new index")
    workload.is_done.set()
    searches.result(), writes.result()
    workload.check_answers()
    assert nodes[0].call(*keyed_delete) == old_receipt
    nodes[0].run_command(new, "verify", "items")

    restored_node = start_node(stack, old, directory / "copy", "query")
    restored_node.run_command(old, "verify", "items")
    assert restored_node.call("")["snapshot"] == old_status["snapshot"]
    check_refusal(stack, old, store)


def check_refusal(stack: ExitStack, old: str, store: Path) -> None:
    """A forgotten old node must neither answer from an outdated snapshot nor commit."""
    node = start_node(stack, old, store, "query,ingest,index")
    for path, body in [("/search", {"vector": [1] * DIMENSION}), ("/delete", {"ids": [1]})]:
        try:
            response = node.call(path, body)
        except HTTPError as error:
            print(f"old release on the upgraded store: {json.load(error)['error']['message']}")
        else:
            raise AssertionError(f"the old release answered {path} with {response}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("old_binary")
    parser.add_argument("new_binary")
    parser.add_argument("--rows", type=int, default=300_000)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        upgrade_cluster(stack, arguments, Path(directory))


if __name__ == "__main__":
    main()
