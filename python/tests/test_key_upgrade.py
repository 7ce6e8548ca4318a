"""Repeats the keyed writes of earlier releases, which `write_key_fixture.py` has committed."""

import json
import os
import shutil
from pathlib import Path

import pytest
from conftest import fetch_json, run_node
from test_commands import list_ids, run_command
from write_key_fixture import ROW_COUNT, TABLE, append_deferred_rows, ingest_file

import vlake

FIXTURE = Path(__file__).parent / "fixtures/keyed-writes"


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    # The copies get the current time, so no key has expired.
    return shutil.copytree(FIXTURE, tmp_path / "copy", copy_function=shutil.copyfile)


def check_row_count(url: str) -> None:
    """Raises no `AssertionError`, which an expected failure would accept."""
    status = fetch_json(f"{url}/v1/tables/{TABLE}")
    if (status["row_count"], status["pending_row_count"]) != (ROW_COUNT, 0):
        pytest.fail(f"the repeat has changed the table: {status}")


def test_keyed_ingest_of_the_first_release_is_not_committed_again(directory: Path) -> None:
    with run_node(directory / "ingest/store") as (_, url):
        # A copy of a store of that release cannot be told from a backup.
        run_command(url, "activate", TABLE).check_returncode()
        result = ingest_file(url, directory / "ingest")
        check_row_count(url)
    assert (result.returncode, "an earlier release" in result.stderr) == (1, True)


def test_deferred_append_of_format_2_repeats_with_its_first_snapshot(directory: Path) -> None:
    with run_node(directory / "append/store") as (_, url):
        response = append_deferred_rows(url)
        check_row_count(url)
    assert response == json.loads((directory / "append/response.json").read_text())


@pytest.fixture
def stopped_loads(directory, monkeypatch):
    """Yield a node's URL, the input of the loads that c75ed3f left, and the append's record."""
    directory = (directory / "stopped").resolve()
    monkeypatch.setenv("XDG_STATE_HOME", str(directory / "state"))
    [record] = directory.glob("state/vlake/loads/*")
    record.write_text(record.read_text().replace("DIRECTORY", str(directory)))
    with run_node(directory / "store") as (_, url):
        yield url, directory / "rows.jsonl", record


@pytest.mark.parametrize("name", ["append", "upsert"])
def test_stopped_load_is_refused_with_its_key_on_another_machine(stopped_loads, name):
    url, path, record = stopped_loads
    table, key = vlake.connect(url).open_table(name), json.loads(record.read_text())["key"]
    record.unlink()
    flags = (
        ["--upsert", "--idempotency-key=job"] if name == "upsert" else ["--idempotency-key", key]
    )
    for batch_size in ["1MiB", "1"]:
        result = run_command(url, "ingest", name, path, "--batch-size", batch_size, *flags)
        assert (result.returncode, "which cannot resume" in result.stderr) == (1, True)
        assert list_ids(table) == ([0] if name == "upsert" else [0, 2, 3])
    run_command(url, "ingest", name, path, "--upsert").check_returncode()
    assert list_ids(table) == [0, 1, 2, 3]


@pytest.mark.parametrize("change", ["none", "batch size", "expiry", "delete", "revocation"])
def test_stopped_append_is_refused_without_its_key(stopped_loads, change):
    url, path, record = stopped_loads
    table = vlake.connect(url).open_table("append")
    if change == "expiry":
        os.utime(record, (0, 0))
    if change == "delete":
        table.delete([9])
    if change == "revocation":
        table.delete([], idempotency_key=json.loads(record.read_text())["key"] + "/1")
    arguments = ["ingest", "append", path, *["--batch-size=1"] * (change != "batch size")]
    result = run_command(url, *arguments)
    assert (result.returncode, "--upsert" in result.stderr, list_ids(table)) == (1, True, [0, 2, 3])
    run_command(url, *arguments, "--upsert").check_returncode()
    assert (list_ids(table), record.exists()) == ([0, 1, 2, 3], False)
