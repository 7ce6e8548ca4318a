//! Selects the answers that are compared with brute force, and summarizes their recall.

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use serde::Serialize;
use vlake_core::Metric;
use vlake_workload::live::RecallSample;
use vlake_workload::{QueryClass, compute_distance};

const CLASSES: [QueryClass; 2] = [QueryClass::InDistribution, QueryClass::CrossModal];
const MIN_RECALL: f64 = 0.95;
/// Two searches for one query differ by their noise, which gives a cosine distance of about 0.01.
const MAX_REPEAT_DISTANCE: f64 = 0.03;

#[derive(Debug, Serialize)]
pub struct ClassRecall {
    class: String,
    /// The mean over the sampled searches, in which popular queries repeat.
    pub recall: f64,
    sample_count: usize,
    /// The mean over the first sample of each query.
    pub distinct_recall: f64,
    distinct_count: usize,
}

impl ClassRecall {
    pub fn find_violation(&self, min_distinct_count: usize) -> Option<String> {
        let Self { class, recall, distinct_recall, distinct_count, .. } = self;
        if *distinct_count < min_distinct_count {
            return Some(format!("{class} has only {distinct_count} distinct recall queries"));
        }
        (recall.min(*distinct_recall) < MIN_RECALL).then(|| {
            format!(
                "{class} has a recall of {recall:.4}, and {distinct_recall:.4} for distinct queries"
            )
        })
    }
}

fn is_repeat(sample: &RecallSample, earlier_samples: &[RecallSample]) -> bool {
    earlier_samples.iter().any(|earlier| {
        let (left, right) = (sample.vector[..].into(), earlier.vector[..].into());
        compute_distance(Metric::Cosine, left, right) < MAX_REPEAT_DISTANCE
    })
}

/// Draws samples at random until each class has `distinct_count` queries. Sorts them by class.
pub fn select_samples(
    mut samples: Vec<RecallSample>,
    distinct_count: usize,
    seed: u64,
) -> Vec<RecallSample> {
    samples.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
    let (mut selected, mut distinct_counts) = (CLASSES.map(|_| Vec::new()), [0; CLASSES.len()]);
    for sample in samples {
        let class = sample.class as usize;
        if distinct_counts[class] < distinct_count {
            distinct_counts[class] += usize::from(!is_repeat(&sample, &selected[class]));
            selected[class].push(sample);
        }
    }
    selected.into_iter().flatten().collect()
}

/// `samples` come from [`select_samples`], and `recalls` has the recall of each.
pub fn summarize_recalls(samples: &[RecallSample], recalls: &[f64]) -> Vec<ClassRecall> {
    let compute_mean = |indexes: &[usize]| {
        indexes.iter().map(|&index| recalls[index]).sum::<f64>() / indexes.len() as f64
    };
    let summarize_class = |class| {
        let indexes = Vec::from_iter((0..samples.len()).filter(|&it| samples[it].class == class));
        let mut distinct_indexes = indexes.clone();
        distinct_indexes.retain(|&index| !is_repeat(&samples[index], &samples[indexes[0]..index]));
        ClassRecall {
            class: format!("{class:?}"),
            recall: compute_mean(&indexes),
            sample_count: indexes.len(),
            distinct_recall: compute_mean(&distinct_indexes),
            distinct_count: distinct_indexes.len(),
        }
    };
    CLASSES.map(summarize_class).into()
}

#[cfg(test)]
mod tests {
    use vlake_workload::Dataset;
    use vlake_workload::live::{QueryMix, QueryPool};

    use super::*;

    #[test]
    fn popular_queries_do_not_hide_the_low_recall_of_the_others() {
        let mix =
            QueryMix::new(QueryPool::read(&Dataset::generate(1, 64), 2000), 0.5, 0.0).unwrap();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
        let samples = (0..1000).map(|_| mix.sample_query(&mut rng));
        let samples = samples.map(|(class, vector)| RecallSample {
            class,
            vector,
            snapshot: 1,
            ids: Vec::new(),
        });
        let samples = select_samples(samples.collect(), 100, 3);
        // Only the repeats have the full recall.
        let get_recall =
            |index| if is_repeat(&samples[index], &samples[..index]) { 1.0 } else { 0.94 };
        let recalls = Vec::from_iter((0..samples.len()).map(get_recall));
        for summary in summarize_recalls(&samples, &recalls) {
            assert_eq!(summary.distinct_count, 100);
            assert!(summary.sample_count > 120 && summary.recall > MIN_RECALL, "{summary:?}");
            assert!(summary.find_violation(100).unwrap().contains("0.9400 for distinct"));
            assert!(summary.find_violation(101).unwrap().contains("only 100"));
        }
    }
}
