//! Splits a Parquet file into smaller ones, leaves out rows, and adds the columns that it does not store.
//!
//! Levels and physical values are copied under the same schema. So every type keeps its value, also
//! those that a conversion to Arrow would change or refuse.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow_schema::{DataType as ArrowType, Field, Schema};
use bytes::Bytes;
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::LogicalType;
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type,
};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::file::properties::WriterPropertiesPtr;
use parquet::file::reader::{ChunkReader, SerializedPageReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use vlake_core::{Error, IdType, Result};
use vlake_filter::{AttributeType, decode_float};

use super::leaf_buffer::{
    LeafBuffer, MAX_STEP_ROW_COUNT, RowGroupWriter, create_buffer, write_chunk,
};
use super::parquet::create_properties;
use crate::errors::{catch_decoder_panic, create_decoder_error};
use crate::inspect::{decode_footer, list_column_chunks, locate_footer, reject_concatenation};
use crate::lake_table::reject_field_ids;
use crate::schema::{FileSchema, RangeIndex, create_piece_metadata};
use crate::{ConstantColumn, InputRules};

enum AddedColumn {
    Constant(ConstantColumn),
    Index(RangeIndex),
    /// The ids from `first_id` on, as integers or as their text.
    Ids {
        name: String,
        first_id: i64,
        id_type: IdType,
    },
}

/// The chunks of a row group that are compressed again in small pages, so that their own pages are not all held at once.
pub(super) struct Recoding {
    /// By column, the `max_size_bytes` of [`LeafBuffer::recode_chunk`].
    pub max_sizes: BTreeMap<usize, usize>,
    /// They are recoded in this many ranges of rows, one at a time.
    pub window_count: usize,
}

/// Yields Parquet files, each with the position of its first row. A file that is small and needs no
/// further column is yielded as it is.
pub struct ParquetSplitter<R: ChunkReader> {
    rules: InputRules,
    size_bytes: usize,
    file: Arc<R>,
    metadata: ParquetMetaData,
    footer: Range<u64>,
    unchanged_content: Option<Bytes>,
    output_schema: SchemaDescriptor,
    properties: WriterPropertiesPtr,
    buffers: Vec<Box<dyn LeafBuffer>>,
    added_columns: Vec<AddedColumn>,
    next_row_group: usize,
    /// Those of the current row group that are not read yet.
    unread_row_count: usize,
    next_position: u64,
    /// Ascending.
    omitted_positions: VecDeque<u32>,
    /// By the index of the row group.
    recodings: BTreeMap<usize, Recoding>,
    /// The value of `unread_row_count` at the end of the current window.
    window_end_count: usize,
}

impl<R: ChunkReader + 'static> ParquetSplitter<R> {
    /// The decoded values of a piece take about `size_bytes`. A column of the file takes precedence
    /// over one of `constants`.
    pub fn new(
        rules: &InputRules,
        file: R,
        constants: &[ConstantColumn],
        size_bytes: usize,
    ) -> Result<Self> {
        Self::with_first_id(rules, file, constants, size_bytes, None)
    }

    /// As [`Self::new`]. With `first_id`, a file without the id column gets one that counts from it.
    pub fn with_first_id(
        rules: &InputRules,
        file: R,
        constants: &[ConstantColumn],
        size_bytes: usize,
        first_id: Option<i64>,
    ) -> Result<Self> {
        catch_decoder_panic(|| Self::open(rules, file, constants, size_bytes, first_id))
    }

    /// The rows that get their ids from `first_id`.
    pub fn count_numbered_rows(&self) -> Option<u64> {
        let is_numbered = self.added_columns.iter().any(|it| matches!(it, AddedColumn::Ids { .. }));
        is_numbered
            .then(|| self.get_metadata().row_groups().iter().map(|it| it.num_rows() as u64).sum())
    }

    /// Fails if the file is a concatenation of files, which the validation of its pieces cannot detect.
    pub fn reject_concatenation(&self) -> Result<()> {
        reject_concatenation(&self.metadata, &self.footer)
    }

    /// Fails if all columns of the file have field ids. A piece can have further columns.
    pub fn reject_field_ids(&self) -> Result<()> {
        reject_field_ids(self.metadata.file_metadata().schema_descr())
    }

    /// Leaves out the rows at `positions`, which ascend. Call it before the first piece.
    pub(super) fn omit_rows(self, positions: Vec<u32>) -> Self {
        let omitted_positions = positions.into();
        Self { omitted_positions, unchanged_content: None, next_row_group: 0, ..self }
    }

    pub(super) fn recode_chunks(self, recodings: BTreeMap<usize, Recoding>) -> Self {
        Self { recodings, ..self }
    }

    pub(super) fn get_metadata(&self) -> &ParquetMetaData {
        &self.metadata
    }

    fn open(
        rules: &InputRules,
        file: R,
        constants: &[ConstantColumn],
        size_bytes: usize,
        first_id: Option<i64>,
    ) -> Result<Self> {
        let read_range =
            |start, end| file.get_bytes(start, (end - start) as usize).map_err(convert_error);
        let footer =
            locate_footer(&read_range(file.len().saturating_sub(8), file.len())?, file.len())?;
        let metadata = decode_footer(&read_range(footer.start, footer.end)?)?;
        list_column_chunks(&metadata, footer.start)?;
        let file_metadata = metadata.file_metadata();
        let schema = match rules.is_copy {
            true => FileSchema::for_committed_file(file_metadata),
            false => FileSchema::parse(file_metadata)?,
        };
        let constants = constants.iter().cloned().map(AddedColumn::Constant);
        let mut added_columns: Vec<_> = constants
            .filter(|column| !schema.list_names().contains(&&**column.get_field().name()))
            .collect();
        let (name, id_type) = (rules.settings.id_column.clone(), rules.settings.id_type);
        let has_ids = schema.list_names().contains(&&*name)
            || added_columns.iter().any(|it| *it.get_field().name() == name);
        added_columns.extend(first_id.filter(|_| !has_ids).map(|first_id| AddedColumn::Ids {
            name,
            first_id,
            id_type,
        }));

        let decoded_bytes =
            metadata.row_groups().iter().map(|group| group.total_byte_size() as u64);
        let vector_bytes =
            (file_metadata.num_rows() as u64).saturating_mul(4 * rules.settings.dimension as u64);
        let sizes = [file.len(), decoded_bytes.fold(0, u64::saturating_add), vector_bytes];
        let is_unchanged =
            added_columns.is_empty() && sizes.iter().all(|&size| size <= size_bytes as u64);
        let unchanged_content = is_unchanged.then(|| read_range(0, file.len())).transpose()?;

        added_columns.extend(schema.range_indexes.iter().cloned().map(AddedColumn::Index));
        let added_schema =
            Schema::new(added_columns.iter().map(AddedColumn::get_field).collect::<Vec<_>>());
        let output_schema = extend_schema(file_metadata, &added_schema).map_err(convert_error)?;
        let properties = create_properties(rules, &output_schema).set_key_value_metadata(Some(
            create_piece_metadata(file_metadata, &added_schema.fields),
        ));
        Ok(Self {
            rules: rules.clone(),
            size_bytes,
            buffers: file_metadata
                .schema_descr()
                .columns()
                .iter()
                .cloned()
                .map(create_buffer)
                .collect(),
            next_row_group: if is_unchanged { metadata.num_row_groups() } else { 0 },
            file: Arc::new(file),
            metadata,
            footer,
            unchanged_content,
            output_schema,
            properties: properties.build().into(),
            added_columns,
            unread_row_count: 0,
            next_position: 0,
            omitted_positions: VecDeque::new(),
            recodings: BTreeMap::new(),
            window_end_count: 0,
        })
    }

    /// Starts the next window of the current row group, or the first one if no row of that is read yet.
    fn start_window(&mut self) -> ParquetResult<()> {
        let group_index = self.next_row_group - 1;
        let (row_group, recoding) =
            (self.metadata.row_group(group_index), self.recodings.get(&group_index));
        let row_count: usize = row_group.num_rows().try_into()?;
        let read_count = row_count - self.unread_row_count;
        let window_row_count =
            row_count.div_ceil(recoding.map_or(1, |it| it.window_count)).min(self.unread_row_count);
        self.window_end_count = self.unread_row_count - window_row_count;
        for (index, buffer) in self.buffers.iter_mut().enumerate() {
            let open_chunk = |buffer: &mut dyn LeafBuffer| {
                let (file, column) = (self.file.clone(), row_group.column(index));
                buffer.start_chunk(Box::new(SerializedPageReader::new(
                    file, column, row_count, None,
                )?));
                (0..read_count).step_by(MAX_STEP_ROW_COUNT).try_for_each(|start| {
                    buffer.discard_rows(MAX_STEP_ROW_COUNT.min(read_count - start))
                })
            };
            let max_size_bytes = recoding.and_then(|it| it.max_sizes.get(&index));
            if read_count == 0 || max_size_bytes.is_some() {
                open_chunk(&mut **buffer)?;
            }
            if let Some(&max_size_bytes) = max_size_bytes
                && !buffer.recode_chunk(window_row_count, max_size_bytes)?
            {
                open_chunk(&mut **buffer)?;
            }
        }
        Ok(())
    }

    /// Fills the buffers, and returns the positions of their rows.
    fn read_rows(&mut self) -> ParquetResult<Vec<u64>> {
        let (mut positions, mut size_bytes, mut step_row_count) = (Vec::new(), 0, 1);
        while size_bytes < self.size_bytes {
            if self.unread_row_count == 0 {
                if self.next_row_group == self.metadata.num_row_groups() {
                    break;
                }
                self.unread_row_count =
                    self.metadata.row_group(self.next_row_group).num_rows().try_into()?;
                self.window_end_count = self.unread_row_count;
                self.next_row_group += 1;
                continue;
            }
            if self.unread_row_count == self.window_end_count {
                self.start_window()?;
            }
            let omitted_position =
                self.omitted_positions.front().map_or(u64::MAX, |it| (*it).into());
            if omitted_position == self.next_position {
                self.buffers.iter_mut().try_for_each(|buffer| buffer.discard_rows(1))?;
                self.omitted_positions.pop_front();
                self.unread_row_count -= 1;
                self.next_position += 1;
                continue;
            }
            let kept_count = (omitted_position - self.next_position) as usize;
            let window_row_count = self.unread_row_count - self.window_end_count;
            let count = window_row_count.min(step_row_count).min(kept_count);
            let step_bytes = self.buffers.iter_mut().map(|buffer| buffer.read_rows(count));
            let step_bytes = step_bytes.sum::<ParquetResult<usize>>()?.max(count);
            self.unread_row_count -= count;
            size_bytes += step_bytes;
            positions.extend((self.next_position..).take(count));
            self.next_position += count as u64;
            let fitting_row_count =
                self.size_bytes.saturating_sub(size_bytes) / (step_bytes / count);
            step_row_count = fitting_row_count.clamp(1, MAX_STEP_ROW_COUNT.min(2 * count));
        }
        Ok(positions)
    }

    fn encode_piece(&mut self) -> ParquetResult<Option<(u64, Bytes)>> {
        let positions = self.read_rows()?;
        let Some(&first_position) = positions.first() else { return Ok(None) };
        let (row_count, positions) = (positions.len(), positions.iter().copied());
        let root = self.output_schema.root_schema_ptr();
        let mut file = SerializedFileWriter::new(Vec::new(), root, self.properties.clone())?;
        let mut row_group = file.next_row_group()?;
        for buffer in &mut self.buffers {
            buffer.write_chunk(&self.rules, row_count, &mut row_group)?;
        }
        for column in &self.added_columns {
            match column {
                AddedColumn::Constant(column) => {
                    write_constant(&mut row_group, column, positions.clone().count())
                }
                AddedColumn::Index(index) => {
                    let values = positions.clone().map(|position| Some(index.get_value(position)));
                    write_flat_chunk::<Int64Type>(&mut row_group, values)
                }
                AddedColumn::Ids { first_id, id_type, .. } => {
                    let ids = positions.clone().map(|it| first_id.checked_add_unsigned(it));
                    match id_type {
                        IdType::Int64 => write_flat_chunk::<Int64Type>(&mut row_group, ids),
                        IdType::String => {
                            let texts = ids.map(|id| Some(id?.to_string().into_bytes().into()));
                            write_flat_chunk::<ByteArrayType>(&mut row_group, texts)
                        }
                    }
                }
            }?;
        }
        row_group.close()?;
        Ok(Some((first_position, file.into_inner()?.into())))
    }
}

