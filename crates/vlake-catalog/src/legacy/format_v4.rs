//! Frozen copies of the types in a file record of format version 4. The current types read that version, but
//! their added fields would change the bytes that the checksums in a path table cover.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::format_v3::{ObjectRef, PartitionValue, RowOrigins};
use crate::{ArrowType, Extensions};

#[derive(Deserialize, Serialize)]
pub struct DataFile {
    path: String,
    size_bytes: u64,
    row_count: u32,
    skipped_row_count: u32,
    layout: Bytes,
    index: Option<ObjectRef>,
    new_columns: Option<Vec<Column>>,
    partition_values: Option<Vec<(String, PartitionValue)>>,
    origins: Option<RowOrigins>,
    modified_at: Option<(u64, u32)>,
    column_set_revision: Option<u32>,
}

#[derive(Deserialize, Serialize)]
struct Column {
    name: String,
    is_text_partition: bool,
    natural_types: u16,
    convertible_types: u16,
    time_zone: Option<String>,
    arrow_type: ArrowType,
    extensions: Extensions,
}
