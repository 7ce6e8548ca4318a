//! Point reads of any column as JSON, through the `parquet` crate's Arrow reader.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_json::writer::{EncoderOptions, make_encoder};
use arrow_schema::extension::Json;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{RowSelection, RowSelectionPolicy};
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use serde_json::{Map, Value};
use vlake_core::{Compute, Error, Priority, Result};

use super::OpenFile;
use super::file::FetchedRange;
use super::points::{restore_order, sort_rows};
use crate::errors::catch_decoder_panic;

type Row = Map<String, Value>;

pub(super) async fn read_columns(
    compute: &Compute,
    file: &Arc<OpenFile>,
    rows: &[u32],
    columns: &[String],
) -> Result<Vec<Row>> {
    let sorted_rows = sort_rows(file, rows)?;
    let footer = file.fetch_range(file.layout.footer.clone()).await?;
    let (selected_rows, names, row_count) = (sorted_rows.clone(), columns.to_vec(), file.row_count);
    let create = move || ColumnDecoder::new(&footer, &selected_rows, row_count, &names);
    let add_context = |error| file.add_context(error);
    let mut decoder = compute
        .run(Priority::Foreground, || catch_decoder_panic(create))
        .await
        .map_err(add_context)?;
    while !decoder.missing_ranges.is_empty() {
        let fetched = file.fetch_ranges(&decoder.missing_ranges).await?;
        let decode = move || decoder.decode(fetched);
        decoder = compute
            .run(Priority::Foreground, || catch_decoder_panic(decode))
            .await
            .map_err(add_context)?;
    }
    let mut values = decoder.rows;
    values.resize(sorted_rows.len(), Row::new());
    for (row, column) in
        (0..values.len()).flat_map(|row| columns.iter().map(move |column| (row, column)))
    {
        values[row].entry(column).or_insert(Value::Null);
    }
    Ok(restore_order(rows, &sorted_rows, &values))
}

struct ColumnDecoder {
    decoder: ParquetPushDecoder,
    /// Empty once all rows are decoded.
    missing_ranges: Vec<Range<u64>>,
    rows: Vec<Row>,
}

impl ColumnDecoder {
    fn new(footer: &FetchedRange, rows: &[u32], row_count: u32, names: &[String]) -> Result<Self> {
        let metadata: ParquetMetaData =
            ParquetMetaDataReader::decode_metadata(&footer.verify()?).map_err(convert_error)?;
        let schema = metadata.file_metadata().schema_descr();
        let fields = schema.root_schema().get_fields().iter().enumerate();
        let selected = fields.filter(|(_, field)| names.iter().any(|name| name == field.name()));
        let projection = ProjectionMask::roots(schema, selected.map(|(index, _)| index));
        let ranges = rows.iter().map(|&row| row as usize..row as usize + 1);
        let decoder = ParquetPushDecoderBuilder::try_new_decoder(Arc::new(metadata))
            .map_err(convert_error)?
            .with_projection(projection)
            .with_row_selection(RowSelection::from_consecutive_ranges(ranges, row_count as usize))
            .with_row_selection_policy(RowSelectionPolicy::Selectors)
            .build()
            .map_err(convert_error)?;
        Self { decoder, missing_ranges: Vec::new(), rows: Vec::new() }.decode(Vec::new())
    }

    fn decode(mut self, fetched: Vec<FetchedRange>) -> Result<Self> {
        for range in fetched {
            self.decoder.push_range(range.range.clone(), range.verify()?).map_err(convert_error)?;
        }
        self.missing_ranges = loop {
            match self.decoder.try_decode().map_err(convert_error)? {
                DecodeResult::Data(batch) => self.rows.extend(convert_batch(&batch)?),
                DecodeResult::NeedsData(ranges) => break ranges,
                DecodeResult::Finished => break Vec::new(),
            }
        };
        Ok(self)
    }
}

fn convert_batch(batch: &RecordBatch) -> Result<Vec<Row>> {
    let options = EncoderOptions::default().with_explicit_nulls(true);
    let mut rows = vec![Row::new(); batch.num_rows()];
    let mut text = Vec::new();
    for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let mut encoder = make_encoder(field, array, &options).map_err(|error| {
            let message = format!("column {:?} cannot be returned as JSON", field.name());
            Error::invalid_argument(message).with_source(error)
        })?;
        let holds_json = field.try_extension_type::<Json>().is_ok();
        for (index, row) in rows
            .iter_mut()
            .enumerate()
            .filter(|(index, _)| !encoder.is_null(*index))
            .collect::<Vec<_>>()
        {
            text.clear();
            encoder.encode(index, &mut text);
            let value = serde_json::from_slice(&text).map_err(convert_error)?;
            let document = match &value {
                Value::String(text) if holds_json => serde_json::from_str(text).ok(),
                _ => None,
            };
            row.insert(field.name().clone(), document.unwrap_or(value));
        }
    }
    Ok(rows)
}

fn convert_error(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::corrupt("columns cannot be decoded").with_source(error)
}
