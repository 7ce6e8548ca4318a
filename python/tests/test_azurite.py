"""Azure Blob Storage as a store, a source and a backup's destination, on its emulator."""

import os
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import chain, groupby
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from conftest import run_node
from deltalake import write_deltalake

import vlake

ENDPOINT = os.environ.get("VLAKE_TEST_AZURE_ENDPOINT")
ACCOUNT, KEY = "testaccount", "dGVzdHNlY3JldA=="
VECTORS = np.random.default_rng(0).normal(size=(40_000, 64)).astype(np.float32)
ROWS = pa.table({"id": np.arange(len(VECTORS)), "vector": list(VECTORS)})

pytestmark = pytest.mark.skipif(ENDPOINT is None, reason="needs .ci/with-azurite")


@pytest.fixture
def prefix(monkeypatch: pytest.MonkeyPatch) -> str:
    for name, value in {"ENDPOINT": ENDPOINT, "ACCOUNT_NAME": ACCOUNT, "ACCOUNT_KEY": KEY}.items():
        monkeypatch.setenv(f"AZURE_STORAGE_{name}", value)
    return f"az://lake/{uuid.uuid4()}"


def test_table_is_indexed_backed_up_and_restored(prefix: str) -> None:
    with vlake.connect(f"{prefix}/store") as lake:
        table = lake.create_table("media", 64, retention_seconds=1)
        table.append(ROWS)
        table.delete([3])
        table.wait_until_indexed(timeout=120)
        assert table.backup(f"{prefix}/backup").copied_object_count > 0
        with pytest.raises(vlake.InvalidArgumentError, match="inside the node's store"):
            table.backup(f"{prefix}/store/backup")
    with vlake.connect(f"{prefix}/backup") as lake:
        table = lake.open_table("media")
        table.activate()
        table.delete([4])
        assert table.count_rows() == len(VECTORS) - 2
        assert table.search(VECTORS[5], k=1, rescore=True)["id"].to_pylist() == [5]


def test_delta_table_in_a_source_is_followed(prefix: str, tmp_path: Path) -> None:
    from pyarrow.fs import AzureFileSystem, copy_files

    write_deltalake(tmp_path / "items", ROWS[:100])
    authority = str(ENDPOINT).split("/")[2]
    file_system = AzureFileSystem(
        ACCOUNT,
        account_key=KEY,
        blob_storage_authority=authority,
        dfs_storage_authority=authority,
        blob_storage_scheme="http",
        dfs_storage_scheme="http",
    )
    directory = prefix.removeprefix("az://")
    (data_file,) = (tmp_path / "items").glob("*.parquet")
    copy_files(str(tmp_path / "items"), f"{directory}/items", destination_filesystem=file_system)
    copy_files(str(data_file), f"{directory}/plain/a.parquet", destination_filesystem=file_system)
    with run_node(tmp_path / "store", "--source", prefix) as (_, url), vlake.connect(url) as lake:
        followed, registered = lake.create_table("followed", 64), lake.create_table("other", 64)
        followed.sync(delta=f"{prefix}/items")
        assert (
            followed.search(VECTORS[5], k=1)["file"][0].as_py()
            == f"{prefix}/items/{data_file.name}"
        )
        with pytest.raises(vlake.InvalidArgumentError, match="Delta"):
            registered.add_files(f"{prefix}/items/{data_file.name}")
        assert registered.add_files(f"{prefix}/plain").row_count == 100


def test_wrong_key_is_reported_without_the_key(
    prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", "d3Jvbmc=")
    with pytest.raises(vlake.VlakeError, match="403") as error:
        vlake.connect(prefix)
    assert "d3Jvbmc" not in str(error.value)


def test_history_of_racing_nodes_is_linearizable_when_one_is_killed(prefix: str) -> None:
    """Standalone nodes forward no commits, so only the store orders their writes."""

    def write_rows(writer: int) -> list[tuple[int, int]]:
        """Return the snapshot and the id of each write. A second write of an id deletes it."""
        table, history = vlake.connect(urls, retry_timeout=120).open_table("media"), []
        for step in range(30):
            is_append = step % 3 < 2
            row_id = 100 * writer + step - (not is_append)
            row = {"id": row_id, "vector": VECTORS[row_id]}
            result = table.append([row]) if is_append else table.delete([row_id])
            history.append((result.snapshot, row_id))
            assert table.count_rows(f"id = {row_id}") == is_append
            if (writer, step) == (0, 10):
                nodes[0].kill()
        return history

    with ExitStack() as stack:
        flags = ["--standalone", "--roles=query,ingest"]
        started = [stack.enter_context(run_node(prefix, *flags)) for _ in range(3)]
        nodes, urls = [node for node, _ in started], [url for _, url in started]
        vlake.connect(urls).create_table("media", 64)
        with ThreadPoolExecutor(3) as executor:
            history = sorted(chain.from_iterable(executor.map(write_rows, range(3))))
    # A new node reads only the store.
    with vlake.connect(prefix) as lake:
        table, expected_ids = lake.open_table("media"), set()
        for snapshot, writes in groupby(history, key=lambda write: write[0]):
            expected_ids ^= {row_id for _, row_id in writes}
            if snapshot % 8 == 0 or snapshot == history[-1][0]:
                rows = table.scan(snapshot=snapshot, include_vectors=False).read_all()
                assert sorted(rows["id"].to_pylist()) == sorted(expected_ids), snapshot
        assert table.count_rows() == len(expected_ids) == 30
