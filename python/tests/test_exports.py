"""Directories, large inputs and every column type keep their values on each way into a table."""

import datetime
import subprocess
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, CreateTable, run_node

import vlake

ROWS = {"id": [0, 1], "vector": [[1.0, 0.0], [0.0, 1.0]]}


def run_ingest(url: str, table: vlake.Table, *arguments: Any) -> "subprocess.CompletedProcess[str]":
    command = [BINARY, "ingest", table.name, *arguments, "--url", url]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def read_columns(table: vlake.Table, names: list[str]) -> dict[str, Any]:
    return table.search([1, 1], k=100, columns=names).sort_by("id").select(names).to_pydict()


def write_duckdb_types(path: Path) -> dict[str, Any]:
    duckdb.sql(f"""copy (select * from (values
        (0, [1, 0]::tinyint[], interval '14 months 3 days 1.5 seconds', map {{1: 'a'}},
         'b'::enum('a', 'b'), time '24:00:00',
         uuid '550e8400-e29b-41d4-a716-446655440000', '-inf'::double),
        (1, [0, 1], null, map {{}}, null, time '01:02:03.5', null, 0.1))
        as rows(id, vector, span, labels, kind, clock, key, score)) to '{path}'""")
    return {
        "span": ["P14M3DT1.5S", None],
        "labels": [[(1, "a")], []],
        "kind": ["b", None],
        "clock": ["24:00:00", "01:02:03.500"],
        "key": ["550e8400-e29b-41d4-a716-446655440000", None],
        "score": [-np.inf, 0.1],
    }


def write_duckdb_version_2(path: Path) -> dict[str, Any]:
    """Its deltas overflow 32 bits, its null arrays are padded, and it shreds variants."""
    duckdb.sql(f"""copy (select * from (values
        (0, [1, 0], 2147483647, [[1, 2], null]::int[2][], {{'a': 1, 'b': [1.5, null]}}::variant),
        (1, [0, 1], -2147483647, null, {{'a': 2, 'c': {{'d': date '2020-01-02'}}}}::variant))
        as rows(id, vector, hash, pairs, payload)) to '{path}' (parquet_version v2)""")
    return {
        "hash": [2147483647, -2147483647],
        "pairs": [[[1, 2], None], None],
        "payload": ['{"b":["1.5",null],"a":1}', '{"c":{"d":"2020-01-02"},"a":2}'],
    }


def write_polars_types(path: Path) -> dict[str, Any]:
    values = [-(1 << 127), (1 << 100) + 1]
    waits = [datetime.timedelta(seconds=-1.5), None]
    pl.DataFrame(ROWS | {"hash": pl.Series(values, dtype=pl.Int128), "wait": waits}).write_parquet(
        path
    )
    return {"hash": values, "wait": waits}


def write_spark_types(path: Path) -> dict[str, Any]:
    times = [datetime.datetime(9999, 12, 31, 1, 2, 3, 4), datetime.datetime(1, 1, 1)]
    rows = pa.table(ROWS | {"valid_to": times, "price": [Decimal("-0.50"), Decimal("12.25")]})
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    return {
        "valid_to": times,
        "price": rows["price"].to_pylist(),
    }


def write_pandas_types(path: Path) -> dict[str, Any]:
    times = pd.to_datetime(["2020-07-01T12:00:00.000000001Z", None]).tz_convert("Europe/Paris")
    pd.DataFrame({"vector": ROWS["vector"], "at": times}).rename_axis("id").to_parquet(path)
    return {"at": [times[0], None]}


@pytest.mark.parametrize(
    "write_file",
    [
        write_duckdb_types,
        write_duckdb_version_2,
        write_polars_types,
        write_spark_types,
        write_pandas_types,
    ],
)
def test_types_keep_their_values(
    store: Path, url: str, create_table: CreateTable, write_file: Any
) -> None:
    registered, ingested = create_table(2), create_table(2)
    path = store / f"{registered.name}.parquet"
    expected = write_file(path)
    registered.add_files(path.name)
    assert run_ingest(url, ingested, path, "--batch-size", "1").returncode == 0
    assert ingested.get_status().file_count == 2
    for table in [registered, ingested]:
        assert read_columns(table, list(expected)) == expected
    stored_paths = [str(store / file.as_py()) for file in ingested.search([1, 0])["file"]]
    select = ", ".join(f'"{name}"::varchar' for name in expected)
    original, stored = (
        duckdb.read_parquet(paths).select(select).fetchall()
        for paths in [[str(path)], stored_paths]
    )
    assert stored == original


def test_arrow_types_without_a_parquet_type_are_stored_as_their_nearest(
    store: Path, create_table: CreateTable
) -> None:
    time = datetime.datetime(2020, 1, 2, 3, 4, 5)
    key = uuid.UUID(int=1 << 100)
    table = create_table(2, id_type="string")
    columns = {
        "id": pa.array([key.bytes], pa.uuid()),
        "vector": [[1.0, 2.0]],
        "times": pa.array([[time]], pa.list_(pa.timestamp("s"))),
        "day": pa.array([time.date()], pa.date64()),
    }
    table.append(pa.table(columns))
    result = table.search([1, 2], columns=["times", "day"]).to_pylist()[0]
    assert (result["id"], result["times"], result["day"]) == (
        str(key),
        [time],
        time.date(),
    )
    assert duckdb.read_parquet(str(store / result["file"])).select("times, day").fetchall() == [
        ([time], time.date())
    ]
    table.delete([key])
    assert table.search([1, 2]).num_rows == 0


