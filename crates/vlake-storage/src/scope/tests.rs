use std::fs;
use std::os::unix::fs::symlink;
use std::sync::atomic::{AtomicBool, Ordering};

use tempfile::TempDir;
use vlake_core::Environment;

use super::*;
use crate::{InstrumentedStore, resolve_location};

/// A store with the files `own/a/file` and `other/file`, and a scope of `directories`.
fn create_fixture(directories: &[&str]) -> (TempDir, Arc<dyn Store>, PathScope) {
    let root = TempDir::new().unwrap();
    for directory in ["own/a", "other"] {
        fs::create_dir_all(root.path().join(directory)).unwrap();
        fs::write(root.path().join(directory).join("file"), directory).unwrap();
    }
    let location = resolve_location(root.path().to_str().unwrap()).unwrap();
    let store = open_store(&location, &CloudOptions::default()).unwrap();
    let directories = Vec::from_iter(directories.iter().map(|it| it.to_string()));
    (root, store, PathScope::new(&location, &directories, |path| path.ends_with("reserved")))
}

#[tokio::test]
async fn read_follows_only_links_that_stay_inside() {
    // The directory above the store, and one that the owner of `own` can replace, give no access.
    let (root, store, scope) = create_fixture(&["own", "own/outer", "/"]);
    fs::write(root.path().join("own/reserved"), "reserved").unwrap();
    for (link, target) in [("inner", "a"), ("outer", "../other"), ("managed", "reserved")] {
        symlink(target, root.path().join("own").join(link)).unwrap();
    }
    let store = scope.confine_reads(store);
    assert_eq!(store.get("own/inner/file").await.unwrap(), "own/a");
    for path in ["own/outer/file", "own/managed"] {
        let error = store.get_range(path, 0..1).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::PermissionDenied, "{error}");
    }
}

#[test]
fn link_that_appears_after_the_resolution_is_not_followed() {
    let (root, _, scope) = create_fixture(&["own"]);
    let directory = root.path().join("own/a");
    let resolved_path = scope.resolve_path(&directory.join("file")).unwrap();
    let entry = pin_resolved_path(&resolved_path, false).unwrap();
    fs::rename(&directory, root.path().join("own/moved")).unwrap();
    symlink("../other", &directory).unwrap();

    assert!(pin_resolved_path(&resolved_path, true).is_err());
    if cfg!(target_os = "linux") {
        assert_eq!(fs::read(&entry.path).unwrap(), b"own/a");
    }
}

#[tokio::test]
async fn scoped_destination_changes_nothing_behind_a_later_link() {
    let (root, _, scope) = create_fixture(&["own"]);
    let location = root.path().join("own/new/backup");
    let store = scope.open_store(location.to_str().unwrap(), &CloudOptions::default()).unwrap();
    store.put("table/log/1", "entry".into()).await.unwrap();
    store.delete("table/log/1").await.unwrap();
    symlink(root.path().join("other"), location.join("table")).unwrap();

    let results = [store.put("table/file", "entry".into()).await, store.delete("table/file").await];
    assert!(
        results.iter().all(|it| it.as_ref().unwrap_err().kind() == ErrorKind::PermissionDenied)
    );
    assert_eq!(fs::read(root.path().join("other/file")).unwrap(), b"other");
}

const FOREIGN_CONTENT: &str = "longer than each own file";

#[tokio::test]
async fn link_that_appears_after_the_check_shows_no_size() {
    for is_listing in [false, true] {
        let (root, store, scope) = create_fixture(&["own"]);
        fs::write(root.path().join("other/file"), FOREIGN_CONTENT).unwrap();
        let (store, file_path) = (
            InstrumentedStore::new(store, Environment::for_system(1)),
            root.path().join("own/a/file"),
        );
        store.set_fault_hook(move |_| {
            fs::remove_file(&file_path)
                .and_then(|()| symlink("../../other/file", &file_path))
                .unwrap();
            None
        });
        let store = scope.confine_reads(Arc::new(store));
        let objects = match is_listing {
            true => store.list_all("own").await.unwrap(),
            false => Vec::from_iter(store.head("own/a/file").await.into_iter().flatten()),
        };
        assert!(objects.iter().all(|it| it.size_bytes == 0), "{objects:?}");
    }
}

#[tokio::test]
async fn size_from_a_listing_through_a_link_that_is_gone_is_replaced() {
    let (_root, _, scope) = create_fixture(&["own"]);
    let files = vec![("own/a/file", 1000), ("own/a/foreign", 1000)];
    let files = scope.check_listing(files, |(path, size_bytes)| (path, size_bytes)).await;
    assert_eq!(files.unwrap(), [("own/a/file", 5)]);
}

#[tokio::test]
async fn scoped_destination_reads_nothing_behind_a_link_that_is_swapped() {
    let (root, _, scope) = create_fixture(&["own"]);
    fs::write(root.path().join("other/file"), FOREIGN_CONTENT).unwrap();
    let location = root.path().join("own");
    let store = scope.open_store(location.to_str().unwrap(), &CloudOptions::default()).unwrap();
    symlink("../../other/file", location.join("a/spare")).unwrap();
    let is_done = Arc::new(AtomicBool::new(false));
    let (is_reader_done, directory) = (is_done.clone(), location.join("a"));
    let swapper = std::thread::spawn(move || {
        while !is_reader_done.load(Ordering::Relaxed) {
            for (from, to) in [("file", "moved"), ("spare", "file"), ("moved", "spare")] {
                fs::rename(directory.join(from), directory.join(to)).unwrap();
            }
        }
    });
    let mut sizes = Vec::new();
    for _ in 0..500 {
        sizes.extend(store.get("a/file").await.map(|it| it.len() as u64));
        sizes.extend(store.head("a/file").await.into_iter().flatten().map(|it| it.size_bytes));
        sizes.extend(store.list_all("a").await.into_iter().flatten().map(|it| it.size_bytes));
    }
    is_done.store(true, Ordering::Relaxed);
    swapper.join().unwrap();
    assert!(!sizes.contains(&(FOREIGN_CONTENT.len() as u64)));
}
