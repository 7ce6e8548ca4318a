"""The pages of a scan, and the request of an update."""

import contextlib
import datetime
import decimal
import math
import uuid
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, cast

import numpy as np
import pyarrow as pa

from vlake._arrow import Rows, convert_rows
from vlake._errors import InvalidArgumentError
from vlake._event_loop import is_on_event_loop
from vlake._transport import Transport, encode_json
from vlake._values import convert_values, is_missing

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
        self.schema = page.schema.with_metadata({b"snapshot": snapshot})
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
        if page.num_rows and not page.schema.equals(self.schema):
            raise InvalidArgumentError(
                f"a page of the scan has the types {page.schema.types}, and the first one has "
                f"{self.schema.types}; store each column with one type in all files"
            )
        self._batches.extend(page.replace_schema_metadata(self.schema.metadata).to_batches())
        self._row_count += page.num_rows
        self._cursor = (page.schema.metadata or {}).get(b"next_cursor")


def scan_rows(
    transport: Transport, table_path: str, request: dict[str, Any], limit: int | None
) -> pa.RecordBatchReader:
    """Return a reader of the rows of the scan `request`, at most `limit` of them."""
    batches = ScanBatches(transport, table_path, request, limit)
    if is_on_event_loop():
        # Arrow's reader would block the loop, so `AsyncTable.scan` makes its own from these.
        return cast(pa.RecordBatchReader, batches)
    return pa.RecordBatchReader.from_batches(batches.schema, batches)


def encode_update(
    rows: Rows | None, filter: str | None, values: Mapping[str, Any] | None, vector_column: str
) -> bytes:
    """Return the body of an update. A dict in a list changes only the columns that it has."""
    request: dict[str, Any] = {"filter": filter, "values": values}
    types = _infer_types([values] if isinstance(values, Mapping) else [])
    if isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
        request["rows"], types = rows, _infer_types(rows)
    elif rows is not None:
        table = convert_rows(rows, vector_column)
        # The option needs PyArrow 20.
        options: Any = {"maps_as_pydicts": "strict"} if "map<" in str(table.schema.types) else {}
        request["rows"] = table.to_pylist(**options)
        types = {field.name: field.type for field in table.schema}
    descriptions = {}
    for name, data_type in types.items():
        with contextlib.suppress(TypeError):
            descriptions[name] = _describe_type(data_type)
    return encode_json(_convert_value(request | {"column_types": descriptions or None}))


def _infer_types(rows: Sequence[Mapping[str, Any]]) -> dict[str, Any]:
    """Return the type that `append` gives to each column whose JSON does not tell it."""
    types = {}
    for name in {name: None for row in rows for name, it in row.items() if not _is_json_scalar(it)}:
        # Values without a common type get that of a JSON append.
        with contextlib.suppress(pa.ArrowException, ValueError, TypeError, OverflowError):
            types[name] = convert_values([row.get(name) for row in rows], is_nan_null=True).type
    return types


def _is_json_scalar(value: Any) -> bool:
    if type(value) is float:
        return not math.isinf(value)
    return value is None or type(value) in (str, int, bool)


def _describe_type(data_type: Any) -> Any:
    """Return the entry of `column_types`, or raise `TypeError` if `data_type` has none."""
    types = pa.types
    if types.is_timestamp(data_type):
        return {"timestamp": data_type.unit, "zone": data_type.tz}
    if types.is_time(data_type):
        return {"time": data_type.unit}
    if types.is_duration(data_type):
        return {"duration": data_type.unit}
    if types.is_decimal(data_type) and data_type.scale >= 0:
        return {"decimal": [data_type.precision, data_type.scale]}
    if types.is_map(data_type):
        return {"map": [_describe_type(data_type.key_type), _describe_type(data_type.item_type)]}
    if isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        return {"list": _describe_type(data_type.value_type)}
    if types.is_struct(data_type) and data_type.num_fields:
        return {"struct": [[field.name, _describe_type(field.type)] for field in data_type]}
    if types.is_dictionary(data_type):
        return _describe_type(data_type.value_type)
    if types.is_floating(data_type):
        return f"float{data_type.bit_width}"
    if types.is_integer(data_type) or types.is_boolean(data_type):
        return str(data_type)
    for name in ["string", "binary", "date"]:
        if str(data_type).removeprefix("large_").removeprefix("fixed_size_").startswith(name):
            return "date32" if name == "date" else name
    raise TypeError(f"type {data_type} has no description")


def _convert_value(value: Any) -> Any:
    """Return the JSON form that a response has for `value`."""
    if type(value) in (str, int, bool):
        return value
    if is_missing(value, is_nan_null=True):
        return None
    match value:
        case Mapping():
            return {str(key): _convert_value(item) for key, item in value.items()}
        case list() | tuple() | set() | np.ndarray():
            return [_convert_value(item) for item in value]
        case pa.Scalar():
            return _convert_value(value.as_py())
        case np.datetime64():
            return str(value)
        case np.timedelta64():
            return _convert_value(convert_values([value])[0])
        case np.generic():
            return _convert_value(value.item())
        case float() if math.isinf(value):
            return "Infinity" if value > 0 else "-Infinity"
        case datetime.date() | datetime.time():
            return value.isoformat()
        case datetime.timedelta():
            magnitude = abs(value)
            nanoseconds = 1000 * (magnitude // datetime.timedelta(microseconds=1))
            seconds = decimal.Decimal(nanoseconds + getattr(magnitude, "nanoseconds", 0)).scaleb(-9)
            return f"{'-' if value.days < 0 else ''}PT{seconds:f}S"
        case decimal.Decimal():
            return f"{value:f}"
        case bytes():
            return value.hex()
        case uuid.UUID():
            return str(value)
    return value
