"""Healthy tables in a store whose other tables give read errors."""

import pytest
from conftest import run_node

import vlake


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a listing tolerates only 8 errors")
def test_table_is_indexed_beside_nine_unreadable_tables(tmp_path):
    names = [f"unreadable{index}" for index in range(9)]
    with run_node(tmp_path, "--roles", "ingest") as (_, url), vlake.connect(url) as connection:
        rows = [{"id": it, "vector": [1.0, it]} for it in range(300)]
        connection.create_table("healthy", 2).append(rows)
        for name in names:
            connection.create_table(name, 2)
    for name in names:
        # Reads of a link to itself fail with ELOOP, also for root.
        entry_path = tmp_path / name / "log/0/000/1"
        entry_path.unlink()
        entry_path.symlink_to(entry_path.name)
    # A node with the query role would not get ready.
    with run_node(tmp_path, "--roles", "ingest,index") as (_, url):
        vlake.connect(url).open_table("healthy").request_rebuild(wait=True, timeout=5)
