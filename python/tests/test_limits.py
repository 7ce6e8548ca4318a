"""Calls at the limits of docs/api.md."""

import json
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import numpy as np
import pytest
from conftest import run_node

import vlake


@pytest.mark.xfail(strict=True, raises=HTTPError, reason="the rows are read at once")
def test_small_node_answers_a_get_of_10000_ids(tmp_path: Path) -> None:
    ids, vectors = np.arange(10_000), np.random.default_rng(0).random((10_000, 768), np.float32)
    with run_node(tmp_path, "--roles=ingest") as (_, url):
        vlake.connect(url).create_table("media", 768).append({"id": ids, "vector": vectors})
    with run_node(tmp_path, "--roles=query", "--standalone", "--memory-limit=128MiB") as (_, url):
        # The Python client would split the call after a 413.
        body, headers = json.dumps({"ids": ids.tolist()}), {"Content-Type": "application/json"}
        with urlopen(Request(f"{url}/v1/tables/media/get", body.encode(), headers)) as reply:
            assert len(json.load(reply)["rows"]) == len(ids)
