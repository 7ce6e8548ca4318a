"""The notations of ids in requests, responses and files, and what a delete reports."""

import json
import subprocess
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from conftest import BINARY

LARGE_IDS = [str(2**63 - 1), str(2**53 + 1), str(-(2**63))]


@pytest.fixture
def table(create_table):
    return create_table(1, metric="l2")


@pytest.fixture
def call_api(url, table):
    def send_request(call, body, id_format="string"):
        path, headers = f"{url}/v1/tables/{table.name}/{call}", {"Vlake-Id-Format": id_format}
        with urlopen(Request(path, json.dumps(body).encode(), headers)) as response:
            return json.load(response)

    return send_request


def list_ids(rows):
    return [row["id"] for row in rows]


def run_delete(url, table, *arguments):
    command = [BINARY, "delete", table.name, *arguments, "--url", url]
    return subprocess.run(command, capture_output=True, text=True)


def test_int64_ids_can_be_strings_in_every_request_and_response(call_api):
    rows = [{"id": row_id, "vector": [index]} for index, row_id in enumerate(LARGE_IDS)]
    call_api("append", {"rows": rows})
    call_api("upsert", {"rows": rows})
    assert list_ids(call_api("get", {"ids": LARGE_IDS})["rows"]) == LARGE_IDS
    numbers = [int(row_id) for row_id in LARGE_IDS]
    assert list_ids(call_api("get", {"ids": LARGE_IDS}, "number")["rows"]) == numbers
    assert list_ids(call_api("search", {"vector": [0]})["results"]) == LARGE_IDS
    assert list_ids(call_api("search?", {"id": LARGE_IDS[0]})["results"]) == LARGE_IDS[1:]
    assert list_ids(call_api("search-batch", {"vectors": [[0]]})["results"][0]) == LARGE_IDS
    call_api("delete", {"ids": [LARGE_IDS[1], numbers[2]]})
    assert list_ids(call_api("get", {"ids": numbers})["rows"]) == LARGE_IDS[:1]


@pytest.mark.parametrize("row_id", ["007", "+7", " 7", "7.0", "-0", "", str(2**63)])
def test_string_that_is_no_canonical_int64_is_refused(call_api, row_id):
    rows = [{"id": row_id, "vector": [1]}]
    for call, body in [("append", {"rows": rows}), ("delete", {"ids": [row_id]})]:
        with pytest.raises(HTTPError, match="400") as error:
            call_api(call, body)
        error.value.close()


def test_unknown_id_format_is_refused(call_api):
    with pytest.raises(HTTPError, match="400") as error:
        call_api("search", {"vector": [0]}, "text")
    error.value.close()


def test_delete_reports_no_count_of_rows(url, table):
    table.append([{"id": 1, "vector": [1.0]}])
    assert table.delete([1]).row_count is None
    assert "has no row with any of the 1 ids" in run_delete(url, table, "42").stdout


@pytest.mark.parametrize(
    ("text", "is_refused"),
    [
        ('["a", "b"]', True),
        ('\ufeff[\r\n"a",\r\n"b"\r\n]\r\n', True),
        ('{"ids": ["a", "b"]}', True),
        ('{"id": "a"}\n{"id": "b"}\n', True),
        ("[1] title\na\nb\n", False),
        ("{550e8400}\na\nb\n", False),
    ],
)
def test_ids_file_with_json_is_refused(create_table, url, tmp_path, text, is_refused):
    table, path = create_table(1, id_type="string"), tmp_path / "ids"
    table.append([{"id": row_id, "vector": [1.0]} for row_id in "ab"])
    path.write_bytes(text.encode())
    result = run_delete(url, table, "--ids-file", path)
    assert (result.returncode, "JSON" in result.stderr) == (int(is_refused), is_refused)
    assert table.get(["a", "b"]).num_rows == 2 * is_refused


@pytest.mark.parametrize("id_column", ["id", "key"])
def test_id_column_among_the_columns_is_a_string_too(create_table, url, id_column):
    table, row_id = create_table(1, id_column=id_column), LARGE_IDS[1]
    table.append([{id_column: int(row_id), "vector": [1.0], "parent": int(row_id)}])
    requests = {"get": {"ids": [row_id]}, "scan": {}, "search": {"vector": [1]}}
    for call, request in (requests | {"search-batch": {"vectors": [[1]]}}).items():
        body = json.dumps(request | {"columns": ["*"]}).encode()
        path, headers = f"{url}/v1/tables/{table.name}/{call}", {"Vlake-Id-Format": "string"}
        with urlopen(Request(path, body, headers)) as response:
            answer = json.load(response)
        [row] = answer.get("rows") or answer["results"]
        [row] = row if call == "search-batch" else [row]
        assert row["columns"] == {id_column: row_id, "parent": int(row_id)}
