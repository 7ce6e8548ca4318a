"""Attempts of a sync, a detachment or a backup that are delayed beyond their repeat."""

import dataclasses
import json
import threading
from contextlib import closing, nullcontext
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from deltalake import write_deltalake
from lake_support import (
    create_rows,
    create_source,
    open_catalog,
    run_lake,
    run_named_command,
    search_rows,
    serve_rest_catalog,
)

import vlake


@pytest.fixture
def lake(tmp_path):
    (tmp_path / "warehouse").mkdir()
    with run_lake(tmp_path / "store", tmp_path / "warehouse") as lake:
        yield lake


def send_request(lake, request):
    with closing(HTTPConnection(urlsplit(lake.url).netloc)) as connection:
        connection.request(*request)
        response = connection.getresponse()
        return response.status, response.read()


def send_sync_request(lake, body):
    headers = {"Content-Type": "application/json"}
    return send_request(lake, ("POST", "/v1/tables/items/sync", json.dumps(body), headers))


@pytest.fixture
def proxy(lake):
    """Record each sync, detachment and backup, and call two hooks around its forwarding."""
    state = SimpleNamespace(requests=[], before_request=lambda: None, before_response=lambda: None)

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = (self.command, self.path, body, dict(self.headers))
            if is_recorded := self.path.endswith(("/sync", "/backup")):
                state.requests.append(request)
                state.before_request()
            status, content = send_request(lake, request)
            if is_recorded:
                state.before_response()
            self.send_response(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_DELETE = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        with vlake.connect(url) as connection:
            state.lake = dataclasses.replace(lake, url=url, connection=connection)
            yield state
        server.shutdown()


def create_versions(lake, source_format):
    """Return the locations of the ids 1 and 2, and of the id 1 alone."""
    if source_format == "delta":
        write_deltalake(lake.warehouse / "old", create_rows([1, 2]))
        write_deltalake(lake.warehouse / "new", create_rows([1]))
        return lake.warehouse / "old", lake.warehouse / "new"
    catalog = open_catalog(lake.warehouse.parent, lake.warehouse.as_uri())
    source = catalog.create_table("media.items", create_rows([1]).schema)
    source.append(create_rows([1, 2]))
    old_location = source.metadata_location
    source.delete("id = 2")
    return old_location, source.metadata_location


def sync_source(lake, client, source_format, location, replace_source=False):
    if client == "python":
        lake.connection.open_table("items").sync(
            **{source_format: location}, replace_source=replace_source
        )
    else:
        options = ["--replace-source"] if replace_source else []
        result = lake.run_command("sync", "items", f"--{source_format}", location, *options)
        assert result.returncode == 0, result.stderr


def list_ids(table):
    return [row["id"] for row in search_rows(table)]


def get_error(response):
    status, content = response
    return status, json.loads(content)["error"]["code"]


# The old Delta version is another table, and the old Iceberg version an earlier file.
REFUSALS = {"delta": (409, "source_mismatch"), "iceberg": (409, "stale_metadata")}


@pytest.mark.parametrize("client", ["python", "command"])
@pytest.mark.parametrize("source_format", ["delta", "iceberg"])
def test_late_attempt_does_not_undo_a_later_sync(lake, proxy, client, source_format):
    table = lake.create_table("items")
    old_location, new_location = create_versions(lake, source_format)
    sync_source(proxy.lake, client, source_format, old_location)
    sync_source(proxy.lake, client, source_format, new_location, source_format == "delta")
    assert get_error(send_request(lake, proxy.requests[0])) == REFUSALS[source_format]
    assert list_ids(table) == [1]


@pytest.mark.parametrize("client", ["python", "command"])
def test_call_that_an_earlier_version_overtakes_applies_its_own(lake, proxy, client):
    table = lake.create_table("items")
    old_location, new_location = create_versions(lake, "iceberg")
    proxy.before_request = lambda: table.sync(iceberg=old_location)
    sync_source(proxy.lake, client, "iceberg", new_location)
    assert list_ids(table) == [1]


@pytest.mark.parametrize("replace_source", [False, True])
def test_call_that_another_source_overtakes_is_refused(lake, proxy, replace_source):
    table = lake.create_table("items")
    old_location, new_location = create_versions(lake, "delta")
    proxy.before_request = lambda: table.sync(delta=old_location)
    with pytest.raises(vlake.SourceMismatchError) as refusal:
        sync_source(proxy.lake, "python", "delta", new_location, replace_source)
    assert list_ids(table) == [1, 2]
    run_named_command(lake, str(refusal.value))
    assert list_ids(table) == [1]


@pytest.mark.parametrize("replace_source", [False, True])
@pytest.mark.parametrize("client", ["python", "command"])
def test_call_whose_response_is_lost_does_not_apply_its_source_twice(
    lake, proxy, client, replace_source
):
    table = lake.create_table("items")
    old_location, new_location = create_versions(lake, "delta")
    observed_ids = []

    def sync_and_drop_first_response():
        if not observed_ids:
            observed_ids.append(list_ids(table))
            table.sync(delta=new_location, replace_source=True)
            observed_ids.append(list_ids(table))
            raise ConnectionAbortedError

    proxy.before_response = sync_and_drop_first_response
    # A repeated replacement is recognized by its key. A repeated plain sync is of another source.
    refusal = pytest.raises((vlake.SourceMismatchError, AssertionError), match="--replace-source")
    with nullcontext() if replace_source else refusal:
        sync_source(proxy.lake, client, "delta", old_location, replace_source)
    assert (observed_ids, len(proxy.requests)) == ([[1, 2], [1]], 2)
    assert list_ids(table) == [1]


@pytest.mark.parametrize("replace_source", [False, True])
@pytest.mark.parametrize("source_format", ["delta", "iceberg"])
def test_late_attempt_does_not_undo_a_later_sync_that_changed_nothing(
    lake, source_format, replace_source
):
    table = lake.create_table("items")
    old_location, new_location = create_versions(lake, source_format)
    result = table.sync(**{source_format: new_location})
    body = {source_format: str(old_location), "seen_snapshot": result.snapshot}
    if replace_source:
        body |= {"replace_source": True, "expected_epoch": result.source.epoch}
    table.sync(**{source_format: new_location}, replace_source=replace_source)
    response = send_sync_request(lake, body)
    assert get_error(response) == REFUSALS["delta" if replace_source else source_format]
    assert list_ids(table) == [1]
    run_named_command(lake, json.loads(response[1])["error"]["message"])
    assert list_ids(table) == [1, 2]


@pytest.mark.parametrize("fields", [{"replace_source": True}, {"expected_epoch": 0}])
def test_replacement_needs_both_of_its_fields(lake, fields):
    table, (location, _) = lake.create_table("items"), create_versions(lake, "delta")
    response = send_sync_request(lake, {"delta": str(location)} | fields)
    assert (get_error(response), table.get_status().source) == ((400, "invalid_argument"), None)


def test_key_of_a_replacement_is_refused_for_another_source(lake):
    table, responses = lake.create_table("items"), []
    for location in create_versions(lake, "delta"):
        body = json.dumps({"delta": str(location), "replace_source": True, "expected_epoch": 0})
        headers = {"Content-Type": "application/json", "Idempotency-Key": "key"}
        responses.append(send_request(lake, ("POST", "/v1/tables/items/sync", body, headers)))
    assert (responses[0][0], get_error(responses[1])) == (200, (409, "idempotency_key_reused"))
    assert list_ids(table) == [1, 2]


def test_source_that_is_created_again_during_a_delayed_sync_needs_a_replacement(lake, proxy):
    table = lake.create_table("items")
    catalog = open_catalog(lake.warehouse.parent, lake.warehouse.as_uri())
    create_source(catalog, "items", create_rows([1]))

    def recreate_source():
        proxy.before_request = lambda: None
        catalog.drop_table("media.items")
        location = (lake.warehouse / "successor").as_uri()
        create_source(catalog, "items", create_rows([2]), location=location)

    proxy.before_request = recreate_source
    with serve_rest_catalog(catalog) as url:
        arguments = ["--iceberg", f"{url}/tables/items", "--catalog-credential", "vlake:secret"]
        steps = [([], 0, [1]), ([], 1, [1]), (["--replace-source"], 0, [2]), ([], 0, [2])]
        for options, exit_code, expected_ids in steps:
            result = proxy.lake.run_command("sync", "items", *arguments, *options)
            assert (result.returncode, list_ids(table)) == (exit_code, expected_ids), result.stderr


@pytest.mark.parametrize("client", ["python", "command"])
def test_late_detachment_does_not_undo_a_later_sync(lake, proxy, client):
    table = lake.create_table("items")
    old_location, new_location = create_versions(lake, "delta")
    table.sync(delta=old_location)
    if client == "python":
        proxy.lake.connection.open_table("items").detach_source()
    else:
        assert proxy.lake.run_command("sync", "items", "--detach").returncode == 0
    assert table.get_status().source is None
    source = table.sync(delta=new_location).source
    assert send_request(lake, proxy.requests[0])[0] == 200
    assert table.get_status().source == source
    assert table.detach_source().source is None


@pytest.mark.parametrize("call", ["sync", "backup"])
def test_call_that_outlasts_the_timeout_reports_its_work(lake, proxy, tmp_path, call):
    lake.create_table("items")
    location, _ = create_versions(lake, "delta")
    # The first attempt does the work, and gets its response only with that of its repeat.
    has_first_response, has_second_response = threading.Event(), threading.Event()

    def wait_for_first_attempt():
        if len(proxy.requests) > 1:
            has_first_response.wait(120)

    def delay_first_response():
        if has_first_response.is_set():
            has_second_response.set()
        has_first_response.set()
        has_second_response.wait(120)

    proxy.before_request, proxy.before_response = wait_for_first_attempt, delay_first_response
    with vlake.connect(proxy.lake.url, timeout=5) as connection:
        table = connection.open_table("items")
        if call == "sync":
            assert table.sync(delta=location).added_file_count == 1
        else:
            assert table.backup(tmp_path / "copy").copied_object_count > 0
    assert len(proxy.requests) > 1
