"""Every read and filter sees exactly the value that an append, an upsert or an update wrote."""

import contextlib
import datetime
import decimal
import json
import random
import uuid
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import run_node

import vlake

ARROW_STREAM = "application/vnd.apache.arrow.stream"
DAY_SECONDS = 86_400
PARIS_TIME = datetime.timezone(datetime.timedelta(minutes=9, seconds=21))
# From the year 1 to the year 9999.
MIN_SECONDS, MAX_SECONDS = -62_135_510_400, 253_402_214_399
TEXTS = ["", "cafe", "06", "2024-01-01", "Infinity", "o'neil", 'a"\\\n', "ΚΑΙΡΟΣ", "🔞"]


def draw_integer(low, high):
    return lambda rng: rng.choice([low, high, 0, rng.randint(low, high), rng.randint(low, high)])


def draw_float(dtype):
    def draw(rng):
        limits = np.finfo(dtype)
        values = [0.1, -19.99, limits.max, limits.smallest_subnormal, -np.inf, rng.gauss(0, 1e3)]
        return dtype(rng.choice(values))

    return draw


def draw_decimal(precision, scale):
    draw = draw_integer(1 - 10**precision, 10**precision - 1)
    return lambda rng: decimal.Decimal(f"{draw(rng)}e-{scale}")


def draw_list(draw):
    return lambda rng: [rng.choice([draw(rng), None]) for _ in range(rng.randrange(3))]


def draw_text(rng):
    return rng.choice(TEXTS)


