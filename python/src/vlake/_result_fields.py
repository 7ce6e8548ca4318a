"""Lets a write take the result of a read, whose own fields are no columns of its rows."""

import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from vlake._errors import InvalidArgumentError

# Its value is the field's name. A column that the caller renames or replaces is no longer a field.
_FIELD_KEY = b"vlake:field"
_POSITION_FIELDS = ("file", "row")
_SEARCH_FIELDS = ("query_index", "distance")
# The path of a data file that a table has written.
_DATA_PATH_PATTERN = r"^[^/]+/data/[0-9]+/[^/]+/[0-9]+-[0-9a-f]{16}\.parquet$"
# By the name that a result gives a row's own column if a field has its name.
_STORED_NAMES = {
    f"columns.{name}": name
    for name in ("id", "vector", "distance", "query_index", *_POSITION_FIELDS)
}


def mark_fields(schema: pa.Schema, names: Iterable[str]) -> pa.Schema:
    """Return the `schema` of a result with metadata on `names`, which are its own fields."""
    for name in names:
        index = schema.get_field_index(name)
        schema = schema.set(index, schema.field(index).with_metadata({_FIELD_KEY: name.encode()}))
    return schema


def restore_columns(rows: pa.Table, id_column: str, vector_column: str) -> pa.Table:
    """Return `rows` with the columns that they have in a table, if they are a result."""
    field_names = [field.name for field in rows.schema if _is_field(field)]
    if not field_names and _has_data_path(rows):
        field_names = _list_unmarked_fields(rows.column_names)
    for name in field_names:
        stored_name = {"id": id_column, "vector": vector_column}.get(name)
        if stored_name is None:
            rows = rows.drop_columns(name)
        elif stored_name not in rows.column_names:
            rows = _rename_column(rows, name, stored_name)
        elif stored_name != name:
            if not _has_equal_values(rows[name], rows[stored_name]):
                raise InvalidArgumentError(
                    f"the result field {name!r} differs from the column {stored_name!r}: "
                    "drop one of them"
                )
            rows = rows.drop_columns(name)
    id_copy = _find_id_copy(rows.column_names, id_column)
    if id_copy is not None and _has_equal_values(rows[id_column], rows[id_copy]):
        rows = rows.drop_columns(id_copy)
    for name, stored_name in _STORED_NAMES.items():
        if name in rows.column_names and stored_name not in rows.column_names:
            rows = _rename_column(rows, name, stored_name)
    reject_unmarked_fields(rows.column_names)
    # The hash of a keyed write covers the metadata, and an earlier release has sent none.
    for index, field in enumerate(rows.schema):
        if _FIELD_KEY in (metadata := field.metadata or {}):
            metadata = {key: value for key, value in metadata.items() if key != _FIELD_KEY}
            field = field.with_metadata(metadata) if metadata else field.remove_metadata()
            rows = rows.set_column(index, field, rows.column(index))
    return rows


def restore_keys(rows: Sequence[Mapping[str, Any]], id_column: str) -> Sequence[Mapping[str, Any]]:
    """As `restore_columns`, for the dicts of an update, whose fields have no metadata."""
    ordered_names = list(dict.fromkeys(itertools.chain.from_iterable(rows)))
    names = set(ordered_names)
    reject_unmarked_fields(names)
    paths = (row["file"] for row in rows if isinstance(row.get("file"), str))
    if "row" in names and any(re.match(_DATA_PATH_PATTERN, path) for path in paths):
        field_names = set(_list_unmarked_fields(ordered_names)) - {"vector", id_column}
        new_names = {} if id_column in names else {"id": id_column}
        names = {new_names.get(name, name) for name in names - (field_names - set(new_names))}
        rows = [{new_names.get(name, name): it for name, it in row.items()} for row in rows]
        rows = [{name: it for name, it in row.items() if name in names} for row in rows]
    if names.isdisjoint(_STORED_NAMES):
        return rows
    id_copy = _find_id_copy(names, id_column)
    if id_copy is not None and all(row.get(id_copy) == row.get(id_column) for row in rows):
        rows = [{name: value for name, value in row.items() if name != id_copy} for row in rows]
        names.remove(id_copy)
    new_names = {name: stored for name, stored in _STORED_NAMES.items() if stored not in names}
    return [{new_names.get(name, name): value for name, value in row.items()} for row in rows]


def _has_data_path(rows: pa.Table) -> bool:
    """Whether `rows` have a position in a table's own data file, as only a result does."""
    if any(rows.column_names.count(name) != 1 for name in _POSITION_FIELDS):
        return False
    paths = rows["file"]
    if not str(paths.type).removeprefix("large_").startswith("string"):
        return False
    paths = paths.cast(pa.large_string())
    return bool(pc.any(pc.match_substring_regex(paths, _DATA_PATH_PATTERN)).as_py())


def _list_unmarked_fields(names: Sequence[str]) -> list[str]:
    """Return the fields of a result that has lost its metadata, and has a position."""
    reject_unmarked_fields(names)
    # A get and a scan have no such fields, so there these names are columns, which follow.
    search_fields = [it for it in names[: names.index("file")] if it in _SEARCH_FIELDS]
    for name in search_fields:
        if f"columns.{name}" not in names:
            raise InvalidArgumentError(
                f"rows has the 'file' and 'row' of a result, and {name!r} may be a field of that "
                f"result or a column. Drop {name!r}, or to store it drop 'file' and 'row'"
            )
    return [*search_fields, *_POSITION_FIELDS, *(it for it in ("id", "vector") if it in names)]


def _find_id_copy(names: Iterable[str], id_column: str) -> str | None:
    """Return the name under which a result with `names` repeats the values of `id_column`."""
    if not {"id", "columns.id", id_column}.issubset(names):
        return None
    return "columns.id" if id_column == "id" else "id"


def reject_unmarked_fields(names: Iterable[object]) -> None:
    """Raise if a result has lost its metadata, and a field would overwrite the row's own column."""
    names = set(names)
    for name in _POSITION_FIELDS if names.issuperset(_POSITION_FIELDS) else ():
        if not names.isdisjoint([f"columns.{name}", f"columns.columns.{name}"]):
            raise InvalidArgumentError(
                f"rows has the columns 'file', 'row' and 'columns.{name}', as the result of a read "
                "does, in which the first two are the row's position. Pass the Arrow result "
                f"itself, or drop those two and rename 'columns.{name}' to {name!r}"
            )


def _is_field(field: Any) -> bool:
    return bool((field.metadata or {}).get(_FIELD_KEY) == field.name.encode())


def _rename_column(rows: pa.Table, name: str, new_name: str) -> pa.Table:
    index = rows.schema.get_field_index(name)
    return rows.set_column(index, rows.field(index).with_name(new_name), rows.column(index))


def _has_equal_values(field: Any, column: Any) -> bool:
    """An id column may be narrower than the field."""
    try:
        return bool(column.cast(field.type).equals(field))
    except pa.ArrowException:
        return False
