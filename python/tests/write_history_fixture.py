"""Writes a store that `test_history_upgrade.py` opens, with the binary of an earlier release.

python write_history_fixture.py BINARY NEW_DIRECTORY
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from deltalake import write_deltalake
from lake_support import DELETION_VECTORS, DIMENSION, create_rows, open_catalog
from lake_writers import set_delta_deletion_vectors
from write_sync_fixture import create_rows_with_null_vector

# The Iceberg format version of each table, and whether its last commit rolls the third append back.
TABLES = {
    "appended_v1": (1, False),
    "appended_v2": (2, False),
    "rolled_back_v1": (1, True),
    "rolled_back_v2": (2, True),
}
# Their source has two files with a null vector each, and has deleted the row of one.
NULL_VECTOR_TABLES = ["attached", "detached"]


def write_source(catalog, name):
    """Return the last metadata file. All locations are relative, so the store can be copied."""
    format_version, is_rolled_back = TABLES[name]
    options = {"location": f"in/{name}", "properties": {"format-version": format_version}}
    source = catalog.create_table(f"media.{name}", create_rows([0]).schema, **options)
    for row_id in range(3):
        source.append(create_rows([row_id]))
    if is_rolled_back:
        source.manage_snapshots().rollback_to_snapshot(source.snapshots()[1].snapshot_id).commit()
    return source.metadata_location


def write_tables(binary, store):
    store.mkdir(parents=True)
    os.chdir(store)
    command = [binary, "serve", "--store", store, "--listen=127.0.0.1:0", "--exit-on-stdin-close"]
    with (
        tempfile.TemporaryDirectory() as directory,
        open_catalog(directory, "in") as catalog,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node,
    ):
        url = node.stdout.readline().removeprefix("ready ").strip()

        def run_command(*arguments):
            subprocess.run([binary, *arguments, "--url", url], check=True)

        for name in [*TABLES, *NULL_VECTOR_TABLES]:
            run_command("create-table", name, f"--dimension={DIMENSION}", "--metric=l2")
        for name in TABLES:
            run_command("sync", name, "--iceberg", write_source(catalog, name))
        for ids in [[0, 1], [2, 3]]:
            rows, options = create_rows_with_null_vector(ids), {"configuration": DELETION_VECTORS}
            write_deltalake("in/nulls", rows, mode="append", **options)
        for has_deletes in [False, True]:
            if has_deletes:
                set_delta_deletion_vectors(store / "in/nulls", [0])
            for name in NULL_VECTOR_TABLES:
                run_command("sync", name, "--delta", "in/nulls", "--skip-null-vectors")
        run_command("sync", "detached", "--detach")
    # Without a trace of a node, a store of format version 2 counts as a backup.
    for directory in store.glob("_*"):
        shutil.rmtree(directory)
    (store / "_cluster").mkdir()
    (store / "_cluster/clock").touch()


if __name__ == "__main__":
    write_tables(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve() / "store")
