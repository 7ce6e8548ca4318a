//! Index entries, and a buffer of them.
//!
//! ```text
//! buffered entry = | cluster: u32 | header | code | detail, if any | string id, if any | attributes, if any |
//! attributes     = | size: u32 | the row's encoded values |
//! ```

use std::mem::size_of;

use bytemuck::{Pod, Zeroable, cast_slice};
use vlake_core::{FileId, RowIdRef};
use vlake_vector::{Bf16, ScaledCode, prefetch};

use super::{Detail, DetailKind};
use crate::ClusterId;

const STRING_ID_FLAG: u16 = 1 << 15;
/// Only in a buffer or block.
const ATTRIBUTES_FLAG: u16 = 1 << 14;
/// In a buffer or block, the cell's label follows the detail's kind.
const CELL_LABEL_SHIFT: u16 = 2;
pub(super) const MAX_CELL_LABEL: u16 = (ATTRIBUTES_FLAG >> CELL_LABEL_SHIFT) - 1;
/// The processor itself prefetches the rest of a longer entry.
const MAX_PREFETCH_SIZE_BYTES: usize = 256;
const PREFIX_SIZE_BYTES: usize = size_of::<ClusterId>() + size_of::<Header>();

/// One indexed row, borrowed from its container.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub cluster: ClusterId,
    pub file_id: FileId,
    pub row: u32,
    pub id: RowIdRef<'a>,
    /// The row's encoded attribute values. A search does not read them with a refine record.
    pub attributes: &'a [u8],
    /// The point minus the cluster's centroid.
    pub(crate) residual: ScaledCode<'a>,
    pub(crate) detail: Detail<'a>,
    /// Whether the residual lies far outside the scan space. Only a segment's builder sets it.
    pub(crate) is_outlier: bool,
    /// The entries of a cluster with one label start in one cell when a segment is built. 0 is no label.
    pub(crate) cell_label: u16,
}

/// The fixed-size fields of a stored entry.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Header {
    /// An int64 id, or a string id's offset in the high half and its length in the low half.
    id: u64,
    file_id: FileId,
    row: u32,
    /// Negative for an outlier.
    scale: Bf16,
    /// [`STRING_ID_FLAG`], plus a number that is 0 without a detail. In a buffer or block it is the
    /// detail's kind, with the cell's label and [`ATTRIBUTES_FLAG`]; in a refine section, its position counted from 1.
    flags: u16,
}

impl Header {
    pub fn new(entry: &Entry<'_>, detail_number: u16, string_offset: usize) -> Self {
        let (id, flags) = match entry.id {
            RowIdRef::Int64(id) => (id as u64, detail_number),
            RowIdRef::String(id) => {
                ((string_offset << 32 | id.len()) as u64, detail_number | STRING_ID_FLAG)
            }
        };
        let scale = Bf16::round(entry.residual.scale * if entry.is_outlier { -1.0 } else { 1.0 });
        Self { id, file_id: entry.file_id, row: entry.row, scale, flags }
    }

    /// Returns the header at the start of `bytes`, and the bytes after it.
    #[inline]
    pub fn split(bytes: &[u8]) -> Option<(&Self, &[u8])> {
        let (header, rest) = bytes.split_at_checked(size_of::<Self>())?;
        Some((bytemuck::from_bytes(header), rest))
    }

    #[inline]
    pub fn get_detail_number(&self) -> u16 {
        self.flags & !STRING_ID_FLAG
    }

    /// The offset and length of the string id; zeros for an int64 id.
    #[inline]
    pub fn get_string_span(&self) -> (usize, usize) {
        let span = if self.flags & STRING_ID_FLAG == 0 { 0 } else { self.id };
        ((span >> 32) as usize, span as u32 as usize)
    }

    /// Returns `None` if the string id is not UTF-8.
    #[inline(always)]
    pub fn create_entry<'a>(
        &self,
        cluster: ClusterId,
        code: &'a [u8],
        detail: Detail<'a>,
        string: &'a [u8],
    ) -> Option<Entry<'a>> {
        let id = match self.flags & STRING_ID_FLAG {
            0 => RowIdRef::Int64(self.id as i64),
            _ => RowIdRef::String(str::from_utf8(string).ok()?),
        };
        let (scale, is_outlier) = (self.scale.widen().abs(), self.scale.widen() < 0.0);
        let residual = ScaledCode { scale, code: cast_slice(code) };
        Some(Entry {
            cluster,
            file_id: self.file_id,
            row: self.row,
            id,
            attributes: &[],
            residual,
            detail,
            is_outlier,
            cell_label: 0,
        })
    }
}

