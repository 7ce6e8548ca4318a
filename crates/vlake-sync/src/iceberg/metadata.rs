//! Finds and parses a table's metadata file.

use std::collections::BTreeMap;

use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use serde::Deserialize;
use serde_json::value::RawValue;
use vlake_core::Result;

use super::lineage::{Commit, SnapshotKey, SnapshotLogEntry};
use super::table_metadata::TableMetadata;
use crate::locations::format_directory;
use crate::reader::{LakeReader, create_absent_source_error};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// The memory that parsing takes for each byte of JSON.
const EXPANSION_FACTOR: usize = 8;
const METADATA_SUFFIXES: [&str; 3] = [".gz.metadata.json", ".metadata.json.gz", ".metadata.json"];
/// These fields grow with the number of snapshots, so no JSON tree is built of them.
const UNUSED_FIELDS: [&str; 4] = ["snapshot-log", "refs", "statistics", "partition-statistics"];

pub(super) struct MetadataFile {
    pub location: String,
    pub metadata: TableMetadata,
    pub commit: Commit,
}

/// What `version-hint.text` says.
struct VersionHint {
    /// In the table's metadata directory.
    file_name: String,
    written_at_ms: i64,
}

/// `location` is a metadata file, or the directory of a table that commits without a catalog.
/// Of the snapshots, the result has only the current one and `base_snapshot_id`.
///
/// Without a catalog, creating `vN.metadata.json` is the commit, and the version hint may lag. With one,
/// the newest file may be that of a failed commit, so only a hint can name the current one. Either kind of
/// writer may have succeeded the other, so the later of the hinted file and the highest `vN` is current.
pub(super) fn read_metadata(
    reader: &LakeReader,
    location: &str,
    base_snapshot_id: Option<i64>,
) -> Result<MetadataFile> {
    if strip_metadata_suffix(location).is_some() {
        return read_metadata_file(reader, location.to_owned(), base_snapshot_id);
    }
    let directory = format!("{}metadata", format_directory(location));
    let read_file =
        |name: &str| read_metadata_file(reader, format!("{directory}/{name}"), base_snapshot_id);
    match list_candidates(reader, &directory)? {
        (Some(name), Some(hint)) if is_of_catalog(&hint.file_name) => {
            let numbered_file = read_file(&name)?;
            let numbered_at_ms = numbered_file.commit.last_updated_ms;
            if numbered_file.commit.has_ancestor(&hint.file_name) {
                return Ok(numbered_file);
            }
            match read_file(&hint.file_name) {
                Ok(MetadataFile { commit, .. })
                    if commit.last_updated_ms < numbered_at_ms && !commit.has_ancestor(&name) =>
                {
                    Ok(numbered_file)
                }
                // A removed file was written before its hint.
                Err(error) if error.is_damage() && hint.written_at_ms < numbered_at_ms => {
                    Ok(numbered_file)
                }
                hinted_file => hinted_file,
            }
        }
        (Some(name), _) => read_file(&name),
        (None, Some(hint)) => read_file(&hint.file_name),
        (None, None) => Err(create_absent_source_error(format!(
            "iceberg {location:?} is neither a *.metadata.json file nor a directory with \
             metadata/vN.metadata.json or metadata/version-hint.text. If a catalog manages the table, \
             only it knows the current version: pass that metadata file, or the table of the catalog"
        ))),
    }
}

fn read_metadata_file(
    reader: &LakeReader,
    location: String,
    base_snapshot_id: Option<i64>,
) -> Result<MetadataFile> {
    let content = read_text(reader, &location)?;
    let convert_error = |error| reader.convert_error(&describe_file(&location), error);
    let fields = UsedFields::extract(&content, base_snapshot_id).map_err(convert_error)?;
    reader.keep_memory(
        fields.count_bytes() * EXPANSION_FACTOR + size_of_val(&*fields.snapshot_keys),
    )?;
    let (metadata, commit) = fields.parse_metadata().map_err(convert_error)?;
    Ok(MetadataFile { location, metadata, commit })
}

/// The decompressed content of a metadata file. Its memory stays reserved for as long as it is held.
pub(super) fn read_text(reader: &LakeReader, location: &str) -> Result<Bytes> {
    let content = reader.read(location, None)?;
    if !content.starts_with(&GZIP_MAGIC) {
        return Ok(content);
    }
    let convert_error = |error| reader.convert_error(&describe_file(location), error);
    reader.inflate(MultiGzDecoder::new(&*content), 1, convert_error)
}

