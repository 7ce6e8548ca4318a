//! Each test shows that a correct history passes, and that one change to it violates a guarantee.

mod script;

use std::time::Duration;

use super::{Guarantee, check_history};
use crate::history::{
    CacheState, Commit, Damage, Direction, Episode, Fault, FileRead, GcRound, ListedFile,
    ListedSnapshot, Listing, Neighbor, ProcessReport, Request, Response, Row, Sample, SampledRow,
    Search, Selection, SnapshotListing, WriteKind,
};
use crate::vectors::Query;
use script::{Script, create_error};

/// Asserts that `script` passes, and that it violates only `expected` after `corrupt`.
#[track_caller]
fn assert_detects(expected: Guarantee, script: &Script, corrupt: impl FnOnce(&mut Script)) {
    assert_eq!(script.list_violations(), []);
    let mut script = script.clone();
    corrupt(&mut script);
    assert_eq!(script.list_violations(), [expected]);
}

fn create_exact_search(query: Query) -> Search {
    Search { exact: true, ..Search::new(query) }
}

#[test]
fn exact_search_that_omits_a_row_is_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Similar(0)));
    assert_detects(Guarantee::NoLostRow, &script, |script| {
        let nearest = script.get_last_answer().results[0].id;
        script.forget_row(nearest);
        script.add_search(create_exact_search(Query::Similar(0)));
    });
}

#[test]
fn row_that_is_missing_from_the_index_is_detected() {
    assert_detects(Guarantee::NoLostRow, &Script::new(), |script| {
        script.forget_row(7);
        script.add_search(Search::new(Query::Row(7)));
    });
}

#[test]
fn missed_row_is_excused_only_by_an_approximate_search_of_the_same_snapshot() {
    let mut script = Script::new();
    let (search, wide_search) =
        (Search::new(Query::Row(7)), Search { k: 1000, ..Search::new(Query::Row(7)) });
    script.add_search(Search { k: 11, ..search });
    script.get_last_call().request = Request::Search(search);
    script.get_last_answer().results.remove(0);
    script.add_search(wide_search);
    assert_detects(Guarantee::NoLostRow, &script, |script| {
        script.get_last_call().request = Request::Search(Search { exact: true, ..wide_search });
    });
    assert_detects(Guarantee::NoLostRow, &script, |script| {
        script.snapshot += 1;
        script.get_last_answer().snapshot += 1;
    });
}

/// Returns a script whose last write is a deferred append of the row with id and serial 100.
fn create_script_with_deferred_row() -> Script {
    let mut script = Script::new();
    script.add_write(WriteKind::Append, &[100]);
    script.history.writes[1].is_deferred = true;
    script
}

#[test]
fn deferred_row_that_is_invisible_after_a_flush_is_detected() {
    let mut script = create_script_with_deferred_row();
    script.forget_row(100);
    (script.file_count, script.row_count) = (1, 100);
    script.add_search(create_exact_search(Query::Row(100)));
    assert_detects(Guarantee::NoLostRow, &script, |script| {
        let commit = Commit { snapshot: script.snapshot, row_count: None };
        script.add_call(Request::Flush, Response::Flush(commit));
    });
}

#[test]
fn deferred_row_that_escapes_a_later_delete_is_detected() {
    let mut script = create_script_with_deferred_row();
    let mut faulty_server = script.clone();
    faulty_server.add_search(Search::new(Query::Row(100)));
    script.add_write(WriteKind::Delete, &[100]);
    script.add_search(create_exact_search(Query::Row(100)));
    script.snapshot += 1;
    script.add_search(Search::new(Query::Row(100)));
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        script.get_last_answer().results = faulty_server.get_last_answer().results.clone();
    });
}

#[test]
fn answer_with_too_few_results_is_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Similar(0)));
    assert_detects(Guarantee::NoLostRow, &script, |script| {
        script.get_last_answer().results.pop();
    });
}

#[test]
fn duplicate_and_unknown_rows_are_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Similar(0)));
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        let results = &mut script.get_last_answer().results;
        results[1] = results[0].clone();
    });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        script.get_last_answer().results[3].id = 123_456;
    });
}

