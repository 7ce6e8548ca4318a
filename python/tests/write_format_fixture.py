"""Writes the tables that `test_format_fixture.py` opens, with the installed release.

    python write_format_fixture.py NEW_DIRECTORY

A released fixture is never written again. A new format version gets a directory of its own.
"""

import json
import random
import shutil
import sys
import tempfile
from pathlib import Path
from urllib.request import Request, urlopen

import pyarrow as pa
import pyarrow.parquet as pq
from conftest import run_node
from deltalake import DeltaTable, write_deltalake

import vlake

DIMENSION = 8
# Uniform queries of 8 dimensions are split into groups that are too small for a class.
CALIBRATED_DIMENSION = 24
COLUMNS = ["tenant", "year", "note"]
FIXTURES = Path(__file__).parent / "fixtures"
KEYED_UPDATE = {"filter": "id >= 390", "values": {"note": "updated"}, "idempotency_key": "update"}


class TableWriter:
    """Writes to a table, and records the rows that some of its snapshots must have."""

    def __init__(self, connection, name, dimension=DIMENSION, **settings):
        self.dimension = dimension
        connection.create_table(name, dimension, attributes=["tenant", "year"], **settings)
        self.table = connection.open_table(name)
        self.format_id = "row-{}".format if settings.get("id_type") == "string" else int
        self.rng = random.Random(name)
        self.live_rows = {}
        self.expected = {"snapshots": {}}

    def create_rows(self, numbers):
        return [
            {
                "id": self.format_id(number),
                "vector": [self.rng.randint(-99, 99) for _ in range(self.dimension)],
                "tenant": self.rng.choice(["a", "b"]),
                "year": self.rng.choice([2020, 2021, None]),
                "note": f"note {self.rng.getrandbits(32)}",
            }
            for number in numbers
        ]

    def add_rows(self, numbers):
        rows = self.create_rows(numbers)
        self.live_rows |= {row["id"]: row for row in rows}
        return rows

    def delete_rows(self, numbers):
        ids = [self.format_id(number) for number in numbers]
        self.table.delete(ids)
        self.live_rows = {id: row for id, row in self.live_rows.items() if id not in ids}

    def update_rows(self, ids, **values):
        self.live_rows |= {id: self.live_rows[id] | values for id in ids}

    def record_snapshot(self):
        snapshot = self.table.get_status().snapshot
        self.expected["snapshots"][snapshot] = list(self.live_rows.values())


def write_file(store, path, rows):
    (store / path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.Table.from_pylist(rows), store / path)
    return path


