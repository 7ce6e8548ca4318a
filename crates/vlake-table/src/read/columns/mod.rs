//! Point reads of any column as JSON.
//!
//! A read fetches a file's footer, and then only the pages that hold its rows (`spans`). It decodes
//! them (`leaves`, `entries`) and assembles nested values (`assemble`), all within a budget (`memory`).

mod assemble;
mod decoder;
mod entries;
mod extensions;
mod leaves;
mod memory;
mod spans;
mod stored_rows;
mod variant;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::value::RawValue;
use vlake_api::{ALL_COLUMNS, ColumnValues, MAX_COLUMN_COUNT};
use vlake_catalog::{ArrowType, Snapshot};
use vlake_core::{Compute, Deadline, Error, Priority, Result, RowIdRef};
use vlake_filter::{AttributeId, ID_ATTRIBUTE, Value, read_row};

use super::OpenFile;
use super::points::{self, MEMORY_LIMIT_BYTES, restore_order, sort_rows};
use crate::attributes::AttributeWriter;
use crate::descriptions::{describe_summary, fit_description, has_period};
use crate::errors::{catch_decoder_panic, format_column_names};
use crate::schema::{DeclaredSchema, LeafType, encode_json_string};
use decoder::FileDecoder;
pub(crate) use entries::LeafEntries;
use extensions::ExtensionTypes;
pub(crate) use leaves::LeafDecoder;
pub use memory::ColumnBudgets;
use memory::{Account, ChargedVec};
pub(crate) use stored_rows::{StoredRows, measure_vector_value};

/// Pages that are at most this far apart share a request, and so do the footer and the pages before it.
pub(super) const MAX_GAP_BYTES: u64 = 32 << 10;

/// The columns that one request reads from the files of a snapshot, and its memory.
#[derive(Clone)]
pub struct ColumnRead {
    columns: Arc<[RequestedColumn]>,
    /// Is empty for a comparison of files, which reads their own fields.
    declared_schema: Arc<DeclaredSchema>,
    /// The source's type of each column whose files disagree, if that is a string or binary.
    declared_byte_types: Arc<BTreeMap<String, LeafType>>,
    /// The index of the vector column in `columns`, if all files have 32-bit floats there. Those are read
    /// by their offsets, and not by decoding the levels of whole pages.
    vector_index: Option<usize>,
    dimension: usize,
    /// See [`Self::for_arrow`].
    is_for_arrow: bool,
    extension_types: Arc<ExtensionTypes>,
    account: Arc<Account>,
    max_buffer_bytes: usize,
}

struct RequestedColumn {
    name: String,
    /// What precedes its value in a JSON object.
    prefix: String,
    is_text_partition: bool,
    /// Whether a client cannot know which of its floats have 32 bits.
    has_unknown_type: bool,
    /// For an attribute or the id.
    writer: Option<AttributeWriter>,
}

impl RequestedColumn {
    fn write_attribute(&self, value: Value<'_>, text: &mut ChargedVec<u8>) -> Result<()> {
        text.reserve(AttributeWriter::estimate_size_bytes(value))?;
        self.writer.as_ref().expect("it is an attribute").write_value(value, &mut text.values)
    }
}

/// The distinct `names`, or all columns of `snapshot` but the vector if `names` is only [`ALL_COLUMNS`].
pub fn expand_columns(snapshot: &Snapshot, names: &[String]) -> Result<Vec<String>> {
    let (columns, mut seen_names) = (snapshot.get_columns(), BTreeSet::new());
    if names != [ALL_COLUMNS] {
        return Ok(names.iter().filter(|name| seen_names.insert(*name)).cloned().collect());
    }
    if !columns.is_complete() {
        let message =
            "columns is [\"*\"], but the table has not recorded all its columns: name them";
        return Err(Error::invalid_argument(message));
    }
    let is_stored = |name: &&str| {
        *name != snapshot.get_settings().vector_column
            && columns.get_column(name).is_some_and(|it| it.arrow_type != ArrowType::Absent)
    };
    Ok(columns.iterate_names().filter(is_stored).map(String::from).collect())
}

