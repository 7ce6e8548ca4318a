//! Lists the files of a Delta table's newest version, with `delta_kernel`.
//!
//! The fingerprint of a version has the table's id, and describes its commit file. While that file is
//! unchanged, the log is the one that was synced and not another at the same location, so the later commits
//! are all that must be read.

mod actions;
mod engine;
mod types;

use std::collections::BTreeMap;
use std::sync::Arc;

use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine_data::FilteredEngineData;
use delta_kernel::expressions::Scalar;
use delta_kernel::scan::StatsOptions;
use delta_kernel::schema::{DataType, SchemaRef};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{DeltaErrorCondition, KernelError, KernelResult, Snapshot, Version};
use url::Url;
use vlake_catalog::{SourceBinding, SourceVersion};
use vlake_core::{Error, ErrorKind, Result};
use vlake_table::PartitionValue;

use self::actions::{ActionColumns, COMMIT_COLUMNS, SCAN_COLUMNS, extract_actions};
use self::engine::{DeltaEngine, format_directory_url, format_location};
use crate::binding::SyncBase;
use crate::listing::{Listing, SourceFile, compute_hash, format_fingerprint, split_fingerprint};
use crate::locations::format_directory;
use crate::reader::{LakeReader, create_absent_source_error, create_incomplete_source_error};

/// A commit's `commitInfo` is at its start or at its end, and a commit can be larger than memory.
const COMMIT_SAMPLE_SIZE_BYTES: u64 = 64 << 10;

/// Returns `None` if `base` has the newest version of the table at `location`.
pub(crate) fn list_version(
    reader: &LakeReader,
    location: &str,
    base: &SyncBase,
) -> Result<Option<Listing>> {
    let table = DeltaTable::open(reader, location, base)?;
    if let Some(previous) = &base.version
        && base.is_incremental
        && previous.location == table.name
        && let Ok(version) = previous.version.parse::<Version>()
    {
        let (table_id, commit) = split_fingerprint(previous);
        let has_synced_commit =
            || Ok::<_, Error>(table.describe_commit(version)?.as_deref() == Some(commit));
        let has_next_version = table.has_later_version(version)?;
        if has_synced_commit()? {
            // The fingerprint of an earlier release lacks the types of the schema.
            if !has_next_version && previous.binding.is_some() {
                return Ok(None);
            }
            // The checkpoint below the base may be gone, and a newer one may save the memory of many commits.
            if let Some(listing) = reader.try_optional_read(|| table.list_changes(version))?
                && split_fingerprint(&listing.version).0 == table_id
                && has_synced_commit()?
            {
                return Ok(Some(listing));
            }
        }
    }
    table.list_all_files().map(Some)
}

/// The log in a directory is linear, so a version number identifies and orders its commits.
pub(crate) fn create_binding(uuid: &str, directory: &str, version: Version) -> SourceBinding {
    SourceBinding {
        uuid: uuid.to_owned(),
        directory: Some(directory.to_owned()),
        commit_id: Some(version),
        sequence_number: Some(version as i64),
        ..SourceBinding::default()
    }
}

struct DeltaTable<'a> {
    base: &'a SyncBase,
    engine: DeltaEngine,
    /// The table's path, as the status shows it.
    name: String,
    root: Url,
}

impl<'a> DeltaTable<'a> {
    fn open(reader: &LakeReader, location: &str, base: &'a SyncBase) -> Result<Self> {
        let name = reader.resolve_path(location)?;
        let root = format_directory_url(&reader.store_location.make_absolute(&name));
        let root = root.map_err(|error| reader.convert_error(&format!("{location:?}"), error))?;
        Ok(Self {
            base,
            engine: DeltaEngine { reader: reader.clone(), preloaded_content: None },
            name,
            root,
        })
    }

    fn get_log_directory(&self) -> String {
        format!("{}_delta_log", format_directory(&self.name))
    }

