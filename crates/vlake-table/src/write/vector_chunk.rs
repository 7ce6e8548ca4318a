//! Writes well-formed vectors as a Parquet column chunk by copying their bytes.
//!
//! The library's writer computes two levels for each value, and allocates for each float16. Here
//! the levels of all rows are the same. journal/parquet-access.md has the measurements.

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, GenericListArray, OffsetSizeTrait};
use arrow_buffer::Buffer;
use arrow_schema::DataType;
use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use crate::InputRules;

/// The little-endian values of consecutive rows.
pub(super) struct FlatValues {
    pub buffer: Buffer,
    pub row_size_bytes: usize,
}

/// Returns `None` unless every row of `array` is a list of `dimension` floats, without nulls.
pub(super) fn get_flat_values(array: &ArrayRef, dimension: usize) -> Option<FlatValues> {
    let values = match array.data_type() {
        DataType::FixedSizeList(_, size) if *size as usize == dimension => {
            array.as_fixed_size_list().values().clone()
        }
        DataType::List(_) => get_list_values(array.as_list::<i32>(), dimension)?,
        DataType::LargeList(_) => get_list_values(array.as_list::<i64>(), dimension)?,
        _ => return None,
    };
    if !values.data_type().is_floating() || array.null_count() > 0 || values.null_count() > 0 {
        return None;
    }
    let (data, value_size_bytes) = (values.to_data(), values.data_type().primitive_width()?);
    let row_size_bytes = dimension * value_size_bytes;
    let buffer = data.buffers()[0]
        .slice_with_length(data.offset() * value_size_bytes, array.len() * row_size_bytes);
    Some(FlatValues { buffer, row_size_bytes })
}

fn get_list_values<O: OffsetSizeTrait>(
    list: &GenericListArray<O>,
    dimension: usize,
) -> Option<ArrayRef> {
    let is_regular = list.offsets().lengths().all(|length| length == dimension);
    is_regular.then(|| list.values().slice(list.offsets()[0].as_usize(), list.len() * dimension))
}

/// `batches` is not empty.
pub(super) fn encode_vector_chunk(
    column: ColumnDescPtr,
    batches: &[FlatValues],
    rules: &InputRules,
) -> Result<(Bytes, ColumnCloseResult)> {
    let (dimension, page_size_bytes) = (rules.settings.dimension, rules.options.page_size_bytes);
    let row_size_bytes = batches[0].row_size_bytes;
    let row_count = batches.iter().map(|batch| batch.buffer.len()).sum::<usize>() / row_size_bytes;
    let mut rows = batches.iter().flat_map(|batch| batch.buffer.chunks_exact(row_size_bytes));
    let mut row_repetition_levels = encode_run(0, 1);
    if dimension > 1 {
        row_repetition_levels.extend(encode_run(1, dimension - 1));
    }
    let stored_row_size_bytes = row_size_bytes + row_repetition_levels.len();
    let page_row_count = page_size_bytes.div_ceil(row_size_bytes);
    let mut chunk =
        TrackedWrite::new(Vec::with_capacity((row_count + 1) * stored_row_size_bytes + 4096));
    for start in (0..row_count).step_by(page_row_count) {
        let count = page_row_count.min(row_count - start);
        let mut body = Vec::with_capacity(count * stored_row_size_bytes + 32);
        let definition_levels = encode_run(column.max_def_level() as u8, count * dimension);
        for levels in [row_repetition_levels.repeat(count), definition_levels] {
            body.extend((levels.len() as u32).to_le_bytes());
            body.extend(levels);
        }
        rows.by_ref().take(count).for_each(|row| body.extend_from_slice(row));
        let size_bytes = body.len();
        let page = Page::DataPage {
            buf: body.into(),
            num_values: (count * dimension) as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        SerializedPageWriter::new(&mut chunk).write_page(CompressedPage::new(page, size_bytes))?;
    }
    let chunk = Bytes::from(chunk.into_inner()?);
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::PLAIN, Encoding::RLE])
        .set_num_values((row_count * dimension) as i64)
        .set_total_compressed_size(chunk.len() as i64)
        .set_total_uncompressed_size(chunk.len() as i64)
        .build()?;
    let description = ColumnCloseResult {
        bytes_written: chunk.len() as u64,
        rows_written: row_count as u64,
        metadata,
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    Ok((chunk, description))
}

/// One run of the RLE hybrid encoding: a varint of twice its length, and its value.
fn encode_run(level: u8, length: usize) -> Vec<u8> {
    let (mut run, mut header) = (Vec::new(), length << 1);
    while header >= 0x80 {
        run.push(header as u8 | 0x80);
        header >>= 7;
    }
    run.extend([header as u8, level]);
    run
}
