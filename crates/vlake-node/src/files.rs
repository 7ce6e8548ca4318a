//! Lists a snapshot's data files.

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_api::{FileInfo, FileList, ListFilesRequest, MAX_PAGE_SIZE};
use vlake_catalog::{DataFile, Snapshot, Table};
use vlake_core::{Error, FileId, InactivityTimer, Result, RowIdRef};
use vlake_table::RowPositions;

use crate::{Node, explain_expiry, resolve_limit};

pub(crate) const READ_CONCURRENCY: usize = 4;
/// A page of files ends early once it lists this many deleted rows.
const MAX_PAGE_DELETED_ROW_COUNT: usize = 500_000;

impl Node {
    pub async fn list_files(&self, table: &str, request: ListFilesRequest) -> Result<FileList> {
        let (table, snapshot) = self.open_snapshot(table, request.snapshot).await?;
        let pinned = request.snapshot;
        let listing = self.list_snapshot_files(&table, &snapshot, request);
        match InactivityTimer::run_call("the listing of the files", listing).await {
            Err(error) => {
                Err(explain_expiry(table.explain_read_error(&snapshot, error).await, pinned))
            }
            list => list,
        }
    }

    async fn list_snapshot_files(
        &self,
        table: &Table,
        snapshot: &Snapshot,
        request: ListFilesRequest,
    ) -> Result<FileList> {
        let limit = resolve_limit(request.limit, 1_000, MAX_PAGE_SIZE)?;
        let file_count = snapshot.get_next_file_id();
        let start = request.offset.unwrap_or(0).min(file_count.into()) as FileId;
        let files = snapshot.get_visible_files(start..file_count, limit).await?;
        let descriptions = stream::iter(files).map(|(file_id, file)| async move {
            let (mut deleted_rows, mut problem) = (Vec::new(), None);
            if !request.omit_deleted_rows {
                let mut rows = read_deletion_vector(snapshot, file_id).await?;
                match self.find_hidden_rows(snapshot, file_id, &file).await {
                    Ok(hidden_rows) => rows |= hidden_rows,
                    Err(error) => match table.explain_read_error(snapshot, error).await {
                        error if error.is_damage() => problem = Some(error.to_string()),
                        error => return Err(error),
                    },
                }
                deleted_rows = RowPositions::from_file(&file)?.list_hidden_positions(&rows);
            }
            let (path, row_count) =
                (file.path.to_string(), (file.row_count + file.skipped_row_count).into());
            let info =
                FileInfo { path, size_bytes: file.size_bytes, row_count, deleted_rows, problem };
            Ok::<_, Error>((file_id, info))
        });
        let mut descriptions = descriptions.buffered(READ_CONCURRENCY);
        let (mut files, mut deleted_row_count, mut end) = (Vec::new(), 0, start);
        while deleted_row_count < MAX_PAGE_DELETED_ROW_COUNT
            && let Some((file_id, file)) = descriptions.try_next().await?
        {
            deleted_row_count += file.deleted_rows.len();
            files.push(file);
            end = file_id + 1;
        }
        let next_offset = (snapshot.count_visible_files(end) > 0).then_some(end.into());
        Ok(FileList { snapshot: snapshot.get_id(), files, next_offset })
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
