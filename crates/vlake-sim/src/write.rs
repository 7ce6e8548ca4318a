//! The writes that a client can send, and their encodings.

use std::sync::Arc;

use anyhow::Context;
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use serde_json::json;
use vlake_core::{IdType, RowId};

use crate::selections::{compute_group, compute_label};

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// A table with string ids has its decimal form.
    pub id: i64,
    pub vector: Vec<f32>,
}

#[derive(Clone, Debug)]
pub enum Write {
    Append(Vec<Row>),
    Upsert(Vec<Row>),
    /// Puts a Parquet file into the store, and registers it in place.
    Register(Vec<Row>),
    Delete(Vec<i64>),
    /// Puts a Parquet file into the store, and registers it in place of other files.
    Replace(Replacement),
}

#[derive(Clone, Debug, Default)]
pub struct Replacement {
    pub removed_paths: Vec<String>,
    /// The content of the new file: rows of the removed files, deleted or not, and `new_rows`.
    pub rows: Vec<Row>,
    pub new_rows: Vec<Row>,
    /// Positions to delete in the new file.
    pub deleted_positions: Vec<u32>,
    /// A file that stays, and a position to delete in it.
    pub other_position: Option<(String, u32)>,
    /// The rows that leave the table: those that `rows` lacks, and those at the deleted positions.
    pub dropped_rows: Vec<Row>,
}

impl Write {
    pub fn get_added_rows(&self) -> &[Row] {
        match self {
            Self::Append(rows) | Self::Upsert(rows) | Self::Register(rows) => rows,
            Self::Replace(replacement) => &replacement.new_rows,
            Self::Delete(_) => &[],
        }
    }

    /// The next replacement of a file would wait for a pending delete of one of its rows.
    pub fn can_be_deferred(&self) -> bool {
        matches!(
            self,
            Self::Append(_)
                | Self::Register(_)
                | Self::Replace(Replacement { other_position: None, .. })
        )
    }

    /// The content of the file that the client puts into the store.
    pub fn get_registered_rows(&self) -> Option<&[Row]> {
        match self {
            Self::Register(rows) | Self::Replace(Replacement { rows, .. }) => Some(rows),
            _ => None,
        }
    }

    pub fn list_deleted_ids(&self) -> Vec<i64> {
        match self {
            Self::Append(_) | Self::Register(_) | Self::Replace(_) => Vec::new(),
            Self::Upsert(rows) => rows.iter().map(|row| row.id).collect(),
            Self::Delete(ids) => ids.clone(),
        }
    }
}

pub fn encode_id(id: i64, id_type: IdType) -> RowId {
    match id_type {
        IdType::Int64 => RowId::Int64(id),
        IdType::String => RowId::String(id.to_string().into()),
    }
}

pub fn decode_id(id: &RowId) -> Option<i64> {
    match id {
        RowId::Int64(id) => Some(*id),
        RowId::String(id) => id.parse().ok(),
    }
}

pub fn encode_json(rows: &[Row], id_type: IdType) -> Bytes {
    let encode_row = |Row { id, vector }: &Row| {
        let id = if id_type == IdType::String { json!(id.to_string()) } else { json!(id) };
        json!({"id": id, "vector": vector, "group": compute_group(vector), "label": compute_label(vector)})
    };
    json!({"rows": rows.iter().map(encode_row).collect::<Vec<_>>()}).to_string().into()
}

pub fn encode_parquet(rows: &[Row], id_type: IdType) -> Bytes {
    let ids = rows.iter().map(|row| row.id);
    let ids: ArrayRef = match id_type {
        IdType::Int64 => Arc::new(Int64Array::from_iter_values(ids)),
        IdType::String => Arc::new(StringArray::from_iter_values(ids.map(|id| id.to_string()))),
    };
    let vectors = rows.iter().map(|row| Some(row.vector.iter().copied().map(Some)));
    let vectors: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(vectors));
    let groups: ArrayRef =
        Arc::new(Int64Array::from_iter(rows.iter().map(|row| compute_group(&row.vector))));
    let labels: ArrayRef =
        Arc::new(StringArray::from_iter_values(rows.iter().map(|row| compute_label(&row.vector))));
    let write_file = || -> anyhow::Result<Vec<u8>> {
        let batch = RecordBatch::try_from_iter([
            ("id", ids),
            ("vector", vectors),
            ("group", groups),
            ("label", labels),
        ])?;
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
        writer.write(&batch)?;
        Ok(writer.into_inner()?)
    };
    write_file().expect("the columns have one length").into()
}

/// The vectors of a data file, by position.
pub fn decode_vectors(content: Bytes) -> anyhow::Result<Vec<Vec<f32>>> {
    let mut vectors = Vec::new();
    for batch in ParquetRecordBatchReader::try_new(content, usize::MAX)? {
        let column = batch?.column_by_name("vector").context("the file has no vectors")?.clone();
        let lists: Vec<_> = match column.as_fixed_size_list_opt() {
            Some(lists) => lists.iter().flatten().collect(),
            None => column.as_list::<i32>().iter().flatten().collect(),
        };
        vectors
            .extend(lists.iter().map(|list| list.as_primitive::<Float32Type>().values().to_vec()));
    }
    Ok(vectors)
}
