//! Reads whole objects against their checksums, and copies them.

use std::sync::Arc;

use bytes::Bytes;
use crc32fast::Hasher;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::envelope::TRAILER_SIZE_BYTES;
use vlake_core::{Error, FileId, Priority, Result};
use vlake_storage::{Upload, split_source_path};

use crate::DataFile;
use crate::gc::reachability::Reachability;
use crate::gc::verify::check_object;
use crate::log::objects::Objects;
use crate::state::ObjectUse;

/// A larger object is read in parts of this size.
const PART_SIZE_BYTES: u64 = 8 << 20;
/// The part that is read, and the parts that its upload holds.
const BUFFERED_PART_COUNT: u64 = 3;
/// Every magic of an envelope starts with this.
const MAGIC_PREFIX: &[u8] = b"VL";

/// Checks the bytes of one object, which it gets in order.
pub trait ContentCheck: Send {
    fn check_part(&mut self, part: &[u8], is_last: bool) -> Result<()>;
}

/// The catalog does not interpret the layout of a data file, which has its checksums.
pub type CreateFileCheck = fn(&DataFile) -> Result<Box<dyn ContentCheck>>;

/// An object that a retained snapshot references.
pub(super) struct RetainedObject {
    pub object: ObjectUse,
    /// `None` unless it is a data file.
    pub file: Option<(FileId, DataFile)>,
    /// `None` unless it is a file index.
    pub indexed_file_id: Option<FileId>,
}

/// Leaves out the files of read-only sources.
pub(super) fn stream_retained_objects(
    reachability: &Reachability,
) -> BoxStream<'_, Result<RetainedObject>> {
    let objects = reachability.list_objects().into_iter();
    let objects = objects.map(|object| Ok(RetainedObject::new(object)));
    let list_objects = |(file_id, file): (FileId, DataFile)| {
        let index = file.index.as_ref().filter(|_| reachability.is_file_index_retained(file_id));
        let index = index.map(|index| RetainedObject {
            indexed_file_id: Some(file_id),
            ..RetainedObject::new(index.into())
        });
        let is_copied =
            reachability.is_file_retained(file_id) && split_source_path(&file.path).is_none();
        let data = RetainedObject::from_file(file_id, file);
        index.into_iter().chain(is_copied.then_some(data)).map(Ok)
    };
    let files = reachability.stream_files(None);
    let files = files.map_ok(move |files| stream::iter(files.into_iter().flat_map(list_objects)));
    stream::iter(objects).chain(files.try_flatten()).boxed()
}

fn start_upload(objects: &Objects, path: &str) -> Upload {
    let buffer_bytes = ((BUFFERED_PART_COUNT - 1) * PART_SIZE_BYTES) as usize;
    Upload::new(&objects.environment, objects.store.clone(), path, buffer_bytes)
}

impl RetainedObject {
    pub fn new(object: ObjectUse) -> Self {
        Self { object, file: None, indexed_file_id: None }
    }

    pub fn from_file(file_id: FileId, file: DataFile) -> Self {
        Self { object: (&file).into(), file: Some((file_id, file)), indexed_file_id: None }
    }

    pub fn get_path(&self) -> &Arc<str> {
        &self.object.path
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let size_bytes = self.object.size_bytes.unwrap_or(PART_SIZE_BYTES);
        size_bytes.min(BUFFERED_PART_COUNT * PART_SIZE_BYTES) as usize
    }

    /// Fails with damage unless the store of `objects` has the object's content. Returns its size.
    pub async fn check(&self, objects: &Objects, create_check: CreateFileCheck) -> Result<u64> {
        self.read(objects, create_check, None).await
    }

    /// Creates or replaces the object in `destination`, unless the one in `source` is damaged.
    pub async fn copy(
        &self,
        source: &Objects,
        destination: &Objects,
        create_check: CreateFileCheck,
    ) -> Result<u64> {
        let mut upload = start_upload(destination, self.get_path());
        let size_bytes = self.read(source, create_check, Some(&mut upload)).await?;
        upload.finish().await.map(|()| size_bytes)
    }

    /// The last checksum of an index object, whose reference has none. It tells the object from an
    /// intact one of the same size.
    pub async fn read_trailer(&self, objects: &Objects) -> Result<Bytes> {
        match (self.object.size_bytes, &self.file) {
            (Some(end), None) => {
                let start = end.saturating_sub(TRAILER_SIZE_BYTES as u64);
                objects.store.get_range(self.get_path(), start..end).await
            }
            _ => Ok(Bytes::new()),
        }
    }

