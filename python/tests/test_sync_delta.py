"""Tables that follow a Delta table, which `deltalake` writes."""

import datetime
import decimal
import json
import os
import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import run_node, wait_until
from deltalake import DeltaTable, write_deltalake
from lake_support import (
    DELETION_VECTORS,
    DIMENSION,
    S3_ENDPOINT,
    S3_VARIABLES,
    assert_equal_rows,
    assert_refused,
    check_followed_steps,
    count_rows,
    create_rows,
    create_tenant_rows,
    read_delta,
    replace_after_refusal,
    run_lake,
    search_rows,
)
from lake_writers import commit_delta_actions, set_delta_deletion_vectors

import vlake


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    with run_lake(tmp_path_factory.mktemp("store"), tmp_path_factory.mktemp("warehouse")) as lake:
        yield lake


def vacuum(source):
    assert source.vacuum(0, dry_run=False, enforce_retention_duration=False)


def test_every_answer_is_one_version_while_the_source_changes(lake):
    directory = lake.warehouse / "every change é%"
    write_deltalake(
        directory,
        create_tenant_rows(range(300)),
        partition_by=["tenant"],
        configuration=DELETION_VECTORS,
    )

    def append(ids, **columns):
        rows = create_tenant_rows(ids, **columns)
        write_deltalake(directory, rows, mode="append", schema_mode="merge")

    def merge(rows):
        merger = DeltaTable(directory).merge(rows, "t.id = s.id", "s", "t", merge_schema=True)
        merger.when_matched_update_all().when_not_matched_insert_all().execute()

    steps = [
        lambda: None,
        lambda: append(range(300, 400)),
        lambda: set_delta_deletion_vectors(directory, range(0, 400, 7)),
        lambda: set_delta_deletion_vectors(directory, {*range(0, 400, 7), 1, 301}, is_inline=True),
        # Version 2 has fewer deleted rows in the same files.
        lambda: DeltaTable(directory).restore(2),
        lambda: DeltaTable(directory).delete("id >= 350"),
        lambda: DeltaTable(directory).update({"title": "'new'"}, predicate="id < 20"),
        lambda: merge(create_tenant_rows([0, 2, 500], title=lambda id: "merged")),
        lambda: append(range(600, 650), year=lambda id: id % 5),
        lambda: DeltaTable(directory).create_checkpoint(),
        lambda: DeltaTable(directory).optimize.compact(),
        lambda: DeltaTable(directory).restore(1),
        lambda: vacuum(DeltaTable(directory)),
        lambda: write_deltalake(directory, create_tenant_rows(range(700, 800)), mode="overwrite"),
        lambda: DeltaTable(directory).delete(),
    ]
    table = lake.create_table("changes")
    arguments = ["--delta", directory]
    check_followed_steps(lake, table, arguments, steps, lambda: read_delta(directory))


def test_sync_reports_its_change_and_a_repeat_commits_nothing(lake):
    directory, table = lake.store / "in/store", lake.create_table("repeat")
    write_deltalake(directory, create_rows(range(50)), configuration=DELETION_VECTORS)
    first = table.sync(delta="in/store")
    assert first == vlake.SyncResult(
        first.snapshot, vlake.SourceStatus("in/store", "0"), True, 1, 0, 0
    )
    for location in ["in/store/", directory, directory.as_uri()]:
        repeat = lake.run_command("sync", table.name, "--delta", location)
        assert json.loads(repeat.stdout)["is_changed"] is False
    set_delta_deletion_vectors(directory, [3, 4])
    second = next(table.follow(delta=directory))
    assert (second.added_file_count, second.removed_file_count, second.deleted_row_count) == (
        0,
        0,
        2,
    )
    assert len(search_rows(table, snapshot=first.snapshot)) == 50
    assert_equal_rows(table, read_delta(directory)[1])


