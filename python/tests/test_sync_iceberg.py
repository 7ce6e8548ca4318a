"""Tables that follow an Iceberg table, which `pyiceberg` writes."""

import datetime
import decimal
import gzip
import json
import os
import subprocess
import uuid
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock
from urllib.request import urlopen

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from conftest import run_node, wait_until
from lake_support import (
    DIMENSION,
    S3_ENDPOINT,
    S3_VARIABLES,
    assert_equal_rows,
    assert_refused,
    check_followed_steps,
    create_rows,
    create_source,
    create_tenant_rows,
    open_catalog,
    replace_after_refusal,
    run_lake,
    run_named_command,
    search_rows,
    serve_rest_catalog,
)
from lake_writers import (
    add_iceberg_deletion_vectors,
    add_iceberg_equality_deletes,
    add_iceberg_position_deletes,
)
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table.update import RemoveSchemasUpdate
from pyiceberg.transforms import BucketTransform
from pyiceberg.typedef import Record
from pyiceberg.types import BinaryType, DoubleType, LongType, StringType

import vlake


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    with run_lake(tmp_path_factory.mktemp("store"), tmp_path_factory.mktemp("warehouse")) as lake:
        yield lake


@pytest.fixture
def catalog(lake, tmp_path):
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        yield catalog


def expire_snapshots(source):
    """Also delete the data files that only those snapshots had, which `pyiceberg` leaves."""
    old_ids = [it.snapshot_id for it in source.snapshots() if it != source.current_snapshot()]
    old_files = set(source.inspect.all_files()["file_path"].to_pylist())
    source.maintenance.expire_snapshots().by_ids(old_ids).commit()
    unused_files = old_files - set(source.inspect.all_files()["file_path"].to_pylist())
    assert unused_files
    for location in unused_files:
        source.io.delete(location)


def test_every_answer_is_one_snapshot_while_the_source_changes(lake, catalog):
    source = create_source(catalog, "changes", create_tenant_rows(range(300)))
    first_snapshot = source.current_snapshot().snapshot_id

    def evolve_table():
        source.update_spec().add_identity("tenant").add_field("id", BucketTransform(2)).commit()
        source.update_schema().add_column("year", LongType()).commit()
        source.append(create_tenant_rows(range(500, 560), year=lambda id: id % 5))

    steps = [
        lambda: None,
        lambda: source.append(create_tenant_rows(range(300, 400))),
        lambda: add_iceberg_position_deletes(source, range(0, 400, 7)),
        lambda: add_iceberg_position_deletes(source, [1, 301]),
        # The deleted id 0 returns in a new file.
        lambda: source.append(create_tenant_rows([0, 401])),
        lambda: add_iceberg_deletion_vectors(source, {*range(301, 400, 7), 302}),
        lambda: source.manage_snapshots().rollback_to_snapshot(first_snapshot).commit(),
        lambda: source.delete("id >= 250"),
        lambda: source.overwrite(create_tenant_rows([2, 3], title=lambda id: "new"), "id < 4"),
        evolve_table,
        # A compaction.
        lambda: source.overwrite(source.scan().to_arrow()),
        lambda: expire_snapshots(source),
        lambda: source.delete("tenant = '07'"),
        lambda: source.delete(),
    ]

    def read_source():
        return source.current_snapshot().snapshot_id, source.scan().to_arrow()

    with serve_rest_catalog(catalog) as url:
        table, arguments = lake.create_table("changes"), ["--iceberg", f"{url}/tables/changes"]
        refusal = lake.run_command("sync", table.name, *arguments, "--catalog-credential", "a:b")
        assert (refusal.returncode, "invalid_client" in refusal.stderr) == (1, True)
        arguments += ["--catalog-credential", "vlake:secret"]
        check_followed_steps(lake, table, arguments, steps, read_source)


@pytest.mark.parametrize("format_version", [1, 2])
def test_metadata_file_names_one_version(lake, catalog, format_version):
    name, properties = f"format{format_version}", {"format-version": format_version}
    table, rows = lake.create_table(name), create_rows(range(20))
    source = catalog.create_table(f"media.{name}", rows.schema, properties=properties)
    assert table.sync(iceberg=source).source.version == "none"
    source.append(rows)
    old_location = source.metadata_location
    source.delete("id < 5")
    assert table.sync(iceberg=source.metadata_location).added_file_count == 1
    assert not table.sync(iceberg=source).is_changed
    assert_equal_rows(table, rows[5:])
    replace_after_refusal(lake, table, vlake.StaleMetadataError, iceberg=old_location)
    assert_equal_rows(table, rows)
    refusal = lake.run_command("sync", name, "--iceberg", old_location, "--follow")
    assert (refusal.returncode, "is one version" in refusal.stderr) == (1, True)


def roll_back(source, snapshot):
    source.manage_snapshots().rollback_to_snapshot(snapshot.snapshot_id).commit()


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("change", ["delete", "rollback", "unseen_rollback"])
def test_late_answer_of_a_catalog_brings_no_deleted_row_back(lake, catalog, format_version, change):
    name, properties = f"late_{change}{format_version}", {"format-version": format_version}
    table = lake.create_table(name)
    source = create_source(catalog, name, create_rows(range(1, 9)), properties=properties)
    table.sync(iceberg=source)
    source.append(create_rows([0]))
    if change != "unseen_rollback":
        table.sync(iceberg=source)
    late_source = catalog.load_table(f"media.{name}")
    late_location = late_source.metadata_location

    def delay_answer():
        del late_source.refresh
        source.delete("id = 0") if change == "delete" else roll_back(source, source.snapshots()[0])
        table.sync(iceberg=source)

    late_source.refresh = delay_answer
    assert not table.sync(iceberg=late_source).is_changed
    assert_refused(table, vlake.StaleMetadataError, iceberg=late_location)
    assert_equal_rows(table, create_rows(range(1, 9)))


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("change", ["delete", "rollback"])
def test_stale_replica_of_a_catalog_brings_no_deleted_row_back(
    lake, catalog, format_version, change
):
    name, properties = f"stale_{change}{format_version}", {"format-version": format_version}
    table = lake.create_table(name)
    source = create_source(catalog, name, create_rows(range(1, 9)), properties=properties)
    source.append(create_rows([0]))
    stale_source = catalog.load_table(f"media.{name}")
    stale_source.refresh = lambda: None
    source.delete("id = 0") if change == "delete" else roll_back(source, source.snapshots()[0])
    table.sync(iceberg=source)
    with pytest.raises(vlake.StaleMetadataError, match="stale replica"):
        table.sync(iceberg=stale_source)
    assert_refused(table, vlake.StaleMetadataError, iceberg=stale_source.metadata_location)
    assert_equal_rows(table, create_rows(range(1, 9)))