    /// An interrupted cleanup of the log can have deleted the next commit, and not that of `version`.
    fn has_later_version(&self, version: Version) -> Result<bool> {
        let after = format!("{version:020}~");
        for object in self.engine.reader.list_names(&self.get_log_directory(), &after)? {
            let name = object?.path;
            if !name.starts_with(|first: char| first.is_ascii_digit()) {
                break;
            }
            if name.ends_with(".json") || name.ends_with(".parquet") {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Two commits of one job have the same size, and S3 gives their times in seconds. Their content differs.
    fn describe_commit(&self, version: Version) -> Result<Option<String>> {
        let path = self.format_commit_path(version);
        let Some(object) = self.engine.reader.head(&path)? else { return Ok(None) };
        let (size_bytes, modified_at) = (object.size_bytes, object.modified_at.as_nanos());
        let hash = self.hash_commit(&path, size_bytes)?;
        Ok(hash.map(|hash| format!("{size_bytes} {modified_at} {hash}")))
    }

    fn format_commit_path(&self, version: Version) -> String {
        format!("{}/{version:020}.json", self.get_log_directory())
    }

    /// Of the first `size_bytes` of the commit. `None` if it was deleted or replaced meanwhile.
    fn hash_commit(&self, path: &str, size_bytes: u64) -> Result<Option<String>> {
        let head_end = size_bytes.min(COMMIT_SAMPLE_SIZE_BYTES);
        let tail_start = head_end.max(size_bytes.saturating_sub(COMMIT_SAMPLE_SIZE_BYTES));
        let requests = [0..head_end, tail_start..size_bytes].map(|it| (path.to_owned(), Some(it)));
        match self.engine.reader.read_ahead(requests.into()).collect::<Result<Vec<_>>>() {
            Err(error) if error.is_damage() => Ok(None),
            samples => Ok(Some(format!("{:x}", compute_hash(&samples?.concat())))),
        }
    }

    /// Fails if the log has another commit under the synced version number. A copy of the log changes only
    /// the commit's time, and a commit that was synced while it was being copied has grown since.
    fn reject_other_branch(&self) -> Result<()> {
        let previous = self.base.version.as_ref().filter(|it| it.binding.is_some());
        let Some(previous) = previous.filter(|_| self.base.new_epoch.is_none()) else {
            return Ok(());
        };
        let fields = Vec::from_iter(split_fingerprint(previous).1.split(' '));
        let [size_bytes, _, hash] = fields[..] else { return Ok(()) };
        let (Ok(version), Ok(size_bytes)) = (previous.version.parse(), size_bytes.parse()) else {
            return Ok(());
        };
        let path = self.format_commit_path(version);
        let Some(object) = self.engine.reader.head(&path)? else { return Ok(()) };
        if object.size_bytes < size_bytes
            || self.hash_commit(&path, size_bytes)?.is_some_and(|actual| actual != hash)
        {
            let message = format!("version {version} of the source differs from the synced one");
            return Err(self.base.explain_refusal(&Error::new(ErrorKind::StaleMetadata, message)));
        }
        Ok(())
    }

    fn list_changes(&self, base_version: Version) -> Result<Option<Listing>> {
        let engine = &self.engine;
        let base =
            self.check(Snapshot::builder_for(&self.root).at_version(base_version).build(engine))?;
        let newest =
            self.check(Snapshot::builder_from(base).skip_new_checkpoints().build(engine))?;
        if newest.version() == base_version {
            let listing = self.list_files(&newest, std::iter::empty(), &COMMIT_COLUMNS)?;
            return Ok(Some(Listing { removed_locations: Some(Vec::new()), ..listing }));
        }
        let changes =
            self.check(newest.clone().incremental_scan_builder(base_version).build(engine))?;
        let Some(mut changes) = changes else { return Ok(None) };
        let batches = changes.by_ref().map(|batch| self.check(batch));
        let listing = self.list_files(&newest, batches, &COMMIT_COLUMNS)?;
        let mut locations = Vec::new();
        for file in self.check(changes.into_summary())?.removes {
            let location = self.locate_file(file.path())?;
            engine.reader.keep_memory(SourceFile::default().estimate_size_bytes(&location))?;
            locations.push(location);
        }
        Ok(Some(Listing { removed_locations: Some(locations), ..listing }))
    }

    fn list_all_files(&self) -> Result<Listing> {
        let log_directory = self.get_log_directory();
        if self.engine.reader.list_names(&log_directory, "0")?.next().transpose()?.is_none() {
            return Err(create_absent_source_error(format!(
                "delta {:?} is not a Delta table: it has no file in _delta_log",
                self.name
            )));
        }
        let snapshot = Snapshot::builder_for(&self.root).build(&self.engine);
        let is_incomplete = snapshot.as_ref().is_err_and(is_log_incomplete);
        let snapshot = self.check(snapshot).map_err(|error| match error.kind() {
            ErrorKind::InvalidArgument if is_incomplete => create_incomplete_source_error(&error),
            _ => error,
        })?;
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
        let binding = create_binding(configuration.metadata().id(), &self.name, snapshot.version());
        let binding = Some(self.base.bind_version(binding, &[])?);
        self.reject_other_branch()?;
        if configuration.column_mapping_mode() != ColumnMappingMode::None {
            return Err(Error::invalid_argument(format!(
                "Delta table {:?} uses column mapping (delta.columnMapping.mode), which vlake does not \
                 support: its files store the columns under other names",
                self.name
            )));
        }
        let commit = self.describe_commit(snapshot.version())?;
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
                    revision: action.modification_time,
                    ..SourceFile::default()
                };
                let location = self.locate_file(&action.path)?;
                self.engine.reader.keep_memory(file.estimate_size_bytes(&location))?;
                descriptors.extend(action.deletion_vector.map(|it| (location.clone(), it)));
                files.insert(location, file);
            }
        }
        self.read_deletion_vectors(descriptors, &mut files)?;
        if self.describe_commit(snapshot.version())? != commit {
            return Err(Error::invalid_argument(format!(
                "version {} of Delta table {:?} has changed while it was read",
                snapshot.version(),
                self.name
            )));
        }
        let version = SourceVersion {
            location: self.name.clone(),
            version: snapshot.version().to_string(),
            fingerprint: types::convert_schema(&schema).extend_fingerprint(format_fingerprint(
                configuration.metadata().id(),
                commit.unwrap_or_default(),
            )),
            binding,
        };
        let declared_columns = schema.fields().map(|field| field.name().clone()).collect();
        Ok(Listing {
            version,
            ancestor_ids: Vec::new(),
            files,
            removed_locations: None,
            entry_count: None,
            declared_columns,
            column_names: None,
        })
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

fn is_log_incomplete(error: &delta_kernel::Error) -> bool {
    let error = match error {
        delta_kernel::Error::Delta(error) => {
            return matches!(
                error.condition(),
                DeltaErrorCondition::DeltaLogFileNotFound
                    | DeltaErrorCondition::DeltaPathDoesNotExist
                    | DeltaErrorCondition::DeltaTruncatedTransactionLog
                    | DeltaErrorCondition::DeltaVersionsNotContiguous
            );
        }
        delta_kernel::Error::Kernel(KernelError::Backtraced { source, .. }) => &**source,
        delta_kernel::Error::Kernel(error) => error,
        _ => return false,
    };
    matches!(
        error,
        KernelError::EmptyLog
            | KernelError::FileNotFound(_)
            | KernelError::InvalidCheckpoint(_)
            | KernelError::MissingMetadata
            | KernelError::MissingMetadataAndProtocol
            | KernelError::MissingProtocol
            | KernelError::MissingVersion(_)
    )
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
        Scalar::Byte(value) => PartitionValue::Int8(value),
        Scalar::Short(value) => PartitionValue::Int16(value),
        Scalar::Integer(value) => PartitionValue::Int32(value),
        Scalar::Long(value) => PartitionValue::Int(value),
        Scalar::Decimal(value) => {
            PartitionValue::Decimal(value.bits(), value.precision(), value.scale())
        }
        Scalar::Binary(bytes) => PartitionValue::Binary(decode_escapes(text).unwrap_or(bytes)),
        Scalar::Float(value) => PartitionValue::Float32(value),
        Scalar::Double(value) => PartitionValue::Float(value),
        Scalar::Date(days) => PartitionValue::Date(days),
        Scalar::Timestamp(micros) => PartitionValue::Timestamp(micros, true),
        Scalar::TimestampNtz(micros) => PartitionValue::Timestamp(micros, false),
        _ => PartitionValue::String(text.clone()),
    })
}

/// `deltalake` writes each byte of a binary value as the six characters `\u00XX`, and Spark as it is.
fn decode_escapes(text: &str) -> Option<Vec<u8>> {
    let decode = |escape: &[u8]| {
        let digits = escape.strip_prefix(br"\u00").filter(|digits| digits.len() == 2)?;
        u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    text.as_bytes().chunks(6).map(decode).collect()
}
