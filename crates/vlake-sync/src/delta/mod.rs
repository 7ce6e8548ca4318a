//! Lists the files of a Delta table's newest version, with `delta_kernel`.
//!
//! The fingerprint of a version has the size and the modification time of its commit file. While that file
//! is unchanged, the table is the one that was synced and not another at the same location, so the later
//! commits are all that must be read.

mod actions;
mod engine;

use std::collections::BTreeMap;
use std::sync::Arc;

use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine_data::FilteredEngineData;
use delta_kernel::expressions::Scalar;
use delta_kernel::incremental_scan::IncrementalScanStream;
use delta_kernel::scan::StatsOptions;
use delta_kernel::schema::{DataType, SchemaRef};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{KernelResult, Snapshot, SnapshotRef, Version};
use url::Url;
use vlake_catalog::SourceVersion;
use vlake_core::{Error, Result};
use vlake_table::PartitionValue;

use self::actions::{ActionColumns, COMMIT_COLUMNS, SCAN_COLUMNS, extract_actions};
use self::engine::{DeltaEngine, format_directory_url, format_location};
use crate::listing::{Listing, SourceFile, format_fingerprint, split_fingerprint};
use crate::locations::format_directory;
use crate::reader::LakeReader;

/// Returns `None` if `previous` is the newest version of the table at `location`.
pub(crate) fn list_version(
    reader: &LakeReader,
    location: &str,
    previous: Option<&SourceVersion>,
) -> Result<Option<Listing>> {
    let table = DeltaTable::open(reader, location)?;
    let mut base_version = None;
    if let Some(previous) = previous.filter(|previous| previous.location == table.name)
        && let Ok(version) = previous.version.parse::<Version>()
    {
        // In this order, because a cleanup of the log deletes the older commit first.
        let has_next_version = table.describe_commit(version + 1)?.is_some();
        if table.describe_commit(version)?.as_deref() == Some(split_fingerprint(previous).1) {
            if !has_next_version {
                return Ok(None);
            }
            base_version = Some(version);
        }
    }
    // The checkpoint below the base may be gone. Any other failure recurs in the full listing.
    match base_version.and_then(|version| table.open_changes(version).ok()?) {
        Some((snapshot, changes)) => table.list_changes(&snapshot, changes).map(Some),
        None => table.list_all_files().map(Some),
    }
}

struct DeltaTable {
    engine: DeltaEngine,
    /// The table's path, as the status shows it.
    name: String,
    root: Url,
}

impl DeltaTable {
    fn open(reader: &LakeReader, location: &str) -> Result<Self> {
        let name = reader.resolve_path(location)?;
        let root = format_directory_url(&reader.store_location.make_absolute(&name));
        let root = root.map_err(|error| reader.convert_error(&format!("{location:?}"), error))?;
        Ok(Self {
            engine: DeltaEngine { reader: reader.clone(), preloaded_content: None },
            name,
            root,
        })
    }

    fn describe_commit(&self, version: Version) -> Result<Option<String>> {
        let path = format!("{}_delta_log/{version:020}.json", format_directory(&self.name));
        let commit = self.engine.reader.head(&path)?;
        Ok(commit.map(|it| format!("{} {}", it.size_bytes, it.modified_at.as_nanos())))
    }

    fn open_changes(
        &self,
        base_version: Version,
    ) -> delta_kernel::Result<Option<(SnapshotRef, IncrementalScanStream)>> {
        let base =
            Snapshot::builder_for(&self.root).at_version(base_version).build(&self.engine)?;
        let newest = Snapshot::builder_from(base).skip_new_checkpoints().build(&self.engine)?;
        let changes = newest.clone().incremental_scan_builder(base_version).build(&self.engine)?;
        Ok(changes.map(|changes| (newest, changes)))
    }

    fn list_changes(
        &self,
        snapshot: &Snapshot,
        mut changes: IncrementalScanStream,
    ) -> Result<Listing> {
        let batches = changes.by_ref().map(|batch| self.check(batch));
        let listing = self.list_files(snapshot, batches, &COMMIT_COLUMNS)?;
        let removes = self.check(changes.into_summary())?.removes;
        let locations = removes.iter().map(|file| self.locate_file(file.path()));
        Ok(Listing { removed_locations: Some(locations.collect::<Result<_>>()?), ..listing })
    }

    fn list_all_files(&self) -> Result<Listing> {
        let log_directory = format!("{}_delta_log", format_directory(&self.name));
        if self.engine.reader.list_names(&log_directory, "0")?.next().transpose()?.is_none() {
            return Err(Error::invalid_argument(format!(
                "delta {:?} is not a Delta table: it has no file in _delta_log",
                self.name
            )));
        }
        let snapshot = self.check(Snapshot::builder_for(&self.root).build(&self.engine))?;
        let scan = snapshot.clone().scan_builder().with_stats(StatsOptions::none());
        let scan = self.check(scan.without_row_transforms().build())?;
        let batches = self.check(scan.scan_metadata(&self.engine))?;
        let batches = batches.map(|batch| Ok(self.check(batch)?.scan_files));
        self.list_files(&snapshot, batches, &SCAN_COLUMNS)
    }

