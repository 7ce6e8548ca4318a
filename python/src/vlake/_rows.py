"""The pages of a scan, and the request of an update."""

import datetime
import decimal
import math
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from vlake._arrow import Rows, convert_rows
from vlake._errors import InvalidArgumentError
from vlake._transport import Transport, encode_json
from vlake._values import is_missing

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


def encode_update(
    rows: Rows | None, filter: str | None, values: Mapping[str, Any] | None, vector_column: str
) -> bytes:
    """Return the body of an update. A dict in a list changes only the columns that it has."""
    request: dict[str, Any] = {"filter": filter, "values": values}
    if isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
        request["rows"] = rows
    elif rows is not None:
        table = convert_rows(rows, vector_column)
        # The option needs PyArrow 20.
        options: Any = {"maps_as_pydicts": "strict"} if "map<" in str(table.schema.types) else {}
        request["rows"] = table.to_pylist(**options)
    return encode_json(_convert_value(request))


def _convert_value(value: Any) -> Any:
    """Return the JSON form that a response has for `value`."""
    if type(value) in (str, int, bool):
        return value
    if is_missing(value, is_nan_null=True):
        return None
    match value:
        case Mapping():
            return {str(key): _convert_value(item) for key, item in value.items()}
        case list() | tuple() | np.ndarray():
            return [_convert_value(item) for item in value]
        case pa.Scalar():
            return _convert_value(value.as_py())
        case np.datetime64():
            return str(value)
        case np.generic() if not isinstance(value, np.timedelta64):
            return _convert_value(value.item())
        case float() if math.isinf(value):
            return "Infinity" if value > 0 else "-Infinity"
        case datetime.date() | datetime.time():
            return value.isoformat()
        case datetime.timedelta():
            microseconds = abs(value) // datetime.timedelta(microseconds=1)
            return f"{'-' if value.days < 0 else ''}PT{decimal.Decimal(microseconds).scaleb(-6):f}S"
        case decimal.Decimal():
            return f"{value:f}"
        case bytes():
            return value.hex()
        case uuid.UUID():
            return str(value)
    return value
