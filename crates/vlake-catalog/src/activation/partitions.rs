//! Finds the attributes in which a release before format version 4 has merged two Hive partitions, such as
//! `tenant=01234` and `tenant=1234`, into one integer. The upgrade gives them the type that is inferred now.

use std::collections::BTreeMap;
use std::sync::Arc;

use percent_encoding::percent_decode_str;
use vlake_core::Result;
use vlake_filter::AttributeType;

use crate::log::files::get_files;
use crate::log::objects::Objects;
use crate::state::State;

/// The number of file records that are in memory at once.
const BATCH_FILE_COUNT: u32 = 4096;

/// The inferred integer attributes for which two files of `state` have different notations of one value, and
/// whose values all convert to strings.
pub(super) async fn find_merged_attributes(
    objects: &Objects,
    state: &State,
) -> Result<Vec<Arc<str>>> {
    let mut merged_names = Vec::new();
    for attribute in state.attributes.list.iter() {
        let name = &attribute.name;
        let is_candidate = attribute.value_type == Some(AttributeType::Integer)
            && state.attributes.undeclared_ids.contains(&attribute.id)
            && state.columns.is_text_partition(name)
            && state.clone().define_string_attributes(std::slice::from_ref(name)).is_ok();
        // A lost part of the file list does not prevent an upgrade.
        let has_two_notations = is_candidate
            && match has_two_notations(objects, state, name).await {
                Err(error) if error.is_damage() => false,
                result => result?,
            };
        merged_names.extend(has_two_notations.then(|| name.clone()));
    }
    Ok(merged_names)
}

async fn has_two_notations(objects: &Objects, state: &State, name: &str) -> Result<bool> {
    let mut notations: BTreeMap<i64, String> = BTreeMap::new();
    for start in (0..state.next_file_id).step_by(BATCH_FILE_COUNT as usize) {
        let file_ids = start..state.next_file_id.min(start.saturating_add(BATCH_FILE_COUNT));
        for (file_id, file) in file_ids.clone().zip(get_files(objects, state, file_ids).await?) {
            if file.partition_values.is_none()
                && !state.removals.files.contains(file_id)
                && let Some(text) = find_partition_text(&file.path, name)
                && let Ok(value) = text.parse()
                && *notations.entry(value).or_insert_with(|| text.clone()) != text
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The value in the deepest directory `name=VALUE` of `path`.
fn find_partition_text(path: &str, name: &str) -> Option<String> {
    let decode = |text| percent_decode_str(text).decode_utf8_lossy();
    let mut partitions = path.rsplit('/').skip(1).filter_map(|directory| directory.split_once('='));
    partitions.find(|(other, _)| decode(other) == name).map(|(_, text)| decode(text).into_owned())
}
