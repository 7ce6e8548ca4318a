//! Checks single objects against their references.

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, ErrorKind, MemoryBudget, Result};
use vlake_storage::is_damaged_or_unreadable;

use crate::log::keys::KeyChunk;
use crate::log::objects::{Objects, REQUEST_CONCURRENCY, StoredObject};
use crate::log::path_table::PathTable;
use crate::log::replay_queue::wait_for_replay_memory;
use crate::state::command::Change;
use crate::state::tombstones::TombstoneBatch;
use crate::state::{ObjectUse, State};
use crate::{DataFile, DeletionVectors};

/// The objects that failed their check.
pub(crate) type Failures = Vec<(ObjectUse, Error)>;

pub(crate) async fn check_objects(objects: &Objects, uses: Vec<ObjectUse>) -> Result<Failures> {
    let budget = &MemoryBudget::new(objects.options.cache_size_bytes);
    let check = move |object: ObjectUse| async move {
        // A side object is as large as its write, and nothing records that size.
        let metadata = match object.path.ends_with(Change::EXTENSION) {
            true => objects.maintenance_store.head(&object.path).await.ok().flatten(),
            false => None,
        };
        let size_bytes = metadata.map(|it| (it.size_bytes * Change::MEMORY_FACTOR) as usize);
        let _reservation = OptionFuture::from(size_bytes.map(|it| budget.reserve(it))).await;
        let check = async {
            wait_for_replay_memory(size_bytes.unwrap_or(0)).await;
            check_object(objects, &object).await
        };
        match objects.replay_limits.run_inspection(check).await {
            Err(error) if is_damaged_or_unreadable(&error) => Ok(vec![(object, error)]),
            result => result.map(|()| Vec::new()),
        }
    };
    stream::iter(uses).map(check).buffered(REQUEST_CONCURRENCY).boxed().try_concat().await
}

pub(crate) async fn check_object(objects: &Objects, object: &ObjectUse) -> Result<()> {
    let path = &*object.path;
    let extension = path.rsplit('.').next().unwrap_or_default();
    let Some(expected) = object.size_bytes else {
        let reference = object.reference.clone();
        return match extension {
            State::EXTENSION => {
                objects.read_for_maintenance::<State>(path, reference).await.map(drop)
            }
            Change::EXTENSION => {
                objects.read_for_maintenance::<Change>(path, reference).await.map(drop)
            }
            KeyChunk::EXTENSION => {
                objects.read_for_maintenance::<KeyChunk>(path, reference).await.map(drop)
            }
            PathTable::EXTENSION => {
                objects.read_for_maintenance::<PathTable>(path, reference).await.map(drop)
            }
            <Vec<DataFile>>::EXTENSION => {
                objects.read_for_maintenance::<Vec<DataFile>>(path, reference).await.map(drop)
            }
            <Vec<TombstoneBatch>>::EXTENSION => {
                objects.read_for_maintenance::<Vec<TombstoneBatch>>(path, reference).await.map(drop)
            }
            _ => objects.read_for_maintenance::<DeletionVectors>(path, reference).await.map(drop),
        };
    };
    match objects.maintenance_store.head(path).await?.map(|metadata| metadata.size_bytes) {
        Some(actual) if actual == expected => Ok(()),
        Some(actual) => Err(Error::corrupt(format!("{path} has {actual} bytes, not {expected}"))),
        None => Err(Error::new(ErrorKind::ObjectNotFound, format!("{path} does not exist"))),
    }
}
