"""What the tests of Delta and of Iceberg tables share."""

import json
import os
import shlex
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pyarrow as pa
import pytest
from conftest import BINARY, run_node, wait_until
from deltalake import DeltaTable, QueryBuilder
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import NoSuchTableError

import vlake

DELETION_VECTORS = {"delta.enableDeletionVectors": "true"}
DIMENSION = 8
# Above the row count of every test's table, so that a search returns all rows.
K = 1000
S3_ENDPOINT = os.environ.get("VLAKE_TEST_S3_ENDPOINT")
S3_VARIABLES = {
    "AWS_ENDPOINT_URL": S3_ENDPOINT,
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_REGION": "us-east-1",
    "AWS_ACCESS_KEY_ID": "testkey",
    "AWS_SECRET_ACCESS_KEY": "testsecret",
}


@dataclass
class Lake:
    """A node, and a directory that it has as a source."""

    url: str
    store: Path
    warehouse: Path
    connection: vlake.Connection

    def create_table(self, name):
        return self.connection.create_table(name, DIMENSION, metric="l2")

    def format_command(self, *arguments):
        return [BINARY, *map(str, arguments), "--url", self.url, "--json"]

    def run_command(self, *arguments):
        return subprocess.run(self.format_command(*arguments), capture_output=True, text=True)


@contextmanager
def run_lake(store, warehouse):
    with (
        run_node(store, "--source", str(warehouse), "--small-thresholds") as (_, url),
        vlake.connect(url) as connection,
    ):
        yield Lake(url, store, warehouse, connection)


def create_rows(ids, **columns):
    """A column that is given as a function gets its values from the ids."""
    vectors = [np.random.default_rng(id).random(DIMENSION, np.float32) for id in ids]
    columns = {"title": lambda id: f"title {id}"} | columns
    values = {name: [get_value(id) for id in ids] for name, get_value in columns.items()}
    vectors = pa.array(vectors, pa.list_(pa.float32()))
    return pa.table({"id": pa.array(ids, pa.int64()), "vector": vectors} | values)


def create_tenant_rows(ids, **columns):
    return create_rows(ids, tenant=lambda id: ["a b/%é", "07", None][id % 3], **columns)


def read_delta(directory, **options):
    source = DeltaTable(directory, **options)
    rows = QueryBuilder().register("source", source).execute("SELECT * FROM source").read_all()
    return source.version(), pa.table(rows)


def open_catalog(directory, warehouse, **properties):
    uri = f"sqlite:///{directory}/catalog.db"
    catalog = SqlCatalog("test", uri=uri, warehouse=warehouse, **properties)
    catalog.create_namespace("media")
    return catalog


def create_source(catalog, name, rows, **options):
    source = catalog.create_table(f"media.{name}", rows.schema, **options)
    source.append(rows)
    return source


@contextmanager
def serve_rest_catalog(catalog, outage_statuses=()):
    """Serve the two calls that a sync makes, and yield the namespace's URL.

    A token is valid for 20 calls, and the last of them fails. So do the first calls, with
    `outage_statuses`. An entry of bytes is the body of a response with status 200.
    """
    remaining_calls, outage_statuses = {}, list(outage_statuses)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            if (self.path, form["client_secret"]) != ("/api/v1/oauth/tokens", ["secret"]):
                return self.send_json(401, {"error": "invalid_client"})
            token = f"token{threading.get_ident()}-{len(remaining_calls)}"
            remaining_calls[f"Bearer {token}"] = 20
            return self.send_json(200, {"access_token": token})

        def do_GET(self):
            if outage_statuses:
                status = outage_statuses.pop()
                return self.send_json(*((200, status) if type(status) is bytes else (status, {})))
            if not remaining_calls.get(self.headers["Authorization"]):
                return self.send_json(401, {"error": {"message": "the token has expired"}})
            remaining_calls[self.headers["Authorization"]] -= 1
            if remaining_calls[self.headers["Authorization"]] == 0:
                return self.send_json(500, {})
            name = urlsplit(self.path).path.removeprefix("/api/v1/main/namespaces/media/tables/")
            try:
                location = catalog.load_table(f"media.{name}").metadata_location
            except NoSuchTableError:
                return self.send_json(404, {"error": {"message": "no such table"}})
            return self.send_json(200, {"metadata-location": location})

        def send_json(self, status, body):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body if type(body) is bytes else json.dumps(body).encode())

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/api/v1/main/namespaces/media"
        finally:
            server.shutdown()


