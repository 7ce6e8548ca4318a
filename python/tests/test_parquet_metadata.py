"""Stored files keep the types of their columns, and no metadata that could hold an erased value."""

import base64
import io
import json
import shutil
import subprocess
from datetime import UTC, date, datetime
from pathlib import Path
from urllib.request import Request, urlopen

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, fetch_json, run_node, wait_until

import vlake

ROWS = {"id": [0, 1], "vector": [[1.0, 0.0], [0.0, 1.0]]}
PARQUET_TYPE = "application/vnd.apache.parquet"
SECRET = "secret"


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    store = tmp_path_factory.mktemp("store")
    with run_node(store) as (_, url), vlake.connect(url) as connection:
        yield store, url, connection


def append_content(url, table, content, content_type=PARQUET_TYPE):
    headers = {"Content-Type": content_type}
    urlopen(Request(f"{url}/v1/tables/{table.name}/append", content, headers)).close()


def encode_parquet(rows, **options):
    file = io.BytesIO()
    write_file = pl.DataFrame.write_parquet if isinstance(rows, pl.DataFrame) else pq.write_table
    write_file(rows, file, **options)
    return file.getvalue()


def list_paths(store, url, table):
    return [store / it["path"] for it in fetch_json(f"{url}/v1/tables/{table.name}/files")["files"]]


def has_secret_in_footer(path):
    content = path.read_bytes()
    footer = content[-8 - int.from_bytes(content[-8:-4], "little") :]
    # The Arrow schema is in base64, so the text has one of three alignments.
    texts = [base64.b64encode(b"-" * shift + SECRET.encode() * 3)[4:16] for shift in range(3)]
    return any(text in footer for text in [SECRET.encode(), *texts])


@pytest.mark.parametrize("is_parquet", [False, True])
def test_append_keeps_only_allowed_metadata(node, is_parquet):
    store, url, connection = node
    table, metadata = connection.create_table(f"allowed-{is_parquet}", 2), {"note": SECRET * 3}
    frame = pd.DataFrame({"vector": ROWS["vector"]}, pd.RangeIndex(2, name="id"))
    frame["month"] = pd.period_range("2024-05", periods=2, freq="M")
    rows = pa.table(frame)
    struct_type = pa.struct([pa.field("label", pa.string(), metadata=metadata)])
    field = pa.field("items", pa.list_(struct_type), metadata=metadata)
    rows = rows.append_column(field, pa.array([[{"label": "a"}], []], field.type))
    pandas_text = json.dumps(rows.schema.pandas_metadata | {"attributes": metadata})
    rows = rows.replace_schema_metadata(metadata | {"pandas": pandas_text})
    if is_parquet:
        append_content(url, table, encode_parquet(rows))
    else:
        stream = io.BytesIO()
        with pa.ipc.new_stream(stream, rows.schema) as writer:
            writer.write_table(rows)
        append_content(url, table, stream.getvalue(), "application/vnd.apache.arrow.stream")
    [path] = list_paths(store, url, table)
    assert not has_secret_in_footer(path)
    pd.testing.assert_frame_equal(pq.read_table(path).to_pandas().drop(columns="items"), frame)
    assert table.get([0], columns=["items"])["items"].to_pylist() == [[{"label": "a"}]]
    assert table.purge().rewritten_file_count == 0


def test_filtered_schema_keeps_a_type_that_the_arrow_library_lacks(node):
    store, url, connection = node
    table, labels = connection.create_table("wide", 2), pl.Enum(["public", SECRET * 3])
    columns = {"label": pl.Series(["public"] * 2, dtype=labels)}
    columns["wide"] = pl.Series([1 << 100, -1], dtype=pl.Int128)
    append_content(url, table, encode_parquet(pl.DataFrame(ROWS | columns)))
    for expected in [[1 << 100, -1], [1 << 100]]:
        [path] = list_paths(store, url, table)
        assert not has_secret_in_footer(path)
        assert pl.read_parquet(path)["wide"].to_list() == expected
        assert table.get([0], columns=["wide"])["wide"].to_pylist() == [1 << 100]
        table.delete([1])
        table.purge()


@pytest.mark.parametrize("writer", ["polars", "pyarrow"])
def test_purge_erases_an_enum_value_from_a_file_without_deleted_rows(node, writer):
    store, url, connection = node
    table, label_type = connection.create_table(writer, 2), pl.Enum(["public", SECRET])
    for ids, labels in [([0, 1], [SECRET, "public"]), ([2, 3], ["public"] * 2)]:
        rows = pl.DataFrame(ROWS | {"id": ids, "label": pl.Series(labels, dtype=label_type)})
        append_content(url, table, encode_parquet(rows if writer == "polars" else rows.to_arrow()))
    table.delete([0])
    assert table.purge().rewritten_file_count == 2
    for path in list_paths(store, url, table):
        assert SECRET not in pq.read_table(path)["label"].chunk(0).dictionary.to_pylist()
        assert not pq.read_schema(path).field("label").metadata
    assert table.get([1, 2, 3], columns=["label"])["label"].to_pylist() == ["public"] * 3
    assert table.purge().rewritten_file_count == 0


