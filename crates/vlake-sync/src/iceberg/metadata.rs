//! Finds and parses a table's metadata file.

use std::io::Read;

use flate2::read::MultiGzDecoder;
use iceberg::spec::TableMetadata;
use serde_json::Value;
use vlake_api::ABSENT_SOURCE_PREFIX;
use vlake_core::{Error, Result};

use crate::locations::format_directory;
use crate::reader::LakeReader;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// The memory that parsing takes for each byte of JSON.
const EXPANSION_FACTOR: usize = 8;
const DECOMPRESSION_STEP_BYTES: u64 = 64 << 10;
const METADATA_SUFFIXES: [&str; 3] = [".gz.metadata.json", ".metadata.json.gz", ".metadata.json"];

/// `location` is a metadata file, or the directory of a table that commits without a catalog.
/// Also returns the file's location.
pub(super) fn read_metadata(
    reader: &LakeReader,
    location: &str,
) -> Result<(TableMetadata, String)> {
    if strip_metadata_suffix(location).is_some() {
        return read_metadata_file(reader, location.to_owned());
    }
    let (location, numbered_location) = find_newest_metadata(reader, location)?;
    let file = read_metadata_file(reader, location)?;
    let numbered_file = numbered_location.map(|it| read_metadata_file(reader, it)).transpose()?;
    Ok(numbered_file.filter(|it| it.0.last_updated_ms() > file.0.last_updated_ms()).unwrap_or(file))
}

fn read_metadata_file(reader: &LakeReader, location: String) -> Result<(TableMetadata, String)> {
    let subject = format!("Iceberg metadata {location:?}");
    let mut content = reader.read(&location, None)?;
    if content.starts_with(&GZIP_MAGIC) {
        let (mut decoder, mut text) = (MultiGzDecoder::new(&*content), Vec::new());
        while let size_bytes @ 1.. = (decoder.by_ref().take(DECOMPRESSION_STEP_BYTES))
            .read_to_end(&mut text)
            .map_err(|error| reader.convert_error(&subject, error))?
        {
            reader.keep_memory(size_bytes * EXPANSION_FACTOR)?;
        }
        content = text.into();
    } else {
        reader.keep_memory(content.len() * EXPANSION_FACTOR)?;
    }
    let metadata = serde_json::from_slice(&content).or_else(|_| parse_without_summaries(&content));
    Ok((metadata.map_err(|error| reader.convert_error(&subject, error))?, location))
}

/// Some writers omit the `operation` that the library requires in a snapshot's summary. A sync reads no
/// summary.
fn parse_without_summaries(content: &[u8]) -> serde_json::Result<TableMetadata> {
    let mut metadata: Value = serde_json::from_slice(content)?;
    let snapshots = metadata.get_mut("snapshots").and_then(Value::as_array_mut);
    for snapshot in snapshots.into_iter().flatten().filter_map(Value::as_object_mut) {
        snapshot.insert("summary".into(), serde_json::json!({"operation": "overwrite"}));
    }
    serde_json::from_value(metadata)
}

fn strip_metadata_suffix(name: &str) -> Option<&str> {
    METADATA_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))
}

/// Of `vN` or `N`.
fn parse_version(stem: &str) -> Option<u64> {
    stem.strip_prefix('v').unwrap_or(stem).parse().ok()
}

/// Without a catalog, creating `vN.metadata.json` is the commit, and the version hint may lag. With one,
/// the newest file may be that of a failed commit, so only a hint can name the current one.
/// Beside such a hint it also returns the newest `vN`, since either kind of writer may have succeeded the other.
fn find_newest_metadata(
    reader: &LakeReader,
    table_location: &str,
) -> Result<(String, Option<String>)> {
    let directory = format!("{}metadata", format_directory(table_location));
    let (mut newest, mut has_hint) = (None, false);
    for object in reader.list_names(&directory, "v")? {
        let name = object?.path;
        has_hint |= name == "version-hint.text";
        if let Some(number) = strip_metadata_suffix(&name).and_then(parse_version) {
            newest = newest.max(Some((number, name)));
        }
    }
    let hint = match has_hint.then(|| reader.read(&format!("{directory}/version-hint.text"), None))
    {
        // Hadoop deletes the hint before it writes the next one.
        Some(Err(error)) if newest.is_some() && error.is_damage() => None,
        hint => hint.transpose()?,
    };
    let hinted_name = hint.map(|hint| {
        let hint = String::from_utf8_lossy(&hint).trim().to_owned();
        if strip_metadata_suffix(&hint).is_some() { hint } else { hint + ".metadata.json" }
    });
    // A writer of `vN.metadata.json` leaves a hint that is a version, or empty while it is being written.
    let is_of_catalog = |name: &str| {
        name.chars().all(|it| it.is_ascii_graphic() && it != '/')
            && strip_metadata_suffix(name)
                .is_some_and(|it| !it.is_empty() && parse_version(it).is_none())
    };
    let (name, numbered_name) = match (newest, hinted_name) {
        (newest, Some(name)) if is_of_catalog(&name) => (name, newest.map(|(_, name)| name)),
        (Some((_, name)), _) | (None, Some(name)) => (name, None),
        (None, None) => {
            return Err(Error::invalid_argument(format!(
                "{ABSENT_SOURCE_PREFIX}\
                 iceberg {table_location:?} is neither a *.metadata.json file nor a directory with \
                 metadata/vN.metadata.json or metadata/version-hint.text. If a catalog manages the table, \
                 only it knows the current version: pass that metadata file, or the table of the catalog"
            )));
        }
    };
    Ok((format!("{directory}/{name}"), numbered_name.map(|name| format!("{directory}/{name}"))))
}
