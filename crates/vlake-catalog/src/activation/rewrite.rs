//! The one-time upgrade of a table that an earlier format version has created.
//!
//! It is a checkpoint that reuses nothing: every catalog object of the head is written again, to a
//! new path, and one log entry installs them all. So a node that dies before that entry leaves only
//! unreachable objects, and of several nodes that upgrade at once, one wins. A forced upgrade keeps
//! the reference to a damaged object, which therefore stays damaged until it is restored.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Deadline, Error, ErrorKind, Result};
use vlake_filter::AttributeId;

use super::partitions::find_merged_attributes;
use crate::inspection::restore::restore_file_list;
use crate::log::checkpoint::ReuseLimits;
use crate::log::keys::KeyChunk;
use crate::log::objects::Objects;
use crate::log::{Body, Log};
use crate::state::State;
use crate::state::checkpoint::Checkpoint;
use crate::state::checkpoint::FileChunk;
use crate::state::command::{Change, Payload, StoredCommand};
use crate::state::references::Reference;
use crate::state::upgrade::{StateChanges, Upgrade};
use crate::{DeletionVectors, ObjectRef, Operation, Snapshot, TableWriter};

/// File chunks are large, so few are rewritten at a time.
const REWRITE_CONCURRENCY: usize = 8;
/// The longest log that is searched for a detachment.
const MAX_SEARCHED_ENTRY_COUNT: u64 = 10_000;
const ENTRY_READ_CONCURRENCY: usize = 64;

/// What an upgrade does with an object that it cannot rewrite.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DamagePolicy {
    Fail,
    KeepReference,
}

impl DamagePolicy {
    fn select_reference<T>(self, rewritten: Result<T>, old: T) -> Result<T> {
        match rewritten {
            Err(error) if error.is_damage() && self == Self::KeepReference => {
                tracing::warn!(%error, "the upgrade keeps a damaged object");
                Ok(old)
            }
            rewritten => rewritten,
        }
    }
}

impl Upgrade {
    /// Stages all objects of an upgrade of `state`.
    async fn write(log: &Log, state: &State, policy: DamagePolicy) -> Result<Self> {
        let objects = &*log.objects;
        for chunk in state.tombstone_chunks.iter() {
            match chunk.read_batches(log).await {
                // `state` comes from a replay of the log, and has the right ids.
                Err(error) if error.is_damage() => {}
                Err(error) => return Err(error),
                // The ids of a foreign chunk must not get a valid path hash.
                Ok(_) => chunk.verify_batches(log).await?,
            }
        }
        let chunks = stream::iter(state.file_chunks.to_vec());
        let chunks = chunks.map(|chunk| rewrite_chunk(objects, state, chunk, policy));
        let vectors = stream::iter(Vec::from_iter(state.deletion_vectors.iter().cloned()));
        let vectors = vectors.map(|old: ObjectRef| async move {
            let reference = Reference::SizeBytes(old.size_bytes);
            let rewritten = rewrite_deletion_vectors(objects, state, &old.path, reference).await;
            policy.select_reference(rewritten, old)
        });
        let changes = StateChanges {
            file_chunks: chunks.buffered(REWRITE_CONCURRENCY).boxed().try_collect().await?,
            deletion_vectors: vectors.buffered(REWRITE_CONCURRENCY).boxed().try_collect().await?,
            inferred_attribute_ids: find_inferred_attributes(log, state).await?,
            may_be_detached: may_have_unrecorded_detachment(log, state).await?,
        };
        let mut upgraded = state.clone();
        upgraded.upgrade(&changes);
        let limits = ReuseLimits::for_upgrade(match policy {
            DamagePolicy::Fail => 0,
            DamagePolicy::KeepReference => count_unmergeable_key_runs(objects, state).await?,
        });
        let checkpoint = Checkpoint::write_with(objects, &upgraded, limits).await?;
        let string_attributes = find_merged_attributes(objects, &upgraded).await?;
        Ok(Self { changes, checkpoint, string_attributes })
    }
}

async fn rewrite_chunk(
    objects: &Objects,
    state: &State,
    chunk: FileChunk,
    policy: DamagePolicy,
) -> Result<FileChunk> {
    let rewrite_files = async {
        let files = objects.read(&chunk.files, Reference::Files(chunk.clone())).await?;
        FileChunk::write_files(objects, state, chunk.file_ids.clone(), files).await
    };
    let mut rewritten = policy.select_reference(rewrite_files.await, chunk.clone())?;
    if let Some(old_path) = chunk.deletion_vectors {
        let reference = Reference::DeletionsOfFiles(chunk.file_ids);
        let vectors = rewrite_deletion_vectors(objects, state, &old_path, reference).await;
        rewritten.deletion_vectors =
            Some(policy.select_reference(vectors.map(|it| it.path), old_path)?);
    }
    Ok(rewritten)
}

async fn rewrite_deletion_vectors(
    objects: &Objects,
    state: &State,
    old_path: &str,
    reference: Reference,
) -> Result<ObjectRef> {
    let vectors: DeletionVectors = objects.read(old_path, reference).await?;
    let path = objects.create_path::<DeletionVectors>(state);
    let size_bytes = objects.write(&path, Arc::new(vectors)).await?;
    Ok(ObjectRef { path, size_bytes })
}

