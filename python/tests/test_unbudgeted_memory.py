"""Workloads whose state must not take a node above its `--memory-limit`.

Each test names its file under journal/bugs/memory/. It ends as soon as the limit is exceeded, and
its whole workload needs at least 1.5 times that limit.
"""

import contextlib
import json
import os
import select
import signal
import string
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import fetch_json, run_node, wait_until
from test_memory_limit import read_peak_mib

import vlake

LIMIT_MIB = 128
SMALL_NODE_ARGUMENTS = ["--memory-limit", f"{LIMIT_MIB}MiB"]
LARGE_NODE_ARGUMENTS = ["--memory-limit", "8GiB", "--roles", "ingest"]
LARGE_ROW_COUNT = 32_000_000
TIMEOUT_SECONDS = 600


class MemoryLimitError(Exception):
    pass


exceeds_memory_limit = pytest.mark.xfail(strict=True, raises=MemoryLimitError, reason="an open bug")


def check_peak(node, limit_mib=LIMIT_MIB):
    peak_mib = read_peak_mib(node.pid)
    if peak_mib > limit_mib:
        raise MemoryLimitError(f"the peak is {peak_mib} MiB, and the limit {limit_mib} MiB")


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def connect_to_node(url):
    return vlake.connect(url, timeout=TIMEOUT_SECONDS, retry_timeout=TIMEOUT_SECONDS)


def start_request(url, call, request, accept="application/json"):
    """Return the connection, whose response is unread."""
    connection = HTTPConnection(urlsplit(url).netloc, timeout=TIMEOUT_SECONDS)
    headers = {"Content-Type": "application/json", "Accept": accept}
    body = json.dumps(request, separators=(",", ":"))
    connection.request("POST", f"/v1/tables/media/{call}", body, headers)
    return connection


def create_vectors(values):
    return pa.FixedSizeListArray.from_arrays(values.ravel(), values.shape[1])