def test_column_gets_its_new_type_after_an_empty_version(lake, catalog):
    table, price = lake.create_table("retyped"), decimal.Decimal("1.50")
    for precision in [9, 20]:
        prices = pa.array([price], pa.decimal128(precision, 2))
        rows = create_rows([1]).append_column("price", prices)
        source = catalog.create_table("media.retyped", rows.schema)
        table.sync(iceberg=source, replace_source=True)
        source.append(rows)
        table.sync(iceberg=source)
        assert table.get([1], columns=["price"])["price"].to_pylist() == [price]
        catalog.drop_table("media.retyped")


@pytest.mark.parametrize("is_declared", [False, True])
def test_float_attribute_follows_the_promotion_of_its_column(lake, catalog, is_declared):
    name, types = f"promoted{int(is_declared)}", {"ratio": "float32"} if is_declared else {}
    table = lake.connection.create_table(
        name, DIMENSION, metric="l2", attributes=["ratio"], attribute_types=types
    )
    rows = create_rows([1]).append_column("ratio", pa.array([0.1], pa.float32()))
    table.sync(iceberg=(source := create_source(catalog, name, rows)))
    table.wait_until_indexed()
    with source.update_schema() as update:
        update.update_column("ratio", DoubleType())
    for row_id in [2, 3]:
        table.sync(iceberg=source)
        assert_equal_rows(table, source.scan().to_arrow())
        source.append(create_rows([row_id], ratio=lambda _: 0.1))
    status = table.get_status()
    assert (status.attribute_types, status.pending_attributes) == (
        types or {"ratio": "float64"},
        [],
    )
    assert search_rows(table, filter="ratio > 0.1") == ([] if is_declared else [{"id": 1}])


@pytest.mark.parametrize("is_added_later", [False, True])
def test_attribute_of_a_column_that_was_promoted_before_its_inference_has_64_bits(
    lake, catalog, is_added_later
):
    name, attributes = f"inferred{int(is_added_later)}", [] if is_added_later else ["ratio"]
    table = lake.connection.create_table(name, DIMENSION, metric="l2", attributes=attributes)
    rows = create_rows([1]).append_column("ratio", pa.array([0.1], pa.float32()))
    source = create_source(catalog, name, rows)
    with source.update_schema() as update:
        update.update_column("ratio", DoubleType())
    table.sync(iceberg=source)
    table.set_attributes(["ratio"])
    for row_id in [2, 3]:
        assert table.get_status().attribute_types == {"ratio": "float64"}
        assert search_rows(table, filter="ratio > 0.1") == [{"id": 1}]
        assert_equal_rows(table, source.scan().to_arrow())
        source.append(create_rows([row_id], ratio=lambda _: 0.1))
        table.sync(iceberg=source)


@pytest.mark.parametrize("is_text", [False, True])
def test_column_that_changes_between_string_and_binary_keeps_its_bytes(lake, catalog, is_text):
    name, values = f"retyped{int(is_text)}", [b"cafe", "cafe"]
    old_value, new_value = values if is_text else reversed(values)
    table = lake.create_table(name)
    source = create_source(catalog, name, create_rows([1]).append_column("word", [[old_value]]))
    with source.update_schema() as update:
        update.update_column("word", StringType() if is_text else BinaryType())
    source.append(create_rows([2]).append_column("word", [[new_value]]))
    table.sync(iceberg=source)
    for rows in [table.get([1, 2], columns=["word"]), table.scan(columns=["word"]).read_all()]:
        assert rows["word"].to_pylist() == [new_value] * 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/lake-tables/promoted-binary-column-returns-hexadecimal.md",
)
def test_field_that_changes_from_binary_to_string_keeps_its_bytes(lake, catalog):
    table = lake.create_table("retyped_field")
    rows = create_rows([1], item=lambda _: {"word": b"cafe"})
    source = create_source(catalog, "retyped_field", rows)
    with source.update_schema() as update:
        update.update_column("item.word", StringType())
    source.append(create_rows([2], item=lambda _: {"word": "cafe"}))
    table.sync(iceberg=source)
    assert table.get([1, 2], columns=["item"])["item"].to_pylist() == [{"word": "cafe"}] * 2


def test_dropped_source_that_no_sync_has_seen_is_refused(lake, catalog):
    table = lake.create_table("unseen")
    dropped_source = create_source(catalog, "unseen", create_rows([1]))
    dropped_source.refresh = lambda: None
    catalog.drop_table("media.unseen")
    location = (lake.warehouse / "unseen-successor").as_uri()
    table.sync(iceberg=create_source(catalog, "unseen", create_rows([7]), location=location))
    assert_refused(table, vlake.SourceMismatchError, iceberg=dropped_source)