#[test]
fn row_that_a_delete_upsert_or_drop_hides_is_detected() {
    for kind in [WriteKind::Delete, WriteKind::Upsert, WriteKind::Drop] {
        let mut script = Script::new();
        script.history.tables[0].is_recreated = true;
        script.add_search(Search::new(Query::Row(7)));
        let old_results = script.get_last_answer().results.clone();
        script.add_write(kind, &[7]);
        script.add_search(Search::new(Query::Row(7)));
        assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
            script.get_last_answer().results = old_results;
        });
    }
}

#[test]
fn row_from_a_later_snapshot_is_detected() {
    let mut script = Script::new();
    let old_snapshot = script.snapshot;
    script.add_write(WriteKind::Append, &[100]);
    script.add_search(Search { snapshot: Some(script.snapshot), ..Search::new(Query::Row(100)) });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        script.get_last_answer().snapshot = old_snapshot;
        let search = Search { snapshot: Some(old_snapshot), ..Search::new(Query::Row(100)) };
        script.get_last_call().request = Request::Search(search);
    });
}

#[test]
fn answer_from_another_snapshot_than_the_pinned_one_is_detected() {
    let mut script = Script::new();
    script.add_search(Search { snapshot: Some(script.snapshot), ..Search::new(Query::Row(0)) });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        script.snapshot += 1;
        script.get_last_answer().snapshot += 1;
    });
}

#[test]
fn concurrent_upserts_in_one_snapshot_leave_one_row() {
    let mut script = Script::new();
    script.add_write(WriteKind::Upsert, &[100, 7]);
    let first_sent_at = script.get_last_call().sent_at;
    script.add_search(Search { k: 1000, ..Search::new(Query::Row(0)) });
    let first_results = script.get_last_answer().results.clone();
    script.history.calls.pop();
    script.snapshot -= 1;
    script.add_write(WriteKind::Upsert, &[101, 102, 7]);
    script.get_last_call().sent_at = first_sent_at;
    script.add_search(Search { k: 1000, ..Search::new(Query::Row(0)) });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        let results = &mut script.get_last_answer().results;
        results.extend(first_results.into_iter().filter(|result| result.id == 7));
        results.sort_by(|left, right| left.distance.total_cmp(&right.distance));
    });
}

#[test]
fn unacknowledged_append_may_be_absent_but_not_partial_or_undone() {
    let mut script = Script::new();
    script.add_write(WriteKind::Append, &[100, 101]);
    script.get_last_call().response = Response::Lost("timeout".into());
    script.history.episodes.push(script.create_episode(Fault::Pause));
    let mut absent = script.clone();
    absent.file_count -= 1;
    absent.row_count -= 2;
    for id in [100, 101] {
        absent.forget_row(id);
        absent.add_search(create_exact_search(Query::Row(id)));
    }
    assert_eq!(absent.list_violations(), []);

    script.add_search(Search { k: 1, ..Search::new(Query::Row(100)) });
    for (forgotten_id, later_commit_count) in [(101, 0), (100, 1)] {
        assert_detects(Guarantee::AtomicWrite, &script, |script| {
            script.forget_row(forgotten_id);
            script.snapshot += later_commit_count;
            script.add_search(create_exact_search(Query::Row(forgotten_id)));
        });
    }
}

#[test]
fn partial_unacknowledged_delete_is_detected() {
    let mut script = Script::new();
    script.add_write(WriteKind::Delete, &[7]);
    script.get_last_call().response = create_error(503, "unavailable");
    script.history.episodes.push(script.create_episode(Fault::CutFromStore));
    script.add_search(Search { k: 1, ..create_exact_search(Query::Row(7)) });
    script.add_search(Search { k: 1, ..Search::new(Query::Row(8)) });
    assert_detects(Guarantee::AtomicWrite, &script, |script| {
        script.history.writes.last_mut().unwrap().hidden_ids.push(8);
    });
}

