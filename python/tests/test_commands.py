"""Loads of the command line through a proxy that fails some of their batches."""

import http.client
import json
import re
import subprocess
import threading
from contextlib import closing, contextmanager, nullcontext, suppress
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
def run_proxy(url, failing_index, *, forward=send_request):
    """Yield the proxy's URL, and the requests of the batch `failing_index`, which get 502."""
    withheld_requests = []

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = (self.command, self.path, body, dict(self.headers))
            if self.headers.get("Idempotency-Key", "").endswith(f"/{failing_index}"):
                withheld_requests.append(request)
                status, body = 502, b""
            else:
                status, body = forward(url, request)
            with suppress(ConnectionError):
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
def test_keyed_ingest_with_other_files_commits_nothing(create_table, url, tmp_path, change):
    table, directory = create_table(1), tmp_path / "in"
    for row_id in [0, 2, 4]:
        write_row(directory / f"{row_id}.parquet", row_id)
    key_flag, _ = stop_ingest(url, table, directory, 1)
    assert list_ids(table) == [0]
    write_row(new_path := tmp_path / "1.parquet", 1)
    paths = [directory / "0.parquet", *[new_path] * (change == "add a file")]
    paths.append(directory / ("2.parquet" if change == "add a file" else "4.parquet"))
    result = run_command(url, "ingest", table.name, *paths, key_flag, "--concurrency=1")
    assert list_ids(table) == [0]
    assert (result.returncode, "the key belongs to other rows" in result.stderr) == (1, True)
    run_command(url, "ingest", table.name, directory, key_flag).check_returncode()
    run_command(url, "ingest", table.name, new_path).check_returncode()
    assert list_ids(table) == [0, 1, 2, 4]


@pytest.mark.parametrize("flags", [[], ["--upsert"]])
@pytest.mark.parametrize("batch_index", [0, 1])
def test_key_of_a_load_of_an_earlier_release_is_refused(
    create_table, url, tmp_path, batch_index, flags
):
    """Such a load has a key for each batch, and before format version 3 it may lack the first."""
    table, paths = create_table(1), [tmp_path / f"{row_id}.parquet" for row_id in range(2)]
    for row_id, path in enumerate(paths):
        write_row(path, row_id)
    table.append(pq.read_table(paths[batch_index]), idempotency_key=f"job/{batch_index}")
    result = run_command(url, "ingest", table.name, *paths, "--idempotency-key=job", *flags)
    assert (result.returncode, "an earlier release" in result.stderr) == (1, True)
    assert list_ids(table) == [batch_index]
    run_command(url, "ingest", table.name, *paths, "--upsert").check_returncode()
    assert list_ids(table) == [0, 1]


def test_keyed_ingest_of_a_matrix_can_be_repeated(create_table, url, tmp_path):
    table, path = create_table(1), tmp_path / "rows.npy"
    for row_count, key, exit_code in [(2, "job", 0), (2, "job", 0), (2, "other", 1), (3, "job", 1)]:
        np.save(path, np.ones((row_count, 1), np.float32))
        result = run_command(url, "ingest", table.name, path, "--idempotency-key", key)
        assert (result.returncode, list_ids(table)) == (exit_code, [0, 1]), result.stderr


@pytest.mark.parametrize("flags", [[], ["--upsert"]])
def test_keyed_ingest_of_more_matrices_reuses_no_id(create_table, url, tmp_path, flags):
    table, paths = create_table(1), [tmp_path / "a.npy", tmp_path / "b.npy"]
    for path in paths:
        np.save(path, np.ones((2, 1), np.float32))
    arguments = ["ingest", table.name, *flags, "--idempotency-key=job"]
    run_command(url, *arguments, paths[0]).check_returncode()
    table.append([{"id": 2, "vector": [2.0]}])
    for id_flags in [[], ["--first-id=0"]]:
        result = run_command(url, *arguments, *paths, *id_flags)
        assert (result.returncode, list_ids(table)) == (1, [0, 1, 2])
        assert "the key belongs to other rows" in result.stderr
    run_command(url, *arguments, paths[0], "--first-id=0").check_returncode()
    assert list_ids(table) == [0, 1, 2]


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
    assert (table.get([1])["file"], status) == (expected, 409)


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
        run_command(proxy_url, *arguments)
        run_command(proxy_url, *arguments, key_flag)
    run_command(url, *arguments, key_flag).check_returncode()
    expected = table.get([1])["file"].to_pylist()
    statuses = [send_request(url, request)[0] for request in late_requests]
    assert (statuses, table.get([1])["file"].to_pylist()) == ([409, 409], expected)