@pytest.mark.parametrize("writer", ["parquet-cpp-arrow", "DuckDB version v1"])
def test_purge_erases_a_dictionary_value_from_a_file_without_an_arrow_schema(node, writer):
    store, url, connection = node
    table = connection.create_table(f"no-schema-{writer.split()[0].lower()}", 2)
    for ids, indexes in [([0, 1], [1, 0]), ([2, 3], [0, 0])]:
        labels = pa.DictionaryArray.from_arrays(indexes, ["public", SECRET])
        rows = pa.table(ROWS | {"id": ids, "label": labels})
        content = encode_parquet(rows, store_schema=False, compression="none")
        # DuckDB 1.1 writes such a dictionary page for an enum.
        append_content(url, table, content.replace(b"parquet-cpp-arrow", writer.encode()))
    table.delete([0])
    table.purge()
    for path in list_paths(store, url, table):
        labels = pq.read_table(path, read_dictionary=["label"])["label"].chunk(0)
        assert labels.dictionary.to_pylist() == ["public"]
    assert table.purge().rewritten_file_count == 0


def add_chunk_metadata(content, value):
    """Give the first column chunk of a file without dictionaries one key with `value`."""
    footer_offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    # In Thrift's compact protocol: field 9, `data_page_offset`, which follows field 7 and is 4.
    prefix, suffix = content[footer_offset:-8].split(b"\x26\x08", 1)
    entries = b"\x19\x1c\x18\x01k\x18" + bytes([len(value)]) + value.encode() + b"\x00"
    footer = prefix + entries + b"\x16\x08" + suffix
    return content[:footer_offset] + footer + len(footer).to_bytes(4, "little") + b"PAR1"


def test_purge_erases_the_metadata_of_a_column_chunk_from_a_file_without_deleted_rows(node):
    store, url, connection = node
    table = connection.create_table("chunk-metadata", 2)
    content = add_chunk_metadata(encode_parquet(pa.table(ROWS), use_dictionary=False), SECRET)
    assert pq.read_metadata(io.BytesIO(content)).row_group(0).column(0).metadata
    append_content(url, table, content)
    table.purge()
    [path] = list_paths(store, url, table)
    assert not has_secret_in_footer(path)
    assert table.get([0, 1])["id"].to_pylist() == [0, 1]
    assert table.purge().rewritten_file_count == 0


def test_purge_refuses_opaque_extension_parameters_and_the_log_never_has_them(node):
    store, url, connection = node
    table = connection.create_table("parameters", 2, attributes=["label"])
    metadata = {"ARROW:extension:name": "example.labels", "ARROW:extension:metadata": SECRET * 3}
    field = pa.field("label", pa.string(), metadata=metadata)
    append_content(url, table, encode_parquet(pa.table(ROWS).append_column(field, [[SECRET, ""]])))
    request = Request(
        f"{url}/v1/tables/parameters/search",
        json.dumps({"vector": [1, 0], "columns": ["label"]}).encode(),
        {"Content-Type": "application/json"},
    )
    with urlopen(request) as response:
        assert json.load(response)["column_types"]["label"]["metadata"] == SECRET * 3
    log_paths = [path for path in (store / "parameters/log").rglob("*") if path.is_file()]
    assert log_paths
    assert not any(SECRET.encode() in path.read_bytes() for path in log_paths)

    table.delete([0])
    with pytest.raises(vlake.InvalidArgumentError, match="--keep-extension-parameters"):
        table.purge()
    assert table.get_purge_status().phase == "none"
    assert table.purge(keep_extension_parameters=True).erased_row_count == 1
    assert any(map(has_secret_in_footer, list_paths(store, url, table)))

    table.upsert({"id": [1], "vector": [[0.0, 1.0]], "label": [""]})
    subprocess.run(
        [BINARY, "purge", "parameters", "--keep-extension-parameters", "--url", url], check=True
    )
    assert not any(map(has_secret_in_footer, list_paths(store, url, table)))
    assert table.purge().rewritten_file_count == 0


PERIODS = pa.array(pd.period_range("2024-05", periods=2, freq="M"))
TENSOR_TYPE = pa.fixed_shape_tensor(pa.float32(), [1, 2])
EXTENSION_VALUES = {
    "period": PERIODS,
    "interval": pa.array(pd.interval_range(0, 2)),
    "bool8": pa.bool8().wrap_array(pa.array([1, None], pa.int8())),
    "tensor": TENSOR_TYPE.wrap_array(pa.array([[1, 2], [3, 4]], TENSOR_TYPE.storage_type)),
    "list": pa.ListArray.from_arrays([0, 2, 2], PERIODS),
    "struct": pa.StructArray.from_arrays([PERIODS], ["month"]),
}


