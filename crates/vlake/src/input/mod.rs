//! The files that commands read: rows, query vectors and ids.

mod json_lines;
mod npy;
mod parquet;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;
use vlake_api::{IdType, RowFormat, RowId};
use vlake_catalog::TableSettings;

pub use self::npy::IdSource;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Parquet,
    Npy,
    Text,
}

/// A file that can be read more than once.
pub struct InputFile {
    pub name: String,
    pub format: FileFormat,
    file: File,
}

/// The body of one append.
pub struct Batch {
    pub format: RowFormat,
    pub content: Bytes,
    origin: Origin,
}

/// Where a batch's rows are in their file.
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
        let open_file = || {
            if is_stdin {
                return copy_to_temporary_file(io::stdin());
            }
            let file = File::open(path)?;
            if file.metadata()?.is_file() { Ok(file) } else { copy_to_temporary_file(file) }
        };
        let file = open_file().with_context(|| format!("cannot read {name}"))?;
        let mut magic = [0; 4];
        file.read_at(&mut magic, 0).with_context(|| format!("cannot read {name}"))?;
        let format = match &magic {
            b"PAR1" => FileFormat::Parquet,
            b"\x93NUM" => FileFormat::Npy,
            // gzip, Zstandard and ZIP, which includes .npz.
            [0x1f, 0x8b, ..] | b"\x28\xb5\x2f\xfd" | b"PK\x03\x04" => {
                bail!("{name} is compressed: extract it, or pipe its content to the file name -")
            }
            _ => FileFormat::Text,
        };
        Ok(Self { name, format, file })
    }

    /// Splits the file into batches of about `size_bytes`. Only a `.npy` file draws on `ids`.
    pub fn read_batches<'a>(
        &self,
        settings: &'a TableSettings,
        ids: &'a mut IdSource,
        size_bytes: usize,
    ) -> Result<Batches<'a>> {
        match self.format {
            FileFormat::Parquet => parquet::read_batches(self.rewind()?, settings, size_bytes),
            FileFormat::Npy => npy::read_batches(self.rewind()?, settings, ids, size_bytes),
            FileFormat::Text => Ok(json_lines::read_batches(self.decode_text()?, size_bytes)),
        }
    }

    /// Reads a `.npy` array, or JSON Lines of arrays or of objects with `vector_column`.
    pub fn read_vectors(&self, vector_column: &str) -> Result<Vec<Vec<f32>>> {
        let vectors = match self.format {
            FileFormat::Npy => npy::read_vectors(self.rewind()?),
            FileFormat::Text => json_lines::read_vectors(self.decode_text()?, vector_column),
            FileFormat::Parquet => bail!("{} is Parquet, not .npy or JSON Lines", self.name),
        };
        let vectors = vectors.with_context(|| self.name.clone())?;
        anyhow::ensure!(!vectors.is_empty(), "{} holds no vector", self.name);
        Ok(vectors)
    }

    /// Reads one id from each line that is not empty.
    pub fn read_ids(&self, id_type: IdType) -> Result<Vec<RowId>> {
        let mut ids = Vec::new();
        for (line_number, line) in (1..).zip(self.decode_text()?.lines()) {
            let get_location = || format!("{}: line {line_number}", self.name);
            let line = line.with_context(get_location)?;
            if !line.trim().is_empty() {
                ids.push(parse_id(&line, id_type).with_context(get_location)?);
            }
        }
        Ok(ids)
    }

    fn rewind(&self) -> Result<File> {
        let mut file = self.file.try_clone()?;
        file.rewind()?;
        Ok(file)
    }

    /// UTF-8, or UTF-16 with a byte order mark.
    fn decode_text(&self) -> Result<impl BufRead + use<>> {
        let mut builder = DecodeReaderBytesBuilder::new();
        let decoder = builder.utf8_passthru(true).strip_bom(true).build(self.rewind()?);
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

    /// Makes the server's checks, and returns the row count.
    pub fn validate(&self, settings: &TableSettings) -> Result<u64> {
        let validate_rows = |content: Bytes, first_row| {
            vlake_node::validate_rows(settings, self.format, content, first_row)
        };
        match &self.origin {
            Origin::Rows { first_row } => Ok(validate_rows(self.content.clone(), *first_row)?),
            Origin::Lines(line_numbers) => {
                json_lines::validate_lines(&self.content, line_numbers, |rows| {
                    validate_rows(rows, 0)
                })
            }
        }
    }
}

pub fn parse_id(text: &str, id_type: IdType) -> Result<RowId> {
    Ok(match id_type {
        IdType::String => RowId::String(text.into()),
        IdType::Int64 => {
            RowId::Int64(text.trim().parse().with_context(|| format!("id {text:?} is no int64"))?)
        }
    })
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
