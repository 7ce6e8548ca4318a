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

import pyarrow as pa
import pyarrow.parquet as pq
from conftest import run_node
from deltalake import DeltaTable, write_deltalake

import vlake

DIMENSION = 8
COLUMNS = ["tenant", "year", "note"]


class TableWriter:
    """Writes to a table, and records the rows that some of its snapshots must have."""

    def __init__(self, connection, name, **settings):
        connection.create_table(name, DIMENSION, attributes=["tenant", "year"], **settings)
        self.table = connection.open_table(name)
        self.format_id = "row-{}".format if settings.get("id_type") == "string" else int
        self.rng = random.Random(name)
        self.live_rows = {}
        self.expected = {"snapshots": {}}

    def create_rows(self, numbers):
        return [
            {
                "id": self.format_id(number),
                "vector": [self.rng.randint(-99, 99) for _ in range(DIMENSION)],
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


def write_tables(directory):
    store = directory / "store"
    with run_node(store, "--small-thresholds") as (_, url), vlake.connect(url) as connection:
        loaded = TableWriter(connection, "loaded", metric="dot")
        purged = TableWriter(connection, "purged", metric="l2", id_type="string")
        follower = TableWriter(connection, "follower")
        write_history(loaded, store)
        write_history(purged, store)
        follow_source(follower, store)
        loaded.expected["backup_snapshot"] = loaded.table.backup(directory / "backup").snapshot
        loaded.expected["backup_rows"] = list(loaded.live_rows.values())

    # Without an index node, a file stays uncovered, a write pending and a purge unfinished.
    roles = ("--roles", "query,ingest")
    with run_node(store, "--small-thresholds", *roles) as (_, url):
        for writer in (loaded, purged):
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
    return {writer.table.name: writer.expected for writer in (loaded, purged, follower)}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        expected = json.dumps(write_tables(Path(name)), separators=(",", ":"))
        # These directories hold the state of nodes, and not that of tables.
        ignore = shutil.ignore_patterns("_cluster", "_staging", "_checks")
        shutil.copytree(name, sys.argv[1], ignore=ignore)
    Path(sys.argv[1], "expected.json").write_text(expected + "\n")
