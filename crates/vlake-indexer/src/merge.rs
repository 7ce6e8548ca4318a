//! Keeps the number of deltas small, so that a node loads a shard in few reads.

use std::ops::Range;
use std::sync::Arc;

use futures::future::RemoteHandle;
use futures::stream::{FuturesUnordered, StreamExt};
use vlake_catalog::{DeltaRun, Generation, ObjectKind, Operation};
use vlake_core::{FileId, Result};

use crate::context::{Backoff, Context};
use crate::run::merge_block_runs;

/// The most deltas in one merge.
const MAX_INPUT_COUNT: usize = 64;

/// Merges of disjoint deltas run at once, so that small deltas do not pile up behind a large merge.
pub async fn run_merges(context: Arc<Context>) {
    let mut backoff = Backoff::new(&context, "merge");
    let mut changes = context.watch_changes();
    let mut merges: FuturesUnordered<RemoteHandle<_>> = FuturesUnordered::new();
    let mut busy_file_ids: Vec<Range<FileId>> = Vec::new();
    loop {
        let generation = context.get_head().ok().and_then(|head| head.get_generation().cloned());
        if let Some(generation) = generation.filter(|_| context.is_leader())
            && let Some(inputs) = plan_merge(&context, &generation, &busy_file_ids)
        {
            let file_ids = join_file_ids(&inputs);
            busy_file_ids.push(file_ids.clone());
            let owner = context.clone();
            let merge = async move { (file_ids, merge_deltas(&owner, &generation, &inputs).await) };
            merges.push(context.node.environment.spawn_scoped(merge));
            continue;
        }
        tokio::select! {
            biased;
            Some((file_ids, outcome)) = merges.next() => {
                busy_file_ids.retain(|busy| *busy != file_ids);
                backoff.record_outcome(outcome).await;
            }
            () = changes.wait_for_change() => {}
        }
    }
}

fn plan_merge(
    context: &Context,
    generation: &Generation,
    busy_file_ids: &[Range<FileId>],
) -> Option<Vec<DeltaRun>> {
    // The deltas below the cut of a fold round are about to go.
    let cut = generation.fold_round.map_or(0, |round| round.file_id_end);
    let is_available = |delta: &DeltaRun| {
        let Range { start, end } = delta.file_ids;
        start >= cut && !busy_file_ids.iter().any(|busy| busy.start < end && start < busy.end)
    };
    let deltas = &generation.deltas;
    let sizes: Vec<Option<u64>> =
        deltas.iter().map(|delta| is_available(delta).then_some(delta.row_count)).collect();
    let node = &context.node;
    if sizes.iter().flatten().count() <= node.options.max_delta_count {
        return None;
    }

    Some(deltas[select_window(&sizes, node.get_max_fan_in().min(MAX_INPUT_COUNT))?].to_vec())
}

/// Selects the contiguous runs whose merge grows its largest input by the largest factor. A row is
/// then rewritten few times, because each rewrite multiplies the size of its run by that factor.
/// A size of `None` marks a run that must not be merged.
fn select_window(sizes: &[Option<u64>], max_input_count: usize) -> Option<Range<usize>> {
    let mut best: Option<(f64, Range<usize>)> = None;
    for start in (0..sizes.len()).rev() {
        let (mut total, mut largest) = (0, 0);
        let window = sizes[start..].iter().take(max_input_count).map_while(|size| *size);
        for (offset, size) in window.enumerate() {
            total += size.max(1);
            largest = size.max(1).max(largest);
            let factor = total as f64 / largest as f64;
            if offset > 0 && best.as_ref().is_none_or(|(best_factor, _)| factor > *best_factor) {
                best = Some((factor, start..start + offset + 1));
            }
        }
    }
    best.map(|(_, window)| window)
}

fn join_file_ids(deltas: &[DeltaRun]) -> Range<FileId> {
    deltas[0].file_ids.start..deltas[deltas.len() - 1].file_ids.end
}

async fn merge_deltas(
    context: &Context,
    generation: &Generation,
    inputs: &[DeltaRun],
) -> Result<()> {
    let model = context.get_model(&generation.model).await?;
    let runs: Vec<_> = inputs.iter().map(|delta| delta.object.clone()).collect();
    let paths: Vec<_> = runs.iter().map(|run| run.path.clone()).collect();
    let size_bytes = runs.iter().map(|run| run.size_bytes).sum();
    let resources = context.node.select_lane(4 * size_bytes).reserve(size_bytes).await;
    let path = context.get_head()?.create_staged_path(ObjectKind::DeltaRun);
    let block_size_bytes = context.node.options.block_size_bytes;
    let object = merge_block_runs(&resources, &model, &runs, path, block_size_bytes).await;
    drop(resources);
    let output = DeltaRun {
        object: context.check_damage(object, &paths).await?,
        file_ids: join_file_ids(inputs),
        row_count: inputs.iter().map(|delta| delta.row_count).sum(),
        squared_error_sum: inputs.iter().map(|delta| delta.squared_error_sum).sum(),
    };
    context
        .commit(Operation::MergeDeltas { generation: generation.number, inputs: paths, output })
        .await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how often merges rewrite a row, on average, while `delta_count` deltas arrive.
    fn simulate_rewrite_count(delta_count: u64) -> f64 {
        let mut sizes = Vec::new();
        let mut rewritten_count = 0;
        for _ in 0..delta_count {
            sizes.push(Some(1));
            if sizes.len() > 12 {
                let window = select_window(&sizes, MAX_INPUT_COUNT).unwrap();
                let merged_size = sizes[window.clone()].iter().flatten().sum();
                sizes.splice(window, [Some(merged_size)]);
                rewritten_count += merged_size;
            }
        }
        rewritten_count as f64 / delta_count as f64
    }

    #[test]
    fn rewrite_count_grows_logarithmically() {
        for (delta_count, max_rewrite_count) in
            [(80, 2.0), (800, 3.5), (8000, 5.5), (320_000, 10.0)]
        {
            let rewrite_count = simulate_rewrite_count(delta_count);
            assert!(rewrite_count <= max_rewrite_count, "{delta_count} deltas: {rewrite_count}");
        }
    }

    #[test]
    fn window_never_spans_an_unavailable_run() {
        let sizes = [Some(5), Some(5), Some(5), None, Some(5), Some(5)];
        assert_eq!(select_window(&sizes, 8), Some(0..3));
        assert_eq!(select_window(&[Some(1), None, Some(1)], 8), None);
    }
}