#[test]
fn repeated_write_with_another_answer_or_file_is_detected() {
    let mut script = Script::new();
    script.add_write(WriteKind::Append, &[100]);
    let first_call = script.get_last_call().clone();
    script.add_call(first_call.request, first_call.response);
    assert_detects(Guarantee::Idempotency, &script, |script| {
        let Response::Commit(commit) = &mut script.get_last_call().response else { unreachable!() };
        commit.snapshot += 1;
        script.snapshot += 1;
    });
    assert_detects(Guarantee::Idempotency, &script, |script| script.file_count += 1);
    script.add_search(Search::new(Query::Row(100)));
    script.add_search(create_exact_search(Query::Row(100)));
    assert_detects(Guarantee::Idempotency, &script, |script| {
        script.get_last_answer().results[0].file = "table/data/copy".into();
    });
}

#[test]
fn missing_file_or_row_in_the_status_is_detected() {
    assert_detects(Guarantee::NoLostRow, &Script::new(), |script| script.file_count -= 1);
    assert_detects(Guarantee::NoLostRow, &Script::new(), |script| script.row_count -= 1);
}

#[test]
fn wrong_deleted_rows_in_a_listing_are_detected() {
    let mut script = Script::new();
    script.add_write(WriteKind::Delete, &[7]);
    script.add_search(Search::new(Query::Row(0)));
    let (snapshot, path) = (script.snapshot, script.get_last_answer().results[0].file.clone());
    let create_listing = |deleted_rows| {
        let files = vec![ListedFile { path: path.clone(), deleted_rows }];
        Response::Listing(Listing { snapshot, files })
    };
    script.add_call(Request::ListFiles { offset: 0, snapshot: None }, create_listing(vec![7]));
    for (guarantee, deleted_rows) in
        [(Guarantee::NoLostRow, vec![7, 8]), (Guarantee::SnapshotIsolation, vec![])]
    {
        assert_detects(guarantee, &script, |script| {
            script.get_last_call().response = create_listing(deleted_rows);
        });
    }
}

#[test]
fn listing_of_another_snapshot_than_the_pinned_one_is_detected() {
    let mut script = Script::new();
    let pinned = script.snapshot;
    script.add_write(WriteKind::Delete, &[7]);
    let create_listing = |snapshot| Response::Listing(Listing { snapshot, files: Vec::new() });
    let request = Request::ListFiles { offset: 0, snapshot: Some(pinned) };
    script.add_call(request, create_listing(pinned));
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        script.get_last_call().response = create_listing(pinned + 1);
    });
}

#[test]
fn repeated_drop_that_removes_the_next_table_is_detected() {
    let mut script = Script::new();
    script.history.tables[0].is_recreated = true;
    script.add_write(WriteKind::Drop, &[]);
    let drop = script.get_last_call().request;
    script.add_call(Request::Create, Response::Accepted);
    script.add_call(drop, Response::Accepted);
    assert_detects(Guarantee::Protocol, &script, |script| {
        script.add_call(Request::Status, create_error(404, "table_not_found"));
    });
}

#[test]
fn stale_read_is_detected_unless_it_overlaps_the_newer_one() {
    let mut script = Script::new();
    script.snapshot += 1;
    script.add_status();
    let status_sent_at = script.get_last_call().sent_at;
    script.add_search(Search::new(Query::Row(0)));
    script.get_last_answer().snapshot -= 1;
    let sent_at = std::mem::replace(&mut script.get_last_call().sent_at, status_sent_at);
    assert_detects(Guarantee::Freshness, &script, |script| {
        script.get_last_call().sent_at = sent_at
    });
}

#[test]
fn write_into_an_existing_snapshot_is_detected() {
    assert_detects(Guarantee::Freshness, &Script::new(), |script| {
        script.snapshot -= 1;
        script.add_write(WriteKind::Append, &[100]);
    });
}

#[test]
fn existing_snapshot_that_is_not_found_is_detected() {
    let mut script = Script::new();
    let pin = |snapshot| Request::Search(Search { snapshot, ..Search::new(Query::Row(0)) });
    script.add_call(pin(Some(script.snapshot + 1)), create_error(404, "snapshot_not_found"));
    assert_detects(Guarantee::Freshness, &script, |script| {
        script.get_last_call().request = pin(Some(script.snapshot));
    });
}

#[test]
fn generation_that_differs_in_one_snapshot_or_decreases_is_detected() {
    let mut script = Script::new();
    script.add_status();
    assert_detects(Guarantee::Generation, &script, |script| script.generation = Some(2));
    assert_detects(Guarantee::Generation, &script, |script| {
        script.snapshot += 1;
        script.generation = None;
    });
}

