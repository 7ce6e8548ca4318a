"""Following a Delta or an Iceberg table."""

import os
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

from vlake._errors import (
    InvalidArgumentError,
    SourceMismatchError,
    SourceNotFoundError,
    StaleMetadataError,
)
from vlake._event_loop import run_blocking
from vlake._transport import Transport, encode_json

# How often a failed sync is repeated because the catalog has a newer version.
_MAX_FAILURE_COUNT = 3
_MAX_REPLACEMENT_COUNT = 10
_COUNT_FIELDS = ("added_file_count", "removed_file_count", "deleted_row_count")
# The node's command names one metadata file, and so abandons each commit after that.
_REPLACEMENT_ADVICE = (
    ", call sync with replace_source=True. If the source has had no commit since, run: vlake sync "
)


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
    """The lake table that a table follows. `version` is a Delta version or an Iceberg snapshot.

    `epoch` increases with each first sync and each `replace_source`.
    """

    location: str
    version: str
    epoch: int = field(default=0, compare=False)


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
    replaced_epoch: int | None,
) -> Any:
    """Return the response of the sync call. With `replaced_epoch`, it replaces the source.

    By `seen_snapshot` the node recognizes a table that was detached or dropped meanwhile.
    """
    request: dict[str, object] = {
        "delta": _format_location(delta),
        "skip_null_vectors": skip_null_vectors,
        "seen_snapshot": seen_snapshot,
        "replace_source": replaced_epoch is not None,
        "expected_epoch": replaced_epoch,
    }

    def send_request(location: str | None) -> Any:
        body = encode_json(request | {"iceberg": location})
        return transport.run_job(f"{table_path}/sync", body, "is_changed")

    if iceberg is None or isinstance(iceberg, str | os.PathLike):
        return send_request(_format_location(iceberg))
    for _ in range(_MAX_REPLACEMENT_COUNT):
        location, response = _sync_newest_version(iceberg, send_request)
        if not request["replace_source"] or _load_metadata_location(iceberg) == location:
            return response
        # The replacement has abandoned a commit that a writer made after the catalog's response,
        # unless a plain sync accepts it.
        request |= {"replace_source": False, "expected_epoch": None}
        try:
            _, later = _sync_newest_version(iceberg, send_request)
        except StaleMetadataError as error:
            failure = error
            request |= {"replace_source": True, "expected_epoch": response["source"]["epoch"]}
        else:
            totals = {name: response[name] + later[name] for name in _COUNT_FIELDS}
            return later | totals | {"is_changed": response["is_changed"] or later["is_changed"]}
    raise failure


def _sync_newest_version(
    source: CatalogTable, send_request: Callable[[str], Any]
) -> tuple[str, Any]:
    """Return the metadata location that was synced, and the response."""
    location, failure_count = _load_metadata_location(source), 0
    while True:
        try:
            return location, send_request(location)
        except (InvalidArgumentError, SourceMismatchError, StaleMetadataError) as error:
            # Once the catalog has a newer version, this one is stale and its files may be deleted.
            failed_location, location = location, _load_metadata_location(source)
            failure_count += 1
            if location == failed_location or failure_count > _MAX_FAILURE_COUNT:
                error.args = (str(error).replace(", run: vlake sync ", _REPLACEMENT_ADVICE),)
                raise


def is_source_absent(error: Exception) -> bool:
    """Whether a sync has failed because the source, or one of its files, does not exist."""
    # This package does not depend on PyIceberg, which defines `NoSuchTableError`.
    return isinstance(error, SourceNotFoundError) or type(error).__name__ == "NoSuchTableError"


def _load_metadata_location(source: CatalogTable) -> str:
    run_blocking(source.refresh)
    return source.metadata_location


def _format_location(location: str | os.PathLike[str] | None) -> str | None:
    return None if location is None else os.fspath(location)
