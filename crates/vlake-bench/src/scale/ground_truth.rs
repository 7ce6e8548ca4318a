//! Brute force on all query and index hosts, each of which generates and scans ranges of the rows.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use vlake_core::{Metric, SnapshotId};
use vlake_workload::live::{History, K, RecallSample};
use vlake_workload::{CHUNK_ROW_COUNT, Dataset, GroundTruth, RowSource, Vectors};

use super::Host;
use super::layout::Role;

const INPUT_PATH: &str = "ground-truth/input";
const OUTPUT_DIRECTORY: &str = "ground-truth/outputs";
/// Lets fast hosts take over the work of slow ones.
const TASKS_PER_HOST: usize = 6;
/// A task that a host has claimed may be claimed again after this time, or twice that of a task.
const MIN_CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const READ_CONCURRENCY: usize = 16;

/// The distance and the id of the nearest rows, for each query.
type TaskOutput = Vec<Vec<(f64, i64)>>;

#[derive(Serialize, Deserialize)]
struct Input {
    /// Each with the snapshot of its answer.
    queries: Vec<(Vec<f32>, SnapshotId)>,
    history: History,
    task_count: usize,
}

struct RowRange<'a> {
    dataset: &'a Dataset,
    rows: Range<usize>,
}

impl RowSource for RowRange<'_> {
    fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    fn read_rows(&self, rows: Range<usize>) -> Vectors {
        self.dataset.read_rows(self.rows.start + rows.start..self.rows.start + rows.end)
    }
}

impl Input {
    fn new(samples: &[&RecallSample], history: &History, task_count: usize) -> Self {
        let queries = samples.iter().map(|it| (it.vector.clone(), it.snapshot)).collect();
        Self { queries, history: history.clone(), task_count }
    }

    fn run_task(&self, dataset: &Dataset, task: usize) -> TaskOutput {
        let row_count = self.history.get_row_count();
        let task_row_count = row_count.div_ceil(self.task_count).next_multiple_of(CHUNK_ROW_COUNT);
        let rows = row_count.min(task * task_row_count)..row_count.min((task + 1) * task_row_count);
        let first_id = rows.start as i64;
        let shape = (self.queries.len(), dataset.get_dimension());
        let queries = Vectors::from_shape_fn(shape, |(index, axis)| self.queries[index].0[axis]);
        let is_visible =
            |index: usize, id| self.history.is_visible(first_id + id, self.queries[index].1);
        let truth = GroundTruth::compute(
            &RowRange { dataset, rows },
            &queries,
            Metric::Cosine,
            K,
            is_visible,
        );
        let list_rows =
            |index| truth.get_candidates(index).iter().map(|it| (it.0, first_id + it.1));
        (0..self.queries.len()).map(|index| list_rows(index).collect()).collect()
    }
}

fn format_output_path(task: usize) -> String {
    format!("{OUTPUT_DIRECTORY}/{task}")
}

/// Publishes the queries of `samples`, and merges the outputs of all tasks.
pub async fn compute_ground_truth(
    host: &Host<'_>,
    samples: &[&RecallSample],
    history: &History,
) -> Result<GroundTruth> {
    let layout = &host.arguments.layout;
    let host_count = layout.get_host_count() - layout.get_host_indexes(Role::Query).start;
    let input = Input::new(samples, history, TASKS_PER_HOST * host_count);
    host.control.write_value(INPUT_PATH, &input).await;
    let read_output = async |task| host.control.wait_for_value(&format_output_path(task)).await;
    let mut outputs = stream::iter(0..input.task_count).map(read_output).buffered(READ_CONCURRENCY);
    let mut truth = GroundTruth::create_empty(Metric::Cosine, K, samples.len());
    while let Some::<TaskOutput>(output) = outputs.try_next().await? {
        truth.add_candidates(output);
    }
    Ok(truth)
}

/// Waits for the queries, and returns when all tasks have an output, whichever hosts fail meanwhile.
pub async fn run_tasks(host: &Host<'_>) -> Result<()> {
    let (control, layout) = (&host.control, &host.arguments.layout);
    let input: Arc<Input> = Arc::new(control.wait_for_value(INPUT_PATH).await?);
    let mut tasks = Vec::from_iter(0..input.task_count);
    tasks.rotate_left(
        TASKS_PER_HOST * (layout.host_index - layout.get_host_indexes(Role::Query).start),
    );
    let mut claim_timeout = MIN_CLAIM_TIMEOUT;
    for attempt in 0.. {
        let output_paths = control.list_paths(OUTPUT_DIRECTORY).await;
        tasks.retain(|&task| !output_paths.contains(&format_output_path(task)));
        if tasks.is_empty() {
            break;
        }
        for &task in &tasks {
            if control.claim_path(&format!("ground-truth/claims/{task}.{attempt}")).await {
                let (input, dataset, start) = (input.clone(), host.dataset.clone(), Instant::now());
                let output = tokio::task::spawn_blocking(move || input.run_task(&dataset, task));
                control.write_value(&format_output_path(task), &output.await?).await;
                claim_timeout = claim_timeout.max(2 * start.elapsed());
            }
        }
        sleep(claim_timeout).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use vlake_workload::QueryClass;

    use super::*;

    #[test]
    fn merged_tasks_equal_one_scan_of_each_snapshot() {
        let dataset = Dataset::generate(4, 16);
        let mut history = History::default();
        history.record_append(6000, 0);
        history.record_delete(2500, 2);
        history.record_append(7300, 3);
        let ids_and_snapshots = [(2500, 1), (2500, 2), (7299, 2), (7299, 3)];
        let samples = ids_and_snapshots.map(|(id, snapshot)| {
            let vector = dataset.read_rows(id..id + 1).row(0).to_vec();
            RecallSample { class: QueryClass::InDistribution, vector, snapshot, ids: Vec::new() }
        });
        let merge_tasks = |task_count| {
            let input = Input::new(&samples.each_ref(), &history, task_count);
            let mut truth = GroundTruth::create_empty(Metric::Cosine, K, samples.len());
            (0..task_count).for_each(|task| truth.add_candidates(input.run_task(&dataset, task)));
            Vec::from_iter((0..samples.len()).map(|index| Vec::from_iter(truth.get_ids(index))))
        };
        let expected = merge_tasks(1);
        let has_own_row = [0, 1, 2, 3].map(|it| expected[it][0] == ids_and_snapshots[it].0 as i64);
        assert_eq!(has_own_row, [true, false, false, true]);
        for task_count in [3, 20] {
            assert_eq!(merge_tasks(task_count), expected);
        }
    }
}
