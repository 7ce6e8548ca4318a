//! The objects outlive their nodes. vlake-storage's `contract` test checks the protocol.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use vlake_storage::{Part, PutOutcome, Store, open_store};
use vlake_test_store::{DelayedKeys, start_local_store};

/// Ends all nodes before it returns.
fn run_with_store(directory: &Path, test: impl AsyncFnOnce(Arc<dyn Store>)) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = start_local_store(directory, None, DelayedKeys::None).await.unwrap();
        test(open_store("s3://lake/store", &options).unwrap()).await;
    });
}

/// By node.
fn count_chunks(directory: &Path) -> Vec<usize> {
    let nodes = directory.read_dir().unwrap();
    nodes.map(|node| node.unwrap().path().join("chunks").read_dir().unwrap().count()).collect()
}

#[test]
fn objects_survive_a_restart_and_deletes_free_their_chunks() {
    let directory = tempfile::tempdir().unwrap();
    let content = Bytes::from_iter((0..100_000).map(|index: u32| (index % 251) as u8));
    run_with_store(directory.path(), async |store| {
        assert_eq!(
            store.put_if_absent("t/log/1", "entry".into()).await.unwrap(),
            PutOutcome::Created
        );
        for _ in 0..2 {
            store.put("large", content.clone()).await.unwrap();
        }
        let upload = store.start_multipart("parts").await.unwrap();
        for (index, part) in content.chunks(1000).enumerate() {
            let part =
                Part { index, offset: 1000 * index as u64, content: content.slice_ref(part) };
            upload.put_part(part).await.unwrap();
        }
        upload.complete().await.unwrap();
    });
    assert_eq!(count_chunks(directory.path()).iter().sum::<usize>(), 101);
    // The probability that one of three nodes gets none of 101 chunks is below 1e-17.
    assert!(!count_chunks(directory.path()).contains(&0));

    run_with_store(directory.path(), async |store| {
        assert_eq!(store.get("t/log/1").await.unwrap(), "entry");
        for path in ["large", "parts"] {
            let outcome = store.put_if_absent(path, content.slice(1..)).await.unwrap();
            assert_eq!(outcome, PutOutcome::Rejected);
            assert!(store.get(path).await.unwrap() == content);
            assert!(store.get_range(path, 999..3001).await.unwrap() == content[999..3001]);
            store.delete(path).await.unwrap();
        }
    });
    assert_eq!(count_chunks(directory.path()), [0; 3]);
}
