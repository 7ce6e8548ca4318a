#!/usr/bin/env python3
"""Measure the searches on a table that follows a Delta table, while `deltalake` compacts that.

The source has ten partitions of small files. One partition is compacted, and then all of them. The
load is open-loop, and latency counts from the scheduled time. The script prints one line for each
phase; a phase named "sync" lasts until the new version is visible. A sample of the answers is
compared with brute force. It needs 8 cores: 3 for the query node, 2 for the index node, and the
others for the clients and the compaction.

    benchmarks/sync_compaction.py target/release/vlake --data data/synthetic --rate 1000
"""

import argparse
import base64
import http.client
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
from arro3.core import Array, Table, fixed_size_list_array
from deltalake import DeltaTable, write_deltalake
from numpy.typing import NDArray

K = 10
PARTITION_COUNT = 10
CLIENT_PROCESS_COUNT = 2
CLIENT_THREAD_COUNT = 32
CHECKED_ANSWER_COUNT = 100
WINDOW_SECONDS = 2

# The scheduled time, the latency in seconds, the query, and the response or None.
Answer = tuple[float, float, NDArray[np.float32], Any]


def write_source(directory: Path, vectors: NDArray[np.float32], file_count: int) -> None:
    for ids in np.array_split(np.arange(len(vectors)), file_count // PARTITION_COUNT):
        column = fixed_size_list_array(Array.from_numpy(vectors[ids].ravel()), vectors.shape[1])
        columns = {"id": Array.from_numpy(ids), "part": Array.from_numpy(ids % PARTITION_COUNT)}
        rows = Table.from_pydict(columns | {"vector": column})
        write_deltalake(directory, rows, mode="append", partition_by=["part"])


def compact_source(directory: Path, partition_filters: Any) -> None:
    """Run in a process of its own, which stands for another machine."""
    os.nice(19)
    DeltaTable(directory).optimize.compact(partition_filters, max_concurrent_tasks=1)


def run_client(address: str, queries: NDArray[np.float32], rate: float, pipe: Any) -> None:
    """Search until `pipe` has a message, and then send the answers through it."""
    start_time = time.time()

    def run_thread(thread_index: int) -> list[Answer]:
        rng = np.random.default_rng([os.getpid(), thread_index])
        connection, scheduled_time = http.client.HTTPConnection(address), start_time
        answers: list[Answer] = []
        while not pipe.poll():
            scheduled_time += rng.exponential(CLIENT_THREAD_COUNT / rate)
            query = queries[int(len(queries) ** rng.random()) - 1]
            query = query + rng.standard_normal(len(query), np.float32) * query.std() * 0.05
            body = json.dumps({"vector": base64.b64encode(query.data).decode(), "k": K})
            time.sleep(max(0, scheduled_time - time.time()))
            connection.request("POST", "/v1/tables/items/search", body.encode())
            response = connection.getresponse()
            content, latency = response.read(), time.time() - scheduled_time
            answers.append(
                (scheduled_time, latency, query, content if response.status == 200 else None)
            )
        return answers

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as executor:
        pipe.send(sum(executor.map(run_thread, range(CLIENT_THREAD_COUNT)), []))


def report_phase(name: str, answers: list[Answer], vectors: NDArray[np.float32]) -> None:
    times, latencies = np.array([answer[:2] for answer in answers]).T
    windows = (times - times.min()) // WINDOW_SECONDS
    worst_p99 = max(np.percentile(latencies[windows == window], 99) for window in set(windows))
    responses = [(query, json.loads(content)) for *_, query, content in answers if content]
    sample = responses[:: max(1, len(responses) // CHECKED_ANSWER_COUNT)]
    squared_norms, hit_count = np.einsum("ij,ij->i", vectors, vectors), 0
    for query, response in sample:
        ids = list({row["id"] for row in response["results"]})
        assert len(ids) == K, f"wrong answer {response}"
        scores = squared_norms - 2 * (vectors @ query)
        hit_count += (scores[ids] <= np.partition(scores, K - 1)[K - 1]).sum()
    p50, p99 = np.percentile(latencies, [50, 99])
    scanned_row_count = np.mean(
        [response["stats"]["scanned_row_count"] for _, response in responses]
    )
    print(
        f"{name}: {np.ptp(times):.0f} s, p50 {1000 * p50:.1f} ms, p99 {1000 * p99:.1f} ms, "
        f"p99 of the worst {WINDOW_SECONDS} s {1000 * worst_p99:.1f} ms, "
        f"{len(answers) - len(responses)} failed, {scanned_row_count:.0f} rows scanned, "
        f"recall {hit_count / K / len(sample):.3f}",
        flush=True,
    )


def run_benchmark(stack: ExitStack, arguments: argparse.Namespace, directory: Path) -> None:
    vectors, source = np.load(arguments.data / "base.npy"), directory / "source"
    queries = np.load(arguments.data / "queries.npy")
    write_source(source, vectors, arguments.files)

    def start_node(roles: str, cores: list[int]) -> str:
        command: list[str | Path] = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        command += [arguments.binary, "serve", "--store", directory / "store", "--source", source]
        command += ["--roles", roles, "--memory-limit", "6GiB"]
        command += ["--listen", "127.0.0.1:0", "--log-level", "warn", "--exit-on-stdin-close"]
        node = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert stack.enter_context(node) and node.stdout is not None
        return str(node.stdout.readline().split()[1])

    def run_command(*command: object) -> None:
        command = (arguments.binary, *command, "--url", url)
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)

    cores = sorted(os.sched_getaffinity(0))
    url, _ = start_node("query,ingest", cores[:3]), start_node("index", cores[3:5])
    os.sched_setaffinity(0, cores[5:])
    run_command("create-table", "items", "--dimension", vectors.shape[1], "--metric", "l2")
    run_command("sync", "items", "--delta", source)
    context, pipes = multiprocessing.get_context("spawn"), []
    for _ in range(CLIENT_PROCESS_COUNT):
        pipe, client_pipe = context.Pipe()
        rate = arguments.rate / CLIENT_PROCESS_COUNT
        client_arguments = (url.removeprefix("http://"), queries, rate, client_pipe)
        context.Process(target=run_client, args=client_arguments, daemon=True).start()
        pipes.append(pipe)
    time.sleep(5)

    phases = [("before", time.time())]
    time.sleep(arguments.seconds)
    for share, partition_filters in [("a tenth", [("part", "=", "0")]), ("the rest", None)]:
        phases.append((f"deltalake compacts {share}", time.time()))
        compaction = context.Process(target=compact_source, args=(source, partition_filters))
        compaction.start()
        compaction.join()
        phases.append((f"sync of {share}", time.time()))
        run_command("sync", "items", "--delta", source)
        phases.append((f"after {share}", time.time()))
        time.sleep(arguments.seconds)
    phases.append(("end", time.time()))
    for pipe in pipes:
        pipe.send(None)
    answers = sorted((answer for pipe in pipes for answer in pipe.recv()), key=lambda it: it[0])
    for (name, start_time), (_, end_time) in zip(phases, phases[1:], strict=False):
        report_phase(name, [it for it in answers if start_time <= it[0] < end_time], vectors)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--data", type=Path, required=True, help="has base.npy and queries.npy")
    parser.add_argument("--files", type=int, default=1000)
    parser.add_argument("--rate", type=float, default=1000, help="searches a second")
    parser.add_argument("--seconds", type=float, default=20, help="the length of a quiet phase")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run_benchmark(stack, arguments, Path(directory))


if __name__ == "__main__":
    main()
