//! Returns the rows with given ids, on exactly one snapshot.

use std::ops::Range;
use std::sync::Arc;

use futures::future;
use rustc_hash::FxHashMap;
use vlake_api::{
    ColumnValues, GetRequest, GetResponse, MAX_GET_ROW_COUNT, Row, Vector, VectorEncoding,
};
use vlake_catalog::{DataFile, FileSet, RowPosition, Snapshot};
use vlake_core::{
    Deadline, Error, ErrorKind, FileId, MemoryBudget, Reservation, Result, RowId, RowIdRef,
};
use vlake_filter::ScatteredRows;
use vlake_table::{Reader, RowPositions, convert_ids};

use super::Searcher;
use super::attempts::Attempts;
use super::cached_rows::read_cached_rows;
use super::data_files::{KnownRows, read_columns, read_rows, reserve_read};
use super::id_account::IdAccount;
use super::id_lookup::{Selection, find_rows, map_ids};
use super::id_memory::measure_long_id;
use crate::admission::Context;
use crate::cache::{TableState, View};

pub struct GetOutput {
    pub response: GetResponse,
    /// The memory of repeated ids and of long ones, which the request does not tell.
    pub reservation: Option<Reservation>,
    pub found_rows: FoundRows,
}

pub struct RowPage {
    pub rows: Vec<Row>,
    pub column_types: Option<ColumnValues>,
    /// The values of the requested columns, in place of their JSON in `rows`.
    pub attributes: Option<Arc<ScatteredRows>>,
}

/// The positions of the rows of a response. With them, a caller can free the rows and read them again.
pub struct FoundRows {
    searcher: Arc<Searcher>,
    table_name: String,
    /// Has the snapshot of the response, and no ids.
    request: GetRequest,
    positions: Vec<(FileId, u32)>,
}

impl FoundRows {
    /// `request` has a snapshot, in which the rows at `positions` are live.
    pub(crate) fn new(
        searcher: &Arc<Searcher>,
        table_name: &str,
        request: GetRequest,
        positions: Vec<(FileId, u32)>,
    ) -> Self {
        Self { searcher: searcher.clone(), table_name: table_name.to_owned(), request, positions }
    }

    /// The file id and the number of each row.
    pub fn get_positions(&self) -> &[(FileId, u32)] {
        &self.positions
    }

    pub fn get_row_count(&self) -> usize {
        self.positions.len()
    }

    /// Makes [`Self::read_rows`] return the vectors, which the response may lack.
    pub fn include_vectors(&mut self) {
        self.request.include_vectors = true;
    }

    /// The rows `indexes` of the response. The caller accounts for their memory.
    pub async fn read_rows(&self, indexes: Range<usize>) -> Result<Vec<Row>> {
        Ok(self.read_page(indexes, false).await?.rows)
    }

    /// As [`Self::read_rows`]. With `accepts_attributes`, the page is for an Arrow scan, and may have
    /// [`RowPage::attributes`].
    pub async fn read_page(
        &self,
        indexes: Range<usize>,
        accepts_attributes: bool,
    ) -> Result<RowPage> {
        self.read_charged_page(indexes, accepts_attributes, None).await
    }

    /// As [`Self::read_page`] for all rows, whose ids the caller does not know. Adds the memory of long ones to
    /// `reservations`, or fails with `TooLarge`.
    pub async fn read_first_page(
        &self,
        accepts_attributes: bool,
        reservations: &mut Vec<Reservation>,
    ) -> Result<RowPage> {
        let account =
            IdAccount::new(self.searcher.resources.options.column_budgets.overflow.clone());
        let id_memory = Some((&account, reservations));
        self.read_charged_page(0..self.positions.len(), accepts_attributes, id_memory).await
    }

