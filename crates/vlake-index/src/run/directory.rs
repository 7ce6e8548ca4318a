//! The directory at the end of a base run object.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};

use crate::{ClusterId, Segment};

const FORMAT: Format = Format { name: "segment directory", magic: *b"VLSD", version: 1 };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub scan: Range<u64>,
    pub refine: Range<u64>,
    /// The position among the segments of the cluster.
    pub ordinal: u32,
}

#[derive(Default)]
pub struct SegmentDirectory {
    segments: Vec<SegmentInfo>,
}

impl SegmentDirectory {
    /// Records `segment` as the next bytes of the object.
    pub fn push(&mut self, segment: &Segment) {
        let last = self.segments.last();
        assert!(last.is_none_or(|last| last.cluster <= segment.cluster), "segments must be sorted");
        let start = last.map_or(0, |last| last.refine.end);
        let refine_start = start + segment.scan.len() as u64;
        self.segments.push(SegmentInfo {
            cluster: segment.cluster,
            row_count: segment.row_count,
            scan: start..refine_start,
            refine: refine_start..refine_start + segment.refine.len() as u64,
            ordinal: last
                .filter(|last| last.cluster == segment.cluster)
                .map_or(0, |last| last.ordinal + 1),
        });
    }

    pub fn encode(&self) -> Bytes {
        FORMAT.encode(&self.segments)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let segments: Vec<SegmentInfo> = FORMAT.decode(bytes)?;
        let is_valid = |SegmentInfo { scan, refine, .. }: &SegmentInfo| {
            !scan.is_empty() && scan.end == refine.start && !refine.is_empty()
        };
        let are_ordered = |[first, next]: &[SegmentInfo; 2]| {
            (first.cluster, first.ordinal) < (next.cluster, next.ordinal)
                && first.refine.end == next.scan.start
        };
        if !(segments.iter().all(is_valid) && segments.array_windows().all(are_ordered)) {
            return Err(Error::corrupt("segment directory has segments that are not adjacent"));
        }
        Ok(Self { segments })
    }

    pub fn get_segments(&self) -> &[SegmentInfo] {
        &self.segments
    }

    /// Indexes into [`Self::get_segments`]; empty for a cluster without rows.
    pub fn find_cluster(&self, cluster: ClusterId) -> Range<usize> {
        let start = self.segments.partition_point(|segment| segment.cluster < cluster);
        start..start + self.segments[start..].partition_point(|segment| segment.cluster == cluster)
    }
}
