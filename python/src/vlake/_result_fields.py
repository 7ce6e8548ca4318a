"""Lets a write take the result of a read, whose own fields are no columns of its rows."""

from collections.abc import Iterable
from typing import Any

import pyarrow as pa

from vlake._errors import InvalidArgumentError

# Its value is the field's name. A column that the caller renames or replaces is no longer a field.
_FIELD_KEY = b"vlake:field"
_POSITION_FIELDS = ("file", "row")


def mark_fields(schema: pa.Schema, names: Iterable[str]) -> pa.Schema:
    """Return the `schema` of a result with metadata on `names`, which are its own fields."""
    for name in names:
        index = schema.get_field_index(name)
        schema = schema.set(index, schema.field(index).with_metadata({_FIELD_KEY: name.encode()}))
    return schema


def restore_columns(rows: pa.Table, id_column: str, vector_column: str) -> pa.Table:
    """Return `rows` with the columns that they have in a table, if they are a result."""
    for name in [field.name for field in rows.schema if _is_field(field)]:
        stored_name = {"id": id_column, "vector": vector_column}.get(name)
        has_own_column = f"columns.{name}" in rows.column_names
        if stored_name is None:
            # A distance is a value that the caller may want to store.
            if name in _POSITION_FIELDS or has_own_column:
                rows = rows.drop_columns(name)
        elif stored_name not in rows.column_names:
            rows = _rename_column(rows, name, stored_name)
        elif stored_name != name and _has_equal_values(rows[name], rows[stored_name]):
            rows = rows.drop_columns(name)
        if has_own_column and name not in rows.column_names:
            rows = _rename_column(rows, f"columns.{name}", name)
    reject_unmarked_fields(rows.column_names)
    return rows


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
