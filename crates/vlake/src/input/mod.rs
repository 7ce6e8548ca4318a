//! The files that commands read: rows, query vectors and ids.

mod commit_checks;
mod dataset;
mod file_reader;
mod json_lines;
mod npy;
mod parquet;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::IgnoredAny;
use vlake_api::{IdType, RowFormat, RowId};
use vlake_catalog::Column;
use vlake_table::{
    ConstantColumn, InputRules, ParquetSplitter, RowCounts, convert_rows, validate_rows,
};

pub use self::commit_checks::{AttributeTypes, check_distinct_ids};
pub use self::dataset::{open_dataset, retype_partitions};
use self::file_reader::FileReader;
pub use self::npy::IdSource;

/// The bytes from which the format of a file is told.
const HEAD_SIZE_BYTES: usize = 64;
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Parquet,
    Npy,
    Text,
}

/// A file that can be read more than once.
#[derive(Clone)]
pub struct InputFile {
    pub name: String,
    pub format: FileFormat,
    source: Source,
    /// The Hive partition columns of its path.
    constants: Vec<ConstantColumn>,
}

#[derive(Clone)]
enum Source {
    /// Opened for each read, because a command may have more files than it can keep open.
    Path(PathBuf),
    /// The content of a pipe.
    TemporaryFile(Arc<File>),
}

impl Source {
    /// `-` is standard input.
    fn new(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            return Ok(Self::TemporaryFile(copy_to_temporary_file(io::stdin())?.into()));
        }
        let metadata = path.metadata()?;
        ensure!(!metadata.is_dir(), "it is a directory");
        if metadata.is_file() {
            return Ok(Self::Path(path.to_owned()));
        }
        Ok(Self::TemporaryFile(copy_to_temporary_file(File::open(path)?)?.into()))
    }

    /// Returns a reader at the start of the file. Several may be in use at once.
    fn open_file(&self) -> Result<FileReader> {
        let file = match self {
            Self::Path(path) => File::open(path)?.into(),
            Self::TemporaryFile(file) => file.clone(),
        };
        Ok(FileReader { file, offset: 0 })
    }
}

/// The body of one append.
#[derive(Clone)]
pub struct Batch {
    pub format: RowFormat,
    pub content: Bytes,
    origin: Origin,
}

/// Where a batch's rows are in their file.
#[derive(Clone)]
enum Origin {
    Rows {
        first_row: u64,
    },
    /// The number of each row's line.
    Lines(Vec<u64>),
}

pub type Batches<'a> = Box<dyn Iterator<Item = Result<Batch>> + 'a>;

impl InputFile {
    /// `-` is standard input. A pipe is copied to a temporary file.
    pub fn open(path: &Path) -> Result<Self> {
        let is_stdin = path == Path::new("-");
        let name = if is_stdin { "standard input".to_owned() } else { path.display().to_string() };
        let add_context = || format!("cannot read {name}");
        let source = Source::new(path).with_context(add_context)?;
        let mut head = [0; HEAD_SIZE_BYTES];
        let size_bytes = source.open_file().and_then(|mut file| Ok(file.read(&mut head)?));
        let format = detect_format(&name, &head[..size_bytes.with_context(add_context)?])?;
        Ok(Self { name, format, source, constants: Vec::new() })
    }

    /// `None` for a pipe.
    pub fn find_canonical_path(&self) -> Option<String> {
        let Source::Path(path) = &self.source else { return None };
        Some(path.canonicalize().ok()?.display().to_string())
    }

    /// The file without its partition columns, except one that holds its ids.
    pub fn remove_partitions(mut self, rules: &InputRules) -> Self {
        self.constants.retain(|column| column.get_name() == rules.settings.id_column);
        self
    }

    /// Whether `--first-id` would number the file's rows.
    pub fn lacks_ids(&self, rules: &InputRules) -> Result<bool> {
        if self.format != FileFormat::Parquet {
            return Ok(self.format == FileFormat::Npy);
        }
        let pieces = ParquetSplitter::with_first_id(
            rules,
            self.source.open_file()?,
            &self.constants,
            0,
            Some(0),
        );
        Ok(pieces.with_context(|| self.name.clone())?.count_numbered_rows().is_some())
    }

