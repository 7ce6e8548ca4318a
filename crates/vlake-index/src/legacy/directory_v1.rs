//! The segment directory of format version 1, which has no attributes.

use std::ops::Range;

use serde::Deserialize;

use crate::{ClusterId, SegmentDirectory};

#[derive(Deserialize)]
pub(crate) struct SegmentInfo {
    cluster: ClusterId,
    row_count: u32,
    scan: Range<u64>,
    refine: Range<u64>,
    ordinal: u32,
}

pub(crate) fn upgrade_directory(segments: Vec<SegmentInfo>) -> SegmentDirectory {
    let upgrade_segment = |SegmentInfo { cluster, row_count, scan, refine, ordinal }| {
        let attribute_table = Default::default();
        crate::SegmentInfo { cluster, row_count, scan, refine, ordinal, attribute_table }
    };
    let segments = segments.into_iter().map(upgrade_segment).collect();
    SegmentDirectory { segments, ..SegmentDirectory::default() }
}
