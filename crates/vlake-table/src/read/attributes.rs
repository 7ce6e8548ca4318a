//! Reads the attributes of ranges of rows, with the I/O apart from the CPU work.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use parquet::file::metadata::ParquetMetaData;
use tokio::sync::OnceCell;
use vlake_core::{Compute, Priority, Result};
use vlake_filter::{Attribute, AttributeBatch, AttributeId, ColumnBuilder};

use super::columns::{LeafDecoder, MAX_GAP_BYTES};
use super::file::{FetchedRange, OpenFile};
use crate::attributes::{AttributeSource, ColumnSizes, list_constants};
use crate::errors::catch_decoder_panic;
use crate::inspect::decode_footer;
use crate::layout::FileLayout;
use crate::schema::FileSchema;

/// The footer's request also takes the columns after the vectors, if they are at most this large.
const MAX_TAIL_SIZE_BYTES: u64 = 256 << 10;

/// The attributes that the streams of a reader decode.
pub(super) struct AttributeRead {
    attributes: Arc<[Attribute]>,
    compute: Compute,
    /// Consecutive streams of one file share its footer.
    last_file: Mutex<Option<Arc<AttributeFile>>>,
}

pub(crate) struct AttributeFile {
    file: Arc<OpenFile>,
    attributes: Arc<[Attribute]>,
    compute: Compute,
    footer: OnceCell<Arc<Footer>>,
}

struct Footer {
    metadata: ParquetMetaData,
    sources: Vec<(AttributeId, AttributeSource)>,
    tail: FetchedRange,
}

/// The fetched pages of a range of rows. They are decoded once, for all batches of the range.
pub(super) struct AttributeWindow {
    rows: Range<u32>,
    batch_row_count: u32,
    footer: Arc<Footer>,
    input: Mutex<Option<(LeafDecoder, Vec<FetchedRange>)>>,
    batches: OnceLock<Result<Vec<AttributeBatch>>>,
}

impl AttributeRead {
    /// Returns `None` if no attribute has values.
    pub fn new(attributes: &[Attribute], compute: &Compute) -> Option<Arc<Self>> {
        let typed = attributes.iter().filter(|attribute| attribute.value_type.is_some());
        let attributes: Arc<[_]> = typed.cloned().collect();
        let (compute, last_file) = (compute.clone(), Mutex::default());
        (!attributes.is_empty()).then(|| Arc::new(Self { attributes, compute, last_file }))
    }

    pub fn measure_columns(&self, layout: &FileLayout) -> ColumnSizes {
        layout.attribute_sizes.sum_columns(&self.attributes)
    }

    pub fn open_file(&self, file: &Arc<OpenFile>) -> Arc<AttributeFile> {
        let mut last_file = self.last_file.lock();
        last_file.take_if(|last| !last.file.has_same_values(file));
        let create_file = || AttributeFile {
            file: file.clone(),
            attributes: self.attributes.clone(),
            compute: self.compute.clone(),
            footer: OnceCell::new(),
        };
        last_file.get_or_insert_with(|| Arc::new(create_file())).clone()
    }
}

impl AttributeFile {
    pub(super) fn measure_columns(&self) -> ColumnSizes {
        self.file.layout.attribute_sizes.sum_columns(&self.attributes)
    }

    pub(super) async fn fetch_window(
        &self,
        rows: &Range<u32>,
        batch_row_count: u32,
        priority: Priority,
    ) -> Result<AttributeWindow> {
        let file = &self.file;
        let footer = self.footer.get_or_try_init(|| self.read_footer(priority)).await?.clone();
        let positions = file.layout.positions.iterate_ranges(rows).flatten().collect();
        let mut decoder = LeafDecoder::without_budget(positions);
        for (index, leaf) in footer.sources.iter().filter_map(|(_, source)| source.get_leaf()) {
            (decoder.add_leaf(&file.layout, &footer.metadata, index, leaf))
                .map_err(|error| file.add_context(error))?;
        }
        let (ranges, _) = decoder.plan_fetch(file, usize::MAX);
        let fetched = match ranges.iter().all(|range| footer.tail.find_neighbor(range).is_some()) {
            true => vec![footer.tail.clone()],
            false => file.fetch_ranges(&ranges, MAX_GAP_BYTES).await?,
        };
        let (input, batches) = (Mutex::new(Some((decoder, fetched))), OnceLock::new());
        Ok(AttributeWindow { rows: rows.clone(), batch_row_count, footer, input, batches })
    }

    async fn read_footer(&self, priority: Priority) -> Result<Arc<Footer>> {
        let (file, attributes) = (self.file.clone(), self.attributes.clone());
        let tail = file.fetch_range(file.locate_tail(MAX_TAIL_SIZE_BYTES)).await?;
        let decode = move || {
            let footer =
                tail.find_neighbor(&file.layout.footer).expect("the tail holds the footer");
            let metadata = decode_footer(&footer.verify()?)?;
            let schema = FileSchema::for_committed_file(metadata.file_metadata())
                .rename_fields(file.layout.get_field_names())
                .override_columns(file.partition_values.as_deref());
            let partitions = list_constants(&file.path, file.partition_values.as_deref());
            let find_source = |attribute: &Attribute| {
                Some((attribute.id, AttributeSource::find(&schema, &partitions, attribute)?))
            };
            let sources = attributes.iter().filter_map(find_source).collect();
            Ok(Arc::new(Footer { metadata, sources, tail }))
        };
        let job = self.compute.run(priority, || catch_decoder_panic(decode));
        job.await.map_err(|error| self.file.add_context(error))
    }
}

impl AttributeWindow {
    /// The batch that starts at `first_row`. CPU work.
    pub fn decode_batch(&self, first_row: u32) -> Result<AttributeBatch> {
        let batches = self.batches.get_or_init(|| catch_decoder_panic(|| self.decode_batches()));
        let index = (first_row - self.rows.start) / self.batch_row_count;
        Ok(batches.as_ref().map_err(Clone::clone)?[index as usize].clone())
    }

    fn decode_batches(&self) -> Result<Vec<AttributeBatch>> {
        let (mut decoder, fetched) = self.input.lock().take().expect("the window is decoded once");
        decoder.decode_spans(fetched)?;
        assert!(decoder.is_finished(), "all pages were fetched");
        let batches = decoder.positions.chunks(self.batch_row_count as usize);
        let mut batches: Vec<_> = batches.map(|positions| (positions.len(), Vec::new())).collect();
        for (id, source) in &self.footer.sources {
            let (mut builder, mut index) = (ColumnBuilder::default(), 0);
            source.visit_values(&decoder, |value| {
                builder.push(value);
                let (row_count, columns) = &mut batches[index];
                if builder.get_row_count() == *row_count {
                    columns.push((*id, std::mem::take(&mut builder).finish()));
                    index += 1;
                }
            })?;
        }
        Ok(batches
            .into_iter()
            .map(|(count, columns)| AttributeBatch::new(count, columns))
            .collect())
    }
}
