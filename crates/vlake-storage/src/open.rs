//! Opens the store that a user names, and checks that commits can be safe on it.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use vlake_core::{Environment, Error, Result};

use crate::directory::DirectoryStore;
use crate::s3::S3Store;
use crate::{PutOutcome, S3Options, Store};

const RACING_WRITER_COUNT: u8 = 4;

/// Opens `location`: an `s3://bucket/prefix` URL, or a directory, which is created if absent.
pub fn open_store(location: &str, s3_options: &S3Options) -> Result<Arc<dyn Store>> {
    // A mistyped URL, or one that a path library has normalized to `s3:/bucket`, must not put the
    // table on the local disk.
    let is_directory = !location.is_empty() && !location.to_lowercase().starts_with("s3:");
    match location.split_once("://") {
        None if is_directory => Ok(Arc::new(DirectoryStore::open(Path::new(location))?)),
        Some(("s3", bucket_and_prefix)) => {
            Ok(Arc::new(S3Store::open(bucket_and_prefix, s3_options)?))
        }
        _ => Err(Error::invalid_argument(format!(
            "store {location:?} is neither a directory nor an s3://bucket/prefix URL"
        ))),
    }
}

/// Fails with `InvalidArgument` if the store lets a put-if-absent replace an object, as some
/// S3-compatible servers do without an error. Such a store would lose commits.
pub async fn check_put_if_absent(store: &dyn Store, environment: &Environment) -> Result<()> {
    let path = format!("_checks/{:032x}", environment.generate_id());
    let put = |writer: u8| store.put_if_absent(&path, Bytes::from(vec![writer]));
    let outcomes = try_join_all((0..RACING_WRITER_COUNT).map(put)).await?;
    let content = store.get(&path).await?;
    let late_outcome = put(RACING_WRITER_COUNT).await?;
    let is_unchanged = store.get(&path).await? == content;
    store.delete(&path).await?;

    let has_false_winner = (0..)
        .zip(outcomes)
        .any(|(writer, outcome)| outcome == PutOutcome::Created && content != [writer][..]);
    if has_false_winner || late_outcome == PutOutcome::Created || !is_unchanged {
        return Err(Error::invalid_argument(
            "store replaced an object on a put-if-absent (If-None-Match: *), so it would lose commits",
        ));
    }
    Ok(())
}
