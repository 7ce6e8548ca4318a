//! Keeps a [`ValueIndex`] in the section cache for each attribute that long lists filter on.

use std::sync::Arc;

use vlake_core::Priority;
use vlake_filter::AttributeId;
use vlake_index::ValueIndex;

use super::{IndexView, Item};
use crate::admission::Resources;

/// One index may take this fraction of the section cache.
const CAPACITY_DIVISOR: u64 = 4;

impl IndexView {
    /// Returns the current index, and starts its update if that is due.
    pub fn get_value_index(
        &self,
        resources: &Arc<Resources>,
        attribute_id: AttributeId,
    ) -> Arc<ValueIndex> {
        let key = (self.create_key(&self.generation.model.path), Item::ValueIndex(attribute_id));
        let sections = &self.loader.sections;
        let Some(index) = sections.get::<ValueIndex>(&key) else {
            let index = Arc::<ValueIndex>::default();
            sections.insert(key, index.clone(), 0);
            return index;
        };
        let max_size_bytes = sections.get_capacity_bytes() / CAPACITY_DIVISOR;
        let Some(mut update) = index.plan_update(max_size_bytes as usize) else { return index };
        let (loader, compute) = (self.loader.clone(), resources.environment.get_compute().clone());
        resources.spawn_background(async move {
            let size_bytes = update.estimate_build_size_bytes() as u64;
            let _buffers = loader.reserve_buffers(Priority::Background, size_bytes).await;
            let mut is_incomplete = true;
            while is_incomplete {
                let job = move || (update.build_part(), update);
                (is_incomplete, update) = compute.run(Priority::Background, job).await;
            }
            let index = update.finish();
            let size_bytes = index.get_size_bytes() as u64;
            // A purge may have evicted the previous index, and then also evicts the hashes in this one.
            if loader.sections.get::<ValueIndex>(&key).is_some() {
                loader.sections.insert(key, Arc::new(index), size_bytes);
            }
            metrics::counter!("vlake_query_value_index_updates_total").increment(1);
        });
        index
    }
}
