"""The order of the rows of one `ingest` that have the same id."""

import json
import subprocess
import threading
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest
from conftest import BINARY


@pytest.fixture
def proxy_url(url):
    """Delay the second batch until the third has been answered, for at most 20 s."""
    has_third_batch = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if b"second" in body:
                has_third_batch.wait(20)
            with closing(HTTPConnection(urlsplit(url).netloc)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                content = response.read()
            if b"third" in body:
                has_third_batch.set()
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_rows_with_one_id_keep_the_order_of_the_input(create_table, proxy_url, tmp_path):
    table, titles = create_table(2), ["first", "second", "third"]
    paths = [tmp_path / f"{index}.jsonl" for index in range(len(titles))]
    for path, title in zip(paths, titles, strict=True):
        path.write_text(json.dumps({"id": 1, "vector": [1, 0], "title": title}))
    command = [BINARY, "ingest", table.name, *paths, "--url", proxy_url]
    subprocess.run(command, check=True, env={"XDG_STATE_HOME": str(tmp_path)})
    assert table.get([1], columns=["title"])["title"].to_pylist() == titles
