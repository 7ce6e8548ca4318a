//! The disk cache returns the bytes that were put, or nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::RngExt;
use vlake_core::{Environment, Priority, ReadMode};
use vlake_storage::{CacheKey, DiskCache};

const CAPACITY_BYTES: u64 = 1 << 20;

fn create_key(path: impl ToString) -> CacheKey {
    CacheKey::new(0, &path.to_string(), 0)
}

fn create_value(seed: u64, size_bytes: usize) -> Bytes {
    Environment::for_test(seed).create_rng().random_iter::<u8>().take(size_bytes).collect()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries =
        walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().map(Result::unwrap);
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

#[tokio::test]
async fn any_range_reads_back_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let sizes = [0, 1, 507, 508, 509, 1016, 600_000];
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    for size in sizes {
        assert!(cache.put(&create_key(size), create_value(size as u64, size)).await);
    }
    assert!(DiskCache::open(directory.path(), CAPACITY_BYTES).is_err(), "the directory is locked");
    let used_bytes = cache.get_used_bytes();
    drop(cache);

    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    assert_eq!(cache.get_used_bytes(), used_bytes);
    let mut rng = Environment::for_test(0).create_rng();
    for size in sizes {
        let (key, value) = (create_key(size), create_value(size as u64, size));
        assert_eq!(cache.get(&key).await.unwrap(), value);
        let reader = cache.open_reader(&key, ReadMode::Blocking).unwrap();
        for range_count in (0..200).map(|index| index % 40) {
            let mut bounds: Vec<_> =
                (0..2 * range_count).map(|_| rng.random_range(0..=size)).collect();
            bounds.sort_unstable();
            let ranges: Vec<_> = bounds.chunks(2).map(|pair| pair[0]..pair[1]).collect();
            let mut expected = vec![7];
            ranges.iter().for_each(|range| expected.extend_from_slice(&value[range.clone()]));
            let mut output = vec![7];
            assert!(
                reader.read_ranges(&ranges, ReadMode::NonBlocking, &mut output)
                    || reader.read_ranges(&ranges, ReadMode::Blocking, &mut output)
            );
            assert!(output == expected);
        }
        let mut output = Vec::new();
        assert!(!reader.read_ranges(&[0..size, size..size + 1], ReadMode::Blocking, &mut output));
        assert!(output.is_empty());
    }
}

#[tokio::test]
async fn least_recently_used_values_leave_and_the_size_stays_bounded() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let get_disk_usage = || -> u64 {
        list_files(directory.path()).iter().map(|path| fs::metadata(path).unwrap().len()).sum()
    };
    for index in 0..30 {
        let key = create_key(index);
        let value = create_value(index, 100_000);
        assert_eq!(
            tokio::join!(cache.put(&key, value.clone()), cache.put(&key, value)),
            (true, true)
        );
        assert!(cache.get(&create_key("0")).await.is_some());
        assert!(get_disk_usage() <= CAPACITY_BYTES);
    }
    assert!(!cache.contains(&create_key("1")));
    assert!(!cache.put(&create_key("too large"), create_value(0, CAPACITY_BYTES as usize)).await);
    assert!(cache.contains(&create_key("29")));
    assert_eq!(cache.get_used_bytes(), list_files(directory.path()).len() as u64 * 102_400);

    drop(cache);
    DiskCache::open(directory.path(), CAPACITY_BYTES / 4).unwrap();
    assert!(get_disk_usage() <= CAPACITY_BYTES / 4);
}

#[tokio::test]
async fn reader_keeps_its_value_cached_and_no_evicted_value_stays_open() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    for index in 0..30 {
        assert!(cache.put(&create_key(index), create_value(index, 100_000)).await);
        assert!(cache.open_reader(&create_key(index), ReadMode::Blocking).is_some());
        if index > 12 {
            assert!(cache.open_reader(&create_key(12), ReadMode::Blocking).is_some());
        }
    }
    assert!(cache.open_reader(&create_key(1), ReadMode::NonBlocking).is_none());
}

#[tokio::test]
async fn open_file_is_verified_on_every_read() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let (key, ranges) = (create_key("key"), [10..20, 1500..1600]);
    let read = |mode| {
        cache.open_reader(&key, ReadMode::Blocking).unwrap().read_ranges(
            &ranges,
            mode,
            &mut Vec::new(),
        )
    };
    for damage in [|file: &mut Vec<u8>| file[1550] ^= 1, |file: &mut Vec<u8>| file.truncate(1000)] {
        assert!(cache.put(&key, create_value(0, 2000)).await);
        assert!(read(ReadMode::Blocking));
        let path = list_files(directory.path()).remove(0);
        let mut file = fs::read(&path).unwrap();
        damage(&mut file);
        fs::write(path, file).unwrap();
        assert!(!read(ReadMode::NonBlocking) && !read(ReadMode::Blocking));
        assert!(cache.open_reader(&key, ReadMode::Blocking).is_none());
    }
}

