//! The columns of a Parquet file, with their nesting and the meaning of their values.
//!
//! The `parquet` crate's conversion to Arrow fails for a whole file on one unknown type, and
//! changes some values: it wraps INT96 timestamps and drops the months of an interval.

mod declared;
mod extension;
mod hints;
mod leaf;
mod metadata;
mod temporal;
mod variant;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use parquet::basic::{ConvertedType, LogicalType, Repetition};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::{SchemaDescriptor, Type};
use vlake_catalog::PartitionValue;
use vlake_core::Result;

use crate::page::{MaxLevels, PhysicalFormat};
pub use declared::{DeclaredSchema, DeclaredType};
pub(crate) use extension::{Extension, PARTITION_EXTENSION_NAME};
use hints::Hints;
pub(crate) use hints::{PANDAS_KEY, RangeIndex};
pub(crate) use leaf::{
    LeafType, NAN_TEXT, decode_float_leaf, decode_number, encode_json_string,
    encode_partition_leaf, encode_partition_value, write_float, write_serialized,
};
pub(crate) use metadata::{
    create_pandas_entry, create_piece_metadata, create_update_metadata, filter_metadata,
    filter_schema, has_foreign_dictionary, has_foreign_metadata, has_wide_integers,
};
pub(crate) use temporal::{
    TimeUnit, format_date, format_timestamp, get_utc_zone, parse_date, parse_duration, parse_time,
    parse_timestamp, parse_zone,
};
pub(crate) use variant::{Shredded, TypedValue};

pub(crate) struct FileSchema {
    pub columns: Vec<(String, Node)>,
    pub leaves: Vec<Leaf>,
    /// Named pandas indexes that exist only in the metadata.
    pub range_indexes: Vec<RangeIndex>,
    /// The stored name of each renamed column, with its index in `columns`. Format version 2 had only
    /// these names, so the settings and the clients of a table may use them.
    pub aliases: Vec<(String, usize)>,
    /// Whether a column has a field id, as in the files of Iceberg's own writers.
    pub has_field_ids: bool,
    /// The names that [`Self::find_column`] does not find.
    overridden_names: Vec<String>,
}

/// The columns whose value is in `partition_values` even if the file stores them. Delta takes a partition
/// value from its log, and Iceberg does so for a file without field ids.
pub(crate) fn list_overridden_names(
    has_field_ids: bool,
    partition_values: Option<&[(String, PartitionValue)]>,
) -> Vec<String> {
    let values = partition_values.filter(|_| !has_field_ids).unwrap_or_default();
    values.iter().map(|(name, _)| name.clone()).collect()
}

#[derive(Clone, Copy)]
pub(crate) struct Leaf {
    pub leaf_type: LeafType,
    pub format: PhysicalFormat,
    pub levels: MaxLevels,
}

#[derive(Clone)]
pub(crate) struct Node {
    /// A value with a lower definition level is null.
    pub levels: MaxLevels,
    /// Indexes into [`FileSchema::leaves`].
    pub leaves: Range<usize>,
    pub shape: Shape,
    pub extension: Option<Arc<Extension>>,
}

/// The elements of a list or a map have one more of each level than its node.
#[derive(Clone)]
pub(crate) enum Shape {
    Leaf(LeafType),
    Struct(Vec<(String, Node)>),
    /// A struct with the fields of a [`DeclaredType`]. One that the file lacks has no leaf, and is null.
    ProjectedStruct {
        fields: Vec<(String, Node)>,
        dropped_fields: Vec<Node>,
    },
    List(Box<Node>),
    Map(Box<[Node; 2]>),
    /// The metadata, and the value.
    Variant(Box<Node>, Box<Shredded>),
}

impl FileSchema {
    pub fn parse(metadata: &FileMetaData) -> Result<Self> {
        Ok(Self::new(metadata.schema_descr(), Hints::parse(metadata)?))
    }

    /// Ignores a malformed Arrow schema, with which release 0.1.0 has committed files.
    pub fn for_committed_file(metadata: &FileMetaData) -> Self {
        Self::new(metadata.schema_descr(), Hints::parse(metadata).unwrap_or_default())
    }

