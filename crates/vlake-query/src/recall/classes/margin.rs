//! Measures the margins of a table's classes. See journal/class-margin.md.

use vlake_core::Result;
use vlake_index::{MIN_CURVE_QUERY_COUNT, Membership, normalize_query};

use super::learner::Learner;
use super::measurer::Measurer;
use super::sample::Sample;

/// The other samples of a margin are moved there from the strata.
const MAX_LIVE_SAMPLE_COUNT: usize = MIN_CURVE_QUERY_COUNT / 2;

impl Learner {
    /// Measures and commits one margin that needs it. Returns whether there was one.
    pub async fn measure_margin(&mut self, measurer: &Measurer) -> Result<bool> {
        let free_bytes = self.count_free_sample_bytes(measurer);
        let plan_step = |class: usize| {
            let samples = self.select_margin_sources(class)?;
            let replaced = self.measured.get_samples(Membership::for_margin(class));
            let added_bytes: usize = samples.iter().map(|it| it.estimate_size_bytes()).sum();
            let replaced_bytes: usize = replaced.iter().map(Sample::estimate_size_bytes).sum();
            (added_bytes <= free_bytes + replaced_bytes)
                .then(|| (class, Vec::from_iter(samples.into_iter().cloned())))
        };
        let Some((index, sources)) = (0..self.measured.classes.classes.len()).find_map(plan_step)
        else {
            return Ok(false);
        };
        let (membership, metric) =
            (Membership::for_margin(index), measurer.view.snapshot.get_settings().metric);
        // The margin moves only once it is measured at its new edge.
        let mut class = self.measured.classes.classes[index].clone();
        class.place_margin(self.measured.classes.max_copy_distance);
        let mut samples = self.list_live_margin_samples(membership);
        let move_sample = |(seed, source): (u64, Sample)| {
            let vector = class.move_to_margin(&source.truth.vector, seed);
            source.replace_vector(normalize_query(metric, &vector))
        };
        samples.extend(
            (0..).zip(sources).map(move_sample).take(MIN_CURVE_QUERY_COUNT - samples.len()),
        );

        let has_failed = measurer.learning.audits.lock().has_failed(index);
        let measurements = measurer.measure_samples(samples, has_failed).await?;
        self.measured.classes.classes[index] = class;
        if measurements.len() < MIN_CURVE_QUERY_COUNT {
            self.measured.clear_stratum(membership);
        } else {
            // Moved samples do not refute what the audits have found.
            self.measured.set_stratum(membership, measurements, !has_failed);
        }
        tracing::info!(table = measurer.table.handle.get_name(), ?membership, "margin measured");
        self.commit_classes(measurer).await?;
        self.update_pool(measurer, |pool, measured| pool.classify_entries(measured, 0)).await;
        Ok(true)
    }

    /// Has the margins that a burst has disabled measured again. Call it for each new class, which may have taken the
    /// queries of that burst. If they go on, they disable the margin again.
    pub fn reset_disabled_margins(&mut self, measurer: &Measurer) {
        let audits = measurer.learning.audits.lock();
        let classes = self.measured.classes.classes.iter_mut().enumerate();
        for (_, class) in classes.filter(|(index, _)| !audits.has_failed(*index)) {
            class.remove_disabled_margin();
        }
    }

    /// Returns the newest samples of the outermost strata of `class`, if it has gained a stratum since its margin was
    /// measured, or has newer samples than an outdated margin.
    fn select_margin_sources(&self, class: usize) -> Option<Vec<&Sample>> {
        let (measured, description) = (&self.measured, &self.measured.classes.classes[class]);
        let is_outdated = |membership| measured.samples.needed_counts.contains_key(&membership);
        let needs_measurement = !description.has_current_margin()
            || is_outdated(Membership::for_margin(class))
                && !is_outdated(Membership { class, stratum: Some(0) });
        let strata = (0..description.strata.len()).rev().filter(|_| needs_measurement);
        let samples = strata.flat_map(|index| {
            measured.get_samples(Membership { class, stratum: Some(index) }).iter().rev()
        });
        Some(Vec::from_iter(samples.take(MIN_CURVE_QUERY_COUNT)))
            .filter(|samples| samples.len() == MIN_CURVE_QUERY_COUNT)
    }

    fn list_live_margin_samples(&self, membership: Membership) -> Vec<Sample> {
        let entries = self.pool.entries.iter().rev().filter(|it| it.membership == Some(membership));
        entries.take(MAX_LIVE_SAMPLE_COUNT).map(|entry| entry.sample.clone()).collect()
    }
}
