//! Where a build keeps its samples and spills: in memory while they fit, and otherwise in the store.

use std::sync::Arc;

use futures::future::RemoteHandle;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use vlake_storage::{MemoryStore, Store};

use crate::context::Context;
use crate::resources::SpillReservation;

const DELETE_CONCURRENCY: usize = 16;

pub(super) struct SpillStore {
    context: Arc<Context>,
    memory: Mutex<Option<Memory>>,
    deletions: Mutex<Vec<RemoteHandle<()>>>,
}

#[derive(Default)]
struct Memory {
    store: Arc<MemoryStore>,
    reservations: Vec<SpillReservation>,
    reserved_size_bytes: u64,
}

impl SpillStore {
    /// Uses memory if `size_bytes` is given and fits.
    pub async fn new(context: Arc<Context>, size_bytes: Option<u64>) -> Self {
        let memory = Mutex::new(size_bytes.map(|_| Memory::default()));
        let spills = Self { context, memory, deletions: Mutex::default() };
        spills.fit_next_step(size_bytes.unwrap_or(0)).await;
        spills
    }

    pub fn get_store(&self) -> Arc<dyn Store> {
        match &*self.memory.lock() {
            Some(memory) => memory.store.clone(),
            None => self.context.node.background.store.clone(),
        }
    }

    fn is_in_memory(&self) -> bool {
        self.memory.lock().is_some()
    }

    /// Deletes the objects at `paths`. All tasks that read them must have their markers. In the store, the leader
    /// deletes them while the next step runs, and GC deletes those that it misses.
    pub async fn release_objects(&self, paths: Vec<Arc<str>>) {
        let store = self.get_store();
        let delete = move |path: Arc<str>| {
            let store = store.clone();
            async move { drop(store.delete(&path).await) }
        };
        let deletion = stream::iter(paths).for_each_concurrent(DELETE_CONCURRENCY, delete);
        if self.is_in_memory() {
            deletion.await;
        } else if self.context.is_leader() {
            self.deletions.lock().push(self.context.node.environment.spawn_scoped(deletion));
        }
    }

    /// Returns whether `total_size_bytes` fit. In the store they always do.
    pub async fn grow_to(&self, total_size_bytes: u64) -> bool {
        let reserved_size_bytes = self.memory.lock().as_ref().map(|it| it.reserved_size_bytes);
        let size_bytes = total_size_bytes.saturating_sub(reserved_size_bytes.unwrap_or(u64::MAX));
        if size_bytes == 0 {
            return true;
        }
        let Some(reservation) = self.context.node.background.reserve_spills(size_bytes).await
        else {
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
