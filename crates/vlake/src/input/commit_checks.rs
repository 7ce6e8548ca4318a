//! The checks that a node makes of a valid batch before its commit: the types of the attributes, and the
//! ids of an upsert. Their errors name the row or the line in the input file.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail};
use arrow_array::cast::AsArray;
use arrow_schema::DataType;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use vlake_api::{AttributeType, TableStatus};
use vlake_catalog::{Column, ColumnSet};
use vlake_table::{InputRules, convert_rows};

use super::{Batch, InputFile};

/// The sizes to which a batch is split in turn, to find its first invalid row.
const PIECE_SIZES_BYTES: [usize; 3] = [256 << 10, 8 << 10, 1];

/// The type of each attribute after the commits of the batches so far.
pub struct AttributeTypes {
    types: BTreeMap<String, Option<AttributeType>>,
}

impl AttributeTypes {
    pub fn new(table: &TableStatus) -> Self {
        let get_type = |name: &String| (name.clone(), table.attribute_types.get(name).copied());
        Self { types: table.attributes.iter().map(get_type).collect() }
    }

    /// The attributes that have a type.
    pub fn into_map(self) -> BTreeMap<String, AttributeType> {
        self.types.into_iter().filter_map(|(name, it)| Some((name, it?))).collect()
    }

    /// Fails if the `columns` of `batch` do not fit the types that the earlier batches have set.
    pub fn add_batch(
        &mut self,
        file: &InputFile,
        batch: &Batch,
        columns: &[Column],
        rules: &InputRules,
    ) -> Result<()> {
        let columns = extend_columns(ColumnSet::default(), columns);
        self.types = match self.select_types(&columns) {
            Ok(types) => types,
            Err(error) => {
                let row = self.find_invalid_row(file, batch, rules)?;
                bail!("{}: {error}", row.describe_row(0))
            }
        };
        Ok(())
    }

    fn select_types(&self, columns: &ColumnSet) -> Result<BTreeMap<String, Option<AttributeType>>> {
        let select_type = |(name, value_type): (&String, &Option<AttributeType>)| {
            Ok((name.clone(), columns.select_attribute_type(name, *value_type)?))
        };
        self.types.iter().map(select_type).collect()
    }

    /// Returns the first row with which the rows of `batch` fail [`Self::select_types`].
    fn find_invalid_row(
        &self,
        file: &InputFile,
        batch: &Batch,
        rules: &InputRules,
    ) -> Result<Batch> {
        let (mut invalid_rows, mut valid_columns) = (batch.clone(), ColumnSet::default());
        for size_bytes in PIECE_SIZES_BYTES {
            for piece in invalid_rows.split(rules, size_bytes)? {
                let (_, columns) = file.validate_batch(&piece, rules)?;
                let columns = extend_columns(valid_columns.clone(), &columns);
                if self.select_types(&columns).is_err() {
                    invalid_rows = piece;
                    break;
                }
                valid_columns = columns;
            }
        }
        Ok(invalid_rows)
    }
}

fn extend_columns(mut set: ColumnSet, columns: &[Column]) -> ColumnSet {
    for column in columns {
        set.insert(column);
    }
    set
}

/// Fails if two rows with a vector have one id. `batch` is valid.
pub fn check_distinct_ids(batch: &Batch, rules: &InputRules) -> Result<()> {
    let content = convert_rows(rules, batch.format, batch.content.clone())?;
    // The library cannot read every valid file. The node then makes this check alone.
    let ids = read_ids(content, rules).unwrap_or_default();
    let mut first_rows = HashMap::with_capacity(ids.len());
    for (row, id) in ids.iter().enumerate().filter(|(_, id)| id.is_some()) {
        if let Some(first_row) = first_rows.insert(id, row) {
            bail!(
                "{}: its id is in {} too, and a commit of an upsert takes each id once",
                batch.describe_row(row),
                batch.describe_row(first_row)
            );
        }
    }
    Ok(())
}

/// An encoding of the id of each row that is not skipped. Empty if the ids are a pandas `RangeIndex`.
fn read_ids(content: Bytes, rules: &InputRules) -> Result<Vec<Option<Vec<u8>>>> {
    let metadata = vlake_table::ParquetFooter::read_metadata(&content)?;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(content, metadata);
    let (id_column, vector_column) = (&rules.settings.id_column, &rules.settings.vector_column);
    let names = [id_column].into_iter().chain(rules.skips_null_vectors.then_some(vector_column));
    let indexes = names.flat_map(|name| builder.schema().index_of(name));
    let projection = ProjectionMask::roots(builder.parquet_schema(), indexes);
    let mut ids = Vec::new();
    for rows in builder.with_projection(projection).build()? {
        let rows = rows?;
        let Some(column) = rows.column_by_name(id_column) else { break };
        let column = arrow_cast::cast(column, &DataType::Binary)?;
        let nulls = rows.column_by_name(vector_column).and_then(|vectors| vectors.logical_nulls());
        ids.extend(column.as_binary::<i32>().iter().enumerate().map(|(row, id)| {
            id.filter(|_| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))).map(Vec::from)
        }));
    }
    Ok(ids)
}