#[tokio::test]
async fn damaged_file_is_a_miss_and_can_be_put_again() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let value = create_value(1, 1100);
    cache.put(&create_key("other key"), create_value(2, 1100)).await;
    let other_file = fs::read(&list_files(directory.path())[0]).unwrap();
    cache.remove(&create_key("other key"));
    cache.put(&create_key("key"), value.clone()).await;
    let path = list_files(directory.path()).remove(0);
    let file = fs::read(&path).unwrap();

    let swapped_blocks = [&file[512..1024], &file[..512], &file[1024..]].concat();
    let mut damaged_files = vec![other_file, swapped_blocks, vec![0; file.len()]];
    for offset in 0..file.len() {
        let mut flipped = file.clone();
        flipped[offset] ^= 1 << (offset % 8);
        damaged_files.extend([flipped, file[..offset].to_vec()]);
    }
    for damaged_file in damaged_files {
        fs::write(&path, damaged_file).unwrap();
        assert_eq!(cache.get(&create_key("key")).await, None);
        assert_eq!(cache.get_used_bytes(), 0);
        assert!(cache.put(&create_key("key"), value.clone()).await);
    }
    assert_eq!(cache.get(&create_key("key")).await, Some(value));
}

#[tokio::test(start_paused = true)]
async fn cache_recovers_from_a_failing_or_wiped_directory() {
    let directory = tempfile::tempdir().unwrap();
    let cache_directory = directory.path().join("cache");
    let cache = DiskCache::open(&cache_directory, CAPACITY_BYTES).unwrap();
    let value = create_value(0, 10);
    assert!(cache.put(&create_key("key"), value.clone()).await);

    fs::remove_dir_all(&cache_directory).unwrap();
    fs::write(&cache_directory, "a file in place of the directory").unwrap();
    assert_eq!(cache.get(&create_key("key")).await, None);
    assert!(!cache.put(&create_key("key"), value.clone()).await);
    assert_eq!(cache.get_used_bytes(), 0);
    for _ in 0..2 {
        assert!(!cache.is_failing());
        assert!(!cache.put(&create_key("key"), value.clone()).await);
    }
    assert!(cache.is_failing());

    fs::remove_file(&cache_directory).unwrap();
    assert!(cache.put(&create_key("key"), value.clone()).await);
    assert!(!cache.is_failing());
    assert_eq!(cache.get(&create_key("key")).await, Some(value));
}

#[tokio::test]
async fn restart_removes_unfinished_files_and_keeps_foreign_ones() {
    let directory = tempfile::tempdir().unwrap();
    DiskCache::open(directory.path(), CAPACITY_BYTES)
        .unwrap()
        .put(&create_key("key"), create_value(0, 10))
        .await;
    let cached_path = list_files(directory.path()).remove(0);
    fs::write(&cached_path, "torn").unwrap();
    fs::write(cached_path.with_file_name(".tmpunfinished"), "").unwrap();
    let foreign_path = directory.path().join("notes.txt");
    fs::write(&foreign_path, "").unwrap();

    assert!(
        !DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap().contains(&create_key("key"))
    );
    assert_eq!(list_files(directory.path()), [foreign_path]);
}

#[tokio::test]
async fn removal_keeps_all_parts_of_the_named_objects_only() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let keys = [(1, "a", 0), (1, "a", 64), (1, "b", 0), (2, "a", 0)]
        .map(|(namespace, path, offset)| CacheKey::new(namespace, path, offset));
    for key in &keys {
        assert!(cache.put(key, create_value(0, 10)).await);
    }
    cache.prepare_removal(&keys[..1])();
    assert_eq!(keys.map(|key| cache.contains(&key)), [true, true, false, false]);
    assert_eq!(list_files(directory.path()).len(), 2);
}

#[tokio::test]
async fn injected_delay_counts_as_slow_read_time_in_the_foreground() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let (key, value, delay) = (create_key(0), create_value(0, 100), Duration::from_millis(5));
    assert!(cache.put(&key, value.clone()).await);
    cache.set_read_delay(delay);
    assert_eq!(cache.read_value_at_priority(&key, Priority::Background).unwrap(), value);
    assert_eq!(cache.get_slow_read_time(), Duration::ZERO);
    let initial_core_wait = read_core_wait_time();
    assert_eq!(cache.read_value(&key).unwrap(), value);
    let expected = delay.saturating_sub(read_core_wait_time() - initial_core_wait);
    let slow_read_time = cache.get_slow_read_time();
    // A read of under 2 ms is not slow.
    assert!(
        slow_read_time >= expected || expected < Duration::from_millis(2),
        "{slow_read_time:?}"
    );
    // This read runs on another thread, whose wait for a core is unknown here.
    assert_eq!(cache.get(&key).await.unwrap(), value);
    assert!(cache.get_slow_read_time() >= slow_read_time + delay / 2);
}

