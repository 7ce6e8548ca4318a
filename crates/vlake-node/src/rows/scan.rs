//! Counts the rows that match a filter, and lists them in pages.

use std::future::ready;
use std::sync::Arc;

use futures::TryStreamExt;
use vlake_api::{
    CountRequest, CountResponse, GetRequest, MAX_PAGE_SIZE, Row, ScanRequest, ScanResponse,
};
use vlake_catalog::{RowPosition, Snapshot, Table};
use vlake_core::{
    Deadline, Error, ErrorKind, FileId, InactivityTimer, Reservation, Resource, Result, SnapshotId,
};
use vlake_filter::ScatteredRows;
use vlake_query::{FoundRows, RowPage};
use vlake_table::{ArrowRowEncoder, expand_columns};
use xxhash_rust::xxh3::xxh3_64;

use super::selection::{PassOptions, RowSelector};
use crate::search::MAX_MEMORY_WAIT;
use crate::{Node, explain_expiry, resolve_limit};

const DEFAULT_PAGE_SIZE: usize = 1_000;
/// A page ends after this many pieces, so that its time does not grow with the table.
const MAX_PAGE_PIECE_COUNT: usize = 2048;
/// The limit on the number of searches bounds the memory of such pages.
const MAX_UNRESERVED_ELEMENT_BYTES: usize = 256 << 10;
/// The next page selects from the pieces after this one's last row again, so they are few and small.
const PAGE_PASS: PassOptions = PassOptions { piece_row_count: 1 << 15, concurrent_piece_count: 4 };

/// One page of a scan.
pub struct ScanPage {
    pub response: ScanResponse,
    /// The memory of the rows.
    pub reservations: Vec<Reservation>,
    pub found_rows: FoundRows,
    pub snapshot: Snapshot,
    /// The names of each row's values, in their order.
    pub columns: Vec<String>,
    /// See [`RowPage::attributes`].
    pub attributes: Option<Arc<ScatteredRows>>,
}

#[derive(Clone, Copy)]
struct Cursor {
    snapshot: SnapshotId,
    next_position: RowPosition,
    filter_hash: u32,
    /// An alias can change its table between two pages.
    table_hash: u32,
}

impl Cursor {
    /// Returns `None` for the first page.
    fn from_request(request: &ScanRequest) -> Result<Option<Self>> {
        let Some(text) = request.cursor.as_deref().filter(|text| *text != "start") else {
            return Ok(None);
        };
        let mut fields = text.splitn(5, '-');
        let mut parse_fields = || {
            let (snapshot, file_id) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            let next_position = RowPosition { file_id, row: fields.next()?.parse().ok()? };
            let (filter_hash, table_hash) =
                (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            Some(Self { snapshot, next_position, filter_hash, table_hash })
        };
        let problem = match parse_fields() {
            None => "is neither \"start\" nor a next_cursor",
            Some(it) if it.filter_hash != hash_filter(request) => "belongs to another filter",
            Some(it) if request.snapshot.is_some_and(|id| id != it.snapshot) => {
                "belongs to another snapshot"
            }
            cursor => return Ok(cursor),
        };
        Err(Error::invalid_argument(format!("cursor {text:?} {problem}")))
    }

    fn format(self) -> String {
        let RowPosition { file_id, row } = self.next_position;
        format!("{}-{file_id}-{row}-{}-{}", self.snapshot, self.filter_hash, self.table_hash)
    }
}

fn hash_filter(request: &ScanRequest) -> u32 {
    xxh3_64(request.filter.as_deref().unwrap_or_default().as_bytes()) as u32
}

fn hash_table(snapshot: &Snapshot) -> u32 {
    xxh3_64(&snapshot.get_uuid().to_le_bytes()) as u32
}

impl Node {
    pub async fn count_rows(&self, table: &str, request: CountRequest) -> Result<CountResponse> {
        let (table, snapshot) = self.open_snapshot(table, request.snapshot).await?;
        let count = async |snapshot: &Snapshot| {
            let _permit = self.shared.selection_limits.admit_read(snapshot.get_uuid()).await?;
            let selector =
                RowSelector::new(self, &table, snapshot, &request.filter, request.snapshot).await?;
            let pieces = selector.stream_pieces(RowPosition::default(), PassOptions::WHOLE_TABLE);
            let row_count = pieces.try_fold(0, |sum, it| ready(Ok(sum + it.rows.len()))).await?;
            Ok(CountResponse { snapshot: snapshot.get_id(), row_count })
        };
        match count(&snapshot).await {
            Err(error) => Err(explain_expiry(
                table.explain_read_error(&snapshot, error).await,
                request.snapshot,
            )),
            response => response,
        }
    }

    pub async fn scan_rows(&self, table: &str, request: &ScanRequest) -> Result<ScanPage> {
        self.scan_page(table, request, false).await
    }

