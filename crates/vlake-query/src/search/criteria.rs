//! The filter and the columns of a request, and their meaning on a snapshot.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_api::{ALL_COLUMNS, MAX_RECALL_TARGET, MIN_RECALL_TARGET, SearchPath};
use vlake_catalog::Snapshot;
use vlake_core::{Error, Result};
use vlake_filter::{Attribute, AttributeId, Filter, encode_row, measure_omitted_row, read_row};
use vlake_index::PROMISED_RECALL;
use vlake_table::{Selection, expand_columns};

use super::long_values::ValueLimit;
use super::result_options::ResultOptions;
use crate::admission::Context;

/// Parsing this much takes about 100 µs.
pub(super) const MAX_INLINE_FILTER_SIZE_BYTES: usize = 1 << 10;
/// A search with a longer filter uses the classes of filtered searches, but is not sampled for them.
pub(super) const MAX_LEARNED_FILTER_SIZE_BYTES: usize = 32 << 10;

/// What a search finds on one snapshot, apart from its vector.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchSpec {
    pub k: usize,
    pub selection: Selection,
    /// `None` selects the conservative path. Only the coordinator needs this and `filter_text`.
    #[serde(skip)]
    pub recall_target: Option<f64>,
    #[serde(skip)]
    pub filter_text: Option<Arc<str>>,
    /// See [`Criteria::allows_local_correction`].
    #[serde(skip)]
    pub allows_local_correction: bool,
}

pub(super) struct Criteria {
    pub k: usize,
    filter: Option<Filter>,
    pub filter_size_bytes: usize,
    /// See [`SearchSpec::recall_target`].
    recall_target: Option<f64>,
    filter_text: Option<Arc<str>>,
    /// Whether the answer need not be repeatable, so that it can have an effort that the table could not commit.
    pub allows_local_correction: bool,
    pub columns: Vec<String>,
    /// Brute force reads attributes from the data files, and so has those that the index lacks.
    pub is_exact: bool,
    /// Set if the results' attributes do not fit in memory. `columns` then come from the data files.
    pub omits_attributes: AtomicBool,
    pub value_limit: Arc<ValueLimit>,
    pub options: ResultOptions,
}

impl Criteria {
    pub async fn parse(
        context: &Context<'_>,
        k: usize,
        filter: Option<String>,
        columns: Vec<String>,
        is_exact: bool,
        (path, recall_target): (SearchPath, Option<f64>),
    ) -> Result<Self> {
        let filter_size_bytes = filter.as_ref().map_or(0, String::len);
        let recall_target = recall_target.unwrap_or(PROMISED_RECALL);
        if !(MIN_RECALL_TARGET..=MAX_RECALL_TARGET).contains(&recall_target) {
            return Err(Error::invalid_argument(format!(
                "recall_target {recall_target} is not between {MIN_RECALL_TARGET} and {MAX_RECALL_TARGET}"
            )));
        }
        let recall_target = (path == SearchPath::Auto).then_some(recall_target);
        let filter_text = filter.as_deref().filter(|it| it.len() <= MAX_LEARNED_FILTER_SIZE_BYTES);
        let filter_text = filter_text.map(Arc::from);
        let filter = match filter {
            None => None,
            Some(text) if text.len() <= MAX_INLINE_FILTER_SIZE_BYTES => Some(Filter::parse(&text)?),
            Some(text) => Some(Box::pin(context.compute(move || Filter::parse(&text))).await?),
        };
        Ok(Self {
            k,
            filter,
            filter_size_bytes,
            recall_target,
            filter_text,
            allows_local_correction: false,
            columns,
            is_exact,
            omits_attributes: false.into(),
            value_limit: Arc::default(),
            options: ResultOptions::default(),
        })
    }

    pub fn bind(&self, snapshot: &Snapshot) -> Result<SearchSpec> {
        let selection =
            bind_selection(snapshot, self.filter.as_ref(), self.returns_attributes(snapshot))?;
        let spec = SearchSpec {
            k: self.k,
            selection,
            recall_target: self.recall_target,
            filter_text: self.filter_text.clone(),
            allows_local_correction: self.allows_local_correction,
        };
        Ok(self.value_limit.limit_spec(spec, 1))
    }

