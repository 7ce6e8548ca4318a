"""Following a Delta or an Iceberg table."""

import os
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
    location = _load_metadata_location(iceberg)
    for _ in range(_MAX_FAILURE_COUNT):
        try:
            return send_request(location)
        except (InvalidArgumentError, SourceMismatchError, StaleMetadataError):
            # Once the catalog has a newer version, this one is stale and its files may be deleted.
            failed_location, location = location, _load_metadata_location(iceberg)
            if location == failed_location:
                raise
    return send_request(location)


def is_source_absent(error: Exception) -> bool:
    """Whether a sync has failed because the source, or one of its files, does not exist."""
    # This package does not depend on PyIceberg, which defines `NoSuchTableError`.
    return isinstance(error, SourceNotFoundError) or type(error).__name__ == "NoSuchTableError"


def _load_metadata_location(source: CatalogTable) -> str:
    run_blocking(source.refresh)
    return source.metadata_location


def _format_location(location: str | os.PathLike[str] | None) -> str | None:
    return None if location is None else os.fspath(location)
