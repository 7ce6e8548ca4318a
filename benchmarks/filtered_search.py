#!/usr/bin/env python3
"""Measure filtered searches on a live table of vlake or of Lance, the engine of LanceDB.

    pip install ./python -r benchmarks/requirements.txt
    benchmarks/filtered_search.py DATA vlake lance --binary target/release/vlake

DATA has base.npy and queries.npy of unit vectors. While the clients search, the table gets a
1,000-row append and a 10-row delete every second, and its index is maintained. Each line of output
is one case of one run. `cpu_us` is the CPU time of a search: that of vlake's serving process, with
HTTP and the commits, or that of the processes that call Lance. Index maintenance is left out of
both. The clients are closed-loop. The recall is measured after the writes have ended.

Lance has IVF_SQ and a scalar index on each attribute. For each case it gets the fastest setting
that reaches a recall of 0.95, and it returns row addresses without reading the ids.
"""

import argparse
import json
import multiprocessing
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Protocol

import numpy as np

import vlake
from filter_cases import ATTRIBUTES, CHUNK_ROW_COUNT, Dataset, Query
from local_nodes import start_node
from peers import K

APPEND_ROW_COUNT = 1000
TARGET_RECALL = 0.95
LANCE_OPTIMIZE_SECONDS = 10
Setting = dict[str, Any]


class Client(Protocol):
    def search(self, query: Query, columns: list[str], setting: Setting) -> Any: ...
    def append(self, rows: Any) -> None: ...
    def delete(self, ids: list[int]) -> None: ...


class VlakeClient:
    def __init__(self, url: str) -> None:
        self.table = vlake.connect(url, timeout=600).open_table("rows")

    def search(self, query: Query, columns: list[str], setting: Setting) -> Any:
        columns = [name for name in columns if name != "id"]
        return self.table.search(query.vector, K, filter=query.format_filter(), columns=columns)

    def append(self, rows: Any) -> None:
        self.table.append(rows)

    def delete(self, ids: list[int]) -> None:
        self.table.delete(ids)


class LanceClient:
    def __init__(self, directory: str) -> None:
        import lance

        self.write_dataset, self.table = lance.write_dataset, lance.dataset(directory)

    def search(self, query: Query, columns: list[str], setting: Setting) -> Any:
        self.table.checkout_latest()
        return self.table.to_table(
            columns=[*(columns or ["_rowid"]), "_distance"],
            nearest={"column": "vector", "q": query.vector, "k": K, "metric": "cosine"} | setting,
            filter=query.format_filter(),
            prefilter=True,
        )

    def append(self, rows: Any) -> None:
        self.table = self.write_dataset(rows, self.table, mode="append")

    def delete(self, ids: list[int]) -> None:
        self.table.checkout_latest()
        self.table.delete(f"id IN ({', '.join(map(str, ids))})")


clients: dict[str, Client] = {}


def get_client(location: str) -> Client:
    """A worker process keeps its client, and so Lance's caches, for all cases."""
    if location not in clients:
        clients[location] = (VlakeClient if location.startswith("http") else LanceClient)(location)
    return clients[location]


def send_searches(
    location: str, queries: list[Query], columns: list[str], setting: Setting, seconds: float
) -> tuple[list[float], float]:
    """Return the latencies, and this process's CPU time."""
    client, latencies = get_client(location), list[float]()
    end_time, start_cpu_seconds = time.monotonic() + seconds, time.process_time()
    for query in queries:
        start_time = time.monotonic()
        if start_time > end_time:
            break
        client.search(query, columns, setting)
        latencies.append(time.monotonic() - start_time)
    return latencies, time.process_time() - start_cpu_seconds


def optimize_lance(directory: str) -> None:
    import lance

    while True:
        time.sleep(LANCE_OPTIMIZE_SECONDS)
        lance.dataset(directory).optimize.optimize_indices()


