//! Deletes what the nodes of the original have left in a copy. The task markers of their builds stay until GC
//! deletes them, because their paths have the original's activation id.

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::Result;

use crate::TableWriter;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::state::paths;

impl TableWriter {
    /// A post would add a write of the original, whose files the copy may lack. The writer of a post and the
    /// holder of a lease put it again, so this does not harm a table that another node has just activated.
    pub(super) async fn delete_posts_and_leases(&self) -> Result<()> {
        let log = &self.inner.log;
        let store = &*log.objects.store;
        let markers = store.list_all(&paths::format_marker_directory(self.get_name())).await?;
        let mut deleted_paths = Vec::from_iter(markers.into_iter().map(|object| object.path));
        deleted_paths.retain(|path| paths::parse_lease_path(path).is_some());
        if let Some(head) = self.inner.head.get().snapshot {
            let posts = log.list_posts(head.get_state()).await?;
            deleted_paths.extend(posts.iter().map(|post| post.path.to_string()));
        }
        let delete = |path: String| async move { store.delete(&path).await };
        let deletions = stream::iter(deleted_paths).map(delete);
        deletions.buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
    }
}
