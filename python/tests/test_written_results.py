"""A write of the result of a read stores the rows that were read, or is refused."""

import json
import subprocess
from pathlib import Path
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/updates/updated-row-outlives-its-file.md",
)
@pytest.mark.parametrize("has_new_vectors", [False, True])
def test_updated_row_follows_the_removal_of_its_file(
    create_table: CreateTable, store: Path, has_new_vectors: bool
) -> None:
    table = create_table(2)
    old_name, new_name = f"{table.name}-old.parquet", f"{table.name}-new.parquet"
    new_vectors = [[2.0, 1.0], [1.0, 2.0]]
    pq.write_table(pa.table({"id": [0, 1], "vector": VECTORS}), store / old_name)
    pq.write_table(pa.table({"id": [0, 1], "vector": new_vectors}), store / new_name)
    table.add_files([old_name])
    table.update([{"id": 0, "title": "a"}])
    table.add_files([new_name] if has_new_vectors else [], remove=[old_name])
    assert table.get([0, 1])["vector"].to_pylist() == (new_vectors if has_new_vectors else [])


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