#[test]
fn row_outside_the_selection_and_omitted_row_of_an_id_are_detected() {
    let mut script = Script::new();
    let search = Search::new(Query::Row(7));
    script.add_search(search);
    let set_selection = |script: &mut Script, selection| {
        script.get_last_call().request = Request::Search(Search { selection, ..search });
    };
    let query_row = Selection::SimilarTo(Row { id: 7, serial: 7 });
    for selection in [Selection::GroupsBelow(7), Selection::Id(7), query_row] {
        assert_detects(Guarantee::ResultValues, &script, |script| set_selection(script, selection));
    }
    assert_detects(Guarantee::NoLostRow, &script, |script| {
        set_selection(script, Selection::Get(8));
        script.get_last_answer().results.clear();
    });
}

#[test]
fn wrong_order_distance_column_or_file_is_detected() {
    let mut script = Script::new();
    let query = Query::Similar(0);
    script.add_search(Search { rescore: true, reads_serial_column: true, ..Search::new(query) });
    let corruptions: [fn(&mut Vec<Neighbor>); 4] = [
        |results| results.swap(0, 5),
        |results| results[0].distance -= 0.001,
        |results| results[0].serial = None,
        |results| results[9].file = "other/data/0".into(),
    ];
    for corrupt in corruptions {
        assert_detects(Guarantee::ResultValues, &script, |script| {
            corrupt(&mut script.get_last_answer().results);
        });
    }
}

#[test]
fn low_recall_of_one_query_class_is_detected() {
    let mut script = Script::new();
    for serial in 0..1000 {
        script.add_search(Search::new(Query::Similar(serial)));
    }
    assert_detects(Guarantee::Recall, &script, |script| {
        for serial in 0..100 {
            let search = Search::new(Query::CrossModal(serial));
            script.add_search(Search { k: 11, ..search });
            script.get_last_call().request = Request::Search(search);
            script.get_last_answer().results.remove(0);
        }
    });
}

#[test]
fn wrong_snapshot_listing_is_detected() {
    let mut script = Script::new();
    script.add_write(WriteKind::Delete, &[1]);
    let add_listing = |script: &mut Script, snapshots: &[(u64, &str)]| {
        let describe = |&(snapshot, name): &(u64, &str)| ListedSnapshot {
            snapshot,
            operations: vec![name.to_owned()],
        };
        let snapshots = snapshots.iter().map(describe).collect();
        let listing = SnapshotListing { oldest_snapshot: 0, snapshots };
        script.add_call(Request::ListSnapshots, Response::SnapshotListing(listing));
    };
    add_listing(&mut script, &[(3, "delete"), (2, "append"), (1, "create_table")]);
    for (expected, snapshots) in [
        (Guarantee::Freshness, [(2, "append"), (1, "create_table")]),
        (Guarantee::Protocol, [(3, "delete"), (1, "create_table")]),
        (Guarantee::NoLostRow, [(3, "checkpoint"), (2, "append")]),
    ] {
        assert_detects(expected, &script, |script| add_listing(script, &snapshots));
    }
}

#[test]
fn wrong_sampled_row_is_detected() {
    let mut script = Script::new();
    let add_sample = |script: &mut Script, file: &str, row, serial| {
        let vector = script.history.tables[0].encode_row_vector(serial);
        let rows = vec![SampledRow { file: file.to_owned(), row, vector }];
        let sample = Sample { snapshot: script.snapshot, rows };
        script.add_call(Request::Sample, Response::Sample(sample));
    };
    let add_second_file = |script: &mut Script| {
        script.add_write(WriteKind::Append, &[100]);
        script.add_search(Search::new(Query::Row(100)));
    };
    script.add_search(Search::new(Query::Row(0)));
    add_sample(&mut script, "table/data/0", 7, 7);
    assert_detects(Guarantee::ResultValues, &script, |script| {
        add_sample(script, "table/data/0", 7, 8);
    });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        add_sample(script, "table/data/1", 0, 100);
        add_second_file(script);
    });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        script.add_write(WriteKind::Delete, &[7]);
        add_sample(script, "table/data/0", 7, 7);
    });
}

