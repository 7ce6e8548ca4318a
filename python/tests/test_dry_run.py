"""A dry run changes nothing."""

import json
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import fetch_json, run_node

import vlake


def test_dry_run_that_removes_a_pending_file_releases_no_write(tmp_path):
    for id in (1, 2):
        pq.write_table(pa.table({"id": [id], "vector": [[1.0, 2.0]]}), tmp_path / f"{id}.parquet")
    with (
        run_node(tmp_path, "--roles", "query,ingest") as (_, url),
        vlake.connect(url) as connection,
    ):
        connection.create_table("items", 2).add_files(["1.parquet"], defer=True)
        table_url = f"{url}/v1/tables/items"
        expected = fetch_json(table_url)["snapshot"]
        body = json.dumps({"paths": ["2.parquet"], "remove": ["1.parquet"]}).encode()
        headers = {"Content-Type": "application/json"}
        with urlopen(Request(f"{table_url}/files?dry_run=true", body, headers)) as reply:
            assert json.load(reply) == {"snapshot": expected, "row_count": 1}
        status = fetch_json(table_url)
        assert (status["snapshot"], status["row_count"]) == (expected, 0)


def test_dry_run_that_removes_a_pending_file_validates_like_the_call(tmp_path):
    (tmp_path / "lake").mkdir()
    for id in (1, 2):
        rows = pa.table({"id": [0, 1, id + 1], "vector": [[1.0, 2.0]] * 3})
        pq.write_table(rows, tmp_path / f"lake/{id}.parquet")
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url):
        table, table_url = vlake.connect(url).create_table("items", 2), f"{url}/v1/tables/items"
        table.add_files(["lake/1.parquet"], defer=True)
        table.delete([0])

        def validate_replacement(*paths):
            body = json.dumps({"paths": paths, "remove": ["lake/1.parquet"]}).encode()
            headers = {"Content-Type": "application/json"}
            with urlopen(Request(f"{table_url}/files?dry_run=true", body, headers)) as reply:
                return json.load(reply)["row_count"]

        assert validate_replacement() == 0
        assert validate_replacement("lake/1.parquet") == validate_replacement("lake/2.parquet") == 3
        # The new file of the directory lacks the id 2.
        for path in ["lake", "lake/absent.parquet"]:
            with pytest.raises(HTTPError, match="400"):
                validate_replacement(path)
        assert fetch_json(table_url)["pending_row_count"] == 3
