//! Finds the nearest groups of rows that share an attribute's value, in *passes*, which are filtered searches.
//!
//! Each pass excludes the groups that are known, so their rows are skipped where they are scanned, however many they
//! are. Once there are `k` groups, further passes search only among those that lack rows. Each pass finds or fills at
//! least one group. See journal/result-options.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use vlake_api::MAX_K;
use vlake_catalog::Snapshot;
use vlake_core::{Error, IdType, Neighbor, Result, RowId, RowIdRef};
use vlake_filter::{
    Attribute, AttributeId, AttributeType, ID_ATTRIBUTE, Predicate, Value, measure_omitted_row,
    read_row, round_to_float32,
};
use vlake_table::Selection;

use super::criteria::{Criteria, SearchSpec, is_absent_attribute, list_filter_attributes};
use super::id_memory::count_unreserved_rows;
use super::index_search::Answer;
use super::long_values::ValueLimit;
use super::query_search::QuerySearch;
use crate::cache::View;

/// A pass asks for this many times the rows that it expects to need, because those cost less than a further pass.
const OVERSAMPLING_FACTOR: usize = 2;

/// The value that the rows of a group share. It is ordered like a [`Value`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum GroupKey {
    Null,
    Number(i128),
    String(Box<str>),
}

impl GroupKey {
    fn get_value(&self) -> Value<'_> {
        match self {
            Self::Null => Value::Null,
            Self::Number(number) => Value::Number(*number),
            Self::String(text) => Value::String(text),
        }
    }
}

#[derive(Default)]
struct Group {
    /// Nearest first.
    rows: Vec<Neighbor>,
    /// Whether it has as many rows as it may, or all that match.
    is_complete: bool,
}

type Groups = BTreeMap<GroupKey, Group>;

/// A request's grouping on one snapshot.
pub(super) struct GroupPlan {
    attribute_id: AttributeId,
    /// Its files may store one value with 32 or with 64 bits, so a key is the nearest float32.
    is_float32: bool,
    /// That of the request, whose `k` counts groups.
    spec: SearchSpec,
    group_size: usize,
    /// Those of the earlier pages.
    returned_keys: Vec<GroupKey>,
    /// The number of rows for which a pass may ask.
    min_pass_size: usize,
    max_pass_size: usize,
    has_string_ids: bool,
    value_limit: Arc<ValueLimit>,
}

impl GroupPlan {
    /// Returns `None` if `criteria` have no grouping. `spec` is theirs.
    pub fn new(
        view: &View,
        criteria: &Criteria,
        spec: &SearchSpec,
        returned_keys: &[GroupKey],
    ) -> Result<Option<Self>> {
        let Some(grouping) = &criteria.options.grouping else { return Ok(None) };
        let snapshot = &view.snapshot;
        let Attribute { id: attribute_id, value_type, .. } =
            find_group_attribute(snapshot, &grouping.attribute_name)?;
        // The cost of reading all data files hardly depends on the number of results.
        let is_exact = criteria.is_exact || !snapshot.is_attribute_indexed(attribute_id);
        // The rows that an index search finds depend on its `k`, so free memory must not change that.
        let max_pass_size = match is_exact && !criteria.omits_attributes.load(Ordering::Relaxed) {
            true => MAX_K,
            false => count_unreserved_rows(view).min(MAX_K).max(spec.k * grouping.size),
        };
        Ok(Some(Self {
            attribute_id,
            is_float32: value_type == Some(AttributeType::Float32),
            spec: spec.clone(),
            group_size: grouping.size,
            returned_keys: returned_keys.to_vec(),
            min_pass_size: if is_exact { max_pass_size } else { 1 },
            max_pass_size,
            has_string_ids: snapshot.get_settings().id_type == IdType::String,
            value_limit: criteria.value_limit.clone(),
        }))
    }

    pub fn is_indexed(&self, snapshot: &Snapshot) -> bool {
        snapshot.is_attribute_indexed(self.attribute_id)
    }

