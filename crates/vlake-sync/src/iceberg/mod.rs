//! Lists the files of an Iceberg table's current snapshot, with the `iceberg` crate's metadata types.
//!
//! Manifests are immutable. If the synced snapshot has not expired and has the same delete manifests,
//! only the data manifests in which the two snapshots differ are read.

mod columns;
mod deletes;
mod metadata;

use std::collections::{BTreeMap, HashSet};

use iceberg::spec::{
    DataFile, DataFileFormat, Literal, Manifest, ManifestContentType, ManifestFile, ManifestList,
    ManifestMetadata, PrimitiveLiteral, PrimitiveType, Snapshot, TableMetadata, Transform, Type,
};
use serde::{Deserialize, Serialize};
use vlake_catalog::SourceVersion;
use vlake_core::{Error, Result};
use vlake_table::PartitionValue;

pub(crate) use self::columns::ColumnNames;
use self::deletes::{DeleteFile, apply_deletes};
use crate::listing::{Listing, SourceFile, format_fingerprint, split_fingerprint};
use crate::reader::LakeReader;

/// The memory of a parsed manifest entry, and of its statistics for each column.
const ENTRY_SIZE_BYTES: usize = 1 << 10;
const COLUMN_STATISTICS_SIZE_BYTES: usize = 400;
/// The version of a table that has no snapshot yet.
const NO_SNAPSHOT: &str = "none";

/// What a fingerprint has beside the table's id.
#[derive(Serialize, Deserialize)]
struct State {
    schema_id: i32,
    last_sequence_number: i64,
}

struct LiveFile {
    file: SourceFile,
    sequence_number: i64,
}

/// Returns `None` if `previous` is the current snapshot of the table at `location`, or, with
/// `ignores_older`, a later one.
pub(crate) fn list_version(
    reader: &LakeReader,
    location: &str,
    previous: Option<&SourceVersion>,
    ignores_older: bool,
) -> Result<Option<Listing>> {
    let metadata = metadata::read_metadata(reader, location)?;
    let state = State {
        schema_id: metadata.current_schema_id(),
        last_sequence_number: metadata.last_sequence_number(),
    };
    let version = SourceVersion {
        location: reader.resolve_path(metadata.location())?,
        version: metadata.current_snapshot_id().map_or(NO_SNAPSHOT.to_owned(), |id| id.to_string()),
        fingerprint: format_fingerprint(metadata.uuid(), serde_json::json!(state)),
    };
    let (mut base_snapshot, mut base_schema) = (None, None);
    if let Some(previous) = previous
        && let (source_id, base) = split_fingerprint(previous)
        && source_id == split_fingerprint(&version).0
        && let Ok(base) = serde_json::from_str::<State>(base)
    {
        let is_older = state.last_sequence_number < base.last_sequence_number;
        if *previous == version || (ignores_older && is_older) {
            return Ok(None);
        }
        base_snapshot = previous.version.parse().ok().and_then(|id| metadata.snapshot_by_id(id));
        base_schema = metadata.schema_by_id(base.schema_id).map(|schema| &**schema);
    }
    let column_names = ColumnNames::new(&metadata, base_schema)?;
    let base_snapshot = base_snapshot.filter(|_| column_names.has_checked_table_files);

    let table = IcebergTable { reader, metadata: &metadata };
    let manifests = match metadata.current_snapshot() {
        Some(snapshot) => table.list_manifests(snapshot)?,
        None => Vec::new(),
    };
    let (data_manifests, delete_manifests) = split_manifests(&manifests);
    // The base's files may have been deleted by now. Any other failure recurs in the full listing.
    let changes = base_snapshot.and_then(|base| table.list_changes(base, &manifests).ok()?);
    let (mut files, removed_locations) = match changes {
        Some((files, removed_locations)) => (files, Some(removed_locations)),
        None => (table.list_data_files(&data_manifests)?, None),
    };
    let mut deletes = Vec::new();
    table.visit_entries(&delete_manifests, |_, file, sequence_number| {
        deletes.push(DeleteFile::new(file, sequence_number));
        reader.keep_memory(size_of::<DeleteFile>() + 2 * file.file_path().len())
    })?;
    apply_deletes(reader, &deletes, &mut files)?;
    let files = files.into_iter().map(|(location, live)| (location, live.file)).collect();
    Ok(Some(Listing { version, files, removed_locations, column_names: Some(column_names) }))
}

struct IcebergTable<'a> {
    reader: &'a LakeReader,
    metadata: &'a TableMetadata,
}

/// The files that changed, and the locations of those that left.
type Changes = (BTreeMap<String, LiveFile>, Vec<String>);

