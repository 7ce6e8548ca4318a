//! Versions that a release before format version 4 has synced. Their fingerprints imply a binding.

use std::collections::BTreeSet;

use serde_json::Value;
use vlake_catalog::{Snapshot, SourceBinding, SourceVersion};
use vlake_core::Result;
use vlake_storage::ObjectMetadata;

use crate::binding::SyncBase;
use crate::iceberg::lineage::{
    Commit, MAX_READ_COUNT, compute_commit_id, identify_source, read_commit,
};
use crate::iceberg::metadata::strip_metadata_suffix;
use crate::listing::split_fingerprint;
use crate::reader::LakeReader;

/// Every fingerprint has the source's UUID. For Iceberg, format version 2 adds only the sequence number,
/// and format version 3 only the commit id.
pub(crate) fn parse_binding(version: &SourceVersion) -> SourceBinding {
    let (uuid, state) = split_fingerprint(version);
    let Ok(state @ Value::Object(_)) = serde_json::from_str(state) else {
        let number = version.version.parse().unwrap_or_default();
        return crate::delta::create_binding(uuid, &version.location, number);
    };
    SourceBinding {
        commit_id: state["file_hash"].as_u64(),
        sequence_number: state["last_sequence_number"].as_i64(),
        ..identify_source(uuid, &version.location)
    }
}

/// Identifies the synced Iceberg metadata file, which no earlier release has recorded by its path.
/// `commit` is the file at `location`, of the source of `binding`.
pub(crate) fn complete_base(
    reader: &LakeReader,
    base: &SyncBase,
    binding: &SourceBinding,
    location: &str,
    commit: &Commit,
) -> Result<SyncBase> {
    let Some(version) = base.version.as_ref().filter(|version| version.binding.is_none()) else {
        return Ok(base.clone());
    };
    let snapshot_id = version.version.parse().ok();
    let is_synced = |location: &str, commit: &Commit| match binding.commit_id {
        Some(commit_id) => commit_id == compute_commit_id(location, commit.last_updated_ms),
        None if binding.sequence_number != Some(commit.last_sequence_number) => false,
        // No sequence number orders the files of Iceberg's format version 1, but the later ones have
        // the synced snapshot.
        None if commit.last_sequence_number == 0 => snapshot_id
            .is_none_or(|id| commit.snapshots.iter().flatten().any(|it| it.snapshot_id == id)),
        None => commit.current_snapshot_id == snapshot_id,
    };
    let synced_file = match base.new_epoch {
        _ if is_synced(location, commit) => Some((location.to_owned(), commit.last_updated_ms)),
        // A replacement finds the commits that it abandons from that file.
        Some(_) => reader.try_optional_read(|| find_metadata_file(reader, location, is_synced))?,
        None => None,
    };
    let mut binding = binding.clone();
    if let Some((location, updated_at_ms)) = synced_file {
        binding.commit_id = Some(compute_commit_id(&location, updated_at_ms));
        binding.metadata_path = Some(location);
    }
    let mut base = base.clone();
    base.binding = Some(binding);
    Ok(base)
}

/// The location and the `last-updated-ms` of the newest file beside `sibling_location` that `is_selected`.
fn find_metadata_file(
    reader: &LakeReader,
    sibling_location: &str,
    is_selected: impl Fn(&str, &Commit) -> bool,
) -> Result<Option<(String, i64)>> {
    let (directory, _) = sibling_location.rsplit_once('/').unwrap_or_default();
    let mut names = BTreeSet::new();
    for object in reader.list_names(directory, "0")? {
        let ObjectMetadata { path, modified_at, .. } = object?;
        if strip_metadata_suffix(&path).is_some() {
            names.insert((modified_at, path));
        }
        if names.len() > MAX_READ_COUNT {
            names.pop_first();
        }
    }
    for (_, name) in names.into_iter().rev() {
        let location = format!("{directory}/{name}");
        if let Some(commit) = read_commit(reader, &location)?
            && is_selected(&location, &commit)
        {
            return Ok(Some((location, commit.last_updated_ms)));
        }
    }
    Ok(None)
}

/// Those releases did not record which of a file's skipped rows the source has deleted.
pub(crate) fn needs_full_listing(head: &Snapshot) -> bool {
    head.get_source().is_some_and(|version| version.binding.is_none())
        && head.has_files_with_skipped_rows()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn iceberg_version_of_format_3_is_followed_only_by_its_descendants() {
        let fingerprint = r#"uuid/{"file_hash":7,"latest_update_ms":1,"schema_hash":2}"#.to_owned();
        let binding = parse_binding(&SourceVersion { fingerprint, ..SourceVersion::default() });
        let new = SourceBinding {
            uuid: "uuid".to_owned(),
            commit_id: Some(9),
            sequence_number: Some(100),
            ..SourceBinding::default()
        };
        let results = [[8, 7], [6, 5]].map(|ids| binding.check_successor(&new, &ids).is_ok());
        assert_eq!(results, [true, false]);
    }
}