def test_command_follower_waits_for_a_stale_replica(lake, catalog, tmp_path):
    table = lake.create_table("lag")
    source = create_source(catalog, "lag", create_rows([0, 1]))
    stale_source = catalog.load_table("media.lag")
    source.delete("id = 0")
    table.sync(iceberg=source)
    replica, log_path = Mock(), tmp_path / "follower.log"
    replica.load_table.return_value = stale_source
    with serve_rest_catalog(replica) as url, log_path.open("w") as log:
        arguments = ["--iceberg", f"{url}/tables/lag", "--catalog-credential", "vlake:secret"]
        command = lake.format_command("sync", table.name, *arguments, "--follow")
        with subprocess.Popen([*command, "--interval-seconds", "0.02"], stderr=log) as follower:
            try:
                wait_until(lambda: replica.load_table.call_count > 3)
                assert log_path.read_text().count("stale replica") == 1
                assert_equal_rows(table, create_rows([1]))
                source.append(create_rows([2]))
                replica.load_table.return_value = source
                expected_version = str(source.current_snapshot().snapshot_id)
                wait_until(lambda: table.get_status().source.version == expected_version)
                assert follower.poll() is None
            finally:
                follower.terminate()
    assert_equal_rows(table, create_rows([1, 2]))


def test_python_follower_waits_for_a_stale_replica(lake, catalog, caplog):
    table = lake.create_table("python_lag")
    source = create_source(catalog, "python_lag", create_rows([0, 1]))
    locations = [source.metadata_location] * 3
    source.delete("id = 0")
    table.sync(iceberg=source)
    source.append(create_rows([2]))
    locations.append(source.metadata_location)
    replica = SimpleNamespace()

    def load_next_location():
        assert_equal_rows(table, create_rows([1]))
        replica.metadata_location = locations.pop(0)

    replica.refresh = load_next_location
    next(table.follow(iceberg=replica, interval_seconds=0))
    assert caplog.text.count("stale replica") == 1
    assert_equal_rows(table, create_rows([1, 2]))


@pytest.mark.parametrize("client", ["python", "command"])
@pytest.mark.parametrize("has_newer_commit", [False, True])
def test_table_that_is_registered_again_from_an_earlier_file_needs_a_replacement(
    lake, catalog, client, has_newer_commit
):
    name = f"restore_{client}{int(has_newer_commit)}"
    table, source = lake.create_table(name), create_source(catalog, name, create_rows([0, 1]))
    location = source.metadata_location
    source.delete("id = 1")
    for row_id in [2, 3]:
        source.append(create_rows([row_id]))
    with serve_rest_catalog(catalog) as url:
        arguments = ["--iceberg", f"{url}/tables/{name}", "--catalog-credential", "vlake:secret"]

        def sync_through_catalog():
            """Return the error message, or an empty string after a success."""
            if client == "command":
                result = lake.run_command("sync", name, *arguments)
                return result.stderr if result.returncode else ""
            try:
                table.sync(iceberg=source)
            except vlake.StaleMetadataError as error:
                return str(error)
            return ""

        assert sync_through_catalog() == ""
        catalog.drop_table(f"media.{name}")
        source = catalog.register_table(f"media.{name}", location)
        if has_newer_commit:
            source.delete("id = 0")
        message = sync_through_catalog()
        assert_equal_rows(table, create_rows([0, 2, 3]))
        run_named_command(lake, message, *arguments[2:])
        assert sync_through_catalog() == ""
        assert_equal_rows(table, create_rows([1] if has_newer_commit else [0, 1]))


@pytest.mark.parametrize("option", ["token", "credential"])
def test_whitespace_around_a_secret_of_a_catalog_is_ignored(lake, catalog, option):
    table = lake.create_table(f"padded_{option}")
    create_source(catalog, table.name, create_rows([1]))
    with serve_rest_catalog(catalog) as url:
        token_url = url.replace("main/namespaces/media", "oauth/tokens")
        with urlopen(token_url, b"client_secret=secret") as response:
            secrets = {"token": json.load(response)["access_token"], "credential": "vlake:secret"}
        arguments = [f"--catalog-{option}", f" {secrets[option]}\n"]
        result = lake.run_command(
            "sync", table.name, "--iceberg", f"{url}/tables/{table.name}", *arguments
        )
    assert result.returncode == 0, result.stderr
    assert_equal_rows(table, create_rows([1]))


def test_follower_waits_for_a_catalog_that_is_unreachable_at_its_start(lake, catalog):
    table = lake.create_table("outage")
    create_source(catalog, "outage", create_rows([1]))
    with serve_rest_catalog(catalog, [408, 503, b'{"metadata-loc', b"<html>Maintenance"]) as url:
        arguments = ["--iceberg", f"{url}/tables/outage", "--catalog-credential", "vlake:secret"]
        command = lake.format_command("sync", table.name, *arguments, "--follow")
        with subprocess.Popen([*command, "--interval-seconds", "0.02"]) as follower:
            try:
                wait_until(lambda: follower.poll() is not None or table.get_status().source)
                assert follower.poll() is None
            finally:
                follower.terminate()


def test_command_follower_waits_while_the_catalog_lacks_its_table(lake, catalog):
    table = lake.create_table("gap")
    with serve_rest_catalog(catalog) as url:
        arguments = ["--iceberg", f"{url}/tables/gap", "--catalog-credential", "vlake:secret"]
        arguments += ["--follow", "--interval-seconds", "0.02"]
        command, pipe = lake.format_command("sync", table.name, *arguments), subprocess.PIPE
        assert subprocess.run(command, timeout=60, check=False).returncode == 1
        create_source(catalog, "gap", create_rows([1]))
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as follower:
            try:
                follower.stdout.readline()
                staged_source = catalog.rename_table("media.gap", "media.gap_staged")
                staged_source.overwrite(create_rows([7]))
                assert any(line.startswith("warning: no source table") for line in follower.stderr)
                catalog.rename_table("media.gap_staged", "media.gap")
                follower.stdout.readline()
            finally:
                follower.kill()
    assert_equal_rows(table, create_rows([7]))