draw_micros = draw_integer(MIN_SECONDS * 10**6, MAX_SECONDS * 10**6)
COLUMNS = {
    "flag": (pa.bool_(), lambda rng: rng.random() < 0.5),
    "int8": (pa.int8(), draw_integer(-128, 127)),
    "int64": (pa.int64(), draw_integer(-(2**63), 2**63 - 1)),
    "uint64": (pa.uint64(), draw_integer(0, 2**64 - 1)),
    "float16": (pa.float16(), draw_float(np.float16)),
    "float32": (pa.float32(), draw_float(np.float32)),
    "float64": (pa.float64(), draw_float(np.float64)),
    "text": (pa.string(), draw_text),
    "blob": (pa.binary(), lambda rng: rng.choice([b"cafe", rng.randbytes(rng.randrange(5))])),
    "day": (pa.date32(), draw_integer(MIN_SECONDS // DAY_SECONDS, MAX_SECONDS // DAY_SECONDS)),
    "local": (pa.timestamp("us"), draw_micros),
    "instant": (pa.timestamp("us", "America/Los_Angeles"), draw_micros),
    "nanos": (pa.timestamp("ns"), draw_integer(-(2**62), 2**62)),
    "extreme": (pa.timestamp("ms", "UTC"), draw_integer(-(2**62), 2**62)),
    "time": (pa.time64("ns"), draw_integer(0, DAY_SECONDS * 10**9 - 1)),
    "duration": (pa.duration("us"), draw_integer(-(2**62), 2**62)),
    "price": (pa.decimal128(10, 2), draw_decimal(10, 2)),
    "wide": (pa.decimal256(60, 40), draw_decimal(60, 40)),
    "tags": (pa.list_(pa.string()), draw_list(draw_text)),
    "scores": (pa.list_(pa.float32()), draw_list(draw_float(np.float32))),
    "owner": (
        pa.struct({"key": pa.binary(), "seen": pa.timestamp("us")}),
        lambda rng: {"key": rng.randbytes(2), "seen": draw_micros(rng)},
    ),
    "counts": (
        pa.map_(pa.int64(), pa.string()),
        lambda rng: [(key, draw_text(rng)) for key in rng.sample(range(9), rng.randrange(3))],
    ),
    "bool8": (pa.bool8(), lambda rng: rng.randrange(2)),
    "tensor": (pa.fixed_shape_tensor(pa.float32(), [2, 1]), lambda rng: [rng.random(), 0.1]),
    "document": (pa.json_(), lambda rng: rng.choice(['{"a":[1,"b"]}', '"06"', "1984", "[]"])),
}
ATTRIBUTES = ["flag", "int64", "uint64", "float32", "float64", "text", "day", "instant", "nanos"]
EXTENSIONS = {"bool8", "tensor", "document"}
# By writer, the columns whose values it cannot store.
OMITTED_COLUMNS = {
    "append": set(),
    "pyarrow": set(),
    "no_arrow_schema": EXTENSIONS | {"duration"},
    "int96": EXTENSIONS | {"duration", "extreme"},
    "duckdb": EXTENSIONS | {"duration", "extreme", "float16", "time", "wide"},
    "polars": EXTENSIONS | {"counts", "float16", "wide"},
}


def send_request(url, table, call, request, accept="application/json"):
    headers = {"Content-Type": "application/json", "Accept": accept}
    body = json.dumps(request, separators=(",", ":")).encode()
    with urlopen(Request(f"{url}/v1/tables/{table.name}/{call}", body, headers)) as response:
        content = response.read()
    return pa.ipc.open_stream(content).read_all() if accept == ARROW_STREAM else json.loads(content)


def get_json_values(url, table, ids, names):
    rows = send_request(url, table, "get", {"ids": list(ids), "columns": names})["rows"]
    return [row["columns"] for row in rows]


def create_rows(ids, **columns):
    return pa.table({"id": list(ids), "vector": [[1.0, float(it)] for it in ids], **columns})


def draw_rows(rng, ids, names):
    columns = {}
    for name in names:
        data_type, draw = COLUMNS[name]
        # PyArrow writes no null in a list of a fixed size.
        values = [None if name != "tensor" and rng.random() < 0.15 else draw(rng) for _ in ids]
        columns[name] = pa.array(values, data_type)
    return create_rows(ids, **columns)


def write_rows(table, store, rows, writer):
    path = store / f"{table.name}-{rows['id'][0]}.parquet"
    match writer:
        case "append":
            table.append(rows)
            return
        case "duckdb":
            duckdb.from_arrow(rows).write_parquet(str(path))
        case "polars":
            pl.DataFrame(rows).write_parquet(path)
        case _:
            options = {"use_deprecated_int96_timestamps": writer == "int96"}
            pq.write_table(rows, path, store_schema=writer == "pyarrow", **options)
    table.add_files(path.name)


def format_equality(name, value):
    if value is None:
        return f"{name} IS NULL"
    if value == "-Infinity" and name != "text":
        return f"{name} < -1.7976931348623157e308"
    if isinstance(value, str):
        return f"{name} = '" + value.replace("'", "''") + "'"
    return f"{name} = {json.dumps(value)}"


def check_reads(url, table, expected, expected_json):
    """`expected` has the Arrow values, and `expected_json` the JSON values, in the order of ids."""
    ids, names = expected["id"].to_pylist(), expected.column_names[1:]
    request = {"columns": names}
    results = {
        "get": table.get(ids, columns=names),
        "search": table.search([1.0, 0.0], k=len(ids), columns=names),
        "scan": table.scan(columns=names).read_all(),
        "stream": send_request(url, table, "scan", request, ARROW_STREAM),
    }
    for call, result in results.items():
        order = np.argsort(result["id"].to_numpy())
        for name in expected.column_names:
            actual = result[name].take(order)
            # `get` and `search` infer the type of JSON values from those that they return.
            if name == "document" and actual.type != pa.json_():
                continue
            assert actual.equals(expected[name]), (call, name)
    assert get_json_values(url, table, ids, names) == expected_json
    search_request = request | {"vector": [1, 0], "k": len(ids)}
    for call, body, key in [("scan", request, "rows"), ("search", search_request, "results")]:
        rows = sorted(send_request(url, table, call, body)[key], key=lambda row: row["id"])
        assert [row["columns"] for row in rows] == expected_json, call
    for name in set(ATTRIBUTES) & set(names):
        values = [row[name] for row in expected_json]
        for value in set(values):
            assert table.count_rows(format_equality(name, value)) == values.count(value), name


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("writer", OMITTED_COLUMNS)
def test_all_writes_and_reads_agree(create_table, store, url, writer, seed):
    rng = random.Random(f"{writer}-{seed}")
    names = [name for name in COLUMNS if name not in OMITTED_COLUMNS[writer]]
    table = create_table(2, attributes=ATTRIBUTES if seed % 2 else [], metric="l2")
    rows = draw_rows(rng, range(32), names)
    write_rows(table, store, rows, writer)
    schema = table.scan(columns=names).schema
    json_rows = get_json_values(url, table, range(32), names)

    # Each of the first 16 rows gets the values of one of the others.
    sources = rng.sample(range(16, 32), 16)
    copies = rows.take(sources).set_column(0, "id", [range(16)])
    table.update(copies[:4].drop_columns("vector"))
    scanned = table.scan(columns=names).read_all().sort_by("id").select(["id", *names])
    table.update(scanned.take(sources[4:8]).set_column(0, "id", [range(4, 8)]))
    json_copies = [json_rows[sources[row]] | {"id": row} for row in range(8, 12)]
    send_request(url, table, "update", {"rows": json_copies})
    request = {"filter": "id = 12", "values": json_rows[sources[12]]}
    send_request(url, table, "update", request)
    table.update(filter="id = 13", values={name: copies[name][13] for name in names})
    upserted = pa.table({name: copies[name].cast(schema.field(name).type) for name in names})
    table.upsert(create_rows(range(14, 16), **{name: upserted[name][14:] for name in names}))

    order = [*sources, *range(16, 32)]
    columns = {name: rows[name].take(order).cast(schema.field(name).type) for name in names}
    expected = pa.table({"id": range(32), **columns})
    expected_json = [json_rows[row] for row in order]
    if not seed % 2:
        table.set_attributes(ATTRIBUTES)
    check_reads(url, table, expected, expected_json)
    table.purge()
    check_reads(url, table, expected, expected_json)


@pytest.mark.parametrize(
    ("data_type", "value", "expected"),
    [
        (pa.timestamp("us", "Asia/Tokyo"), "2024-05-01T12:00:00", "2024-05-01T21:00:00+09:00"),
        (pa.timestamp("us", "Asia/Tokyo"), "2024-05-01", "2024-05-01T09:00:00+09:00"),
        (pa.timestamp("ms"), "9999-12-31T23:59:59.999999", None),
        (pa.timestamp("ns"), "9999-12-31T00:00:00", None),
        (pa.timestamp("ms"), "2024-05-01T12:00:00.123456789", None),
        (pa.time32("ms"), "01:02:03.000004", None),
        (pa.duration("s"), "PT1.5S", None),
        (pa.decimal128(3, 2), "19.99", None),
        (pa.float64(), 1790000000000000001, None),
        (pa.float32(), 16777217, None),
        (pa.float32(), 1234567.89, None),
        (pa.float32(), 1e-50, None),
        (pa.float16(), 2049, None),
        (pa.list_(pa.float32()), [16777217], None),
        (pa.uuid(), "00000000-0000-0000-0000-0000000000AB", None),
    ],
)
def test_update_keeps_a_value_that_the_stored_type_would_change(
    create_table, url, data_type, value, expected
):
    table = create_table(2)
    zeros = {"uuid": bytes(16), "list": [1.0], "[ns]": 1000, "halffloat": np.float16(1)}
    old_value = next((it for name, it in zeros.items() if name in str(data_type)), 1)
    table.append(create_rows([0, 1], value=pa.array([old_value] * 2, data_type)))
    old_column = table.get([1], columns=["value"])["value"]
    send_request(url, table, "update", {"rows": [{"id": 0, "value": value}]})
    assert get_json_values(url, table, [0], ["value"]) == [{"value": expected or value}]
    assert table.get([1], columns=["value"])["value"].cast(old_column.type).equals(old_column)


@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.decimal128(10, 2), "1e-50"),
        (pa.decimal256(60, 2), "1" * 45 + ".129"),
        (pa.decimal128(10, 2), "1e999999999"),
        (pa.duration("s"), "1PT5S"),
        (pa.time64("ns"), "12345"),
        (pa.binary(), "2024-01-01"),
        (pa.timestamp("us"), "2020-01-01T12:00:00 Europe/Paris"),
        (pa.timestamp("ns"), "2020-01-01T12:00:00.0000000001"),
        (pa.timestamp("ns"), "9999-12-31T00:00:00"),
        (pa.date32(), "9999-12-31T23:59:59.999999"),
    ],
)
def test_update_refuses_a_value_that_would_turn_its_column_into_text(
    create_table, url, data_type, value
):
    table = create_table(2)
    old_value = b"a" if data_type == pa.binary() else 1
    table.append(create_rows([0, 1], value=pa.array([old_value] * 2, data_type)))
    rows = [{"id": 0, "value": None}, {"id": 1, "value": value}]
    for call in ["update", "update?dry_run=true"]:
        with pytest.raises(HTTPError, match="400") as error:
            send_request(url, table, call, {"rows": rows})
        assert (
            f'row 1: the value \\"{value}\\" of column \\"value\\"' in error.value.read().decode()
        )
    assert table.scan(columns=["value"]).read_all()["value"].null_count == 0


