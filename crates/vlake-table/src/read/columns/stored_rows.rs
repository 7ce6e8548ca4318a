//! Reads some rows of a file as the levels and the physical values of its leaves, so that a copy keeps every type.

use std::sync::Arc;

use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescriptor;
use vlake_core::{Compute, Error, MemoryBudget, Priority, Result};

use super::memory::Account;
use super::{ColumnBudgets, LeafDecoder, MAX_GAP_BYTES};
use crate::dataset::{Partition, parse_partitions};
use crate::errors::catch_decoder_panic;
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer};
use crate::read::OpenFile;
use crate::read::points::{estimate_limited_memory_bytes, read_plain_vectors};
use crate::schema::{FileSchema, Leaf, LeafType, has_wide_integers};

const MAX_FETCH_SIZE_BYTES: usize = 4 << 20;

pub(crate) struct StoredRows {
    pub metadata: FileMetaData,
    /// Has the leaves of all columns but the omitted ones. The one that [`measure_vector_value`] accepts has only text.
    pub decoder: LeafDecoder,
    /// The typed columns that the file has without a stored value that counts: the partitions of a lake table, and range indexes.
    pub implicit_columns: Vec<String>,
    /// Those of the file's path. Their type is decided over all files, so a copy keeps their text.
    pub hive_partitions: Vec<Partition>,
}

/// The size of a value of `column`, if that is the list of floats of `vector_column`. Validation has found every value
/// in each row that is not skipped, so a copy needs no levels.
pub(crate) fn measure_vector_value(
    column: &ColumnDescriptor,
    vector_column: &str,
) -> Option<usize> {
    match column.physical_type() {
        _ if column.path().parts()[0] != vector_column || column.max_rep_level() != 1 => None,
        PhysicalType::FIXED_LEN_BYTE_ARRAY => Some(column.type_length() as usize),
        PhysicalType::FLOAT => Some(size_of::<f32>()),
        PhysicalType::DOUBLE => Some(size_of::<f64>()),
        _ => None,
    }
}

impl StoredRows {
    /// `rows` ascend. Fails with `TooLarge` if `budget` cannot hold the pages and the values.
    pub async fn read(
        (compute, priority): (&Compute, Priority),
        file: &Arc<OpenFile>,
        rows: Vec<u32>,
        (vector_column, omitted_columns): (&str, Arc<[String]>),
        budget: &MemoryBudget,
    ) -> Result<Self> {
        let account =
            Account::new(ColumnBudgets { results: budget.clone(), overflow: budget.clone() });
        let tail = file.locate_tail(MAX_GAP_BYTES);
        let footer_size_bytes = (file.layout.footer.end - file.layout.footer.start) as usize;
        let mut buffers = account.create_charge(
            file.measure_request(&tail) + FOOTER_EXPANSION_FACTOR * footer_size_bytes,
        )?;
        let (tail, job_file, job_account) =
            (file.fetch_range(tail).await?, file.clone(), account.clone());
        let (job_rows, vector_column) = (rows.clone(), vector_column.to_owned());
        let open = move || {
            let footer =
                tail.find_neighbor(&job_file.layout.footer).expect("the tail holds the footer");
            let positions = job_rows.iter().map(|row| job_file.layout.positions.locate_row(*row));
            let decoder = LeafDecoder::new(job_account, positions.collect());
            let (mut rows, vector_leaf) = Self::open(
                &job_file,
                &footer.verify()?,
                decoder,
                &vector_column,
                &omitted_columns,
            )?;
            rows.decoder.decode_spans(vec![tail]).map(|()| (rows, vector_leaf))
        };
        let add_context = |error| file.add_context(error);
        let (mut stored, vector_leaf) =
            compute.run(priority, || catch_decoder_panic(open)).await.map_err(add_context)?;
        if let Some(index) = vector_leaf {
            let layout = &file.layout;
            let value_size_bytes = layout.vectors.column_type.value_type.get_size_bytes();
            let size_bytes =
                rows.len() * layout.vectors.values_per_row as usize * value_size_bytes.unwrap_or(0);
            buffers.resize(
                size_bytes + estimate_limited_memory_bytes(layout, &rows, MAX_FETCH_SIZE_BYTES),
            )?;
            let vectors =
                read_plain_vectors(compute, (priority, MAX_FETCH_SIZE_BYTES), file, &rows).await?;
            let text = &mut stored.decoder.leaves.get_mut(&index).expect("it was added").text;
            text.reserve(size_bytes)?;
            vectors.iter().try_for_each(|vector| text.extend(vector))?;
        }
        let mut rows = stored;
        while !rows.decoder.is_finished() {
            let (ranges, size_bytes) = rows.decoder.plan_fetch(file, MAX_FETCH_SIZE_BYTES);
            buffers.resize(size_bytes)?;
            let fetched = file.fetch_ranges(&ranges, MAX_GAP_BYTES).await?;
            let decode = move || rows.decoder.decode_spans(fetched).map(|()| rows);
            rows =
                compute.run(priority, || catch_decoder_panic(decode)).await.map_err(add_context)?;
        }
        // The caller holds the values of many files at once.
        drop(buffers);
        account.release_unused();
        Ok(rows)
    }

    /// Also returns the index of the leaf that the caller must read by the offsets of its vectors.
    fn open(
        file: &OpenFile,
        footer: &[u8],
        mut decoder: LeafDecoder,
        vector_column: &str,
        omitted_columns: &[String],
    ) -> Result<(Self, Option<usize>)> {
        let metadata = decode_footer(footer)?;
        if !file.layout.get_field_names().is_empty() || has_wide_integers(metadata.file_metadata())
        {
            return Err(Error::invalid_argument(
                "an update cannot copy the rows of a file with 128-bit integers, or with columns that its \
                 lake table has renamed: upsert those rows",
            ));
        }
        let schema = FileSchema::for_committed_file(metadata.file_metadata())
            .override_columns(file.partition_values.as_deref());
        let (descriptor, mut vector_leaf) = (metadata.file_metadata().schema_descr(), None);
        let is_copied =
            |name: &String| !omitted_columns.contains(name) && schema.find_column(name).is_some();
        for (_, node) in schema.columns.iter().filter(|(name, _)| is_copied(name)) {
            for index in node.leaves.clone() {
                let leaf = Leaf { leaf_type: LeafType::PlainBytes, ..schema.leaves[index] };
                if measure_vector_value(&descriptor.column(index), vector_column).is_some() {
                    decoder.add_empty_leaf(*vector_leaf.insert(index), leaf);
                } else {
                    decoder.add_leaf(&file.layout, &metadata, index, leaf)?;
                }
            }
        }
        let is_implicit =
            |name: &String| schema.find_column(name).is_none() && !omitted_columns.contains(name);
        let partitions = file.partition_values.iter().flat_map(|values| values.iter());
        let indexes = schema.range_indexes.iter().map(|index| &index.name);
        let names = partitions.map(|(name, _)| name).chain(indexes);
        let mut implicit_columns = Vec::from_iter(names.filter(|it| is_implicit(it)).cloned());
        let mut hive_partitions = parse_partitions(&file.path);
        hive_partitions.retain(|Partition { name, .. }| {
            file.partition_values.is_none() && is_implicit(name) && !implicit_columns.contains(name)
        });
        implicit_columns.sort();
        implicit_columns.dedup();
        let metadata = metadata.file_metadata().clone();
        Ok((Self { metadata, decoder, implicit_columns, hive_partitions }, vector_leaf))
    }
}
