//! Property tests of the decoders and of the data structures that have a trivial model.

use std::sync::Arc;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{RngExt, SeedableRng};
use vlake_core::envelope::Format;
use vlake_core::{Environment, ErrorKind, RowId};
use vlake_storage::{MemoryStore, Store};

use crate::log::keys::KeyChunk;
use crate::log::objects::{Objects, StoredObject};
use crate::log::path_table::PathTable;
use crate::log::{ENTRY_FORMAT, Entry, Log};
use crate::state::State;
use crate::state::command::Change;
use crate::state::paths::{Namespace, Scope, format_entry_path};
use crate::state::tombstones::{TombstoneBatch, Tombstones};
use crate::*;

fn create_id(value: u8) -> RowId {
    match value % 2 {
        0 => RowId::Int64(i64::from(value) << 40),
        _ => RowId::String(value.to_string().into()),
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn tombstones_match_a_list_of_batches(steps in vec((vec(any::<u8>(), 1..40), 0..2u32, 0..12u64), 1..60)) {
        let (mut tombstones, mut expected) = (Tombstones::default(), Vec::<TombstoneBatch>::new());
        let mut file_id_end = 1;
        for ((values, added_file_count, retirement), snapshot) in steps.into_iter().zip(1..) {
            file_id_end += added_file_count;
            let id_count = if snapshot % 16 == 1 { values.len() } else { 1 };
            let ids = values.into_iter().take(id_count).map(create_id).collect();
            let batch = TombstoneBatch { snapshot, file_id_end, invisible_files: Default::default(), ids };
            tombstones.push(batch.clone());
            expected.push(batch);
            if retirement == 0 {
                let (applied, end) = (snapshot * 2 / 3, file_id_end * 2 / 3);
                let retired = expected.extract_if(.., |it| it.snapshot <= applied && it.file_id_end <= end);
                let retired_end = retired.last().map(|batch| (batch.snapshot, batch.file_id_end));
                prop_assert_eq!(tombstones.retire(applied, end), retired_end);
            }
        }
        prop_assert_eq!(Vec::from(tombstones.clone()), expected.clone());
        for id in (0..=u8::MAX).map(create_id) {
            let end = expected.iter().rfind(|it| it.ids.contains(&id)).map_or(0, |it| it.file_id_end);
            prop_assert!(!tombstones.is_hidden((&id).into(), end));
            prop_assert!(end == 0 || tombstones.is_hidden((&id).into(), end - 1));
        }
    }

    #[test]
    fn path_table_returns_every_path(paths in vec("[abéè/]{0,12}", 0..100)) {
        let table = PathTable::from_paths(paths.iter().map(String::as_str));
        for (index, path) in paths.iter().enumerate() {
            prop_assert_eq!(table.get_path(index), Some(path.clone()));
        }
        prop_assert_eq!(table.get_path(paths.len()), None);
    }

    #[test]
    fn generated_paths_parse_only_in_their_own_namespace(id: u64, random: u64, created_snapshot in 0..u64::MAX) {
        let namespace = Namespace { table: "a.b-c", created_snapshot };
        let other = Namespace { created_snapshot: created_snapshot + 1, ..namespace };
        for (path, scope) in [
            (namespace.format_data_path(id, random), Scope::Staged(id)),
            (namespace.format_staged_path(id, random, "file-index"), Scope::Staged(id)),
            (namespace.format_build_path(id, random, "base"), Scope::Build(id)),
            (format!("{}/a/b", namespace.get_scratch_directory(id)).into(), Scope::Scratch(id)),
        ] {
            prop_assert_eq!(namespace.parse_scope(&path), Some(scope));
            prop_assert_eq!(other.parse_scope(&path), None);
        }
    }
}

#[tokio::test]
async fn search_finds_every_head_from_every_hint() {
    let store = Arc::new(MemoryStore::new());
    let objects = Objects::new(Environment::for_test(0), store.clone(), CatalogOptions::default());
    let log = Log::new("media", Arc::new(objects));
    for head in 1..=600 {
        store.put(&format_entry_path("media", head), "".into()).await.unwrap();
        for known in [0, head / 2, head] {
            assert_eq!(log.find_head(known).await.unwrap(), head);
        }
    }
}

/// A store with at least one object of each kind that the catalog decodes.
async fn create_sample_store() -> Arc<MemoryStore> {
    let store = Arc::new(MemoryStore::new());
    let options = CatalogOptions::default().with_small_thresholds();
    let catalog = Catalog::new(Environment::for_test(0), store.clone(), None, options);
    let table = catalog.create_table("media", TableSettings::new(8), None).await.unwrap();
    for id_count in (0..=u8::MAX).step_by(12) {
        let head = table.get_cached_head().unwrap();
        let path = head.create_staged_path(ObjectKind::DataFile);
        let file = DataFile {
            path,
            size_bytes: 9,
            row_count: 3,
            layout: "map".into(),
            ..Default::default()
        };
        let ids = (0..id_count).map(create_id).collect();
        table.commit(&head, Operation::Upsert { ids, files: vec![file] }).await.unwrap();
    }
    let head = table.get_cached_head().unwrap();
    let vectors =
        DeletionVectors::from([(1, (0..5000).step_by(900).collect()), (7, (3..99).collect())]);
    let path = head.create_staged_path(ObjectKind::DeletionVectors);
    head.write_deletion_vectors(path, &vectors).await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    store
}

/// Damages the objects whose path contains `pattern`, with and without a matching checksum.
async fn check_decoder<T: serde::de::DeserializeOwned>(
    store: &MemoryStore,
    pattern: &str,
    format: Format,
    use_value: impl Fn(T),
) {
    let mut objects = store.list_all("media").await.unwrap();
    objects.retain(|object| object.path.contains(pattern));
    assert!(!objects.is_empty(), "no sample of {pattern}");
    let mut rng = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1);
    for object in objects.iter().cycle().take(2000) {
        let sealed = store.get(&object.path).await.unwrap();
        let mut flipped = sealed.to_vec();
        flipped[rng.random_range(0..sealed.len())] ^= 1 << rng.random_range(0..8);
        assert_eq!(
            format.decode_tagged::<T>(&flipped).err().map(|it| it.kind()),
            Some(ErrorKind::Corrupt)
        );

        let mut payload = format.open(&sealed).unwrap().to_vec();
        for _ in 0..rng.random_range(1..4) {
            let start = rng.random_range(0..payload.len());
            let end = payload.len().min(start + rng.random_range(1..10));
            payload[start..end].fill(rng.random());
        }
        payload.truncate(rng.random_range(0..payload.len() * 4));
        match format.decode_tagged::<T>(&format.seal(payload)) {
            Ok(value) => use_value(value),
            Err(error) if error.to_string().contains("a later release") => {
                assert_eq!(error.kind(), ErrorKind::Internal);
            }
            Err(error) => assert_eq!(error.kind(), ErrorKind::Corrupt),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn decoders_reject_damage_and_never_panic() {
    async fn check<T: StoredObject>(store: &MemoryStore, use_value: impl Fn(T)) {
        check_decoder(store, &format!(".{}", T::EXTENSION), T::FORMAT, use_value).await;
    }
    let store = create_sample_store().await;
    check_decoder::<Entry>(&store, "/log/", ENTRY_FORMAT, drop).await;
    check::<Change>(&store, drop).await;
    check::<State>(&store, |state| drop(state.list_objects())).await;
    check::<KeyChunk>(&store, drop).await;
    check::<Vec<DataFile>>(&store, drop).await;
    check::<DeletionVectors>(&store, drop).await;
    check::<PathTable>(&store, |table| (0..8).for_each(|index| drop(table.get_path(index)))).await;
}
