//! The meaning of an update's request: which rows get which values.

use std::collections::BTreeMap;
use std::sync::Arc;

use vlake_api::{ColumnValues, GetRequest, MAX_COLUMN_COUNT, MAX_UPDATE_ROW_COUNT, UpdateRequest};
use vlake_catalog::{DeletionVectors, FileSet, RowPosition, Snapshot};
use vlake_core::{Error, ErrorKind, Result, RowId, RowIdRef};
use vlake_table::{
    AssignedValues, Assignment, ColumnTypes, NewValues, convert_ids, parse_new_values,
};

use crate::Node;

/// A lookup returns at most 10,000 rows, and an id may have several.
const LOOKUP_ID_COUNT: usize = 5_000;

pub(super) enum RowTarget {
    /// A delete has no assignment.
    Filter {
        filter: String,
        assignment: Option<Arc<Assignment>>,
    },
    Ids(UpdatesById),
}

pub(super) struct UpdatesById {
    /// The names of each id's columns, and their values.
    updates: BTreeMap<RowId, (Arc<[String]>, NewValues)>,
    column_types: ColumnTypes,
}

type Members = Vec<(String, Option<Box<str>>)>;

impl RowTarget {
    /// `max_row_bytes` is the memory that the values of one row may take.
    pub fn from_update(
        head: &Snapshot,
        request: UpdateRequest,
        max_row_bytes: usize,
    ) -> Result<Self> {
        let column_types = ColumnTypes::parse(request.column_types.as_ref())?;
        column_types.check_values(head, &request, max_row_bytes)?;
        match request {
            UpdateRequest { rows: Some(rows), filter: None, values: None, .. } => {
                UpdatesById::parse(head, &rows, column_types).map(Self::Ids)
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
    fn parse(head: &Snapshot, rows: &[ColumnValues], column_types: ColumnTypes) -> Result<Self> {
        if rows.len() > MAX_UPDATE_ROW_COUNT {
            let message = format!("rows has more than {MAX_UPDATE_ROW_COUNT} values");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        let (mut updates, mut last_columns) = (BTreeMap::new(), Arc::default());
        for (index, row) in rows.iter().enumerate() {
            let mut add_row = || {
                let mut members = parse_object(row)?;
                let id = take_id(head, &mut members)?;
                let (columns, values) = split_members(head, members)?;
                if columns != last_columns {
                    last_columns = columns;
                }
                if updates.contains_key(&id) {
                    let id = RowIdRef::from(&id).to_string();
                    let message = format!(
                        "id {id:.256} is in an earlier row too, and an update takes each id once"
                    );
                    return Err(Error::invalid_argument(message));
                }
                updates.insert(id, (last_columns.clone(), values));
                Ok(())
            };
            add_row().map_err(|error| error.with_context(format_args!("row {index}")))?;
        }
        Ok(Self { updates, column_types })
    }

    /// The live rows of `head` that have the ids, with one assignment for each set of columns.
    pub async fn find_rows(
        &self,
        node: &Node,
        head: &Snapshot,
    ) -> Result<Vec<(Arc<Assignment>, DeletionVectors)>> {
        let mut groups = BTreeMap::<_, (BTreeMap<_, _>, DeletionVectors)>::new();
        let (ids, mut batch_size) = (Vec::from_iter(self.updates.keys()), LOOKUP_ID_COUNT);
        let mut remaining_ids = &ids[..];
        while !remaining_ids.is_empty() {
            let (ids, later_ids) = remaining_ids.split_at(batch_size.min(remaining_ids.len()));
            let request = GetRequest::new(ids.iter().copied().cloned().collect());
            let request =
                GetRequest { snapshot: Some(head.get_id()), include_vectors: false, ..request };
            let (response, _memory, found) =
                match node.get_first_row_page(head.get_table_name(), request).await {
                    Err(error) if error.kind() == ErrorKind::TooLarge && ids.len() > 1 => {
                        batch_size = ids.len() / 2;
                        continue;
                    }
                    result => result?,
                };
            for (found_row, &(file_id, row)) in response.rows.iter().zip(found.get_positions()) {
                let (columns, new_values) = &self.updates[&found_row.id];
                let (values, rows) = groups.entry(columns.clone()).or_default();
                values.insert(RowPosition { file_id, row }, new_values.clone());
                rows.entry(file_id).or_default().insert(row);
            }
            remaining_ids = later_ids;
        }
        let create_group = |(columns, (values, rows))| {
            let (column_types, values) = (self.column_types.clone(), AssignedValues::ByRow(values));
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
        let (ids, mut rows) =
            (Vec::from_iter(self.updates.keys().cloned()), DeletionVectors::new());
        let mut batches = Vec::from_iter(ids.chunks(LOOKUP_ID_COUNT));
        while let Some(ids) = batches.pop() {
            match node.shared.query_engine.find_pending_rows(head, files, ids).await {
                Err(error) if error.kind() == ErrorKind::TooLarge && ids.len() > 1 => {
                    batches.extend(ids.chunks(ids.len() / 2));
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
}

fn parse_object(object: &ColumnValues) -> Result<Members> {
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

fn take_id(head: &Snapshot, members: &mut Members) -> Result<RowId> {
    let (settings, index) =
        (head.get_settings(), members.iter().position(|it| is_id_column(head, &it.0)));
    let Some(text) = index.and_then(|index| members.remove(index).1) else {
        return Err(Error::invalid_argument(format!(
            "column {:?} is null or missing",
            settings.id_column
        )));
    };
    let id =
        text.parse().map(RowId::Int64).or_else(|_| serde_json::from_str(&text).map(RowId::String));
    let mut ids = [id.map_err(|_| {
        Error::invalid_argument(format!(
            "id {text:.100} is neither a signed 64-bit integer nor a string"
        ))
    })?];
    convert_ids(settings.id_type, &mut ids, "id")?;
    let [id] = ids;
    Ok(id)
}

fn split_members(head: &Snapshot, members: Members) -> Result<(Arc<[String]>, NewValues)> {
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
            return Ok((columns.into(), values.into()));
        }
    };
    Err(Error::invalid_argument(message))
}
