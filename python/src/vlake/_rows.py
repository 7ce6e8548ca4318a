"""The pages of a scan."""

from collections import deque
from collections.abc import Iterator
from typing import Any, cast

import pyarrow as pa

from vlake._errors import InvalidArgumentError
from vlake._event_loop import is_on_event_loop
from vlake._result_fields import mark_fields
from vlake._transport import Transport

_MAX_PAGE_SIZE = 10_000


class ScanBatches(Iterator[pa.RecordBatch]):
    """Reads the first page now, which gives the schema, and each other one when it is needed.

    A generator would end at an exception, so a caller that continued would lose the other rows.
    """

    def __init__(
        self, transport: Transport, table_path: str, request: dict[str, Any], limit: int | None
    ) -> None:
        self._transport, self._path, self._request = transport, f"{table_path}/scan", request
        self._limit, self._row_count = limit, 0
        self._cursor: bytes | None = b"start"
        self._batches = deque[pa.RecordBatch]()
        page = self._read_page(self._cursor)
        snapshot = (page.schema.metadata or {})[b"snapshot"]
        field_names = ["id", "file", "row", *(["vector"] if request["include_vectors"] else [])]
        self.schema = mark_fields(page.schema, field_names).with_metadata({b"snapshot": snapshot})
        self._add_page(page)

    def __next__(self) -> pa.RecordBatch:
        while not self._batches:
            if self._cursor is None or self._row_count == self._limit:
                raise StopIteration
            self._add_page(self._read_page(self._cursor))
        return self._batches.popleft()

    def _read_page(self, cursor: bytes) -> pa.Table:
        limit = _MAX_PAGE_SIZE if self._limit is None else self._limit - self._row_count
        fields = {"cursor": cursor.decode(), "limit": min(limit, _MAX_PAGE_SIZE)}
        return self._transport.read_arrow(self._path, self._request | fields)

    def _add_page(self, page: pa.Table) -> None:
        # Only the files tell the parameters of some extension types, so pages may differ in them.
        for index, (field, column) in enumerate(zip(self.schema, page.columns, strict=True)):
            if column.type != field.type and column.null_count == len(column):
                page = page.set_column(index, field, pa.nulls(len(column), cast(Any, field.type)))
            elif _has_storage_type(column.type, field.type):
                page = page.set_column(index, field, column.cast(field.type))
        if page.num_rows and not page.schema.equals(self.schema):
            raise InvalidArgumentError(
                f"a page of the scan has the types {page.schema.types}, and the first one has "
                f"{self.schema.types}; store each column with one type in all files"
            )
        if page.num_rows:
            self._batches.extend(pa.table(page.columns, schema=self.schema).to_batches())
        self._row_count += page.num_rows
        self._cursor = (page.schema.metadata or {}).get(b"next_cursor")


def _has_storage_type(data_type: Any, storage_type: pa.DataType) -> bool:
    """Whether `data_type` is an extension whose values keep their meaning as `storage_type`."""
    return (
        isinstance(data_type, pa.BaseExtensionType)
        and data_type.extension_name not in ("arrow.json", "pandas.period")
        and data_type.storage_type == storage_type
    )


def scan_rows(
    transport: Transport, table_path: str, request: dict[str, Any], limit: int | None
) -> pa.RecordBatchReader:
    """Return a reader of the rows of the scan `request`, at most `limit` of them."""
    batches = ScanBatches(transport, table_path, request, limit)
    if is_on_event_loop():
        # Arrow's reader would block the loop, so `AsyncTable.scan` makes its own from these.
        return cast(pa.RecordBatchReader, batches)
    return pa.RecordBatchReader.from_batches(batches.schema, batches)
