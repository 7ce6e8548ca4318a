"""Deferred loads, and rebuilds that fail."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import CreateTable

import vlake


def test_flush_returns_a_snapshot_with_the_deferred_rows(create_table: CreateTable) -> None:
    table = create_table(2)
    for row_id in range(3):
        table.append([{"id": row_id, "vector": [row_id, 1.0]}], defer=True)
    snapshot = table.flush().snapshot
    assert table.search([1, 1], snapshot=snapshot).num_rows == 3
    assert table.get_status().pending_row_count == 0


def test_failing_rebuild_ends_the_wait(create_table: CreateTable, store: Path) -> None:
    table = create_table(2)
    path = store / "lost.parquet"
    pq.write_table(pa.table({"id": [1], "vector": [np.ones(2, np.float32)]}), path)
    table.add_files([path.name])
    content = path.read_bytes()
    path.unlink()
    with pytest.raises(vlake.VlakeError, match=path.name):
        table.request_rebuild(wait=True, timeout=60)
    assert table.get_status().rebuild_error is not None
    path.write_bytes(content)


@pytest.mark.parametrize("file_count", [1, 3])
@pytest.mark.parametrize(
    "months",
    [
        ["11", "12", "01"],
        ["2023-11-01", "2023-12-01", "unknown"],
        ["0", "2023-12-01", "unknown"],
        ["0000-11-01", "2023-12-01", "unknown"],
    ],
)
def test_partition_attribute_is_inferred_over_all_commits(
    create_table, store, monkeypatch, months, file_count
):
    monkeypatch.setattr("vlake._writes._REGISTRATION_FILE_COUNT", file_count)
    table = create_table(1, attributes=["month"])
    rows = {"id": [0, 1, 2], "vector": [[1.0]] * 3, "year": [1, 1, 2], "month": months}
    pq.write_to_dataset(pa.table(rows), store / f"{table.name}_raw", ["year", "month"])
    assert table.add_files(f"{table.name}_raw").row_count == 3
    assert table.get([0, 1, 2], columns=["month"])["month"].to_pylist() == rows["month"]
