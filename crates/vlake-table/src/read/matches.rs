//! Reads what selects the rows of a file, which is its attributes and ids, without its vectors.

use std::ops::Range;

use roaring::RoaringBitmap;
use vlake_catalog::DataFile;
use vlake_core::Result;
use vlake_filter::{Attribute, AttributeBatch, ColumnBuilder, ID_ATTRIBUTE};

use super::{Reader, RowFilter};
use crate::ids::Ids;
use crate::layout::FileLayout;

impl Reader {
    /// About the size of one row's decoded values of `attributes`, which may include the id. It is rarely too low.
    pub fn estimate_attribute_row_bytes(
        file: &DataFile,
        attributes: &[Attribute],
    ) -> Result<usize> {
        let (layout, rows) = (FileLayout::decode(file)?, 0..file.row_count);
        let has_id = attributes.iter().any(|it| it.id == ID_ATTRIBUTE);
        let id_text_bytes = if has_id { layout.estimate_id_size_bytes(&rows) } else { 0 };
        let value_bytes = layout.attribute_sizes.sum_columns(attributes).row_size_bytes as usize;
        Ok(value_bytes + id_text_bytes / rows.len().max(1) + attributes.len() * size_of::<u64>())
    }

    /// The reader's attributes of `rows`. With `includes_ids`, the batch also has the column [`ID_ATTRIBUTE`].
    pub async fn read_attribute_batch(
        &self,
        file: &DataFile,
        rows: Range<u32>,
        includes_ids: bool,
    ) -> Result<AttributeBatch> {
        let (file, first_row, row_count) = (self.open_file(file)?, rows.start, rows.len());
        let read_ids = async {
            if !includes_ids {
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
        let decode = move || {
            let batch = window.map(|window| window.decode_batch(first_row)).transpose()?;
            let columns =
                batch.iter().flat_map(|it| it.iterate_columns().map(|(id, it)| (id, it.clone())));
            let columns = columns.chain(ids.map(|column| (ID_ATTRIBUTE, column)));
            Ok(AttributeBatch::new(row_count, columns.collect()))
        };
        let job = self.environment.get_compute().run(self.priority, decode);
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