#[test]
fn problem_that_verify_finds_during_the_faults_is_detected() {
    assert_detects(Guarantee::Retention, &Script::new(), |script| {
        let problems = vec!["missing".to_owned()];
        script.history.faults_ended_at = Duration::from_millis(1);
        script.add_call(Request::Verify, Response::Verification { problems });
        script.get_last_call().sent_at = Duration::ZERO;
    });
}

#[test]
fn early_expiry_is_detected() {
    let mut script = Script::new();
    let (snapshot, retention) = (script.snapshot, script.history.tables[0].retention);
    script.add_write(WriteKind::Append, &[100]);
    script.time += retention;
    let search = Search { snapshot: Some(snapshot), ..Search::new(Query::Row(0)) };
    let gc_round = GcRound { oldest_snapshot: snapshot + 1, deleted_object_count: 0 };
    for (request, response) in [
        (Request::Search(search), create_error(410, "snapshot_expired")),
        (Request::Gc, Response::Gc(gc_round)),
    ] {
        let mut script = script.clone();
        script.add_call(request, response);
        assert_detects(Guarantee::Retention, &script, |script| {
            script.get_last_call().sent_at -= retention / 2;
            script.get_last_call().returned_at -= retention / 2;
        });
    }
}

#[test]
fn answer_from_an_expired_snapshot_is_detected() {
    let mut script = Script::new();
    script.add_search(Search { snapshot: Some(script.snapshot), ..Search::new(Query::Row(0)) });
    let pinned_call = script.get_last_call().clone();
    script.snapshot += 1;
    script.time += script.history.tables[0].retention;
    let gc_round = GcRound { oldest_snapshot: script.snapshot, deleted_object_count: 0 };
    script.add_call(Request::Gc, Response::Gc(gc_round));
    assert_detects(Guarantee::Retention, &script, |script| {
        script.add_call(pinned_call.request, pinned_call.response);
    });
}

#[test]
fn changed_or_deleted_data_file_is_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Row(0)));
    let path = script.get_last_answer().results[0].file.clone();
    script.history.file_reads = vec![FileRead { path, checksum: Some(1) }; 2];
    for checksum in [Some(2), None] {
        assert_detects(Guarantee::ImmutableFiles, &script, |script| {
            script.history.file_reads[1].checksum = checksum;
        });
    }
}

#[test]
fn failure_of_an_available_node_is_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Row(0)));
    script.add_call(Request::Status, create_error(503, "unavailable"));
    script.history.episodes.push(script.create_episode(Fault::Kill(CacheState::Empty)));
    assert_detects(Guarantee::NeverBlocked, &script, |script| {
        script.history.episodes[0].faults = vec![(0, Fault::CutFromPeers(Direction::Both))];
    });
}

#[test]
fn deadline_that_is_missed_during_a_stall_of_the_store_is_a_violation() {
    let (mut script, second) = (Script::new(), Duration::from_secs(1));
    script.time += 60 * second;
    let sent_at = script.time;
    script.history.store_stalls = vec![sent_at..sent_at + second];
    assert_detects(Guarantee::NeverBlocked, &script, |script| {
        script.add_call(Request::Status, create_error(503, "unavailable"));
        script.get_last_call().returned_at = sent_at + 3 * second;
    });
}

#[test]
fn work_that_waits_for_a_paused_peer_is_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Row(0)));
    let episode =
        Episode { faults: vec![(1, Fault::Pause)], ..script.create_episode(Fault::Pause) };
    script.history.episodes.push(episode);
    assert_detects(Guarantee::NeverBlocked, &script, |script| {
        script.history.episodes[0].held.end = script.get_last_call().sent_at;
    });
}

#[test]
fn slow_call_is_detected_only_with_a_latency_limit() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Row(0)));
    script.get_last_call().returned_at += Duration::from_secs(4);
    assert_eq!(script.list_violations(), []);
    let report = check_history(&script.finish_history(), Some(Duration::from_secs(3)));
    assert_eq!(report.violations.into_keys().collect::<Vec<_>>(), [Guarantee::NeverBlocked]);
}