    /// With `accepts_attributes`, the page may have [`ScanPage::attributes`].
    pub async fn scan_page(
        &self,
        table: &str,
        request: &ScanRequest,
        accepts_attributes: bool,
    ) -> Result<ScanPage> {
        let limit = resolve_limit(request.limit, DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE)?;
        let cursor = Cursor::from_request(request)?;
        let pinned = cursor.map(|cursor| cursor.snapshot).or(request.snapshot);
        let (table, snapshot) = self.open_snapshot(table, pinned).await?;
        if cursor.is_some_and(|cursor| cursor.table_hash != hash_table(&snapshot)) {
            return Err(Error::invalid_argument("cursor belongs to a scan of another table"));
        }
        let start = cursor.map(|cursor| cursor.next_position).unwrap_or_default();
        match InactivityTimer::run_call(
            "the scan",
            self.read_page(
                (&table, &snapshot),
                request,
                (start, limit),
                pinned,
                accepts_attributes,
            ),
        )
        .await
        {
            Err(error) => {
                Err(explain_expiry(table.explain_read_error(&snapshot, error).await, pinned))
            }
            page => page,
        }
    }

    /// The memory of the elements of lists in Arrow arrays. The caller holds other memory, so this does not wait.
    fn reserve_elements(&self, rows: &[Row]) -> Result<Option<Reservation>> {
        let size_bytes = ArrowRowEncoder::estimate_element_bytes(rows);
        if size_bytes <= MAX_UNRESERVED_ELEMENT_BYTES {
            return Ok(None);
        }
        let budget = &self.shared.write_budget;
        budget.try_reserve(size_bytes).map(Some).ok_or_else(|| {
            let capacity_bytes = budget.get_capacity_bytes();
            let message = format!(
                "the Arrow arrays of columns need {size_bytes} bytes of memory, and this node's \
                 --memory-limit leaves {capacity_bytes} for all requests"
            );
            // A page of several rows is halved.
            match rows.len() == 1 && size_bytes <= capacity_bytes / 2 {
                true => Error::overloaded(Resource::Memory, message),
                false => Error::new(ErrorKind::TooLarge, message),
            }
        })
    }

    async fn read_page(
        &self,
        (table, snapshot): (&Table, &Snapshot),
        request: &ScanRequest,
        (start, limit): (RowPosition, usize),
        pinned_snapshot: Option<SnapshotId>,
        accepts_attributes: bool,
    ) -> Result<ScanPage> {
        let (settings, columns) =
            (snapshot.get_settings(), expand_columns(snapshot, &request.columns)?);
        let get_request = GetRequest {
            snapshot: Some(snapshot.get_id()),
            columns: columns.clone(),
            include_vectors: request.include_vectors,
            ..GetRequest::new(Vec::new())
        };
        // The other half is for the columns and for the encoded response.
        let mut row_size_bytes = 2 * get_request.estimate_row_size_bytes(settings.dimension);
        if accepts_attributes {
            row_size_bytes += ArrowRowEncoder::estimate_null_row_bytes(snapshot, &columns);
        }
        let max_row_count = self.shared.result_budget.get_capacity_bytes() / 2 / row_size_bytes;
        let (mut positions, mut next_position) = {
            let _permit = self.shared.selection_limits.admit_read(snapshot.get_uuid()).await?;
            let selector =
                RowSelector::new(self, table, snapshot, &request.filter, pinned_snapshot).await?;
            select_page(&selector, start, limit.min(max_row_count).max(1)).await?
        };
        loop {
            let deadline = Deadline::expire_after(MAX_MEMORY_WAIT);
            let mut reservations =
                self.reserve_rows(positions.len() * row_size_bytes, deadline).await?;
            let (engine, name) = (&self.shared.query_engine, snapshot.get_table_name());
            let found_rows = engine.locate_rows(name, get_request.clone(), positions.clone());
            let page = async {
                let page =
                    found_rows.read_first_page(accepts_attributes, &mut reservations).await?;
                if accepts_attributes {
                    reservations.extend(self.reserve_elements(&page.rows)?);
                }
                Result::<_>::Ok(page)
            };
            let RowPage { rows, column_types, attributes } = match page.await {
                Err(error) if error.kind() == ErrorKind::TooLarge && positions.len() > 1 => {
                    let (file_id, row) = positions.split_off(positions.len() / 2)[0];
                    next_position = Some(RowPosition { file_id, row });
                    continue;
                }
                result => result?,
            };
            let (id, filter_hash, table_hash) =
                (snapshot.get_id(), hash_filter(request), hash_table(snapshot));
            let cursor = next_position.map(|it| Cursor {
                snapshot: id,
                next_position: it,
                filter_hash,
                table_hash,
            });
            let next_cursor = cursor.map(Cursor::format);
            let response = ScanResponse { snapshot: id, rows, next_cursor, column_types };
            return Ok(ScanPage {
                response,
                reservations,
                found_rows,
                snapshot: snapshot.clone(),
                columns,
                attributes,
            });
        }
    }
}

/// Returns up to `limit` positions, and where the next page starts.
async fn select_page(
    selector: &RowSelector,
    start: RowPosition,
    limit: usize,
) -> Result<(Vec<(FileId, u32)>, Option<RowPosition>)> {
    let (mut pieces, mut positions) = (selector.stream_pieces(start, PAGE_PASS), Vec::new());
    let mut end = start;
    for _ in 0..MAX_PAGE_PIECE_COUNT {
        let Some(piece) = pieces.try_next().await? else { return Ok((positions, None)) };
        end = piece.end;
        let mut rows = piece.rows.iter().map(|row| (end.file_id, row));
        positions.extend(rows.by_ref().take(limit - positions.len()));
        if let Some((file_id, row)) = rows.next() {
            return Ok((positions, Some(RowPosition { file_id, row })));
        }
    }
    Ok((positions, Some(end)))
}
