//! Reads whole objects against their checksums, and copies them.

use bytes::Bytes;
use crc32fast::Hasher;
use vlake_catalog::Table;
use vlake_catalog::copy::{ContentCheck, CreateFileCheck, RetainedObject};
use vlake_core::envelope::{PathTag, TRAILER_SIZE_BYTES};
use vlake_core::{Error, ErrorKind, Priority, Result};
use vlake_storage::{Store, Upload, is_damaged_or_unreadable};

/// A larger object is read in parts of this size.
const PART_SIZE_BYTES: u64 = 8 << 20;
/// The part that is read, and the parts that its upload holds.
const BUFFERED_PART_COUNT: u64 = 3;
/// Every magic of an envelope starts with this.
const MAGIC_PREFIX: &[u8] = b"VL";

pub(crate) fn estimate_memory_bytes(object: &RetainedObject) -> usize {
    let size_bytes = object.get_size_bytes().unwrap_or(PART_SIZE_BYTES);
    size_bytes.min(BUFFERED_PART_COUNT * PART_SIZE_BYTES) as usize
}

/// Fails with damage unless the store of `table` has the object's content. Returns its size.
pub(crate) async fn check_content(
    object: &RetainedObject,
    table: &Table,
    create_check: CreateFileCheck,
) -> Result<u64> {
    read_object(object, table, create_check, None).await
}

/// Creates or replaces the object in `destination`, unless the one in `source` is damaged.
pub(crate) async fn copy_content(
    object: &RetainedObject,
    source: &Table,
    destination: &Table,
    create_check: CreateFileCheck,
) -> Result<u64> {
    let buffer_bytes = ((BUFFERED_PART_COUNT - 1) * PART_SIZE_BYTES) as usize;
    let store = destination.get_store().clone();
    let mut upload =
        Upload::new(destination.get_environment(), store, object.get_path(), buffer_bytes);
    let size_bytes = read_object(object, source, create_check, Some(&mut upload)).await?;
    upload.finish().await.map(|()| size_bytes)
}

/// The last checksum of an index object, whose reference has none. It tells the object from an
/// intact one of the same size.
pub(crate) async fn read_trailer(object: &RetainedObject, table: &Table) -> Result<Bytes> {
    match (object.get_size_bytes(), &object.file) {
        (Some(end), None) => {
            let start = end.saturating_sub(TRAILER_SIZE_BYTES as u64);
            table.get_store().get_range(object.get_path(), start..end).await
        }
        _ => Ok(Bytes::new()),
    }
}

async fn read_object(
    object: &RetainedObject,
    table: &Table,
    create_check: CreateFileCheck,
    mut upload: Option<&mut Upload>,
) -> Result<u64> {
    let path = object.get_path();
    table.check_object(object).await?;
    let mut check = match &object.file {
        Some((_, file)) => create_check(file).map_err(|error| error.with_context(path))?,
        None => Box::new(EnvelopeCheck::default()),
    };
    let mut offset = 0;
    loop {
        let part = match object.get_size_bytes() {
            Some(end) => {
                table.get_store().get_range(path, offset..end.min(offset + PART_SIZE_BYTES)).await?
            }
            None => table.get_store().get(path).await?,
        };
        offset += part.len() as u64;
        let (is_last, content) =
            (object.get_size_bytes().is_none_or(|it| it == offset), part.clone());
        if is_last && object.file.is_none() {
            PathTag::check_read(path, &part)?;
        }
        let check_part = move || check.check_part(&content, is_last).map(|()| check);
        let checked = table.get_environment().get_compute().run(Priority::Background, check_part);
        check = checked.await.map_err(|error| error.with_context(path))?;
        if let Some(upload) = &mut upload {
            upload.write(part).await?;
        }
        if is_last {
            return Ok(offset);
        }
    }
}

/// A read begins with a lookup of metadata, for which MinIO also misses an object that too few of its
/// drives hold. So this fails with `ObjectNotFound` only if `store` does not list the object either.
pub(crate) async fn confirm_miss<Read: Future<Output = Result<u64>>>(
    object: &RetainedObject,
    store: &dyn Store,
    start_read: impl Fn() -> Read,
) -> Result<u64> {
    let is_miss = |error: &Error| error.kind() == ErrorKind::ObjectNotFound;
    match start_read().await {
        Err(error) if is_miss(&error) && store.has_blocking_reads() => {}
        result => return result,
    }
    // Unlike `Store::get`, a range read confirms its miss without rewriting the object.
    store.get_range(object.get_path(), 0..1).await?;
    match start_read().await {
        Err(error) if is_miss(&error) => Err(create_intermittent_miss_error(error)),
        result => result,
    }
}

/// Whether the backup treats the object as lost after `error`. An unreadable data file or index object
/// can stay so, whereas the read of a catalog object repairs it once its drives are online.
pub(crate) fn is_loss(object: &RetainedObject, error: &Error) -> bool {
    let cause = error.get_source::<Error>().unwrap_or(error);
    error.is_damage() || object.get_size_bytes().is_some() && is_damaged_or_unreadable(cause)
}

fn create_intermittent_miss_error(damage: Error) -> Error {
    Error::unavailable("only some reads of the store find an object").with_source(damage)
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
