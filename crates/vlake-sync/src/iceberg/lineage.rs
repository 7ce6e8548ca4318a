//! Finds the ancestors of a metadata file, by which a binding orders it.
//!
//! A file's `metadata-log` names a limited number of its predecessors. The oldest of them has a log too,
//! so the ancestry continues for as long as those files exist. A file's snapshots outlast its log: each
//! sequence number belongs to one snapshot of a branch, so that snapshot's id tells two branches apart.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde::Deserialize;
use vlake_catalog::SourceBinding;
use vlake_core::{Error, ErrorKind, Result};
use vlake_storage::ObjectMetadata;

use super::metadata::{get_file_name, parse_version, read_text, strip_metadata_suffix};
use crate::binding::SyncBase;
use crate::legacy;
use crate::listing::compute_hash;
use crate::reader::LakeReader;

/// The most metadata files that one search for an ancestor reads.
const MAX_READ_COUNT: usize = 256;
/// Those nearest to the fork are kept, because each later commit of the branch descends from them.
const MAX_ABANDONED_COMMIT_COUNT: usize = 1024;
/// Stands for the UUID that a table of format version 1 may lack.
pub(super) const NIL_UUID: &str = "00000000-0000-0000-0000-000000000000";

/// The fields of a metadata file that give its position in the table's history.
#[derive(Clone, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct Commit {
    table_uuid: Option<String>,
    pub last_updated_ms: i64,
    /// Always 0 in format version 1.
    #[serde(default)]
    pub last_sequence_number: i64,
    pub current_snapshot_id: Option<i64>,
    /// The oldest entry first.
    metadata_log: Option<Vec<LogEntry>>,
    pub snapshots: Option<Vec<SnapshotKey>>,
    /// Each change of the current snapshot, the oldest first.
    pub snapshot_log: Option<Vec<SnapshotLogEntry>>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct SnapshotLogEntry {
    snapshot_id: i64,
    timestamp_ms: i64,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct SnapshotKey {
    pub snapshot_id: i64,
    /// Absent or 0 for a snapshot of format version 1.
    sequence_number: Option<i64>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LogEntry {
    metadata_file: String,
    timestamp_ms: i64,
}

impl Commit {
    pub fn has_ancestor(&self, file_name: &str) -> bool {
        self.iterate_log().any(|entry| get_file_name(&entry.metadata_file) == file_name)
    }

    fn find_snapshot_id(&self, sequence_number: i64) -> Option<i64> {
        let number = Some(sequence_number).filter(|number| *number > 0)?;
        let mut snapshots = self.snapshots.iter().flatten();
        snapshots.find(|it| it.sequence_number == Some(number)).map(|it| it.snapshot_id)
    }

    /// Whether it has the last snapshot of `binding`, or another one with that sequence number.
    /// `None` if either has expired that snapshot.
    fn has_last_snapshot(&self, binding: &SourceBinding) -> Option<bool> {
        Some(self.find_snapshot_id(binding.sequence_number?)? == binding.last_snapshot_id?)
    }

    /// From the last entry backwards. The time is only compared for equality.
    fn hash_snapshot_log(&self) -> impl Iterator<Item = u64> {
        let entries = self.snapshot_log.iter().flatten().rev();
        entries.map(|entry| compute_hash(&(entry.snapshot_id, entry.timestamp_ms)))
    }

    /// Whether it has changed the current snapshot after the last change that `binding` knows.
    fn extends_snapshot_log(&self, binding: &SourceBinding) -> bool {
        let index = self.hash_snapshot_log().position(|it| Some(it) == binding.snapshot_log_hash);
        index.is_some_and(|index| index > 0)
    }

    /// From the parent backwards.
    fn iterate_log(&self) -> impl Iterator<Item = &LogEntry> {
        self.metadata_log.iter().flatten().rev()
    }

    fn iterate_ancestor_ids(&self) -> impl Iterator<Item = u64> {
        self.iterate_log().map(|entry| compute_commit_id(&entry.metadata_file, entry.timestamp_ms))
    }
}

/// A binding without a position. `directory` identifies a table that has no UUID.
pub(crate) fn identify_source(uuid: &str, directory: &str) -> SourceBinding {
    let directory = (uuid == NIL_UUID).then(|| directory.to_owned());
    SourceBinding { uuid: uuid.to_owned(), directory, ..SourceBinding::default() }
}

/// Returns the binding after a sync of `commit`, which is the file at `location` of the table `source`,
/// and the ids of its ancestors. Fails if `base` does not admit it.
pub(super) fn bind_commit(
    reader: &LakeReader,
    base: &SyncBase,
    source: SourceBinding,
    location: &str,
    commit: &Commit,
) -> Result<(SourceBinding, Vec<u64>)> {
    let commit_id = compute_commit_id(location, commit.last_updated_ms);
    let mut new = SourceBinding {
        commit_id: Some(commit_id),
        metadata_path: Some(reader.resolve_path(location)?),
        sequence_number: Some(commit.last_sequence_number),
        last_snapshot_id: commit.find_snapshot_id(commit.last_sequence_number),
        snapshot_log_hash: commit.hash_snapshot_log().next(),
        ..source
    };
    let Some(current) = base.binding.as_ref().filter(|current| current.is_same_source(&new)) else {
        return Ok((base.bind_version(new, &[])?, Vec::new()));
    };
    let base = &legacy::complete_base(reader, base, current, location, commit)?;
    let current = base.binding.as_ref().unwrap_or(current);
    let is_forked = commit.has_last_snapshot(current) == Some(false);
    let mut ancestor_ids = find_ancestors(reader, base, current, commit_id, commit)?;
    ancestor_ids.retain(|id| !current.unconfirmed_commit_ids.contains(id));
    if !is_forked
        && current.check_successor(&new, &ancestor_ids).is_err()
        && has_later_file_number(reader, current, &new)?
    {
        ancestor_ids.extend(current.commit_id);
    }
    let is_successor = !is_forked && current.check_successor(&new, &ancestor_ids).is_ok();
    new.abandoned_commit_ids = current.abandoned_commit_ids.clone();
    new.max_abandoned_sequence_number = current.max_abandoned_sequence_number;
    // A binding of an earlier release lacks the hash, and an unchanged source needs no commit.
    if current.commit_id == Some(commit_id) {
        new.snapshot_log_hash = current.snapshot_log_hash;
        new.unconfirmed_commit_ids = current.unconfirmed_commit_ids.clone();
    }
    let LaterCommits { commit_ids: mut later_ids, mut childless_ids, max_sequence_number } =
        match base.new_epoch {
            Some(_) => list_later_commits(reader, location, commit)?,
            None => LaterCommits::default(),
        };
    if base.new_epoch.is_some() && !(is_successor && later_ids.is_empty()) {
        childless_ids.retain(|id| {
            !current.is_known_commit(*id) || current.unconfirmed_commit_ids.contains(id)
        });
        new.unconfirmed_commit_ids = childless_ids;
        let kept_ids = [&[commit_id][..], &ancestor_ids].concat();
        later_ids.extend(match is_successor {
            true => current.abandoned_commit_ids.clone(),
            false => list_abandoned_commits(reader, current, &kept_ids)?,
        });
        let mut seen_ids = BTreeSet::new();
        later_ids.retain(|id| seen_ids.insert(*id));
        later_ids.truncate(MAX_ABANDONED_COMMIT_COUNT);
        new.abandoned_commit_ids = later_ids;
        let known_number = current.sequence_number.max(current.max_abandoned_sequence_number);
        new.max_abandoned_sequence_number =
            max_sequence_number.and(max_sequence_number.max(known_number));
        new.last_snapshot_id.take_if(|_| !new.abandoned_commit_ids.is_empty());
    } else if is_forked {
        let message = "the source's version is on another branch than the synced one";
        return Err(base.explain_refusal(&Error::new(ErrorKind::StaleMetadata, message)));
    } else if !new.abandoned_commit_ids.is_empty() && new.sequence_number == current.sequence_number
    {
        new.last_snapshot_id = current.last_snapshot_id;
    }
    Ok((base.bind_version(new, &ancestor_ids)?, ancestor_ids))
}

/// The ancestors of `commit` that decide whether it follows `current`, from its parent backwards.
fn find_ancestors(
    reader: &LakeReader,
    base: &SyncBase,
    current: &SourceBinding,
    commit_id: u64,
    commit: &Commit,
) -> Result<Vec<u64>> {
    if current.commit_id == Some(commit_id)
        || (current.is_known_commit(commit_id) && base.new_epoch.is_none())
    {
        return Ok(Vec::new());
    }
    let order = current.sequence_number.map(|number| commit.last_sequence_number.cmp(&number));
    let has_last_snapshot = commit.has_last_snapshot(current);
    if has_last_snapshot == Some(true) && order.is_some_and(Ordering::is_gt) {
        return Ok(Vec::from_iter(current.commit_id));
    }
    // Sequence numbers order the commits of one branch, unless they are equal.
    let is_ordered = current.abandoned_commit_ids.is_empty()
        && has_last_snapshot != Some(false)
        && order.is_some_and(Ordering::is_ne);
    let max_read_count = if is_ordered { 0 } else { MAX_READ_COUNT };
    let mut ancestor_ids =
        list_ancestors(reader, commit, max_read_count, |id| current.commit_id == Some(id))?;
    // A rollback adds no snapshot, and the metadata files before it may be deleted.
    if has_last_snapshot == Some(true)
        && commit.extends_snapshot_log(current)
        && ancestor_ids.last() != current.commit_id.as_ref()
    {
        ancestor_ids.extend(current.commit_id);
    }
    Ok(ancestor_ids)
}

/// Whether `new` is a `vN.metadata.json` after the synced one, which is unchanged. Without a catalog, creating
/// that file is the commit, so the numbers order the commits even if a writer's `metadata-log` is wrong.
fn has_later_file_number(
    reader: &LakeReader,
    current: &SourceBinding,
    new: &SourceBinding,
) -> Result<bool> {
    fn split_path(binding: &SourceBinding) -> Option<(&str, u64)> {
        let (directory, name) = binding.metadata_path.as_ref()?.rsplit_once('/')?;
        Some((directory, parse_version(strip_metadata_suffix(name)?)?))
    }
    let is_later = (split_path(current).zip(split_path(new)))
        .is_some_and(|(current, new)| current.0 == new.0 && current.1 < new.1);
    Ok(is_later
        && current.abandoned_commit_ids.is_empty()
        && new.sequence_number >= current.sequence_number
        && read_synced_commit(reader, current)?.is_some())
}

/// `None` unless the synced file is unchanged. A restored table writes the names `vN.metadata.json` again.
fn read_synced_commit(reader: &LakeReader, current: &SourceBinding) -> Result<Option<Commit>> {
    let Some(path) = &current.metadata_path else { return Ok(None) };
    Ok(read_commit(reader, path)?.filter(|commit| {
        current.commit_id == Some(compute_commit_id(path, commit.last_updated_ms))
    }))
}

/// The commits that are abandoned once the commit and the ancestors in `kept_ids` replace `current`.
fn list_abandoned_commits(
    reader: &LakeReader,
    current: &SourceBinding,
    kept_ids: &[u64],
) -> Result<Vec<u64>> {
    let is_kept = |commit_id: u64| kept_ids.contains(&commit_id);
    let mut commit_ids = Vec::from_iter(current.commit_id);
    if !current.commit_id.is_some_and(is_kept)
        && let Some(commit) = read_synced_commit(reader, current)?
    {
        commit_ids.extend(list_ancestors(reader, &commit, MAX_READ_COUNT, is_kept)?);
    }
    let commit_ids = commit_ids.iter().rev().chain(&current.abandoned_commit_ids).copied();
    Ok(commit_ids.filter(|id| !is_kept(*id)).collect())
}

/// The commits that would pass for successors of a replacement's commit.
#[derive(Default)]
struct LaterCommits {
    /// The oldest first.
    commit_ids: Vec<u64>,
    /// Those whose parent is the replacement's commit, and that have no child.
    childless_ids: Vec<u64>,
    /// The highest one in the directory, unless the node may not list it.
    max_sequence_number: Option<i64>,
}

/// Reads the files beside `location`. A replacement states that the source is at `commit`, so it abandons the
/// later commits, even if no sync has seen them.
fn list_later_commits(
    reader: &LakeReader,
    location: &str,
    commit: &Commit,
) -> Result<LaterCommits> {
    let commit_id = compute_commit_id(location, commit.last_updated_ms);
    let (mut later, locations) = (LaterCommits::default(), list_sibling_files(reader, location)?);
    later.max_sequence_number = locations.first().map(|_| commit.last_sequence_number);
    let mut parent_ids = BTreeSet::new();
    for other_location in locations {
        let name = get_file_name(&other_location);
        if !commit.has_ancestor(name)
            && let Some(other) = read_commit(reader, &other_location)?
            && other.table_uuid == commit.table_uuid
        {
            let parent_id = other.iterate_ancestor_ids().next();
            parent_ids.extend(parent_id);
            if other.last_sequence_number > commit.last_sequence_number
                || other.iterate_ancestor_ids().any(|id| id == commit_id)
            {
                let other_id = compute_commit_id(name, other.last_updated_ms);
                later.commit_ids.insert(0, other_id);
                later.childless_ids.extend((parent_id == Some(commit_id)).then_some(other_id));
                later.max_sequence_number =
                    later.max_sequence_number.max(Some(other.last_sequence_number));
            }
        }
    }
    later.childless_ids.retain(|id| !parent_ids.contains(id));
    Ok(later)
}

/// The locations of the newest metadata files in the directory of `location`, the newest first. It is empty if
/// the node may not list that directory.
pub(crate) fn list_sibling_files(reader: &LakeReader, location: &str) -> Result<Vec<String>> {
    let (directory, _) = location.rsplit_once('/').unwrap_or_default();
    let names = reader.try_optional_read(|| {
        let mut names = BTreeSet::new();
        for object in reader.list_names(directory, "0")? {
            let ObjectMetadata { path, modified_at, .. } = object?;
            if strip_metadata_suffix(&path).is_some() {
                names.insert((modified_at, path));
            }
            if names.len() > MAX_READ_COUNT {
                names.pop_first();
            }
        }
        Ok(Some(names))
    })?;
    Ok(names.into_iter().flatten().rev().map(|(_, name)| format!("{directory}/{name}")).collect())
}

/// Whether the files that still exist show `ancestor_id` among the ancestors of `commit`.
pub(crate) fn is_descendant(
    reader: &LakeReader,
    commit: &Commit,
    ancestor_id: u64,
) -> Result<bool> {
    let ancestor_ids = list_ancestors(reader, commit, MAX_READ_COUNT, |id| id == ancestor_id)?;
    Ok(ancestor_ids.last() == Some(&ancestor_id))
}

/// The commit ids from the parent of `commit` backwards, up to the first that `is_last`.
fn list_ancestors(
    reader: &LakeReader,
    commit: &Commit,
    max_read_count: usize,
    is_last: impl Fn(u64) -> bool,
) -> Result<Vec<u64>> {
    let (mut commit, mut commit_ids) = (commit.clone(), Vec::new());
    for read_count in 0.. {
        for commit_id in commit.iterate_ancestor_ids() {
            reader.keep_memory(2 * size_of::<u64>())?;
            commit_ids.push(commit_id);
            if is_last(commit_id) {
                return Ok(commit_ids);
            }
        }
        let Some(oldest) = commit.iterate_log().last().filter(|_| read_count < max_read_count)
        else {
            break;
        };
        match read_commit(reader, &oldest.metadata_file)? {
            Some(ancestor) if ancestor.last_updated_ms == oldest.timestamp_ms => commit = ancestor,
            _ => break,
        }
    }
    Ok(commit_ids)
}

/// `None` if the file was deleted, is damaged or lies outside the node's sources.
pub(crate) fn read_commit(reader: &LakeReader, location: &str) -> Result<Option<Commit>> {
    reader.try_optional_read(|| Ok(serde_json::from_slice(&read_text(reader, location)?).ok()))
}

/// The directory is left out, because a client and the log may spell it differently. The time is only
/// compared for equality: it distinguishes two files that have had one name.
pub(crate) fn compute_commit_id(location: &str, updated_at_ms: i64) -> u64 {
    compute_hash(&(Some(get_file_name(location)), updated_at_ms))
}
