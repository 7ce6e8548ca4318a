//! Trains the model without holding the whole sample.
//!
//! 1. `root` trains the transform and the branches' centroids on a small part of the sample.
//! 2. `partition` sorts the whole sample by branch.
//! 3. `branch` trains each branch alone, with a cluster count in proportion to its sample.
//! 4. Steps 2 and 3 repeat. A point now goes to the branch of its nearest cluster, and training
//!    continues from the current clusters, so that they can cross the borders between branches.
//! 5. `model` joins the branches.
//!
//! A table with a single branch needs only the last step.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vlake_catalog::{ObjectKind, ObjectRef};
use vlake_core::Result;
use vlake_core::envelope::PathTag;
use vlake_index::{Branch, IndexOptions, Model, Transform};
use vlake_vector::{assign_points, train_kmeans};
use xxhash_rust::xxh3::xxh3_64;

use super::plan::Plan;
use super::sample::{ROOT_SECTION, Sample};
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::{Job, Resources};
use crate::task_memory::TaskMemory;

const ROOT_ITERATION_COUNT: usize = 8;

/// The most rows that train the transform.
const TRANSFORM_ROW_COUNT: usize = 8192;
const SECTION_READ_CONCURRENCY: usize = 8;
/// The reads of a section take this fraction of their task's memory, which its jobs leave free.
const SECTION_READ_MEMORY_DIVISOR: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Root {
    pub transform: Transform,
    /// One for each branch.
    pub centroids: Vec<f32>,
}

/// What a round of training starts from.
#[derive(Clone)]
struct Tree {
    root: Arc<Root>,
    /// The result of the previous round.
    model: Option<Arc<Model>>,
}

impl Tree {
    fn get_dimension(&self) -> usize {
        self.root.transform.get_point_dimension()
    }

    fn get_branch_count(&self) -> usize {
        let root_count = self.root.centroids.len() / self.get_dimension();
        self.model.as_ref().map_or(root_count, |model| model.get_branches().len())
    }

    fn assign_branches(&self, points: &[f32]) -> Vec<u32> {
        match &self.model {
            Some(model) => model.assign_branches(points),
            None => assign_points(points, &self.root.centroids, self.get_dimension()),
        }
    }
}

fn create_step(name: &str, fractions: Range<f64>, task_count: usize) -> Step {
    Step::new(name, Phase::Train, fractions, task_count)
}