@contextlib.contextmanager
def create_tenant_table(store: Path, row_count: int) -> Iterator[vlake.Table]:
    """Every tenth row is deleted, so the bitmap of those has a bit for each row."""
    (store / "input").mkdir()
    rows = {
        "id": np.arange(row_count),
        "vector": create_vectors(np.ones((row_count, 1), np.float32)),
        "tenant": np.tile(np.arange(10, dtype=np.int32), row_count // 10),
    }
    pq.write_table(
        pa.table(rows),
        store / "input/rows.parquet",
        use_dictionary=["tenant"],
        column_encoding={"id": "DELTA_BINARY_PACKED"},
    )
    with run_node(store, *LARGE_NODE_ARGUMENTS) as (_, url):
        table = connect_to_node(url).create_table("media", 1, metric="l2", attributes=["tenant"])
        table.add_files(["input/rows.parquet"])
        table.delete(filter="tenant = 0")
        yield table


@pytest.fixture(scope="module")
def large_store(tmp_path_factory):
    store = tmp_path_factory.mktemp("large")
    with create_tenant_table(store, LARGE_ROW_COUNT) as table:
        yield store, table


@contextlib.contextmanager
def start_counts(store: Path) -> Iterator[tuple["subprocess.Popen[str]", list[HTTPConnection]]]:
    """Start a small node, which finds 100 counts of a tenth of the rows at once."""
    with (
        run_node(store, *SMALL_NODE_ARGUMENTS, "--roles", "ingest") as (node, url),
        contextlib.ExitStack() as stack,
    ):
        connect_to_node(url).open_table("media")
        node.send_signal(signal.SIGSTOP)
        connections = [start_request(url, "count", {"filter": "tenant = 2"}) for _ in range(100)]
        for connection in connections:
            stack.callback(connection.close)
        node.send_signal(signal.SIGCONT)
        yield node, connections


def check_counts(connections: list[HTTPConnection], expected_count: int) -> None:
    """Each response is the expected count or a refusal, and at least one is the count."""
    responses = [connection.getresponse() for connection in connections]
    assert {response.status for response in responses} <= {200, 429}
    assert {json.load(it)["row_count"] for it in responses if it.status == 200} == {expected_count}


def test_deletes_by_filter_keep_other_nodes_within_the_memory_limit(large_store):
    """See snapshots-copy-deleted-positions.md."""
    store, table = large_store
    with run_node(store, *SMALL_NODE_ARGUMENTS, "--roles", "ingest") as (node, url):
        for index in range(64):
            table.delete(filter=f"id = {10 * index + 1}")
            connect_to_node(url).open_table("media")
            check_peak(node)


def test_concurrent_counts_stay_within_the_memory_limit(large_store):
    """See concurrent-counts-exceed-memory-limit.md."""
    with start_counts(large_store[0]) as (node, connections):
        sockets = [connection.sock for connection in connections]

        # All counts together take minutes, and each holds the same memory from its first piece on.
        def have_counts_run():
            check_peak(node)
            answered_count = len(select.select(sockets, [], [], 0)[0])
            return answered_count == len(sockets) or read_cpu_seconds(node.pid) > 15

        wait_until(have_counts_run, TIMEOUT_SECONDS)
        running = [it for it in connections if not select.select([it.sock], [], [], 0)[0]]
        for connection in running[1:]:
            connection.close()
        check_counts([it for it in connections if it not in running[1:]], LARGE_ROW_COUNT // 10)
        check_peak(node)


def test_concurrent_counts_end_within_the_memory_limit(tmp_path: Path) -> None:
    """See concurrent-counts-exceed-memory-limit.md."""
    row_count = 2_000_000
    with create_tenant_table(tmp_path, row_count), start_counts(tmp_path) as (node, connections):
        check_counts(connections, row_count // 10)
        check_peak(node)


def test_idle_tables_stay_within_the_memory_limit(tmp_path):
    """See idle-tables-exceed-memory-limit.md."""
    with run_node(tmp_path, *SMALL_NODE_ARGUMENTS) as (node, url), ThreadPoolExecutor(8) as pool:
        connection = connect_to_node(url)
        with pytest.raises(vlake.TooLargeError, match="--memory-limit"):  # noqa: PT012
            for start in range(0, 7000, 100):
                names = [f"table{index}" for index in range(start, start + 100)]
                list(pool.map(lambda name: connection.create_table(name, 2), names))
                check_peak(node)
        assert len(connection.list_tables()) > 550
        check_peak(node)
    with run_node(tmp_path, *SMALL_NODE_ARGUMENTS) as (node, url):
        assert len(connect_to_node(url).list_tables()) > 550
        check_peak(node)


def test_7000_idle_tables_stay_within_their_budget(tmp_path: Path) -> None:
    """See idle-tables-exceed-memory-limit.md. Each table may add 32 KiB to the smallest node."""
    names = sorted(f"table{index}" for index in range(7000))
    arguments, max_peak_mib = ["--memory-limit", "1GiB"], LIMIT_MIB + len(names) * 32 // 1024
    with run_node(tmp_path, *arguments) as (node, url), ThreadPoolExecutor(8) as pool:
        connection = connect_to_node(url)
        list(pool.map(lambda name: connection.create_table(name, 2), names))
        check_peak(node, max_peak_mib)
    with run_node(tmp_path, *arguments) as (node, url):
        assert connect_to_node(url).list_tables() == names
        check_peak(node, max_peak_mib)


def test_update_of_many_values_stays_within_the_memory_limit(tmp_path):
    """See large-update-exceeds-memory-limit.md."""
    limit_mib = 256
    names = string.ascii_lowercase + string.digits + "!#$%&()+,-:;<=>?@"
    with run_node(tmp_path, "--memory-limit", f"{limit_mib}MiB", "--roles", "ingest") as (
        node,
        url,
    ):
        connect_to_node(url).create_table("media", 2).append({"id": [0], "vector": [[1.0, 0.0]]})
        for column_count in [42, 48]:
            # Neighboring rows have different columns.
            values = [dict.fromkeys(names[start:column_count], 0) for start in range(2)]
            rows = [{"id": index, **values[index % 2]} for index in range(100_000)]
            with contextlib.closing(start_request(url, "update", {"rows": rows})) as connection:
                connection.getresponse()
            check_peak(node, limit_mib)


@pytest.mark.parametrize("limit_mib", [pytest.param(LIMIT_MIB, marks=exceeds_memory_limit), 320])
def test_build_of_4096_dimensions_stays_within_the_memory_limit(tmp_path, limit_mib):
    """See wide-build-exceeds-memory-limit.md."""
    vectors = np.random.default_rng(1).standard_normal((12_000, 4096), np.float32)
    (tmp_path / "input").mkdir()
    rows = pa.table({"id": range(len(vectors)), "vector": create_vectors(vectors)})
    pq.write_table(
        rows, tmp_path / "input/rows.parquet", 250, use_dictionary=False, compression="none"
    )
    with run_node(tmp_path, *LARGE_NODE_ARGUMENTS) as (_, url):
        names = [f"media{index}" for index in range(3)]
        for name in names:
            table = connect_to_node(url).create_table(name, 4096)
            table.add_files(["input/rows.parquet"])
            table.request_rebuild()
        arguments = ["--memory-limit", f"{limit_mib}MiB", "--roles", "index"]
        with run_node(tmp_path, *arguments) as (node, _):

            def are_tables_indexed():
                check_peak(node, limit_mib)
                return all(fetch_json(f"{url}/v1/tables/{it}")["generation"] for it in names)

            wait_until(are_tables_indexed, TIMEOUT_SECONDS)
            check_peak(node, limit_mib)


def test_slow_arrow_scans_leave_the_memory_for_a_get(tmp_path):
    """See slow-arrow-scans-refuse-other-reads.md."""
    with run_node(tmp_path, "--memory-limit", "2GiB", "--roles", "query,ingest") as (_, url):
        table = connect_to_node(url).create_table("media", 768)
        table.append({"id": range(20_000), "vector": np.ones((20_000, 768), np.float32)})
        request, accept = {"include_vectors": True}, "application/vnd.apache.arrow.stream"
        with contextlib.ExitStack() as stack:
            scans = []

            def start_scan():
                connection = start_request(url, "scan", request, accept)
                response = stack.enter_context(contextlib.closing(connection)).getresponse()
                if response.status == 200:
                    scans.append(response)
                return len(scans) == 2

            wait_until(start_scan)
            for _ in range(10):
                with contextlib.closing(start_request(url, "get", {"ids": [*range(1000)]})) as get:
                    response = get.getresponse()
                    assert response.status == 200, response.read()
                for scan in scans:
                    scan.read(1 << 20)
                time.sleep(0.25)
