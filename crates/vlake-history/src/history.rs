//! The record of one run. All times are measured on one monotonic clock from the start of the run.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::proxy::ProxyFault;
use crate::vectors::{Metric, Query};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub tables: Vec<Table>,
    pub writes: Vec<Write>,
    pub calls: Vec<Call>,
    /// The nodes that clients call are `0..serving_node_count`; index-only nodes follow them.
    pub serving_node_count: usize,
    pub episodes: Vec<Episode>,
    /// The store's late responses, which the proxies have measured. They may overlap.
    #[serde(default)]
    pub store_stalls: Vec<Range<Duration>>,
    pub faults_ended_at: Duration,
    pub file_reads: Vec<FileRead>,
    /// The objects that stayed in the store after the last drop of their table.
    pub uncollected_files: Vec<String>,
    pub processes: Vec<ProcessReport>,
    pub damage: Option<Damage>,
    /// Scans that the nodes' last processes sent to shard owners, according to their metrics.
    pub peer_scan_count: usize,
    /// Successful searches of the load clients that `calls` omits.
    pub unrecorded_answer_count: usize,
    #[serde(default)]
    pub row_changes: RowChangeHistory,
}

/// The acknowledged calls on a table of its own, whose rows `0..ROW_CHANGE_ID_COUNT` exist before all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowChangeHistory {
    pub writes: Vec<RowChange>,
    /// The snapshot of each scan, and its rows.
    pub scans: Vec<(u64, Vec<ScannedRow>)>,
    /// Responses that no retry cures.
    pub refusals: Vec<String>,
    /// Whether a write was never acknowledged, so that the scans cannot be checked.
    pub has_unknown_write: bool,
}

/// The id, and the value of each client's column.
pub type ScannedRow = (u64, Vec<Option<u64>>);

pub const ROW_CHANGE_ID_COUNT: u64 = 60;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowChange {
    pub kind: RowChangeKind,
    pub ids: Range<u64>,
    pub snapshot: u64,
    pub filter_snapshot: Option<u64>,
    pub row_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowChangeKind {
    /// By id only of the rows that no client deletes or upserts.
    Update {
        column: usize,
        value: u64,
    },
    Delete,
    /// Its rows have no values.
    Upsert,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    /// Seeds the vectors of the rows and queries.
    pub seed: u64,
    pub dimension: usize,
    pub metric: Metric,
    pub has_string_ids: bool,
    pub retention: Duration,
    /// Whether the workload drops and recreates this table.
    pub is_recreated: bool,
}

/// One logical write. It has several calls if it was repeated with an idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub table: usize,
    pub kind: WriteKind,
    pub has_idempotency_key: bool,
    /// One of a burst that exceeds a node's capacity, so it may get 429.
    pub is_burst: bool,
    /// Sent with `defer`, so its rows may be invisible until a flush.
    pub is_deferred: bool,
    pub files: Vec<DataFile>,
    /// The ids of a delete or an upsert.
    pub hidden_ids: Vec<u64>,
    pub compaction: Option<Compaction>,
}

/// A registered file that replaces others. It has all their rows, deleted or not, in another order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compaction {
    pub path: String,
    pub rows: Vec<Row>,
    pub removed_paths: Vec<String>,
}