def test_sync_catches_up_after_a_vacuum_and_a_cleanup_of_the_log(lake):
    directory, table = lake.warehouse / "late", lake.create_table("late")
    configuration = {"delta.logRetentionDuration": "interval 0 seconds"}
    write_deltalake(directory, create_rows(range(100)), configuration=configuration)
    write_deltalake(directory, create_rows(range(100, 200)), mode="append")
    table.sync(delta=directory)
    table.wait_until_indexed()
    source = DeltaTable(directory)
    source.delete("id = 5")
    vacuum(source)
    source.create_checkpoint()
    source.cleanup_metadata()
    assert not (directory / f"_delta_log/{1:020}.json").exists()
    result = table.sync(delta=directory)
    assert (result.added_file_count, result.removed_file_count) == (1, 1)
    table.request_rebuild(wait=True)
    assert_equal_rows(table, read_delta(directory)[1])
    assert lake.run_command("verify", table.name).returncode == 0


def test_sync_passes_the_gap_that_an_interrupted_cleanup_leaves_in_the_log(lake):
    directory, table = lake.warehouse / "gap", lake.create_table("gap")
    write_deltalake(directory, create_rows([0]))
    table.sync(delta=directory)
    for id in [1, 2]:
        write_deltalake(directory, create_rows([id]), mode="append")
    DeltaTable(directory).create_checkpoint()
    # The first leaves a gap, and the second a version that has only its checkpoint.
    for version in [1, 2]:
        (directory / f"_delta_log/{version:020}.json").unlink()
        table.sync(delta=directory)
        assert_equal_rows(table, create_rows([0, 1, 2]))
    assert not table.sync(delta=directory).is_changed


def test_sync_that_is_far_behind_starts_at_the_newest_checkpoint(tmp_path):
    directory = tmp_path / "in/source"
    write_deltalake(directory, create_rows([0]))
    with run_node(tmp_path, "--memory-limit", "256MiB") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("items", DIMENSION, metric="l2")
        table.sync(delta="in/source")
        for version in range(1, 21):
            remove = {"deletionTimestamp": 1, "dataChange": True}
            paths = [f"{version}-{index:0200}" for index in range(10_000)]
            actions = [json.dumps({"remove": remove | {"path": path}}) for path in paths]
            (directory / f"_delta_log/{version:020}.json").write_text("\n".join(actions))
        write_deltalake(directory, create_rows([1]), mode="append")
        with pytest.raises(vlake.VlakeError, match="bytes of memory"):
            table.sync(delta="in/source")
        DeltaTable(directory).create_checkpoint()
        table.sync(delta="in/source")
        assert_equal_rows(table, create_rows([0, 1]))


@pytest.mark.skipif(not Path("/proc/self/status").exists(), reason="needs procfs")
def test_node_that_starts_on_many_uncovered_files_stays_within_its_memory_limit(tmp_path):
    directory, file_count = tmp_path / "in/source", 15_000
    arguments = ["--memory-limit", "256MiB", "--roles", "query,ingest"]
    write_deltalake(directory, create_rows([0]))
    (path,) = directory.glob("*.parquet")
    add = {"size": path.stat().st_size, "partitionValues": {}, "modificationTime": 1}
    with run_node(tmp_path, *arguments) as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("items", DIMENSION, metric="l2")
        for version in range(3):
            names = [f"{version}-{index}.parquet" for index in range(file_count)]
            for name in names:
                os.link(path, directory / name)
            actions = [{"add": add | {"path": name, "dataChange": True}} for name in names]
            commit_delta_actions(directory, actions)
            table.sync(delta="in/source")
    with run_node(tmp_path, *arguments) as (node, url), vlake.connect(url) as connection:
        assert len(connection.open_table("items").search([0] * DIMENSION, 1)) == 1
        status = Path(f"/proc/{node.pid}/status").read_text()
        assert int(status.split("VmHWM:")[1].split()[0]) <= 256 * 1024


