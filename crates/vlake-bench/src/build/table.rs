//! A table that the benchmark writes and observes directly, outside any node.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use vlake_catalog::{Catalog, CatalogOptions, Snapshot, Table, TableSettings};
use vlake_core::{Environment, ErrorKind, MemoryBudget, RowId};
use vlake_storage::Store;
use vlake_table::{RowFormat, TableOptions, Write, Writer};
use vlake_workload::ndarray::s;
use vlake_workload::{CHUNK_ROW_COUNT, RowSource, Vectors};

use crate::data::{FloatType, format_string_id, write_parquet, write_parquet_with_ids};
use crate::embedded::TABLE;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const WRITER_MEMORY_BYTES: usize = 8 << 30;
const DELETE_ID_COUNT: usize = 10_000;
const REGISTRATION_FILE_COUNT: usize = 1000;

pub struct DirectTable {
    pub catalog: Catalog,
    table: Table,
    writer: Writer,
}

impl DirectTable {
    /// Creates the table with `settings` unless it exists.
    pub async fn open(
        environment: &Environment,
        store: Arc<dyn Store>,
        settings: TableSettings,
    ) -> Result<Self> {
        let catalog =
            Catalog::new(environment.clone(), store.clone(), None, CatalogOptions::default());
        let table = match catalog.open_table(TABLE).await {
            Err(error) if error.kind() == ErrorKind::TableNotFound => {
                catalog.create_table(TABLE, settings, None).await?
            }
            table => table?,
        };
        let budget = MemoryBudget::new(WRITER_MEMORY_BYTES);
        let writer = Writer::new(
            environment.clone(),
            store,
            catalog.clone(),
            budget,
            None,
            TableOptions::default(),
        );
        Ok(Self { catalog, table, writer })
    }

    pub async fn get_head(&self) -> Result<Snapshot> {
        Ok(self.table.get_fresh_head().await?)
    }

    pub async fn wait_until(&self, condition: impl Fn(&Snapshot) -> bool) -> Result<Snapshot> {
        loop {
            let head = self.get_head().await?;
            if condition(&head) {
                return Ok(head);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn append_rows(&self, source: &impl RowSource, rows: Range<usize>) -> Result<()> {
        let mut content = Vec::new();
        write_parquet(source, rows, FloatType::Float32, &mut content)?;
        let write = Write::Append { format: RowFormat::Parquet, content: content.into() };
        self.writer.write(&self.table, write, None).await?;
        Ok(())
    }

    /// Deletes `count` rows, evenly spaced among the first `row_count`.
    pub async fn delete_rows(
        &self,
        count: usize,
        row_count: usize,
        id_size_bytes: Option<usize>,
    ) -> Result<()> {
        let create_id = |index: usize| match (index * row_count / count, id_size_bytes) {
            (row, None) => RowId::Int64(row as i64),
            (row, Some(size_bytes)) => RowId::String(format_string_id(row, size_bytes).into()),
        };
        for start in (0..count).step_by(DELETE_ID_COUNT) {
            let ids = (start..count.min(start + DELETE_ID_COUNT)).map(create_id).collect();
            self.writer.write(&self.table, Write::Delete { ids }, None).await?;
        }
        Ok(())
    }

    /// Writes `rows` as Parquet files into the store's `directory`, and registers them.
    pub async fn import_rows(
        &self,
        directory: &Path,
        source: &impl RowSource,
        rows: Range<usize>,
        file_row_count: usize,
        float_type: FloatType,
        id_size_bytes: Option<usize>,
    ) -> Result<()> {
        fs::create_dir_all(directory.join("import"))?;
        // Rows are generated a chunk at a time, so files that share chunks are written together.
        let group_row_count = CHUNK_ROW_COUNT.next_multiple_of(file_row_count);
        let write_group = |group_start: usize| -> Result<Vec<String>> {
            let group = group_start..rows.end.min(group_start + group_row_count);
            let source = CachedRows::new(source, &group, file_row_count);
            let write_file = |start: usize| {
                let path = format!("import/{start:012}.parquet");
                let file = File::create(directory.join(&path))?;
                let rows = start..group.end.min(start + file_row_count);
                write_parquet_with_ids(&source, rows, float_type, id_size_bytes, file)?;
                Ok(path)
            };
            group.clone().step_by(file_row_count).map(write_file).collect()
        };
        let starts = rows.clone().into_par_iter().step_by(group_row_count);
        let paths = starts.map(write_group).collect::<Result<Vec<_>>>()?.concat();
        for paths in paths.chunks(REGISTRATION_FILE_COUNT) {
            self.writer.write(&self.table, Write::add_files(paths.to_vec()), None).await?;
        }
        Ok(())
    }
}

/// Reads the rows of several small files at once.
struct CachedRows<'a, S> {
    source: &'a S,
    start: usize,
    vectors: Option<Vectors>,
}

impl<'a, S: RowSource> CachedRows<'a, S> {
    fn new(source: &'a S, rows: &Range<usize>, file_row_count: usize) -> Self {
        let vectors = (rows.len() > file_row_count).then(|| source.read_rows(rows.clone()));
        Self { source, start: rows.start, vectors }
    }
}

impl<S: RowSource> RowSource for CachedRows<'_, S> {
    fn get_row_count(&self) -> usize {
        self.source.get_row_count()
    }

    fn read_rows(&self, rows: Range<usize>) -> Vectors {
        let Some(vectors) = &self.vectors else { return self.source.read_rows(rows) };
        vectors.slice(s![rows.start - self.start..rows.end - self.start, ..]).to_owned()
    }
}

/// Whether all files are covered, and no fold round or rebuild is in progress.
pub fn is_idle(head: &Snapshot) -> bool {
    head.get_uncovered_row_count() == 0
        && head.get_build().is_none()
        && head.get_generation().is_some_and(|generation| generation.fold_round.is_none())
}

/// The size of the head's base and delta runs.
pub fn get_index_size_bytes(head: &Snapshot) -> u64 {
    head.get_generation().map_or(0, |generation| {
        let bases = generation.bases.iter().map(|base| base.object.size_bytes);
        bases.chain(generation.deltas.iter().map(|delta| delta.object.size_bytes)).sum()
    })
}
