"""Tables that commit 081f52b synced, in format version 2. `write_sync_fixture.py` wrote them."""

import json
import shutil
from pathlib import Path
from urllib.request import Request, urlopen

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from lake_support import (
    DIMENSION,
    assert_equal_rows,
    assert_refused,
    create_rows,
    create_source,
    open_catalog,
    run_lake,
    run_named_command,
    search_rows,
)
from write_sync_fixture import ESCAPED_STRUCT, PARTITIONS, create_rows_with_null_vector

import vlake

FIXTURE = Path(__file__).parent / "fixtures/format-2-sync/store"


@pytest.fixture
def lake(tmp_path):
    store = shutil.copytree(FIXTURE, tmp_path / "store", copy_function=shutil.copyfile)
    (tmp_path / "warehouse").mkdir()
    with run_lake(store, tmp_path / "warehouse") as lake:
        yield lake


def test_only_new_files_need_skip_null_vectors(lake):
    table = lake.connection.open_table("nulls")
    assert table.sync(delta="in/nulls").added_file_count == 1
    assert_equal_rows(table, create_rows([2]))
    write_deltalake(lake.store / "in/nulls", create_rows_with_null_vector([3, 4]), mode="append")
    with pytest.raises(vlake.InvalidArgumentError, match="null"):
        table.sync(delta="in/nulls")


def test_struct_with_an_escaped_field_name_keeps_its_type(lake):
    table = lake.connection.open_table("escaped")
    location = max(lake.store.glob("in/escaped/metadata/*.json")).relative_to(lake.store)
    table.sync(iceberg=location)
    assert table.get([1], columns=["details"])["details"].to_pylist() == [ESCAPED_STRUCT]


@pytest.mark.parametrize("is_current_first", [False, True])
@pytest.mark.parametrize("directory", ["store/in/escaped", "warehouse/dropped"])
def test_stale_response_of_another_table_is_refused_after_an_upgrade(
    lake, tmp_path, directory, is_current_first
):
    table = lake.connection.open_table("escaped")
    location = max(lake.store.glob("in/escaped/metadata/*.json")).relative_to(lake.store)
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        other_location = str(tmp_path / directory)
        other_source = create_source(catalog, "escaped", create_rows([7]), location=other_location)
        if is_current_first:
            table.sync(iceberg=location)
        message = assert_refused(table, vlake.SourceMismatchError, iceberg=other_source)
    table.sync(iceberg=location)
    assert search_rows(table) == [{"id": 1}]
    run_named_command(lake, message)
    assert search_rows(table) == [{"id": 7}]


def test_earlier_metadata_file_is_refused_after_an_upgrade(lake):
    location = min(lake.store.glob("in/escaped/metadata/*.json")).relative_to(lake.store)
    table = lake.connection.open_table("escaped")
    assert_refused(table, vlake.StaleMetadataError, iceberg=location)


def test_partition_columns_get_their_types(lake):
    table, names = lake.connection.open_table("partitions"), ["price", "digest", "level"]
    table.sync(delta="in/partitions")
    results = table.search([1] * DIMENSION, columns=names)
    assert [results[name][0] for name in names] == [PARTITIONS[name][0] for name in names]


def test_attribute_of_a_float_partition_can_become_float32(lake):
    table = lake.connection.open_table("partitions")
    table.sync(delta="in/partitions")
    table.set_attributes(["ratio"], {"ratio": "float32"})
    table.request_rebuild(wait=True)
    assert search_rows(table, filter="ratio = 0.1") == [{"id": 1}]
    body = json.dumps({"vector": [1] * DIMENSION, "k": 1, "columns": ["ratio"]}).encode()
    headers = {"Content-Type": "application/json"}
    with urlopen(Request(f"{lake.url}/v1/tables/partitions/search", body, headers)) as response:
        assert json.load(response)["results"][0]["columns"] == {"ratio": 0.1}


def test_attribute_of_a_float_partition_matches_its_literal(lake):
    table = lake.connection.open_table("partitions")
    table.sync(delta="in/partitions")
    assert search_rows(table, filter="ratio = 0.1") == [{"id": 1}]
    assert search_rows(table, filter="ratio = 0.10000000149011612") == [{"id": 1}]
    status = table.get_status()
    assert (status.attribute_types["ratio"], status.pending_attributes) == ("float32", [])


@pytest.mark.parametrize("is_null_first", [False, True])
def test_attribute_of_a_float_partition_becomes_float32_after_an_empty_version(lake, is_null_first):
    table, directory = lake.connection.open_table("partitions"), lake.store / "in/partitions"
    DeltaTable(directory).delete()
    table.sync(delta="in/partitions")
    rows = create_rows([2]).select(["id", "vector"])
    for name, values in PARTITIONS.items():
        rows = rows.append_column(name, values)
    if is_null_first:
        null_rows = rows.set_column(0, "id", pa.array([3]))
        null_rows = null_rows.set_column(2, "ratio", pa.nulls(1, pa.float32()))
        write_deltalake(directory, null_rows, mode="append")
        table.sync(delta="in/partitions")
    write_deltalake(directory, rows, mode="append")
    table.sync(delta="in/partitions")
    assert search_rows(table, filter="ratio = 0.1") == [{"id": 2}]
    assert search_rows(table, filter="ratio > 0.1") == []
    assert table.get([2], columns=["ratio"])["ratio"].combine_chunks() == PARTITIONS["ratio"]
