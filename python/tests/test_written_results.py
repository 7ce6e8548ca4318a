"""A write of the result of a read stores the rows that were read, or is refused."""

import json
import subprocess
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, CreateTable

import vlake

OWN_COLUMNS = {"file": ["a.mp4", "b.mp4"], "distance": [3.5, 4.5], "title": ["a", "b"]}
VECTORS = [[1.0, 0.0], [0.0, 1.0]]


def read_rows(table: vlake.Table) -> dict[str, list[object]]:
    rows = table.scan(columns=["*"]).read_all().sort_by("id")
    return rows.drop_columns(["file", "row"]).to_pydict()


@pytest.mark.parametrize("call", ["get", "search", "scan", "batch"])
@pytest.mark.parametrize(("id_column", "vector_column"), [("id", "vector"), ("key", "embedding")])
def test_upsert_of_a_result_keeps_the_columns(
    create_table: CreateTable, call: str, id_column: str, vector_column: str
) -> None:
    table = create_table(2, id_column=id_column, vector_column=vector_column)
    table.append({id_column: pa.array([0, 1], pa.int32()), vector_column: VECTORS} | OWN_COLUMNS)
    expected = read_rows(table)
    rows = {
        "get": lambda: table.get([0, 1], columns=["*"]),
        "search": lambda: table.search([1, 0], columns=["*"], include_vectors=True),
        "scan": lambda: table.scan(columns=["*"]),
        "batch": lambda: next(table.scan(columns=["*"])),
    }[call]()
    assert table.upsert(rows).row_count == 2
    assert read_rows(table) == expected


def test_update_with_a_result_changes_only_the_columns_of_the_rows(
    create_table: CreateTable,
) -> None:
    table = create_table(2)
    table.append({"id": [0, 1], "vector": VECTORS} | OWN_COLUMNS)
    expected = read_rows(table) | {"year": [2024, 2025]}
    rows = table.get([0, 1], columns=["title"], include_vectors=False)
    table.update(rows.append_column("year", pa.array(expected["year"])))
    assert read_rows(table) == expected


def test_renamed_or_replaced_field_is_stored(create_table: CreateTable) -> None:
    source, copy = create_table(2), create_table(2)
    source.append({"id": [0, 1], "vector": VECTORS})
    rows = source.get([0, 1]).rename_columns(["id", "file", "position", "vector"])
    copy.append(rows.set_column(1, "file", pa.array(OWN_COLUMNS["file"])))
    stored = read_rows(copy)
    assert (stored["position"], stored["columns.file"]) == ([0, 1], OWN_COLUMNS["file"])


def test_result_without_its_metadata_overwrites_no_column(create_table: CreateTable) -> None:
    table = create_table(2)
    table.append({"id": [0, 1], "vector": VECTORS} | OWN_COLUMNS)
    rows = table.get([0, 1], columns=["*"])
    for form in [rows.to_pandas(), rows.to_pylist()]:
        for write in [table.upsert, table.update]:
            with pytest.raises(vlake.InvalidArgumentError, match=r"rename 'columns\.file'"):
                write(form)


def test_update_with_a_search_result_keeps_columns_that_it_did_not_request(
    create_table: CreateTable,
) -> None:
    table = create_table(2)
    table.append({"id": [0, 1], "vector": VECTORS, "query_index": [7, 8]} | OWN_COLUMNS)
    expected = read_rows(table)
    assert table.update(table.search([[1, 0]], columns=["title"])).row_count == 2
    assert read_rows(table) == expected


@pytest.mark.parametrize("form", ["arrow", "pandas", "dicts"])
@pytest.mark.parametrize("call", ["upsert", "update"])
@pytest.mark.parametrize("id_column", ["id", "key"])
def test_result_without_its_position_keeps_the_columns(
    create_table: CreateTable, form: str, call: str, id_column: str
) -> None:
    table = create_table(2, id_column=id_column)
    table.append({"id": [0, 1], id_column: [0, 1], "vector": VECTORS} | OWN_COLUMNS)
    expected = read_rows(table)
    for columns in [["*"], ["id", id_column, *OWN_COLUMNS]]:
        result = table.get([0, 1], columns=columns, include_vectors=call == "upsert")
        result = result.drop_columns(["file", "row"])
        rows = {"arrow": result, "pandas": result.to_pandas(), "dicts": result.to_pylist()}[form]
        assert getattr(table, call)(rows).row_count == 2
        assert read_rows(table) == expected


