"""Connections to a cluster or to a local node."""

import os
import re
from collections.abc import Mapping, Sequence
from typing import Literal

from vlake._errors import InvalidArgumentError
from vlake._event_loop import run_blocking
from vlake._local_node import LocalNode
from vlake._table import Table, describe_attributes
from vlake._table_binding import TableHistory, get_table_path
from vlake._transport import Transport, encode_json

_URL_SCHEMES = ("http://", "https://")


def connect(
    location: str | os.PathLike[str] | Sequence[str],
    *,
    token: str | None = None,
    timeout: float = 60.0,
    retry_timeout: float = 30.0,
) -> "Connection":
    """Connect to the nodes at one or several URLs, or start a node on a store.

    A store is a directory, or an `s3://` or `az://` URL.
    Its node serves only this connection, and does not join a cluster that uses the store.
    `token` defaults to the environment variable `VLAKE_TOKEN`. An attempt fails after `timeout`
    seconds without a response. A failed call goes to each other node, and is then repeated for
    `retry_timeout` seconds.
    """
    if isinstance(location, str | os.PathLike):
        location = os.fspath(location)
        if re.fullmatch(r"[^/]+:\d+/?", location):
            raise InvalidArgumentError(
                f"location {location!r} needs http:// before it, or ./ if it is a directory"
            )
        if not location.startswith(_URL_SCHEMES):
            node = run_blocking(LocalNode, os.path.expanduser(location))
            return Connection(Transport([node.url], node.token, timeout, retry_timeout), node)
        location = [location]
    if not location or not all(url.startswith(_URL_SCHEMES) for url in location):
        raise InvalidArgumentError(f"location {location!r} must list http:// or https:// URLs")
    token = token or os.environ.get("VLAKE_TOKEN")
    return Connection(Transport(list(location), token, timeout, retry_timeout), None)


class Connection:
    """The tables of one store, from `connect`. Threads may share it."""

    def __init__(self, transport: Transport, local_node: LocalNode | None) -> None:
        self._transport = transport
        self._local_node = transport.local_node = local_node

    def __reduce__(self) -> tuple[object, ...]:
        return Connection, (self._transport, None)

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the sockets, and stop the local node if `connect` started one."""
        self._transport.close()
        if self._local_node is not None:
            run_blocking(self._local_node.stop)

    def create_table(
        self,
        name: str,
        dimension: int,
        *,
        metric: Literal["cosine", "l2", "dot"] = "cosine",
        id_type: Literal["int64", "string"] = "int64",
        id_column: str = "id",
        vector_column: str = "vector",
        retention_seconds: int = 86_400,
        attributes: Sequence[str] = (),
        attribute_types: Mapping[str, str] | None = None,
    ) -> Table:
        """Create an empty table. Raise `TableExistsError` if the name is taken.

        `attributes` are the columns that searches can filter on. Each has the type of its first
        values, unless `attribute_types` gives it one.
        """
        request = {
            "name": name,
            "dimension": dimension,
            "metric": metric,
            "id_type": id_type,
            "id_column": id_column,
            "vector_column": vector_column,
            "retention_seconds": retention_seconds,
        } | describe_attributes(attributes, attribute_types)
        response = self._transport.write("/v1/tables", encode_json(request))
        return Table(self._transport, TableHistory(name, response), self)

    def open_table(self, name: str) -> Table:
        """Return an existing table, or raise `TableNotFoundError`.

        If `name` is an alias, each call reaches the table that the alias has then.
        """
        status = self._transport.read(get_table_path(name))
        return Table(self._transport, TableHistory(name, status), self)

    def set_alias(self, alias: str, table: str) -> None:
        """Create `alias`, or point it to another table in one atomic step."""
        body = encode_json({"table": table})
        self._transport.write(get_table_path(alias, "aliases"), body, method="PUT")

    def delete_alias(self, alias: str) -> None:
        """Delete `alias`. Its table stays."""
        self._transport.write(get_table_path(alias, "aliases"), method="DELETE")

    def list_aliases(self) -> dict[str, str]:
        """Return the table of each alias."""
        return {it["alias"]: it["table"] for it in self._transport.read("/v1/aliases")["aliases"]}

    def list_tables(self) -> list[str]:
        """Return the sorted table names."""
        return list(self._transport.read("/v1/tables"))

    def release_node(self, node: str) -> None:
        """Declare that one of a purge's `waiting_nodes` is gone for good, with its caches."""
        self._transport.write("/v1/cluster/release-node", encode_json({"node": node}))

    def drop_table(self, name: str) -> None:
        """Drop a table. Its files are deleted after its retention, except registered ones."""
        self._transport.write(get_table_path(name), method="DELETE")
