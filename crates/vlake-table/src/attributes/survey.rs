//! Finds what the catalog records about each column of a file, from the values that validation decodes.

use std::collections::BTreeMap;

use parquet::basic::Type as PhysicalType;
use parquet::schema::types::SchemaDescriptor;
use roaring::RoaringBitmap;
use vlake_catalog::{ArrowType, Column, DataFile, MAX_ATTRIBUTE_VALUE_SIZE_BYTES, TypeDetails};
use vlake_core::Result;
use vlake_filter::{AttributeType, TypeSet, Value};

use super::arrow_type::{describe_attribute, describe_partition_value, name_zone, summarize_type};
use super::constant::{Constant, list_constants};
use super::convert::{convert_value, find_natural_type, find_unfit_types};
use super::sizes::{AttributeSizes, ColumnSizes};
use crate::page::{Dictionary, Page, PageHeader, PageKind};
use crate::schema::{FileSchema, Leaf, LeafType, Shape, decode_number, list_overridden_names};

/// What a decoded value takes besides its text: its entry, and its share of a column builder.
const VALUE_OVERHEAD_BYTES: usize = 32;
/// A short page with a long value would overstate the size of the other rows.
const MIN_PAGE_ROW_COUNT: usize = 256;

pub(crate) struct FileSurvey {
    /// In the order of the schema, each as if it had values that convert to no type.
    columns: Vec<Column>,
    /// By leaf index, for the columns that are one leaf or a list of strings or integers.
    leaves: BTreeMap<usize, LeafSurvey>,
    /// As in [`FileSchema::aliases`].
    aliases: Vec<(String, usize)>,
    has_field_ids: bool,
}

struct LeafSurvey {
    column_index: usize,
    leaf: Leaf,
    /// Those to which all values so far convert.
    types: Vec<AttributeType>,
    /// See [`TypeDetails::unfit_types`].
    unfit_types: u8,
    /// The natural types of the values of a [`LeafType::Partition`].
    partition_types: TypeSet,
    has_values: bool,
    list_size_bytes: usize,
    row_size_bytes: usize,
    /// Of all decoded values.
    size_bytes: usize,
    row_count: usize,
    page_memory_bytes: usize,
    dictionary_memory_bytes: usize,
}

impl FileSurvey {
    pub fn new(schema: &FileSchema, descriptor: &SchemaDescriptor) -> Self {
        let (mut columns, mut leaves) = (Vec::new(), BTreeMap::new());
        for (column_index, (name, node)) in schema.columns.iter().enumerate() {
            let natural = find_natural_type(node);
            let (arrow_type, extensions) = summarize_type(node, descriptor);
            columns.push(Column {
                natural_types: natural.iter().map(|&(value_type, _)| value_type).collect(),
                convertible_types: TypeSet::NONE,
                time_zone: natural.and_then(|(_, leaf_type)| name_zone(leaf_type)).map(Into::into),
                arrow_type,
                extensions,
                details: Some(TypeDetails::default()),
                ..Column::new(name.as_str().into())
            });
            let types = match (natural, &node.shape) {
                (Some((_, LeafType::Null)), _) => {
                    vec![AttributeType::StringList, AttributeType::IntegerList]
                }
                // The integers have 128 bits.
                (Some((AttributeType::IntegerList, _)), _)
                    if schema.leaves[node.leaves.start].format.physical_type
                        == PhysicalType::FIXED_LEN_BYTE_ARRAY =>
                {
                    continue;
                }
                (Some((value_type, _)), _) if value_type.is_list() => vec![value_type],
                (_, Shape::Leaf(_)) => AttributeType::ALL.into(),
                _ => continue,
            };
            let survey = LeafSurvey {
                column_index,
                leaf: schema.leaves[node.leaves.start],
                types,
                unfit_types: 0,
                partition_types: TypeSet::NONE,
                has_values: false,
                list_size_bytes: 0,
                row_size_bytes: 0,
                size_bytes: 0,
                row_count: 0,
                page_memory_bytes: 0,
                dictionary_memory_bytes: 0,
            };
            leaves.insert(node.leaves.start, survey);
        }
        let create_index_column = |name: &str| Column {
            convertible_types: TypeSet::from_iter([AttributeType::Integer]),
            ..create_typed_column(name, AttributeType::Integer, None)
        };
        columns.extend(schema.range_indexes.iter().map(|index| create_index_column(&index.name)));
        Self {
            columns,
            leaves,
            aliases: schema.aliases.clone(),
            has_field_ids: schema.has_field_ids,
        }
    }

