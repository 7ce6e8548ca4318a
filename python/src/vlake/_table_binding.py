"""Keeps all requests of a call on one table, although an alias may change or a table be dropped."""

import contextlib
from collections.abc import Mapping
from dataclasses import dataclass, fields
from numbers import Integral
from typing import Any
from urllib.parse import quote

import pyarrow as pa

from vlake._errors import InvalidArgumentError, TableNotFoundError
from vlake._http import StalledAttempts
from vlake._transport import Transport

_UUID_HEADER = "Vlake-Table-Uuid"
_ALIAS_HEADER = "Vlake-Alias"
_MAX_RECORDED_SNAPSHOT_COUNT = 4096


def get_table_path(name: str, resource: str = "tables") -> str:
    """Return the URL path of a table or an alias."""
    if not name.strip("."):
        raise InvalidArgumentError(f"table name {name!r} is not valid")
    return f"/v1/{resource}/{quote(name, safe='')}"


@dataclass(frozen=True)
class TableIdentity:
    """The fields of a table's status that never change."""

    name: str
    uuid: str
    dimension: int
    id_type: str
    id_column: str
    vector_column: str


class TableSnapshot(int):
    """A snapshot number that identifies its table."""

    table_uuid: str


class TableHistory:
    """The tables that `name` has had for one `Table`. `latest` may be outdated."""

    def __init__(self, name: str, status: Mapping[str, Any]) -> None:
        self.name, self.path = name, get_table_path(name)
        self._alias_tables: dict[str, TableIdentity] = {}
        self._snapshot_tables: dict[int, TableIdentity] = {}
        self.latest = self.record_status(status)

    def record_status(self, status: Mapping[str, Any]) -> TableIdentity:
        """Return the table of a response of the status call on `name`."""
        table = TableIdentity(**{it.name: status.get(it.name, "") for it in fields(TableIdentity)})
        if table.name != self.name:
            self._alias_tables[table.uuid] = table
        self.latest = table
        return table

    def record_snapshot(self, table: TableIdentity, response: object) -> None:
        """Record that the snapshot of a response belongs to `table`."""
        if isinstance(response, pa.Table):
            snapshot = (response.schema.metadata or {}).get(b"snapshot")
        else:
            snapshot = response.get("snapshot") if isinstance(response, dict) else None
        if snapshot is None:
            return
        self._snapshot_tables.pop(int(snapshot), None)
        self._snapshot_tables[int(snapshot)] = table
        if len(self._snapshot_tables) > _MAX_RECORDED_SNAPSHOT_COUNT:
            # Another thread may be changing the dict.
            with contextlib.suppress(KeyError, RuntimeError):
                del self._snapshot_tables[next(iter(self._snapshot_tables))]

    def find_table(
        self, transport: Transport, snapshot: object, cursor: object
    ) -> TableIdentity | None:
        """Return the table of `cursor` or `snapshot`, if it is one that the name has had."""
        if isinstance(cursor, bytes):
            cursor = cursor.decode()
        if isinstance(cursor, str) and "." in cursor:
            return self._alias_tables.get(cursor.partition(".")[0])
        table: TableIdentity | None
        if isinstance(snapshot, TableSnapshot):
            table = self._alias_tables.get(snapshot.table_uuid, self.latest)
            if table.uuid != snapshot.table_uuid:
                table = self.record_status(transport.read(self.path))
            if table.uuid != snapshot.table_uuid:
                raise InvalidArgumentError(
                    f"snapshot {snapshot} belongs to another table than {self.name!r} has now. "
                    f"Open that table by its own name"
                )
            return table
        number = int(snapshot) if isinstance(snapshot, Integral) else None
        if number is None or (table := self._snapshot_tables.get(number)) is None:
            return None
        # Only its drop takes a table's own name from it, and the read then fails.
        if table.name == self.name and table == self.latest:
            return table
        status = transport.read(self.path)
        current_table = self.record_status(status)
        # A table that is created again continues the snapshot numbers of its name.
        if table.name == current_table.name == self.name:
            return current_table
        # All tables count their snapshots from 1.
        if current_table != table and number <= status["snapshot"]:
            raise InvalidArgumentError(
                f"snapshot {number} is ambiguous: {self.name!r} has returned it from table "
                f"{table.name!r}, and now points to table {current_table.name!r}, which has also "
                f"reached it. Open the table to read by its own name"
            )
        return table

    def format_cursor(self, table: TableIdentity, cursor: str) -> str:
        """Begin the cursor of a search through an alias with the uuid of its table."""
        return cursor if table.name == self.name else f"{table.uuid}.{cursor}"


def parse_cursor(cursor: str | bytes) -> str:
    """Return the node's cursor in the result of `TableHistory.format_cursor`."""
    return (cursor.decode() if isinstance(cursor, bytes) else cursor).rpartition(".")[2]


class BoundTransport(Transport):
    """Sends the requests of one call through `parent`, with the uuid of `table`.

    Without a given `table`, the first request names the one that `history` has seen last. If the
    node refuses that one before anything was applied, the call is bound to the current table.
    """

    def __init__(
        self, parent: Transport, history: TableHistory, table: TableIdentity | None
    ) -> None:
        self._parent, self._history = parent, history
        self._timeout, self.retry_timeout = parent._timeout, parent.retry_timeout
        self.table = table or history.latest
        self._is_resolved = table is not None

    def resolve_table(self) -> None:
        """Bind the call to the table that the name has now."""
        self.table = self._history.record_status(self._parent.read(self._history.path))
        self._is_resolved = True

    def _call(
        self,
        method: str,
        path: str,
        body: Any,
        headers: dict[str, str],
        stalled_attempts: StalledAttempts | None = None,
    ) -> Any:
        call = path.removeprefix(self._history.path)
        if call == path:
            return self._parent._call(method, path, body, headers, stalled_attempts)
        is_write = "Idempotency-Key" in headers
        while True:
            path = get_table_path(self.table.name) + call if self._is_resolved else path
            headers = headers | {_UUID_HEADER: self.table.uuid}
            if is_write and self.table.name != self._history.name:
                # A dropped table with the name of the alias may have the key.
                headers[_ALIAS_HEADER] = self._history.name
            try:
                response = self._parent._call(method, path, body, headers, stalled_attempts)
            except TableNotFoundError as error:
                if self._is_resolved or _UUID_HEADER not in str(error):
                    raise
                self.resolve_table()
                if is_write and error.follows_failed_attempt:
                    raise
                # A read follows its alias also if that table is dropped next.
                self._is_resolved = is_write
            else:
                self._is_resolved = True
                self._history.record_snapshot(self.table, response)
                return response