def test_python_follower_waits_while_the_catalog_lacks_its_table(lake, catalog):
    table = lake.create_table("python_gap")
    source = create_source(catalog, "python_gap", create_rows([1]))
    versions = table.follow(iceberg=source, interval_seconds=0)
    next(versions)
    source.append(create_rows([2]))
    source.refresh = Mock(side_effect=[NoSuchTableError("media.python_gap"), None])
    assert next(versions).added_file_count == 1


def test_hint_of_a_catalog_supersedes_a_numbered_metadata_file(lake, catalog):
    table, source = (
        lake.create_table("hinted"),
        create_source(catalog, "hinted", create_rows([0, 1])),
    )
    path = Path(source.metadata_location.removeprefix("file://"))
    path.with_name("v1.metadata.json").write_bytes(path.read_bytes())
    source.delete("id = 1")
    for hint, ids in [("0", [0, 1]), ("", [0, 1]), (Path(source.metadata_location).name, [0])]:
        path.with_name("version-hint.text").write_text(hint)
        table.sync(iceberg=path.parents[1])
        assert_equal_rows(table, create_rows(ids))


def test_newer_numbered_metadata_file_supersedes_any_hint(lake, catalog):
    table, source = (
        lake.create_table("old_hint"),
        create_source(catalog, "old_hint", create_rows([0, 1])),
    )
    path = Path(source.metadata_location.removeprefix("file://"))
    source.delete("id = 1")
    content = Path(source.metadata_location.removeprefix("file://")).read_bytes()
    path.with_name("v2.metadata.json").write_bytes(content)
    for hint in [path.name, str(path), "\0", "\ufeff2"]:
        path.with_name("version-hint.text").write_text(hint, "utf-8")
        table.sync(iceberg=path.parents[1])
        assert_equal_rows(table, create_rows([0]))


def create_metadata_versions(catalog, name):
    """Return the paths of the metadata files with the ids 0 and 1, and after the delete of 1."""
    source = create_source(catalog, name, create_rows([0, 1]))
    old_location = source.metadata_location
    source.delete("id = 1")
    return [Path(it.removeprefix("file://")) for it in (old_location, source.metadata_location)]


def test_hint_with_an_absolute_path_supersedes_an_older_numbered_file(lake, catalog):
    table = lake.create_table("path_hint")
    old_path, path = create_metadata_versions(catalog, table.name)
    path.with_name("v1.metadata.json").write_bytes(old_path.read_bytes())
    path.with_name("version-hint.text").write_text(str(path))
    table.sync(iceberg=path.parents[1])
    assert_equal_rows(table, create_rows([0]))


def test_older_numbered_file_does_not_replace_a_hinted_file_that_is_missing(lake, catalog):
    table = lake.create_table("dangling_hint")
    old_path, path = create_metadata_versions(catalog, table.name)
    path.with_name("v1.metadata.json").write_bytes(old_path.read_bytes())
    path.with_name("version-hint.text").write_text(path.name)
    path.unlink()
    with pytest.raises(vlake.InvalidArgumentError, match=path.name):
        table.sync(iceberg=path.parents[1])
    # The file of a hint from before `v1` is older, even if the log of `v1` no longer has it.
    os.utime(path.with_name("version-hint.text"), (1, 1))
    assert table.sync(iceberg=path.parents[1]).is_changed


def test_newer_numbered_file_supersedes_the_hint_of_a_removed_file(lake, catalog):
    table = lake.create_table("expired_hint")
    old_path, path = create_metadata_versions(catalog, table.name)
    path.with_name("v2.metadata.json").write_bytes(path.read_bytes())
    path.with_name("version-hint.text").write_text(old_path.name)
    old_path.unlink()
    table.sync(iceberg=path.parents[1])
    assert_equal_rows(table, create_rows([0]))


def edit_metadata(source, edit, suffix=".metadata.json", encode=bytes):
    """Write a copy of the current metadata file that `edit` has changed, and return its path."""
    path = Path(source.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text())
    edit(metadata)
    (path := path.with_name(f"99999-edited{suffix}")).write_bytes(
        encode(json.dumps(metadata).encode())
    )
    return path


def test_field_that_was_added_to_a_struct_is_null_in_older_files(lake, catalog):
    table = lake.create_table("wider_struct")
    source = create_source(catalog, "wider_struct", create_rows([1], meta=lambda _: {"a": 1}))
    source.update_schema().add_column(("meta", "b"), LongType()).commit()
    source.append(create_rows([2], meta=lambda _: {"a": 2, "b": 3}))
    table.sync(iceberg=source)
    values = table.get([1, 2], columns=["meta"])["meta"].to_pylist()
    assert values == [{"a": 1, "b": None}, {"a": 2, "b": 3}]


def test_metadata_file_may_have_any_number_of_snapshots(lake, catalog, tmp_path):
    def add_snapshots(metadata):
        [snapshot] = metadata["snapshots"]
        metadata["snapshots"] += [snapshot | {"snapshot-id": id} for id in range(1, 10_000)]

    path = edit_metadata(create_source(catalog, "long_history", create_rows([1])), add_snapshots)
    arguments = ["--memory-limit=256MiB", f"--source={lake.warehouse}"]
    with run_node(tmp_path / "store", *arguments) as (_, url):
        assert vlake.connect(url).create_table("items", DIMENSION).sync(iceberg=path).is_changed