    fn new(descriptor: &SchemaDescriptor, mut hints: Hints) -> Self {
        let mut builder = Builder { descriptor, hints: Vec::new(), leaves: Vec::new() };
        let build_column = |field: &Type| {
            let leaf_count = count_leaves(field);
            let leaf_hints = hints.leaves.remove(field.name());
            builder
                .hints
                .extend(leaf_hints.into_iter().filter(|it| it.len() == leaf_count).flatten());
            builder.hints.resize(builder.leaves.len() + leaf_count, None);
            let mut node = builder.build_field(field, MaxLevels::default());
            hints.extensions.get(field.name()).inspect(|tree| tree.attach(&mut node));
            (field.name().to_owned(), node)
        };
        let fields = descriptor.root_schema().get_fields().iter().map(|field| &**field);
        let columns: Vec<_> = fields.map(build_column).collect();
        hints.range_indexes.retain(|index| columns.iter().all(|(name, _)| *name != index.name));
        let (leaves, range_indexes) = (builder.leaves, hints.range_indexes);
        let mut infos = descriptor.root_schema().get_fields().iter().map(|it| it.get_basic_info());
        let has_field_ids = infos.any(|info| info.has_id() && info.id() >= 0);
        let (aliases, overridden_names) = (Vec::new(), Vec::new());
        Self { columns, leaves, range_indexes, aliases, has_field_ids, overridden_names }
    }

    /// Hides the stored columns of [`list_overridden_names`].
    pub fn override_columns(self, partition_values: Option<&[(String, PartitionValue)]>) -> Self {
        Self {
            overridden_names: list_overridden_names(self.has_field_ids, partition_values),
            ..self
        }
    }

    /// Applies [`crate::FieldNames`].
    pub fn rename_fields(mut self, names: &[(Vec<String>, String)]) -> Self {
        if !names.is_empty() {
            let names_by_path = names.iter().map(|(path, name)| (&path[..], name)).collect();
            rename_fields(&mut self.columns, &[], &names_by_path);
            let indexes: BTreeMap<_, _> =
                self.columns.iter().map(|(name, _)| name).zip(0..).collect();
            let aliases = names.iter().filter_map(|(path, name)| match &path[..] {
                [alias] if !indexes.contains_key(alias) => {
                    Some((alias.clone(), *indexes.get(name)?))
                }
                _ => None,
            });
            self.aliases = aliases.collect();
        }
        self
    }

    pub fn find_column(&self, name: &str) -> Option<&Node> {
        let index = self.columns.iter().position(|(other, _)| other == name);
        let index = index.or_else(|| self.resolve_alias(name))?;
        let (name, node) = &self.columns[index];
        (!self.overridden_names.contains(name)).then_some(node)
    }

    /// Returns the index in `columns` if `name` is one of `aliases`.
    pub fn resolve_alias(&self, name: &str) -> Option<usize> {
        self.aliases.iter().find(|(alias, _)| alias == name).map(|&(_, index)| index)
    }

    pub fn find_range_index(&self, name: &str) -> Option<&RangeIndex> {
        self.range_indexes.iter().find(|index| index.name == name)
    }

    /// The name of the column that has the leaf.
    pub fn get_column_name(&self, leaf_index: usize) -> &str {
        &self.columns[self.columns.partition_point(|(_, node)| node.leaves.end <= leaf_index)].0
    }

    pub fn list_names(&self) -> Vec<&str> {
        let index_names = self.range_indexes.iter().map(|index| &*index.name);
        self.columns.iter().map(|(name, _)| &**name).chain(index_names).collect()
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.shape {
            Shape::Leaf(leaf_type) => formatter.write_str(leaf_type.get_name()),
            Shape::Struct(fields) | Shape::ProjectedStruct { fields, .. } => {
                let names: Vec<&str> = fields.iter().map(|(name, _)| &**name).collect();
                write!(formatter, "a struct of ({})", names.join(", "))
            }
            Shape::List(element) => write!(formatter, "a list of {element}"),
            Shape::Variant(..) => formatter.write_str("a variant"),
            Shape::Map(_) => formatter.write_str("a map"),
        }
    }
}

struct Builder<'a> {
    descriptor: &'a SchemaDescriptor,
    /// The type that the Arrow schema gives each leaf.
    hints: Vec<Option<LeafType>>,
    leaves: Vec<Leaf>,
}

