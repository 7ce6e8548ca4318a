//! Filtered searches and lookups by id, and their check.
//!
//! A row's attributes are functions of its vector, so the model needs to store nothing more.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vlake_api::{GetRequest, SearchRequest, SearchResponse, SearchResult, UpdateTableRequest};
use vlake_core::{ErrorKind, IdType, SnapshotId};
use vlake_node::Node;

use crate::config::choose;
use crate::history::{History, SearchRecord};
use crate::model::{DataFiles, Model};
use crate::write::{decode_id, encode_id};
use crate::{Machine, Query, Simulation, TABLE, trace};

const GROUP_COUNT: i64 = 50;

/// Always an attribute. A tenth of the rows have none.
pub(crate) fn compute_group(vector: &[f32]) -> Option<i64> {
    let bits = i64::from(vector[0].to_bits() >> 8);
    (bits % 10 != 0).then_some(bits / 10 % GROUP_COUNT)
}

/// An attribute while the operator has made it one.
pub(crate) fn compute_label(vector: &[f32]) -> &'static str {
    ["", "it's", "long label"][(vector[1].to_bits() >> 8) as usize % 3]
}

/// Which rows a request may return.
#[derive(Clone, Debug)]
enum Condition {
    GroupBelow(i64),
    /// Not that group, which a null is not either.
    OtherGroup(i64),
    LabelOrNoGroup,
    Ids(Vec<i64>),
    /// All but the row with this vector.
    OtherRows(Vec<f32>),
}

impl Condition {
    fn matches(&self, id: i64, vector: &[f32]) -> bool {
        let group = compute_group(vector);
        match self {
            Self::GroupBelow(end) => group.is_some_and(|group| group < *end),
            Self::OtherGroup(other) => group.is_some_and(|group| group != *other),
            Self::LabelOrNoGroup => compute_label(vector) == "it's" || group.is_none(),
            Self::Ids(ids) => ids.contains(&id),
            Self::OtherRows(other) => vector != other,
        }
    }

    fn format_filter(&self, id_type: IdType) -> Option<String> {
        let quote = if id_type == IdType::String { "'" } else { "" };
        Some(match self {
            Self::GroupBelow(end) => format!("group < {end}"),
            Self::OtherGroup(other) => format!("NOT group = {other}"),
            Self::LabelOrNoGroup => "label = 'it''s' OR group IS NULL".to_owned(),
            Self::Ids(ids) => {
                let ids: Vec<_> = ids.iter().map(|id| format!("{quote}{id}{quote}")).collect();
                format!("id IN ({})", ids.join(", "))
            }
            Self::OtherRows(_) => return None,
        })
    }
}

pub struct SelectionRecord {
    condition: Condition,
    /// A `get` is recorded as an exact search for all rows of its ids.
    search: SearchRecord,
}

impl Machine {
    async fn search_selection(
        &self,
        condition: Condition,
        mut request: SearchRequest,
    ) -> vlake_core::Result<()> {
        let history = &self.simulation.world.history;
        request.filter = condition.format_filter(self.simulation.get_config().table.id_type);
        let (min_snapshot, sent_request) = (history.lock().newest_snapshot, request.clone());
        let may_lack_attribute = matches!(condition, Condition::LabelOrNoGroup);
        let search = async move |node: Node| match node.search(TABLE, sent_request).await {
            Err(error) if may_lack_attribute && error.kind() == ErrorKind::InvalidArgument => {
                Ok(None)
            }
            result => result.map(Some),
        };
        let time_limit = self.get_time_limit(request.exact);
        let response = self.call("filtered search", request.snapshot, time_limit, search).await?;
        if let Condition::OtherRows(vector) = &condition {
            request.vector = vector.clone().into();
        }
        if let Some(response) = response {
            metrics::counter!("filtered_searches", "label" => may_lack_attribute.to_string())
                .increment(1);
            self.record_selection(condition, min_snapshot, request, response);
        }
        Ok(())
    }

    /// Returns the snapshot, and the vector of the newest row of the last id that has any.
    async fn get_rows(
        &self,
        ids: Vec<i64>,
        snapshot: Option<SnapshotId>,
    ) -> vlake_core::Result<(SnapshotId, Option<(i64, Vec<f32>)>)> {
        let table = &self.simulation.get_config().table;
        let encoded_ids = ids.iter().map(|&id| encode_id(id, table.id_type)).collect();
        let columns = vec!["group".to_owned(), "label".to_owned()];
        let request =
            GetRequest { snapshot, columns: columns.clone(), ..GetRequest::new(encoded_ids) };
        let min_snapshot = self.simulation.world.history.lock().newest_snapshot;
        let get = async move |node: Node| node.get_rows(TABLE, request).await;
        let response = self.call("get", snapshot, self.get_time_limit(false), get).await?;
        metrics::counter!("rows_by_id").increment(response.rows.len() as u64);

        let last_row = response
            .rows
            .last()
            .and_then(|row| decode_id(&row.id).zip(row.vector.clone().map(|it| it.values)));
        let query = self.simulation.generate_vector();
        let convert_row = |row: vlake_api::Row| SearchResult {
            distance: Model::compute_distance(
                table.metric,
                &query,
                &row.vector.unwrap_or_default().values,
            ),
            id: row.id,
            file: row.file,
            row: row.row,
            vector: None,
            columns: row.columns,
        };
        let mut results: Vec<_> = response.rows.into_iter().map(convert_row).collect();
        results.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        let request = SearchRequest {
            snapshot,
            exact: true,
            columns,
            ..SearchRequest::new(query, usize::MAX)
        };
        let (snapshot, stats) = (response.snapshot, Default::default());
        let response = SearchResponse {
            snapshot,
            generation: None,
            results,
            next_cursor: None,
            column_types: None,
            stats,
        };
        self.record_selection(Condition::Ids(ids), min_snapshot, request, response);
        Ok((snapshot, last_row))
    }

