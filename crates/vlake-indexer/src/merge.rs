//! Keeps the number of deltas small, so that a node loads a shard in few reads.

use std::ops::Range;

use vlake_catalog::{DeltaRun, Generation, ObjectKind, Operation};
use vlake_core::{Error, FileId, Result};

use crate::IndexerOptions;
use crate::context::Context;
use crate::run::{get_all_clusters, merge_block_runs};

/// The most deltas in one merge.
const MAX_INPUT_COUNT: usize = 128;
/// The limit on the number of deltas grows once they cover this many files.
const BASE_FILE_COUNT: f64 = 512.0;
const MAX_LIMIT_FACTOR: f64 = 16.0;

/// A delta, as the choice of a merge sees it.
#[derive(Clone)]
pub struct Candidate {
    pub file_ids: Range<FileId>,
    pub row_count: u64,
    pub size_bytes: u64,
}

/// Omits the deltas below the cut of a fold round, which are about to go.
pub fn list_candidates(generation: &Generation) -> Vec<Candidate> {
    let cut = generation.fold_round.map_or(0, |round| round.file_id_end);
    let deltas = generation.deltas.iter().filter(|delta| delta.file_ids.start >= cut);
    let describe_delta = |delta: &DeltaRun| Candidate {
        file_ids: delta.file_ids.clone(),
        row_count: delta.row_count,
        size_bytes: delta.object.size_bytes,
    };
    deltas.map(describe_delta).collect()
}

/// Whether merges must first reduce a backlog of deltas to what one task of a fold can read at once.
pub fn needs_merge_before_fold(
    options: &IndexerOptions,
    deltas: &[Candidate],
    max_fan_in: usize,
) -> bool {
    deltas.len() > max_fan_in && select_merge(options, deltas, &[], max_fan_in).is_some()
}

/// Returns the files of the deltas to merge, if there are too many. Running merges have `busy_file_ids`.
pub fn select_merge(
    options: &IndexerOptions,
    deltas: &[Candidate],
    busy_file_ids: &[Range<FileId>],
    max_fan_in: usize,
) -> Option<Range<FileId>> {
    let file_count: usize = deltas.iter().map(|delta| delta.file_ids.len()).sum();
    // Any two of these fit in one merge, and the others do not count against the limit.
    let is_available = |Candidate { file_ids, size_bytes, .. }: &Candidate| {
        let is_busy =
            busy_file_ids.iter().any(|busy| busy.start < file_ids.end && file_ids.start < busy.end);
        !is_busy && *size_bytes <= options.max_merge_size_bytes / 2
    };
    if deltas.iter().filter(|delta| is_available(delta)).count()
        <= compute_delta_limit(options, file_count)
    {
        return None;
    }
    // By rows alone, merges of tiny deltas would look useless, and they would stay and use up the limit.
    let row_count: u64 = deltas.iter().map(|delta| delta.row_count).sum();
    let file_weight = (row_count as f64 / file_count as f64).max(1.0);
    let compute_weight = |delta: &Candidate| {
        let weight = delta.row_count as f64 + file_weight * delta.file_ids.len() as f64;
        is_available(delta).then_some((weight, delta.size_bytes))
    };
    let runs: Vec<_> = deltas.iter().map(compute_weight).collect();
    let window =
        select_window(&runs, max_fan_in.min(MAX_INPUT_COUNT), options.max_merge_size_bytes)?;
    Some(deltas[window.start].file_ids.start..deltas[window.end - 1].file_ids.end)
}

/// The number of deltas that may cover `file_count` files without a merge. With a fixed limit, merges
/// would rewrite a row more often in a larger table. With the fourth root, they rewrite it about
/// four times. See journal/write-amplification.md.
fn compute_delta_limit(options: &IndexerOptions, file_count: usize) -> usize {
    let factor = (file_count as f64 / BASE_FILE_COUNT).sqrt().sqrt();
    (options.max_delta_count as f64 * factor.clamp(1.0, MAX_LIMIT_FACTOR)) as usize
}