    async fn read(
        &self,
        objects: &Objects,
        create_check: CreateFileCheck,
        mut upload: Option<&mut Upload>,
    ) -> Result<u64> {
        let path = self.get_path();
        check_object(objects, &self.object).await?;
        let mut check = match &self.file {
            Some((_, file)) => create_check(file).map_err(|error| error.with_context(path))?,
            None => Box::new(EnvelopeCheck::default()),
        };
        let mut offset = 0;
        loop {
            let part = match self.object.size_bytes {
                Some(end) => {
                    objects.store.get_range(path, offset..end.min(offset + PART_SIZE_BYTES)).await?
                }
                None => objects.store.get(path).await?,
            };
            offset += part.len() as u64;
            let (is_last, content) =
                (self.object.size_bytes.is_none_or(|it| it == offset), part.clone());
            let check_part = move || check.check_part(&content, is_last).map(|()| check);
            let checked = objects.environment.get_compute().run(Priority::Background, check_part);
            check = checked.await.map_err(|error| error.with_context(path))?;
            if let Some(upload) = &mut upload {
                upload.write(part).await?;
            }
            if is_last {
                return Ok(offset);
            }
        }
    }
}

/// Checks an object that vlake has defined, without knowing its kind: each is a sequence of envelopes.
/// An envelope ends where a magic is followed by the checksum of the bytes since its start.
#[derive(Default)]
struct EnvelopeCheck {
    /// Of the bytes since the end of the last envelope.
    current: Hasher,
    /// Of the bytes since its start, because a payload may begin with an envelope.
    enclosing: Hasher,
    /// The last bytes, in which a trailer may start. They are not hashed yet.
    tail: Vec<u8>,
    hashed_size_bytes: u64,
    /// The end of the last envelope.
    checked_size_bytes: u64,
}

impl EnvelopeCheck {
    fn hash_bytes(&mut self, bytes: &[u8]) {
        self.current.update(bytes);
        self.enclosing.update(bytes);
        self.hashed_size_bytes += bytes.len() as u64;
    }

    /// Returns the bytes at the end that may be the start of a trailer.
    fn scan_bytes<'a>(&mut self, mut bytes: &'a [u8]) -> &'a [u8] {
        let finder = memchr::memmem::Finder::new(MAGIC_PREFIX);
        while let Some(start) = finder.find(bytes)
            && let Some(trailer) = bytes[start..].first_chunk::<TRAILER_SIZE_BYTES>()
        {
            self.hash_bytes(&bytes[..start]);
            let (fields, checksum) = trailer.split_at(TRAILER_SIZE_BYTES - size_of::<u32>());
            let is_sealed = |mut hasher: Hasher| {
                hasher.update(fields);
                hasher.finalize().to_le_bytes() == checksum
            };
            let is_current = is_sealed(self.current.clone());
            let is_end = is_current || is_sealed(self.enclosing.clone());
            let end = start + if is_end { TRAILER_SIZE_BYTES } else { 1 };
            self.hash_bytes(&bytes[start..end]);
            bytes = &bytes[end..];
            if is_end {
                let ended = std::mem::take(&mut self.current);
                if is_current {
                    self.enclosing = ended;
                }
                self.checked_size_bytes = self.hashed_size_bytes;
            }
        }
        let (hashed, tail) = bytes.split_at(bytes.len().saturating_sub(TRAILER_SIZE_BYTES - 1));
        self.hash_bytes(hashed);
        tail
    }
}

impl ContentCheck for EnvelopeCheck {
    fn check_part(&mut self, part: &[u8], is_last: bool) -> Result<()> {
        // Pieces keep the copy small.
        for piece in part.chunks(1 << 16) {
            let bytes = [&self.tail, piece].concat();
            self.tail = self.scan_bytes(&bytes).to_vec();
        }
        let (start, end) =
            (self.checked_size_bytes, self.hashed_size_bytes + self.tail.len() as u64);
        if is_last && (start < end || end == 0) {
            return Err(Error::corrupt(format!(
                "bytes {start}..{end} do not match their checksum"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vlake_core::envelope::Format;

    use super::*;

    const FORMAT: Format = Format { name: "example", magic: *b"VLEX", version: 1 };

    fn check_in_parts(content: &[u8], part_size_bytes: usize) -> Result<()> {
        let mut check = EnvelopeCheck::default();
        content.chunks(part_size_bytes).try_for_each(|part| check.check_part(part, false))?;
        check.check_part(&[], true)
    }

    #[test]
    fn every_bit_flip_in_a_sequence_of_envelopes_is_detected() {
        let nested = FORMAT.seal([&FORMAT.seal(vec![1, 2])[..], &[0; 5]].concat());
        let content =
            [FORMAT.seal(b"VLVL VLEX".to_vec()), nested, FORMAT.seal(Vec::new())].concat();
        for part_size_bytes in [1, 5, 12, content.len()] {
            check_in_parts(&content, part_size_bytes).unwrap();
            for bit in 0..content.len() * 8 {
                let mut damaged = content.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(check_in_parts(&damaged, part_size_bytes).is_err(), "bit {bit}");
            }
        }
        assert!(check_in_parts(&[], 1).is_err());
    }
}