impl<R: ChunkReader + 'static> Iterator for ParquetSplitter<R> {
    type Item = Result<(u64, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        match self.unchanged_content.take() {
            Some(content) => Some(Ok((0, content))),
            None => catch_decoder_panic(|| self.encode_piece().map_err(convert_error)).transpose(),
        }
    }
}

impl AddedColumn {
    fn get_field(&self) -> Field {
        let (name, value_type) = match self {
            Self::Constant(column) => (&column.name, column.value_type),
            Self::Index(index) => (&index.name, AttributeType::Integer),
            Self::Ids { name, id_type: IdType::Int64, .. } => (name, AttributeType::Integer),
            Self::Ids { name, .. } => (name, AttributeType::String),
        };
        let arrow_type = match value_type {
            AttributeType::Boolean => ArrowType::Boolean,
            AttributeType::Integer => ArrowType::Int64,
            AttributeType::Float32 | AttributeType::Float64 => ArrowType::Float64,
            AttributeType::Date => ArrowType::Date32,
            _ => ArrowType::Utf8,
        };
        Field::new(name, arrow_type, true)
    }
}

fn extend_schema(metadata: &FileMetaData, added: &Schema) -> ParquetResult<SchemaDescriptor> {
    let (root, added) = (metadata.schema(), ArrowSchemaConverter::new().convert(added)?);
    let fields = root.get_fields().iter().chain(added.root_schema().get_fields());
    let fields = fields.map(remove_unknown_types).collect::<ParquetResult<_>>()?;
    Ok(SchemaDescriptor::new(Arc::new(
        Type::group_type_builder(root.name()).with_fields(fields).build()?,
    )))
}

