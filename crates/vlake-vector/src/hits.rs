//! The result of a scan: the bounds of the blocks that have a row above its threshold.

use std::hint::black_box;

use crate::kernels::{BATCH_BLOCK_COUNT, create_array};
use crate::{BLOCK_ROW_COUNT, InstructionSet, find_selection_threshold, vectorize};

type Bounds = [f32; BLOCK_ROW_COUNT];

/// A row's bound, and its index as [`crate::ScanJob::first_index`] defines it.
pub type Hit = (f32, u32);

#[derive(Default)]
pub struct Hits {
    /// These two never shrink, and extend beyond `block_count`.
    bounds: Vec<Bounds>,
    first_indexes: Vec<u32>,
    block_count: usize,
    /// The highest bound in each of the first blocks.
    maxima: Vec<f32>,
    /// Buffers for the blocks from which rows are being taken, and for the positions of those rows in `bounds`.
    blocks: Vec<u32>,
    positions: Vec<u32>,
}

/// The room in [`Hits`] for the blocks of one batch.
pub(crate) struct BatchOutput<'a> {
    bounds: &'a mut [Bounds; BATCH_BLOCK_COUNT],
    first_indexes: &'a mut [u32; BATCH_BLOCK_COUNT],
    keeps_all_blocks: bool,
}

pub(crate) struct BatchWriter<'a> {
    output: BatchOutput<'a>,
    pub kept_count: usize,
}

impl<'a> BatchOutput<'a> {
    #[inline(always)]
    pub fn into_writer(self) -> BatchWriter<'a> {
        BatchWriter { output: self, kept_count: 0 }
    }
}

impl BatchWriter<'_> {
    /// It has no branch, which would wait for `is_hit` and often be mispredicted.
    #[inline(always)]
    pub fn push_block(&mut self, bounds: Bounds, first_index: u32, is_hit: bool) {
        let (output, index) = (&mut self.output, self.kept_count % BATCH_BLOCK_COUNT);
        (output.bounds[index], output.first_indexes[index]) = (bounds, first_index);
        self.kept_count += usize::from(is_hit | output.keeps_all_blocks);
    }
}

impl Hits {
    pub fn clear(&mut self) {
        self.block_count = 0;
        self.maxima.clear();
    }

    /// In blocks.
    pub fn get_capacity(&self) -> usize {
        self.bounds.len()
    }

    /// In the order of the scan. The bounds of a block's padding are minus infinity.
    #[inline(always)]
    pub fn get_blocks(&self) -> &[Bounds] {
        &self.bounds[..self.block_count]
    }

    /// Replaces `rows` by the best rows with a bound of at least `threshold`, which must be finite: all down to the
    /// best row of the `block_count`-th best block. No later call returns them again. They are in the order of the scan.
    pub fn take_best(&mut self, block_count: usize, threshold: f32, rows: &mut Vec<Hit>) {
        let instruction_set = InstructionSet::get_active();
        let Self { bounds, first_indexes, maxima, blocks, positions, .. } = self;
        let (bounds, measured_count) = (&mut bounds[..self.block_count], maxima.len());
        maxima.resize(bounds.len(), 0.0);
        rows.clear();
        blocks.clear();
        positions.clear();
        vectorize(
            #[inline(always)]
            || {
                for (max, bounds) in maxima.iter_mut().zip(&*bounds).skip(measured_count) {
                    *max = find_max_lane(bounds);
                }
                let limit = find_selection_threshold(maxima, threshold.next_down(), block_count);
                instruction_set.list_greater(maxima, limit, 0, blocks);
                for &block in &*blocks {
                    let first_position = block * BLOCK_ROW_COUNT as u32;
                    instruction_set.list_greater(
                        &bounds[block as usize],
                        limit,
                        first_position,
                        positions,
                    );
                }
                rows.extend(positions.iter().map(|&position| {
                    let (block, row) =
                        (position as usize / BLOCK_ROW_COUNT, position as usize % BLOCK_ROW_COUNT);
                    (bounds[block][row], first_indexes[block] + row as u32)
                }));
                for &block in &*blocks {
                    let bounds = &mut bounds[block as usize];
                    let drop_taken = |bound| if bound > limit { f32::NEG_INFINITY } else { bound };
                    // `black_box` prevents a masked store, which is slow on some processors.
                    *bounds = black_box(create_array(|row| drop_taken(bounds[row])));
                    maxima[block as usize] = find_max_lane(bounds);
                }
            },
        );
    }

    /// `write` returns the number of blocks that it has kept.
    #[inline(always)]
    pub(crate) fn append_batch(
        &mut self,
        keeps_all_blocks: bool,
        write: impl FnOnce(BatchOutput<'_>) -> usize,
    ) {
        if self.bounds.len() < self.block_count + BATCH_BLOCK_COUNT {
            self.grow();
        }
        let (bounds, first_indexes) = (self.bounds[self.block_count..].first_chunk_mut())
            .zip(self.first_indexes[self.block_count..].first_chunk_mut())
            .expect("the lists have room for a batch");
        self.block_count += write(BatchOutput { bounds, first_indexes, keeps_all_blocks });
    }

    #[cold]
    fn grow(&mut self) {
        let capacity = (2 * self.bounds.len()).max(4 * BATCH_BLOCK_COUNT);
        self.bounds.resize(capacity, Bounds::default());
        self.first_indexes.resize(capacity, 0);
    }
}

/// It ignores a NaN.
#[inline(always)]
pub fn find_max_lane(values: &[f32; BLOCK_ROW_COUNT]) -> f32 {
    let get_max = |left: f32, right: f32| if left > right { left } else { right };
    let values: [f32; 8] =
        create_array(|lane| get_max(values[lane], get_max(values[lane + 8], f32::NEG_INFINITY)));
    let values: [f32; 4] = black_box(create_array(|lane| get_max(values[lane], values[lane + 4])));
    get_max(get_max(values[0], values[2]), get_max(values[1], values[3]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_hits(blocks: &[&[f32]]) -> Hits {
        let mut hits = Hits::default();
        for (first_index, values) in (0..).step_by(100).zip(blocks) {
            let bounds = create_array(|row| values.get(row).copied().unwrap_or(f32::NEG_INFINITY));
            hits.append_batch(true, |output| {
                let mut writer = output.into_writer();
                writer.push_block(bounds, first_index, false);
                writer.kept_count
            });
        }
        hits
    }

    #[test]
    fn each_row_above_the_threshold_is_taken_once_and_the_best_first() {
        let mut hits = create_hits(&[&[1.0, 6.0, f32::NAN], &[f32::NAN, 2.0], &[7.0, 0.0, 8.0]]);
        let mut take = |block_count, threshold| {
            let mut rows = vec![(9.0, 9)];
            hits.take_best(block_count, threshold, &mut rows);
            rows
        };
        assert_eq!(take(2, f32::MIN), [(6.0, 1), (7.0, 200), (8.0, 202)]);
        assert_eq!(take(2, 2.0), [(2.0, 101)]);
        assert_eq!(take(2, 2.0), []);
        assert_eq!(take(usize::MAX, f32::MIN), [(1.0, 0), (0.0, 201)]);
        assert_eq!(take(usize::MAX, f32::MIN), []);
    }

    #[test]
    fn rows_with_equal_bounds_are_taken_together() {
        let (mut hits, mut rows) = (create_hits(&[&[3.0], &[3.0, 3.0], &[3.0, 1.0]]), Vec::new());
        hits.take_best(1, f32::MIN, &mut rows);
        assert_eq!(rows, [(3.0, 0), (3.0, 100), (3.0, 101), (3.0, 200)]);
    }
}
