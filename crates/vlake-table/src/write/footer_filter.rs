//! Applies the allowlist for metadata to an appended Parquet file. All other bytes stay as they are.

use bytes::Bytes;
use parquet::file::metadata::KeyValue;
use vlake_core::{Error, Result};

use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer, locate_footer};
use crate::page::{encode_string_pairs, locate_list_field};
use crate::schema::{FileSchema, filter_metadata, has_foreign_metadata};

/// Of `key_value_metadata` in the Thrift struct `FileMetaData`.
const METADATA_FIELD_ID: i16 = 5;

pub(super) struct FilteredFile {
    content: Bytes,
    /// The footer's offset and its new bytes. `None` if all metadata is allowed.
    new_footer: Option<(usize, Vec<u8>)>,
}

/// The memory of [`FilteredFile::new`].
pub(super) fn estimate_memory_bytes(content: &[u8]) -> Result<usize> {
    let footer = locate_footer(content, content.len() as u64)?;
    Ok(FOOTER_EXPANSION_FACTOR * (footer.end - footer.start) as usize)
}

impl FilteredFile {
    pub fn new(content: Bytes) -> Result<Self> {
        let range = locate_footer(&content, content.len() as u64)?;
        let footer = &content[range.start as usize..range.end as usize];
        let metadata = decode_footer(footer)?;
        if !has_foreign_metadata(metadata.file_metadata()) {
            return Ok(Self { content, new_footer: None });
        }
        // Validation must refuse a malformed Arrow schema, which the filter would remove.
        FileSchema::parse(metadata.file_metadata())?;
        let list = locate_list_field(footer, METADATA_FIELD_ID)?
            .ok_or_else(|| Error::corrupt("footer is malformed: its metadata is not one list"))?;
        let entries = filter_metadata(metadata.file_metadata()).into_iter();
        let pairs = entries.map(|KeyValue { key, value }| [key, value.unwrap_or_default()]);
        let new_footer =
            [&footer[..list.start], &encode_string_pairs(pairs), &footer[list.end..]].concat();
        Ok(Self { content, new_footer: Some((range.start as usize, new_footer)) })
    }

    /// The further memory of [`Self::encode`].
    pub fn estimate_memory_bytes(&self) -> usize {
        self.new_footer.as_ref().map_or(0, |(offset, footer)| offset + footer.len())
    }

    pub fn encode(self) -> Bytes {
        let Some((offset, footer)) = self.new_footer else { return self.content };
        let length = (footer.len() as u32).to_le_bytes();
        [&self.content[..offset], &footer, &length, b"PAR1"].concat().into()
    }
}
