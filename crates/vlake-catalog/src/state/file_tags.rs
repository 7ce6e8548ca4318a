//! The version tags under which registered files have passed their checksums since their registration.
//!
//! A file's record never changes, and a copy of the store changes the tags of all files. So the tags are
//! in the key index, and the size of the state does not depend on their number.

use vlake_core::{Error, FileId, Result};

use crate::Snapshot;
use crate::log::keys::{self, Key, KeyRecord};
use crate::state::State;
use crate::state::apply::require;

impl State {
    pub fn update_file_tags(&mut self, tags: &[(FileId, u64)]) -> Result<()> {
        for &(file_id, version_tag) in tags {
            require!(file_id < self.next_file_id, "the table has no file with id {file_id}");
            let record = KeyRecord::FileTag { snapshot: self.id, version_tag };
            self.recent_keys.insert(Key::for_file_tag(file_id), record);
        }
        Ok(())
    }
}

impl Snapshot {
    /// The latest tag that `Operation::UpdateFileTags` has recorded for each of `file_ids`.
    pub async fn find_file_tags(&self, file_ids: &[FileId]) -> Result<Vec<Option<u64>>> {
        let keys = Vec::from_iter(file_ids.iter().copied().map(Key::for_file_tag));
        let records = keys::find_records(self.get_objects(), self.get_state(), &keys, 0).await?;
        let get_tag = |key| match records.get(key) {
            Some(KeyRecord::FileTag { version_tag, .. }) => Some(*version_tag),
            _ => None,
        };
        Ok(keys.iter().map(get_tag).collect())
    }
}