def test_json_update_with_the_rows_of_a_scan_is_refused(
    create_table: CreateTable, url: str
) -> None:
    table = create_table(2)
    table.append({"id": [0, 1], "vector": VECTORS} | OWN_COLUMNS)

    def create_request(call: str, body: object) -> Request:
        headers = {"Content-Type": "application/json"}
        return Request(f"{url}/v1/tables/{table.name}/{call}", json.dumps(body).encode(), headers)

    with urlopen(create_request("scan", {"columns": ["title"], "include_vectors": False})) as scan:
        rows = json.load(scan)["rows"]
    with pytest.raises(HTTPError, match="400") as error:
        urlopen(create_request("update", {"rows": rows}))
    with error.value as response:
        assert b"rows are those of a scan" in response.read()
    assert table.update([{"id": 0, "file": "part-0.parquet", "row": 3}]).row_count == 1


def test_ingest_of_an_export_is_refused_with_its_conversion(
    create_table: CreateTable, url: str, tmp_path: Path
) -> None:
    source, copy, path = create_table(2), create_table(2), tmp_path / "export.jsonl"
    source.append({"id": [2**60 + 1, 2**60 + 2], "vector": VECTORS, "title": ["a", "b"]})
    scan = [BINARY, "scan", source.name, "--columns", "*", "--include-vectors", "--json"]
    path.write_bytes(subprocess.check_output([*scan, "--url", url]))
    ingest = [BINARY, "ingest", copy.name, path, "--url", url]
    result = subprocess.run(ingest, capture_output=True, text=True, check=False)
    assert result.returncode == 1 and copy.count_rows() == 0
    conversion = result.stderr.split("with: ")[1].splitlines()[0]
    path.write_bytes(subprocess.check_output(conversion, shell=True, input=path.read_bytes()))
    subprocess.run(ingest, check=True)
    assert read_rows(copy) == read_rows(source)


@pytest.mark.parametrize("form", ["pandas", "dicts"])
@pytest.mark.parametrize("call", ["get", "search"])
@pytest.mark.parametrize("id_column", ["id", "key"])
def test_unmarked_result_stores_none_of_its_fields(
    create_table: CreateTable, form: str, call: str, id_column: str
) -> None:
    table = create_table(2, id_column=id_column)
    own_columns = OWN_COLUMNS | {"id": [70, 71], "query_index": [7, 8]}
    table.append(own_columns | {id_column: [0, 1], "vector": VECTORS})
    expected = read_rows(table)

    def read_result(columns: list[str], include_vectors: bool) -> Any:
        options: Any = {"columns": columns, "include_vectors": include_vectors}
        rows = table.get([0, 1], **options) if call == "get" else table.search([[1, 0]], **options)
        if call == "search":
            # Without a prefixed column of its name, a field could be the caller's own column.
            rows = rows.drop_columns(
                [it for it in ["query_index", "distance"] if it not in columns]
            )
        return rows.to_pandas() if form == "pandas" else rows.to_pylist()

    for columns in [["title"], ["title", id_column, "distance"]]:
        assert table.update(read_result(columns, include_vectors=False)).row_count == 2
        assert read_rows(table) == expected
    copy = create_table(2, id_column=id_column)
    copy.append(read_result(["title", "distance"], include_vectors=True))
    rows = copy.get([0, 1], columns=["*"], include_vectors=False).drop_columns(["file", "row"])
    assert set(rows.column_names) == {"id", id_column, "title", "distance"}
    assert rows["distance"].to_pylist() == OWN_COLUMNS["distance"]


@pytest.mark.parametrize("call", ["get", "search"])
def test_distance_that_may_be_a_field_is_neither_stored_nor_dropped(
    create_table: CreateTable, call: str
) -> None:
    table = create_table(2)
    table.append({"id": [0], "vector": VECTORS[:1], "distance": [5.0]})
    result = table.get([0]) if call == "get" else table.search(VECTORS[0])
    frame = result.select(["id", "file", "row"]).to_pandas()
    frame.insert(1, "distance", result["distance"] if call == "search" else [7.0])
    for rows in [frame, frame.to_dict("records")]:
        with pytest.raises(vlake.InvalidArgumentError, match="'distance' may be a field"):
            table.update(rows)
    assert table.get([0], columns=["distance"])["distance"].to_pylist() == [5.0]
    table.update(frame.drop(columns=["file", "row"]).assign(distance=7.0))
    assert table.get([0], columns=["distance"])["distance"].to_pylist() == [7.0]


