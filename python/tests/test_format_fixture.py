"""Every release must open the tables and the backup that commit 081f52b wrote, in format version 2.

`write_format_fixture.py` wrote them. The fixture of version 1 is in the crate vlake-node.
"""

import json
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, fetch_json, run_node, wait_until
from deltalake import DeltaTable, write_deltalake
from write_format_fixture import COLUMNS, DIMENSION

import vlake

FIXTURE = Path(__file__).parent / "fixtures/format-2"
EXPECTED = json.loads((FIXTURE / "expected.json").read_text())
ALL_IDS = range(400)


@pytest.fixture
def directory(tmp_path):
    # The copies get the current time, so no snapshot has expired.
    return shutil.copytree(FIXTURE, tmp_path / "copy", copy_function=shutil.copyfile)


@contextmanager
def open_table(store, name, *arguments):
    """Yield the table, which must pass `verify` before and afterwards."""
    with run_node(store, *arguments) as (_, url), vlake.connect(url) as connection:
        subprocess.run([BINARY, "verify", name, "--url", url], check=True)
        yield connection.open_table(name)
        subprocess.run([BINARY, "verify", name, "--url", url], check=True)


def get_newest_rows(name):
    return [*EXPECTED[name]["snapshots"].values()][-1]


def check_rows(table, expected, snapshot=None):
    def select_values(rows, names):
        return sorted(([row[name] for name in names] for row in rows), key=lambda row: row[0])

    ids = [f"row-{id}" for id in ALL_IDS] if table.get_status().id_type == "string" else ALL_IDS
    rows, names = table.get(ids, columns=COLUMNS, snapshot=snapshot), ["id", "vector", *COLUMNS]
    assert select_values(rows.to_pylist(), names) == select_values(expected, names)
    matches = [row for row in expected if row["tenant"] == "a" and row["year"] == 2021]
    assert matches
    for exact in (False, True):
        for text, selected in [(None, expected), ("tenant = 'a' AND year > 2020", matches)]:
            options = {"filter": text, "exact": exact, "snapshot": snapshot}
            rows = table.search([1] * DIMENSION, k=1000, columns=["year"], **options).to_pylist()
            assert select_values(rows, ["id", "year"]) == select_values(selected, ["id", "year"])


def check_snapshots(table):
    for snapshot, rows in EXPECTED[table.name]["snapshots"].items():
        check_rows(table, rows, int(snapshot))


@pytest.mark.parametrize("name", EXPECTED)
def test_every_recorded_snapshot_has_its_rows_before_and_after_a_rebuild(directory, name):
    with open_table(directory / "store", name, "--roles", "query") as table:
        assert table.get_status().generation is not None
        check_snapshots(table)
    with open_table(directory / "store", name, "--small-thresholds") as table:
        table.request_rebuild(wait=True, timeout=120)
        check_snapshots(table)
        check_rows(table, get_newest_rows(name) + EXPECTED[name].get("pending_rows", []))


def test_pending_write_becomes_visible_and_a_key_keeps_its_receipt(directory):
    expected = EXPECTED["loaded"]
    with open_table(directory / "store", "loaded", "--roles", "query,ingest") as table:
        assert table.get_status().pending_row_count == 10
        receipt = table.append(expected["keyed_write"]["rows"], idempotency_key="last")
        assert receipt.snapshot == expected["keyed_write"]["snapshot"]
        table.flush()
        check_rows(table, get_newest_rows("loaded") + expected["pending_rows"])


def test_unfinished_purge_ends(directory):
    def is_note_stored():
        note = EXPECTED["purged"]["erased_note"]
        paths = (directory / "store/purged/data").rglob("*.parquet")
        return any(note in pq.read_table(path)["note"].to_pylist() for path in paths)

    assert is_note_stored()
    with run_node(directory / "store") as (_, url), vlake.connect(url) as connection:
        table = connection.open_table("purged")
        table.set_retention(0)
        wait_until(lambda: fetch_json(f"{url}/v1/tables/purged/purge")["phase"] == "done")
        assert not is_note_stored()
        check_rows(table, get_newest_rows("purged"))


def test_follower_goes_on_following_its_source(directory):
    source, rows = directory / "store/warehouse", get_newest_rows("follower")
    new_row = rows[0] | {"id": 99, "year": 2021}
    with open_table(directory / "store", "follower") as table:
        with pytest.raises(vlake.InvalidArgumentError, match="follows"):
            table.delete([1])
        write_deltalake(source, pa.Table.from_pylist([new_row]), mode="append")
        DeltaTable(source).delete(f"id = {rows[0]['id']}")
        table.sync(delta="warehouse")
        check_rows(table, [*rows[1:], new_row])


def test_backup_restores_and_is_continued(directory):
    restored = shutil.copytree(directory / "backup", directory / "restored")
    with open_table(restored, "loaded", "--roles", "query") as table:
        assert table.get_status().snapshot == EXPECTED["loaded"]["backup_snapshot"]
        check_rows(table, EXPECTED["loaded"]["backup_rows"])
    with open_table(directory / "store", "loaded", "--roles", "query,ingest") as table:
        table.backup(directory / "backup")
    with open_table(directory / "backup", "loaded", "--roles", "query") as table:
        check_snapshots(table)


def verify_with_foreign_objects(store, extension, source_directory=None):
    """Overwrite the objects of one kind with one of another table, and return the exit status."""
    source = min((source_directory or store / "purged").rglob(f"*.{extension}"))
    for path in (store / "loaded").rglob(f"*.{extension}"):
        shutil.copyfile(source, path)
    with run_node(store, "--roles", "query") as (_, url):
        return subprocess.run([BINARY, "verify", "loaded", "--url", url]).returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reference fits both objects")
def test_old_tombstone_chunk_with_other_ids_of_the_same_snapshots_is_damaged(directory):
    assert verify_with_foreign_objects(directory / "store", "tombstones") != 0


def test_old_deletion_vectors_with_the_content_of_others_are_damaged(directory):
    source_directory = Path(__file__).parents[2] / "crates/vlake-node/tests/fixtures/format-1"
    assert verify_with_foreign_objects(directory / "store", "deletions", source_directory) != 0


@pytest.mark.parametrize("extension", ["keys", "files", "paths", "checkpoint"])
def test_old_catalog_object_with_the_content_of_another_one_is_damaged(directory, extension):
    assert verify_with_foreign_objects(directory / "store", extension) != 0


def test_old_key_chunk_with_the_content_of_another_one_of_its_table_is_damaged(directory):
    source_directory = shutil.copytree(directory / "store/loaded", directory / "source")
    assert verify_with_foreign_objects(directory / "store", "keys", source_directory) != 0
