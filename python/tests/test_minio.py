"""Stores on MinIO that also hold other programs' objects, or whose listings are slow."""

import threading
import time
import uuid
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

import pytest
from conftest import run_node
from lake_support import S3_ENDPOINT, S3_VARIABLES
from pyarrow.fs import S3FileSystem

import vlake


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_table_is_listed_after_an_object_with_its_name_is_stored(monkeypatch):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    prefix = f"lake/{uuid.uuid4()}"
    with run_node(f"s3://{prefix}") as (_, url), vlake.connect(url) as connection:
        connection.create_table("items", 2)
    file_system = S3FileSystem(endpoint_override=S3_ENDPOINT, region="us-east-1")
    with file_system.open_output_stream(f"{prefix}/items") as stream:
        stream.write(b"foreign")
    with run_node(f"s3://{prefix}") as (_, url), vlake.connect(url) as connection:
        assert connection.list_tables() == ["items"]


@contextmanager
def delay_listings(prefix, delay_seconds):
    """Yield the endpoint of a proxy to MinIO that delays the listings of `prefix`."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if f"prefix={prefix}" in unquote(self.path):
                time.sleep(delay_seconds)
            with (
                closing(HTTPConnection(urlsplit(S3_ENDPOINT).netloc)) as connection,
                suppress(ConnectionError),
            ):
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(response.read())

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_first_append_after_a_start_succeeds_with_slow_listings(monkeypatch):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    prefix, rows = uuid.uuid4(), [{"id": 1, "vector": [1.0, 2.0]}]
    with run_node(f"s3://lake/{prefix}", "--roles", "ingest") as (node, url):
        vlake.connect(url).create_table("items", 2).append(rows)
        node.terminate()
        node.wait()
    with delay_listings(f"{prefix}/items/data/", 1.6) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        with run_node(f"s3://lake/{prefix}", "--roles", "ingest") as (_, url):
            table = vlake.connect(url, retry_timeout=0).open_table("items")
            assert table.append(rows).row_count == 1
