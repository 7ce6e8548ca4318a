//! Writes the table day by day, and knows which of its rows are live.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::{Int64Array, RecordBatch};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_client::{RowFormat, RowId};
use vlake_core::Metric;
use vlake_node::Node;
use vlake_workload::live::{K, create_record_batch};
use vlake_workload::{Dataset, GroundTruth, RowSource, Vectors};

use crate::embedded::{TABLE, retry_refusals};

/// One commit: a file, and then the ids to delete.
pub struct Commit {
    content: Vec<u8>,
    is_upsert: bool,
    deleted_ids: Vec<RowId>,
}

impl Commit {
    pub async fn write(self, node: &Node) -> Result<()> {
        let Self { content, is_upsert, deleted_ids } = self;
        let content = &content;
        let write = || async move {
            match is_upsert {
                true => node.upsert(TABLE, RowFormat::Parquet, content.clone().into(), None).await,
                false => node.append(TABLE, RowFormat::Parquet, content.clone().into(), None).await,
            }
        };
        retry_refusals(write).await?;
        if !deleted_ids.is_empty() {
            retry_refusals(|| node.delete(TABLE, deleted_ids.clone(), None)).await?;
        }
        Ok(())
    }
}

/// A row of the data set has its number as its id, unless it replaces an earlier row.
pub struct TableModel {
    dataset: Arc<Dataset>,
    rng: Xoshiro256PlusPlus,
    /// The live row of each id.
    rows_by_id: Vec<Option<u32>>,
    /// The fractions of a commit and of a row that the shares of upserts and deletes have left over.
    upsert_remainder: f64,
    delete_remainder: f64,
}

impl TableModel {
    pub fn new(dataset: Arc<Dataset>, row_count: usize, seed: u64) -> Self {
        let rows_by_id = (0..row_count as u32).map(Some).collect();
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { dataset, rng, rows_by_id, upsert_remainder: 0.0, delete_remainder: 0.0 }
    }

    /// All rows that were written, live or not.
    pub fn get_written_count(&self) -> usize {
        self.rows_by_id.len()
    }

    pub fn count_live_rows(&self) -> usize {
        self.rows_by_id.iter().flatten().count()
    }

    /// Returns commits for the next `commit_count * row_count` rows, as if they were written.
    pub fn plan_commits(
        &mut self,
        commit_count: usize,
        row_count: usize,
        upsert_share: f64,
        delete_share: f64,
    ) -> Result<Vec<Commit>> {
        let start = self.get_written_count();
        let vectors = self.dataset.read_rows(start..start + commit_count * row_count);
        let mut plan_commit = |offset: usize| {
            self.upsert_remainder += upsert_share;
            self.delete_remainder += delete_share * row_count as f64;
            let is_upsert = take_whole_part(&mut self.upsert_remainder) > 0;
            let ids = self.assign_ids(start + offset..start + offset + row_count, is_upsert);
            let deleted_count = take_whole_part(&mut self.delete_remainder);
            let deleted_ids = (0..deleted_count).map(|_| RowId::Int64(self.remove_random_id()));
            Ok(Commit {
                deleted_ids: deleted_ids.collect(),
                content: encode_file(ids, vectors.read_rows(offset..offset + row_count))?,
                is_upsert,
            })
        };
        (0..commit_count).map(|index| plan_commit(index * row_count)).collect()
    }

    /// Fails if a result is not live.
    pub fn find_rows(&self, ids: &[i64]) -> Result<Vec<i64>> {
        let find_row = |&id: &i64| {
            let row = self.rows_by_id.get(id as usize).copied().flatten();
            row.map(i64::from).with_context(|| format!("result with id {id} is not live"))
        };
        ids.iter().map(find_row).collect()
    }

    /// Its ids are those of [`Self::find_rows`].
    pub fn compute_truth(&self, queries: &Vectors) -> GroundTruth {
        let mut is_live = vec![false; self.get_written_count()];
        self.rows_by_id.iter().flatten().for_each(|&row| is_live[row as usize] = true);
        let rows = self.dataset.take_rows(is_live.len());
        GroundTruth::compute(&rows, queries, Metric::Cosine, K, |_, row| is_live[row as usize])
    }

    fn assign_ids(&mut self, rows: Range<usize>, is_upsert: bool) -> Vec<i64> {
        let select_id = |row| if is_upsert { self.remove_random_id() } else { row as i64 };
        let ids: Vec<i64> = rows.clone().map(select_id).collect();
        self.rows_by_id.resize(rows.end, None);
        for (row, &id) in rows.zip(&ids) {
            self.rows_by_id[id as usize] = Some(row as u32);
        }
        ids
    }

    fn remove_random_id(&mut self) -> i64 {
        loop {
            let id = self.rng.random_range(0..self.rows_by_id.len());
            if self.rows_by_id[id].take().is_some() {
                return id as i64;
            }
        }
    }
}

fn take_whole_part(value: &mut f64) -> usize {
    let whole_part = value.floor();
    *value -= whole_part;
    whole_part as usize
}

fn encode_file(ids: Vec<i64>, vectors: Vectors) -> Result<Vec<u8>> {
    let batch = create_record_batch(0, vectors);
    let columns = vec![Arc::new(Int64Array::from(ids)) as _, batch.column(1).clone()];
    let properties = WriterProperties::builder().set_dictionary_enabled(false).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties))?;
    writer.write(&RecordBatch::try_new(batch.schema(), columns)?)?;
    Ok(writer.into_inner()?)
}