fn describe_file(location: &str) -> String {
    format!("Iceberg metadata {location:?}")
}

/// The parts of a metadata file that a sync needs, as JSON text.
struct UsedFields<'a> {
    snapshots: Vec<&'a RawValue>,
    /// Of all snapshots.
    snapshot_keys: Vec<SnapshotKey>,
    snapshot_log: Option<Vec<SnapshotLogEntry>>,
    other_fields: BTreeMap<String, &'a RawValue>,
}

impl<'a> UsedFields<'a> {
    fn extract(content: &'a [u8], base_snapshot_id: Option<i64>) -> serde_json::Result<Self> {
        let mut fields: BTreeMap<String, &RawValue> = serde_json::from_slice(content)?;
        let get_text = |name: &str| fields.get(name).copied().map_or("null", RawValue::get);
        let used_ids = [serde_json::from_str(get_text("current-snapshot-id"))?, base_snapshot_id];
        let all_snapshots: Option<Vec<&RawValue>> = serde_json::from_str(get_text("snapshots"))?;
        let (mut snapshots, mut snapshot_keys) = (Vec::new(), Vec::new());
        for snapshot in all_snapshots.into_iter().flatten() {
            let key: SnapshotKey = serde_json::from_str(snapshot.get())?;
            if used_ids.contains(&Some(key.snapshot_id)) {
                snapshots.push(snapshot);
            }
            snapshot_keys.push(key);
        }
        let snapshot_log = serde_json::from_str(get_text("snapshot-log")).unwrap_or_default();
        fields.retain(|name, _| name != "snapshots" && !UNUSED_FIELDS.contains(&name.as_str()));
        Ok(Self { snapshots, snapshot_keys, snapshot_log, other_fields: fields })
    }

    fn count_bytes(&self) -> usize {
        self.snapshots.iter().chain(self.other_fields.values()).map(|it| it.get().len()).sum()
    }

    fn parse_metadata(self) -> serde_json::Result<(TableMetadata, Commit)> {
        let mut metadata = serde_json::to_value(&self.other_fields)?;
        metadata["snapshots"] = serde_json::to_value(&self.snapshots)?;
        let mut commit = Commit::deserialize(&metadata)?;
        commit.snapshots = Some(self.snapshot_keys);
        commit.snapshot_log = self.snapshot_log;
        Ok((TableMetadata::parse_json(metadata)?, commit))
    }
}

pub(super) fn get_file_name(location: &str) -> &str {
    location.rsplit('/').next().unwrap_or_default()
}

pub(super) fn strip_metadata_suffix(name: &str) -> Option<&str> {
    METADATA_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))
}

/// Of `vN` or `N`.
pub(super) fn parse_version(stem: &str) -> Option<u64> {
    stem.strip_prefix('v').unwrap_or(stem).parse().ok()
}

/// A writer of `vN.metadata.json` leaves a hint that is a version, or empty while it is being written.
fn is_of_catalog(hinted_name: &str) -> bool {
    hinted_name.chars().all(|it| it.is_ascii_graphic())
        && strip_metadata_suffix(hinted_name)
            .is_some_and(|it| !it.is_empty() && parse_version(it).is_none())
}

/// Returns the name of the highest `vN.metadata.json` in `directory`, and its version hint.
fn list_candidates(
    reader: &LakeReader,
    directory: &str,
) -> Result<(Option<String>, Option<VersionHint>)> {
    let (mut newest, mut hint_time) = (None, None);
    for object in reader.list_names(directory, "v")? {
        let object = object?;
        if object.path == "version-hint.text" {
            hint_time = Some(object.modified_at);
        } else if let Some(number) = strip_metadata_suffix(&object.path).and_then(parse_version) {
            newest = newest.max(Some((number, object.path)));
        }
    }
    let newest_name = newest.map(|(_, name)| name);
    let Some(hint_time) = hint_time else { return Ok((newest_name, None)) };
    let content = match reader.read(&format!("{directory}/version-hint.text"), None) {
        // Hadoop deletes the hint before it writes the next one.
        Err(error) if error.is_damage() => return Ok((newest_name, None)),
        content => content?,
    };
    let text = String::from_utf8_lossy(&content);
    let name = get_file_name(text.trim_start_matches('\u{feff}').trim());
    let suffix = if strip_metadata_suffix(name).is_some() { "" } else { ".metadata.json" };
    let hint = VersionHint {
        file_name: format!("{name}{suffix}"),
        written_at_ms: hint_time.as_millis() as i64,
    };
    Ok((newest_name, Some(hint)))
}
