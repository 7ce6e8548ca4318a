//! Access to the parts of a segment that are not in RAM.

use std::ops::Range;

use vlake_core::ReadMode;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SectionKind {
    Scan,
    Refine,
}

pub trait SegmentReader {
    /// Appends the verified bytes of `ranges`, which ascend within the section and do not overlap,
    /// to `output`. Returns false, with `output` unchanged, if any of them is not available.
    fn read_ranges(
        &self,
        section: SectionKind,
        ranges: &[Range<usize>],
        mode: ReadMode,
        output: &mut Vec<u8>,
    ) -> bool;
}
