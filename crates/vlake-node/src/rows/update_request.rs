//! The meaning of an update's request: which rows get which values.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use roaring::RoaringBitmap;
use vlake_api::{ColumnValues, GetRequest, MAX_COLUMN_COUNT, MAX_UPDATE_ROW_COUNT, UpdateRequest};
use vlake_catalog::{DeletionVectors, FileSet, RowPosition, Snapshot};
use vlake_core::{Deadline, Error, ErrorKind, Reservation, Result, RowId, RowIdRef};
use vlake_table::{
    AssignedValues, Assignment, ColumnTypes, NewValues, convert_ids, is_result_row,
    parse_new_values,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Node;

/// A lookup returns at most 10,000 rows, and an id may have several.
const LOOKUP_ID_COUNT: usize = 5_000;
/// A lookup holds a copy of its ids, of about this size at most.
const LOOKUP_SIZE_BYTES: usize = 1 << 20;
/// The number of compute threads bounds the memory of such checks.
const MAX_UNRESERVED_CHECK_BYTES: usize = 1 << 20;

pub(super) enum RowTarget {
    /// A delete has no assignment.
    Filter {
        filter: String,
        assignment: Option<Arc<Assignment>>,
    },
    Ids(UpdatesById),
}

pub(super) struct UpdatesById {
    /// Ordered by id.
    updates: Vec<RowUpdate>,
    column_types: ColumnTypes,
}

struct RowUpdate {
    id: RowId,
    /// In the request's `rows`.
    index: usize,
    /// All rows with these names share them.
    columns: Arc<[String]>,
    values: NewValues,
}

type Members<'a> = Vec<(String, Option<&'a str>)>;

/// The hash of the JSON text of `request`, which is never in memory as a whole.
pub(super) fn hash_update(request: &UpdateRequest) -> u128 {
    struct HashWriter(Xxh3Default);

    impl io::Write for HashWriter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.update(bytes);
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut writer = HashWriter(Xxh3Default::new());
    serde_json::to_writer(&mut writer, request).expect("a request serializes");
    writer.0.digest128()
}

impl Node {
    /// The memory for [`RowTarget::from_update`], beyond that of `request` itself.
    pub(super) async fn reserve_value_check(
        &self,
        request: &UpdateRequest,
    ) -> Result<Option<Reservation>> {
        let budget = &self.shared.write_budget;
        let size_bytes = ColumnTypes::estimate_check_bytes(request, budget.get_capacity_bytes())?;
        if size_bytes <= MAX_UNRESERVED_CHECK_BYTES {
            return Ok(None);
        }
        budget.reserve_until(Deadline::start_call(), size_bytes, "the values").await.map(Some)
    }
}

impl RowTarget {
    /// The caller has reserved [`ColumnTypes::estimate_check_bytes`].
    pub fn from_update(head: &Snapshot, request: UpdateRequest) -> Result<Self> {
        reject_results(head, request.rows.as_deref().unwrap_or_default())?;
        let mut column_types = ColumnTypes::parse(request.column_types.as_ref())?;
        column_types.check_values(head, &request)?;
        match request {
            UpdateRequest { rows: Some(rows), filter: None, values: None, .. } => {
                UpdatesById::parse(head, rows, column_types).map(Self::Ids)
            }
            UpdateRequest { rows: None, filter: Some(filter), values: Some(values), .. } => {
                let parse = || split_members(head, parse_object(&values)?);
                let (columns, values) = parse().map_err(|error| error.with_context("values"))?;
                let assignment =
                    Assignment { columns, column_types, values: AssignedValues::Shared(values) };
                Ok(Self::Filter { filter, assignment: Some(Arc::new(assignment)) })
            }
            _ => {
                Err(Error::invalid_argument("an update has either rows, or both filter and values"))
            }
        }
    }

    pub fn is_update(&self) -> bool {
        !matches!(self, Self::Filter { assignment: None, .. })
    }
}

