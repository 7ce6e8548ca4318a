//! What a data file's layout records if a sync has registered it.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use vlake_catalog::DataFile;
use vlake_core::Result;

use crate::errors::add_file_context;
use crate::layout::FileLayout;

/// For each field that a file stores under another name than the source's: the stored names from the
/// top-level column down to the field, without those inside lists and maps, and the source's name.
/// A top-level column that the file stores unescaped has an entry with its escaped name.
pub type FieldNames = Vec<(Vec<String>, String)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LakeFile {
    /// Differs between two files that a source has had at one path.
    pub identity: u64,
    pub field_names: FieldNames,
    /// Whether the source's schema has the vector column, which is then null if the file lacks it.
    pub has_declared_vectors: bool,
    /// Rows that the source had deleted, and that validation has skipped without any check. It is empty
    /// unless one of them is invalid.
    pub excluded_positions: RoaringBitmap,
}

impl LakeFile {
    /// `None` for a file that no sync has registered, or one of format version 2.
    pub fn from_file(file: &DataFile) -> Result<Option<Self>> {
        let layout = FileLayout::decode(file).map_err(|it| add_file_context(it, &file.path))?;
        Ok(layout.lake_file.map(|lake_file| *lake_file))
    }
}
