//! Blocking reads of a lake table's metadata, through the node's store and within its memory budget.
//! The libraries of the formats run on a blocking thread, and reach no storage but this.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use vlake_catalog::canonicalize_registered_path;
use vlake_core::{Error, ErrorKind, MemoryBudget, Reservation, Resource, Result};
use vlake_storage::{ObjectMetadata, Store};

use crate::StoreLocation;

pub(crate) const CONCURRENT_READ_COUNT: usize = 16;
/// Memory that is kept is reserved in steps of this size.
const RESERVATION_STEP_BYTES: usize = 64 << 10;
const DECOMPRESSION_STEP_BYTES: u64 = 64 << 10;

pub(crate) type PathCheck = Arc<dyn Fn(&str) -> Result<()> + Send + Sync>;

#[derive(Clone)]
pub(crate) struct LakeReader {
    check_path: Option<PathCheck>,
    store: Arc<dyn Store>,
    pub store_location: StoreLocation,
    runtime: Handle,
    budget: MemoryBudget,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    kept_size_bytes: usize,
    reservations: Vec<Reservation>,
    /// The libraries lose the kind of an error, which tells the client whether to retry.
    failure: Option<Error>,
}

impl LakeReader {
    pub fn new(store: Arc<dyn Store>, store_location: StoreLocation, budget: MemoryBudget) -> Self {
        Self {
            store,
            store_location,
            runtime: Handle::current(),
            budget,
            state: Arc::default(),
            check_path: None,
        }
    }

    pub fn with_path_check(self, check_path: Option<PathCheck>) -> Self {
        Self { check_path, ..self }
    }

    /// The path under which a table has the file at `location`.
    pub fn resolve_path(&self, location: &str) -> Result<String> {
        let path = canonicalize_registered_path(&self.store_location.find_path(location)?)?;
        self.check_path.iter().try_for_each(|check_path| check_path(&path))?;
        Ok(path)
    }

    pub fn head(&self, location: &str) -> Result<Option<ObjectMetadata>> {
        self.block_on(self.store.head(&self.resolve_path(location)?))
    }

    /// Lists the objects below `directory` whose names come after `after`, with those names as paths.
    pub fn list_names(
        &self,
        directory: &str,
        after: &str,
    ) -> Result<impl Iterator<Item = Result<ObjectMetadata>> + Send + use<>> {
        let prefix = self.resolve_path(directory)?;
        let objects = self.store.list_after(&prefix, Some(&format!("{prefix}/{after}")));
        Ok(self.iterate(objects).map(move |object| {
            object.map(|it| ObjectMetadata { path: it.path[prefix.len() + 1..].to_owned(), ..it })
        }))
    }

    pub fn read(&self, location: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.block_on(self.fetch(location, range))
    }

