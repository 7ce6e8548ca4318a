"""Which changes of a directory store leave its tables writable."""

import subprocess

import pytest
from conftest import run_node

import vlake

ROWS = [{"id": 1, "vector": [1.0]}]


@pytest.fixture
def original(tmp_path):
    with run_node(tmp_path / "original") as (_, url), vlake.connect(url) as connection:
        connection.create_table("items", dimension=1).append(ROWS)
    return tmp_path / "original"


@pytest.mark.parametrize("flags", ["--recursive", "--archive", "-al"])
def test_copy_of_a_whole_store_is_read_only_until_it_is_activated(original, tmp_path, flags):
    subprocess.run(["cp", flags, original, tmp_path / "copy"], check=True)
    with run_node(tmp_path / "copy") as (_, url), vlake.connect(url) as connection:
        table = connection.open_table("items")
        assert table.get_status().row_count == 1
        with pytest.raises(vlake.TableInactiveError, match="vlake activate items"):
            table.append(ROWS)
        table.activate()
    with run_node(tmp_path / "copy") as (_, url), vlake.connect(url) as connection:
        connection.open_table("items").append(ROWS)


def test_store_that_is_renamed_and_gets_another_mode_stays_writable(original, tmp_path):
    if subprocess.check_output(["stat", "--format=%W", original]).strip() == b"0":
        pytest.skip("the file system records no creation times")
    store = original.rename(tmp_path / "renamed")
    subprocess.run(["chmod", "--recursive", "g+w", store], check=True)
    with run_node(store) as (_, url), vlake.connect(url) as connection:
        connection.open_table("items").append(ROWS)