def test_backup_of_a_following_table_survives_restores_and_vacuums(lake, tmp_path):
    directory = lake.store / "in/saved"
    table = lake.connection.create_table("saved", DIMENSION, metric="l2", attributes=["tenant"])
    options = {"partition_by": ["tenant"], "configuration": DELETION_VECTORS}
    write_deltalake(directory, create_tenant_rows(range(300)), **options)
    steps = [
        (lambda: set_delta_deletion_vectors(directory, [1, 2]), True),
        (lambda: DeltaTable(directory).restore(0), True),
        # No backup copies the files of this version before the vacuum deletes them.
        (lambda: DeltaTable(directory).delete("id = 4"), False),
        (lambda: DeltaTable(directory).delete("id = 7"), False),
        (lambda: vacuum(DeltaTable(directory)), True),
    ]
    for step, is_saved in steps:
        step()
        table.sync(delta=directory)
        table.wait_until_indexed()
        if is_saved:
            table.backup(tmp_path / "copy")
    with run_lake(tmp_path / "copy", lake.warehouse) as restored_lake:
        restored_table = restored_lake.connection.open_table("saved")
        assert restored_table.get_status().source == table.get_status().source
        assert_equal_rows(restored_table, read_delta(directory)[1])
        assert len(search_rows(restored_table, filter="tenant = '07'")) == 98
        assert restored_lake.run_command("verify", "saved").returncode == 0


def test_source_that_was_created_again_needs_a_replacement(lake):
    directory, table = lake.warehouse / "again", lake.create_table("again")
    for ids in [[1], [2]]:
        shutil.rmtree(directory, ignore_errors=True)
        write_deltalake(directory, create_rows(ids))
        # The two files get the same path, and have the same size.
        file, commit = next(directory.glob("*.parquet")), next(directory.glob("*/*.json"))
        commit.write_text(commit.read_text().replace(file.name, "part-0.parquet"))
        file.rename(directory / "part-0.parquet")
        if ids != [1]:
            replace_after_refusal(
                lake, table, vlake.SourceMismatchError, count_rows, delta=directory
            )
        assert table.sync(delta=directory).source.version == "0"
        assert_equal_rows(table, create_rows(ids))


def test_source_that_was_created_again_within_the_same_second_needs_a_replacement(lake):
    directory, table = lake.warehouse / "same second", lake.create_table("same_second")
    for ids in [[1], [2]]:
        shutil.rmtree(directory, ignore_errors=True)
        write_deltalake(directory, create_rows(ids))
        commit = next(directory.glob("_delta_log/*.json"))
        commit.write_text(commit.read_text().ljust(4000))
        os.utime(commit, (1_700_000_000, 1_700_000_000))
        if ids != [1]:
            assert_refused(table, vlake.SourceMismatchError, count_rows, delta=directory)
            # The next commit must not be applied to the files of the previous source.
            write_deltalake(directory, create_rows([3]), mode="append")
            ids.append(3)
            replace_after_refusal(
                lake, table, vlake.SourceMismatchError, count_rows, delta=directory
            )
        table.sync(delta=directory)
        assert_equal_rows(table, create_rows(ids))


def test_copy_of_the_source_in_another_directory_needs_a_replacement(lake):
    directory, table = lake.warehouse / "original", lake.create_table("original")
    write_deltalake(directory, create_rows([1]))
    table.sync(delta=directory)
    copy = shutil.copytree(directory, lake.warehouse / "it's a $COPY")
    write_deltalake(copy, create_rows([2]), mode="append")
    replace_after_refusal(lake, table, vlake.SourceMismatchError, delta=copy)
    assert_equal_rows(table, create_rows([1, 2]))


def test_file_that_is_written_again_with_the_same_size_is_registered_again(lake):
    directory, table = lake.warehouse / "rewritten", lake.create_table("rewritten")
    write_deltalake(directory, create_rows([0]))
    for id in [1, 2]:
        pq.write_table(create_rows([id]), path := directory / "daily.parquet", compression="none")
        add = {"path": path.name, "size": path.stat().st_size, "modificationTime": id}
        add |= {"partitionValues": {}, "dataChange": True}
        commit_delta_actions(directory, [{"add": add}])
        table.sync(delta=directory)
        assert_equal_rows(table, create_rows([0, id]))
        table.request_rebuild(wait=True)


