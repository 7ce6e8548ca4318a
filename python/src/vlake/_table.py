"""The calls on one table."""

import dataclasses
import functools
import logging
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Concatenate
from urllib.parse import quote

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from vlake._arguments import (
    Paths,
    convert_list,
    convert_paths,
    convert_queries,
    convert_scalar,
    encode_vector,
)
from vlake._arrow import Rows, adds_null_vectors, convert_rows
from vlake._errors import (
    InvalidArgumentError,
    NoResponseError,
    StaleMetadataError,
    TooLargeError,
    VlakeError,
)
from vlake._event_loop import Parameters, Result, run_blocking, sleep
from vlake._records import (
    BackupResult,
    CalibrationResult,
    LoadStatus,
    PurgeResult,
    PurgeStatus,
    TableStatus,
    WriteResult,
    parse_class_recall,
    parse_record,
    parse_status,
)
from vlake._results import convert_results
from vlake._rows import scan_rows
from vlake._sync import (
    DeltaLocation,
    IcebergLocation,
    SourceStatus,
    SyncResult,
    is_source_absent,
    sync_table,
)
from vlake._table_binding import (
    BoundTransport,
    TableHistory,
    TableIdentity,
    TableSnapshot,
    parse_cursor,
)
from vlake._transport import Transport, encode_json
from vlake._update import encode_update
from vlake._writes import TableWriter

_MAX_BATCH_VECTOR_COUNT = 1000
_MAX_BATCH_RESULT_COUNT = 100_000
_MAX_BATCH_RESULT_COUNT_WITH_COLUMNS = 4000
_MAX_GET_ID_COUNT = 10_000
_MAX_POLL_INTERVAL_SECONDS = 1.0

_FIELD_TYPES = {"distance": pa.float64(), "file": pa.string(), "row": pa.int64()}

_LOGGER = logging.getLogger("vlake")


def describe_attributes(names: Sequence[str], types: Mapping[str, str] | None) -> dict[str, Any]:
    """Return the fields of a request that set the attributes."""
    return {"attributes": convert_list("attributes", names), "attribute_types": dict(types or {})}


