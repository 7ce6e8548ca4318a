//! The forms that entries take: a buffer, blocks of a delta or spill object, segments of a base
//! run, and the in-memory overlay. docs/format/index.md specifies the stored ones.

mod block_directory;
mod blocks;
mod cell_training;
mod cells;
mod detail;
mod directory;
mod entry;
mod extreme_rows;
mod overlay;
mod packing;
mod reader;
mod refine_section;
mod scan_section;
mod segment;

use bytes::Bytes;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};

pub use self::block_directory::{BlockDirectory, BlockInfo};
pub use self::blocks::BlockWriter;
pub(crate) use self::cell_training::{FIRST_SEGMENT_LABEL, encode_cell_means};
pub(crate) use self::cells::{MAX_CELL_ROW_COUNT, encode_residuals, get_centroid_share};
pub(crate) use self::detail::{Detail, DetailKind, scale_fine_code};
pub use self::directory::{ColumnInfo, GroupInfo, SegmentDirectory, SegmentInfo};
pub use self::entry::{Entries, Entry};
pub use self::overlay::{EntryReader, Overlay};
pub use self::reader::{SectionKind, SegmentReader};
pub(crate) use self::refine_section::RefineLayout;
pub use self::refine_section::{AttributeTable, RefineSection};
pub use self::scan_section::ScanSection;
pub(crate) use self::scan_section::{CellExtent, CellStart, select_padded_radius};
pub use self::segment::Segment;

/// Seals `payload`, zeros and `footer` into a multiple of 64 bytes, so that the next section of the
/// object starts on a cache line.
pub(crate) fn seal_section(format: &Format, mut payload: Vec<u8>, footer: &[u8]) -> Bytes {
    let suffix_size = footer.len() + TRAILER_SIZE_BYTES;
    let size = (payload.len() + suffix_size).next_multiple_of(64);
    payload.reserve_exact(size - payload.len());
    payload.resize(size - suffix_size, 0);
    payload.extend_from_slice(footer);
    format.seal(payload)
}