impl Write {
    /// Returns a write without rows, ids or options.
    pub fn new(table: usize, kind: WriteKind) -> Self {
        let (has_idempotency_key, is_burst, is_deferred, files, hidden_ids) = Default::default();
        Self {
            table,
            kind,
            has_idempotency_key,
            is_burst,
            is_deferred,
            files,
            hidden_ids,
            compaction: None,
        }
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = &Row> {
        self.files.iter().flat_map(|file| &file.rows)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    Append,
    Upsert,
    Register,
    Compact,
    Delete,
    Drop,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataFile {
    /// Set for a file that the client wrote to the store and registered in place.
    pub registered_path: Option<String>,
    pub rows: Vec<Row>,
}

/// No two rows of a table have both the same id and the same position in their first files, so that a
/// search result identifies the write that it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub id: u64,
    /// Unique in the table. It determines the vector, and is stored in the column `serial`.
    pub serial: u64,
}

impl Row {
    /// The value of the attribute `group`.
    pub fn get_group(self) -> u64 {
        self.serial % 100
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub node: usize,
    pub table: usize,
    pub sent_at: Duration,
    pub returned_at: Duration,
    pub request: Request,
    pub response: Response,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Create,
    /// An index into [`History::writes`].
    Write(usize),
    /// An append whose last row has a wrong dimension.
    InvalidAppend,
    /// An append with the idempotency key of this acknowledged write, and with other content.
    ReusedKey(usize),
    Search(Search),
    Status,
    /// One page of the files of `snapshot`, or of the newest snapshot.
    ListFiles {
        offset: usize,
        snapshot: Option<u64>,
    },
    ListSnapshots,
    Sample,
    Flush,
    Rebuild,
    Gc,
    Verify,
}

impl Request {
    pub fn get_pinned_snapshot(&self) -> Option<u64> {
        match *self {
            Self::Search(Search { snapshot, .. }) | Self::ListFiles { snapshot, .. } => snapshot,
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Search {
    pub query: Query,
    pub k: usize,
    pub snapshot: Option<u64>,
    pub exact: bool,
    pub rescore: bool,
    pub reads_serial_column: bool,
    /// Whether the query is sent to `search-batch`, between two others.
    pub is_batched: bool,
    pub selection: Selection,
}

/// Which rows a search may return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selection {
    All,
    /// A filter on the attribute `group`.
    GroupsBelow(u64),
    /// A filter on the id.
    Id(u64),
    /// A `get` in place of a search. The client computes the distances from the returned vectors.
    Get(u64),
    /// A search by the id of this row, whose vector is the query.
    SimilarTo(Row),
}

impl Selection {
    pub fn matches(self, row: Row) -> bool {
        match self {
            Self::All => true,
            Self::GroupsBelow(end) => row.get_group() < end,
            Self::Id(id) | Self::Get(id) => row.id == id,
            Self::SimilarTo(query_row) => row != query_row,
        }
    }
}

impl Search {
    /// Returns a top-10 search with default settings.
    pub fn new(query: Query) -> Self {
        Self {
            query,
            k: 10,
            snapshot: None,
            exact: false,
            rescore: false,
            reads_serial_column: false,
            is_batched: false,
            selection: Selection::All,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// Success of a create, drop or rebuild request.
    Accepted,
    Commit(Commit),
    Answer(Answer),
    Status(Status),
    Listing(Listing),
    SnapshotListing(SnapshotListing),
    Sample(Sample),
    Flush(Commit),
    Gc(GcRound),
    Verification {
        problems: Vec<String>,
    },
    Error {
        status: u16,
        code: String,
        message: String,
        has_retry_after: bool,
    },
    /// A connection error or a timeout.
    Lost(String),
    /// A body that does not have the documented shape.
    Malformed(String),
}

impl Response {
    pub fn is_success(&self) -> bool {
        !matches!(self, Self::Error { .. } | Self::Lost(_) | Self::Malformed(_))
    }

    /// Whether the API allows or requires the client to send the request again.
    pub fn is_transient_failure(&self) -> bool {
        matches!(self, Self::Lost(_) | Self::Error { status: 429 | 500.., .. })
    }

    pub fn has_error_code(&self, expected_code: &str) -> bool {
        matches!(self, Self::Error { code, .. } if code == expected_code)
    }

    pub fn get_snapshot(&self) -> Option<u64> {
        match self {
            Self::Commit(commit) | Self::Flush(commit) => Some(commit.snapshot),
            Self::Answer(answer) => Some(answer.snapshot),
            Self::Status(status) => Some(status.snapshot),
            Self::Listing(listing) => Some(listing.snapshot),
            Self::SnapshotListing(listing) => Some(listing.snapshots.first()?.snapshot),
            Self::Sample(sample) => Some(sample.snapshot),
            _ => None,
        }
    }

    /// Returns the snapshot that was read and its generation.
    pub fn get_generation(&self) -> Option<(u64, Option<u64>)> {
        match self {
            Self::Answer(answer) => Some((answer.snapshot, answer.generation)),
            Self::Status(status) => Some((status.snapshot, status.generation)),
            _ => None,
        }
    }

    pub fn get_oldest_snapshot(&self) -> Option<u64> {
        match self {
            Self::Status(status) => Some(status.oldest_snapshot),
            Self::SnapshotListing(listing) => Some(listing.oldest_snapshot),
            Self::Gc(round) => Some(round.oldest_snapshot),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub snapshot: u64,
    pub row_count: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub snapshot: u64,
    pub generation: Option<u64>,
    pub results: Vec<Neighbor>,
    /// `stats.searched_snapshot`.
    #[serde(default)]
    pub searched_snapshot: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbor {
    pub id: u64,
    pub distance: f32,
    pub file: String,
    pub row: usize,
    pub serial: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    pub snapshot: u64,
    pub oldest_snapshot: u64,
    pub file_count: usize,
    /// Includes deleted rows.
    pub row_count: usize,
    pub uncovered_file_count: usize,
    pub tombstone_count: usize,
    pub generation: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub snapshot: u64,
    pub files: Vec<ListedFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedFile {
    pub path: String,
    /// Positions in the file.
    pub deleted_rows: Vec<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotListing {
    pub oldest_snapshot: u64,
    /// Newest first.
    pub snapshots: Vec<ListedSnapshot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedSnapshot {
    pub snapshot: u64,
    pub operations: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub snapshot: u64,
    pub rows: Vec<SampledRow>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampledRow {
    pub file: String,
    pub row: usize,
    /// In base64.
    pub vector: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GcRound {
    pub oldest_snapshot: u64,
    pub deleted_object_count: usize,
}

/// Faults that hold at the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    pub faults: Vec<(usize, Fault)>,
    /// Before the first fault was injected.
    pub started_at: Duration,
    /// From after the last fault was injected until before the first one was removed.
    pub held: Range<Duration>,
    /// After every node answered again.
    pub recovered_at: Duration,
}

impl Episode {
    /// Whether `node` runs and reaches the store, and therefore has to serve every call.
    pub fn is_available(&self, node: usize) -> bool {
        self.faults.iter().all(|&(target, fault)| {
            target != node
                || matches!(
                    fault,
                    Fault::CutFromPeers(_) | Fault::ClockOffset { .. } | Fault::HungDisk
                )
                || matches!(fault, Fault::Proxy(fault) if fault != ProxyFault::Partition)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// SIGKILL, then a restart with this cache directory.
    Kill(CacheState),
    /// SIGTERM, then a restart.
    Terminate,
    Pause,
    CutFromPeers(Direction),
    CutFromStore,
    CutFromAll,
    /// A share of the node's store requests fails.
    StoreErrors,
    /// On the way from the node to an S3 server.
    Proxy(ProxyFault),
    /// Each read of the node's disk cache is delayed.
    SlowDisk,
    /// No write to the node's disk cache ends.
    HungDisk,
    ClockOffset {
        seconds: i64,
    },
    /// Faults that another program injects at unknown times.
    External,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Incoming,
    Outgoing,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheState {
    Intact,
    Empty,
    Old,
    Corrupt,
}

/// One read of a data file directly from the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRead {
    pub path: String,
    /// `None` if the file did not exist.
    pub checksum: Option<u32>,
}

/// How one process of a node ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessReport {
    pub node: usize,
    /// The exit status, if the process exited without a signal from the check.
    pub unexpected_exit: Option<String>,
    pub peak_resident_bytes: u64,
    pub memory_limit_bytes: u64,
}

/// Stored objects that were damaged while no node was running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    pub description: String,
    pub paths: Vec<String>,
    /// Whether the objects derive from the data files, so that searches have to recover.
    pub is_recomputable: bool,
}
