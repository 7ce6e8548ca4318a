"""Counts, scans, updates and deletes by filter."""

import datetime
import decimal
import functools
import http.client
import json
import shutil
import subprocess
from pathlib import Path
from urllib.request import Request, urlopen

import deltalake
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, ROOT, run_node, wait_until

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


def measure_read_bytes(url, call):
    def get_total():
        with urlopen(f"{url}/metrics") as response:
            lines = response.read().decode().splitlines()
        prefix = 'vlake_store_bytes_total{kind="get"}'
        return sum(float(it.split()[-1]) for it in lines if it.startswith(prefix))

    start = get_total()
    call()
    return get_total() - start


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


def test_scan_continues_after_a_failed_page(create_table, monkeypatch):
    def refuse_request(*_):
        raise vlake.UnavailableError("injected")

    table = create_table(1)
    table.append({"id": np.arange(10_500), "vector": np.ones((10_500, 1))})
    reader = table.scan()
    first_page_row_count = 0
    while first_page_row_count < 10_000:
        first_page_row_count += reader.read_next_batch().num_rows
    with monkeypatch.context() as patch, pytest.raises(vlake.UnavailableError, match="injected"):
        patch.setattr("vlake._transport.Transport.read_arrow", refuse_request)
        reader.read_next_batch()
    assert first_page_row_count + reader.read_all().num_rows == 10_500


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


def read_rows(table, names):
    return table.scan(columns=["*"]).read_all().sort_by("id").select(names)


@pytest.mark.parametrize("writer", ["append", "pyarrow", "duckdb", "polars"])
def test_update_keeps_the_other_columns_with_their_types(create_table, store, writer):
    table, rows = create_table(4, attributes=["price"]), create_typed_rows(300)
    path = store / f"typed-{writer}.parquet"
    match writer:
        case "pyarrow":
            pq.write_table(rows, path, row_group_size=70, use_deprecated_int96_timestamps=True)
        case "duckdb":
            # It writes no negative interval.
            rows = rows.drop_columns("duration")
            duckdb.from_arrow(rows).write_parquet(str(path))
        case "polars":
            pl.DataFrame(rows).write_parquet(path)
    table.append(rows) if writer == "append" else table.add_files(path.name)
    expected = read_rows(table, rows.column_names)
    prices = [-1 if 5 <= index < 250 else it for index, it in enumerate(rows["price"].to_pylist())]
    assert table.update(filter="id >= 5 AND id < 250", values={"price": -1}).row_count == 245
    assert read_rows(table, rows.column_names).equals(expected.set_column(2, "price", [prices]))
    assert table.search(id=0, k=300, filter="price = -1").num_rows == 245


def test_new_values_get_the_types_of_their_columns(create_table):
    table, rows = create_table(4), create_typed_rows(6)
    table.append(rows)
    changed = rows.drop_columns("vector").set_column(0, "id", [[2, 0, 1, 5, 3, 4]])
    assert table.update(changed).row_count == 6
    assert read_rows(table, changed.column_names).equals(changed.sort_by("id"))
    table.update([{"id": 1, "int8": 1000.5, "note": {"a": [1]}}, {"id": "3", "flag": None}])
    result = table.get([1, 3], columns=["int8", "note", "flag"])
    assert result["int8"].to_pylist() == [1000.5, -3]
    assert result["note"].to_pylist() == [{"a": [1]}, None]
    assert result["flag"].to_pylist() == [None, None]


@pytest.mark.parametrize("vector_type", [pa.float16(), pa.float64()])
def test_update_keeps_partitions_and_the_vector_type(create_table, store, url, vector_type):
    table, rows = create_table(4, attributes=["day"]), create_rows(range(10))
    rows = rows.set_column(1, "vector", rows["vector"].cast(pa.list_(vector_type), safe=False))
    directory = store / f"events-{vector_type}/day=2024-05-01/shop=7"
    directory.mkdir(parents=True)
    pq.write_table(rows, directory / "rows.parquet")
    table.add_files(str((directory / "rows.parquet").relative_to(store)))
    expected = read_rows(table, ["id", "vector", "day", "shop", "price"])
    table.update([{"id": 3, "title": "new"}])
    assert read_rows(table, expected.column_names).equals(expected)
    copy = pq.read_table(store / table.get([3])["file"][0].as_py())
    assert copy["vector"].equals(rows["vector"].slice(3, 1).cast(copy["vector"].type))
    assert copy["vector"].type.value_type == vector_type


