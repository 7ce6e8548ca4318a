//! Finds the names that have a log in a store.

use std::collections::BTreeSet;

use futures::future;
use vlake_core::Result;
use vlake_storage::Store;

use crate::state::paths;

/// MinIO leaves a directory out of a listing if an object has the same path. So there, each table also
/// has an empty object of its name in this directory.
pub(crate) const NAME_DIRECTORY: &str = "_tables";

pub(crate) async fn has_log(store: &dyn Store, name: &str) -> Result<bool> {
    if paths::validate_table_name(name).is_err() && name != paths::ALIAS_LOG_NAME {
        return Ok(false);
    }
    // The first entry may be lost.
    Ok(store.confirm_presence(&paths::format_entry_path(name, 1)).await?
        || store.head(&paths::format_entry_path(name, 2)).await?.is_some())
}

/// The names that may have a log, and those of them that are in [`NAME_DIRECTORY`].
pub(crate) async fn list_root_names(store: &dyn Store) -> Result<(Vec<String>, BTreeSet<String>)> {
    let list_records = async {
        if store.has_blocking_reads() {
            store.list_all(NAME_DIRECTORY).await
        } else {
            Ok(Vec::new())
        }
    };
    let (mut names, records) = future::try_join(store.list_directories(""), list_records).await?;
    let recorded_names: BTreeSet<String> =
        records.iter().filter_map(|it| Some(it.path.split_once('/')?.1.to_owned())).collect();
    names.retain(|name| !recorded_names.contains(name));
    names.extend(recorded_names.iter().cloned());
    Ok((names, recorded_names))
}