    pub fn plan_first_pass(&self) -> SearchSpec {
        self.plan_pass(self.returned_keys.iter(), false, self.spec.k * self.group_size)
    }

    /// A search among the groups of `keys` if `is_included`, and otherwise among all others.
    fn plan_pass<'a>(
        &self,
        keys: impl Iterator<Item = &'a GroupKey>,
        is_included: bool,
        expected_row_count: usize,
    ) -> SearchSpec {
        let mut values = Vec::from_iter(keys.map(GroupKey::get_value));
        values.sort_unstable();
        let (mut spec, mut filter) =
            (self.spec.clone(), self.spec.selection.get_filter().map(|it| Predicate::clone(it)));
        if !values.is_empty() {
            let condition = Predicate::compare_with_values(
                self.attribute_id,
                self.is_float32,
                &values,
                is_included,
            );
            filter =
                Some(Predicate::combine(true, filter.into_iter().chain([condition]).collect()));
            // No class has measured such filters.
            (spec.recall_target, spec.filter_text) = (None, None);
        }
        let returns_attributes =
            self.attribute_id != ID_ATTRIBUTE || spec.selection.returns_attributes();
        let k = self.compute_pass_size(expected_row_count);
        let selection = Selection::new(filter, returns_attributes);
        self.value_limit.limit_spec(SearchSpec { k, selection, ..spec }, 1)
    }

    fn compute_pass_size(&self, expected_row_count: usize) -> usize {
        (OVERSAMPLING_FACTOR * expected_row_count).clamp(self.min_pass_size, self.max_pass_size)
    }

    /// Replaces the neighbors of `answer`, which is that of the first pass, by the rows of the nearest groups.
    pub async fn find_groups(&self, search: QuerySearch<'_>, answer: &mut Answer) -> Result<()> {
        let (k, mut groups) = (self.spec.k, Groups::new());
        let first_spec = self.plan_first_pass();
        let mut pass_size = first_spec.k;
        let mut is_exhausted = search.limit_distance(answer, &first_spec).await?;
        let mut rows = std::mem::take(&mut answer.neighbors);
        loop {
            let known_count = groups.len();
            self.add_rows(&mut groups, rows, is_exhausted)?;
            if is_exhausted || groups.len() == k {
                break;
            }
            // A pass that one group has filled does not tell how large the groups are.
            let rows_per_group = match groups.len() - known_count {
                0 => return Err(Error::internal("a search has returned only excluded groups")),
                1 => self.group_size,
                new_count => pass_size.div_ceil(new_count),
            };
            let keys = self.returned_keys.iter().chain(groups.keys());
            let spec = self.plan_pass(keys, false, (k - groups.len()) * rows_per_group);
            pass_size = spec.k;
            (rows, is_exhausted) = run_pass(search, spec, answer).await?;
        }
        let mut previous_count = usize::MAX;
        loop {
            let keys = Vec::from_iter(groups.iter().filter(|it| !it.1.is_complete).map(|it| it.0));
            // A pass that `max_distance` has shortened may have filled no group, and would only be repeated.
            if keys.is_empty() || std::mem::replace(&mut previous_count, keys.len()) == keys.len() {
                break;
            }
            let spec = self.plan_pass(keys.iter().copied(), true, keys.len() * self.group_size);
            let (rows, is_exhausted) = run_pass(search, spec, answer).await?;
            self.add_rows(&mut groups, rows, is_exhausted)?;
            if is_exhausted {
                break;
            }
        }
        answer.neighbors = groups.into_values().flat_map(|group| group.rows).collect();
        Ok(())
    }

    /// `rows` are those of one pass. If it `is_exhausted`, their groups have no others.
    fn add_rows(&self, groups: &mut Groups, rows: Vec<Neighbor>, is_exhausted: bool) -> Result<()> {
        for row in rows {
            let key = self.read_key(&row)?;
            if groups.len() == self.spec.k && !groups.contains_key(&key) {
                continue;
            }
            let Group { rows, is_complete } = groups.entry(key).or_default();
            if !rows.iter().any(|it| (it.file_id, it.row) == (row.file_id, row.row)) {
                rows.insert(rows.partition_point(|it| it.compare_distance(&row).is_lt()), row);
                rows.truncate(self.group_size);
            }
            *is_complete |= is_exhausted || rows.len() == self.group_size;
        }
        Ok(())
    }

    /// Orders `rows` group by group, and returns the keys of the groups. The rows keep only the attributes that the
    /// request returns.
    pub fn arrange_rows(&self, rows: &mut Vec<Neighbor>) -> Result<Vec<GroupKey>> {
        rows.sort_by(Neighbor::compare_distance);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for mut row in rows.drain(..) {
            let key = self.read_key(&row)?;
            row.attributes.take_if(|_| !self.spec.selection.returns_attributes());
            groups.entry(key).or_default().push(row);
        }
        let (keys, mut lists): (_, Vec<_>) = groups.into_iter().unzip();
        lists.sort_by(|left, right| left[0].compare_distance(&right[0]));
        rows.extend(lists.into_iter().flatten());
        Ok(keys)
    }

    fn read_key(&self, row: &Neighbor) -> Result<GroupKey> {
        let omitted_bytes = match (self.attribute_id, &row.id, &row.attributes) {
            (ID_ATTRIBUTE, RowId::Int64(size_bytes), _) if self.has_string_ids => {
                Some(*size_bytes as usize)
            }
            (id, _, Some(values)) => measure_omitted_row(values, |it| it == id),
            _ => None,
        };
        if let Some(size_bytes) = omitted_bytes {
            return Err(self.value_limit.record_key_need(size_bytes));
        }
        let value = match (self.attribute_id, &row.attributes) {
            (ID_ATTRIBUTE, _) => RowIdRef::from(&row.id).into(),
            (id, Some(values)) => read_row(values).find(|it| it.0 == id).unwrap_or_default().1,
            (_, None) => return Err(Error::internal("a row to be grouped lacks its attributes")),
        };
        Ok(match value {
            Value::Number(number) if self.is_float32 => GroupKey::Number(round_to_float32(number)),
            Value::Number(number) => GroupKey::Number(number),
            Value::String(text) => GroupKey::String(text.into()),
            Value::Null | Value::List(_) => GroupKey::Null,
        })
    }
}

