//! Lists a snapshot's data files.

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_api::{FileInfo, FileList, ListFilesRequest, MAX_PAGE_SIZE};
use vlake_catalog::{DataFile, Snapshot, Table};
use vlake_core::{Error, FileId, InactivityTimer, Reservation, Result, RowIdRef};
use vlake_table::RowPositions;

use crate::{Node, explain_expiry, resolve_limit};

pub(crate) const READ_CONCURRENCY: usize = 4;
/// A page of files ends early once it lists this many deleted rows.
const MAX_PAGE_DELETED_ROW_COUNT: u64 = 500_000;
/// About the memory of a file's record, its description and its JSON.
const FILE_SIZE_BYTES: usize = 1 << 10;
/// A position, and its JSON in a buffer that doubles.
const POSITION_SIZE_BYTES: usize = 4 + 2 * 9;
/// An estimate for the bitmaps of a page's deleted rows, which take at most about 2 bytes a row.
const MAX_BITMAP_SIZE_BYTES: u64 = 4 << 20;

impl Node {
    pub async fn list_files(&self, table: &str, request: ListFilesRequest) -> Result<FileList> {
        Ok(self.list_files_with_reservations(table, request).await?.0)
    }

    /// The reservations cover the list and its JSON.
    pub async fn list_files_with_reservations(
        &self,
        table: &str,
        request: ListFilesRequest,
    ) -> Result<(FileList, Vec<Reservation>)> {
        let (table, snapshot) = self.open_snapshot(table, request.snapshot).await?;
        let (pinned, budget) = (request.snapshot, &self.shared.listing_budget);
        let limit = resolve_limit(request.limit, 1_000, MAX_PAGE_SIZE)?;
        let file_count = snapshot.count_visible_files(0).min(limit as u64) as usize;
        let bitmap_bytes = match request.omit_deleted_rows {
            true => 0,
            false => MAX_BITMAP_SIZE_BYTES.min(snapshot.get_row_count() / 2) as usize,
        };
        let _admission =
            budget.catalog.admit_listing(file_count * FILE_SIZE_BYTES + bitmap_bytes).await;
        let listing = self.list_snapshot_files(&table, &snapshot, request, limit);
        let (mut list, bitmaps) =
            match InactivityTimer::run_call("the listing of the files", listing).await {
                Ok(page) => page,
                Err(error) => {
                    let error = table.explain_read_error(&snapshot, error).await;
                    return Err(explain_expiry(error, pinned));
                }
            };
        let position_count = bitmaps.iter().map(RoaringBitmap::len).sum::<u64>() as usize;
        let size_bytes = list.files.len() * FILE_SIZE_BYTES + position_count * POSITION_SIZE_BYTES;
        let reservations = budget.reserve_result(size_bytes).await?;
        for (file, positions) in list.files.iter_mut().zip(bitmaps) {
            file.deleted_rows = positions.iter().collect();
        }
        Ok((list, reservations))
    }

    /// Returns the `deleted_rows` of each file apart from the list.
    async fn list_snapshot_files(
        &self,
        table: &Table,
        snapshot: &Snapshot,
        request: ListFilesRequest,
        limit: usize,
    ) -> Result<(FileList, Vec<RoaringBitmap>)> {
        let file_count = snapshot.get_next_file_id();
        let start = request.offset.unwrap_or(0).min(file_count.into()) as FileId;
        let files = snapshot.get_visible_files(start..file_count, limit).await?;
        let descriptions = stream::iter(files).map(|(file_id, file)| async move {
            let (mut positions, mut problem) = (RoaringBitmap::new(), None);
            if !request.omit_deleted_rows {
                let mut rows = read_deletion_vector(snapshot, file_id).await?;
                match self.find_hidden_rows(snapshot, file_id, &file).await {
                    Ok(hidden_rows) => rows |= hidden_rows,
                    Err(error) => match table.explain_read_error(snapshot, error).await {
                        error if error.is_damage() => problem = Some(error.to_string()),
                        error => return Err(error),
                    },
                }
                positions = RowPositions::from_file(&file)?.find_hidden_positions(&rows);
            }
            let (path, row_count) =
                (file.path.to_string(), (file.row_count + file.skipped_row_count).into());
            let info = FileInfo {
                path,
                size_bytes: file.size_bytes,
                row_count,
                deleted_rows: Vec::new(),
                problem,
            };
            Ok::<_, Error>((file_id, info, positions))
        });
        let mut descriptions = descriptions.buffered(READ_CONCURRENCY);
        let (mut files, mut deleted_row_count, mut end) = (Vec::new(), 0, start);
        let mut bitmaps = Vec::new();
        while deleted_row_count < MAX_PAGE_DELETED_ROW_COUNT
            && let Some((file_id, file, positions)) = descriptions.try_next().await?
        {
            deleted_row_count += positions.len();
            bitmaps.push(positions);
            files.push(file);
            end = file_id + 1;
        }
        let next_offset = (snapshot.count_visible_files(end) > 0).then_some(end.into());
        Ok((FileList { snapshot: snapshot.get_id(), files, next_offset }, bitmaps))
    }

    pub(crate) async fn find_deleted_rows(
        &self,
        snapshot: &Snapshot,
        file_id: FileId,
        file: &DataFile,
    ) -> Result<RoaringBitmap> {
        let deleted_rows = read_deletion_vector(snapshot, file_id).await?;
        Ok(deleted_rows | self.find_hidden_rows(snapshot, file_id, file).await?)
    }

    /// A tombstone names an id, so only the file tells which positions it hides.
    async fn find_hidden_rows(
        &self,
        snapshot: &Snapshot,
        file_id: FileId,
        file: &DataFile,
    ) -> Result<RoaringBitmap> {
        if snapshot.get_tombstone_count() == 0 {
            return Ok(RoaringBitmap::new());
        }
        let (reader, snapshot) = (self.create_reader(snapshot), snapshot.clone());
        let select_row =
            move |row, id: RowIdRef<'_>| snapshot.is_hidden(id, file_id, row).then_some(row);
        Ok(reader.select_ids(file, select_row).await?.into_iter().collect())
    }
}

pub(crate) async fn read_deletion_vector(
    snapshot: &Snapshot,
    file_id: FileId,
) -> Result<RoaringBitmap> {
    let mut deletion_vectors = snapshot.get_deletion_vectors(file_id..file_id + 1).await?;
    Ok(deletion_vectors.remove(&file_id).unwrap_or_default())
}