def test_moved_table_replaces_the_files_of_its_old_location(lake, catalog):
    table, source = lake.create_table("moved"), create_source(catalog, "moved", create_rows([0, 1]))
    table.sync(iceberg=source)
    # A copy with rewritten paths has the table's id, and the ids of its snapshots.
    copy = create_source(catalog, "moved_copy", create_rows([0, 1]))
    old_id, new_id = (str(it.current_snapshot().snapshot_id) for it in (copy, source))
    copy.delete("id = 1")

    def keep_ids(metadata):
        metadata["table-uuid"] = str(source.metadata.table_uuid)
        for snapshot in metadata["snapshots"] + metadata["snapshot-log"]:
            for name in ["snapshot-id", "parent-snapshot-id"]:
                if str(snapshot.get(name)) == old_id:
                    snapshot[name] = int(new_id)

    table.sync(iceberg=edit_metadata(copy, keep_ids))
    assert_equal_rows(table, create_rows([0]))


def test_restored_backup_follows_a_source_in_the_old_store(lake, tmp_path):
    with open_catalog(tmp_path, (lake.store / "in").as_uri()) as catalog:
        table, source = (
            lake.create_table("saved"),
            create_source(catalog, "saved", create_rows([0, 1])),
        )
        table.sync(iceberg=source)
        table.backup(tmp_path / "copy")
        source.delete("id = 1")
        with run_lake(tmp_path / "copy", lake.store / "in") as restored_lake:
            restored_table = restored_lake.connection.open_table("saved")
            with pytest.raises(vlake.TableInactiveError, match="vlake activate saved"):
                restored_table.sync(iceberg=source)
            restored_table.activate()
            restored_table.sync(iceberg=source)
            assert_equal_rows(restored_table, create_rows([0]))


def test_file_that_is_imported_again_with_the_same_size_is_registered_again(lake, catalog):
    table, path = lake.create_table("again"), lake.warehouse / "daily.parquet"
    source = create_source(catalog, "again", create_rows([0]))
    for id in [1, 2]:
        source.delete()
        pq.write_table(create_rows([id]), path, compression="none")
        source.add_files([path.as_uri()])
        table.sync(iceberg=source)
        assert_equal_rows(table, create_rows([id]))
        table.request_rebuild(wait=True)


def test_file_that_was_committed_twice_stays_when_one_commit_is_rolled_back(lake, catalog):
    table, path = lake.create_table("twice"), lake.warehouse / "twice.parquet"
    source = create_source(catalog, "twice", create_rows([0]))
    pq.write_table(create_rows([1]), path)
    for _ in range(2):
        source.add_files([path.as_uri()], check_duplicate_files=False)
        table.sync(iceberg=source)
    roll_back(source, source.snapshots()[1])
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows([0, 1]))


@pytest.mark.parametrize(("name", "column"), [("ascii", "tenant"), ("umlaut", "größe")])
def test_partition_field_may_have_any_name_and_may_be_removed(lake, catalog, name, column):
    table, rows = lake.create_table(name), create_rows(range(6), **{column: lambda id: id % 2})
    source = create_source(catalog, name, rows[:2], properties={"format-version": 1})
    source.update_spec().add_identity(column).commit()
    source.append(rows[2:4])
    source.update_spec().remove_field(column).commit()
    source.append(rows[4:])
    table.sync(iceberg=source)
    assert_equal_rows(table, rows)


def test_metadata_may_compress_well_and_lack_the_operation_of_a_snapshot(lake, catalog):
    table, source = lake.create_table("gzip"), create_source(catalog, "gzip", create_rows([1]))

    def edit(metadata):
        metadata["properties"]["comment"] = "x" * 500_000
        del metadata["snapshots"][0]["summary"]["operation"]

    table.sync(iceberg=edit_metadata(source, edit, ".gz.metadata.json", gzip.compress))
    assert_equal_rows(table, create_rows([1]))


def test_memory_of_a_manifest_does_not_grow_with_columns_without_statistics(lake, catalog):
    table, source = lake.create_table("wide"), create_source(catalog, "wide", create_rows([1]))
    path = edit_metadata(
        source, lambda metadata: metadata.update({"last-column-id": 2_000_000_000})
    )
    table.sync(iceberg=path)
    assert_equal_rows(table, create_rows([1]))


def test_directory_is_followed_only_if_no_catalog_manages_it(lake, catalog):
    table, source = lake.create_table("plain"), create_source(catalog, "plain", create_rows([1]))
    directory = Path(source.location().removeprefix("file://"))
    with pytest.raises(vlake.InvalidArgumentError, match="only it knows the current version"):
        table.sync(iceberg=directory)
    with pytest.raises(vlake.InvalidArgumentError, match="vlake sync --iceberg"):
        table.add_files(directory)
    for name, encode in [("v9.metadata.json", bytes), ("v10.gz.metadata.json", gzip.compress)]:
        source.append(create_rows([len(name)]))
        content = Path(source.metadata_location.removeprefix("file://")).read_bytes()
        (directory / "metadata" / name).write_bytes(encode(content))
        table.sync(iceberg=directory)
        assert_equal_rows(table, source.scan().to_arrow())


def test_add_files_refuses_the_files_that_a_table_keeps_outside_its_directory(lake, catalog):
    directory, table = lake.warehouse / "outside", lake.create_table("outside")
    properties = {"write.data.path": directory.as_uri()}
    source = create_source(catalog, "outside", create_rows([0, 1]), properties=properties)
    source.delete("id = 1")
    with pytest.raises(vlake.InvalidArgumentError, match="Iceberg"):
        table.add_files(directory)
    assert "Iceberg" in lake.run_command("ingest", table.name, directory).stderr
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows([0]))


def write_with_field_ids(path, field_ids):
    """The columns after `field_ids` get none."""
    rows = create_rows([0])
    fields = list(rows.schema)
    for index, field_id in enumerate(field_ids[: len(fields)]):
        fields[index] = fields[index].with_metadata({"PARQUET:field_id": str(field_id)})
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table(rows.columns, schema=pa.schema(fields)), path)