def test_partition_columns_keep_their_types(lake):
    moment = datetime.datetime(2027, 1, 2, 3, 4, 5)
    values = {
        "text": pa.array(["12"]),
        "number": pa.array([-7]),
        "tiny": pa.array([-7], pa.int8()),
        "short": pa.array([-7], pa.int16()),
        "integer": pa.array([-7], pa.int32()),
        "ratio": pa.array([0.5]),
        "threshold": pa.array([0.1], pa.float32()),
        "bound": pa.array([float("inf")]),
        "flag": pa.array([True]),
        "day": pa.array([moment.date()]),
        "local": pa.array([moment]),
        "instant": pa.array([moment.replace(tzinfo=datetime.timezone.utc)]),
        "price": pa.array([decimal.Decimal("12.50")], pa.decimal128(9, 2)),
        "digest": pa.array([b"a\xff"]),
    }
    rows, results = pa.table(create_rows([1]).to_pydict() | values), []
    for name, partition_by in [("stored_types", None), ("partition_types", list(values))]:
        write_deltalake(lake.warehouse / name, rows, partition_by=partition_by)
        table = lake.connection.create_table(name, DIMENSION, attributes=["threshold"])
        table.sync(delta=lake.warehouse / name)
        result = table.search([1] * DIMENSION, columns=list(values), filter="threshold = 0.1")
        results.append(result.select(list(values)))
    assert results[0].schema.types == results[1].schema.types
    assert results[0].to_pylist() == results[1].to_pylist() == pa.table(values).to_pylist()


def test_deleted_row_may_be_invalid_until_a_restore_brings_it_back(lake):
    directory = lake.warehouse / "invalid"
    table = lake.connection.create_table("invalid", DIMENSION, metric="l2", attributes=["title"])
    rows = create_rows(range(8), title=lambda id: "x" * 100_000 if id == 6 else "short")
    vectors = rows["vector"].to_pylist()
    vectors[1:4] = [[float("nan")] * DIMENSION, None, [1.0]]
    rows = rows.set_column(1, "vector", pa.array(vectors, rows["vector"].type))
    write_deltalake(directory, rows[:5], configuration=DELETION_VECTORS)
    write_deltalake(directory, rows[5:], mode="append")
    for deleted_ids in [[1, 2, 3, 6], [0, 1, 2, 3, 6, 7], [0, 1, 2, 3, 4, 6]]:
        set_delta_deletion_vectors(directory, deleted_ids)
        table.sync(delta=directory)
        table.request_rebuild(wait=True)
        assert_equal_rows(table, read_delta(directory)[1])
    assert sorted(table.purge().registered_files.values()) == [1, 5]
    set_delta_deletion_vectors(directory, [2, 3, 6])
    with pytest.raises(vlake.InvalidArgumentError, match="row 1: vector value 0 is NaN"):
        table.sync(delta=directory)
    assert lake.run_command("verify", table.name).returncode == 0


def test_deleted_row_may_have_invalid_text_and_a_list_above_the_size_limit(lake):
    directory = lake.warehouse / "invalid text"
    table = lake.connection.create_table("text", DIMENSION, metric="l2", attributes=["tags"])
    rows = create_rows(range(6), tags=lambda id: ["x" * 100] * (1000 if id == 4 else 2))
    write_deltalake(directory, rows, configuration=DELETION_VECTORS)
    titles = [b"\xff" if id == 3 else f"title {id}".encode() for id in range(6)]
    damaged_rows = rows.set_column(2, "title", pa.array(titles).view(pa.string()))
    pq.write_table(damaged_rows, next(directory.glob("*.parquet")), row_group_size=2)
    for deleted_ids, cause in [([4], "not valid UTF-8"), ([3], "tags")]:
        set_delta_deletion_vectors(directory, deleted_ids)
        with pytest.raises(vlake.InvalidArgumentError, match=cause):
            table.sync(delta=directory)
    set_delta_deletion_vectors(directory, [3, 4])
    table.sync(delta=directory)
    table.request_rebuild(wait=True)
    assert_equal_rows(table, rows.take([0, 1, 2, 5]))


