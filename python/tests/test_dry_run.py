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
        with pytest.raises(HTTPError, match="503") as refusal:
            urlopen(Request(f"{table_url}/files?dry_run=true", body, headers))
        assert b"are pending" in refusal.value.read()
        status = fetch_json(table_url)
        assert (status["snapshot"], status["row_count"]) == (expected, 0)


@pytest.mark.xfail(strict=True, raises=HTTPError, reason="it would have to release the file")
def test_dry_run_accepts_the_removal_of_a_pending_file(tmp_path):
    pq.write_table(pa.table({"id": [1], "vector": [[1.0, 2.0]]}), tmp_path / "1.parquet")
    with (
        run_node(tmp_path, "--roles", "query,ingest") as (_, url),
        vlake.connect(url) as connection,
    ):
        connection.create_table("items", 2).add_files(["1.parquet"], defer=True)
        body = json.dumps({"paths": [], "remove": ["1.parquet"]}).encode()
        headers = {"Content-Type": "application/json"}
        with urlopen(Request(f"{url}/v1/tables/items/files?dry_run=true", body, headers)) as reply:
            assert reply.status == 200
