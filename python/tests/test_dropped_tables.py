"""Keyed writes to a table whose name belonged to a dropped one."""

import pytest
from conftest import run_node

import vlake

ROWS = [{"id": 1, "vector": [1.0]}]


@pytest.mark.parametrize("lost_snapshot", [2, 3], ids=["append", "drop"])
def test_lost_entry_of_a_dropped_table_blocks_no_keyed_write(tmp_path, lost_snapshot):
    with run_node(tmp_path) as (_, url):
        connection = vlake.connect(url)
        connection.create_table("media", 1).append(ROWS, idempotency_key="used")
        connection.drop_table("media")
        table = connection.create_table("media", 1)
        for _ in range(10):
            table.append(ROWS)
    (tmp_path / f"media/log/0/000/{lost_snapshot}").unlink()
    with run_node(tmp_path) as (_, url):
        table = vlake.connect(url).open_table("media")
        assert table.append(ROWS).row_count == 1
        if lost_snapshot == 3:
            with pytest.raises(vlake.VlakeError, match="already used in snapshot 2"):
                table.append(ROWS, idempotency_key="used")


def test_keyed_write_does_not_load_the_tombstones_of_a_dropped_table(tmp_path):
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url):
        connection = vlake.connect(url)
        table = connection.create_table("media", 1)
        table.append(ROWS)
        for part in range(4):
            table.delete(range(part * 500_000, (part + 1) * 500_000))
        connection.drop_table("media")
        connection.create_table("media", 1)
    peaks_kib = []
    with run_node(tmp_path) as (node, url):
        connection = vlake.connect(url)
        for table in [connection.create_table("other", 1), connection.open_table("media")]:
            table.append(ROWS)
            with open(f"/proc/{node.pid}/status") as status:
                peaks_kib += [int(line.split()[1]) for line in status if line.startswith("VmHWM")]
    # The ids alone take 16 MB.
    assert peaks_kib[1] - peaks_kib[0] < 16_000


def test_first_keyed_write_after_many_drops_needs_no_retry(tmp_path):
    with run_node(tmp_path) as (_, url):
        connection = vlake.connect(url)
        for _ in range(100):
            connection.create_table("media", 1).append(ROWS)
            connection.drop_table("media")
        connection.create_table("media", 1)
    with run_node(tmp_path, "--allow-fault-injection", "--store-latency", "s3") as (_, url):
        vlake.connect(url, retry_timeout=0).open_table("media").append(ROWS)