def test_files_from_before_the_vector_column_have_null_vectors(lake):
    directory, table = lake.warehouse / "backfill", lake.create_table("backfill")
    write_deltalake(directory, create_rows([0, 1]).drop_columns("vector"))
    # A source without the column is more likely a mistake than a table of null vectors.
    with pytest.raises(vlake.InvalidArgumentError, match='"vector" is missing'):
        table.sync(delta=directory, skip_null_vectors=True)
    write_deltalake(directory, create_rows([2, 3]), mode="append", schema_mode="merge")
    with pytest.raises(vlake.InvalidArgumentError, match="skip_null_vectors"):
        table.sync(delta=directory)
    table.sync(delta=directory, skip_null_vectors=True)
    table.request_rebuild(wait=True)
    assert_equal_rows(table, create_rows([2, 3]))


def test_followers_end_when_the_table_is_detached(lake):
    directory, table = lake.warehouse / "detached", lake.create_table("detached")
    write_deltalake(directory, create_rows(range(3)))
    versions = table.follow(delta=directory, interval_seconds=0)
    next(versions)
    command = lake.format_command("sync", table.name, "--delta", directory, "--follow")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as follower:
        try:
            follower.stdout.readline()
            table.detach_source()
            table.delete([1])
            wait_until(lambda: follower.poll() is not None or table.get_status().source)
        finally:
            follower.terminate()
        assert (follower.wait(), b"was detached" in follower.stderr.read()) == (1, True)
    with pytest.raises(vlake.InvalidArgumentError, match="was detached"):
        next(versions)
    assert_equal_rows(table, create_rows([0, 2]))


def test_add_files_refuses_a_table_whose_root_the_node_does_not_read(tmp_path):
    write_deltalake(tmp_path / "root", create_rows(range(4), day=lambda id: id), partition_by="day")
    (tmp_path / "store").mkdir()
    (tmp_path / "store/link").symlink_to(tmp_path / "root/day=1")
    name = next(tmp_path.glob("root/day=2/*.parquet")).name
    for store, paths in [("store", [tmp_path / "root/day=0", "link"]), ("root/day=2", [name])]:
        with run_lake(tmp_path / store, tmp_path / "root/day=0") as lake:
            table = lake.create_table("items")
            for path in paths:
                with pytest.raises(vlake.InvalidArgumentError, match="is a Delta Lake table"):
                    table.add_files(path)


def test_filter_sees_partition_values_and_deletion_vectors(lake):
    directory = lake.warehouse / "filtered"
    table = lake.connection.create_table("filtered", DIMENSION, metric="l2", attributes=["tenant"])
    options = {"partition_by": ["tenant"], "configuration": DELETION_VECTORS}
    write_deltalake(directory, create_tenant_rows(range(300)), **options)
    for deleted_ids in [[1], [1, 4]]:
        set_delta_deletion_vectors(directory, deleted_ids)
        table.sync(delta=directory)
        expected = [{"id": id, "tenant": "07"} for id in range(1, 300, 3) if id not in deleted_ids]
        assert search_rows(table, ["tenant"], filter="tenant = '07'") == expected
        table.wait_until_indexed()
        assert search_rows(table, ["tenant"], filter="tenant = '07'") == expected


def test_null_vectors_are_refused_or_skipped_and_deletes_keep_their_positions(lake):
    directory, table = lake.warehouse / "nulls", lake.create_table("nulls")
    rows = create_rows(range(6))
    vectors = pa.array([None, None, *rows["vector"].to_pylist()[2:]], rows["vector"].type)
    write_deltalake(
        directory, rows.set_column(1, "vector", vectors), configuration=DELETION_VECTORS
    )
    with pytest.raises(vlake.InvalidArgumentError, match="null"):
        table.sync(delta=directory)
    assert table.get_status().source is None
    for deleted_ids, expected_ids in [([1, 3], [2, 4, 5]), ([1, 3, 5], [2, 4])]:
        set_delta_deletion_vectors(directory, deleted_ids)
        table.sync(delta=directory, skip_null_vectors=True)
        assert_equal_rows(table, create_rows(expected_ids))


