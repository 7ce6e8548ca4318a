"""Following a Delta or an Iceberg table."""

import os
import time
from dataclasses import dataclass
from typing import Any, Protocol

from vlake._errors import InvalidArgumentError, UnavailableError
from vlake._transport import Transport, encode_json

_ABSENT_SOURCE_PREFIX = "no source table: "
_MAX_SUPERSEDED_COUNT = 20


class CatalogTable(Protocol):
    """A table of any catalog of PyIceberg."""

    @property
    def metadata_location(self) -> str:
        """The metadata file of the version that was loaded last."""

    def refresh(self) -> object:
        """Load the current version."""


DeltaLocation = str | os.PathLike[str]
IcebergLocation = str | os.PathLike[str] | CatalogTable


@dataclass(frozen=True)
class SourceStatus:
    """The lake table that a table follows. `version` is a Delta version or an Iceberg snapshot."""

    location: str
    version: str


@dataclass(frozen=True)
class SyncResult:
    """`snapshot` is equal to `source`. `deleted_row_count` is of the files that stay."""

    snapshot: int
    source: SourceStatus
    is_changed: bool
    added_file_count: int
    removed_file_count: int
    deleted_row_count: int


def sync_table(
    transport: Transport,
    table_path: str,
    delta: DeltaLocation | None,
    iceberg: IcebergLocation | None,
    skip_null_vectors: bool,
    seen_snapshot: int,
) -> Any:
    """Return the response of the sync call.

    `seen_snapshot` precedes the request to the catalog. By it the node recognizes a late answer,
    an attempt that a later sync has superseded, and a table that was detached or dropped meanwhile.
    """
    request: dict[str, object] = {
        "delta": _format_location(delta),
        "skip_null_vectors": skip_null_vectors,
        "seen_snapshot": seen_snapshot,
        "handles_superseded": True,
    }

    def send_request(**fields: object) -> Any:
        return transport.run_job(f"{table_path}/sync", encode_json(request | fields), "is_changed")

    def send_catalog_response(location: str) -> Any:
        time_ms = time.time_ns() // 1_000_000
        return send_request(iceberg=location, ignore_older=True, catalog_response_time_ms=time_ms)

    def send_current_version(source: CatalogTable) -> Any:
        location = _load_metadata_location(source)
        try:
            return send_catalog_response(location)
        except InvalidArgumentError:
            # The files of a version may be deleted as soon as the catalog has a newer one.
            newer_location = _load_metadata_location(source)
            if newer_location == location:
                raise
        return send_catalog_response(newer_location)

    if iceberg is None or isinstance(iceberg, str | os.PathLike):
        for _ in range(_MAX_SUPERSEDED_COUNT):
            response = send_request(iceberg=_format_location(iceberg))
            if not response.get("is_superseded"):
                return response
            request["seen_snapshot"] = response["snapshot"]
        raise UnavailableError(
            f"another sync has changed the table during each of {_MAX_SUPERSEDED_COUNT} attempts"
        )
    if callable(get_name := getattr(iceberg, "name", None)):
        request["catalog_identifier"] = ".".join(get_name())
    response = send_current_version(iceberg)
    if not response.get("is_superseded"):
        return response
    # A second sync that comes in between has asked the catalog after this call began.
    request["seen_snapshot"] = response["snapshot"]
    return send_current_version(iceberg)


def is_source_absent(error: Exception) -> bool:
    """Whether a sync has failed because the source, or one of its files, does not exist."""
    if isinstance(error, InvalidArgumentError):
        return str(error).startswith(_ABSENT_SOURCE_PREFIX)
    # This package does not depend on PyIceberg, which defines that class.
    return type(error).__name__ == "NoSuchTableError"


def _load_metadata_location(source: CatalogTable) -> str:
    """Return the current metadata file of the table that has the name of `source` now."""
    try:
        source.refresh()
    except ValueError as error:
        # PyIceberg refuses to refresh an object whose name belongs to another table.
        catalog, get_name = getattr(source, "catalog", None), getattr(source, "name", None)
        if "UUID" not in str(error) or catalog is None or get_name is None:
            raise
        source = catalog.load_table(get_name())
    return source.metadata_location


def _format_location(location: str | os.PathLike[str] | None) -> str | None:
    return None if location is None else os.fspath(location)