impl Rebuild {
    pub(super) async fn train_model(self: &Arc<Self>, samples: &[Sample]) -> Result<ObjectRef> {
        let samples: Arc<[Sample]> = samples.into();
        let root_memory = self.plan.get_root_memory();
        let Plan { root_row_count, min_root_row_count, .. } = self.plan;
        if root_row_count < min_root_row_count {
            self.report_quality_loss(
                "root",
                format_args!(
                    "trains the root on {root_row_count} of {min_root_row_count} sampled rows"
                ),
            );
        }
        if self.plan.branch_count == 1 {
            let train = |_, resources| self.clone().train_flat_model(resources, samples.clone());
            let step = create_step("model", 0.1..0.2, 1).with_task_memory(root_memory);
            return Ok(self.run_step(step, train).await?.remove(0));
        }

        let train = |_, resources| self.clone().train_root(resources, samples.clone());
        let step = create_step("root", 0.1..0.11, 1).with_task_memory(root_memory);
        let root = Arc::new(self.run_step(step, train).await?.remove(0));

        let max_value_count = samples.iter().map(Sample::count_all_values).max().unwrap_or(0);
        let max_point_count = max_value_count / self.snapshot.get_settings().dimension;
        let group_size = self.plan.compute_partition_group_size(samples.len(), max_point_count);
        let groups: Vec<_> = samples.chunks(group_size).collect();
        let partition_memory =
            TaskMemory::from_buffer_size(self.plan.measure_points(group_size * max_point_count));
        let round_count = 1 + self.plan.parameters.options.refinement_round_count;
        let get_fraction = |position: f64| 0.11 + 0.08 * position / round_count as f64;
        let mut model: Option<Arc<Model>> = None;
        for round in 0..round_count {
            let [start, middle, end] =
                [0.0, 0.5, 1.0].map(|offset| get_fraction(round as f64 + offset));
            let tree = Tree { root: root.clone(), model: model.take() };
            let partition = |index: usize, resources| {
                self.clone().partition_samples(resources, tree.clone(), groups[index].to_vec())
            };
            let step = create_step(&format!("partition-{round}"), start..middle, groups.len())
                .with_task_memory(partition_memory);
            let partitions: Arc<[Sample]> = self.run_step(step, partition).await?.into();

            let branch_count = tree.get_branch_count();
            let sizes =
                Vec::from_iter((0..branch_count).map(|it| measure_section(&partitions, it)));
            let (group_size, branch_memory) = self.plan.plan_branch_tasks(&sizes);
            let train = |index: usize, resources| {
                let branches = index * group_size..branch_count.min((index + 1) * group_size);
                self.clone().train_branches(resources, tree.clone(), partitions.clone(), branches)
            };
            let task_count = branch_count.div_ceil(group_size);
            let step = create_step(&format!("branch-{round}"), middle..end, task_count)
                .with_task_memory(branch_memory);
            let branches: Vec<Vec<Branch>> = self.run_step(step, train).await?;
            self.release_samples(&partitions).await;
            model =
                Some(Arc::new(self.create_model(&root, branches.into_iter().flatten().collect())));
        }

        let model = model.expect("there is at least one round");
        let write = |_, resources| self.clone().write_model(resources, model.clone());
        Ok(self.run_step(create_step("model", 0.19..0.2, 1), write).await?.remove(0))
    }

    async fn train_flat_model(
        self: Arc<Self>,
        resources: Arc<Resources>,
        samples: Arc<[Sample]>,
    ) -> Result<ObjectRef> {
        let (root, points) = self.train_transform(&resources, &samples).await?;
        let (tree, rebuild) = (Tree { root: Arc::new(root), model: None }, self.clone());
        let train = move || {
            rebuild.create_model(&tree.root, vec![rebuild.train_branch(&tree, points, 1, 0)])
        };
        let model = resources.compute_long(train).await;
        self.write_model(resources, Arc::new(model)).await
    }

    async fn train_root(
        self: Arc<Self>,
        resources: Arc<Resources>,
        samples: Arc<[Sample]>,
    ) -> Result<Root> {
        let (root, mut points) = self.train_transform(&resources, &samples).await?;
        let train = move || {
            let dimension = root.transform.get_point_dimension();
            limit_copies(&mut points, dimension, 1);
            let (branch_count, seed) = (self.plan.branch_count, self.plan.parameters.seed);
            let clustering =
                train_kmeans(&points, dimension, branch_count, ROOT_ITERATION_COUNT, seed);
            Root { centroids: clustering.centroids, ..root }
        };
        Ok(resources.compute_long(train).await)
    }

    /// Returns a root without centroids, and the points of the root's part of the sample.
    async fn train_transform(
        &self,
        resources: &Arc<Resources>,
        samples: &[Sample],
    ) -> Result<(Root, Vec<f32>)> {
        let settings = self.snapshot.get_settings();
        let (metric, dimension, seed) =
            (settings.metric, settings.dimension, self.plan.parameters.seed);
        let IndexOptions { precision, has_two_scan_bits, .. } = self.plan.parameters.options.index;
        let vectors = read_sections(resources, samples, ROOT_SECTION, dimension, 1).await?;
        let queries = self.list_live_queries().await.concat();
        let max_row_count = self.plan.max_transform_row_count.min(TRANSFORM_ROW_COUNT);
        let train = move || {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let rows = vectors.chunks_exact(dimension).sample(&mut rng, max_row_count).concat();
            let transform = Transform::train(metric, dimension, &rows, &queries, precision, seed)
                .with_two_scan_bits(has_two_scan_bits);
            let points = transform.apply(&vectors);
            (Root { transform, centroids: Vec::new() }, points)
        };
        Ok(resources.compute_long(train).await)
    }

