"""The exceptions for the error codes of the HTTP API."""


class VlakeError(Exception):
    """A failed call. `code` is the error code of the HTTP API."""

    code = "internal"
    # Whether an earlier attempt of the request may have been applied.
    follows_failed_attempt = False
    # Whether such an attempt has had no response, and so may also be applied later.
    follows_unanswered_attempt = False


class InvalidArgumentError(VlakeError, ValueError):
    """The request is malformed. Nothing was committed."""

    code = "invalid_argument"


class TooLargeError(VlakeError, ValueError):
    """The request exceeds a limit. Nothing was committed."""

    code = "too_large"


class TableNotFoundError(VlakeError):
    """The table does not exist."""

    code = "table_not_found"


class RowNotFoundError(VlakeError):
    """No live row has the `id` of a search."""

    code = "row_not_found"


class TableExistsError(VlakeError):
    """A table has this name already."""

    code = "table_exists"


class TableInactiveError(VlakeError):
    """The table is a backup or a copy, and read-only until `Table.activate`."""

    code = "table_inactive"


class SnapshotExpiredError(VlakeError):
    """The snapshot is older than the table's retention."""

    code = "snapshot_expired"


class StaleMetadataError(VlakeError):
    """The source's version does not descend from the synced one. Nothing changed."""

    code = "stale_metadata"


class SourceMismatchError(VlakeError):
    """The lake table is not the one that the table follows. Nothing changed."""

    code = "source_mismatch"


class SourceNotFoundError(InvalidArgumentError):
    """The lake table, or one of its files, does not exist. Nothing changed."""

    code = "source_not_found"


class UnavailableError(VlakeError):
    """No node answered within `retry_timeout`. A write was applied wholly or not at all."""

    code = "unavailable"


class NoResponseError(UnavailableError):
    """An attempt got no response from a node, so a write may still commit after later ones."""


class LoadConflictError(VlakeError):
    """Another load is open, or another client has resumed or aborted this one."""

    code = "load_conflict"


_ERROR_TYPES = {error_type.code: error_type for error_type in VlakeError.__subclasses__()}
_ERROR_TYPES[SourceNotFoundError.code] = SourceNotFoundError


def create_error(code: str, message: str) -> VlakeError:
    """Return the exception for an error response."""
    error = _ERROR_TYPES.get(code, VlakeError)(message)
    error.code = code
    return error
