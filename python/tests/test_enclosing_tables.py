"""`add_files` below the root of a lake table, while the listings that look for that root fail."""

import threading
import uuid
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest
from deltalake import write_deltalake
from lake_support import DIMENSION, S3_ENDPOINT, S3_VARIABLES, create_rows, run_lake

import vlake

pytestmark = pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")

NO_RESPONSE = None


@contextmanager
def run_proxy(prefix, statuses):
    """Yield the endpoint of a proxy to MinIO that answers listings of `prefix` from `statuses`."""
    stop = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            headers, body = [("Content-Length", "0")], b""
            if prefix in self.path.replace("%2F", "/") and statuses:
                status = statuses.pop()
            else:
                connection = HTTPConnection(urlsplit(S3_ENDPOINT).netloc)
                connection.request(self.command, self.path, headers=dict(self.headers))
                response = connection.getresponse()
                status, headers, body = response.status, response.getheaders(), response.read()
            if status is NO_RESPONSE:
                stop.wait()
                return
            with suppress(ConnectionError):
                self.send_response_only(status)
                for name, value in headers:
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

        do_HEAD = do_GET

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            stop.set()
            server.shutdown()


def add_partition(monkeypatch, store, statuses, prefix=None):
    name = str(uuid.uuid4())
    location, options = f"s3://lake/{name}", S3_VARIABLES | {"AWS_ALLOW_HTTP": "true"}
    rows = create_rows([1], day=lambda id: id)
    write_deltalake(location, rows, partition_by="day", storage_options=options)
    with run_proxy(prefix or f"{name}/_delta_log", statuses) as endpoint:
        for variable, value in (S3_VARIABLES | {"AWS_ENDPOINT_URL": endpoint}).items():
            monkeypatch.setenv(variable, value)
        with (
            run_lake(store, f"{location}/day=1") as lake,
            vlake.connect(lake.url, retry_timeout=0) as connection,
        ):
            return connection.create_table("items", DIMENSION).add_files(f"{location}/day=1")


def test_throttled_listings_on_minio_do_not_hide_the_table(monkeypatch, tmp_path):
    statuses = [503] * 6
    with pytest.raises(vlake.InvalidArgumentError, match="is a Delta Lake table"):
        add_partition(monkeypatch, tmp_path, statuses)
    assert not statuses


def test_lost_response_of_a_listing_on_minio_fails_no_call(monkeypatch, tmp_path):
    statuses = [NO_RESPONSE]
    with pytest.raises(vlake.InvalidArgumentError, match="is a Delta Lake table"):
        add_partition(monkeypatch, tmp_path, statuses)
    assert not statuses


def test_denied_listing_on_minio_does_not_stop_the_registration(monkeypatch, tmp_path):
    assert add_partition(monkeypatch, tmp_path, [403] * 100).row_count == 1


@pytest.mark.parametrize("status", [400, 401])
def test_listing_on_minio_that_could_not_run_fails_the_registration(monkeypatch, tmp_path, status):
    with pytest.raises(vlake.UnavailableError, match="_delta_log"):
        add_partition(monkeypatch, tmp_path, [status] * 100)


def test_denied_listing_of_another_directory_on_minio_hides_no_table(monkeypatch, tmp_path):
    with pytest.raises(vlake.InvalidArgumentError, match="is a Delta Lake table"):
        add_partition(monkeypatch, tmp_path, [403] * 100, prefix="prefix=_delta_log")