@pytest.mark.parametrize("command", ["add-files", "ingest"])
@pytest.mark.parametrize(
    ("name", "field_ids", "is_refused"),
    [
        ("00012-345-{}-0-00001", range(1, 100), True),
        ("20270101_120000_00042_ab3de-{}", range(1, 100), True),
        ("export-00000-0-{}", range(1, 100), True),
        ("{}", range(1, 100), True),
        ("00012-345-{}-0-00001", [], False),
        ("00012-345-{}-0-00001", [1], False),
    ],
)
def test_file_whose_columns_all_have_field_ids_needs_a_flag(
    lake, command, name, field_ids, is_refused
):
    table = lake.create_table(f"named_{uuid.uuid4().hex}")
    write_with_field_ids(path := lake.warehouse / f"{name.format(uuid.uuid4())}.parquet", field_ids)
    result = lake.run_command(command, table.name, path)
    assert (result.returncode, "Iceberg" in result.stderr) == (int(is_refused), is_refused)
    if is_refused:
        assert "--allow-field-ids" in result.stderr and table.get([0]).num_rows == 0
        assert lake.run_command(command, table.name, path, "--allow-field-ids").returncode == 0
    assert table.get([0]).num_rows == 1


def test_allow_field_ids_covers_directories_and_replacements_and_appends_need_none(lake):
    table, directory = lake.create_table("field_ids"), lake.warehouse / "field_ids"
    for name, remove in [("a", []), ("b", [directory / "a.parquet"])]:
        write_with_field_ids(directory / f"{name}.parquet", range(1, 100))
        with pytest.raises(vlake.InvalidArgumentError, match="allow_field_ids"):
            table.add_files(directory, remove=remove)
        assert table.add_files(directory, remove=remove, allow_field_ids=True).row_count == 1
    assert table.append(pq.read_table(directory / "a.parquet")).row_count == 1


def import_file_and_delete_a_row(lake, catalog, name):
    """Return the Iceberg table, and the path of the file, which it leaves unchanged."""
    rows, path = create_rows([0, 1]), lake.warehouse / f"{name}.parquet"
    pq.write_table(rows, path)
    source = catalog.create_table(f"media.{name}", rows.schema)
    source.add_files([path.as_uri()])
    source.delete("id = 1")
    return source, path


def test_sync_omits_the_deleted_rows_of_an_imported_file(lake, catalog):
    source, _ = import_file_and_delete_a_row(lake, catalog, "imported")
    follower = lake.create_table("imported_follower")
    follower.sync(iceberg=source)
    assert_equal_rows(follower, create_rows([0]))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/lake-tables/add-files-registers-imported-file.md",
)
def test_add_files_refuses_a_file_that_a_table_has_imported_from_elsewhere(lake, catalog):
    _, path = import_file_and_delete_a_row(lake, catalog, "adopted")
    with pytest.raises(vlake.InvalidArgumentError, match="Iceberg"):
        lake.create_table("adopted").add_files(path)


def import_file(source, location, size_bytes, *partition):
    fields = {"file_path": location, "file_size_in_bytes": size_bytes}
    fields |= {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET}
    file = DataFile.from_args(partition=Record(*partition), record_count=2, **fields)
    file.spec_id = source.spec().spec_id
    with source.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)


def test_imported_file_gets_the_columns_that_only_its_partition_has(lake, catalog):
    # Each column's value, its type, and its value in a manifest.
    columns = {
        "year": (2027, pa.int32(), 2027),
        "threshold": (0.25, pa.float32(), 0.25),
        "price": (decimal.Decimal("-0.00000000001"), pa.decimal128(20, 11), None),
        "digest": (b"a\xff", pa.binary(), None),
        "day": (datetime.date(1970, 1, 3), pa.date32(), 2),
        "hour": (datetime.time(0, 0, 1), pa.time64("us"), 1_000_000),
        "moment": (datetime.datetime(1970, 1, 1, 0, 0, 1), pa.timestamp("us"), 1_000_000),
    }
    table, rows = lake.create_table("imported"), create_rows([1, 2])
    pq.write_table(rows, path := lake.warehouse / "imported.parquet")
    for name, (value, value_type, _) in columns.items():
        rows = rows.append_column(name, pa.array([value] * 2, value_type))
    source = catalog.create_table("media.imported", rows.schema)
    with source.update_spec() as update:
        for name in columns:
            update.add_identity(name)
    partition = [stored or value for value, _, stored in columns.values()]
    import_file(source, path.as_uri(), path.stat().st_size, *partition)
    table.sync(iceberg=source)
    assert_equal_rows(table, rows)
    results = table.search(rows["vector"][0].as_py(), columns=list(columns))
    assert results.select(list(columns)).schema.types == [it[1] for it in columns.values()]
    source.update_schema().rename_column("year", "season").commit()
    table.sync(iceberg=source)
    assert_equal_rows(table, rows.rename_columns({"year": "season"}))


def test_identity_partition_may_be_a_uuid(lake, catalog):
    table, rows = lake.create_table("uuid"), create_rows([1, 2])
    tenant = uuid.UUID("6f1c2d3e-4a5b-4c6d-8e7f-0123456789ab")
    pq.write_table(rows, path := lake.warehouse / "uuid.parquet")
    source = catalog.create_table("media.uuid", rows.schema.append(pa.field("tenant", pa.uuid())))
    source.update_spec().add_identity("tenant").commit()
    import_file(source, path.as_uri(), path.stat().st_size, tenant.bytes)
    table.sync(iceberg=source)
    assert_equal_rows(table, rows.append_column("tenant", pa.array([str(tenant)] * 2)))