def test_purge_lists_a_file_whose_null_vector_row_the_source_has_deleted(lake):
    directory, table = lake.warehouse / "purged-nulls", lake.create_table("purged-nulls")
    rows = create_rows(range(3))
    vectors = pa.array([None, *rows["vector"].to_pylist()[1:]], rows["vector"].type)
    write_deltalake(
        directory, rows.set_column(1, "vector", vectors), configuration=DELETION_VECTORS
    )
    table.sync(delta=directory, skip_null_vectors=True)
    assert table.purge().registered_files == {}
    set_delta_deletion_vectors(directory, [0])
    # The second table gets the file together with its delete.
    tables = [table, lake.create_table("purged-nulls-later")]
    for table in tables:
        table.sync(delta=directory, skip_null_vectors=True)
        assert list(table.purge().registered_files.values()) == [1]
    DeltaTable(directory).restore(0)
    for table in tables:
        table.sync(delta=directory, skip_null_vectors=True)
        assert table.purge().registered_files == {}


def test_following_table_refuses_other_writes_until_it_is_detached(lake):
    directory, table = lake.warehouse / "owned", lake.create_table("owned")
    write_deltalake(directory, create_rows(range(5)))
    with pytest.raises(vlake.InvalidArgumentError, match="vlake sync --delta"):
        table.add_files(directory)
    table.sync(delta=directory)
    for write in [lambda: table.append(create_rows([9])), lambda: table.delete([1])]:
        with pytest.raises(vlake.InvalidArgumentError, match="owned"):
            write()
    assert table.detach_source().source is None
    table.append(create_rows([9]))
    with pytest.raises(vlake.InvalidArgumentError, match="rows that were appended"):
        table.sync(delta=directory)
    assert_equal_rows(table, create_rows([*range(5), 9]))


def test_unsupported_and_damaged_sources_are_refused_with_their_cause(lake, tmp_path):
    table = lake.create_table("refusals")

    def assert_command_fails(directory, cause):
        result = lake.run_command("sync", table.name, "--delta", directory)
        assert (result.returncode, cause in result.stderr) == (1, True), result.stderr

    def create_source(name, **options):
        write_deltalake(lake.warehouse / name, create_rows(range(5)), **options)
        return lake.warehouse / name

    assert_command_fails("absent", "no file in _delta_log")
    assert_command_fails("gs://bucket/table", "neither in a directory nor on S3")
    write_deltalake(tmp_path, create_rows(range(5)))
    assert_command_fails(tmp_path, "below no --source")
    mapped = create_source("mapped", configuration={"delta.columnMapping.mode": "name"})
    assert_command_fails(mapped, "column mapping")
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": ["futureFeature"], "writerFeatures": ["futureFeature"]}
    commit_delta_actions(directory := create_source("future"), [{"protocol": protocol}])
    assert_command_fails(directory, "futureFeature")
    (file := next(create_source("lost").glob("*.parquet"))).unlink()
    assert_command_fails(file.parent, file.name)
    directory = create_source("damaged", configuration=DELETION_VECTORS)
    set_delta_deletion_vectors(directory, [1])
    vector_file = next(directory.glob("*.bin"))
    vector_file.write_bytes(vector_file.read_bytes()[:-1] + b"?")
    assert_command_fails(directory, "checksum")
    write_deltalake(lake.store / table.name, create_rows(range(5)))
    assert_command_fails(table.name, "a vacuum would delete them")
    assert table.get_status().file_count == 0


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
@pytest.mark.parametrize("name", ["store/in side", "warehouse/out side"])
def test_source_on_minio_is_followed(name, monkeypatch):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    location, options = f"s3://lake/delta/{name}", S3_VARIABLES | {"AWS_ALLOW_HTTP": "true"}
    with run_lake("s3://lake/delta/store", "s3://lake/delta/warehouse") as lake:
        table = lake.create_table(name.split("/")[0] + "_table")
        for ids in [range(30), range(30, 60)]:
            write_deltalake(
                location,
                create_tenant_rows(ids),
                mode="append",
                partition_by=["tenant"],
                storage_options=options,
            )
            source = DeltaTable(location, storage_options=options)
            source.create_checkpoint()
            source.delete(f"id = {ids[0]}")
            table.sync(delta=location)
            assert_equal_rows(table, read_delta(location, storage_options=options)[1])


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_add_files_refuses_a_table_on_minio_whose_root_is_above_the_source(monkeypatch, tmp_path):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    location, options = "s3://lake/delta/above", S3_VARIABLES | {"AWS_ALLOW_HTTP": "true"}
    rows = create_rows([1], day=lambda id: id)
    write_deltalake(location, rows, partition_by="day", storage_options=options)
    with (
        run_lake(tmp_path, f"{location}/day=1") as lake,
        pytest.raises(vlake.InvalidArgumentError, match="is a Delta Lake table"),
    ):
        lake.create_table("items").add_files(f"{location}/day=1")


