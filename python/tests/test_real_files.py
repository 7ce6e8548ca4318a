"""Parquet as pyarrow, pandas, Polars, DuckDB and Spark write it gives the same result."""

import shutil
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, CreateTable, list_code_blocks

import vlake

ROW_COUNT, DIMENSION = 300, 8
IDS = np.arange(ROW_COUNT)
# Exact in float16. spark/write_files.py computes the same values.
VECTORS = (IDS[:, None] * (2 * np.arange(DIMENSION) + 1) + np.arange(DIMENSION)) % 1021 / 8
TITLES = [f"title {row}" for row in IDS]

WriteFile = Callable[[Path], object]


def create_rows(vector_type: Any = None, id_type: Any = None) -> pa.Table:
    vectors = pa.array(VECTORS.tolist()).cast(vector_type or pa.list_(pa.float32()))
    return pa.table(
        {"title": TITLES, "vector": vectors, "id": pa.array(IDS).cast(id_type or pa.int64())}
    )


def write_with_duckdb(vector_type: str, options: str, path: Path) -> None:
    query = f"select * replace (vector::{vector_type} as vector) from rows"
    with duckdb.connect() as database:
        database.register("rows", create_rows())
        database.execute(f"copy ({query}) to '{path}' (format parquet {options})")


def list_writers() -> dict[str, WriteFile]:
    writers: dict[str, WriteFile] = {}
    for value_type in [pa.float16(), pa.float32(), pa.float64()]:
        for vector_type in [
            pa.list_(value_type),
            pa.large_list(value_type),
            pa.list_(value_type, DIMENSION),
        ]:
            rows = create_rows(vector_type)
            writers[f"pyarrow {vector_type}"] = partial(pq.write_table, rows)
            writers[f"polars {vector_type}"] = pl.DataFrame(rows).write_parquet
    for codec in ["none", "gzip", "brotli", "zstd", "lz4"]:
        writers[f"pyarrow {codec}"] = partial(pq.write_table, create_rows(), compression=codec)
    for codec in ["uncompressed", "snappy", "gzip", "brotli", "zstd", "lz4"]:
        writers[f"polars {codec}"] = partial(
            pl.DataFrame(create_rows()).write_parquet, compression=codec, row_group_size=70
        )
        writers[f"duckdb {codec}"] = partial(write_with_duckdb, "float[]", f", compression {codec}")
    pyarrow_options: list[dict[str, Any]] = [
        {"row_group_size": 7},
        {"data_page_size": 100, "write_batch_size": 10, "write_page_index": True},
        {"data_page_version": "2.0", "write_page_checksum": True},
        {"use_dictionary": False, "use_byte_stream_split": ["vector.list.element"]},
        {"version": "1.0", "store_schema": False, "use_compliant_nested_type": False},
    ]
    for options in pyarrow_options:
        writers[f"pyarrow {options}"] = partial(pq.write_table, create_rows(), **options)
    for id_type in [pa.int16(), pa.int32(), pa.uint32(), pa.uint64()]:
        writers[f"pyarrow {id_type} ids"] = partial(pq.write_table, create_rows(id_type=id_type))
    frame = pd.DataFrame({"id": IDS, "vector": list(VECTORS.astype(np.float32)), "title": TITLES})
    writers["pandas"] = frame.to_parquet
    writers["pandas lists"] = frame.assign(vector=VECTORS.tolist()).to_parquet
    writers["pandas nullable ids"] = frame.astype({"id": "Int64", "title": "category"}).to_parquet
    writers["pandas id index"] = partial(frame.set_index("id").to_parquet, index=True)
    writers["duckdb array"] = partial(write_with_duckdb, "double[8]", "")
    writers["duckdb version 2"] = partial(
        write_with_duckdb, "float[8]", ", parquet_version v2, dictionary_size_limit 1"
    )
    for path in sorted(Path(__file__).parent.glob("spark/*.parquet")):
        writers[f"spark {path.stem}"] = partial(shutil.copy, path)
    return writers


WRITERS = list_writers()


def register_file(store: Path, table: vlake.Table, write_file: WriteFile) -> vlake.WriteResult:
    path = Path(f"import-{table.name}-{table.get_status().snapshot}.parquet")
    write_file(store / path)
    return table.add_files([path])


def assert_all_rows(table: vlake.Table, expected_ids: list[Any]) -> None:
    query = np.linspace(1, 20, DIMENSION, dtype=np.float32)
    result = table.search(query, k=1000, columns=["title", "vector"]).sort_by("row").to_pydict()
    assert (result["id"], result["title"]) == (expected_ids, TITLES)
    assert np.array_equal(result["vector"], VECTORS)
    assert np.allclose(result["distance"], ((VECTORS - query) ** 2).sum(axis=1), rtol=1e-12)


@pytest.mark.parametrize("name", WRITERS)
def test_file_gives_the_same_rows(store: Path, create_table: CreateTable, name: str) -> None:
    table = create_table(DIMENSION, metric="l2")
    assert register_file(store, table, WRITERS[name]).row_count == ROW_COUNT
    assert_all_rows(table, IDS.tolist())