def test_names_outside_ascii_are_mapped_back(lake, catalog):
    names = ["नाम", "ชื่อ", "٣x", "²a", "Ⅷ", "名前", "a😀"]
    columns = dict.fromkeys(names, str) | {"nested": lambda id: dict.fromkeys(names, id)}
    table, rows = lake.create_table("unicode"), create_rows(range(3), **columns)
    table.sync(iceberg=create_source(catalog, "unicode", rows))
    assert_equal_rows(table, rows)


def test_table_may_use_the_stored_names_that_format_version_2_exposed(lake, catalog):
    columns = {"content-type": lambda id: ["image", "text"][id % 2], "a b": lambda id: [id]}
    rows = create_rows(range(6), **columns).rename_columns({"id": "item id", "vector": "3d"})
    source = create_source(catalog, "stored", rows)
    settings = {"id_column": "item_x20id", "vector_column": "_3d", "metric": "l2"}
    attributes = ["content_x2Dtype", "content-type"]
    table = lake.connection.create_table("stored", DIMENSION, attributes=attributes, **settings)
    table.sync(iceberg=source)
    expected = [{"id": id, "a_x20b": [id]} | dict.fromkeys(attributes, "text") for id in [1, 3, 5]]
    for _ in range(2):
        for name in attributes:
            condition = f""" "{name}" = 'text' """
            assert search_rows(table, ["a_x20b", *attributes], filter=condition) == expected
        table.request_rebuild(wait=True)
    expected = [{"id": id, "a b": [id], "a_x20b": [id]} for id in range(6)]
    for columns in [["a b", "a_x20b"], ["a_x20b", "a b"]]:
        assert search_rows(table, columns) == expected


def test_imported_file_has_the_escaped_names_of_its_columns(lake, catalog):
    columns = {"a-b": lambda id: id, "3d": lambda id: -id}
    source = create_source(catalog, "alias", create_rows([1], **columns))
    pq.write_table(create_rows([2], **columns), path := lake.warehouse / "alias.parquet")
    source.add_files([path.as_uri()])
    table = lake.connection.create_table("alias", DIMENSION, metric="l2", attributes=["a_x2Db"])
    table.sync(iceberg=source)
    assert search_rows(table, ["_3d"], filter="a_x2Db = 2") == [{"id": 2, "_3d": -2}]
    assert_equal_rows(table, create_rows([1, 2], **columns))


def test_each_file_has_the_escaped_names_of_pyiceberg_and_java(lake, catalog):
    columns = dict.fromkeys(["नाम", "½", "²a", "m² x", "𠮷"], lambda id: id)
    source = create_source(catalog, "vowel_signs", create_rows([1], **columns))
    stored_names = pq.read_schema(next(iter(source.scan().plan_files())).file.file_path).names
    pq.write_table(create_rows([2], **columns), path := lake.warehouse / "vowel_signs.parquet")
    source.add_files([path.as_uri()])
    table = lake.create_table("vowel_signs")
    table.sync(iceberg=source)
    for name in [*stored_names[-len(columns) :], "_xB2a", "m_xB2_x20x", "_xD842_xDFB7"]:
        assert table.get([1, 2], columns=[name])[name].to_pylist() == [1, 2], name


@pytest.mark.parametrize("name", ["dataset", "v2-final", "2027-01-09", "20270109-export"])
def test_add_files_ignores_a_metadata_file_that_is_not_icebergs(tmp_path, name):
    for directory in ["metadata", "warehouse"]:
        (tmp_path / directory).mkdir()
    (tmp_path / f"metadata/{name}.metadata.json").write_text("{}")
    pq.write_table(create_rows([1]), path := tmp_path / "warehouse/rows.parquet")
    with run_lake(tmp_path / "store", tmp_path / "warehouse") as lake:
        table = lake.create_table("items")
        table.add_files(path)
        assert_equal_rows(table, create_rows([1]))


def test_names_that_the_writer_escapes_are_mapped_back(lake, catalog):
    columns = {
        "content-type": lambda id: ["image", "text"][id % 2],
        "3d": lambda id: {"a b": id, "list": [{"$c": id}]},
    }
    rows = create_rows(range(6), **columns).rename_columns({"id": "item id"})
    source = create_source(catalog, "escaped", rows)
    settings = {"metric": "l2", "id_column": "item id", "attributes": ["content-type"]}
    table = lake.connection.create_table("escaped", len(rows["vector"][0]), **settings)
    table.sync(iceberg=source)
    expected = rows.rename_columns({"item id": "id"}).select(["id", *columns]).to_pylist()[1::2]
    for _ in range(2):
        assert search_rows(table, list(columns), filter=""" "content-type" = 'text' """) == expected
        table.request_rebuild(wait=True)


def test_renaming_of_a_nested_field_of_an_imported_file_is_refused(lake, catalog):
    table, rows = lake.create_table("nested"), create_rows([1], size=lambda id: [{"w": id}])
    source = catalog.create_table("media.nested", rows.schema)
    pq.write_table(rows, path := lake.warehouse / "nested.parquet")
    source.add_files([path.as_uri()])
    table.sync(iceberg=source)
    assert_equal_rows(table, rows)
    source.update_schema().rename_column("size.element.w", "width").commit()
    with pytest.raises(vlake.InvalidArgumentError, match='w" was renamed to "width"'):
        table.sync(iceberg=source)


def test_reused_name_is_refused_after_the_schema_with_the_dropped_column_is_gone(lake, catalog):
    table, source = lake.create_table("reused"), create_source(catalog, "reused", create_rows([1]))
    first_snapshot = source.current_snapshot()
    source.update_schema().delete_column("title").commit()
    source.append(create_rows([2]).drop_columns("title"))
    table.sync(iceberg=source)
    source.maintenance.expire_snapshots().by_id(first_snapshot.snapshot_id).commit()
    with source.refresh().transaction() as transaction:
        transaction._apply((RemoveSchemasUpdate(schema_ids=[first_snapshot.schema_id]),))
    source.update_schema().add_column("title", StringType()).commit()
    with pytest.raises(vlake.InvalidArgumentError, match='"title" was dropped and added again'):
        table.sync(iceberg=source)


