//! The I/O that `delta_kernel` asks of its host, read-only and through a [`LakeReader`].

use std::io::Cursor;
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::arrow::array::{AsArray, RecordBatch};
use delta_kernel::arrow::json::ReaderBuilder;
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use delta_kernel::engine::arrow_expression::ArrowEvaluationHandler;
use delta_kernel::engine::arrow_utils::{
    build_json_reorder_indices, fixup_json_read, fixup_parquet_read, json_arrow_schema,
    parquet_read_plan, parse_json,
};
use delta_kernel::engine_data::FilteredEngineData;
use delta_kernel::schema::{SchemaRef, StructType};
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize,
    FileSlice, JsonHandler, KernelError, KernelResult, KernelResultIterator, ParquetFooter,
    ParquetHandler, PredicateRef, StorageHandler,
};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use url::Url;
use vlake_core::{Error, ErrorKind};
use vlake_storage::ObjectMetadata;

use crate::parquet_file::ParquetFile;
use crate::reader::LakeReader;

/// The kernel would resolve a `file` URL on the local file system, past the node's store.
const DIRECTORY_SCHEME: &str = "directory";

/// The memory of a path that the kernel holds, beside its text: that of a file of the log, or that of a
/// file action, of which its log replay remembers all until it ends.
const PATH_OVERHEAD_BYTES: usize = 160;

/// The URL of the directory at the absolute `location`.
pub(super) fn format_directory_url(location: &str) -> KernelResult<Url> {
    let (root, path) = match vlake_storage::split_bucket_url(location) {
        Some((bucket_url, path)) => (format!("{bucket_url}/"), path),
        None => (format!("{DIRECTORY_SCHEME}:///"), location),
    };
    Ok(append_names(Url::parse(&root)?, path.split('/').filter(|it| !it.is_empty()).chain([""])))
}

/// The absolute location that `url` names.
pub(super) fn format_location(url: &Url) -> String {
    let path = percent_decode_str(url.path()).decode_utf8_lossy();
    match url.scheme() {
        DIRECTORY_SCHEME => path.into_owned(),
        scheme => format!("{scheme}://{}{path}", url.authority()),
    }
}

fn append_names<'a>(mut directory: Url, names: impl Iterator<Item = &'a str>) -> Url {
    directory.path_segments_mut().expect("the URL has a path").pop_if_empty().extend(names);
    directory
}

#[derive(Clone)]
pub(super) struct DeltaEngine {
    pub reader: LakeReader,
    /// The content of the one file that the kernel is about to read, if it was read ahead.
    pub preloaded_content: Option<Bytes>,
}

impl DeltaEngine {
    /// The kernel probes for optional files, so a missing file is not yet a failure.
    fn convert_error(&self, error: Error) -> KernelError {
        if error.kind() == ErrorKind::ObjectNotFound {
            return KernelError::FileNotFound(error.to_string());
        }
        self.reader.record_failure(&error);
        KernelError::generic(error)
    }

    fn keep_path(&self, size_bytes: usize) -> KernelResult<()> {
        let result = self.reader.keep_memory(PATH_OVERHEAD_BYTES + size_bytes);
        result.map_err(|error| self.convert_error(error))
    }

    fn keep_action_paths(&self, batch: &RecordBatch) -> KernelResult<()> {
        let find_paths = |action| {
            let actions = batch.column_by_name(action)?.as_struct_opt()?;
            actions.column_by_name("path")?.as_string_opt::<i32>()
        };
        let mut paths = ["add", "remove"].into_iter().filter_map(find_paths).flatten().flatten();
        paths.try_for_each(|path| self.keep_path(path.len()))
    }

    fn open_parquet(&self, file: &FileMeta) -> ParquetFile {
        ParquetFile::new(&self.reader, &format_location(&file.location), file.size)
    }

    /// The kernel's log replay asks for no row indexes.
    fn read_parquet(
        &self,
        file: FileMeta,
        schema: SchemaRef,
    ) -> KernelResult<impl KernelResultIterator<Box<dyn EngineData>> + use<>> {
        let (metadata, mut builder) = self.reader.block_on(self.open_parquet(&file).open())?;
        let (ordering, mask) = parquet_read_plan(&schema, &metadata)?;
        if let Some(mask) = mask {
            builder = builder.with_projection(mask);
        }
        Ok(self.reader.iterate(builder.build()?).map(move |batch| {
            let location = Some(file.location.as_str());
            Ok(Box::new(fixup_parquet_read(batch?, &ordering, None, location, Some(&schema))?) as _)
        }))
    }
}

