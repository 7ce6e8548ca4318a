"""Each operation of the API ends while the store, or only its data files, answer nothing."""

import json
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from conftest import fetch_json, run_node
from lake_support import S3_ENDPOINT, S3_VARIABLES
from test_minio import run_proxy

import vlake

# Only ends a call that would wait for the store's own timeouts, which are a minute or more.
TIMEOUT_SECONDS = 50
ROWS = [{"id": it, "vector": [1.0, it], "color": "red"} for it in range(4)]
FILTER = "color = 'red'"
BODIES = {
    "POST /v1/tables": {"name": "created", "dimension": 2},
    "PATCH /v1/tables/{table}": {"retention_seconds": 77},
    "POST /v1/tables/{table}/append": {"rows": ROWS},
    "POST /v1/tables/{table}/upsert": {"rows": ROWS},
    "POST /v1/tables/{table}/files": {"paths": ["exports/rows.parquet"]},
    "POST /v1/tables/{table}/delete": {"filter": FILTER},
    "POST /v1/tables/{table}/update": {"filter": FILTER, "values": {"color": "blue"}},
    "POST /v1/tables/{table}/sync": {"delta": "exports/delta"},
    "POST /v1/tables/{table}/search": {"vector": [1, 2], "exact": True},
    "POST /v1/tables/{table}/search-batch": {"vectors": [[1, 2]], "columns": ["color"]},
    "POST /v1/tables/{table}/calibrate": {"vectors": [[1, 2]]},
    "POST /v1/tables/{table}/get": {"ids": [1], "include_vectors": True},
    "POST /v1/tables/{table}/count": {"filter": FILTER},
    "POST /v1/tables/{table}/scan": {"filter": FILTER},
    "POST /v1/tables/{table}/loads/{key}": {"digest": "digest", "row_count": 4},
    "POST /v1/tables/{table}/loads/{key}/finish": {"digest": "digest"},
    "PUT /v1/aliases/{alias}": {"table": "target"},
    "POST /v1/cluster/release-node": {"node": "gone:1"},
}
# They need --allow-fault-injection, and no store.
FAULT_OPERATIONS = {"PUT /v1/node/latency", "PUT /v1/node/faults"}
# They may read a source, so they wait a minute for a file.
SOURCE_OPERATIONS = {"POST /v1/tables/{table}/files", "POST /v1/tables/{table}/verify"}
# These change rows or wait for a lock, so each has a table of its own.
OWN_TABLES = {
    "DELETE /v1/tables/{table}": "dropped",
    "POST /v1/tables/{table}/purge": "purged",
    "POST /v1/tables/{table}/update": "updated",
    "POST /v1/tables/{table}/delete": "deleted",
}
TABLE_NAMES = ["target", *OWN_TABLES.values()]


def create_filled_table(connection: vlake.Connection, name: str) -> None:
    table = connection.create_table(name, 2, attributes=["color"])
    table.append(ROWS)
    table.delete([0])


def send_operation(url: str, operation: str, table: str, body: object) -> tuple[int, str]:
    method, path = operation.split()
    path += "?prefix=exports" if path == "/v1/store/files" else ""
    request = Request(
        url + path.format(table=table, alias="alias", key="key"),
        None if body is None else json.dumps(body).encode(),
        {"Content-Type": "application/json"},
        method=method,
    )
    try:
        with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return response.status, ""
    except HTTPError as error:
        with error:
            return error.code, error.read().decode()
    except TimeoutError:
        return 0, "no response"


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
@pytest.mark.parametrize("stalled_pattern", ["", ".parquet"])
def test_every_operation_ends_on_a_stalled_store(monkeypatch, tmp_path, stalled_pattern):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    store = f"s3://lake/{uuid.uuid4()}"
    with run_node(store, "--roles", "ingest") as (node, url), vlake.connect(url) as connection:
        for name in TABLE_NAMES:
            create_filled_table(connection, name)
        node.terminate()
        node.wait()
    is_running = threading.Event()
    is_running.set()

    def stall_request(path: str) -> bool:
        return stalled_pattern in path and not is_running.is_set() and is_running.wait()

    with run_proxy(stall_request) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        with run_node(store, "--roles", "ingest") as (_, url):
            paths = fetch_json(f"{url}/openapi.json")["paths"]
            operations = {f"{method.upper()} {path}" for path in paths for method in paths[path]}
            operations -= FAULT_OPERATIONS | (SOURCE_OPERATIONS if stalled_pattern else set())
            bodies = {**BODIES, "POST /v1/tables/{table}/backup": {"to": str(tmp_path)}}
            with vlake.connect(url) as connection:
                for name in TABLE_NAMES:
                    connection.open_table(name)
            tables = {it: OWN_TABLES.get(it, "target") for it in sorted(operations)}
            is_running.clear()
            try:
                with ThreadPoolExecutor(10) as pool:
                    calls = {
                        operation: pool.submit(
                            send_operation, url, operation, table, bodies.get(operation)
                        )
                        for operation, table in tables.items()
                    }
            finally:
                is_running.set()
    replies = {operation: call.result() for operation, call in calls.items()}
    # A 400 for a wrong body would not have reached the store.
    expected_statuses = {200, 429, 503} | ({201, 202, 400, 404, 409} if stalled_pattern else set())
    assert {it: reply for it, reply in replies.items() if reply[0] not in expected_statuses} == {}
    for call in ["POST {}/count", "POST {}/purge", "GET {}/sample", "POST {}/backup"]:
        assert replies[call.format("/v1/tables/{table}")][0] in {429, 503}
