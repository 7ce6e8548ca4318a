//! Lists the files of an Iceberg table's current snapshot.
//!
//! Manifests are immutable. If the synced snapshot has not expired, has not moved and has the same delete
//! manifests and the same schema, only the data manifests in which the two snapshots differ are read.

mod avro;
mod columns;
mod deletes;
mod escaped_names;
pub(crate) mod lineage;
mod manifests;
mod metadata;
mod schema;
mod table_metadata;
mod types;

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};
use vlake_catalog::SourceVersion;
use vlake_core::{Error, Result};
use vlake_table::PartitionValue;

pub(crate) use self::columns::ColumnNames;
use self::deletes::{apply_deletes, hash_partition};
use self::manifests::{
    Entry, Manifest, convert_partition_value, read_manifest_list, reject_encryption,
};
use self::metadata::MetadataFile;
use self::table_metadata::{Snapshot, TableMetadata};
use crate::binding::SyncBase;
use crate::listing::{Listing, SourceFile, compute_hash, format_fingerprint, split_fingerprint};
use crate::reader::LakeReader;

/// The version of a table that has no snapshot yet.
const NO_SNAPSHOT: &str = "none";

/// What a fingerprint has beside the table's id.
#[derive(Serialize, Deserialize)]
struct State {
    /// Of the schema and the name mapping.
    schema_hash: u64,
    /// Of what decides the paths under which the table has the snapshot's files.
    paths_hash: u64,
}

/// Returns `None` for a Delta source, and for a fingerprint of format version 2.
fn parse_state(version: &SourceVersion) -> Option<State> {
    serde_json::from_str(split_fingerprint(version).1).ok()
}

struct LiveFile {
    file: SourceFile,
    sequence_number: i64,
    partition_hash: Option<u64>,
}

/// Returns `None` if `base` has the version at `location`.
pub(crate) fn list_version(
    reader: &LakeReader,
    location: &str,
    base: &SyncBase,
) -> Result<Option<Listing>> {
    let previous = base.version.as_ref();
    let synced_snapshot_id = previous.and_then(|it| it.version.parse().ok());
    let MetadataFile { location, metadata, commit } =
        metadata::read_metadata(reader, location, synced_snapshot_id)?;
    let table = IcebergTable { reader, metadata: &metadata };
    let schema = &metadata.get_current_schema().columns;
    let snapshot = metadata.current_snapshot_id.and_then(|id| metadata.find_snapshot(id));
    let table_path = reader.resolve_path(&metadata.location)?;
    let source = lineage::identify_source(&metadata.uuid, &table_path);
    let (binding, ancestor_ids) = lineage::bind_commit(reader, base, source, &location, &commit)?;
    let is_same_source = base.binding.as_ref().is_some_and(|it| it.is_same_source(&binding));
    let state = State { schema_hash: metadata.schema_hash, paths_hash: table.hash_paths(snapshot) };
    let declared_schema = types::convert_schema(schema);
    let version = SourceVersion {
        location: table_path,
        version: metadata.current_snapshot_id.map_or(NO_SNAPSHOT.to_owned(), |id| id.to_string()),
        fingerprint: declared_schema
            .extend_fingerprint(format_fingerprint(&metadata.uuid, serde_json::json!(state))),
        binding: Some(binding),
    };
    if previous == Some(&version) {
        return Ok(None);
    }
    // The table's files have passed the check of their columns against the synced schema.
    let checked_state = (previous.and_then(parse_state))
        .filter(|synced| is_same_source && synced.schema_hash == state.schema_hash);
    let has_checked_table_files = checked_state.is_some();
    let base_snapshot = synced_snapshot_id.and_then(|id| metadata.find_snapshot(id)).filter(|it| {
        checked_state.is_some_and(|synced| synced.paths_hash == table.hash_paths(Some(it)))
    });
    let column_names = Some(ColumnNames::new(&metadata, has_checked_table_files)?);

    let manifests = snapshot.map_or(Ok(Vec::new()), |snapshot| table.list_manifests(snapshot))?;
    let (data_manifests, delete_manifests) = split_manifests(&manifests);
    let entry_count: Option<usize> = data_manifests.iter().map(|it| it.live_entry_count).sum();
    let base_snapshot = base_snapshot.filter(|_| base.is_incremental && entry_count.is_some());
    // The base's files may have been deleted by now.
    let list_changes =
        || base_snapshot.map_or(Ok(None), |base| table.list_changes(base, &manifests));
    let (mut files, removed_locations) = match reader.try_optional_read(list_changes)? {
        Some((files, removed_locations)) => (files, Some(removed_locations)),
        None => (table.list_data_files(&data_manifests)?, None),
    };
    let mut deletes = Vec::new();
    table.visit_entries(&delete_manifests, |manifest, entry| {
        reader.keep_memory(size_of::<Entry>() + 2 * entry.location.len())?;
        let partition_hash = hash_partition(manifest, &entry);
        deletes.push((Entry { partition: Vec::new(), ..entry }, partition_hash));
        Ok(())
    })?;
    apply_deletes(reader, &deletes, &mut files)?;
    let files = files.into_iter().map(|(location, live)| (location, live.file)).collect();
    let declared_columns = schema.fields.iter().map(|field| field.name.clone()).collect();
    Ok(Some(Listing {
        version,
        ancestor_ids,
        files,
        removed_locations,
        entry_count,
        declared_columns,
        column_names,
    }))
}