impl IcebergTable<'_> {
    fn list_manifests(&self, snapshot: &Snapshot) -> Result<Vec<ManifestFile>> {
        let location = snapshot.manifest_list();
        if snapshot.encryption_key_id().is_some() {
            return Err(create_encryption_error(location));
        }
        let content = self.reader.read(location, None)?;
        let list = ManifestList::parse_with_version(&content, self.metadata.format_version());
        let list = list.map_err(|error| {
            self.reader.convert_error(&format!("Iceberg manifest list {location:?}"), error)
        })?;
        self.reader.keep_memory(list.entries().len() * ENTRY_SIZE_BYTES)?;
        Ok(list.consume_entries().into_iter().collect())
    }

    /// Returns `None` if the deletes differ, which can affect a file of any manifest.
    fn list_changes(&self, base: &Snapshot, manifests: &[ManifestFile]) -> Result<Option<Changes>> {
        let base_manifests = self.list_manifests(base)?;
        let (added_data, added_deletes) = split_manifests(subtract(manifests, &base_manifests));
        let (removed_data, removed_deletes) = split_manifests(subtract(&base_manifests, manifests));
        if !added_deletes.is_empty() || !removed_deletes.is_empty() {
            return Ok(None);
        }
        let files = self.list_data_files(&added_data)?;
        Ok(Some((files, self.list_data_files(&removed_data)?.into_keys().collect())))
    }

    fn list_data_files(&self, manifests: &[&ManifestFile]) -> Result<BTreeMap<String, LiveFile>> {
        let mut files = BTreeMap::new();
        self.visit_entries(manifests, |manifest, data_file, sequence_number| {
            let location = data_file.file_path();
            if data_file.file_format() != DataFileFormat::Parquet {
                return Err(create_format_error(location, data_file.file_format()));
            }
            let file = SourceFile {
                size_bytes: data_file.file_size_in_bytes(),
                partition_values: self.list_partition_values(manifest, data_file),
                ..SourceFile::default()
            };
            self.reader.keep_memory(file.estimate_size_bytes(location))?;
            files.insert(location.to_owned(), LiveFile { file, sequence_number });
            Ok(())
        })?;
        Ok(files)
    }

    /// Calls `visit` with each live file and its data sequence number.
    fn visit_entries(
        &self,
        manifests: &[&ManifestFile],
        mut visit: impl FnMut(&ManifestMetadata, &DataFile, i64) -> Result<()>,
    ) -> Result<()> {
        let create_request =
            |it: &&ManifestFile| (it.manifest_path.clone(), Some(0..it.manifest_length as u64));
        let contents = self.reader.read_ahead(manifests.iter().map(create_request).collect());
        let column_count = self.metadata.last_column_id() as usize;
        for (file, content) in manifests.iter().zip(contents) {
            if file.key_metadata.is_some() {
                return Err(create_encryption_error(&file.manifest_path));
            }
            let counts =
                [file.added_files_count, file.existing_files_count, file.deleted_files_count];
            let entry_count: usize = counts.iter().flatten().map(|&count| count as usize).sum();
            let entry_size_bytes = ENTRY_SIZE_BYTES + column_count * COLUMN_STATISTICS_SIZE_BYTES;
            let _reservation = self.reader.reserve_memory(entry_count * entry_size_bytes)?;
            let manifest = Manifest::parse_avro(&content?).map_err(|error| {
                self.reader
                    .convert_error(&format!("Iceberg manifest {:?}", file.manifest_path), error)
            })?;
            for entry in manifest.entries().iter().filter(|entry| entry.is_alive()) {
                if entry.data_file().key_metadata().is_some() {
                    return Err(create_encryption_error(entry.file_path()));
                }
                let sequence_number = entry.sequence_number().unwrap_or(file.sequence_number);
                visit(manifest.metadata(), entry.data_file(), sequence_number)?;
            }
        }
        Ok(())
    }

    /// A file that was imported from a Hive table lacks the columns of its identity partitions.
    fn list_partition_values(
        &self,
        manifest: &ManifestMetadata,
        file: &DataFile,
    ) -> Vec<(String, PartitionValue)> {
        let columns = self.metadata.current_schema().as_struct();
        let fields = manifest.partition_spec().fields().iter().zip(file.partition().iter());
        let identity_fields = fields.filter(|(field, _)| field.transform == Transform::Identity);
        let values = identity_fields.filter_map(|(field, value)| {
            let column = columns.field_by_id(field.source_id)?;
            let value = value.and_then(|value| convert_value(value, &column.field_type));
            Some((column.name.clone(), value.unwrap_or(PartitionValue::Null)))
        });
        values.collect()
    }
}

fn convert_value(value: &Literal, value_type: &Type) -> Option<PartitionValue> {
    use {PrimitiveLiteral as Stored, PrimitiveType as Kind};
    Some(match (value_type.as_primitive_type()?, value.as_primitive_literal()?) {
        (_, Stored::Boolean(value)) => PartitionValue::Bool(value),
        (Kind::Int | Kind::Long, Stored::Int(value)) => PartitionValue::Int(value.into()),
        (Kind::Long, Stored::Long(value)) => PartitionValue::Int(value),
        (_, Stored::Float(value)) => PartitionValue::Float(value.0.into()),
        (_, Stored::Double(value)) => PartitionValue::Float(value.0),
        (Kind::Date, Stored::Int(days)) => PartitionValue::Date(days),
        (Kind::Timestamp, Stored::Long(micros)) => PartitionValue::Timestamp(micros, false),
        (Kind::Timestamptz, Stored::Long(micros)) => PartitionValue::Timestamp(micros, true),
        _ => PartitionValue::String(value.clone().try_into_json(value_type).ok()?.as_str()?.into()),
    })
}

/// The data manifests, and the delete manifests.
fn split_manifests<'a>(
    manifests: impl IntoIterator<Item = &'a ManifestFile>,
) -> (Vec<&'a ManifestFile>, Vec<&'a ManifestFile>) {
    manifests.into_iter().partition(|manifest| manifest.content == ManifestContentType::Data)
}

fn subtract<'a>(left: &'a [ManifestFile], right: &[ManifestFile]) -> Vec<&'a ManifestFile> {
    let right: HashSet<&String> = right.iter().map(|manifest| &manifest.manifest_path).collect();
    left.iter().filter(|manifest| !right.contains(&manifest.manifest_path)).collect()
}

fn create_format_error(location: &str, format: DataFileFormat) -> Error {
    Error::invalid_argument(format!(
        "Iceberg file {location:?} has the format {format}, and vlake reads only Parquet"
    ))
}

fn create_encryption_error(location: &str) -> Error {
    Error::invalid_argument(format!(
        "Iceberg file {location:?} uses table encryption, which vlake does not support"
    ))
}
