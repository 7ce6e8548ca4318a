//! Decides whether the parts of a multipart upload may be hedged.
//!
//! The attempt that loses can still replace the part, and the completion names the ETag of the winner.
//! That is harmless only if both attempts get one ETag, which is certain where it is the MD5 of the part.
//! It is not with SSE-KMS, with SSE-C or in a directory bucket. See journal/store-check.md.

use bytes::Bytes;
use md5::{Digest, Md5};
use parking_lot::Mutex;

use crate::run_blocking;

/// Cloudflare R2 documents that a failed attempt loses the part that an earlier one has stored.
const R2_DOMAIN: &str = ".r2.cloudflarestorage.com";

pub struct PartHedging {
    /// `None` until the ETag of a part has been compared with its MD5.
    is_allowed: Mutex<Option<bool>>,
}

impl PartHedging {
    pub fn new(endpoint: Option<&str>) -> Self {
        let is_r2 = endpoint.is_some_and(|endpoint| endpoint.contains(R2_DOMAIN));
        Self { is_allowed: Mutex::new(is_r2.then_some(false)) }
    }

    pub fn is_allowed(&self) -> bool {
        *self.is_allowed.lock() == Some(true)
    }

    /// The first stored part decides, so later ones are not hashed.
    pub async fn record_part(&self, content: Bytes, etag: &str) {
        if self.is_allowed.lock().is_none() {
            let digest = run_blocking(move || u128::from_be_bytes(Md5::digest(content).into()));
            let is_md5 = etag.contains(&format!("{:032x}", digest.await));
            self.is_allowed.lock().get_or_insert(is_md5);
        }
    }

    /// For a store that has rejected the ETag of a part, as after a change of the bucket's encryption.
    pub fn disable(&self) {
        *self.is_allowed.lock() = Some(false);
    }
}
