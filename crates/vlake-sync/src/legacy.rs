//! Versions that a release before format version 4 has synced. Their fingerprints imply a binding.

use serde_json::Value;
use vlake_catalog::{Snapshot, SourceBinding, SourceVersion};

use crate::listing::split_fingerprint;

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
        // Without a commit id, the synced file itself is only recognized by its sequence number.
        max_sequence_number: state["last_sequence_number"].as_i64().map(|number| number - 1),
        ..crate::iceberg::identify_source(uuid, &version.location)
    }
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
            max_sequence_number: Some(100),
            ..SourceBinding::default()
        };
        let results = [[8, 7], [6, 5]].map(|ids| binding.check_successor(&new, &ids).is_ok());
        assert_eq!(results, [true, false]);
    }
}
