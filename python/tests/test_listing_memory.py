"""Listings and creations of tables respect `--memory-limit`.

Each test names its file under journal/bugs/memory/.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import fetch_json, run_node
from test_unbudgeted_memory import (
    LARGE_NODE_ARGUMENTS,
    SMALL_NODE_ARGUMENTS,
    TIMEOUT_SECONDS,
    check_peak,
    connect_to_node,
    create_vectors,
)

import vlake

CLIENT_COUNT = 64


def send_concurrent_requests(node: "subprocess.Popen[str]", url: str, path: str) -> None:
    def get_status(_: int) -> int:
        connection = HTTPConnection(urlsplit(url).netloc, timeout=TIMEOUT_SECONDS)
        connection.request("GET", path)
        with connection.getresponse() as response:
            while response.read(1 << 20):
                pass
        connection.close()
        return response.status

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        statuses = set(pool.map(get_status, range(CLIENT_COUNT)))
    check_peak(node)
    assert {200} <= statuses <= {200, 429}


def write_rows(path: Path, start: int, row_count: int) -> None:
    ids = np.arange(start, start + row_count)
    vectors = create_vectors(np.ones((row_count, 1), np.float32))
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({"id": ids, "vector": vectors, "day": ids % 10}), path)


def test_concurrent_file_listings_stay_within_the_memory_limit(tmp_path: Path) -> None:
    """See concurrent-listings-exceed-memory-limit.md."""
    row_count = 1_000_000
    for index in range(4):
        write_rows(tmp_path / f"input/{index}.parquet", index * row_count, row_count)
    with run_node(tmp_path, *LARGE_NODE_ARGUMENTS) as (_, url):
        table = connect_to_node(url).create_table("media", 1, metric="l2", attributes=["day"])
        table.add_files(["input"])
        table.delete(filter="day < 9")
    with run_node(tmp_path, *SMALL_NODE_ARGUMENTS, "--roles", "ingest") as (node, url):
        first_file = fetch_json(f"{url}/v1/tables/media/files")["files"][0]
        assert first_file["deleted_rows"] == [row for row in range(row_count) if row % 10 < 9]
        send_concurrent_requests(node, url, "/v1/tables/media/files")


def test_concurrent_store_listings_stay_within_the_memory_limit(tmp_path: Path) -> None:
    """See concurrent-listings-exceed-memory-limit.md."""
    file_count, first_path = 10_000, tmp_path / "input/first.parquet"
    write_rows(first_path, 0, 1)
    for index in range(1, file_count):
        os.link(first_path, first_path.with_name(f"{index:0150}.parquet"))
    path = "/v1/store/files?prefix=input&table=media"
    with run_node(tmp_path, *SMALL_NODE_ARGUMENTS, "--roles", "ingest") as (node, url):
        connect_to_node(url).create_table("media", 1)
        assert len(fetch_json(url + path)["files"]) == file_count
        send_concurrent_requests(node, url, path)


@pytest.fixture(scope="module")
def full_store(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Has more tables than a small node allows."""
    store = tmp_path_factory.mktemp("full")
    with run_node(store, *LARGE_NODE_ARGUMENTS) as (node, url), ThreadPoolExecutor(8) as pool:
        connection = connect_to_node(url)
        list(pool.map(lambda index: connection.create_table(f"table{index}", 2), range(700)))
        node.terminate()
        node.wait()
    return store


def is_creation_refused(url: str, name: str) -> bool:
    with suppress(vlake.TooLargeError):
        connect_to_node(url).create_table(name, 2)
        return False
    return True


@pytest.mark.parametrize("flags", [[], ["--standalone"]])
def test_starting_node_applies_the_limit_on_tables(full_store: Path, flags: list[str]) -> None:
    """See starting-node-ignores-table-limit.md."""
    with run_node(full_store, *SMALL_NODE_ARGUMENTS, "--roles", "ingest", *flags) as (_, url):
        assert is_creation_refused(url, f"first{len(flags)}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open bug")
def test_standalone_node_applies_the_limit_of_the_cluster(full_store: Path) -> None:
    """See standalone-node-ignores-table-limit-of-cluster.md."""
    with (
        run_node(full_store, *SMALL_NODE_ARGUMENTS, "--roles", "ingest"),
        run_node(full_store, *LARGE_NODE_ARGUMENTS, "--standalone") as (_, url),
    ):
        assert is_creation_refused(url, "second")
