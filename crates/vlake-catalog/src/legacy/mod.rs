//! Reads the objects of format versions 1 to 3, which are postcard.
//!
//! A payload is decoded into frozen types, and converted by field name: the frozen value is serialized
//! with tagged fields, and deserialized as the current type. So the current types can change:
//!
//! | Change of a current type | What it needs |
//! | --- | --- |
//! | A new field | `#[serde(default)]` on it |
//! | A new variant, or another order | Nothing |
//! | A renamed field or variant | `#[serde(alias = "old name")]` on it |
//! | A removed field | `#[serde(skip_serializing)]` on the frozen field |
//! | Another type or meaning | `#[serde(serialize_with)]` on the frozen field, or `#[serde(into)]` on its type |

mod format_v1;
mod format_v3;
mod format_v4;
pub(crate) mod references;
mod snapshot;
mod tombstone_checks;

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vlake_core::envelope::Format;
use vlake_core::{FileId, Result, tagged};

use self::{format_v1 as v1, format_v3 as v3};
use crate::log::Entry;
use crate::log::keys::KeyChunk;
use crate::log::path_table::PathTable;
use crate::state::State;
use crate::state::command::Change;
use crate::state::tombstones::TombstoneBatch;
use crate::{DataFile, DeletionVectors};

pub(crate) const FIRST_TAGGED_VERSION: u32 = 4;

/// A kind of object, with its frozen type for each version before [`FIRST_TAGGED_VERSION`].
pub(crate) trait LegacyObject: DeserializeOwned {
    type V1: DeserializeOwned + Into<Self::V3>;
    type V2: DeserializeOwned + Serialize;
    type V3: DeserializeOwned + Serialize;

    fn deserialize_legacy(format: &Format, version: u32, payload: &[u8]) -> Result<Self> {
        let converted = match version {
            1 => tagged::serialize::<Self::V3>(&format.deserialize::<Self::V1>(payload)?.into()),
            2 => tagged::serialize(&format.deserialize::<Self::V2>(payload)?),
            _ => tagged::serialize(&format.deserialize::<Self::V3>(payload)?),
        };
        format.deserialize_tagged(&converted)
    }
}

macro_rules! declare_legacy_objects {
    ($($current:ty: $v1:ty, $v2:ty, $v3:ty;)+) => {
        $(impl LegacyObject for $current {
            type V1 = $v1;
            type V2 = $v2;
            type V3 = $v3;
        })+
    };
}

declare_legacy_objects! {
    Entry: v1::Entry, v3::Entry<2>, v3::Entry<3>;
    Change: v1::Change, v3::Change<2>, v3::Change<3>;
    State: v1::State, v3::State<2>, v3::State<3>;
    Vec<DataFile>: v1::FileRecords, Vec<v3::DataFile<2>>, Vec<v3::DataFile<3>>;
    PathTable: v1::PathTable, v3::PathTable<2>, v3::PathTable<3>;
    KeyChunk: Self::V3, Self::V3, v3::KeyChunk;
    Vec<TombstoneBatch>: Self::V3, Self::V3, Vec<v3::TombstoneBatch>;
    DeletionVectors: Self::V3, Self::V3, BTreeMap<FileId, RoaringBitmap>;
}

/// Decodes one block of a file chunk. Its `version` is 0 for version 2.
pub(crate) fn decode_records(version: u32, content: &[u8]) -> Option<Vec<DataFile>> {
    fn decode<const V: u32>(mut content: &[u8]) -> Option<Vec<DataFile>> {
        let mut files: Vec<v3::DataFile<V>> = Vec::new();
        while !content.is_empty() {
            let file;
            (file, content) = postcard::take_from_bytes(content).ok()?;
            files.push(file);
        }
        tagged::deserialize("file record", &tagged::serialize(&files)).ok()
    }
    if version < 3 { decode::<2>(content) } else { decode::<3>(content) }
}

/// Encodes one block of a file chunk of an earlier `version`. A field which the current type lacks is `None`.
pub(crate) fn encode_records(version: u32, files: &[DataFile]) -> Option<Vec<u8>> {
    if version == FIRST_TAGGED_VERSION {
        let records: Vec<format_v4::DataFile> =
            rmp_serde::from_slice(&tagged::serialize(files)).ok()?;
        return Some(records.iter().flat_map(tagged::serialize).collect());
    }
    let records: Vec<v3::DataFile<3>> = rmp_serde::from_slice(&tagged::serialize(files)).ok()?;
    records.iter().try_fold(Vec::new(), |content, it| {
        let sizes = (it.size_bytes, it.row_count, it.skipped_row_count);
        let v2 = (&it.path, sizes, &it.layout, &it.index, &it.new_columns, &it.partition_values);
        let v3 = (&it.origins, &it.modified_at, &it.column_set_revision, &it.load_snapshot);
        let content = postcard::to_extend(&v2, content).ok()?;
        if version < 3 { Some(content) } else { postcard::to_extend(&v3, content).ok() }
    })
}

#[cfg(test)]
mod tests;
