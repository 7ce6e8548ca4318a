//! Checks that calls succeed where they must, and that background work resumes after the faults.

use std::time::Duration;

use super::timeline::{TableHistory, Watermark};
use super::{Guarantee, Report};
use crate::history::{Call, Episode, Fault, History, Request, Response, Search};

/// Checks that each error is one that the API allows for its request, and that a request that has
/// to be refused is.
pub fn check_errors(table: &TableHistory, report: &mut Report) {
    for call in &table.calls {
        let is_pinned = call.request.get_pinned_snapshot().is_some();
        let is_allowed = match &call.response {
            Response::Malformed(_) => false,
            Response::Error { status, code, has_retry_after, .. } => {
                report.add_count(&format!("errors, {status} {code}"), 1);
                match (status, code.as_str()) {
                    (429, "overloaded") | (503, "unavailable") => *has_retry_after,
                    (404, "snapshot_not_found") | (410, "snapshot_expired") => is_pinned,
                    (400, "invalid_argument") => call.request == Request::InvalidAppend,
                    (409, "idempotency_key_reused") => {
                        matches!(call.request, Request::ReusedKey(_))
                    }
                    (404, "table_not_found") => may_be_missing(table, call),
                    (409, "table_exists") => call.request == Request::Create,
                    (500, "data_loss") => table.history.damage.is_some(),
                    _ => false,
                }
            }
            Response::Lost(_) => true,
            _ => !matches!(call.request, Request::InvalidAppend | Request::ReusedKey(_)),
        };
        if !is_allowed {
            let problem = "the API does not allow this response".to_owned();
            report.add_call_violation(Guarantee::Protocol, call, problem);
        }
    }
}

/// Whether `call` overlaps the time from a drop until the table was created again.
fn may_be_missing(table: &TableHistory, call: &Call) -> bool {
    let earlier_drops = table.iterate_drops().filter(|drop| drop.first_sent_at < call.returned_at);
    let Some(drop) = earlier_drops.last() else { return false };
    let Some(acknowledgement) = drop.get_acknowledgement() else { return true };
    !table.calls.iter().any(|other| {
        other.request == Request::Create
            && other.response.is_success()
            && other.sent_at > acknowledgement.returned_at
            && other.returned_at < call.sent_at
    })
}

pub fn check_never_blocked(history: &History, limit: Option<Duration>, report: &mut Report) {
    let (mut refused_burst_call, mut has_accepted_burst_call) = (None, false);
    report.add_count("requests that the store stalled", history.store_stalls.len());
    for call in &history.calls {
        let is_burst =
            matches!(call.request, Request::Write(index) if history.writes[index].is_burst);
        has_accepted_burst_call |= is_burst && call.response.is_success();
        let is_excused = history.episodes.iter().any(|episode| {
            let overlaps =
                call.sent_at < episode.recovered_at && episode.started_at < call.returned_at;
            overlaps && !episode.is_available(call.node)
        });
        if is_excused {
            continue;
        }
        if is_burst && call.response.has_error_code("overloaded") {
            refused_burst_call = Some(call);
        }
        if matches!(call.response, Response::Lost(_) | Response::Error { status: 503, .. }) {
            let stall = find_longest_stall(history, call);
            let problem = format!(
                "the node was running and reached the store, whose longest stall meanwhile took {stall:.3?}"
            );
            report.add_call_violation(Guarantee::NeverBlocked, call, problem);
        } else if limit.is_some() && call.response.has_error_code("overloaded") && !is_burst {
            let problem = "a node that can meet a latency limit is not out of capacity".to_owned();
            report.add_call_violation(Guarantee::NeverBlocked, call, problem);
        } else if has_bounded_work(call.request) {
            let latency = call.returned_at - call.sent_at;
            report.maximum_latency = report.maximum_latency.max(latency);
            if limit.is_some_and(|limit| latency > limit) {
                let problem = format!("the call took {latency:.3?}");
                report.add_call_violation(Guarantee::NeverBlocked, call, problem);
            }
        }
    }
    if let Some(call) = refused_burst_call.filter(|_| !has_accepted_burst_call) {
        let problem = "no append of any burst was accepted".to_owned();
        report.add_call_violation(Guarantee::NeverBlocked, call, problem);
    }
    for episode in &history.episodes {
        check_work_during_episode(history, episode, report);
    }
}

