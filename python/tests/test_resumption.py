"""A write that has stopped can be repeated with its key."""

import dataclasses
import json
import random
import re
import subprocess
import threading
from datetime import date
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pytest
from conftest import BINARY, run_node

import vlake
from vlake import _writes
from vlake._transport import Transport

LEAF_VALUES = {
    pa.bool_(): [True, False],
    pa.int16(): [1, -7],
    pa.float64(): [0.5, -3.0],
    pa.decimal128(9, 2): [Decimal("1.25"), Decimal("-7.00")],
    pa.date32(): [date(2024, 1, 1), date(1900, 2, 3)],
    pa.string(): ["", "a", "more than twelve bytes"],
    pa.binary(3): [b"abc", b"xyz"],
}


def generate_type(generator, depth):
    """Return a random type, and a function that generates its values."""
    kind = generator.choice(["list", "fixed", "struct", "map", "leaf"]) if depth else "leaf"
    if kind == "leaf":
        data_type = generator.choice(list(LEAF_VALUES))
        return data_type, lambda: generator.choice([None, *LEAF_VALUES[data_type]])
    child, generate = generate_type(generator, depth - 1)
    data_type, generate_present = {
        "list": (pa.list_(child), lambda: [generate() for _ in range(generator.randrange(3))]),
        "fixed": (pa.list_(child, 2), lambda: [generate(), generate()]),
        "struct": (pa.struct({"a": child}), lambda: {"a": generate()}),
        "map": (pa.map_(pa.string(), child), lambda: [("key", generate())]),
    }[kind]
    return data_type, lambda: generate_present() if generator.random() < 0.8 else None


def hide_values(array, is_null):
    """Return `array` with further nulls, under which its values stay in memory."""
    validity = pa.array(~is_null & np.asarray(array.is_valid())).buffers()[1]
    buffers = [validity, *array.buffers()[1 : array.type.num_buffers]]
    children = None
    if pa.types.is_nested(array.type):
        children = [array.field(0) if pa.types.is_struct(array.type) else array.values]
    return pa.Array.from_buffers(array.type, len(array), buffers, children=children)


def create_rows(row_count, **columns):
    return pa.table({"id": range(row_count), "vector": [[1.0, 2.0]] * row_count} | columns)


def test_equal_rows_repeat_a_write_however_they_lie_in_memory(create_table):
    generator = random.Random(1)
    for _ in range(150):
        data_type, generate = generate_type(generator, 3)
        is_null = np.array([generator.random() < 0.3 for _ in range(40)])
        array = hide_values(pa.array([generate() for _ in range(40)], data_type), is_null)
        split = generator.randrange(5, 30)
        chunks = pa.chunked_array([array[5:split], array[:0], array[split:30]])
        plain = pa.array(chunks.to_pylist(), data_type)
        table = create_table(2)
        results = {
            table.append(create_rows(25, value=values), idempotency_key="job")
            for values in [plain, chunks, array[5:30]]
        }
        assert len(results) == 1
        returned = table.get(range(25), columns=["value"])["value"]
        if plain.null_count < len(plain):
            expected = json.dumps(plain.to_pylist(), default=str)
            assert json.dumps(returned.to_pylist(), default=str) == expected


def test_dictionaries_and_duckdb_nulls_do_not_change_a_write(create_table):
    table = create_table(2)
    for indexes, names in [([0, 1], ["en", "fr"]), ([2, 0], ["fr", "de", "en"])]:
        languages = pa.DictionaryArray.from_arrays(indexes, names)
        table.append(create_rows(2, language=languages), idempotency_key="dictionary")
    for hidden in [1, 2]:
        years = hide_values(pa.array([hidden, 2024]), np.array([True, False]))
        table.append(duckdb.from_arrow(create_rows(2, year=years)), idempotency_key="duckdb")
    assert table.get_status().row_count == 4


@pytest.fixture
def commit_faults(monkeypatch):
    """Split rows above 64 KiB, and raise the next of the returned errors after each commit.

    As a node does for the decoded size, the refusal follows the lookup of the key.
    """
    monkeypatch.setattr(_writes, "_PART_SIZE_BYTES", 32 << 10)
    write, faults, used_keys = Transport.write, [], set()

    def write_with_faults(self, path, body=None, *, idempotency_key=None, **options):
        if len(body or "") > 64 << 10 and (path, idempotency_key) not in used_keys:
            raise vlake.TooLargeError("the decoded data is too large")
        response = write(self, path, body, idempotency_key=idempotency_key, **options)
        if "/loads/" in path:
            used_keys.add((path.partition("/loads/")[0] + "/append", path.partition("/loads/")[2]))
        if path.endswith(("/append", "/append?skip_null_vectors=true")):
            used_keys.add((path, idempotency_key))
            if faults and (fault := faults.pop(0)):
                raise fault
        return response

    monkeypatch.setattr(Transport, "write", write_with_faults)
    return faults


