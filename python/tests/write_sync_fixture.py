"""Writes the store that `test_sync_upgrade.py` opens, with the installed release.

python write_sync_fixture.py NEW_DIRECTORY
"""

import datetime
import decimal
import os
import shutil
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
from conftest import run_node
from deltalake import write_deltalake
from lake_support import DIMENSION, create_rows, open_catalog

import vlake

PARTITIONS = {
    "ratio": pa.array([0.1], pa.float32()),
    "price": pa.array([decimal.Decimal("12.50")], pa.decimal128(9, 2)),
    "digest": pa.array([b"ab"]),
    "level": pa.array([3], pa.int8()),
}
ESCAPED_STRUCT = {"created-on": datetime.date(2024, 1, 2)}


def create_rows_with_null_vector(ids):
    """The vector of the first of `ids` is null."""
    rows = create_rows(ids)
    vectors = pa.array([None, *rows["vector"].to_pylist()[1:]], rows["vector"].type)
    return rows.set_column(1, "vector", vectors)


def write_iceberg_table(store):
    """Return the metadata file. All locations are relative to `store`, so that it can be copied."""
    os.chdir(store)
    rows = create_rows([1], details=lambda _: ESCAPED_STRUCT)
    with tempfile.TemporaryDirectory() as directory, open_catalog(directory, "in") as catalog:
        source = catalog.create_table("media.escaped", rows.schema, location="in/escaped")
        source.append(rows)
        return source.metadata_location


def write_tables(store):
    write_deltalake(store / "in/nulls", create_rows_with_null_vector([1, 2]))
    rows = create_rows([1])
    rows = pa.table({"id": rows["id"], "vector": rows["vector"]} | PARTITIONS)
    write_deltalake(store / "in/partitions", rows, partition_by=list(PARTITIONS))
    with run_node(store) as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("nulls", DIMENSION, metric="l2")
        table.sync(delta="in/nulls", skip_null_vectors=True)
        table = connection.create_table("partitions", DIMENSION, metric="l2", attributes=["ratio"])
        table.sync(delta="in/partitions")
        table = connection.create_table("escaped", DIMENSION, metric="l2")
        table.sync(iceberg=write_iceberg_table(store))
    # These directories hold the state of nodes, and not that of tables.
    for directory in store.glob("_*"):
        shutil.rmtree(directory)


if __name__ == "__main__":
    write_tables(Path(sys.argv[1]).resolve() / "store")
