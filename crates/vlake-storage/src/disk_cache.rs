//! A size-bounded cache of immutable values on a local disk.
//!
//! Each value is one file, named after the hash of its key and its size, that holds blocks:
//!
//! ```text
//! | up to 508 bytes of the value | CRC-32, seeded with the key's hash and the block's index |
//! ```
//!
//! Nothing is synced. Every read verifies its blocks, so a torn, stale or misplaced block is a miss.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_core::{Error, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::run_blocking;

/// The cache removes files only in this subdirectory. A new file layout takes a new name.
const SUBDIRECTORY: &str = "vlake-blocks-v1";
const BLOCK_SIZE_BYTES: usize = 512;
const CHECKSUM_SIZE_BYTES: usize = 4;
const PAYLOAD_SIZE_BYTES: usize = BLOCK_SIZE_BYTES - CHECKSUM_SIZE_BYTES;
/// The allocation unit of common file systems.
const PAGE_SIZE_BYTES: u64 = 4096;
const IO_BUFFER_SIZE_BYTES: usize = 256 << 10;
/// A healthy SSD reads several times as fast.
const MIN_SLOW_READ_TIME: Duration = Duration::from_millis(2);

/// Names the part of an immutable object that starts at an offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheKey(u128);

impl CacheKey {
    /// `namespace` separates objects that have the same path in different stores or tables.
    pub fn new(namespace: u128, path: &str, offset: u64) -> Self {
        let seed = xxh3_64(&namespace.to_le_bytes());
        let hash_path = |seed| u128::from(xxh3_64_with_seed(path.as_bytes(), seed));
        Self(hash_path(seed) << 64 | hash_path(!seed ^ offset))
    }

