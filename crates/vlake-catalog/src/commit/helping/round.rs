//! Decides when a writer puts the next entry while other writers wait for it too. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use vlake_core::SnapshotId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::commit::helping::inbox::{PostKind, PostName};

/// A waiting writer needs about this many puts to read a new entry and to post again.
const GATHER_PUT_COUNT: u32 = 3;
const MIN_GATHER_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_GATHER_TIMEOUT: Duration = Duration::from_millis(900);
/// The collector has at least this time to read the posts and to put the entry.
const MIN_COLLECT_TIMEOUT: Duration = Duration::from_millis(500);
/// A commit can take three rounds and a put, so a writer puts once the remaining time of a call is below
/// this many times its wait in the current round.
const RESERVED_ROUND_COUNT: u32 = 3;

/// The competition for the entry after `head_id`, as one writer sees it.
pub(crate) struct Round<'a> {
    pub head_id: SnapshotId,
    /// The writer of entry `head_id`, if that is known.
    pub head_writer: Option<u32>,
    pub own_writer: u32,
    /// Whether this writer needs an entry of its own.
    pub is_exclusive: bool,
    /// The posts of the other writers. `None` until a listing has ended.
    pub posts: Option<&'a [PostName]>,
    /// Since this writer began to wait for the entry.
    pub elapsed: Duration,
    /// Until the earliest deadline of this writer's calls.
    pub remaining_time: Duration,
    pub put_duration: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Wait,
    Put,
}

/// How long a round waits for a writer that has posted for an earlier entry to post again.
pub(crate) fn compute_gather_timeout(put_duration: Duration) -> Duration {
    (put_duration * GATHER_PUT_COUNT).clamp(MIN_GATHER_TIMEOUT, MAX_GATHER_TIMEOUT)
}

impl Round<'_> {
    pub fn decide_action(&self) -> Decision {
        let gather_timeout = compute_gather_timeout(self.put_duration);
        let takeover_timeout = gather_timeout + gather_timeout.max(MIN_COLLECT_TIMEOUT);
        let is_urgent = self.remaining_time
            <= (2 * self.put_duration)
                .max(MIN_GATHER_TIMEOUT)
                .max(self.elapsed * RESERVED_ROUND_COUNT);
        let is_due = is_urgent
            || self.elapsed >= takeover_timeout
            || self.is_collector(self.elapsed >= gather_timeout);
        if is_due { Decision::Put } else { Decision::Wait }
    }

    fn is_collector(&self, is_gather_timeout_over: bool) -> bool {
        let Some(posts) = self.posts else { return is_gather_timeout_over };
        // Two writers take turns, which needs no read of a post and no wait for one.
        if posts.iter().all(|post| Some(post.writer) == self.head_writer) {
            return true;
        }
        let mut is_current_by_writer = BTreeMap::<u32, bool>::new();
        for post in posts {
            *is_current_by_writer.entry(post.writer).or_default() |= post.head_id >= self.head_id;
        }
        if !is_gather_timeout_over && is_current_by_writer.values().any(|is_current| !is_current) {
            return false;
        }
        let own_rank = self.compute_rank(self.own_writer, self.is_exclusive);
        let mut current_posts = posts.iter().filter(|post| post.head_id >= self.head_id);
        current_posts
            .all(|post| own_rank < self.compute_rank(post.writer, post.kind == PostKind::Exclusive))
    }

    /// The order differs for each entry, so that a slow writer is seldom the collector.
    fn compute_rank(&self, writer: u32, is_exclusive: bool) -> (bool, u64) {
        (!is_exclusive, xxh3_64_with_seed(&writer.to_le_bytes(), self.head_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD_ID: SnapshotId = 7;

    fn create_post(writer: u32, head_id: SnapshotId) -> PostName {
        PostName { path: "".into(), head_id, writer, kind: PostKind::Commands }
    }

    fn create_round(own_writer: u32, posts: &[PostName]) -> Round<'_> {
        Round {
            head_id: HEAD_ID,
            head_writer: Some(0),
            own_writer,
            is_exclusive: false,
            posts: Some(posts),
            elapsed: Duration::ZERO,
            remaining_time: Duration::MAX,
            put_duration: Duration::from_millis(50),
        }
    }

    #[test]
    fn one_of_many_writers_collects_and_the_others_take_over_after_a_timeout() {
        let count_puts = |elapsed| {
            let is_putting = |writer: &u32| {
                let others = (0..64).filter(|other| other != writer);
                let posts: Vec<_> = others.map(|other| create_post(other, HEAD_ID)).collect();
                Round { elapsed, ..create_round(*writer, &posts) }.decide_action() == Decision::Put
            };
            (0..64).filter(is_putting).count()
        };
        assert_eq!(count_puts(Duration::ZERO), 1);
        assert_eq!(count_puts(MIN_GATHER_TIMEOUT), 1);
        assert_eq!(count_puts(MIN_GATHER_TIMEOUT + MIN_COLLECT_TIMEOUT), 64);
    }

    #[test]
    fn last_writer_waits_for_an_outdated_post_until_the_timeout_or_its_own_deadline() {
        let posts = [create_post(1, HEAD_ID - 1)];
        assert_eq!(create_round(0, &[]).decide_action(), Decision::Put);
        assert_eq!(create_round(0, &posts).decide_action(), Decision::Wait);
        let late_round = Round { elapsed: MIN_GATHER_TIMEOUT, ..create_round(0, &posts) };
        assert_eq!(late_round.decide_action(), Decision::Put);
        let urgent_round = Round { remaining_time: MIN_GATHER_TIMEOUT, ..create_round(0, &posts) };
        assert_eq!(urgent_round.decide_action(), Decision::Put);
    }

    #[test]
    fn drop_comes_before_all_other_writers() {
        let mut posts: Vec<_> = (1..64).map(|writer| create_post(writer, HEAD_ID)).collect();
        let round = Round { is_exclusive: true, ..create_round(64, &posts) };
        assert_eq!(round.decide_action(), Decision::Put);
        posts.push(PostName { kind: PostKind::Exclusive, ..create_post(64, HEAD_ID) });
        for writer in 100..1000 {
            assert_eq!(create_round(writer, &posts).decide_action(), Decision::Wait);
        }
    }
}
