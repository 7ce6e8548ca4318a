"""The pages of a scan."""

from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from vlake._errors import InvalidArgumentError
from vlake._transport import Transport

_MAX_PAGE_SIZE = 10_000


def scan_rows(
    transport: Transport, table_path: str, request: dict[str, Any], limit: int | None
) -> pa.RecordBatchReader:
    """Read the first page now, which gives the schema, and each other one when it is needed."""

    def read_page(cursor: str, row_count: int) -> pa.Table:
        page_size = _MAX_PAGE_SIZE if limit is None else min(limit - row_count, _MAX_PAGE_SIZE)
        return transport.read_arrow(
            f"{table_path}/scan", request | {"cursor": cursor, "limit": page_size}
        )

    def iterate_batches(page: pa.Table) -> Iterator[pa.RecordBatch]:
        row_count = 0
        while True:
            cursor = (page.schema.metadata or {}).get(b"next_cursor")
            if page.num_rows and not page.schema.equals(schema):
                raise InvalidArgumentError(
                    f"a page of the scan has the types {page.schema.types}, and the first one has "
                    f"{schema.types}; store each column with one type in all files"
                )
            yield from page.replace_schema_metadata(schema.metadata).to_batches()
            row_count += page.num_rows
            if cursor is None or row_count == limit:
                return
            page = read_page(cursor.decode(), row_count)

    first_page = read_page("start", 0)
    snapshot = (first_page.schema.metadata or {})[b"snapshot"]
    schema = first_page.schema.with_metadata({b"snapshot": snapshot})
    return pa.RecordBatchReader.from_batches(schema, iterate_batches(first_page))
