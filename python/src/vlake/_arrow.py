"""Conversion of the caller's rows to Arrow."""

import sys
from collections.abc import Iterable, Mapping, MappingView, Sequence, Set
from itertools import compress
from typing import Any, Protocol

import numpy as np
import pyarrow as pa

from vlake._errors import InvalidArgumentError
from vlake._result_fields import restore_columns
from vlake._values import convert_values, find_imported_module, reject_time_multiplier

_CONVERSION_ERRORS = (pa.ArrowException, ArithmeticError, TypeError, ValueError)


class ArrowStream(Protocol):
    """An Arrow table, batch or reader, or a pandas, Polars or DuckDB frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows = ArrowStream | Mapping[str, Any] | Sequence[Mapping[str, Any]]


def convert_rows(rows: Rows, id_column: str, vector_column: str) -> pa.Table:
    """Return `rows` as an Arrow table with the same values."""
    try:
        return restore_columns(_convert_rows(rows, vector_column), id_column, vector_column)
    except InvalidArgumentError:
        raise
    except _CONVERSION_ERRORS as error:
        raise InvalidArgumentError(f"rows cannot be converted to Arrow: {error}") from error


def adds_null_vectors(rows: Rows, vector_column: str) -> bool:
    """Whether `convert_rows` adds `vector_column`, because `rows` are dicts that all lack it."""
    return isinstance(rows, Sequence) and all(
        isinstance(row, Mapping) and vector_column not in row for row in rows
    )


def is_scalar(value: Any) -> bool:
    """Whether `value` is a single value although it is iterable, as a 0-dimensional array is."""
    return isinstance(value, str | bytes | bytearray) or getattr(value, "shape", None) == ()


def _convert_rows(rows: Any, vector_column: str) -> pa.Table:
    pandas, polars = find_imported_module("pandas"), find_imported_module("polars")
    columns: Mapping[Any, Any]
    if pandas is not None and isinstance(rows, pandas.DataFrame):
        columns = _list_pandas_columns(rows)
    elif polars is not None and isinstance(rows, polars.DataFrame | polars.LazyFrame):
        columns = rows.lazy().collect().to_dict()
    elif hasattr(rows, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(rows).read_all()
    elif isinstance(rows, Mapping):
        columns = rows
    elif isinstance(rows, Sequence) and all(isinstance(row, Mapping) for row in rows):
        # As in JSON, a row without the vector has a null one.
        names = dict.fromkeys([*(name for row in rows for name in row), vector_column])
        columns = {name: [row.get(name) for row in rows] for name in names}
    else:
        raise InvalidArgumentError(
            f"rows is a {type(rows).__name__}, but must be a data frame, an Arrow table, a list "
            f"of dicts, or a dict of columns such as {{'id': ids, {vector_column!r}: matrix}}"
        )
    if not columns:
        return pa.table({vector_column: pa.nulls(0)})
    arrays = {}
    for name, values in columns.items():
        if not isinstance(name, str):
            raise InvalidArgumentError(f"column name {name!r} is not a string")
        try:
            arrays[name] = _convert_column(values, name == vector_column)
        except _CONVERSION_ERRORS as error:
            message = f"column {name!r} cannot be converted to Arrow: {error}"
            raise InvalidArgumentError(message) from error
    return pa.table(arrays)


def _list_pandas_columns(frame: Any) -> dict[str, Any]:
    columns = {str(name): values for name, values in frame.items()}
    if len(columns) < len(frame.columns):
        raise InvalidArgumentError(f"a name occurs twice in the columns {list(frame.columns)}")
    # A named index is a column, and an unnamed one only numbers the rows.
    for level, name in enumerate(frame.index.names if any(frame.index.names) else []):
        is_named = name is not None and str(name) not in columns
        name = str(name) if is_named else f"__index_level_{level}__"
        columns[name] = frame.index.get_level_values(level)
    return columns


def _convert_column(values: Any, is_vector: bool) -> Any:
    pandas, polars = find_imported_module("pandas"), find_imported_module("polars")
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    is_unordered = isinstance(values, Set) and not isinstance(values, MappingView)
    if (
        is_unordered
        or is_scalar(values)
        or isinstance(values, Mapping)
        or not (isinstance(values, Iterable) or _is_array_like(values))
    ):
        raise ValueError(f"it is a {type(values).__name__}, but must have one value for each row")
    column: Any = values
    if polars is not None and isinstance(values, polars.Series):
        if values.dtype != polars.Object:
            if values.dtype.is_nested() and polars.__version__.startswith("1."):
                try:
                    return _copy_polars_column(column)
                except polars.exceptions.PanicException:
                    # Polars 1.31 cannot export a list of enums that is in a list or in a struct.
                    return _copy_polars_column(column.cast(_replace_enums(column.dtype)))
            # The C stream of an older Series has its physical type, such as int64 for a time.
            return column.to_arrow()
        # Polars exports the address of an object.
        column = column.to_list()
    elif pandas is not None and isinstance(
        values, pandas.Series | pandas.Index | pandas.Categorical
    ):
        if is_vector and column.isna().all():
            return pa.nulls(len(column), pa.list_(pa.float32()))
        if getattr(column.dtype, "categories", column).dtype != object:
            return pa.array(column, from_pandas=True)
        column = _replace_masked_arrays(column.tolist())
        if is_vector:
            return _convert_vectors(column, None, is_nan_null=True)
        return convert_values(column, is_nan_null=True)
    elif polars is not None and isinstance(values, polars.DataFrame):
        # It iterates over its columns.
        return _convert_matrix(column.to_numpy(), is_vector)
    elif getattr(values, "ndim", 1) == 2:
        return _convert_matrix(np.asanyarray(values), is_vector)
    elif (
        (isinstance(values, np.ndarray) and values.dtype.kind not in "OSU")
        or hasattr(values, "__arrow_array__")
        or hasattr(values, "__arrow_c_array__")
    ):
        reject_time_multiplier(getattr(column, "dtype", None))
        return pa.array(column)
    # PyArrow cuts a NumPy string at its first NUL.
    column = _replace_masked_arrays(column.tolist() if isinstance(column, np.ndarray) else column)
    if is_vector:
        # Searches compute with float32, so Python floats are not stored at twice that size.
        return _convert_vectors(column, None if _holds_arrays(column) else pa.list_(pa.float32()))
    return convert_values(column)


def _copy_polars_column(column: Any) -> Any:
    """Polars 1.x applies the offset of a nested slice with nulls twice. A copy has none."""
    # `gather` copies only if it gets several indexes.
    indexes = [0, 0] if len(column) == 1 else np.arange(len(column))
    return column.gather(indexes).to_arrow()[: len(column)]


def _replace_enums(data_type: Any) -> Any:
    """Return the Polars type `data_type` with `String` for each `Enum` and `Categorical`."""
    polars = sys.modules["polars"]
    if isinstance(data_type, polars.Struct):
        return polars.Struct({it.name: _replace_enums(it.dtype) for it in data_type.fields})
    if isinstance(data_type, polars.Array):
        return polars.Array(_replace_enums(data_type.inner), data_type.size)
    if isinstance(data_type, polars.List):
        return polars.List(_replace_enums(data_type.inner))
    return polars.String if isinstance(data_type, polars.Enum | polars.Categorical) else data_type


def _convert_vectors(vectors: list[Any], data_type: Any, *, is_nan_null: bool = False) -> Any:
    """Without `data_type`, the type is inferred."""
    for kind in set(map(type, vectors)):
        if issubclass(kind, bytes | bytearray | set | frozenset):
            row = list(map(type, vectors)).index(kind)
            raise ValueError(f"row {row} is a {kind.__name__}, but must be a sequence of numbers")
    if (pandas := find_imported_module("pandas")) is not None:
        # PyArrow reads the elements of a Series by their labels.
        vectors = [
            it.reset_index(drop=True) if isinstance(it, pandas.Series) else it for it in vectors
        ]
    vectors = list(map(_widen_floats, vectors))
    array = pa.array(vectors, data_type, from_pandas=is_nan_null)
    if not (pa.types.is_list(array.type) and pa.types.is_integer(array.type.value_type)):
        return array
    # PyArrow truncates float16 values that are beside Python integers.
    is_valid = array.is_valid().to_pylist()
    if all(np.asarray(vector).dtype.kind != "f" for vector in compress(vectors, is_valid)):
        return array
    pairs = zip(vectors, is_valid, strict=True)
    return pa.array(
        [np.asarray(it, np.float32) if is_present else None for it, is_present in pairs]
    )


def _widen_floats(vector: Any) -> Any:
    """PyArrow lacks the types of `ml_dtypes`, such as bfloat16. float32 holds their values."""
    is_foreign = isinstance(vector, np.ndarray) and vector.dtype.type.__module__ == "ml_dtypes"
    return vector.astype(np.float32) if is_foreign else vector


def _replace_masked_arrays(values: Iterable[Any]) -> list[Any]:
    """PyArrow ignores the mask of an array in a list."""
    return [_remove_mask(it) if isinstance(it, np.ma.MaskedArray) else it for it in values]


def _remove_mask(array: Any) -> Any:
    """Return the elements with their NumPy type, and `None` for each masked one."""
    # PyArrow reads no NumPy scalar of a date.
    if array.dtype.kind in "OSUV" or array.dtype == "datetime64[D]":
        return array.tolist()
    if array.ndim > 1:
        return [_remove_mask(row) for row in array]
    if not np.ma.is_masked(array):
        return array.data[()]
    return None if array.ndim == 0 else [None if it is np.ma.masked else it for it in array]


def _is_array_like(values: Any) -> bool:
    """Whether NumPy or PyArrow reads `values` without `__iter__`."""
    protocols = ("__arrow_array__", "__arrow_c_array__")
    return getattr(values, "ndim", 1) == 2 or any(hasattr(values, name) for name in protocols)


def _convert_matrix(matrix: Any, is_vector: bool) -> Any:
    if is_vector and matrix.dtype.kind == "c":
        raise ValueError(f"its type is {matrix.dtype}, but a vector has real numbers")
    if is_vector and matrix.dtype.kind != "f":
        matrix = matrix.astype(np.float32)
    values, is_null = np.asarray(matrix).reshape(-1), None
    if np.ma.is_masked(matrix):
        values = np.ma.array(values, mask=matrix.mask.reshape(-1))
        is_null = pa.array(matrix.mask.all(axis=1))
    elements = _convert_column(values, is_vector=False)
    return pa.FixedSizeListArray.from_arrays(elements, matrix.shape[1], mask=is_null)


def _holds_arrays(values: Sequence[Any]) -> bool:
    """Whether the first value that is not null is an array of floats."""
    first = next((value for value in values if value is not None), None)
    return isinstance(first, np.ndarray) and first.dtype.kind == "f"