    /// Writes the points of `samples` with one section for each branch.
    async fn partition_samples(
        self: Arc<Self>,
        resources: Arc<Resources>,
        tree: Tree,
        samples: Vec<Sample>,
    ) -> Result<Sample> {
        let dimension = tree.get_dimension();
        let vector_dimension = self.snapshot.get_settings().dimension;
        let mut jobs = Vec::new();
        for sample in samples {
            for section in 0..sample.get_section_count() {
                let row_count = sample.get_value_count(section) / vector_dimension;
                let (resources, tree, sample) = (resources.clone(), tree.clone(), sample.clone());
                let future = async move {
                    let vectors = sample.read_section(&*resources.spill_store, section).await?;
                    let assign = move || {
                        let points = tree.root.transform.apply(&vectors);
                        (tree.assign_branches(&points), points)
                    };
                    Ok(resources.compute(assign).await)
                };
                jobs.push(Ok(Job {
                    size_bytes: 2 * row_count * self.plan.point_size_bytes,
                    future,
                }));
            }
        }
        let mut outputs =
            pin!(resources.run_jobs(resources.memory.get_row_job_size_bytes(), stream::iter(jobs)));
        // Each section is gathered when it is written, because growing ones would take up to twice their size.
        let (mut batches, mut positions) = (Vec::new(), vec![Vec::new(); tree.get_branch_count()]);
        while let Some(((branches, points), _reservation)) = outputs.try_next().await? {
            for (row, branch) in (0..).zip(branches) {
                positions[branch as usize].push((batches.len() as u32, row));
            }
            batches.push(points);
        }
        let sections = positions.into_iter().map(move |positions: Vec<(u32, u32)>| {
            let mut points = Vec::with_capacity(positions.len() * dimension);
            for (batch, row) in positions {
                let batch: &[f32] = &batches[batch as usize];
                points.extend_from_slice(&batch[row as usize * dimension..][..dimension]);
            }
            points
        });
        let path = self.create_scratch_path("points");
        Sample::write(resources.create_upload(&resources.spill_store, &path), sections).await
    }

    /// Branches without sampled points are left out.
    async fn train_branches(
        self: Arc<Self>,
        resources: Arc<Resources>,
        tree: Tree,
        partitions: Arc<[Sample]>,
        branches: Range<usize>,
    ) -> Result<Vec<Branch>> {
        let dimension = tree.get_dimension();
        let capacity_bytes = resources.memory.get_cluster_job_size_bytes();
        let mut jobs = Vec::new();
        for branch in branches {
            let size_bytes = measure_section(&partitions, branch);
            if size_bytes == 0 {
                continue;
            }
            let stride = size_bytes.div_ceil(capacity_bytes);
            if stride > 1 {
                self.report_quality_loss(
                    "branch",
                    format_args!("trains branch {branch} on one in {stride} of its sampled rows"),
                );
            }
            let (rebuild, resources) = (self.clone(), resources.clone());
            let (tree, partitions) = (tree.clone(), partitions.clone());
            let future = async move {
                let points =
                    read_sections(&resources, &partitions, branch, dimension, stride).await?;
                Ok(resources
                    .compute_long(move || rebuild.train_branch(&tree, points, stride, branch))
                    .await)
            };
            jobs.push(Ok(Job { size_bytes: size_bytes / stride, future }));
        }
        resources
            .run_jobs(capacity_bytes, stream::iter(jobs))
            .map_ok(|(branch, _reservation)| branch)
            .try_collect()
            .await
    }