    async fn read_charged_page(
        &self,
        indexes: Range<usize>,
        accepts_attributes: bool,
        id_memory: Option<(&IdAccount, &mut Vec<Reservation>)>,
    ) -> Result<RowPage> {
        let account = id_memory.as_ref().map(|it| it.0);
        let charge_id = move |id| match account {
            Some(account) => account.charge_id(id),
            None => id,
        };
        let Self { searcher, table_name, request, positions } = self;
        let _permit = searcher.resources.admission.admit_query()?;
        let deadline = searcher.resources.start_call();
        let attempts = Attempts::new(searcher, table_name, request.snapshot, deadline);
        let (context, table, view) = &attempts.open_view().await?;
        let read_ids = |_, file: DataFile, rows: Vec<u32>| async move {
            map_ids(context, view, &file, &rows, charge_id).await
        };
        let read = async {
            let positions = &positions[indexes];
            let cached =
                read_cached_rows(searcher, context, table, view, positions, &request.columns, true)
                    .await?;
            let ids = match cached.as_deref().and_then(ScatteredRows::list_ids) {
                Some(ids) => ids,
                None => read_rows(view, positions.to_vec(), read_ids).await?,
            };
            let mut budget = searcher.resources.options.column_budgets.overflow.clone();
            if let Some((account, reservations)) = id_memory {
                reservations.extend(account.take_reservations()?);
                budget = budget.exclude_reservations(reservations);
            }
            // The description of the types needs no row.
            let attributes = cached.clone().filter(|_| accepts_attributes);
            let cached = if attributes.is_some() { Some(Arc::default()) } else { cached };
            let page = create_rows(
                context,
                view,
                (request, accepts_attributes),
                (positions, ids),
                cached,
                budget,
            )
            .await?;
            Ok(RowPage { attributes, ..page })
        };
        context.run_until_deadline(read).await
    }
}