    /// Splits the file into batches of about `size_bytes`. Only a `.npy` file, and Parquet without the id column, draw on `ids`.
    pub fn read_batches<'a>(
        &self,
        rules: &'a InputRules,
        ids: &'a mut IdSource,
        size_bytes: usize,
    ) -> Result<Batches<'a>> {
        match self.format {
            FileFormat::Parquet => {
                let pieces = ParquetSplitter::with_first_id(
                    rules,
                    self.source.open_file()?,
                    &self.constants,
                    size_bytes,
                    ids.find_requested_id(),
                )?;
                pieces.count_numbered_rows().map(|count| ids.take_range(count)).transpose()?;
                pieces.reject_concatenation()?;
                if rules.rejects_field_ids {
                    pieces.reject_field_ids()?;
                }
                Ok(Box::new(pieces.map(|piece| Ok(Batch::from_piece(0, piece?)))))
            }
            FileFormat::Npy => {
                npy::read_batches(self.source.open_file()?, &rules.settings, ids, size_bytes)
            }
            FileFormat::Text => Ok(json_lines::read_batches(self.decode_text()?, size_bytes)),
        }
    }

    /// Makes the server's checks of a batch of this file. The columns include those of its partitions.
    pub fn validate_batch(
        &self,
        batch: &Batch,
        rules: &InputRules,
    ) -> Result<(RowCounts, Vec<Column>)> {
        let result = batch.validate(rules.clone())?;
        if self.constants.is_empty() || batch.format == RowFormat::Parquet {
            return Ok(result);
        }
        Ok(validate_rows(
            rules,
            RowFormat::Parquet,
            self.add_constants(batch.clone(), rules)?.content,
        )?)
    }

    /// Adds the partition columns to a valid batch of this file. One of Parquet has them already.
    pub fn add_constants(&self, batch: Batch, rules: &InputRules) -> Result<Batch> {
        if self.constants.is_empty() || batch.format == RowFormat::Parquet {
            return Ok(batch);
        }
        let content = convert_rows(rules, batch.format, batch.content)?;
        let piece =
            ParquetSplitter::new(rules, content.clone(), &self.constants, usize::MAX)?.next();
        let content = piece.transpose()?.map_or(content, |(_, content)| content);
        Ok(Batch { format: RowFormat::Parquet, content, origin: batch.origin })
    }

    /// Reads a `.npy` array, JSON Lines of arrays, or `vector_column` of JSON Lines or Parquet.
    pub fn read_vectors(&self, vector_column: &str) -> Result<Vec<Vec<f32>>> {
        let vectors = match self.format {
            FileFormat::Npy => npy::read_vectors(self.source.open_file()?),
            FileFormat::Text => json_lines::read_vectors(self.decode_text()?, vector_column),
            FileFormat::Parquet => parquet::read_vectors(self.source.open_file()?, vector_column),
        };
        let vectors = vectors.with_context(|| self.name.clone())?;
        ensure!(!vectors.is_empty(), "{} holds no vector", self.name);
        Ok(vectors)
    }

    /// Reads one id from each line that is not empty.
    pub fn read_ids(&self, id_type: IdType) -> Result<Vec<RowId>> {
        ensure!(
            self.format == FileFormat::Text,
            "{} is not text with one id on each line",
            self.name
        );
        if self.is_json_document()? {
            bail!("{} is a JSON array or object, and not text with one id on each line", self.name);
        }
        let mut ids = Vec::new();
        for (line_number, line) in (1..).zip(self.decode_text()?.lines()) {
            let get_location = || format!("{}: line {line_number}", self.name);
            let line = line.with_context(get_location)?;
            // A concatenation of files has the byte order mark of each.
            let line = line.trim_start_matches(BYTE_ORDER_MARK);
            if !line.trim().is_empty() {
                ids.push(parse_id_line(line, id_type).with_context(get_location)?);
            }
        }
        Ok(ids)
    }

    /// Whether the text begins with a JSON array or object, on one line or on several.
    fn is_json_document(&self) -> Result<bool> {
        let mut bytes = self.decode_text()?.bytes().map_while(Result::ok);
        if !matches!(bytes.find(|byte| !byte.is_ascii_whitespace()), Some(b'[' | b'{')) {
            return Ok(false);
        }
        // The value must end its line, so that an id such as `[1] title` stays an id.
        let mut text = self.decode_text()?;
        let values = serde_json::Deserializer::from_reader(&mut text);
        let is_value = matches!(values.into_iter::<IgnoredAny>().next(), Some(Ok(_)));
        let mut rest = Vec::new();
        text.read_until(b'\n', &mut rest)?;
        Ok(is_value && rest.trim_ascii().is_empty())
    }

    /// UTF-8, or UTF-16 with a byte order mark.
    fn decode_text(&self) -> Result<impl BufRead + use<>> {
        let mut builder = DecodeReaderBytesBuilder::new();
        let decoder = builder.utf8_passthru(true).strip_bom(true).build(self.source.open_file()?);
        Ok(BufReader::with_capacity(1 << 20, decoder))
    }
}

impl Batch {
    fn encode_arrow(rows: &RecordBatch, first_row: u64) -> Result<Self> {
        let buffer = Vec::with_capacity(rows.get_array_memory_size());
        let mut writer = StreamWriter::try_new(buffer, rows.schema_ref())?;
        writer.write(rows)?;
        let content = writer.into_inner()?.into();
        Ok(Self { format: RowFormat::ArrowStream, content, origin: Origin::Rows { first_row } })
    }

    /// `piece` is from a [`ParquetSplitter`] whose input starts at `first_row`.
    fn from_piece(first_row: u64, (offset, content): (u64, Bytes)) -> Self {
        let origin = Origin::Rows { first_row: first_row + offset };
        Self { format: RowFormat::Parquet, content, origin }
    }