def test_update_does_not_round_a_wider_attribute_to_its_files_type(create_table, url):
    types = {"price": "float64", "views": "integer"}
    table = create_table(2, attributes=list(types), attribute_types=types)
    table.append(create_rows([0], **{name: pa.array([1], pa.float32()) for name in types}))
    send_request(url, table, "update", {"rows": [{"id": 0, "price": 19.99, "views": 16777217}]})
    assert table.count_rows("price = 19.99 AND views = 16777217") == 1
    with pytest.raises(vlake.InvalidArgumentError, match=r'row 0: the value 1\.5 .*"views"'):
        table.update([{"id": 0, "views": 1.5}], dry_run=True)


@pytest.mark.parametrize(
    ("old_values", "new_values"),
    [
        (pa.array(["a"]), [b"cafe"]),
        (pa.array([b"a"]), ["cafe"]),
        (pa.array([[b"a"]]), [["cafe"]]),
        (pa.array([1], pa.bool8()), pa.array([300])),
        (pa.array([b"a"]), pa.array([pa.MonthDayNano([0, 3, 0])])),
        tuple(pa.array(pd.period_range("2030-01-05", periods=1, freq=it)) for it in "MD"),
    ],
)
def test_python_update_refuses_a_value_that_would_get_another_meaning(
    create_table, old_values, new_values
):
    table = create_table(2)
    table.append(create_rows([0], value=old_values))
    forms = [{"id": [0], "value": new_values}]
    if isinstance(new_values, list):
        forms.append([{"id": 0, "value": new_values[0]}])
    for rows in forms:
        with pytest.raises(vlake.InvalidArgumentError, match="type"):
            table.update(rows)
    assert table.scan(columns=["value"]).read_all()["value"].chunk(0).equals(old_values)


