//! The I/O of a writer that competes for log entries: its posts, and its polls of the inbox and of the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, RemoteHandle};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use vlake_core::SnapshotId;

use crate::TableWriter;
use crate::commit::helping::inbox::{PostKind, PostName, PostedBatch};
use crate::commit::helping::round::{Decision, Round, compute_gather_timeout};
use crate::log::Log;
use crate::state::State;

/// The pause between two listings of the inbox, and between two probes of the log, while a writer waits.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const DECISION_INTERVAL: Duration = Duration::from_millis(5);

/// A writer whose puts follow each other within this time could starve another, so it lists the inbox
/// beside them, at most once in [`BUSY_LISTING_INTERVAL`].
const MAX_BUSY_PUT_INTERVAL: Duration = Duration::from_millis(600);
const BUSY_LISTING_INTERVAL: Duration = Duration::from_millis(200);

/// A node that reaches all its peers can lose one entry when the committer's role moves.
const CONNECTED_LOSS_COUNT: u32 = 2;

/// A process without a cluster looks for competitors before its puts for this long after it has seen one.
const COMPETITOR_EXPIRY: Duration = Duration::from_secs(5);

/// The first put is the first estimate of the usual one, up to this duration.
const MAX_FIRST_PUT_DURATION: Duration = Duration::from_millis(250);

/// On MinIO, the put of a log entry takes as long as this many posts.
const MINIO_POSTS_PER_PUT: u32 = 3;

/// What a node knows about the competition for the log of one table.
#[derive(Default)]
pub(crate) struct Observations(Mutex<ObservationState>);

#[derive(Default)]
struct ObservationState {
    /// The posts of other writers in the latest listing.
    posts: Vec<PostName>,
    /// The start of that listing.
    listed_at: Option<Instant>,
    /// The start of the latest listing that had such a post.
    competitor_listed_at: Option<Instant>,
    busy_listing_started_at: Option<Instant>,
    /// The listed posts whose writers did not post again in time.
    expired_paths: BTreeSet<Arc<str>>,
    /// For an entry, the number of submissions that this node had queued before a probe missed it.
    arrival_counts: BTreeMap<SnapshotId, u64>,
    /// Of log entries and of posts.
    mean_put_duration: Duration,
    last_put_end: Option<Instant>,
}

impl Observations {
    pub fn get_mean_put_duration(&self) -> Duration {
        self.0.lock().mean_put_duration
    }

    /// Whether this node's puts follow each other closely.
    pub fn is_busy(&self) -> bool {
        self.0.lock().last_put_end.is_some_and(|end| end.elapsed() < MAX_BUSY_PUT_INTERVAL)
    }

    pub fn record_put(&self, duration: Duration) {
        let mut state = self.0.lock();
        if state.mean_put_duration.is_zero() {
            state.mean_put_duration = duration.min(MAX_FIRST_PUT_DURATION);
        }
        state.mean_put_duration = (state.mean_put_duration * 7 + duration) / 8;
        state.last_put_end = Some(Instant::now());
    }

    /// The submissions with a lower arrival number than this were queued before entry `id` was created.
    pub fn count_arrivals_before(&self, id: SnapshotId) -> u64 {
        self.0.lock().arrival_counts.range(..=id).map(|(_, count)| *count).max().unwrap_or(0)
    }

    fn record_probe(&self, head_id: SnapshotId, arrival_count: u64) {
        let counts = &mut self.0.lock().arrival_counts;
        counts.insert(head_id + 1, arrival_count);
        while counts.range(..=head_id).count() > 1 {
            counts.pop_first();
        }
    }

    fn record_listing(&self, mut posts: Vec<PostName>, own_writer: u32, started_at: Instant) {
        let mut state = self.0.lock();
        if state.listed_at <= Some(started_at) {
            state.expired_paths.retain(|path| posts.iter().any(|post| post.path == *path));
            posts.retain(|it| it.writer != own_writer && !state.expired_paths.contains(&it.path));
            if !posts.is_empty() {
                state.competitor_listed_at = Some(started_at);
            }
            (state.posts, state.listed_at) = (posts, Some(started_at));
        }
    }

