"""Conversion of the caller's rows to Arrow."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import pyarrow as pa

from vlake._errors import InvalidArgumentError
from vlake._transport import check_body_size

ARROW_STREAM_TYPE = "application/vnd.apache.arrow.stream"


class ArrowStream(Protocol):
    """An Arrow table, batch or reader, or a pandas, Polars or DuckDB frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows = ArrowStream | Mapping[str, Any] | Sequence[Mapping[str, Any]]


def convert_rows(rows: Rows, vector_column: str) -> pa.Table:
    """Return `rows` as an Arrow table."""
    try:
        return _convert_rows(rows, vector_column)
    except (pa.ArrowException, OverflowError) as error:
        raise InvalidArgumentError(f"rows cannot be converted to Arrow: {error}") from error


def split_table(table: pa.Table, size_bytes: int) -> Iterator[pa.Table]:
    """Yield consecutive slices of at most `size_bytes`, or of one row."""
    for index in (table.schema.pandas_metadata or {}).get("index_columns", []):
        # A range index exists only as metadata, which does not hold for a slice.
        if isinstance(index, dict) and index["name"] not in [None, *table.column_names]:
            values = np.arange(index["start"], index["stop"], index["step"])
            if len(values) == table.num_rows:
                table = table.append_column(index["name"], pa.array(values))
    remaining = [table.cast(pa.schema(map(_inline_values, table.schema)))]
    while remaining:
        part = remaining.pop()
        if part.num_rows <= 1 or part.nbytes <= size_bytes:
            yield part
        else:
            remaining += [part.slice(part.num_rows // 2), part.slice(0, part.num_rows // 2)]


def _inline_values(field: "pa.Field[Any]") -> "pa.Field[Any]":
    """A slice of views or of a dictionary would carry the values of all rows."""
    data_type: Any = field.type
    if pa.types.is_dictionary(data_type):
        return _inline_values(field.with_type(data_type.value_type))
    if pa.types.is_struct(data_type):
        return field.with_type(pa.struct(map(_inline_values, data_type)))
    if pa.types.is_list(data_type) or pa.types.is_large_list(data_type):
        return field.with_type(pa.large_list(_inline_values(data_type.value_field)))
    inline_types: dict[Any, Any] = {
        pa.string_view(): pa.large_string(),
        pa.binary_view(): pa.large_binary(),
    }
    return field.with_type(
        next((new for old, new in inline_types.items() if old == data_type), data_type)
    )


def encode_table(table: pa.Table) -> memoryview:
    """Return an Arrow IPC stream, or raise `TooLargeError` before it is allocated."""
    # A buffer of the final size saves the copies of a growing one.
    counter = pa.MockOutputStream()
    _write_stream(counter, table)
    check_body_size(counter.size())
    buffer = pa.allocate_buffer(counter.size())
    _write_stream(pa.FixedSizeBufferWriter(buffer), table)
    return memoryview(buffer)


def _write_stream(sink: pa.NativeFile, table: pa.Table) -> None:
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)


def _convert_rows(rows: Rows, vector_column: str) -> pa.Table:
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(rows, pandas.DataFrame):
        # A named index is a column, and an unnamed one only numbers the rows.
        frame: Any = rows
        table = pa.Table.from_pandas(frame, preserve_index=any(frame.index.names))
        return table.replace_schema_metadata(None)
    if hasattr(rows, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(rows).read_all()
    if isinstance(rows, Mapping):
        columns = rows
    elif isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
        names = dict.fromkeys(name for row in rows for name in row)
        columns = {name: [row.get(name) for row in rows] for name in names}
    else:
        raise InvalidArgumentError(
            f"rows is a {type(rows).__name__}, but must be a data frame, an Arrow table, a list "
            f"of dicts, or a dict of columns such as {{'id': ids, {vector_column!r}: matrix}}"
        )
    if not columns:
        return pa.table({vector_column: pa.nulls(0)})
    return pa.table(
        {name: _convert_column(values, name == vector_column) for name, values in columns.items()}
    )


def _convert_column(values: Any, is_vector: bool) -> Any:
    if is_vector and isinstance(values, Sequence):
        # Searches compute with float32, so Python floats are not stored at twice that size.
        return pa.array(values, None if _holds_arrays(values) else pa.list_(pa.float32()))
    if getattr(values, "ndim", 1) != 2:
        return values
    matrix = np.asarray(values)
    if is_vector and matrix.dtype.kind != "f":
        matrix = matrix.astype(np.float32)
    return pa.FixedSizeListArray.from_arrays(pa.array(matrix.reshape(-1)), matrix.shape[1])


def _holds_arrays(values: Sequence[Any]) -> bool:
    return len(values) > 0 and isinstance(values[0], np.ndarray) and values[0].dtype.kind == "f"
