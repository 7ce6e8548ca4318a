"""The Python client of vlake. Start with `connect`."""

from vlake._connection import Connection, connect
from vlake._errors import (
    InvalidArgumentError,
    NoResponseError,
    RowNotFoundError,
    SnapshotExpiredError,
    SourceMismatchError,
    SourceNotFoundError,
    StaleMetadataError,
    TableExistsError,
    TableNotFoundError,
    TooLargeError,
    UnavailableError,
    VlakeError,
)
from vlake._sync import SourceStatus, SyncResult
from vlake._table import (
    BackupResult,
    ClassRecall,
    PurgeResult,
    RebuildFailure,
    RebuildProgress,
    RecallStatus,
    Table,
    TableStatus,
    WriteResult,
)

__all__ = [
    "BackupResult",
    "ClassRecall",
    "Connection",
    "InvalidArgumentError",
    "NoResponseError",
    "PurgeResult",
    "RebuildFailure",
    "RebuildProgress",
    "RecallStatus",
    "RowNotFoundError",
    "SnapshotExpiredError",
    "SourceMismatchError",
    "SourceNotFoundError",
    "SourceStatus",
    "StaleMetadataError",
    "SyncResult",
    "Table",
    "TableExistsError",
    "TableNotFoundError",
    "TableStatus",
    "TooLargeError",
    "UnavailableError",
    "VlakeError",
    "WriteResult",
    "connect",
]
