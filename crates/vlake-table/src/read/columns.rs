//! Point reads of any column as JSON, through the `parquet` crate's Arrow reader.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_json::writer::{EncoderOptions, make_encoder};
use arrow_schema::extension::Json;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, RowSelection, RowSelectionPolicy};
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};
use parquet::file::metadata::page_index::PageIndexBuilder;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaDataReader};
use parquet::file::page_index::offset_index::{OffsetIndexMetaData, PageLocation};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use vlake_core::{Compute, Error, Priority, Result};

use super::OpenFile;
use super::decimals::DecimalEncoderFactory;
use super::file::FetchedRange;
use super::points::{MEMORY_LIMIT_BYTES, restore_order, sort_rows};
use crate::errors::{catch_decoder_panic, create_limit_error};
use crate::inspect::get_chunk_range;
use crate::layout::PageMap;

/// Only a column chunk whose rows span its pages can be larger, because it is read whole.
const MAX_READ_SIZE_BYTES: u64 = 256 << 20;
/// Bounds the recursion of [`parse_json`].
const MAX_EXACT_DEPTH: usize = 16;

type Row = Map<String, Value>;

pub(super) async fn read_columns(
    compute: &Compute,
    file: &Arc<OpenFile>,
    rows: &[u32],
    columns: &[String],
) -> Result<Vec<Row>> {
    let sorted_rows = sort_rows(file, rows)?;
    // The other columns of a small file often lie just before its footer.
    let Range { start, end } = file.layout.footer;
    let tail =
        file.fetch_range(start.saturating_sub(file.layout.block_size_bytes / 2)..end).await?;
    let create_reader = {
        let (file, rows, columns) = (file.clone(), sorted_rows.clone(), columns.to_vec());
        move || {
            let footer = tail.find_neighbor(&(start..end)).expect("the tail holds the footer");
            let reader = ColumnReader::new(&file, &footer, rows, &columns)?.decode(Vec::new())?;
            match reader.missing_ranges.iter().map(|range| tail.find_neighbor(range)).collect() {
                Some(fetched) if !reader.missing_ranges.is_empty() => reader.decode(fetched),
                _ => Ok(reader),
            }
        }
    };
    let add_context = |error| file.add_context(error);
    let job = compute.run(Priority::Foreground, || catch_decoder_panic(create_reader));
    let mut reader = job.await.map_err(add_context)?;
    while !reader.missing_ranges.is_empty() {
        let fetched = file.fetch_ranges(&reader.missing_ranges).await?;
        let job =
            compute.run(Priority::Foreground, || catch_decoder_panic(|| reader.decode(fetched)));
        reader = job.await.map_err(add_context)?;
    }
    if reader.values.len() != sorted_rows.len() {
        return Err(add_context(Error::corrupt("a column has fewer rows than the file")));
    }
    for row in &mut reader.values {
        for column in columns {
            row.entry(column).or_insert(Value::Null);
        }
    }
    Ok(restore_order(rows, &sorted_rows, &reader.values))
}

/// Decodes one group of rows after another. Does no I/O.
struct ColumnReader {
    metadata: ArrowReaderMetadata,
    projection: ProjectionMask,
    file_row_count: usize,
    rows: Vec<u32>,
    /// The rows whose pages fit the memory limit together.
    group_row_count: usize,
    decoder: Option<ParquetPushDecoder>,
    /// Empty once all rows are decoded.
    missing_ranges: Vec<Range<u64>>,
    values: Vec<Row>,
}

impl ColumnReader {
    fn new(
        file: &OpenFile,
        footer: &FetchedRange,
        rows: Vec<u32>,
        names: &[String],
    ) -> Result<Self> {
        let metadata =
            ParquetMetaDataReader::decode_metadata(&footer.verify()?).map_err(convert_error)?;
        let schema = metadata.file_metadata().schema_descr();
        let is_selected =
            |&leaf: &usize| names.iter().any(|name| name == schema.get_column_root(leaf).name());
        let leaves: Vec<usize> = (0..schema.num_columns()).filter(is_selected).collect();
        let mut page_index = PageIndexBuilder::new(metadata.num_row_groups(), schema.num_columns());
        page_index.allocate_offset_indexes(metadata.num_row_groups(), schema.num_columns());
        let mut max_page_size_bytes = 1;
        for (group_index, row_group) in metadata.row_groups().iter().enumerate() {
            for &leaf in &leaves {
                let Some(map) = find_page_map(file, row_group.column(leaf)) else { continue };
                page_index
                    .try_put_offset_index(convert_page_map(map), group_index, leaf)
                    .map_err(convert_error)?;
                let sizes = map.pages.iter().map(|&(size_bytes, _)| size_bytes as usize);
                max_page_size_bytes = sizes.fold(max_page_size_bytes, usize::max);
            }
        }
        let projection = ProjectionMask::leaves(schema, leaves.iter().copied());
        let metadata = metadata.into_builder().set_page_index(Some(Arc::new(page_index.build())));
        Ok(Self {
            metadata: ArrowReaderMetadata::try_new(metadata.build().into(), Default::default())
                .map_err(convert_error)?,
            projection,
            file_row_count: file.row_count as usize,
            rows,
            group_row_count: (MEMORY_LIMIT_BYTES / max_page_size_bytes / leaves.len().max(1))
                .max(1),
            decoder: None,
            missing_ranges: Vec::new(),
            values: Vec::new(),
        })
    }

