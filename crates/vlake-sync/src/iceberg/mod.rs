//! Lists the files of an Iceberg table's current snapshot, with the `iceberg` crate's metadata types.
//!
//! Manifests are immutable. If the synced snapshot has not expired, has not moved and has the same delete
//! manifests and the same schema, only the data manifests in which the two snapshots differ are read.

mod columns;
mod deletes;
mod escaped_names;
mod history;
mod manifests;
mod metadata;
mod types;

use std::collections::{BTreeMap, HashSet};

use iceberg::spec::{Snapshot, TableMetadata, Transform};
use serde::{Deserialize, Serialize};
use vlake_api::SyncRequest;
use vlake_catalog::SourceVersion;
use vlake_core::{Error, Result};
use vlake_table::{DeclaredSchema, PartitionValue};

pub(crate) use self::columns::ColumnNames;
use self::deletes::apply_deletes;
use self::history::{History, Observation};
use self::manifests::{
    Entry, Manifest, convert_partition_value, read_manifest_list, reject_encryption,
};
use crate::listing::{
    Base, Listing, ListingOutcome, SourceFile, compute_hash, format_fingerprint, split_fingerprint,
};
use crate::reader::LakeReader;

/// The version of a table that has no snapshot yet.
const NO_SNAPSHOT: &str = "none";
const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";

/// What a fingerprint has beside the table's id.
#[derive(PartialEq, Serialize, Deserialize)]
struct State {
    #[serde(flatten)]
    history: History,
    /// Of the schema and the name mapping.
    schema_hash: u64,
    /// Of what decides the paths under which the table has the snapshot's files.
    paths_hash: u64,
}

/// Returns `None` for a Delta source, and for a fingerprint of format version 2.
fn parse_state(version: &SourceVersion) -> Option<State> {
    let fields: serde_json::Value = serde_json::from_str(split_fingerprint(version).1).ok()?;
    let mut state = State::deserialize(&fields).ok()?;
    if let Some(id) = fields["predecessor_id"].as_str() {
        state.history.add_predecessor(compute_hash(&id));
    }
    Some(state)
}

struct LiveFile {
    file: SourceFile,
    sequence_number: i64,
}

/// Returns `Stale` only with `ignore_older`, if `previous` is a later version of the table at `location`.
pub(crate) fn list_version(
    reader: &LakeReader,
    location: &str,
    previous: Option<&SourceVersion>,
    request: &SyncRequest,
    base: Base,
    observed_at_ms: i64,
) -> Result<ListingOutcome> {
    let synced_snapshot_id = previous.and_then(|it| it.version.parse().ok());
    let (metadata, file_location) = metadata::read_metadata(reader, location, synced_snapshot_id)?;
    let table = IcebergTable { reader, metadata: &metadata };
    let (schema, snapshot) = (metadata.current_schema().as_struct(), metadata.current_snapshot());
    let (log, table_path) = (metadata.metadata_log(), reader.resolve_path(metadata.location())?);
    let observation = Observation {
        table_hash: compute_hash(&metadata.uuid().to_string()),
        file_hash: hash_metadata_file(&file_location, metadata.last_updated_ms()),
        ancestor_hashes: (log.iter())
            .map(|it| hash_metadata_file(&it.metadata_file, it.timestamp_ms))
            .collect(),
        latest_update_ms: (log.iter().map(|it| it.timestamp_ms))
            .fold(metadata.last_updated_ms(), i64::max),
        identifier_hash: request.catalog_identifier.as_ref().map(compute_hash),
        has_synced_location: previous.is_some_and(|it| it.location == table_path),
        observed_at_ms,
    };
    let synced = previous.and_then(parse_state);
    let synced_hash = previous.map(|it| compute_hash(&split_fingerprint(it).0));
    let is_same_source = synced_hash == Some(observation.table_hash);
    let synced_history = synced.as_ref().map(|it| &it.history);
    let state = State {
        history: History::record_sync(synced_history, synced_hash, &observation),
        schema_hash: compute_hash(&(
            serde_json::json!(schema).to_string(),
            metadata.properties().get(NAME_MAPPING_PROPERTY),
        )),
        paths_hash: table.hash_paths(snapshot.map(|snapshot| &**snapshot)),
    };
    let declared_schema = types::convert_schema(schema);
    let version = SourceVersion {
        location: table_path,
        version: metadata.current_snapshot_id().map_or(NO_SNAPSHOT.to_owned(), |id| id.to_string()),
        fingerprint: declared_schema
            .extend_fingerprint(format_fingerprint(metadata.uuid(), serde_json::json!(state))),
    };
    let synced_snapshot = synced_snapshot_id.and_then(|id| metadata.snapshot_by_id(id));
    let (mut base_snapshot, mut has_checked_table_files) = (None, false);
    if let (Some(previous), Some(synced), Some(synced_hash)) = (previous, synced, synced_hash) {
        if is_same_source
            && observation.has_synced_location
            && previous.version == version.version
            && synced == state
            && DeclaredSchema::from_version(previous) == declared_schema
        {
            return Ok(ListingOutcome::Unchanged);
        }
        if request.ignore_older && synced.history.is_stale(synced_hash, &observation) {
            return Ok(ListingOutcome::Stale);
        }
        has_checked_table_files = is_same_source && synced.schema_hash == state.schema_hash;
        base_snapshot = synced_snapshot.filter(|it| {
            has_checked_table_files && table.hash_paths(Some(it)) == synced.paths_hash
        });
    } else if let Some(previous) = previous.filter(|_| request.ignore_older)
        && is_same_source
        // A fingerprint of format version 2 has no timestamp.
        && let Some(synced_number) = find_format_2_field(previous, "last_sequence_number")
        && metadata.last_sequence_number() < synced_number
    {
        return Ok(ListingOutcome::Stale);
    } else if let Some(previous) = previous.filter(|_| base == Base::Format2) {
        has_checked_table_files = previous.location == version.location
            && is_same_source
            && find_format_2_schema_id(previous) == Some(metadata.current_schema_id().into())
            && !columns::has_escaped_names(metadata.current_schema());
        base_snapshot = synced_snapshot.filter(|_| has_checked_table_files);
    }
    let column_names = Some(ColumnNames::new(&metadata, has_checked_table_files)?);

    let manifests = snapshot.map_or(Ok(Vec::new()), |snapshot| table.list_manifests(snapshot))?;
    let (data_manifests, delete_manifests) = split_manifests(&manifests);
    let entry_count: Option<usize> = data_manifests.iter().map(|it| it.live_entry_count).sum();
    let base_snapshot = base_snapshot.filter(|_| base != Base::None && entry_count.is_some());
    // The base's files may have been deleted by now.
    let list_changes =
        || base_snapshot.map_or(Ok(None), |base| table.list_changes(base, &manifests));
    let (mut files, removed_locations) = match reader.try_incremental(list_changes)? {
        Some((files, removed_locations)) => (files, Some(removed_locations)),
        None => (table.list_data_files(&data_manifests)?, None),
    };
    let mut deletes = Vec::new();
    table.visit_entries(&delete_manifests, |_, entry| {
        reader.keep_memory(size_of::<Entry>() + 2 * entry.location.len())?;
        deletes.push(Entry { partition: Vec::new(), ..entry });
        Ok(())
    })?;
    apply_deletes(reader, &deletes, &mut files)?;
    let files = files.into_iter().map(|(location, live)| (location, live.file)).collect();
    let declared_columns = schema.fields().iter().map(|field| field.name.clone()).collect();
    Ok(ListingOutcome::Changed(Box::new(Listing {
        version,
        files,
        removed_locations,
        entry_count,
        declared_columns,
        column_names,
    })))
}

