//! Checks the snapshot listings, and the verifications that ran during the faults.

use rustc_hash::FxHashMap;

use super::timeline::TableHistory;
use super::{Guarantee, Report};
use crate::history::{Response, WriteKind};

/// A listing must have consecutive snapshots, each with the writes that were acknowledged in it.
pub fn check_snapshot_listings(table: &TableHistory, report: &mut Report) {
    let mut operations_by_snapshot: FxHashMap<u64, Vec<&str>> = FxHashMap::default();
    for write in &table.writes {
        let snapshot = write.get_acknowledgement().and_then(|call| call.response.get_snapshot());
        let operation = match write.write.kind {
            WriteKind::Append => "append",
            WriteKind::Upsert => "upsert",
            WriteKind::Register => "register_files",
            WriteKind::Compact => "replace_files",
            WriteKind::Delete => "delete",
            WriteKind::Drop => "drop_table",
        };
        if let Some(snapshot) = snapshot {
            operations_by_snapshot.entry(snapshot).or_default().push(operation);
        }
    }
    for call in &table.calls {
        let Response::SnapshotListing(listing) = &call.response else { continue };
        report.add_count("listed snapshots", listing.snapshots.len());
        if !listing.snapshots.is_sorted_by(|newer, older| newer.snapshot == older.snapshot + 1) {
            let problem = "the snapshots are not consecutive".to_owned();
            report.add_call_violation(Guarantee::Protocol, call, problem);
        }
        for listed in &listing.snapshots {
            let mut expected = operations_by_snapshot.get(&listed.snapshot).into_iter().flatten();
            if !expected.all(|name| listed.operations.iter().any(|it| it == name)) {
                let problem = format!("{listed:?} lacks a write that was acknowledged in it");
                report.add_call_violation(Guarantee::NoLostRow, call, problem);
            }
        }
    }
}

/// GC runs meanwhile, and must not delete an object of a retained snapshot.
pub fn check_verifications(table: &TableHistory, report: &mut Report) {
    for call in table.calls.iter().filter(|call| call.sent_at < table.history.faults_ended_at) {
        let Response::Verification { problems } = &call.response else { continue };
        report.add_count("verifications during the faults", 1);
        if !problems.is_empty() {
            let problem = "a retained snapshot is incomplete".to_owned();
            report.add_call_violation(Guarantee::Retention, call, problem);
        }
    }
}