    /// Splits a valid batch into batches of about `size_bytes`.
    fn split(&self, rules: &InputRules, size_bytes: usize) -> Result<Vec<Self>> {
        match &self.origin {
            Origin::Rows { first_row } => {
                let content = convert_rows(rules, self.format, self.content.clone())?;
                let pieces = ParquetSplitter::new(rules, content, &[], size_bytes)?;
                pieces.map(|piece| Ok(Self::from_piece(*first_row, piece?))).collect()
            }
            Origin::Lines(line_numbers) => {
                json_lines::split_batch(&self.content, line_numbers, size_bytes)
            }
        }
    }

    /// The position in its file of the row at `index`.
    fn describe_row(&self, index: usize) -> String {
        match &self.origin {
            Origin::Rows { first_row } => format!("row {}", first_row + index as u64),
            Origin::Lines(line_numbers) => format!("line {}", line_numbers[index]),
        }
    }

    fn validate(&self, mut rules: InputRules) -> Result<(RowCounts, Vec<Column>)> {
        match &self.origin {
            Origin::Rows { first_row } => {
                rules.first_row = *first_row;
                Ok(validate_rows(&rules, self.format, self.content.clone())?)
            }
            Origin::Lines(line_numbers) => {
                json_lines::validate_lines(&self.content, line_numbers, |rows| {
                    validate_rows(&rules, self.format, rows)
                })
            }
        }
    }
}

/// `head` is the start of the file `name`.
fn detect_format(name: &str, head: &[u8]) -> Result<FileFormat> {
    let has_byte_order_mark = matches!(head, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]);
    // An id may start with a magic number. The header that follows a real one has control characters.
    let is_text = head.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
        && !name.to_lowercase().ends_with(".parquet");
    let actual_format = match head {
        [b'P', b'A', b'R', b'1' | b'E', ..] if !is_text => return Ok(FileFormat::Parquet),
        [0x93, b'N', b'U', b'M', ..] => return Ok(FileFormat::Npy),
        // gzip, Zstandard and ZIP, which includes .npz.
        [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] | [b'P', b'K', 3, 4, ..] => {
            bail!("{name} is compressed: extract it, or pipe its content to the file name -")
        }
        [b'A', b'R', b'R', b'O', b'W', b'1', ..] | [0xff, 0xff, 0xff, 0xff, ..] if !is_text => {
            "Arrow IPC"
        }
        [0x89, b'H', b'D', b'F', ..] => "HDF5",
        // A writer that failed leaves such a file. Empty text has no rows.
        [] if [".parquet", ".npy"]
            .iter()
            .any(|extension| name.to_lowercase().ends_with(extension)) =>
        {
            bail!("{name} is empty: it has 0 bytes")
        }
        _ if head.contains(&0) && !has_byte_order_mark => "binary data of an unknown format",
        _ => return Ok(FileFormat::Text),
    };
    bail!("{name} is {actual_format}: save it as Parquet, as .npy, or as text in UTF-8")
}

pub fn parse_id(text: &str, id_type: IdType) -> Result<RowId> {
    Ok(match id_type {
        IdType::String => RowId::String(text.into()),
        IdType::Int64 => RowId::Int64(
            text.trim().parse().with_context(|| format!("id {text:?} is not an int64"))?,
        ),
    })
}

/// An editor or a CSV export may have added quotes or whitespace to a string id. The id would then
/// match no row, and a delete does not report that.
fn parse_id_line(line: &str, id_type: IdType) -> Result<RowId> {
    let is_quoted = line.starts_with('"') && line.ends_with('"');
    let is_ambiguous =
        is_quoted || line != line.trim() || line.contains(['\r', '\t', BYTE_ORDER_MARK]);
    ensure!(
        id_type != IdType::String || !is_ambiguous,
        "id {line:?} is ambiguous: remove its outer quotes or whitespace, tabs, carriage returns and \
         byte order marks"
    );
    parse_id(line, id_type)
}

/// The inverse of [`parse_id`].
pub fn format_id(id: &RowId) -> String {
    match id {
        RowId::Int64(value) => value.to_string(),
        RowId::String(value) => value.to_string(),
    }
}

fn copy_to_temporary_file(mut reader: impl Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(&mut reader, &mut file)?;
    Ok(file)
}

#[test]
fn concurrent_readers_of_a_pipe_return_all_its_rows() {
    // Larger than the buffer of a reader.
    let text: String =
        (0..100_000).map(|id| format!("{{\"id\": {id}, \"vector\": [1]}}\n")).collect();
    let source = Source::TemporaryFile(copy_to_temporary_file(text.as_bytes()).unwrap().into());
    let file =
        InputFile { name: "-".into(), format: FileFormat::Text, source, constants: Vec::new() };
    let rules = InputRules::new(vlake_catalog::TableSettings::new(1));
    let mut ids = [0, 0].map(|next_id| IdSource::Consecutive { next_id, is_requested: false });
    let [first, second] =
        ids.each_mut().map(|ids| file.read_batches(&rules, ids, 1 << 16).unwrap());
    let mut row_count = 0;
    for (first, second) in first.zip(second) {
        let (first, second) = (first.unwrap(), second.unwrap());
        assert!(first.content == second.content, "the batches after row {row_count} differ");
        row_count += file.validate_batch(&first, &rules).unwrap().0.accepted;
    }
    assert_eq!(row_count, 100_000);
}