impl UpdatesById {
    /// Frees each of `rows` once it has its values.
    fn parse(head: &Snapshot, rows: Vec<ColumnValues>, column_types: ColumnTypes) -> Result<Self> {
        if rows.len() > MAX_UPDATE_ROW_COUNT {
            let message = format!("rows has more than {MAX_UPDATE_ROW_COUNT} values");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        let mut updates = Vec::with_capacity(rows.len());
        let mut column_sets = BTreeSet::<Arc<[String]>>::new();
        for (index, row) in rows.into_iter().enumerate() {
            let parse_row = || {
                let mut members = parse_object(&row)?;
                Result::<_>::Ok((take_id(head, &mut members)?, split_members(head, members)?))
            };
            let (id, (columns, values)) =
                parse_row().map_err(|error| error.with_context(format_args!("row {index}")))?;
            let columns = column_sets.get(&columns).cloned().unwrap_or_else(|| {
                column_sets.insert(columns.clone());
                columns
            });
            updates.push(RowUpdate { id, index, columns, values });
        }
        updates
            .sort_unstable_by(|left, right| (&left.id, left.index).cmp(&(&right.id, right.index)));
        let repeats = updates.array_windows().filter(|[left, right]| left.id == right.id);
        if let Some([_, RowUpdate { id, index, .. }]) = repeats.min_by_key(|[_, it]| it.index) {
            let id = RowIdRef::from(id).to_string();
            let message =
                format!("id {id:.256} is in an earlier row too, and an update takes each id once");
            return Err(Error::invalid_argument(message).with_context(format_args!("row {index}")));
        }
        Ok(Self { updates, column_types })
    }

    /// The live rows of `head` that have the ids, with one assignment for each set of columns.
    pub async fn find_rows(
        &self,
        node: &Node,
        head: &Snapshot,
    ) -> Result<Vec<(Arc<Assignment>, DeletionVectors)>> {
        let mut groups = BTreeMap::<_, (Vec<_>, DeletionVectors)>::new();
        let mut found_indexes = RoaringBitmap::new();
        let (mut remaining_updates, mut batch_size) = (&self.updates[..], self.get_batch_size());
        while !remaining_updates.is_empty() {
            let (updates, later_updates) =
                remaining_updates.split_at(batch_size.min(remaining_updates.len()));
            let request = GetRequest::new(list_ids(updates));
            let request =
                GetRequest { snapshot: Some(head.get_id()), include_vectors: false, ..request };
            let (response, _memory, found) =
                match node.get_first_row_page(head.get_table_name(), request).await {
                    Err(error) if error.kind() == ErrorKind::TooLarge && updates.len() > 1 => {
                        batch_size = updates.len() / 2;
                        continue;
                    }
                    result => result?,
                };
            for (found_row, &(file_id, row)) in response.rows.iter().zip(found.get_positions()) {
                let index = updates.binary_search_by_key(&&found_row.id, |update| &update.id);
                let update = &updates[index.expect("a found row has a requested id")];
                found_indexes.insert(update.index as u32);
                let (values, rows) = groups.entry(update.columns.clone()).or_default();
                values.push((RowPosition { file_id, row }, update.values.clone()));
                rows.entry(file_id).or_default().insert(row);
            }
            remaining_updates = later_updates;
        }
        let column_types = self.column_types.select_rows(&found_indexes);
        let create_group = |(columns, (mut values, rows)): (_, (Vec<(RowPosition, _)>, _))| {
            values.sort_unstable_by_key(|it| it.0);
            let (column_types, values) = (column_types.clone(), AssignedValues::ByRow(values));
            (Arc::new(Assignment { columns, column_types, values }), rows)
        };
        Ok(groups.into_iter().map(create_group).collect())
    }

    /// The undeleted rows that have the ids in `files`, which are pending in `head`.
    pub async fn find_pending_rows(
        &self,
        node: &Node,
        head: &Snapshot,
        files: &FileSet,
    ) -> Result<DeletionVectors> {
        let mut rows = DeletionVectors::new();
        let mut batches = Vec::from_iter(self.updates.chunks(self.get_batch_size()));
        while let Some(updates) = batches.pop() {
            let ids = list_ids(updates);
            match node.shared.query_engine.find_pending_rows(head, files, &ids).await {
                Err(error) if error.kind() == ErrorKind::TooLarge && ids.len() > 1 => {
                    batches.extend(updates.chunks(ids.len() / 2));
                }
                positions => {
                    for RowPosition { file_id, row } in positions? {
                        rows.entry(file_id).or_default().insert(row);
                    }
                }
            }
        }
        Ok(rows)
    }

    /// The number of ids of one lookup.
    fn get_batch_size(&self) -> usize {
        let id_sizes = self.updates.iter().map(|update| match &update.id {
            RowId::Int64(_) => 0,
            RowId::String(text) => text.len(),
        });
        let mean_size_bytes = id_sizes.sum::<usize>() / self.updates.len().max(1);
        LOOKUP_ID_COUNT.min(LOOKUP_SIZE_BYTES / mean_size_bytes.max(1))
    }
}

fn reject_results(head: &Snapshot, rows: &[ColumnValues]) -> Result<()> {
    // Earlier releases stored the position of a result, and such values may be written back.
    let is_path_decisive = !head.get_columns().has_column("row");
    let is_result = |row: &ColumnValues| {
        let members = parse_new_values(row).unwrap_or_default();
        let find_text = |name: &str| Some(members.iter().find(|it| it.0 == name)?.1?.as_bytes());
        is_result_row(find_text, is_path_decisive)
    };
    if !rows.iter().filter(|row| row.get_text().contains("\"row\"")).any(is_result) {
        return Ok(());
    }
    Err(Error::invalid_argument(
        "rows are those of a scan, a get or a search, so the update would set the columns \"file\", \
         \"row\" and \"columns\". Send the id of each row with the members of its \"columns\"",
    ))
}

fn list_ids(updates: &[RowUpdate]) -> Vec<RowId> {
    updates.iter().map(|update| update.id.clone()).collect()
}

fn parse_object(object: &ColumnValues) -> Result<Members<'_>> {
    let members = parse_new_values(object).ok_or_else(|| {
        Error::invalid_argument(format!("{:.100} is not an object", object.get_text()))
    })?;
    match members.array_windows().find(|[left, right]| left.0 == right.0) {
        Some([(name, _), _]) => {
            Err(Error::invalid_argument(format!("column {name:?} occurs twice")))
        }
        None => Ok(members),
    }
}

