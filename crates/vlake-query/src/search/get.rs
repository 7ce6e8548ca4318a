//! Returns the rows with given ids, on exactly one snapshot.

use std::sync::Arc;

use futures::future;
use vlake_api::{GetRequest, GetResponse, MAX_GET_ROW_COUNT, Row};
use vlake_catalog::{DataFile, RowPosition};
use vlake_core::{Deadline, Error, ErrorKind, FileId, Result, RowId, RowIdRef};
use vlake_table::{Reader, RowPositions, check_id_types};

use super::Searcher;
use super::attempts::Attempts;
use super::data_files::{read_columns, read_rows, reserve_read};
use super::id_lookup::find_rows;
use crate::admission::Context;
use crate::cache::{TableState, View};

pub(crate) async fn get_rows(
    searcher: &Arc<Searcher>,
    table_name: &str,
    request: GetRequest,
    deadline: Deadline,
) -> Result<GetResponse> {
    if request.ids.len() > MAX_GET_ROW_COUNT {
        let message = format!("ids has more than {MAX_GET_ROW_COUNT} values");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    let _permit = searcher.resources.admission.admit_query()?;
    let mut attempts = Attempts::new(searcher, table_name, request.snapshot, deadline);
    loop {
        let (context, table, view) = attempts.open_view().await?;
        match context.run_until_deadline(read_response(&context, &table, &view, &request)).await {
            Ok(response) => return Ok(response),
            Err(error) => {
                attempts.prepare_retry(&table, &view, error, context.get_deadline()).await?
            }
        }
    }
}

async fn read_response(
    context: &Context<'_>,
    table: &TableState,
    view: &View,
    request: &GetRequest,
) -> Result<GetResponse> {
    let GetRequest { ids, columns, include_vectors, .. } = request;
    check_id_types(view.snapshot.get_settings().id_type, ids, "ids")?;
    let found = find_rows(context, table, view, ids).await?;
    // The caller has reserved the memory of one row for each id.
    let duplicate_count = found.len().saturating_sub(ids.len());
    let size_bytes =
        duplicate_count * request.estimate_row_size_bytes(view.snapshot.get_settings().dimension);
    let budget = &context.resources.options.column_budgets.overflow;
    if size_bytes > budget.get_capacity_bytes() {
        let message = format!(
            "the {duplicate_count} rows with repeated ids need {size_bytes} bytes of memory, and \
             this node's --memory-limit leaves {} for them: request fewer ids",
            budget.get_capacity_bytes()
        );
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    let _duplicates = budget.reserve_until(context.get_deadline(), size_bytes, "the rows").await?;

    let positions: Vec<_> = found.iter().map(|(_, it)| (it.file_id, it.row)).collect();
    let describe_rows = |_, file: DataFile, rows: Vec<u32>| async move {
        let vectors = if *include_vectors {
            read_vectors(context, view, &file, &rows).await?
        } else {
            Vec::new()
        };
        let (mut vectors, positions) = (vectors.into_iter(), RowPositions::from_file(&file)?);
        let describe = |row| (file.path.clone(), positions.locate_row(row), vectors.next());
        Ok(rows.into_iter().map(describe).collect())
    };
    let read_values = async {
        match columns.is_empty() {
            true => Ok((Vec::new(), None)),
            false => read_columns(context, view, &positions, None, columns)
                .await
                .map(|it| (it.0, Some(it.1))),
        }
    };
    let (descriptions, (values, column_types)) =
        future::try_join(read_rows(view, positions.clone(), describe_rows), read_values).await?;
    let mut values = values.into_iter();
    let create_row = |(&(index, _), (file, row, vector)): (&(usize, RowPosition), _)| Row {
        id: ids[index].clone(),
        file,
        row,
        vector,
        columns: values.next(),
    };
    let rows = found.iter().zip(descriptions).map(create_row).collect();
    Ok(GetResponse { snapshot: view.snapshot.get_id(), rows, column_types })
}

/// The live row with `id` that was written last, and its vector.
pub(super) async fn read_query_row(
    context: &Context<'_>,
    table: &TableState,
    view: &View,
    id: &RowId,
) -> Result<((FileId, u32), Vec<f32>)> {
    let (snapshot, ids) = (&view.snapshot, std::slice::from_ref(id));
    check_id_types(snapshot.get_settings().id_type, ids, "id")?;
    let Some((_, RowPosition { file_id, row })) = find_rows(context, table, view, ids).await?.pop()
    else {
        let id = RowIdRef::from(id).to_string();
        let message = format!("{snapshot:?} has no live row with id {id:.256}");
        return Err(Error::new(ErrorKind::RowNotFound, message));
    };
    let file = snapshot.get_file(file_id).await?;
    Ok(((file_id, row), read_vectors(context, view, &file, &[row]).await?.remove(0)))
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
