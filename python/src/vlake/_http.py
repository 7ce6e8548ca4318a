"""Keep-alive HTTP connections to one node.

This uses `http.client` directly: urllib3 on top of it doubles the CPU time of a request.
"""

import contextlib
import http.client
import ssl
from typing import Any
from urllib.parse import urlsplit

_CONNECT_TIMEOUT_SECONDS = 2.0


class ConnectionPool:
    """Safe to use from threads."""

    def __init__(self, url: str, timeout: float) -> None:
        self._url = urlsplit(url)
        self._path_prefix = self._url.path.rstrip("/")
        self._timeout = timeout
        self._tls_context = ssl.create_default_context() if self._url.scheme == "https" else None
        self._idle_connections: list[http.client.HTTPConnection] = []

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        while self._idle_connections:
            self._idle_connections.pop().close()

    def send_request(
        self, method: str, path: str, body: Any, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        """Return the status and the body of the response. The request may be sent twice."""
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            pass
        else:
            # The node may have closed the connection while it was idle.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                return self._exchange(connection, method, path, body, headers)
        return self._exchange(self._open_connection(), method, path, body, headers)

    def _open_connection(self) -> http.client.HTTPConnection:
        timeout = min(self._timeout, _CONNECT_TIMEOUT_SECONDS)
        if self._tls_context is None:
            connection = http.client.HTTPConnection(self._url.netloc, timeout=timeout)
        else:
            connection = http.client.HTTPSConnection(
                self._url.netloc, timeout=timeout, context=self._tls_context
            )
        connection.connect()
        connection.sock.settimeout(self._timeout)
        return connection

    def _exchange(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        path: str,
        body: Any,
        headers: dict[str, str],
    ) -> tuple[int, bytes]:
        try:
            # A node that refuses a request answers without reading all of its body.
            with contextlib.suppress(ConnectionError):
                connection.request(method, self._path_prefix + path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except BaseException:
            connection.close()
            raise
        if not response.will_close:
            self._idle_connections.append(connection)
        return response.status, content