    /// Expires the posts for entries up to `head_id`, and returns them.
    fn expire_posts(&self, head_id: SnapshotId) -> Vec<PostName> {
        let mut state = self.0.lock();
        let expired: Vec<_> = state.posts.extract_if(.., |post| post.head_id < head_id).collect();
        state.expired_paths.extend(expired.iter().map(|post| post.path.clone()));
        expired
    }
}

/// The state of one writer from its first attempt until it has nothing more to commit. Dropping it ends the
/// polls and deletes the post.
#[derive(Default)]
pub(crate) struct Contender {
    /// The entries that this writer has lost since its last win.
    loss_count: u32,
    /// The time at which the polls began.
    polls: Option<(Instant, RemoteHandle<()>)>,
    /// The head of the latest post, which is deleted once the sender is dropped.
    post: Option<(SnapshotId, oneshot::Sender<()>)>,
}

impl Contender {
    pub fn record_loss(&mut self) {
        self.loss_count += 1;
    }
}

/// What a writer wants in the next entry.
pub(crate) enum Intent<'a> {
    /// These submissions, which may be posted, and perhaps others.
    Commands(&'a PostedBatch),
    Exclusive,
}

impl TableWriter {
    /// Whether other writers may compete for the next entry, so that this one must wait for its turn.
    pub(crate) fn is_contended(&self, contender: &Contender, is_exclusive: bool) -> bool {
        let is_connected = self.inner.peers.as_ref().is_some_and(|it| it.cluster.is_connected());
        let is_head_foreign = self.inner.head.find_writer() != Some(self.inner.log.objects.writer);
        let state = self.committer.observations.0.lock();
        // A process without a cluster is usually the only writer, whoever wrote the last entry.
        let expects_competitors = self.inner.peers.is_some()
            || state.competitor_listed_at.is_some_and(|it| it.elapsed() < COMPETITOR_EXPIRY);
        !state.posts.is_empty()
            || match is_connected && !is_exclusive {
                true => contender.loss_count >= CONNECTED_LOSS_COUNT,
                false => contender.loss_count > 0 || is_head_foreign && expects_competitors,
            }
    }

    /// Posts `intent`, and waits until this writer should put the entry after `head`. Returns the posts of
    /// the others, or `None` if that entry exists.
    pub(crate) async fn wait_for_turn(
        &self,
        contender: &mut Contender,
        head: &State,
        intent: Intent<'_>,
        get_remaining_time: impl Fn() -> Duration,
    ) -> Option<Vec<PostName>> {
        let (observations, started_at) = (&self.committer.observations, Instant::now());
        let start_polls =
            || (started_at, self.get_environment().spawn_scoped(self.clone().run_polls()));
        let polls_started_at = contender.polls.get_or_insert_with(start_polls).0;
        let is_exclusive = matches!(intent, Intent::Exclusive);
        let head_writer = self.inner.head.find_writer();
        self.start_post(contender, head, &intent);
        loop {
            let (posts, put_duration) = {
                let state = observations.0.lock();
                let is_listed = state.listed_at >= Some(polls_started_at);
                (is_listed.then(|| state.posts.clone()), state.mean_put_duration)
            };
            let round = Round {
                head_id: head.id,
                head_writer,
                own_writer: self.inner.log.objects.writer,
                is_exclusive,
                posts: posts.as_deref(),
                elapsed: started_at.elapsed(),
                remaining_time: get_remaining_time(),
                put_duration,
            };
            if round.elapsed >= compute_gather_timeout(put_duration) {
                let expired = observations.expire_posts(head.id);
                if round.decide_action() == Decision::Put {
                    expired.into_iter().for_each(|post| self.start_deletion(post));
                }
            }
            if round.decide_action() == Decision::Put {
                let post_count = round.posts.map(<[_]>::len);
                tracing::debug!(table = self.get_name(), head.id, post_count, ?round.elapsed, "turn");
                return Some(posts.unwrap_or_default());
            }
            if timeout(DECISION_INTERVAL, self.inner.head.wait_for_id(head.id + 1)).await.is_ok() {
                return None;
            }
        }
    }