class Run:
    """One table of one system."""

    def __init__(self, system: str, dataset: Dataset, options: argparse.Namespace) -> None:
        self.system, self.dataset, self.options = system, dataset, options
        self.row_count: int = options.rows
        self.is_live = np.arange(len(dataset.base)) < self.row_count
        self.stack = ExitStack()
        directory = self.stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
        starts = range(0, self.row_count, CHUNK_ROW_COUNT)
        parts = (
            dataset.create_rows(it, min(it + CHUNK_ROW_COUNT, self.row_count)) for it in starts
        )
        self.location = (self.load_vlake if system == "vlake" else self.load_lance)(
            directory, parts
        )
        self.client = get_client(self.location)

    def load_vlake(self, store: str, parts: Iterator[Any]) -> str:
        binary, thread_count = self.options.binary, self.options.threads
        flags = ["--allow-fault-injection", "--memory-limit", self.options.memory_limit, "--roles"]
        self.stack.enter_context(start_node(binary, store, thread_count, *flags, "index"))
        self.node = self.stack.enter_context(
            start_node(binary, store, thread_count, *flags, "query,ingest")
        )
        connection = vlake.connect(self.node.url, timeout=600)
        table = connection.create_table("rows", self.dataset.base.shape[1], attributes=ATTRIBUTES)
        for part in parts:
            table.append(part, defer=True)
        table.flush()
        table.request_rebuild(wait=True)
        if self.options.s3_latency:
            url, body = f"{self.node.url}/v1/node/latency", b'{"profile": "s3"}'
            urllib.request.urlopen(urllib.request.Request(url, body, method="PUT")).close()
        return self.node.url

    def load_lance(self, directory: str, parts: Iterator[Any]) -> str:
        import lance

        schema = self.dataset.create_rows(0, 1).schema
        batches = (batch for part in parts for batch in part.to_batches())
        table = lance.write_dataset(batches, directory, schema)
        for column, kind in [("id", "BTREE"), ("bucket", "BTREE")] + [
            (column, "BITMAP") for column in ["tenant", "topic"]
        ]:
            table.create_scalar_index(column, kind)
        self.partition_count = round(self.row_count**0.5)
        table.create_index("vector", "IVF_SQ", metric="cosine", num_partitions=self.partition_count)
        return directory

    def measure_recall(self, queries: list[Query], truths: Any, setting: Setting) -> float:
        results = [self.client.search(it, ["id"], setting)["id"].to_pylist() for it in queries]
        assert all(self.is_live[ids].all() for ids in results), "a deleted row was returned"
        return self.dataset.measure_recall(queries, truths, results)

    def tune_lance(self, case: str) -> Setting:
        """Compare the fewest probes that reach the target with a scan of all matches."""
        queries = self.dataset.draw_queries(case, self.options.recall_queries, seed=1)
        truths = self.dataset.find_truths(queries, self.is_live)
        settings: list[Setting] = [{"use_index": False}]
        probe_count = 1
        while probe_count < 2 * self.partition_count and len(settings) == 1:
            # With a maximum, Lance probes further partitions only while it lacks results.
            setting = {"minimum_nprobes": min(probe_count, self.partition_count)}
            setting["maximum_nprobes"] = self.partition_count
            if self.measure_recall(queries, truths, setting) >= TARGET_RECALL:
                settings.append(setting)
            probe_count = max(probe_count + 1, round(probe_count * 1.7))

        def measure_cpu_seconds(setting: Setting) -> float:
            latencies, cpu_seconds = send_searches(self.location, queries, [], setting, 2)
            return cpu_seconds / len(latencies)

        return min(settings, key=measure_cpu_seconds)

    def write_every_second(self, stopped: threading.Event) -> None:
        generator, client = np.random.default_rng(2), type(self.client)(self.location)  # type: ignore[call-arg]
        while not stopped.wait(1 - time.monotonic() % 1):
            end = self.row_count + APPEND_ROW_COUNT
            if end <= len(self.is_live):
                client.append(self.dataset.create_rows(self.row_count, end))
                self.is_live[self.row_count : end], self.row_count = True, end
            ids = generator.integers(self.row_count, size=10)
            client.delete(ids.tolist())
            self.is_live[ids] = False

    @contextmanager
    def keep_table_live(self) -> Iterator[None]:
        stopped, context = threading.Event(), multiprocessing.get_context("spawn")
        writer = threading.Thread(target=self.write_every_second, args=[stopped])
        optimizer = context.Process(target=optimize_lance, args=[self.location], daemon=True)
        writer.start()
        if self.system == "lance":
            optimizer.start()
        try:
            yield
            assert writer.is_alive() and (self.system != "lance" or optimizer.is_alive())
        finally:
            stopped.set()
            writer.join()
            if optimizer.is_alive():
                optimizer.kill()

    def time_case(
        self, pool: ProcessPoolExecutor, case: str, setting: Setting, seed: int
    ) -> Setting:
        options, columns = self.options, ["title"] if case == "titles" else []
        count = round(options.seconds * 5000)
        loads = [self.dataset.draw_queries(case, count, seed + it) for it in range(options.clients)]
        get_server_seconds = self.node.get_cpu_seconds if self.system == "vlake" else float
        start_seconds = get_server_seconds()
        jobs = [
            pool.submit(send_searches, self.location, queries, columns, setting, options.seconds)
            for queries in loads
        ]
        latencies, client_seconds = zip(*(job.result() for job in jobs), strict=True)
        cpu_seconds = get_server_seconds() - start_seconds or sum(client_seconds)
        milliseconds = np.concatenate(latencies) * 1000
        return {
            "cpu_us": round(cpu_seconds / len(milliseconds) * 1e6),
            "qps": round(sum(len(it) / sum(it) for it in latencies)),
            "p50_ms": round(np.percentile(milliseconds, 50), 2),
            "p99_ms": round(np.percentile(milliseconds, 99), 2),
        }

    def measure_cases(self) -> None:
        options = self.options
        cases = options.cases or self.dataset.list_cases()
        settings = {case: self.tune_lance(case) if self.system == "lance" else {} for case in cases}
        timings: dict[str, list[Setting]] = {case: [] for case in cases}
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(options.clients, context) as pool:
            for case in cases:
                self.time_case(pool, case, settings[case], seed=100)
            with self.keep_table_live():
                for index, case in enumerate(cases * options.repeats):
                    timings[case].append(
                        self.time_case(pool, case, settings[case], 1000 * (index + 1))
                    )
        for case in cases:
            queries = self.dataset.draw_queries(case, options.recall_queries, seed=3)
            truths = self.dataset.find_truths(queries, self.is_live)
            recall = round(self.measure_recall(queries, truths, settings[case]), 3)
            figures = {name: [it[name] for it in timings[case]] for name in timings[case][0]}
            line = {"system": self.system, "case": case, "recall": recall} | figures
            print(json.dumps(line | settings[case]), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("systems", nargs="+", choices=["vlake", "lance"])
    parser.add_argument("--binary", default="vlake")
    parser.add_argument("--directory", help="for the tables")
    parser.add_argument("--rows", type=int, required=True, help="the other rows are appended live")
    parser.add_argument("--cases", nargs="+", help="such as 'random 1%%'; by default all")
    parser.add_argument("--seconds", type=float, default=3, help="of each case in each repeat")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--threads", type=int, default=2, help="of each vlake node")
    parser.add_argument("--memory-limit", default="8GiB", help="of each vlake node")
    parser.add_argument("--recall-queries", type=int, default=100)
    parser.add_argument("--s3-latency", action="store_true", help="for vlake's serving node")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    dataset = Dataset(options.data, options.seed)
    for system in options.systems:
        run = Run(system, dataset, options)
        with run.stack:
            run.measure_cases()


if __name__ == "__main__":
    main()
