//! Checks a [`History`] against each guarantee.

mod answers;
mod availability;
mod damage;
mod files;
mod inspection;
mod model;
mod retention;
mod row_changes;
mod snapshots;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::history::{Call, History, Response};
pub use answers::MINIMUM_RECALL_QUERY_COUNT;
use model::Model;
use timeline::TableHistory;

/// A guarantee that a history can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    /// A search finds every row that is live in its snapshot.
    NoLostRow,
    /// An answer has no duplicate, deleted, uncommitted or unknown row.
    SnapshotIsolation,
    /// A write with an unknown outcome takes effect wholly, in one snapshot, or never.
    AtomicWrite,
    /// A repeated write commits once and returns the first answer.
    Idempotency,
    /// A call sees every snapshot that was returned before it was sent.
    Freshness,
    /// The generation is a function of the snapshot, and never decreases.
    Generation,
    /// Results are in order, with correct distances, files and columns.
    ResultValues,
    /// A search returns the same results whenever it reads the same snapshot, unless it reports `searched_snapshot`.
    RepeatableSearch,
    /// Mean recall@10 is at least 0.95 for each class of queries.
    Recall,
    /// A snapshot is readable for the retention period, expires in a later GC round, and is refused
    /// from then on.
    Retention,
    /// Data files are neither changed nor deleted.
    ImmutableFiles,
    /// A node that reaches the store serves calls, whatever happens to the other nodes.
    NeverBlocked,
    /// After the faults, rebuilds publish, files are indexed, snapshots expire and `verify` passes.
    Progress,
    /// Responses have the documented shapes, statuses and codes.
    Protocol,
    /// Damage to a stored object gives an error that names it, and a damaged index is rebuilt.
    DamageHandling,
    /// No process exits by itself or exceeds its memory limit.
    ProcessHealth,
    /// An update or a delete by filter changes exactly the rows that it selects, and undoes no other write.
    RowChanges,
}

#[derive(Debug, Default)]
pub struct Report {
    /// The description of the history's [`Damage`](crate::history::Damage).
    pub damage: Option<String>,
    pub violations: BTreeMap<Guarantee, Vec<String>>,
    /// How often each situation occurred. A check says nothing about a situation that did not.
    pub counts: BTreeMap<String, usize>,
    /// Mean recall@10 and the number of queries, by table and query class.
    pub recalls: BTreeMap<String, (f64, usize)>,
    /// The highest latency of a call to a node that had to serve it.
    pub maximum_latency: Duration,
}

/// Checks `history`. With a `latency_limit`, a slower call to an available node is a violation.
pub fn check_history(history: &History, latency_limit: Option<Duration>) -> Report {
    let damage = history.damage.as_ref().map(|damage| damage.description.clone());
    let mut report = Report { damage, ..Report::default() };
    for table_index in 0..history.tables.len() {
        let table = TableHistory::new(history, table_index);
        let mut model = Model::new(&table);
        snapshots::check_freshness(&table, &mut report);
        snapshots::check_generations(&table, &mut report);
        snapshots::check_commits(&table, &mut report);
        answers::check_answers(&table, &mut model, &mut report);
        files::check_files(&table, &model, &mut report);
        retention::check_retention(&table, &mut report);
        inspection::check_snapshot_listings(&table, &mut report);
        inspection::check_verifications(&table, &mut report);
        snapshots::check_repeated_searches(&table, &mut report);
        availability::check_errors(&table, &mut report);
        match &history.damage {
            Some(damage) => damage::check_damage_handling(&table, damage, &mut report),
            None => availability::check_progress(&table, &mut report),
        }
    }
    availability::check_never_blocked(history, latency_limit, &mut report);
    row_changes::check_row_changes(&history.row_changes, &mut report);
    availability::check_dropped_files(history, &mut report);
    availability::check_processes(history, &mut report);
    report.add_count("scans sent to peers", history.peer_scan_count);
    report.add_count("answers to load clients, unchecked", history.unrecorded_answer_count);
    report
}

impl Report {
    pub fn get_count(&self, situation: &str) -> usize {
        self.counts.get(situation).copied().unwrap_or(0)
    }

    fn add_count(&mut self, situation: &str, count: usize) {
        *self.counts.entry(situation.to_owned()).or_default() += count;
    }

    fn add_violation(&mut self, guarantee: Guarantee, description: String) {
        self.violations.entry(guarantee).or_default().push(description);
    }

    fn add_call_violation(&mut self, guarantee: Guarantee, call: &Call, problem: String) {
        self.add_violation(guarantee, format!("{problem}; {}", describe_call(call)));
    }
}

fn describe_call(call: &Call) -> String {
    let Call { node, table, sent_at, returned_at, request, response } = call;
    let response = match response {
        Response::Answer(answer) => {
            format!("snapshot {}, generation {:?}", answer.snapshot, answer.generation)
        }
        Response::Listing(listing) => format!("snapshot {}", listing.snapshot),
        Response::Sample(sample) => format!("snapshot {}", sample.snapshot),
        response => format!("{response:?}"),
    };
    format!("{sent_at:.3?}..{returned_at:.3?} node {node} table {table} {request:?} -> {response}")
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const EXAMPLE_COUNT: usize = 5;
        if let Some(damage) = &self.damage {
            writeln!(formatter, "{damage}:")?;
        }
        for (situation, count) in &self.counts {
            writeln!(formatter, "{count:>9}  {situation}")?;
        }
        for (class, (recall, query_count)) in &self.recalls {
            writeln!(formatter, "{recall:>9.4}  recall@10 of {query_count} queries, {class}")?;
        }
        let latency_seconds = self.maximum_latency.as_secs_f64();
        writeln!(formatter, "{latency_seconds:>9.3}  seconds, slowest call to an available node")?;
        for (guarantee, descriptions) in &self.violations {
            writeln!(formatter, "VIOLATED {guarantee:?}, {} times:", descriptions.len())?;
            for description in descriptions.iter().take(EXAMPLE_COUNT) {
                writeln!(formatter, "  {description}")?;
            }
        }
        if self.violations.is_empty() {
            writeln!(formatter, "no violation")?;
        }
        Ok(())
    }
}
