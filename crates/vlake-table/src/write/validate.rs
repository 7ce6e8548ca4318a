//! Runs the validation of one Parquet file: its reads, its CPU jobs and its memory.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use vlake_catalog::DataFile;
use vlake_core::{Compute, Error, ErrorKind, MemoryBudget, Priority, Reservation, Result};

use crate::InputRules;
use crate::errors::catch_decoder_panic;
use crate::inspect::{Demand, FOOTER_EXPANSION_FACTOR, Inspector, locate_footer};
use crate::read::{OpenFile, Source};

/// A write is refused if no request has received memory for this long.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(30);

/// One task's share of the memory budget.
pub(super) struct MemoryShare {
    budget: MemoryBudget,
    size_bytes: usize,
    reservation: Option<Reservation>,
    /// Whether a wait for memory can end with a refusal.
    may_refuse: bool,
}

impl MemoryShare {
    pub fn new(budget: &MemoryBudget) -> Self {
        Self { budget: budget.clone(), size_bytes: 0, reservation: None, may_refuse: false }
    }

    /// For rows in a request's body, whose memory other requests lack while it waits.
    pub fn for_body(budget: &MemoryBudget) -> Self {
        Self { may_refuse: true, ..Self::new(budget) }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Waits until the share is at least `size_bytes`. The old reservation is released first,
    /// because tasks that wait while they hold one can deadlock.
    pub async fn grow_to(&mut self, size_bytes: usize) -> Result<()> {
        let capacity_bytes = self.budget.get_capacity_bytes();
        if size_bytes > capacity_bytes {
            return Err(Error::new(
                ErrorKind::TooLarge,
                format!(
                    "decoding needs {size_bytes} bytes of memory, and the node's memory limit leaves \
                 {capacity_bytes} for it"
                ),
            ));
        }
        if size_bytes > self.size_bytes {
            self.reservation = None;
            self.reservation = Some(match self.may_refuse {
                true => {
                    self.budget
                        .reserve_while_advancing(MEMORY_TIMEOUT, size_bytes, "decoding")
                        .await?
                }
                false => self.budget.reserve(size_bytes).await,
            });
            self.size_bytes = size_bytes;
        }
        Ok(())
    }
}

pub(super) struct Validation<'a> {
    pub compute: &'a Compute,
    pub priority: Priority,
    pub rules: &'a InputRules,
    pub source: Source,
    /// Its path, size and partition values.
    pub file: DataFile,
}

impl Validation<'_> {
    /// The memory that validation takes is added to what `memory` holds.
    pub async fn run(mut self, memory: &mut MemoryShare) -> Result<DataFile> {
        let read_size_bytes = self.rules.options.read_size_bytes as u64;
        let mut base_bytes = memory.get_size_bytes();
        if matches!(self.source, Source::Store(_)) {
            // One read is inspected while the next is in flight.
            base_bytes += self.file.size_bytes.min(2 * read_size_bytes) as usize;
        }
        memory.grow_to(base_bytes + self.file.size_bytes.min(read_size_bytes) as usize).await?;
        if self.file.size_bytes <= read_size_bytes {
            self.source = Source::Memory(self.read_range(0..self.file.size_bytes).await?);
        }
        let tail =
            self.read_range(self.file.size_bytes.saturating_sub(8)..self.file.size_bytes).await?;
        let footer = locate_footer(&tail, self.file.size_bytes)?;
        base_bytes += FOOTER_EXPANSION_FACTOR * (footer.end - footer.start) as usize;
        memory.grow_to(base_bytes).await?;
        let footer_content = self.read_range(footer.clone()).await?;
        let create_inspector = {
            let (rules, footer, content) =
                (self.rules.clone(), footer.clone(), footer_content.clone());
            move || catch_decoder_panic(|| Inspector::new(&rules, footer, &content))
        };
        let inspector = self.compute.run(self.priority, create_inspector).await?;
        let inspector = self.inspect_content(inspector, memory, base_bytes).await?;
        let file = inspector.finish(self.file);
        if matches!(self.source, Source::Store(_)) {
            let checked_footer = OpenFile::new(&file, self.source)?.fetch_range(footer).await?;
            if checked_footer.verify().ok() != Some(footer_content) {
                return Err(Error::invalid_argument("the file changed while it was read"));
            }
        }
        Ok(file)
    }

    async fn inspect_content(
        &self,
        mut inspector: Inspector,
        memory: &mut MemoryShare,
        base_bytes: usize,
    ) -> Result<Inspector> {
        let plan_read = |start: u64, min_size_bytes: usize| {
            let size_bytes = match self.source {
                Source::Store(_) => min_size_bytes.max(self.rules.options.read_size_bytes) as u64,
                Source::SharedRequest { .. } | Source::Memory(_) => self.file.size_bytes,
            };
            start..self.file.size_bytes.min(start + size_bytes)
        };
        let mut range = plan_read(0, 0);
        let mut input = self.read_range(range.clone()).await?;
        let mut demand = Some(Demand::default());
        while demand.is_some() || !input.is_empty() {
            let Demand { input_size_bytes, memory_bytes } = demand.unwrap_or_default();
            let growth = memory.grow_to(base_bytes + memory_bytes).await;
            growth.map_err(|error| inspector.add_column_context(error.with_context("a page")))?;
            let page_memory_bytes = memory.get_size_bytes() - base_bytes;
            // A page that waits for memory gets no further input, which would pile up.
            let is_input_needed = input_size_bytes > 0 || memory_bytes == 0;
            let job_input = if is_input_needed { std::mem::take(&mut input) } else { Bytes::new() };
            let missing_size_bytes = input_size_bytes.saturating_sub(job_input.len());
            let job = self.compute.run(self.priority, move || {
                vlake_core::record_cpu_work(job_input.len() as u64);
                let demand =
                    catch_decoder_panic(|| inspector.inspect(job_input, page_memory_bytes))?;
                Ok((inspector, demand))
            });
            if is_input_needed {
                range = plan_read(range.end, missing_size_bytes);
                ((inspector, demand), input) =
                    futures::try_join!(job, self.read_range(range.clone()))?;
            } else {
                (inspector, demand) = job.await?;
            }
        }
        Ok(inspector)
    }

    async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.source.read_range(&self.file.path, range).await
    }
}
