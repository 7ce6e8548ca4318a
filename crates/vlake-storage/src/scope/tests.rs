use std::fs;
use std::os::unix::fs::symlink;

use tempfile::TempDir;

use super::*;
use crate::resolve_location;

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
