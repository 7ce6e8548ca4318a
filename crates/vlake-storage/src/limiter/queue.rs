//! Admits weighted items up to a limit, so that neither small nor large ones starve.
//!
//! An item sees every larger one in flight as if it had its own size (max-min fairness). So one row
//! does not wait for a bulk load. Among the items that fit, the oldest goes first.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

/// Items are grouped by the binary logarithm of their cost.
#[derive(Default)]
pub struct Queue {
    groups: BTreeMap<u32, Group>,
    next_sequence_number: u64,
}

#[derive(Default)]
struct Group {
    /// The cost of each waiting item and its signal, by sequence number.
    waiters: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
    admitted_count: u64,
    admitted_cost: u64,
}

/// An item that waits or is in flight.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub cost: u64,
    sequence_number: u64,
}

impl Queue {
    /// The receiver completes once [`Self::admit_waiters`] has admitted the item. `cost` is positive.
    pub fn insert(&mut self, cost: u64) -> (Ticket, oneshot::Receiver<()>) {
        let (ticket, (sender, receiver)) =
            (Ticket { cost, sequence_number: self.next_sequence_number }, oneshot::channel());
        self.next_sequence_number += 1;
        let group = self.groups.entry(cost.ilog2()).or_default();
        group.waiters.insert(ticket.sequence_number, (cost, sender));
        (ticket, receiver)
    }

    /// Returns whether the item had been admitted.
    pub fn remove(&mut self, ticket: Ticket) -> bool {
        let group = self.groups.get_mut(&ticket.cost.ilog2()).expect("groups are never removed");
        let is_admitted = group.waiters.remove(&ticket.sequence_number).is_none();
        if is_admitted {
            group.admitted_count -= 1;
            group.admitted_cost -= ticket.cost;
        }
        is_admitted
    }

    /// The last item may take the cost in flight beyond `limit`.
    pub fn admit_waiters(&mut self, limit: u64) {
        while let Some(key) = self.find_next_group(limit) {
            let group = self.groups.get_mut(&key).expect("the group has a waiter");
            let (_, (cost, sender)) = group.waiters.pop_first().expect("the group has a waiter");
            group.admitted_count += 1;
            group.admitted_cost += cost;
            sender.send(()).ok();
        }
    }

    pub fn get_admitted_cost(&self) -> u64 {
        self.groups.values().map(|group| group.admitted_cost).sum()
    }

    /// Whether more is in flight than `limit` and the one item that may exceed it.
    pub fn has_excess(&self, limit: u64) -> bool {
        let mean_costs = self
            .groups
            .values()
            .filter_map(|group| group.admitted_cost.checked_div(group.admitted_count));
        self.get_admitted_cost() >= limit + mean_costs.max().unwrap_or(0)
    }

    fn find_next_group(&self, limit: u64) -> Option<u32> {
        let candidates = self.groups.iter().filter_map(|(&key, group)| {
            let (&sequence_number, &(cost, _)) = group.waiters.first_key_value()?;
            let get_load = |group: &Group| group.admitted_cost.min(group.admitted_count * cost);
            let load: u64 = self.groups.values().map(get_load).sum();
            (load < limit).then_some((sequence_number, key))
        });
        candidates.min().map(|(_, key)| key)
    }
}
