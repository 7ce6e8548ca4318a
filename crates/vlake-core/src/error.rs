//! The error type of all crates. Its kind tells the caller what to do next.

use std::fmt::Display;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request is malformed. Nothing was committed.
    InvalidArgument,
    Unauthenticated,
    PermissionDenied,
    TableNotFound,
    /// The snapshot is newer than the newest.
    SnapshotNotFound,
    /// No live row has the id.
    RowNotFound,
    /// The lake table of a sync, or one of its files, does not exist.
    SourceNotFound,
    /// The lake table of a sync is not the one to which the table is bound.
    SourceMismatch,
    /// The version of a sync is not known to be the synced one or a later one.
    StaleMetadata,
    TableExists,
    /// The table is a backup or a copy, and read-only until it is activated.
    TableInactive,
    IdempotencyKeyReused,
    /// No load that can be continued has the key.
    LoadNotFound,
    /// The state of a load forbids the request. Nothing was committed.
    LoadConflict,
    /// The load lacks the rows before this part. Nothing was committed.
    PartOutOfOrder,
    SnapshotExpired,
    /// The request exceeds a documented limit.
    TooLarge,
    /// The node has no capacity left. A retry is safe.
    Overloaded,
    /// The store or a peer did not answer. A write may or may not have been applied.
    Unavailable,
    /// An object is absent from the store.
    ObjectNotFound,
    /// Stored or cached bytes failed a checksum or a structural check.
    Corrupt,
    /// The catalog state no longer admits the operation. Plan it again on a newer snapshot.
    Conflict,
    /// The operation's `seen_snapshot` is below the fence. Stage its objects again.
    Fenced,
    Internal,
}

/// What a refused call was short of. It is the `reason` label of the refusal metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    Cpu,
    Memory,
    Peers,
    Store,
    Committer,
    /// The rows that a table's index has not yet absorbed.
    Index,
}

impl Resource {
    pub const ALL: [Self; 6] =
        [Self::Cpu, Self::Memory, Self::Peers, Self::Store, Self::Committer, Self::Index];

    pub fn get_label(self) -> &'static str {
        match self {
            Self::Cpu => "cpu",
            Self::Memory => "memory",
            Self::Peers => "peers",
            Self::Store => "store",
            Self::Committer => "committer",
            Self::Index => "index",
        }
    }
}

/// Cloneable, so that one failure reaches every waiter of a shared request, and serializable, so
/// that it crosses an RPC. The source stays in the process that saw it.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct Error {
    kind: ErrorKind,
    message: String,
    exhausted_resource: Option<Resource>,
    #[serde(skip)]
    source: Option<Arc<dyn std::error::Error + Send + Sync>>,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), exhausted_resource: None, source: None }
    }

    /// A refusal, which must have had no effect. The node counts it when it reaches the client.
    pub fn overloaded(resource: Resource, message: impl Into<String>) -> Self {
        Self { exhausted_resource: Some(resource), ..Self::new(ErrorKind::Overloaded, message) }
    }

    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::InvalidArgument, message)
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    pub fn corrupt(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Corrupt, message)
    }

    pub fn conflict(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Conflict, message)
    }

    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Internal, message)
    }

    /// Keeps `source` and appends its text to the message.
    pub fn with_source(mut self, source: impl std::error::Error + Send + Sync + 'static) -> Self {
        self.message = format!("{}: {source}", self.message);
        self.source = Some(Arc::new(source));
        self
    }

    /// Prefixes the message, for example with the path of the object.
    pub fn with_context(mut self, context: impl Display) -> Self {
        self.message = format!("{context}: {}", self.message);
        self
    }

    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    /// What [`Self::with_source`] kept, if it is a `T`.
    pub fn get_source<T: std::error::Error + 'static>(&self) -> Option<&T> {
        self.source.as_deref()?.downcast_ref()
    }

    /// The reason of a refusal.
    pub fn get_exhausted_resource(&self) -> Option<Resource> {
        self.exhausted_resource
    }

    /// Whether an object is missing or corrupt, so that a retry of the read cannot succeed.
    pub fn is_damage(&self) -> bool {
        matches!(self.kind, ErrorKind::Corrupt | ErrorKind::ObjectNotFound)
    }
}
