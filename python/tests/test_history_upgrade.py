"""What 081f52b and c75ed3f did not record about the history of a source.

`write_history_fixture.py` wrote the stores, in format versions 2 and 3.
"""

import shutil
from pathlib import Path

import pytest
from lake_support import assert_equal_rows, assert_refused, create_rows, open_catalog, run_lake
from write_history_fixture import TABLES

import vlake


@pytest.fixture(params=[2, 3])
def lake(request, tmp_path, monkeypatch):
    fixture = Path(__file__).parent / f"fixtures/format-{request.param}-history/store"
    store = shutil.copytree(fixture, tmp_path / "store", copy_function=shutil.copyfile)
    # The locations in the sources are relative to the store.
    monkeypatch.chdir(store)
    (tmp_path / "warehouse").mkdir()
    with run_lake(store, tmp_path / "warehouse") as lake:
        yield lake


def list_metadata_files(name):
    """The file at index N has the rows of the first N appends, and the last file is synced."""
    return sorted(map(str, Path("in", name).glob("metadata/*.json")))


def test_synced_file_and_its_descendants_are_accepted(lake, tmp_path):
    with open_catalog(tmp_path, "in") as catalog:
        for name in TABLES:
            table = lake.connection.open_table(name)
            source = catalog.register_table(f"media.{name}", list_metadata_files(name)[-1])
            if name.startswith("rolled_back"):
                table.sync(iceberg=source)
                assert_equal_rows(table, create_rows([0, 1]))
            source.append(create_rows([7]))
            table.sync(iceberg=source)
            assert_equal_rows(table, source.scan().to_arrow())


@pytest.mark.parametrize("name", ["appended_v1", "appended_v2", "rolled_back_v2"])
def test_earlier_files_are_refused(lake, name):
    table = lake.connection.open_table(name)
    for location in list_metadata_files(name)[:-1]:
        assert_refused(table, vlake.StaleMetadataError, iceberg=location)


@pytest.mark.parametrize("name", ["appended_v1", "appended_v2"])
def test_first_replacement_abandons_all_later_commits(lake, name):
    table, locations = lake.connection.open_table(name), list_metadata_files(name)
    table.sync(iceberg=locations[1], replace_source=True)
    for location in locations[2:]:
        assert_refused(table, vlake.StaleMetadataError, iceberg=location)
    assert_equal_rows(table, create_rows([0]))


def test_stale_file_does_not_undo_a_rollback_without_sequence_numbers(lake):
    table = lake.connection.open_table("rolled_back_v1")
    stale_location = list_metadata_files("rolled_back_v1")[-2]
    assert_refused(table, vlake.StaleMetadataError, iceberg=stale_location)
    assert_equal_rows(table, create_rows([0, 1]))


@pytest.mark.parametrize("name", TABLES)
def test_first_sync_follows_a_rollback(lake, tmp_path, name):
    table = lake.connection.open_table(name)
    with open_catalog(tmp_path, "in") as catalog:
        source = catalog.register_table(f"media.{name}", list_metadata_files(name)[-1])
        source.manage_snapshots().rollback_to_snapshot(source.snapshots()[0].snapshot_id).commit()
        table.sync(iceberg=source)
    assert_equal_rows(table, create_rows([0]))


def test_purge_counts_all_skipped_rows_until_the_first_sync(lake):
    table = lake.connection.open_table("attached")
    assert list(table.purge().registered_files.values()) == [1, 1]
    table.sync(delta="in/nulls")
    assert list(table.purge().registered_files.values()) == [1]


def test_purge_counts_all_skipped_rows_of_a_detached_table(lake):
    table = lake.connection.open_table("detached")
    assert list(table.purge().registered_files.values()) == [1, 1]
