"""Local nodes, tokens, retries and failover."""

import dataclasses
import gc
import json
import multiprocessing
import signal
import socket
import subprocess
import sys
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pytest
from conftest import BINARY, CreateTable, run_node, wait_until

import vlake

ROWS = [{"id": 1, "vector": [1.0, 2.0]}]


def test_local_node_keeps_its_tables_across_restarts(tmp_path: Path) -> None:
    with vlake.connect(tmp_path / "lake") as connection:
        connection.create_table("kept", 2).append(ROWS)
        connection.create_table("dropped", 2)
        with pytest.raises(vlake.TableExistsError):
            connection.create_table("kept", 2)
        connection.drop_table("dropped")
    with pytest.raises(vlake.VlakeError, match="closed"):
        connection.list_tables()
    with vlake.connect(str(tmp_path / "lake")) as connection:
        assert connection.list_tables() == ["kept"]
        for name in ["dropped", "kept/../kept", "..", "kept?"]:
            with pytest.raises((vlake.TableNotFoundError, vlake.InvalidArgumentError)):
                connection.open_table(name)
    # The table alone keeps the node running.
    assert vlake.connect(tmp_path / "lake").open_table("kept").search([1, 2]).num_rows == 1


def test_local_node_that_cannot_start_reports_the_cause(tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    with pytest.raises(vlake.VlakeError, match=r"did not start: .*file"):
        vlake.connect(tmp_path / "file" / "lake")


def test_local_node_ends_with_a_killed_interpreter(tmp_path: Path) -> None:
    script = (
        "import os, sys, vlake; lake = vlake.connect(sys.argv[1]);"
        "print(lake._local_node.stop.peek()[2][0].pid, flush=True); os.kill(os.getpid(), 9)"
    )
    output = subprocess.run([sys.executable, "-c", script, tmp_path], stdout=subprocess.PIPE).stdout
    status_path = Path(f"/proc/{int(output)}/status")

    def has_exited() -> bool:
        try:
            return "State:\tZ" in status_path.read_text()
        except (FileNotFoundError, ProcessLookupError):
            return True

    wait_until(has_exited, timeout_seconds=60)


def test_whitespace_around_a_token_is_ignored(tmp_path: Path) -> None:
    with run_node(tmp_path, "--token=a, b", "--read-token=c\n") as (_, url):
        for token in ["a", "b", "c", "c\n"]:
            assert vlake.connect(url, token=token).list_tables() == []
            subprocess.run([BINARY, "status", "--url", url, "--token", token], check=True)
    with run_node(tmp_path, "--token=a, ") as (node, url):
        assert not url
        assert node.wait() == 2


def test_token_is_sent(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with run_node(tmp_path, "--token=right-token", "--read-token=reading-token") as (_, url):
        with pytest.raises(vlake.VlakeError) as error:
            vlake.connect(url, token="wrong-token").list_tables()
        assert error.value.code == "unauthenticated"
        # The node answers before the large body is sent.
        table = vlake.connect(url, token="right-token").create_table("media", 1000)
        with pytest.raises(vlake.VlakeError) as error:
            reader = vlake.connect(url, token="reading-token").open_table(table.name)
            reader.append({"id": np.arange(20_000), "vector": np.ones((20_000, 1000), np.float32)})
        assert error.value.code == "permission_denied"
        monkeypatch.setenv("VLAKE_TOKEN", "right-token")
        assert vlake.connect(url).list_tables() == ["media"]


def kill_and_reserve_port(node: "subprocess.Popen[str]", url: str) -> socket.socket:
    """Return a socket that refuses connections to `url`, so that no other process gets its port."""
    node.kill()
    node.wait()
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", int(url.rsplit(":", 1)[1])))
    return reservation


def test_calls_fail_over_from_paused_and_killed_nodes(tmp_path: Path) -> None:
    with run_node(tmp_path) as (first, first_url), run_node(tmp_path) as (second, second_url):
        urls = [first_url, second_url]
        table = vlake.connect(urls, timeout=5).create_table("media", 2)
        first.send_signal(signal.SIGSTOP)
        for _ in range(3):
            table.append(ROWS)
        first.send_signal(signal.SIGCONT)
        with kill_and_reserve_port(second, second_url):
            assert table.search([1, 2]).num_rows == table.get_status().row_count == 3
            with (
                kill_and_reserve_port(first, first_url),
                pytest.raises(vlake.UnavailableError, match="no node answered"),
            ):
                vlake.connect(urls, retry_timeout=0.3).list_tables()


def test_write_whose_response_is_lost_is_applied_once(url: str, create_table: CreateTable) -> None:
    table = create_table(2)
    post_count = 0

    class LossyProxy(BaseHTTPRequestHandler):
        """Forwards every request, but drops the first response to a POST and fails the second."""

        def do_GET(self) -> None:
            self.send_body(200, self.forward_request(None))

        def do_POST(self) -> None:
            nonlocal post_count
            body = self.forward_request(self.rfile.read(int(self.headers["Content-Length"])))
            post_count += 1
            if post_count > 1:
                self.send_body(*((502, b"Bad Gateway") if post_count == 2 else (200, body)))

        def forward_request(self, body: bytes | None) -> bytes:
            request = urllib.request.Request(url + self.path, body, dict(self.headers))
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request
            ) as reply:
                return reply.read()

        def send_body(self, status: int, body: bytes) -> None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), LossyProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        connection = vlake.connect(f"http://127.0.0.1:{proxy.server_port}")
        assert connection.open_table(table.name).append(ROWS).row_count == 1
        proxy.shutdown()
    assert (post_count, table.get_status().row_count) == (3, 1)


