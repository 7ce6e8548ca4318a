//! Stores the responses that a receipt does not determine, so that the repeats of a key return the first.

use vlake_core::envelope::Format;
use vlake_core::{Result, SnapshotId};
use xxhash_rust::xxh3::xxh3_128;

use crate::TableWriter;
use crate::reader::activation::put_or_read;
use crate::state::paths;

const RESPONSE_FORMAT: Format = Format { name: "response", magic: *b"VLRE", version: 1 };

impl TableWriter {
    /// Returns the first `response` that was passed for the commit of `key` in `snapshot`. Like a log entry,
    /// it is never deleted, so it must hold no value of a row.
    pub async fn store_response(
        &self,
        key: &str,
        snapshot: SnapshotId,
        response: String,
    ) -> Result<String> {
        let directory = paths::format_log_directory(self.get_name());
        let path = format!("{directory}/responses/{snapshot}-{:032x}", xxh3_128(key.as_bytes()));
        let content = RESPONSE_FORMAT.encode(&response);
        let stored = put_or_read(&*self.inner.log.objects.store, &path, content).await?;
        RESPONSE_FORMAT.decode(&stored).map_err(|error| error.with_context(&path))
    }
}
