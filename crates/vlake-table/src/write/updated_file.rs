//! Encodes the changed copies of rows as a Parquet file. No I/O.
//!
//! The levels and physical values of the other columns are copied under the same schema. `new_column`
//! selects the types of the new values.

use std::collections::HashMap;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow_array::{ArrayRef, StringArray};
use arrow_schema::extension::EXTENSION_TYPE_NAME_KEY;
use arrow_schema::{Field, Schema};
use bytes::Bytes;
use parquet::arrow::arrow_writer::compute_leaves;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Type as PhysicalType;
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType,
    Int32Type, Int64Type, Int96, Int96Type,
};
use parquet::errors::Result as ParquetResult;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type};
use vlake_catalog::Snapshot;
use vlake_core::{Error, IdType, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::column_types::ColumnTypes;
use super::leaf_buffer::{RowGroupWriter, write_chunk};
use super::new_column::StoredColumns;
use super::parquet::create_properties;
use super::split::remove_unknown_types;
use super::vector_chunk::{FlatValues, encode_vector_chunk};
use crate::InputRules;
use crate::dataset::Partition;
use crate::ids::format_uuid;
use crate::read::{LeafEntries, StoredRows, measure_vector_value};
use crate::schema::{PARTITION_EXTENSION_NAME, create_update_metadata};

/// The JSON text of each new value of a row, or `None` for null. One string holds all, so they take no
/// more memory than the row did in its request.
#[derive(Clone)]
pub struct NewValues(Arc<Box<str>>);

impl NewValues {
    /// Follows each value. JSON text cannot contain it, and is never empty.
    const TERMINATOR: char = '\0';

    pub fn iterate_texts(&self) -> impl Iterator<Item = Option<&str>> {
        self.0.split_terminator(Self::TERMINATOR).map(|text| Some(text).filter(|it| !it.is_empty()))
    }
}

impl<'a> FromIterator<Option<&'a str>> for NewValues {
    fn from_iter<I: IntoIterator<Item = Option<&'a str>>>(texts: I) -> Self {
        let texts = Vec::from_iter(texts.into_iter().map(Option::unwrap_or_default));
        let mut joined = String::with_capacity(texts.iter().map(|text| text.len() + 1).sum());
        for text in texts {
            joined.push_str(text);
            joined.push(Self::TERMINATOR);
        }
        Self(Arc::new(joined.into()))
    }
}

/// Rows of one file.
pub(super) struct UpdatedRows {
    pub stored: StoredRows,
    /// For each row, its values of the updated columns and then of the implicit ones.
    pub values: Vec<NewValues>,
}

impl UpdatedRows {
    fn has_same_schema(&self, other: &Self) -> bool {
        let (left, right) = (&self.stored, &other.stored);
        let [left_names, right_names] =
            [left, right].map(|rows| rows.hive_partitions.iter().map(|it| &it.name));
        left.implicit_columns == right.implicit_columns
            && left_names.eq(right_names)
            && left.metadata.schema().get_fields() == right.metadata.schema().get_fields()
            && create_update_metadata(&left.metadata, &[])
                == create_update_metadata(&right.metadata, &[])
    }

    /// Equal ids have equal hashes in all files. Returns `None` for a rare type of id column.
    fn hash_ids(&self, rules: &InputRules) -> Option<Vec<u64>> {
        let columns = self.stored.metadata.schema_descr().columns();
        let index =
            columns.iter().position(|it| it.path().parts() == [&*rules.settings.id_column])?;
        let physical_type = columns[index].physical_type();
        let hash_id = |(_, plain): (_, &[u8])| match (rules.settings.id_type, physical_type) {
            // Both widths have the same low bytes.
            (IdType::Int64, PhysicalType::INT32 | PhysicalType::INT64) => {
                plain.get(..4).map(xxh3_64)
            }
            (IdType::String, PhysicalType::BYTE_ARRAY) => Some(xxh3_64(plain)),
            (IdType::String, PhysicalType::FIXED_LEN_BYTE_ARRAY) => {
                Some(xxh3_64(format_uuid(plain.try_into().ok()?).as_bytes()))
            }
            _ => None,
        };
        self.stored.decoder.leaves.get(&index)?.iterate_entries().map(hash_id).collect()
    }
}

