//! Records the log's head outside the log, so that a node that starts later notices the loss of the newest entries.
//!
//! A *head marker* is the empty object `TABLE/markers/SNAPSHOT-TAG.head`. `TAG` comes from the metadata of the write
//! token, which no copy keeps. So a copy of a live table, which may lack the newest commits, ignores its head markers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_core::{Result, SnapshotId};
use vlake_storage::StoreClass;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::log::Log;
use crate::state::paths;

/// A writer marks its head this long after a commit, and so at most this often.
const MARKER_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct HeadMarkers(Arc<Mutex<MarkerState>>);

#[derive(Default)]
struct MarkerState {
    /// The entry that the scheduled task will mark.
    unmarked_id: Option<SnapshotId>,
    /// The last marker that this node has written.
    last_marker: Option<(SnapshotId, String)>,
}

fn format_head_marker_path(table: &str, id: SnapshotId, tag: u64) -> String {
    format!("{}-{tag:016x}.head", paths::format_marker_path(table, id))
}

/// Returns the snapshot and the tag of the head marker at `path`.
pub(crate) fn parse_head_marker(table: &str, path: &str) -> Option<(SnapshotId, u64)> {
    let (id, tag) = path.rsplit('/').next()?.strip_suffix(".head")?.split_once('-')?;
    let (id, tag) = (id.parse().ok()?, u64::from_str_radix(tag, 16).ok()?);
    (path == format_head_marker_path(table, id, tag)).then_some((id, tag))
}

impl Log {
    /// Returns `None` if the table has no write token.
    pub async fn read_head_marker_tag(&self) -> Result<Option<u64>> {
        let token = self.objects.store.head(&paths::format_token_path(&self.table)).await?;
        Ok(token
            .map(|it| xxh3_64_with_seed(&it.modified_at.as_nanos().to_le_bytes(), it.version_tag)))
    }

    /// Marks the durable entry `id`, or a later one, in the background.
    pub fn schedule_head_marker(&self, id: SnapshotId) {
        let mut state = self.head_markers.0.lock();
        let is_scheduled = state.unmarked_id.is_some();
        state.unmarked_id = state.unmarked_id.max(Some(id));
        if is_scheduled {
            return;
        }
        let log = self.clone();
        self.objects.environment.spawn(async move {
            sleep(MARKER_DELAY).await;
            let id = log.head_markers.0.lock().unmarked_id.take().expect("only this task takes it");
            // The next commit or GC round writes another marker.
            if let Err(error) = log.write_head_marker(id).await {
                tracing::debug!(table = &*log.table, id, %error, "cannot write a head marker");
            }
        });
    }

    async fn write_head_marker(&self, id: SnapshotId) -> Result<()> {
        let Some(tag) = self.read_head_marker_tag().await? else { return Ok(()) };
        let store = self.objects.store.clone().with_class(StoreClass::Write);
        let path = format_head_marker_path(&self.table, id, tag);
        store.put(&path, Bytes::new()).await?;
        let replaced = self.head_markers.0.lock().last_marker.replace((id, path));
        // An earlier task may have been slower than a later one. GC deletes what stays behind.
        match replaced {
            Some((replaced_id, path)) if replaced_id < id => store.delete(&path).await,
            _ => Ok(()),
        }
    }
}
