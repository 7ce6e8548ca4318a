//! Lets concurrent readers of the same files share one copy of their stored deletion vectors.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::sync::OnceCell;
use vlake_core::{FileId, Result};
use xxhash_rust::xxh3::Xxh3;

use crate::DeletionVectors;

/// The hash of the paths of the source objects, which are immutable, and the bounds of the file ids.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UnionKey(u128, FileId, FileId);

impl UnionKey {
    pub fn new<'a>(paths: impl Iterator<Item = &'a str>, file_ids: &Range<FileId>) -> Self {
        let mut hasher = Xxh3::new();
        paths.flat_map(|path| [path, "\0"]).for_each(|text| hasher.update(text.as_bytes()));
        Self(hasher.digest128(), file_ids.start, file_ids.end)
    }
}

type UnionCell = OnceCell<DeletionVectors>;

/// The stored deletion vectors of a range of files. Cheap to clone.
#[derive(Clone, Default)]
pub struct SharedDeletionVectors(Arc<UnionCell>);

impl SharedDeletionVectors {
    pub fn get_rows(&self, file_id: FileId) -> Option<&RoaringBitmap> {
        self.0.get()?.get(&file_id)
    }

    pub fn contains(&self, file_id: FileId, row: u32) -> bool {
        self.get_rows(file_id).is_some_and(|rows| rows.contains(row))
    }
}

/// The unions that a reader still holds.
#[derive(Default)]
pub(crate) struct DeletionUnions(Mutex<BTreeMap<UnionKey, Weak<UnionCell>>>);

impl DeletionUnions {
    /// Awaits `load`, unless another reader holds its result.
    pub async fn get_or_load(
        &self,
        key: UnionKey,
        load: impl Future<Output = Result<DeletionVectors>>,
    ) -> Result<SharedDeletionVectors> {
        let cell = self.get_or_insert(key);
        cell.get_or_try_init(|| load).await?;
        Ok(SharedDeletionVectors(cell))
    }

    fn get_or_insert(&self, key: UnionKey) -> Arc<UnionCell> {
        let mut cells = self.0.lock();
        cells.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let cell = Arc::default();
            cells.retain(|_, cell| cell.strong_count() > 0);
            cells.insert(key, Arc::downgrade(&cell));
            cell
        })
    }
}
