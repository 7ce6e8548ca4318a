//! Lists the log after the cached head. A probe looks behind one absent entry, so only a listing finds
//! the entries behind a longer gap.

use std::time::Duration;

use futures::future::{self, BoxFuture, WeakShared};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::Instant;
use vlake_core::{Result, SnapshotId};
use vlake_storage::ObjectMetadata;

use super::HeadCache;
use crate::state::paths::parse_snapshot;

/// A listing is valid for this many times its own duration, up to the limit below. With peers, whose
/// announcements reveal a gap too, it is valid for that limit.
const VALIDITY_FACTOR: u32 = 1000;
const MAX_VALIDITY: Duration = Duration::from_secs(5);

/// From this entry on, the later names of a directory are also later in the order of a listing.
const FIRST_ORDERED_ID: SnapshotId = 100;

/// One page. A node that is further behind searches for the last entry.
const MAX_LISTED_COUNT: usize = 1000;

/// A caller that comes this long after the start of a check runs its own, because that one may be stalled.
const MAX_SHARING_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct GapCheckSchedule {
    expires_at: Option<Instant>,
    /// `None` once the next listing has started in the background.
    renews_at: Option<Instant>,
    /// The latest check that callers wait for, and its start.
    running: Option<(Instant, WeakShared<BoxFuture<'static, Result<()>>>)>,
}

impl HeadCache {
    /// Moves the head behind a gap that follows it, or fails if that needs a lost entry. Only callers
    /// that follow an idle period wait for the store, and they share one listing.
    pub async fn check_for_gap(&self, has_peers: bool) -> Result<()> {
        let create_check = || {
            let cache = self.clone();
            async move { cache.run_gap_check(has_peers).await }.boxed()
        };
        let (running, is_own) = {
            let (now, mut schedule) = (Instant::now(), self.gap_check_schedule.lock());
            if schedule.expires_at.is_some_and(|expires_at| now < expires_at) {
                if schedule.renews_at.take_if(|renews_at| *renews_at <= now).is_some() {
                    self.log.objects.environment.spawn(create_check().map(drop));
                }
                return Ok(());
            }
            let recent = schedule.running.as_ref().filter(|(at, _)| now < *at + MAX_SHARING_DELAY);
            let shared = recent.and_then(|(_, check)| check.upgrade());
            shared.map(|check| (check, false)).unwrap_or_else(|| {
                let check = create_check().shared();
                schedule.running = check.downgrade().map(|check| (now, check));
                (check, true)
            })
        };
        match running.await {
            // The failure may be older than this call.
            Err(error) if !is_own && !error.is_damage() => create_check().await,
            result => result,
        }
    }

    async fn run_gap_check(&self, has_peers: bool) -> Result<()> {
        let result = self.follow_listed_entries(has_peers).await;
        let (now, mut schedule) = (Instant::now(), self.gap_check_schedule.lock());
        match &result {
            Ok(validity) => {
                (schedule.expires_at, schedule.renews_at) =
                    (Some(now + *validity), Some(now + *validity / 2));
            }
            Err(error) if error.is_damage() => schedule.expires_at = None,
            Err(_) => {}
        }
        schedule.running = None;
        result.map(drop)
    }

    /// Returns the validity of the check.
    async fn follow_listed_entries(&self, has_peers: bool) -> Result<Duration> {
        let (id, started_at) = (self.get_id(), Instant::now());
        let last_id = if id == 0 { 0 } else { self.list_last_entry_after(id).await? };
        let validity = match has_peers && id > 0 {
            true => MAX_VALIDITY,
            false => (started_at.elapsed() * VALIDITY_FACTOR).min(MAX_VALIDITY),
        };
        if last_id > self.get_id().max(id + 1) {
            self.read_ahead(self.get_id(), None).await?;
        }
        if last_id > self.get_id().max(id + 1) {
            self.catch_up(last_id).await?;
        }
        Ok(validity)
    }

    /// Returns the last entry of the log if that is after `id + 1`, and otherwise at most `id + 1`.
    async fn list_last_entry_after(&self, id: SnapshotId) -> Result<SnapshotId> {
        let (store, path) = (&self.log.objects.store, self.log.get_path(id + 1));
        let (directory, _) = path.rsplit_once('/').expect("an entry is in a directory");
        let (parent, name) = directory.rsplit_once('/').expect("that is in a directory too");
        // Without an offset, a listing of `parent` would read up to a million entries.
        let has_offsets = store.has_listing_offsets();
        let prefix = if has_offsets { parent } else { directory };
        let objects = store.list_after(prefix, (id >= FIRST_ORDERED_ID).then_some(&path));
        let list_names = async {
            if has_offsets { Ok(Vec::new()) } else { store.list_directories(parent).await }
        };
        let parse_id = |object: ObjectMetadata| {
            future::ok(parse_snapshot(&object.path, |id| self.log.get_path(id)))
        };
        let ids = objects.try_filter_map(parse_id).take(MAX_LISTED_COUNT).try_collect();
        let (ids, names): (Vec<SnapshotId>, _) =
            self.log.run_request(parent, future::try_join(ids, list_names)).await?;
        match ids.len() == MAX_LISTED_COUNT || names.iter().any(|other| **other > *name) {
            true => self.log.find_last_entry(id).await,
            false => Ok(ids.into_iter().max().unwrap_or(0)),
        }
    }
}
