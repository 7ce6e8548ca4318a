"""Writes a store with an attribute of pandas periods, for `test_parquet_metadata.py`.

python write_period_fixture.py VLAKE_BINARY DIRECTORY    # with c75ed3f
"""

import subprocess
import sys
import tempfile

import conftest
import pyarrow as pa
from test_parquet_metadata import PERIODS, ROWS, encode_parquet

if __name__ == "__main__":
    conftest.BINARY = sys.argv[1]
    with (
        conftest.run_node(sys.argv[2]) as (_, url),
        tempfile.NamedTemporaryFile(suffix=".parquet", buffering=0) as file,
    ):
        file.write(encode_parquet(pa.table(ROWS | {"month": PERIODS})))
        for command in [
            "create-table media --dimension 2 --attributes month",
            f"ingest media {file.name}",
        ]:
            subprocess.run([conftest.BINARY, *command.split(), "--url", url], check=True)
