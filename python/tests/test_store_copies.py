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


def test_activated_copy_that_is_copied_back_over_its_original_is_read_only(original, tmp_path):
    copy = tmp_path / "copy"
    subprocess.run(["cp", "--archive", original, copy], check=True)
    with run_node(copy) as (_, url), vlake.connect(url) as connection:
        connection.open_table("items").activate()
        connection.open_table("items").append(ROWS)
    # The log has not arrived yet. `cp` writes the token into the file of the original one.
    subprocess.run(["cp", "--archive", copy / "_active", original], check=True)
    subprocess.run(["cp", "--archive", copy / "items/write-token", original / "items"], check=True)
    with run_node(original) as (_, url), vlake.connect(url) as connection:
        table = connection.open_table("items")
        with pytest.raises(vlake.TableInactiveError):
            table.append(ROWS)


def test_store_that_is_renamed_and_gets_another_mode_stays_writable(original, tmp_path):
    if subprocess.check_output(["stat", "--format=%W", original]).strip() == b"0":
        pytest.skip("the file system records no creation times")
    store = original.rename(tmp_path / "renamed")
    subprocess.run(["chmod", "--recursive", "g+w", store], check=True)
    with run_node(store) as (_, url), vlake.connect(url) as connection:
        connection.open_table("items").append(ROWS)
