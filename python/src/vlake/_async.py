"""The asyncio client. Each of its methods runs that of the blocking client on the event loop."""

import asyncio
import functools
import os
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, TypeVar, cast

import pyarrow as pa

from vlake._connection import Connection, connect
from vlake._event_loop import Parameters, Result, run_on_event_loop
from vlake._rows import ScanBatches
from vlake._table import Table

_Output = TypeVar("_Output")
_END = object()


async def connect_async(
    location: str | os.PathLike[str] | Sequence[str],
    *,
    token: str | None = None,
    timeout: float = 60.0,
    retry_timeout: float = 30.0,
) -> "AsyncConnection":
    """As `connect`, for asyncio. The methods of the connection and its tables are coroutines."""
    return AsyncConnection(
        await run_on_event_loop(
            connect, location, token=token, timeout=timeout, retry_timeout=retry_timeout
        )
    )


def _wrap_method(
    method: Callable[Concatenate[Any, Parameters], Result],
) -> Callable[Concatenate[Any, Parameters], Coroutine[Any, Any, Result]]:
    return _wrap_and_convert(method, lambda result: result)


def _wrap_and_convert(
    method: Callable[Concatenate[Any, Parameters], Result], convert: Callable[[Any], _Output]
) -> Callable[Concatenate[Any, Parameters], Coroutine[Any, Any, _Output]]:
    @functools.wraps(method)
    async def run_method(
        self: Any, /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> _Output:
        return convert(await run_on_event_loop(method, self._blocking, *args, **kwargs))

    return run_method


def _wrap_generator(
    method: Callable[Concatenate[Any, Parameters], Iterator[Result]],
) -> Callable[Concatenate[Any, Parameters], AsyncIterator[Result]]:
    @functools.wraps(method)
    async def run_method(
        self: Any, /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> AsyncIterator[Result]:
        items = await run_on_event_loop(method, self._blocking, *args, **kwargs)
        while (item := await run_on_event_loop(lambda: next(items, _END))) is not _END:
            yield cast(Result, item)

    return run_method


class AsyncBatchReader(AsyncIterator[pa.RecordBatch]):
    """The result of `AsyncTable.scan`. `async for` yields its record batches.

    A read that fails or is cancelled consumes no batch. Tasks may share a reader.
    """

    def __init__(self, batches: ScanBatches) -> None:
        self.schema = batches.schema
        self._batches = batches
        self._unread_batches = deque[pa.RecordBatch]()
        self._lock = asyncio.Lock()

    async def __anext__(self) -> pa.RecordBatch:
        async with self._lock:
            if not self._unread_batches and not await self._fetch_batch():
                raise StopAsyncIteration
            return self._unread_batches.popleft()

    async def read_all(self) -> pa.Table:
        """Return the batches that have not been read."""
        async with self._lock:
            while await self._fetch_batch():
                pass
            batches, self._unread_batches = self._unread_batches, deque()
        return pa.Table.from_batches(batches, self.schema)

    async def _fetch_batch(self) -> bool:
        """Return false at the end of the scan."""
        batch = await run_on_event_loop(lambda: next(self._batches, None))
        if batch is not None:
            self._unread_batches.append(batch)
        return batch is not None


class AsyncTable:
    """A `Table` whose methods are coroutines. `follow` is an asynchronous iterator."""

    def __init__(self, table: Table) -> None:
        self.name = table.name
        self._blocking = table

    def __repr__(self) -> str:
        return f"vlake.AsyncTable({self.name!r})"

    abort_load = _wrap_method(Table.abort_load)
    activate = _wrap_method(Table.activate)
    add_files = _wrap_method(Table.add_files)
    append = _wrap_method(Table.append)
    backup = _wrap_method(Table.backup)
    calibrate = _wrap_method(Table.calibrate)
    count_rows = _wrap_method(Table.count_rows)
    delete = _wrap_method(Table.delete)
    detach_source = _wrap_method(Table.detach_source)
    flush = _wrap_method(Table.flush)
    follow = _wrap_generator(Table.follow)
    get = _wrap_method(Table.get)
    get_purge_status = _wrap_method(Table.get_purge_status)
    get_status = _wrap_method(Table.get_status)
    list_loads = _wrap_method(Table.list_loads)
    purge = _wrap_method(Table.purge)
    request_rebuild = _wrap_method(Table.request_rebuild)
    scan = _wrap_and_convert(Table.scan, AsyncBatchReader)
    search = _wrap_method(Table.search)
    set_attributes = _wrap_method(Table.set_attributes)
    set_retention = _wrap_method(Table.set_retention)
    sync = _wrap_method(Table.sync)
    update = _wrap_method(Table.update)
    upsert = _wrap_method(Table.upsert)
    wait_until_indexed = _wrap_method(Table.wait_until_indexed)


class AsyncConnection:
    """A `Connection` whose methods are coroutines, from `connect_async`. Tasks may share it."""

    def __init__(self, connection: Connection) -> None:
        self._blocking = connection

    async def __aenter__(self) -> "AsyncConnection":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    close = _wrap_method(Connection.close)
    create_table = _wrap_and_convert(Connection.create_table, AsyncTable)
    delete_alias = _wrap_method(Connection.delete_alias)
    drop_table = _wrap_method(Connection.drop_table)
    list_aliases = _wrap_method(Connection.list_aliases)
    list_tables = _wrap_method(Connection.list_tables)
    open_table = _wrap_and_convert(Connection.open_table, AsyncTable)
    release_node = _wrap_method(Connection.release_node)
    set_alias = _wrap_method(Connection.set_alias)
