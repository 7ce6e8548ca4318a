"""JSON rows with their own `file`, `row` and `columns` are not mistaken for those of a read."""

import json
import subprocess
from pathlib import Path
from urllib.request import Request, urlopen

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, CreateTable


@pytest.mark.parametrize("path", ["sales.csv", "out.parquet/2024.q1.XLSX"])
def test_row_of_a_spreadsheet_is_stored(create_table: CreateTable, url: str, path: str) -> None:
    table, values = create_table(2), {"id": 1, "file": path, "columns": {"city": "Oslo"}}
    for call, row in [("append", {"row": 17, "vector": [1, 0]}), ("update", {"row": 18})]:
        body, headers = json.dumps({"rows": [values | row]}), {"Content-Type": "application/json"}
        urlopen(Request(f"{url}/v1/tables/{table.name}/{call}", body.encode(), headers)).close()
        stored = table.get([1], columns=["file", "row"]).to_pylist()[0]
        assert (stored["columns.file"], stored["columns.row"]) == (path, row["row"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see own-file-and-row-are-refused.md")
def test_export_of_a_file_with_another_extension_clears_no_column(
    create_table: CreateTable, url: str, store: Path
) -> None:
    table = create_table(2)
    name, rows = f"{table.name}.bin", {"id": [0], "vector": [[1.0, 0.0]], "title": ["a"]}
    pq.write_table(pa.table(rows), store / name)
    table.add_files([name])
    scan = [str(BINARY), "scan", table.name, "--columns", "*", "--include-vectors", "--json"]
    export = subprocess.check_output([*scan, "--url", url])
    ingest = [str(BINARY), "ingest", table.name, "-", "--upsert", "--url", url]
    subprocess.run(ingest, input=export, capture_output=True, check=False)
    assert table.get([0], columns=["title"])["title"].to_pylist() == ["a"]
