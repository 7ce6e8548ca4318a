//! Opens the store that a user names, and checks that commits can be safe on it.

use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use vlake_core::{Environment, Error, Result};

use crate::azure::AzureStore;
use crate::directory::DirectoryStore;
use crate::limiter::TransientFailure;
use crate::s3::{S3Store, record_failed_race};
use crate::{CHECK_PREFIX, CloudOptions, PutOutcome, Store};

const RACING_WRITER_COUNT: u8 = 4;
/// A MinIO server that has restarted throttles all writes for about 15 s.
const THROTTLING_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Opens `location`: an `s3://bucket/prefix` or `az://container/prefix` URL, or a directory, which is created if absent.
pub fn open_store(location: &str, cloud_options: &CloudOptions) -> Result<Arc<dyn Store>> {
    Ok(match Location::parse(location)? {
        Location::Directory(path) => Arc::new(DirectoryStore::open(path, None)?),
        location => location.open_read_only(cloud_options)?,
    })
}

/// Splits a URL of S3 or Azure into that of its bucket or container, and the path after its slash.
pub fn split_bucket_url(location: &str) -> Option<(&str, &str)> {
    let (Location::S3(rest) | Location::Azure(rest)) = Location::parse(location).ok()? else {
        return None;
    };
    let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
    Some((&location[..location.len() - rest.len() + bucket.len()], path))
}

/// The absolute form of `location` with a trailing slash, in which a directory has no symbolic link
/// and no `..`, also if only a part of it exists.
pub fn resolve_location(location: &str) -> Result<String> {
    Location::parse(location)?.format_prefix(resolve_links)
}

/// As [`resolve_location`] for a file system's path.
pub(crate) fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let resolve_component = |mut path: PathBuf, component: Component<'_>| {
        match component {
            Component::ParentDir => _ = path.pop(),
            _ => path.push(component),
        }
        path.canonicalize().unwrap_or(path)
    };
    path.canonicalize().or_else(|_| {
        Ok(std::path::absolute(path)?.components().fold(PathBuf::new(), resolve_component))
    })
}

/// If `location` is `parent` or lies below it, returns the rest of it with a trailing slash.
pub fn find_relative_path(location: &str, parent: &str) -> Result<Option<String>> {
    Ok(resolve_location(location)?.strip_prefix(&resolve_location(parent)?).map(String::from))
}

pub(crate) enum Location<'a> {
    Directory(&'a Path),
    /// The bucket and the prefix.
    S3(&'a str),
    /// The container and the prefix.
    Azure(&'a str),
}

impl<'a> Location<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        // A mistyped URL, or one that a path library has normalized to `s3:/bucket`, must not put the
        // table on the local disk.
        let is_directory = !text.is_empty()
            && !["s3:", "az:"].iter().any(|it| text.to_lowercase().starts_with(it));
        match text.split_once("://") {
            None if is_directory => Ok(Self::Directory(Path::new(text))),
            Some(("file", path)) if path.starts_with('/') => Ok(Self::Directory(Path::new(path))),
            Some(("s3", bucket_and_prefix)) => Ok(Self::S3(bucket_and_prefix)),
            Some(("az", container_and_prefix)) => Ok(Self::Azure(container_and_prefix)),
            _ => Err(Error::invalid_argument(format!(
                "{text:?} is neither a directory nor an s3://bucket/prefix or az://container/prefix URL"
            ))),
        }
    }

    /// Creates nothing in the location.
    pub fn open_read_only(&self, cloud_options: &CloudOptions) -> Result<Arc<dyn Store>> {
        Ok(match self {
            Self::Directory(path) => Arc::new(DirectoryStore::open_read_only(path)?),
            Self::S3(bucket_and_prefix) => {
                Arc::new(S3Store::open(bucket_and_prefix, cloud_options)?)
            }
            Self::Azure(location) => Arc::new(AzureStore::open(location, cloud_options)?),
        })
    }

    /// The URL or the path that `resolve_path` makes absolute, with one slash after each segment.
    pub fn format_prefix(
        &self,
        resolve_path: impl Fn(&Path) -> io::Result<PathBuf>,
    ) -> Result<String> {
        let (root, path) = match self {
            Self::S3(bucket_and_prefix) => ("s3://", bucket_and_prefix.to_string()),
            Self::Azure(container_and_prefix) => ("az://", container_and_prefix.to_string()),
            Self::Directory(path) => {
                let create_error = |error| {
                    Error::invalid_argument(format!("cannot resolve {path:?}")).with_source(error)
                };
                ("/", resolve_path(path).map_err(create_error)?.to_string_lossy().into_owned())
            }
        };
        let segments = path.split('/').filter(|segment| !segment.is_empty());
        Ok(segments.fold(root.to_owned(), |prefix, segment| prefix + segment + "/"))
    }
}

/// Fails with `InvalidArgument` if the store lets a put-if-absent replace an object, as some
/// S3-compatible servers do without an error. Such a store would lose commits.
/// The check is repeated for up to a minute while the store throttles it.
pub async fn check_put_if_absent(store: &dyn Store, environment: &Environment) -> Result<()> {
    let is_throttling =
        |error: &Error| error.get_source::<TransientFailure>().is_some_and(|it| it.is_throttling);
    let started_at = Instant::now();
    loop {
        match run_racing_puts(store, environment).await {
            Err(error) if is_throttling(&error) && started_at.elapsed() < THROTTLING_TIMEOUT => {
                tracing::warn!(%error, "repeating the check of the store");
                sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

async fn run_racing_puts(store: &dyn Store, environment: &Environment) -> Result<()> {
    let path = format!("{CHECK_PREFIX}{:032x}", environment.generate_id());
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
        record_failed_race(store).await;
        return Err(Error::invalid_argument(
            "store replaced an object on a put-if-absent (If-None-Match: *), so it would lose commits",
        ));
    }
    store.check_atomicity().await
}