/// The time for which this thread has been runnable without a core.
fn read_core_wait_time() -> Duration {
    let statistics = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(statistics.split(' ').nth(1).map_or(0, |text| text.parse().unwrap()))
}

#[tokio::test]
async fn disk_that_is_slower_than_the_store_is_bypassed() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let (key, value) = (create_key(0), create_value(0, 100));
    assert!(cache.put(&key, value.clone()).await);
    cache.set_read_delay(Duration::from_millis(200));
    for _ in 0..3 {
        assert_eq!(cache.get(&key).await.unwrap(), value);
    }
    assert_eq!(
        (cache.get(&key).await, cache.is_failing(), cache.contains(&key)),
        (None, true, true)
    );
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn non_blocking_read_succeeds_on_tmpfs() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let (key, value, mut output) = (create_key("key"), create_value(0, 2000), Vec::new());
    assert!(cache.put(&key, value.clone()).await);
    let reader = cache.open_reader(&key, ReadMode::Blocking).unwrap();
    assert!(reader.read_ranges(&[0..1000, 1000..2000], ReadMode::NonBlocking, &mut output));
    assert_eq!(output, value);
}

#[tokio::test]
async fn hung_disk_is_failing_and_keeps_no_writer_waiting() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    let (keys, value) = ([0, 1, 2].map(create_key), create_value(0, 100));
    assert!(cache.put(&keys[0], value.clone()).await);
    cache.set_write_hang(true);
    cache.run_unless_hung(async { _ = cache.put(&keys[1], value.clone()).await }).await;
    assert!(cache.is_failing() && !cache.contains(&keys[1]));
    assert!(!cache.put(&keys[2], value.clone()).await);
    assert_eq!(cache.get(&keys[0]).await, Some(value.clone()));

    cache.set_write_hang(false);
    while cache.is_failing() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(cache.put(&keys[2], value).await);
}

/// The blocking threads of a node with the smallest memory limit.
const BLOCKING_THREAD_COUNT: usize = 16;

fn create_small_runtime() -> tokio::runtime::Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().max_blocking_threads(BLOCKING_THREAD_COUNT).build().unwrap()
}

#[test]
fn burst_of_writes_to_a_hung_disk_leaves_threads_for_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap();
    cache.set_write_hang(true);
    let runtime = create_small_runtime();
    let result = runtime.block_on(async {
        let write_value = async |index| {
            cache.run_unless_hung(cache.put(&create_key(index), create_value(0, 100))).await
        };
        join_all((0..4 * BLOCKING_THREAD_COUNT).map(write_value)).await;
        tokio::time::timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await
    });
    cache.set_write_hang(false);
    assert!(result.is_ok(), "the writes hold every blocking thread");
}

#[test]
fn queued_reads_are_misses_once_the_disk_is_stalled() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, key) = (DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap(), create_key(0));
    assert!(cache.write_value(&key, &create_value(0, 100)));
    cache.set_read_delay(Duration::from_millis(100));
    let reads = join_all((0..4 * BLOCKING_THREAD_COUNT).map(|_| cache.get(&key)));
    let read_count = create_small_runtime().block_on(reads).iter().flatten().count();
    assert!((1..BLOCKING_THREAD_COUNT).contains(&read_count), "{read_count} reads used the disk");
}

#[tokio::test]
async fn reads_are_misses_until_a_hung_read_ends() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, key) = (DiskCache::open(directory.path(), CAPACITY_BYTES).unwrap(), create_key(0));
    let value = create_value(0, 100);
    assert!(cache.write_value(&key, &value));
    // A FIFO without a writer blocks the `open` of its reader.
    let path = list_files(directory.path()).remove(0);
    let (hung_key, (sender, receiver)) = (key, std::sync::mpsc::channel());
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let key = create_key(1);
    assert!(cache.write_value(&key, &value));
    cache.set_read_hang_handler(move || sender.send(()).unwrap());

    assert_eq!(cache.get(&hung_key).await, None);
    let observed = (receiver.try_iter().count(), cache.is_failing(), cache.read_value(&key));
    drop(fs::OpenOptions::new().write(true).open(&path).unwrap());
    assert_eq!(observed, (1, true, None));
    while cache.is_failing() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(cache.get(&key).await, Some(value));
}
