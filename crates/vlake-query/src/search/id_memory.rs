//! The memory of the long ids and attributes of a request's results. The caller has reserved that of short ones.
//!
//! Their size is known only when they are found. So a request reserves an estimate from the
//! layouts of a few files before it searches, and the rest as its results arrive. Until then, its candidates
//! omit the values that exceed the estimate by far: see [`super::long_values`].

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future;
use vlake_api::{MAX_K, SearchResult};
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{
    Deadline, Error, ErrorKind, FileId, IdType, MemoryBudget, Reservation, Result, RowId,
};
use vlake_table::{MAX_ID_SIZE_BYTES, Reader};

use super::coordinator::TASKS_PER_THREAD;
use super::criteria::Criteria;
use super::long_values::measure_omitted_id;
use crate::admission::Context;
use crate::cache::View;

/// An id is held by a candidate, by a result and by the response.
pub(super) const COPY_COUNT: usize = 3;
/// The caller's estimate of a result allows for an id of this size.
const SHORT_ID_SIZE_BYTES: usize = 256;
/// And for attributes of this size.
pub(super) const SHORT_ATTRIBUTES_SIZE_BYTES: usize = 1 << 10;
/// Up to this much text draws on no budget. The limit on the number of searches bounds it.
pub(super) const UNRESERVED_TEXT_BYTES: usize = 512 << 10;
/// A candidate keeps a value of up to this many times the estimate.
const ESTIMATE_TOLERANCE: usize = 2;
/// A request allows for the values that earlier ones have needed, up to this size, so that it need not start again.
const MAX_CACHED_NEED_BYTES: usize = 256 << 10;
const SAMPLED_FILE_COUNT: FileId = 8;
/// Leaves a search most of its time.
const MAX_MEMORY_WAIT: Duration = Duration::from_secs(1);

pub(super) struct IdMemory {
    budget: MemoryBudget,
    /// Of the results so far, without the first [`SHORT_ID_SIZE_BYTES`] of each id.
    text_bytes: usize,
    reserved_bytes: usize,
    /// Of the results so far, without the first [`SHORT_ATTRIBUTES_SIZE_BYTES`] of each row.
    attribute_bytes: usize,
    /// The largest part of `attribute_bytes` that one search has added.
    max_search_attribute_bytes: usize,
    /// The reservations allow for [`COPY_COUNT`] copies of attributes of this size.
    reserved_attribute_bytes: usize,
    reservations: Vec<Reservation>,
}

impl IdMemory {
    /// Whether the ids of `result_count` results can need a reservation.
    pub fn is_needed(result_count: usize) -> bool {
        result_count * MAX_ID_SIZE_BYTES > UNRESERVED_TEXT_BYTES
    }

