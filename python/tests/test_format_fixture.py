"""Every release must open the tables and the backups of format versions 2 to 4.

`write_format_fixture.py` wrote them, with the commits that docs/format.md names. The fixture of
version 1 is in the crate vlake-node.
"""

import json
import shutil
import subprocess
import zlib
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, fetch_json, run_node, wait_until
from deltalake import DeltaTable, write_deltalake
from write_format_fixture import (
    COLUMNS,
    DIMENSION,
    FIXTURES,
    KEYED_UPDATE,
    continue_load,
    create_clustered_rows,
    create_vectors,
    send_json,
)

import vlake

ALL_IDS = range(400)
ONLY_FORMAT_2 = pytest.mark.parametrize("directory", ["format-2"], indirect=True)
FORMAT_4_FIXTURES = ["format-4", "format-4-6ef9239c"]
ONLY_FORMAT_4 = pytest.mark.parametrize("directory", FORMAT_4_FIXTURES, indirect=True)
FORMAT_4_TABLES = ["changed", "clustered", "follower", "loaded", "media", "purged"]


def copy_fixture(name, tmp_path):
    # The copies get the current time, so no snapshot has expired.
    return shutil.copytree(FIXTURES / name, tmp_path / "copy", copy_function=shutil.copyfile)


@pytest.fixture(params=["format-2", "format-3", "format-3-c75ed3f", *FORMAT_4_FIXTURES])
def directory(request, tmp_path):
    directory = copy_fixture(request.param, tmp_path)
    # A copy of version 4 is read-only, whereas the upgrade activates an earlier one.
    if request.param in FORMAT_4_FIXTURES:
        with run_node(directory / "store", "--roles", "query") as (_, url):
            for name in [*FORMAT_4_TABLES, "_aliases"]:
                subprocess.run([BINARY, "activate", name, "--url", url], check=True)
    return directory


@pytest.fixture
def expected(directory):
    return json.loads((directory / "expected.json").read_text())


@contextmanager
def open_table(store, name, *arguments):
    """Yield the table, which must pass `verify` before and afterwards."""
    with run_node(store, *arguments) as (_, url), vlake.connect(url) as connection:
        subprocess.run([BINARY, "verify", name, "--url", url], check=True)
        yield connection.open_table(name)
        subprocess.run([BINARY, "verify", name, "--url", url], check=True)


def get_newest_rows(expected_table):
    return [*expected_table["snapshots"].values()][-1]


def check_rows(table, expected, snapshot=None):
    def select_values(rows, names):
        return sorted(([row[name] for name in names] for row in rows), key=lambda row: row[0])

    status = table.get_status()
    ids = [f"row-{id}" for id in ALL_IDS] if status.id_type == "string" else ALL_IDS
    rows, names = table.get(ids, columns=COLUMNS, snapshot=snapshot), ["id", "vector", *COLUMNS]
    assert select_values(rows.to_pylist(), names) == select_values(expected, names)
    matches = [row for row in expected if row["tenant"] == "a" and row["year"] == 2021]
    assert matches
    for exact in (False, True):
        for text, selected in [(None, expected), ("tenant = 'a' AND year > 2020", matches)]:
            options = {"filter": text, "exact": exact, "snapshot": snapshot}
            query = [1] * status.dimension
            rows = table.search(query, k=1000, columns=["year"], **options).to_pylist()
            assert select_values(rows, ["id", "year"]) == select_values(selected, ["id", "year"])


def check_snapshots(table, expected):
    for snapshot, rows in expected[table.name]["snapshots"].items():
        check_rows(table, rows, int(snapshot))


@pytest.mark.parametrize("name", ["loaded", "purged", "follower"])
def test_every_recorded_snapshot_has_its_rows_before_and_after_a_rebuild(directory, expected, name):
    with open_table(directory / "store", name, "--roles", "query") as table:
        assert table.get_status().generation is not None
        check_snapshots(table, expected)
    with open_table(directory / "store", name, "--small-thresholds") as table:
        table.request_rebuild(wait=True, timeout=120)
        check_snapshots(table, expected)
        check_rows(table, get_newest_rows(expected[name]) + expected[name].get("pending_rows", []))


