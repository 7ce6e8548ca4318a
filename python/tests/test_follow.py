"""What the followers of both clients report."""

import shutil
import subprocess

import pytest
from deltalake import DeltaTable, write_deltalake
from lake_support import assert_equal_rows, create_rows, run_lake, run_named_command, search_rows

import vlake


@pytest.fixture
def lake(tmp_path):
    (tmp_path / "warehouse").mkdir()
    with run_lake(tmp_path / "store", tmp_path / "warehouse") as lake:
        yield lake


def test_python_follower_ends_at_a_table_that_was_created_again(lake):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    write_deltalake(directory, create_rows([1]))
    versions = table.follow(delta=directory, interval_seconds=0)
    next(versions)
    shutil.rmtree(directory / "_delta_log")
    write_deltalake(directory, create_rows([2]))
    with pytest.raises(vlake.SourceMismatchError) as refusal:
        next(versions)
    assert search_rows(table) == [{"id": 1}]
    run_named_command(lake, str(refusal.value))
    assert_equal_rows(table, create_rows([2]))


def test_follower_waits_while_the_directory_of_its_source_is_absent(lake, monkeypatch):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    write_deltalake(directory, create_rows([1]))
    versions, sync_after = (
        table.follow(delta=directory, interval_seconds=0),
        vlake.Table._sync_after,
    )
    next(versions)
    moved_directory = directory.rename(lake.warehouse / "moved")

    def sync_before_repair(*arguments):
        monkeypatch.undo()
        try:
            return sync_after(*arguments)
        finally:
            write_deltalake(moved_directory.rename(directory), create_rows([2]), mode="append")

    monkeypatch.setattr(vlake.Table, "_sync_after", sync_before_repair)
    assert next(versions).is_changed


@pytest.mark.parametrize(
    "patterns",
    [
        ["_delta_log/*0.json", "_delta_log/*checkpoint*"],
        ["_delta_log/*1.json", "_delta_log/*checkpoint*"],
        ["_delta_log/*0.json", "_delta_log/*.parquet"],
        ["*.parquet"],
    ],
)
def test_follower_waits_while_its_source_is_partly_deleted(lake, monkeypatch, caplog, patterns):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    write_deltalake(directory, create_rows([0]))
    versions, sync_after = (
        table.follow(delta=directory, interval_seconds=0),
        vlake.Table._sync_after,
    )
    next(versions)
    for row_id in [1, 2]:
        write_deltalake(directory, create_rows([row_id]), mode="append")
    DeltaTable(directory).create_checkpoint()
    intact_directory = shutil.copytree(directory, lake.warehouse / "intact")
    for pattern in patterns:
        for path in directory.glob(pattern):
            path.unlink()

    def sync_before_repair(*arguments):
        monkeypatch.undo()
        try:
            return sync_after(*arguments)
        finally:
            shutil.copytree(intact_directory, directory, dirs_exist_ok=True)

    monkeypatch.setattr(vlake.Table, "_sync_after", sync_before_repair)
    assert next(versions).added_file_count == 2
    assert "no source table" in caplog.text


def test_command_follower_waits_only_for_a_source_that_has_existed(lake, tmp_path):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    arguments = ["--delta", directory, "--follow", "--interval-seconds", "0.02"]
    command = lake.format_command("sync", table.name, *arguments)
    assert subprocess.run(command, timeout=60, check=False).returncode == 1
    write_deltalake(directory, create_rows([1]))
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as follower:
        try:
            follower.stdout.readline()
            directory.rename(tmp_path / "old")
            assert any(line.startswith("warning: no source table") for line in follower.stderr)
            write_deltalake(tmp_path / "old", create_rows([2]), mode="overwrite")
            (tmp_path / "old").rename(directory)
            assert '"removed_file_count":1' in follower.stdout.readline()
        finally:
            follower.kill()


def test_command_follower_exits_at_a_table_that_was_created_again(lake, tmp_path):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    write_deltalake(directory, create_rows([1]))
    write_deltalake(tmp_path / "again", create_rows([2]))
    arguments = ["--delta", directory, "--follow", "--interval-seconds", "0.02"]
    command = lake.format_command("sync", table.name, *arguments)
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as follower:
        try:
            follower.stdout.readline()
            # The follower never finds the directory without a table.
            for pattern in ["*.parquet", "_delta_log/*.json"]:
                [path] = (tmp_path / "again").glob(pattern)
                path.replace(directory / path.relative_to(tmp_path / "again"))
            _, message = follower.communicate(timeout=60)
        finally:
            follower.kill()
    assert follower.returncode == 1
    run_named_command(lake, message)
    assert_equal_rows(table, create_rows([2]))