    /// `points` are every `stride`-th point of the branch's sample.
    fn train_branch(
        &self,
        tree: &Tree,
        mut points: Vec<f32>,
        stride: usize,
        index: usize,
    ) -> Branch {
        // A vector with many copies gets a cluster of its own. In a shared one, the error of its cells'
        // scores could rank thousands of them before the cell of a nearer vector.
        let cluster_row_count = self.plan.parameters.options.index.cluster_row_count;
        let cluster_point_count = self.plan.sample_rate * (cluster_row_count / stride) as f64;
        limit_copies(&mut points, tree.get_dimension(), 1 + 2 * cluster_point_count as usize);
        let seed = self.plan.parameters.seed.wrapping_add(index as u64);
        if let Some(model) = &tree.model {
            return model.get_branches()[index].refine(&tree.root.transform, &points, seed);
        }
        let point_count = points.len() / tree.get_dimension();
        let cluster_count = self.plan.compute_cluster_count(point_count * stride).min(point_count);
        Branch::train(&tree.root.transform, &points, cluster_count, seed)
    }

    fn create_model(&self, root: &Root, branches: Vec<Branch>) -> Model {
        let options = &self.plan.parameters.options;
        let cluster_count = branches.iter().map(Branch::get_cluster_count).sum();
        Model::new(
            root.transform.clone(),
            branches,
            options.index.clone(),
            self.plan.compute_shard_count(cluster_count),
            options.shard_map,
        )
    }

    async fn write_model(
        self: Arc<Self>,
        resources: Arc<Resources>,
        model: Arc<Model>,
    ) -> Result<ObjectRef> {
        let path = self.create_output_path(ObjectKind::Model);
        let bytes = resources.compute_long(move || model.encode()).await;
        let bytes = PathTag::from_path(&path).bind_envelope(bytes);
        resources.write_object(path, [bytes]).await
    }
}

/// The size of the vectors of `section`, over all `samples`.
fn measure_section(samples: &[Sample], section: usize) -> usize {
    samples.iter().map(|sample| sample.get_value_count(section)).sum::<usize>() * size_of::<f32>()
}

/// Returns every `stride`-th vector of `section`, over all `samples`.
async fn read_sections(
    resources: &Resources,
    samples: &[Sample],
    section: usize,
    dimension: usize,
    stride: usize,
) -> Result<Vec<f32>> {
    let value_count = measure_section(samples, section) / size_of::<f32>();
    let mut vectors = Vec::with_capacity(value_count / stride + samples.len() * dimension);
    let reads: Vec<_> = samples
        .iter()
        .map(|sample| sample.read_section(&*resources.spill_store, section))
        .collect();
    // A section is held as it was read and as values, whatever `stride` is.
    let value_counts = samples.iter().map(|sample| sample.get_value_count(section));
    let read_size_bytes = 2 * value_counts.max().unwrap_or(0) * size_of::<f32>();
    let concurrency =
        resources.memory.size_bytes / SECTION_READ_MEMORY_DIVISOR / read_size_bytes.max(1);
    let mut reads = stream::iter(reads).buffered(concurrency.clamp(1, SECTION_READ_CONCURRENCY));
    while let Some(values) = reads.try_next().await? {
        values
            .chunks_exact(dimension)
            .step_by(stride)
            .for_each(|vector| vectors.extend_from_slice(vector));
    }
    Ok(vectors)
}

/// No centroids can separate identical rows, so at most `max_copy_count` of them may attract some.
fn limit_copies(points: &mut Vec<f32>, dimension: usize, max_copy_count: usize) {
    let mut copy_counts = FxHashMap::<u64, usize>::default();
    let mut end = 0;
    for start in (0..points.len()).step_by(dimension) {
        let hash = xxh3_64(bytemuck::cast_slice(&points[start..start + dimension]));
        let copy_count = copy_counts.entry(hash).or_default();
        *copy_count += 1;
        if *copy_count <= max_copy_count {
            points.copy_within(start..start + dimension, end);
            end += dimension;
        }
    }
    points.truncate(end);
}
