"""The request of an update: each value in the JSON form that a response has, and its type."""

import contextlib
import datetime
import decimal
import itertools
import math
import re
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, cast

import numpy as np
import orjson
import pyarrow as pa

from vlake._arrow import Rows, convert_rows
from vlake._errors import InvalidArgumentError
from vlake._result_fields import restore_keys
from vlake._transport import encode_json
from vlake._values import convert_values, is_missing

_FRACTION_DIGIT_COUNTS = {"s": 0, "ms": 3, "us": 6, "ns": 9}
# These strings are also the JSON of bytes or of a float, or may be the text of a JSON value.
_AMBIGUOUS_TEXT_PATTERN = re.compile(r'([0-9a-fA-F]{2})*|-?Infinity|[{\["].*', re.DOTALL)
_MINUTE = datetime.timedelta(minutes=1)
_LIST_TYPES = (pa.ListType, pa.LargeListType, pa.FixedSizeListType)


def encode_update(
    rows: Rows | None,
    filter: str | None,
    values: Mapping[str, Any] | None,
    id_column: str,
    vector_column: str,
) -> bytes:
    """Return the body of an update. A dict in a list changes only the columns that it has."""
    request: dict[str, Any] = {"filter": filter, "values": _convert_value(values)}
    types = _infer_types([values] if isinstance(values, Mapping) else [])
    if isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
        dicts = [_decode_id(row, id_column) for row in restore_keys(rows, id_column)]
        request["rows"], types = _convert_value(dicts), _infer_types(dicts)
    elif rows is not None:
        table = convert_rows(rows, id_column, vector_column)
        request["rows"] = _convert_table(table, id_column)
        types = {field.name: field.type for field in table.schema}
    descriptions = {}
    for field in _expose_extensions(pa.schema(types)):
        # Parquet has no struct without fields. Its JSON has no other meaning.
        with contextlib.suppress(TypeError):
            descriptions[field.name] = _describe_field(field)
    descriptions = {name: it for name, it in descriptions.items() if it != "null"}
    return encode_json(request | {"column_types": descriptions or None})


def _decode_id(row: Mapping[str, Any], id_column: str) -> Mapping[str, Any]:
    """An id of bytes is UTF-8 text, as in `append`."""
    name = id_column if id_column in row else "id"
    value = row.get(name)
    value = value.as_py() if isinstance(value, pa.Scalar) else value
    if not isinstance(value, bytes | bytearray):
        return row
    try:
        return {**row, name: value.decode()}
    except UnicodeDecodeError as error:
        raise InvalidArgumentError(f"id {value!r:.100} is not valid UTF-8") from error


def _convert_table(table: pa.Table, id_column: str) -> list[dict[str, Any]]:
    if len(set(table.column_names)) < table.num_columns:
        raise InvalidArgumentError(f"a name occurs twice in the columns {table.column_names}")
    id_name, columns = id_column if id_column in table.column_names else "id", []
    for name, column in zip(table.column_names, table.columns, strict=True):
        if name == id_name:
            ids = (_decode_id({name: it}, name)[name] for it in column.to_pylist())
            columns.append(list(map(_convert_value, ids)))
            continue
        try:
            chunks = [_convert_array(chunk, is_nan_null=True) for chunk in column.chunks]
        except (pa.ArrowException, ValueError) as error:
            raise InvalidArgumentError(f"column {name!r} cannot be updated: {error}") from error
        columns.append(list(itertools.chain(*chunks)))
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]


def _infer_types(rows: Sequence[Mapping[str, Any]]) -> dict[str, Any]:
    """Return the type that `append` gives to each column whose JSON does not tell it."""
    types = {}
    for name in {name: None for row in rows for name, it in row.items() if not _is_plain_json(it)}:
        values: list[Any] = [row.get(name) for row in rows]
        if all(isinstance(it, pa.Scalar) and it.type == values[0].type for it in values):
            types[str(name)] = values[0].type
            continue
        try:
            types[str(name)] = convert_values(values, is_nan_null=True).type
        except (pa.ArrowException, ValueError, TypeError, OverflowError) as error:
            # Values without a common type get that of a JSON append, in which bytes would be text.
            if any(isinstance(it, bytes | bytearray) for it in _iterate_leaves(values)):
                message = f"column {name!r} has bytes, and no Arrow type for its values: {error}"
                raise InvalidArgumentError(message) from error
    return types


