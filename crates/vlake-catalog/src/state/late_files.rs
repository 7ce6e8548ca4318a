//! The order of a pending write that takes effect after writes with later file ids.
//!
//! Origins order the rows of one id by their file ids, but an unacknowledged write takes effect only when it
//! becomes visible. If others have overtaken it, its files are *late*, and the key index records where their
//! rows belong. See journal/bugs/commits/pending-append-precedes-earlier-upsert.md.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::FileId;

use crate::state::State;
use crate::state::keys::{Key, KeyRecord};
use crate::{FileSet, PendingWrite};

/// Beyond this, the two nearest spans are joined, which costs only further reads.
const MAX_SPAN_COUNT: usize = 1024;

/// Includes some late files, and all files that have overtaken them.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Span {
    file_ids: Range<FileId>,
    /// No file in it belongs further than this after its id.
    max_distance: FileId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LateFiles {
    /// Ascending and disjoint.
    spans: Arc<Vec<Span>>,
    /// The number of late writes, which orders those that take effect at one file id.
    write_count: u32,
}

impl LateFiles {
    fn iterate_spans(&self, file_ids: RangeInclusive<FileId>) -> impl Iterator<Item = &Span> {
        let index = self.spans.partition_point(|span| span.file_ids.end <= *file_ids.start());
        self.spans[index..].iter().take_while(move |span| span.file_ids.start <= *file_ids.end())
    }

    pub fn may_contain(&self, file_id: FileId) -> bool {
        self.iterate_spans(file_id..=file_id).next().is_some()
    }

    /// Includes `file_ids`, and each file whose rows may be ordered between theirs.
    pub fn widen_range(&self, file_ids: RangeInclusive<FileId>) -> RangeInclusive<FileId> {
        let (first, last) = file_ids.clone().into_inner();
        self.iterate_spans(file_ids).fold(first..=last, |range, span| {
            let start = first.saturating_sub(span.max_distance).max(span.file_ids.start);
            let end = last.saturating_add(span.max_distance).min(span.file_ids.end - 1);
            start.min(*range.start())..=end.max(*range.end())
        })
    }

    /// `file_ids` ends at the table's next file id.
    fn add_span(&mut self, file_ids: Range<FileId>) {
        let spans = Arc::make_mut(&mut self.spans);
        let mut span = Span { max_distance: file_ids.len() as FileId, file_ids };
        while let Some(previous) = spans.pop_if(|it| it.file_ids.end > span.file_ids.start) {
            span = join_spans(&previous, &span);
        }
        spans.push(span);
        let measure_gap = |it: &usize| spans[*it].file_ids.start - spans[it - 1].file_ids.end;
        if spans.len() > MAX_SPAN_COUNT
            && let Some(index) = (1..spans.len()).min_by_key(measure_gap)
        {
            let later = spans.remove(index);
            spans[index - 1] = join_spans(&spans[index - 1], &later);
        }
    }
}

/// `later` does not end before `earlier`.
fn join_spans(earlier: &Span, later: &Span) -> Span {
    let file_ids = earlier.file_ids.start.min(later.file_ids.start)..later.file_ids.end;
    Span { file_ids, max_distance: earlier.max_distance.max(later.max_distance) }
}

impl State {
    /// Runs when `write` becomes visible. `later_files` are those of the writes that had not taken effect
    /// before the current command.
    pub(crate) fn record_late_write(&mut self, write: &PendingWrite, later_files: &FileSet) {
        let (file_ids, end) = (write.file_ids.clone(), self.next_file_id);
        let is_late = later_files.list_gaps(file_ids.end..end).next().is_some()
            || self.late_files.may_contain(file_ids.start);
        // The copies in a replacement have their origins in other files, so only its new rows move.
        let is_in_effect =
            write.is_acknowledged && !self.new_rows.has_pending_rows(file_ids.clone());
        if !is_late || is_in_effect || file_ids.is_empty() || self.is_entry_before(5) {
            return;
        }
        self.late_files.add_span(file_ids.start..end);
        let number = self.late_files.write_count;
        self.late_files.write_count = number.saturating_add(1);
        // The key index keeps this kind of record for good.
        let version_tag = u64::from(end) << u32::BITS | u64::from(number);
        let record = KeyRecord::FileTag { snapshot: self.id, version_tag };
        self.recent_keys.extend(file_ids.map(|file_id| (Key::for_late_file(file_id), record)));
    }
}
