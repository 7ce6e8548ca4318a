#!/usr/bin/env python3
"""Run the upgrade procedure of docs/operations.md from one vlake binary to another, under load.

The old release writes a table with a base, deltas and tombstones. Searches and writes run
throughout, and the first new node is killed when it begins to upgrade the table. Each answer
is compared with brute force on its snapshot.
The script prints one line for each phase, and fails on a failed search, a wrong answer, a recall
below 0.95, or a backup that the old release cannot serve.

    benchmarks/check_upgrade.py old/vlake target/release/vlake
"""

import argparse
import json
import signal
import subprocess
import tempfile
import threading
import time
import uuid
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
        # The nodes that a load balancer would call. The lock is held during a call.
        self.nodes: list[Node] = []
        self.call_lock = threading.Lock()
        self.is_done = threading.Event()
        self.phase = ""
        self.answers: dict[str, list[tuple[Any, float, Any]]] = {}

    def send_write(self, path: str, body: object) -> int:
        """Repeat the write on random nodes while it gets 503, and return its snapshot."""
        key, deadline = uuid.uuid4().hex, time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                with self.call_lock:
                    node = self.nodes[self.rng.integers(len(self.nodes))]
                    return int(node.call(path, body, key)["snapshot"])
            except HTTPError as error:
                if error.code != 503 or time.monotonic() > deadline:
                    raise
            time.sleep(0.05)

    def write_rows(self) -> None:
        """Append rows, and delete a few of those that are queried most."""
        ids = range(self.row_count, self.row_count + WRITE_ROW_COUNT)
        rows = [{"id": id, "vector": self.vectors[id].tolist()} for id in ids]
        self.added_at[ids] = self.send_write("/append", {"rows": rows})
        self.row_count = ids.stop
        deleted_ids = self.rng.integers(5000, size=3)
        snapshot = self.send_write("/delete", {"ids": deleted_ids.tolist()})
        self.deleted_at[deleted_ids] = np.minimum(self.deleted_at[deleted_ids], snapshot)
        self.acknowledged_snapshot = snapshot

    def run_writes(self) -> None:
        while not self.is_done.wait(0.2):
            self.write_rows()

    def run_searches(self, seed: int) -> None:
        rng = np.random.default_rng(seed)
        while not self.is_done.wait(0.01):
            query = self.vectors[rng.integers(5000)] + rng.normal(size=DIMENSION) * 0.3
            with self.call_lock:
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


def wait_until(condition: Callable[[], bool], interval_seconds: float = 0.2) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_SECONDS} s"
        time.sleep(interval_seconds)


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
    # Release 0.1.0 has no backup command.
    has_backup = "0.1.0" not in subprocess.check_output([old, "--version"], text=True).split()
    if has_backup:
        nodes[0].run_command(old, "backup", "items", "--to", directory / "backup")

    def run_phase(name: str) -> None:
        workload.phase = name
        time.sleep(PHASE_SECONDS)

    workload.phase = "old release"
    executor = stack.enter_context(ThreadPoolExecutor())
    stack.callback(workload.is_done.set)
    searches = executor.submit(workload.run_searches, arguments.seed)
    writes = executor.submit(workload.run_writes)
    run_phase("old release")
    workload.phase = "both releases"
    for _ in range(len(nodes)):
        with workload.call_lock:
            node = nodes.pop(0)
        node.stop()
        port = int(node.url.rpartition(":")[2])
        nodes.append(start_node(stack, new, store, "query,ingest", port))
        time.sleep(PHASE_SECONDS)
    list_path = store / "_active/_upgrade-5"
    assert not list_path.exists(), "the upgrade has begun beside an old node"
    generation = nodes[0].call("")["generation"]

    workload.phase = "upgrade"
    with workload.call_lock:
        killed_node = nodes.pop(0)
        nodes[0].process.send_signal(signal.SIGSTOP)
        index_node.stop()
        wait_until(list_path.exists, 0.0001)
        killed_node.process.kill()
        nodes[0].process.send_signal(signal.SIGCONT)
    nodes.append(start_node(stack, new, store, "query,ingest,index"))
    nodes[0].run_command(new, "rebuild", "items")
    wait_until(lambda: nodes[0].call("")["generation"] > generation)
    run_phase("new index")
    workload.is_done.set()
    searches.result(), writes.result()
    workload.check_answers()
    assert nodes[0].call(*keyed_delete) == old_receipt
    nodes[0].run_command(new, "verify", "items")

    if has_backup:
        check_backup(stack, old, new, directory / "backup")
    check_refusal(stack, old, store)


def check_backup(stack: ExitStack, old: str, new: str, backup: Path) -> None:
    """A new node must not upgrade a backup, so that the old release can still serve it."""
    node = start_node(stack, new, backup, "query,ingest,index")
    try:
        response = node.call("/delete", {"ids": [1]})
    except HTTPError as error:
        assert json.load(error)["error"]["code"] == "table_inactive"
    else:
        raise AssertionError(f"the backup accepted a delete: {response}")
    node.stop()
    start_node(stack, old, backup, "query").run_command(old, "verify", "items")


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
