"""The calls on a table, with each kind of input."""

from datetime import datetime, timedelta
from decimal import Decimal
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import CreateTable

import vlake

VECTORS = np.array([[1, 0, 0], [0, 2, 0], [0, 0, 3]], dtype=np.float32)
COLUMNS: dict[str, Any] = {"id": [7, 8, 2**63 - 1], "title": ["a", None, "ü"]}
LISTS = COLUMNS | {"vector": VECTORS.tolist()}
FRAME = pd.DataFrame(COLUMNS | {"vector": list(VECTORS)})

INPUTS = {
    "float32 matrix": COLUMNS | {"vector": VECTORS},
    "float16 matrix": COLUMNS | {"vector": VECTORS.astype(np.float16)},
    "column-major float64 matrix": COLUMNS | {"vector": np.asfortranarray(VECTORS, np.float64)},
    "integer matrix": COLUMNS | {"vector": VECTORS.astype(np.int8)},
    "integer lists": COLUMNS | {"vector": VECTORS.astype(int).tolist()},
    "list of arrays": COLUMNS | {"vector": list(VECTORS.astype(np.float64))},
    "dicts": [
        {"id": 7, "vector": VECTORS[0], "title": "a"},
        {"id": 8, "vector": VECTORS[1]},
        {"id": 2**63 - 1, "vector": VECTORS[2], "title": "ü"},
    ],
    "arrow table": pa.concat_tables([pa.table(LISTS)[:1], pa.table(LISTS)[1:]]),
    "arrow batch": pa.record_batch(LISTS),
    "pandas": FRAME,
    "pandas with id index": FRAME.set_index("id"),
    "pandas with unnamed index": FRAME.iloc[[2, 0, 1]],
    "polars lists": pl.DataFrame(LISTS),
    "polars array": pl.DataFrame(COLUMNS | {"vector": VECTORS}),
    "duckdb": duckdb.from_arrow(pa.table(LISTS)),
}


@pytest.mark.parametrize("name", INPUTS)
def test_each_kind_of_input_gives_the_same_result(create_table: CreateTable, name: str) -> None:
    table = create_table(3, metric="l2")
    written = table.append(INPUTS[name])
    result = table.search([0, 0, 0], columns=["title"])
    assert written.row_count == 3
    assert int(result.schema.metadata[b"snapshot"]) >= written.snapshot
    expected = COLUMNS | {"distance": [1.0, 4.0, 9.0]}
    assert result.select(["id", "title", "distance"]).to_pydict() == expected


def test_upsert_delete_and_old_snapshot(create_table: CreateTable) -> None:
    table = create_table(3, metric="l2", id_type="string", id_column="key", vector_column="values")
    first = table.append({"key": ["a", "b", "c"], "values": VECTORS})
    table.upsert([{"key": "a", "values": [9, 0, 0]}])
    table.delete(np.array(["b"]))
    assert table.search([0, 0, 0])["id"].to_pylist() == ["c", "a"]
    assert table.search([0, 0, 0], snapshot=first.snapshot)["id"].to_pylist() == ["a", "b", "c"]
    table.delete(table.search([0, 0, 0])["id"])
    assert table.append([]).row_count == 0
    assert table.search([0, 0, 0]).schema.field("id").type == pa.string()
    assert table.search([0, 0, 0]).num_rows == 0


def test_retention_can_be_changed(create_table: CreateTable) -> None:
    table = create_table(3)
    assert table.set_retention(3600).retention_seconds == 3600
    assert table.get_status().retention_seconds == 3600


def test_matrix_search_spans_several_requests_of_one_snapshot(create_table: CreateTable) -> None:
    vectors = np.random.default_rng(1).normal(size=(2100, 16)).astype(np.float32)
    table = create_table(16)
    table.append({"id": np.arange(2100), "vector": vectors})
    status = table.wait_until_indexed(timeout=120)
    assert (status.uncovered_file_count, status.row_count) == (0, 2100)
    assert status.generation is not None
    assert status.recall is not None and status.recall.classes[0].name == "stored"
    result = table.search(vectors, k=np.int64(2), rescore=True)
    assert result["query_index"].to_pylist() == np.repeat(np.arange(2100), 2).tolist()
    assert result["id"].to_pylist()[::2] == list(range(2100))
    assert table.search(vectors[:0]).column_names == result.column_names


def test_column_of_vectors_is_searched_as_a_matrix(create_table: CreateTable) -> None:
    table = create_table(3)
    table.append(FRAME)
    for frame in [FRAME, pa.table(LISTS), pl.DataFrame(LISTS), INPUTS["polars array"]]:
        assert table.search(frame["vector"], k=1)["id"].to_pylist() == COLUMNS["id"]


def test_columns_keep_every_digit(create_table: CreateTable) -> None:
    table = create_table(1)
    price = Decimal("12345678901234567890.25")
    hashes = np.array([2**64 - 1], np.uint64)
    table.append({"id": [1], "vector": [[1]], "price": [price], "all": [[price]], "hash": hashes})
    expected = {"price": [price], "all": [[price]], "hash": [2**64 - 1]}
    assert table.search([1], columns=list(expected)).select(list(expected)).to_pydict() == expected