impl ColumnRead {
    /// Fails if no file of `snapshot` has one of `names`. The caller reserves the buffers of
    /// requests to the store up to `max_buffer_bytes`, and everything else draws on `budgets`.
    pub fn new(
        snapshot: &Snapshot,
        names: &[String],
        budgets: ColumnBudgets,
        max_buffer_bytes: usize,
    ) -> Result<Self> {
        if names.len() > MAX_COLUMN_COUNT {
            let message = format!("columns has more than {MAX_COLUMN_COUNT} names");
            return Err(Error::invalid_argument(message));
        }
        let table_columns = snapshot.get_columns();
        let names = &expand_columns(snapshot, names)?;
        // An application may search its table before the first write.
        if table_columns.is_complete()
            && snapshot.get_row_count() > 0
            && let Some(name) = names.iter().find(|name| !table_columns.has_column(name))
        {
            if name == ALL_COLUMNS {
                let message = "columns has \"*\" and other names: send only [\"*\"], which stands for all \
                               columns but the vector, or name each column";
                return Err(Error::invalid_argument(message));
            }
            return Err(Error::invalid_argument(format!(
                "columns has {}, which no file of table {} has; its columns are {}",
                encode_json_string(name),
                snapshot.get_table_name(),
                format_column_names(table_columns.iterate_names())
            )));
        }
        let declared_schema =
            Arc::new(snapshot.get_source().map(DeclaredSchema::from_version).unwrap_or_default());
        let has_plain_vectors = |name: &String| {
            let arrow_type = table_columns.get_column(name).map(|column| &column.arrow_type);
            *name == snapshot.get_settings().vector_column
                && table_columns.is_complete()
                && matches!(arrow_type, Some(ArrowType::Described(text)) if **text == *r#"{"list":"float32"}"#)
        };
        let vector_index = names.iter().position(has_plain_vectors);
        let read = Self::from_names(snapshot, names, budgets, max_buffer_bytes);
        let declared_byte_types = (snapshot.get_source())
            .filter(|_| read.columns.iter().any(|column| column.has_unknown_type))
            .map(DeclaredSchema::list_byte_types)
            .unwrap_or_default()
            .into();
        Ok(Self { declared_schema, declared_byte_types, vector_index, ..read })
    }

    /// Also takes the columns of files that `snapshot` does not have yet.
    pub(crate) fn from_names(
        snapshot: &Snapshot,
        names: &[String],
        budgets: ColumnBudgets,
        max_buffer_bytes: usize,
    ) -> Self {
        let (table_columns, mut seen_names) = (snapshot.get_columns(), BTreeSet::new());
        let names = names.iter().filter(|name| seen_names.insert(*name)).enumerate();
        let columns = names.map(|(index, name)| RequestedColumn {
            name: name.clone(),
            prefix: format!("{}{}:", if index == 0 { "" } else { "," }, encode_json_string(name)),
            is_text_partition: table_columns.is_text_partition(name),
            has_unknown_type: (table_columns.get_column(name))
                .is_some_and(|column| column.arrow_type == ArrowType::Unknown),
            writer: (snapshot.find_attribute(name))
                .map(|attribute| AttributeWriter::new(attribute, table_columns.get_column(name))),
        });
        Self {
            columns: columns.collect(),
            declared_schema: Arc::default(),
            declared_byte_types: Arc::default(),
            vector_index: None,
            is_for_arrow: false,
            dimension: snapshot.get_settings().dimension,
            extension_types: Arc::default(),
            account: Account::new(budgets),
            max_buffer_bytes,
        }
    }

    /// Makes the text of a value independent of the width of its type, for comparisons. Attributes are
    /// read as they are stored.
    pub(crate) fn into_canonical(mut self) -> Self {
        let columns = Arc::get_mut(&mut self.columns).expect("the read has not begun");
        columns.iter_mut().for_each(|column| column.writer = None);
        Arc::get_mut(&mut self.account).expect("the read has not begun").is_canonical = true;
        self
    }

    /// For a page of an Arrow scan: NaN differs from null, and the types are those of all the snapshot's files.
    pub fn for_arrow(mut self) -> Self {
        let columns = Arc::get_mut(&mut self.columns).expect("the read has not begun");
        columns.iter_mut().flat_map(|it| &mut it.writer).for_each(|it| it.keeps_nan = true);
        Self { is_for_arrow: true, ..self }
    }

    /// Returns the columns, which are all attributes, of the row with `id` and `encoded_row`.
    pub fn format_attributes(&self, id: RowIdRef<'_>, encoded_row: &[u8]) -> Result<ColumnValues> {
        let values: Vec<_> = read_row(encoded_row).chain([(ID_ATTRIBUTE, id.into())]).collect();
        self.format_values(|id| values.iter().find(|it| it.0 == id).map_or(Value::Null, |it| it.1))
    }

    /// As [`Self::format_attributes`], for the values that `get_value` returns.
    pub fn format_values<'a>(
        &self,
        get_value: impl Fn(AttributeId) -> Value<'a>,
    ) -> Result<ColumnValues> {
        let text = self.write_object(|index, text| {
            let column = &self.columns[index];
            let value = column.writer.as_ref().map(|writer| get_value(writer.attribute.id));
            column.write_attribute(value.unwrap_or_default(), text)
        });
        text?.finish_json(1)
    }

