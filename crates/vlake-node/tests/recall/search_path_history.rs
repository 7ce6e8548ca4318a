//! Random rows, skewed traffic and a random history of changes. After each change, the traffic must keep the promise from
//! its first search on, and the status must report its recall. `VLAKE_RECALL_SEEDS=0..100` selects the histories.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use vlake_core::Metric;
use vlake_workload::Vectors;
use vlake_workload::ndarray::{Axis, concatenate};

use crate::composed::get_seeds;
use crate::generate_bursts;
use crate::search_path_changes::calibrate_table;
use crate::table::TestTable;

const ROW_COUNT: usize = 60_000;
const CHANGE_COUNT: usize = 4;
const STEP_SEARCH_COUNT: usize = 600;
/// The traffic of a step lasts long enough for dozens of audits.
const SEARCH_INTERVAL: Duration = Duration::from_millis(250);
/// The standard deviation of one search's recall is below this.
const MAX_RECALL_DEVIATION: f64 = 0.1;

fn draw_normal(rng: &mut Xoshiro256PlusPlus, shape: (usize, usize)) -> Vectors {
    Vectors::from_shape_simple_fn(shape, || rng.sample(StandardNormal))
}

/// Centers whose frequencies follow Zipf's law.
pub struct Topics {
    centers: Vectors,
    frequencies: WeightedIndex<f64>,
    /// The standard deviation of each value around its center.
    spread: f32,
}

impl Topics {
    /// The values of the centers are standard normal.
    pub fn new(
        rng: &mut Xoshiro256PlusPlus,
        shape: (usize, usize),
        exponent: f64,
        spread: f32,
    ) -> Self {
        Self::from_centers(draw_normal(rng, shape), exponent, spread)
    }

    fn from_centers(centers: Vectors, exponent: f64, spread: f32) -> Self {
        let weights = (1..=centers.nrows()).map(|rank| (rank as f64).powf(-exponent));
        Self { frequencies: WeightedIndex::new(weights).unwrap(), centers, spread }
    }

    pub fn draw_rows(&self, rng: &mut Xoshiro256PlusPlus, row_count: usize) -> Vectors {
        let indexes = Vec::from_iter((0..row_count).map(|_| rng.sample(&self.frequencies)));
        let centers = self.centers.select(Axis(0), &indexes);
        draw_normal(rng, centers.dim()) * self.spread + centers
    }
}

#[derive(Clone, Copy, Debug)]
enum Change {
    AppendRows,
    AppendSearchedItems,
    DeleteRandomRows,
    DeleteResults,
    UpdateResults,
    Rebuild,
}

const CHANGES: [Change; 6] = [
    Change::AppendRows,
    Change::AppendSearchedItems,
    Change::DeleteRandomRows,
    Change::DeleteResults,
    Change::UpdateResults,
    Change::Rebuild,
];

/// `searches` are the last ones before the change.
async fn apply_change(
    table: &mut TestTable,
    change: Change,
    (topics, searches): (&Topics, &Vectors),
    rng: &mut Xoshiro256PlusPlus,
) {
    let truth = table.compute_truth(searches, 10);
    let result_ids =
        BTreeSet::from_iter((0..searches.nrows()).flat_map(|it| truth.get_ids(it).take(10)));
    let share = rng.random_range(0.03..0.6);
    match change {
        Change::AppendRows => {
            table.append(&topics.draw_rows(rng, (share * ROW_COUNT as f64) as usize)).await
        }
        Change::AppendSearchedItems => {
            table.append(&generate_bursts(rng.random(), searches, 10, 0.2 * topics.spread)).await;
        }
        Change::DeleteRandomRows => {
            table
                .delete(table.list_live_ids().into_iter().filter(|_| rng.random_bool(share)))
                .await;
        }
        Change::DeleteResults => table.delete(result_ids).await,
        Change::UpdateResults => table.rewrite_rows(result_ids).await,
        Change::Rebuild => table.rebuild().await,
    }
    // A fold or a rebuild may begin meanwhile.
    tokio::time::sleep(Duration::from_secs(rng.random_range(0..20))).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
}

/// Returns the problems that it has found.
async fn check_history(seed: u64) -> Vec<String> {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let (metric, dimension) =
        (*[Metric::Cosine, Metric::L2].choose(rng).unwrap(), *[32, 64].choose(rng).unwrap());
    let (topic_count, size_exponent) = (rng.random_range(200..5000), rng.random_range(0.0..1.3));
    let (spread, popularity_exponent) =
        (rng.random_range(-2.0f32..0.3).exp(), rng.random_range(0.6..1.2));
    println!(
        "seed {seed}: {topic_count} topics x {dimension}, sizes {size_exponent:.2}, spread {spread:.2}"
    );
    let topics = Topics::new(rng, (topic_count, dimension), size_exponent, spread);
    let recurring =
        Topics::from_centers(topics.draw_rows(rng, 5000), popularity_exponent, 0.02 * spread);
    // Half of the searches are for recurring queries, each with new noise.
    let draw_searches = |rng: &mut Xoshiro256PlusPlus, count: usize| {
        let halves = concatenate![
            Axis(0),
            recurring.draw_rows(rng, count / 2),
            topics.draw_rows(rng, count / 2)
        ];
        halves.select(Axis(0), &Vec::from_iter((0..count).map(|it| it / 2 + it % 2 * (count / 2))))
    };
    let mut table =
        TestTable::build_with_index_seed(metric, topics.draw_rows(rng, ROW_COUNT), seed).await;
    calibrate_table(&table, &draw_searches(rng, 3000), None).await;

    let (mut problems, mut label, mut recalls) = (Vec::new(), format!("seed {seed}"), Vec::new());
    for step in 0..=CHANGE_COUNT {
        let searches = draw_searches(rng, STEP_SEARCH_COUNT);
        let first = table.measure_recall(&label, &searches, 10).await;
        table.send_load(&draw_searches(rng, STEP_SEARCH_COUNT), SEARCH_INTERVAL).await;
        let last = table.measure_recall(&format!("{label}, later"), &searches, 10).await;
        for measurement in [&first, &last] {
            recalls.push(measurement.recall);
            if !measurement.keeps_promise() || step == 0 && measurement.calibrated_share < 0.5 {
                problems.push(measurement.to_string());
            }
        }
        let classes = table.list_traffic_classes().await;
        let share = |class: &vlake_api::ClassRecallStatus| class.search_share.unwrap_or(0.0);
        let main_class = classes.iter().max_by(|left, right| share(left).total_cmp(&share(right)));
        // The audits of a class also cover the earlier steps.
        let is_truthful = main_class.and_then(|class| class.audit).is_some_and(|audit| {
            let error = 0.01 + 3.0 * MAX_RECALL_DEVIATION / (audit.search_count as f64).sqrt();
            audit.age_seconds < 60.0
                && recalls.iter().any(|recall| audit.recall <= recall + error)
                && recalls.iter().any(|recall| audit.recall >= recall - error)
        });
        if !is_truthful {
            problems.push(format!(
                "{label}: the status has {classes:?}, and the recalls are {recalls:.3?}"
            ));
        }
        if step < CHANGE_COUNT {
            let change = *CHANGES.choose(rng).unwrap();
            apply_change(&mut table, change, (&topics, &searches), rng).await;
            label = format!("{label}, {change:?}");
        }
    }
    problems
}

#[tokio::test(start_paused = true)]
async fn skewed_traffic_keeps_its_recall_through_a_random_history() {
    let mut problems = Vec::new();
    for seed in get_seeds() {
        problems.extend(check_history(seed).await);
    }
    assert!(problems.is_empty(), "{problems:#?}");
}
