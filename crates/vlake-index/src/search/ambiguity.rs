//! Decides whether the best rows lie too close together for their codes to order them.

use super::parameters::ByNovelty;
use super::query::Query;
use super::round::Sample;

/// Codes may cost this much recall before a query is rescored. The scores of a novel query are always
/// close together, and most such queries must not wait for the store.
const MAX_CODE_RECALL_LOSS: ByNovelty = ByNovelty(0.022, 0.04);
const MIN_DENSITY_SAMPLE_COUNT: usize = 32;

/// Whether the error of the 8-bit codes costs the top `k` too much recall. `samples` are sorted best
/// first.
pub(super) fn is_ambiguous(query: &Query<'_>, samples: &[Sample], k: usize, novelty: f32) -> bool {
    let coarse_steps = samples.iter().map(|sample| sample.code_step).filter(|&step| step > 0.0);
    let (step_sum, coarse_count) =
        coarse_steps.fold((0.0, 0), |(sum, count), step| (sum + step, count + 1));
    if coarse_count < MIN_DENSITY_SAMPLE_COUNT.max(k / 2 + 1) {
        return false;
    }
    // The span starts at the middle of the top k, so that a few much nearer rows do not hide it.
    let (first, last) = (samples[k / 2].key, samples[samples.len() - 1].key);
    let deviation = query.compute_code_deviation(step_sum / coarse_count as f32, last);
    let rows_per_deviation = deviation * (samples.len() - k / 2) as f32 / (first - last);
    // With normal errors, 1 / sqrt(2 pi) of the rows in one deviation cross a threshold each way.
    0.4 * rows_per_deviation > MAX_CODE_RECALL_LOSS.interpolate(novelty) * k as f32
}