def test_columns_with_result_names_or_mixed_types(create_table: CreateTable) -> None:
    table = create_table(1, metric="l2")
    table.append([{"id": 1, "vector": [1], "file": "a.jpg", "label": 5}])
    table.append([{"id": 2, "vector": [2], "file": "b.jpg", "label": "cat"}])
    result = table.search([0], columns=["file", "label", "vector"]).to_pydict()
    assert result["columns.file"] == ["a.jpg", "b.jpg"]
    assert result["label"] == ["5", '"cat"']
    assert result["vector"] == [[1.0], [2.0]]


def test_repeated_idempotency_key_commits_once(create_table: CreateTable) -> None:
    table = create_table(3)
    assert table.append(LISTS, idempotency_key="a") == table.append(LISTS, idempotency_key="a")
    assert table.get_status().row_count == 3
    with pytest.raises(vlake.VlakeError) as error:
        table.delete([7], idempotency_key="a")
    assert error.value.code == "idempotency_key_reused"


def test_bad_input_names_its_cause_and_commits_nothing(create_table: CreateTable) -> None:
    table = create_table(3)
    calls = {
        "row 1: vector value 0 is NaN": lambda: table.append(
            {"id": [1, 2], "vector": np.array([[1, 1, 1], [np.nan, 1, 1]])}
        ),
        "dict of columns": lambda: table.append(VECTORS),
        "cannot be converted": lambda: table.append({"id": [1], "vector": VECTORS}),
        "must be a list": lambda: table.delete("abc"),
        "ids is a DataFrame": lambda: table.delete(pd.DataFrame([7, 8])),
        "ids is a dict": lambda: table.delete({"id": [7, 8]}),
        "1.5": lambda: table.delete([1.5]),
        "dimension": lambda: table.search([1, 2]),
        "largest dimension, 4096": lambda: table.search(np.ones(4097)),
        "not a vector or matrix": lambda: table.search([[1, 2, 3], [1]]),
        "not printable ASCII": lambda: table.delete([1], idempotency_key="a\n"),
        "needs http://": lambda: vlake.connect("localhost:7700"),
        "must be 1-D or 2-D": lambda: table.search(np.ones((1, 1, 3))),
        "columns is 'title'": lambda: table.search([1, 2, 3], columns="title"),
    }
    for expected_text, call in calls.items():
        with pytest.raises(vlake.InvalidArgumentError, match=expected_text):
            call()
    with pytest.raises(vlake.TooLargeError, match="split it"):
        table.append({"id": [1], "vector": VECTORS[:1], "image": [bytes(257 << 20)]})
    assert table.get_status().file_count == 0


def test_polars_columns_keep_their_logical_types(create_table):
    values = {"time": [datetime(2024, 5, 1)], "duration": [timedelta(1)], "label": ["a"]}
    frame = pl.DataFrame({"id": [1], "vector": [[1.0, 0.0]]} | values)
    table = create_table(2)
    table.append(frame.cast({"label": pl.Categorical}))
    assert table.get([1], columns=[*values]).select([*values]).to_pydict() == values


@pytest.mark.parametrize(
    "data_type", [pl.Array(pl.String, 2), pl.List(pl.Categorical)], ids=["array", "categories"]
)
def test_slice_of_a_nested_polars_column_keeps_its_values(create_table, data_type):
    values = [["a", "b"], ["c", "d"], ["e", "f"], None, ["g", "h"]]
    columns = {
        "id": range(5),
        "vector": [[1.0, 0.0]] * 5,
        "tags": pl.Series(values, dtype=data_type),
    }
    table = create_table(2)
    table.append(pl.DataFrame(columns).slice(1, 3))
    assert table.get([1, 2, 3], columns=["tags"])["tags"].to_pylist() == values[1:4]


@pytest.mark.parametrize("tag_type", [pl.Enum(["b", "a"]), pl.Categorical])
def test_polars_list_of_enums_may_be_nested(create_table, tag_type):
    tags_type = pl.List(tag_type)
    columns = {
        "groups": [[["a"], None], None, [["b", None]]],
        "item": [{"tags": ["b"]}, {"tags": None}, {"tags": ["a", "b"]}],
    }
    frame = pl.DataFrame({"id": range(3), "vector": [[1.0, 0.0]] * 3, **columns})
    table = create_table(2)
    table.append(frame.cast({"groups": pl.List(tags_type), "item": pl.Struct({"tags": tags_type})}))
    rows = table.get([0, 1, 2], columns=list(columns))
    assert {name: rows[name].to_pylist() for name in columns} == columns


def test_slice_of_one_polars_row_keeps_its_null_elements(create_table):
    values = [[{"a": 1}, {"a": 2}], [{"a": 3}, None], [{"a": 4}]]
    table = create_table(2)
    table.append(pl.DataFrame({"id": range(3), "vector": [[1.0, 0.0]] * 3, "items": values})[1:2])
    assert table.get([1], columns=["items"])["items"].to_pylist() == values[1:2]