@pytest.mark.parametrize(
    ("old_values", "value"),
    [
        (pa.array([decimal.Decimal("9.99")]), decimal.Decimal("19.999")),
        (pa.array([0], pa.timestamp("ms")), datetime.datetime(9999, 12, 31, 0, 0, 0, 999_999)),
        (pa.array([0.5], pa.float32()), 0.1234567891),
        (pa.array([[0.5]], pa.list_(pa.float32())), [0.1234567891]),
        (pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int8())), [("b", 300)]),
        (pa.array([0], pa.bool8()), True),
        (
            pa.array([0], pa.timestamp("us", "UTC")),
            datetime.datetime(1900, 1, 1, tzinfo=PARIS_TIME),
        ),
    ],
)
def test_python_update_widens_a_column_and_keeps_the_other_rows(create_table, old_values, value):
    table = create_table(2)
    for row_id in range(2):
        table.append(create_rows([row_id], value=old_values))
    table.update([{"id": 1, "value": value}])
    for result in [table.get([0, 1], columns=["value"]), table.scan(columns=["value"]).read_all()]:
        assert result["value"].to_pylist() == [old_values[0].as_py(), value]


def test_python_float_keeps_a_float32_column_that_has_its_digits(create_table, url):
    table = create_table(2)
    table.append(create_rows([0, 1], rating=pa.array([3.5, 4.1], pa.float32())))
    table.update([{"id": 0, "rating": 2.7}])
    assert get_json_values(url, table, [0, 1], ["rating"]) == [{"rating": 2.7}, {"rating": 4.1}]
    table.set_attributes(["rating"])
    assert table.count_rows("rating IN (2.7, 4.1)") == 2


@pytest.mark.parametrize(
    ("data_type", "old_value", "value"),
    [(pa.float32(), 0.5, 0.1), (pa.list_(pa.float32()), [0.5], [0.1])],
)
def test_python_reads_a_float_with_short_digits_back_as_float32(
    create_table, data_type, old_value, value
):
    table = create_table(2)
    for row_id in range(2):
        table.append(create_rows([row_id], value=pa.array([old_value], data_type)))
    table.update([{"id": 1, "value": value}])
    for result in [table.get([0, 1], columns=["value"]), table.scan(columns=["value"]).read_all()]:
        assert result["value"].combine_chunks().equals(pa.array([old_value, value], data_type))


@pytest.mark.parametrize("case", ["other_files", "other_columns", "list", "new_column"])
def test_update_that_widens_a_column_rounds_no_value_in_another_file(create_table, url, case):
    table, wrap = create_table(2), (lambda it: [it]) if case == "list" else (lambda it: it)
    ratings = pa.array([wrap(np.float32(1.5))])
    columns = {} if case == "new_column" else {"rating": ratings}
    table.append(create_rows([0], **columns))
    table.append(create_rows([1], **columns, **({} if case == "other_columns" else {"year": [1]})))
    expected = [{"rating": wrap(2.7)}, {"rating": wrap(10 / 3)}]
    rows = [expected[0] | {"id": 0}, expected[1] | {"id": 1}]
    rows[1] |= {"year": 2} if case == "other_columns" else {}
    column_types = {"rating": "float32"} if case == "new_column" else None
    send_request(url, table, "update", {"rows": rows, "column_types": column_types})
    assert get_json_values(url, table, [0, 1], ["rating"]) == expected