    /// Does nothing if the writer has a post for that entry. Its previous post stays until this one is stored.
    fn start_post(&self, contender: &mut Contender, head: &State, intent: &Intent<'_>) {
        if contender.post.as_ref().is_some_and(|(head_id, _)| *head_id == head.id) {
            return;
        }
        let (kind, batch) = match intent {
            Intent::Commands(batch) if batch.submissions.is_empty() => (PostKind::Waiting, None),
            Intent::Commands(batch) => (PostKind::Commands, Some(*batch)),
            Intent::Exclusive => (PostKind::Exclusive, None),
        };
        let name = self.inner.log.create_post_name(head, kind);
        let (content, table) = (Log::encode_post(head, batch), self.clone());
        tracing::debug!(path = &*name.path, "posting");
        let (sender, release) = oneshot::channel();
        let previous_post = contender.post.replace((head.id, sender));
        metrics::counter!("vlake_catalog_posts_total").increment(1);
        let (path, names) = (name.path.clone(), Arc::new(Mutex::new(vec![name])));
        let create_post = {
            let (log, head, names, content) =
                (self.inner.log.clone(), head.clone(), names.clone(), content.clone());
            move || {
                let name = log.create_post_name(&head, kind);
                names.lock().push(name.clone());
                (name.path, content.clone())
            }
        };
        self.get_environment().spawn(async move {
            let (log, started_at) = (&table.inner.log, Instant::now());
            // A post need not be durable.
            let put =
                log.objects.store.put_unsynced((path.clone(), content), Box::new(create_post));
            if log.run_request(&path, put).await.is_ok() {
                let factor = if table.has_entry_locks() { MINIO_POSTS_PER_PUT } else { 1 };
                table.committer.observations.record_put(started_at.elapsed() * factor);
            }
            drop(previous_post);
            release.await.ok();
            names.lock().drain(..).for_each(|name| table.start_deletion(name));
        });
    }

    /// GC deletes a post that stays behind.
    fn start_deletion(&self, post: PostName) {
        let store = self.inner.log.objects.store.clone();
        self.get_environment().spawn(async move { drop(store.delete(&post.path).await) });
    }

    async fn run_polls(self) {
        let committer = &self.committer;
        let probe_log = async {
            loop {
                let arrival_count = committer.get_arrival_count();
                if self.refresh_head().await.is_ok() {
                    committer.observations.record_probe(self.inner.head.get_id(), arrival_count);
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let list_inbox = async {
            loop {
                self.list_inbox().await;
                sleep(POLL_INTERVAL).await;
            }
        };
        future::join(probe_log, list_inbox).await;
    }

    async fn list_inbox(&self) {
        let (log, started_at) = (&self.inner.log, Instant::now());
        let posts = match self.get_cached_head() {
            Ok(head) => log.list_posts(head.get_state()).await,
            Err(_) => Ok(Vec::new()),
        };
        if let Ok(posts) = posts {
            self.committer.observations.record_listing(posts, log.objects.writer, started_at);
        }
    }

    /// Looks for waiting writers in the background, unless a listing has started recently.
    pub(crate) fn start_listing_if_due(&self) {
        let mut state = self.committer.observations.0.lock();
        let last_start = state.listed_at.max(state.busy_listing_started_at);
        if last_start.is_none_or(|start| start.elapsed() >= BUSY_LISTING_INTERVAL) {
            state.busy_listing_started_at = Some(Instant::now());
            let table = self.clone();
            self.get_environment().spawn(async move { table.list_inbox().await });
        }
    }
}