def test_keyed_upsert_of_a_matrix_can_be_repeated(create_table, url, tmp_path):
    table, path = create_table(1), tmp_path / "a.npy"
    np.save(path, np.ones((2, 1), np.float32))
    arguments = ["ingest", table.name, path, "--upsert", "--idempotency-key=job"]
    run_command(url, *arguments).check_returncode()
    result = run_command(url, *arguments)
    assert (result.returncode, list_ids(table)) == (0, [0, 1]), result.stderr


def test_key_that_is_too_long_commits_nothing(create_table, url, tmp_path):
    table = create_table(1)
    for row_id in range(11):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    for size_bytes, expected_ids in [(257, []), (256, list(range(11)))]:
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
    arguments = ["ingest", table.name, tmp_path / "in", "--upsert"]
    result = run_command(url, *arguments)
    assert (result.returncode, "--abort-load" in result.stderr) == (1, True)
    assert list_ids(table) == list(range(late_index))
    run_command(url, *arguments, "--abort-load").check_returncode()
    status, _ = send_request(url, late_request)
    assert (list_ids(table), status) == ([0, 1, 2, 3], 409)


def test_late_request_of_a_starved_batch_duplicates_no_row_of_an_upsert(
    create_table, url, tmp_path
):
    """The fourth attempt of a batch is delayed, after three were refused."""
    table, path, requests = create_table(1), tmp_path / "in/1.parquet", []
    write_row(path, 1)
    refusal = json.dumps({"error": {"code": "overloaded", "message": ""}}).encode()

    def delay_fourth_append(url, request):
        if "/append" not in request[1]:
            return send_request(url, request)
        requests.append(request)
        return (502, b"") if len(requests) > 3 else (429, refusal)

    with run_proxy(url, None, forward=delay_fourth_append) as (proxy_url, _):
        run_command(proxy_url, "ingest", table.name, path)
    run_command(url, "ingest", table.name, path, "--upsert", "--abort-load").check_returncode()
    statuses = [send_request(url, request)[0] for request in requests]
    assert (list_ids(table), statuses) == ([1], [409] * 4)


def test_running_ingest_completes_beside_upserts(create_table, url, tmp_path):
    table, exit_codes = create_table(1), []
    for row_id in range(3):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    write_row(path := tmp_path / "9.parquet", 9)

    def upsert_before_append(url, request):
        if "/append" in request[1]:
            table.upsert(pq.read_table(path))
            table.delete([])
            exit_codes.append(run_command(url, "ingest", table.name, path, "--upsert").returncode)
        return send_request(url, request)

    with run_proxy(url, None, forward=upsert_before_append) as (proxy_url, _):
        arguments = ["ingest", table.name, tmp_path / "in", "--concurrency=1"]
        run_command(proxy_url, *arguments).check_returncode()
    assert (list_ids(table), exit_codes) == ([0, 1, 2, 9], [1, 1, 1])
    assert table.get_status().snapshot < 50


def test_ingest_replaces_a_stopped_load_without_rows(create_table, url, tmp_path):
    table = create_table(1)
    write_row(tmp_path / "in/1.parquet", 1)
    write_row(other_path := tmp_path / "0.parquet", 0)
    _, requests = stop_ingest(url, table, tmp_path / "in", 0)
    with run_proxy(url, 0) as (proxy_url, other_requests):
        run_command(proxy_url, "ingest", table.name, tmp_path / "in", other_path)
    run_command(url, "ingest", table.name, tmp_path / "in").check_returncode()
    statuses = [send_request(url, request)[0] for request in requests + other_requests]
    assert (statuses, list_ids(table), table.list_loads()) == ([409, 409], [1], [])


