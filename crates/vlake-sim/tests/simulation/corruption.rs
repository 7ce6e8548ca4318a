//! Damage to stored objects gives a clear error or a repair, never a wrong answer.

use std::collections::BTreeSet;

use bytes::Bytes;
use tokio::time::sleep;
use vlake_cluster::Role;
use vlake_core::ErrorKind;
use vlake_sim::{Config, Query, TABLE, Write};
use vlake_storage::Store;

use crate::support::*;

fn flip_bit(content: &Bytes, offset: usize) -> Bytes {
    let mut damaged = content.to_vec();
    damaged[offset] ^= 1 << (offset % 8);
    damaged.into()
}

#[test]
fn damage_to_any_object_gives_a_cold_node_an_error_or_the_right_answer() {
    let configure = |config: &mut Config| {
        config.roles = vec![vec![Role::Query, Role::Ingest], vec![Role::Index]];
        config.options.catalog.checkpoint_interval = 6;
        config.options.catalog.max_inline_size_bytes = 100;
        config.options.indexer.max_tombstone_age = 20 * SECOND;
    };
    run_scenario(configure, async |simulation| {
        // Deletion vectors, sealed chunks, a delta, an uncovered file and a tombstone.
        for start in (200..240).step_by(5) {
            append_rows(simulation, start..start + 5).await;
        }
        delete_rows(simulation, 0..50).await;
        simulation.wait_until_settled().await?;
        append_rows(simulation, 240..242).await;
        wait_until_covered(simulation).await?;
        sleep(8 * SECOND).await;
        let (reader, store) = (simulation.get_machine(0), simulation.get_store());
        simulation.get_machine(1).crash();
        // A cold node reads a change object only if no checkpoint has followed it.
        let count_checkpoints = async || {
            let objects = store.list_all(TABLE).await.unwrap();
            objects.iter().filter(|object| object.path.ends_with(".checkpoint")).count()
        };
        loop {
            let checkpoint_count = count_checkpoints().await;
            reader.write_once(Write::Upsert(simulation.generate_rows(45..60))).await?;
            sleep(SECOND).await;
            if count_checkpoints().await == checkpoint_count {
                break;
            }
        }
        simulation.permit_damage_reports(3600 * SECOND);

        let mut detected_kinds = BTreeSet::new();
        let mut objects = store.list_all(TABLE).await?;
        // A damaged index object causes a commit, whose checkpoint would hide the listed objects.
        let index_extensions = [".model", ".base", ".delta"];
        objects.sort_by_key(|object| index_extensions.iter().any(|end| object.path.ends_with(end)));
        for object in objects.iter().filter(|object| object.size_bytes > 0) {
            let original = store.get(&object.path).await?;
            let size_bytes = original.len();
            for damaged in [
                flip_bit(&original, size_bytes / 3),
                flip_bit(&original, size_bytes - 20.min(size_bytes)),
                original.slice(..size_bytes / 2),
            ] {
                reader.crash();
                store.replace_content(&object.path, damaged);
                reader.start();
                simulation
                    .wait_until("the node has started", async || Ok(reader.get_node()))
                    .await?;
                for exact in [false, true] {
                    if let Err(error) = reader.search(Query { exact, ..Query::default() }).await {
                        assert_eq!(error.kind(), ErrorKind::Corrupt, "{}: {error}", object.path);
                        assert!(
                            error.to_string().contains(&object.path),
                            "{}: {error}",
                            object.path
                        );
                        detected_kinds.insert(
                            object
                                .path
                                .rsplit_once('.')
                                .map_or("entry", |(_, extension)| extension)
                                .to_owned(),
                        );
                    }
                }
            }
            store.replace_content(&object.path, original);
        }
        reader.crash();
        for kind in ["base", "change", "deletions", "delta", "entry", "files", "model", "parquet"] {
            assert!(detected_kinds.contains(kind), "no {kind} was read: {detected_kinds:?}");
        }
        for kind in ["checkpoint", "paths"] {
            assert!(!detected_kinds.contains(kind), "a damaged {kind} object was not replaced");
        }
        simulation.wait_for_log("replayed the log in place of a checkpoint").await
    });
}

#[test]
fn lost_or_damaged_index_object_is_rebuilt_from_the_data_files() {
    for (extension, is_lost) in
        [("model", false), ("base", false), ("base", true), ("delta", false), ("delta", true)]
    {
        run_scenario(
            |_| {},
            async |simulation| {
                append_rows(simulation, 200..205).await;
                let head = wait_until_covered(simulation).await?;
                let (generation, store) = (head.get_generation().unwrap(), simulation.get_store());
                let paths = [
                    &generation.model.path,
                    &generation.bases[0].object.path,
                    &generation.deltas[0].object.path,
                ];
                let path = paths.into_iter().find(|path| path.ends_with(extension)).unwrap();
                match is_lost {
                    true => store.delete(path).await?,
                    false => store.replace_content(path, flip_bit(&store.get(path).await?, 9)),
                }
                simulation.fail_power();
                simulation.clear_faults();
                wait_for_generation(simulation, 2).await?;
                simulation.search_every_machine().await
            },
        );
    }
}