#[test]
fn missing_progress_is_detected() {
    let mut script = Script::new();
    script.add_status();
    script.add_call(Request::Rebuild, Response::Accepted);
    script.snapshot += 1;
    script.generation = Some(2);
    assert_detects(Guarantee::Progress, &script, |script| script.generation = Some(1));
    assert_detects(Guarantee::Progress, &script, |script| script.uncovered_file_count = 1);
    assert_detects(Guarantee::Progress, &script, |script| script.tombstone_count = 1);
    assert_detects(Guarantee::Progress, &script, |script| script.problems.push("missing".into()));
    assert_detects(Guarantee::Progress, &script, |script| {
        script.history.faults_ended_at = script.time;
    });
    assert_detects(Guarantee::Progress, &script, |script| {
        script.add_write(WriteKind::Delete, &[1]);
        script.history.writes.last_mut().unwrap().has_idempotency_key = true;
        script.get_last_call().response = create_error(429, "overloaded");
    });
}

#[test]
fn undocumented_response_is_detected() {
    let search = Request::Search(Search::new(Query::Row(0)));
    for response in [
        create_error(500, "internal"),
        create_error(410, "snapshot_expired"),
        create_error(404, "table_not_found"),
        Response::Malformed("no field snapshot".into()),
    ] {
        assert_detects(Guarantee::Protocol, &Script::new(), |script| {
            script.add_call(search, response);
        });
    }
}

#[test]
fn crash_or_excess_memory_is_detected() {
    let mut script = Script::new();
    script.history.processes.push(ProcessReport {
        node: 0,
        unexpected_exit: None,
        peak_resident_bytes: 100,
        memory_limit_bytes: 100,
    });
    assert_detects(Guarantee::ProcessHealth, &script, |script| {
        script.history.processes[0].peak_resident_bytes += 1;
    });
    assert_detects(Guarantee::ProcessHealth, &script, |script| {
        script.history.processes[0].unexpected_exit = Some("SIGSEGV".into());
    });
}

#[test]
fn repeated_search_with_other_results_is_detected() {
    let mut script = Script::new();
    script.add_search(Search::new(Query::Similar(0)));
    script.add_search(Search { snapshot: Some(script.snapshot), ..Search::new(Query::Similar(0)) });
    assert_detects(Guarantee::RepeatableSearch, &script, |script| {
        script.get_last_answer().results[9].distance += 1e-4;
    });
}

#[test]
fn kept_answer_is_exempt_only_from_being_repeatable() {
    let mut script = Script::new();
    script.add_search(Search { snapshot: Some(script.snapshot), ..Search::new(Query::Similar(0)) });
    script.add_search(Search::new(Query::Similar(0)));
    let answer = script.get_last_answer();
    answer.results[9].distance += 1e-4;
    answer.searched_snapshot = Some(answer.snapshot - 1);
    assert_detects(Guarantee::RepeatableSearch, &script, |script| {
        script.get_last_answer().searched_snapshot = None;
    });
    assert_detects(Guarantee::RepeatableSearch, &script, |script| {
        script.get_last_answer().searched_snapshot = Some(script.snapshot);
    });
    assert_detects(Guarantee::RepeatableSearch, &script, |script| {
        let search = Search { snapshot: Some(script.snapshot), ..Search::new(Query::Similar(0)) };
        script.get_last_call().request = Request::Search(search);
    });
    assert_detects(Guarantee::SnapshotIsolation, &script, |script| {
        let results = &mut script.get_last_answer().results;
        results[1] = results[0].clone();
    });
}

#[test]
fn unclear_or_permanent_error_after_damage_is_detected() {
    let mut script = Script::new();
    let (description, path) = (String::new(), "table/objects/1.base".to_owned());
    let message = format!("{path} has a wrong checksum");
    script.history.damage = Some(Damage { description, paths: vec![path], is_recomputable: true });
    let search = Search::new(Query::Row(0));
    let code = "data_loss".to_owned();
    let error = Response::Error { status: 500, code, message, has_retry_after: false };
    script.add_call(Request::Search(search), error);
    script.add_search(search);
    assert_detects(Guarantee::DamageHandling, &script, |script| {
        script.history.calls.pop();
    });
    assert_detects(Guarantee::DamageHandling, &script, |script| {
        script.history.calls[1].response = create_error(500, "data_loss");
    });
}