    /// Takes the `missing_ranges`, and decodes until it needs others.
    fn decode(mut self, fetched: Vec<FetchedRange>) -> Result<Self> {
        let mut decoder = self.decoder.take().map_or_else(|| self.start_group(), Ok)?;
        for range in fetched {
            decoder.push_range(range.range.clone(), range.verify()?).map_err(convert_error)?;
        }
        let start_count = self.values.len();
        self.missing_ranges = loop {
            match decoder.try_decode().map_err(convert_error)? {
                DecodeResult::Data(batch) => self.values.extend(convert_batch(&batch)?),
                DecodeResult::NeedsData(ranges) => break ranges,
                DecodeResult::Finished
                    if (start_count + 1..self.rows.len()).contains(&self.values.len()) =>
                {
                    return self.decode(Vec::new());
                }
                DecodeResult::Finished => break Vec::new(),
            }
        };
        let mut sizes = self.missing_ranges.iter().map(|range| range.end - range.start);
        if let Some(size_bytes) = sizes.find(|&size_bytes| size_bytes > MAX_READ_SIZE_BYTES) {
            return Err(create_limit_error("a column chunk", size_bytes, MAX_READ_SIZE_BYTES));
        }
        self.decoder = Some(decoder);
        Ok(self)
    }

    fn start_group(&self) -> Result<ParquetPushDecoder> {
        let rows = self.rows.iter().skip(self.values.len()).take(self.group_row_count);
        let ranges = rows.map(|&row| row as usize..row as usize + 1);
        ParquetPushDecoderBuilder::new_with_metadata(self.metadata.clone())
            .with_projection(self.projection.clone())
            .with_row_selection(RowSelection::from_consecutive_ranges(ranges, self.file_row_count))
            .with_row_selection_policy(RowSelectionPolicy::Selectors)
            .build()
            .map_err(convert_error)
    }
}

fn find_page_map<'a>(file: &'a OpenFile, chunk: &ColumnChunkMetaData) -> Option<&'a PageMap> {
    let (maps, range) = (&file.layout.page_maps, get_chunk_range(chunk));
    let index = maps.partition_point(|map| map.offset < range.start);
    maps.get(index).filter(|map| map.offset < range.end)
}

fn convert_page_map(map: &PageMap) -> OffsetIndexMetaData {
    let (mut offset, mut first_row_index) = (map.offset as i64, 0);
    let locate_page = |&(size_bytes, row_count): &(u32, u32)| {
        let location =
            PageLocation { offset, compressed_page_size: size_bytes as i32, first_row_index };
        offset += i64::from(size_bytes);
        first_row_index += i64::from(row_count);
        location
    };
    let page_locations = map.pages.iter().map(locate_page).collect();
    OffsetIndexMetaData { page_locations, unencoded_byte_array_data_bytes: None }
}

fn convert_batch(batch: &RecordBatch) -> Result<Vec<Row>> {
    let options = EncoderOptions::default()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(DecimalEncoderFactory));
    let mut rows = vec![Row::new(); batch.num_rows()];
    let mut text = Vec::new();
    for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let mut encoder = make_encoder(field, array, &options).map_err(|error| {
            let message = format!("column {:?} cannot be returned as JSON", field.name());
            Error::invalid_argument(message).with_source(error)
        })?;
        let holds_json = field.try_extension_type::<Json>().is_ok();
        for (index, row) in rows.iter_mut().enumerate() {
            if encoder.is_null(index) {
                continue;
            }
            text.clear();
            encoder.encode(index, &mut text);
            let value = parse_json(&text, 0).map_err(convert_error)?;
            let document = match &value {
                Value::String(text) if holds_json => parse_json(text.as_bytes(), 0).ok(),
                _ => None,
            };
            row.insert(field.name().clone(), document.unwrap_or(value));
        }
    }
    Ok(rows)
}

/// Unlike `serde_json`'s default parser, this gives the nearest `f64` for every number.
fn parse_json(text: &[u8], depth: usize) -> serde_json::Result<Value> {
    let parse_child = |child: &RawValue| parse_json(child.get().as_bytes(), depth + 1);
    match text.first().filter(|_| depth < MAX_EXACT_DEPTH) {
        Some(b'[') => {
            serde_json::from_slice::<Vec<&RawValue>>(text)?.into_iter().map(parse_child).collect()
        }
        Some(b'{') => {
            let fields = serde_json::from_slice::<BTreeMap<String, &RawValue>>(text)?.into_iter();
            fields.map(|(name, child)| Ok((name, parse_child(child)?))).collect()
        }
        _ => {
            let value: Value = serde_json::from_slice(text)?;
            let parse_float = || str::from_utf8(text).ok()?.parse::<f64>().ok();
            Ok(value.is_f64().then(parse_float).flatten().map_or(value, Value::from))
        }
    }
}

fn convert_error(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::corrupt("columns cannot be decoded").with_source(error)
}