    fn get_object_hash(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

/// The least recently used values are evicted. Cheap to clone.
#[derive(Clone)]
pub struct DiskCache {
    shared: Arc<Shared>,
}

struct Shared {
    directory: PathBuf,
    index: Mutex<Index>,
    slow_read_micros: AtomicU64,
    injected_delay_micros: AtomicU64,
    /// Keeps other processes out, which would break the size bound.
    _lock: File,
}

struct Index {
    /// The size of each value by the hash of its key.
    sizes: LruCache<u128, u64>,
    /// Includes the files that are being written.
    used_bytes: u64,
    capacity_bytes: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    key_hash: u128,
    size_bytes: u64,
}

impl Entry {
    fn parse_file_name(name: &str) -> Option<Self> {
        let (key_hash, size_bytes) = name.split_once('-')?;
        let key_hash = u128::from_str_radix(key_hash, 16).ok()?;
        Some(Self { key_hash, size_bytes: size_bytes.parse().ok()? })
    }

    fn get_file_name(self) -> String {
        format!("{:032x}-{}", self.key_hash, self.size_bytes)
    }

    fn get_file_size_bytes(self) -> u64 {
        let block_count = self.size_bytes.div_ceil(PAYLOAD_SIZE_BYTES as u64);
        self.size_bytes.saturating_add(block_count * CHECKSUM_SIZE_BYTES as u64)
    }

    fn get_disk_usage_bytes(self) -> u64 {
        self.get_file_size_bytes().max(1).next_multiple_of(PAGE_SIZE_BYTES)
    }

    fn compute_checksum(self, block_index: usize, payload: &[u8]) -> [u8; CHECKSUM_SIZE_BYTES] {
        let seed = (self.key_hash as u32).wrapping_add(block_index as u32);
        let mut hasher = crc32fast::Hasher::new_with_initial(seed);
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }
}

impl DiskCache {
    /// Adopts the values that an earlier process left in `directory`. Blocks.
    pub fn open(directory: &Path, capacity_bytes: u64) -> Result<Self> {
        let shared =
            Shared::open(directory.join(SUBDIRECTORY), capacity_bytes).map_err(|error| {
                Error::invalid_argument(format!("cannot use {directory:?} as a cache directory"))
                    .with_source(error)
            })?;
        shared.reserve(0);
        Ok(Self { shared: Arc::new(shared) })
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.shared.index.lock().capacity_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.shared.index.lock().used_bytes
    }

    /// The total time of all reads that were slower than a healthy disk.
    pub fn get_slow_read_time(&self) -> Duration {
        Duration::from_micros(self.shared.slow_read_micros.load(Ordering::Relaxed))
    }

    /// The fault hook of benchmarks and tests: each read takes `delay` longer.
    pub fn set_read_delay(&self, delay: Duration) {
        self.shared.injected_delay_micros.store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    /// Does no I/O, so a read may still find the value damaged. Counts as a use.
    pub fn contains(&self, key: &CacheKey) -> bool {
        self.shared.find(key).is_some()
    }

    /// Returns whether the value is now cached. It is not if the disk is full or failing.
    pub async fn put(&self, key: &CacheKey, value: Bytes) -> bool {
        if self.contains(key) {
            return true;
        }
        let entry = Entry { key_hash: key.0, size_bytes: value.len() as u64 };
        let shared = self.shared.clone();
        run_blocking(move || shared.insert(entry, &value)).await
    }

    pub async fn get(&self, key: &CacheKey) -> Option<Bytes> {
        let (cache, key) = (self.clone(), *key);
        self.shared.find(&key)?;
        run_blocking(move || cache.read_value(&key)).await
    }

    /// Blocks.
    pub fn read_value(&self, key: &CacheKey) -> Option<Bytes> {
        let reader = self.open_reader(key)?;
        let mut value = vec![0; reader.entry.size_bytes as usize];
        reader.read_at(0, &mut value).then(|| value.into())
    }

    /// Blocks. The reader holds a file descriptor, so keep it for one batch of reads only.
    pub fn open_reader(&self, key: &CacheKey) -> Option<CacheReader> {
        self.open_entry(self.shared.find(key)?)
    }

    /// Blocks.
    pub fn remove(&self, key: &CacheKey) {
        self.shared.remove(key.0);
    }

    /// Removes every value that is not in the same object as one of `kept_keys`. A value that is
    /// put after this call stays, even if the future has not completed.
    pub fn retain_objects(&self, kept_keys: &[CacheKey]) -> impl Future<Output = ()> + use<> {
        let kept_objects: HashSet<u64> =
            kept_keys.iter().map(|key| key.get_object_hash()).collect();
        let mut key_hashes: Vec<u128> =
            self.shared.index.lock().sizes.iter().map(|(key_hash, _)| *key_hash).collect();
        key_hashes
            .retain(|&key_hash| !kept_objects.contains(&CacheKey(key_hash).get_object_hash()));
        let shared = self.shared.clone();
        run_blocking(move || key_hashes.into_iter().for_each(|key_hash| shared.remove(key_hash)))
    }

    fn open_entry(&self, entry: Entry) -> Option<CacheReader> {
        let Ok(file) = File::open(self.shared.get_path(entry)) else {
            self.shared.remove(entry.key_hash);
            return None;
        };
        Some(CacheReader { shared: self.shared.clone(), entry, file })
    }
}

impl Shared {
    fn open(directory: PathBuf, capacity_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        let lock = File::open(&directory)?;
        lock.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other("another process uses it"),
            fs::TryLockError::Error(error) => error,
        })?;
        let mut entries = Vec::new();
        for file in fs::read_dir(&directory)?.flatten() {
            match (file.file_name().to_str().and_then(Entry::parse_file_name), file.metadata()) {
                (Some(entry), Ok(metadata)) if metadata.len() == entry.get_file_size_bytes() => {
                    entries.push((metadata.modified()?, entry));
                }
                _ => drop(fs::remove_file(file.path())),
            }
        }
        entries.sort_by_key(|(modified_at, _)| *modified_at);
        let mut index = Index { sizes: LruCache::unbounded(), used_bytes: 0, capacity_bytes };
        for (_, entry) in entries {
            index.sizes.put(entry.key_hash, entry.size_bytes);
            index.used_bytes += entry.get_disk_usage_bytes();
        }
        let (index, (slow_read_micros, injected_delay_micros)) = (index.into(), Default::default());
        Ok(Self { directory, index, slow_read_micros, injected_delay_micros, _lock: lock })
    }

    /// Runs one read system call, after the injected delay.
    fn time_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let delay_micros = self.injected_delay_micros.load(Ordering::Relaxed);
        if delay_micros > 0 {
            std::thread::sleep(Duration::from_micros(delay_micros));
        }
        let (result, duration) = (read(), started_at.elapsed());
        if duration >= MIN_SLOW_READ_TIME {
            self.slow_read_micros.fetch_add(duration.as_micros() as u64, Ordering::Relaxed);
        }
        result
    }

    fn get_path(&self, entry: Entry) -> PathBuf {
        self.directory.join(entry.get_file_name())
    }

    fn find(&self, key: &CacheKey) -> Option<Entry> {
        let key_hash = key.0;
        Some(Entry { key_hash, size_bytes: *self.index.lock().sizes.get(&key_hash)? })
    }

    fn remove(&self, key_hash: u128) {
        let mut index = self.index.lock();
        let Some(size_bytes) = index.sizes.pop(&key_hash) else { return };
        let entry = Entry { key_hash, size_bytes };
        index.used_bytes -= entry.get_disk_usage_bytes();
        metrics::gauge!("vlake_disk_cache_bytes").set(index.used_bytes as f64);
        drop(index);
        fs::remove_file(self.get_path(entry)).ok();
    }

