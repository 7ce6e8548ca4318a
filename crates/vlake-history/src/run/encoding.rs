//! Request bodies for rows and ids.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, FixedSizeListArray, Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use serde_json::{Value, json};

use crate::history::{Row, Table};

/// Contains a path separator, a quote and non-ASCII text.
const STRING_ID_PREFIX: &str = "é/\"";

#[derive(Clone)]
pub struct Body {
    pub content_type: &'static str,
    pub bytes: Bytes,
}

#[derive(Clone, Copy)]
pub enum RowFormat {
    Json,
    Arrow,
    Parquet,
}

pub fn encode_json(value: &Value) -> Body {
    Body { content_type: "application/json", bytes: value.to_string().into() }
}

pub fn encode_id(table: &Table, id: u64) -> Value {
    if table.has_string_ids { json!(format_string_id(id)) } else { json!(id.cast_signed()) }
}

pub fn encode_delete(table: &Table, ids: &[u64]) -> Body {
    let ids: Value = ids.iter().map(|&id| encode_id(table, id)).collect();
    encode_json(&json!({"ids": ids}))
}

pub fn decode_id(table: &Table, id: &Value) -> Option<u64> {
    if table.has_string_ids {
        id.as_str()?.strip_prefix(STRING_ID_PREFIX)?.parse().ok()
    } else {
        id.as_i64().map(i64::cast_unsigned)
    }
}

fn format_string_id(id: u64) -> String {
    format!("{STRING_ID_PREFIX}{id}")
}

pub fn encode_rows(table: &Table, rows: &[Row], format: RowFormat) -> Result<Body> {
    match format {
        RowFormat::Json => {
            let encode_row = |row: &Row| {
                let vector = table.generate_row_vector(row.serial);
                json!({"id": encode_id(table, row.id), "vector": vector, "serial": row.serial, "group": row.get_group()})
            };
            Ok(encode_json(&json!({"rows": rows.iter().map(encode_row).collect::<Value>()})))
        }
        RowFormat::Arrow => {
            let batch = create_batch(table, rows)?;
            let mut writer = arrow_ipc::writer::StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            let bytes = writer.into_inner()?.into();
            Ok(Body { content_type: "application/vnd.apache.arrow.stream", bytes })
        }
        RowFormat::Parquet => {
            let batch = create_batch(table, rows)?;
            let mut writer =
                parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
            writer.write(&batch)?;
            let bytes = writer.into_inner()?.into();
            Ok(Body { content_type: "application/vnd.apache.parquet", bytes })
        }
    }
}

fn create_batch(table: &Table, rows: &[Row]) -> Result<RecordBatch> {
    let ids = rows.iter().map(|row| row.id);
    let ids: ArrayRef = if table.has_string_ids {
        Arc::new(StringArray::from_iter_values(ids.map(format_string_id)))
    } else {
        Arc::new(Int64Array::from_iter_values(ids.map(u64::cast_signed)))
    };
    let vectors = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(
        rows.iter().map(|row| Some(table.generate_row_vector(row.serial).into_iter().map(Some))),
        table.dimension.try_into()?,
    );
    let serials = Int64Array::from_iter_values(rows.iter().map(|row| row.serial.cast_signed()));
    let groups = Int64Array::from_iter_values(rows.iter().map(|row| row.get_group().cast_signed()));
    let columns: [(_, ArrayRef); 4] = [
        ("id", ids),
        ("vector", Arc::new(vectors)),
        ("serial", Arc::new(serials)),
        ("group", Arc::new(groups)),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}
