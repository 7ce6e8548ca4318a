"""Writes a store with a delete of a skipped row, for `test_row_matching.py`.

A rebuild folds the delete. With `--compact`, a replacement copies the file instead.
With `--delete-first`, the only delete precedes the file, and has the id of its other row.

python write_skipped_row_fixture.py DIRECTORY [--compact | --delete-first]    # with 081f52b
"""

import shutil
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from conftest import run_node
from write_key_fixture import run_command


def write_store(store: Path, is_compacted: bool, is_delete_first: bool) -> None:
    store.mkdir(parents=True)
    pq.write_table(pa.table({"id": [1, 2], "vector": [[1.0, 2.0], None]}), store / "a.parquet")
    last_command = "rebuild media --wait"
    if is_compacted:
        shutil.copyfile(store / "a.parquet", store / "b.parquet")
        last_command = "add-files media b.parquet --remove a.parquet --skip-null-vectors"
    commands = ["add-files media a.parquet --skip-null-vectors", "delete media 2", last_command]
    if is_delete_first:
        pq.write_table(pa.table({"id": [3], "vector": [[1.0, 2.0]]}), store / "b.parquet")
        commands = ["add-files media b.parquet", "delete media 1", commands[0]]
    with run_node(store) as (_, url):
        for command in ["create-table media --dimension 2", *commands]:
            run_command(url, *command.split()).check_returncode()
    for node_directory in store.glob("_*"):
        shutil.rmtree(node_directory)


if __name__ == "__main__":
    write_store(Path(sys.argv[1]).resolve(), "--compact" in sys.argv, "--delete-first" in sys.argv)