/// Results call the id column `id`, so a row may too, unless another column has that name.
fn is_id_column(head: &Snapshot, name: &str) -> bool {
    name == head.get_settings().id_column || name == "id" && !head.get_columns().has_column("id")
}

fn take_id(head: &Snapshot, members: &mut Members<'_>) -> Result<RowId> {
    let (settings, index) =
        (head.get_settings(), members.iter().position(|it| is_id_column(head, &it.0)));
    let Some(text) = index.and_then(|index| members.remove(index).1) else {
        return Err(Error::invalid_argument(format!(
            "column {:?} is null or missing",
            settings.id_column
        )));
    };
    let id =
        text.parse().map(RowId::Int64).or_else(|_| serde_json::from_str(text).map(RowId::String));
    let mut ids = [id.map_err(|_| {
        Error::invalid_argument(format!(
            "id {text:.100} is neither a signed 64-bit integer nor a string"
        ))
    })?];
    convert_ids(settings.id_type, &mut ids, "id")?;
    let [id] = ids;
    Ok(id)
}

fn split_members(head: &Snapshot, members: Members<'_>) -> Result<(Arc<[String]>, NewValues)> {
    let is_fixed =
        |name: &str| is_id_column(head, name) || name == head.get_settings().vector_column;
    let message = match members.iter().find(|(name, _)| is_fixed(name)) {
        Some((name, _)) => {
            format!("column {name:?} cannot be updated: upsert the row to change its id or vector")
        }
        None if members.is_empty() => "there is no column to update".to_owned(),
        None if members.len() > MAX_COLUMN_COUNT => {
            format!("there are more than {MAX_COLUMN_COUNT} columns")
        }
        None => {
            let (columns, values): (Vec<_>, Vec<_>) = members.into_iter().unzip();
            return Ok((columns.into(), values.into_iter().collect()));
        }
    };
    Err(Error::invalid_argument(message))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log has the hashes of earlier releases.
    #[test]
    fn hash_of_an_update_is_that_of_its_json_text() {
        for row_count in [0, 1, 10, 1000] {
            let rows = vec![serde_json::json!({"id": 1, "title": "a"}); row_count];
            let text = serde_json::json!({"rows": rows}).to_string();
            let expected_hash = xxhash_rust::xxh3::xxh3_128(text.as_bytes());
            assert_eq!(hash_update(&serde_json::from_str(&text).unwrap()), expected_hash);
        }
    }
}
