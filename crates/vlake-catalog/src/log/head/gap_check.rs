//! Lists the log after the cached head. A probe looks behind one absent entry, so only a listing finds
//! the entries behind a longer gap.

use std::time::Duration;

use futures::{TryStreamExt, future};
use tokio::time::Instant;
use vlake_core::{Result, SnapshotId};

use super::HeadCache;
use crate::log::paths::parse_snapshot;

/// A listing is valid for this many times its own duration, up to the limit below. With peers, whose
/// announcements reveal a gap too, it is valid for that limit.
const VALIDITY_FACTOR: u32 = 1000;
const MAX_VALIDITY: Duration = Duration::from_secs(5);

/// From this entry on, the later names of a directory are also later in the order of a listing.
const FIRST_ORDERED_ID: SnapshotId = 100;

#[derive(Clone, Copy, Default)]
pub(super) struct GapCheckSchedule {
    expires_at: Option<Instant>,
    /// `None` once the next listing has started in the background.
    renews_at: Option<Instant>,
}

impl HeadCache {
    /// Moves the head behind a gap that follows it, or fails if that needs a lost entry. Only a caller
    /// that follows an idle period waits for the store.
    pub async fn check_for_gap(&self, has_peers: bool) -> Result<()> {
        let (now, schedule) = (Instant::now(), *self.gap_check_schedule.read());
        if schedule.expires_at.is_none_or(|expires_at| expires_at <= now) {
            return Box::pin(self.run_gap_check(has_peers)).await;
        }
        if schedule.renews_at.is_some_and(|renews_at| renews_at <= now)
            && self.gap_check_schedule.write().renews_at.take().is_some()
        {
            let cache = self.clone();
            self.log
                .objects
                .environment
                .spawn(async move { drop(cache.run_gap_check(has_peers).await) });
        }
        Ok(())
    }

    async fn run_gap_check(&self, has_peers: bool) -> Result<()> {
        let (id, started_at) = (self.get_id(), Instant::now());
        let last_id = if id == 0 { 0 } else { self.list_last_entry_after(id).await? };
        let validity = match has_peers && id > 0 {
            true => MAX_VALIDITY,
            false => (started_at.elapsed() * VALIDITY_FACTOR).min(MAX_VALIDITY),
        };
        if last_id > self.get_id().max(id + 1) {
            let result = self.catch_up(last_id).await;
            result.inspect_err(|_| *self.gap_check_schedule.write() = Default::default())?;
        }
        let now = Instant::now();
        *self.gap_check_schedule.write() = GapCheckSchedule {
            expires_at: Some(now + validity),
            renews_at: Some(now + validity / 2),
        };
        Ok(())
    }

    /// Returns the last entry of the log if that is after `id + 1`, and otherwise at most `id + 1`.
    async fn list_last_entry_after(&self, id: SnapshotId) -> Result<SnapshotId> {
        let (store, path) = (&self.log.objects.store, self.log.get_path(id + 1));
        let (directory, _) = path.rsplit_once('/').expect("an entry is in a directory");
        let (parent, name) = directory.rsplit_once('/').expect("that is in a directory too");
        let entries = store.list_after(directory, (id >= FIRST_ORDERED_ID).then_some(&path));
        let last_id = entries.try_fold(0, |last_id, object| {
            let listed_id = parse_snapshot(&object.path, |id| self.log.get_path(id));
            future::ok(listed_id.unwrap_or(0).max(last_id))
        });
        let listings = future::try_join(last_id, store.list_directories(parent));
        let (last_id, names) = self.log.run_request(directory, listings).await?;
        match names.iter().any(|other| **other > *name) {
            true => self.log.find_last_entry(id).await,
            false => Ok(last_id),
        }
    }
}