@pytest.mark.parametrize("skipped_id", [2, 3])
def test_value_of_a_skipped_id_widens_no_column(create_table, url, skipped_id):
    table = create_table(2)
    table.append(create_rows([0, 1, 2], rating=pa.array([1.1] * 3, pa.float32())))
    table.delete([2])
    rows = [{"id": skipped_id, "rating": 10 / 3}, {"id": 0, "rating": 2.7}]
    send_request(url, table, "update", {"rows": rows})
    assert get_json_values(url, table, [0, 1], ["rating"]) == [{"rating": 2.7}, {"rating": 1.1}]


@pytest.mark.parametrize("attributes", [[], ["tags"]])
def test_type_of_a_field_without_values_does_not_count(create_table, attributes):
    table = create_table(2, attributes=attributes)
    table.append(create_rows([0, 1], tags=[["a"], ["b"]], owner=[{"name": "a", "age": 1}] * 2))
    table.update([{"id": 0, "tags": np.array([])}])
    owner_type = pa.struct({"name": pa.float64(), "age": pa.int64()})
    table.update({"id": [0], "owner": pa.array([{"name": None, "age": 2}], owner_type)})
    rows = table.scan(columns=["tags", "owner"]).read_all().sort_by("id")
    assert rows["tags"].to_pylist() == [[], ["b"]]
    assert rows["owner"].to_pylist() == [{"name": None, "age": 2}, {"name": "a", "age": 1}]


def test_empty_array_may_be_the_first_value_of_an_attribute(create_table):
    table = create_table(2, attributes=["tags"], attribute_types={"tags": "string_list"})
    table.append(create_rows([0]))
    table.update([{"id": 0, "tags": np.array([])}])
    assert table.scan(columns=["tags"]).read_all()["tags"].to_pylist() == [[]]


@pytest.mark.parametrize("attributes", [[], ["score", "views"]])
def test_numeric_column_takes_a_decimal_that_it_holds(create_table, attributes):
    table, names = create_table(2, attributes=attributes), ["score", "views", "weights"]
    table.append(create_rows([0, 1], score=[0.25, 0.75], views=[1, 2], weights=[[1.0]] * 2))
    table.update(duckdb.sql("SELECT 0 AS id, 0.10 AS score, sum(7) AS views, [1.5, 2] AS weights"))
    rows = table.scan(columns=names).read_all().sort_by("id").select(names)
    assert rows.to_pydict() == {"score": [0.1, 0.75], "views": [7, 2], "weights": [[1.5, 2], [1]]}


def test_float_column_does_not_round_a_decimal(create_table, url):
    table, text = create_table(2), "0.10000000000000000001"
    table.append(create_rows([0], score=[0.25]))
    table.update([{"id": 0, "score": decimal.Decimal(text)}])
    assert get_json_values(url, table, [0], ["score"]) == [{"score": text}]


@pytest.mark.parametrize("attributes", [[], ["day"]])
def test_date_takes_only_midnight_in_utc(create_table, url, attributes):
    table = create_table(2, attributes=attributes)
    table.append(create_rows([0], day=[datetime.date(2024, 1, 2)]))
    for text in ["2025-01-01T00:00:00.000Z", "2025-01-02T00:00:00+00:00"]:
        send_request(url, table, "update", {"rows": [{"id": 0, "day": text}]})
        assert get_json_values(url, table, [0], ["day"]) == [{"day": text[:10]}]
    for text in ["2025-01-01T00:00:00+01:00", "2024-12-31T19:00:00-05:00"]:
        with pytest.raises(HTTPError, match="400"):
            send_request(url, table, "update", {"rows": [{"id": 0, "day": text}]})


@pytest.mark.parametrize("text", ['{"a":1}', "[1]", '"a"'])
def test_json_text_that_has_lost_its_type_is_refused(create_table, text):
    table = create_table(2)
    table.append(create_rows([0, 1], value=pa.array([text, "{}"], pa.json_())))
    rows = table.scan("id = 0", columns=["value"]).read_all().select(["id", "value"])
    for converted_rows in [rows.to_pandas(), rows.to_pylist()]:
        with pytest.raises(vlake.InvalidArgumentError, match=r"arrow\.json"):
            table.update(converted_rows)
    table.update(rows)
    assert table.scan("id = 0", columns=["value"]).read_all()["value"].to_pylist() == [text]