/// Selects the contiguous runs whose merge has the highest entropy: the mean logarithm of the factor
/// by which a row's run grows. Those logarithms have a fixed sum, so a row is then rewritten few
/// times. A run is its weight and its size in bytes, or `None` if it must not be merged.
fn select_window(
    runs: &[Option<(f64, u64)>],
    max_input_count: usize,
    max_size_bytes: u64,
) -> Option<Range<usize>> {
    let mut best: Option<(f64, Range<usize>)> = None;
    for start in (0..runs.len()).rev() {
        let (mut total, mut logarithm_sum, mut total_bytes) = (0.0, 0.0, 0);
        let window = runs[start..].iter().take(max_input_count).map_while(|run| *run);
        for (offset, (weight, size_bytes)) in window.enumerate() {
            total_bytes += size_bytes;
            if total_bytes > max_size_bytes {
                break;
            }
            (total, logarithm_sum) = (total + weight, logarithm_sum + weight * weight.ln());
            let entropy = total.ln() - logarithm_sum / total;
            if offset > 0 && best.as_ref().is_none_or(|(best_entropy, _)| entropy > *best_entropy) {
                best = Some((entropy, start..start + offset + 1));
            }
        }
    }
    best.map(|(_, window)| window)
}

pub async fn merge_deltas(
    context: &Context,
    generation: &Generation,
    file_ids: Range<FileId>,
) -> Result<()> {
    let find_delta = |file_id| generation.deltas.partition_point(|it| it.file_ids.start < file_id);
    let inputs = &generation.deltas[find_delta(file_ids.start)..find_delta(file_ids.end)];
    let model = context.get_model(&generation.model).await?;
    let runs: Vec<_> = inputs.iter().map(|delta| delta.object.clone()).collect();
    let paths: Vec<_> = runs.iter().map(|run| run.path.clone()).collect();
    let size_bytes = runs.iter().map(|run| run.size_bytes).sum();
    let resources = context.node.select_pool(4 * size_bytes).reserve(size_bytes).await;
    let head = context.get_head()?;
    // A purge deletes only what was staged before its generation.
    if head.get_generation().is_none_or(|current| current.number != generation.number) {
        return Err(Error::conflict(format!("generation {} is not current", generation.number)));
    }
    let _lease = context.table.hold_fence(&head);
    let path = head.create_staged_path(ObjectKind::DeltaRun);
    let block_size_bytes = context.node.options.block_size_bytes;
    let object = merge_block_runs(
        &resources,
        &model,
        &runs,
        get_all_clusters(&model),
        path,
        block_size_bytes,
    )
    .await;
    drop(resources);
    let output = DeltaRun {
        object: context.check_damage(object, &paths).await?,
        file_ids,
        omitted_files: inputs
            .iter()
            .flat_map(|delta| delta.omitted_files.iterate_ranges())
            .collect(),
        row_count: inputs.iter().map(|delta| delta.row_count).sum(),
        squared_error_sum: inputs.iter().map(|delta| delta.squared_error_sum).sum(),
        outlying_clusters: inputs.iter().flat_map(|delta| delta.outlying_clusters.iter()).collect(),
    };
    context
        .commit(Operation::MergeDeltas { generation: generation.number, inputs: paths, output })
        .await
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::maintenance::compute_fold_row_count;

    /// An entry of a delta has 16 bits a dimension and one of a base run 8, so this is an upper
    /// bound on the ratio of their sizes.
    const DELTA_SIZE_FACTOR: f64 = 2.0;

    /// Of a delta at 768 dimensions.
    const ENTRY_SIZE_BYTES: u64 = 1560;

    /// Applies the merge and fold policies to a series of commits, up to the first fold. Returns the
    /// bytes written for each byte added, and the largest delta count.
    fn simulate_fold_round(
        base_row_count: u64,
        mut generate_row_count: impl FnMut() -> u64,
    ) -> (f64, usize) {
        let options = IndexerOptions::default();
        let create_delta = |row_count, file_ids| Candidate {
            file_ids,
            row_count,
            size_bytes: row_count * ENTRY_SIZE_BYTES,
        };
        let (mut deltas, mut max_delta_count) = (Vec::<Candidate>::new(), 0);
        let (mut added_count, mut written_count) = (0, 0);
        while added_count < compute_fold_row_count(&options, base_row_count) {
            if let Some(file_ids) = select_merge(&options, &deltas, &[], MAX_INPUT_COUNT) {
                let find_delta = |file_id| deltas.partition_point(|it| it.file_ids.start < file_id);
                let window = find_delta(file_ids.start)..find_delta(file_ids.end);
                let row_count = deltas[window.clone()].iter().map(|delta| delta.row_count).sum();
                let output = create_delta(row_count, file_ids);
                assert!(output.size_bytes <= 8 << 30, "a merge of {} bytes", output.size_bytes);
                deltas.splice(window, [output]);
                written_count += row_count;
            }
            max_delta_count = max_delta_count.max(deltas.len());
            let row_count = generate_row_count();
            let file_id = deltas.last().map_or(0, |delta| delta.file_ids.end);
            deltas.push(create_delta(row_count, file_id..file_id + 1));
            (added_count, written_count) = (added_count + row_count, written_count + row_count);
        }
        let fold_count = base_row_count + added_count;
        let written_size = DELTA_SIZE_FACTOR * written_count as f64 + fold_count as f64;
        (written_size / added_count as f64, max_delta_count)
    }

    #[test]
    fn write_amplification_and_delta_count_are_bounded_at_any_size() {
        // The table's rows, the range of a commit's rows, and the expected limit of the delta count.
        let cases = [
            (10_000, 1..=1, 20),
            (1_000_000, 1000..=1000, 12),
            (10_000_000, 1..=1, 75),
            (16_000_000, 1000..=1000, 15),
            (100_000_000, 1000..=1000, 24),
            (100_000_000, 1..=100_000, 15),
            (1_000_000_000, 1000..=1000, 52),
            (4_000_000_000, 1000..=1000, 111),
            (4_000_000_000, 1..=10_000, 113),
            (30_000_000_000, 1000..=1000, 538),
            (30_000_000_000, 1..=100_000, 622),
        ];
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for (row_count, commit_row_counts, delta_limit) in cases {
            let [low, high] = [commit_row_counts.start(), commit_row_counts.end()]
                .map(|&count| f64::from(count).ln());
            let generate_row_count = || rng.random_range(low..=high).exp().round() as u64;
            let (amplification, delta_count) = simulate_fold_round(row_count, generate_row_count);
            println!(
                "{row_count} rows, commits of {commit_row_counts:?}: {amplification:.1}, {delta_count} deltas"
            );
            assert!(amplification <= 25.0 && delta_count <= delta_limit);
        }
        assert_eq!(compute_delta_limit(&IndexerOptions::default(), FileId::MAX as usize), 192);
    }

    /// An open bug: see journal/bugs/maintenance/large-deltas-are-not-merged.md.
    #[test]
    #[should_panic(expected = "the limit of 60 deltas is exceeded")]
    fn four_billion_rows_have_at_most_60_deltas() {
        let (_, delta_count) = simulate_fold_round(4_000_000_000, || 1000);
        assert!(delta_count <= 60, "the limit of 60 deltas is exceeded: {delta_count}");
    }

    #[test]
    fn window_never_spans_an_unavailable_run_or_exceeds_the_size_limit() {
        let run = Some((5.0, 10));
        assert_eq!(select_window(&[run, run, run, None, run, run], 8, 30), Some(0..3));
        assert_eq!(select_window(&[run, run, run, None, run, run], 8, 29), Some(4..6));
        assert_eq!(select_window(&[run, None, run], 8, 30), None);
    }
}
