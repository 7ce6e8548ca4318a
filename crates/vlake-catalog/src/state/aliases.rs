//! The aliases in the state of their log, and the reservations that keep them apart from the tables' names.
//!
//! A creation or a drop reserves its name in that log before it writes to the table's own. An alias changes
//! only if neither of its two names was reserved after its writer had settled the earlier reservations. See
//! journal/table-names.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, Result, SnapshotId};

use crate::state::State;
use crate::state::apply::require;
use crate::state::keys::{CommitKey, Key, KeyRecord};
use crate::{AttributeDefinition, Receipt, TableSettings};

const MAX_ALIAS_COUNT: usize = 10_000;
/// The tag of [`Key::for_dropped_name`] after a drop.
pub(crate) const DROPPED_NAME_TAG: u64 = 1;

/// The name of each alias's table.
pub type Aliases = Arc<BTreeMap<String, Arc<str>>>;

/// A change of the log of aliases. No name in it may have been reserved after `checked_snapshot`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameChange {
    pub(crate) name: String,
    pub(crate) checked_snapshot: SnapshotId,
    pub(crate) action: NameAction,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum NameAction {
    /// Points the alias from `previous_table` to `table`, and ends the reservations of it and of `table`.
    SetAlias {
        previous_table: Option<Arc<str>>,
        table: Option<Arc<str>>,
        /// The entry that has dropped the last table with the alias's name.
        drop_id: Option<SnapshotId>,
    },
    /// Replaces the name's reservation. A creation requires that no alias has the name, and a drop that none
    /// points to it.
    Reserve(LifecycleIntent),
    /// Ends the reservation that `checked_snapshot` has made.
    Release,
}

/// What the holder of a reservation may write to the table's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LifecycleIntent {
    /// Anyone may write the entry, and only after entry `previous_id`.
    Create { previous_id: SnapshotId, creation: Creation },
    /// [`crate::Operation::FenceDrops`] prevents the entry.
    Drop,
}

/// The content of the entry that creates a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Creation {
    pub key: CommitKey,
    pub settings: TableSettings,
    pub attributes: Vec<AttributeDefinition>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NameReservation {
    pub snapshot: SnapshotId,
    pub intent: LifecycleIntent,
}

impl NameChange {
    pub(crate) fn get_name(&self) -> &'static str {
        match self.action {
            NameAction::SetAlias { .. } => "set_alias",
            NameAction::Reserve(_) => "reserve_name",
            NameAction::Release => "release_name",
        }
    }
}

impl State {
    pub(crate) fn change_name(&mut self, change: &NameChange) -> Result<()> {
        let NameChange { name, checked_snapshot, action } = change;
        match action {
            NameAction::SetAlias { previous_table, table, drop_id } => {
                let current_table = self.aliases.get(name);
                require!(current_table == previous_table.as_ref(), "alias {name:?} has changed");
                for name in table.iter().flat_map(|table| [name.as_str(), table]) {
                    self.check_not_reserved_after(name, *checked_snapshot)?;
                    self.reserved_names.remove(name);
                }
                apply_alias(&mut self.aliases, name, table.as_ref())?;
                self.alias_drop_ids.remove(name);
                self.alias_drop_ids.extend(drop_id.map(|id| (name.clone(), id)));
                if drop_id.is_some() {
                    self.record_name_status(name, true);
                }
            }
            NameAction::Reserve(intent) => {
                self.check_not_reserved_after(name, *checked_snapshot)?;
                let has_alias = match intent {
                    LifecycleIntent::Create { .. } => self.aliases.contains_key(name),
                    LifecycleIntent::Drop => self.aliases.values().any(|table| **table == **name),
                };
                require!(!has_alias, "an alias has the name {name:?}, or points to it");
                let reservation = NameReservation { snapshot: self.id, intent: intent.clone() };
                self.reserved_names.insert(name.clone(), Arc::new(reservation));
                let receipt = Receipt { snapshot: self.id, row_count: 0, first_file_id: 0 };
                let record = KeyRecord::Commit { content_hash: 0, receipt };
                self.recent_keys.insert(Key::for_reserved_name(name), record);
                if matches!(intent, LifecycleIntent::Create { .. }) {
                    self.record_name_status(name, false);
                }
            }
            NameAction::Release => {
                let reservation = self.reserved_names.remove(name);
                let snapshot = reservation.as_ref().map(|it| it.snapshot);
                require!(snapshot == Some(*checked_snapshot), "{name:?} has another reservation");
                if reservation.is_some_and(|it| it.intent == LifecycleIntent::Drop) {
                    self.record_name_status(name, true);
                }
            }
        }
        Ok(())
    }

    fn record_name_status(&mut self, name: &str, is_dropped: bool) {
        if !self.is_entry_before(5) {
            let version_tag = if is_dropped { DROPPED_NAME_TAG } else { 0 };
            let record = KeyRecord::FileTag { snapshot: self.id, version_tag };
            self.recent_keys.insert(Key::for_dropped_name(name), record);
        }
    }

    /// Also finds a reservation that has been released since.
    fn check_not_reserved_after(&self, name: &str, snapshot: SnapshotId) -> Result<()> {
        let record = self.recent_keys.get(&Key::for_reserved_name(name));
        // A replay from a checkpoint's root lacks records that the committer still had.
        let is_replay = self.replayed_rules_version.is_some();
        let unrecorded_snapshot = if is_replay { 0 } else { self.checkpoint.snapshot };
        require!(
            record.map_or(unrecorded_snapshot, KeyRecord::get_snapshot) <= snapshot,
            "{name:?} may have been reserved after checked_snapshot {snapshot}"
        );
        Ok(())
    }
}

pub(crate) fn apply_alias(
    aliases: &mut Aliases,
    alias: &str,
    table: Option<&Arc<str>>,
) -> Result<()> {
    let aliases = Arc::make_mut(aliases);
    match table {
        Some(table) => aliases.insert(alias.to_owned(), table.clone()),
        None => aliases.remove(alias),
    };
    if aliases.len() > MAX_ALIAS_COUNT {
        let message = format!("a store has at most {MAX_ALIAS_COUNT} aliases");
        return Err(Error::invalid_argument(message));
    }
    Ok(())
}
