//! Scans the cells of segments of which only the head is in RAM.

use std::ops::Range;

use vlake_core::ReadMode;
use vlake_vector::ScanJob;

use super::refine::Source;
use super::{MissingSections, Part, Refine, Rows};
use crate::run::MAX_CELL_ROW_COUNT;
use crate::{Model, SectionKind};

struct CachedCell<'a> {
    part_index: usize,
    /// In the scan section.
    range: Range<usize>,
    job: &'a ScanJob<'a>,
}

/// Reads the blocks of those of `jobs` that have none, and passes the completed jobs to `scan`. It
/// holds the cells of one segment at a time.
pub(crate) fn scan_cached_cells(
    model: &Model,
    parts: &[Part<'_>],
    sources: &[Source],
    jobs: &[ScanJob<'_>],
    scan: &mut dyn FnMut(&[ScanJob<'_>]),
) -> Result<(), MissingSections> {
    let block_size = model.transform.get_scan_codec().get_block_size_bytes();
    let mut cells = Vec::new();
    for job in jobs.iter().filter(|job| job.blocks.is_empty()) {
        let source = &sources[job.first_index as usize / MAX_CELL_ROW_COUNT];
        let part_index = source.part_index as usize;
        if let Rows::Segment { scan: section, .. } = parts[part_index].rows
            && section.is_head_only()
            && !source.rows.is_empty()
        {
            let range = section.find_blocks(source.rows.start, block_size);
            cells.push(CachedCell { part_index, range, job });
        }
    }
    if cells.is_empty() {
        return Ok(());
    }
    cells.sort_unstable_by_key(|cell| (cell.part_index, cell.range.start));

    let mut groups: Vec<_> =
        cells.chunk_by(|left, right| left.part_index == right.part_index).collect();
    let (mut ranges, mut buffer) = (Vec::new(), Vec::new());
    for mode in [ReadMode::NonBlocking, ReadMode::Blocking] {
        groups.retain(|group| {
            let Rows::Segment { refine: Refine::Cached(reader), .. } =
                parts[group[0].part_index].rows
            else {
                return true;
            };
            ranges.clear();
            ranges.extend(group.iter().map(|cell| cell.range.clone()));
            buffer.clear();
            if !reader.read_ranges(SectionKind::Scan, &ranges, mode, &mut buffer) {
                return true;
            }
            let mut remainder = &buffer[..];
            let complete_job = |cell: &CachedCell<'_>| {
                let blocks;
                (blocks, remainder) = remainder.split_at(cell.range.len());
                ScanJob { blocks, ..*cell.job }
            };
            scan(&group.iter().map(complete_job).collect::<Vec<_>>());
            false
        });
    }
    let part_indexes: Vec<usize> = groups.iter().map(|group| group[0].part_index).collect();
    if part_indexes.is_empty() {
        Ok(())
    } else {
        Err(MissingSections { part_indexes, ..Default::default() })
    }
}