    /// `held_reservations` are those of the request, for which it must not wait.
    pub async fn reserve(
        context: &Context<'_>,
        view: &View,
        search_count: usize,
        criteria: &Criteria,
        held_reservations: &[Reservation],
    ) -> Result<Self> {
        let snapshot = &view.snapshot;
        let limit_count = |count: usize| snapshot.get_row_count().min(count as u64) as usize;
        let grouping = criteria.options.grouping.as_ref();
        let result_count = match grouping {
            None => search_count * limit_count(criteria.k),
            Some(it) => (search_count * limit_count(criteria.k * it.size)).max(limit_count(MAX_K)),
        };
        let budget = context
            .resources
            .options
            .column_budgets
            .overflow
            .exclude_reservations(held_reservations);
        let mut memory = Self {
            budget,
            text_bytes: 0,
            reserved_bytes: 0,
            attribute_bytes: 0,
            max_search_attribute_bytes: 0,
            reserved_attribute_bytes: 0,
            reservations: Vec::new(),
        };
        // Brute force holds the candidates of all searches at once.
        let running_count = match criteria.is_exact {
            true => search_count,
            false => search_count.min(TASKS_PER_THREAD * context.resources.get_thread_count()),
        };
        let held_count = grouping.map_or(criteria.k, |_| MAX_K);
        let mut max_value_bytes = 0;
        if snapshot.get_settings().id_type == IdType::String && Self::is_needed(result_count) {
            let estimate = view
                .id_size_bytes
                .get_or_init(|| estimate_row_bytes(snapshot, Reader::estimate_id_text_bytes));
            let id_size_bytes =
                *context.run_until_deadline(async { Ok(Box::pin(estimate).await) }).await?;
            let text_bytes = result_count
                * id_size_bytes.min(MAX_ID_SIZE_BYTES).saturating_sub(SHORT_ID_SIZE_BYTES);
            // The estimate can be three times too high, so it refuses only what cannot fit even then.
            memory.check_capacity(text_bytes)?;
            memory.grow_to(text_bytes).await?;
            max_value_bytes = max_value_bytes.max(ESTIMATE_TOLERANCE * id_size_bytes);
        }
        if grouping.is_some() || criteria.returns_attributes(snapshot) {
            let measure_file = |file: &DataFile| {
                Reader::estimate_long_attribute_bytes(file, snapshot.get_attributes())
                    * file.row_count as usize
            };
            let estimate = view
                .attribute_size_bytes
                .get_or_init(|| estimate_row_bytes(snapshot, measure_file));
            let size_bytes =
                *context.run_until_deadline(async { Ok(Box::pin(estimate).await) }).await?;
            if !memory.try_reserve_attributes(result_count * size_bytes) {
                criteria.omits_attributes.store(true, Ordering::Relaxed);
            }
            max_value_bytes = max_value_bytes.max(ESTIMATE_TOLERANCE * size_bytes);
        }
        let measure_candidates = |size_bytes| running_count * limit_count(held_count) * size_bytes;
        let needed_bytes = criteria.value_limit.get_needed_bytes();
        view.needed_value_bytes
            .fetch_max(needed_bytes.min(MAX_CACHED_NEED_BYTES), Ordering::Relaxed);
        if needed_bytes > max_value_bytes {
            if memory.try_reserve_attributes(measure_candidates(needed_bytes)) {
                max_value_bytes = needed_bytes;
            } else {
                criteria.omits_attributes.store(true, Ordering::Relaxed);
                let key_bytes = criteria.value_limit.get_needed_key_bytes();
                if key_bytes > max_value_bytes {
                    memory.reserve_group_keys(measure_candidates(key_bytes)).await?;
                    max_value_bytes = key_bytes;
                }
            }
        } else if grouping.is_some() || criteria.returns_attributes(snapshot) {
            let size_bytes = view.needed_value_bytes.load(Ordering::Relaxed);
            if memory.try_reserve_attributes(measure_candidates(size_bytes)) {
                max_value_bytes = max_value_bytes.max(size_bytes);
            }
        }
        criteria.value_limit.set_reserved_bytes(max_value_bytes);
        Ok(memory)
    }

