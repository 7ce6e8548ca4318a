"""The bodies of appends and upserts: Arrow IPC streams that depend only on types and values.

A node binds an idempotency key to the bytes of its request. Equal rows can differ in memory by
their chunks, their dictionaries and the bytes under their nulls, so a stream is written from a copy
without those differences.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vlake._errors import InvalidArgumentError
from vlake._transport import MAX_BODY_SIZE_BYTES, check_body_size

ARROW_STREAM_TYPE = "application/vnd.apache.arrow.stream"

# Rows with more than this many times the limit in memory are not copied to be measured.
_MAX_OVERHEAD_FACTOR = 2

# The index of the child at each level of a nested type.
_FieldPath = tuple[int, ...]


def inline_values(table: pa.Table) -> pa.Table:
    """Replace views and dictionaries, of which each slice would carry the values of all rows."""
    columns = []
    field: Any
    for field, column in zip(table.schema, table.columns, strict=True):
        chunks = [chunk for chunk in column.chunks if len(chunk) > 0] or [pa.nulls(0, field.type)]
        try:
            if _has_shared_values(field.type):
                list_paths: set[_FieldPath] = set()
                chunks = [_normalize_array(chunk, list_paths) for chunk in chunks]
                if any(chunk.type != chunks[0].type for chunk in chunks):
                    # A fixed-size list has become a list only since the first chunk with nulls.
                    chunks = [_normalize_array(chunk, list_paths) for chunk in chunks]
            columns.append(pa.chunked_array(chunks))
        except pa.ArrowException as error:
            raise InvalidArgumentError(f"column {field.name!r} is not valid: {error}") from error
    return _replace_columns(table, columns)


def split_table(table: pa.Table, size_bytes: int) -> Iterator[pa.Table]:
    """Yield consecutive slices of at most `size_bytes`, or of one row. See `inline_values`."""
    for index in (table.schema.pandas_metadata or {}).get("index_columns", []):
        # A range index exists only as metadata, which does not hold for a slice.
        if isinstance(index, dict) and index["name"] not in [None, *table.column_names]:
            values = np.arange(index["start"], index["stop"], index["step"])
            if len(values) == table.num_rows:
                table = table.append_column(index["name"], pa.array(values))
    remaining = [table]
    while remaining:
        part = remaining.pop()
        if part.num_rows <= 1 or (
            part.nbytes <= _MAX_OVERHEAD_FACTOR * size_bytes
            and _normalize_table(part).nbytes <= size_bytes
        ):
            yield part
        else:
            remaining += [part.slice(part.num_rows // 2), part.slice(0, part.num_rows // 2)]


def encode_table(table: pa.Table) -> memoryview:
    """Return an Arrow IPC stream, or raise `TooLargeError`. See `inline_values`."""
    if table.nbytes > _MAX_OVERHEAD_FACTOR * MAX_BODY_SIZE_BYTES:
        check_body_size(table.nbytes)
    table = _normalize_table(table)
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


def _has_shared_values(data_type: Any) -> bool:
    if isinstance(data_type, pa.BaseExtensionType):
        return _has_shared_values(data_type.storage_type)
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return (
        pa.types.is_dictionary(data_type)
        or data_type in (pa.string_view(), pa.binary_view())
        or any(map(_has_shared_values, children))
    )


def _replace_columns(table: pa.Table, columns: list[Any]) -> pa.Table:
    fields = (field.with_type(it.type) for field, it in zip(table.schema, columns, strict=True))
    metadata: Any = table.schema.metadata
    return pa.Table.from_arrays(columns, schema=pa.schema(fields, metadata))


def _normalize_table(table: pa.Table) -> pa.Table:
    columns = []
    field: Any
    for field, column in zip(table.schema, table.columns, strict=True):
        try:
            chunks = column.chunks or [pa.nulls(0, field.type)]
            columns.append(_normalize_array(pa.concat_arrays(chunks), set()))
        except pa.ArrowException as error:
            raise InvalidArgumentError(f"column {field.name!r} is not valid: {error}") from error
    return _replace_columns(table, columns)


def _normalize_array(array: Any, list_paths: set[_FieldPath], path: _FieldPath = ()) -> Any:
    """Return `array` with inline values, with no elements in null lists, and zeros under nulls.

    A fixed-size list with nulls becomes a list, and its path is added to `list_paths`. One whose
    path is there already becomes a list too.
    """
    data_type = array.type
    if isinstance(array, pa.ExtensionArray):
        storage: Any = _normalize_array(array.storage, list_paths, path)
        return data_type.wrap_array(storage) if storage.type == data_type.storage_type else storage
    if pa.types.is_dictionary(data_type):
        dictionary = _normalize_array(array.dictionary, list_paths, path)
        return _normalize_array(dictionary.take(array.indices), list_paths, path)
    if data_type in (pa.string_view(), pa.binary_view()):
        inline_type: Any = pa.large_string() if data_type == pa.string_view() else pa.large_binary()
        try:
            array = array.cast(inline_type)
        except pa.ArrowNotImplementedError:
            # PyArrow casts views since version 18.
            array = pa.array(array.to_pylist(), inline_type)
    is_null = np.asarray(array.is_null()) if array.null_count else None
    if pa.types.is_struct(data_type) and data_type.num_fields > 0:
        # `flatten` makes the fields of a null struct null.
        children = [
            _normalize_array(child, list_paths, (*path, index))
            for index, child in enumerate(array.flatten())
        ]
        fields = [
            field.with_type(child.type).with_nullable(True)
            for field, child in zip(data_type, children, strict=True)
        ]
        mask = None if is_null is None else pa.array(is_null)
        return pa.StructArray.from_arrays(children, fields=fields, mask=mask)
    if isinstance(array, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray):
        return _normalize_lists(array, is_null, list_paths, path)
    if is_null is None or pa.types.is_nested(data_type) or pa.types.is_run_end_encoded(data_type):
        return array
    return array.take(pa.array(np.arange(len(array)), mask=is_null))


def _normalize_lists(
    array: Any, is_null: Any, list_paths: set[_FieldPath], path: _FieldPath
) -> Any:
    data_type = array.type
    mask = None if is_null is None else pa.array(is_null)
    if pa.types.is_map(data_type):
        entries = pa.ListArray.from_arrays(
            pa.concat_arrays([array.offsets]), array.values, mask=mask
        )
        lists = _normalize_lists(entries, is_null, list_paths, path)
        keys, items = lists.values.flatten()
        # A null offset marks a null map. PyArrow 16 has no parameter `mask` here.
        offsets: Any = pa.array(np.asarray(lists.offsets), mask=np.append(array.is_null(), False))
        return pa.MapArray.from_arrays(offsets, keys, items)
    # `flatten` leaves out the elements of null lists.
    values = _normalize_array(array.flatten(), list_paths, (*path, 0))
    if len(values) < len(array.values):
        # The padding of a slice is written from the bytes that follow it.
        values = pa.concat_arrays([values])
    if is_null is not None:
        list_paths.add(path)
    if (
        pa.types.is_fixed_size_list(data_type)
        and path not in list_paths
        and data_type.list_size > 0
    ):
        field = data_type.value_field.with_type(values.type)
        return pa.FixedSizeListArray.from_arrays(values, type=pa.list_(field, data_type.list_size))
    field = data_type.value_field.with_type(values.type)
    offsets = np.cumsum(np.append(0, pc.list_value_length(array).fill_null(0)))
    list_class: Any = pa.LargeListArray if pa.types.is_large_list(data_type) else pa.ListArray
    list_type = pa.large_list(field) if pa.types.is_large_list(data_type) else pa.list_(field)
    return list_class.from_arrays(offsets, values, list_type, mask=mask)
