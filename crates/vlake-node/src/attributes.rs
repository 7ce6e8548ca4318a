//! Admits an attribute that only removed files rule out. The catalog's summary of a column has the types
//! of all files that the table has ever had, so the remaining files must be read.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_catalog::{AttributeDefinition, Column, ColumnSet, Operation, Snapshot};
use vlake_core::{Error, ErrorKind, FileId, Result};
use vlake_table::SurveyBudget;

use crate::{Node, run_call};

const CONCURRENT_READ_COUNT: usize = 16;
/// Each attempt reads the files that were added during the previous one.
const MAX_ATTEMPT_COUNT: usize = 32;

impl Node {
    /// Replaces the summary of each column that prevents one of `definitions` by that of the remaining
    /// files, and returns whether there was one. Fails with `InvalidArgument` if those prevent it too.
    pub(crate) async fn narrow_columns(
        &self,
        table: &str,
        definitions: &[AttributeDefinition],
    ) -> Result<bool> {
        let (table, mut head) = run_call("the commit", self.open_snapshot(table, None)).await?;
        if head.get_removed_files().iterate_ranges().next().is_none()
            || !head.get_columns().get_unrecorded_file_ids().is_empty()
        {
            return Ok(false);
        }
        head.validate_definitions(definitions)?;
        let mut refused = Vec::from_iter(definitions);
        refused.retain(|it| check_definition(it, head.get_columns()).is_err());
        if refused.is_empty() {
            return Ok(false);
        }
        let (uuid, mut columns, mut file_id_end) = (head.get_uuid(), ColumnSet::default(), 0);
        refused.iter().for_each(|it| _ = columns.insert(&Column::new(it.name.clone())));
        for _ in 0..MAX_ATTEMPT_COUNT {
            if head.get_uuid() != uuid {
                let message = format!("table {:?} was dropped during the call", table.get_name());
                return Err(Error::new(ErrorKind::TableNotFound, message));
            }
            self.survey_files(&head, file_id_end, &refused, &mut columns).await?;
            file_id_end = head.get_next_file_id();
            let columns = columns.iterate_names().flat_map(|name| columns.get_column(name));
            let operation =
                Operation::ReplaceColumns { file_id_end, columns: columns.cloned().collect() };
            match run_call("the commit", table.commit(&head, operation)).await {
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                result => return result.map(|_| true),
            }
            head = table.get_fresh_head().await?;
        }
        Err(Error::unavailable(format!(
            "files were added during each of {MAX_ATTEMPT_COUNT} checks of the types in attributes: \
             pause the writes, and repeat the call"
        )))
    }

    /// Adds the files of `head` from `start` on to `columns`, and stops at the first that prevents one
    /// of `definitions`.
    async fn survey_files(
        &self,
        head: &Snapshot,
        start: FileId,
        definitions: &[&AttributeDefinition],
        columns: &mut ColumnSet,
    ) -> Result<()> {
        let names = BTreeSet::<Arc<str>>::from_iter(definitions.iter().map(|it| it.name.clone()));
        let (reader, mut ranges) = (&self.create_reader(head), Vec::new());
        let void_files = head.get_pending_writes().get_void_files();
        for file_ids in void_files.list_gaps(start..head.get_next_file_id()) {
            ranges.extend(head.get_removed_files().list_gaps(file_ids));
        }
        let budget = &SurveyBudget::new(self.shared.write_budget.clone(), 0);
        let survey = |file_id| async move {
            reader.survey_columns(&head.get_file(file_id).await?, head.get_settings(), budget).await
        };
        let surveys = stream::iter(ranges.into_iter().flatten()).map(survey);
        let mut surveys = surveys.buffered(CONCURRENT_READ_COUNT).boxed();
        while let Some(mut file_columns) = surveys.try_next().await? {
            file_columns.retain(|column| names.contains(&column.name));
            file_columns.iter().for_each(|column| _ = columns.insert(column));
            // A later file may have a type to which the earlier ones convert.
            for definition in definitions {
                let column = columns.get_column(&definition.name);
                if definition.value_type.is_some()
                    || column.is_some_and(|it| {
                        it.convertible_types.iterate_widest_first().next().is_none()
                    })
                {
                    check_definition(definition, columns)?;
                }
            }
        }
        definitions.iter().try_for_each(|definition| check_definition(definition, columns))
    }
}

fn check_definition(definition: &AttributeDefinition, columns: &ColumnSet) -> Result<()> {
    columns.select_attribute_type(&definition.name, definition.value_type).map(drop)
}