    /// The description of each column's type, as a JSON object. It leaves out unknown types.
    pub fn describe_types(&self, snapshot: &Snapshot) -> ColumnValues {
        // The summary of a column also has the types of removed files.
        let source_types = (snapshot.get_source())
            .filter(|_| self.columns.iter().any(|column| column.has_unknown_type))
            .map(DeclaredSchema::parse_other_columns);
        let describe = |(index, requested): (usize, &RequestedColumn)| {
            let declared_type = (self.declared_schema.columns.get(&requested.name)).or_else(|| {
                source_types.as_ref().filter(|_| requested.has_unknown_type)?.get(&requested.name)
            });
            let column = snapshot.get_columns().get_column(&requested.name);
            let stored_text = match column.map(|column| &column.arrow_type) {
                Some(ArrowType::Described(text)) => Some(text),
                _ => None,
            };
            // Another page of a scan may have another extension. Only a period needs its own.
            let extension_type = self.extension_types.describe_type(index).filter(|text| {
                let is_disputed = requested.has_unknown_type || text.starts_with(r#"{"mixed""#);
                !(self.is_for_arrow && is_disputed) || has_period(text)
            });
            let description = match (&requested.writer, declared_type) {
                (Some(writer), _) => (extension_type
                    .filter(|_| writer.attribute.id != ID_ATTRIBUTE))
                .or_else(|| writer.describe_type(column))?,
                (None, Some(declared_type)) => {
                    let stored_type = stored_text.and_then(|text| serde_json::from_str(text).ok());
                    let description =
                        serde_json::json!(declared_type.merge_leaves(stored_type.as_ref())?);
                    match column {
                        Some(column) => fit_description(description, column)?.to_string(),
                        None => description.to_string(),
                    }
                }
                (None, None) => {
                    extension_type.or_else(|| Some(describe_summary(column?)?.to_string()))?
                }
            };
            Some(format!("{}:{description}", encode_json_string(&requested.name)))
        };
        let members: Vec<String> = self.columns.iter().enumerate().filter_map(describe).collect();
        let text = RawValue::from_string(format!("{{{}}}", members.join(",")));
        ColumnValues::new(Arc::new(text.unwrap_or_default()))
    }

    /// `write_value` gets the index of each column.
    fn write_object(
        &self,
        mut write_value: impl FnMut(usize, &mut ChargedVec<u8>) -> Result<()>,
    ) -> Result<ChargedVec<u8>> {
        let mut text = ChargedVec::new(&self.account);
        text.extend(b"{")?;
        for (index, column) in self.columns.iter().enumerate() {
            text.extend(column.prefix.as_bytes())?;
            write_value(index, &mut text)?;
        }
        text.extend(b"}")?;
        text.values.shrink_to_fit();
        text.charge.resize(text.values.len())?;
        Ok(text)
    }

    /// Waits until `deadline` for more memory if `error` is the lack of it, and otherwise returns `error`. The caller
    /// has dropped all values of this read, and reads every file again with the result.
    pub async fn restart(self, error: Error, deadline: Deadline) -> Result<Self> {
        Ok(Self { account: self.account.restart(error, deadline).await?, ..self })
    }

    /// Keeps only the memory of the values, until they are dropped.
    pub fn finish(self) {
        self.account.release_unused();
    }

    pub(super) async fn read_file<Buffers: Future<Output = Result<impl Sized>>>(
        &self,
        compute: &Compute,
        file: &Arc<OpenFile>,
        rows: &[u32],
        reserve_buffers: impl Fn(usize) -> Buffers,
    ) -> Result<Vec<ColumnValues>> {
        let sorted_rows = sort_rows(file, rows)?;
        let mut use_counts = vec![0; sorted_rows.len()];
        rows.iter()
            .for_each(|row| use_counts[sorted_rows.partition_point(|other| other < row)] += 1);
        let (mut vectors, mut _vector_charge) = (Arc::new(Vec::new()), None);
        if self.vector_index.is_some() {
            let size_bytes = points::estimate_memory_bytes(&file.layout, &sorted_rows);
            let _buffers = reserve_buffers(size_bytes).await?;
            let _lock = self.account.lock_decoding().await;
            let _excess =
                self.account.create_charge(size_bytes.saturating_sub(self.max_buffer_bytes))?;
            // The read holds each vector twice.
            let vector_bytes = 2 * sorted_rows.len() * self.dimension * size_of::<f32>();
            _vector_charge = Some(self.account.create_charge(vector_bytes)?);
            vectors = points::read_vectors(compute, file, &sorted_rows).await?.into();
        }
        let footer = file.layout.footer.clone();
        let tail = file.locate_tail(MAX_GAP_BYTES);
        let mut size_bytes = file.measure_request(&tail);
        let mut ranges = Vec::from([tail]);
        let mut decoder = None;
        loop {
            let _buffers = reserve_buffers(size_bytes).await?;
            let excess_bytes = size_bytes.saturating_sub(self.max_buffer_bytes);
            let lock = if excess_bytes > 0 { self.account.lock_decoding().await } else { None };
            let _excess = self.account.create_charge(excess_bytes)?;
            let fetched = file.fetch_ranges(&ranges, MAX_GAP_BYTES).await?;
            let _lock = if lock.is_none() { self.account.lock_decoding().await } else { lock };

            let (read, job_file, footer) = (self.clone(), file.clone(), footer.clone());
            let (job_rows, use_counts, vectors) =
                (sorted_rows.clone(), use_counts.clone(), vectors.clone());
            let decode = move || {
                let mut decoder = match decoder {
                    Some(decoder) => decoder,
                    None => {
                        let footer =
                            fetched[0].find_neighbor(&footer).expect("the tail holds the footer");
                        let positions =
                            job_rows.iter().map(|&row| job_file.layout.positions.locate_row(row));
                        FileDecoder::new(read, &job_file, &footer.verify()?, positions.collect())?
                    }
                };
                decoder.leaves.decode_spans(fetched)?;
                Ok(if decoder.leaves.is_finished() {
                    Ok(decoder.finish(&use_counts, &vectors)?)
                } else {
                    Err(decoder)
                })
            };
            let job = compute.run(Priority::Foreground, || catch_decoder_panic(decode));
            match job.await.map_err(|error| file.add_context(error))? {
                Ok(values) => return Ok(restore_order(rows, &sorted_rows, &values)),
                Err(unfinished) => {
                    (ranges, size_bytes) = unfinished
                        .leaves
                        .plan_fetch(file, self.max_buffer_bytes.min(MEMORY_LIMIT_BYTES));
                    decoder = Some(unfinished);
                }
            }
        }
    }
}