/// A stall excuses no call, but helps to find the cause of its failure.
fn find_longest_stall(history: &History, call: &Call) -> Duration {
    let stalls = history.store_stalls.iter();
    let overlapping = stalls.filter(|it| it.start < call.returned_at && call.sent_at < it.end);
    overlapping.map(|stall| stall.end - stall.start).max().unwrap_or_default()
}

/// The latency limit does not apply to a request that reads the whole table, or waits for a rebuild.
fn has_bounded_work(request: Request) -> bool {
    !matches!(
        request,
        Request::Gc
            | Request::Verify
            | Request::Flush
            | Request::Search(Search { exact: true, .. })
    )
}

/// Each available node must have completed a write and a search while the faults held.
fn check_work_during_episode(history: &History, episode: &Episode, report: &mut Report) {
    for (_, fault) in &episode.faults {
        report.add_count(&format!("faults, {fault:?}"), usize::from(*fault != Fault::External));
    }
    for node in (0..history.serving_node_count).filter(|&node| episode.is_available(node)) {
        let calls = history.calls.iter().filter(|call| {
            let is_inside =
                [call.sent_at, call.returned_at].iter().all(|t| episode.held.contains(t));
            call.node == node && is_inside
        });
        let has_commit = calls.clone().any(|call| matches!(call.response, Response::Commit(_)));
        let has_answer = calls.clone().any(|call| matches!(call.response, Response::Answer(_)));
        if !(has_commit && has_answer) {
            let description = format!("node {node} completed no write or no search in {episode:?}");
            report.add_violation(Guarantee::NeverBlocked, description);
        }
    }
}

/// Checks the state that the run waited for after the faults.
pub fn check_progress(table: &TableHistory, report: &mut Report) {
    let mut add_problem = |problem: String| {
        report.add_violation(Guarantee::Progress, format!("table {}: {problem}", table.table.name));
    };
    let mut responses = table.calls.iter().rev().map(|call| &call.response);
    match responses.clone().find(|response| matches!(response, Response::Verification { .. })) {
        Some(Response::Verification { problems }) if problems.is_empty() => {}
        response => add_problem(format!("verify returned {response:?}")),
    }
    let Some(Response::Status(status)) =
        responses.find(|response| matches!(response, Response::Status(_)))
    else {
        return add_problem("no status call succeeded".to_owned());
    };
    if table.table.is_recreated {
        return;
    }
    if status.uncovered_file_count > 0 {
        add_problem(format!("files stay uncovered: {status:?}"));
    }
    if status.tombstone_count > 0 {
        add_problem(format!("tombstones do not retire: {status:?}"));
    }
    let snapshot = table.newest_snapshot.get_before(table.history.faults_ended_at).unwrap_or(0);
    if status.oldest_snapshot < snapshot {
        add_problem(format!("snapshots before {snapshot} do not expire: {status:?}"));
    }
    let generations = Watermark::new(&table.calls, |response| response.get_generation()?.1);
    for call in table.calls.iter().filter(|call| call.request == Request::Rebuild) {
        if call.response.is_success() && status.generation <= generations.get_before(call.sent_at) {
            add_problem(format!("no generation follows the rebuild request at {:?}", call.sent_at));
        }
    }
    for write in table.writes.iter().filter(|write| write.write.has_idempotency_key) {
        if write.get_acknowledgement().is_none() {
            add_problem(format!("write {} was retried and never acknowledged", write.index));
        }
    }
}

pub fn check_dropped_files(history: &History, report: &mut Report) {
    for path in &history.uncollected_files {
        report.add_violation(Guarantee::Progress, format!("{path} outlives its dropped table"));
    }
}

pub fn check_processes(history: &History, report: &mut Report) {
    for process in &history.processes {
        if process.unexpected_exit.is_some()
            || process.peak_resident_bytes > process.memory_limit_bytes
        {
            report.add_violation(Guarantee::ProcessHealth, format!("{process:?}"));
        }
    }
}