@pytest.mark.parametrize("case", ["no suffix", "plain row", "no columns"])
def test_each_row_of_a_json_export_is_recognized(
    create_table: CreateTable, url: str, store: Path, case: str
) -> None:
    table, rows = create_table(2), pa.table({"id": [0, 1], "vector": VECTORS} | OWN_COLUMNS)
    if case == "no suffix":
        pq.write_table(rows, store / f"{table.name}-000000_0")
        table.add_files([f"{table.name}-000000_0"])
    else:
        table.append(rows)
    expected = read_rows(table)
    scan = [str(BINARY), "scan", table.name, "--include-vectors", "--json", "--url", url]
    export = subprocess.check_output(scan + ["--columns", "*"] * (case != "no columns"))
    export += b'{"id": 3, "vector": [1, 1], "title": "c"}\n' * (case == "plain row")
    ingest = [str(BINARY), "ingest", table.name, "-", "--upsert", "--url", url]
    result = subprocess.run(ingest, input=export, capture_output=True, check=False)
    assert b"those of a scan" in result.stderr
    assert read_rows(table) == expected


@pytest.mark.parametrize(
    ("row_format", "columns"), [("arrow", ["*"]), ("arrow", ["title"]), ("parquet", ["*"])]
)
def test_arrow_scan_is_refused_over_http(
    create_table: CreateTable, url: str, row_format: str, columns: list[str]
) -> None:
    table = create_table(2)
    table.append({"id": [0, 1], "vector": VECTORS} | OWN_COLUMNS)
    expected, rows = read_rows(table), table.scan(columns=columns).read_all()
    sink, content_type = pa.BufferOutputStream(), "application/vnd.apache.parquet"
    if row_format == "parquet":
        pq.write_table(rows, sink)
    else:
        content_type = "application/vnd.apache.arrow.stream"
        with pa.ipc.new_stream(sink, rows.schema) as writer:
            writer.write_table(rows)
    body, headers = sink.getvalue().to_pybytes(), {"Content-Type": content_type}
    with pytest.raises(HTTPError, match="400") as error:
        urlopen(Request(f"{url}/v1/tables/{table.name}/upsert", body, headers))
    with error.value as response:
        assert b"those of a scan" in response.read()
    assert read_rows(table) == expected


def test_keyed_write_of_a_result_is_repeated_without_the_marks_of_its_fields(
    create_table: CreateTable,
) -> None:
    source, copy = create_table(2), create_table(2)
    source.append({"id": [0, 1], "vector": VECTORS})
    rows = source.scan().read_all().select(["id", "vector"])
    schema = pa.schema([it.remove_metadata() for it in rows.schema], rows.schema.metadata)
    expected = copy.append(pa.table(rows.columns, schema=schema), idempotency_key="copy-1")
    assert copy.append(rows, idempotency_key="copy-1") == expected


def test_load_of_a_result_is_repeated_with_a_later_read(
    create_table: CreateTable, monkeypatch: pytest.MonkeyPatch
) -> None:
    source, copy = create_table(2), create_table(2)
    source.append({"id": range(400), "vector": VECTORS * 200})
    monkeypatch.setattr("vlake._writes._PART_SIZE_BYTES", 2048)
    monkeypatch.setattr("vlake._transport.MAX_BODY_SIZE_BYTES", 4096)
    for _ in range(2):
        source.delete([-1])
        copy.append(source.scan().read_all(), idempotency_key="copy-1")
    assert copy.count_rows() == 400


def test_result_with_new_keys_stores_no_old_key(create_table: CreateTable) -> None:
    table = create_table(2, id_column="key")
    table.append({"key": [0, 1], "id": [70, 71], "vector": VECTORS})
    rows = table.get([0, 1], columns=["*"])
    rows = rows.drop_columns("key").append_column("key", pa.array([2, 3]))
    with pytest.raises(vlake.InvalidArgumentError, match="drop one of them"):
        table.append(rows)
    table.append(rows.drop_columns("id"))
    assert table.get([2, 3], columns=["id"])["columns.id"].to_pylist() == [70, 71]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see written-dicts-overwrite-own-id.md"
)
def test_update_with_the_dicts_of_a_read_keeps_the_own_id(create_table: CreateTable) -> None:
    table = create_table(2, id_column="key")
    table.append({"key": [0, 1], "id": [70, 71], "vector": VECTORS, "title": ["a", "b"]})
    rows = table.get([0, 1], columns=["key", "title"], include_vectors=False)
    table.update(rows.drop_columns(["file", "row"]).to_pylist())
    assert table.get([0, 1], columns=["id"])["columns.id"].to_pylist() == [70, 71]
