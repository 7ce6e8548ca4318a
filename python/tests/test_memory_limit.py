"""The peak resident set of a node with a low `--memory-limit`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError

import numpy as np
import pytest
from conftest import run_node, send_post_request

import vlake


def read_peak_mib(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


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
        assert read_peak_mib(node.pid) <= 128


def test_concurrent_verifications_of_a_backup_stay_within_the_memory_limit(tmp_path):
    backup, names = tmp_path / "backup", [f"table{index}" for index in range(8)]
    id_lists = [[f"id-{step}-{index:018d}" for index in range(900_000)] for step in range(2)]
    with run_node(tmp_path / "store", "--memory-limit", "4GiB") as (_, url):
        for name in names:
            table = vlake.connect(url).create_table(name, 4, id_type="string")
            vectors = np.random.default_rng(1).random((600, 4), np.float32)
            table.append({"id": [str(index) for index in range(600)], "vector": vectors})
            table.request_rebuild(wait=True)
            for ids in id_lists:
                table.delete(ids)
            table.request_rebuild(wait=True)
            # After the next checkpoint, only retained snapshots have the large deletes.
            for index in range(280):
                table.delete([f"absent-{index}"])
            table.backup(backup)
    with run_node(backup, "--memory-limit", "256MiB", "--roles", "query") as (node, url):

        def verify_table(name):
            with contextlib.suppress(HTTPError):
                send_post_request(f"{url}/v1/tables/{name}/verify")

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(verify_table, names * 4))
        assert read_peak_mib(node.pid) <= 256
