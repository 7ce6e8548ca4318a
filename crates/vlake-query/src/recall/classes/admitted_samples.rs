//! Checks the samples of `calibrate` that a measured stratum admits. The first samples have set its effort, and later ones
//! can need more. See journal/bugs/recall/calibrate-ignores-later-samples.md.

use std::collections::BTreeMap;

use vlake_api::MAX_BATCH_VECTOR_COUNT;
use vlake_core::Result;
use vlake_index::{FULL_CURVE_QUERY_COUNT, MIN_CURVE_QUERY_COUNT, Membership};

use super::learner::{Learner, POOL_MEMORY_DIVISOR};
use super::measured::{MeasuredClasses, Measurement};
use super::measurer::Measurer;
use super::pool::Pool;
use super::sample::Sample;
use crate::search::traffic::{LiveQuery, draw_index};

/// Those of one call, and the remainders of earlier ones that were too few for a check.
const MAX_UNCHECKED_SAMPLE_COUNT: usize = 2 * MAX_BATCH_VECTOR_COUNT;
/// The effort rises only if the mean recall lies this many standard errors below the target. Otherwise the repeated
/// checks of shuffled samples would raise it by chance.
const MIN_ERROR_COUNT: f64 = 1.0;

impl Learner {
    /// As [`Self::add_queries`], for the samples of `calibrate`.
    pub async fn add_request_queries(
        &mut self,
        measurer: &Measurer,
        queries: Vec<LiveQuery>,
    ) -> Result<()> {
        if queries.is_empty() {
            return Ok(());
        }
        let entries =
            measurer.observe_samples(queries.into_iter().map(Sample::new).collect()).await?;
        let max_bytes = measurer.searcher.resources.options.memory_bytes / POOL_MEMORY_DIVISOR;
        let max_count =
            max_bytes / (measurer.view.snapshot.get_settings().dimension * size_of::<f32>());
        let max_count = max_count
            .clamp(entries.len().min(MAX_UNCHECKED_SAMPLE_COUNT), MAX_UNCHECKED_SAMPLE_COUNT);
        let (mut unchecked, copies) =
            (std::mem::take(&mut self.unchecked_samples), entries.clone());
        let merge_entries = move |_: &mut Pool, measured: &mut MeasuredClasses| {
            unchecked.merge_entries(&measured.classes, copies);
            unchecked.evict_entries(max_count, max_bytes);
            unchecked
        };
        self.unchecked_samples = self.update_pool(measurer, merge_entries).await;
        self.add_entries(measurer, entries).await;
        Ok(())
    }

    /// Checks each stratum that has enough unchecked samples, until one needs more effort, and commits that. Returns
    /// whether one did.
    pub async fn check_admitted_samples(&mut self, measurer: &Measurer) -> Result<bool> {
        let mut unchecked = std::mem::take(&mut self.unchecked_samples);
        let classify_entries = move |_: &mut Pool, measured: &mut MeasuredClasses| {
            for entry in &mut unchecked.entries {
                entry.membership = measured.classes.classify_observation(&entry.observation);
            }
            unchecked
        };
        self.unchecked_samples = self.update_pool(measurer, classify_entries).await;
        let mut strata = BTreeMap::<_, Vec<_>>::new();
        for entry in &self.unchecked_samples.entries {
            if let Some(membership) = entry.membership.filter(|it| !it.is_outlier()) {
                strata.entry(membership).or_default().push(entry.sample.clone());
            }
        }
        strata.retain(|_, samples| samples.len() >= MIN_CURVE_QUERY_COUNT);
        for (membership, samples) in strata {
            let harder = self.measure_harder_samples(measurer, membership, samples).await?;
            let has_changed = harder.is_some();
            if let Some(measurements) = harder {
                let table = measurer.table.handle.get_name();
                tracing::info!(table, ?membership, "later samples need more effort");
                let added_bytes: usize =
                    measurements.iter().map(|it| it.0.estimate_size_bytes()).sum();
                let keeps_samples = added_bytes <= self.count_free_sample_bytes(measurer);
                self.measured.add_harder_samples(membership, measurements, keeps_samples);
                self.commit_classes(measurer).await?;
            }
            self.unchecked_samples.clear_stratum(membership);
            if has_changed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Measures a uniform sample of `samples`, and a larger one if that misses the target. Returns `None` unless that
    /// does too.
    async fn measure_harder_samples(
        &self,
        measurer: &Measurer,
        membership: Membership,
        mut samples: Vec<Sample>,
    ) -> Result<Option<Vec<Measurement>>> {
        let Some(curve) = self.measured.find_curve(membership) else { return Ok(None) };
        let (mut measurements, mut draw_count) = (Vec::new(), 0);
        for (sample_count, error_count) in
            [(MIN_CURVE_QUERY_COUNT, 0.0), (FULL_CURVE_QUERY_COUNT, MIN_ERROR_COUNT)]
        {
            let mut drawn = Vec::new();
            while draw_count < sample_count && !samples.is_empty() {
                let index = draw_index(draw_count as u64, samples.len() as u64);
                drawn.push(samples.swap_remove(index as usize));
                draw_count += 1;
            }
            let validates_all = measurer.learning.audits.lock().has_failed(membership.class);
            measurements.extend(measurer.measure_samples(drawn, validates_all).await?);
            let recalls = measurements.iter().map(|(_, recalls)| &recalls.all);
            if !curve.is_refuted_by(recalls, error_count) {
                return Ok(None);
            }
        }
        Ok(Some(measurements))
    }
}
