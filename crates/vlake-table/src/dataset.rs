//! The conventions of a directory of Parquet files: which files count, and the Hive partition columns
//! that the directories `NAME=VALUE` in their paths stand for.

use std::borrow::Cow;

use futures::TryStreamExt;
use percent_encoding::percent_decode_str;
use vlake_catalog::PartitionValue;
use vlake_core::Result;
use vlake_storage::{ObjectMetadata, Store};

const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    pub name: String,
    /// `None` is null.
    pub value: Option<String>,
}

impl Partition {
    /// The value as an integer, if that has the same text. `007` is no integer.
    pub fn parse_integer(&self) -> Option<i64> {
        parse_partition_integer(self.value.as_deref()?)
    }

    /// A column holds strings if this is true for any of its files, and otherwise integers.
    pub fn is_text(&self) -> bool {
        self.value.is_some() && self.parse_integer().is_none()
    }
}

pub(crate) fn parse_partition_integer(text: &str) -> Option<i64> {
    text.parse().ok().filter(|integer: &i64| integer.to_string() == text)
}

/// Of two directories with one name, the deeper one counts.
pub fn parse_partitions(path: &str) -> Vec<Partition> {
    let decode = |text| percent_decode_str(text).decode_utf8().unwrap_or(Cow::Borrowed(text));
    let mut partitions: Vec<Partition> = Vec::new();
    for (name, value) in path.rsplit('/').skip(1).filter_map(|directory| directory.split_once('='))
    {
        let name = decode(name).into_owned();
        if !name.is_empty() && partitions.iter().all(|partition| partition.name != name) {
            let value = (value != NULL_VALUE).then(|| decode(value).into_owned());
            partitions.insert(0, Partition { name, value });
        }
    }
    partitions
}

/// The value of the column `name` in the file at `path`, which does not store it. `values` are the
/// file's `partition_values`, and `is_text_partition` is that of the table's column.
pub(crate) fn find_partition_value(
    path: &str,
    values: Option<&[(String, PartitionValue)]>,
    name: &str,
    is_text_partition: bool,
) -> PartitionValue {
    let value = match values {
        Some(values) => values.iter().find(|(other, _)| other == name).map(|it| it.1.clone()),
        None => {
            parse_partitions(path).into_iter().find(|it| it.name == name).and_then(|partition| {
                let integer = partition.parse_integer().filter(|_| !is_text_partition);
                integer.map(PartitionValue::Int).or(partition.value.map(PartitionValue::String))
            })
        }
    };
    value.unwrap_or(PartitionValue::Null)
}

/// Spark and Hadoop hide temporary files and directories behind a leading `_` or `.`, which a
/// partition column's name may have too.
pub fn is_dataset_file(relative_path: &str) -> bool {
    let is_hidden =
        |name: &str| name.starts_with('.') || (name.starts_with('_') && !name.contains('='));
    let extension = relative_path.rsplit_once('.').map(|(_, extension)| extension);
    !relative_path.split('/').any(is_hidden)
        && extension.is_some_and(|extension| extension.eq_ignore_ascii_case("parquet"))
}

/// `object` is the one at `path`, if there is any. Some tools mark a directory with an empty object
/// of its name.
pub async fn is_directory(
    store: &dyn Store,
    path: &str,
    object: Option<&ObjectMetadata>,
) -> Result<bool> {
    Ok(object.is_none_or(|object| object.size_bytes == 0)
        && store.list(path).try_next().await?.is_some())
}
