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
use vlake_index::{Branch, IndexOptions, Model, Transform};
use vlake_vector::{assign_points, train_kmeans};
use xxhash_rust::xxh3::xxh3_64;

use super::sample::{ROOT_SECTION, Sample};
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::{Job, Resources};

const ROOT_ITERATION_COUNT: usize = 8;

/// The most rows that train the transform.
const TRANSFORM_ROW_COUNT: usize = 8192;
const MAX_TASK_POINT_COUNT: u64 = 1 << 18;
const SECTION_READ_CONCURRENCY: usize = 8;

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
    Step { name: name.into(), phase: Phase::Train, fractions, task_count }
}

impl Rebuild {
    pub(super) async fn train_model(self: &Arc<Self>, samples: &[Sample]) -> Result<ObjectRef> {
        let samples: Arc<[Sample]> = samples.into();
        if self.plan.branch_count == 1 {
            let train = |_, resources| self.clone().train_flat_model(resources, samples.clone());
            return Ok(self.run_step(create_step("model", 0.1..0.2, 1), train).await?.remove(0));
        }

        let train = |_, resources| self.clone().train_root(resources, samples.clone());
        let root =
            Arc::new(self.run_step(create_step("root", 0.1..0.11, 1), train).await?.remove(0));

        // A sample is at most `sample_rate` of a buffer's rows, and points are twice the size of codes.
        let max_group_size = (0.25 / self.plan.sample_rate) as usize;
        let groups: Vec<_> = samples
            .chunks(self.compute_group_size(samples.len()).min(max_group_size).max(1))
            .collect();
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
            let step = create_step(&format!("partition-{round}"), start..middle, groups.len());
            let partitions: Arc<[Sample]> = self.run_step(step, partition).await?.into();

            let branch_count = tree.get_branch_count();
            let group_size = self.compute_group_size(branch_count);
            let train = |index: usize, resources| {
                let branches = index * group_size..branch_count.min((index + 1) * group_size);
                self.clone().train_branches(resources, tree.clone(), partitions.clone(), branches)
            };
            let task_count = branch_count.div_ceil(group_size);
            let step = create_step(&format!("branch-{round}"), middle..end, task_count);
            let branches: Vec<Vec<Branch>> = self.run_step(step, train).await?;
            self.release_samples(&partitions).await;
            model =
                Some(Arc::new(self.create_model(&root, branches.into_iter().flatten().collect())));
        }

        let model = model.expect("there is at least one round");
        let write = |_, resources| self.clone().write_model(resources, model.clone());
        Ok(self.run_step(create_step("model", 0.19..0.2, 1), write).await?.remove(0))
    }

    /// Training is a small part of a rebuild, so its steps have a quarter of the usual tasks, unless
    /// the sample is large enough to occupy more nodes.
    fn compute_group_size(&self, item_count: usize) -> usize {
        let point_count = (self.build.row_count as f64 * self.plan.sample_rate) as u64;
        let task_count = (self.plan.parameters.options.preferred_task_count.div_ceil(4))
            .max(point_count / MAX_TASK_POINT_COUNT);
        item_count.div_ceil(task_count as usize)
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
        let train = move || {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let rows =
                vectors.chunks_exact(dimension).sample(&mut rng, TRANSFORM_ROW_COUNT).concat();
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
        let mut sections = vec![Vec::new(); tree.get_branch_count()];
        while let Some(((branches, points), _reservation)) = outputs.try_next().await? {
            for (branch, point) in branches.into_iter().zip(points.chunks_exact(dimension)) {
                sections[branch as usize].extend_from_slice(point);
            }
        }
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
            let value_count: usize =
                partitions.iter().map(|sample| sample.get_value_count(branch)).sum();
            if value_count == 0 {
                continue;
            }
            let size_bytes = value_count * size_of::<f32>();
            let stride = size_bytes.div_ceil(capacity_bytes);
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
        resources.write_object(path, [bytes]).await
    }
}

/// Returns every `stride`-th vector of `section`, over all `samples`.
async fn read_sections(
    resources: &Resources,
    samples: &[Sample],
    section: usize,
    dimension: usize,
    stride: usize,
) -> Result<Vec<f32>> {
    let value_count: usize = samples.iter().map(|sample| sample.get_value_count(section)).sum();
    let mut vectors = Vec::with_capacity(value_count / stride + samples.len() * dimension);
    let reads: Vec<_> = samples
        .iter()
        .map(|sample| sample.read_section(&*resources.spill_store, section))
        .collect();
    let mut reads = stream::iter(reads).buffered(SECTION_READ_CONCURRENCY);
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
