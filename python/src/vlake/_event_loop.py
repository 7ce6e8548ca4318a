"""Runs the blocking client on an asyncio event loop, so that both clients have one implementation.

`run_on_event_loop` runs a function in a greenlet. Where the function would block, it calls one of
the functions below, which suspend the greenlet while its task awaits. Outside such a greenlet they
block as usual. See journal/async-client.md.
"""

import asyncio
import io
import socket
import ssl
import threading
import time
from collections.abc import Awaitable, Callable
from typing import Any, ParamSpec, TypeVar, cast

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class _ThreadState(threading.local):
    # While a call's greenlet runs: hands an awaitable to its task, and returns the result of that.
    suspend: Callable[[Awaitable[Any]], Any] | None = None


_STATE = _ThreadState()


async def run_on_event_loop(
    function: Callable[Parameters, Result], *args: Parameters.args, **kwargs: Parameters.kwargs
) -> Result:
    """Call `function`. A cancellation raises `CancelledError` where it waits."""
    # The blocking client does not load this extension module.
    import greenlet

    parent, call = greenlet.getcurrent(), greenlet.greenlet(lambda _: function(*args, **kwargs))
    call.gr_context = parent.gr_context
    resume, value = call.switch, None
    while True:
        _STATE.suspend = parent.switch
        try:
            output = resume(value)
        finally:
            _STATE.suspend = None
        if call.dead:
            return cast(Result, output)
        try:
            resume, value = call.switch, await output
        except BaseException as error:
            resume, value = call.throw, error


def is_on_event_loop() -> bool:
    """Whether the caller runs in `run_on_event_loop`, and so must not block."""
    return _STATE.suspend is not None


def wait_for(awaitable: Awaitable[Result]) -> Result:
    """Return the result of `awaitable`. Only for a caller that is on the event loop."""
    assert _STATE.suspend is not None
    return cast(Result, _STATE.suspend(awaitable))


def sleep(seconds: float) -> None:
    """As `time.sleep`."""
    if is_on_event_loop():
        wait_for(asyncio.sleep(seconds))
    else:
        time.sleep(seconds)


def run_blocking(function: Callable[..., Result], *args: Any) -> Result:
    """Call `function`, which computes or blocks for long. On the event loop, a thread does."""
    return wait_for(asyncio.to_thread(function, *args)) if is_on_event_loop() else function(*args)


def wait_until_ready(descriptor: int, timeout: float, *, is_write: bool = False) -> bool:
    """Wait on the event loop until `descriptor` is ready, and return false after `timeout`."""
    loop = asyncio.get_running_loop()
    is_ready: asyncio.Future[bool] = loop.create_future()

    def set_result(value: bool) -> None:
        if not is_ready.done():
            is_ready.set_result(value)

    (loop.add_writer if is_write else loop.add_reader)(descriptor, set_result, True)
    timer = loop.call_later(timeout, set_result, False)
    try:
        return wait_for(is_ready)
    finally:
        timer.cancel()
        (loop.remove_writer if is_write else loop.remove_reader)(descriptor)


class EventLoopSocket:
    """The methods of a connected socket that `http.client` calls, waiting on the event loop."""

    def __init__(self, connected_socket: socket.socket, timeout: float) -> None:
        connected_socket.setblocking(False)
        self.socket, self._timeout = connected_socket, timeout
        self.fileno, self.close = connected_socket.fileno, connected_socket.close

    def sendall(self, data: bytes) -> None:
        """As `socket.sendall`."""
        rest = memoryview(data).cast("B")
        while rest:
            rest = rest[self.transfer_bytes(self.socket.send, rest, is_write=True) :]

    def makefile(self, mode: str) -> io.BufferedReader:
        """As `socket.makefile` with `mode` "rb"."""
        return io.BufferedReader(_SocketReader(self))

    def transfer_bytes(
        self, transfer: Callable[[Any], int | None], buffer: Any, *, is_write: bool
    ) -> int:
        """Repeat `transfer` until it does not block, and return its number of bytes."""
        while True:
            waits_to_write = is_write
            try:
                if (size_bytes := transfer(buffer)) is not None:
                    return size_bytes
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                waits_to_write = isinstance(error, ssl.SSLWantWriteError)
            except BlockingIOError:
                pass
            if not wait_until_ready(self.fileno(), self._timeout, is_write=waits_to_write):
                raise TimeoutError("timed out")


class _SocketReader(io.RawIOBase):
    def __init__(self, owner: EventLoopSocket) -> None:
        # The file keeps the socket open if the connection closes before its response is read.
        self._owner, self._file = owner, owner.socket.makefile("rb", buffering=0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._owner.transfer_bytes(self._file.readinto, buffer, is_write=False)

    def close(self) -> None:
        self._file.close()
        super().close()