def test_pending_write_becomes_visible_and_a_key_keeps_its_receipt(directory, expected):
    loaded = expected["loaded"]
    with open_table(directory / "store", "loaded", "--roles", "query,ingest") as table:
        assert table.get_status().pending_row_count == 10
        receipt = table.append(loaded["keyed_write"]["rows"], idempotency_key="last")
        assert receipt.snapshot == loaded["keyed_write"]["snapshot"]
        table.flush()
        check_rows(table, get_newest_rows(loaded) + loaded["pending_rows"])


@ONLY_FORMAT_2
@pytest.mark.parametrize("command", ["add-files", "ingest"])
def test_load_refuses_two_notations_of_an_inferred_integer(directory: Path, command: str) -> None:
    export = directory / "store/notations"
    rows = {"id": [1000, 1001], "vector": [[1.0] * DIMENSION] * 2, "year": ["07", "7"]}
    pq.write_to_dataset(pa.table(rows), export, ["year"])
    with run_node(directory / "store") as (_, url), vlake.connect(url) as connection:
        path = export if command == "ingest" else export.name
        arguments = [BINARY, command, "loaded", path, "--batch-size", "1B", "--url", url]
        result = subprocess.run(arguments, capture_output=True, text=True)
        assert len(connection.open_table("loaded").get(rows["id"])) == 0
        assert 'attribute "year" has type integer' in result.stderr


@pytest.mark.parametrize("release", ["081f52b", "6ef9239c"])
def test_upgrade_separates_the_partitions_that_an_earlier_release_has_merged(
    tmp_path: Path, release: str
) -> None:
    store = copy_fixture(f"merged-partitions/{release}", tmp_path)
    with open_table(store, "media") as table:
        table.activate()
        filters = {"tenant = '1234'": [0], "tenant = '01234'": [1], "month = 6": [1, 2]}
        for text, expected_ids in filters.items():
            assert table.search([1, 0], filter=text)["id"].to_pylist() == expected_ids


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/upgrade/ingested-partitions-stay-merged.md",
)
def test_upgrade_separates_the_ingested_partitions_that_an_earlier_release_has_merged(
    tmp_path: Path,
) -> None:
    with open_table(copy_fixture("merged-partitions/ingested", tmp_path), "media") as table:
        table.activate()
        tenants = table.get([0, 1], columns=["tenant"])["tenant"].to_pylist()
        assert tenants[0] != tenants[1]


def test_unfinished_purge_ends(directory, expected):
    def is_note_stored():
        note = expected["purged"]["erased_note"]
        paths = (directory / "store/purged/data").rglob("*.parquet")
        return any(note in pq.read_table(path)["note"].to_pylist() for path in paths)

    assert is_note_stored()
    with run_node(directory / "store") as (_, url), vlake.connect(url) as connection:
        table = connection.open_table("purged")
        table.set_retention(0)
        wait_until(lambda: fetch_json(f"{url}/v1/tables/purged/purge")["phase"] == "done")
        assert not is_note_stored()
        check_rows(table, get_newest_rows(expected["purged"]))


def test_follower_goes_on_following_its_source(directory, expected):
    source, rows = directory / "store/warehouse", get_newest_rows(expected["follower"])
    new_row = rows[0] | {"id": 99, "year": 2021}
    with open_table(directory / "store", "follower") as table:
        with pytest.raises(vlake.InvalidArgumentError, match="follows"):
            table.delete([1])
        write_deltalake(source, pa.Table.from_pylist([new_row]), mode="append")
        DeltaTable(source).delete(f"id = {rows[0]['id']}")
        table.sync(delta="warehouse")
        check_rows(table, [*rows[1:], new_row])


def test_backup_restores_and_is_continued(directory, expected):
    restored = shutil.copytree(directory / "backup", directory / "restored")
    with open_table(restored, "loaded", "--roles", "query") as table:
        assert table.get_status().snapshot == expected["loaded"]["backup_snapshot"]
        check_rows(table, expected["loaded"]["backup_rows"])
    with open_table(directory / "store", "loaded", "--roles", "query,ingest") as table:
        table.backup(directory / "backup")
    with open_table(directory / "backup", "loaded", "--roles", "query") as table:
        check_snapshots(table, expected)


