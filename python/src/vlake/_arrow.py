"""Conversion between the caller's data, Arrow and the JSON of the HTTP API."""

import contextlib
import sys
from collections.abc import Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import orjson
import pyarrow as pa

from vlake._errors import InvalidArgumentError

ARROW_STREAM_TYPE = "application/vnd.apache.arrow.stream"


class ArrowStream(Protocol):
    """An Arrow table, batch or reader, or a pandas, Polars or DuckDB frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows = ArrowStream | Mapping[str, Any] | Sequence[Mapping[str, Any]]


def encode_rows(rows: Rows, vector_column: str) -> memoryview:
    """Return `rows` as an Arrow IPC stream."""
    try:
        table = _convert_rows(rows, vector_column)
    except (pa.ArrowException, OverflowError) as error:
        raise InvalidArgumentError(f"rows cannot be converted to Arrow: {error}") from error
    # A buffer of the final size saves the copies of a growing one.
    counter = pa.MockOutputStream()
    _write_stream(counter, table)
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


def convert_results(
    results: Sequence[Sequence[dict[str, Any]]],
    *,
    id_type: pa.DataType,
    columns: Sequence[str],
    has_query_index: bool,
    snapshot: int,
) -> pa.Table:
    """Return the results of each query, one after another."""
    rows = [row for query_results in results for row in query_results]
    arrays: dict[str, Any] = {}
    if has_query_index:
        counts = [len(query_results) for query_results in results]
        arrays["query_index"] = pa.array(np.repeat(np.arange(len(results)), counts))
    result_types = {"id": id_type, "distance": pa.float64(), "file": pa.string(), "row": pa.int64()}
    for name, data_type in result_types.items():
        arrays[name] = pa.array([row[name] for row in rows], data_type)
    for name in dict.fromkeys(columns):
        values = [row["columns"][name] for row in rows]
        arrays[f"columns.{name}" if name in arrays else name] = _infer_array(values)
    metadata = {b"snapshot": b"%d" % snapshot}
    return pa.Table.from_arrays(list(arrays.values()), list(arrays), metadata=metadata)


def _infer_array(values: list[Any]) -> Any:
    with contextlib.suppress(pa.ArrowException, OverflowError):
        return pa.array(values)
    if all(value is None or (type(value) is int and value >= 0) for value in values):
        return pa.array(values, pa.uint64())
    # Files may give one column different types.
    return pa.array([None if value is None else orjson.dumps(value).decode() for value in values])
