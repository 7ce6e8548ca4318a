//! Object names. `CREATED` is the snapshot that created the table, which separates it from dropped
//! tables of the same name. `SEEN` is the snapshot that the object's writer had read.
//!
//! ```text
//! TABLE/log/MILLIONS/THOUSANDS/SNAPSHOT
//! TABLE/log/keys/key-HASH
//! TABLE/markers/SNAPSHOT
//! TABLE/markers/SNAPSHOT-TAG.head
//! TABLE/data/CREATED/BUCKET/SEEN-RANDOM.parquet
//! TABLE/objects/CREATED/staged/SEEN-RANDOM.EXTENSION
//! TABLE/objects/CREATED/inbox/SEEN-RANDOM.EXTENSION
//! TABLE/objects/CREATED/builds/BUILD/RANDOM.EXTENSION
//! TABLE/objects/CREATED/scratch/BUILD/...
//! ```

use std::sync::Arc;

use vlake_core::{Error, Result, SnapshotId};
use vlake_storage::{split_source_path, validate_path};

use crate::state::keys::Key;

const MAX_NAME_LENGTH: usize = 128;

/// The names directly below a table's directory that vlake manages.
const MANAGED_NAMES: [&str; 5] = ["log", "markers", "clock", "data", "objects"];
/// The name of the table whose state has the store's aliases.
pub const ALIAS_LOG_NAME: &str = "_aliases";
/// The directories at the store's root in which vlake writes and deletes objects of no table.
const RESERVED_DIRECTORIES: [&str; 5] =
    [ALIAS_LOG_NAME, "_active", "_cluster", "_checks", "_staging"];

pub(crate) fn format_clock_path(index: u32) -> String {
    format!("_cluster/clock-{index}")
}

pub(crate) const FENCE_LEASE_EXTENSION: &str = "lease";
pub(crate) const BACKUP_LEASE_EXTENSION: &str = "backup-lease";

/// Returns the snapshot and the extension of a lease in the marker directory.
pub(crate) fn parse_lease_path(path: &str) -> Option<(SnapshotId, &str)> {
    let (name, extension) = path.rsplit_once('/')?.1.split_once('.')?;
    let (snapshot, random) = name.split_once('-')?;
    u64::from_str_radix(random, 16).ok().filter(|_| random.len() == 16)?;
    let is_lease = [FENCE_LEASE_EXTENSION, BACKUP_LEASE_EXTENSION].contains(&extension);
    is_lease.then_some((snapshot.parse().ok()?, extension))
}

/// The empty object by which a backup records that the table had lost the object at `omitted_path`.
pub(crate) fn format_omission_path(table: &str, omitted_path: &str) -> String {
    let hash = xxhash_rust::xxh3::xxh3_128(omitted_path.as_bytes());
    format!("{table}/data/backup-omission-{hash:032x}")
}

/// Data files are grouped by `SEEN`, so that GC lists only those that the fence has just passed.
pub(crate) const BUCKET_SNAPSHOT_COUNT: u64 = 1024;

/// Starts the extension of a catalog object since format version 4. An object of version 1 or 2 has no
/// hash of its path, so only the name can tell that it does not belong there.
pub(crate) const HASHED_PREFIX: &str = "v4.";

pub(crate) fn requires_path_hash(path: &str) -> bool {
    let name = path.rsplit_once('/').map_or(path, |(_, name)| name);
    name.split_once('.').is_some_and(|(_, extension)| extension.starts_with(HASHED_PREFIX))
}

/// What a staged object holds. It decides the directory and the extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    DataFile,
    FileIndex,
    Model,
    CellMap,
    BaseRun,
    DeltaRun,
    DeletionVectors,
    GroundTruth,
    Classes,
    ClassSamples,
    IdRun,
    /// Temporary: no operation adds it.
    RowHashes,
}

impl ObjectKind {
    pub(crate) fn get_extension(self) -> &'static str {
        match self {
            Self::DataFile => "parquet",
            Self::FileIndex => "file-index",
            Self::Model => "model",
            Self::CellMap => "cell-map",
            Self::BaseRun => "base",
            Self::DeltaRun => "delta",
            Self::DeletionVectors => "v4.deletions",
            Self::GroundTruth => "ground-truth",
            Self::Classes => "classes",
            Self::ClassSamples => "class-samples",
            Self::IdRun => "ids",
            Self::RowHashes => "row-hashes",
        }
    }
}