pub(crate) async fn get_rows(
    searcher: &Arc<Searcher>,
    table_name: &str,
    mut request: GetRequest,
    deadline: Deadline,
    reservations: &[Reservation],
) -> Result<GetOutput> {
    if request.ids.len() > MAX_GET_ROW_COUNT {
        let message = format!("ids has more than {MAX_GET_ROW_COUNT} values");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    let _permit = searcher.resources.admission.admit_query()?;
    let mut attempts = Attempts::new(searcher, table_name, request.snapshot, deadline);
    let budget =
        searcher.resources.options.column_budgets.overflow.exclude_reservations(reservations);
    loop {
        let (context, table, view) = attempts.open_view().await?;
        convert_ids(view.snapshot.get_settings().id_type, &mut request.ids, "ids")?;
        let read = read_response(searcher, &context, &table, &view, &request, &budget);
        match context.run_until_deadline(read).await {
            Ok((response, reservation, positions)) => {
                let snapshot = Some(response.snapshot);
                let request = GetRequest { ids: Vec::new(), snapshot, ..request };
                let found_rows = FoundRows::new(searcher, table_name, request, positions);
                return Ok(GetOutput { response, reservation, found_rows });
            }
            Err(error) => {
                attempts.prepare_retry(&table, &view, error, context.get_deadline()).await?
            }
        }
    }
}

pub(crate) async fn find_pending_rows(
    searcher: &Searcher,
    snapshot: &Snapshot,
    files: &FileSet,
    ids: &[RowId],
) -> Result<Vec<RowPosition>> {
    let _permit = searcher.resources.admission.admit_query()?;
    // The id index may lag a bulk load by more files than a call's deadline allows to read.
    let (table_name, deadline) = (snapshot.get_table_name(), Deadline::NONE);
    let attempts = Attempts::new(searcher, table_name, Some(snapshot.get_id()), deadline);
    let (context, table, view) = attempts.open_view().await?;
    let rows = find_rows(&context, &table, &view, ids, Selection::Pending(files)).await?;
    Ok(rows.into_iter().map(|(_, position)| position).collect())
}

async fn read_response(
    searcher: &Searcher,
    context: &Context<'_>,
    table: &TableState,
    view: &Arc<View>,
    request: &GetRequest,
    budget: &MemoryBudget,
) -> Result<(GetResponse, Option<Reservation>, Vec<(FileId, u32)>)> {
    let (ids, settings) = (&request.ids, view.snapshot.get_settings());
    let found = find_rows(context, table, view, ids, Selection::Live).await?;
    // The caller has reserved the memory of one row for each id.
    let size_bytes = found.len().saturating_sub(ids.len())
        * request.estimate_row_size_bytes(settings.dimension)
        + found.iter().map(|&(index, _)| measure_long_id(&ids[index])).sum::<usize>();
    if size_bytes > budget.get_capacity_bytes() {
        let message = format!(
            "the {} rows with repeated or long ids need {size_bytes} bytes of memory, and this \
             node's --memory-limit leaves {} for them: request fewer ids",
            found.len(),
            budget.get_capacity_bytes()
        );
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    let reservation = match size_bytes {
        0 => None,
        _ => Some(budget.reserve_until(context.get_deadline(), size_bytes, "the rows").await?),
    };
    let positions: Vec<_> = found.iter().map(|(_, it)| (it.file_id, it.row)).collect();
    let row_ids = found.iter().map(|&(index, _)| ids[index].clone()).collect();
    let budget = budget.exclude_reservations(reservation.as_slice());
    let cached =
        read_cached_rows(searcher, context, table, view, &positions, &request.columns, false)
            .await?;
    let RowPage { rows, column_types, .. } =
        create_rows(context, view, (request, false), (&positions, row_ids), cached, budget).await?;
    let response = GetResponse { snapshot: view.snapshot.get_id(), rows, column_types };
    Ok((response, reservation, positions))
}

/// The rows at `positions`, which have `ids`. Their columns come from `cached_rows`, or else from the data files.
async fn create_rows(
    context: &Context<'_>,
    view: &View,
    (GetRequest { columns, include_vectors, vector_encoding, .. }, is_for_arrow): (
        &GetRequest,
        bool,
    ),
    (positions, ids): (&[(FileId, u32)], Vec<RowId>),
    cached_rows: Option<Arc<ScatteredRows>>,
    overflow_budget: MemoryBudget,
) -> Result<RowPage> {
    let encoding = vector_encoding.unwrap_or(VectorEncoding::Numbers);
    let describe_rows = |_, file: DataFile, rows: Vec<u32>| async move {
        let vectors = if *include_vectors {
            read_vectors(context, view, &file, &rows).await?
        } else {
            Vec::new()
        };
        let mut vectors = vectors.into_iter().map(|values| Vector { values, encoding });
        let positions = RowPositions::from_file(&file)?;
        let describe = |row| (file.path.clone(), positions.locate_row(row), vectors.next());
        Ok(rows.into_iter().map(describe).collect())
    };
    let read_values = async {
        match columns.is_empty() {
            true => Ok((Vec::new(), None)),
            false => read_columns(
                context,
                view,
                positions,
                cached_rows.map(KnownRows::Cached),
                (columns, is_for_arrow),
                overflow_budget,
            )
            .await
            .map(|it| (it.0, Some(it.1))),
        }
    };
    let (descriptions, (values, column_types)) =
        future::try_join(read_rows(view, positions.to_vec(), describe_rows), read_values).await?;
    let mut values = values.into_iter();
    let create_row =
        |(id, (file, row, vector))| Row { id, file, row, vector, columns: values.next() };
    let rows = ids.into_iter().zip(descriptions).map(create_row).collect();
    Ok(RowPage { rows, column_types, attributes: None })
}

/// For each of `ids`, the live row with it that was written last. `field_name` is that of the request.
pub(super) async fn find_query_rows(
    context: &Context<'_>,
    table: &TableState,
    view: &View,
    mut ids: Vec<RowId>,
    field_name: &str,
) -> Result<Vec<(FileId, u32)>> {
    let snapshot = &view.snapshot;
    convert_ids(snapshot.get_settings().id_type, &mut ids, field_name)?;
    let found = find_rows(context, table, view, &ids, Selection::LastLive).await?;
    let last_rows: FxHashMap<_, _> =
        found.into_iter().map(|(index, it)| (&ids[index], (it.file_id, it.row))).collect();
    let get_row = |id: &RowId| {
        last_rows.get(id).copied().ok_or_else(|| {
            let id = RowIdRef::from(id).to_string();
            let message = format!("{snapshot:?} has no live row with id {id:.256}");
            Error::new(ErrorKind::RowNotFound, message)
        })
    };
    ids.iter().map(get_row).collect()
}

/// The vector of the row at each of `positions`.
pub(super) async fn read_row_vectors(
    context: &Context<'_>,
    view: &View,
    positions: Vec<(FileId, u32)>,
) -> Result<Vec<Vec<f32>>> {
    let read = |_, file: DataFile, rows: Vec<u32>| async move {
        read_vectors(context, view, &file, &rows).await
    };
    read_rows(view, positions, read).await
}

async fn read_vectors(
    context: &Context<'_>,
    view: &View,
    file: &DataFile,
    rows: &[u32],
) -> Result<Vec<Vec<f32>>> {
    let size_bytes = Reader::estimate_vector_read_memory_bytes(file, rows);
    let _buffers = reserve_read(context, view, size_bytes).await?;
    context.count_reads(1);
    context.expect_transfer(size_bytes as u64);
    view.reader.read_vectors(file, rows).await
}