@pytest.mark.parametrize("name", EXTENSION_VALUES)
def test_extension_type_is_restored_after_each_kind_of_write(node, name):
    store, url, connection = node
    rows = pa.table(ROWS | {"value": EXTENSION_VALUES[name]})
    (store / f"{name}.parquet").write_bytes(encode_parquet(rows))
    table = connection.create_table(f"extension-{name}", 2)
    table.append(rows)
    table.delete([0])
    table.purge()
    append_content(url, table, encode_parquet(rows))
    table.add_files([f"{name}.parquet"])
    expected = rows["value"].take([0, 0, 1, 1, 1])
    assert table.get([0, 1], columns=["value"])["value"].equals(expected)


@pytest.mark.parametrize("other_type", ["daily", "integer"])
def test_periods_are_never_returned_as_ordinals_if_the_files_disagree(node, other_type):
    table = node[2].create_table(f"disagreeing-{other_type}", 2)
    daily = pa.array(pd.period_range("2024-05-01", periods=2, freq="D"))
    others = daily if other_type == "daily" else daily.storage
    for start, values in [(0, PERIODS), (2, others), (4, pa.nulls(2, pa.int64()))]:
        table.append(ROWS | {"id": [start, start + 1], "value": values})
    absent_ids = list(range(100, 1200))
    # The absent ids divide a call into several requests.
    for gap in [[], absent_ids]:
        values = table.get([4, *gap, 0], columns=["value"])["value"]
        assert (values.type, values.to_pylist()) == (PERIODS.type, [None, PERIODS[0].as_py()])
        assert table.get([*gap, 2], columns=["value"])["value"].type == others.type
        with pytest.raises(vlake.InvalidArgumentError, match="pandas periods"):
            table.get([0, *gap, 2], columns=["value"])


@pytest.fixture(params=["upgraded", "disagreeing"])
def period_attribute_table(request, node, tmp_path):
    """A table whose catalog has no extension type for the attribute `month`."""
    if request.param == "upgraded":
        fixture = Path(__file__).parent / "fixtures/period-attribute"
        with run_node(shutil.copytree(fixture, tmp_path / "store")) as (_, url):
            yield vlake.connect(url).open_table("media")
    else:
        table = node[2].create_table(
            f"periods-{len(node[2].list_tables())}", 2, attributes=["month"]
        )
        table.append(ROWS | {"month": PERIODS})
        table.append(ROWS | {"id": [2, 3], "month": PERIODS.storage})
        yield table


def test_periods_of_an_attribute_are_never_returned_as_ordinals(period_attribute_table):
    table = period_attribute_table
    assert table.get([0], columns=["month"])["month"].type == PERIODS.type
    table.wait_until_indexed()
    for exact in [False, True]:
        results = table.search([1, 0], filter="id = 0", columns=["month"], exact=exact)
        assert results["month"].to_pylist() == [PERIODS[0].as_py()]
        assert results["month"].type == PERIODS.type


def test_periods_are_returned_once_their_column_is_no_attribute(period_attribute_table):
    period_attribute_table.set_attributes([])
    assert period_attribute_table.get([0], columns=["month"])["month"].type == PERIODS.type


def test_unknown_extension_type_is_returned_as_its_storage(node):
    table = node[2].create_table("unknown", 2)
    field = pa.field("value", pa.int16(), metadata={"ARROW:extension:name": "example.unknown"})
    values = pa.array([1, 2], field.type)
    table.append(pa.table(ROWS).append_column(field, values))
    assert table.get([0, 1], columns=["value"])["value"].equals(pa.chunked_array([values]))


def test_json_append_stores_each_attribute_with_its_type(node):
    store, url, connection = node
    instant = datetime(2024, 1, 2, 1, tzinfo=UTC).replace(tzinfo=None)
    cases = {
        "boolean": (True, pa.scalar(True)),
        "integer": (3.0, pa.scalar(3)),
        "float32": (0.1, pa.scalar(0.1)),
        "float64": (2, pa.scalar(2.0)),
        "date": ("2024-01-02", pa.scalar(date(2024, 1, 2))),
        "timestamp": ("2024-01-02T03:00:00+02:00", pa.scalar(instant, pa.timestamp("us"))),
        "string": ("a", pa.scalar("a")),
        "string_list": (["US", None], pa.scalar(["US", None])),
    }
    types = {name: name for name in cases}
    table = connection.create_table("typed", 2, attributes=list(types), attribute_types=types)
    values = {name: value for name, (value, _) in cases.items()}
    for rows in [[{}, values], [dict.fromkeys(cases)]]:
        content = json.dumps({"rows": [{"id": 1, "vector": [1, 0]} | row for row in rows]})
        append_content(url, table, content.encode(), "application/json")
    stored = pa.concat_tables(pq.read_table(path) for path in list_paths(store, url, table))
    for name, (_, expected) in cases.items():
        assert stored[name].type == expected.type
        assert stored[name].to_pylist() == [None, expected.as_py(), None]


