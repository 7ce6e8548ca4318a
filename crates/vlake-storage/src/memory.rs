//! A store in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vlake_core::Result;

use crate::store::{create_not_found_error, create_range_error, format_directory, validate_prefix};
use crate::{
    Listing, Multipart, ObjectMetadata, Part, PutOutcome, Store, StoreClass, validate_path,
};

/// The Unix time of a new store's clock.
const INITIAL_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Clones share their objects. Timestamps follow `tokio::time`, so a test can advance them.
#[derive(Clone)]
pub struct MemoryStore {
    objects: Arc<Mutex<BTreeMap<String, Object>>>,
    created_at: Instant,
    put_count: Arc<AtomicU64>,
    skipped_object_duration: Arc<Mutex<Option<Duration>>>,
}

struct Object {
    content: Bytes,
    modified_at: Duration,
    version_tag: u64,
    is_durable: bool,
}

impl Object {
    fn get_metadata(&self, path: &str) -> ObjectMetadata {
        let size_bytes = self.content.len() as u64;
        ObjectMetadata {
            path: path.to_owned(),
            size_bytes,
            modified_at: self.modified_at,
            version_tag: self.version_tag,
        }
    }
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self {
            objects: Arc::default(),
            created_at: Instant::now(),
            put_count: Arc::default(),
            skipped_object_duration: Arc::default(),
        }
    }

    /// The store's clock, since the Unix epoch.
    pub fn get_time(&self) -> Duration {
        INITIAL_TIME + self.created_at.elapsed()
    }

    /// A put-if-absent whose writer died between link and fsync: the object is visible, but
    /// [`Self::lose_unsynced_objects`] removes it unless [`Store::sync`] comes first.
    pub fn put_if_absent_unsynced(&self, path: &str, content: Bytes) -> PutOutcome {
        self.insert_if_absent(path, content, false)
    }

    /// Simulates a server without byte order: a listing takes `duration` for each object before its offset.
    pub fn disable_listing_offsets(&self, duration: Duration) {
        *self.skipped_object_duration.lock() = Some(duration);
    }

    /// Simulates a power failure. Returns the paths of the lost objects.
    pub fn lose_unsynced_objects(&self) -> Vec<String> {
        let mut objects = self.objects.lock();
        objects.extract_if(.., |_, object| !object.is_durable).map(|(path, _)| path).collect()
    }

    /// Simulates damage or its repair: replaces the content, if the object exists, and keeps the
    /// timestamp.
    pub fn replace_content(&self, path: &str, content: Bytes) {
        if let Some(object) = self.objects.lock().get_mut(path) {
            object.content = content;
        }
    }

    fn create_object(&self, content: Bytes, is_durable: bool) -> Object {
        let version_tag = self.put_count.fetch_add(1, Ordering::Relaxed);
        Object { content, modified_at: self.get_time(), version_tag, is_durable }
    }

    fn insert_if_absent(&self, path: &str, content: Bytes, is_durable: bool) -> PutOutcome {
        let mut objects = self.objects.lock();
        if objects.contains_key(path) {
            return PutOutcome::Rejected;
        }
        let object = self.create_object(content, is_durable);
        objects.insert(path.to_owned(), object);
        PutOutcome::Created
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        validate_path(path)?;
        Ok(self.objects.lock().get(path).map(|object| object.content.clone()))
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let content = self.get(path).await?;
        if range.start > range.end || range.end > content.len() as u64 {
            return Err(create_range_error(path, &range));
        }
        Ok(content.slice(range.start as usize..range.end as usize))
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        validate_path(path)?;
        Ok(self.objects.lock().get(path).map(|object| object.get_metadata(path)))
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        validate_path(path)?;
        let object = self.create_object(content, true);
        self.objects.lock().insert(path.to_owned(), object);
        Ok(())
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        validate_path(path)?;
        Ok(self.insert_if_absent(path, content, true))
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        validate_path(path)?;
        let (store, path) = (self.clone(), path.to_owned());
        Ok(Arc::new(MemoryMultipart { store, path, parts: Mutex::default() }))
    }

    async fn sync(&self, path: &str) -> Result<()> {
        validate_path(path)?;
        let mut objects = self.objects.lock();
        objects.get_mut(path).ok_or_else(|| create_not_found_error(path))?.is_durable = true;
        Ok(())
    }

    async fn sync_all(&self) -> Result<()> {
        self.objects.lock().values_mut().for_each(|object| object.is_durable = true);
        Ok(())
    }

    async fn delete(&self, path: &str) -> Result<()> {
        validate_path(path)?;
        self.objects.lock().remove(path);
        Ok(())
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        if let Err(error) = validate_prefix(prefix) {
            return stream::iter([Err(error)]).boxed();
        }
        let (directory, objects) = (format_directory(prefix), self.objects.lock());
        let start = Bound::Excluded(after.unwrap_or_default().max(&directory));
        let list_from = |start| {
            let objects = objects.range::<str, _>((start, Bound::Unbounded));
            objects.take_while(|(path, _)| path.starts_with(&directory))
        };
        let listed: Vec<_> =
            list_from(start).map(|(path, object)| Ok(object.get_metadata(path))).collect();
        let Some(duration) = *self.skipped_object_duration.lock() else {
            return stream::iter(listed).boxed();
        };
        let skipped_count = list_from(Bound::Excluded(&directory)).count() - listed.len();
        sleep(duration * skipped_count as u32)
            .map(|()| stream::iter(listed))
            .flatten_stream()
            .boxed()
    }

    fn has_listing_offsets(&self) -> bool {
        self.skipped_object_duration.lock().is_none()
    }

    fn with_class(self: Arc<Self>, _class: StoreClass) -> Arc<dyn Store> {
        self
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        validate_prefix(prefix)?;
        let parent = format_directory(prefix);
        let (objects, mut names, mut start) = (self.objects.lock(), Vec::new(), parent.clone());
        while let Some((path, _)) = objects.range(start..).next()
            && let Some(relative_path) = path.strip_prefix(&parent)
        {
            start = match relative_path.split_once('/') {
                Some((name, _)) => {
                    names.push(name.to_owned());
                    // `0` follows `/`, so this skips the directory's objects.
                    format!("{parent}{name}0")
                }
                None => format!("{path}\0"),
            };
        }
        Ok(names)
    }
}

struct MemoryMultipart {
    store: MemoryStore,
    path: String,
    parts: Mutex<BTreeMap<usize, Bytes>>,
}

#[async_trait]
impl Multipart for MemoryMultipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        self.parts.lock().insert(part.index, part.content);
        Ok(())
    }

    async fn complete(&self) -> Result<()> {
        let parts: Vec<Bytes> = self.parts.lock().values().cloned().collect();
        self.store.put(&self.path, parts.concat().into()).await
    }
}