@pytest.mark.parametrize("titles", [["Harbour", 1984], pa.array(['"a"', '"b"'], pa.json_())])
def test_json_text_of_scalars_keeps_its_values_through_pandas(create_table, url, titles):
    table = create_table(2)
    for row_id in range(2):
        table.append(create_rows([row_id], title=titles[row_id : row_id + 1]))
    expected = get_json_values(url, table, [0, 1], ["title"])
    with contextlib.suppress(vlake.InvalidArgumentError):
        table.update(table.scan(columns=["title"]).read_all().select(["id", "title"]).to_pandas())
    assert get_json_values(url, table, [0, 1], ["title"]) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pandas drops the JSON type")
def test_json_text_of_a_number_keeps_its_value_through_pandas(create_table, url):
    table = create_table(2)
    for row_id, title in enumerate(["Harbour", 1984]):
        table.append(create_rows([row_id], title=[title]))
    expected = get_json_values(url, table, [1], ["title"])
    rows = table.scan("id = 1", columns=["title"]).read_all().select(["id", "title"])
    with contextlib.suppress(vlake.InvalidArgumentError):
        table.update(rows.to_pandas())
    assert get_json_values(url, table, [1], ["title"]) == expected


def test_nested_nan_clears_a_field_that_holds_no_floats(create_table):
    table, old_value = create_table(2), {"title": "a", "year": 1}
    table.append(create_rows([0, 1], value=[old_value] * 2))
    table.update([{"id": 0, "value": {"title": np.nan, "year": 2}}])
    values = table.scan(columns=["value"]).read_all().sort_by("id")["value"].to_pylist()
    assert values == [{"title": None, "year": 2}, old_value]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/python/update-from-dicts-clears-nested-nan.md",
)
@pytest.mark.parametrize(
    "value", [[np.nan, 1.5, None], [np.nan], np.array([np.nan, 2], "f4"), {"score": np.nan}]
)
def test_update_from_dicts_keeps_a_nested_nan_as_an_upsert_does(create_table, value):
    table = create_table(2)
    table.append(create_rows([0, 1, 2]))
    table.update([{"id": 0, "value": value}, {"id": 1, "value": np.nan}])
    table.update(filter="id = 2", values={"value": value})
    table.upsert([{"id": 3, "vector": [1.0, 0.0], "value": value}])
    values = table.scan(columns=["value"]).read_all().sort_by("id")["value"].to_pylist()
    # NaN differs from itself.
    assert "nan" in repr(values[3])
    assert repr(values) == repr([values[3], None, values[3], values[3]])


def test_update_keeps_the_annotation_of_uuids(create_table, store):
    table, value = create_table(2), uuid.UUID(int=171)
    table.append(create_rows([0], value=pa.array([bytes(16)], pa.uuid())))
    table.update([{"id": 0, "value": value}])
    copy = pq.read_table(store / table.get([0])["file"][0].as_py())
    assert copy["value"].to_pylist() == [value]


def test_python_update_takes_ids_of_bytes(create_table):
    table, ids = create_table(2, id_type="string"), np.array(["ab", "cd"], "S")
    table.append({"id": ids, "vector": np.ones((2, 2)), "rights": ["world"] * 2})
    assert table.update({"id": ids[:1], "rights": ["none"]}).row_count == 1
    assert table.update([{"id": ids[1], "rights": "none"}]).row_count == 1


@pytest.mark.parametrize("writer", ["duckdb", "int96"])
def test_new_column_has_its_type_in_a_file_without_an_arrow_schema(create_table, store, writer):
    table, seen = create_table(2), [datetime.datetime(2030, 1, 1)]
    write_rows(table, store, create_rows([0], seen=seen), writer)
    columns = {"length": pa.array([90], pa.duration("us"))}
    columns["start"] = pa.array([0], pa.timestamp("us", "Europe/Paris"))
    table.update({"id": [0], **columns})
    copy = pq.read_table(store / table.get([0])["file"][0].as_py())
    for result in [table.get([0], columns=["*"]), copy]:
        assert result.select(list(columns)).equals(pa.table(columns))
        assert result["seen"].to_pylist() == seen


@pytest.mark.parametrize("has_other_values", [False, True])
def test_update_of_a_json_null_does_not_take_its_type(create_table, url, has_other_values):
    table, value = create_table(2), datetime.datetime(2030, 1, 1)
    table.append(create_rows([0], value=[value if has_other_values else None]))
    send_request(url, table, "append", {"rows": [{"id": 1, "vector": [1, 0], "value": None}]})
    table.update([{"id": 1, "value": value}])
    assert table.scan(columns=["value"]).read_all()["value"][1].as_py() == value