def test_standalone_connection_upgrades_a_store_and_activates_no_backup(directory, expected):
    with vlake.connect(directory / "store") as connection:
        connection.open_table("loaded").set_retention(1000)
    with vlake.connect(directory / "backup") as connection:
        table = connection.open_table("loaded")
        with pytest.raises(vlake.TableInactiveError, match="vlake activate loaded"):
            table.set_retention(1000)
        assert table.activate() >= expected["loaded"]["backup_snapshot"]
        table.set_retention(1000)


def test_format_4_has_each_kind_of_object():
    paths = (FIXTURES / "format-4/store").glob("*/objects/**/*.*")
    assert {path.suffix[1:] for path in paths} == {
        *("change", "checkpoint", "files", "paths", "keys", "tombstones", "deletions"),
        *("file-index", "model", "cell-map", "base", "delta", "ground-truth", "ids"),
        *("classes", "class-samples"),
    }


@pytest.mark.parametrize("fixture_name", FORMAT_4_FIXTURES)
def test_copy_of_format_4_is_complete_and_read_only(tmp_path, fixture_name):
    directory = copy_fixture(fixture_name, tmp_path)
    expected = json.loads((directory / "expected.json").read_text())
    for store, names in [("store", FORMAT_4_TABLES), ("backup", ["changed", "loaded"])]:
        with run_node(directory / store) as (_, url), vlake.connect(url) as connection:
            assert connection.list_tables() == names
            for name in names:
                subprocess.run([BINARY, "verify", name, "--url", url], check=True)
                with pytest.raises(vlake.TableInactiveError):
                    connection.open_table(name).set_retention(1000)
            check_changed_table(connection.open_table("changed"), expected)


def check_changed_table(table, expected):
    check_snapshots(table, expected)
    ids = table.search([1] * table.get_status().dimension, filter="array_contains(labels, 7)")["id"]
    assert sorted(ids.to_pylist()) == [*range(10, 14), *range(100, 104)]
    assert table.count_rows("len(labels) = 2 AND array_contains(labels, 102)") == 1
    assert table.get_purge_status().completed_snapshot == expected["changed"]["purge_snapshot"]
    loads = sorted((load.key, load.state, load.next_row) for load in table.list_loads())
    assert loads == [("aborted", "aborted", 5), ("open", "open", 5)]


def check_query_class(table, url):
    name, dimension = table.get_status().name, table.get_status().dimension
    responses = [
        send_json(f"{url}/v1/tables/{name}/search", {"vector": vector})
        for vector in create_vectors(20, dimension, seed=1)
    ]
    assert [it["stats"]["search_path"] for it in responses].count("calibrated") >= 10


@ONLY_FORMAT_4
def test_row_changes_and_query_classes_outlast_a_rebuild(directory, expected):
    with (
        run_node(directory / "store", "--small-thresholds") as (_, url),
        vlake.connect(url) as connection,
    ):
        table = connection.open_table("changed")
        check_query_class(table, url)
        assert vars(table.update(**KEYED_UPDATE)) == expected["changed"]["update_result"]
        table.request_rebuild(wait=True, timeout=120)
        check_changed_table(table, expected)
        check_rows(table, get_newest_rows(expected["changed"]))
        check_query_class(table, url)


@ONLY_FORMAT_4
def test_open_load_resumes_and_a_finished_one_keeps_its_key(directory, expected):
    rows = expected["changed"]["open_load_rows"]
    with run_node(directory / "store") as (_, url), vlake.connect(url) as connection:
        request = {"digest": "finished", "row_count": 10}
        assert send_json(f"{url}/v1/tables/changed/loads/finished", request)["state"] == "finished"
        continue_load(url, "open", rows, len(rows))
        table = connection.open_table("changed")
        check_rows(table, get_newest_rows(expected["changed"]) + rows[5:])
        assert [load.key for load in table.list_loads()] == ["aborted"]


