//! The one-time upgrade of a table that an earlier format version has created.
//!
//! It is a checkpoint that reuses nothing: every catalog object of the head is written again, to a
//! new path, and one log entry installs them all. So a node that dies before that entry leaves only
//! unreachable objects, and of several nodes that upgrade at once, one wins.

use std::sync::Arc;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_core::{Deadline, Error, ErrorKind, Result};
use vlake_filter::AttributeId;

use crate::gc::restore::restore_file_list;
use crate::legacy::references::Reference;
use crate::log::checkpoint::{Checkpoint, ReuseLimits};
use crate::log::files::FileChunk;
use crate::log::objects::Objects;
use crate::log::{Body, Log};
use crate::state::apply::require;
use crate::state::command::Change;
use crate::state::{ObjectUse, State};
use crate::{DeletionVectors, ObjectRef, Snapshot, Table};

/// File chunks are large, so few are rewritten at a time.
const REWRITE_CONCURRENCY: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Upgrade {
    changes: StateChanges,
    /// Of the state after `changes`.
    checkpoint: Checkpoint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct StateChanges {
    file_chunks: Vec<FileChunk>,
    deletion_vectors: Vec<ObjectRef>,
    inferred_attribute_ids: Vec<AttributeId>,
}

impl State {
    fn upgrade(&mut self, changes: &StateChanges) {
        self.is_upgraded = true;
        self.file_chunks = Arc::new(changes.file_chunks.clone());
        self.deletion_vectors = changes.deletion_vectors.iter().cloned().collect();
        self.attributes.mark_as_inferred(&changes.inferred_attribute_ids);
        let untyped = self.attributes.list.iter().filter(|it| it.value_type.is_none());
        self.columns.assume_absences(untyped.map(|attribute| &attribute.name));
    }
}

impl Upgrade {
    /// Stages all objects of an upgrade of `state`.
    async fn write(log: &Log, state: &State) -> Result<Self> {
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
        let chunks = chunks.map(|chunk| rewrite_chunk(objects, state, chunk));
        let vectors = stream::iter(state.list_deletion_references(&[]));
        let vectors = vectors.map(|(path, it)| rewrite_deletion_vectors(objects, state, path, it));
        let changes = StateChanges {
            file_chunks: chunks.buffered(REWRITE_CONCURRENCY).boxed().try_collect().await?,
            deletion_vectors: vectors.buffered(REWRITE_CONCURRENCY).boxed().try_collect().await?,
            inferred_attribute_ids: find_inferred_attributes(log, state).await?,
        };
        let mut upgraded = state.clone();
        upgraded.upgrade(&changes);
        let checkpoint = Checkpoint::write_with(objects, &upgraded, ReuseLimits::NOTHING).await?;
        Ok(Self { changes, checkpoint })
    }

    pub fn install(&self, state: &mut State) -> Result<()> {
        // A replay from the upgrade's own root has the changes already.
        if !self.checkpoint.is_installed(state) {
            let snapshot = self.checkpoint.get_snapshot();
            require!(
                !state.is_upgraded && state.last_operation_snapshot <= snapshot,
                "the table has changed since the upgrade has read snapshot {snapshot}"
            );
            state.upgrade(&self.changes);
            self.checkpoint.install(state)?;
        }
        // An idle table expires only the snapshots before its last operation.
        state.last_operation_snapshot = state.id;
        Ok(())
    }

    pub fn list_objects(&self) -> impl Iterator<Item = ObjectUse> {
        (self.changes.file_chunks.iter().flat_map(FileChunk::list_objects))
            .chain(self.changes.deletion_vectors.iter().map(|object| (&object.path).into()))
            .chain(self.checkpoint.list_objects())
    }
}

async fn rewrite_chunk(objects: &Objects, state: &State, chunk: FileChunk) -> Result<FileChunk> {
    let files = objects.read(&chunk.files, Reference::Files(chunk.clone())).await?;
    let rewritten = FileChunk::write_files(objects, state, chunk.file_ids.clone(), files).await?;
    let reference = Reference::DeletionsOfFiles(chunk.file_ids);
    let vectors =
        chunk.deletion_vectors.map(|it| rewrite_deletion_vectors(objects, state, it, reference));
    let deletion_vectors = OptionFuture::from(vectors).await.transpose()?.map(|it| it.path);
    Ok(FileChunk { deletion_vectors, ..rewritten })
}

async fn rewrite_deletion_vectors(
    objects: &Objects,
    state: &State,
    old_path: Arc<str>,
    reference: Reference,
) -> Result<ObjectRef> {
    let vectors: DeletionVectors = objects.read(&old_path, reference).await?;
    let path = objects.create_path::<DeletionVectors>(state);
    let size_bytes = objects.write(&path, Arc::new(vectors)).await?;
    Ok(ObjectRef { path, size_bytes })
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

impl Snapshot {
    /// Whether an earlier format version has created the table, and its upgrade has not run.
    pub fn needs_upgrade(&self) -> bool {
        !self.get_state().is_upgraded
    }
}

impl Table {
    /// The attributes whose types the upgrade of `head` will mark as inferred.
    pub async fn find_attributes_to_mark(&self, head: &Snapshot) -> Result<Vec<AttributeId>> {
        find_inferred_attributes(&self.inner.log, head.get_state()).await
    }

    /// Upgrades the table, unless that is done. Earlier releases cannot read it afterwards.
    pub(crate) async fn upgrade(&self) -> Result<()> {
        let (log, mut may_restore) = (&self.inner.log, true);
        loop {
            let head = self.get_fresh_head().await?;
            if !head.needs_upgrade() {
                return Ok(());
            }
            let upgrade = match Box::pin(Upgrade::write(log, head.get_state())).await {
                Err(error) if error.is_damage() && std::mem::take(&mut may_restore) => {
                    restore_file_list(log, head.get_state()).await?;
                    continue;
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
