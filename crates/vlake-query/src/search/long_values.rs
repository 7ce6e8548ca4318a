//! Provides the ids and the attributes that a search's candidates have omitted, because they exceed
//! [`vlake_table::Selection::get_max_value_bytes`]. See journal/long-values-of-candidates.md.
//!
//! The ids of the final results are read from the data files. For an attribute or a group's key, the request
//! starts again with a higher limit, and with the memory for that.

use std::sync::atomic::{AtomicUsize, Ordering};

use vlake_api::SearchResult;
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Error, ErrorKind, IdType, Result, RowId};

use super::criteria::SearchSpec;
use super::data_files::read_rows;
use super::id_lookup::map_ids;
use super::id_memory::{SHORT_ATTRIBUTES_SIZE_BYTES, UNRESERVED_TEXT_BYTES};
use super::outcome::Outcome;
use crate::admission::Context;
use crate::cache::View;

/// The limit on the values of one request's candidates. All its searches share it.
#[derive(Default)]
pub(super) struct ValueLimit {
    /// The size of value for which the current attempt has reserved memory.
    reserved_bytes: AtomicUsize,
    /// The longest omitted value that a search has needed.
    needed_bytes: AtomicUsize,
    /// The same for the keys of groups alone. Unlike `columns`, those cannot come from the data files.
    needed_key_bytes: AtomicUsize,
}

impl ValueLimit {
    /// The size of an id or a row of attributes that each of `held_count` candidates may have.
    fn compute_max_value_bytes(&self, held_count: usize) -> usize {
        let unreserved_bytes =
            SHORT_ATTRIBUTES_SIZE_BYTES.max(UNRESERVED_TEXT_BYTES / held_count.max(1));
        unreserved_bytes.max(self.reserved_bytes.load(Ordering::Relaxed))
    }

    /// `spec` for `search_count` searches whose candidates are held at once.
    pub fn limit_spec(&self, spec: SearchSpec, search_count: usize) -> SearchSpec {
        let size_bytes = self.compute_max_value_bytes(search_count * spec.k);
        SearchSpec { selection: spec.selection.with_max_value_bytes(Some(size_bytes)), ..spec }
    }

    pub fn set_reserved_bytes(&self, size_bytes: usize) {
        self.reserved_bytes.store(size_bytes, Ordering::Relaxed);
    }

    pub fn get_needed_bytes(&self) -> usize {
        self.needed_bytes.load(Ordering::Relaxed)
    }

    pub fn get_needed_key_bytes(&self) -> usize {
        self.needed_key_bytes.load(Ordering::Relaxed)
    }

    /// Grows with each change that lets another attempt get further.
    pub fn get_version(&self) -> usize {
        self.get_needed_bytes() + self.get_needed_key_bytes()
    }

    /// As [`Self::record_need`], for the key of a group.
    pub fn record_key_need(&self, size_bytes: usize) -> Error {
        self.needed_key_bytes.fetch_max(size_bytes.next_power_of_two(), Ordering::Relaxed);
        self.record_need(size_bytes)
    }

    /// Returns the error that ends the attempt. The need is rounded up, so that the attempts are few.
    pub fn record_need(&self, size_bytes: usize) -> Error {
        self.needed_bytes.fetch_max(size_bytes.next_power_of_two(), Ordering::Relaxed);
        Error::new(ErrorKind::TooLarge, format!("a result has a value of {size_bytes} bytes"))
    }
}

/// The size of the id for which `id` stands, if it is omitted. See [`RowId::copy_or_omit`].
pub(super) fn measure_omitted_id(snapshot: &Snapshot, id: &RowId) -> Option<usize> {
    match (snapshot.get_settings().id_type, id) {
        (IdType::String, RowId::Int64(size_bytes)) => Some(*size_bytes as usize),
        _ => None,
    }
}

/// The caller has reserved their memory.
pub(super) async fn read_omitted_ids(
    context: &Context<'_>,
    view: &View,
    outcomes: &mut [Outcome],
) -> Result<()> {
    let rows = outcomes.iter_mut().flat_map(|it| it.results.iter_mut().zip(&it.rows));
    let rows = rows.filter(|(result, _)| measure_omitted_id(&view.snapshot, &result.id).is_some());
    let (results, positions): (Vec<&mut SearchResult>, Vec<_>) =
        rows.map(|(result, (position, _))| (result, *position)).unzip();
    let read_ids = |_, file: DataFile, rows: Vec<u32>| async move {
        map_ids(context, view, &file, &rows, |id| id).await
    };
    for (result, id) in results.into_iter().zip(read_rows(view, positions, read_ids).await?) {
        result.id = id;
    }
    Ok(())
}