@pytest.mark.parametrize("error_type", [vlake.UnavailableError, KeyboardInterrupt])
@pytest.mark.parametrize(("row_count", "part_count"), [(10, 1), (3000, 4)])
def test_append_resumes_with_the_key_of_its_error(
    create_table, commit_faults, error_type, row_count, part_count
):
    rows = create_rows(row_count)
    for part_index in range(part_count):
        table = create_table(2)
        commit_faults[:] = [None] * part_index + [error_type()]
        with pytest.raises(error_type) as error:
            table.append(rows)
        key = re.search(r"idempotency_key='(\w+)'", str(error.value))[1]
        assert table.append(rows, idempotency_key=key).row_count == row_count
        assert table.get_status().row_count == row_count


@pytest.mark.parametrize(
    ("values", "data_type"),
    [
        (["en", "fr"], pl.Categorical),
        (["en", None], pl.Enum(["fr", "en"])),
        ([["en"], ["fr", "de"]], pl.List(pl.Categorical)),
        ([["more than twelve bytes"], None], pl.Array(pl.String, 1)),
    ],
)
def test_polars_views_and_categories_are_split(create_table, commit_faults, values, data_type):
    frame = pl.DataFrame(create_rows(3000)).with_columns(
        value=pl.Series(values * 1500, dtype=data_type)
    )
    table = create_table(2)
    table.append(frame)
    assert 1 < table.get_status().file_count <= 16
    assert table.get([2998, 2999], columns=["value"])["value"].to_pylist() == values


def test_response_that_is_cut_at_any_byte_is_no_success(create_table):
    status = json.dumps(dataclasses.asdict(create_table(2).get_status())).encode()
    response = b'HTTP/1.1 200 OK\r\nServer: mock\r\nContent-Length: 14\r\n\r\n{"snapshot":7}'
    size_bytes = 0

    class CutNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + status)

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(response[:size_bytes])

    with HTTPServer(("127.0.0.1", 0), CutNode) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        lake = vlake.connect(f"http://127.0.0.1:{node.server_port}", retry_timeout=0)
        table = lake.open_table("cut")
        while size_bytes < len(response):
            with pytest.raises(vlake.UnavailableError):
                table.delete([1])
            size_bytes += 1
        assert table.delete([1]).snapshot == 7
        node.shutdown()


