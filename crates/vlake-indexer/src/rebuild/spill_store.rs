//! Where a build keeps its samples and spills: in memory while they fit, and otherwise in the store.

use std::sync::Arc;

use parking_lot::Mutex;
use vlake_core::Result;
use vlake_storage::{MemoryStore, Store};

use crate::context::NodeContext;
use crate::resources::SpillReservation;

pub(super) struct SpillStore {
    node: Arc<NodeContext>,
    memory: Mutex<Option<Memory>>,
}

#[derive(Default)]
struct Memory {
    store: Arc<MemoryStore>,
    reservations: Vec<SpillReservation>,
    reserved_size_bytes: u64,
}

impl SpillStore {
    /// Uses memory if `size_bytes` is given and fits.
    pub async fn new(node: Arc<NodeContext>, size_bytes: Option<u64>) -> Self {
        let spills = Self { node, memory: Mutex::new(size_bytes.map(|_| Memory::default())) };
        spills.fit_next_step(size_bytes.unwrap_or(0)).await;
        spills
    }

    pub fn get_store(&self) -> Arc<dyn Store> {
        match &*self.memory.lock() {
            Some(memory) => memory.store.clone(),
            None => self.node.background.store.clone(),
        }
    }

    fn is_in_memory(&self) -> bool {
        self.memory.lock().is_some()
    }

    /// Frees the objects at `paths` if they are in memory. In the store, a late attempt of a task may still read them.
    pub async fn release_objects(&self, paths: Vec<Arc<str>>) -> Result<()> {
        if self.is_in_memory() {
            for path in paths {
                self.get_store().delete(&path).await?;
            }
        }
        Ok(())
    }

    /// Returns whether `total_size_bytes` fit. In the store they always do.
    pub async fn grow_to(&self, total_size_bytes: u64) -> bool {
        let reserved_size_bytes = self.memory.lock().as_ref().map(|it| it.reserved_size_bytes);
        let size_bytes = total_size_bytes.saturating_sub(reserved_size_bytes.unwrap_or(u64::MAX));
        if size_bytes == 0 {
            return true;
        }
        let Some(reservation) = self.node.background.reserve_spills(size_bytes).await else {
            return false;
        };
        if let Some(memory) = &mut *self.memory.lock() {
            memory.reservations.push(reservation);
            memory.reserved_size_bytes += size_bytes;
        }
        true
    }

    /// Changes to the store unless `size_bytes` fit. No earlier object may be needed any more.
    pub async fn fit_next_step(&self, size_bytes: u64) {
        if !self.grow_to(size_bytes).await {
            self.memory.lock().take();
        }
    }
}