fn decode_json(
    engine: DeltaEngine,
    content: Bytes,
    file: FileMeta,
    schema: &SchemaRef,
) -> KernelResult<impl KernelResultIterator<Box<dyn EngineData>> + use<>> {
    let ordering = build_json_reorder_indices(schema)?;
    let builder = ReaderBuilder::new(Arc::new(json_arrow_schema(schema)?));
    let batches = builder.with_coerce_primitive(true).build(Cursor::new(content))?;
    Ok(batches.map(move |batch| {
        let batch = batch?;
        engine.keep_action_paths(&batch)?;
        Ok(Box::new(fixup_json_read(batch, &ordering, file.location.as_str())?) as _)
    }))
}

fn describe_object(location: Url, object: &ObjectMetadata) -> FileMeta {
    let last_modified = object.modified_at.as_millis() as i64;
    FileMeta { location, last_modified, size: object.size_bytes }
}

fn refuse_write<T>() -> KernelResult<T> {
    Err(KernelError::unsupported("vlake never writes to a source"))
}

impl Engine for DeltaEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        Arc::new(ArrowEvaluationHandler)
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for DeltaEngine {
    fn list_from(
        &self,
        start: &Url,
        end: Option<&Url>,
    ) -> KernelResult<Box<dyn KernelResultIterator<FileMeta>>> {
        let (engine, directory_url) = (self.clone(), start.join(".")?);
        let (start, end) = (format_location(start), end.map(format_location));
        let (directory, after) = start.rsplit_once('/').unwrap_or_default();
        let objects = self.reader.list_names(directory, after);
        let files = objects.map_err(|error| self.convert_error(error))?.map(move |object| {
            let object = object.map_err(|error| engine.convert_error(error))?;
            let location = append_names(directory_url.clone(), object.path.split('/'));
            engine.keep_path(size_of::<FileMeta>() + 3 * location.as_str().len())?;
            Ok(describe_object(location, &object))
        });
        Ok(Box::new(files.take_while(move |file| match (file, &end) {
            (Ok(file), Some(end)) => format_location(&file.location) < *end,
            _ => true,
        })))
    }

    fn read_files(
        &self,
        files: Vec<FileSlice>,
    ) -> KernelResult<Box<dyn KernelResultIterator<Bytes>>> {
        if let Some(content) = &self.preloaded_content {
            return Ok(Box::new(std::iter::once(Ok(content.clone()))));
        }
        let requests = files.into_iter().map(|(url, range)| (format_location(&url), range));
        let (engine, contents) = (self.clone(), self.reader.read_ahead(requests.collect()));
        Ok(Box::new(contents.map(move |it| it.map_err(|error| engine.convert_error(error)))))
    }

    fn head(&self, url: &Url) -> KernelResult<FileMeta> {
        let location = format_location(url);
        let object = self.reader.head(&location).map_err(|error| self.convert_error(error))?;
        Ok(describe_object(url.clone(), &object.ok_or(KernelError::FileNotFound(location))?))
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        refuse_write()
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        refuse_write()
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        refuse_write()
    }
}

impl JsonHandler for DeltaEngine {
    fn parse_json(
        &self,
        strings: Box<dyn EngineData>,
        schema: SchemaRef,
    ) -> KernelResult<Box<dyn EngineData>> {
        parse_json(strings, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let slices = files.iter().map(|file| (file.location.clone(), Some(0..file.size))).collect();
        let contents = self.read_files(slices)?.zip(files.to_vec());
        let engine = self.clone();
        let batches = contents
            .map(move |(content, file)| decode_json(engine.clone(), content?, file, &schema));
        Ok(Box::new(batches.flatten_ok().map(Result::flatten)))
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: Box<dyn KernelResultIterator<FilteredEngineData> + '_>,
        _: bool,
    ) -> KernelResult<FileSize> {
        refuse_write()
    }
}

impl ParquetHandler for DeltaEngine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let (engine, files) = (self.clone(), Vec::from(files));
        let batches = files.into_iter().map(move |file| engine.read_parquet(file, schema.clone()));
        Ok(Box::new(batches.flatten_ok().map(Result::flatten)))
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let (metadata, _) = self.reader.block_on(self.open_parquet(file).open())?;
        Ok(ParquetFooter { schema: Arc::new(StructType::try_from_arrow(&**metadata.schema())?) })
    }

    fn write_parquet_file(
        &self,
        _: Url,
        _: Box<dyn KernelResultIterator<Box<dyn EngineData>>>,
    ) -> KernelResult<FileSize> {
        refuse_write()
    }
}