/// The indexes of the `parts` of each new file. Parts with one schema share a file, unless that would change
/// the order of two rows with one id.
pub(super) fn group_parts(rules: &InputRules, parts: &[UpdatedRows]) -> Vec<Vec<usize>> {
    let (mut groups, mut last_groups_by_id) = (Vec::<Vec<usize>>::new(), HashMap::new());
    // The group of the last part without hashes, which may have any id.
    let mut barrier_group = 0;
    for (index, part) in parts.iter().enumerate() {
        let hashes = part.hash_ids(rules);
        let min_group = match &hashes {
            Some(hashes) => (hashes.iter().filter_map(|hash| last_groups_by_id.get(hash).copied()))
                .fold(barrier_group, usize::max),
            None => groups.len().saturating_sub(1),
        };
        let has_same_schema = |group: &usize| parts[groups[*group][0]].has_same_schema(part);
        let group = (min_group..groups.len()).rfind(has_same_schema).unwrap_or(groups.len());
        groups.resize_with(groups.len().max(group + 1), Vec::new);
        groups[group].push(index);
        match hashes {
            Some(hashes) => last_groups_by_id.extend(hashes.into_iter().map(|hash| (hash, group))),
            None => barrier_group = group,
        }
    }
    groups
}

/// `parts` have one schema, and at least one row.
pub(super) fn encode_updated_rows(
    rules: &InputRules,
    head: &Snapshot,
    (columns, column_types): (&[String], &ColumnTypes),
    parts: &[&UpdatedRows],
) -> Result<Bytes> {
    let StoredRows { metadata, implicit_columns, hive_partitions, .. } = &parts[0].stored;
    let stored_columns = StoredColumns::new(metadata);
    let rows = parts.iter().flat_map(|part| &part.values);
    let mut rows = Vec::from_iter(rows.map(NewValues::iterate_texts));
    let build = |name: &String| {
        let values = Vec::from_iter(rows.iter_mut().map(|row| row.next().flatten()));
        let column = column_types.create_column(head, name);
        column.build_array(rules, stored_columns.find_column(name), &values)
    };
    let build_partition = |(index, partition): (usize, &Partition)| {
        let texts = parts.iter().flat_map(|part| {
            repeat_n(part.stored.hive_partitions[index].value.as_deref(), part.values.len())
        });
        let metadata = [(EXTENSION_TYPE_NAME_KEY.to_owned(), PARTITION_EXTENSION_NAME.to_owned())];
        let field = Field::new(&partition.name, arrow_schema::DataType::Utf8, true);
        let array: ArrayRef = Arc::new(StringArray::from(Vec::from_iter(texts)));
        (field.with_metadata(HashMap::from(metadata)), array)
    };
    let new_columns = columns.iter().chain(implicit_columns).map(build);
    let (fields, arrays): (Vec<_>, Vec<_>) =
        new_columns.chain(hive_partitions.iter().enumerate().map(build_partition)).unzip();
    write_file(rules, parts, &fields, &arrays)
        .map_err(|error| Error::internal("cannot encode the updated rows").with_source(error))
}

fn write_file(
    rules: &InputRules,
    parts: &[&UpdatedRows],
    new_fields: &[Field],
    new_arrays: &[ArrayRef],
) -> ParquetResult<Bytes> {
    let metadata = &parts[0].stored.metadata;
    let new_schema = Arc::new(Schema::new(new_fields.to_vec()));
    let new_types = ArrowSchemaConverter::new().convert(&new_schema)?;
    let (stored_types, new_types) =
        (metadata.schema().get_fields(), new_types.root_schema().get_fields());
    let find_new_column = |name: &str| new_fields.iter().position(|field| field.name() == name);
    // An updated column keeps its position.
    let kept_types = stored_types.iter().map(|stored| match find_new_column(stored.name()) {
        Some(index) => Ok(new_types[index].clone()),
        None => remove_unknown_types(stored),
    });
    let added_types =
        new_types.iter().filter(|new| stored_types.iter().all(|it| it.name() != new.name()));
    let types =
        kept_types.chain(added_types.cloned().map(Ok)).collect::<ParquetResult<Vec<_>>>()?;
    let root =
        Type::group_type_builder(metadata.schema().name()).with_fields(types.clone()).build()?;
    let schema = SchemaDescriptor::new(root.into());
    let properties = create_properties(rules, &schema);

    let mut new_chunks = Vec::new();
    for (field, array) in new_fields.iter().zip(new_arrays) {
        let field_schema = Schema::new(vec![field.clone()]).into();
        let writer =
            ArrowWriter::try_new(Vec::new(), field_schema, Some(properties.clone().build()))?;
        let writers = writer.into_serialized_writer()?.1.create_column_writers(0)?;
        let chunks = writers.into_iter().zip(compute_leaves(field, array)?);
        let chunks =
            chunks.map(|(mut writer, leaf)| writer.write(&leaf).and_then(|()| writer.close()));
        new_chunks.push(chunks.collect::<ParquetResult<Vec<_>>>()?);
    }
    let properties =
        properties.set_key_value_metadata(Some(create_update_metadata(metadata, new_fields)));
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema.root_schema_ptr(), properties.build().into())?;
    let (mut row_group, mut next_leaf) = (file.next_row_group()?, 0);
    let mut stored_leaves = parts[0].stored.decoder.leaves.keys();
    for (field_index, field) in types.iter().enumerate() {
        if let Some(index) = find_new_column(field.name()) {
            next_leaf += new_chunks[index].len();
            new_chunks[index]
                .drain(..)
                .try_for_each(|chunk| chunk.append_to_row_group(&mut row_group))?;
        }
        while next_leaf < schema.num_columns()
            && schema.get_column_root_idx(next_leaf) == field_index
        {
            let index = stored_leaves.next().expect("each other leaf was read");
            let leaves =
                Vec::from_iter(parts.iter().map(|part| &part.stored.decoder.leaves[index]));
            copy_leaf(rules, schema.column(next_leaf), &leaves, &mut row_group)?;
            next_leaf += 1;
        }
    }
    row_group.close()?;
    Ok(file.into_inner()?.into())
}