def drop_and_add_title(source):
    source.update_schema().delete_column("title").commit()
    source.update_schema().add_column("title", StringType()).commit()


@pytest.mark.parametrize(
    ("name", "change_source", "cause"),
    [
        ("equality", lambda source: add_iceberg_equality_deletes(source, [1]), "equality deletes"),
        (
            "renamed",
            lambda source: source.update_schema().rename_column("title", "caption").commit(),
            '"title" was renamed to "caption"',
        ),
        (
            "value",
            lambda source: source.update_schema().rename_column("title", "value").commit(),
            '"title" was renamed to "value"',
        ),
        ("readded", drop_and_add_title, '"title" was dropped and added again'),
    ],
)
def test_unsupported_change_is_refused_until_the_files_are_rewritten(
    lake, catalog, name, change_source, cause
):
    table, rows = lake.create_table(name), create_rows(range(5), **{"a b": lambda id: id})
    source = create_source(catalog, name, rows)
    table.sync(iceberg=source)
    change_source(source)
    with pytest.raises(vlake.InvalidArgumentError, match=cause):
        table.sync(iceberg=source)
    assert len(table.search(rows["vector"][0].as_py())) == 5
    rows = source.scan(snapshot_id=source.snapshots()[0].snapshot_id).to_arrow()
    rows = rows.rename_columns(
        {"title": {"renamed": "caption", "value": "value"}.get(name, "title")}
    )
    source.overwrite(rows[1:])
    table.sync(iceberg=source)
    assert len(table.search(rows["vector"][0].as_py())) == 4


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
@pytest.mark.parametrize("directory", ["store", "warehouse"])
def test_source_on_minio_is_followed(directory, monkeypatch, tmp_path):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    properties = {"s3.endpoint": S3_ENDPOINT, "s3.region": "us-east-1"}
    properties |= {"s3.access-key-id": "testkey", "s3.secret-access-key": "testsecret"}
    with (
        open_catalog(tmp_path, f"s3://lake/iceberg/{directory}", **properties) as catalog,
        run_lake("s3://lake/iceberg/store", "s3://lake/iceberg/warehouse") as lake,
    ):
        table = lake.create_table(f"{directory}_table")
        source = create_source(catalog, "items", create_tenant_rows(range(30)))
        source.update_spec().add_identity("tenant").commit()
        for ids in [range(30, 60), range(60, 90)]:
            source.append(create_tenant_rows(ids))
            source.delete(f"id = {ids[0] - 30}")
            table.sync(iceberg=source)
            assert_equal_rows(table, source.scan().to_arrow())


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_key_with_an_empty_segment_on_minio_is_refused_by_its_name(monkeypatch, tmp_path):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    with (
        open_catalog(tmp_path, (tmp_path / "store/in").as_uri()) as catalog,
        run_lake(tmp_path / "store", "s3://lake/iceberg/segments") as lake,
    ):
        source = create_source(catalog, "items", create_rows([1]))
        import_file(source, "s3://lake/iceberg/segments//a.parquet", 1000)
        with pytest.raises(vlake.InvalidArgumentError, match="segments//a.parquet"):
            lake.create_table("items").sync(iceberg=source)


@pytest.mark.parametrize("attributes", [[], ["content-type"], ["content_x2Dtype"]])
def test_all_columns_include_both_names_of_an_escaped_column(lake, catalog, attributes):
    name = f"all{len(''.join(attributes))}"
    table = lake.connection.create_table(name, DIMENSION, attributes=attributes)
    rows = create_rows([1, 2], **{"content-type": lambda id: f"type {id}"})
    table.sync(iceberg=create_source(catalog, name, rows))
    for result in [table.get([1, 2], columns=["*"]), table.scan(columns=["*"]).read_all()]:
        for column in ["content-type", "content_x2Dtype"]:
            assert result[column].to_pylist() == ["type 1", "type 2"]


def test_equality_delete_applies_only_to_its_partition(lake, catalog):
    table = lake.create_table("partitioned_deletes")
    rows = create_rows([1, 2], tenant=lambda id: f"tenant {id}")
    source = catalog.create_table("media.partitioned_deletes", rows.schema)
    source.update_spec().add_identity("tenant").commit()
    source.append(rows)
    tenant = next(iter(source.scan().plan_files())).file.partition[0]
    add_iceberg_equality_deletes(source, [7])
    with pytest.raises(vlake.InvalidArgumentError, match="equality deletes"):
        table.sync(iceberg=source)
    # This table is what a compaction of that partition leaves.
    other_source = catalog.create_table("media.other_partition", rows.schema)
    other_source.update_spec().add_identity("tenant").commit()
    other_rows = rows.filter(pc.field("tenant") != tenant)
    other_source.append(other_rows)
    add_iceberg_equality_deletes(other_source, [7], partition=Record(tenant))
    table.sync(iceberg=other_source)
    assert_equal_rows(table, other_rows)


def test_empty_key_metadata_is_no_encryption(lake, catalog):
    table, rows = lake.create_table("empty_key"), create_rows([1, 2])
    source = catalog.create_table("media.empty_key", rows.schema)
    path = lake.warehouse / "empty_key.parquet"
    pq.write_table(rows.cast(source.schema().as_arrow()), path)
    file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=path.as_uri(),
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=len(rows),
        file_size_in_bytes=path.stat().st_size,
        key_metadata=b"",
    )
    file.spec_id = source.spec().spec_id
    with source.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    table.sync(iceberg=source)
    assert_equal_rows(table, rows)
