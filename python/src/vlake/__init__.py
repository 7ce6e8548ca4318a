"""The Python client of vlake. Start with `connect`."""

from vlake._connection import Connection, connect
from vlake._errors import (
    InvalidArgumentError,
    SnapshotExpiredError,
    TableExistsError,
    TableNotFoundError,
    TooLargeError,
    UnavailableError,
    VlakeError,
)
from vlake._table import (
    BackupResult,
    RebuildFailure,
    RebuildProgress,
    Table,
    TableStatus,
    WriteResult,
)

__all__ = [
    "BackupResult",
    "Connection",
    "InvalidArgumentError",
    "RebuildFailure",
    "RebuildProgress",
    "SnapshotExpiredError",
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