def test_overwrite_gives_a_column_its_new_type(lake):
    directory, table = lake.warehouse / "new_type", lake.create_table("new_type")
    for day in ["2020-01-01", datetime.date(2020, 1, 1)]:
        rows = create_rows([1]).append_column("day", pa.array([day]))
        write_deltalake(directory, rows, mode="overwrite", schema_mode="overwrite")
        table.sync(delta=directory)
        assert table.get([1], columns=["day"])["day"].to_pylist() == [day]


def test_column_gets_its_new_type_if_the_old_files_leave_over_several_syncs(lake):
    directory, table = lake.warehouse / "slow_type", lake.create_table("slow_type")
    prices = [pa.array([decimal.Decimal("1.50")], pa.decimal128(it, 2)) for it in [9, 20]]
    write_deltalake(directory, create_rows([1]).append_column("price", prices[0]))
    table.sync(delta=directory)
    [old_path] = directory.glob("*.parquet")
    rows = create_rows([2]).append_column("price", prices[1])
    write_deltalake(directory, rows, mode="overwrite", schema_mode="overwrite")
    action = {"path": old_path.name, "size": old_path.stat().st_size, "partitionValues": {}}
    action |= {"modificationTime": 0, "dataChange": True}
    for name, ids in [("add", [1, 2]), ("remove", [2])]:
        commit_delta_actions(directory, [{name: action}])
        table.sync(delta=directory)
        column = table.get([1, 2], columns=["price"])["price"]
        assert (column.type, column.to_pylist()) == (
            prices[1].type,
            prices[1].to_pylist() * len(ids),
        )


def test_inferred_float_attribute_takes_the_narrower_type_of_the_source(lake):
    directory = lake.warehouse / "narrowed"
    table = lake.connection.create_table("narrowed", DIMENSION, metric="l2", attributes=["ratio"])
    for name, value_type in [("float64", pa.float64()), ("float32", pa.float32())]:
        rows = create_rows([1]).append_column("ratio", pa.array([0.1], value_type))
        write_deltalake(directory, rows, mode="overwrite", schema_mode="overwrite")
        table.sync(delta=directory)
        assert table.get_status().attribute_types == {"ratio": name}
        assert search_rows(table, filter="ratio = 0.1") == [{"id": 1}]


def test_inferred_float_attribute_takes_the_wider_type_of_a_restored_source(lake):
    directory = lake.warehouse / "widened"
    table = lake.connection.create_table("widened", DIMENSION, metric="l2", attributes=["ratio"])
    # The second value is the 32-bit float that is nearest to 0.1.
    for ratios in [pa.array([0.1, 0.10000000149011612]), pa.array([0.1, 0.2], pa.float32())]:
        rows = create_rows([1, 2]).append_column("ratio", ratios)
        write_deltalake(directory, rows, mode="overwrite", schema_mode="overwrite")
        table.sync(delta=directory)
    DeltaTable(directory).restore(0)
    table.sync(delta=directory)
    assert search_rows(table, filter="ratio = 0.1") == [{"id": 1}]
    assert search_rows(table, filter="ratio > 0.1") == [{"id": 2}]
    assert table.get_status().attribute_types == {"ratio": "float64"}