@pytest.mark.parametrize(
    ("first_status", "expected_type"),
    [
        (429, vlake.UnavailableError),
        (503, vlake.UnavailableError),
        (504, vlake.NoResponseError),
        (None, vlake.NoResponseError),
    ],
)
def test_write_with_an_unanswered_attempt_raises_an_error_of_its_own(
    create_table: CreateTable, first_status: int | None, expected_type: type
) -> None:
    table_status, statuses = dataclasses.asdict(create_table(2).get_status()), [first_status]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_json(200, table_status)

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            status = statuses.pop() if statuses else 503
            code = {429: "overloaded", 503: "unavailable"}.get(status)
            if status is not None:
                self.send_json(status, {"error": {"code": code, "message": ""}} if code else {})

        def send_json(self, status: int, body: dict) -> None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        connection = vlake.connect(f"http://127.0.0.1:{server.server_port}", retry_timeout=0.3)
        with pytest.raises(vlake.UnavailableError, match="idempotency_key") as raised:
            connection.open_table("media").append(ROWS)
        server.shutdown()
    assert type(raised.value) is expected_type


def test_backup_is_repeated_after_timeouts_but_not_after_a_refusal(
    create_table: CreateTable,
) -> None:
    status = dataclasses.asdict(create_table(2).get_status())
    report = {"snapshot": 7, "copied_object_count": 0, "copied_size_bytes": 0}
    # None is a request that gets no response.
    responses = [None, None, (200, report), (503, {})]

    class SlowNode(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_json(200, status)

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            if response := responses.pop(0):
                self.send_json(*response)
            else:
                self.rfile.read()

        def send_json(self, status: int, body: object) -> None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), SlowNode) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{node.server_port}"
        table = vlake.connect(url, timeout=1, retry_timeout=0).open_table("slow")
        assert table.backup("copy").snapshot == 7
        with pytest.raises(vlake.UnavailableError):
            table.backup("copy")
        node.shutdown()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_processes_get_their_own_responses(create_table: CreateTable) -> None:
    table = create_table(1, metric="l2")
    table.append({"id": list(range(4)), "vector": [[value] for value in range(4)]})

    def search_repeatedly(value: int) -> None:
        for _ in range(100):
            assert table.search([value], k=1)["id"].to_pylist() == [value]

    context = multiprocessing.get_context("fork")
    children = [context.Process(target=search_repeatedly, args=[value]) for value in range(3)]
    for child in children:
        child.start()
    search_repeatedly(3)
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0, 0, 0]


def test_tls_certificate_is_verified(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test"
    command += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*command.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True
    )
    with run_node(tmp_path / "lake", f"--tls-certificate={certificate}", f"--tls-key={key}") as (
        _,
        url,
    ):
        with pytest.raises(vlake.VlakeError, match="certificate verify failed"):
            vlake.connect(url).list_tables()
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
        assert vlake.connect(url).list_tables() == []


def test_reader_of_a_scan_keeps_its_local_node_running(tmp_path: Path) -> None:
    rows = {"id": np.arange(25_000), "vector": np.ones((25_000, 2), np.float32)}
    table = vlake.connect(tmp_path, retry_timeout=0).create_table("media", 2)
    table.append(rows)
    reader = table.scan()
    del table
    gc.collect()
    assert reader.read_all().num_rows == 25_000