#[test]
fn late_expiry_is_detected() {
    let mut script = Script::new();
    script.add_write(WriteKind::Append, &[100]);
    script.time += Duration::from_secs(14);
    let create_round =
        |oldest_snapshot| Response::Gc(GcRound { oldest_snapshot, deleted_object_count: 0 });
    script.add_call(Request::Gc, create_round(script.snapshot - 1));
    assert_detects(Guarantee::Retention, &script, |script| {
        script.get_last_call().response = create_round(script.snapshot - 2);
    });
}

#[test]
fn acceptance_of_an_invalid_append_or_a_reused_key_is_detected() {
    for (request, refusal) in [
        (Request::InvalidAppend, create_error(400, "invalid_argument")),
        (Request::ReusedKey(0), create_error(409, "idempotency_key_reused")),
    ] {
        let mut script = Script::new();
        script.add_call(request, refusal);
        assert_detects(Guarantee::Protocol, &script, |script| {
            script.get_last_call().response = Response::Accepted;
        });
    }
}

#[test]
fn refusal_for_overload_is_detected_only_with_a_latency_limit() {
    let mut script = Script::new();
    script.add_call(Request::Status, create_error(429, "overloaded"));
    assert_eq!(script.list_violations(), []);
    let report = check_history(&script.finish_history(), Some(Duration::from_secs(3)));
    assert_eq!(Vec::from_iter(report.violations.into_keys()), [Guarantee::NeverBlocked]);
}

#[test]
fn burst_append_may_be_refused_but_not_late() {
    let mut script = Script::new();
    script.add_write(WriteKind::Append, &[]);
    let write = script.history.writes.last_mut().unwrap();
    (write.is_burst, write.files, script.file_count) = (true, Vec::new(), 1);
    script.get_last_call().response = create_error(429, "overloaded");
    let list_violations = |script: &Script| {
        let report = check_history(&script.finish_history(), Some(Duration::from_secs(3)));
        Vec::from_iter(report.violations.into_keys())
    };
    assert_eq!(list_violations(&script), [Guarantee::NeverBlocked], "none was accepted");
    let refusal_index = script.history.calls.len() - 1;
    script.add_write(WriteKind::Append, &[100]);
    script.history.writes.last_mut().unwrap().is_burst = true;
    assert_eq!(list_violations(&script), []);
    script.time += Duration::from_secs(4);
    script.history.calls[refusal_index].returned_at += Duration::from_secs(4);
    assert_eq!(list_violations(&script), [Guarantee::NeverBlocked]);
}

#[test]
fn append_that_got_429_and_appears_is_detected() {
    let mut script = Script::new();
    script.add_write(WriteKind::Append, &[100]);
    script.get_last_call().response = create_error(503, "unavailable");
    script.history.episodes.push(script.create_episode(Fault::CutFromStore));
    script.add_search(Search::new(Query::Row(100)));
    assert_eq!(script.list_violations(), []);
    script.history.calls[1].response = create_error(429, "overloaded");
    assert_eq!(script.list_violations(), [Guarantee::AtomicWrite, Guarantee::Idempotency]);
}

#[test]
fn file_that_outlives_its_dropped_table_is_detected() {
    assert_detects(Guarantee::Progress, &Script::new(), |script| {
        script.history.uncollected_files.push("dropped/data/0".into());
    });
}

#[test]
fn compaction_must_keep_deleted_rows_deleted_and_remove_its_inputs() {
    let search = Search::new(Query::Row(7));
    let mut script = Script::new();
    script.add_search(search);
    let old_results = script.get_last_answer().results.clone();
    let mut undeleted = script.clone();
    undeleted.add_compaction();
    undeleted.add_search(search);
    assert_eq!(undeleted.list_violations(), []);

    script.add_write(WriteKind::Delete, &[7]);
    script.add_compaction();
    script.add_search(search);
    assert_eq!(script.list_violations(), []);
    script.get_last_answer().results = undeleted.get_last_answer().results.clone();
    assert_eq!(script.list_violations(), [Guarantee::SnapshotIsolation]);
    undeleted.get_last_answer().results = old_results;
    assert_eq!(undeleted.list_violations(), [Guarantee::SnapshotIsolation]);
}
