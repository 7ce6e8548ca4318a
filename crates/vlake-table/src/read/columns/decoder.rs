//! The read of some rows and columns of one file, as steps that do no I/O.

use std::ops::Range;

use parquet::basic::Type as PhysicalType;
use vlake_api::ColumnValues;
use vlake_core::Result;
use vlake_filter::{ColumnBuilder, ID_ATTRIBUTE, Value};

use super::ColumnRead;
use super::assemble::Assembler;
use super::entries::LeafEntries;
use super::extensions::describe_extension;
use super::leaves::LeafDecoder;
use super::memory::{Charge, ChargedVec};
use crate::attributes::{AttributeSource, find_natural_type, list_constants};
use crate::dataset::find_partition_value;
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer};
use crate::read::OpenFile;
use crate::schema::{
    FileSchema, LeafType, NAN_TEXT, Node, RangeIndex, decode_float_leaf, encode_partition_leaf,
    encode_partition_value, write_serialized,
};

/// Of a 32-bit float and its comma.
const MAX_FLOAT_TEXT_SIZE_BYTES: usize = 24;

/// Where a requested column gets its values in this file.
enum Origin {
    /// The requested column with this index is the same stored column.
    OtherColumn(usize),
    Stored(Node),
    /// The caller reads it.
    Vector,
    Index(RangeIndex),
    /// JSON text.
    Constant(String),
    /// Its values are converted, so that they equal those from the index.
    Attribute(AttributeSource),
}

pub(super) struct FileDecoder {
    read: ColumnRead,
    /// One for each requested column.
    origins: Vec<Origin>,
    /// For each requested column, the description of its type if that has an extension.
    extension_types: Vec<Option<String>>,
    pub leaves: LeafDecoder,
    charge: Charge,
}

/// The entries of a leaf have one encoding and one cursor. So of a column and its stored name, only one is
/// decoded: the attribute, or else the column. Returns its index if `column_index` is that of the other.
fn find_source_column(
    read: &ColumnRead,
    schema: &FileSchema,
    column_index: usize,
) -> Option<usize> {
    let column = &read.columns[column_index];
    if column.writer.is_some() || read.vector_index == Some(column_index) {
        return None;
    }
    let find_index = |name: &str| read.columns.iter().position(|other| other.name == name);
    if let Some(index) = schema.resolve_alias(&column.name) {
        return find_index(&schema.columns[index].0);
    }
    let (alias, _) = schema.aliases.iter().find(|it| schema.columns[it.1].0 == column.name)?;
    find_index(alias).filter(|index| read.columns[*index].writer.is_some())
}

impl FileDecoder {
    pub fn new(
        read: ColumnRead,
        file: &OpenFile,
        footer: &[u8],
        positions: Vec<u32>,
    ) -> Result<Self> {
        let mut charge = read.account.create_charge(FOOTER_EXPANSION_FACTOR * footer.len())?;
        let metadata = decode_footer(footer)?;
        let schema = FileSchema::for_committed_file(metadata.file_metadata())
            .rename_fields(file.layout.get_field_names())
            .override_columns(file.partition_values.as_deref());
        let partitions = list_constants(&file.path, file.partition_values.as_deref());
        let mut leaves = LeafDecoder::new(read.account.clone(), positions);
        let (mut origins, mut extension_types) = (Vec::new(), Vec::new());
        for (column_index, column) in read.columns.iter().enumerate() {
            if let Some(index) = find_source_column(&read, &schema, column_index) {
                origins.push(Origin::OtherColumn(index));
                extension_types.push(None);
                continue;
            }
            let source = (column.writer.as_ref().filter(|it| it.attribute.id != ID_ATTRIBUTE))
                .and_then(|writer| AttributeSource::find(&schema, &partitions, &writer.attribute));
            // An attribute that converts the stored values to another type also drops their extension.
            let is_unconverted = |node: &&Node| {
                let natural_type = find_natural_type(node).map(|(value_type, _)| value_type);
                column.writer.as_ref().is_none_or(|it| it.attribute.value_type == natural_type)
            };
            let node = schema.find_column(&column.name).filter(is_unconverted);
            let descriptor = metadata.file_metadata().schema_descr();
            extension_types.push(node.and_then(|node| describe_extension(node, descriptor)));
            origins.push(if read.vector_index == Some(column_index) {
                Origin::Vector
            } else if let Some(source) = source {
                if let Some((index, leaf)) = source.get_leaf() {
                    leaves.add_leaf(&file.layout, &metadata, index, leaf)?;
                }
                Origin::Attribute(source)
            } else if let Some(node) = schema.find_column(&column.name) {
                for index in node.leaves.clone() {
                    let mut leaf = schema.leaves[index];
                    if let LeafType::Partition { is_text } = &mut leaf.leaf_type {
                        *is_text = column.is_text_partition;
                    }
                    // A UUID is declared as a string too, but has a fixed length.
                    if let Some(declared_type) = read.declared_byte_types.get(&column.name)
                        && column.has_unknown_type
                        && matches!(leaf.leaf_type, LeafType::String | LeafType::Binary)
                        && descriptor.column(index).physical_type() == PhysicalType::BYTE_ARRAY
                    {
                        leaf.leaf_type = *declared_type;
                    }
                    leaves.add_leaf(&file.layout, &metadata, index, leaf)?;
                    let entries = leaves.leaves.get_mut(&index).expect("it was added");
                    entries.widens_float32 = column.has_unknown_type;
                    entries.keeps_nan = read.is_for_arrow;
                }
                let mut node = node.clone();
                if let Some(declared_type) = read.declared_schema.columns.get(&column.name) {
                    declared_type.project_node(&mut node, read.declared_schema.ignores_case);
                }
                Origin::Stored(node)
            } else if let Some(index) = schema.find_range_index(&column.name) {
                Origin::Index(index.clone())
            } else {
                let (name, values) = (&column.name, file.partition_values.as_deref());
                let value =
                    find_partition_value(&file.path, values, name, column.is_text_partition);
                let is_nan = (encode_partition_leaf(&value))
                    .and_then(|(leaf_type, plain)| decode_float_leaf(leaf_type, &plain))
                    .is_some_and(f64::is_nan);
                Origin::Constant(match is_nan && read.is_for_arrow {
                    true => NAN_TEXT.to_owned(),
                    false => encode_partition_value(value),
                })
            });
        }
        let leaf_bytes = leaves.leaves.len() * (size_of::<LeafEntries>() + size_of::<Node>());
        charge.resize(origins.len() * size_of::<Origin>() + leaf_bytes)?;
        Ok(Self { read, origins, extension_types, leaves, charge })
    }

