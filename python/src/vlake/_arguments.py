"""Checks and conversions of the arguments of calls."""

import base64
import os
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from vlake._arrow import is_scalar
from vlake._errors import InvalidArgumentError

Paths = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]


def convert_queries(vectors: npt.ArrayLike) -> npt.NDArray[np.float32]:
    vectors = convert_scalar(vectors)
    if isinstance(vectors, list | tuple) and vectors and isinstance(vectors[0], pa.Scalar):
        vectors = list(map(convert_scalar, vectors))
    rows = vectors if isinstance(vectors, list | tuple) else [vectors]
    if any(isinstance(row, np.ma.MaskedArray) and np.ma.is_masked(row) for row in rows):
        raise InvalidArgumentError("vectors has a masked value")
    try:
        matrix = np.asarray(vectors)
        if matrix.dtype == object:
            # A pandas, Polars or Arrow column of vectors.
            matrix = np.array(matrix.tolist())
        matrix = np.ascontiguousarray(matrix, dtype="<f4")
    except (TypeError, ValueError) as error:
        raise InvalidArgumentError(f"vectors is not a vector or matrix: {error}") from error
    if matrix.ndim > 2:
        raise InvalidArgumentError(f"vectors has shape {matrix.shape}, but must be 1-D or 2-D")
    return matrix


def convert_scalar(value: Any) -> Any:
    """Return the Python value of an element of an Arrow column, and any other value as it is."""
    return value.as_py() if isinstance(value, pa.Scalar) else value


def encode_vector(vector: npt.NDArray[np.float32]) -> str:
    return base64.b64encode(vector.data).decode()


def convert_paths(name: str, paths: Paths) -> list[str]:
    paths = [paths] if isinstance(paths, str | os.PathLike) else convert_list(name, paths)
    return [os.fspath(path) for path in paths]


def convert_list(name: str, values: Iterable[Any]) -> list[Any]:
    if is_scalar(values) or not isinstance(values, Iterable):
        raise InvalidArgumentError(f"{name} is {values!r}, but must be a list")
    # Iterating over a dict or a data frame yields its column names.
    if isinstance(values, Mapping) or len(getattr(values, "shape", ())) > 1:
        raise InvalidArgumentError(
            f"{name} is a {type(values).__name__}, but must be a list or a single column"
        )
    # Arrow, NumPy and pandas columns convert themselves to Python values.
    for method_name in ("to_pylist", "tolist"):
        if convert := getattr(values, method_name, None):
            return list(convert())
    return list(map(convert_scalar, values))