    /// For a file whose pages are not read: takes each column to convert to its declared type only.
    pub fn assume_declared_types(mut self) -> Self {
        for survey in self.leaves.values_mut() {
            let natural_types = self.columns[survey.column_index].natural_types;
            // Polars stores 128-bit integers like this.
            let is_too_wide = survey.leaf.format.physical_type
                == PhysicalType::FIXED_LEN_BYTE_ARRAY
                && natural_types.contains(AttributeType::Integer);
            survey.types.retain(|&value_type| natural_types.contains(value_type) && !is_too_wide);
            survey.has_values =
                !matches!(survey.leaf.leaf_type, LeafType::Null) || survey.is_list();
        }
        self
    }

    /// `page` has passed validation. `memory_bytes` is what it takes as stored and as opened.
    pub fn add_page(
        &mut self,
        leaf_index: usize,
        (header, page): (&PageHeader, &Page),
        dictionary: Option<&Dictionary>,
        memory_bytes: usize,
        excluded_positions: Option<&RoaringBitmap>,
    ) -> Result<()> {
        let Some(survey) = self.leaves.get_mut(&leaf_index) else { return Ok(()) };
        if header.kind == PageKind::Dictionary {
            survey.dictionary_memory_bytes = survey.dictionary_memory_bytes.max(memory_bytes);
            if !survey.is_list() && excluded_positions.is_none() {
                survey.check_values(page, page.entry_count)?;
                // The data pages are skipped once no type is left.
                survey.has_values |= survey.types.is_empty();
            }
        } else if header.has_rows() && !survey.types.is_empty() {
            let size_bytes = survey.add_values(page, dictionary, excluded_positions)?;
            let row_count = page.count_rows()?.0;
            survey.size_bytes += size_bytes;
            survey.row_count += row_count;
            survey.row_size_bytes =
                survey.row_size_bytes.max(size_bytes.div_ceil(row_count.max(MIN_PAGE_ROW_COUNT)));
            survey.page_memory_bytes = survey.page_memory_bytes.max(memory_bytes);
        }
        Ok(())
    }