def test_command_repeats_a_call_whose_response_is_cut_and_has_no_length():
    bodies = [b'{"snapshot":7,"row_count":3}', b'{"snapshot":7,"ro', b""]

    class CuttingProxy(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            head = b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n"
            self.wfile.write(head + bodies.pop())

    with HTTPServer(("127.0.0.1", 0), CuttingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_port}"
        output = subprocess.check_output([BINARY, "count", "cut", "--json", "--url", url])
        proxy.shutdown()
    assert json.loads(output)["row_count"] == 3


def test_call_is_repeated_after_a_timeout_that_exceeds_retry_timeout(create_table):
    status = json.dumps(dataclasses.asdict(create_table(2).get_status())).encode()
    paths = []

    class PausedNode(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            if len(paths) == 1:
                # This returns when the client closes the connection.
                self.rfile.read()
            else:
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + status)

    with HTTPServer(("127.0.0.1", 0), PausedNode) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{node.server_port}"
        vlake.connect(url, timeout=2, retry_timeout=1.5).open_table("paused")
        assert len(paths) > 1
        node.shutdown()


def test_key_that_is_too_long_commits_nothing(create_table, commit_faults):
    table, rows = create_table(2), create_rows(3000)
    with pytest.raises(vlake.InvalidArgumentError) as error:
        table.append(rows, idempotency_key="k" * 257)
    assert table.get_status().row_count == 0
    assert "1 to 256" in str(error.value)
    assert table.append(rows, idempotency_key="k" * 256).row_count == 3000


@pytest.mark.parametrize("row_count", [5000, 20_000])
def test_small_node_gets_smaller_parts_and_a_repeat_adds_no_row(tmp_path, row_count):
    vectors = np.random.default_rng(0).random((row_count, 768), np.float32)
    rows = {"id": np.arange(row_count), "vector": vectors}
    with (
        run_node(tmp_path, "--memory-limit", "128MiB") as (_, url),
        vlake.connect(url) as connection,
    ):
        table = connection.create_table("items", 768)
        for _ in range(2):
            assert table.append(rows, idempotency_key="job", defer=True).row_count == row_count
        status = table.get_status()
        assert status.row_count + status.pending_row_count == row_count


_REFUSES_KEY = pytest.mark.xfail(
    strict=True, raises=vlake.VlakeError, reason="the larger node has taken one request"
)


@pytest.mark.parametrize(
    "memory_limits", [("128MiB", "1GiB"), pytest.param(("1GiB", "128MiB"), marks=_REFUSES_KEY)]
)
def test_write_is_repeated_on_a_node_of_another_size(tmp_path, memory_limits):
    vectors = np.random.default_rng(0).random((5000, 768), np.float32)
    rows = {"id": np.arange(5000), "vector": vectors}
    for memory_limit in memory_limits:
        with (
            run_node(tmp_path, "--memory-limit", memory_limit) as (_, url),
            vlake.connect(url) as connection,
        ):
            if memory_limit == memory_limits[0]:
                connection.create_table("items", 768)
            table = connection.open_table("items")
            assert table.append(rows, idempotency_key="job", defer=True).row_count == 5000
            with pytest.raises(vlake.VlakeError, match="other content"):
                table.append(rows | {"id": rows["id"] + 1}, idempotency_key="job", defer=True)
            status = table.get_status()
            assert status.row_count + status.pending_row_count == 5000


@pytest.mark.parametrize("row_count", [300, 4000])
def test_key_of_a_write_is_refused_for_twice_its_rows(tmp_path, row_count):
    vectors = np.random.default_rng(0).random((2 * row_count, 768), np.float32)
    rows = {"id": np.arange(2 * row_count), "vector": vectors}
    with run_node(tmp_path) as (_, url), vlake.connect(url) as connection:
        table = connection.create_table("items", 768)
        first_rows = {name: values[:row_count] for name, values in rows.items()}
        table.append(first_rows, idempotency_key="job", defer=True)
        with pytest.raises(vlake.VlakeError, match="other content"):
            table.append(rows, idempotency_key="job", defer=True)


@pytest.mark.parametrize("part_size_bytes", [8 << 10, 32 << 10])
def test_append_resumes_with_parts_of_another_size(
    create_table, commit_faults, monkeypatch, part_size_bytes
):
    """The offsets of a load count the rows that are skipped, too."""
    table = create_table(2)
    rows = create_rows(4000, vector=[None, [1.0, 2.0]] * 2000)
    parts = list(_writes.split_table(rows, (40 << 10) - part_size_bytes))
    monkeypatch.setattr(_writes.TableWriter, "_split_rows", lambda *_: parts)
    commit_faults[:] = [vlake.UnavailableError()]
    with pytest.raises(vlake.UnavailableError):
        table.append(rows, idempotency_key="job", skip_null_vectors=True)
    parts[:] = _writes.split_table(rows, part_size_bytes)
    assert table.append(rows, idempotency_key="job", skip_null_vectors=True).row_count == 2000
    assert table.get(range(4000))["id"].to_pylist() == list(range(1, 4000, 2))


def test_split_upsert_is_refused_beside_a_stopped_load(create_table, commit_faults, monkeypatch):
    table, rows = create_table(2), create_rows(3000)
    commit_faults[:] = [vlake.UnavailableError()]
    with pytest.raises(vlake.UnavailableError):
        table.append(rows, idempotency_key="job")
    monkeypatch.setattr(_writes, "_MAX_PROGRESS_TIMEOUT_SECONDS", 0)
    with pytest.raises(vlake.LoadConflictError, match="job"):
        table.upsert(rows)
    table.abort_load("job")
    assert table.upsert(rows).row_count == table.get(range(3000)).num_rows == 3000


def test_split_upsert_waits_for_a_running_load(create_table, commit_faults, monkeypatch):
    table, rows = create_table(2), create_rows(3000)
    commit_faults[:] = [vlake.UnavailableError()]
    with pytest.raises(vlake.UnavailableError):
        table.append(rows, idempotency_key="job")

    def finish_append(_):
        table.append(rows, idempotency_key="job")

    monkeypatch.setattr(_writes, "time", SimpleNamespace(monotonic=lambda: 0))
    monkeypatch.setattr(_writes, "sleep", finish_append)
    assert table.upsert(rows).row_count == table.get(range(3000)).num_rows == 3000


@pytest.mark.parametrize(
    ("statuses", "error_type"),
    [
        ([503], vlake.UnavailableError),
        ([None], vlake.NoResponseError),
        ([None, 503], vlake.NoResponseError),
        ([504], vlake.NoResponseError),
    ],
)
def test_timeout_is_distinguished_from_503(create_table, statuses, error_type):
    status = json.dumps(dataclasses.asdict(create_table(2).get_status())).encode()
    remaining_statuses = list(statuses)

    class FailingNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + status)

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if code := remaining_statuses.pop(0):
                self.send_response(code)
                self.end_headers()
                error = {"error": {"code": "unavailable", "message": "the store is unreachable"}}
                self.wfile.write(json.dumps(error).encode() if code == 503 else b"proxy error")
            else:
                # This returns when the client closes the connection.
                self.rfile.read()

    with HTTPServer(("127.0.0.1", 0), FailingNode) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{node.server_port}"] * len(statuses)
        table = vlake.connect(urls, timeout=2, retry_timeout=0).open_table("failing")
        with pytest.raises(vlake.UnavailableError, match="idempotency_key=") as error:
            table.append(create_rows(1))
        assert (type(error.value), error.value.code) == (error_type, "unavailable")
        node.shutdown()