impl Builder<'_> {
    /// `levels` are those of the field's parent.
    fn build_field(&mut self, field: &Type, levels: MaxLevels) -> Node {
        match get_repetition(field) {
            Repetition::REQUIRED => self.build_value(field, levels),
            Repetition::OPTIONAL => {
                self.build_value(field, MaxLevels { definition: levels.definition + 1, ..levels })
            }
            Repetition::REPEATED => {
                let element = self.build_value(field, levels.get_element_levels());
                let leaves = element.leaves.clone();
                Node { levels, leaves, shape: Shape::List(element.into()), extension: None }
            }
        }
    }

    /// `levels` include the field's own repetition.
    fn build_value(&mut self, field: &Type, levels: MaxLevels) -> Node {
        let start = self.leaves.len();
        let shape = if field.is_primitive() {
            let column = self.descriptor.column(start);
            let leaf_type = LeafType::resolve(&column, self.hints[start]);
            self.leaves.push(Leaf { leaf_type, format: column.as_ref().into(), levels });
            Shape::Leaf(leaf_type)
        } else {
            self.build_group(field, levels)
        };
        Node { levels, leaves: start..self.leaves.len(), shape, extension: None }
    }

    /// Follows the rules for lists and maps in Parquet's LogicalTypes.md, also those for old writers.
    fn build_group(&mut self, group: &Type, levels: MaxLevels) -> Shape {
        let (logical_type, converted_type) =
            (group.get_basic_info().logical_type_ref(), group.get_basic_info().converted_type());
        let is_list =
            logical_type == Some(&LogicalType::List) || converted_type == ConvertedType::LIST;
        let is_map = logical_type == Some(&LogicalType::Map)
            || matches!(converted_type, ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE);
        let is_repeated = |field: &Type| get_repetition(field) == Repetition::REPEATED;
        let repeated = match group.get_fields() {
            [repeated] if (is_list || is_map) && is_repeated(repeated) => repeated,
            fields => {
                let build =
                    |field: &Type| (field.name().to_owned(), self.build_field(field, levels));
                let fields: Vec<_> = fields.iter().map(|field| &**field).map(build).collect();
                let is_variant = matches!(logical_type, Some(LogicalType::Variant(_)));
                let variant = is_variant.then(|| variant::build_variant(&fields, &mut self.leaves));
                return variant.flatten().unwrap_or(Shape::Struct(fields));
            }
        };
        let levels = levels.get_element_levels();
        let is_element = ["array", &format!("{}_tuple", group.name())].contains(&repeated.name());
        match if repeated.is_group() { repeated.get_fields() } else { &[] } {
            [key, value] if is_map => {
                Shape::Map([key, value].map(|field| self.build_field(field, levels)).into())
            }
            [element] if !is_element || is_repeated(element) => {
                Shape::List(self.build_field(element, levels).into())
            }
            _ => Shape::List(self.build_value(repeated, levels).into()),
        }
    }
}

/// `parent_path` has the stored names of the structs around `fields`.
fn rename_fields(
    fields: &mut [(String, Node)],
    parent_path: &[String],
    names: &BTreeMap<&[String], &String>,
) {
    for (name, node) in fields {
        let path = [parent_path, std::slice::from_ref(name)].concat();
        names.get(&path[..]).inspect(|new_name| name.clone_from(new_name));
        let mut nodes = vec![node];
        while let Some(node) = nodes.pop() {
            match &mut node.shape {
                Shape::Struct(fields) => rename_fields(fields, &path, names),
                Shape::List(element) => nodes.push(element),
                Shape::Map(entry) => nodes.extend(entry.iter_mut()),
                Shape::Leaf(_) | Shape::Variant(..) | Shape::ProjectedStruct { .. } => {}
            }
        }
    }
}

fn get_repetition(field: &Type) -> Repetition {
    let info = field.get_basic_info();
    if info.has_repetition() { info.repetition() } else { Repetition::REQUIRED }
}

fn count_leaves(field: &Type) -> usize {
    match field.is_primitive() {
        true => 1,
        false => field.get_fields().iter().map(|field| count_leaves(field)).sum(),
    }
}
