"""Time appends, the searches that read data files, and searches on a table with no indexer.

    pip install ./python
    python benchmarks/ingest.py --binary target/release/vlake append read tail

Each line has the median time that the Python client saw, and the mean time inside the server. One
request runs at a time. Every exact result is checked against NumPy.
"""

import argparse
import re
import statistics
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import orjson
import pyarrow as pa
import pyarrow.parquet as pq

import vlake
from local_nodes import start_node

Matrix = npt.NDArray[np.float32]

FILE_ROW_COUNT = 1000
MIN_REPEAT_COUNT = 3
CASE_SECONDS = 1.0


@dataclass
class Node:
    url: str
    store: Path
    process_id: int
    connection: vlake.Connection

    def get_busy_seconds(self) -> float:
        """Return the total duration of the calls on tables."""
        metrics = urllib.request.urlopen(f"{self.url}/metrics").read().decode()
        pattern = r'^vlake_http_request_seconds_sum\{.*route="POST /v1/tables/.*\} (\S+)$'
        return sum(map(float, re.findall(pattern, metrics, re.MULTILINE)))

    def get_peak_memory_bytes(self) -> int:
        status = Path(f"/proc/{self.process_id}/status").read_text()
        return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * 1024

    def time_call(self, name: str, call: Callable[[], object], max_count: int = 2000) -> None:
        call()
        busy_seconds = self.get_busy_seconds()
        durations: list[float] = []
        while len(durations) < MIN_REPEAT_COUNT or (
            sum(durations) < CASE_SECONDS and len(durations) < max_count
        ):
            start_time = time.perf_counter()
            call()
            durations.append(time.perf_counter() - start_time)
        server_ms = (self.get_busy_seconds() - busy_seconds) / len(durations) * 1000
        print(
            f"{name}: {statistics.median(durations) * 1000:.2f} ms, server {server_ms:.2f}",
            flush=True,
        )

    def post_body(self, path: str, content_type: str, body: bytes) -> None:
        headers = {"Content-Type": content_type}
        urllib.request.urlopen(urllib.request.Request(self.url + path, body, headers)).read()


@contextmanager
def run_node(arguments: argparse.Namespace, *flags: str) -> Iterator[Node]:
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as store,
        start_node(arguments.binary, store, arguments.threads, *flags) as process,
    ):
        connection = vlake.connect(process.url, timeout=600)
        yield Node(process.url, Path(store), process.process_id, connection)


def generate_vectors(row_count: int, dimension: int, seed: int) -> Matrix:
    """Return unit vectors near a 24-dimensional subspace, which is the same for every seed."""
    basis = np.random.default_rng(0).standard_normal((24, dimension), dtype=np.float32)
    rng = np.random.default_rng(seed)
    vectors = rng.standard_normal((row_count, 24), dtype=np.float32) @ basis
    vectors += rng.random((row_count, dimension), dtype=np.float32) * 4 - 2
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))


def create_rows(vectors: npt.NDArray[Any], first_id: int = 0, id_type: str = "int64") -> Any:
    ids = pa.array(np.arange(first_id, first_id + len(vectors)))
    lists = pa.FixedSizeListArray.from_arrays(pa.array(vectors.reshape(-1)), vectors.shape[1])
    titles = [f"the title of row {row}" for row in ids.to_pylist()]
    return pa.table(
        {"id": titles if id_type == "string" else ids, "vector": lists, "title": titles}
    )


def encode_parquet(rows: Any) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink)
    return bytes(sink.getvalue())


def time_appends(arguments: argparse.Namespace) -> None:
    for row_count, dimension in [(1000, 64), (1000, 768), (80_000, 768)]:
        with run_node(arguments, "--roles", "ingest") as node:
            vectors = generate_vectors(row_count, dimension, arguments.seed)
            table = node.connection.create_table("numbers", dimension)
            string_table = node.connection.create_table("strings", dimension, id_type="string")
            rows = create_rows(vectors)
            post_body = partial(node.post_body, "/v1/tables/numbers/append")
            calls: dict[str, Callable[[], object]] = {
                "float32": partial(table.append, rows),
                "float16": partial(table.append, create_rows(vectors.astype(np.float16))),
                "string upsert": partial(string_table.upsert, create_rows(vectors, 0, "string")),
                "Parquet": partial(
                    post_body, "application/vnd.apache.parquet", encode_parquet(rows)
                ),
            }
            if row_count == FILE_ROW_COUNT:
                records = [{"id": row, "vector": vector} for row, vector in enumerate(vectors)]
                body = orjson.dumps({"rows": records}, option=orjson.OPT_SERIALIZE_NUMPY)
                calls["JSON"] = partial(post_body, "application/json", body)
            for name, call in calls.items():
                node.time_call(f"append {row_count}x{dimension} {name}", call, max_count=100)


