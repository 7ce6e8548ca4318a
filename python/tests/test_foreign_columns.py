"""Parquet without an id column, with other column names, or with the vectors of Spark ML."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, CreateTable

import vlake

VECTORS = np.random.default_rng(0).normal(size=(3000, 8)).astype(np.float32)


def run_command(url: str, *arguments: Any) -> "subprocess.CompletedProcess[str]":
    command = [BINARY, *map(str, arguments), "--url", url]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("id_type", ["int64", "string"])
def test_first_id_numbers_the_rows_of_all_files_without_ids(
    url: str, create_table: CreateTable, tmp_path: Path, id_type: str
) -> None:
    table, paths = create_table(8, id_type=id_type), [tmp_path / it for it in ["a", "b.npy", "c"]]
    pq.write_table(pa.table({"vector": list(VECTORS[:2000])}), paths[0], row_group_size=700)
    np.save(paths[1], VECTORS[2000:2500])
    pq.write_table(pa.table({"vector": list(VECTORS[2500:])}), paths[2])
    message = run_command(url, "ingest", table.name, paths[0]).stderr
    assert "--first-id" in message and "--id-column" in message
    for path in [paths[0], paths[2]]:
        result = run_command(url, "ingest", table.name, path, f"--first-id={2**63 - 10}")
        assert "overflow" in result.stderr
    flags = ["--first-id=100", "--batch-size=16KiB"]
    run_command(url, "ingest", table.name, *paths, *flags).check_returncode()
    ids = list(map(int if id_type == "int64" else str, range(100, 3100)))
    assert np.array_equal(table.get(ids)["vector"].to_pylist(), VECTORS)


def test_refusals_name_the_flag_that_helps(
    url: str, create_table: CreateTable, tmp_path: Path
) -> None:
    table, path = create_table(1), tmp_path / "rows.parquet"
    cases = [
        ({"id": [1], "embedding": [[1.0]]}, [], "--vector-column"),
        ({"id": [1], "vector": ["text"]}, [], "--vector-column"),
        ({"id": ["a"], "vector": [[1.0]]}, [], "--id-type"),
        ({"id": [1], "vector": [[1.0]]}, ["--first-id=5"], 'without the column "id"'),
    ]
    for columns, flags, expected in cases:
        pq.write_table(pa.table(columns), path)
        result = run_command(url, "ingest", table.name, path, *flags)
        assert result.returncode == 1 and expected in result.stderr, result.stderr
    assert table.count_rows() == 0


def write_spark_vectors(path: Path, vectors: list[Any]) -> None:
    """Write the layout of Spark's VectorUDT."""
    integers, floats = (pa.list_(pa.field("element", it, False)) for it in ["int32", "float64"])
    fields = [("type", pa.int8(), False), ("size", pa.int32()), ("indices", integers)]
    vector_type = pa.struct([pa.field(*it) for it in [*fields, ("values", floats)]])
    rows = {
        "id": range(len(vectors)),
        "vector": pa.array(vectors, vector_type),
        "tag": [0] * len(vectors),
    }
    pq.write_table(pa.table(rows), path, store_schema=False)


@pytest.mark.parametrize("command", ["add-files", "ingest"])
def test_spark_vectors_survive_an_update_and_a_purge(
    url: str, store: Path, create_table: CreateTable, command: str
) -> None:
    table = create_table(8, metric="l2")
    path = store / f"spark-{table.name}.parquet"
    dense_vectors = [{"type": 1, "values": vector.tolist()} for vector in VECTORS]
    write_spark_vectors(path, [*dense_vectors, None])
    name = path if command == "ingest" else path.name
    flags = ["--skip-null-vectors", "--batch-size=64KiB"]
    run_command(url, command, table.name, name, *flags).check_returncode()
    table.update([{"id": 5, "tag": 1}])
    table.delete([0])
    table.purge()
    table.wait_until_indexed(timeout=120)
    assert np.array_equal(table.get(range(3001))["vector"].to_pylist(), VECTORS[1:])
    assert table.search(VECTORS[5], k=1, columns=["tag"]).select(["id", "tag"]).to_pylist() == [
        {"id": 5, "tag": 1}
    ]

    path = path.with_suffix(".sparse.parquet")
    write_spark_vectors(path, [{"type": 0, "size": 8, "indices": [3], "values": [1.0]}])
    with pytest.raises(vlake.InvalidArgumentError, match="row 0: vector has 1 values"):
        table.add_files([path.name])
