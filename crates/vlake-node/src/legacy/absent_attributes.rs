//! Refuses a filter on an attribute that no file has, while the catalog cannot tell that. The node then
//! reads the footers itself. See journal/absent-attributes.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use vlake_catalog::{ArrowType, Snapshot};
use vlake_core::{Deadline, FileId, Result, SnapshotId};
use vlake_filter::{Attribute, Filter};
use vlake_query::list_filter_attributes;
use vlake_table::SurveyBudget;

use super::{CONCURRENT_READ_COUNT, SurveyScope, survey_files};
use crate::Node;

/// What the check needs of a search request.
pub(crate) struct FilterCheck {
    filter: String,
    is_pinned: bool,
    /// An exact search has none.
    deadline: Option<Deadline>,
}

impl FilterCheck {
    pub fn new(
        filter: &Option<String>,
        snapshot: Option<SnapshotId>,
        is_exact: bool,
        deadline: Deadline,
    ) -> Option<Self> {
        let (is_pinned, deadline) = (snapshot.is_some(), (!is_exact).then_some(deadline));
        Some(Self { filter: filter.clone()?, is_pinned, deadline })
    }
}

/// By the table's uuid and the attribute's name.
#[derive(Default)]
pub(crate) struct AttributeSurveys(Mutex<BTreeMap<(u128, Arc<str>), SharedSurvey>>);

/// Searches continue it in turn, so its progress outlasts their deadlines.
type SharedSurvey = Arc<tokio::sync::Mutex<AttributeSurvey>>;

#[derive(Default)]
struct AttributeSurvey {
    /// None of these files has the column.
    file_ids: Range<FileId>,
    is_present: bool,
}

impl AttributeSurvey {
    /// The next files below `end` to read, the newest first. It is empty if none is left.
    fn select_next_files(&self, end: FileId) -> Range<FileId> {
        let (surveyed, count) = (&self.file_ids, CONCURRENT_READ_COUNT as FileId);
        match surveyed.start {
            _ if surveyed.is_empty() => end.saturating_sub(count)..end,
            0 => surveyed.end..end.min(surveyed.end + count),
            start => start.min(end).saturating_sub(count)..start.min(end),
        }
    }

    fn add_files(&mut self, file_ids: Range<FileId>) {
        let Range { start, end } = self.file_ids;
        self.file_ids = match file_ids {
            _ if file_ids.start == end => start..file_ids.end,
            _ if file_ids.end == start => file_ids.start..end,
            // They are the first, or an earlier snapshot ends below the surveyed files.
            _ => file_ids,
        };
    }
}

impl Node {
    /// For a search that has succeeded on `snapshot_id`. Sends no request if the catalog had
    /// verified the columns of that snapshot.
    pub(crate) async fn check_filter_attributes(
        &self,
        table: &str,
        check: Option<FilterCheck>,
        snapshot_id: SnapshotId,
    ) -> Result<()> {
        let Some(FilterCheck { filter, is_pinned, deadline }) = check else { return Ok(()) };
        let handle = self.shared.catalog.find_open_table(table);
        let Some(Ok(head)) = handle.map(|it| it.get_cached_head()) else { return Ok(()) };
        if head.get_unverified_file_end() == 0
            && head.get_columns().get_verified_snapshot() <= snapshot_id
        {
            return Ok(());
        }
        let check = async {
            let snapshot = match is_pinned && head.get_id() != snapshot_id {
                true => self.open_snapshot(table, Some(snapshot_id)).await?.1,
                false => head,
            };
            self.check_presence(&snapshot, &filter).await
        };
        let operation =
            "reading the footers of an earlier release's files for the filter's attributes";
        Box::pin(deadline.unwrap_or_else(Deadline::start_call).run_operation(operation, check))
            .await
    }

    async fn check_presence(&self, snapshot: &Snapshot, filter: &str) -> Result<()> {
        let may_be_absent = |attribute: &&Attribute| {
            let column = snapshot.get_columns().get_column(&attribute.name);
            attribute.value_type.is_none()
                && snapshot.get_row_count() > 0
                && column.is_some_and(|column| match snapshot.needs_catalog_rewrite() {
                    true => !column.has_values(),
                    false => column.arrow_type == ArrowType::Absent,
                })
        };
        let attributes = Vec::from_iter(snapshot.get_attributes().iter().filter(may_be_absent));
        if attributes.is_empty() {
            return Ok(());
        }
        let (filter, names) = (Filter::parse(filter)?, list_filter_attributes(snapshot));
        for attribute in attributes {
            if let Err(error) = filter.check_presence(&names, |it| it.id == attribute.id)
                && !self.has_unverified_column(snapshot, &attribute.name).await?
            {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn has_unverified_column(&self, snapshot: &Snapshot, name: &Arc<str>) -> Result<bool> {
        let key = (snapshot.get_uuid(), name.clone());
        let survey = self.shared.attribute_surveys.0.lock().entry(key).or_default().clone();
        let mut survey = survey.lock().await;
        let reader = &self.create_reader(snapshot);
        let budget = &SurveyBudget::new(self.shared.write_budget.clone(), 0);
        while !survey.is_present {
            let file_ids = survey.select_next_files(snapshot.get_unverified_file_end());
            if file_ids.is_empty() {
                return Ok(false);
            }
            let scope = SurveyScope::Footers;
            let columns = survey_files(reader, budget, snapshot, file_ids.clone(), scope).await?;
            survey.is_present = columns.iter().any(|column| column.name == *name);
            survey.add_files(file_ids);
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn survey_covers_the_files_of_each_snapshot_that_continues_it() {
        for ends in [[100, 100], [100, 150], [100, 30], [5, 100]] {
            let (mut survey, mut file_ids) = (AttributeSurvey::default(), Vec::new());
            // The first search reaches its deadline after one step.
            for (end, step_count) in [(ends[0], 1), (ends[1], 100), (ends[0], 100)] {
                for _ in 0..step_count {
                    let next_ids = survey.select_next_files(end);
                    if !next_ids.is_empty() {
                        file_ids.extend(next_ids.clone());
                        survey.add_files(next_ids);
                    }
                }
                assert!(step_count == 1 || (0..end).all(|id| file_ids.contains(&id)), "{ends:?}");
                assert!(file_ids.len() < 200, "{ends:?}");
            }
        }
    }
}