def time_searches(
    node: Node, name: str, table: vlake.Table, queries: Matrix, **options: Any
) -> None:
    rng = np.random.default_rng(1)
    node.time_call(name, lambda: table.search(queries[rng.integers(len(queries))], **options))


def check_exact_result(result: Any, similarities: Matrix) -> None:
    expected = 1 - np.sort(similarities)[::-1][:10]
    assert np.allclose(result["distance"].to_numpy(), expected, rtol=0, atol=1e-5)


def time_reads(arguments: argparse.Namespace) -> None:
    """Compare 1,000-row appends with one file that pyarrow wrote with its defaults."""
    row_count, dimension = 200_000, 768
    vectors = generate_vectors(row_count, dimension, arguments.seed)
    queries = generate_vectors(1000, dimension, arguments.seed + 1)
    with run_node(arguments) as node:
        for source in ["appended", "strings", "pyarrow"]:
            id_type: Any = "string" if source == "strings" else "int64"
            table = node.connection.create_table(source, dimension, id_type=id_type)
            rows = create_rows(vectors, 0, id_type)
            if source == "pyarrow":
                pq.write_table(rows, node.store / "rows.parquet")
                start_time = time.perf_counter()
                table.add_files(["rows.parquet"])
                print(f"{source} register: {(time.perf_counter() - start_time) * 1000:.0f} ms")
            else:
                for start in range(0, row_count, FILE_ROW_COUNT):
                    table.append(rows[start : start + FILE_ROW_COUNT])
            table.request_rebuild()
            while (status := table.get_status()).rebuild or status.uncovered_file_count:
                time.sleep(0.1)
            table.search(queries)
            check_exact_result(table.search(queries[0], exact=True), vectors @ queries[0])
            time_searches(node, f"{source} search", table, queries)
            if source == "strings":
                continue
            node.time_call(f"{source} 1000 searches", partial(table.search, queries))
            time_searches(node, f"{source} rescore", table, queries, rescore=True)
            time_searches(node, f"{source} columns", table, queries, columns=["title"])
            time_searches(node, f"{source} exact", table, queries, exact=True)
            node.time_call(f"{source} 100 exact", partial(table.search, queries[:100], exact=True))


def time_tail(arguments: argparse.Namespace) -> None:
    """Search after --tail-seconds of one commit a second, with no index node."""
    for dimension, memory_limit in [(64, "4GiB"), (768, "32GiB"), (768, "8GiB")]:
        with run_node(arguments, "--roles", "query,ingest", "--memory-limit", memory_limit) as node:
            table = node.connection.create_table("tail", dimension)
            queries = generate_vectors(100, dimension, arguments.seed)
            similarities = []
            for index in range(arguments.tail_seconds):
                vectors = generate_vectors(FILE_ROW_COUNT, dimension, arguments.seed + 1 + index)
                ids = np.arange(FILE_ROW_COUNT) + index * FILE_ROW_COUNT
                table.append({"id": ids, "vector": vectors})
                similarities.append(vectors @ queries[0])
            check_exact_result(table.search(queries[0]), np.concatenate(similarities))
            time_searches(node, f"tail {dimension}-d in {memory_limit}", table, queries)
            print(f"  peak RSS {node.get_peak_memory_bytes() / 2**30:.1f} GiB")


def main() -> None:
    suites = {"append": time_appends, "read": time_reads, "tail": time_tail}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("suites", nargs="+", choices=suites)
    parser.add_argument("--binary", default="vlake")
    parser.add_argument("--directory", help="where the stores are created; `tail` needs 14 GB")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--tail-seconds", type=int, default=3600)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for name in arguments.suites:
        suites[name](arguments)


if __name__ == "__main__":
    main()