impl<'a> Entry<'a> {
    pub(crate) fn get_string_bytes(&self) -> &'a [u8] {
        match self.id {
            RowIdRef::Int64(_) => &[],
            RowIdRef::String(id) => id.as_bytes(),
        }
    }

    /// Appends the entry in the form that a block has.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let (detail_kind, detail) = self.detail.split();
        let attributes_flag = if self.attributes.is_empty() { 0 } else { ATTRIBUTES_FLAG };
        let flags = detail_kind as u16 | self.cell_label << CELL_LABEL_SHIFT | attributes_flag;
        let header = Header::new(self, flags, 0);
        bytes.extend_from_slice(&self.cluster.to_le_bytes());
        bytes.extend_from_slice(bytemuck::bytes_of(&header));
        bytes.extend_from_slice(cast_slice(self.residual.code));
        bytes.extend_from_slice(detail);
        bytes.extend_from_slice(self.get_string_bytes());
        if !self.attributes.is_empty() {
            bytes.extend_from_slice(&(self.attributes.len() as u32).to_le_bytes());
            bytes.extend_from_slice(self.attributes);
        }
    }

    /// Starts to load the entry in `bytes` into the processor's cache.
    #[inline]
    pub fn prefetch(bytes: &[u8]) {
        prefetch(&bytes[..bytes.len().min(MAX_PREFETCH_SIZE_BYTES)]);
    }

    /// Returns the entry at the start of `bytes`, and the bytes after it.
    #[inline]
    pub fn parse(bytes: &'a [u8], dimension: usize) -> Option<(Self, &'a [u8])> {
        let (cluster, rest) = bytes.split_first_chunk()?;
        let (header, rest) = Header::split(rest)?;
        let (code, rest) = rest.split_at_checked(dimension)?;
        let detail_kind = DetailKind::from_number(header.flags % (1 << CELL_LABEL_SHIFT))?;
        let (detail, rest) = rest.split_at_checked(detail_kind.get_size_bytes(dimension))?;
        let (string, rest) = rest.split_at_checked(header.get_string_span().1)?;
        let (cluster, detail) = (u32::from_le_bytes(*cluster), detail_kind.create_detail(detail));
        let cell_label = header.flags >> CELL_LABEL_SHIFT & MAX_CELL_LABEL;
        let entry = Entry { cell_label, ..header.create_entry(cluster, code, detail, string)? };
        if header.flags & ATTRIBUTES_FLAG == 0 {
            return Some((entry, rest));
        }
        let (size_bytes, rest) = rest.split_first_chunk()?;
        let (attributes, rest) = rest.split_at_checked(u32::from_le_bytes(*size_bytes) as usize)?;
        Some((Self { attributes, ..entry }, rest))
    }
}

/// A list of entries in one buffer.
#[derive(Clone, Default)]
pub struct Entries {
    bytes: Vec<u8>,
    offsets: Vec<usize>,
    dimension: usize,
}

impl<'a> FromIterator<Entry<'a>> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry<'a>>>(entries: I) -> Self {
        let mut buffer = Self::default();
        entries.into_iter().for_each(|entry| buffer.push(entry));
        buffer
    }
}

impl Entries {
    pub fn with_capacity(size_bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(size_bytes), ..Self::default() }
    }

    /// Returns `None` unless `bytes` is a sequence of entries of clusters below `cluster_count`.
    pub(super) fn parse(bytes: Vec<u8>, dimension: usize, cluster_count: usize) -> Option<Self> {
        let (mut offsets, mut remaining) = (Vec::new(), bytes.as_slice());
        while !remaining.is_empty() {
            offsets.push(bytes.len() - remaining.len());
            let parsed = Entry::parse(remaining, dimension);
            remaining = parsed.filter(|(entry, _)| (entry.cluster as usize) < cluster_count)?.1;
        }
        Some(Self { bytes, offsets, dimension })
    }

    pub(crate) fn get_entry_size_bytes(dimension: usize, detail_kind: DetailKind) -> usize {
        PREFIX_SIZE_BYTES + dimension + detail_kind.get_size_bytes(dimension)
    }

    pub fn push(&mut self, entry: Entry<'_>) {
        self.dimension = entry.residual.code.len();
        self.offsets.push(self.bytes.len());
        entry.write(&mut self.bytes);
    }

    pub fn append(&mut self, other: &Self) {
        self.dimension = self.dimension.max(other.dimension);
        let start = self.bytes.len();
        self.offsets.extend(other.offsets.iter().map(|offset| start + offset));
        self.bytes.extend_from_slice(&other.bytes);
    }

    /// Reads only the entry's first bytes.
    #[inline]
    pub fn get_cluster(&self, index: usize) -> ClusterId {
        let bytes = self.bytes[self.offsets[index]..].first_chunk();
        ClusterId::from_le_bytes(*bytes.expect("entries are validated when added"))
    }

    /// Starts to load an entry into the processor's cache, if `index` exists.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        if let Some(&offset) = self.offsets.get(index) {
            let end = offset + Self::get_entry_size_bytes(self.dimension, DetailKind::Fine);
            Entry::prefetch(&self.bytes[offset..self.bytes.len().min(end)]);
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Entry<'_> {
        let parsed = Entry::parse(&self.bytes[self.offsets[index]..], self.dimension);
        parsed.expect("entries are validated when added").0
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Entry<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.offsets.clear();
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(self.offsets.as_slice())
    }

    /// Sorts by cluster, without moving the bytes. Entries of a cluster keep their order.
    pub fn sort(&mut self) {
        let create_key = |index| u64::from(self.get_cluster(index)) << 32 | index as u64;
        let mut keys: Vec<u64> = (0..self.len()).map(create_key).collect();
        keys.sort_unstable();
        self.offsets = keys.into_iter().map(|key| self.offsets[key as u32 as usize]).collect();
    }
}
