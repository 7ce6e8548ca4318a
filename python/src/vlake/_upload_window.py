"""Adapts the number of concurrent uploads to the refusals of the server."""

import math
import threading
from collections.abc import Callable
from http import HTTPStatus

from vlake._event_loop import is_on_event_loop, sleep

_POLL_INTERVAL_SECONDS = 0.01


class UploadWindow:
    """Has no limit until an upload gets 429.

    Each refusal then takes one from the uploads in flight, and as many successes as the limit add
    one. The other threads wait here, and do not send their bodies in vain.
    """

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._limit = math.inf
        self._in_flight_count = 0
        self._success_count = 0

    def run_attempt(self, send_request: Callable[[], tuple[int, bytes]]) -> tuple[int, bytes]:
        """Wait until the window has room, and return the status and body of `send_request`."""
        # The uploads in flight may need the event loop, so a task must not wait for the condition.
        while not self._start_attempt(0 if is_on_event_loop() else None):
            sleep(_POLL_INTERVAL_SECONDS)
        status = None
        try:
            status, content = send_request()
            return status, content
        finally:
            with self._condition:
                self._in_flight_count -= 1
                if status == HTTPStatus.TOO_MANY_REQUESTS:
                    self._limit = max(1, min(self._limit - 1, self._in_flight_count))
                    self._success_count = 0
                elif status == HTTPStatus.OK:
                    self._success_count += 1
                    if self._success_count >= self._limit:
                        self._limit, self._success_count = self._limit + 1, 0
                self._condition.notify_all()

    def _start_attempt(self, timeout: float | None) -> bool:
        with self._condition:
            is_open = self._condition.wait_for(lambda: self._in_flight_count < self._limit, timeout)
            self._in_flight_count += is_open
            return is_open