def test_declared_type_of_a_partition_attribute_stays_after_an_empty_version(lake):
    directory, types = lake.warehouse / "declared", {"ratio": "float64"}
    table = lake.connection.create_table(
        "declared", DIMENSION, attributes=["ratio"], attribute_types=types
    )
    rows = create_rows([1]).append_column("ratio", pa.array([0.1], pa.float32()))
    for _ in range(2):
        write_deltalake(directory, rows, partition_by=["ratio"], mode="append")
        table.sync(delta=directory)
        assert table.get_status().attribute_types == types
        DeltaTable(directory).delete()
        table.sync(delta=directory)


def test_rewrite_of_files_with_different_types_gives_a_column_its_type(lake):
    directory, table = lake.warehouse / "mixed_types", lake.create_table("mixed_types")
    price = decimal.Decimal("1.50")

    def write_price(row_id, precision, location, **options):
        prices = pa.array([price], pa.decimal128(precision, 2))
        write_deltalake(location, create_rows([row_id]).append_column("price", prices), **options)

    write_price(1, 20, directory)
    # A file keeps its narrower type when the column is widened.
    write_price(2, 9, directory / "narrow")
    [path] = (directory / "narrow").glob("*.parquet")
    action = {"path": f"narrow/{path.name}", "size": path.stat().st_size, "partitionValues": {}}
    commit_delta_actions(directory, [{"add": action | {"modificationTime": 0, "dataChange": True}}])
    assert table.sync(delta=directory).added_file_count == 2
    write_price(3, 20, directory, mode="overwrite")
    table.sync(delta=directory)
    assert table.get([3], columns=["price"])["price"].to_pylist() == [price]


@pytest.mark.parametrize("commit_count", [1, 3])
def test_restored_log_that_has_grown_again_needs_a_replacement(lake, tmp_path, commit_count):
    table = lake.create_table(f"branched{commit_count}")
    directory = lake.warehouse / table.name
    write_deltalake(directory, create_rows([1, 2, 3]))
    shutil.copytree(directory, tmp_path / "backup")
    DeltaTable(directory).delete("id = 2")
    table.sync(delta=directory)
    shutil.rmtree(directory / "_delta_log")
    shutil.copytree(tmp_path / "backup/_delta_log", directory / "_delta_log")
    for row_id in range(4, 4 + commit_count):
        write_deltalake(directory, create_rows([row_id]), mode="append")
    replace_after_refusal(lake, table, vlake.StaleMetadataError, delta=directory)
    assert_equal_rows(table, read_delta(directory)[1])


@pytest.mark.parametrize(
    ("name", "stored_values"), [("renamed", ["a", None]), ("retyped", [1.5, 2.5])]
)
def test_partition_value_overrides_a_stored_column(lake, name, stored_values):
    table = lake.connection.create_table(name, DIMENSION, metric="l2", attributes=["tenant"])
    directory, rows = lake.warehouse / name, create_rows([1, 2], tenant=lambda _: "b")
    write_deltalake(directory, rows[:0], partition_by=["tenant"])
    path = directory / "converted.parquet"
    pq.write_table(create_rows([1, 2]).append_column("tenant", pa.array(stored_values)), path)
    action = {"path": path.name, "size": path.stat().st_size, "modificationTime": 0}
    action |= {"partitionValues": {"tenant": "b"}, "dataChange": True}
    commit_delta_actions(directory, [{"add": action}])
    table.sync(delta=directory)
    for _ in range(2):
        assert_equal_rows(table, rows)
        assert search_rows(table, filter="tenant = 'b'") == [{"id": 1}, {"id": 2}]
        table.request_rebuild(wait=True)
    table.detach_source()
    table.update(filter="id = 1", values={"title": "new"})
    table.set_attributes([])
    assert table.scan(columns=["tenant"]).read_all()["tenant"].to_pylist() == ["b", "b"]
