"""Healthy tables in a store whose other tables give read errors."""

from conftest import run_node

import vlake


def make_log_unreadable(table_directory):
    """Reads of a link to itself fail with ELOOP, also for root."""
    entry_path = table_directory / "log/0/000/1"
    entry_path.unlink()
    entry_path.symlink_to(entry_path.name)


def test_list_has_the_unreadable_tables_that_are_not_dropped(tmp_path):
    names = ["dropped", "kept", "recreated"]
    with run_node(tmp_path, "--roles", "ingest") as (_, url), vlake.connect(url) as connection:
        for name in names:
            connection.create_table(name, 2)
        for name in ["dropped", "recreated"]:
            connection.drop_table(name)
        connection.create_table("recreated", 2)
    for name in names:
        for entry_path in list((tmp_path / name / "log/0/000").iterdir()):
            entry_path.unlink()
            entry_path.symlink_to(entry_path.name)
    with run_node(tmp_path, "--roles", "ingest") as (_, url), vlake.connect(url) as connection:
        assert connection.list_tables() == ["kept", "recreated"]


def test_table_is_indexed_beside_nine_unreadable_tables(tmp_path):
    names = [f"unreadable{index}" for index in range(9)]
    with run_node(tmp_path, "--roles", "ingest") as (_, url), vlake.connect(url) as connection:
        rows = [{"id": it, "vector": [1.0, it]} for it in range(300)]
        connection.create_table("healthy", 2).append(rows)
        for name in names:
            connection.create_table(name, 2)
    for name in names:
        make_log_unreadable(tmp_path / name)
    # A node with the query role would get ready 45 s late.
    with run_node(tmp_path, "--roles", "ingest,index") as (_, url):
        vlake.connect(url).open_table("healthy").request_rebuild(wait=True, timeout=5)


def test_standalone_node_confirms_a_purge_beside_an_unreadable_table(tmp_path):
    with run_node(tmp_path, "--small-thresholds") as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("healthy", 1)
        table.append([{"id": it, "vector": [1.0]} for it in range(2)])
        table.set_retention(0)
        connection.create_table("unreadable", 1)
        make_log_unreadable(tmp_path / "unreadable")
        with run_node(tmp_path, "--small-thresholds", "--standalone", "--roles", "ingest"):
            assert len(list(tmp_path.glob("_cluster/leases/*"))) == 2
            table.delete([1])
            table.purge(wait=True, timeout=150)
