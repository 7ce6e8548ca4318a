//! Draws a uniform sample of the live rows, and keeps it in the store.

use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use vlake_catalog::Snapshot;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Error, Result};
use vlake_storage::{Store, Upload};

use super::plan::Plan;
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::Resources;
use crate::rows::{
    BatchSizes, Deletes, FileRows, RowRange, Subsample, hash_position, iterate_rows, map_batches,
};
use crate::task_memory::TaskMemory;

const SECTION_FORMAT: Format = Format { name: "sample section", magic: *b"VLSM", version: 1 };
/// The section of a task's sample that trains the root. The others hold the rest.
pub(super) const ROOT_SECTION: usize = 0;
const BRANCH_SECTION: usize = 1;
/// Each of the other sections is one job of a `partition` task, so it ends when it has this size.
const SECTION_SIZE_BYTES: usize = 2 << 20;
/// Decoded rows of this size stay in the L2 cache.
const BATCH_SIZE_BYTES: usize = 256 << 10;

/// An object of checksummed sections of row-major `f32` vectors.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sample {
    path: Arc<str>,
    sections: Vec<Range<u64>>,
}

impl Sample {
    pub async fn write(
        mut upload: Upload,
        vectors: impl IntoIterator<Item = Vec<f32>>,
    ) -> Result<Self> {
        let path = upload.get_path().into();
        let mut sections: Vec<Range<u64>> = Vec::new();
        for values in vectors {
            let bytes = SECTION_FORMAT.seal(bytemuck::cast_slice(&values).to_vec());
            let start = sections.last().map_or(0, |section| section.end);
            sections.push(start..start + bytes.len() as u64);
            upload.write(bytes).await?;
        }
        upload.finish().await?;
        Ok(Self { path, sections })
    }

    pub fn get_section_count(&self) -> usize {
        self.sections.len()
    }

    /// The number of `f32` values in `section`.
    pub fn get_value_count(&self, section: usize) -> usize {
        let size_bytes =
            self.sections.get(section).map_or(0, |range| range.end.saturating_sub(range.start));
        (size_bytes as usize).saturating_sub(TRAILER_SIZE_BYTES) / size_of::<f32>()
    }

    pub fn count_all_values(&self) -> usize {
        (0..self.sections.len()).map(|section| self.get_value_count(section)).sum()
    }

    pub async fn read_section(&self, store: &dyn Store, section: usize) -> Result<Vec<f32>> {
        if self.get_value_count(section) == 0 {
            return Ok(Vec::new());
        }
        let bytes = store.get_range(&self.path, self.sections[section].clone()).await?;
        let payload =
            SECTION_FORMAT.open(&bytes).map_err(|error: Error| error.with_context(&self.path))?;
        Ok(bytemuck::pod_collect_to_vec(payload.as_chunks::<4>().0))
    }
}

impl Rebuild {
    pub(super) async fn sample_rows(self: &Arc<Self>, ranges: &[RowRange]) -> Result<Vec<Sample>> {
        let row_count = ranges.iter().map(|range| range.row_count).max().unwrap_or(0);
        let size_bytes =
            self.plan.measure_points((row_count as f64 * self.plan.sample_rate) as usize);
        let step = Step::new("sample", Phase::Sample, 0.0..0.1, ranges.len())
            .with_task_memory(TaskMemory::from_buffer_size(size_bytes));
        let sample =
            |index: usize, resources| self.clone().sample_range(resources, ranges[index].clone());
        let samples = self.run_step(step, sample).await?;
        if samples.iter().any(|sample| sample.get_value_count(ROOT_SECTION) > 0) {
            return Ok(samples);
        }
        // Training needs a row even if all are deleted, and must not see a deleted one.
        let step = Step::new("placeholder", Phase::Sample, 0.1..0.1, 1);
        let write_placeholder = |_, resources: Arc<Resources>| {
            let vector = vec![1.0; self.snapshot.get_settings().dimension];
            let upload = resources
                .create_upload(&resources.spill_store, &self.create_scratch_path("sample"));
            Sample::write(upload, vec![vector, Vec::new()])
        };
        Ok([samples, self.run_step(step, write_placeholder).await?].concat())
    }

    pub(super) async fn release_samples(&self, samples: &[Sample]) {
        self.spills
            .release_objects(samples.iter().map(|sample| sample.path.clone()).collect())
            .await
    }

    async fn sample_range(
        self: Arc<Self>,
        resources: Arc<Resources>,
        range: RowRange,
    ) -> Result<Sample> {
        let (rebuild, head) = (self.clone(), self.context.get_head()?);
        let sample = move |batch: &[FileRows]| rebuild.sample_batch(&head, batch);
        let Plan { parameters, sample_rate, sample_stride, point_size_bytes, .. } = &self.plan;
        // The gaps are about as long as a cluster, so a table that is sorted by topic loses few.
        let stretch_row_count = 2 * parameters.options.index.cluster_row_count as u32;
        let subsample =
            Subsample { stride: *sample_stride, stretch_row_count, seed: !parameters.seed };
        let kept_share = sample_rate * f64::from(*sample_stride);
        let sizes = BatchSizes {
            row_count: BATCH_SIZE_BYTES.div_ceil(*point_size_bytes),
            scratch_row_size_bytes: 0,
            output_row_size_bytes: (kept_share * *point_size_bytes as f64) as usize,
            has_attributes: false,
        };
        let mut jobs = map_batches(
            &self.context,
            &resources,
            range,
            Deletes::Apply,
            subsample,
            sizes,
            sample,
        )?;
        let mut sections = vec![Vec::new(), Vec::new()];
        while let Some((batches, _reservation)) = jobs.try_next().await? {
            for [root_values, values] in batches {
                sections[ROOT_SECTION].extend(root_values);
                let last = sections.last_mut().expect("there are at least two sections");
                last.extend(values);
                if size_of_val(last.as_slice()) >= SECTION_SIZE_BYTES {
                    last.shrink_to_fit();
                    sections.push(Vec::new());
                }
            }
        }
        let path = self.create_scratch_path("sample");
        Sample::write(resources.create_upload(&resources.spill_store, &path), sections).await
    }

    fn sample_batch(&self, head: &Snapshot, batch: &[FileRows]) -> [Vec<f32>; 2] {
        let mut sections = [Vec::new(), Vec::new()];
        for (file, (row, id, vector)) in iterate_rows(batch) {
            let hash = hash_position(file.id, row, self.plan.parameters.seed);
            // Only one row in `sample_stride` is read, so each is that much likelier to be kept.
            let uniform = hash as f64 / u64::MAX as f64 / f64::from(self.plan.sample_stride);
            if uniform < self.plan.sample_rate
                && !file.deleted_rows.contains(row)
                && !head.is_hidden(id, file.id, row)
            {
                let is_root = uniform < self.plan.root_sample_rate;
                sections[if is_root { ROOT_SECTION } else { BRANCH_SECTION }].extend(vector);
            }
        }
        sections
    }
}
