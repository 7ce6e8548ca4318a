"""A value comes back as it was given, or its call is refused."""

import json
import uuid
from contextlib import suppress
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from urllib.request import Request, urlopen
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import vlake

ROWS = {"id": [0, 1], "vector": [[1.0, 0.0], [0.0, 1.0]]}
NOON = datetime(2024, 1, 1, 12, 30)
CONTAINERS = {
    "columns": lambda values: ROWS | {"value": values},
    "dicts": lambda values: [
        {"id": row, "vector": [1, 1], "value": value} for row, value in enumerate(values)
    ],
    "pandas": lambda values: pd.DataFrame(ROWS | {"value": pd.Series(values, dtype=object)}),
    "polars": lambda values: pl.DataFrame(ROWS | {"value": pl.Series(values, dtype=pl.Object)}),
}


def read_values(table):
    return table.get([0, 1], columns=["value"])["value"]


@pytest.mark.parametrize("container", CONTAINERS)
def test_python_values_are_returned_unchanged(create_table, container):
    repeated_time = datetime(2024, 10, 27, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Paris"))
    for values in [
        [1, 2.5],
        [True, None],
        [NOON, pd.Timestamp(NOON) + pd.Timedelta(1, "ns")],
        [timedelta(1), pd.Timedelta(1, "ns")],
        [Decimal("1.25"), 3],
        [[1, 2], []],
        [{"a": [1.5], "b": date(2024, 1, 1)}, None],
        [time(1, 2, 3), None],
    ]:
        table = create_table(2)
        table.append(CONTAINERS[container](values))
        assert read_values(table).to_pylist() == values
    asset_id, utc_time = uuid.UUID(int=7), repeated_time.astimezone(timezone.utc)
    for values, expected in [
        ([asset_id, None], [str(asset_id), None]),
        ([NOON, pd.NaT], [NOON, None]),
        ([utc_time, repeated_time], [utc_time, utc_time]),
    ]:
        table = create_table(2)
        table.append(CONTAINERS[container](values))
        assert read_values(table).to_pylist() == expected


@pytest.mark.parametrize("container", CONTAINERS)
def test_values_that_no_type_holds_are_refused(create_table, container):
    table = create_table(2)
    for values in [
        [NOON.date(), NOON],
        [NOON, 5],
        [NOON, NOON.replace(tzinfo=timezone.utc)],
        [None, time(12, tzinfo=timezone(timedelta(hours=2)))],
        [1.5, True],
        [b"a", "b"],
        [["a"], "bc"],
        [[NOON.date()], [NOON]],
        [{"a": 1.5}, {"a": True}],
        [0.5, 2**53 + 1],
        [object(), object()],
    ]:
        with pytest.raises(vlake.InvalidArgumentError, match="column 'value'"):
            table.append(CONTAINERS[container](values))
    with pytest.raises(vlake.InvalidArgumentError, match=r"row 1: datetime.* would become"):
        table.append(CONTAINERS[container]([NOON.date(), NOON]))
    assert table.get_status().file_count == 0


def test_numpy_pandas_and_arrow_values_are_returned_unchanged(create_table):
    for values, expected in [
        (np.array([b"a\0b", b"c"]), [b"a\0b", b"c"]),
        (np.array(["a\0b", "c"]), ["a\0b", "c"]),
        ([np.ma.array([1, 2], mask=[0, 1]), None], [[1, None], None]),
        (pd.Categorical(["a", None]), ["a", None]),
        (list(pa.array([1, None])), [1, None]),
    ]:
        table = create_table(2)
        table.append(ROWS | {"value": values})
        assert read_values(table).to_pylist() == expected


def test_dict_views_and_matrices_without_iteration_are_columns(create_table):
    class Matrix:
        ndim = 2

        def __array__(self, dtype=None, copy=None):
            return np.eye(2)

    table = create_table(2)
    documents = {1: "b", 0: "a"}
    table.append({"id": documents.keys(), "vector": Matrix(), "value": documents.values()})
    assert read_values(table).to_pylist() == ["a", "b"]


def test_decimal_nan_of_pandas_is_null(create_table):
    table = create_table(2)
    table.append(CONTAINERS["pandas"]([Decimal("1.5"), Decimal("NaN")]))
    assert read_values(table).is_null().to_pylist() == [False, True]


@pytest.mark.parametrize("depth", [0, 1])
def test_chunks_of_which_one_has_a_null_array_are_appended(create_table, depth):
    table = create_table(2)
    values = [{"label": "a", "box": [0, 1]}, None]
    data_type = pl.Struct({"label": pl.String, "box": pl.Array(pl.Int64, 2)})
    if depth:
        values, data_type = [[it] for it in values], pl.List(data_type)
    frames = [
        pl.DataFrame({"id": [row], "vector": [[1.0, 1]], "value": pl.Series([it], dtype=data_type)})
        for row, it in enumerate(values)
    ]
    results = {
        table.append(pl.concat(frames, rechunk=rechunk), idempotency_key="job")
        for rechunk in (False, True)
    }
    assert len(results) == 1
    assert read_values(table).to_pylist() == values


def test_malformed_columns_are_refused(create_table):
    table = create_table(2)
    for rows in [
        *(ROWS | {"value": scalar} for scalar in ["en", b"en", 7, {"a": 1, "b": 2}, {1, 2}]),
        ROWS | {5: [1, 2]},
        ROWS | {"vector": np.ones((2, 2), complex)},
        ROWS | {"vector": np.ma.array(np.ones((2, 2)), mask=[[0, 1], [0, 0]])},
        pd.concat([pd.DataFrame(ROWS), pd.DataFrame({"id": [2, 3]})], axis=1),
    ]:
        with pytest.raises(vlake.InvalidArgumentError):
            table.append(rows)
    with pytest.raises(vlake.InvalidArgumentError, match="idempotency_key"):
        table.append(ROWS, idempotency_key=uuid.UUID(int=1))
    assert table.get_status().file_count == 0


def test_array_without_dimensions_is_not_split_into_characters(create_table):
    table = create_table(2, id_type="string")
    table.append(ROWS | {"id": ["1", "2"]})
    for call in [
        table.delete,
        table.get,
        table.set_attributes,
        lambda value: table.append(ROWS | {"id": value}),
    ]:
        with pytest.raises(vlake.InvalidArgumentError, match="but must"):
            call(np.array("12"))
    assert table.get(["1", "2"]).num_rows == 2


@pytest.mark.parametrize("container", [pd.Categorical, pd.CategoricalIndex])
def test_categories_that_no_type_holds_are_refused(create_table, container):
    table = create_table(2)
    with pytest.raises(vlake.InvalidArgumentError, match=r"row 1: datetime.* would become"):
        table.append(ROWS | {"value": container([NOON.date(), NOON])})
    table.append(ROWS | {"value": container([NOON.date(), None], [NOON.date(), NOON])})
    assert read_values(table).to_pylist() == [NOON.date(), None]


def test_masks_of_the_arrays_in_a_series_are_kept(create_table):
    table = create_table(2)
    arrays = pd.Series([np.ma.array([1.0, 2.0], mask=[0, 1]), np.ones(2)])
    with pytest.raises(vlake.InvalidArgumentError, match="null"):
        table.append(ROWS | {"vector": arrays})
    table.append(ROWS | {"value": arrays})
    assert read_values(table).to_pylist() == [[1.0, None], [1.0, 1.0]]


@pytest.mark.parametrize("container", [list, pd.Series])
@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize(
    "dtype", ["datetime64[ns]", "datetime64[D]", "timedelta64[ns]", "uint64", "float32"]
)
def test_masked_arrays_keep_their_type(create_table, store, container, is_masked, dtype):
    values = np.array([2**63 + 1 if dtype == "uint64" else 1, 2], dtype)
    arrays = [np.ma.array(values, mask=[False, is_masked]), np.ma.array(values)]
    vectors = [np.ma.array([1, 2], np.float32)] * 2
    table = create_table(2)
    table.append(ROWS | {"vector": container(vectors), "value": container(arrays)})
    [path] = store.glob(f"{table.name}/**/*.parquet")
    rows = pq.read_table(path)
    assert rows["vector"].type.value_type == pa.float32()
    assert rows["value"].combine_chunks().flatten() == pa.array(np.ma.concatenate(arrays))


@pytest.mark.parametrize("order", [1, -1])
def test_chunks_with_a_null_array_beside_a_field_of_the_type_null(create_table, order):
    tags = pa.list_(pa.dictionary(pa.int8(), pa.string()), 1)
    data_type = pa.list_(pa.struct({"unset": pa.null(), "tags": tags}))
    values = [[{"unset": None, "tags": it}] * 3 for it in [["a"], None][::order]]
    table = create_table(2)
    results = {
        table.append(ROWS | {"value": pa.chunked_array(chunks, data_type)}, idempotency_key="job")
        for chunks in [[values[:1], values[1:]], [values]]
    }
    assert len(results) == 1
    assert read_values(table).to_pylist() == values


def test_rows_without_vectors_are_skipped(create_table):
    table = create_table(2)
    for rows in [
        pd.DataFrame({"id": [1], "vector": [None]}),
        pd.DataFrame({"id": [1], "vector": [np.nan]}),
        pl.DataFrame({"id": [1], "vector": [None]}),
        [{"id": 1}],
        {"id": [1], "vector": np.ma.masked_all((1, 2), np.float32)},
    ]:
        assert table.append(rows, skip_null_vectors=True).row_count == 0
        with pytest.raises(vlake.InvalidArgumentError, match="null"):
            table.append(rows)


def test_table_with_an_empty_chunk_is_appended(create_table):
    rows = pa.table(ROWS)
    rows = pa.concat_tables([rows.take([0]), rows.schema.empty_table(), rows.take([1])])
    table = create_table(2)
    table.append(rows.append_column("value", pa.array(["a", "b"])))
    assert read_values(table).to_pylist() == ["a", "b"]


@pytest.mark.parametrize(
    "values",
    [[1.5, True], [{"a": 1}, {"b": 2}], [[1.5], [False]], [1.5, 2**127 + 1], [1.5, -(10**50)]],
)
def test_mixed_json_values_are_returned_as_json_text(create_table, url, values):
    table = create_table(2)
    body = json.dumps({"rows": CONTAINERS["dicts"](values)}).encode()
    headers = {"Content-Type": "application/json"}
    urlopen(Request(f"{url}/v1/tables/{table.name}/append", body, headers)).close()
    assert [json.loads(text) for text in read_values(table).to_pylist()] == values


@pytest.mark.parametrize(
    "array",
    [
        pa.array([0, 253402300799_000001], pa.timestamp("us", "Europe/Paris")),
        pa.array([-(10**17), 10**18 + 1], pa.timestamp("us", "America/New_York")),
        pa.array([None, 10**15], pa.timestamp("ms")),
        pa.array([-(10**6), 2**31 - 1], pa.date32()),
    ],
)
def test_years_beyond_four_digits_keep_their_type(create_table, array):
    table = create_table(2)
    table.append(ROWS | {"value": array})
    assert read_values(table).combine_chunks().equals(array)


def test_columns_whose_result_names_collide_are_all_returned(create_table):
    table = create_table(2)
    table.append(ROWS | {"file": ["a", "a"], "columns.file": ["b", "b"]})
    row = table.get([0], columns=["columns.file", "file"]).to_pylist()[0]
    assert (row["columns.file"], row["columns.columns.file"]) == ("b", "a")


@pytest.mark.parametrize("create_rows", [dict, pd.DataFrame])
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("create_vector", [np.asarray, list])
def test_float16_vectors_keep_their_values_beside_integers(
    create_table, create_rows, step, create_vector
):
    table = create_table(2, metric="l2")
    vectors = [create_vector(np.array([0.5, -1.25], np.float16)), [0, 3]][::step]
    table.append(create_rows({"id": [0, 1, 2], "vector": [*vectors, None]}), skip_null_vectors=True)
    assert table.get([0, 1, 2])["vector"].to_pylist() == [[0.5, -1.25], [0, 3]][::step]


@pytest.mark.parametrize("create_rows", [dict, pd.DataFrame])
@pytest.mark.parametrize("vector", [b"ab", {2.0, 1.0}])
def test_vector_that_is_no_sequence_of_numbers_is_refused(create_table, create_rows, vector):
    with pytest.raises(vlake.InvalidArgumentError, match="row 1 is a"):
        create_table(2).append(create_rows(ROWS | {"vector": [[1.0, 2.0], vector]}))


def test_polars_frame_is_a_matrix_with_one_vector_in_each_row(create_table):
    table, vectors = create_table(2, metric="l2"), [[1.0, 2.0], [3.0, 4.0]]
    table.append(ROWS | {"vector": pl.DataFrame(vectors, orient="row")})
    assert table.get([0, 1])["vector"].to_pylist() == vectors


@pytest.mark.parametrize("dtype", ["datetime64[10s]", "timedelta64[25ms]"])
def test_time_unit_with_a_multiplier_is_refused(create_table, dtype):
    table, array = create_table(2), np.array([1, 2], dtype)
    for values in [array, list(array), [array, array], np.stack([array, array])]:
        with pytest.raises(vlake.InvalidArgumentError, match="convert it to the unit"):
            table.append(ROWS | {"value": values})


def test_query_with_a_masked_value_is_refused(create_table):
    table, query = create_table(2), np.ma.array([1.0, 2.0], mask=[False, True])
    for vectors in [query, [query]]:
        with pytest.raises(vlake.InvalidArgumentError, match="masked"):
            table.search(vectors)


def test_float16_keeps_its_value_if_another_file_has_float64(create_table):
    table, values = create_table(1), np.array([1.1, -6e-8], np.float16)
    table.append({"id": [0, 1], "vector": [[1.0]] * 2, "score": values})
    table.append([{"id": 2, "vector": [1.0], "score": 2.0}])
    assert table.get([0, 1], columns=["score"])["score"].to_pylist() == values.tolist()


@pytest.mark.parametrize("index", [[2, 0, 1], [5, 6, 7], ["x", "y", "z"]])
def test_vector_that_is_a_series_is_stored_by_position(create_table, index):
    table, vector = create_table(3), pd.Series([1.0, 2.0, 3.0], index)
    table.append({"id": [1], "vector": [vector]})
    table.append([{"id": 2, "vector": vector}])
    assert table.get([1, 2])["vector"].to_pylist() == [[1.0, 2.0, 3.0]] * 2


@pytest.mark.parametrize("extension", ["period", "bool8"])
def test_value_of_an_extension_type_is_returned_unchanged_or_refused(create_table, extension):
    if extension == "period":
        values = pa.array(pd.period_range("2024-05", periods=2, freq="M"))
    else:
        values = pa.bool8().wrap_array(pa.array([1, 0], pa.int8()))
    table = create_table(2)
    with suppress(vlake.InvalidArgumentError):
        table.append(ROWS | {"value": values})
        assert read_values(table).type in (values.type, pa.bool_())


def test_duplicate_key_of_a_map_has_its_last_value(create_table):
    """The Parquet format defines it so."""
    entries = [[("a", 1), ("b", 2), ("a", 3)], [("a", 1), ("a", None)]]
    table = create_table(2)
    table.append(ROWS | {"value": pa.array(entries, pa.map_(pa.string(), pa.int64()))})
    assert list(map(dict, read_values(table).to_pylist())) == [{"a": 3, "b": 2}, {"a": None}]
