"""Loads of the command line through a proxy that fails some of their batches."""

import http.client
import json
import re
import subprocess
import threading
from contextlib import closing, contextmanager
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, run_node

import vlake
from vlake._transport import Transport


@pytest.fixture(autouse=True)
def use_state_directory(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def write_row(path, row_id, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": [row_id], "vector": [[1.0]]} | columns), path)


def run_command(url, *arguments):
    command = [BINARY, *arguments, "--url", url, "--retry-seconds=0"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def list_ids(table):
    return sorted(table.search([1.0], k=100, exact=True)["id"].to_pylist())


def send_request(url, request):
    """Return the status and the body of the response."""
    with closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request(*request)
        response = connection.getresponse()
        return response.status, response.read()


@contextmanager
def run_proxy(url, failing_index, *, awaited_index=None, omitted_header=None, forward=send_request):
    """Yield the proxy's URL, and the requests of the batch `failing_index`, which it withholds.

    It answers them with 502 once the batch `awaited_index` has committed.
    """
    withheld_requests, has_committed = [], threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name: it for name, it in self.headers.items() if name != omitted_header}
            request = (self.command, self.path, body, headers)
            key = self.headers.get("Idempotency-Key", "")
            if key.endswith(f"/{failing_index}"):
                withheld_requests.append(request)
                assert awaited_index is None or has_committed.wait(120)
                status, body = 502, b""
            else:
                status, body = forward(url, request)
            if key.endswith(f"/{awaited_index}"):
                has_committed.set()
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}", withheld_requests
        proxy.shutdown()


def stop_ingest(url, table, directory, failing_index, **options):
    """Return the flag with the key of the load, and the withheld requests."""
    with run_proxy(url, failing_index, **options) as (proxy_url, requests):
        message = run_command(proxy_url, "ingest", table.name, directory).stderr
    return "--idempotency-key=" + re.search(r"add --idempotency-key (\w+)", message)[1], requests


@pytest.mark.parametrize("change", ["add a file", "remove a file"])
@pytest.mark.parametrize(
    ("has_record", "omitted_header"), [(True, None), (False, None), (False, "vlake-load-hash")]
)
def test_keyed_ingest_with_other_files_commits_nothing(
    create_table, url, tmp_path, monkeypatch, change, has_record, omitted_header
):
    """Releases before format version 3 have sent no `Vlake-Load-Hash`."""
    table, directory = create_table(1), tmp_path / "in"
    for row_id in [0, 2, 4]:
        write_row(directory / f"{row_id}.parquet", row_id)
    key_flag, _ = stop_ingest(
        url, table, directory, 1, awaited_index=2, omitted_header=omitted_header
    )
    assert list_ids(table) == [0, 4]
    if not has_record:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other_machine"))
    write_row(new_path := tmp_path / "1.parquet", 1)
    paths = [directory / "0.parquet", *[new_path] * (change == "add a file")]
    paths.append(directory / ("2.parquet" if change == "add a file" else "4.parquet"))
    result = run_command(url, "ingest", table.name, *paths, key_flag, "--concurrency=1")
    assert list_ids(table) == [0, 4]
    assert (result.returncode, "the key belongs to other rows" in result.stderr) == (1, True)
    run_command(url, "ingest", table.name, directory, key_flag).check_returncode()
    run_command(url, "ingest", table.name, new_path).check_returncode()
    assert list_ids(table) == [0, 1, 2, 4]


def test_ingest_resumes_a_load_whose_key_is_bound_only_to_each_batch(create_table, url, tmp_path):
    """Releases before format version 3 have left such loads."""
    table = create_table(1)
    for row_id in range(2):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    key_flag, _ = stop_ingest(url, table, tmp_path / "in", 1, omitted_header="vlake-load-hash")
    run_command(url, "ingest", table.name, tmp_path / "in", key_flag).check_returncode()
    assert list_ids(table) == [0, 1]


def test_keyed_ingest_checks_a_load_that_lacks_its_first_batch(create_table, url, tmp_path):
    """Releases before format version 3 have sent the first batches concurrently."""
    table, paths = create_table(1), [tmp_path / f"{row_id}.parquet" for row_id in range(2)]
    for row_id, path in enumerate(paths):
        write_row(path, row_id)
    headers = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": "job/1"}
    send_request(url, ("POST", f"/v1/tables/{table.name}/append", paths[1].read_bytes(), headers))
    result = run_command(url, "ingest", table.name, paths[1], "--idempotency-key=job")
    assert (list_ids(table), "the key belongs to other rows" in result.stderr) == ([1], True)
    run_command(url, "ingest", table.name, *paths, "--idempotency-key=job").check_returncode()
    assert list_ids(table) == [0, 1]


def test_keyed_ingest_of_a_matrix_can_be_repeated(create_table, url, tmp_path):
    table, path = create_table(1), tmp_path / "rows.npy"
    for row_count, key, exit_code in [(2, "job", 0), (2, "job", 0), (2, "other", 1), (3, "job", 1)]:
        np.save(path, np.ones((row_count, 1), np.float32))
        result = run_command(url, "ingest", table.name, path, "--idempotency-key", key)
        assert (result.returncode, list_ids(table)) == (exit_code, [0, 1]), result.stderr


@pytest.mark.parametrize("omitted_header", [None, "vlake-load-hash"])
def test_keyed_upsert_of_more_matrices_overwrites_no_other_row(
    create_table, url, tmp_path, omitted_header
):
    table, paths = create_table(1), [tmp_path / "a.npy", tmp_path / "b.npy"]
    for path in paths:
        np.save(path, np.ones((2, 1), np.float32))
    flags = ["--upsert", "--idempotency-key=job"]
    with run_proxy(url, None, omitted_header=omitted_header) as (proxy_url, _):
        run_command(proxy_url, "ingest", table.name, paths[0], *flags).check_returncode()
    table.append([{"id": 2, "vector": [2.0]}])
    result = run_command(url, "ingest", table.name, *paths, *flags)
    assert (result.returncode, list_ids(table)) == (1, [0, 1, 2])


def test_keyed_upsert_of_more_matrices_is_refused_if_the_node_ignores_the_load_hash(
    create_table, url, tmp_path
):
    """Nodes before format version 3 ignore it."""
    table, path = create_table(1), tmp_path / "a.npy"
    np.save(path, np.ones((2, 1), np.float32))
    np.save(tmp_path / "b.npy", np.ones((2, 1), np.float32))
    arguments = ["ingest", table.name, "--upsert", "--idempotency-key=job", path]
    with run_proxy(url, None, omitted_header="vlake-load-hash") as (proxy_url, _):
        run_command(proxy_url, *arguments).check_returncode()
        table.append([{"id": 2, "vector": [2.0]}])
        result = run_command(proxy_url, *arguments, tmp_path / "b.npy")
    assert ("pass --first-id" in result.stderr, list_ids(table)) == (True, [0, 1, 2])


@pytest.mark.parametrize("is_node_upgraded", [False, True])
def test_append_of_more_matrices_reuses_no_id_if_its_key_has_no_load_hash(
    create_table, url, tmp_path, is_node_upgraded
):
    table, paths = create_table(1), [tmp_path / "a.npy", tmp_path / "b.npy"]
    for path in paths:
        np.save(path, np.ones((2, 1), np.float32))
    arguments = ["ingest", table.name, "--idempotency-key=job", paths[0]]
    with run_proxy(url, None, omitted_header="vlake-load-hash") as (proxy_url, _):
        run_command(proxy_url, *arguments).check_returncode()
        table.append([{"id": 2, "vector": [2.0]}])
        node_url = url if is_node_upgraded else proxy_url
        result = run_command(node_url, *arguments, paths[1])
        assert (result.returncode, list_ids(table)) == (1, [0, 1, 2])
        assert "--first-id" in result.stderr
        run_command(node_url, *arguments, "--first-id=0").check_returncode()
    assert list_ids(table) == [0, 1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first run may have other files")
def test_keyed_matrix_whose_key_has_no_load_hash_can_be_repeated(create_table, url, tmp_path):
    table, path = create_table(1), tmp_path / "a.npy"
    np.save(path, np.ones((2, 1), np.float32))
    arguments = ["ingest", table.name, "--idempotency-key=job", path]
    with run_proxy(url, None, omitted_header="vlake-load-hash") as (proxy_url, _):
        run_command(proxy_url, *arguments).check_returncode()
    assert (run_command(url, *arguments).returncode, list_ids(table)) == (0, [0, 1])


def test_get_splits_a_batch_that_has_too_many_rows(create_table, url):
    table, expected_ids = create_table(1), np.repeat(np.arange(600), 20).tolist()
    table.append([{"id": it, "vector": [1.0]} for it in expected_ids])
    result = run_command(url, "get", table.name, *map(str, range(600)), "--json")
    assert result.returncode == 0, result.stderr
    assert [row["id"] for row in json.loads(result.stdout)["rows"]] == expected_ids


def test_late_batch_of_an_upsert_replaces_no_row_of_a_later_one(create_table, url, tmp_path):
    table, path, late_requests = create_table(1), tmp_path / "in/1.parquet", []
    write_row(path, 1)

    def delay_upsert(url, request):
        if "/upsert" not in request[1]:
            return send_request(url, request)
        late_requests.append(request)
        return send_request(url, ("POST", request[1], "invalid"))

    with run_proxy(url, None, forward=delay_upsert) as (proxy_url, _):
        assert run_command(proxy_url, "ingest", table.name, path, "--upsert").returncode == 1
    run_command(url, "ingest", table.name, path, "--upsert").check_returncode()
    expected = table.get([1])["file"]
    status, _ = send_request(url, late_requests[0])
    assert (table.get([1])["file"], status) == (expected, 410)


def test_upsert_waits_for_pending_writes_after_its_fence(create_table, url, tmp_path):
    table, path, calls = create_table(1), tmp_path / "in/1.parquet", []
    write_row(path, 1)

    def record_call(url, request):
        calls.append(request[1].split("?")[0].split("/")[-1])
        return send_request(url, request)

    with run_proxy(url, None, forward=record_call) as (proxy_url, _):
        run_command(proxy_url, "ingest", table.name, path, "--upsert").check_returncode()
    expected = ["delete", "flush", "upsert"]
    assert [call for call in calls if call in expected] == expected


def test_upsert_does_not_wait_for_a_deferred_append(tmp_path):
    path = tmp_path / "in/1.parquet"
    write_row(path, 7)
    with run_node(tmp_path / "store", "--roles", "ingest,query") as (_, url):
        table = vlake.connect(url).create_table("media", 1)
        body = json.dumps({"rows": [{"id": it, "vector": [1.0]} for it in range(1000)]})
        headers = {"Content-Type": "application/json"}
        status, _ = send_request(url, ("POST", "/v1/tables/media/append?defer=true", body, headers))
        assert status < 300
        # Without an index node, a flush takes 30 s.
        command = [BINARY, "ingest", table.name, path, "--upsert", "--url", url]
        subprocess.run(command, timeout=3, check=True)
        assert (table.get([7]).num_rows, table.get_status().pending_row_count) == (1, 1000)


def test_late_batch_replaces_no_row_of_a_resumed_upsert(create_table, url, tmp_path):
    table, path, late_requests = create_table(1), tmp_path / "in/1.parquet", []
    write_row(path, 1)
    arguments, key_flag = ["ingest", table.name, path, "--upsert"], "--idempotency-key=job"

    def delay_upsert(url, request):
        if "/upsert" not in request[1]:
            return send_request(url, request)
        late_requests.append(request)
        return 502, b""

    with run_proxy(url, None, forward=delay_upsert) as (proxy_url, _):
        run_command(proxy_url, *arguments, key_flag)
        late_requests.clear()
        run_command(proxy_url, *arguments)
    run_command(url, *arguments, key_flag).check_returncode()
    expected = table.get([1])["file"].to_pylist()
    status, _ = send_request(url, late_requests[0])
    assert (status, table.get([1])["file"].to_pylist()) == (410, expected)


def test_keyed_upsert_of_a_matrix_can_be_repeated(create_table, url, tmp_path):
    table, path = create_table(1), tmp_path / "a.npy"
    np.save(path, np.ones((2, 1), np.float32))
    arguments = ["ingest", table.name, path, "--upsert", "--idempotency-key=job"]
    run_command(url, *arguments).check_returncode()
    result = run_command(url, *arguments)
    assert (result.returncode, list_ids(table)) == (0, [0, 1]), result.stderr


def test_key_that_is_too_long_for_the_last_batch_commits_nothing(create_table, url, tmp_path):
    table = create_table(1)
    for row_id in range(11):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    for size_bytes, expected_ids in [(254, []), (253, list(range(11)))]:
        run_command(
            url, "ingest", table.name, tmp_path / "in", "--idempotency-key", "k" * size_bytes
        )
        assert list_ids(table) == expected_ids


@pytest.mark.parametrize("client", ["command", "python"])
def test_add_files_waits_for_the_rows_of_a_late_deferred_request(tmp_path, client):
    write_row(tmp_path / "raw/0.parquet", 0)

    def register_before_listing(url, request):
        if request[1].startswith("/v1/store/files"):
            body = '{"paths": ["raw/0.parquet"]}'
            send_request(url, ("POST", "/v1/tables/media/files?defer=true", body))
        return send_request(url, request)

    # Without an index node, only a flush makes deferred rows visible.
    with (
        run_node(tmp_path, "--roles=query,ingest") as (_, url),
        run_proxy(url, None, forward=register_before_listing) as (proxy_url, _),
    ):
        table = vlake.connect(url).create_table("media", 1)
        if client == "command":
            run_command(proxy_url, "add-files", "media", "raw").check_returncode()
        else:
            vlake.connect(proxy_url).open_table("media").add_files("raw")
        assert list_ids(table) == [0]


def recreate_table(url, name):
    with vlake.connect(url) as connection:
        connection.drop_table(name)
        connection.create_table(name, 1)


@pytest.mark.parametrize("command", ["ingest", "ingest --upsert", "add-files --batch-size=1"])
def test_command_does_not_continue_in_a_recreated_table(
    create_table, url, store, monkeypatch, command
):
    table, was_recreated = create_table(1), threading.Event()
    for row_id in range(2):
        write_row(store / f"{table.name}_raw/{row_id}.parquet", row_id)

    def recreate_after_commit(url, request):
        response = send_request(url, request)
        if list_ids(table) and not was_recreated.is_set():
            was_recreated.set()
            recreate_table(url, table.name)
        return response

    monkeypatch.chdir(store)
    with run_proxy(url, None, forward=recreate_after_commit) as (proxy_url, _):
        arguments = [*command.split(), table.name, f"{table.name}_raw", "--concurrency=1"]
        result = run_command(proxy_url, *arguments)
    assert (list_ids(table), result.returncode, "was dropped" in result.stderr) == ([], 1, True)


@pytest.mark.parametrize("call", ["append", "upsert", "add_files"])
def test_python_does_not_continue_in_a_recreated_table(create_table, url, store, monkeypatch, call):
    table, write, was_recreated = create_table(1), Transport.write, threading.Event()
    for row_id in range(2):
        write_row(store / f"{table.name}_raw/{row_id}.parquet", row_id, text=["x" * 6000])

    def recreate_after_commit(*arguments, **options):
        response = write(*arguments, **options)
        if not was_recreated.is_set() and list_ids(table):
            was_recreated.set()
            recreate_table(url, table.name)
        return response

    monkeypatch.setattr(Transport, "write", recreate_after_commit)
    monkeypatch.setattr("vlake._writes._REGISTRATION_FILE_COUNT", 1)
    monkeypatch.setattr("vlake._writes._PART_SIZE_BYTES", 8000)
    monkeypatch.setattr("vlake._transport.MAX_BODY_SIZE_BYTES", 10_000)
    directory = f"{table.name}_raw"
    with pytest.raises(vlake.TableNotFoundError):
        getattr(table, call)(directory if call == "add_files" else pq.read_table(store / directory))
    assert list_ids(table) == []


def test_late_request_of_a_stopped_ingest_duplicates_no_row(create_table, url, tmp_path):
    table = create_table(1)
    write_row(tmp_path / "in/1.parquet", 1)
    _, [late_request] = stop_ingest(url, table, tmp_path / "in", 0)
    write_row(tmp_path / "in/0.parquet", 0)
    run_command(url, "ingest", table.name, tmp_path / "in").check_returncode()
    status, _ = send_request(url, late_request)
    assert (list_ids(table), status) == ([0, 1], 409)


@pytest.mark.parametrize("late_index", [0, 1, 2])
def test_late_request_duplicates_no_row_of_an_upsert(create_table, url, tmp_path, late_index):
    table = create_table(1)
    for row_id in range(3):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    _, [late_request] = stop_ingest(url, table, tmp_path / "in", late_index)
    write_row(tmp_path / "in/3.parquet", 3)
    run_command(url, "ingest", table.name, tmp_path / "in", "--upsert").check_returncode()
    status, _ = send_request(url, late_request)
    assert (list_ids(table), status) == ([0, 1, 2, 3], 409)


def fence_appends(table, fence_count):
    """Return a proxy's `forward` that fences the first `fence_count` appends, as upserts would."""
    fences = iter(range(fence_count))

    def forward_request(url, request):
        if "/append" in request[1] and next(fences, None) is not None:
            send_request(url, ("POST", f"/v1/tables/{table.name}/delete", '{"ids": []}'))
        return send_request(url, request)

    return forward_request


@pytest.mark.parametrize(("late_index", "fence_count"), [(0, 0), (1, 0), (1, 2), (1, 3)])
def test_late_request_duplicates_no_row_of_an_upsert_on_another_machine(
    create_table, url, tmp_path, monkeypatch, late_index, fence_count
):
    table, directory = create_table(1), tmp_path / "in"
    for row_id in range(2):
        write_row(directory / f"{row_id}.parquet", row_id)
    forward = fence_appends(table, fence_count)
    _, [late_request] = stop_ingest(url, table, directory, late_index, forward=forward)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other_machine"))
    run_command(url, "ingest", table.name, directory, "--upsert").check_returncode()
    status, _ = send_request(url, late_request)
    assert (list_ids(table), status) == ([0, 1], 410)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a starved batch has no fence")
def test_late_request_of_a_starved_batch_duplicates_no_row_of_an_upsert(
    create_table, url, tmp_path, monkeypatch
):
    table, path, requests = create_table(1), tmp_path / "in/1.parquet", []
    write_row(path, 1)
    forward_fenced = fence_appends(table, 3)

    def delay_fourth_append(url, request):
        requests.extend([request] * ("/append" in request[1]))
        return (502, b"") if len(requests) > 3 else forward_fenced(url, request)

    with run_proxy(url, None, forward=delay_fourth_append) as (proxy_url, _):
        run_command(proxy_url, "ingest", table.name, path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other_machine"))
    run_command(url, "ingest", table.name, path, "--upsert").check_returncode()
    status, _ = send_request(url, requests[3])
    assert (list_ids(table), status) == ([1], 410)


@pytest.mark.parametrize("fence_count", [1, 1000])
def test_running_ingest_completes_beside_upserts(create_table, url, tmp_path, fence_count):
    table = create_table(1)
    for row_id in range(3):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    with run_proxy(url, None, forward=fence_appends(table, fence_count)) as (proxy_url, _):
        run_command(proxy_url, "ingest", table.name, tmp_path / "in").check_returncode()
    assert list_ids(table) == [0, 1, 2]
    assert table.get_status().snapshot < 50


def test_ingest_replaces_a_recorded_key_that_was_revoked(create_table, url, tmp_path):
    table = create_table(1)
    write_row(tmp_path / "in/1.parquet", 1)
    stop_ingest(url, table, tmp_path / "in", 0)
    write_row(other_path := tmp_path / "0.parquet", 0)
    with run_proxy(url, 0) as (proxy_url, requests):
        run_command(proxy_url, "ingest", table.name, tmp_path / "in", other_path)
    [revocation] = requests
    assert ("/delete" in revocation[1], send_request(url, revocation)[0]) == (True, 200)
    result = run_command(url, "ingest", table.name, tmp_path / "in")
    assert (result.returncode, list_ids(table)) == (0, [1]), result.stderr


@pytest.mark.parametrize(
    ("stored_value", "partition"), [(0.5, "1"), (datetime(2024, 1, 1, 5), "2024-01-02")]
)
def test_ingest_resumes_after_it_has_inferred_the_type_of_a_partition(
    create_table, url, tmp_path, stored_value, partition
):
    table = create_table(1, attributes=["value"])
    write_row(tmp_path / "in/old.parquet", 0, value=[stored_value])
    write_row(tmp_path / f"in/value={partition}/a.parquet", 1)
    stop_ingest(url, table, tmp_path / "in", 1)
    run_command(url, "ingest", table.name, tmp_path / "in").check_returncode()
    assert list_ids(table) == [0, 1]


@pytest.mark.parametrize(
    "days",
    [
        ["2024-01-01", "2024-01-02", "unknown"],
        ["0", "2024-01-01", "unknown"],
        ["2024-01-01", "2024-01-02", "7"],
    ],
)
def test_add_files_infers_a_string_from_dates_and_other_partitions(create_table, url, store, days):
    table = create_table(1, attributes=["day"])
    for row_id, day in enumerate(days):
        write_row(store / f"{table.name}_raw/day={day}/a.parquet", row_id)
    flags = ["--batch-size=1", "--concurrency=1"]
    result = run_command(url, "add-files", table.name, f"{table.name}_raw", *flags)
    assert list_ids(table) == [0, 1, 2], result.stderr
    assert table.get_status().attribute_types == {"day": "string"}
    assert table.get([0, 1, 2], columns=["day"])["day"].to_pylist() == days
    assert table.search([1.0], filter=f"day = '{days[2]}'")["id"].to_pylist() == [2]
