"""Conversion of Python values to Arrow that changes none of them.

PyArrow infers one type for a column and coerces the other values to it: a datetime to a date,
`True` to 1.0, a string to a list of characters. So a column of several types is converted back and
compared.
"""

import datetime
import decimal
import sys
from collections.abc import Mapping, Sequence
from types import ModuleType
from typing import Any

import numpy as np
import pyarrow as pa

# Arrow holds every value of these types, or fails.
_EXACT_TYPES = (bool, int, float, str, bytes, datetime.date)


def convert_values(values: Sequence[Any], *, is_nan_null: bool = False) -> Any:
    """Return an array that equals `values`, or raise `ValueError` with the first other row."""
    types = set(map(type, values)) - {type(None)}
    if types & {np.ndarray, np.datetime64, np.timedelta64}:
        for dtype in {getattr(value, "dtype", None) for value in values}:
            reject_time_multiplier(dtype)
    if len(types) == 1 and (
        types <= set(_EXACT_TYPES) or issubclass(next(iter(types)), np.generic)
    ):
        return pa.array(values, from_pandas=is_nan_null)
    values = [None if is_missing(value, is_nan_null) else value for value in values]
    array: Any = pa.array(values, from_pandas=is_nan_null)
    if pa.types.is_timestamp(array.type) and any(getattr(it, "nanosecond", 0) for it in values):
        array = pa.array(values, pa.timestamp("ns", array.type.tz))
    if pa.types.is_duration(array.type) and any(getattr(it, "nanoseconds", 0) for it in values):
        array = pa.array(values, pa.duration("ns"))
    if types == {np.ndarray}:
        dtypes = {value.dtype for value in values if value is not None}
        if len(dtypes) == 1 and dtypes.pop().kind not in "OSU":
            return array
    for row, (value, converted) in enumerate(zip(values, array.to_pylist(), strict=True)):
        if not is_same_value(value, converted):
            raise ValueError(
                f"row {row}: {value!r:.100} would become {converted!r:.100} in a column of type "
                f"{array.type}; give all values one type that holds them"
            )
    return array


def reject_time_multiplier(dtype: object) -> None:
    """Raise `ValueError` for a type such as `datetime64[10s]`, which PyArrow reads as seconds."""
    if isinstance(dtype, np.dtype) and dtype.kind in "mM":
        unit, multiplier = np.datetime_data(dtype)
        if multiplier != 1:
            raise ValueError(f"Arrow has no type {dtype}; convert it to the unit {unit!r}")


def is_same_value(value: Any, converted: Any, *, may_add_keys: bool = True) -> bool:
    """Whether `converted`, which an Arrow array has returned, stands for `value`."""
    if isinstance(value, pa.Scalar):
        value = value.as_py()
    if is_missing(value, is_nan_null=True) or converted is None:
        return is_missing(value, is_nan_null=True) and is_missing(converted, is_nan_null=True)
    if isinstance(converted, dict):
        if not isinstance(value, Mapping) or not value.keys() <= converted.keys():
            return False
        pairs = [(value.get(key), item) for key, item in converted.items()]
        if len(value) < len(converted) and not may_add_keys:
            return False
    elif isinstance(converted, list):
        if isinstance(value, str | bytes | Mapping) or len(value) != len(converted):
            return False
        pairs = list(zip(value, converted, strict=True))
    elif isinstance(value, datetime.datetime) and isinstance(converted, datetime.datetime):
        # `==` is false for two zones if a time occurs twice in one of them.
        is_naive = value.utcoffset() is None
        return is_naive == (converted.utcoffset() is None) and not value - converted
    else:
        is_boolean = isinstance(value, bool | np.bool_)
        return is_boolean == isinstance(converted, bool) and bool(value == converted)
    return all(is_same_value(*pair, may_add_keys=may_add_keys) for pair in pairs)


def find_imported_module(name: str) -> ModuleType | None:
    """Return the module `name` if it is imported, and wait if another thread is importing it."""
    return None if sys.modules.get(name) is None else __import__(name)


def is_missing(value: Any, is_nan_null: bool) -> bool:
    pandas = find_imported_module("pandas")
    if value is None or (pandas is not None and (value is pandas.NaT or value is pandas.NA)):
        return True
    # NaN and NaT are not equal to themselves.
    types = (float, decimal.Decimal, np.floating, np.datetime64, np.timedelta64)
    return is_nan_null and isinstance(value, types) and bool(value != value)
