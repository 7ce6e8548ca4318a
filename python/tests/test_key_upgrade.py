"""Repeats the keyed writes of earlier releases, which `write_key_fixture.py` has committed."""

import json
import shutil
from pathlib import Path

import pytest
from conftest import fetch_json, run_node
from write_key_fixture import ROW_COUNT, TABLE, append_deferred_rows, ingest_file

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
        result = ingest_file(url, directory / "ingest")
        check_row_count(url)
    assert (result.returncode, "an earlier release" in result.stderr) == (1, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="081f52b did not record `defer`")
def test_deferred_append_of_format_2_repeats_with_its_first_snapshot(directory: Path) -> None:
    with run_node(directory / "append/store") as (_, url):
        response = append_deferred_rows(url)
        check_row_count(url)
    assert response == json.loads((directory / "append/response.json").read_text())