/// The kind of `path` if it is one of the two that the file list references.
pub(crate) fn find_file_object_kind(path: &str) -> Option<ObjectKind> {
    let extension = path.rsplit_once('.')?.1;
    let mut kinds = [ObjectKind::DataFile, ObjectKind::FileIndex].into_iter();
    kinds.find(|kind| kind.get_extension() == extension)
}

/// What protects an object from GC until an operation adds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    /// The fence, until it passes this snapshot.
    Staged(SnapshotId),
    /// The registration of this build.
    Build(SnapshotId),
    /// The registration of this build. No operation can add the object.
    Scratch(SnapshotId),
}

impl Scope {
    /// The entry that the object's writer had read.
    pub fn get_snapshot(self) -> SnapshotId {
        let (Self::Staged(id) | Self::Build(id) | Self::Scratch(id)) = self;
        id
    }
}

/// The object names of one table, from its creation to its drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Namespace<'a> {
    pub table: &'a str,
    pub created_snapshot: SnapshotId,
}

impl Namespace<'_> {
    pub fn get_data_directory(&self) -> String {
        format!("{}/data/{}", self.table, self.created_snapshot)
    }

    pub fn get_bucket_directory(&self, bucket: u64) -> String {
        format!("{}/{bucket}", self.get_data_directory())
    }

    pub fn get_object_directory(&self) -> String {
        format!("{}/objects/{}", self.table, self.created_snapshot)
    }

    pub fn get_scratch_directory(&self, build_id: SnapshotId) -> String {
        format!("{}/scratch/{build_id}", self.get_object_directory())
    }

    pub fn format_data_path(&self, seen: SnapshotId, random: u64) -> Arc<str> {
        let directory = self.get_bucket_directory(seen / BUCKET_SNAPSHOT_COUNT);
        format!("{directory}/{seen}-{random:016x}.parquet").into()
    }

    pub fn format_staged_path(&self, seen: SnapshotId, random: u64, extension: &str) -> Arc<str> {
        format!("{}/staged/{seen}-{random:016x}.{extension}", self.get_object_directory()).into()
    }

    pub fn get_inbox_directory(&self) -> String {
        format!("{}/inbox", self.get_object_directory())
    }

    pub fn format_inbox_path(&self, seen: SnapshotId, random: u64, extension: &str) -> Arc<str> {
        format!("{}/{seen}-{random:016x}.{extension}", self.get_inbox_directory()).into()
    }

    /// The arguments for which [`Self::format_inbox_path`] gives `path`.
    pub fn parse_inbox_path<'a>(&self, path: &'a str) -> Option<(SnapshotId, u64, &'a str)> {
        let (seen, rest) = path.rsplit_once('/')?.1.split_once('-')?;
        let (random, extension) = rest.split_once('.')?;
        let (seen, random) = (seen.parse().ok()?, u64::from_str_radix(random, 16).ok()?);
        let is_exact = *self.format_inbox_path(seen, random, extension) == *path;
        is_exact.then_some((seen, random, extension))
    }

    pub fn format_build_path(&self, id: SnapshotId, random: u64, extension: &str) -> Arc<str> {
        format!("{}/builds/{id}/{random:016x}.{extension}", self.get_object_directory()).into()
    }

    /// Returns `None` unless this table generated `path`. GC deletes no other path.
    pub fn parse_scope(&self, path: &str) -> Option<Scope> {
        parse_managed_path(path).filter(|(namespace, _)| namespace == self).map(|(_, scope)| scope)
    }
}

/// Accepts a path only if formatting its parts gives the same path, so that a user's `FILE.bak` or
/// a tool's `.FILE.crc` beside an object is not taken for one.
fn parse_managed_path(path: &str) -> Option<(Namespace<'_>, Scope)> {
    let mut segments = path.splitn(5, '/');
    let (table, directory) = (segments.next()?, segments.next()?);
    let namespace = Namespace { table, created_snapshot: segments.next()?.parse().ok()? };
    let (group, name) = (segments.next()?, segments.next()?);
    let (number, rest) = name.split_once(['-', '/'])?;
    let id: SnapshotId = number.parse().ok()?;
    if (directory, group) == ("objects", "scratch") {
        let is_inside = path.strip_prefix(&namespace.get_scratch_directory(id))?.starts_with('/');
        return is_inside.then_some((namespace, Scope::Scratch(id)));
    }
    let (random, extension) = rest.split_once('.')?;
    let random = u64::from_str_radix(random, 16).ok()?;
    let (expected, scope) = match (directory, group) {
        ("data", _) => (namespace.format_data_path(id, random), Scope::Staged(id)),
        (_, "staged") => (namespace.format_staged_path(id, random, extension), Scope::Staged(id)),
        (_, "inbox") => (namespace.format_inbox_path(id, random, extension), Scope::Staged(id)),
        _ => (namespace.format_build_path(id, random, extension), Scope::Build(id)),
    };
    let extension = extension.strip_prefix(HASHED_PREFIX).unwrap_or(extension);
    let is_extension_valid = extension.bytes().all(|it| it.is_ascii_lowercase() || it == b'-');
    (*expected == *path && is_extension_valid).then_some((namespace, scope))
}

