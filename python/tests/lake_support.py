"""What the tests of Delta and of Iceberg tables share."""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
from conftest import BINARY, run_node, wait_until
from deltalake import DeltaTable, QueryBuilder
from pyiceberg.catalog.sql import SqlCatalog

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


def search_rows(table, columns=(), **options):
    results = table.search(np.zeros(DIMENSION), K, columns=columns, **options)
    return sorted(results.select(["id", *columns]).to_pylist(), key=lambda row: row["id"])


def assert_equal_rows(table, source_rows):
    """Compare all columns but the vector, by brute force and through the index."""
    expected = sorted(source_rows.drop_columns("vector").to_pylist(), key=lambda row: row["id"])
    columns = [name for name in expected[0] if name != "id"] if expected else []
    assert search_rows(table, columns, exact=True) == expected
    assert search_rows(table, columns) == expected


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
