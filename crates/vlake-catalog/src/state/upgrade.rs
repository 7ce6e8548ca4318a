//! The changes that upgrade a table of an earlier format version: `RaiseFormatVersion` from version 4, and
//! `Upgrade` from those before it, whose objects `activation::rewrite` writes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, FileId, Result};
use vlake_filter::{Attribute, AttributeId, AttributeType};

use crate::state::apply::{define_attributes, require};
use crate::state::checkpoint::{Checkpoint, FileChunk};
use crate::state::paths::requires_path_hash;
use crate::state::{ObjectUse, State};
use crate::{AttributeDefinition, ObjectRef};

/// The version of log entries and of every stored object of the catalog. They share types, so they change
/// together.
pub(crate) const FORMAT_VERSION: u32 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Upgrade {
    pub changes: StateChanges,
    /// Of the state after `changes`.
    pub checkpoint: Checkpoint,
    /// See [`State::raise_format_version`].
    #[serde(default)]
    pub string_attributes: Vec<Arc<str>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StateChanges {
    pub file_chunks: Vec<FileChunk>,
    pub deletion_vectors: Vec<ObjectRef>,
    pub inferred_attribute_ids: Vec<AttributeId>,
    /// See `activation::rewrite::may_have_unrecorded_detachment`.
    #[serde(default)]
    pub may_be_detached: bool,
}

impl State {
    /// Moves a table of version 4 to the version of the entry that is applied, unless that is done. The
    /// attributes in `string_attributes` have merged partitions, and become strings.
    pub fn raise_format_version(&mut self, string_attributes: &[Arc<str>]) -> Result<()> {
        if self.is_entry_before(5) || self.format_version.is_some() {
            return Ok(());
        }
        self.format_version = Some(self.replayed_rules_version.unwrap_or(FORMAT_VERSION));
        if string_attributes.is_empty() {
            return Ok(());
        }
        self.define_string_attributes(string_attributes)
    }

    pub fn define_string_attributes(&mut self, names: &[Arc<str>]) -> Result<()> {
        let define = |attribute: &Attribute| AttributeDefinition {
            name: attribute.name.clone(),
            value_type: names.contains(&attribute.name).then_some(AttributeType::String),
        };
        let definitions = Vec::from_iter(self.attributes.list.iter().map(define));
        define_attributes(self, &definitions)
    }

    pub fn get_unrecorded_file_id_end(&self) -> FileId {
        let was_synced = self.get_latest_source().is_some()
            || self.source.is_some()
            || self.last_detach_snapshot > 0;
        match was_synced && !self.is_upgraded {
            true => self.next_file_id,
            false => self.removals.unrecorded_file_id_end,
        }
    }

    pub fn upgrade(&mut self, changes: &StateChanges) {
        self.removals.unrecorded_file_id_end = match changes.may_be_detached {
            true => self.next_file_id,
            false => self.get_unrecorded_file_id_end(),
        };
        self.is_upgraded = true;
        self.file_chunks = Arc::new(changes.file_chunks.clone());
        self.deletion_vectors = changes.deletion_vectors.iter().cloned().collect();
        self.attributes.mark_as_inferred(&changes.inferred_attribute_ids);
        let untyped = self.attributes.list.iter().filter(|it| it.value_type.is_none());
        let names = untyped.map(|attribute| &attribute.name);
        self.columns.begin_verification(self.next_file_id, names);
    }
}

impl Upgrade {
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
        state.raise_format_version(&self.string_attributes)?;
        // An idle table expires only the snapshots before its last operation.
        state.last_operation_snapshot = state.id;
        Ok(())
    }

    /// Leaves out the damaged objects that it keeps.
    pub fn list_objects(&self) -> impl Iterator<Item = ObjectUse> {
        (self.changes.file_chunks.iter().flat_map(FileChunk::list_objects))
            .chain(self.changes.deletion_vectors.iter().map(|object| (&object.path).into()))
            .filter(|object| requires_path_hash(&object.path))
            .chain(self.checkpoint.list_objects())
    }
}
