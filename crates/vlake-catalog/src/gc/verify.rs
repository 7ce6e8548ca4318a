//! Checks that the store holds what the retained snapshots need.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, ErrorKind, MemoryBudget, Result, SnapshotId};

use crate::gc::reachability::{Extent, Reachability};
use crate::gc::restore::restore_file_list;
use crate::log::keys::KeyChunk;
use crate::log::objects::{Objects, REQUEST_CONCURRENCY, StoredObject};
use crate::log::path_table::PathTable;
use crate::log::replay_queue::wait_for_replay_memory;
use crate::state::command::Change;
use crate::state::paths::find_file_object_kind;
use crate::state::references::Reference;
use crate::state::tombstones::TombstoneBatch;
use crate::state::{ObjectUse, State};
use crate::{DataFile, DeletionVectors, ObjectKind, Snapshot, Table};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyReport {
    pub snapshot: SnapshotId,
    pub object_count: u64,
    /// One message for each missing or damaged object.
    pub problems: Vec<String>,
    /// The objects of `problems` that are still missing or damaged, as far as they are known.
    pub damaged_paths: BTreeSet<Arc<str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerifyScope {
    All,
    /// For a caller that checks the data files in ranges, with [`Table::check_object_size`].
    WithoutDataFiles,
}

/// The objects that failed their check.
type Failures = Vec<(ObjectUse, Error)>;

impl Table {
    /// Checks that every object of every retained snapshot exists with its recorded size, and that
    /// the catalog's own objects decode and the log has no gap. Restores damaged chunks of the file
    /// list from the log.
    pub async fn verify(&self) -> Result<VerifyReport> {
        self.verify_objects(VerifyScope::All).await
    }

    pub async fn check_object_size(&self, path: &Arc<str>, size_bytes: u64) -> Result<()> {
        let object = ObjectUse {
            path: path.clone(),
            size_bytes: Some(size_bytes),
            reference: Reference::Path,
        };
        check_object(&self.inner.log.objects, &object).await
    }

    /// As [`Self::verify`], for the objects of `scope`.
    pub async fn verify_objects(&self, scope: VerifyScope) -> Result<VerifyReport> {
        let _guard = self.inner.verify_lock.lock().await;
        // Unlike a probe, a search for the head reads where a backup ends.
        let read_head = async {
            let head = self.get_fresh_head().await?;
            self.inner.log.find_head(head.get_id()).await.map(|_| head)
        };
        let head = read_head.await;
        let mut problems = self.inner.log.describe_gaps(self.inner.head.get_id()).await?;
        let mut head = match head {
            Err(error) if error.is_damage() => {
                problems.push(error.to_string());
                let (snapshot, damaged_paths) = (self.inner.head.get_id(), BTreeSet::new());
                return Ok(VerifyReport { snapshot, object_count: 0, problems, damaged_paths });
            }
            head => head?,
        };
        problems.extend(self.inner.log.describe_backup_record_damage().await?);
        // A drop reads this entry, however long ago it has expired.
        match self.read_lifecycle_entry(head.get_created_snapshot()).await {
            Err(error) if error.is_damage() => problems.push(error.to_string()),
            result => drop(result?),
        }
        match self.is_writable().await {
            Ok(true) => {
                problems.extend(restore_file_list(&self.inner.log, head.get_state()).await?)
            }
            Err(error) if error.kind() == ErrorKind::Corrupt => problems.push(error.to_string()),
            result => drop(result?),
        }
        let (snapshot, damaged_paths) = (head.get_id(), BTreeSet::new());
        let mut report = VerifyReport { snapshot, object_count: 0, problems, damaged_paths };
        self.check_tombstone_chunks(&head, &mut report).await?;
        let mut suspects: Option<Failures> = None;
        loop {
            let checked = self.check_snapshots(&head, scope, suspects.as_ref(), &mut report).await;
            let oldest_snapshot = head.get_oldest_snapshot();
            head = self.get_fresh_head().await?;
            // GC may have deleted what only a snapshot that has expired meanwhile referenced.
            let has_expired = head.get_oldest_snapshot() > oldest_snapshot;
            match checked {
                Ok(failures) if has_expired && !failures.is_empty() && suspects.is_none() => {
                    suspects = Some(failures);
                    continue;
                }
                Ok(failures) => {
                    for (object, error) in failures {
                        if report.damaged_paths.insert(object.path) {
                            report.problems.push(error.to_string());
                        }
                    }
                }
                Err(error) if has_expired && error.kind() == ErrorKind::ObjectNotFound => continue,
                Err(error) if error.is_damage() => {
                    let problem = Some(error.to_string());
                    report.problems.extend(problem.filter(|it| !report.problems.contains(it)));
                }
                Err(error) => return Err(error),
            }
            return Ok(report);
        }
    }

    /// Apart from the other objects, which cannot be listed if the replay needs a damaged chunk.
    async fn check_tombstone_chunks(
        &self,
        head: &Snapshot,
        report: &mut VerifyReport,
    ) -> Result<()> {
        let log = &self.inner.log;
        for chunk in head.get_state().tombstone_chunks.iter() {
            let Err(error) =
                log.objects.replay_limits.run_inspection(chunk.verify_batches(log)).await
            else {
                continue;
            };
            match self.explain_read_error(head, error).await {
                error if error.kind() == ErrorKind::SnapshotExpired => {}
                error if !error.is_damage() => return Err(error),
                error => {
                    report.damaged_paths.insert(chunk.path.clone());
                    report.problems.push(error.to_string());
                }
            }
        }
        Ok(())
    }

    /// Checks the reachable objects or, given the `suspects` of an earlier head, returns those of
    /// them that are still reachable.
    async fn check_snapshots(
        &self,
        head: &Snapshot,
        scope: VerifyScope,
        suspects: Option<&Failures>,
        report: &mut VerifyReport,
    ) -> Result<Failures> {
        let log = &self.inner.log;
        let limits = &log.objects.replay_limits;
        let reachability =
            limits.run_inspection(Reachability::compute(log, head, Extent::Head)).await?;
        let objects = reachability.list_objects().into_iter().map(|object| (object, true));
        let first_batch = stream::iter([Ok(objects.collect::<Vec<_>>())]);
        let file_objects = reachability.stream_file_objects(None).map_ok(|mut batch| {
            batch.retain(|(object, _)| {
                scope == VerifyScope::All
                    || find_file_object_kind(&object.path) == Some(ObjectKind::FileIndex)
            });
            batch
        });
        let mut batches = first_batch.chain(file_objects);
        let (mut failures, mut object_count) = (Failures::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            let retained =
                batch.into_iter().filter_map(|(it, is_retained)| is_retained.then_some(it));
            let retained: Vec<ObjectUse> = retained.collect();
            object_count += retained.len() as u64;
            match suspects {
                None => failures.extend(check_objects(&log.objects, retained).await?),
                Some(suspects) => {
                    let paths: BTreeSet<&str> = retained.iter().map(|it| &*it.path).collect();
                    failures
                        .extend(suspects.iter().filter(|it| paths.contains(&*it.0.path)).cloned());
                }
            }
        }
        if suspects.is_none() {
            report.object_count = object_count;
        }
        Ok(failures)
    }
}

pub(crate) async fn check_objects(objects: &Objects, uses: Vec<ObjectUse>) -> Result<Failures> {
    let budget = &MemoryBudget::new(objects.options.cache_size_bytes);
    let check = move |object: ObjectUse| async move {
        // A side object is as large as its write, and nothing records that size.
        let metadata = match object.path.ends_with(Change::EXTENSION) {
            true => objects.store.head(&object.path).await.ok().flatten(),
            false => None,
        };
        let size_bytes = metadata.map(|it| (it.size_bytes * Change::MEMORY_FACTOR) as usize);
        let _reservation = OptionFuture::from(size_bytes.map(|it| budget.reserve(it))).await;
        let check = async {
            wait_for_replay_memory(size_bytes.unwrap_or(0)).await;
            check_object(objects, &object).await
        };
        match objects.replay_limits.run_inspection(check).await {
            Err(error) if error.is_damage() => Ok(vec![(object, error)]),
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
            State::EXTENSION => objects.read::<State>(path, reference).await.map(drop),
            Change::EXTENSION => objects.read::<Change>(path, reference).await.map(drop),
            KeyChunk::EXTENSION => objects.read::<KeyChunk>(path, reference).await.map(drop),
            PathTable::EXTENSION => objects.read::<PathTable>(path, reference).await.map(drop),
            <Vec<DataFile>>::EXTENSION => {
                objects.read::<Vec<DataFile>>(path, reference).await.map(drop)
            }
            <Vec<TombstoneBatch>>::EXTENSION => {
                objects.read::<Vec<TombstoneBatch>>(path, reference).await.map(drop)
            }
            _ => objects.read::<DeletionVectors>(path, reference).await.map(drop),
        };
    };
    match objects.store.head(path).await?.map(|metadata| metadata.size_bytes) {
        Some(actual) if actual == expected => Ok(()),
        Some(actual) => Err(Error::corrupt(format!("{path} has {actual} bytes, not {expected}"))),
        None => Err(Error::new(ErrorKind::ObjectNotFound, format!("{path} does not exist"))),
    }
}