    /// Evicts values until `size_bytes` more fit, and counts them as used.
    fn reserve(&self, size_bytes: u64) -> bool {
        loop {
            let mut index = self.index.lock();
            if index.used_bytes + size_bytes <= index.capacity_bytes {
                index.used_bytes += size_bytes;
                metrics::gauge!("vlake_disk_cache_bytes").set(index.used_bytes as f64);
                return true;
            }
            let victim = index.sizes.peek_lru().filter(|_| size_bytes <= index.capacity_bytes);
            let Some((&key_hash, _)) = victim else { return false };
            drop(index);
            self.remove(key_hash);
        }
    }

    fn insert(&self, entry: Entry, value: &[u8]) -> bool {
        let usage_bytes = entry.get_disk_usage_bytes();
        if !self.reserve(usage_bytes) {
            return false;
        }
        let result = self.write_file(entry, value);
        let mut index = self.index.lock();
        // A concurrent put of the same key has written the same file.
        if result.is_err() || index.sizes.put(entry.key_hash, entry.size_bytes).is_some() {
            index.used_bytes -= usage_bytes;
        }
        let Err(error) = result else { return true };
        metrics::counter!("vlake_disk_cache_errors_total", "kind" => "write").increment(1);
        tracing::debug!(%error, "disk cache write failed");
        if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            // The disk is smaller than the capacity. Make room for the next value, and for
            // whatever else uses the disk.
            let excess_bytes = (index.used_bytes / 10).max(usage_bytes);
            let target_bytes = index.used_bytes.saturating_sub(excess_bytes);
            while index.used_bytes > target_bytes
                && let Some((&key_hash, _)) = index.sizes.peek_lru()
            {
                parking_lot::MutexGuard::unlocked(&mut index, || self.remove(key_hash));
            }
        }
        false
    }

    fn write_file(&self, entry: Entry, value: &[u8]) -> io::Result<()> {
        // An operator may wipe the directory of a running node.
        fs::create_dir_all(&self.directory)?;
        let file = tempfile::NamedTempFile::new_in(&self.directory)?;
        let mut writer = BufWriter::with_capacity(IO_BUFFER_SIZE_BYTES, file.as_file());
        for (block_index, payload) in value.chunks(PAYLOAD_SIZE_BYTES).enumerate() {
            writer.write_all(payload)?;
            writer.write_all(&entry.compute_checksum(block_index, payload))?;
        }
        writer.into_inner()?;
        file.persist(self.get_path(entry))?;
        Ok(())
    }
}

/// One cached value. It stays readable if the value is evicted meanwhile.
pub struct CacheReader {
    shared: Arc<Shared>,
    entry: Entry,
    file: File,
}

impl CacheReader {
    /// Fills `output` from `offset` in the value, with one system call for a small range. Blocks.
    /// Returns false if the range is outside the value or damaged, and then evicts the value.
    #[must_use]
    pub fn read_at(&self, offset: usize, output: &mut [u8]) -> bool {
        let is_intact = offset.saturating_add(output.len()) as u64 <= self.entry.size_bytes
            && output.chunks_mut(IO_BUFFER_SIZE_BYTES).enumerate().all(|(index, piece)| {
                self.read_piece(offset + index * IO_BUFFER_SIZE_BYTES, piece)
            });
        if !is_intact {
            metrics::counter!("vlake_disk_cache_errors_total", "kind" => "read").increment(1);
            self.shared.remove(self.entry.key_hash);
        }
        is_intact
    }

    fn read_piece(&self, offset: usize, mut output: &mut [u8]) -> bool {
        let first_block = offset / PAYLOAD_SIZE_BYTES;
        let end_block = (offset + output.len()).div_ceil(PAYLOAD_SIZE_BYTES);
        let start = first_block * BLOCK_SIZE_BYTES;
        let end = (end_block * BLOCK_SIZE_BYTES).min(self.entry.get_file_size_bytes() as usize);
        let mut blocks = vec![0; end - start];
        if self.shared.time_read(|| self.file.read_exact_at(&mut blocks, start as u64)).is_err() {
            return false;
        }
        let mut skip_bytes = offset % PAYLOAD_SIZE_BYTES;
        for (block_index, block) in (first_block..).zip(blocks.chunks(BLOCK_SIZE_BYTES)) {
            let (payload, checksum) = block.split_at(block.len() - CHECKSUM_SIZE_BYTES);
            if self.entry.compute_checksum(block_index, payload) != checksum {
                return false;
            }
            let source = &payload[std::mem::take(&mut skip_bytes)..];
            let (target, remainder) = output.split_at_mut(source.len().min(output.len()));
            target.copy_from_slice(&source[..target.len()]);
            output = remainder;
        }
        true
    }
}
