//! Deletes garbage so that an object that the store refuses to delete keeps no other.

use futures::{StreamExt, stream};
use vlake_core::{Error, Result};

use crate::TableWriter;
use crate::log::objects::REQUEST_CONCURRENCY;

/// The outcome of some deletions, all of which were tried.
#[derive(Default)]
#[must_use]
pub(crate) struct Deletions {
    deleted_count: u64,
    first_error: Option<Error>,
}

impl Deletions {
    pub fn merge(&mut self, other: Self) {
        self.deleted_count += other.deleted_count;
        self.first_error = self.first_error.take().or(other.first_error);
    }

    pub fn has_failure(&self) -> bool {
        self.first_error.is_some()
    }

    /// The number of deleted objects.
    pub fn into_result(self) -> Result<u64> {
        self.first_error.map_or(Ok(self.deleted_count), Err)
    }
}

impl TableWriter {
    pub(super) async fn attempt_deletions(&self, paths: Vec<String>) -> Deletions {
        let store = &self.inner.log.objects.maintenance_store;
        let delete = move |path: String| async move { store.delete(&path).await.err() };
        let mut errors =
            stream::iter(paths).map(delete).buffer_unordered(REQUEST_CONCURRENCY).boxed();
        let mut deletions = Deletions::default();
        while let Some(error) = errors.next().await {
            deletions
                .merge(Deletions { deleted_count: error.is_none().into(), first_error: error });
        }
        deletions
    }

    /// Tries every path before it reports a failure.
    pub(crate) async fn delete_objects(&self, paths: Vec<String>) -> Result<u64> {
        self.attempt_deletions(paths).await.into_result()
    }
}