def test_partitioned_directory_is_registered_once_or_ingested(
    store: Path, url: str, create_table: CreateTable
) -> None:
    registered, ingested = create_table(2), create_table(2)
    directory = store / f"{registered.name}-export.parquet"
    partitions = {"tenant": ["a/b c", "7"], "year": [2020, None]}
    pq.write_to_dataset(pa.table(ROWS | partitions), directory, partition_cols=list(partitions))
    (directory / "_SUCCESS").touch()
    assert [registered.add_files(directory.name).row_count for _ in range(2)] == [2, 0]
    (directory / "tenant=c").mkdir()
    (directory / "tenant=c/rows.json").write_text('{"id": 2, "vector": [1, 1]}')
    assert run_ingest(url, ingested, directory, directory / "tenant=c/rows.json").returncode == 0
    assert read_columns(registered, list(partitions)) == partitions
    assert read_columns(ingested, list(partitions)) == {
        "tenant": ["a/b c", "7", "c"],
        "year": [2020, None, None],
    }
    stored_path = store / ingested.search([1, 0])["file"][0].as_py()
    assert pl.read_parquet(stored_path)["tenant"].to_list() == ["a/b c"]
    for names, message in [
        (["tenat"], "which no file of table"),
        (["tenant"] * 1001, "more than 1000"),
    ]:
        with pytest.raises(vlake.InvalidArgumentError, match=message):
            registered.search([1, 0], columns=names)

    (directory / ".hoodie").mkdir()
    (directory / ".hoodie/hoodie.properties").touch()
    assert "is a Hudi table" in run_ingest(url, ingested, directory / "tenant=7").stderr
    with pytest.raises(vlake.InvalidArgumentError, match="is a Hudi table"):
        create_table(2).add_files(f"{directory.name}/tenant=7")


def test_skipped_rows_keep_their_positions_through_a_rebuild(
    store: Path, url: str, create_table: CreateTable
) -> None:
    rows = pa.table({"id": [10, 11, 12, 13], "vector": [None, [1.0, 0.0], None, [0.0, 1.0]]})
    tables = [create_table(2) for _ in range(3)]
    path = store / f"{tables[0].name}.parquet"
    # DuckDB writes a null array as one entry for each element.
    duckdb.from_arrow(rows).select("id, vector::float[2] as vector").write_parquet(str(path))
    tables[0].add_files([path.name], skip_null_vectors=True)
    tables[1].upsert(rows, skip_null_vectors=True)
    assert "skipped 2" in run_ingest(url, tables[2], path, "--skip-null-vectors").stdout
    for table in tables:
        table.delete([11])
        table.wait_until_indexed(timeout=120)
        result = table.search([1, 1], rescore=True, columns=["vector"])
        assert result.select(["id", "row", "vector"]).to_pylist() == [
            {"id": 13, "row": 3, "vector": [0.0, 1.0]}
        ]
        listing = subprocess.check_output([BINARY, "files", table.name, "--json", "--url", url])
        assert b'"row_count":4,"deleted_rows":[0,1,2]' in listing


def test_rows_above_the_body_limit_are_validated_and_committed_in_parts(tmp_path: Path) -> None:
    vectors = np.ones((20_000, 512), np.float32)
    vectors[:, 0] = np.arange(20_000)
    titles = [f"the title of row {row}" for row in range(20_000)]

    def create_frame() -> pl.DataFrame:
        return pl.DataFrame({"id": np.arange(20_000), "vector": vectors, "title": titles})

    with (
        run_node(tmp_path / "store", "--memory-limit", "256MiB") as (_, url),
        vlake.connect(url) as lake,
    ):
        table = lake.create_table("t", 512, metric="l2")
        vectors[19_000, 1] = np.nan
        with pytest.raises(vlake.InvalidArgumentError, match="from row 15000: .*row 4000: .*NaN"):
            table.append(create_frame())
        vectors[19_000, 1] = 1
        with pytest.raises(vlake.InvalidArgumentError, match="an id occurs twice"):
            table.upsert(create_frame().with_columns(pl.col("id") % 19_999))
        assert table.get_status().file_count == 0
        for _ in range(2):
            assert table.append(create_frame(), idempotency_key="load").row_count == 20_000
        assert (table.get_status().row_count, table.get_status().file_count) == (20_000, 4)
        result = table.search(vectors[19_999], k=1, exact=True, columns=["title"])
        assert result["title"].to_pylist() == titles[-1:]

        backup = table.backup(tmp_path / "copy")
    with vlake.connect(tmp_path / "copy") as lake:
        assert (
            lake.open_table("t")
            .search(vectors[5], k=1, exact=True, snapshot=backup.snapshot)["id"][0]
            .as_py()
            == 5
        )


def test_connecting_to_a_store_does_not_join_its_cluster(store: Path, url: str) -> None:
    with vlake.connect(store):
        status = subprocess.check_output([BINARY, "status", "--json", "--url", url])
    assert status.count(b'"address"') == 1


@pytest.mark.parametrize("value_type", [np.int8, np.uint8, np.int64])
def test_npy_file_of_integers(
    url: str, create_table: CreateTable, tmp_path: Path, value_type: type
) -> None:
    matrix = np.array([[-128, 127], [1, -1]]).astype(value_type)
    np.save(tmp_path / "rows.npy", matrix)
    table = create_table(2)
    assert run_ingest(url, table, tmp_path / "rows.npy").returncode == 0
    assert read_columns(table, ["vector"]) == {"vector": matrix.tolist()}