struct IcebergTable<'a> {
    reader: &'a LakeReader,
    metadata: &'a TableMetadata,
}

/// The files that changed, and the locations of those that left.
type Changes = (BTreeMap<String, LiveFile>, Vec<String>);

impl IcebergTable<'_> {
    /// A table that is moved keeps its id and those of its snapshots. A store that is restored elsewhere
    /// gives the same locations other paths.
    fn hash_paths(&self, snapshot: Option<&Snapshot>) -> u64 {
        let store = self.reader.store_location.get_canonical_prefix();
        compute_hash(&(store, &self.metadata.location, snapshot.map(|it| &it.manifest_list)))
    }

    fn list_manifests(&self, snapshot: &Snapshot) -> Result<Vec<Manifest>> {
        reject_encryption(snapshot.key_id.as_ref(), &snapshot.manifest_list)?;
        read_manifest_list(self.reader, &snapshot.manifest_list)
    }

    /// Returns `None` if the deletes differ, which can affect a file of any manifest.
    fn list_changes(&self, base: &Snapshot, manifests: &[Manifest]) -> Result<Option<Changes>> {
        let base_manifests = self.list_manifests(base)?;
        let (added_data, added_deletes) = split_manifests(subtract(manifests, &base_manifests));
        let (removed_data, removed_deletes) = split_manifests(subtract(&base_manifests, manifests));
        if !added_deletes.is_empty() || !removed_deletes.is_empty() {
            return Ok(None);
        }
        let files = self.list_data_files(&added_data)?;
        Ok(Some((files, self.list_data_files(&removed_data)?.into_keys().collect())))
    }

    fn list_data_files(&self, manifests: &[&Manifest]) -> Result<BTreeMap<String, LiveFile>> {
        let mut files: BTreeMap<String, LiveFile> = BTreeMap::new();
        self.visit_entries(manifests, |manifest, entry| {
            if entry.format != "parquet" {
                return Err(entry.create_format_error());
            }
            let file = SourceFile {
                size_bytes: entry.size_bytes,
                revision: entry.snapshot_id,
                partition_values: self.list_partition_values(manifest, &entry)?,
                ..SourceFile::default()
            };
            self.reader.keep_memory(file.estimate_size_bytes(&entry.location))?;
            let partition_hash = hash_partition(manifest, &entry);
            // A file that is listed twice has its rows once. Fewer deletes apply to its newer entry.
            let Entry { location, sequence_number, .. } = entry;
            if files.get(&location).is_none_or(|other| other.sequence_number < sequence_number) {
                files.insert(location, LiveFile { file, sequence_number, partition_hash });
            }
            Ok(())
        })?;
        Ok(files)
    }

    fn visit_entries(
        &self,
        manifests: &[&Manifest],
        mut visit: impl FnMut(&Manifest, Entry) -> Result<()>,
    ) -> Result<()> {
        let requests = manifests.iter().map(|it| (it.location.clone(), Some(0..it.size_bytes)));
        for (manifest, content) in manifests.iter().zip(self.reader.read_ahead(requests.collect()))
        {
            manifest.visit_entries(self.reader, &content?, |entry| visit(manifest, entry))?;
        }
        Ok(())
    }

    /// A file that was imported from a Hive table lacks the columns of its identity partitions.
    fn list_partition_values(
        &self,
        manifest: &Manifest,
        entry: &Entry,
    ) -> Result<Vec<(String, PartitionValue)>> {
        let Manifest { location, partition_spec_id, .. } = manifest;
        let fields = self.metadata.partition_fields.get(partition_spec_id).ok_or_else(|| {
            Error::invalid_argument(format!(
                "Iceberg manifest {location:?} has partition_spec_id {partition_spec_id}, which the \
                 metadata lacks"
            ))
        })?;
        let columns = &self.metadata.get_current_schema().columns;
        let values = fields.iter().zip(&entry.partition).filter_map(|(field, value)| {
            let column = columns.find_field(field.get_identity_column_id()?)?;
            let value = convert_partition_value(value, &column.field_type);
            Some((column.name.clone(), value.unwrap_or(PartitionValue::Null)))
        });
        Ok(values.collect())
    }
}

/// The data manifests, and the delete manifests.
fn split_manifests<'a>(
    manifests: impl IntoIterator<Item = &'a Manifest>,
) -> (Vec<&'a Manifest>, Vec<&'a Manifest>) {
    manifests.into_iter().partition(|manifest| !manifest.has_deletes)
}

fn subtract<'a>(left: &'a [Manifest], right: &[Manifest]) -> Vec<&'a Manifest> {
    let right: HashSet<&String> = right.iter().map(|manifest| &manifest.location).collect();
    left.iter().filter(|manifest| !right.contains(&manifest.location)).collect()
}