pub(crate) fn format_log_directory(table: &str) -> String {
    format!("{table}/log")
}

pub(crate) fn format_entry_path(table: &str, id: SnapshotId) -> String {
    format!("{table}/log/{}/{:03}/{id}", id / 1_000_000, id / 1000 % 1000)
}

pub(crate) fn format_key_pointer_path(table: &str, key: Key) -> String {
    format!("{table}/log/keys/key-{:032x}", u128::from(key))
}

/// The snapshot for which `format_path` gives exactly `path`.
pub(crate) fn parse_snapshot(
    path: &str,
    format_path: impl FnOnce(SnapshotId) -> String,
) -> Option<SnapshotId> {
    path.rsplit_once('/')?.1.parse().ok().filter(|id| format_path(*id) == path)
}

/// It sorts after the other objects of the table, so a copy in the order of the paths writes it last.
pub(crate) fn format_token_path(table: &str) -> String {
    format!("{table}/write-token")
}

pub(crate) fn format_marker_directory(table: &str) -> String {
    format!("{table}/markers")
}

pub(crate) fn format_marker_path(table: &str, id: SnapshotId) -> String {
    format!("{}/{id}", format_marker_directory(table))
}

/// The paths at or below which only the table may have objects.
pub(crate) fn list_managed_paths(table: &str) -> [String; 5] {
    MANAGED_NAMES.map(|name| format!("{table}/{name}"))
}

pub(crate) fn validate_table_name(name: &str) -> Result<()> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    if is_valid {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "table name {name:?} must have 1 to {MAX_NAME_LENGTH} ASCII letters, digits, \"_\", \"-\" \
         or \".\", and must start with a letter or a digit"
    )))
}

/// Removes empty and `.` segments, and rejects a path that contains `..`, or that GC of a present or
/// future table could take for its own. The store rejects an absolute path that is in no source.
pub fn canonicalize_registered_path(path: &str) -> Result<String> {
    let (source_root, rest) = split_source_path(path).unwrap_or(("", path));
    if rest.contains("://") {
        return Err(Error::invalid_argument(format!("path {path:?} is not relative to the store")));
    }
    let segments: Vec<&str> = rest.split('/').filter(|name| !matches!(*name, "" | ".")).collect();
    let canonical = segments.join("/");
    validate_path(&canonical)?;
    if !source_root.is_empty() {
        return Ok(format!("{source_root}{canonical}"));
    }
    if RESERVED_DIRECTORIES.contains(&segments[0]) || is_managed_path(&canonical) {
        return Err(create_managed_path_error(path));
    }
    Ok(canonical)
}

/// Whether `path` has the form of an object that a table has written.
pub fn is_managed_path(path: &str) -> bool {
    parse_managed_path(path).is_some()
}

/// The snapshot that created the table which has written `path`.
pub(crate) fn find_created_snapshot(path: &str) -> Option<SnapshotId> {
    parse_managed_path(path).map(|(namespace, _)| namespace.created_snapshot)
}

/// The snapshot under which a table has staged `path`.
pub(crate) fn find_staged_snapshot(path: &str) -> Option<SnapshotId> {
    let (_, Scope::Staged(seen)) = parse_managed_path(path)? else { return None };
    Some(seen)
}

/// The name of the table that manages `path`, if such a table exists or has existed.
pub(crate) fn find_managing_table(path: &str) -> Option<&str> {
    let mut segments = path.split('/');
    let (table, name) = (segments.next()?, segments.next()?);
    (MANAGED_NAMES.contains(&name) && validate_table_name(table).is_ok()).then_some(table)
}

pub(crate) fn create_managed_path_error(path: &str) -> Error {
    Error::invalid_argument(format!("path {path:?} is in a directory that vlake manages"))
}
