//! The cursor of a paged search. It names all that the earlier pages have returned, so any node can continue it, and
//! no page repeats a row whatever the errors of the distances. See journal/result-options.md.

use base64_simd::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use vlake_api::{MAX_CURSOR_SIZE_BYTES, MAX_PAGED_RESULT_COUNT, SearchRequest};
use vlake_catalog::Snapshot;
use vlake_core::{Error, FileId, Neighbor, Result, RowId, SnapshotId};
use vlake_filter::ExcludedRows;
use xxhash_rust::xxh3::xxh3_64;

use super::groups::GroupKey;
use crate::admission::Context;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    query_hash: u64,
    /// The uuid of the table, and its snapshot. `None` for the first page.
    source: Option<(u128, SnapshotId)>,
    /// The returned rows of a search without groups, as the differences of their ascending positions.
    position_gaps: Vec<u64>,
    group_keys: Vec<GroupKey>,
}

impl Cursor {
    /// `text` is the `cursor` of `request`.
    pub async fn parse(
        context: &Context<'_>,
        text: String,
        request: &SearchRequest,
    ) -> Result<Self> {
        let query_hash = hash_query(request);
        if text == "start" {
            return Ok(Self { query_hash, ..Self::default() });
        }
        let is_too_long = text.len() > MAX_CURSOR_SIZE_BYTES;
        let cursor = context.compute(move || Self::decode(Some(text).filter(|_| !is_too_long)?));
        let problem = match cursor.await {
            None if is_too_long => {
                format!("has over {MAX_CURSOR_SIZE_BYTES} bytes, so no further page can be read")
            }
            None => "is neither \"start\" nor the next_cursor of a search".to_owned(),
            Some(it) if it.query_hash != query_hash => "belongs to a search with another vector, \
                 id, filter, max_distance, group_by or group_size"
                .to_owned(),
            Some(it) if request.snapshot.is_some_and(|id| Some(id) != it.get_snapshot()) => {
                "belongs to another snapshot".to_owned()
            }
            Some(it) if it.position_gaps.len() + it.group_keys.len() >= MAX_PAGED_RESULT_COUNT => {
                format!(
                    "has reached the limit of {MAX_PAGED_RESULT_COUNT} results in earlier pages"
                )
            }
            Some(cursor) => return Ok(cursor),
        };
        Err(Error::invalid_argument(format!("cursor {problem}")))
    }

    fn decode(text: String) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode_to_vec(text).ok()?;
        let (content, checksum) = bytes.split_last_chunk()?;
        (xxh3_64(content).to_le_bytes() == *checksum).then(|| postcard::from_bytes(content).ok())?
    }

    fn encode(&self) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("a cursor serializes");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        URL_SAFE_NO_PAD.encode_to_string(bytes)
    }

    pub fn get_snapshot(&self) -> Option<SnapshotId> {
        Some(self.source?.1)
    }

    pub fn check_table(&self, snapshot: &Snapshot) -> Result<()> {
        match self.source.is_some_and(|(uuid, _)| uuid != snapshot.get_uuid()) {
            true => Err(Error::invalid_argument("cursor belongs to a search of another table")),
            false => Ok(()),
        }
    }

    pub fn get_returned_groups(&self) -> &[GroupKey] {
        &self.group_keys
    }

    /// Returns `None` if there are none.
    pub fn list_returned_rows(&self) -> Option<ExcludedRows> {
        let rows = self.iterate_positions().map(|it| ((it >> u32::BITS) as FileId, it as u32));
        (!self.position_gaps.is_empty()).then(|| ExcludedRows::new(rows.collect()))
    }

    fn iterate_positions(&self) -> impl Iterator<Item = u64> {
        self.position_gaps.iter().scan(0u64, |position, gap| {
            *position = position.wrapping_add(*gap);
            Some(*position)
        })
    }

    /// The cursor after the page with `rows`. `group_keys` are theirs, if the search has groups.
    pub fn format_next(
        &self,
        snapshot: &Snapshot,
        rows: &[Neighbor],
        mut group_keys: Vec<GroupKey>,
    ) -> String {
        let rows = rows.iter().filter(|_| group_keys.is_empty());
        let new_positions = rows.map(|it| u64::from(it.file_id) << u32::BITS | u64::from(it.row));
        let mut positions = Vec::from_iter(self.iterate_positions().chain(new_positions));
        positions.sort();
        let mut previous = 0;
        let position_gaps =
            positions.into_iter().map(|it| it - std::mem::replace(&mut previous, it)).collect();
        group_keys.extend_from_slice(&self.group_keys);
        let source = Some((snapshot.get_uuid(), snapshot.get_id()));
        Self { query_hash: self.query_hash, source, position_gaps, group_keys }.encode()
    }
}

/// Of the fields that decide which rows are results, and in which order.
fn hash_query(request: &SearchRequest) -> u64 {
    let SearchRequest { vector, id, filter, max_distance, group_by, group_size, .. } = request;
    // An integer id may be sent as a string.
    let id = id.as_ref().map(|id| match id {
        RowId::Int64(number) => number.to_string(),
        RowId::String(text) => text.to_string(),
    });
    let fields = (&vector.values, id, filter, max_distance, group_by, group_size.unwrap_or(1));
    xxh3_64(&postcard::to_stdvec(&fields).expect("the fields serialize"))
}
