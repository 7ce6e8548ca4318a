//! The memory that loads take between two plans, and the signals that they send to the planner.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::Notify;
use vlake_core::{MemoryBudget, Priority, Reservation};

use super::Loader;
use crate::options::MemoryShares;

pub(super) struct Budgets {
    pub file_vectors: MemoryBudget,
    pub file_codes: MemoryBudget,
    /// For the content of files that writers have sent, until it is decoded.
    pub pushed_files: MemoryBudget,
    /// For background loads, which an idle thread may hold for any time.
    pub warm_up_buffers: MemoryBudget,
    /// For the models and deltas that searches wait for.
    pub foreground_buffers: MemoryBudget,
    /// The section cache lends no memory below this capacity. The lock orders the loans.
    min_section_bytes: Mutex<u64>,
    shortage: Notify,
    has_file_shortage: AtomicBool,
    background_read_count: AtomicU64,
}

impl Budgets {
    pub fn new(memory: &MemoryShares) -> Self {
        let (shortage, has_file_shortage, background_read_count) = Default::default();
        Self {
            file_vectors: MemoryBudget::new(memory.file_vector_bytes),
            file_codes: MemoryBudget::new(memory.file_code_bytes),
            pushed_files: MemoryBudget::new(memory.pushed_file_bytes),
            warm_up_buffers: MemoryBudget::new(memory.warm_up_buffer_bytes),
            foreground_buffers: MemoryBudget::new(memory.foreground_buffer_bytes),
            min_section_bytes: Mutex::new(memory.min_section_cache_bytes as u64 / 2),
            shortage,
            has_file_shortage,
            background_read_count,
        }
    }
}

impl Loader {
    /// A request counts as at most half of its budget, so that a large model stops no other load.
    pub(super) async fn reserve_buffers(&self, priority: Priority, size_bytes: u64) -> Reservation {
        let budget = match priority {
            Priority::Foreground => &self.budgets.foreground_buffers,
            Priority::Background => &self.budgets.warm_up_buffers,
        };
        budget.reserve((size_bytes as usize).min(budget.get_capacity_bytes() / 2)).await
    }

    /// Shrinks the section cache by `size_bytes`, until the next plan accounts for them. If it cannot
    /// spare them, requests that plan and returns false.
    pub(super) fn borrow_memory(&self, size_bytes: u64) -> bool {
        let min_bytes = self.budgets.min_section_bytes.lock();
        let capacity_bytes = self.sections.get_capacity_bytes();
        if capacity_bytes < *min_bytes + size_bytes {
            self.budgets.shortage.notify_one();
            return false;
        }
        self.sections.set_capacity(capacity_bytes - size_bytes);
        true
    }

    /// What one load may keep without a loan. The plan that follows takes it from less useful parts.
    pub(super) fn get_max_overdraft_bytes(&self) -> u64 {
        *self.budgets.min_section_bytes.lock() / 2
    }

    /// Ends all loans.
    pub(super) fn set_section_capacity(&self, capacity_bytes: u64) {
        let _lock = self.budgets.min_section_bytes.lock();
        self.sections.set_capacity(capacity_bytes);
    }

    pub(super) async fn wait_for_shortage(&self) {
        self.budgets.shortage.notified().await;
    }

    /// Records that a search found no memory for an uncovered file.
    pub(super) fn record_file_shortage(&self) {
        self.budgets.has_file_shortage.store(true, Ordering::Relaxed);
    }

    pub(super) fn take_file_shortage(&self) -> bool {
        self.budgets.has_file_shortage.swap(false, Ordering::Relaxed)
    }

    pub(super) fn record_progress(&self, priority: Priority) {
        let is_background = priority == Priority::Background;
        self.budgets.background_read_count.fetch_add(is_background.into(), Ordering::Relaxed);
    }

    /// Grows while background loads progress.
    pub(super) fn get_progress(&self) -> u64 {
        self.budgets.background_read_count.load(Ordering::Relaxed)
    }
}
