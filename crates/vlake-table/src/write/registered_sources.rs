//! The encoding of [`DataFile::registered_sources`]. A table keeps the record of each update's copy, so a bitmap
//! for each source would take too much memory. See journal/bugs/updates/copies-exceed-memory-limit.md.

use bytes::Bytes;
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, DeletionVectors, is_managed_path};
use vlake_core::{Error, FileId, Result};

/// A range of rows relative to the previous one: the difference of their sources' ids, the wrapping distance
/// from that one's end, and its own length.
type RangeDelta = (FileId, u32, u32);

/// Each delta, after the number of consecutive ranges that have it.
type DeltaRuns = Vec<(u32, RangeDelta)>;

pub(super) fn encode_sources(sources: &DeletionVectors) -> Option<Bytes> {
    let (mut runs, mut previous_id, mut previous_end) = (DeltaRuns::new(), 0, 0);
    for (&source_id, rows) in sources {
        let mut rows = rows.iter();
        while let Some(range) = rows.next_range() {
            let (start, end) = (*range.start(), range.end() + 1);
            let delta = (source_id - previous_id, start.wrapping_sub(previous_end), end - start);
            match runs.last_mut() {
                Some((count, last_delta)) if *last_delta == delta => *count += 1,
                _ => runs.push((1, delta)),
            }
            (previous_id, previous_end) = (source_id, end);
        }
    }
    let encode_runs = || postcard::to_extend(&runs, Vec::new()).expect("a vector grows");
    (!runs.is_empty()).then(|| encode_runs().into_boxed_slice().into())
}

/// The rows of `file` by the id of their source, for the sources that `is_selected` accepts.
pub(super) fn decode_sources(
    file: &DataFile,
    is_selected: impl Fn(FileId) -> bool,
) -> Result<DeletionVectors> {
    let mut sources = DeletionVectors::new();
    let Some(content) = &file.registered_sources else { return Ok(sources) };
    let runs: DeltaRuns = postcard::from_bytes(content).map_err(|error| {
        Error::corrupt(format!("registered_sources of {:?} is invalid: {error}", file.path))
    })?;
    let (mut source_id, mut end) = (0, 0_u32);
    for (count, (id_delta, distance, length)) in runs {
        for _ in 0..count {
            let start = end.wrapping_add(distance);
            (source_id, end) = (source_id + id_delta, start + length);
            if is_selected(source_id) {
                sources.entry(source_id).or_default().insert_range(start..end);
            }
        }
    }
    Ok(sources)
}

/// Adds the sources of `rows` of `source` to those of a copy, which has these rows from `first_row` on.
pub(super) fn add_registered_sources(
    copy_sources: &mut DeletionVectors,
    first_row: u32,
    (source_id, source): (FileId, &DataFile),
    rows: &RoaringBitmap,
) -> Result<()> {
    if !is_managed_path(&source.path) {
        let copied_rows = copy_sources.entry(source_id).or_default();
        copied_rows.insert_range(first_row..first_row + rows.len() as u32);
        return Ok(());
    }
    for (file_id, source_rows) in decode_sources(source, |_| true)? {
        let source_rows = source_rows & rows;
        if !source_rows.is_empty() {
            let copied_rows = copy_sources.entry(file_id).or_default();
            copied_rows.extend(source_rows.iter().map(|row| first_row + rows.rank(row) as u32 - 1));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_round_trip(sources: &DeletionVectors) -> usize {
        let file = DataFile { registered_sources: encode_sources(sources), ..DataFile::default() };
        assert_eq!(&decode_sources(&file, |_| true).unwrap(), sources);
        file.registered_sources.map_or(0, |content| content.len())
    }

    #[test]
    fn sources_take_few_bytes() {
        let create_sources = |get_id: fn(u32) -> FileId| {
            DeletionVectors::from_iter((0..2000).map(|row| (get_id(row), [row].into())))
        };
        assert_eq!(measure_round_trip(&DeletionVectors::new()), 0);
        assert!(measure_round_trip(&create_sources(|row| row + 7)) < 16);
        assert!(measure_round_trip(&create_sources(|row| row * 5 + row % 3)) < 4 * 2001);
    }

    #[test]
    fn sources_may_overlap_and_be_in_any_row_order() {
        let rows = [(3, [5, 6, 70_000]), (4, [0, 6, 8]), (90, [1, 2, 3])];
        measure_round_trip(&rows.map(|(id, rows)| (id, rows.into())).into());
    }
}
