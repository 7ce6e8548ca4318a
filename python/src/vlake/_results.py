"""Conversion of the JSON of results to Arrow, with the types that the response describes."""

import base64
import contextlib
import importlib
import json
import re
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa

from vlake._errors import InvalidArgumentError
from vlake._event_loop import is_on_event_loop, run_blocking
from vlake._result_fields import mark_fields
from vlake._values import is_same_value

_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_MAX_EVENT_LOOP_ROW_COUNT = 5000
_SECONDS_PER_DAY = 86_400
_MAX_DECIMAL128_PRECISION = 38
_TIMESTAMP_PATTERN = re.compile(r"([+-]?\d+-\d\d-\d\d)T([\d:.]+)(?:Z|([+-])(\d\d:\d\d))?")


def convert_results(
    rows: Sequence[dict[str, Any]],
    field_types: Mapping[str, pa.DataType],
    *,
    id_column: str = "id",
    columns: Sequence[str],
    responses: Sequence[Mapping[str, Any]],
    row_counts: Sequence[int] | None = None,
) -> pa.Table:
    """Return the fields and `columns` of `rows`. `row_counts` has the rows of each query."""
    if len(rows) > _MAX_EVENT_LOOP_ROW_COUNT and is_on_event_loop():
        return run_blocking(
            lambda: convert_results(
                rows,
                field_types,
                id_column=id_column,
                columns=columns,
                responses=responses,
                row_counts=row_counts,
            )
        )
    arrays: dict[str, Any] = {}
    if row_counts is not None:
        arrays["query_index"] = pa.array(np.repeat(np.arange(len(row_counts)), row_counts))
    for name, data_type in field_types.items():
        values = [row[name] for row in rows]
        if name != "vector" or not values:
            arrays[name] = pa.array(values, data_type)
        elif isinstance(values[0], str):
            arrays[name] = _decode_vectors(values)
        else:
            # An alias may have changed to a table of another dimension.
            arrays[name] = pa.array(values, pa.list_(pa.float32(), len(values[0])))
    field_names = list(arrays)
    if list(columns) == ["*"]:
        names = rows[0]["columns"] if rows else responses[0].get("column_types", {})
        has_other_ids = id_column != "id" or any(
            row["columns"].get("id") != row["id"] for row in rows
        )
        columns = [name for name in names if name != "id" or has_other_ids]
    for name in dict.fromkeys(columns):
        values = [row["columns"][name] for row in rows]
        array = _convert_column(values, _select_description(name, responses))
        while name in arrays:
            name = f"columns.{name}"
        arrays[name] = array
    metadata = {b"snapshot": b"%d" % responses[0]["snapshot"]}
    if (searched_snapshot := responses[0].get("stats", {}).get("searched_snapshot")) is not None:
        metadata[b"searched_snapshot"] = b"%d" % searched_snapshot
    if next_cursor := responses[0].get("next_cursor"):
        metadata[b"next_cursor"] = next_cursor.encode()
    fields = [pa.field(name, array.type) for name, array in arrays.items()]
    schema = mark_fields(pa.schema(fields, metadata), field_names)
    return pa.Table.from_arrays(list(arrays.values()), schema=schema)


