//! Returns listings in byte order, whatever the order of the server.
//!
//! A listing resumes after its last path, which omits objects unless the order is that of the bytes.
//! SeaweedFS sorts by path segment, so it lists `a/x` before `a-b/x`, and a directory bucket has no
//! order. On such a server, a listing reads all its pages and sorts them. A source is read-only, so the
//! test of the order only reads. See journal/store-check.md.

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::list::PaginatedListOptions;
use vlake_core::{Error, Result};

use super::errors::{convert_error, is_transient};
use super::listing::{Page, read_page};
use super::{S3Store, describe_object};
use crate::store::format_directory;
use crate::{Listing, ObjectMetadata, Store, validate_path};

#[derive(Clone, Copy, PartialEq)]
pub enum ListingOrder {
    Unknown,
    Bytes,
    Other,
}

impl S3Store {
    pub(super) fn get_listing_order(&self) -> ListingOrder {
        match *self.listing_order.lock() {
            ListingOrder::Unknown if self.has_blocking_reads() => ListingOrder::Bytes,
            order => order,
        }
    }

    pub(super) async fn start_listing(self, prefix: String, after: String) -> Result<Listing> {
        let order = self.get_listing_order();
        if order == ListingOrder::Bytes {
            return Ok(self.list_in_server_order(&prefix, after));
        }
        let mut pages = self.list_pages(&prefix, PaginatedListOptions::default()).boxed();
        let mut objects = Vec::new();
        if let Some(page) = pages.try_next().await? {
            let benefits_from_order = page.is_truncated || !after.is_empty();
            if order == ListingOrder::Unknown
                && benefits_from_order
                && self.probe_byte_order(&page).await?
            {
                *self.listing_order.lock() = ListingOrder::Bytes;
                return Ok(self.list_in_server_order(&prefix, after));
            }
            objects = self.select_objects(page, &after);
        }
        while let Some(page) = pages.try_next().await? {
            objects.extend(self.select_objects(page, &after));
        }
        objects.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(stream::iter(objects).map(Ok).boxed())
    }

    /// Whether a listing that starts after `DIRECTORY.~` has the keys below `DIRECTORY/`, for a directory
    /// of `page`. In byte order it has, because `.` precedes `/`. In the order of segments it has not.
    async fn probe_byte_order(&self, page: &Page) -> Result<bool> {
        let mut keys = page.contents.iter().filter(|it| validate_path(&it.key).is_ok());
        let Some((directory, _)) = keys.find_map(|object| object.key.rsplit_once('/')) else {
            return Ok(false);
        };
        let offset = Some(format!("{directory}.~"));
        let options = PaginatedListOptions { offset, max_keys: Some(2), ..Default::default() };
        match read_page(&self.client, directory, options).await {
            Ok((page, _)) => {
                let first_key = page.contents.first().map(|object| &object.key);
                Ok(first_key.is_some_and(|key| key.starts_with(&format_directory(directory))))
            }
            Err(error) if is_transient(&error) => Err(convert_error(directory, error)),
            // The credentials need not allow a prefix without its slash.
            Err(_) => Ok(false),
        }
    }

    /// Fails at a path that is out of order, and makes later listings sort.
    fn list_in_server_order(self, prefix: &str, after: String) -> Listing {
        // MinIO rejects an offset outside the prefix.
        let has_offset = !after.is_empty() && after.starts_with(&format_directory(prefix));
        let offset = has_offset.then(|| format!("{}{after}", self.key_prefix));
        let pages = self.list_pages(prefix, PaginatedListOptions { offset, ..Default::default() });
        let mut previous_path = String::new();
        let mut check_page = move |page| {
            let mut objects = self.select_objects(page, "");
            for object in &objects {
                if object.path < previous_path {
                    *self.listing_order.lock() = ListingOrder::Other;
                    return Err(Error::unavailable(format!(
                        "the store lists {:?} after {previous_path:?}, against byte order. Repeat \
                         the call, whose listing will be sorted",
                        object.path
                    )));
                }
                previous_path.clone_from(&object.path);
            }
            objects.retain(|object| object.path > after);
            Ok(stream::iter(objects).map(Ok))
        };
        pages.and_then(move |page| future::ready(check_page(page))).try_flatten().boxed()
    }

    /// Returns the objects of `page` whose paths are valid and greater than `after`.
    fn select_objects(&self, page: Page, after: &str) -> Vec<ObjectMetadata> {
        let objects = page.contents.iter().filter_map(|object| {
            let path = object.key.strip_prefix(&*self.key_prefix)?;
            (path > after && validate_path(path).is_ok()).then(|| {
                describe_object(path, object.size, object.last_modified, object.etag.as_deref())
            })
        });
        objects.collect()
    }
}
