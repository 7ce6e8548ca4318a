//! The objects whose timestamps give times on the store's clock: markers and clock objects.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::Instant;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Error, Result, SnapshotId};
use vlake_storage::ObjectMetadata;

use crate::log::Log;
use crate::log::objects::Objects;
use crate::state::paths;

/// Markers and clock objects have no content: only their timestamps matter.
const MARKER_FORMAT: Format = Format { name: "marker", magic: *b"VLMK", version: 1 };

const CLOCK_COUNT: u32 = 32;

const MIN_KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn create_marker_content() -> Bytes {
    MARKER_FORMAT.seal(Vec::new())
}

/// The snapshot that `object` marks, if it has the path and the size of a marker of `table`.
pub(crate) fn parse_marker(table: &str, object: &ObjectMetadata) -> Option<SnapshotId> {
    let id = paths::parse_snapshot(&object.path, |id| paths::format_marker_path(table, id));
    id.filter(|_| object.size_bytes == TRAILER_SIZE_BYTES as u64)
}

/// The store's clock. The tables of a node share its readings.
///
/// Cloudflare R2 and Google Cloud Storage accept one write a second to a key. So each node starts at a
/// clock object of its own choice, and goes on to the next one if it reads again within that time. Their
/// number is fixed, so that none needs to be deleted. Nodes that share one get right readings too.
#[derive(Default)]
pub(crate) struct StoreClock {
    last_reading: Mutex<Option<ClockReading>>,
}

struct ClockReading {
    started_at: Instant,
    clock_index: u32,
    clock: ObjectMetadata,
}

impl Objects {
    /// Returns an object that was written after the call began.
    pub async fn read_clock(&self) -> Result<ObjectMetadata> {
        let requested_at = Instant::now();
        let mut last_reading = self.clock.last_reading.lock().await;
        let clock_index = match &*last_reading {
            Some(last) if last.started_at >= requested_at => return Ok(last.clock.clone()),
            Some(last) if last.started_at.elapsed() < MIN_KEY_WRITE_INTERVAL => {
                last.clock_index + 1
            }
            _ => self.writer,
        } % CLOCK_COUNT;
        let (started_at, path) = (Instant::now(), paths::format_clock_path(clock_index));
        self.store.put(&path, create_marker_content()).await?;
        let clock = self.store.head(&path).await?;
        let clock = clock.ok_or_else(|| Error::unavailable(format!("{path} is missing")))?;
        *last_reading = Some(ClockReading { started_at, clock_index, clock: clock.clone() });
        Ok(clock)
    }
}

impl Log {
    /// Whether vlake wrote the object. A marker's name, a number, does not prove that.
    pub async fn is_own_marker(&self, path: &str) -> Result<bool> {
        Ok(self.objects.store.get_if_present(path).await? == Some(create_marker_content()))
    }
}
