"""Keep-alive HTTP connections to one node.

This uses `http.client` directly: urllib3 on top of it doubles the CPU time of a request.
"""

import asyncio
import contextlib
import http.client
import math
import selectors
import ssl
import time
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

from vlake._event_loop import (
    EventLoopSocket,
    is_on_event_loop,
    run_blocking,
    wait_for,
    wait_until_ready,
)

_CONNECT_TIMEOUT_SECONDS = 2.0
# Further tasks wait, so that thousands of them do not exhaust the file descriptors.
_MAX_TASK_CONNECTION_COUNT = 64


class StalledAttempts:
    """The connections of a call's attempts that have timed out, and may still get a response."""

    def __init__(self) -> None:
        self._connections: list[http.client.HTTPConnection] = []

    def wait_for_response(self, connection: http.client.HTTPConnection, timeout: float) -> None:
        """Take `connection` and raise `TimeoutError` if it gets no data within `timeout`."""
        if not _wait_until_readable(connection, timeout):
            self._connections.append(connection)
            raise TimeoutError("timed out")

    def __contains__(self, connection: http.client.HTTPConnection) -> bool:
        return connection in self._connections

    def read_bodies(self, timeout: float) -> Iterator[bytes]:
        """Yield the bodies of the successful responses that arrive within `timeout`."""
        deadline = time.monotonic() + timeout
        for connection in self._connections:
            with contextlib.suppress(OSError, http.client.HTTPException):
                if _wait_until_readable(connection, deadline - time.monotonic()):
                    with connection.getresponse() as response:
                        if response.status < 300:
                            yield response.read()

    def close(self) -> None:
        """Close all connections."""
        while self._connections:
            self._connections.pop().close()


def _wait_until_readable(connection: http.client.HTTPConnection, timeout: float) -> bool:
    """Unlike a read that times out, this leaves `connection` usable."""
    if is_on_event_loop():
        return wait_until_ready(connection.sock.fileno(), timeout)
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(timeout))


class ConnectionPool:
    """Safe to use from threads, or from the tasks of one event loop at a time."""

    def __init__(self, url: str, timeout: float) -> None:
        self._url = urlsplit(url)
        self._path_prefix = self._url.path.rstrip("/")
        self._timeout = timeout
        self._tls_context = ssl.create_default_context() if self._url.scheme == "https" else None
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._answered_at = self._stalled_at = -math.inf
        self._task_permits: tuple[asyncio.AbstractEventLoop, asyncio.Semaphore] | None = None

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        while self._idle_connections:
            self._idle_connections.pop().close()

    def send_request(
        self,
        method: str,
        path: str,
        body: Any,
        headers: dict[str, str],
        stalled_attempts: StalledAttempts | None,
        queued_at: float,
    ) -> tuple[int, bytes]:
        """Return the status and the body of the response. The request may be sent twice.

        `queued_at` is the monotonic time at which the caller selected this node.
        """
        request = (method, path, body, headers, stalled_attempts)
        if not is_on_event_loop():
            return self._send_unless_stalled(queued_at, *request)
        loop = asyncio.get_running_loop()
        if self._task_permits is None or self._task_permits[0] is not loop:
            self._task_permits = loop, asyncio.Semaphore(_MAX_TASK_CONNECTION_COUNT)
        permits = self._task_permits[1]
        wait_for(permits.acquire())
        try:
            return self._send_unless_stalled(queued_at, *request)
        finally:
            permits.release()

    def _send_unless_stalled(self, queued_at: float, *request: Any) -> tuple[int, bytes]:
        """Once the node has been silent during an attempt, the calls that wait for it fail."""
        if self._stalled_at > queued_at:
            raise TimeoutError("timed out while the call waited for its turn")
        started_at = time.monotonic()
        try:
            response = self._send_on_any_connection(*request)
        except TimeoutError:
            # A node may answer requests shortly after one that it never answers, and then stop.
            if self._answered_at < (started_at + time.monotonic()) / 2:
                self._stalled_at = time.monotonic()
            raise
        self._answered_at = time.monotonic()
        return response

    def _send_on_any_connection(self, *request: Any) -> tuple[int, bytes]:
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            pass
        else:
            # The node may have closed the connection while it was idle.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                return self._exchange(connection, *request)
        return self._exchange(self._open_connection(), *request)

    def _open_connection(self) -> http.client.HTTPConnection:
        timeout = min(self._timeout, _CONNECT_TIMEOUT_SECONDS)
        if self._tls_context is None:
            connection = http.client.HTTPConnection(self._url.netloc, timeout=timeout)
        else:
            connection = http.client.HTTPSConnection(
                self._url.netloc, timeout=timeout, context=self._tls_context
            )
        run_blocking(connection.connect)
        if is_on_event_loop():
            connection.sock = EventLoopSocket(connection.sock, self._timeout)
        else:
            connection.sock.settimeout(self._timeout)
        return connection

    def _exchange(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        path: str,
        body: Any,
        headers: dict[str, str],
        stalled_attempts: StalledAttempts | None,
    ) -> tuple[int, bytes]:
        try:
            # A node that refuses a request answers without reading all of its body.
            with contextlib.suppress(ConnectionError):
                connection.request(method, self._path_prefix + path, body, headers)
            if stalled_attempts is not None:
                stalled_attempts.wait_for_response(connection, self._timeout)
            response = connection.getresponse()
            content = response.read()
        except BaseException:
            if stalled_attempts is None or connection not in stalled_attempts:
                connection.close()
            raise
        if not response.will_close:
            self._idle_connections.append(connection)
        return response.status, content
