//! The version tags under which registered files have passed their checksums since their registration.
//!
//! A file's record never changes, and a copy of the store changes the tags of all files. So the tags are
//! in the key index, and the size of the state does not depend on their number.

use vlake_core::{Error, FileId, Result};

use crate::state::State;
use crate::state::apply::require;
use crate::state::keys::{Key, KeyRecord};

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