def test_update_of_a_date64_column_keeps_dates(create_table, store):
    table, days = create_table(2), [datetime.date(2024, 1, day) for day in (1, 2)]
    write_rows(table, store, create_rows([0, 1], day=pa.array(days, pa.date64())), "pyarrow")
    table.update([{"id": 0, "day": days[1]}])
    table.update(pd.DataFrame({"id": [1], "day": pd.to_datetime([days[0]]).as_unit("ns")}))
    assert table.get([1, 0], columns=["day"])["day"].to_pylist() == days


def test_partition_type_is_decided_over_all_files_also_after_an_update(create_table, store):
    def add_file(directory, ids):
        (store / table.name / directory).mkdir(parents=True)
        pq.write_table(create_rows(ids), store / table.name / directory / "rows.parquet")
        table.add_files(f"{table.name}/{directory}/rows.parquet")

    def check_column(name, expected):
        scanned = table.scan(columns=[name]).read_all().sort_by("id")
        for result in [scanned, table.get(range(len(expected)), columns=[name])]:
            assert result[name].to_pylist() == expected

    table = create_table(2)
    add_file("month=06/shard=1", [0, 1])
    add_file("month=10/shard=__HIVE_DEFAULT_PARTITION__", [2])
    for title in ["first", "second"]:
        table.update(filter="id != 1", values={"title": title})
    check_column("shard", [1, 1, None])
    check_column("month", ["06", "06", "10"])
    add_file("month=12/shard=x", [3])
    table.purge()
    check_column("shard", ["1", "1", None, "x"])
    table.set_attributes(["month", "shard"], {"month": "integer"})
    check_column("month", [6, 6, 10, 12])
    assert table.count_rows("month = 6 AND shard = '1'") == 2


def test_python_results_mark_json_text(create_table, url):
    table, titles = create_table(2), ["Harbour", 1984]
    rows = [{"id": row, "vector": [1, row], "title": it} for row, it in enumerate(titles)]
    send_request(url, table, "append", {"rows": rows})
    column = table.get([0, 1], columns=["title"])["title"]
    assert column.type == pa.json_()
    assert list(map(json.loads, column.to_pylist())) == titles


@pytest.mark.parametrize("attributes", [[], ["score"]])
def test_arrow_scan_keeps_nan(create_table, attributes):
    table, scores = create_table(2, attributes=attributes), [np.nan, None]
    table.append(create_rows([0, 1], score=scores, scores=[scores] * 2))
    for names in [["score"], ["score", "scores"]]:
        result = table.scan(columns=names).read_all()
        assert str(result["score"].to_pylist()) == "[nan, None]"
    table.update(result.select(["id", "scores"]))
    assert str(table.scan(columns=["scores"]).read_all()["scores"][0].as_py()) == "[nan, None]"


def cast_times(values, unit):
    return pa.array(values).cast(pa.timestamp(unit))


@pytest.mark.parametrize(
    ("first", "later", "is_attribute", "expected_type"),
    [
        (cast_times([0], "us"), cast_times([1], "ns"), True, pa.timestamp("ns")),
        (cast_times([0], "us"), cast_times([1], "ns"), False, pa.timestamp("ns")),
        (cast_times([0], "ns"), cast_times([2**57], "us"), False, pa.timestamp("us")),
        (cast_times([1], "ns"), cast_times([2**57], "us"), True, pa.json_()),
        (pa.array([1]), pa.array([2**64 - 1], pa.uint64()), True, pa.uint64()),
        (pa.array([-1]), pa.array([2**64 - 1], pa.uint64()), True, pa.json_()),
        (pa.array([1], pa.bool8()), pa.array([7], pa.int8()), False, pa.int8()),
        (
            pa.array([[1.0]], pa.fixed_shape_tensor(pa.float64(), [1])),
            pa.array([[1.0, 2.0]]),
            False,
            pa.list_(pa.float64()),
        ),
    ],
)
def test_scan_schema_follows_from_all_files(
    create_table, url, first, later, is_attribute, expected_type
):
    table = create_table(2, attributes=["value"] if is_attribute else [])
    table.append(create_rows(range(10_000), value=first.take([0] * 10_000)))
    table.append(create_rows([10_000], value=later))
    stream = send_request(url, table, "scan", {"columns": ["value"]}, ARROW_STREAM)
    for result in [stream, table.scan(columns=["value"]).read_all()]:
        assert (result["value"].type, result.num_rows) == (expected_type, 10_001)
        if expected_type != pa.json_():
            assert result["value"][-1] == later.cast(expected_type)[0]


