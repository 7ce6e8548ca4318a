//! A size-bounded cache of immutable values on a local disk.
//!
//! Each value is one file of checksummed blocks (`file`). No write is synced. Every read verifies its
//! blocks, so a torn, stale or misplaced block is a miss.

mod file;
mod health;
mod read_monitor;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use vlake_core::{Error, Priority, ReadMode, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::file::{Entry, ValueFile};
use self::health::Health;
use self::read_monitor::ReadMonitor;
use crate::run_blocking;

/// The cache removes files only in this subdirectory. A new file layout takes a new name.
const SUBDIRECTORY: &str = "vlake-blocks-v1";
/// Bounds the kernel's memory for open files, which is 1 to 2 KiB for each.
const MAX_OPEN_FILE_COUNT: u64 = 1 << 18;
/// A large value is read in pieces of this size, so that none counts as slow.
const MAX_READ_SIZE_BYTES: usize = 256 << 10;
const HANG_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The blocking threads that the reads may take by default, and so may the writes. A directory store needs the others.
const THREAD_COUNT: usize = 4;
/// A read is a miss if it has waited this long for a thread.
const MAX_READ_QUEUE_TIME: Duration = Duration::from_secs(1);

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
    read_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
}

struct Shared {
    directory: PathBuf,
    /// On tmpfs, which never waits for a disk, and rejects the reads that forbid it.
    is_in_memory: bool,
    index: Mutex<Index>,
    health: Health,
    read_monitor: Arc<ReadMonitor>,
    injected_delay_micros: AtomicU64,
    has_injected_hang: AtomicBool,
    /// The files of recent readers, by the hash of their key: opening one costs several reads.
    /// Changed only under the lock of `index`, so that no evicted file stays open.
    open_files: Cache<u128, Arc<OpenFile>>,
    /// Keeps other processes out, which would break the size bound.
    _lock: File,
}

struct Index {
    /// The size of each value by the hash of its key.
    sizes: LruCache<u128, u64>,
    /// Includes the files that are being written.
    used_bytes: u64,
    capacity_bytes: u64,
    /// The files that are not in `sizes`, and whose removal is running or has failed.
    pending_removals: HashSet<PathBuf>,
}