@pytest.mark.parametrize("writer", ["pyarrow", "polars", "duckdb v1", "duckdb v2"])
def test_string_ids(store: Path, create_table: CreateTable, writer: str) -> None:
    rows = create_rows(id_type=pa.string())
    write_file: WriteFile = partial(pq.write_table, rows)
    if writer == "polars":
        write_file = pl.DataFrame(rows).write_parquet
    elif writer.startswith("duckdb"):
        options = f"(format parquet, parquet_version {writer.split()[1]})"
        database = duckdb.connect()
        database.register("rows", rows)
        write_file = lambda path: database.execute(f"copy rows to '{path}' {options}")  # noqa: E731
    table = create_table(DIMENSION, metric="l2", id_type="string")
    register_file(store, table, write_file)
    assert_all_rows(table, [str(row) for row in IDS])


def test_empty_files_and_columns_that_come_and_go(store: Path, create_table: CreateTable) -> None:
    table = create_table(DIMENSION, metric="l2")
    rows = create_rows()
    for write_file in [
        partial(pq.write_table, rows[:0]),
        pd.DataFrame({"id": [], "vector": []}).to_parquet,
        pl.DataFrame(rows[:0]).write_parquet,
        duckdb.from_arrow(rows[:0]).write_parquet,
    ]:
        assert (
            register_file(store, table, lambda path, write=write_file: write(str(path))).row_count
            == 0
        )
    register_file(store, table, partial(pq.write_table, rows[:1]))
    register_file(
        store, table, partial(pq.write_table, rows[1:2].rename_columns(["name", "vector", "id"]))
    )
    table.wait_until_indexed(timeout=120)
    result = table.search(VECTORS[0], columns=["title", "name"]).select(["title", "name"])
    assert result.to_pydict() == {"title": ["title 0", None], "name": [None, "title 1"]}


@pytest.mark.parametrize(
    ("vector", "cause"),
    [
        (None, "vector is null"),
        ([1.0], "vector has 1 values"),
        ([None] * 8, "vector value 0 is null"),
    ],
)
def test_bad_file_is_named_with_row_and_cause(
    store: Path, create_table: CreateTable, vector: Any, cause: str
) -> None:
    vectors = VECTORS.tolist()
    vectors[123] = vector
    rows = pa.table({"id": IDS, "vector": vectors})
    table = create_table(DIMENSION)
    for write_file in [
        partial(pq.write_table, rows, row_group_size=100),
        pl.DataFrame(rows).write_parquet,
        lambda path: duckdb.from_arrow(rows).write_parquet(str(path)),
    ]:
        with pytest.raises(vlake.InvalidArgumentError, match=f'file "import-.*row 123: {cause}'):
            register_file(store, table, write_file)
    assert table.get_status().file_count == 0


def test_duckdb_reads_exactly_one_snapshot(
    store: Path,
    url: str,
    create_table: CreateTable,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Runs the SQL of docs/cli.md."""
    (query,) = list_code_blocks("docs/cli.md", "sql")
    monkeypatch.chdir(tmp_path)
    Path("store").symlink_to(store)

    def read_snapshot(snapshot: int) -> list[tuple[int, str]]:
        command = [BINARY, "files", table.name, f"--snapshot={snapshot}", "--json", "--url", url]
        Path("snapshot.json").write_bytes(subprocess.check_output(command))
        with duckdb.connect() as database:
            return database.sql(query).select("id, title").order("id").fetchall()

    table = create_table(DIMENSION, metric="l2")
    rows = create_rows()
    register_file(store, table, partial(pq.write_table, rows[:200], row_group_size=64))
    expected = dict(enumerate(TITLES))
    snapshots = {table.append(rows[200:]).snapshot: dict(expected)}
    for step in range(2):
        deleted_ids = range(step, ROW_COUNT, 7)
        table.delete(deleted_ids)
        expected = {id: title for id, title in expected.items() if id not in deleted_ids}
        expected[100 + step] = "new"
        upsert = table.upsert([{"id": 100 + step, "vector": VECTORS[0], "title": "new"}])
        snapshots[upsert.snapshot] = dict(expected)
        # The build turns the first step's tombstones into deletion vectors.
        snapshots[table.wait_until_indexed(timeout=120).snapshot] = dict(expected)
    for snapshot, titles in snapshots.items():
        assert read_snapshot(snapshot) == sorted(titles.items())
        found_ids = table.search(VECTORS[0], k=1000, snapshot=snapshot)["id"].to_pylist()
        assert sorted(found_ids) == sorted(titles)


@pytest.mark.parametrize("value_type", [np.float16, np.float32, np.float64])
def test_other_programs_read_a_data_file(
    store: Path, create_table: CreateTable, value_type: type
) -> None:
    # More than one page and one row group.
    vectors = np.random.default_rng(1).normal(size=(6000, 768)).astype(value_type)
    table = create_table(768)
    table.append({"id": np.arange(6000), "vector": vectors})
    path = store / table.search(vectors[0], k=1)["file"][0].as_py()
    assert pq.read_schema(path).field("vector").type.value_type == pa.from_numpy_dtype(value_type)
    for rows in [pq.read_table(path), pl.read_parquet(path), duckdb.read_parquet(str(path))]:
        values = pa.table(rows)["vector"].combine_chunks().flatten()
        assert np.array_equal(values, vectors.reshape(-1))
