//! Decides where the copies of one submission go: a state machine from events to actions, without I/O.
//!
//! Any number of copies is safe, because of the submission's key and of [`crate::commit::waiters`]. So these
//! rules affect only latency.

use vlake_cluster::Address;
use vlake_core::SnapshotId;

use crate::reader::role::Selection;

pub(crate) enum Event {
    /// The current committer. It may be the same as before.
    CommitterSelected(Selection),
    CallFailed(Address),
    HedgeTimerExpired,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Sends a copy to a peer. Earlier calls continue.
    Forward(Address),
    /// Queues a copy on this node. If `is_hedge`, the node claims the committer's role with that entry.
    CommitLocally { is_hedge: bool },
    /// Removes the copy from this node's queue, if it has one, and starts the hedge timer again.
    RestartHedgeTimer,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Forwarding,
    /// This node is the committer.
    Committing,
    /// This node commits because the committer is late or has failed.
    Hedging,
}

#[derive(Default)]
pub(crate) struct Router {
    phase: Phase,
    /// The last peer that got a copy.
    target: Option<Address>,
    /// The highest [`Selection::claim_entry`] so far. `None` before the first selection.
    claim_entry: Option<SnapshotId>,
}

impl Router {
    pub fn handle_event(&mut self, event: Event) -> Vec<Action> {
        match event {
            Event::CommitterSelected(selection) => self.follow_selection(selection),
            Event::CallFailed(peer) if self.target.as_ref() != Some(&peer) => Vec::new(),
            Event::CallFailed(_) | Event::HedgeTimerExpired => self.commit_locally(Phase::Hedging),
        }
    }

    fn follow_selection(&mut self, Selection { peer, claim_entry }: Selection) -> Vec<Action> {
        let is_new_claim = self.claim_entry.is_some_and(|known| claim_entry > known);
        self.claim_entry = self.claim_entry.max(Some(claim_entry));
        let Some(peer) = peer else { return self.commit_locally(Phase::Committing) };
        // The holder has just written an entry, so a race with it would only slow both nodes.
        if is_new_claim {
            (self.phase, self.target) = (Phase::Forwarding, Some(peer.clone()));
            return vec![Action::RestartHedgeTimer, Action::Forward(peer)];
        }
        if self.target.as_ref() == Some(&peer) {
            return Vec::new();
        }
        self.target = Some(peer.clone());
        vec![Action::Forward(peer)]
    }

    fn commit_locally(&mut self, phase: Phase) -> Vec<Action> {
        if self.phase != Phase::Forwarding {
            return Vec::new();
        }
        self.phase = phase;
        vec![Action::CommitLocally { is_hedge: phase == Phase::Hedging }]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_peer(peer: &str, claim_entry: SnapshotId) -> Event {
        Event::CommitterSelected(Selection { peer: Some(peer.into()), claim_entry })
    }

    #[test]
    fn late_committer_causes_one_hedge_which_ends_with_the_claim_of_another_node() {
        let mut router = Router::default();
        assert_eq!(router.handle_event(select_peer("a", 5)), [Action::Forward("a".into())]);
        assert_eq!(router.handle_event(select_peer("a", 5)), []);
        let hedge = [Action::CommitLocally { is_hedge: true }];
        assert_eq!(router.handle_event(Event::HedgeTimerExpired), hedge);
        assert_eq!(router.handle_event(Event::CallFailed("a".into())), []);
        let expected = [Action::RestartHedgeTimer, Action::Forward("b".into())];
        assert_eq!(router.handle_event(select_peer("b", 9)), expected);
        assert_eq!(router.handle_event(Event::HedgeTimerExpired), hedge);
    }

    #[test]
    fn failure_of_a_replaced_committer_causes_no_hedge() {
        let mut router = Router::default();
        router.handle_event(select_peer("a", 0));
        assert_eq!(router.handle_event(select_peer("b", 0)), [Action::Forward("b".into())]);
        assert_eq!(router.handle_event(Event::CallFailed("a".into())), []);
        let hedge = [Action::CommitLocally { is_hedge: true }];
        assert_eq!(router.handle_event(Event::CallFailed("b".into())), hedge);
    }

    #[test]
    fn committer_forwards_its_own_commit_after_the_claim_of_another_node() {
        let mut router = Router::default();
        let select_self = Event::CommitterSelected(Selection { peer: None, claim_entry: 0 });
        assert_eq!(router.handle_event(select_self), [Action::CommitLocally { is_hedge: false }]);
        let expected = [Action::RestartHedgeTimer, Action::Forward("b".into())];
        assert_eq!(router.handle_event(select_peer("b", 9)), expected);
    }
}
