"""What the followers of both clients report."""

import json
import shutil
import subprocess

import pytest
from conftest import wait_until
from deltalake import DeltaTable, write_deltalake
from lake_support import create_rows, run_lake


@pytest.fixture
def lake(tmp_path):
    (tmp_path / "warehouse").mkdir()
    with run_lake(tmp_path / "store", tmp_path / "warehouse") as lake:
        yield lake


def create_source_again(directory, ids):
    shutil.rmtree(directory, ignore_errors=True)
    write_deltalake(directory, create_rows(ids))


def test_python_follower_yields_a_table_that_was_created_again(lake, monkeypatch):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    create_source_again(directory, [1])
    versions = table.follow(delta=directory, interval_seconds=0)
    next(versions)
    create_source_again(directory, [2])
    sync_after, results = table._sync_after, []

    def sync_once(*arguments):
        assert not results, "the follower has omitted a change"
        results.append(sync_after(*arguments))
        return results[0]

    monkeypatch.setattr(table, "_sync_after", sync_once)
    assert next(versions).source.version == "0"


def test_follower_waits_while_the_directory_of_its_source_is_absent(lake, monkeypatch):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    create_source_again(directory, [1])
    versions, sync_after = table.follow(delta=directory, interval_seconds=0), table._sync_after
    next(versions)
    shutil.rmtree(directory)

    def sync_before_creation(*arguments):
        try:
            return sync_after(*arguments)
        finally:
            write_deltalake(directory, create_rows([2]), mode="ignore")

    monkeypatch.setattr(table, "_sync_after", sync_before_creation)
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
    create_source_again(directory, [0])
    versions, sync_after = table.follow(delta=directory, interval_seconds=0), table._sync_after
    next(versions)
    for row_id in [1, 2]:
        write_deltalake(directory, create_rows([row_id]), mode="append")
    DeltaTable(directory).create_checkpoint()
    for pattern in patterns:
        for path in directory.glob(pattern):
            path.unlink()

    def sync_before_creation(*arguments):
        monkeypatch.undo()
        try:
            return sync_after(*arguments)
        finally:
            create_source_again(directory, [7])

    monkeypatch.setattr(table, "_sync_after", sync_before_creation)
    assert next(versions).removed_file_count == 1
    assert "no source table" in caplog.text


def test_command_follower_waits_only_for_a_source_that_has_existed(lake, tmp_path):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    arguments = ["--delta", directory, "--follow", "--interval-seconds", "0.02"]
    command = lake.format_command("sync", table.name, *arguments)
    assert subprocess.run(command, timeout=60, check=False).returncode == 1
    write_deltalake(directory, create_rows([1]))
    write_deltalake(tmp_path / "again", create_rows([2]))
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as follower:
        try:
            follower.stdout.readline()
            directory.rename(tmp_path / "old")
            assert any(line.startswith("warning: no source table") for line in follower.stderr)
            (tmp_path / "again").rename(directory)
            assert '"removed_file_count":1' in follower.stdout.readline()
        finally:
            follower.kill()


def test_command_follower_prints_a_table_that_was_created_again(lake, tmp_path):
    directory, table = lake.warehouse / "items", lake.create_table("items")
    write_deltalake(directory, create_rows([1]))
    write_deltalake(tmp_path / "again", create_rows([2]))
    arguments = ["--delta", directory, "--follow", "--interval-seconds", "0.02"]
    command = lake.format_command("sync", table.name, *arguments)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            follower.stdout.readline()
            # The follower never finds the directory without a table.
            for pattern in ["*.parquet", "_delta_log/*.json"]:
                [path] = (tmp_path / "again").glob(pattern)
                path.replace(directory / path.relative_to(tmp_path / "again"))
            wait_until(lambda: table.get([2]).num_rows == 1)
            write_deltalake(directory, create_rows([3]), mode="append")
            assert json.loads(follower.stdout.readline())["source"]["version"] == "0"
        finally:
            follower.terminate()
