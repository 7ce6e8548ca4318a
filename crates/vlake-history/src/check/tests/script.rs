//! Builds correct sequential histories of one table on one node.

use std::time::Duration;

use crate::check::{Guarantee, check_history};
use crate::history::{
    Answer, Call, Commit, Compaction, DataFile, Episode, Fault, History, Neighbor, Request,
    Response, Row, Search, Status, Table, Write, WriteKind,
};
use crate::vectors::Metric;

const TIME_STEP: Duration = Duration::from_millis(1);

/// A history, and the state of the correct server that produces it.
#[derive(Clone)]
pub struct Script {
    pub history: History,
    pub time: Duration,
    pub snapshot: u64,
    pub generation: Option<u64>,
    pub file_count: usize,
    pub row_count: usize,
    pub uncovered_file_count: usize,
    pub tombstone_count: usize,
    pub problems: Vec<String>,
    live_rows: Vec<Neighbor>,
    next_serial: u64,
}

pub fn create_error(status: u16, code: &str) -> Response {
    Response::Error { status, code: code.into(), message: String::new(), has_retry_after: true }
}

impl Script {
    /// Starts with one file of 100 rows whose ids equal their serials.
    pub fn new() -> Self {
        let table = Table {
            name: "table".into(),
            seed: 1,
            dimension: 12,
            metric: Metric::Cosine,
            has_string_ids: false,
            retention: Duration::from_secs(10),
            is_recreated: false,
        };
        let mut script = Self {
            history: History { tables: vec![table], serving_node_count: 1, ..History::default() },
            time: TIME_STEP,
            snapshot: 1,
            generation: Some(1),
            file_count: 0,
            row_count: 0,
            uncovered_file_count: 0,
            tombstone_count: 0,
            problems: Vec::new(),
            live_rows: Vec::new(),
            next_serial: 0,
        };
        script.add_write(WriteKind::Append, &Vec::from_iter(0..100));
        script
    }

    pub fn add_call(&mut self, request: Request, response: Response) {
        let (sent_at, returned_at) = (self.time, self.time + TIME_STEP);
        self.history.calls.push(Call {
            node: 0,
            table: 0,
            sent_at,
            returned_at,
            request,
            response,
        });
        self.time += 2 * TIME_STEP;
    }

    pub fn add_write(&mut self, kind: WriteKind, ids: &[u64]) {
        let index = self.history.writes.len();
        let mut write = Write::new(0, kind);
        if matches!(kind, WriteKind::Upsert | WriteKind::Delete) {
            write.hidden_ids = ids.to_vec();
            self.live_rows.retain(|row| !ids.contains(&row.id));
        }
        if matches!(kind, WriteKind::Append | WriteKind::Upsert) {
            let rows: Vec<_> = ids
                .iter()
                .zip(self.next_serial..)
                .map(|(&id, serial)| Row { id, serial })
                .collect();
            self.live_rows.extend(rows.iter().enumerate().map(|(position, row)| Neighbor {
                id: row.id,
                distance: 0.0,
                file: format!("table/data/{index}"),
                row: position,
                serial: Some(row.serial),
            }));
            self.next_serial += rows.len() as u64;
            self.file_count += 1;
            self.row_count += rows.len();
            write.files.push(DataFile { registered_path: None, rows });
        }
        self.snapshot += 1;
        let response = if kind == WriteKind::Drop {
            self.live_rows.clear();
            Response::Accepted
        } else {
            Response::Commit(Commit { snapshot: self.snapshot, row_count: Some(ids.len()) })
        };
        self.history.writes.push(write);
        self.add_call(Request::Write(index), response);
    }

    /// Moves the rows of the first file, in reverse order, into the file `compacted`.
    pub fn add_compaction(&mut self) {
        let (path, removed_path) = ("compacted".to_owned(), "table/data/0".to_owned());
        let rows = Vec::from_iter(self.history.writes[0].iterate_rows().copied());
        for row in self.live_rows.iter_mut().filter(|row| row.file == removed_path) {
            (row.file, row.row) = (path.clone(), rows.len() - 1 - row.row);
        }
        self.snapshot += 1;
        let commit = Commit { snapshot: self.snapshot, row_count: Some(rows.len()) };
        let rows = rows.into_iter().rev().collect();
        let compaction = Some(Compaction { path, rows, removed_paths: vec![removed_path] });
        self.add_call(Request::Write(self.history.writes.len()), Response::Commit(commit));
        self.history.writes.push(Write { compaction, ..Write::new(0, WriteKind::Compact) });
    }

    /// Makes the server lose a row without any write.
    pub fn forget_row(&mut self, id: u64) {
        self.live_rows.retain(|row| row.id != id);
    }

    /// Answers `search` by brute force on the current state.
    pub fn add_search(&mut self, search: Search) {
        let table = &self.history.tables[0];
        let query = table.metric.prepare_vector(table.generate_query_vector(search.query));
        let mut results = self.live_rows.clone();
        for result in &mut results {
            let vector = table.generate_row_vector(result.serial.unwrap());
            result.distance =
                table.metric.compute_distance(&query, &table.metric.prepare_vector(vector));
            result.serial = result.serial.filter(|_| search.reads_serial_column);
        }
        results.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        results.truncate(search.k);
        let answer = Answer {
            snapshot: self.snapshot,
            generation: self.generation,
            results,
            searched_snapshot: None,
        };
        self.add_call(Request::Search(search), Response::Answer(answer));
    }

    pub fn add_status(&mut self) {
        let status = Status {
            snapshot: self.snapshot,
            oldest_snapshot: 0,
            file_count: self.file_count,
            row_count: self.row_count,
            uncovered_file_count: self.uncovered_file_count,
            tombstone_count: self.tombstone_count,
            generation: self.generation,
        };
        self.add_call(Request::Status, Response::Status(status));
    }

    /// Returns an episode with `fault` on the node that spans all calls so far.
    pub fn create_episode(&self, fault: Fault) -> Episode {
        let (started_at, recovered_at) = (Duration::ZERO, self.time);
        Episode {
            faults: vec![(0, fault)],
            started_at,
            held: started_at..recovered_at,
            recovered_at,
        }
    }

    pub fn get_last_call(&mut self) -> &mut Call {
        self.history.calls.last_mut().unwrap()
    }

    pub fn get_last_answer(&mut self) -> &mut Answer {
        let Response::Answer(answer) = &mut self.get_last_call().response else {
            panic!("the last call is not an answered search");
        };
        answer
    }

    /// Returns the history with the status and verify calls that end every run.
    pub fn finish_history(&self) -> History {
        let mut script = self.clone();
        script.add_status();
        script
            .add_call(Request::Verify, Response::Verification { problems: self.problems.clone() });
        script.history
    }

    pub fn list_violations(&self) -> Vec<Guarantee> {
        let report = check_history(&self.finish_history(), None);
        println!("{report}");
        report.violations.into_keys().collect()
    }
}
