//! Seeded property tests of the decoders of a build's stored objects.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::executor::block_on;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_catalog::{Build, ObjectRef, RunObject, TableSettings};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{ErrorKind, Metric, Result};
use vlake_index::{Branch, Transform};
use vlake_storage::{MemoryStore, Store};

use super::cell_map::CellMapLimits;
use super::plan::{PARAMETERS_FORMAT, Parameters, Plan};
use super::progress::PROGRESS_FORMAT;
use super::sample::Sample;
use super::shards::Assignment;
use super::tasks::{MARKER_FORMAT, Output};
use super::train::Root;
use super::{Phase, Progress};
use crate::BuildOptions;
use crate::backlog::FilePrefix;
use crate::task_memory::TaskMemory;

const CASE_COUNT: usize = 3000;

/// Flips a bit of `sealed`, truncates it, or overwrites a part with arbitrary bytes. `decode` must
/// report each as damage. If the payload is then sealed again, it may accept it, but must not panic.
fn check_decoder(sealed: &[u8], decode: impl Fn(Bytes) -> Result<()>) {
    decode(Bytes::copy_from_slice(sealed)).unwrap();
    let payload_size = sealed.len() - TRAILER_SIZE_BYTES;
    let trailer = sealed[payload_size..].as_chunks().0;
    let format = Format { name: "", magic: trailer[0], version: u32::from_le_bytes(trailer[1]) };
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for case in 0..CASE_COUNT {
        let mut damaged = sealed.to_vec();
        let position = rng.random_range(0..sealed.len());
        match case % 4 {
            0 => damaged[position] ^= 1 << rng.random_range(0..8),
            1 => damaged.truncate(position),
            2 => rng.fill(&mut damaged[position..]),
            _ => {
                // The smallest and the largest values of a variable-length integer.
                let extremes =
                    [&[0][..], &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1]];
                damaged.splice(position..=position, extremes[rng.random_range(0..2)].to_vec());
            }
        }
        if damaged != sealed {
            let error = decode(damaged.clone().into()).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Corrupt, "case {case}: {error}");
        }
        damaged.truncate(payload_size);
        if let Err(error) = decode(format.seal(damaged)) {
            assert_eq!(error.kind(), ErrorKind::Corrupt, "case {case}: {error}");
        }
    }
}

fn check_marker<T: Output>(output: &T, use_output: impl Fn(T)) {
    check_decoder(&MARKER_FORMAT.encode(output), |bytes| {
        MARKER_FORMAT.decode(&bytes).map(&use_output)
    });
}

fn generate_values(count: usize) -> Vec<f32> {
    (0..count).map(|index| (index as f32).sin()).collect()
}

#[test]
fn plan_is_usable_or_rejected() {
    let parameters = PARAMETERS_FORMAT.encode(&Parameters {
        max_merge_size_bytes: 1 << 30,
        seed: 1,
        task_memory: TaskMemory { size_bytes: 150 << 20 },
        max_task_memory: TaskMemory { size_bytes: 1 << 30 },
        node_count: 4,
        row_task_count: 64,
        block_size_bytes: 32 << 10,
        max_local_size_bytes: 1 << 30,
        cell_map_limits: CellMapLimits::new(6 << 30),
        options: BuildOptions::default(),
    });
    for row_count in [1, 4_000_000_000] {
        check_decoder(&parameters, |parameters| {
            let build = Build {
                id: 1,
                generation: 1,
                file_id_end: 1,
                row_count,
                parameters,
                ..Build::default()
            };
            let plan = Plan::new(&build, &TableSettings::new(768))?;
            assert!(
                plan.compute_task_row_count(row_count) > 0
                    && plan.branch_count > 0
                    && plan.sample_stride > 0
            );
            assert!(plan.sample_rate > 0.0 && plan.shuffle.max_fan_in >= 2);
            assert!(plan.compute_shard_count(plan.compute_cluster_count(100)) > 0);
            Ok(())
        });
    }
}

#[test]
fn progress_report_is_decoded_or_rejected() {
    let remaining_time = Some(Duration::from_millis(1500));
    let report =
        PROGRESS_FORMAT.encode(&Progress { phase: Phase::Assign, fraction: 0.4, remaining_time });
    check_decoder(&report, |bytes| PROGRESS_FORMAT.decode::<Progress>(&bytes).map(drop));
}

#[test]
fn markers_of_training_and_of_runs_are_decoded_or_rejected() {
    let vectors = generate_values(3 * 40);
    let transform = Transform::train(Metric::L2, 3, &vectors, &[], 0, 1);
    let points = transform.apply(&vectors);
    check_marker(&vec![Branch::train(&transform, &points, 2, 1)], drop);
    check_marker(&Root { transform, centroids: points[..64].to_vec() }, drop);
    let object = ObjectRef { path: "table/model".into(), size_bytes: 1000 };
    let run = RunObject { path: "table/run".into(), size_bytes: 5000, directory_size_bytes: 50 };
    check_marker(&object, drop);
    let files = FilePrefix { file_id_end: 300, row_count: 9000 };
    let (spills, deletion_vectors) = (vec![run.clone().into(); 2], vec![object]);
    check_marker(
        &(
            Assignment {
                spills,
                deletion_vectors,
                squared_error_sum: 0.5,
                outlying_clusters: [(3, 2.0)].into_iter().collect(),
                ..Assignment::default()
            },
            files,
        ),
        drop,
    );
    check_marker(&((run, 70u64), files), drop);
}

#[tokio::test]
async fn sample_and_its_marker_are_decoded_or_rejected() {
    let (store, path) = (MemoryStore::new(), Arc::<str>::from("sample"));
    let environment = vlake_core::Environment::for_test(0);
    let upload = vlake_storage::Upload::new(&environment, Arc::new(store.clone()), &path, 0);
    let sample = Sample::write(upload, vec![generate_values(12)]).await.unwrap();
    check_marker(&sample, |sample| {
        for section in 0..sample.get_section_count().max(2) {
            let result = block_on(sample.read_section(&store, section));
            assert!(
                result.ok().is_none_or(|values| values.len() == sample.get_value_count(section))
            );
        }
    });
    check_decoder(&store.get(&path).await.unwrap(), |content| {
        store.replace_content(&path, content);
        block_on(sample.read_section(&store, 0)).map(|values| assert_eq!(values.len(), 12))
    });
}