    fn record_selection(
        &self,
        condition: Condition,
        min_snapshot: SnapshotId,
        request: SearchRequest,
        response: SearchResponse,
    ) {
        let search = self.create_search_record(min_snapshot, request, response);
        self.simulation.world.history.lock().selections.push(SelectionRecord { condition, search });
    }
}

impl Simulation {
    /// Sends filtered searches and lookups to random machines until `stop`, and changes the attributes.
    pub(crate) async fn run_selector(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            let rng = &mut self.create_rng();
            sleep(Duration::from_millis(rng.random_range(0..800))).await;
            let (newest_snapshot, ids) = {
                let history = self.world.history.lock();
                let rows = history.writes.iter().flat_map(|record| record.write.get_added_rows());
                let ids: Vec<i64> = rows.map(|row| row.id).chain([0]).collect();
                (history.newest_snapshot, ids.sample(rng, 20).copied().collect::<Vec<_>>())
            };
            let age = rng.random_range(0..10);
            let snapshot =
                rng.random_bool(0.25).then_some(newest_snapshot.saturating_sub(age).max(1));
            let k = choose(rng, &[3, Query::default().k]);
            let request = SearchRequest {
                snapshot,
                exact: rng.random_bool(0.15),
                columns: choose(rng, &[&["group"][..], &["group"], &[]])
                    .iter()
                    .map(|&it| it.into())
                    .collect(),
                ..SearchRequest::new(self.generate_vector(), k)
            };
            let condition = match rng.random_range(0..20) {
                0..5 => Condition::GroupBelow(choose(rng, &[1, 5, 40])),
                5..7 => Condition::OtherGroup(rng.random_range(0..GROUP_COUNT)),
                7..11 => Condition::LabelOrNoGroup,
                11..13 => Condition::Ids(ids),
                13 => {
                    self.choose_machine().set_label_attribute(rng.random_bool(0.7)).await;
                    continue;
                }
                _ => {
                    self.look_up_rows(ids, request).await;
                    continue;
                }
            };
            self.choose_machine().search_selection(condition, request).await.ok();
        }
    }

    /// Gets the rows with `ids`, and searches by one of them on the same snapshot.
    async fn look_up_rows(&self, ids: Vec<i64>, request: SearchRequest) {
        let outcome = self.choose_machine().get_rows(ids, request.snapshot).await;
        let Ok((snapshot, Some((id, vector)))) = outcome else { return };
        let (id, snapshot) = (Some(encode_id(id, self.get_config().table.id_type)), Some(snapshot));
        let request = SearchRequest { id, snapshot, vector: Default::default(), ..request };
        self.choose_machine().search_selection(Condition::OtherRows(vector), request).await.ok();
    }
}

impl Machine {
    async fn set_label_attribute(&self, is_attribute: bool) {
        let names =
            ["group", "label"].map(String::from).into_iter().take(1 + usize::from(is_attribute));
        let request =
            UpdateTableRequest { attributes: Some(names.collect()), ..Default::default() };
        let update = async move |node: Node| node.update_table(TABLE, request, None).await;
        self.call("update", None, None, update).await.ok();
    }
}

impl History {
    pub(crate) fn check_selections(&self, metric: vlake_core::Metric, files: &mut DataFiles) {
        for SelectionRecord { condition, search } in &self.selections {
            let SearchRecord { machine, request, response, .. } = search;
            let mut model = Model::replay(self, response.snapshot, metric);
            model.retain_rows(|id, vector| condition.matches(id, vector));
            let outcome = self.check_search(search, &model, files).and_then(|()| {
                response.results.iter().try_for_each(|it| check_columns(request, it, files))
            });
            if let Err(error) = outcome {
                let (snapshot, k, exact) = (response.snapshot, request.k, request.exact);
                trace::report_violation(format_args!(
                    "wrong answer of machine {machine} on snapshot {snapshot} for {condition:?}, \
                     k {k}, exact {exact}: {error:#}"
                ));
            }
        }
    }
}

fn check_columns(
    request: &SearchRequest,
    result: &SearchResult,
    files: &mut DataFiles,
) -> Result<()> {
    let vector = files.find_vector(result).context("the row is unknown")?;
    let row = json!({"group": compute_group(vector), "label": compute_label(vector)});
    let values = result.columns.as_ref().map(|columns| columns.parse()).transpose()?;
    for name in &request.columns {
        let value: Option<&Value> = values.as_ref().and_then(|values| values.get(name));
        ensure!(value == row.get(name), "{result:?} has {name} {}", row[name]);
    }
    Ok(())
}