struct OpenFile {
    file: ValueFile,
    /// Whether a reader has used it since its last promotion in [`Index::sizes`]. Readers set this
    /// in place of a promotion, which would take the lock.
    is_used: AtomicBool,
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
        let [read_permits, write_permits] = [THREAD_COUNT; 2].map(Semaphore::new).map(Arc::new);
        Ok(Self { shared: Arc::new(shared), read_permits, write_permits })
    }

    /// Of the runtime's `thread_count` blocking threads, [`Self::get`] may take a quarter and [`Self::put`] half.
    pub fn with_blocking_thread_count(self, thread_count: usize) -> Self {
        let [read_permits, write_permits] =
            [thread_count / 4, thread_count / 2].map(Semaphore::new).map(Arc::new);
        Self { read_permits, write_permits, ..self }
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.shared.index.lock().capacity_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.shared.index.lock().used_bytes
    }

    /// The total time of all reads that were slower than a healthy disk.
    pub fn get_slow_read_time(&self) -> Duration {
        self.shared.health.get_slow_read_time()
    }

    /// Whether a read is hung, or the latest took longer than reads from the store. A search should then not wait for the disk.
    pub fn is_stalled(&self) -> bool {
        self.shared.read_monitor.is_hung() || self.shared.health.stalled_reads.has_fault()
    }

    /// Whether the disk is stalled or hung, or has rejected the latest writes.
    pub fn is_failing(&self) -> bool {
        let health = &self.shared.health;
        self.is_stalled() || health.is_hung() || health.failed_writes.has_fault()
    }

    /// Waits for `write`, which only fills this cache, and drops it if the disk is hung.
    pub async fn run_unless_hung<T>(&self, write: impl Future<Output = T>) -> Option<T> {
        let mut write = std::pin::pin!(write);
        while !self.shared.health.is_hung() {
            if let Ok(output) = timeout(HANG_POLL_INTERVAL, &mut write).await {
                return Some(output);
            }
        }
        None
    }

    /// Waits for `work`, which may block a thread in reads of this cache, and drops it when a read is found hung.
    /// From then until that read ends, every read is a miss.
    pub async fn run_until_read_hangs<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.shared.read_monitor.run_until_hang(work).await
    }

    /// `handler` runs at the start of each hang of reads, when no further thread can block in one.
    pub fn set_read_hang_handler(&self, handler: impl Fn() + Send + 'static) {
        self.shared.read_monitor.set_hang_handler(Box::new(handler));
    }

    /// The fault hook of tests: no write or removal ends while `is_hung`.
    pub fn set_write_hang(&self, is_hung: bool) {
        self.shared.has_injected_hang.store(is_hung, Ordering::Relaxed);
    }

    /// The fault hook of benchmarks and tests: each read takes `delay` longer.
    pub fn set_read_delay(&self, delay: Duration) {
        self.shared.injected_delay_micros.store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    /// Does no I/O, so a read may still find the value damaged. Counts as a use.
    pub fn contains(&self, key: &CacheKey) -> bool {
        self.shared.find(key).is_some()
    }

    /// Returns whether the value is now cached. It is not if the disk is full, failing or hung.
    pub async fn put(&self, key: &CacheKey, value: Bytes) -> bool {
        if self.contains(key) {
            return true;
        }
        let permit = self.run_unless_hung(self.write_permits.clone().acquire_owned()).await;
        let (cache, key) = (self.clone(), *key);
        permit.is_some() && run_with_permit(permit, move || cache.write_value(&key, &value)).await
    }

    /// As [`Self::put`], but blocks.
    pub fn write_value(&self, key: &CacheKey, value: &[u8]) -> bool {
        let entry = Entry { key_hash: key.0, size_bytes: value.len() as u64 };
        self.contains(key) || self.shared.insert(entry, value)
    }

    /// Every value is a miss while the disk [is stalled](Self::is_stalled).
    pub async fn get(&self, key: &CacheKey) -> Option<Bytes> {
        let (cache, key) = (self.clone(), *key);
        self.shared.find(&key).filter(|_| !self.is_stalled())?;
        let permit = self.read_permits.clone().acquire_owned();
        let permit =
            timeout(MAX_READ_QUEUE_TIME, permit).await.ok().filter(|_| !self.is_stalled())?;
        self.run_until_read_hangs(run_with_permit(permit, move || cache.read_value(&key))).await?
    }

    /// Blocks.
    pub fn read_value(&self, key: &CacheKey) -> Option<Bytes> {
        self.read_value_at_priority(key, Priority::Foreground)
    }

    /// Blocks. `priority` is the calling thread's. A background thread also waits for its core, so its
    /// reads do not count as slow.
    pub fn read_value_at_priority(&self, key: &CacheKey, priority: Priority) -> Option<Bytes> {
        let entry = self.shared.find(key)?;
        let (file, size_bytes) = (self.shared.open_file(entry)?, entry.size_bytes as usize);
        let mut value = Vec::with_capacity(entry.get_disk_usage_bytes() as usize);
        let is_intact = (0..size_bytes).step_by(MAX_READ_SIZE_BYTES).all(|start| {
            let range = start..size_bytes.min(start + MAX_READ_SIZE_BYTES);
            self.shared.read_ranges(&file, &[range], ReadMode::Blocking, priority, &mut value)
        });
        is_intact.then(|| value.into())
    }

    /// With `NonBlocking`, finds only a value that had a reader recently. The reader holds a file
    /// descriptor, so keep it for one batch of reads only.
    pub fn open_reader(&self, key: &CacheKey, mode: ReadMode) -> Option<CacheReader<'_>> {
        let shared = &*self.shared;
        let open_file = match shared.open_files.get(&key.0) {
            None if mode == ReadMode::Blocking => shared.add_open_file(key)?,
            open_file => open_file?,
        };
        // An unconditional store would move the cache line between cores.
        if !open_file.is_used.load(Ordering::Relaxed) {
            open_file.is_used.store(true, Ordering::Relaxed);
        }
        Some(CacheReader { shared, open_file })
    }

    /// Blocks.
    pub fn remove(&self, key: &CacheKey) {
        self.shared.remove(key.0);
    }

    /// Returns a blocking job that removes every value that is not in the same object as one of
    /// `kept_keys`. A value that is put after this call stays, even if the job has not run.
    pub fn prepare_removal(&self, kept_keys: &[CacheKey]) -> impl FnOnce() + use<> {
        let (values, cache) = (self.list_other_values(kept_keys), self.clone());
        move || values.iter().for_each(|(key, _)| cache.remove(key))
    }

    /// Repeats the removals that have not succeeded, and makes all removals durable. After a success, the
    /// disk has no value that was evicted or removed before the call. Blocks.
    pub fn complete_removals(&self) -> io::Result<()> {
        let shared = &*self.shared;
        let paths = shared.index.lock().pending_removals.clone();
        let results = paths.iter().map(|path| shared.remove_file(path));
        results.fold(Ok(()), io::Result::and)?;
        let sync_directory = || File::open(&shared.directory)?.sync_all();
        ignore_absence(sync_directory())
    }

    /// The values that are not in the same object as one of `kept_keys`, with their sizes.
    pub fn list_other_values(&self, kept_keys: &[CacheKey]) -> Vec<(CacheKey, u64)> {
        let kept_objects: HashSet<u64> =
            kept_keys.iter().map(|key| key.get_object_hash()).collect();
        let describe_value = |(hash, size_bytes): (&u128, &u64)| (CacheKey(*hash), *size_bytes);
        let mut values: Vec<_> =
            self.shared.index.lock().sizes.iter().map(describe_value).collect();
        values.retain(|(key, _)| !kept_objects.contains(&key.get_object_hash()));
        values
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
        let (mut entries, mut pending_removals) = (Vec::new(), HashSet::new());
        for file in fs::read_dir(&directory)?.flatten() {
            match (file.file_name().to_str().and_then(Entry::parse_file_name), file.metadata()) {
                (Some(entry), Ok(metadata)) if metadata.len() == entry.get_file_size_bytes() => {
                    entries.push((metadata.modified()?, entry));
                }
                (_, Ok(metadata)) if metadata.is_dir() => {}
                _ => {
                    pending_removals.extend(fs::remove_file(file.path()).err().map(|_| file.path()))
                }
            }
        }
        entries.sort_by_key(|(modified_at, _)| *modified_at);
        let mut index =
            Index { sizes: LruCache::unbounded(), used_bytes: 0, capacity_bytes, pending_removals };
        for (_, entry) in entries {
            index.sizes.put(entry.key_hash, entry.size_bytes);
            index.used_bytes += entry.get_disk_usage_bytes();
        }
        // The other half of the descriptors is for connections and the store.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let open_files = Cache::new((descriptor_limit / 2).min(MAX_OPEN_FILE_COUNT) as usize);
        let (index, (health, injected_delay_micros)) = (index.into(), Default::default());
        let is_in_memory = crate::is_on_tmpfs(&directory)?;
        Ok(Self {
            directory,
            is_in_memory,
            index,
            open_files,
            health,
            read_monitor: ReadMonitor::start()?,
            injected_delay_micros,
            has_injected_hang: AtomicBool::new(false),
            _lock: lock,
        })
    }

    /// Runs one read, after the injected delay.
    fn time_read<T>(&self, priority: Priority, read: impl FnOnce() -> T) -> T {
        let read_after_delay = || {
            let delay_micros = self.injected_delay_micros.load(Ordering::Relaxed);
            if delay_micros > 0 {
                std::thread::sleep(Duration::from_micros(delay_micros));
            }
            read()
        };
        match priority {
            Priority::Foreground => self.health.time_read(read_after_delay),
            Priority::Background => read_after_delay(),
        }
    }

    /// Runs one write or removal, after the injected hang.
    fn time_change<T>(&self, change: impl FnOnce() -> T) -> T {
        self.health.time_change(|| {
            while self.has_injected_hang.load(Ordering::Relaxed) {
                std::thread::sleep(HANG_POLL_INTERVAL);
            }
            change()
        })
    }

    fn get_path(&self, entry: Entry) -> PathBuf {
        self.directory.join(entry.get_file_name())
    }

    fn find(&self, key: &CacheKey) -> Option<Entry> {
        let key_hash = key.0;
        Some(Entry { key_hash, size_bytes: *self.index.lock().sizes.get(&key_hash)? })
    }

    fn open_file(&self, entry: Entry) -> Option<ValueFile> {
        self.read_monitor.run_read(|| {
            let file = ValueFile::open(&self.get_path(entry), entry);
            file.inspect_err(|_| self.remove(entry.key_hash)).ok()
        })?
    }

    fn add_open_file(&self, key: &CacheKey) -> Option<Arc<OpenFile>> {
        let file = self.open_file(self.find(key)?)?;
        file.prepare_small_reads();
        let open_file = Arc::new(OpenFile { file, is_used: AtomicBool::new(false) });
        let index = self.index.lock();
        if index.sizes.contains(&key.0) {
            self.open_files.insert(key.0, open_file.clone());
        }
        Some(open_file)
    }

    /// Evicts the value if a blocking read fails.
    fn read_ranges(
        &self,
        file: &ValueFile,
        ranges: &[Range<usize>],
        mode: ReadMode,
        priority: Priority,
        output: &mut Vec<u8>,
    ) -> bool {
        if mode == ReadMode::NonBlocking {
            let is_slow = self.injected_delay_micros.load(Ordering::Relaxed) > 0;
            let mode = if self.is_in_memory { ReadMode::Blocking } else { mode };
            return !is_slow
                && !self.read_monitor.is_hung()
                && file.read_ranges(ranges, mode, output);
        }
        let read = || {
            let is_read = self.time_read(priority, || file.read_ranges(ranges, mode, output));
            if !is_read {
                metrics::counter!("vlake_disk_cache_errors_total", "kind" => "read").increment(1);
                self.remove(file.entry.key_hash);
            }
            is_read
        };
        self.read_monitor.run_read(read).unwrap_or(false)
    }

    /// The least recently used value. One that a reader has used gets a second chance.
    fn select_victim(&self, index: &mut Index) -> Option<u128> {
        for _ in 0..index.sizes.len() {
            let key_hash = *index.sizes.peek_lru()?.0;
            let open_file = self.open_files.peek(&key_hash);
            if !open_file.is_some_and(|file| file.is_used.swap(false, Ordering::Relaxed)) {
                break;
            }
            index.sizes.promote(&key_hash);
        }
        Some(*index.sizes.peek_lru()?.0)
    }

    fn remove(&self, key_hash: u128) {
        let mut index = self.index.lock();
        // Closed after the lock is released.
        let _open_file = self.open_files.remove(&key_hash);
        let Some(size_bytes) = index.sizes.pop(&key_hash) else { return };
        let entry = Entry { key_hash, size_bytes };
        index.used_bytes -= entry.get_disk_usage_bytes();
        metrics::gauge!("vlake_disk_cache_bytes").set(index.used_bytes as f64);
        let path = self.get_path(entry);
        index.pending_removals.insert(path.clone());
        drop(index);
        self.remove_file(&path).ok();
    }

    /// `path` is one of [`Index::pending_removals`], and stays there after a failure.
    fn remove_file(&self, path: &Path) -> io::Result<()> {
        ignore_absence(self.time_change(|| fs::remove_file(path))).inspect_err(|_| {
            metrics::counter!("vlake_disk_cache_errors_total", "kind" => "remove").increment(1);
        })?;
        self.index.lock().pending_removals.remove(path);
        Ok(())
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
            if size_bytes > index.capacity_bytes {
                return false;
            }
            let Some(key_hash) = self.select_victim(&mut index) else { return false };
            drop(index);
            self.remove(key_hash);
        }
    }

    fn insert(&self, entry: Entry, value: &[u8]) -> bool {
        let usage_bytes = entry.get_disk_usage_bytes();
        if self.health.is_hung() || !self.reserve(usage_bytes) {
            return false;
        }
        let result = self.time_change(|| self.write_file(entry, value));
        self.health.record_write(&result);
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
                && let Some(key_hash) = self.select_victim(&mut index)
            {
                parking_lot::MutexGuard::unlocked(&mut index, || self.remove(key_hash));
            }
        }
        false
    }

    fn write_file(&self, entry: Entry, value: &[u8]) -> io::Result<()> {
        // An operator may wipe the directory of a running node.
        fs::create_dir_all(&self.directory)?;
        let (file, temporary_path) = tempfile::NamedTempFile::new_in(&self.directory)?.keep()?;
        let result = entry
            .write_blocks(value, &file)
            .and_then(|()| fs::rename(&temporary_path, self.get_path(entry)));
        if result.is_err() && ignore_absence(fs::remove_file(&temporary_path)).is_err() {
            self.index.lock().pending_removals.insert(temporary_path);
        }
        result
    }
}

/// Keeps `permit` until `job` has ended, also if this future is dropped.
async fn run_with_permit<T: Send + 'static>(
    permit: impl Send + 'static,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    run_blocking(move || (job(), drop(permit)).0).await
}

/// An operator may wipe the directory of a running node.
fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// One cached value. It stays readable if the value is evicted meanwhile.
pub struct CacheReader<'a> {
    shared: &'a Shared,
    open_file: Arc<OpenFile>,
}

impl CacheReader<'_> {
    /// Appends the bytes of `ranges`, which ascend and do not overlap, to `output`. Ranges that are
    /// near each other take one system call.
    ///
    /// Returns false, with `output` unchanged, if a range is outside the value or damaged. A
    /// blocking read then evicts the value. Also returns false while another read is hung.
    #[must_use]
    pub fn read_ranges(
        &self,
        ranges: &[Range<usize>],
        mode: ReadMode,
        output: &mut Vec<u8>,
    ) -> bool {
        self.shared.read_ranges(&self.open_file.file, ranges, mode, Priority::Foreground, output)
    }
}