    /// Replaces the reservation for attributes, which the request now omits, and must not wait for.
    async fn reserve_group_keys(&mut self, size_bytes: usize) -> Result<()> {
        Reservation::shrink_all(&mut self.reservations, self.reserved_bytes);
        self.reserved_attribute_bytes = 0;
        let capacity_bytes = self.get_capacity_bytes().saturating_sub(self.reserved_bytes);
        if size_bytes > capacity_bytes {
            let message = format!(
                "the long values of group_by need {size_bytes} bytes of memory, and this \
                 node's --memory-limit leaves {capacity_bytes} for them"
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        let deadline = Deadline::expire_after(MAX_MEMORY_WAIT);
        let reservation = self.budget.reserve_until(deadline, size_bytes, "group_by");
        self.reservations.push(Box::pin(reservation).await?);
        Ok(())
    }

    /// Leaves half of the budget free, because each holder still needs memory for its columns.
    fn try_reserve_attributes(&mut self, value_bytes: usize) -> bool {
        if value_bytes <= UNRESERVED_TEXT_BYTES.max(self.reserved_attribute_bytes) {
            return true;
        }
        let free_half = self.budget.try_reserve(self.budget.get_capacity_bytes() / 2);
        let missing_bytes = COPY_COUNT * (value_bytes - self.reserved_attribute_bytes);
        let Some(reservation) =
            free_half.as_ref().and_then(|_| self.budget.try_reserve(missing_bytes))
        else {
            return false;
        };
        self.reservations.push(reservation);
        self.reserved_attribute_bytes = value_bytes;
        true
    }

    /// Whether the request may keep further results' attributes, of `row_sizes_bytes`. They can exceed the estimate.
    pub fn try_add_attributes(&mut self, row_sizes_bytes: impl Iterator<Item = usize>) -> bool {
        let long_sizes = row_sizes_bytes.map(|it| it.saturating_sub(SHORT_ATTRIBUTES_SIZE_BYTES));
        let size_bytes = long_sizes.sum();
        self.attribute_bytes += size_bytes;
        self.max_search_attribute_bytes = self.max_search_attribute_bytes.max(size_bytes);
        // A result holds one copy, and the columns of the response have their own reservation.
        self.try_reserve_attributes(self.attribute_bytes / COPY_COUNT)
    }

    /// How many of `task_count` searches may run at once, if each finds attributes as long as the longest so far.
    pub fn limit_task_count(&self, task_count: usize) -> usize {
        let free_bytes = self.reserved_attribute_bytes.saturating_sub(self.attribute_bytes);
        let allowed_bytes = task_count * UNRESERVED_TEXT_BYTES + free_bytes;
        (allowed_bytes / self.max_search_attribute_bytes.max(1)).clamp(1, task_count)
    }

    /// Also reserves the memory of the omitted ids.
    pub async fn add_results(
        &mut self,
        snapshot: &Snapshot,
        results: &[SearchResult],
    ) -> Result<()> {
        let measure_id =
            |id| measure_omitted_id(snapshot, id).unwrap_or_else(|| measure_long_id(id));
        self.text_bytes += results.iter().map(|it| measure_id(&it.id)).sum::<usize>();
        self.check_capacity(COPY_COUNT * self.text_bytes)?;
        self.grow_to(self.text_bytes).await
    }

    /// What the request's reservations leave of the budget.
    pub fn get_remaining_budget(&self) -> MemoryBudget {
        self.budget.exclude_reservations(&self.reservations)
    }

    /// What the results and their response still need. Their columns have their own charge.
    pub fn into_id_reservations(mut self) -> Vec<Reservation> {
        Reservation::shrink_all(&mut self.reservations, self.reserved_bytes);
        self.reservations
    }

    /// A quarter of the budget stays for the request's columns, and for writes.
    fn get_capacity_bytes(&self) -> usize {
        self.budget.get_capacity_bytes() / 4 * 3
    }

    fn check_capacity(&self, size_bytes: usize) -> Result<()> {
        let capacity_bytes = self.get_capacity_bytes();
        if size_bytes <= capacity_bytes.max(COPY_COUNT * UNRESERVED_TEXT_BYTES) {
            return Ok(());
        }
        let message = format!(
            "the ids of the results need at least {size_bytes} bytes of memory, and this node's \
             --memory-limit leaves {capacity_bytes} for them: request fewer results"
        );
        Err(Error::new(ErrorKind::TooLarge, message))
    }

    async fn grow_to(&mut self, text_bytes: usize) -> Result<()> {
        let size_bytes = (COPY_COUNT * text_bytes).min(self.get_capacity_bytes());
        if text_bytes > UNRESERVED_TEXT_BYTES && size_bytes > self.reserved_bytes {
            // The timeout also ends the deadlock of two requests that wait to grow.
            let deadline = Deadline::expire_after(MAX_MEMORY_WAIT);
            let missing_bytes = size_bytes - self.reserved_bytes;
            let reservation = self.budget.reserve_until(deadline, missing_bytes, "the result");
            self.reservations.push(Box::pin(reservation).await?);
            self.reserved_bytes = size_bytes;
        }
        Ok(())
    }
}

/// The number of rows whose attributes draw on no budget. It depends only on the snapshot. Call it after
/// [`IdMemory::reserve`] for a search with groups.
pub(super) fn count_unreserved_rows(view: &View) -> usize {
    UNRESERVED_TEXT_BYTES
        / view.attribute_size_bytes.get().map_or(1, |&size_bytes| size_bytes.max(1))
}

/// The text of `id` that exceeds [`SHORT_ID_SIZE_BYTES`].
pub(super) fn measure_long_id(id: &RowId) -> usize {
    match id {
        RowId::Int64(_) => 0,
        RowId::String(text) => text.len().saturating_sub(SHORT_ID_SIZE_BYTES),
    }
}

/// The mean over evenly spaced files. A record that cannot be read must not fail a search.
async fn estimate_row_bytes(
    snapshot: &Snapshot,
    measure_file: impl Fn(&DataFile) -> usize,
) -> usize {
    let ranges = snapshot.list_visible_ranges(0..snapshot.get_next_file_id());
    let file_count: usize = ranges.iter().map(ExactSizeIterator::len).sum();
    let stride = file_count.div_ceil(SAMPLED_FILE_COUNT as usize).max(1);
    let reads = ranges.into_iter().flatten().step_by(stride).map(|id| snapshot.get_file(id));
    let (mut text_bytes, mut row_count) = (0, 0);
    for file in future::join_all(reads).await.into_iter().flatten() {
        text_bytes += measure_file(&file);
        row_count += file.row_count as usize;
    }
    text_bytes / row_count.max(1)
}
