//! Parquet files of generated rows, any byte range of which is computed without the rest.
//!
//! Uncompressed PLAIN pages without statistics or checksums have the same headers and offsets in all
//! files of one row count. So a file is the first file, with other values in its pages.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use half::f16;
use half::slice::HalfFloatSliceExt;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaDataReader};
use vlake_test_store::FileGenerator;
use vlake_workload::{Dataset, RowSource};
use xxhash_rust::xxh3::xxh3_64;

use crate::data::{FloatType, write_parquet};

/// The columns are `id` and float16 `vector`. File `i` has the rows from `i * file_row_count` on.
pub struct GeneratedParquet {
    dataset: Arc<Dataset>,
    file_row_count: usize,
    first_file: Bytes,
    pages: Vec<Page>,
}

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Id,
    Vector,
}

struct Page {
    column: Column,
    first_row: usize,
    row_size_bytes: usize,
    /// In the file. The values are at the end of a page, behind its levels.
    values: Range<usize>,
}

impl GeneratedParquet {
    pub fn new(dataset: Arc<Dataset>, file_row_count: usize) -> Result<Self> {
        let mut content = Vec::new();
        write_parquet(&*dataset, 0..file_row_count, FloatType::Float16, &mut content)?;
        let first_file = Bytes::from(content);
        let pages = locate_pages(&first_file, dataset.get_dimension())?;
        Ok(Self { dataset, file_row_count, first_file, pages })
    }

    /// Gives all files the vectors of the first one, so that a read costs only a copy.
    pub fn with_repeated_vectors(mut self) -> Self {
        self.pages.retain(|page| page.column == Column::Id);
        self
    }

    /// Differs between two machines whose floating-point arithmetic generates other bytes.
    pub fn compute_fingerprint(&self) -> u64 {
        xxh3_64(&self.first_file)
    }

    fn encode_values(&self, column: Column, rows: Range<usize>) -> Vec<u8> {
        if column == Column::Id {
            return rows.flat_map(|id| (id as i64).to_le_bytes()).collect();
        }
        let vectors = self.dataset.read_rows(rows);
        let mut values = vec![f16::ZERO; vectors.len()];
        values.convert_from_f32_slice(vectors.as_slice().expect("vectors are row-major"));
        values.iter().flat_map(|value| value.to_le_bytes()).collect()
    }
}

impl FileGenerator for GeneratedParquet {
    fn get_file_size_bytes(&self) -> u64 {
        self.first_file.len() as u64
    }

    fn generate_range(&self, file_index: usize, range: Range<u64>) -> Bytes {
        let range = range.start as usize..range.end as usize;
        // The overlap of each page with `range`, and its offset in the values of the page's column.
        let overlaps = self.pages.iter().filter_map(|page| {
            let overlap = page.values.start.max(range.start)..page.values.end.min(range.end);
            let offset = page.first_row * page.row_size_bytes + overlap.start - page.values.start;
            (!overlap.is_empty()).then_some((page, overlap, offset))
        });
        let overlaps = Vec::from_iter(overlaps);
        let mut content = self.first_file[range.clone()].to_vec();
        // Rows are generated in chunks that cross pages, so adjacent pages share one call.
        for pages in overlaps.chunk_by(|left, right| left.0.column == right.0.column) {
            let ((first_page, _, start), (_, last_overlap, last_offset)) =
                (&pages[0], &pages[pages.len() - 1]);
            let size_bytes = first_page.row_size_bytes;
            let rows = start / size_bytes..(last_offset + last_overlap.len()).div_ceil(size_bytes);
            let file_start = file_index * self.file_row_count;
            let values = self
                .encode_values(first_page.column, file_start + rows.start..file_start + rows.end);
            for (_, overlap, offset) in pages {
                content[overlap.start - range.start..overlap.end - range.start]
                    .copy_from_slice(&values[offset - rows.start * size_bytes..][..overlap.len()]);
            }
        }
        content.into()
    }
}

fn locate_pages(file: &Bytes, dimension: usize) -> Result<Vec<Page>> {
    let reader = ParquetMetaDataReader::new().with_offset_index_policy(PageIndexPolicy::Required);
    let metadata = reader.parse_and_finish(file)?;
    let columns = [(Column::Id, size_of::<i64>()), (Column::Vector, dimension * size_of::<f16>())];
    let (mut pages, mut group_start) = (Vec::new(), 0);
    for (group_index, group) in metadata.row_groups().iter().enumerate() {
        let page_index = metadata.page_index_for_row_group(group_index);
        for (column_index, (column, row_size_bytes)) in columns.into_iter().enumerate() {
            let offsets = page_index.offset_index(column_index).context("no offset index")?;
            let locations = offsets.page_locations();
            let row_ends = locations.iter().skip(1).map(|it| it.first_row_index);
            for (location, row_end) in locations.iter().zip(row_ends.chain([group.num_rows()])) {
                let end = location.offset as usize + location.compressed_page_size as usize;
                let size_bytes = (row_end - location.first_row_index) as usize * row_size_bytes;
                let first_row = group_start + location.first_row_index as usize;
                pages.push(Page {
                    column,
                    first_row,
                    row_size_bytes,
                    values: end - size_bytes..end,
                });
            }
        }
        group_start += group.num_rows() as usize;
    }
    Ok(pages)
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};
    use vlake_test_store::{DelayedKeys, GeneratedFiles, start_local_store};

    use super::*;

    #[tokio::test]
    async fn served_ranges_equal_those_of_a_written_file() {
        // Both columns have several pages, and a file does not begin with a chunk of the generator.
        const FILE_ROW_COUNT: usize = 25_300;
        let dataset = Arc::new(Dataset::generate(3, 24));
        let generator = Arc::new(GeneratedParquet::new(dataset.clone(), FILE_ROW_COUNT).unwrap());
        assert!(generator.pages.len() >= 4);
        let directory = tempfile::tempdir().unwrap();
        let files = GeneratedFiles::new("lake/store/import", 1500, generator).unwrap();
        let options = start_local_store(directory.path(), Some(files), DelayedKeys::None).await;
        let store = vlake_storage::open_store("s3://lake/store", &options.unwrap()).unwrap();
        store.put("other/object", "content".into()).await.unwrap();
        let objects: Vec<_> = store.list_after("", None).try_collect().await.unwrap();
        assert_eq!(objects.len(), 1501);
        assert_eq!(store.list_directories("").await.unwrap(), ["import", "other"]);

        let (path, mut expected) = (&objects[1200].path, Vec::new());
        let rows = 1200 * FILE_ROW_COUNT..1201 * FILE_ROW_COUNT;
        write_parquet(&*dataset, rows, FloatType::Float16, &mut expected).unwrap();
        assert!(store.get(path).await.unwrap() == expected);
        assert_eq!(store.head(path).await.unwrap().as_ref(), Some(&objects[1200]));
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for max_size_bytes in [3, 100, 10_000, 500_000].repeat(10) {
            let start = rng.random_range(0..expected.len());
            let end = expected.len().min(start + rng.random_range(1..max_size_bytes));
            let content = store.get_range(path, start as u64..end as u64).await.unwrap();
            assert!(content == expected[start..end], "range {start}..{end}");
        }
        assert!(store.delete(path).await.is_err());
    }
}