def search_rows(table, columns=(), **options):
    results = table.search(np.zeros(DIMENSION), K, columns=columns, **options)
    return sorted(results.select(["id", *columns]).to_pylist(), key=lambda row: row["id"])


def assert_equal_rows(table, source_rows):
    """Compare all columns but the vector, by brute force and through the index."""
    expected = sorted(source_rows.drop_columns("vector").to_pylist(), key=lambda row: row["id"])
    columns = [name for name in expected[0] if name != "id"] if expected else []
    assert search_rows(table, columns, exact=True) == expected
    assert search_rows(table, columns) == expected


def assert_refused(table, error_type, read_rows=search_rows, **source):
    """Check that a sync fails and changes nothing. Return the message."""
    version, rows = table.get_status().source, read_rows(table)
    with pytest.raises(error_type, match="nothing changed") as refusal:
        table.sync(**source)
    new_version = table.get_status().source
    assert (new_version, new_version.epoch) == (version, version.epoch)
    assert read_rows(table) == rows
    return str(refusal.value)


def count_rows(table):
    """A `read_rows` for a table whose files the source has deleted, which no search can read."""
    return table.get_status().row_count


def run_named_command(lake, message, *credentials):
    """Run the command at the end of the `message` of a refusal, with a catalog's `credentials`."""
    program, *arguments = shlex.split(message.rpartition(", run: ")[2])
    assert (program, "--replace-source" in arguments) == ("vlake", True), message
    result = lake.run_command(*arguments, *credentials)
    assert result.returncode == 0, result.stderr


def replace_after_refusal(lake, table, error_type, read_rows=search_rows, **source):
    """Check that a sync is refused, and is accepted after the command that it names."""
    run_named_command(lake, assert_refused(table, error_type, read_rows, **source))
    assert not table.sync(**source).is_changed


@contextmanager
def record_searches(table):
    """Search until the block ends. Yield the set of all pairs of a snapshot and its ids."""
    answers, is_done = set(), threading.Event()

    def run_searches():
        while not is_done.wait(0.01):
            results = table.search(np.zeros(DIMENSION), K)
            snapshot = int(results.schema.metadata[b"snapshot"])
            answers.add((snapshot, tuple(sorted(results["id"].to_pylist()))))

    with ThreadPoolExecutor(1) as executor:
        searches = executor.submit(run_searches)
        try:
            yield answers
        finally:
            is_done.set()
        searches.result()


def check_followed_steps(lake, table, arguments, steps, read_source):
    """Change a source by each of `steps`, while two commands follow it and searches run.

    `read_source` returns the source's version and rows. In the order of their snapshots, the
    answers must have the ids of the source's versions, in their order.
    """
    command = lake.format_command("sync", table.name, *arguments, "--follow")
    command += ["--interval-seconds", "0.02"]
    history = [()]
    with (
        record_searches(table) as answers,
        subprocess.Popen(command, stdout=subprocess.DEVNULL) as first_follower,
        subprocess.Popen(command, stdout=subprocess.DEVNULL) as second_follower,
    ):

        def wait_for_version(version):
            def is_reached():
                assert (first_follower.poll(), second_follower.poll()) == (None, None)
                return getattr(table.get_status().source, "version", None) == str(version)

            wait_until(is_reached)

        try:
            for step in steps:
                step()
                version, rows = read_source()
                history.append(tuple(sorted(rows["id"].to_pylist())))
                wait_for_version(version)
                assert_equal_rows(table, rows)
                wait_until(lambda: history[-1] in {ids for _, ids in answers.copy()})
                table.wait_until_indexed()
                assert_equal_rows(table, rows)
        finally:
            first_follower.terminate()
            second_follower.terminate()
    assert len(dict(answers)) == len(answers), "one snapshot gave two answers"
    assert len({ids for _, ids in answers}) > 2
    for snapshot, ids in sorted(answers):
        assert ids in history, f"snapshot {snapshot} is no version of the source, or an earlier one"
        history = history[history.index(ids) :]
