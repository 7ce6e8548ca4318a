//! Passes live queries to the recall monitor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vlake_table::TestQuery;

use super::criteria::Criteria;
use crate::cache::TableState;

type SampledQuery = (Arc<TableState>, TestQuery);

/// Hands the monitor the next query after it asks for one.
#[derive(Default)]
pub(crate) struct Sampler {
    is_waiting: AtomicBool,
    sender: Mutex<Option<oneshot::Sender<SampledQuery>>>,
}

impl Sampler {
    /// Costs one relaxed load unless the query is taken. Call it when a search begins: those that end
    /// first are the easy ones.
    pub(super) fn sample_query(
        &self,
        table: &Arc<TableState>,
        vector: &[f32],
        criteria: &Criteria,
    ) {
        if self.is_waiting.load(Ordering::Relaxed)
            && self.is_waiting.swap(false, Ordering::AcqRel)
            && let Some(sender) = self.sender.lock().take()
        {
            let mut query = TestQuery::new(vector.into(), false);
            if let Ok(head) = table.handle.get_cached_head() {
                query.selection = criteria.bind_sample(&head);
            }
            sender.send((table.clone(), query)).ok();
        }
    }

    pub async fn take_query(&self) -> Option<SampledQuery> {
        let (sender, receiver) = oneshot::channel();
        *self.sender.lock() = Some(sender);
        self.is_waiting.store(true, Ordering::Release);
        receiver.await.ok()
    }
}