/// The crate cannot write a logical type that it does not know. Readers take such a column for its
/// physical type in any case.
pub(super) fn remove_unknown_types(field: &TypePtr) -> ParquetResult<TypePtr> {
    let info = field.get_basic_info();
    let is_unknown = matches!(info.logical_type_ref(), Some(LogicalType::_Unknown { .. }));
    let id = info.has_id().then(|| info.id());
    let known_field = match &**field {
        Type::PrimitiveType { .. } if !is_unknown => return Ok(field.clone()),
        Type::PrimitiveType { physical_type, type_length, scale, precision, .. } => {
            Type::primitive_type_builder(info.name(), *physical_type)
                .with_repetition(info.repetition())
                .with_converted_type(info.converted_type())
                .with_length(*type_length)
                .with_precision(*precision)
                .with_scale(*scale)
                .with_id(id)
                .build()
        }
        Type::GroupType { fields, .. } => Type::group_type_builder(info.name())
            .with_repetition(info.repetition())
            .with_converted_type(info.converted_type())
            .with_logical_type(info.logical_type_ref().filter(|_| !is_unknown).cloned())
            .with_fields(fields.iter().map(remove_unknown_types).collect::<ParquetResult<_>>()?)
            .with_id(id)
            .build(),
    };
    known_field.map(Arc::new)
}