def _is_plain_json(value: Any) -> bool:
    """Whether the JSON of `value` means the same for each column. A float may become a float32."""
    if type(value) is str:
        return not _AMBIGUOUS_TEXT_PATTERN.fullmatch(value)
    return value is None or type(value) in (int, bool)


def _iterate_leaves(value: Any) -> Iterator[Any]:
    if isinstance(value, Mapping | list | tuple | set) and not isinstance(value, pa.Scalar):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from _iterate_leaves(item)
    else:
        yield value


def _expose_extensions(schema: pa.Schema) -> pa.Schema:
    """Return `schema` with each extension type as its storage and two entries of metadata.

    PyArrow has no accessor for the serialized parameters of its own extension types.
    """
    message = schema.serialize().to_pybytes().replace(b"ARROW:extension:", b"VLAKE:extension:")
    return pa.ipc.read_schema(pa.py_buffer(message))


def _describe_field(field: Any) -> Any:
    """Return the entry of `column_types` for a field from `_expose_extensions`."""
    metadata, data_type = field.metadata or {}, field.type
    name = metadata.get(b"VLAKE:extension:name")
    if name is None:
        return _describe_type(data_type)
    if name == b"arrow.uuid":
        return "string"
    return {
        "extension": name.decode(),
        "metadata": metadata.get(b"VLAKE:extension:metadata", b"").decode(errors="replace"),
        "storage": _describe_type(data_type),
        "list_size": getattr(data_type, "list_size", None),
    }


def _describe_type(data_type: Any) -> Any:
    """Raise `TypeError` if `data_type` has no description."""
    types = pa.types
    if types.is_timestamp(data_type):
        return {"timestamp": data_type.unit, "zone": data_type.tz}
    if types.is_time(data_type):
        return {"time": data_type.unit}
    if types.is_duration(data_type):
        return {"duration": data_type.unit}
    if types.is_decimal(data_type):
        return {"decimal": [data_type.precision - min(data_type.scale, 0), max(data_type.scale, 0)]}
    if types.is_map(data_type):
        return {"map": [_describe_field(it) for it in (data_type.key_field, data_type.item_field)]}
    if isinstance(data_type, _LIST_TYPES):
        return {"list": _describe_field(data_type.value_field)}
    if types.is_struct(data_type) and data_type.num_fields:
        return {"struct": [[field.name, _describe_field(field)] for field in data_type]}
    if types.is_dictionary(data_type):
        return _describe_type(data_type.value_type)
    if types.is_floating(data_type):
        return f"float{data_type.bit_width}"
    if types.is_integer(data_type) or types.is_boolean(data_type) or types.is_null(data_type):
        return str(data_type)
    for name in ["string", "binary", "date"]:
        if str(data_type).removeprefix("large_").removeprefix("fixed_size_").startswith(name):
            return "date32" if name == "date" else name
    if types.is_struct(data_type):
        raise TypeError(f"type {data_type} has no description")
    raise InvalidArgumentError(f"an update cannot store values of the Arrow type {data_type}")


def _convert_array(array: Any, *, is_nan_null: bool = False) -> list[Any]:
    """Return the JSON form of each value. `to_pylist` would lose digits, years and extensions."""
    data_type, types = array.type, pa.types
    if isinstance(data_type, pa.BaseExtensionType):
        values = _convert_array(array.storage, is_nan_null=is_nan_null)
        converters = {"arrow.json": _embed_json, "arrow.uuid": _format_uuid}
        convert = converters.get(data_type.extension_name)
        return [it if it is None or convert is None else convert(it) for it in values]
    if types.is_dictionary(data_type):
        return _convert_array(array.dictionary_decode(), is_nan_null=is_nan_null)
    if types.is_floating(data_type):
        numbers = array.to_numpy(zero_copy_only=False).astype(np.float64).tolist()
        nan = None if is_nan_null else "NaN"
        values = [nan if math.isnan(it) else _convert_value(it) for it in numbers]
    elif types.is_temporal(data_type) and not types.is_interval(data_type):
        values = _format_times(array)
    elif types.is_struct(data_type):
        fields = {
            it.name: _convert_array(child)
            for it, child in zip(data_type, array.flatten(), strict=True)
        }
        values = [{name: it[row] for name, it in fields.items()} for row in range(len(array))]
    elif types.is_map(data_type):
        offsets = array.offsets.to_numpy()
        entries = array.values[offsets[0] : offsets[-1]].flatten()
        pairs = list(zip(*map(_convert_array, entries), strict=True))
        values = [pairs[start:end] for start, end in itertools.pairwise(offsets - offsets[0])]
    elif isinstance(data_type, _LIST_TYPES):
        elements = iter(_convert_array(array.flatten()))
        lengths = array.value_lengths().fill_null(0).to_pylist()
        values = [list(itertools.islice(elements, length)) for length in lengths]
    else:
        return list(map(_convert_value, array.to_pylist()))
    is_valid = array.is_valid().to_pylist()
    return [it if is_present else None for it, is_present in zip(values, is_valid, strict=True)]