/// The number of key runs up to the last one that has a damaged chunk.
async fn count_unmergeable_key_runs(objects: &Objects, state: &State) -> Result<usize> {
    for (index, run) in state.key_runs.iter().enumerate().rev() {
        let check = |(path, reference): (Arc<str>, Reference)| async move {
            objects.read::<KeyChunk>(&path, reference).await.map(drop)
        };
        let checks = stream::iter(run.list_references()).map(check).buffered(REWRITE_CONCURRENCY);
        match checks.boxed().try_collect::<()>().await {
            Err(error) if error.is_damage() => return Ok(index + 1),
            result => result?,
        }
    }
    Ok(0)
}

/// Version 2 did not record which types were declared. In a table from before version 3, only the
/// entry that created it proves a declaration.
async fn find_inferred_attributes(log: &Log, state: &State) -> Result<Vec<AttributeId>> {
    let definitions = match log.read(state.identity.created_snapshot).await {
        Ok(entry) if entry.rules_version >= 3 => return Ok(Vec::new()),
        Ok(entry) => match entry.body {
            Body::CreateTable { attributes, .. } => attributes,
            _ => return Err(Error::corrupt(format!("entry {} creates no table", entry.snapshot))),
        },
        Err(error) if error.is_damage() => Vec::new(),
        Err(error) => return Err(error),
    };
    let inferred = state.attributes.list.iter().filter(|attribute| {
        !definitions.iter().any(|it| {
            it.name == attribute.name
                && it.value_type.is_some()
                && it.value_type == attribute.value_type
        })
    });
    Ok(inferred.map(|attribute| attribute.id).collect())
}

/// Version 2 recorded a detachment only in its log entry. It matters only if a file has skipped rows. A log
/// that is too long to search, or that is damaged, may have one.
async fn may_have_unrecorded_detachment(log: &Log, state: &State) -> Result<bool> {
    if state.files_with_skipped_rows.is_empty() || state.get_unrecorded_file_id_end() > 0 {
        return Ok(false);
    }
    let reads = stream::iter(state.identity.created_snapshot..=state.id).map(|id| log.read(id));
    let mut entries = reads.buffered(ENTRY_READ_CONCURRENCY).boxed();
    for _ in 0..MAX_SEARCHED_ENTRY_COUNT {
        let commands = match entries.try_next().await {
            Ok(Some(entry)) if entry.rules_version < 3 => match entry.body {
                Body::Commands { commands, .. } => commands,
                _ => continue,
            },
            Ok(_) => return Ok(false),
            Err(error) if error.is_damage() => break,
            Err(error) => return Err(error),
        };
        // A detachment is too small for a side object.
        let is_sync = |stored: &StoredCommand| {
            matches!(&stored.payload, Payload::Inline(change) if matches!(
                &**change,
                Change::Operation(Operation::ReplaceFiles { replacement, .. })
                    if replacement.source.is_some()
            ))
        };
        if commands.iter().any(is_sync) {
            return Ok(true);
        }
    }
    Ok(true)
}

impl TableWriter {
    /// The attributes whose types the upgrade of `head` will mark as inferred.
    pub async fn find_attributes_to_mark(&self, head: &Snapshot) -> Result<Vec<AttributeId>> {
        find_inferred_attributes(&self.inner.log, head.get_state()).await
    }

    /// Upgrades the table, unless that is done. Earlier releases cannot read it afterwards.
    /// With `force`, a damaged object that the log cannot restore does not prevent it.
    pub(super) async fn commit_upgrade(&self, force: bool) -> Result<()> {
        let (log, mut may_restore, mut policy) = (&self.inner.log, true, DamagePolicy::Fail);
        loop {
            let head = self.get_fresh_head().await?;
            if !head.needs_upgrade() {
                return Ok(());
            } else if !head.needs_catalog_rewrite() {
                let string_attributes =
                    find_merged_attributes(&log.objects, head.get_state()).await?;
                let change = Change::RaiseFormatVersion { string_attributes };
                return self.submit(&head, change, None, Deadline::NONE).await.map(drop);
            }
            let upgrade = match Box::pin(Upgrade::write(log, head.get_state(), policy)).await {
                Err(error) if error.is_damage() && std::mem::take(&mut may_restore) => {
                    restore_file_list(log, head.get_state()).await?;
                    policy = if force { DamagePolicy::KeepReference } else { policy };
                    continue;
                }
                Err(error) if error.is_damage() && !force => {
                    return Err(Error::corrupt(format!(
                        "{error}. Restore the object. To accept its loss, run `vlake activate {} \
                         --force`",
                        self.get_name()
                    )));
                }
                upgrade => Change::Upgrade(Box::new(upgrade?)),
            };
            match self.submit(&head, upgrade, None, Deadline::NONE).await {
                Err(error) if matches!(error.kind(), ErrorKind::Conflict | ErrorKind::Fenced) => {}
                result => return result.map(drop),
            }
        }
    }
}
