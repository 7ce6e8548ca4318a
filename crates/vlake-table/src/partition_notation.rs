//! Format version 2 did not record whether an attribute's type was declared. So in a table that it began, the
//! partitions `01234` and `1234` of an integer attribute may be one value or two, and a write must not guess.

use std::collections::{BTreeMap, BTreeSet};

use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Error, FileId, Result};
use vlake_filter::AttributeType;

use crate::dataset::parse_partitions;

/// The number of file records that are in memory at once.
const PAGE_FILE_COUNT: usize = 1024;

/// Fails if `files` give such an attribute a second notation of an integer.
pub(crate) async fn check_partition_notations(
    head: &Snapshot,
    files: &[DataFile],
    removed_files: &BTreeMap<FileId, DataFile>,
) -> Result<()> {
    for attribute in head.get_attributes().iter() {
        let name = &*attribute.name;
        let has_text = head.get_columns().is_text_partition(name)
            || (files.iter().flat_map(|file| file.new_columns.iter().flatten()))
                .any(|column| *column.name == *name && column.is_text_partition);
        if has_text && attribute.value_type == Some(AttributeType::Integer) {
            Box::pin(check_attribute(head, name, files, removed_files)).await?;
        }
    }
    Ok(())
}

async fn check_attribute(
    head: &Snapshot,
    name: &str,
    files: &[DataFile],
    removed_files: &BTreeMap<FileId, DataFile>,
) -> Result<()> {
    let mut new_notations =
        BTreeSet::from_iter(files.iter().filter_map(|it| find_notation(it, name)));
    // For the integers of `files`, the notations that the table has after the write.
    let mut notations: BTreeMap<i64, BTreeSet<String>> = BTreeMap::new();
    for (value, text) in &new_notations {
        notations.entry(*value).or_default().insert(text.clone());
    }
    // The first file tells, also after its removal.
    if head.get_next_file_id() == 0 || !is_before_v3(&head.get_file(0).await?) {
        return Ok(());
    }
    let mut start = 0;
    while !new_notations.is_empty() {
        let page = head.get_visible_files(start..head.get_next_file_id(), PAGE_FILE_COUNT).await?;
        let Some((last_id, _)) = page.last() else { break };
        start = last_id + 1;
        for (file_id, file) in &page {
            let Some(notation) = find_notation(file, name) else { continue };
            new_notations.remove(&notation);
            if !removed_files.contains_key(file_id)
                && let Some(texts) = notations.get_mut(&notation.0)
            {
                texts.insert(notation.1);
            }
        }
    }
    match new_notations.iter().map(|(value, _)| &notations[value]).find(|texts| texts.len() > 1) {
        Some(texts) => Err(Error::invalid_argument(format!(
            "attribute {name:?} has type integer, possibly inferred by an earlier release, so the \
             partitions {texts:?} would become one value; set its type to string with \
             attribute_types to keep them apart, or use one notation"
        ))),
        None => Ok(()),
    }
}

fn is_before_v3(file: &DataFile) -> bool {
    file.modified_at.is_none() && file.column_set_revision.is_none() && file.origins.is_none()
}

/// The integer in the Hive partition `name` of `file`, and its text.
fn find_notation(file: &DataFile, name: &str) -> Option<(i64, String)> {
    let partition = parse_partitions(&file.path).into_iter().find(|it| it.name == name)?;
    let text = partition.value.filter(|_| file.partition_values.is_none())?;
    Some((text.parse().ok()?, text))
}
