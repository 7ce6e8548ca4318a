//! Passes live queries to the recall monitor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vlake_catalog::Snapshot;
use vlake_core::SnapshotId;
use vlake_filter::MAX_FILTER_SIZE_BYTES;
use vlake_table::{Selection, TestQuery};

use super::criteria::Criteria;
use crate::cache::TableState;

/// 2^32 over the golden ratio. Its multiples spread the samples evenly over the positions of a batch.
const GOLDEN_STEP: u32 = 0x9e37_79b9;

type SampledQuery = (Arc<TableState>, PurgeEpoch, TestQuery);

/// The snapshot that published the index of the table's latest purge, or until then that of its request, so
/// that no epoch recurs. A query may be the vector of a purged row, so it is stored only in its own epoch.
pub(crate) type PurgeEpoch = Option<SnapshotId>;

pub(crate) fn get_purge_epoch(snapshot: &Snapshot) -> PurgeEpoch {
    snapshot.get_purge().map(|purge| purge.indexed_snapshot.unwrap_or(purge.snapshot))
}

/// A purge's generation keeps no classes of an earlier one: their queries may be the vectors of purged rows.
pub(crate) fn is_purging(snapshot: &Snapshot) -> bool {
    snapshot.get_purge().is_some_and(|purge| purge.indexed_snapshot.is_none())
}

/// Hands the monitor the next query after it asks for one.
#[derive(Default)]
pub(crate) struct Sampler {
    is_waiting: AtomicBool,
    sample_count: AtomicU32,
    sender: Mutex<Option<oneshot::Sender<SampledQuery>>>,
}

impl Sampler {
    /// Costs one relaxed load unless the query is taken. Call it when a search begins: those that end
    /// first are the easy ones. `vectors` are those of one request, of which it takes any.
    pub(super) fn sample_query(
        &self,
        table: &Arc<TableState>,
        vectors: &[impl AsRef<[f32]>],
        criteria: &Criteria,
        is_search_by_id: bool,
    ) {
        if self.is_waiting.load(Ordering::Relaxed)
            && !vectors.is_empty()
            && let Ok(head) = table.handle.get_cached_head()
            && self.is_waiting.swap(false, Ordering::AcqRel)
            && let Some(sender) = self.sender.lock().take()
        {
            let hash = self.sample_count.fetch_add(1, Ordering::Relaxed).wrapping_mul(GOLDEN_STEP);
            let index = (u64::from(hash) * vectors.len() as u64) >> u32::BITS;
            let mut query = TestQuery::new(vectors[index as usize].as_ref().into(), false);
            query.is_search_by_id = is_search_by_id;
            // A search with an invalid filter is measured without it.
            if let Ok(spec) = criteria.bind(&head) {
                set_query_selection(&mut query, spec.selection, criteria.filter_size_bytes);
            }
            sender.send((table.clone(), get_purge_epoch(&head), query)).ok();
        }
    }

    pub async fn take_query(&self) -> Option<SampledQuery> {
        let (sender, receiver) = oneshot::channel();
        *self.sender.lock() = Some(sender);
        self.is_waiting.store(true, Ordering::Release);
        receiver.await.ok()
    }
}

/// Whether a purge has advanced since `snapshot`. No search of it may be sampled: one by id can have the vector of a
/// purged row.
pub(super) fn precedes_purge(table: &TableState, snapshot: &Snapshot) -> bool {
    !table.handle.get_cached_head().is_ok_and(|head| head.get_purge() == snapshot.get_purge())
}

/// Leaves `query` unchanged if the filter, whose text has `text_size_bytes`, would evict the other samples.
pub(crate) fn set_query_selection(
    query: &mut TestQuery,
    selection: Selection,
    text_size_bytes: usize,
) {
    // Each literal of the text is the start and the end of a range.
    let string_bytes = selection.get_filter().map_or(0, |it| it.measure_string_bytes());
    let size_bytes = text_size_bytes.max(string_bytes / 2);
    if size_bytes <= MAX_FILTER_SIZE_BYTES {
        (query.selection, query.filter_size_bytes) = (selection, size_bytes);
    }
}