def _embed_json(text: str) -> Any:
    """A read returns invalid JSON as a string too."""
    try:
        orjson.loads(text)
    except orjson.JSONDecodeError:
        return text
    return orjson.Fragment(text)


def _format_uuid(text: str) -> Any:
    return str(uuid.UUID(text))


def _format_times(array: Any) -> list[str]:
    """A null becomes the text of 0."""
    data_type = array.type
    counts = array.view(f"int{data_type.bit_width}").fill_null(0).to_numpy().astype(np.int64)
    if pa.types.is_date(data_type):
        unit = "D" if data_type == pa.date32() else "ms"
        return list(map(str, counts.view(f"datetime64[{unit}]").astype("datetime64[D]")))
    if pa.types.is_timestamp(data_type):
        suffix = "Z" if data_type.tz else ""
        return [f"{it}{suffix}" for it in counts.view(f"datetime64[{data_type.unit}]")]
    format_nanoseconds = _format_time if pa.types.is_time(data_type) else _format_duration
    factor = 10 ** (9 - _FRACTION_DIGIT_COUNTS[data_type.unit])
    return [format_nanoseconds(count * factor) for count in counts.tolist()]


def _format_time(nanoseconds: int) -> str:
    seconds, fraction = divmod(nanoseconds, 10**9)
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}.{fraction:09}"


def _format_duration(nanoseconds: int) -> str:
    seconds, fraction = divmod(abs(nanoseconds), 10**9)
    digits = f"{seconds}.{fraction:09}".rstrip("0").removesuffix(".")
    return f"{'-' if nanoseconds < 0 else ''}PT{digits}S"


def _convert_value(value: Any) -> Any:
    """Return the JSON form that a response has for `value`."""
    if type(value) in (str, int, bool):
        return value
    if is_missing(value, is_nan_null=True):
        return None
    match value:
        # The scalar of a struct or a map is a `Mapping` too.
        case pa.Scalar():
            return _convert_array(pa.repeat(cast(Any, value), 1), is_nan_null=True)[0]
        case Mapping():
            return {_convert_key(key): _convert_value(item) for key, item in value.items()}
        case np.ndarray() if value.ndim == 0:
            return _convert_value(value[()])
        case list() | tuple() | set() | np.ndarray():
            return [_convert_value(item) for item in value]
        case np.datetime64():
            return str(value)
        case np.timedelta64():
            return _convert_value(convert_values([value])[0])
        case np.generic():
            return _convert_value(value.item())
        case float() if math.isinf(value):
            return "Infinity" if value > 0 else "-Infinity"
        case datetime.datetime() if (value.utcoffset() or _MINUTE) % _MINUTE:
            # An offset in ISO 8601 has no seconds, which local mean times have.
            return value.astimezone(datetime.timezone.utc).isoformat()
        case datetime.date() | datetime.time():
            return value.isoformat()
        case datetime.timedelta():
            magnitude = abs(value)
            nanoseconds = 1000 * (magnitude // datetime.timedelta(microseconds=1))
            nanoseconds += getattr(magnitude, "nanoseconds", 0)
            return _format_duration(-nanoseconds if value.days < 0 else nanoseconds)
        case decimal.Decimal():
            return f"{value:f}"
        case bytes() | bytearray():
            return value.hex()
        case uuid.UUID():
            return str(value)
    return value


def _convert_key(key: Any) -> str:
    """A key whose JSON is not a string has its JSON text as the member's name."""
    value = _convert_value(key)
    return value if type(value) is str else encode_json(value).decode()
