"""HTTP calls with retries and failover between nodes."""

import contextlib
import functools
import http.client
import itertools
import json
import math
import os
import random
import socket
import ssl
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import orjson
import pyarrow as pa

from vlake._errors import (
    InvalidArgumentError,
    NoResponseError,
    TooLargeError,
    UnavailableError,
    VlakeError,
    create_error,
)
from vlake._event_loop import sleep
from vlake._http import ConnectionPool, StalledAttempts
from vlake._upload_window import UploadWindow

MAX_BODY_SIZE_BYTES = 256 << 20

_ARROW_STREAM_TYPE = "application/vnd.apache.arrow.stream"
_ARROW_STREAM_END = b"\xff\xff\xff\xff\0\0\0\0"
_RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})
# After these, no byte of the request was sent.
_CONNECT_ERRORS = (ConnectionRefusedError, socket.gaierror)
# A substring search after this mapping is several times as fast as a regular expression.
_NUMERALS_TO_ZEROS = bytes.maketrans(b"-123456789", b"0" * 10)
_LONG_INTEGER = b"0" * 20
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0
# A node that failed is tried after all others for this long.
_AVOIDANCE_SECONDS = 10.0
# How long a repeat that has found nothing to do waits for the attempts that have timed out.
_MAX_STALLED_WAIT_SECONDS = 10.0


def check_body_size(size_bytes: int) -> None:
    """Raise `TooLargeError` if no node takes a request of this size."""
    if size_bytes > MAX_BODY_SIZE_BYTES:
        raise TooLargeError(
            f"the request has {size_bytes} bytes, and the limit is {MAX_BODY_SIZE_BYTES}: "
            "split it into several calls"
        )


def select_key(key: str | None) -> str:
    """Return the caller's idempotency key, or a random one."""
    if key is None:
        return uuid.uuid4().hex
    if not (isinstance(key, str) and key.isascii() and key.isprintable()):
        raise InvalidArgumentError(f"idempotency_key {key!r} is not printable ASCII text")
    return key


def encode_json(request: object) -> bytes:
    """Serialize a request, which may hold NumPy scalars."""
    try:
        return orjson.dumps(request, option=orjson.OPT_SERIALIZE_NUMPY)
    except TypeError as error:
        raise InvalidArgumentError(f"the request cannot be sent as JSON: {error}") from error


@dataclass
class _Node:
    url: str
    pool: ConnectionPool
    avoided_until: float = 0.0