def write_history(writer, store):
    """Two generations, with deletes, upserts and a replacement on both sides of the second."""
    table = writer.table
    # The id index begins at 32 files.
    for start in range(0, 60, 2):
        table.append(writer.add_rows(range(start, start + 2)), idempotency_key=f"rows-{start}")
    table.request_rebuild(wait=True)
    for start in (60, 100):
        rows = writer.add_rows(range(start, start + 20))
        old_paths = [
            write_file(store, f"exports/{table.name}/{start}-{index}.parquet", part)
            for index, part in enumerate([rows[:10], rows[10:]])
        ]
        table.add_files(old_paths)
        writer.delete_rows(range(start // 50, start + 20, 7))
        table.upsert(writer.add_rows(range(start // 2, start // 2 + 5)))
        writer.record_snapshot()
        path = write_file(store, f"exports/{table.name}/{start}.parquet", rows[::-1])
        table.add_files(path, remove=old_paths)
        writer.record_snapshot()
        if start == 60:
            table.request_rebuild(wait=True)
    table.wait_until_indexed()


def follow_source(writer, store):
    source = store / "warehouse"
    for start in (0, 20):
        rows = pa.Table.from_pylist(writer.add_rows(range(start, start + 20)))
        write_deltalake(source, rows, mode="append", partition_by=["tenant"])
        DeltaTable(source).delete(f"id = {start + 3}")
        del writer.live_rows[start + 3]
        writer.table.sync(delta="warehouse")
        writer.table.wait_until_indexed()
        writer.record_snapshot()


def create_vectors(count, dimension, seed):
    rng = random.Random(seed)
    return [[rng.randint(-99, 99) for _ in range(dimension)] for _ in range(count)]


def create_clustered_rows():
    """Enough rows for an index with several shards and a cell map."""
    return {"id": range(9000), "vector": create_vectors(9000, 4, seed=0)}


def send_json(url, body, headers=()):
    headers = {"Content-Type": "application/json"} | dict(headers)
    with urlopen(Request(url, json.dumps(body).encode(), headers)) as response:
        return json.load(response)


def continue_load(url, key, rows, end_row):
    """Begin or resume the load of `rows`, and commit those before `end_row`."""
    url = f"{url}/v1/tables/changed"
    request = {"digest": key, "row_count": len(rows), "fingerprints": [rows[0]["id"]]}
    load = send_json(f"{url}/loads/{key}", request)
    headers = {"Vlake-Load-Epoch": load["epoch"], "Vlake-Load-Offset": load["next_row"]}
    send_json(f"{url}/append", {"rows": rows[load["next_row"] : end_row]}, headers)
    if end_row == len(rows):
        send_json(f"{url}/loads/{key}/finish", {"digest": key, "client_id": 1})


def write_changed_table(writer, url):
    """A completed purge, row changes, a list of integers, loads and query classes."""
    table = writer.table
    table.set_attributes(["tenant", "year", "labels"], {"labels": "integer_list"})
    table.append(writer.add_rows(range(360)))
    writer.delete_rows([0])
    table.set_retention(0)
    writer.expected["purge_snapshot"] = table.purge(wait=True).snapshot
    table.set_retention(86_400)
    for key, start, end_row in [("finished", 360, 10), ("open", 370, 5), ("aborted", 380, 5)]:
        rows = writer.add_rows(range(start, start + end_row))
        rows += writer.create_rows(range(start + end_row, start + 10))
        continue_load(url, key, rows, end_row)
        if key == "open":
            writer.expected["open_load_rows"] = rows
    table.abort_load("aborted")
    table.append(writer.add_rows(range(390, 400)))
    # The first changes go into base runs, and the second ones into deltas.
    for start in (10, 100):
        table.update([{"id": id, "labels": [id, 7]} for id in range(start, start + 4)])
        table.update(filter=f"id BETWEEN {start + 2} AND {start + 20}", values={"year": 2021})
        writer.update_rows(range(start + 2, start + 21), year=2021)
        table.delete(filter=f"id BETWEEN {start + 15} AND {start + 30}")
        for id in range(start + 15, start + 31):
            del writer.live_rows[id]
        if start == 10:
            table.request_rebuild(wait=True)
            writer.record_snapshot()
    table.wait_until_indexed()
    assert table.calibrate(create_vectors(1000, CALIBRATED_DIMENSION, seed=0)).classes


def write_last_update(writer):
    result = writer.table.update(**KEYED_UPDATE)
    writer.update_rows(range(390, 400), **KEYED_UPDATE["values"])
    writer.expected["update_result"] = vars(result)
    writer.record_snapshot()


def write_tables(directory):
    store = directory / "store"
    # The first node upgrades this table of version 3.
    shutil.copytree(FIXTURES / "absent-attribute", store, copy_function=shutil.copyfile)
    with run_node(store, "--small-thresholds") as (_, url), vlake.connect(url) as connection:
        loaded = TableWriter(connection, "loaded", metric="dot")
        purged = TableWriter(connection, "purged", metric="l2", id_type="string")
        follower = TableWriter(connection, "follower")
        changed = TableWriter(connection, "changed", CALIBRATED_DIMENSION, metric="l2")
        write_changed_table(changed, url)
        for alias, name in [("current", "loaded"), ("deleted", "purged"), ("current", "changed")]:
            connection.set_alias(alias, name)
        connection.delete_alias("deleted")
        connection.open_table("media").append([{"id": 2, "vector": [0, 1], "deleted_at": 1}])
        clustered = connection.create_table("clustered", 4, metric="l2")
        clustered.append(pa.table(create_clustered_rows()))
        clustered.wait_until_indexed()
        write_history(loaded, store)
        write_history(purged, store)
        follow_source(follower, store)
        loaded.expected["backup_snapshot"] = loaded.table.backup(directory / "backup").snapshot
        loaded.expected["backup_rows"] = list(loaded.live_rows.values())

    # Without an index node, a file stays uncovered, a write pending and a purge unfinished.
    roles = ("--roles", "query,ingest")
    with run_node(store, "--small-thresholds", *roles) as (_, url):
        for writer in (loaded, purged, changed):
            writer.table = vlake.connect(url).open_table(writer.table.name)
        rows = loaded.add_rows(range(200, 205))
        snapshot = loaded.table.append(rows, idempotency_key="last").snapshot
        loaded.expected["keyed_write"] = {"rows": rows, "snapshot": snapshot}
        loaded.expected["pending_rows"] = loaded.create_rows(range(300, 310))
        loaded.table.append(loaded.expected["pending_rows"], defer=True)
        loaded.delete_rows([201, 305])
        del loaded.expected["pending_rows"][5]
        loaded.record_snapshot()
        purged.expected["erased_note"] = purged.live_rows["row-10"]["note"]
        purged.delete_rows([10])
        purged.table.purge()
        purged.record_snapshot()
        write_last_update(changed)
        changed.table.backup(directory / "backup")
    return {writer.table.name: writer.expected for writer in (loaded, purged, follower, changed)}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        expected = json.dumps(write_tables(Path(name)), separators=(",", ":"))
        # These directories hold the state of nodes, and not that of tables.
        ignore = shutil.ignore_patterns("_cluster", "_staging", "_checks")
        shutil.copytree(name, sys.argv[1], ignore=ignore)
    Path(sys.argv[1], "expected.json").write_text(expected + "\n")
