//! A store in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_core::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::store::{create_not_found_error, create_range_error, validate_prefix};
use crate::{ObjectMetadata, PutOutcome, Store, Upload, validate_path};

/// The Unix time of a new store's clock.
const INITIAL_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Clones share their objects. Timestamps follow `tokio::time`, so a test can advance them.
#[derive(Clone)]
pub struct MemoryStore {
    objects: Arc<Mutex<BTreeMap<String, Object>>>,
    created_at: Instant,
}

struct Object {
    content: Bytes,
    modified_at: Duration,
    is_durable: bool,
}

impl Object {
    fn get_metadata(&self, path: &str) -> ObjectMetadata {
        let size_bytes = self.content.len() as u64;
        ObjectMetadata { path: path.to_owned(), size_bytes, modified_at: self.modified_at }
    }
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self { objects: Arc::default(), created_at: Instant::now() }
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

    fn insert_if_absent(&self, path: &str, content: Bytes, is_durable: bool) -> PutOutcome {
        let mut objects = self.objects.lock();
        if objects.contains_key(path) {
            return PutOutcome::Rejected;
        }
        let object = Object { content, modified_at: self.get_time(), is_durable };
        objects.insert(path.to_owned(), object);
        PutOutcome::Created
    }

    fn list_sorted(&self, prefix: &str) -> Result<Vec<ObjectMetadata>> {
        validate_prefix(prefix)?;
        let directory = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        let objects = self.objects.lock();
        Ok(objects
            .range(directory.clone()..)
            .take_while(|(path, _)| path.starts_with(&directory))
            .map(|(path, object)| object.get_metadata(path))
            .collect())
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
        let object = Object { content, modified_at: self.get_time(), is_durable: true };
        self.objects.lock().insert(path.to_owned(), object);
        Ok(())
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        validate_path(path)?;
        Ok(self.insert_if_absent(path, content, true))
    }

    async fn start_upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        validate_path(path)?;
        Ok(Box::new(MemoryUpload { store: self.clone(), path: path.to_owned(), content: vec![] }))
    }

    async fn sync(&self, path: &str) -> Result<()> {
        validate_path(path)?;
        let mut objects = self.objects.lock();
        objects.get_mut(path).ok_or_else(|| create_not_found_error(path))?.is_durable = true;
        Ok(())
    }

    async fn delete(&self, path: &str) -> Result<()> {
        validate_path(path)?;
        self.objects.lock().remove(path);
        Ok(())
    }

    fn list<'a>(&'a self, prefix: &'a str) -> BoxStream<'a, Result<ObjectMetadata>> {
        match self.list_sorted(prefix) {
            Ok(mut objects) => {
                // A repeatable disorder, which exposes callers that assume a sorted listing.
                objects.sort_by_cached_key(|object| xxh3_64(object.path.as_bytes()));
                stream::iter(objects).map(Ok).boxed()
            }
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        validate_prefix(prefix)?;
        let parent = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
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

struct MemoryUpload {
    store: MemoryStore,
    path: String,
    content: Vec<u8>,
}

#[async_trait]
impl Upload for MemoryUpload {
    async fn write(&mut self, content: Bytes) -> Result<()> {
        self.content.extend_from_slice(&content);
        Ok(())
    }

    async fn finish(self: Box<Self>) -> Result<()> {
        self.store.put(&self.path, self.content.into()).await
    }
}
