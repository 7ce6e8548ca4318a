//! The directory at the end of a base run object.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_filter::AttributeId;

use super::AttributeTable;
use crate::attribute::BloomFilter;
use crate::legacy::directory_v1;
use crate::{ClusterId, MAX_GROUP_ROW_COUNT, Segment};

const FORMAT: Format = Format { name: "segment directory", magic: *b"VLSD", version: 2 };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub scan: Range<u64>,
    pub refine: Range<u64>,
    /// The position among the segments of the cluster.
    pub ordinal: u32,
    pub attribute_table: AttributeTable,
}

/// The attribute group of the rows of consecutive segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupInfo {
    /// Indexes into the directory's segments.
    pub segments: Range<usize>,
    /// An attribute without a column is null in all rows.
    pub columns: Vec<ColumnInfo>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnInfo {
    pub attribute_id: AttributeId,
    pub row_count: u32,
    pub range: Range<u64>,
}

impl ColumnInfo {
    /// At most, of the opened column: that has the code of each row and a Bloom filter too.
    pub fn get_memory_bytes(&self) -> u64 {
        let (size_bytes, row_count) =
            (self.range.end - self.range.start, u64::from(self.row_count));
        let code_bytes = row_count * size_of::<u16>() as u64;
        // The postings are as large as the codes, and each distinct value takes a byte or more.
        let value_count = size_bytes.saturating_sub(code_bytes).min(row_count);
        size_bytes + code_bytes + BloomFilter::compute_size_bytes(value_count as usize) as u64
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct SegmentDirectory {
    pub(crate) segments: Vec<SegmentInfo>,
    /// They cover all segments. A run of format version 1 has none.
    pub(crate) groups: Vec<GroupInfo>,
}

impl SegmentDirectory {
    /// Records `segment` as the next bytes of the object.
    pub fn push(&mut self, segment: &Segment) {
        let (last, start) = (self.segments.last(), self.get_end_offset());
        assert!(last.is_none_or(|last| last.cluster <= segment.cluster), "segments must be sorted");
        let refine_start = start + segment.scan.len() as u64;
        self.segments.push(SegmentInfo {
            cluster: segment.cluster,
            row_count: segment.row_count,
            scan: start..refine_start,
            refine: refine_start..refine_start + segment.refine.len() as u64,
            ordinal: last
                .filter(|last| last.cluster == segment.cluster)
                .map_or(0, |last| last.ordinal + 1),
            attribute_table: segment.attribute_table,
        });
    }

    /// Records `columns` as the next bytes of the object. They have the rows of the first
    /// `segment_count` segments that are in no group yet.
    pub fn push_group(&mut self, segment_count: usize, columns: &[(AttributeId, Bytes)]) {
        let first_segment = self.groups.last().map_or(0, |group| group.segments.end);
        let segments = first_segment..first_segment + segment_count;
        let (row_count, mut end) =
            (self.count_rows(segments.clone()) as u32, self.get_end_offset());
        let describe_column = |&(attribute_id, ref section): &(AttributeId, Bytes)| {
            end += section.len() as u64;
            ColumnInfo { attribute_id, row_count, range: end - section.len() as u64..end }
        };
        self.groups
            .push(GroupInfo { segments, columns: columns.iter().map(describe_column).collect() });
    }

    pub fn encode(&self) -> Bytes {
        FORMAT.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let directory = FORMAT.decode_or_upgrade(bytes, directory_v1::upgrade_directory)?;
        if !(directory.has_ordered_segments() && directory.has_valid_groups()) {
            return Err(Error::corrupt("segment directory has parts that are out of order"));
        }
        Ok(directory)
    }

    pub fn get_segments(&self) -> &[SegmentInfo] {
        &self.segments
    }

    pub fn get_groups(&self) -> &[GroupInfo] {
        &self.groups
    }

    /// Indexes into [`Self::get_segments`]; empty for a cluster without rows.
    pub fn find_cluster(&self, cluster: ClusterId) -> Range<usize> {
        let start = self.segments.partition_point(|segment| segment.cluster < cluster);
        start..start + self.segments[start..].partition_point(|segment| segment.cluster == cluster)
    }

    pub fn count_rows(&self, segments: Range<usize>) -> usize {
        self.segments[segments].iter().map(|segment| segment.row_count as usize).sum()
    }

    fn get_end_offset(&self) -> u64 {
        let last_column = self.groups.last().and_then(|group| group.columns.last());
        let column_end = last_column.map_or(0, |column| column.range.end);
        column_end.max(self.segments.last().map_or(0, |last| last.refine.end))
    }

    fn has_ordered_segments(&self) -> bool {
        let is_valid = |SegmentInfo { scan, refine, .. }: &SegmentInfo| {
            !scan.is_empty() && scan.end == refine.start && !refine.is_empty()
        };
        let are_ordered = |[first, next]: &[SegmentInfo; 2]| {
            (first.cluster, first.ordinal) < (next.cluster, next.ordinal)
                && first.refine.end <= next.scan.start
        };
        self.segments.iter().all(is_valid) && self.segments.array_windows().all(are_ordered)
    }

    fn has_valid_groups(&self) -> bool {
        let check_group = |start: usize, GroupInfo { segments, columns }: &GroupInfo| {
            self.segments.get(segments.clone()).filter(|_| segments.start == start)?;
            let row_count = self.count_rows(segments.clone());
            let is_valid = |column: &ColumnInfo| {
                column.row_count as usize == row_count && !column.range.is_empty()
            };
            (row_count <= MAX_GROUP_ROW_COUNT && columns.iter().all(is_valid))
                .then_some(segments.end)
        };
        self.groups.is_empty()
            || self.groups.iter().try_fold(0, check_group) == Some(self.segments.len())
    }
}
