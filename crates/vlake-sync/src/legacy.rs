//! Versions that a release before format version 4 has synced. Their fingerprints imply a binding.

use serde_json::Value;
use vlake_catalog::{Snapshot, SourceBinding, SourceVersion};
use vlake_core::Result;

use crate::binding::SyncBase;
use crate::iceberg::lineage::{
    Commit, compute_commit_id, identify_source, is_descendant, list_sibling_files, read_commit,
};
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
        None => {
            binding.sequence_number == Some(commit.last_sequence_number)
                && commit.current_snapshot_id.filter(|id| *id != -1) == snapshot_id
        }
    };
    let is_unordered =
        binding.commit_id.is_none() && binding.sequence_number == Some(commit.last_sequence_number);
    let named_file = || Some((location.to_owned(), commit.clone()));
    let mut synced_file = if is_synced(location, commit) { named_file() } else { None };
    // A later file with the synced snapshot is a rollback, which `commit` would undo.
    if synced_file.is_none() && is_unordered {
        let commit_id = compute_commit_id(location, commit.last_updated_ms);
        synced_file = find_metadata_file(reader, location, |location, other| {
            Ok(is_synced(location, other) && is_descendant(reader, other, commit_id)?)
        })?;
    }
    // The synced file may be deleted, and no sequence number orders the files of Iceberg's format
    // version 1. But the later ones have the synced snapshot.
    let has_snapshot = |id| commit.snapshots.iter().flatten().any(|it| it.snapshot_id == id);
    if is_unordered && commit.last_sequence_number == 0 && snapshot_id.is_none_or(has_snapshot) {
        synced_file = synced_file.or_else(named_file);
    }
    // The ancestry decides from that file, and a replacement finds the commits that it abandons.
    if synced_file.is_none() && (is_unordered || base.new_epoch.is_some()) {
        synced_file =
            find_metadata_file(reader, location, |location, other| Ok(is_synced(location, other)))?;
    }
    let mut binding = binding.clone();
    if let Some((location, synced)) = synced_file {
        binding.commit_id = Some(compute_commit_id(&location, synced.last_updated_ms));
        binding.metadata_path = Some(location);
    }
    let mut base = base.clone();
    base.binding = Some(binding);
    Ok(base)
}

/// The location and the commit of the newest file beside `sibling_location` that `is_selected`.
fn find_metadata_file(
    reader: &LakeReader,
    sibling_location: &str,
    is_selected: impl Fn(&str, &Commit) -> Result<bool>,
) -> Result<Option<(String, Commit)>> {
    for location in list_sibling_files(reader, sibling_location)? {
        if let Some(commit) = read_commit(reader, &location)?
            && is_selected(&location, &commit)?
        {
            return Ok(Some((location, commit)));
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