    /// As [`Self::read`] for each of `requests`, in their order and several at a time.
    pub fn read_ahead(
        &self,
        requests: Vec<(String, Option<Range<u64>>)>,
    ) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let size_bytes = |range: &Range<u64>| (range.end - range.start) as usize;
        let largest_size_bytes = requests.iter().flat_map(|it| &it.1).map(size_bytes).max();
        let affordable_count =
            self.budget.get_capacity_bytes() / 4 / largest_size_bytes.unwrap_or(0).max(1);
        let reader = self.clone();
        let reads = stream::iter(requests).map(move |(location, range)| {
            let reader = reader.clone();
            async move { reader.fetch(&location, range).await }
        });
        self.iterate(reads.buffered(affordable_count.clamp(1, CONCURRENT_READ_COUNT)))
    }

    /// Never waits, because the caller holds other reservations.
    pub fn reserve_memory(&self, size_bytes: usize) -> Result<Reservation> {
        let needed_bytes = size_bytes.saturating_add(self.state.lock().kept_size_bytes);
        let capacity_bytes = self.budget.get_capacity_bytes();
        if needed_bytes > capacity_bytes / 2 {
            let message = format!(
                "the source's metadata needs over {needed_bytes} bytes of memory, which is more than \
                 half of the node's {capacity_bytes} for writes; use a node with a larger --memory-limit"
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        self.budget.try_reserve(size_bytes).ok_or_else(|| {
            let message = "other writes hold the memory that the source's metadata needs";
            Error::overloaded(Resource::Memory, message)
        })
    }

    /// Reads `decoder` to its end, and reserves `memory_factor` times the output while that grows.
    pub fn inflate(
        &self,
        mut decoder: impl Read,
        memory_factor: usize,
        convert_error: impl Fn(io::Error) -> Error,
    ) -> Result<Bytes> {
        let (mut content, mut reservation) = (Vec::new(), self.reserve_memory(0)?);
        while (decoder.by_ref().take(DECOMPRESSION_STEP_BYTES))
            .read_to_end(&mut content)
            .map_err(&convert_error)?
            > 0
        {
            // One reservation of the whole size tells a file that is too large from a busy node.
            drop(reservation);
            reservation = self.reserve_memory(memory_factor * content.len())?;
        }
        Ok(attach_reservation(content.into(), reservation))
    }

    /// Reserves `size_bytes` until the last clone of this reader is dropped.
    pub fn keep_memory(&self, size_bytes: usize) -> Result<()> {
        let kept_size_bytes = self.state.lock().kept_size_bytes;
        let [old_bytes, new_bytes] = [kept_size_bytes, kept_size_bytes + size_bytes]
            .map(|size_bytes| size_bytes.next_multiple_of(RESERVATION_STEP_BYTES));
        if new_bytes > old_bytes {
            let reservation = self.reserve_memory(new_bytes - old_bytes)?;
            self.state.lock().reservations.push(reservation);
        }
        self.state.lock().kept_size_bytes += size_bytes;
        Ok(())
    }

    /// Returns `None` if `attempt`, which reads files that a sync can do without, has failed because of
    /// those files. The memory that it has kept is then released.
    pub fn try_optional_read<T>(
        &self,
        attempt: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (kept_size_bytes, reservation_count) = {
            let state = self.state.lock();
            (state.kept_size_bytes, state.reservations.len())
        };
        match attempt().map_err(convert_damage) {
            Ok(None) => {}
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::InvalidArgument | ErrorKind::SourceNotFound | ErrorKind::TooLarge
                ) => {}
            result => return result,
        }
        let mut state = self.state.lock();
        (state.kept_size_bytes, state.failure) = (kept_size_bytes, None);
        state.reservations.truncate(reservation_count);
        Ok(None)
    }

    /// The store removes the empty segments of a key, as Hadoop's writers do. Other writers keep them.
    /// Fails if `location` has one, and no object of `size_bytes` has the key without it.
    pub async fn check_key(&self, location: &str, size_bytes: Option<u64>) -> Result<()> {
        let url = self.store_location.make_absolute(location);
        if !url.split_once("://").is_some_and(|(scheme, key)| {
            matches!(scheme, "s3" | "az") && (key.contains("//") || key.contains("/./"))
        }) {
            return Ok(());
        }
        let object = self.store.head(&self.resolve_path(location)?).await?;
        if object.is_some_and(|it| size_bytes.is_none_or(|size_bytes| size_bytes == it.size_bytes))
        {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "the key of {location:?} has an empty segment or \".\", which vlake does not support; \
             rewrite the source's files"
        )))
    }

    /// Remembers an error that is about to be handed to a library.
    pub fn record_failure(&self, error: &Error) {
        self.state.lock().failure = Some(error.clone());
    }

    /// Converts the error of a library that has read `subject`.
    pub fn convert_error(&self, subject: &str, error: impl std::fmt::Display) -> Error {
        let failure = self.state.lock().failure.take();
        failure
            .unwrap_or_else(|| Error::invalid_argument(format!("cannot read {subject}: {error}")))
    }

    /// The content stays reserved for as long as it is held.
    pub async fn fetch(&self, location: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.check_key(location, None).await?;
        let path = self.resolve_path(location)?;
        let range = match range {
            Some(range) => range,
            None => match self.store.head(&path).await? {
                Some(object) => 0..object.size_bytes,
                None => {
                    let message = format!("object {path:?} does not exist");
                    return Err(Error::new(ErrorKind::ObjectNotFound, message));
                }
            },
        };
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let reservation = self.reserve_memory((range.end - range.start) as usize)?;
        let content = self.store.get_range(&path, range).await?;
        Ok(attach_reservation(content, reservation))
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    pub fn iterate<S: Stream + Send + 'static>(
        &self,
        items: S,
    ) -> impl Iterator<Item = S::Item> + Send + use<S> {
        let (runtime, mut items) = (self.runtime.clone(), items.boxed());
        std::iter::from_fn(move || runtime.block_on(items.next()))
    }
}

/// A file that the source lacks is no loss of the table's data.
pub(crate) fn convert_damage(error: Error) -> Error {
    match error.kind() {
        ErrorKind::ObjectNotFound => create_incomplete_source_error(&error),
        ErrorKind::Corrupt => Error::invalid_argument(error.to_string()),
        _ => error,
    }
}

pub(crate) fn create_incomplete_source_error(cause: &Error) -> Error {
    create_absent_source_error(format!("a file is missing: {cause}"))
}

/// A follower waits after this error, because the source's owner may be moving or repairing it.
pub(crate) fn create_absent_source_error(message: String) -> Error {
    Error::new(ErrorKind::SourceNotFound, format!("no source table: {message}"))
}

/// Releases `reservation` when the last reference to `content` is dropped.
pub(crate) fn attach_reservation(content: Bytes, reservation: Reservation) -> Bytes {
    Bytes::from_owner(ReservedBytes { content, _reservation: reservation })
}

struct ReservedBytes {
    content: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}