@pytest.mark.parametrize("client", ["command", "python"])
def test_stopped_load_is_listed_and_can_be_aborted(create_table, url, tmp_path, client):
    table, key = create_table(1), "job/2027 ü%2F"
    for row_id in range(2):
        write_row(tmp_path / f"in/{row_id}.parquet", row_id)
    arguments = ["ingest", table.name, tmp_path / "in", "--idempotency-key", key]
    with run_proxy(url, 1) as (proxy_url, requests):
        run_command(proxy_url, *arguments)
    assert table.list_loads() == [vlake.LoadStatus(key, "open", False, 1, 2)]
    assert re.search("append +open +1 of 2", run_command(url, "loads", table.name).stdout)
    if client == "command":
        run_command(url, "loads", table.name, "--abort", key).check_returncode()
    else:
        table.abort_load(key)
    assert "was aborted" in run_command(url, *arguments).stderr
    assert "was aborted" in run_command(url, *arguments[:3]).stderr
    assert (send_request(url, requests[0])[0], list_ids(table)) == (409, [0])
    assert table.list_loads() == [vlake.LoadStatus(key, "aborted", False, 1, 2)]
    table.abort_load(key)
    assert table.list_loads() == []


@pytest.mark.parametrize("upserted_name", ["9.parquet", "in/0.parquet"])
def test_rerun_of_a_load_that_an_upsert_has_aborted_repeats_no_row(
    create_table, url, tmp_path, upserted_name
):
    table, directory = create_table(1), tmp_path / "in"
    for row_id in range(3):
        write_row(directory / f"{row_id}.parquet", row_id)
    write_row(tmp_path / "9.parquet", 0)
    stop_ingest(url, table, directory, 2)
    arguments = ["ingest", table.name, tmp_path / upserted_name, "--upsert", "--abort-load"]
    run_command(url, *arguments).check_returncode()
    result = run_command(url, "ingest", table.name, directory)
    assert (result.returncode, "was aborted" in result.stderr, list_ids(table)) == (1, True, [0, 1])
    run_command(url, "ingest", table.name, directory, "--upsert").check_returncode()
    assert (list_ids(table), table.list_loads()) == ([0, 1, 2], [])


def test_key_of_a_load_without_rows_takes_another_input(create_table, url, tmp_path):
    table, paths = create_table(1), [tmp_path / f"{row_id}.parquet" for row_id in range(2)]
    for row_id, path in enumerate(paths):
        write_row(path, row_id)
    arguments = ["ingest", table.name, "--idempotency-key=job"]
    with run_proxy(url, 0) as (proxy_url, requests):
        run_command(proxy_url, *arguments, paths[0])
    run_command(url, *arguments, paths[1]).check_returncode()
    assert (send_request(url, requests[0])[0], list_ids(table)) == (409, [1])
    for flags in [[paths[0]], [paths[1], "--upsert"]]:
        assert "the key belongs to other rows" in run_command(url, *arguments, *flags).stderr


def test_one_shared_batch_of_a_large_stopped_load_is_found(create_table, url, tmp_path):
    table, lines = create_table(1), [f'{{"id": {id}, "vector": [1]}}\n' for id in range(5000)]
    (path := tmp_path / "all.jsonl").write_text("".join(lines))
    with run_proxy(url, 4) as (proxy_url, _):
        run_command(proxy_url, "ingest", table.name, path, "--batch-size=1", "--concurrency=1")
    for line in lines[:4]:
        (path := tmp_path / "one.jsonl").write_text(line)
        assert "has changed since" in run_command(url, "ingest", table.name, path).stderr
    assert list_ids(table) == [0, 1, 2, 3]


def test_upsert_waits_for_a_running_load(create_table, url, tmp_path):
    table, is_refused, upserts = create_table(1), threading.Event(), []
    write_row(path := tmp_path / "1.parquet", 1)

    def record_refusal(url, request):
        status, body = send_request(url, request)
        if status == 409:
            is_refused.set()
        return status, body

    def begin_upsert_before_append(url, request):
        if "/append" in request[1]:
            arguments = [table.name, path, "--upsert", "--retry-seconds=120", "--url", upsert_url]
            upserts.append(subprocess.Popen([BINARY, "ingest", *arguments]))
            assert is_refused.wait(120)
        return send_request(url, request)

    with (
        run_proxy(url, None, forward=record_refusal) as (upsert_url, _),
        run_proxy(url, None, forward=begin_upsert_before_append) as (append_url, _),
    ):
        run_command(append_url, "ingest", table.name, path).check_returncode()
        assert ([upsert.wait() for upsert in upserts], list_ids(table)) == ([0], [1])


