//! The body of every error response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vlake_core::{Error, ErrorKind};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub code: ErrorCode,
    /// Names the parameter and its value.
    pub message: String,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidArgument,
    Unauthenticated,
    PermissionDenied,
    TableNotFound,
    SnapshotNotFound,
    /// No live row has the `id` of a search.
    RowNotFound,
    /// The lake table of a sync, or one of its files, does not exist.
    SourceNotFound,
    /// The lake table of a sync is not the one that the table follows.
    SourceMismatch,
    /// The version of a sync does not descend from the synced one.
    StaleMetadata,
    /// No call has this path.
    RouteNotFound,
    MethodNotAllowed,
    TableExists,
    /// The table is a backup or a copy, and read-only until it is activated.
    TableInactive,
    IdempotencyKeyReused,
    LoadNotFound,
    /// Another load is open, or another client has resumed or aborted this one.
    LoadConflict,
    /// Send the part again when the rows before it have committed.
    PartOutOfOrder,
    SnapshotExpired,
    TooLarge,
    Overloaded,
    Unavailable,
    /// A stored object is missing or corrupt.
    DataLoss,
    /// Also stands for a code that this release does not know.
    #[serde(other)]
    Internal,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidArgument => 400,
            Self::SourceNotFound => 400,
            Self::SourceMismatch | Self::StaleMetadata => 409,
            Self::Unauthenticated => 401,
            Self::PermissionDenied => 403,
            Self::TableNotFound
            | Self::SnapshotNotFound
            | Self::RowNotFound
            | Self::LoadNotFound
            | Self::RouteNotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::TableExists
            | Self::TableInactive
            | Self::IdempotencyKeyReused
            | Self::LoadConflict
            | Self::PartOutOfOrder => 409,
            Self::SnapshotExpired => 410,
            Self::TooLarge => 413,
            Self::Overloaded => 429,
            Self::DataLoss | Self::Internal => 500,
            Self::Unavailable => 503,
        }
    }

    /// Whether the same request may succeed later. Repeat a write with its idempotency key.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable)
    }
}

impl From<ErrorKind> for ErrorCode {
    fn from(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::InvalidArgument => Self::InvalidArgument,
            ErrorKind::Unauthenticated => Self::Unauthenticated,
            ErrorKind::PermissionDenied => Self::PermissionDenied,
            ErrorKind::TableNotFound => Self::TableNotFound,
            ErrorKind::SnapshotNotFound => Self::SnapshotNotFound,
            ErrorKind::RowNotFound => Self::RowNotFound,
            ErrorKind::SourceNotFound => Self::SourceNotFound,
            ErrorKind::SourceMismatch => Self::SourceMismatch,
            ErrorKind::StaleMetadata => Self::StaleMetadata,
            ErrorKind::TableExists => Self::TableExists,
            ErrorKind::TableInactive => Self::TableInactive,
            ErrorKind::IdempotencyKeyReused => Self::IdempotencyKeyReused,
            ErrorKind::LoadNotFound => Self::LoadNotFound,
            ErrorKind::LoadConflict => Self::LoadConflict,
            ErrorKind::PartOutOfOrder => Self::PartOutOfOrder,
            ErrorKind::SnapshotExpired => Self::SnapshotExpired,
            ErrorKind::TooLarge => Self::TooLarge,
            ErrorKind::Overloaded => Self::Overloaded,
            ErrorKind::Unavailable | ErrorKind::Conflict | ErrorKind::Fenced => Self::Unavailable,
            ErrorKind::ObjectNotFound | ErrorKind::Corrupt => Self::DataLoss,
            ErrorKind::Internal => Self::Internal,
        }
    }
}

impl From<Error> for ErrorBody {
    fn from(error: Error) -> Self {
        Self { code: error.kind().into(), message: error.to_string() }
    }
}