def test_filter_selects_rows_and_an_id_selects_all_its_rows(create_table):
    table = create_table(1, attributes=["kind"], id_type="string", id_column="key", metric="l2")
    kinds = ["x", "y", "x"]
    table.append({"key": ["a", "a", "b"], "vector": np.ones((3, 1)), "kind": kinds})
    table.delete(["b"])
    assert table.update([{"key": "a", "size": 1}, {"id": "b", "size": 2}]).row_count == 2
    assert table.delete(filter="kind = 'x'", dry_run=True).row_count == 1
    first = table.delete(filter="kind = 'x'", idempotency_key="takedown")
    assert (first.row_count, first.filter_snapshot < first.snapshot) == (1, True)
    table.append({"key": ["c"], "vector": np.ones((1, 1)), "kind": ["x"]})
    assert table.delete(filter="kind = 'x'", idempotency_key="takedown") == first
    rows = read_rows(table, ["id", "kind", "size"]).to_pydict()
    assert rows == {"id": ["a", "c"], "kind": ["y", "x"], "size": [1, None]}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, "either rows"),
        ({"filter": "true"}, "either rows"),
        ({"filter": "", "values": {"title": "a"}}, "filter"),
        ({"filter": "true", "values": {}}, "no column"),
        ({"filter": "true", "values": {"id": 1}}, "cannot be updated"),
        ({"rows": [{"id": 1, "vector": [1, 2, 3, 4]}]}, "cannot be updated"),
        ({"rows": [{"title": "a"}]}, "row 0.*missing"),
        ({"rows": [{"id": 1.5, "title": "a"}]}, "row 0.*1.5"),
        ({"rows": [{"id": 1, "title": "a"}, {"id": 1, "title": "b"}]}, "each id once"),
        ({"rows": [{"id": 2, "price": 1}, {"id": 1, "price": "cheap"}]}, "price"),
    ],
)
def test_bad_update_changes_nothing(shop, arguments, message):
    table, rows = shop
    with pytest.raises(vlake.InvalidArgumentError, match=message):
        table.update(**arguments)
    assert table.get([1, 2], columns=["price"])["price"].equals(rows["price"].slice(0, 2))


def test_table_that_follows_a_lake_table_refuses_row_changes(create_table, store):
    table = create_table(4)
    deltalake.write_deltalake(store / "followed", create_rows(range(5)))
    table.sync(delta="followed")
    with pytest.raises(vlake.InvalidArgumentError, match="follows"):
        table.update([{"id": 1, "title": "a"}])
    with pytest.raises(vlake.InvalidArgumentError, match="follows"):
        table.delete(filter="id = 1")
    assert table.count_rows("id > 0") == 4


def test_commands_update_and_delete(create_table, url, tmp_path):
    table, path = create_table(4, attributes=["price"]), tmp_path / "rows.jsonl"
    table.append(create_rows(range(10)))
    path.write_text('{"id": 1, "price": -1}\n{"id": 99, "price": -1}\n')
    assert "updated 1 rows" in run_command(url, "update", table.name, str(path))
    run_command(url, "update", table.name, "--filter", "id > 6", "--values", '{"price": -2}')
    arguments = ["delete", table.name, "--filter", "price < 0"]
    assert "would delete 4 rows" in run_command(url, *arguments, "--dry-run")
    assert "deleted 4 rows" in run_command(url, *arguments)
    for extra in [[], ["3", "--filter", "true"], ["3", "--dry-run"]]:
        with pytest.raises(subprocess.CalledProcessError):
            run_command(url, "delete", table.name, *extra)
    assert table.count_rows() == 6


def test_update_and_scan_of_more_than_the_memory_limit(tmp_path):
    with run_node(tmp_path, "--memory-limit", "256MiB") as (node, url), vlake.connect(url) as lake:
        table = lake.create_table("wide", 1024)
        vectors = np.random.default_rng(0).random((2000, 1024), dtype=np.float32)
        for start in range(0, 70_000, 2000):
            table.append({"id": np.arange(start, start + 2000), "vector": vectors + start})
        assert table.update(filter="true", values={"size": 1}).row_count == 70_000
        assert sum(batch["size"].sum().as_py() for batch in table.scan(columns=["size"])) == 70_000
        status = Path(f"/proc/{node.pid}/status").read_text()
        assert int(status.split("VmHWM:")[1].split()[0]) < 256 << 10


