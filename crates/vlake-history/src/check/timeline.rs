//! One table's calls, and what clients knew about the table at each time.

use std::time::Duration;

use crate::history::{Call, History, Request, Response, Search, Table, Write, WriteKind};

/// The highest value that any call had returned, as a function of time.
pub struct Watermark {
    /// Both members increase.
    steps: Vec<(Duration, u64)>,
}

impl Watermark {
    /// `calls` are sorted by `returned_at`.
    pub fn new(calls: &[&Call], get_value: impl Fn(&Response) -> Option<u64>) -> Self {
        let mut steps: Vec<(Duration, u64)> = Vec::new();
        for call in calls {
            let highest = steps.last().map(|&(_, value)| value);
            if let Some(value) = get_value(&call.response).filter(|&value| Some(value) > highest) {
                steps.push((call.returned_at, value));
            }
        }
        Self { steps }
    }

    pub fn get_before(&self, time: Duration) -> Option<u64> {
        let step_count = self.steps.partition_point(|&(returned_at, _)| returned_at < time);
        self.steps[..step_count].last().map(|&(_, value)| value)
    }
}

/// A write with the calls that sent it.
pub struct WriteHistory<'a> {
    /// The index into [`History::writes`].
    pub index: usize,
    pub write: &'a Write,
    /// Not empty; sorted by `returned_at`.
    pub calls: Vec<&'a Call>,
    pub first_sent_at: Duration,
}

impl<'a> WriteHistory<'a> {
    /// Returns the first call which proves that the write took effect.
    pub fn get_acknowledgement(&self) -> Option<&'a Call> {
        // Only one client drops the table, so a missing table proves an earlier attempt.
        let is_drop = self.write.kind == WriteKind::Drop;
        self.calls.iter().copied().find(|call| {
            call.response.is_success() || is_drop && call.response.has_error_code("table_not_found")
        })
    }
}

pub struct TableHistory<'a> {
    pub history: &'a History,
    pub table: &'a Table,
    /// Sorted by `returned_at`.
    pub calls: Vec<&'a Call>,
    pub writes: Vec<WriteHistory<'a>>,
    pub newest_snapshot: Watermark,
}

impl<'a> TableHistory<'a> {
    pub fn new(history: &'a History, table_index: usize) -> Self {
        let mut calls: Vec<_> =
            history.calls.iter().filter(|call| call.table == table_index).collect();
        calls.sort_by_key(|call| call.returned_at);
        let mut calls_by_write = vec![Vec::new(); history.writes.len()];
        for &call in &calls {
            if let Request::Write(index) = call.request {
                calls_by_write[index].push(call);
            }
        }
        let writes = calls_by_write.into_iter().enumerate().filter_map(|(index, calls)| {
            let first_sent_at = calls.iter().map(|call| call.sent_at).min()?;
            Some(WriteHistory { index, write: &history.writes[index], calls, first_sent_at })
        });
        Self {
            history,
            table: &history.tables[table_index],
            writes: writes.collect(),
            newest_snapshot: Watermark::new(&calls, Response::get_snapshot),
            calls,
        }
    }

    /// Returns the calls that read the newest snapshot, each with the snapshot that it returned.
    pub fn iterate_fresh_reads(&self) -> impl Iterator<Item = (&'a Call, u64)> {
        let is_fresh = |call: &&&Call| match call.request {
            Request::Search(Search { snapshot, .. }) | Request::ListFiles { snapshot, .. } => {
                snapshot.is_none()
            }
            Request::Status | Request::ListSnapshots | Request::Sample | Request::Flush => true,
            _ => false,
        };
        let fresh_calls = self.calls.iter().filter(is_fresh);
        fresh_calls.filter_map(|&call| Some((call, call.response.get_snapshot()?)))
    }

    pub fn iterate_drops(&self) -> impl Iterator<Item = &WriteHistory<'a>> {
        self.writes.iter().filter(|write| write.write.kind == WriteKind::Drop)
    }

    /// Whether a drop, sent before `time`, may have been committed after `snapshot`.
    pub fn may_be_dropped_after(&self, snapshot: u64, time: Duration) -> bool {
        self.iterate_drops()
            .filter(|drop| drop.first_sent_at < time)
            .any(|drop| self.find_snapshot_after(drop).is_none_or(|dropped| snapshot < dropped))
    }

    /// Returns the first snapshot that was read after `write` was acknowledged, and so must show it.
    /// For a deferred write, only a flush is such a read.
    pub fn find_snapshot_after(&self, write: &WriteHistory) -> Option<u64> {
        let acknowledged_at = write.get_acknowledgement()?.returned_at;
        let mut reads = (self.iterate_fresh_reads())
            .filter(|(call, _)| !write.write.is_deferred || call.request == Request::Flush);
        reads.find(|(call, _)| call.sent_at > acknowledged_at).map(|(_, snapshot)| snapshot)
    }
}
