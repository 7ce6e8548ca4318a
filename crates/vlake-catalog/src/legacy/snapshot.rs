//! What a snapshot lacks because an earlier release has written the table.

use vlake_core::FileId;

use crate::Snapshot;
use crate::state::upgrade::FORMAT_VERSION;

impl Snapshot {
    /// Whether an earlier format version has created the table, and its upgrade has not run.
    pub fn needs_upgrade(&self) -> bool {
        self.get_state().format_version < Some(FORMAT_VERSION)
    }

    /// Whether that version is from before 4, so that the upgrade rewrites the catalog's objects.
    pub fn needs_catalog_rewrite(&self) -> bool {
        !self.get_state().is_upgraded
    }

    /// The files below this id may have columns and extension types that [`Self::get_columns`] lacks.
    pub fn get_unverified_file_end(&self) -> FileId {
        let columns = self.get_columns();
        match self.needs_catalog_rewrite() {
            true => self.get_next_file_id(),
            false => {
                columns.get_unrecorded_file_ids().end.max(columns.get_unverified_file_ids().end)
            }
        }
    }

    /// Whether only the footers of the files tell which extension types the column `name` has.
    pub fn may_have_undescribed_extensions(&self, name: &str) -> bool {
        let column = self.get_columns().get_column(name);
        self.get_unverified_file_end() > 0
            || column.is_some_and(|it| it.extensions == crate::Extensions::Undescribed)
    }

    /// Whether [`Self::get_deleted_skipped_positions`] may lack some, because only an earlier release
    /// has synced the file.
    pub fn has_unrecorded_skipped_deletes(&self, file_id: FileId) -> bool {
        file_id < self.get_state().get_unrecorded_file_id_end()
    }
}
