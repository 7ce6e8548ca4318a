"""Calls at the limits of docs/api.md."""

import json
from pathlib import Path
from urllib.request import Request, urlopen

import numpy as np
from conftest import run_node

import vlake


def test_small_node_answers_a_get_of_10000_ids(tmp_path: Path) -> None:
    ids, vectors = np.arange(10_000), np.random.default_rng(0).random((10_000, 768), np.float32)
    rows = {"id": ids, "vector": vectors, "label": -ids}
    with run_node(tmp_path, "--roles=ingest") as (_, url):
        vlake.connect(url).create_table("media", 768).append(rows)
    with run_node(tmp_path, "--roles=query", "--standalone", "--memory-limit=128MiB") as (_, url):
        # The Python client would split the call after a 413.
        body = json.dumps({"ids": ids.tolist(), "columns": ["label"]})
        headers = {"Content-Type": "application/json"}
        with urlopen(Request(f"{url}/v1/tables/media/get", body.encode(), headers)) as reply:
            found_rows = json.load(reply)["rows"]
    assert [(it["id"], it["columns"]["label"]) for it in found_rows] == [(it, -it) for it in ids]
    assert np.array_equal(np.array([it["vector"] for it in found_rows], np.float32), vectors)