    /// Returns the file's columns, with its partition columns.
    pub fn finish(mut self, file: &DataFile) -> (Vec<Column>, AttributeSizes) {
        let mut sizes = AttributeSizes::default();
        let overridden_names =
            list_overridden_names(self.has_field_ids, file.partition_values.as_deref());
        let is_stored = |column: &Column| !overridden_names.iter().any(|it| **it == *column.name);
        self.leaves.retain(|_, survey| is_stored(&self.columns[survey.column_index]));
        self.aliases.retain(|(_, index)| is_stored(&self.columns[*index]));
        for survey in self.leaves.into_values() {
            let column = &mut self.columns[survey.column_index];
            let partition_columns = (survey.partition_types.iterate_widest_first())
                .map(|value_type| create_partition_column(&column.name, value_type));
            if let Some(merged) = partition_columns.reduce(|left, right| left.merge(&right)) {
                *column = merged;
            }
            column.convertible_types = survey.types.iter().copied().collect();
            column.details.get_or_insert_default().unfit_types = survey.unfit_types;
            if matches!(survey.leaf.leaf_type, LeafType::Json) {
                use AttributeType::{Boolean, Float64, Integer, IntegerList, String, StringList};
                let mut types =
                    [Boolean, Integer, Float64, String, StringList, IntegerList].into_iter();
                column.natural_types =
                    types.find(|it| survey.types.contains(it)).into_iter().collect();
            }
            // Only nulls convert to every type.
            if !survey.has_values || survey.types.len() == AttributeType::ALL.len() {
                *column = Column::new(column.name.clone());
            } else if !survey.types.is_empty() {
                let page_memory_bytes = survey.page_memory_bytes + survey.dictionary_memory_bytes;
                let mean_size_bytes = survey.size_bytes.div_ceil(survey.row_count.max(1));
                let column_sizes =
                    ColumnSizes::new(survey.row_size_bytes.max(mean_size_bytes), page_memory_bytes);
                sizes.add_column(&column.name, column_sizes);
                let aliases = self.aliases.iter().filter(|it| it.1 == survey.column_index);
                aliases.for_each(|(alias, _)| sizes.add_column(alias, column_sizes));
            }
        }
        for (alias, index) in self.aliases {
            self.columns.push(Column { name: alias.into(), ..self.columns[index].clone() });
        }
        self.columns.retain(is_stored);
        for (name, constant) in list_constants(&file.path, file.partition_values.as_deref()) {
            if self.columns.iter().any(|column| *column.name == name) {
                continue;
            }
            let Some(constant) = constant else {
                self.columns.push(Column::new(name.into()));
                continue;
            };
            sizes.add_column(
                &name,
                ColumnSizes::new(VALUE_OVERHEAD_BYTES + constant.get_size_bytes(), 0),
            );
            let (mut types, mut details) = (Vec::from(AttributeType::ALL), TypeDetails::default());
            types.retain(|&it| {
                let flags =
                    constant.convert(it, &mut Vec::new()).map(|value| find_unfit_types(value, it));
                flags.inspect(|flags| details.unfit_types |= flags).is_some()
            });
            let zone = match constant {
                Constant::Typed(_, leaf_type, _) => name_zone(leaf_type),
                Constant::Text(..) => None,
            };
            let column = create_typed_column(&name, constant.find_natural_type(), zone.as_deref());
            let mut values = file.partition_values.iter().flat_map(|values| values.iter());
            let value = values.find(|(other, _)| *other == name).map(|(_, value)| value);
            self.columns.push(Column {
                arrow_type: value.and_then(describe_partition_value).unwrap_or(column.arrow_type),
                is_text_partition: matches!(constant, Constant::Text(_, false)),
                convertible_types: types.into_iter().collect(),
                details: Some(details),
                ..column
            });
        }
        (self.columns, sizes)
    }

    /// Whether further pages of the leaf can change the result.
    pub fn needs_values(&self, leaf_index: usize) -> bool {
        self.leaves.get(&leaf_index).is_some_and(|survey| !survey.types.is_empty())
    }

    /// Leaves out a column whose pages validation checks in another way.
    pub fn skip_leaf(&mut self, leaf_index: usize) {
        self.leaves.remove(&leaf_index);
    }
}

fn create_typed_column(name: &str, value_type: AttributeType, zone: Option<&str>) -> Column {
    Column {
        time_zone: zone.map(Into::into),
        natural_types: TypeSet::from_iter([value_type]),
        arrow_type: ArrowType::Described(describe_attribute(value_type, zone).to_string().into()),
        details: Some(TypeDetails::default()),
        ..Column::new(name.into())
    }
}

fn create_partition_column(name: &str, value_type: AttributeType) -> Column {
    let is_text_partition = value_type != AttributeType::Integer;
    Column { is_text_partition, ..create_typed_column(name, value_type, None) }
}

impl LeafSurvey {
    fn is_list(&self) -> bool {
        self.leaf.levels.repetition > 0
    }

    /// For a value that is not in a list.
    #[inline]
    fn check_value(&mut self, plain: &[u8], buffer: &mut Vec<u8>) {
        let leaf_type = self.leaf.leaf_type;
        self.types.retain(|&it| {
            let value = convert_value(leaf_type, plain, it, buffer);
            value.inspect(|value| self.unfit_types |= find_unfit_types(*value, it)).is_some()
        });
        if let LeafType::Partition { .. } = leaf_type {
            let value_type =
                Constant::from_text(&String::from_utf8_lossy(plain)).find_natural_type();
            self.partition_types = self.partition_types.unite(TypeSet::from_iter([value_type]));
        }
    }