class Transport:
    """Spreads calls over `urls` in turn. Safe to use from threads and after a fork."""

    def __init__(
        self, urls: Sequence[str], token: str | None, timeout: float, retry_timeout: float
    ) -> None:
        self._urls = urls
        self._timeout = timeout
        self.retry_timeout = retry_timeout
        self._token = token
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self._call_numbers = itertools.count(random.SystemRandom().randrange(len(urls)))
        self._is_closed = False
        # A local node stops once nothing refers to it, and a scan's reader has only the transport.
        self.local_node: object = None
        self._open_nodes()

    def __reduce__(self) -> tuple[Any, ...]:
        return Transport, (self._urls, self._token, self._timeout, self.retry_timeout)

    def _open_nodes(self) -> None:
        self._nodes = [_Node(url, ConnectionPool(url, self._timeout)) for url in self._urls]
        self._upload_window = UploadWindow()
        self._process_id = os.getpid()

    def close(self) -> None:
        """Close the idle connections, and make further calls fail."""
        self._is_closed = True
        for node in self._nodes:
            node.pool.close()

    def read(self, path: str, request: object = None) -> Any:
        """Send a call that changes nothing: a POST of `request`, or a GET without one."""
        if request is None:
            return self._call("GET", path, None, {})
        return self._call("POST", path, encode_json(request), {"Content-Type": "application/json"})

    def read_arrow(self, path: str, request: object) -> pa.Table:
        """As `read`, for a call that answers with an Arrow stream."""
        headers = {"Content-Type": "application/json", "Accept": _ARROW_STREAM_TYPE}
        table: pa.Table = self._call("POST", path, encode_json(request), headers)
        return table

    def write(
        self,
        path: str,
        body: bytes | memoryview | None = None,
        *,
        idempotency_key: str | None = None,
        method: str = "POST",
        content_type: str = "application/json",
        seen_snapshot: int | None = None,
        headers: Mapping[str, str] | None = None,
        stalled_attempts: StalledAttempts | None = None,
    ) -> Any:
        """Send a write. All attempts carry one idempotency key, so it is applied at most once."""
        check_body_size(0 if body is None else len(body))
        key = select_key(idempotency_key)
        headers = {"Content-Type": content_type, "Idempotency-Key": key, **(headers or {})}
        if seen_snapshot is not None:
            headers["Vlake-Seen-Snapshot"] = str(seen_snapshot)
        return self._call(method, path, body, headers, stalled_attempts)

    def run_job(self, path: str, body: bytes, work_field: str) -> Any:
        """Send a call that goes on in the node after a timeout, and for which a repeat waits.

        Return the response of the attempt that did the work: the one whose `work_field` is true.
        """
        with contextlib.closing(StalledAttempts()) as stalled_attempts:
            response = self._repeat_job(path, body, stalled_attempts)
            if response[work_field]:
                return response
            timeout = min(self._timeout, _MAX_STALLED_WAIT_SECONDS)
            for content in stalled_attempts.read_bodies(timeout):
                with contextlib.suppress(ValueError):
                    if (earlier_response := _parse_json(content))[work_field]:
                        return earlier_response
            return response

    def _repeat_job(self, path: str, body: bytes, stalled_attempts: StalledAttempts) -> Any:
        key = uuid.uuid4().hex
        while True:
            try:
                return self.write(
                    path, body, idempotency_key=key, stalled_attempts=stalled_attempts
                )
            except UnavailableError as error:
                if not isinstance(error.__cause__, TimeoutError):
                    raise
            # This fails if the timeouts were those of nodes that are gone.
            self.read("/v1/cluster")

    def _call(
        self,
        method: str,
        path: str,
        body: Any,
        headers: dict[str, str],
        stalled_attempts: StalledAttempts | None = None,
    ) -> Any:
        if self._is_closed:
            raise VlakeError("the connection is closed")
        if self._process_id != os.getpid():
            # On a socket that the parent process uses too, each could read the other's response.
            self._open_nodes()
        headers |= self._headers
        deadline = math.inf
        backoff_seconds = _MIN_BACKOFF_SECONDS
        error_type = UnavailableError
        has_failed_attempt = has_unanswered_attempt = False
        is_upload = path.partition("?")[0].endswith(("/append", "/upsert"))

        def send_request(node: _Node, queued_at: float) -> tuple[int, bytes]:
            nonlocal deadline
            deadline += time.monotonic() - queued_at
            return node.pool.send_request(method, path, body, headers, stalled_attempts, queued_at)

        while True:
            for node in self._order_nodes():
                send = functools.partial(send_request, node, time.monotonic())
                try:
                    status, content = self._upload_window.run_attempt(send) if is_upload else send()
                except (ssl.SSLCertVerificationError, http.client.InvalidURL) as error:
                    raise VlakeError(f"{node.url}: {error}") from error
                except (OSError, http.client.HTTPException) as error:
                    failure: Exception = error
                else:
                    if status < 300:
                        # `http.client` takes the end of a connection for that of the response.
                        with contextlib.suppress(ValueError):
                            if headers.get("Accept") == _ARROW_STREAM_TYPE:
                                return _parse_arrow(content)
                            return _parse_json(content)
                        failure = VlakeError(f"the response is cut, or not JSON: {content[:200]!r}")
                    else:
                        failure = _parse_error(status, content)
                        if status not in _RETRYABLE_STATUSES:
                            if "Idempotency-Key" in headers:
                                failure.follows_failed_attempt = has_failed_attempt
                                failure.follows_unanswered_attempt = has_unanswered_attempt
                            raise failure
                # Only a node's own error response shows that the attempt has ended.
                code = getattr(failure, "code", None)
                if code not in ("unavailable", "overloaded"):
                    error_type = NoResponseError
                    has_unanswered_attempt |= not isinstance(failure, _CONNECT_ERRORS)
                has_failed_attempt |= has_unanswered_attempt or code == "unavailable"
                node.avoided_until = time.monotonic() + _AVOIDANCE_SECONDS
            # `retry_timeout` begins when all nodes have failed once.
            deadline = min(deadline, time.monotonic() + self.retry_timeout)
            if time.monotonic() + backoff_seconds > deadline:
                raise error_type(
                    f"no node answered within {self.retry_timeout} s: {node.url}: {failure}"
                ) from failure
            sleep(backoff_seconds * random.SystemRandom().uniform(0.5, 1.0))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def _order_nodes(self) -> list[_Node]:
        start = next(self._call_numbers) % len(self._nodes)
        now = time.monotonic()
        nodes = self._nodes[start:] + self._nodes[:start]
        return sorted(nodes, key=lambda node: max(node.avoided_until, now))


def _parse_json(content: bytes) -> Any:
    """orjson is faster, but rounds an integer beyond 64 bits, which only a column can hold."""
    has_long_integer = b'"columns":' in content and _LONG_INTEGER in content.translate(
        _NUMERALS_TO_ZEROS
    )
    return json.loads(content) if has_long_integer else orjson.loads(content)


def _parse_arrow(content: bytes) -> pa.Table:
    if not content.endswith(_ARROW_STREAM_END):
        raise ValueError("the Arrow stream has no end marker")
    return pa.ipc.open_stream(content).read_all()


def _parse_error(status: int, body: bytes) -> VlakeError:
    try:
        error = orjson.loads(body)["error"]
        return create_error(error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return VlakeError(f"HTTP status {status}: {body[:200].decode(errors='replace')}")
