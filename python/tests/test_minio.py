"""Stores on MinIO that also hold other programs' objects, or that are slow or unreachable."""

import threading
import time
import uuid
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

import numpy as np
import pytest
from conftest import fetch_json, run_node, wait_until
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
def run_proxy(before_request):
    """Yield the endpoint of a proxy to MinIO, which drops a request if the hook returns true."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if before_request(unquote(self.path)):
                return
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


def delay_listings(prefix, delay_seconds):
    return run_proxy(lambda path: time.sleep(delay_seconds if f"prefix={prefix}" in path else 0))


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


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_purge_erases_the_cache_of_a_node_that_is_cut_off_from_the_store(monkeypatch, tmp_path):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    store, is_cut_off = f"s3://lake/{uuid.uuid4()}", threading.Event()
    ids = [uuid.uuid5(uuid.NAMESPACE_OID, str(row)).hex for row in range(3000)]
    vectors = np.random.default_rng(0).random((len(ids), 16), np.float32)

    def has_cached_index_entry():
        # A checksum between two blocks of the cache may divide the id.
        halves = [ids[0][:16].encode(), ids[0][16:].encode()]
        for path in tmp_path.rglob("*"):
            with suppress(OSError):
                if any(half in path.read_bytes() for half in halves):
                    return True
        return False

    def warm_cache():
        with suppress(vlake.UnavailableError):
            peer_table.search(vectors[0])
        return has_cached_index_entry()

    with (
        run_node(store, "--small-thresholds", "--roles", "index,ingest") as (_, url),
        run_proxy(lambda _: is_cut_off.is_set()) as endpoint,
    ):
        table = vlake.connect(url).create_table("items", 16, metric="l2", id_type="string")
        table.append({"id": ids, "vector": vectors})
        table.request_rebuild(wait=True)
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        flags = ["--roles", "query", "--index-cache-limit", "64KiB", "--cache-dir", str(tmp_path)]
        with run_node(store, *flags, "--cache-lease-seconds", "20") as (peer, peer_url):
            peer_table = vlake.connect(peer_url).open_table("items")
            wait_until(warm_cache)
            is_cut_off.set()
            table.delete(ids[:1])
            table.set_retention(0)
            table.purge()
            wait_until(lambda: fetch_json(f"{url}/v1/tables/items/purge")["phase"] == "done")
            if peer.poll() is not None:
                pytest.fail("the node has exited")
            assert not has_cached_index_entry()


@pytest.mark.skipif(S3_ENDPOINT is None, reason="needs .ci/with-minio")
def test_write_has_a_known_outcome_on_a_store_that_answers_slowly(monkeypatch):
    for variable, value in S3_VARIABLES.items():
        monkeypatch.setenv(variable, value)
    is_slow, rows = threading.Event(), [{"id": 1, "vector": [1.0, 2.0]}]
    # An append takes at least four requests in sequence, which exceed its timeout.
    with run_proxy(lambda _: time.sleep(0.75 if is_slow.is_set() else 0)) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        with run_node(f"s3://lake/{uuid.uuid4()}") as (_, url):
            vlake.connect(url).create_table("items", 2).append(rows)
            table = vlake.connect(url, retry_timeout=0).open_table("items")
            is_slow.set()
            try:
                assert table.append(rows).row_count == 1
            finally:
                is_slow.clear()
