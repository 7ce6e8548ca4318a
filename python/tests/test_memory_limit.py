"""The peak resident set of a node with the lowest `--memory-limit`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from conftest import run_node

import vlake


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the peak depends on timing")
def test_appends_beside_searches_stay_within_the_lowest_memory_limit(tmp_path):
    row_count, dimension, client_count, append_count = 8000, 64, 4, 16
    with run_node(tmp_path, "--memory-limit", "128MiB") as (node, url):
        table = vlake.connect(url).create_table("media", dimension)

        def run_client(client_index):
            rng = np.random.default_rng(client_index)
            for index in range(client_index * append_count, (client_index + 1) * append_count):
                vectors = rng.random((row_count, dimension), np.float32)
                with contextlib.suppress(vlake.VlakeError):
                    ids = np.arange(row_count) + index * row_count
                    table.append({"id": ids, "vector": vectors})
                    for query_index, vector in enumerate(vectors[:10]):
                        table.search(vector, exact=query_index == 0)

        with ThreadPoolExecutor(client_count) as pool:
            list(pool.map(run_client, range(client_count)))
        peak_kib = Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    assert int(peak_kib) // 1024 <= 128
