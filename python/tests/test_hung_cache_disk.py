"""A node whose cache disk does not answer reads. See journal/hung-cache-reads.md."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import numpy as np
import pytest
from conftest import run_node, wait_until

import vlake

VECTORS = np.random.default_rng(0).random((20_000, 64), np.float32)
READ_DELAY_MS = 65_000
# A call that waits for one read of the cache disk exceeds it.
TIMEOUT_SECONDS = 45
SEARCH_COUNT = 8


def send_request(url: str, method: str, body: dict[str, Any]) -> None:
    headers = {"Content-Type": "application/json"}
    request = Request(url, json.dumps(body).encode(), headers, method=method)
    urlopen(request, timeout=TIMEOUT_SECONDS).close()


def is_degraded(url: str) -> bool:
    with urlopen(f"{url}/metrics") as response:
        return b"\nvlake_node_degraded 1" in response.read()


@pytest.fixture(scope="module")
def indexed_store(tmp_path_factory: pytest.TempPathFactory) -> Path:
    store = tmp_path_factory.mktemp("indexed")
    with run_node(store, "--standalone") as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("items", VECTORS.shape[1], metric="l2")
        table.append({"id": np.arange(len(VECTORS)), "vector": VECTORS})
        table.request_rebuild(wait=True)
        connection.create_table("other", 2)
    return store


# The first limit holds no scan section, and the second one holds all of them.
@pytest.mark.parametrize("cache_limit", ["64KiB", "1MiB"])
def test_hung_reads_block_no_call(indexed_store: Path, tmp_path: Path, cache_limit: str) -> None:
    flags = ["--standalone", "--roles", "query,ingest", "--allow-fault-injection"]
    flags += ["--index-cache-limit", cache_limit, "--cache-dir", str(tmp_path)]
    with run_node(indexed_store, *flags) as (_, url), ThreadPoolExecutor(SEARCH_COUNT) as pool:
        connection = vlake.connect(url, timeout=TIMEOUT_SECONDS, retry_timeout=TIMEOUT_SECONDS)
        table = connection.open_table("items")

        def find_nearest_id(index: int) -> int:
            return table.search(VECTORS[index], k=100)["id"][0].as_py()

        for index in range(SEARCH_COUNT):
            assert find_nearest_id(index) == index
        send_request(f"{url}/v1/node/faults", "PUT", {"disk_read_delay_ms": READ_DELAY_MS})
        results = pool.map(find_nearest_id, range(SEARCH_COUNT), timeout=TIMEOUT_SECONDS)
        wait_until(lambda: is_degraded(url), TIMEOUT_SECONDS)
        connection.open_table("other").append({"id": [1], "vector": [[1.0, 0.0]]})
        assert list(results) == list(range(SEARCH_COUNT))
        assert is_degraded(url)