    /// `columns`, with `*` expanded. If that fails, so does the read of the columns.
    fn list_columns(&self, snapshot: &Snapshot) -> Cow<'_, [String]> {
        match self.columns == [ALL_COLUMNS] {
            true => expand_columns(snapshot, &self.columns).unwrap_or_default().into(),
            false => Cow::Borrowed(&self.columns),
        }
    }

    /// Whether each candidate holds all attributes of its row.
    pub fn returns_attributes(&self, snapshot: &Snapshot) -> bool {
        let is_available = |id| self.is_exact || snapshot.is_attribute_indexed(id);
        let find_id = |name: &String| Some(find_column_attribute(snapshot, name)?.id);
        let columns = self.list_columns(snapshot);
        let names = columns.iter().filter(|name| **name != snapshot.get_settings().id_column);
        let mut ids = names.map(find_id).peekable();
        ids.peek().is_some()
            && ids.all(|id| id.is_some_and(is_available))
            && !self.omits_attributes.load(Ordering::Relaxed)
    }

    fn list_requested_attributes(&self, snapshot: &Snapshot) -> Vec<AttributeId> {
        let columns = self.list_columns(snapshot);
        let is_requested = |it: &&Attribute| columns.iter().any(|name| **name == *it.name);
        snapshot.get_attributes().iter().filter(is_requested).map(|it| it.id).collect()
    }

    /// The limit that keeps the values of `columns` that `encoded_rows` have omitted, if there are any.
    pub fn measure_omitted_rows<'a>(
        &self,
        snapshot: &Snapshot,
        encoded_rows: impl Iterator<Item = &'a Bytes>,
    ) -> Option<usize> {
        let ids = LazyCell::new(|| self.list_requested_attributes(snapshot));
        encoded_rows.filter_map(|row| measure_omitted_row(row, |id| ids.contains(&id))).max()
    }

    /// Removes from each of `encoded_rows` the attributes that `columns` does not name.
    pub fn retain_requested_attributes<'a>(
        &self,
        snapshot: &Snapshot,
        encoded_rows: impl Iterator<Item = &'a mut Bytes>,
    ) {
        let ids = self.list_requested_attributes(snapshot);
        for row in encoded_rows {
            let mut output = Vec::new();
            encode_row(read_row(row).filter(|(id, _)| ids.contains(id)), &mut output);
            *row = output.into_boxed_slice().into();
        }
    }
}

/// The attribute whose values can stand for the column `name` in a response.
pub(super) fn find_column_attribute<'a>(
    snapshot: &'a Snapshot,
    name: &str,
) -> Option<&'a Attribute> {
    let attribute = snapshot.get_attributes().iter().find(|it| *it.name == *name);
    attribute.filter(|_| !snapshot.may_have_undescribed_extensions(name))
}

/// The selection of a search that has the filter `text` and no columns.
pub fn bind_filter_text(snapshot: &Snapshot, text: Option<&str>) -> Result<Selection> {
    bind_selection(snapshot, text.map(Filter::parse).transpose()?.as_ref(), false)
}

fn bind_selection(
    snapshot: &Snapshot,
    filter: Option<&Filter>,
    returns_attributes: bool,
) -> Result<Selection> {
    let Some(filter) = filter else {
        return Ok(Selection::new(None, returns_attributes));
    };
    let names = list_filter_attributes(snapshot);
    filter.check_presence(&names, |attribute| is_absent_attribute(snapshot, attribute))?;
    Ok(Selection::new(Some(filter.bind(&names)?), returns_attributes))
}

/// Whether no file has `attribute`, whose name is then probably misspelled.
pub(super) fn is_absent_attribute(snapshot: &Snapshot, attribute: &Attribute) -> bool {
    // An application may search its table before the first write.
    attribute.value_type.is_none()
        && snapshot.get_row_count() > 0
        && !snapshot.needs_catalog_rewrite()
        && snapshot.get_columns().is_absent_attribute(&attribute.name)
}

/// The attributes and the id column, under each name that a filter may use.
pub fn list_filter_attributes(snapshot: &Snapshot) -> Vec<Attribute> {
    let id_attribute = snapshot.get_settings().create_id_attribute();
    let alias = Attribute { name: "id".into(), ..id_attribute.clone() };
    // Results call the id column `id`, so a filter may too, unless another column has that name.
    let has_alias = id_attribute.name != alias.name && !snapshot.get_columns().has_column("id");
    let mut names = [&snapshot.get_attributes()[..], &[id_attribute]].concat();
    names.extend(has_alias.then_some(alias));
    names
}