@pytest.mark.parametrize(
    "description",
    [
        "List(" * 5000 + "Int8" + ")" * 5000,
        "FixedSizeBinary(1000000000)",
        {"decimal": [77, 2]},
        {"extension": "a", "metadata": "", "storage": {"list": "int8"}, "list_size": -1},
        {"extension": "a", "metadata": "", "storage": {"list": "int64"}, "list_size": 2**31 - 1},
        [{"a": 1}] * 100_000,
    ],
    ids=["deep", "undocumented", "precision", "negative_size", "huge_size", "large"],
)
def test_invalid_column_type_gets_400(create_table, url, description):
    table = create_table(2)
    table.append(create_rows([0]))
    request = {"rows": [{"id": 0, "value": None}], "column_types": {"value": description}}
    with pytest.raises(HTTPError, match="400") as error:
        send_request(url, table, "update", request)
    assert (b"262144 bytes" if type(description) is list else b"valid type") in error.value.read()


def test_arrow_page_of_null_tensors_has_a_bounded_size(tmp_path):
    with run_node(tmp_path, "--memory-limit", "512MiB") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("images", 2)
        table.append(create_rows(range(2000)))
        patches = pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((1, 197, 384), np.float32))
        table.append(create_rows([-1], patches=patches))
        request = {"columns": ["patches"], "limit": 10_000}
        assert 0 < send_request(url, table, "scan", request, ARROW_STREAM).nbytes < 32 << 20
        assert sum(batch.num_rows for batch in table.scan(columns=["patches"])) == 2001


def test_update_of_a_value_above_the_memory_for_writes_gets_413(tmp_path):
    with run_node(tmp_path, "--memory-limit", "512MiB") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("items", 2)
        table.append(create_rows([0], numbers=[[1]]))
        with pytest.raises(HTTPError, match="413"):
            send_request(url, table, "update", {"rows": [{"id": 0, "numbers": [1] * 8_000_000}]})
        assert table.update([{"id": 0, "numbers": [1] * 100_000}]).row_count == 1


def test_update_keeps_the_text_of_an_enum_column(create_table, store):
    table = create_table(2)
    path = store / f"{table.name}.parquet"
    # DuckDB and PyArrow write no ENUM, so the two Thrift annotations of STRING are replaced.
    pq.write_table(create_rows([0, 1], code=["FR", "DE"]), path, store_schema=False)
    path.write_bytes(path.read_bytes().replace(b"code%\x00L\x1c", b"code%\x08LL"))
    assert pq.read_metadata(path).schema.column(2).converted_type == "ENUM"
    table.add_files(path.name)
    table.update([{"id": 0, "code": "DE"}])
    assert table.scan(columns=["code"]).read_all()["code"].to_pylist() == ["DE", "DE"]


def test_update_refuses_another_case_of_an_attribute(create_table):
    table = create_table(2, attributes=["regions"])
    table.append(create_rows([0], regions=[["DE"]]))
    with pytest.raises(vlake.InvalidArgumentError, match=r'"Regions".*"regions"'):
        table.update(filter="true", values={"Regions": []})


def test_equal_values_of_a_float32_attribute_are_one_group(create_table):
    table, ratings = create_table(2, attributes=["rating"], metric="l2"), [4.1, 0.0, -2.3, np.inf]
    # Each group exceeds the first pass, so the later ones must exclude both of its roundings.
    for index, rating in enumerate(ratings):
        for offset, data_type in enumerate([pa.float32(), pa.float64()]):
            ids = range(200 * index + offset, 200 * (index + 1), 2)
            table.append(create_rows(ids, rating=pa.array([rating] * 100, data_type)))
    found = table.search([1.0, 0.0], 4, group_by="rating", group_size=2)
    assert found["id"].to_pylist() == [0, 1, 200, 201, 400, 401, 600, 601]
    ids, cursor = [], "start"
    for _ in ratings:
        page = table.search([1.0, 0.0], 1, group_by="rating", cursor=cursor)
        ids, cursor = ids + page["id"].to_pylist(), page.schema.metadata.get(b"next_cursor")
    assert ids == [0, 200, 400, 600]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the summary of a column only grows")
def test_scan_type_recovers_after_a_value_is_corrected(create_table):
    table = create_table(2)
    table.append(create_rows([0, 1], title=["Harbour", "Forest"]))
    for title in [1984, "1984"]:
        table.update([{"id": 0, "title": title}])
    table.purge()
    assert table.scan(columns=["title"]).schema.field("title").type == pa.string()
