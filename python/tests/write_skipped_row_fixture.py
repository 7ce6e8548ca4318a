"""Writes a store with a folded delete of a skipped row, for `test_row_matching.py`.

python write_skipped_row_fixture.py DIRECTORY    # with 081f52b
"""

import shutil
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from conftest import run_node
from write_key_fixture import run_command


def write_store(store: Path) -> None:
    store.mkdir(parents=True)
    pq.write_table(pa.table({"id": [1, 2], "vector": [[1.0, 2.0], None]}), store / "a.parquet")
    with run_node(store) as (_, url):
        for command in [
            "create-table media --dimension 2",
            "add-files media a.parquet --skip-null-vectors",
            "delete media 2",
            "rebuild media --wait",
        ]:
            run_command(url, *command.split()).check_returncode()
    for node_directory in store.glob("_*"):
        shutil.rmtree(node_directory)


if __name__ == "__main__":
    write_store(Path(sys.argv[1]).resolve())