def _on_one_table(
    method: Callable[Concatenate["Table", Parameters], Result],
) -> Callable[Concatenate["Table", Parameters], Result]:
    """For a method that may write. It resolves an alias before its first request."""

    @functools.wraps(method)
    def run_method(
        table: "Table", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Result:
        try:
            table = table._bind_call(resolves_alias=True)
            result = method(table, *args, **kwargs)
        except (InvalidArgumentError, TooLargeError) as error:
            if not error.follows_unanswered_attempt:
                raise
            raise NoResponseError(
                f"an attempt without a response may still commit, although its repeat was "
                f"refused: {error}"
            ) from error
        if isinstance(result, WriteResult):
            snapshot = TableSnapshot(result.snapshot)
            snapshot.table_uuid = table._identity.uuid
            return dataclasses.replace(result, snapshot=snapshot)
        return result

    return run_method


def _on_table_of_snapshot(
    method: Callable[Concatenate["Table", Parameters], Result],
) -> Callable[Concatenate["Table", Parameters], Result]:
    """For a read. One with a `snapshot` or a `cursor` goes to the table that has returned it."""

    @functools.wraps(method)
    def run_method(
        table: "Table", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Result:
        if isinstance(table._transport, BoundTransport):
            return method(table, *args, **kwargs)
        snapshot, cursor = kwargs.get("snapshot"), kwargs.get("cursor")
        identity = table._history.find_table(table._transport, snapshot, cursor)
        return method(table._bind_call(identity), *args, **kwargs)

    return run_method


class Table:
    """A table, from `Connection.create_table` or `Connection.open_table`.

    A write is one atomic commit, unless its method says otherwise. Its retries carry one
    idempotency key, which is random unless `idempotency_key` is given. Give one to make a write
    safe to repeat from another process.
    """

    def __init__(self, transport: Transport, history: TableHistory, owner: object) -> None:
        self.name = history.name
        self._history = history
        self._transport = transport
        self._path = history.path
        # A local node stops when its connection is no longer referenced.
        self._owner = owner

    def __repr__(self) -> str:
        return f"vlake.Table({self.name!r})"

    @property
    def _identity(self) -> TableIdentity:
        """The table of a bound call, which its first response can change."""
        transport = self._transport
        return transport.table if isinstance(transport, BoundTransport) else self._history.latest

    def _bind_call(
        self, identity: TableIdentity | None = None, *, resolves_alias: bool = False
    ) -> "Table":
        """Return a table whose requests all reach one table."""
        if isinstance(self._transport, BoundTransport):
            return self
        transport = BoundTransport(self._transport, self._history, identity)
        if resolves_alias and transport.table.name != self.name:
            transport.resolve_table()
        return Table(transport, self._history, self._owner)

    def _get_field_types(self, names: Sequence[str], include_vectors: bool) -> dict[str, Any]:
        """Return the types of a result's leading columns: the id, `names` and the vector."""
        identity = self._identity
        types: dict[str, Any] = {"id": pa.string() if identity.id_type == "string" else pa.int64()}
        types |= {name: _FIELD_TYPES[name] for name in names}
        if include_vectors:
            types["vector"] = pa.list_(pa.float32(), identity.dimension)
        return types

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_owner": None}

    def append(
        self,
        rows: Rows,
        *,
        defer: bool = False,
        skip_null_vectors: bool = False,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Add `rows`. Ids are not checked for duplicates.

        `rows` is an Arrow table, a pandas or Polars frame, a list of dicts, or a dict of columns in
        which the vectors may be a NumPy matrix. Rows above the size of one request (256 MiB) are
        all validated, and then committed in parts. With `defer`, the call returns once the rows are
        saved, and they become visible with the next rebuild. End such a load with `flush`.
        """
        flags = {"defer": defer, "skip_null_vectors": skip_null_vectors}
        return self._write_rows("append", rows, flags, idempotency_key)

    def upsert(
        self, rows: Rows, *, skip_null_vectors: bool = False, idempotency_key: str | None = None
    ) -> WriteResult:
        """Add `rows` like `append`, and hide every older row with one of their ids."""
        return self._write_rows(
            "upsert", rows, {"skip_null_vectors": skip_null_vectors}, idempotency_key
        )

    @_on_one_table
    def add_files(
        self,
        paths: Paths = (),
        *,
        remove: Paths = (),
        defer: bool = False,
        skip_null_vectors: bool = False,
        allow_field_ids: bool = False,
        keep_updated_rows: bool = False,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Register Parquet files in place. `paths` are relative to the store, or lie in a source.

        A list of files is one commit. A directory is searched for `*.parquet`, and the files that
        the table lacks are registered in several commits, so the same call resumes. See `append`.

        The files of `remove` leave the table, and all changes are then one commit. Rows that are
        deleted in them stay deleted in `paths`. If they have updated rows, their removal or their
        replacement with other vectors needs `keep_updated_rows`, and those rows then stay.

        A file whose columns all have field ids may belong to an Iceberg table, and needs
        `allow_field_ids`. All its rows are then registered.
        """
        added, removed = convert_paths("paths", paths), convert_paths("remove", remove)
        writer = TableWriter(
            self._transport, self._path, defer=defer, skip_null_vectors=skip_null_vectors
        )
        response = writer.add_files(
            added,
            removed,
            idempotency_key,
            allow_field_ids=allow_field_ids,
            keep_updated_rows=keep_updated_rows,
        )
        return parse_record(WriteResult, response)

    @_on_one_table
    def flush(self) -> WriteResult:
        """Wait until the rows of all deferred writes are visible."""
        return parse_record(WriteResult, TableWriter(self._transport, self._path).flush())

    def list_loads(self) -> list[LoadStatus]:
        """Return the writes in parts that are running or have stopped, oldest first."""
        loads = self._transport.read(f"{self._path}/loads")["loads"]
        return [parse_record(LoadStatus, load) for load in loads]

    @_on_one_table
    def abort_load(self, key: str) -> None:
        """End the load `key`, so that none of its parts commits later. Its committed rows stay."""
        self._transport.write(f"{self._path}/loads/{quote(key, safe='')}", method="DELETE")

    @_on_one_table
    def backup(self, to: str | os.PathLike[str]) -> BackupResult:
        """Copy the table to another store, or what an earlier copy there lacks.

        `to` is a directory on the node's machine, or an `s3://` or `az://` URL.
        """
        to = os.fspath(to)
        request = {"to": to if ":/" in to else os.path.abspath(os.path.expanduser(to))}
        response = self._transport.run_job(
            f"{self._path}/backup", encode_json(request), "copied_object_count"
        )
        return parse_record(BackupResult, response)

    def activate(self, *, force: bool = False) -> int:
        """Make a backup or a copy writable, after a check that it is complete.

        With `force`, missing objects and live nodes of earlier releases do not prevent it. Return
        the newest snapshot.
        """
        path = f"{self._path}/activate?force={str(force).lower()}"
        return int(self._transport.run_job(path, b"", "snapshot")["snapshot"])

    @_on_one_table
    def sync(
        self,
        *,
        delta: DeltaLocation | None = None,
        iceberg: IcebergLocation | None = None,
        skip_null_vectors: bool = False,
        replace_source: bool = False,
    ) -> SyncResult:
        """Make the table equal to the newest version of a lake table, in one commit.

        `delta` is a directory. `iceberg` is a metadata file, the directory of a table without a
        catalog, or a PyIceberg table, which is refreshed. Locations are relative to the store, or
        lie in a source. From then on the table refuses other writes, until `detach_source`.

        Raises `SourceMismatchError` for another source than the one that the table follows, and
        `StaleMetadataError` for an earlier version. `replace_source` accepts both.
        """
        status = self.get_status()
        epoch = status.source.epoch if status.source else 0
        return self._sync_after(
            status.snapshot, delta, iceberg, skip_null_vectors, epoch if replace_source else None
        )

    def _sync_after(
        self,
        seen_snapshot: int,
        delta: DeltaLocation | None,
        iceberg: IcebergLocation | None,
        skip_null_vectors: bool,
        replaced_epoch: int | None = None,
    ) -> SyncResult:
        response = sync_table(
            self._transport,
            self._path,
            delta,
            iceberg,
            skip_null_vectors,
            seen_snapshot,
            replaced_epoch,
        )
        source = parse_record(SourceStatus, response["source"])
        return parse_record(SyncResult, response | {"source": source})

    @_on_one_table
    def follow(
        self,
        *,
        delta: DeltaLocation | None = None,
        iceberg: IcebergLocation | None = None,
        skip_null_vectors: bool = False,
        interval_seconds: float = 1.0,
    ) -> Iterator[SyncResult]:
        """Call `sync` for as long as the result is iterated, and yield each new version.

        Raises once the table has been detached or dropped, or the source is another lake table.
        Logs a `StaleMetadataError` as a warning, and continues. So it does if the source is absent
        after a successful sync.
        """
        status = self.get_status()
        source, snapshot = status.source, status.snapshot
        logged_warning, has_synced = None, False
        while True:
            try:
                result = self._sync_after(snapshot, delta, iceberg, skip_null_vectors)
            except Exception as error:
                is_absent = has_synced and is_source_absent(error)
                if not is_absent and not isinstance(error, StaleMetadataError):
                    raise
                if str(error) != logged_warning:
                    logged_warning = str(error)
                    _LOGGER.warning(logged_warning)
            else:
                snapshot, logged_warning, has_synced = result.snapshot, None, True
                if result.is_changed or result.source != source:
                    source = result.source
                    yield result
            sleep(interval_seconds)

    @_on_one_table
    def detach_source(self) -> TableStatus:
        """Stop following a lake table. The table keeps its rows, and accepts writes again."""
        return parse_status(self._transport.write(f"{self._path}/sync", method="DELETE"))

    def delete(
        self,
        ids: Iterable[int] | Iterable[str] | None = None,
        *,
        filter: str | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Hide every row with one of up to 1,000,000 `ids`, or the rows that match `filter`.

        With `filter`, the result has their `row_count`, and `dry_run` only counts them.
        """
        if (ids is None) == (filter is None):
            raise InvalidArgumentError("delete takes either ids or filter")
        request = {"filter": filter} if ids is None else {"ids": convert_list("ids", ids)}
        return self._change_rows("delete", encode_json(request), dry_run, idempotency_key)

    @_on_one_table
    def update(
        self,
        rows: Rows | None = None,
        *,
        filter: str | None = None,
        values: Mapping[str, Any] | None = None,
        dry_run: bool = False,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Change some columns of live rows, and keep their other columns.

        Each of up to 100,000 `rows` has an id and its new values, in any form that `append` takes.
        Otherwise the rows that match `filter` get `values`. `None` clears a value.
        """
        id_column, vector_column = self._identity.id_column, self._identity.vector_column
        body = run_blocking(encode_update, rows, filter, values, id_column, vector_column)
        return self._change_rows("update", body, dry_run, idempotency_key)

    @_on_one_table
    def _change_rows(self, call: str, body: bytes, dry_run: bool, key: str | None) -> WriteResult:
        path = f"{self._path}/{call}{'?dry_run=true' if dry_run else ''}"
        return parse_record(WriteResult, self._transport.write(path, body, idempotency_key=key))

    @_on_table_of_snapshot
    def search(
        self,
        vectors: npt.ArrayLike | None = None,
        k: int = 10,
        *,
        id: int | str | None = None,
        ids: Iterable[int] | Iterable[str] | None = None,
        filter: str | None = None,
        snapshot: int | None = None,
        exact: bool = False,
        rescore: bool = False,
        columns: Sequence[str] = (),
        search_path: str = "auto",
        recall_target: float | None = None,
        max_distance: float | None = None,
        group_by: str | None = None,
        group_size: int | None = None,
        include_vectors: bool = False,
        cursor: str | bytes | None = None,
    ) -> pa.Table:
        """Return the `k` nearest rows to one vector, or to each row of a matrix, nearest first.

        A column of vectors counts as a matrix. With `id` in place of `vectors`, search with that
        row's vector and leave the row out, and with `ids` do so for each. `filter` is a SQL
        condition on attributes and the id. The result has the columns `id`, `distance`, `file`,
        `row`, `vector` with `include_vectors`, and `columns`. For a matrix or `ids` it also has
        `query_index`. All of it is from one snapshot, which its schema metadata names.
        `exact` searches by brute force, and `rescore` replaces estimated distances by exact ones.
        `search_path="conservative"` keeps the search off the calibrated path, on which
        `recall_target` (0.8 to 0.99) selects the mean recall.

        `max_distance` leaves out farther rows. With the attribute `group_by`, `k` counts groups of
        up to `group_size` rows. `cursor="start"` begins a paged search: the schema metadata of
        each page but the last has the `next_cursor`.
        """
        if [vectors is None, id is None, ids is None].count(False) != 1:
            raise InvalidArgumentError("search takes either vectors or id or ids")
        # JSON would turn either into null, which is no limit.
        if isinstance(max_distance, float | np.floating) and not max_distance > -np.inf:
            raise InvalidArgumentError(f"max_distance {max_distance} is not a finite number")
        columns = convert_list("columns", columns)
        request: dict[str, Any] = {"k": k, "exact": exact, "rescore": rescore, "columns": columns}
        request |= {"snapshot": snapshot} | ({} if filter is None else {"filter": filter})
        request |= {"search_path": search_path, "recall_target": recall_target}
        options = {"max_distance": max_distance, "group_by": group_by, "group_size": group_size}
        options["cursor"] = parse_cursor(cursor) if isinstance(cursor, str | bytes) else cursor
        request |= {name: value for name, value in options.items() if value is not None}
        if include_vectors:
            request |= {"include_vectors": True, "vector_encoding": "base64"}
        matrix = None if vectors is None else convert_queries(vectors)
        row_counts = None
        if ids is None and (matrix is None or matrix.ndim == 1):
            id = convert_scalar(id)
            request |= {"id": id} if matrix is None else {"vector": encode_vector(matrix)}
            response = self._transport.read(f"{self._path}/search", request)
            if next_cursor := response.get("next_cursor"):
                response["next_cursor"] = self._history.format_cursor(self._identity, next_cursor)
            responses, rows = [response], response["results"]
        else:
            if cursor is not None:
                raise InvalidArgumentError("cursor needs a single vector or id")
            has_values = columns or include_vectors
            limit = _MAX_BATCH_RESULT_COUNT_WITH_COLUMNS if has_values else _MAX_BATCH_RESULT_COUNT
            result_count = max(k * (group_size or 1), 1)
            batch_size = min(max(limit // result_count, 1), _MAX_BATCH_VECTOR_COUNT)
            name = "vectors" if ids is None else "ids"
            queries = ids if matrix is None else map(encode_vector, matrix)
            request[name] = convert_list(name, [] if queries is None else queries)
            responses = self._read_batches("search-batch", request, name, batch_size)
            results = [rows for response in responses for rows in response["results"]]
            rows, row_counts = [row for rows in results for row in rows], list(map(len, results))
        field_types = self._get_field_types(["distance", "file", "row"], include_vectors)
        return convert_results(
            rows,
            field_types,
            id_column=self._identity.id_column,
            columns=columns,
            responses=responses,
            row_counts=row_counts,
        )

    @_on_one_table
    def calibrate(
        self, vectors: npt.ArrayLike, k: int = 10, *, filter: str | None = None
    ) -> CalibrationResult:
        """Measure a matrix of sample queries, so that searches like them take the calibrated path.

        Give a few thousand distinct queries of each kind, with their `k` and `filter`.
        """
        encoded = list(map(encode_vector, np.atleast_2d(convert_queries(vectors))))
        for start in range(0, max(len(encoded), 1), _MAX_BATCH_VECTOR_COUNT):
            batch = encoded[start : start + _MAX_BATCH_VECTOR_COUNT]
            request = {"vectors": batch, "k": k, "filter": filter}
            response = self._transport.read(f"{self._path}/calibrate", request)
        classes = [parse_class_recall(item) for item in response["classes"]]
        return CalibrationResult(response["snapshot"], classes, response["pending_query_count"])

    @_on_table_of_snapshot
    def get(
        self,
        ids: Iterable[int] | Iterable[str],
        *,
        columns: Sequence[str] = (),
        snapshot: int | None = None,
        include_vectors: bool = True,
    ) -> pa.Table:
        """Return the live rows with `ids`, in their order. An id without a row is left out.

        The result has the columns `id`, `file`, `row`, `vector` and `columns`. All of it is from
        one snapshot, which its schema metadata names.
        """
        columns = convert_list("columns", columns)
        request = {
            "ids": list(dict.fromkeys(convert_list("ids", ids))),
            "columns": columns,
            "snapshot": snapshot,
            "include_vectors": include_vectors,
            "vector_encoding": "base64",
        }
        responses = self._read_batches("get", request, "ids", _MAX_GET_ID_COUNT)
        field_types = self._get_field_types(["file", "row"], include_vectors)
        return convert_results(
            [row for response in responses for row in response["rows"]],
            field_types,
            id_column=self._identity.id_column,
            columns=columns,
            responses=responses,
        )

    @_on_table_of_snapshot
    def count_rows(self, filter: str | None = None, *, snapshot: int | None = None) -> int:
        """Return the exact number of live rows that match `filter`, or of all live rows."""
        request = {"filter": filter, "snapshot": snapshot}
        return int(self._transport.read(f"{self._path}/count", request)["row_count"])

    @_on_table_of_snapshot
    def scan(
        self,
        filter: str | None = None,
        *,
        columns: Sequence[str] = (),
        snapshot: int | None = None,
        include_vectors: bool = True,
        limit: int | None = None,
    ) -> pa.RecordBatchReader:
        """Return a reader of the live rows that match `filter`, at most `limit` of them.

        It has the columns of `get`, and fetches its batches from one snapshot as they are read.
        `columns=["*"]` stands for all columns. DuckDB and Polars take the reader as it is.
        """
        request = {"filter": filter, "columns": convert_list("columns", columns)}
        options = {"snapshot": snapshot, "include_vectors": include_vectors}
        return scan_rows(self._transport, self._path, request | options, limit)

    def _read_batches(
        self, call: str, request: dict[str, Any], list_name: str, batch_size: int
    ) -> list[Any]:
        """Send the list `request[list_name]` in one or more batches, which read one snapshot."""
        items, responses, start = request[list_name], list[Any](), 0
        while start < len(items) or not responses:
            batch = items[start : start + batch_size]
            try:
                response = self._transport.read(
                    f"{self._path}/{call}", request | {list_name: batch}
                )
            except TooLargeError:
                # The rows exceed the node's memory.
                batch_size = len(batch) // 2
                if batch_size == 0:
                    raise
                continue
            responses.append(response)
            start += len(batch)
            request = request | {"snapshot": response["snapshot"]}
        return responses

    def get_status(self) -> TableStatus:
        """Return the settings and the state of the newest snapshot."""
        status = self._transport.read(self._path)
        if not isinstance(self._transport, BoundTransport):
            self._history.record_snapshot(self._history.record_status(status), status)
        return parse_status(status)

    @_on_one_table
    def set_retention(self, retention_seconds: int) -> TableStatus:
        """Change how long a snapshot stays readable after the commit that superseded it."""
        body = encode_json({"retention_seconds": retention_seconds})
        return parse_status(self._transport.write(self._path, body, method="PATCH"))

    @_on_one_table
    def purge(
        self,
        *,
        wait: bool = False,
        timeout: float | None = None,
        keep_extension_parameters: bool = False,
    ) -> PurgeResult:
        """Erase the deleted rows from the data files that vlake wrote, the index and the caches.

        With `wait`, return when the old objects are gone, which takes a rebuild and the table's
        retention, and raise like `wait_until_indexed`. `keep_extension_parameters` states that the
        parameters of unknown Arrow extension types hold no value of a deleted row.
        """
        option = "&keep_extension_parameters=true" if keep_extension_parameters else ""
        parts = [self._transport.write(f"{self._path}/purge?cursor=start{option}")]
        while cursor := parts[-1]["next_cursor"]:
            parts.append(self._transport.write(f"{self._path}/purge?cursor={cursor}{option}"))
        snapshot = parts[-1]["snapshot"]
        if wait:

            def is_purged(_: TableStatus) -> bool:
                return (self.get_purge_status().completed_snapshot or 0) >= int(snapshot)

            try:
                self._poll_status(is_purged, snapshot, timeout, "purged")
            except TimeoutError as error:
                if not (nodes := self.get_purge_status().waiting_nodes):
                    raise
                raise TimeoutError(
                    f"the purge of table {self.name!r} waits for the caches of {', '.join(nodes)} "
                    f"after {timeout} s; for a node that is gone for good, call release_node"
                ) from error
        files = (file for part in parts for file in part["registered_files"])
        return PurgeResult(
            snapshot,
            sum(part["rewritten_file_count"] for part in parts),
            sum(part["erased_row_count"] for part in parts),
            {file["path"]: file["deleted_row_count"] for file in files},
        )

    def get_purge_status(self) -> PurgeStatus:
        """Return what the latest purge waits for."""
        status = self._transport.read(f"{self._path}/purge")
        return PurgeStatus(
            status["snapshot"],
            status["phase"],
            status["waiting_nodes"],
            status["completed_snapshot"],
        )

    @_on_one_table
    def set_attributes(
        self, attributes: Sequence[str], attribute_types: Mapping[str, str] | None = None
    ) -> TableStatus:
        """Replace the attributes. A filter on a new one is slow until `wait_until_indexed`."""
        body = encode_json(describe_attributes(attributes, attribute_types))
        return parse_status(self._transport.write(self._path, body, method="PATCH"))

    @_on_one_table
    def request_rebuild(self, *, wait: bool = False, timeout: float | None = None) -> None:
        """Request an index generation with new centroids. The indexer also does so by itself.

        With `wait`, return when it is published, and raise like `wait_until_indexed`.
        """
        snapshot = self._transport.write(f"{self._path}/rebuild")["snapshot"]
        if wait:
            self._poll_status(
                lambda status: status.rebuild is None or status.row_count == 0, snapshot, timeout
            )

    @_on_one_table
    def wait_until_indexed(self, timeout: float | None = None) -> TableStatus:
        """Wait until the index covers the files that the table has now, and all attributes.

        Searches find every committed row without it. Raise `TimeoutError` after `timeout` seconds,
        and `VlakeError` if a rebuild fails meanwhile.
        """
        status = self.get_status()
        file_count = status.file_count if status.row_count > 0 else 0
        if file_count > 0 and status.generation is None and status.rebuild is None:
            # A small table gets no index unless one is requested.
            self.request_rebuild()
        return self._poll_status(
            lambda status: (
                status.file_count - status.uncovered_file_count
                >= min(file_count, status.file_count)
                and not status.pending_attributes
            ),
            status.snapshot,
            timeout,
        )

    def _poll_status(
        self,
        is_done: Callable[[TableStatus], bool],
        start_snapshot: int,
        timeout: float | None,
        goal: str = "indexed",
    ) -> TableStatus:
        """Ignore a failure of a rebuild that was recorded up to `start_snapshot`."""
        start_time = time.monotonic()
        while not is_done(status := self.get_status()):
            if status.rebuild_error and status.rebuild_error.snapshot > start_snapshot:
                raise VlakeError(
                    f"the rebuild of table {self.name!r} failed: {status.rebuild_error.message}"
                )
            elapsed_seconds = time.monotonic() - start_time
            if timeout is not None and elapsed_seconds > timeout:
                raise TimeoutError(
                    f"table {self.name!r} is not {goal} after {timeout} s, and has "
                    f"{status.uncovered_file_count} uncovered files"
                )
            sleep(min(0.01 + elapsed_seconds / 10, _MAX_POLL_INTERVAL_SECONDS))
        return status

    @_on_one_table
    def _write_rows(
        self, call: str, rows: Rows, flags: dict[str, bool], key: str | None
    ) -> WriteResult:
        writer = TableWriter(self._transport, self._path, **flags)
        # The name may belong to a later table, whose vector has another column.
        if isinstance(self._transport, BoundTransport) and adds_null_vectors(
            rows, self._identity.vector_column
        ):
            self._transport.resolve_table()
        id_column, vector_column = self._identity.id_column, self._identity.vector_column
        table = run_blocking(convert_rows, rows, id_column, vector_column)
        return parse_record(WriteResult, writer.write_rows(call, table, id_column, key))