def test_json_append_keeps_the_digits_that_the_usual_type_lacks(node):
    _, url, connection = node
    types = {"a": "float32", "b": "timestamp"}
    table = connection.create_table("digits", 2, attributes=list(types), attribute_types=types)
    rows = [
        {"a": 0.1, "b": "2024-01-02T03:04:05"},
        {"a": 0.123456789012, "b": "2024-01-02T03:04:05.123456789"},
    ]
    for row_id, values in enumerate(rows):
        content = json.dumps({"rows": [{"id": row_id, "vector": [1, 0]} | values]})
        append_content(url, table, content.encode(), "application/json")
    body = json.dumps({"ids": [0, 1], "columns": list(types)}).encode()
    request = Request(f"{url}/v1/tables/digits/get", body, {"Content-Type": "application/json"})
    with urlopen(request) as response:
        assert [row["columns"] for row in json.load(response)["rows"]] == rows
    table.set_attributes(["a"], {"a": "float64"})
    assert table.search([1, 0], filter="a = 0.1")["id"].to_pylist() == [0]


def write_annotated_file(path, values, annotation):
    """Append the Thrift fields `annotation` to the schema element of the column `at`."""
    ids, titles = range(1, len(values) + 1), ["a"] * len(values)
    rows = pa.table({"id": ids, "vector": [[1.0, 0.0]] * len(ids), "at": values, "title": titles})
    buffer = io.BytesIO()
    pq.write_table(rows, buffer, store_schema=False)
    name_field, annotation = b"\x18\x02at", bytes.fromhex(annotation)
    content = buffer.getvalue().replace(name_field + b"\0", name_field + annotation + b"\0", 1)
    footer_size_bytes = int.from_bytes(content[-8:-4], "little") + len(annotation)
    path.write_bytes(content[:-8] + footer_size_bytes.to_bytes(4, "little") + b"PAR1")


@pytest.mark.parametrize(
    ("values", "annotation"),
    [
        # The logical type TIMESTAMP, in UTC and in nanoseconds.
        (pa.array([bytes(12)], pa.binary(12)), "6c8c111c3c00000000"),
        # The logical type DATE, with and without its converted type, and that alone.
        (pa.array([7]), "6c6c0000"),
        (pa.array([7]), "250c4c6c0000"),
        (pa.array([7]), "250c"),
    ],
)
def test_annotation_that_does_not_apply_to_its_physical_type_is_ignored(
    store, create_table, values, annotation
):
    table = create_table(2)
    path = store / f"{table.name}-annotated.parquet"
    write_annotated_file(path, values, annotation)
    assert table.add_files([path.name]).row_count == 1
    for title in ["a", "b"]:
        for rows in [table.get([1], columns=["*"]), table.scan(columns=["*"]).read_all()]:
            assert (rows["at"].to_pylist(), rows["title"][0].as_py()) == (values.to_pylist(), title)
        table.update([{"id": 1, "title": "b"}])


@pytest.mark.parametrize("interface", ["append", "ingest"])
def test_file_with_an_ignored_annotation_is_purged(create_table, url, tmp_path, interface):
    table, path = create_table(2, retention_seconds=1), tmp_path / "annotated.parquet"
    write_annotated_file(path, pa.array([7, 8, 9]), "250c")
    if interface == "ingest":
        subprocess.run([BINARY, "ingest", table.name, path, "--url", url], check=True)
    else:
        headers = {"Content-Type": PARQUET_TYPE}
        urlopen(Request(f"{url}/v1/tables/{table.name}/append", path.read_bytes(), headers)).close()
    old_paths = set(table.get([1])["file"].to_pylist())
    table.delete([2])
    table.purge()
    wait_until(lambda: old_paths.isdisjoint(table.get([1])["file"].to_pylist()), 60)
    assert table.get([1, 2, 3], columns=["at"])["at"].to_pylist() == [7, 9]


# DECIMAL(30, 2), and the converted type TIME_MICROS beside the logical type TIMESTAMP.
@pytest.mark.parametrize("annotation", ["250a1504153c", "25104c8c111c2c00000000"])
def test_contradictory_annotation_is_not_ignored(store, create_table, annotation):
    table = create_table(2)
    path = store / f"{table.name}-annotated.parquet"
    write_annotated_file(path, pa.array([7]), annotation)
    with pytest.raises(vlake.InvalidArgumentError, match="footer is malformed"):
        table.add_files([path.name])