@ONLY_FORMAT_4
def test_alias_reaches_its_last_table_and_can_change(directory, expected):
    with run_node(directory / "store") as (_, url), vlake.connect(url) as connection:
        assert connection.list_aliases() == {"current": "changed"}
        check_rows(connection.open_table("current"), get_newest_rows(expected["changed"]))
        connection.set_alias("current", "follower")
        check_rows(connection.open_table("current"), get_newest_rows(expected["follower"]))


@ONLY_FORMAT_4
def test_upgraded_table_keeps_its_snapshots_of_version_3(directory):
    with open_table(directory / "store", "media") as table:
        assert table.search([0, 1], snapshot=2)["id"].to_pylist() == [1]
        assert table.search([0, 1])["id"].to_pylist() == [2, 1]
        assert table.search([0, 1], filter="deleted_at IS NULL")["id"].to_pylist() == [1]
        with pytest.raises(vlake.InvalidArgumentError, match="no file of the table has"):
            table.search([0, 1], filter="region IS NULL")


@ONLY_FORMAT_4
def test_index_with_a_cell_map_finds_its_rows_and_appended_ones(directory):
    vectors = create_clustered_rows()["vector"]
    new_vectors = create_vectors(100, 4, seed=1)
    with open_table(directory / "store", "clustered") as table:
        generation = table.get_status().generation
        table.append({"id": range(9000, 9100), "vector": np.float32(new_vectors)})
        assert table.wait_until_indexed(timeout=120).generation == generation
        is_found = table.search(vectors + new_vectors, k=1)["id"].to_numpy() == np.arange(9100)
        assert min(is_found[:9000].mean(), is_found[9000:].mean()) >= 0.99


def verify_with_foreign_objects(store, extension, source_directory=None):
    """Overwrite the objects of one kind with a foreign one. Return whether `verify` fails."""
    source = min((source_directory or store / "purged").rglob(f"*.{extension}"))
    for path in (store / "loaded").rglob(f"*.{extension}"):
        shutil.copyfile(source, path)
    # This heartbeat of an earlier release delays the upgrade, which would replace some objects.
    (store / "_cluster/standalone").mkdir(parents=True)
    (store / "_cluster/standalone/1").touch()
    with run_node(store, "--roles", "query") as (_, url):
        return subprocess.run([BINARY, "verify", "loaded", "--url", url]).returncode == 4


@ONLY_FORMAT_2
def test_old_tombstone_chunk_with_other_ids_of_the_same_snapshots_is_damaged(directory):
    assert verify_with_foreign_objects(directory / "store", "tombstones")


@ONLY_FORMAT_2
@pytest.mark.parametrize(
    "is_upgraded",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/lake-tables/replaced-deletion-vectors-return-deleted-rows.md",
            ),
        ),
    ],
)
def test_old_deletion_vectors_with_another_row_of_the_same_file_are_damaged(directory, is_upgraded):
    content = bytearray(min((directory / "store/loaded").rglob("*.deletions")).read_bytes()[:-4])
    if is_upgraded:
        with open_table(directory / "store", "loaded", "--roles", "query,ingest") as table:
            table.delete([10**6])
    # The last row number has two bytes, and precedes the magic number and the version.
    content[-10] -= 1
    (directory / "source").mkdir()
    checksum = zlib.crc32(content).to_bytes(4, "little")
    (directory / "source/other.deletions").write_bytes(content + checksum)
    assert verify_with_foreign_objects(directory / "store", "deletions", directory / "source")


def test_old_deletion_vectors_with_the_content_of_others_are_damaged(directory):
    source_directory = Path(__file__).parents[2] / "crates/vlake-node/tests/fixtures/format-1"
    assert verify_with_foreign_objects(directory / "store", "deletions", source_directory)


@pytest.mark.parametrize("extension", ["keys", "files", "paths", "checkpoint"])
@ONLY_FORMAT_2
def test_old_catalog_object_with_the_content_of_another_one_is_damaged(directory, extension):
    assert verify_with_foreign_objects(directory / "store", extension)


@ONLY_FORMAT_2
def test_old_key_chunk_with_the_content_of_another_one_of_its_table_is_damaged(directory):
    source_directory = shutil.copytree(directory / "store/loaded", directory / "source")
    assert verify_with_foreign_objects(directory / "store", "keys", source_directory)
