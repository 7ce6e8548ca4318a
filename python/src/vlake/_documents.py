"""The metadata of LangChain's documents in the columns of a table."""

import json
import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import orjson
import pyarrow as pa

from vlake._errors import InvalidArgumentError
from vlake._records import TableStatus
from vlake._table import Table

ROW_FIELDS = ("id", "file", "row")


def decode_columns(
    rows: pa.Table | pa.RecordBatch, fields: Sequence[str], metadata_column: str
) -> list[dict[str, Any]]:
    """Return the values of each row that are not null, without the result's own `fields`."""
    decoded: list[dict[str, Any]] = [{} for _ in range(rows.num_rows)]
    arrays: list[Any] = list(rows.columns)
    for name, column in zip(rows.schema.names, arrays, strict=True):
        if name in fields:
            continue
        # Only a column with the name of one of `fields` has got this prefix.
        key = name.removeprefix("columns.") if name.removeprefix("columns.") in fields else name
        is_json = getattr(column.type, "extension_name", None) == "arrow.json"
        values: list[Any] = column.to_pylist()
        if key == metadata_column and pa.types.is_map(column.type):
            values = [None if pairs is None else dict(pairs) for pairs in values]
        for columns, value in zip(decoded, values, strict=True):
            if value is not None:
                columns[key] = json.loads(value) if is_json else value
    return decoded


def decode_metadata(value: Any, column_name: str) -> dict[str, Any]:
    """Return the keys of a metadata column's `value`. One that is no object is a key by itself."""
    try:
        metadata = json.loads(value) if isinstance(value, str) else value
    except ValueError:
        metadata = value
    if metadata is None:
        return {}
    return metadata if isinstance(metadata, dict) else {column_name: value}


def encode_metadata(metadata: Mapping[str, Any]) -> str:
    """Return the value of the metadata column."""

    def convert_value(value: object) -> Any:
        if isinstance(value, np.bool_ | np.integer | np.floating):
            return value.item()
        raise TypeError(f"{value!r} has the type {type(value).__name__}")

    try:
        return json.dumps(metadata, ensure_ascii=False, default=convert_value)
    except TypeError as error:
        raise InvalidArgumentError(
            f"metadata that is no attribute must be JSON: {error}"
        ) from error


def scan_unmoved_ids(
    table: Table, status: TableStatus, metadata_column: str, attribute: str
) -> Iterator[Any]:
    """Yield the id of each row that has `attribute` only in `metadata_column`."""
    # An attribute without a type is null in all rows, and a filter on it may be refused.
    filter = format_filter({attribute: None}) if attribute in status.attribute_types else None
    first_rows = table.scan(filter, columns=["*"], include_vectors=False, limit=1).read_all()
    names = {metadata_column, f"columns.{metadata_column}"} - set(ROW_FIELDS)
    if first_rows.num_rows == 0 or names.isdisjoint(first_rows.schema.names):
        return
    for batch in table.scan(filter, columns=[metadata_column], include_vectors=False):
        rows = decode_columns(batch, ROW_FIELDS, metadata_column)
        for row_id, columns in zip(batch["id"].to_pylist(), rows, strict=True):
            metadata = decode_metadata(columns.get(metadata_column), metadata_column)
            if metadata.get(attribute) is not None:
                yield row_id


def move_metadata_key(
    table: Table, status: TableStatus, metadata_column: str, attribute: str, ids: Sequence[Any]
) -> list[Any]:
    """Set `attribute` from `metadata_column` in the rows of `ids`.

    An update changes all rows of an id. Return the ids whose rows need different values.
    """
    rows = table.get(ids, columns=["*"], include_vectors=False)
    documents_by_id: dict[Any, list[tuple[Any, dict[str, Any]]]] = {}
    decoded_rows, object_ids = decode_columns(rows, ROW_FIELDS, metadata_column), set()
    for row_id, columns in zip(rows["id"].to_pylist(), decoded_rows, strict=True):
        if isinstance(columns.get(metadata_column), dict):
            object_ids.add(row_id)
        metadata = decode_metadata(columns.get(metadata_column), metadata_column)
        value = columns.get(attribute, metadata.pop(attribute, None))
        documents_by_id.setdefault(row_id, []).append((value, metadata))
    changes, skipped_ids = [], []
    for row_id, documents in documents_by_id.items():
        value, metadata = documents[0]
        # NaN differs from itself.
        if len({repr(it) for it, _ in documents}) > 1:
            skipped_ids.append(row_id)
            continue
        change = {status.id_column: row_id, attribute: value}
        # Rows with different JSON keep it, with the key. A read prefers the column.
        # So does an object or a struct, whose type must not change.
        if len({repr(it) for _, it in documents}) == 1 and row_id not in object_ids:
            # A fragment has no type, so a column of JSON values takes this string too.
            change[metadata_column] = orjson.Fragment(orjson.dumps(encode_metadata(metadata)))
        changes.append(change)
    if changes:
        table.update(changes)
    return skipped_ids


def contains_name(filter: str, name: str) -> bool:
    """Whether the SQL condition `filter` has `name` as a word, also in a string or a comment."""
    # A quoted name has its quotation marks or backticks twice.
    pattern = re.sub(r'(["`])', r"\1+", re.escape(name.casefold()))
    return re.search(rf"(?<!\w){pattern}(?!\w)", filter.casefold()) is not None


def format_filter(filter: str | Mapping[str, Any] | None) -> str | None:
    """Return `filter` as a SQL condition."""
    if not isinstance(filter, Mapping):
        return filter
    conditions = []
    for name, given_value in filter.items():
        is_numpy = isinstance(given_value, np.bool_ | np.integer | np.floating)
        value = given_value.item() if is_numpy else given_value
        if value is None:
            test = "IS NULL"
        elif isinstance(value, str):
            test = "= '" + value.replace("'", "''") + "'"
        elif isinstance(value, int | float):
            test = f"= {json.dumps(value)}"
        else:
            raise InvalidArgumentError(
                f"filter has {value!r} for {name!r}, but a dict takes strings, numbers, booleans "
                "and None: pass a SQL condition"
            )
        conditions.append('"' + name.replace('"', '""') + f'" {test}')
    return " AND ".join(conditions) or None