@pytest.mark.parametrize(("call", "exit_code"), [("job", 3), ("append", 3), ("finish", 0)])
def test_ingest_whose_response_is_lost_adds_each_row_once(
    create_table, url, tmp_path, call, exit_code
):
    table = create_table(1)
    write_row(path := tmp_path / "1.parquet", 1)

    def drop_response(url, request):
        response = send_request(url, request)
        return (502, b"") if request[1].endswith(f"/{call}") else response

    with run_proxy(url, None, forward=drop_response) as (proxy_url, _):
        result = run_command(proxy_url, "ingest", table.name, path, "--idempotency-key=job")
    assert result.returncode == exit_code
    if exit_code != 0:
        run_command(url, "ingest", table.name, path).check_returncode()
    assert (list_ids(table), table.list_loads()) == ([1], [])


def kill_ingest_in_last_call(url, table, path):
    """Return what the command has printed."""
    command = [BINARY, "ingest", table.name, path]
    has_finished, is_killed = threading.Event(), threading.Event()

    def withhold_last_response(url, request):
        response = send_request(url, request)
        if request[1].endswith("/finish"):
            has_finished.set()
            assert is_killed.wait(120)
        return response

    with (
        run_proxy(url, None, forward=withhold_last_response) as (proxy_url, _),
        subprocess.Popen([*command, "--url", proxy_url], stdout=subprocess.PIPE) as process,
    ):
        assert has_finished.wait(120)
        process.kill()
        process.wait()
        is_killed.set()
        return process.stdout.read()


def test_ingest_without_a_key_finishes_its_load_only_after_it_has_printed_its_result(
    create_table, url, tmp_path
):
    table = create_table(1)
    write_row(path := tmp_path / "1.parquet", 1)
    with open("/dev/full", "w") as output:
        command = [BINARY, "ingest", table.name, path, "--url", url]
        assert subprocess.run(command, stdout=output).returncode != 0
    assert (list_ids(table), len(table.list_loads())) == ([1], 1)
    assert b"committed 1 rows" in kill_ingest_in_last_call(url, table, path)
    assert (list_ids(table), table.list_loads()) == ([1], [])


@pytest.mark.parametrize("state", ["state", "other_machine"])
def test_ingest_that_is_killed_in_its_last_call_repeats_no_row_beside_a_new_file(
    create_table, url, tmp_path, monkeypatch, state
):
    table = create_table(1)
    write_row(tmp_path / "in/1.parquet", 1)
    kill_ingest_in_last_call(url, table, tmp_path / "in")
    write_row(tmp_path / "in/2.parquet", 2)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / state))
    result = run_command(url, "ingest", table.name, tmp_path / "in")
    assert (result.returncode, list_ids(table)) == (1, [1])
    assert "--upsert" in result.stderr
    run_command(url, "ingest", table.name, tmp_path / "in/2.parquet").check_returncode()
    assert list_ids(table) == [1, 2]


@pytest.mark.parametrize("stop", ["before_finish", "in_finish"])
@pytest.mark.parametrize("state", ["state", "other_machine"])
@pytest.mark.parametrize("extension", ["parquet", "jsonl"])
def test_stopped_ingest_is_recognized_at_another_path_with_another_batch_size(
    create_table, url, tmp_path, monkeypatch, stop, state, extension
):
    table, path = create_table(1), tmp_path / f"first.{extension}"
    rows = [{"id": row_id, "vector": [1.0], "text": "a" * 10_000} for row_id in range(50)]
    if extension == "parquet":
        pq.write_table(pa.Table.from_pylist(rows), path, use_dictionary=False)
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    if stop == "in_finish":
        kill_ingest_in_last_call(url, table, path)
    else:
        with open("/dev/full", "w") as output:
            subprocess.run([BINARY, "ingest", table.name, path, "--url", url], stdout=output)
    path = path.rename(path.with_stem("second"))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / state))
    result = run_command(url, "ingest", table.name, path, "--batch-size=64KiB")
    assert (result.returncode, list_ids(table)) == (1, list(range(50)))
    assert "--upsert" in result.stderr