def test_exact_filter_and_vector_column_read_only_what_they_need(tmp_path):
    rng = np.random.default_rng(0)
    vectors = rng.random((4000, 256), dtype=np.float32)
    columns = {"id": np.arange(4000), "kind": np.arange(4000) % 2}
    columns["vector"] = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 256)
    columns["text"] = [rng.bytes(1500).hex() for _ in range(4000)]
    options = {"use_dictionary": False, "compression": "none", "data_page_size": 8 << 20}
    pq.write_table(pa.table(columns), tmp_path / "rows.parquet", **options)
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("texts", 256, attributes=["kind", "text"])
        table.add_files("rows.parquet")
        search = functools.partial(table.search, vectors[0], filter="kind = 0", exact=True)
        get = functools.partial(table.get, [7], columns=["vector"], include_vectors=False)
        # A measurement can include the node's own load of the file.
        wait_until(
            lambda: vectors.nbytes < measure_read_bytes(url, search) < 2 * vectors.nbytes, 60
        )
        wait_until(lambda: 0 < measure_read_bytes(url, get) < vectors.nbytes / 2, 60)


@pytest.mark.parametrize("form", ["table", "dicts", "values"])
def test_new_columns_get_the_types_of_an_append(create_table, form):
    rows = create_typed_rows(1).drop_columns(["vector", "price", "title"])
    if form != "table":
        [row] = rows.drop_columns(["uint64", "scores"]).to_pylist()
        rows = [row | {"lag": pd.Timedelta(-1001, "ns"), "delay": np.timedelta64(3, "s")}]
    appended, updated = create_table(4), create_table(4)
    updated.append(create_rows([0]).select(["id", "vector"]))
    if form == "table":
        appended.append(rows.append_column("vector", [[[1.0] * 4]]))
    else:
        appended.append([rows[0] | {"vector": [1.0] * 4}])
    if form == "values":
        updated.update(filter="true", values={k: v for k, v in rows[0].items() if k != "id"})
    else:
        updated.update(rows)
    # A JSON append gives `owner` no declared type, because its only list is empty.
    expected, actual = (
        it.get([0], columns=["*"]).drop_columns(["file", "vector"]) for it in [appended, updated]
    )
    assert actual.to_pylist() == expected.to_pylist()
    assert actual.drop_columns("owner").schema == expected.drop_columns("owner").schema


def test_command_sends_column_types_and_invalid_ones_are_refused(create_table, url):
    table = create_table(4)
    table.append(create_rows([0]))
    request = {"filter": "true", "values": {"day": "2024-02-29"}}
    for types in [[], {"day": "days"}, {"day": {"decimal": [0, 9]}}, {"day": {"struct": []}}]:
        with pytest.raises(OSError, match="400"):
            post_json(url, f"/v1/tables/{table.name}/update", request | {"column_types": types})
    arguments = ["--filter", "true", "--values", json.dumps(request["values"])]
    run_command(url, "update", table.name, *arguments, "--column-types", '{"day": "date32"}')
    assert table.get([0], columns=["day"])["day"].to_pylist() == [datetime.date(2024, 2, 29)]


def test_update_writes_one_file_for_each_schema_and_keeps_the_order_of_an_id(create_table):
    table = create_table(4)
    for index in range(12):
        rows = create_rows([index, 100 + index])
        table.append(rows.drop_columns("price") if index % 2 else rows)
    table.update([{"id": index, "title": "new"} for index in range(12)])
    rows = table.get(range(12), columns=["price"])
    assert len(set(rows["file"].to_pylist())) == 2
    assert rows["vector"].to_pylist() == create_rows([0])["vector"].to_pylist() * 12

    for index, id_type in enumerate([pa.int64(), pa.int32(), pa.int64(), pa.int32()]):
        table.append({"id": pa.array([-7], id_type), "vector": [[1.0] * 4], "order": [index]})
    table.update([{"id": -7, "title": "new"}])
    assert table.get([-7], columns=["order"])["order"].to_pylist() == [0, 1, 2, 3]


@pytest.mark.parametrize(
    ("first", "later", "expected_type"),
    [
        (1, [1.5], pa.float64()),
        (1, [1, 2.5], pa.float64()),
        (1, [1, 2.0], pa.float64()),
        ([], [["a"]], pa.list_(pa.string())),
        (1, [2**64 - 1], pa.json_()),
        (1.5, [2**53 + 1], pa.json_()),
        (1, ["a"], pa.json_()),
    ],
)
def test_scan_finds_one_type_for_json_appends(create_table, url, first, later, expected_type):
    table, appends = create_table(1), [[first] * 10_000, later]
    for values in appends:
        rows = [{"id": 0, "vector": [1], "value": value} for value in values]
        post_json(url, f"/v1/tables/{table.name}/append", {"rows": rows})
    column = table.scan(columns=["value"]).read_all()["value"]
    assert column.type == expected_type
    values = column.to_pylist()
    is_json = expected_type == pa.json_()
    assert (list(map(json.loads, values)) if is_json else values) == appends[0] + later