def _decode_vectors(texts: list[str]) -> Any:
    values = np.frombuffer(b"".join(map(base64.b64decode, texts)), "<f4")
    return pa.FixedSizeListArray.from_arrays(pa.array(values), len(values) // len(texts))


def _select_description(name: str, responses: Sequence[Mapping[str, Any]]) -> Any:
    """Return the type on which the responses with values in column `name` agree, or `None`."""

    def has_values(response: Mapping[str, Any]) -> bool:
        items = response.get("rows") or response.get("results") or []
        rows = (row for item in items for row in (item if isinstance(item, list) else [item]))
        return any(row["columns"][name] is not None for row in rows)

    sources = list(filter(has_values, responses)) or responses[:1]
    first, *others = [response.get("column_types", {}).get(name) for response in sources]
    if all(it == first for it in others) and not (isinstance(first, dict) and "mixed" in first):
        return first
    # The storage of other extensions has a meaning by itself.
    if '"extension": "pandas.period"' in json.dumps([first, *others]):
        raise InvalidArgumentError(
            f"column {name!r} has pandas periods beside those of another frequency or another "
            "type, which one Arrow column cannot hold; store it with one type in all files"
        )
    return None


def _convert_column(values: list[Any], description: Any) -> Any:
    # Arrow cannot hold every value of a Parquet type, such as the time 24:00:00.
    with contextlib.suppress(pa.ArrowException, ValueError, OverflowError):
        if description is not None:
            return _convert_values(values, description)
    return _infer_array(values)


def _convert_values(values: list[Any], description: Any) -> Any:
    def convert_each(convert: Callable[[Any], Any], data_type: pa.DataType) -> Any:
        return pa.array([None if value is None else convert(value) for value in values], data_type)

    match description:
        case "float16" | "float32" | "float64":
            return convert_each(float, pa.float64()).cast(description, safe=False)
        case "binary":
            return convert_each(bytes.fromhex, pa.binary())
        case "date32":
            with contextlib.suppress(pa.ArrowInvalid):
                return pa.array(values, pa.string()).cast(pa.date32())
            return convert_each(_parse_date, pa.date32())
        case str():
            return pa.array(values, pa.type_for_alias(description))
        case {"timestamp": unit, "zone": zone}:
            texts = pa.array(values, pa.string())
            with contextlib.suppress(pa.ArrowInvalid):
                return texts.cast(pa.timestamp(unit, zone))
            # Arrow parses only years of four digits.
            with contextlib.suppress(ValueError):
                timestamp_type = pa.timestamp(unit, zone)
                return convert_each(lambda text: _parse_timestamp(text, unit), timestamp_type)
            # The unit is only the usual one for INT96, and where files disagree.
            return texts.cast(pa.timestamp("ns", zone))
        case {"time": unit}:
            time_type = pa.time32(unit) if unit in ("s", "ms") else pa.time64(unit)
            return convert_each(lambda text: _parse_time(text, unit), time_type)
        case {"duration": unit}:
            return convert_each(lambda text: _parse_duration(text, unit), pa.duration(unit))
        case {"decimal": [precision, scale]}:
            is_wide = precision > _MAX_DECIMAL128_PRECISION
            decimal_type: Any = pa.decimal256 if is_wide else pa.decimal128
            return convert_each(Decimal, decimal_type(precision, scale))
        case {"extension": name, "metadata": metadata, "storage": storage, "list_size": size}:
            return _restore_extension(_convert_values(values, storage), name, metadata, size)
        case _:
            return _convert_nested_values(values, description)


def _restore_extension(storage: Any, name: str, metadata: str, list_size: int | None) -> Any:
    """Return `storage` as it is if PyArrow knows no extension `name` with that storage type."""
    with contextlib.suppress(pa.ArrowException, ImportError):
        if name.startswith("pandas."):
            # pandas registers its extension types at the first conversion of one.
            pa.array(importlib.import_module("pandas").PeriodIndex([], freq="D"))
        if list_size is not None:
            storage = storage.cast(pa.list_(storage.type.value_type, list_size))
        entries: Any = {"ARROW:extension:name": name, "ARROW:extension:metadata": metadata}
        # Only the reader of a schema looks up an extension by its name.
        schema = pa.schema([pa.field("", storage.type, metadata=entries)])
        data_type = pa.ipc.read_schema(schema.serialize()).field(0).type
        if isinstance(data_type, pa.BaseExtensionType):
            return data_type.wrap_array(storage.cast(data_type.storage_type))
    return storage


def _convert_nested_values(values: list[Any], description: Any) -> Any:
    present = [value for value in values if value is not None]
    is_null = pa.array([value is None for value in values], pa.bool_())
    ends = np.cumsum([0, *(0 if value is None else len(value) for value in values)])
    # A null offset makes a null list.
    offsets: Any = pa.array(ends, pa.int32(), mask=np.append(is_null, False).astype(bool))
    match description:
        case {"list": element}:
            elements = _convert_values([item for value in present for item in value], element)
            return pa.ListArray.from_arrays(offsets, elements)
        case {"map": [key, item]}:
            keys = [_parse_key(text, key) for value in present for text in value]
            items = [entry for value in present for entry in value.values()]
            arrays = _convert_values(keys, key), _convert_values(items, item)
            return pa.MapArray.from_arrays(offsets, *arrays)
        case {"struct": fields}:
            children = [
                _convert_values([value.get(name) if value else None for value in values], field)
                for name, field in fields
            ]
            return pa.StructArray.from_arrays(children, [name for name, _ in fields], mask=is_null)
        case _:
            raise ValueError(f"column type {description!r} is unknown to this release")


def _parse_key(text: str, description: Any) -> Any:
    """A key whose JSON is not a string has its JSON text as the key of the object."""
    if isinstance(description, dict):
        is_string = not description.keys() & {"list", "map", "struct"}
    else:
        is_string = description in ("string", "binary", "date32") or text.endswith("Infinity")
    return text if is_string else json.loads(text)


def _parse_date(text: str) -> int:
    return int(np.datetime64(text, "D").astype(np.int64))


def _parse_timestamp(text: str, unit: str) -> int:
    if not (match := _TIMESTAMP_PATTERN.fullmatch(text)):
        raise ValueError(f"timestamp {text} is malformed")
    date, time, sign, offset = match.groups()
    nanoseconds = _parse_date(date) * _SECONDS_PER_DAY * 10**9 + _parse_time(time, "ns")
    if offset:
        nanoseconds -= int(f"{sign}1") * _parse_time(f"{offset}:00", "ns")
    count, remainder = divmod(nanoseconds, 10**9 // _UNITS_PER_SECOND[unit])
    if remainder:
        raise ValueError(f"timestamp {text} has a finer unit than {unit}")
    return count


def _parse_time(text: str, unit: str) -> int:
    hour, minute, second = map(Decimal, text.split(":"))
    seconds = 3600 * hour + 60 * minute + second
    if text.startswith("-") or seconds >= _SECONDS_PER_DAY:
        raise ValueError(f"time {text} is not within a day")
    return int(seconds * _UNITS_PER_SECOND[unit])


def _parse_duration(text: str, unit: str) -> int:
    """`text` is `P0D`, or a number of seconds such as `-PT1.5S`."""
    return int(Decimal(text.replace("P", "").replace("T", "")[:-1]) * _UNITS_PER_SECOND[unit])


def _infer_array(values: list[Any]) -> Any:
    with contextlib.suppress(pa.ArrowException, OverflowError):
        array = pa.array(values)
        if is_same_value(values, array.to_pylist(), may_add_keys=False):
            return array
    present = [value for value in values if value is not None]
    if all(type(value) is int for value in present):
        if min(present) >= 0 and max(present) < 1 << 64:
            return pa.array(values, pa.uint64())
        with contextlib.suppress(pa.ArrowException):
            return pa.array([None if value is None else Decimal(value) for value in values])
    if all(type(value) is float or value in ("Infinity", "-Infinity") for value in present):
        return pa.array([None if value is None else float(value) for value in values])
    # Files may give one column different types.
    encode_value = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode
    texts = pa.array([None if value is None else encode_value(value) for value in values])
    return _restore_extension(texts, "arrow.json", "", None)