def test_same_matrix_with_other_ids_is_a_new_load_on_any_machine(
    create_table, url, tmp_path, monkeypatch
):
    table, paths = create_table(1), [tmp_path / "a.npy", tmp_path / "b.npy"]
    for path in paths:
        np.save(path, np.ones((2, 1), np.float32))
    for first_id, input_paths, exit_code in [(0, paths, 0), (4, paths, 0), (6, paths[1:], 1)]:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / f"machine-{first_id}"))
        result = run_command(url, "ingest", table.name, *input_paths, f"--first-id={first_id}")
        assert result.returncode == exit_code
    assert list_ids(table) == list(range(8))


@pytest.mark.parametrize("state", ["state", "other_machine"])
def test_ingest_that_is_killed_in_its_last_call_adds_each_row_once(
    create_table, url, tmp_path, monkeypatch, state
):
    table = create_table(1)
    write_row(path := tmp_path / "1.parquet", 1)
    kill_ingest_in_last_call(url, table, path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / state))
    result = run_command(url, "ingest", table.name, path)
    has_record = state == "state"
    assert (result.returncode, list_ids(table)) == (0 if has_record else 1, [1])
    assert has_record or "unused --idempotency-key" in result.stderr
    flags = [] if has_record else ["--idempotency-key=second"]
    run_command(url, "ingest", table.name, path, *flags).check_returncode()
    assert list_ids(table) == [1, 1]


def test_file_that_changes_after_its_validation_is_not_committed(create_table, url, tmp_path):
    table = create_table(1)
    write_row(path := tmp_path / "1.parquet", 1)

    def change_file(url, request):
        if "/loads/" in request[1]:
            write_row(path, 2)
        return send_request(url, request)

    with run_proxy(url, None, forward=change_file) as (proxy_url, _):
        result = run_command(proxy_url, "ingest", table.name, path)
    assert ("changed since its validation" in result.stderr, list_ids(table)) == (True, [])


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


def lose_first_response(call, change_state):
    """Return a function for `run_proxy`. It calls `change_state` in place of the first response."""
    requests = []

    def forward(url, request):
        response = send_request(url, request)
        if not request[1].partition("?")[0].endswith(call) or requests:
            return response
        requests.append(request)
        change_state()
        return 502, b""

    return forward


@pytest.mark.parametrize("client", ["delete", "update", "python"])
@pytest.mark.parametrize("is_alias", [True, False])
def test_retry_reaches_no_other_table(create_table, url, client, is_alias):
    tables, lake = [create_table(1), create_table(1)], vlake.connect(url)
    for table in tables:
        table.append([{"id": 1, "vector": [1.0]}])
    name = f"{tables[0].name}_alias" if is_alias else tables[0].name
    if is_alias:
        lake.set_alias(name, tables[0].name)

    def move_name():
        if not is_alias:
            lake.drop_table(name)
        lake.set_alias(name, tables[1].name)

    snapshot = tables[1].get_status().snapshot
    forward = lose_first_response("update" if client == "update" else "delete", move_name)
    with run_proxy(url, None, forward=forward) as (proxy_url, _):
        if client == "python":
            with nullcontext() if is_alias else pytest.raises(vlake.VlakeError, match="dropped"):
                vlake.connect(proxy_url).open_table(name).delete(filter="id = 1")
        else:
            command = [BINARY, client, name, "--filter", "id = 1", "--url", proxy_url]
            command += ["--values", '{"year": 1}'] * (client == "update")
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert result.returncode == (0 if is_alias else 1), result.stderr
    assert tables[1].get_status().snapshot == snapshot


@pytest.mark.parametrize("client", ["command", "python"])
def test_refusal_after_an_unanswered_attempt_is_no_definite_failure(create_table, url, client):
    table, requests = create_table(1), []

    def withhold_first_delete(url, request):
        if not request[1].partition("?")[0].endswith("delete") or requests:
            return send_request(url, request)
        requests.append(request)
        return 502, b""

    with run_proxy(url, None, forward=withhold_first_delete) as (proxy_url, _):
        if client == "python":
            with pytest.raises(vlake.NoResponseError, match="may still commit"):
                vlake.connect(proxy_url).open_table(table.name).delete(filter="year = 1")
        else:
            command = [BINARY, "delete", table.name, "--filter", "year = 1", "--url", proxy_url]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert (result.returncode, "may still commit" in result.stderr) == (3, True)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/commits/attempt-commits-after-its-repeat-was-refused.md",
)
def test_delayed_attempt_does_not_commit_after_its_repeat_was_refused(create_table, url):
    table = create_table(1)
    request = ("POST", f"/v1/tables/{table.name}/delete", '{"filter": "year = 1"}')
    request += ({"Idempotency-Key": "delete"},)
    repeat_status, _ = send_request(url, request)
    table.set_attributes(["year"])
    table.append([{"id": 1, "vector": [1.0], "year": 1}])
    send_request(url, request)
    assert (repeat_status, list_ids(table)) == (400, [1])


