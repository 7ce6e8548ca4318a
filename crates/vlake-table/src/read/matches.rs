//! Finds the rows of a file that match a filter, without reading its vectors.

use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use vlake_catalog::DataFile;
use vlake_core::Result;
use vlake_filter::{AttributeBatch, ColumnBuilder, ID_ATTRIBUTE, Predicate};

use super::{Reader, RowFilter};
use crate::ids::Ids;

impl Reader {
    /// Returns those of `rows` that satisfy `filter`. The reader has the attributes that it names.
    pub async fn find_matching_rows(
        &self,
        file: &DataFile,
        rows: Range<u32>,
        filter: Arc<Predicate>,
    ) -> Result<RoaringBitmap> {
        let (file, first_row, row_count) = (self.open_file(file)?, rows.start, rows.len());
        let read_ids = async {
            if !filter.list_attribute_ids().contains(&ID_ATTRIBUTE) {
                return Ok(None);
            }
            let build_column = |ids: Ids| {
                let mut builder = ColumnBuilder::default();
                (0..ids.len()).for_each(|index| builder.push(ids.get(index).into()));
                Some(builder.finish())
            };
            self.map_ids(file.clone(), rows.clone(), build_column).await
        };
        let fetch_window = async {
            let Some(attributes) = &self.attributes else { return Ok(None) };
            let file = attributes.open_file(&file);
            file.fetch_window(&rows, row_count as u32, self.priority).await.map(Some)
        };
        let (ids, window) = futures::try_join!(read_ids, fetch_window)?;
        let evaluate = move || {
            let batch = match window {
                Some(window) => window.decode_batch(first_row)?,
                None => AttributeBatch::new(row_count, Vec::new()),
            };
            let get_column =
                |id| if id == ID_ATTRIBUTE { ids.as_ref() } else { batch.get_column(id) };
            let mask = filter.evaluate(row_count, &get_column);
            let rows = mask.iterate_rows().map(|index| first_row + index as u32);
            Ok(RoaringBitmap::from_sorted_iter(rows).expect("the rows ascend"))
        };
        let job = self.environment.get_compute().run(self.priority, evaluate);
        job.await.map_err(|error| file.add_context(error))
    }

    /// Returns `rows` without the hidden ones. It reads all ids between the first and the last.
    pub async fn remove_hidden_rows(
        &self,
        file: &DataFile,
        mut rows: RoaringBitmap,
        is_hidden: RowFilter,
    ) -> Result<RoaringBitmap> {
        let (Some(first), Some(last)) = (rows.min(), rows.max()) else { return Ok(rows) };
        let remove_rows = move |ids: Ids| {
            let hidden = rows.iter().filter(|row| is_hidden(ids.get((row - first) as usize), *row));
            rows -= RoaringBitmap::from_iter(hidden);
            rows
        };
        self.map_ids(self.open_file(file)?, first..last + 1, remove_rows).await
    }
}
