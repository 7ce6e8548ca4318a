//! Checks of the snapshot and generation numbers in responses.

use rustc_hash::FxHashMap;

use super::timeline::TableHistory;
use super::{Guarantee, Report, describe_call};
use crate::history::{Request, Response, Search, Selection, WriteKind};

pub fn check_freshness(table: &TableHistory, report: &mut Report) {
    for (call, snapshot) in table.iterate_fresh_reads() {
        let newest = table.newest_snapshot.get_before(call.sent_at).unwrap_or(0);
        if snapshot < newest {
            let problem = format!("snapshot {newest} was returned before the call was sent");
            report.add_call_violation(Guarantee::Freshness, call, problem);
        }
    }
    for call in &table.calls {
        let Some(pinned) = call.request.get_pinned_snapshot() else { continue };
        if call.response.get_snapshot().is_some_and(|snapshot| snapshot != pinned) {
            let problem = "the answer is not from the requested snapshot".to_owned();
            report.add_call_violation(Guarantee::SnapshotIsolation, call, problem);
        }
        if call.response.has_error_code("snapshot_not_found")
            && Some(pinned) <= table.newest_snapshot.get_before(call.sent_at)
            && !table.may_be_dropped_after(pinned, call.returned_at)
        {
            let problem = "the snapshot existed before the call was sent".to_owned();
            report.add_call_violation(Guarantee::Freshness, call, problem);
        }
    }
}

pub fn check_generations(table: &TableHistory, report: &mut Report) {
    let mut reads: Vec<_> = table
        .calls
        .iter()
        // A `get` names no generation.
        .filter(|call| {
            !matches!(call.request, Request::Search(Search { selection: Selection::Get(_), .. }))
        })
        .filter_map(|call| Some((call.response.get_generation()?, call)))
        .collect();
    reads.sort_by_key(|&(snapshot_and_generation, _)| snapshot_and_generation);
    for [previous, next] in reads.array_windows() {
        let ((previous_snapshot, previous_generation), previous_call) = *previous;
        let ((snapshot, generation), call) = *next;
        if generation == previous_generation {
            continue;
        }
        report.add_count("generations", usize::from(generation.is_some()));
        if snapshot == previous_snapshot
            || generation < previous_generation
                && !table.may_be_dropped_after(previous_snapshot, call.returned_at)
        {
            let problem = format!("the generation contradicts ({})", describe_call(previous_call));
            report.add_call_violation(Guarantee::Generation, call, problem);
        }
    }
}

pub fn check_commits(table: &TableHistory, report: &mut Report) {
    for write in &table.writes {
        let commits: Vec<_> = (write.calls.iter())
            .filter_map(|call| match call.response {
                Response::Commit(commit) => Some((call, commit)),
                _ => None,
            })
            .collect();
        let is_acknowledged = write.get_acknowledgement().is_some();
        report.add_count(&format!("writes, {:?}", write.write.kind), usize::from(is_acknowledged));
        report
            .add_count("writes, deferred", usize::from(is_acknowledged && write.write.is_deferred));
        report.add_count("writes, unacknowledged", usize::from(!is_acknowledged));
        report.add_count("writes, acknowledged repeatedly", usize::from(commits.len() > 1));
        let is_refused = write.calls.iter().all(|call| call.response.has_error_code("overloaded"));
        report.add_count("writes, refused with 429", usize::from(is_refused));
        let Some(&(first_call, first_commit)) = commits.first() else { continue };
        if Some(first_commit.snapshot) <= table.newest_snapshot.get_before(write.first_sent_at) {
            let problem = "the snapshot existed before the write was sent".to_owned();
            report.add_call_violation(Guarantee::Freshness, first_call, problem);
        }
        let compacted_rows = write.write.compaction.iter().flat_map(|compaction| &compaction.rows);
        let row_count = write.write.iterate_rows().chain(compacted_rows).count();
        if write.write.kind != WriteKind::Delete && first_commit.row_count != Some(row_count) {
            let problem = format!("the write has {row_count} rows");
            report.add_call_violation(Guarantee::Protocol, first_call, problem);
        }
        for (call, _) in commits.iter().filter(|(_, commit)| *commit != first_commit) {
            let problem = format!("the first answer was {first_commit:?}");
            report.add_call_violation(Guarantee::Idempotency, call, problem);
        }
    }
}

/// Only an answer with `searched_snapshot` is exempt, and only a single approximate search of the newest snapshot may have it.
pub fn check_repeated_searches(table: &TableHistory, report: &mut Report) {
    let mut first_answers = FxHashMap::default();
    for &call in &table.calls {
        let (Request::Search(search), Response::Answer(answer)) = (call.request, &call.response)
        else {
            continue;
        };
        if let Some(searched_snapshot) = answer.searched_snapshot {
            report.add_count("answers, kept across commits", 1);
            let is_speculative = search.snapshot.is_none()
                && !(search.exact || search.is_batched)
                && !matches!(search.selection, Selection::Get(_) | Selection::SimilarTo(_));
            if !is_speculative || searched_snapshot >= answer.snapshot {
                let problem =
                    format!("the answer must not have searched_snapshot {searched_snapshot}");
                report.add_call_violation(Guarantee::RepeatableSearch, call, problem);
            }
            continue;
        }
        let key = Search { snapshot: Some(answer.snapshot), is_batched: false, ..search };
        let (first_call, first_answer) = *first_answers.entry(key).or_insert((call, answer));
        report.add_count("answers, repeated", usize::from(!std::ptr::eq(call, first_call)));
        let mut pairs = first_answer.results.iter().zip(&answer.results);
        if let Some((first, result)) = pairs.find(|(first, result)| first != result) {
            let problem = format!("{result:?} was {first:?} in ({})", describe_call(first_call));
            report.add_call_violation(Guarantee::RepeatableSearch, call, problem);
        }
    }
}