@pytest.mark.parametrize("client", ["command", "python"])
def test_directory_does_not_register_a_file_that_was_compacted_since_its_listing(
    create_table, url, store, client
):
    table = create_table(1)
    directory, compacted_path = f"{table.name}_raw", f"{table.name}_compacted.parquet"
    for path in [f"{directory}/1.parquet", compacted_path]:
        write_row(store / path, 1)

    def compact_after_listing(url, request):
        response = send_request(url, request)
        if request[1].startswith("/v1/store/files") and not list_ids(table):
            table.add_files(directory)
            table.add_files(compacted_path, remove=f"{directory}/1.parquet")
        return response

    with run_proxy(url, None, forward=compact_after_listing) as (proxy_url, _):
        if client == "python":
            with pytest.raises(vlake.InvalidArgumentError, match="list the directory again"):
                vlake.connect(proxy_url).open_table(table.name).add_files(directory)
        else:
            result = run_command(proxy_url, "add-files", table.name, directory)
            assert "list the directory again" in result.stderr
    assert list_ids(table) == [1]


@pytest.mark.parametrize("directories", [("run=1", "run=2"), ("a/shard=1", "b/shard=1")])
def test_rerun_with_other_partition_columns_repeats_no_row(
    create_table, url, tmp_path, directories
):
    table = create_table(1)
    for directory in directories:
        for row_id in range(2):
            write_row(tmp_path / directory / f"{row_id}.parquet", row_id)
    # It turns the column `shard` into strings.
    write_row(tmp_path / "b/shard=late/2.parquet", 2)
    first_path, second_path = (tmp_path / it.partition("/")[0] for it in directories)
    stop_ingest(url, table, first_path, 1)
    result = run_command(url, "ingest", table.name, second_path)
    assert (list_ids(table), "has changed since" in result.stderr) == ([0], True)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/loads/ingest-refuses-partition-that-begins-like-a-running-load.md",
)
def test_ingest_loads_a_partition_that_begins_like_an_unfinished_load(
    create_table, url, tmp_path, monkeypatch
):
    table = create_table(256)
    for day in [1, 2]:
        ids = [*range(1500), *range(day * 2000, day * 2000 + 500)]
        path = tmp_path / str(day) / f"day={day}" / "0.parquet"
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"id": ids, "vector": [[1.0] * 256] * len(ids)}), path)
    last_rows = pa.table({"id": [9000], "vector": [[1.0] * 256]})
    pq.write_table(last_rows, tmp_path / "1/day=1/1.parquet")
    stop_ingest(url, table, tmp_path / "1", 1)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
    result = run_command(url, "ingest", table.name, tmp_path / "2")
    assert result.returncode == 0, result.stderr
    assert table.get([4000]).num_rows == 1


@pytest.mark.parametrize("is_first_stopped", [False, True])
def test_ingest_loads_another_partition_with_the_same_first_row(
    create_table, url, tmp_path, monkeypatch, is_first_stopped
):
    table = create_table(1)
    for tenant, ids in [("a", [0, 1]), ("b", [0, 2])]:
        path = tmp_path / tenant / f"tenant={tenant}" / "0.parquet"
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"id": ids, "vector": [[1.0], [1.0]]}), path)
    if is_first_stopped:
        write_row(tmp_path / "a/tenant=a/1.parquet", 3)
        stop_ingest(url, table, tmp_path / "a", 1)
    else:
        run_command(url, "ingest", table.name, tmp_path / "a").check_returncode()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
    run_command(url, "ingest", table.name, tmp_path / "b").check_returncode()
    assert table.count_rows() == 4