fn copy_leaf(
    rules: &InputRules,
    column: ColumnDescPtr,
    leaves: &[&LeafEntries],
    row_group: &mut RowGroupWriter<'_>,
) -> ParquetResult<()> {
    if let Some(value_size_bytes) = measure_vector_value(&column, &rules.settings.vector_column) {
        let row_size_bytes = rules.settings.dimension * value_size_bytes;
        let flatten =
            |leaf: &&LeafEntries| FlatValues { buffer: leaf.get_text().into(), row_size_bytes };
        let (chunk, description) =
            encode_vector_chunk(column, &Vec::from_iter(leaves.iter().map(flatten)), rules)?;
        return row_group.append_column(&chunk, description);
    }
    let copy_bytes = |plain: &[u8]| ByteArray::from(plain.to_vec());
    let leaf = StoredLeaf { column: &column, leaves, row_group };
    match column.physical_type() {
        PhysicalType::BOOLEAN => leaf.write_values::<BoolType>(|plain| plain != [0]),
        PhysicalType::INT32 => leaf.write_values::<Int32Type>(bytemuck::pod_read_unaligned),
        PhysicalType::INT64 => leaf.write_values::<Int64Type>(bytemuck::pod_read_unaligned),
        PhysicalType::FLOAT => leaf.write_values::<FloatType>(bytemuck::pod_read_unaligned),
        PhysicalType::DOUBLE => leaf.write_values::<DoubleType>(bytemuck::pod_read_unaligned),
        PhysicalType::INT96 => leaf.write_values::<Int96Type>(|plain| {
            Int96::from(bytemuck::pod_read_unaligned::<[u32; 3]>(plain).to_vec())
        }),
        PhysicalType::BYTE_ARRAY => leaf.write_values::<ByteArrayType>(copy_bytes),
        PhysicalType::FIXED_LEN_BYTE_ARRAY => {
            leaf.write_values::<FixedLenByteArrayType>(|plain| copy_bytes(plain).into())
        }
    }
}

struct StoredLeaf<'a, 'b> {
    column: &'a ColumnDescPtr,
    leaves: &'a [&'a LeafEntries],
    row_group: &'a mut RowGroupWriter<'b>,
}

impl StoredLeaf<'_, '_> {
    fn write_values<T: DataType>(self, decode: impl Fn(&[u8]) -> T::T) -> ParquetResult<()> {
        let (mut values, mut definitions, mut repetitions) = (Vec::new(), Vec::new(), Vec::new());
        let (max_definition, max_repetition) =
            (self.column.max_def_level(), self.column.max_rep_level());
        for (entry, plain) in self.leaves.iter().flat_map(|leaf| leaf.iterate_entries()) {
            values.extend((max_definition == i16::from(entry.definition)).then(|| decode(plain)));
            definitions.extend((max_definition > 0).then_some(i16::from(entry.definition)));
            repetitions.extend((max_repetition > 0).then_some(i16::from(entry.repetition)));
        }
        write_chunk::<T>(self.row_group, &values, &definitions, &repetitions)
    }
}
