//! Recognizes an object on MinIO by its listed ETag, without reading it.

use futures::{TryStreamExt, future};
use md5::{Digest, Md5};
use vlake_core::{Environment, Priority, Result};

use crate::s3::hash_etag;
use crate::upload::compute_part_size_bytes;
use crate::{ObjectMetadata, Store};

/// Whether `destination` lists `path` with the ETag that an [`Upload`](crate::Upload) of the `size_bytes`
/// at `path` in `source` gets. That proves its content. It is false for an encrypted object, and for one
/// that was written with a plain put or in other parts.
pub async fn is_listed_as_upload(
    environment: &Environment,
    source: &dyn Store,
    destination: &dyn Store,
    path: &str,
    size_bytes: u64,
) -> Result<bool> {
    let min_part_size_bytes = destination.get_min_part_size_bytes();
    if !destination.has_blocking_reads() || min_part_size_bytes == 0 {
        return Ok(false);
    }
    let listed = find_listed_object(destination, path).await?;
    let Some(listed) = listed.filter(|it| it.size_bytes == size_bytes) else { return Ok(false) };
    // The ETag of a multipart upload is the MD5 of its parts' MD5s, with their count.
    let (mut etag_hasher, mut part_count, mut offset) = (Md5::new(), 0, 0);
    while offset < size_bytes
        && let Some(part_size_bytes) = compute_part_size_bytes(min_part_size_bytes, part_count)
    {
        let (mut hasher, end) = (Md5::new(), size_bytes.min(offset + part_size_bytes as u64));
        for start in (offset..end).step_by(min_part_size_bytes) {
            let range = start..end.min(start + min_part_size_bytes as u64);
            let content = source.get_range(path, range).await?;
            let hash_content = move || hasher.chain_update(&content);
            hasher = environment.get_compute().run(Priority::Background, hash_content).await;
        }
        etag_hasher.update(hasher.finalize());
        (part_count, offset) = (part_count + 1, end);
    }
    let digest = u128::from_be_bytes(etag_hasher.finalize().into());
    Ok(listed.version_tag == hash_etag(&format!("{digest:032x}-{part_count}")))
}

async fn find_listed_object(store: &dyn Store, path: &str) -> Result<Option<ObjectMetadata>> {
    let directory = path.rsplit_once('/').map_or("", |(directory, _)| directory);
    let after = path.char_indices().next_back().map(|(index, _)| &path[..index]);
    let objects = store.list_after(directory, after);
    let next = objects.try_filter(|it| future::ready(*it.path >= *path)).try_next().await?;
    Ok(next.filter(|it| it.path == path))
}
