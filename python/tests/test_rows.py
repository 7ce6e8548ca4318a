"""Counts and scans, compared with DuckDB on the same rows."""

import datetime
import decimal
import json
import subprocess
from urllib.request import Request, urlopen

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY

import vlake

FILTERS = ["price < 10", "price IS NULL", "id >= 24000 AND price > 50"]


def create_rows(ids, seed=0):
    rng, ids = np.random.default_rng(seed), np.array(ids)
    vectors = rng.random((len(ids), 4), dtype=np.float32)
    return pa.table(
        {
            "id": ids,
            "vector": pa.FixedSizeListArray.from_arrays(vectors.ravel(), 4),
            "price": pa.array(rng.integers(0, 100, len(ids)), mask=rng.random(len(ids)) < 0.1),
            "title": [f"title {it}" for it in ids],
        }
    )


def create_typed_rows(row_count):
    values = {
        "int8": (-3, pa.int8()),
        "uint64": (2**64 - 1, pa.uint64()),
        "float32": (0.1, pa.float32()),
        "infinity": (float("-inf"), pa.float64()),
        "flag": (True, pa.bool_()),
        "blob": (b"\x00\xff", pa.binary()),
        "day": (datetime.date(2024, 2, 29), pa.date32()),
        "time": (datetime.time(1, 2, 3, 4), pa.time64("us")),
        "instant": (1_700_000_000_123, pa.timestamp("ms", "Europe/Paris")),
        "duration": (-1500, pa.duration("ms")),
        "amount": (decimal.Decimal("-12.30"), pa.decimal128(9, 2)),
        "numbers": ([1, None], pa.list_(pa.int32())),
        "owner": (
            {"name": "a", "tags": []},
            pa.struct({"name": "string", "tags": pa.list_(pa.string())}),
        ),
        "scores": ([(7, 0.5), (3, None)], pa.map_(pa.int64(), pa.float64())),
    }
    rows = create_rows(range(row_count))
    for name, (value, data_type) in values.items():
        column = [None if index % 3 == 2 else value for index in range(row_count)]
        rows = rows.append_column(name, pa.array(column, data_type))
    return rows


def post_json(url, path, request, headers=()):
    headers = {"Content-Type": "application/json", **dict(headers)}
    with urlopen(Request(f"{url}{path}", json.dumps(request).encode(), headers)) as response:
        return response.read()


def run_command(url, *arguments):
    command = [BINARY, *arguments, "--url", url]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.fixture(scope="module")
def shop(create_table, store):
    """A table with deletes, upserts and a registered file with null vectors, and its live rows."""
    table = create_table(4, attributes=["price"])
    appended, upserted = create_rows(range(25_000)), create_rows(range(100, 200), seed=1)
    registered = create_rows(range(25_000, 25_300), seed=2)
    vectors = [
        None if index % 7 == 0 else it for index, it in enumerate(registered["vector"].to_pylist())
    ]
    registered = registered.set_column(1, "vector", pa.array(vectors, pa.list_(pa.float32())))
    pq.write_table(registered, store / "shop.parquet", row_group_size=100)
    table.append(appended)
    table.add_files("shop.parquet", skip_null_vectors=True)
    table.upsert(upserted)
    table.delete(range(0, 25_300, 11))
    rows = [it for it in appended.to_pylist() if not 100 <= it["id"] < 200]
    rows += [it for it in registered.to_pylist() if it["vector"]] + upserted.to_pylist()
    return table, pa.Table.from_pylist([it for it in rows if it["id"] % 11], appended.schema)


@pytest.mark.parametrize("condition", [None, "price < 0", *FILTERS])
def test_count_and_scan_equal_duckdb(shop, condition):
    table, rows = shop
    expected = duckdb.from_arrow(rows).filter(condition or "true").fetchall()
    assert table.count_rows(condition) == len(expected)
    reader = table.scan(condition, columns=["*"])
    assert duckdb.from_arrow(reader).select("id, vector, price, title").fetchall() == expected


def test_scan_stays_on_its_snapshot(create_table):
    table = create_table(4)
    snapshot = table.append(create_rows(range(12_000))).snapshot
    reader = table.scan(include_vectors=False)
    table.delete(range(11_000, 12_000))
    table.append(create_rows([-1]))
    assert pl.DataFrame(reader)["id"].to_list() == list(range(12_000))
    assert (table.count_rows(snapshot=snapshot), table.count_rows()) == (12_000, 11_001)
    assert table.scan(limit=10_001).read_all().num_rows == 10_001


def test_scan_has_the_types_of_the_files(create_table):
    table, rows = create_table(4), create_typed_rows(6)
    assert table.scan().read_all().num_rows == table.count_rows() == 0
    table.append(rows)
    assert table.scan(columns=["*"]).read_all().select(rows.column_names).equals(rows)
    assert table.get(range(6), columns=["*"]).select(rows.column_names).equals(rows)
    assert set(table.search(id=0, columns=["*"]).column_names) > set(rows.column_names[2:])


def test_json_pages_and_the_arrow_stream_have_all_rows(shop, url):
    table, rows = shop
    path, request, ids = f"/v1/tables/{table.name}/scan", {"limit": 7000, "cursor": "start"}, []
    while request["cursor"]:
        page = json.loads(post_json(url, path, request))
        request["cursor"] = page["next_cursor"]
        ids += [row["id"] for row in page["rows"]]
    stream = post_json(url, path, {}, {"Accept": "application/vnd.apache.arrow.stream"})
    assert ids == pa.ipc.open_stream(stream).read_all()["id"].to_pylist() == rows["id"].to_pylist()


def test_bad_reads_are_refused(shop, url):
    table, _ = shop
    path = f"/v1/tables/{table.name}/scan"
    cursor = json.loads(post_json(url, path, {"limit": 1}))["next_cursor"]
    for request in [{"cursor": "x"}, {"cursor": cursor, "filter": "price = 1"}, {"limit": 10_001}]:
        with pytest.raises(OSError, match="400"):
            post_json(url, path, request)
    with pytest.raises(vlake.InvalidArgumentError, match="title"):
        table.count_rows("title = 'a'")
    with pytest.raises(vlake.InvalidArgumentError, match="absent"):
        table.scan(columns=["absent"])


def test_commands_count_and_scan(shop, url):
    table, rows = shop
    assert run_command(url, "count", table.name) == f"{rows.num_rows}\n"
    lines = run_command(url, "scan", table.name, "--json", "--limit", "10001").splitlines()
    assert [json.loads(line)["id"] for line in lines] == rows["id"].to_pylist()[:10_001]
    assert "title 5" in run_command(url, "scan", table.name, "--filter", "id = 5", "--columns", "*")
    assert "title 5" in run_command(
        url, "search", table.name, "--id", "1", "--filter", "id = 5", "--columns", "*"
    )