/// Returns the rows of the pass, and whether no further row matches `spec`. Adds its statistics to `total`.
async fn run_pass(
    search: QuerySearch<'_>,
    spec: SearchSpec,
    total: &mut Answer,
) -> Result<(Vec<Neighbor>, bool)> {
    let mut pass = search.search_again(spec.clone()).await?;
    let is_exhausted = search.limit_distance(&mut pass, &spec).await?;
    total.probed_cluster_count += pass.probed_cluster_count;
    total.scanned_row_count += pass.scanned_row_count;
    total.is_exact &= pass.is_exact;
    total.membership = None;
    Ok((pass.neighbors, is_exhausted))
}

fn find_group_attribute(snapshot: &Snapshot, name: &str) -> Result<Attribute> {
    let attributes = list_filter_attributes(snapshot);
    let problem = match attributes.iter().find(|it| *it.name == *name) {
        None => {
            let names = Vec::from_iter(attributes.iter().map(|it| &*it.name)).join(", ");
            format!("is neither an attribute nor the id; a search can group by {names}")
        }
        Some(it) if it.value_type.is_some_and(|it| it.is_list()) => {
            "is a list, and a group needs a single value".to_owned()
        }
        Some(it) if is_absent_attribute(snapshot, it) => {
            "is an attribute for which no file of the table has a top-level column".to_owned()
        }
        Some(attribute) => return Ok(attribute.clone()),
    };
    let name = &name[..name.floor_char_boundary(256)];
    Err(Error::invalid_argument(format!("group_by {name:?} {problem}")))
}