def test_arrow_stream_never_gives_a_value_the_extension_of_another_file(create_table, url):
    table = create_table(4)
    for ids, frequency in [(range(10_000), "D"), ([10_000], "M")]:
        periods = pd.period_range("2024-05", periods=len(ids), freq=frequency)
        table.append(create_rows(ids).append_column("period", pa.array(periods)))
    headers = {"Accept": "application/vnd.apache.arrow.stream"}
    with pytest.raises(http.client.IncompleteRead):
        post_json(url, f"/v1/tables/{table.name}/scan", {"columns": ["period"]}, headers)


def test_scan_of_all_columns_is_refused_until_the_table_has_recorded_them(tmp_path):
    shutil.copytree(ROOT / "crates/vlake-node/tests/fixtures/format-1/store", tmp_path / "store")
    # Only an index node records the columns of a table of release 0.1.0.
    with run_node(tmp_path / "store", "--roles", "query") as (_, url), vlake.connect(url) as lake:
        table = lake.open_table("narrow")
        assert table.scan().read_all().num_rows == table.count_rows() > 0
        with pytest.raises(vlake.InvalidArgumentError, match="has not recorded all its columns"):
            table.scan(columns=["*"])


def test_integers_stay_integers_across_widths_and_an_update_with_a_whole_float(create_table):
    table = create_table(4)
    for row_id, size in enumerate([pa.array([1], pa.int32()), pa.array([2**40])]):
        table.append(create_rows([row_id]).append_column("size", size))
    table.update([{"id": 0, "size": 2.0}])
    assert read_rows(table, ["size"])["size"].equals(pa.chunked_array([[2, 2**40]]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each set of columns has its file")
def test_update_of_rows_with_different_columns_writes_one_file(create_table):
    table = create_table(4)
    table.append(create_rows(range(2)))
    table.update([{"id": 0, "title": "new"}, {"id": 1, "price": 1}])
    assert len(set(table.get([0, 1])["file"].to_pylist())) == 1


def test_cached_attributes_have_the_types_and_values_of_the_data_files(create_table):
    rows = create_typed_rows(50).append_column("tags", pa.array([["a", None], [], None] * 17)[:50])
    names = ["title", "price", "int8", "uint64", "float32", "infinity", "flag", "day", "instant"]
    names += ["numbers", "tags"]
    table = create_table(4, attributes=names)
    table.append(rows)
    # A column that is no attribute makes a call read all from the data file.
    for read in [
        lambda it: table.scan(columns=it).read_all(),
        lambda it: table.get([2, 1], columns=it),
    ]:
        assert read(names).equals(read([*names, "blob"]).drop_columns("blob"))
    assert table.scan(columns=names).read_all().select(names).equals(rows.select(names))


def test_get_of_attributes_stops_reading_the_data_files(tmp_path):
    rows = create_rows(range(200_000))
    pq.write_table(rows, tmp_path / "rows.parquet")
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("shop", 4, attributes=["price", "title"])
        table.add_files("rows.parquet")

        def check_rows():
            found = table.get(range(0, 200_000, 997), columns=["*"], include_vectors=False)
            expected = rows.take(list(range(0, 200_000, 997))).drop_columns("vector")
            assert found.select(expected.column_names).equals(expected)

        # The rows are too many for one call to load, so a background task does.
        assert measure_read_bytes(url, check_rows) > 0
        wait_until(lambda: measure_read_bytes(url, check_rows) == 0, 60)


def test_one_row_of_a_duckdb_file_is_read_without_its_whole_page(tmp_path):
    vectors = np.random.default_rng(0).random((20_000, 256), dtype=np.float32)
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 256)
    rows = pa.table({"id": np.arange(20_000), "vector": column, "year": np.zeros(20_000)})
    duckdb.from_arrow(rows).write_parquet(str(tmp_path / "rows.parquet"))
    with run_node(tmp_path, "--roles", "query,ingest") as (_, url), vlake.connect(url) as lake:
        table = lake.create_table("export", 256)
        table.add_files("rows.parquet")
        get = functools.partial(table.get, [12_345])
        wait_until(lambda: 0 < measure_read_bytes(url, get) < vectors.nbytes / 10, 60)
        table.update([{"id": it, "year": 1} for it in range(0, 20_000, 7)])
        found = table.scan().read_all().sort_by("id")["vector"].combine_chunks()
        assert np.array_equal(found.flatten().to_numpy(), vectors.ravel())