    fn list_files(
        &self,
        snapshot: &Snapshot,
        batches: impl Iterator<Item = Result<FilteredEngineData>>,
        columns: &'static ActionColumns,
    ) -> Result<Listing> {
        let configuration = snapshot.table_configuration();
        if configuration.column_mapping_mode() != ColumnMappingMode::None {
            return Err(Error::invalid_argument(format!(
                "Delta table {:?} uses column mapping (delta.columnMapping.mode), which vlake does not \
                 support: its files store the columns under other names",
                self.name
            )));
        }
        let (mut files, mut descriptors, schema) = (BTreeMap::new(), Vec::new(), snapshot.schema());
        for batch in batches {
            for action in self.check(extract_actions(&batch?, columns))? {
                let convert_value = |name: &String| {
                    let value = parse_value(&schema, name, action.partition_values.get(name));
                    Ok((name.clone(), self.check(value)?))
                };
                let names = configuration.logical_partition_columns().iter();
                let file = SourceFile {
                    size_bytes: action.size_bytes as u64,
                    partition_values: names.map(convert_value).collect::<Result<_>>()?,
                    ..SourceFile::default()
                };
                let location = self.locate_file(&action.path)?;
                self.engine.reader.keep_memory(file.estimate_size_bytes(&location))?;
                descriptors.extend(action.deletion_vector.map(|it| (location.clone(), it)));
                files.insert(location, file);
            }
        }
        self.read_deletion_vectors(descriptors, &mut files)?;
        let commit = self.describe_commit(snapshot.version())?.unwrap_or_default();
        let version = SourceVersion {
            location: self.name.clone(),
            version: snapshot.version().to_string(),
            fingerprint: format_fingerprint(configuration.metadata().id(), commit),
        };
        Ok(Listing { version, files, removed_locations: None, column_names: None })
    }

    /// One object holds the vectors of many files, and is read once.
    fn read_deletion_vectors(
        &self,
        descriptors: Vec<(String, DeletionVectorDescriptor)>,
        files: &mut BTreeMap<String, SourceFile>,
    ) -> Result<()> {
        let reader = &self.engine.reader;
        // The key of inline vectors is `None`.
        let mut groups: BTreeMap<Option<Url>, Vec<_>> = BTreeMap::new();
        for (location, descriptor) in descriptors {
            let url = self.check(descriptor.absolute_path(&self.root))?;
            groups.entry(url).or_default().push((location, descriptor));
        }
        let requests = groups.keys().flatten().map(|url| (format_location(url), None));
        let mut contents = reader.read_ahead(requests.collect());
        for (url, descriptors) in groups {
            let preloaded_content = url.and_then(|_| contents.next()).transpose()?;
            let storage = Arc::new(DeltaEngine { reader: reader.clone(), preloaded_content });
            for (location, descriptor) in descriptors {
                let positions = self.check(descriptor.read(storage.clone(), &self.root))?;
                reader.keep_memory(2 * positions.serialized_size())?;
                let file = files.get_mut(&location).expect("each descriptor has its file");
                positions.iter().try_for_each(|position| file.delete_position(position))?;
            }
        }
        Ok(())
    }

    fn locate_file(&self, path: &str) -> Result<String> {
        Ok(format_location(&self.check(self.root.join(path))?))
    }

    fn check<T>(&self, result: Result<T, impl std::fmt::Display>) -> Result<T> {
        result.map_err(|error| {
            self.engine.reader.convert_error(&format!("Delta table {:?}", self.name), error)
        })
    }
}

/// The protocol reads an empty string as null, whatever the column's type.
fn parse_value(
    schema: &SchemaRef,
    name: &str,
    text: Option<&String>,
) -> KernelResult<PartitionValue> {
    let data_type = schema.field(name).map(|field| field.data_type());
    let (Some(DataType::Primitive(data_type)), Some(text)) = (data_type, text) else {
        return Ok(PartitionValue::Null);
    };
    Ok(match data_type.parse_scalar(text)? {
        Scalar::Null(_) => PartitionValue::Null,
        Scalar::Boolean(value) => PartitionValue::Bool(value),
        Scalar::Byte(value) => PartitionValue::Int(value.into()),
        Scalar::Short(value) => PartitionValue::Int(value.into()),
        Scalar::Integer(value) => PartitionValue::Int(value.into()),
        Scalar::Long(value) => PartitionValue::Int(value),
        Scalar::Float(value) => PartitionValue::Float(value.into()),
        Scalar::Double(value) => PartitionValue::Float(value),
        Scalar::Date(days) => PartitionValue::Date(days),
        Scalar::Timestamp(micros) => PartitionValue::Timestamp(micros, true),
        Scalar::TimestampNtz(micros) => PartitionValue::Timestamp(micros, false),
        _ => PartitionValue::String(text.clone()),
    })
}