/// Only a fingerprint of format version 2 has it.
pub(crate) fn find_format_2_schema_id(version: &SourceVersion) -> Option<i64> {
    find_format_2_field(version, "schema_id")
}

fn find_format_2_field(version: &SourceVersion, name: &str) -> Option<i64> {
    serde_json::from_str::<serde_json::Value>(split_fingerprint(version).1).ok()?[name].as_i64()
}

/// The directory is left out, because a client and the log may spell it differently.
fn hash_metadata_file(location: &str, updated_at_ms: i64) -> u64 {
    compute_hash(&(location.rsplit('/').next(), updated_at_ms))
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
        compute_hash(&(store, self.metadata.location(), snapshot.map(Snapshot::manifest_list)))
    }

    fn list_manifests(&self, snapshot: &Snapshot) -> Result<Vec<Manifest>> {
        reject_encryption(snapshot.encryption_key_id(), snapshot.manifest_list())?;
        read_manifest_list(self.reader, snapshot.manifest_list())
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
            // A file that is listed twice has its rows once. Fewer deletes apply to its newer entry.
            let Entry { location, sequence_number, .. } = entry;
            if files.get(&location).is_none_or(|other| other.sequence_number < sequence_number) {
                files.insert(location, LiveFile { file, sequence_number });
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
        let column_count = self.metadata.last_column_id() as usize;
        for (manifest, content) in manifests.iter().zip(self.reader.read_ahead(requests.collect()))
        {
            let content = content?;
            let size_bytes = manifest.estimate_block_size_bytes(&content, column_count);
            let _reservation = self.reader.reserve_memory(size_bytes)?;
            manifest.visit_entries(&content, |entry| visit(manifest, entry))?;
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
        let spec = self.metadata.partition_spec_by_id(*partition_spec_id).ok_or_else(|| {
            Error::invalid_argument(format!(
                "Iceberg manifest {location:?} has partition_spec_id {partition_spec_id}, which the \
                 metadata lacks"
            ))
        })?;
        let columns = self.metadata.current_schema().as_struct();
        let fields = spec.fields().iter().zip(&entry.partition);
        let identity_fields = fields.filter(|(field, _)| field.transform == Transform::Identity);
        let values = identity_fields.filter_map(|(field, value)| {
            let column = columns.field_by_id(field.source_id)?;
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
