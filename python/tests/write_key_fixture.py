"""Writes the stores that `test_key_upgrade.py` opens, each with the release that it needs.

python write_key_fixture.py ingest DIRECTORY    # with 0.1.0
python write_key_fixture.py append DIRECTORY    # with 081f52b
python write_key_fixture.py stopped DIRECTORY   # with c75ed3f
"""

import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import pyarrow as pa
import pyarrow.parquet as pq
from conftest import BINARY, run_node
from test_commands import run_proxy

TABLE = "items"
DIMENSION = 8
ROW_COUNT = 64


def create_rows() -> list[dict[str, Any]]:
    rng = random.Random(0)
    vectors = [[rng.randint(-99, 99) for _ in range(DIMENSION)] for _ in range(ROW_COUNT)]
    return [{"id": id, "vector": vector} for id, vector in enumerate(vectors)]


def run_command(url: str, *arguments: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([BINARY, *arguments, "--url", url], capture_output=True, text=True)


def ingest_file(url: str, directory: Path) -> "subprocess.CompletedProcess[str]":
    """The file exceeds `--batch-size`, so it takes several commits."""
    options = ["--idempotency-key", "load", "--batch-size", "1KiB"]
    return run_command(url, "ingest", TABLE, str(directory / "rows.parquet"), *options)


def append_deferred_rows(url: str) -> Any:
    headers = {"Content-Type": "application/json", "Idempotency-Key": "append"}
    body = json.dumps({"rows": create_rows()}).encode()
    with urlopen(Request(f"{url}/v1/tables/{TABLE}/append?defer=true", body, headers)) as response:
        return json.load(response)


def stop_loads(url: str, directory: Path) -> None:
    """The append lacks only its second batch, and the upsert has only its first."""
    os.environ["XDG_STATE_HOME"] = str(directory / "state")
    lines = [json.dumps({"id": id, "vector": [1]}) + "\n" for id in range(4)]
    (directory / "rows.jsonl").write_text("".join(lines))
    for table, flags in [("append", []), ("upsert", ["--upsert", "--idempotency-key=job"])]:
        run_command(url, "create-table", table, "--dimension=1").check_returncode()
        with run_proxy(url, 1) as (proxy_url, _):
            arguments = [str(directory / "rows.jsonl"), "--batch-size=1", "--retry-seconds=2"]
            run_command(proxy_url, "ingest", table, *arguments, *flags)
    [record] = directory.glob("state/vlake/loads/*")
    record.write_text(record.read_text().replace(str(directory), "DIRECTORY"))


def write_store(operation: str, directory: Path) -> None:
    with run_node(directory / "store") as (_, url):
        if operation != "stopped":
            arguments = ["create-table", TABLE, "--dimension", str(DIMENSION)]
            run_command(url, *arguments).check_returncode()
        if operation == "stopped":
            stop_loads(url, directory)
        elif operation == "ingest":
            schema = pa.schema({"id": pa.int64(), "vector": pa.list_(pa.float32(), DIMENSION)})
            pq.write_table(pa.Table.from_pylist(create_rows(), schema), directory / "rows.parquet")
            ingest_file(url, directory).check_returncode()
        else:
            (directory / "response.json").write_text(json.dumps(append_deferred_rows(url)))
            urlopen(Request(f"{url}/v1/tables/{TABLE}/flush", method="POST")).close()
    # These directories hold the state of nodes, and not that of tables.
    for node_directory in directory.glob("store/_*"):
        shutil.rmtree(node_directory)


if __name__ == "__main__":
    write_store(sys.argv[1], Path(sys.argv[2]).resolve() / sys.argv[1])