/// A timestamp stays text, which converts to it.
fn write_constant(
    row_group: &mut RowGroupWriter<'_>,
    column: &ConstantColumn,
    row_count: usize,
) -> ParquetResult<()> {
    let numbers = repeat_n(column.parse_number(), row_count);
    match column.value_type {
        AttributeType::Boolean => {
            write_flat_chunk::<BoolType>(row_group, numbers.map(|it| Some(it? != 0)))
        }
        AttributeType::Integer => {
            write_flat_chunk::<Int64Type>(row_group, numbers.map(|it| Some(it? as i64)))
        }
        AttributeType::Date => {
            write_flat_chunk::<Int32Type>(row_group, numbers.map(|it| Some(it? as i32)))
        }
        AttributeType::Float32 | AttributeType::Float64 => {
            write_flat_chunk::<DoubleType>(row_group, numbers.map(|it| it.map(decode_float)))
        }
        _ => write_flat_chunk::<ByteArrayType>(
            row_group,
            repeat_n(column.text.as_deref().map(ByteArray::from), row_count),
        ),
    }
}

fn write_flat_chunk<T: DataType>(
    row_group: &mut RowGroupWriter<'_>,
    values: impl Iterator<Item = Option<T::T>> + Clone,
) -> ParquetResult<()> {
    let definitions: Vec<i16> = values.clone().map(|value| value.is_some().into()).collect();
    write_chunk::<T>(row_group, &values.flatten().collect::<Vec<_>>(), &definitions, &[])
}

fn convert_error(error: ParquetError) -> Error {
    match &error {
        ParquetError::External(cause) if cause.is::<std::io::Error>() => {
            Error::corrupt(format!("the file cannot be read: {cause}"))
        }
        _ => create_decoder_error("the Parquet file is damaged: a page cannot be decoded", error),
    }
}