    /// `page` has no dictionary indexes, so its work is bounded by its size.
    fn check_values(&mut self, page: &Page, value_count: usize) -> Result<()> {
        let (format, mut buffer) = (self.leaf.format, Vec::new());
        page.visit_values(format, value_count, None, |value, _| {
            self.check_value(value, &mut buffer);
            Ok(())
        })
    }

    /// As [`Self::check_values`] for any data page, without the values at `excluded_positions`.
    fn check_included_values(
        &mut self,
        page: &Page,
        dictionary: Option<&Dictionary>,
        excluded_positions: &RoaringBitmap,
    ) -> Result<()> {
        let (format, mut buffer) = (self.leaf.format, Vec::new());
        let mut positions = page.decode_value_positions(self.row_count as u32)?;
        page.visit_values(format, page.count_values()?, dictionary, |value, count| {
            let positions = positions.by_ref().take(count);
            if positions.filter(|position| !excluded_positions.contains(*position)).count() > 0 {
                self.check_value(value, &mut buffer);
            }
            Ok(())
        })
    }

    /// Returns the decoded size of the page.
    fn add_values(
        &mut self,
        page: &Page,
        dictionary: Option<&Dictionary>,
        excluded_positions: Option<&RoaringBitmap>,
    ) -> Result<usize> {
        let Leaf { leaf_type, format, levels } = self.leaf;
        let (value_count, is_list) = (page.count_values()?, self.is_list());
        // An empty list is a value too.
        self.has_values |= value_count > 0 || is_list;
        let mut size_bytes = page.entry_count * VALUE_OVERHEAD_BYTES;
        let mut next_position = self.row_count as u32;
        let mark_entry = |(repetition, definition): (u8, u8)| {
            next_position = next_position.wrapping_add((repetition == 0).into());
            let position = next_position.wrapping_sub(1);
            (repetition, definition, excluded_positions.is_some_and(|it| it.contains(position)))
        };
        let mut entries = if is_list { Some(page.decode_levels()?.map(mark_entry)) } else { None };
        match excluded_positions {
            _ if is_list => {}
            Some(positions) => self.check_included_values(page, dictionary, positions)?,
            None if page.has_dictionary_indexes() => {}
            None => self.check_values(page, value_count)?,
        }
        page.visit_values(format, value_count, dictionary, |value, count| {
            size_bytes += count * value.len();
            if let Some(entries) = &mut entries {
                if let LeafType::Integer { .. } = leaf_type {
                    let element = Value::Number(decode_number(leaf_type, value));
                    self.unfit_types |= find_unfit_types(element, AttributeType::Integer);
                }
                (0..count).for_each(|_| self.measure_list(entries, levels.definition, value.len()));
            }
            Ok(())
        })?;
        entries.iter_mut().for_each(|entries| self.measure_list(entries, levels.definition, 0));
        Ok(size_bytes)
    }

    /// Passes the entries up to the next that has a value, which has `value_size_bytes`. Each has its
    /// levels, and whether its row is excluded.
    fn measure_list(
        &mut self,
        entries: &mut impl Iterator<Item = (u8, u8, bool)>,
        max_definition: u8,
        value_size_bytes: usize,
    ) {
        for (repetition, definition, is_excluded) in entries {
            let has_value = definition == max_definition;
            let earlier_bytes = if repetition == 0 { 0 } else { self.list_size_bytes };
            self.list_size_bytes = earlier_bytes + 1 + if has_value { value_size_bytes } else { 0 };
            if self.list_size_bytes > MAX_ATTRIBUTE_VALUE_SIZE_BYTES && !is_excluded {
                self.types.clear();
            }
            if has_value {
                return;
            }
        }
    }
}