    /// Returns an object for each position, which the response holds `use_counts` times.
    pub fn finish(self, use_counts: &[usize], vectors: &[Vec<f32>]) -> Result<Vec<ColumnValues>> {
        let Self { read, origins, extension_types, leaves, mut charge } = self;
        let (mut attribute_columns, mut charged_bytes) = (Vec::new(), 0);
        for origin in &origins {
            let Origin::Attribute(source) = origin else {
                attribute_columns.push(None);
                continue;
            };
            let mut builder = ColumnBuilder::default();
            source.visit_values(&leaves, |value| builder.push(value))?;
            charged_bytes += builder.get_size_bytes();
            charge.resize(charged_bytes + builder.get_size_bytes())?;
            attribute_columns.push(Some(builder.finish()));
        }
        let mut has_values = vec![false; origins.len()];
        let shared_indexes = Vec::from_iter(origins.iter().filter_map(|origin| match origin {
            Origin::OtherColumn(index) => Some(*index),
            _ => None,
        }));
        let mut assembler = Assembler::new(&leaves.leaves);
        let mut texts = Vec::with_capacity(leaves.positions.len());
        for (row, &position) in leaves.positions.iter().enumerate() {
            assembler.start_row();
            let mut write_value = |index: usize, text: &mut ChargedVec<u8>| match &origins[index] {
                Origin::OtherColumn(_) => unreachable!("a source column has its own origin"),
                Origin::Stored(node) => {
                    let start = text.values.len();
                    assembler.write_value(node, text)?;
                    has_values[index] |= text.values[start..] != *b"null";
                    Ok(())
                }
                Origin::Vector => {
                    has_values[index] = true;
                    text.reserve(MAX_FLOAT_TEXT_SIZE_BYTES * (vectors[row].len() + 1))?;
                    write_serialized(&vectors[row], &mut text.values)
                }
                Origin::Index(index) => {
                    text.extend(index.get_value(position.into()).to_string().as_bytes())
                }
                Origin::Constant(constant) => text.extend(constant.as_bytes()),
                Origin::Attribute(_) => {
                    let column = attribute_columns[index].as_ref().expect("it is decoded");
                    let value = column.get_value(row);
                    has_values[index] |= !matches!(value, Value::Null);
                    read.columns[index].write_attribute(value, text)
                }
            };
            // The index of each column of `shared_indexes` that the row has so far, and its text.
            let mut shared_values: Vec<(usize, Range<usize>)> = Vec::new();
            texts.push(read.write_object(|index, text| {
                let index =
                    if let Origin::OtherColumn(other) = origins[index] { other } else { index };
                if let Some((_, range)) = shared_values.iter().find(|(other, _)| *other == index) {
                    let value = text.values[range.clone()].to_vec();
                    return text.extend(&value);
                }
                let start = text.values.len();
                write_value(index, text)?;
                if shared_indexes.contains(&index) {
                    shared_values.push((index, start..text.values.len()));
                }
                Ok(())
            })?);
        }
        for (index, description) in extension_types.into_iter().enumerate() {
            if has_values[index] {
                read.extension_types.record_type(index, description);
            }
        }
        drop((leaves, attribute_columns, charge));
        texts.into_iter().zip(use_counts).map(|(text, &count)| text.finish_json(count)).collect()
    }
}
