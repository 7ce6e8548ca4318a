//! Orders the rows of one id by the time at which their writes took effect.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use vlake_core::{FileId, Result};

use crate::log::keys;
use crate::state::keys::{Key, KeyRecord};
use crate::{RowPosition, Snapshot};

/// For each late file, the file id before which its rows belong, above the number of its write.
pub struct RowOrder(BTreeMap<FileId, u64>);

impl RowOrder {
    /// Of two rows with one id, the one with the greater rank is the later one.
    pub fn get_rank(&self, origin: RowPosition) -> (u64, RowPosition) {
        let own_rank = u64::from(origin.file_id) << u32::BITS | u64::from(u32::MAX);
        (self.0.get(&origin.file_id).copied().unwrap_or(own_rank), origin)
    }
}

impl Snapshot {
    /// The order of `origins`. Sends no request unless one is in a pending write that others have overtaken.
    pub async fn read_row_order(
        &self,
        origins: impl IntoIterator<Item = RowPosition>,
    ) -> Result<RowOrder> {
        let state = self.get_state();
        let file_ids = origins.into_iter().map(|origin| origin.file_id);
        let file_ids = BTreeSet::from_iter(file_ids.filter(|id| state.late_files.may_contain(*id)));
        let keys = Vec::from_iter(file_ids.iter().copied().map(Key::for_late_file));
        let records = keys::find_records(self.get_objects(), state, &keys, 0).await?;
        let find_rank = |(file_id, key)| match records.get(key) {
            Some(KeyRecord::FileTag { version_tag, .. }) => Some((file_id, *version_tag)),
            _ => None,
        };
        Ok(RowOrder(file_ids.into_iter().zip(&keys).filter_map(find_rank).collect()))
    }

    /// Includes the origins `file_ids`, and all whose rank may be between theirs.
    pub fn widen_origin_files(&self, file_ids: RangeInclusive<FileId>) -> RangeInclusive<FileId> {
        self.get_state().late_files.widen_range(file_ids)
    }
}
