//! Reads the objects that a copy keeps only for its earlier snapshots.
//!
//! A live table may lack them: its repairs leave the earlier snapshots unreadable, and the owner of a
//! removed file may delete it. A backup records from which snapshot on its copy is complete.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use vlake_catalog::copy::{CreateFileCheck, RetainedObject};
use vlake_catalog::{ObjectRef, Table};
use vlake_core::{Error, ErrorKind, Result};

use crate::content::check_content;

const CHECK_CONCURRENCY: usize = 4;
const PART_OBJECT_COUNT: u32 = 4096;

/// Checks the size and the checksums of `object`, and holds only one part of it at a time.
pub async fn verify_checksums(
    table: &Table,
    object: &ObjectRef,
    create_check: CreateFileCheck,
) -> Result<()> {
    check_content(&object.into(), table, create_check).await.map(drop)
}

/// Checks those objects from the one with index `start` on, until they reach `max_size_bytes`.
/// Returns each damaged object's path and error, and the index of the next object.
pub async fn verify_copied_snapshots(
    table: &Table,
    start: u32,
    max_size_bytes: u64,
    create_check: CreateFileCheck,
) -> Result<(Vec<(Arc<str>, Error)>, Option<u32>)> {
    let Some(earlier) = table.find_earlier_objects().await? else { return Ok((Vec::new(), None)) };
    let objects = earlier.stream_objects().skip(start as usize);
    let check = |it: RetainedObject| async move {
        Ok((check_content(&it, table, create_check).await, it.get_path().clone()))
    };
    let mut outcomes = objects.map_ok(check).try_buffered(CHECK_CONCURRENCY).boxed();
    let (mut failures, mut size_bytes) = (Vec::new(), 0);
    for index in start..start.saturating_add(PART_OBJECT_COUNT) {
        if size_bytes >= max_size_bytes {
            return Ok((failures, Some(index)));
        }
        match outcomes.try_next().await? {
            None => return Ok((failures, None)),
            Some((Ok(object_size_bytes), _)) => size_bytes += object_size_bytes,
            Some((Err(error), path)) => match earlier.explain_read_error(error).await {
                error if error.is_damage() => failures.push((path, error)),
                error if error.kind() == ErrorKind::SnapshotExpired => {}
                error => return Err(error),
            },
        }
    }
    Ok((failures, start.checked_add(PART_OBJECT_COUNT)))
}
