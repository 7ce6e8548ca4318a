//! Run-time dispatch, and the kernels that the compiler cannot vectorize by itself.
//!
//! Each instruction set has one file with the same functions; `scalar` is the reference.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod block_queue;
#[cfg(target_arch = "aarch64")]
mod neon;
mod scalar;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

pub(crate) use self::block_queue::{BATCH_BLOCK_COUNT, BlockQueue, MAX_JOB_BLOCK_COUNT};
use crate::panel::{Line, NearestLanes, ScoredTile};
use crate::scan_code::{BLOCK_ROW_COUNT, LookupTables, ScanJob};
use crate::{DIMENSION_ALIGNMENT, Hits, ValueRange};

const CACHE_LINE_SIZE_BYTES: usize = 64;

/// An instruction set that this processor supports. Only detection constructs one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionSet(Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "aarch64")]
    Neon,
}

/// Calls the named function of the instruction set's module.
macro_rules! dispatch {
    ($instruction_set:expr, $function:ident$(::<$($parameter:tt),+>)?($($argument:expr),*)) => {
        match $instruction_set.0 {
            Level::Portable => scalar::$function$(::<$($parameter),+>)?($($argument),*),
            // SAFETY: an `InstructionSet` exists only after its features were detected.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { avx2::$function$(::<$($parameter),+>)?($($argument),*) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { avx512::$function$(::<$($parameter),+>)?($($argument),*) },
            // SAFETY: NEON is part of AArch64.
            #[cfg(target_arch = "aarch64")]
            #[allow(unused_unsafe)]
            Level::Neon => unsafe { neon::$function$(::<$($parameter),+>)?($($argument),*) },
        }
    };
}

/// As [`dispatch`], for a kernel with the number of words of a code as its parameter. The usual codes get their own
/// copies of it, unrolled, with the tables in registers.
macro_rules! dispatch_by_word_count {
    ($instruction_set:expr, $tables:expr, $function:ident($($argument:expr),*)) => {
        match $tables.words.len() {
            4 => dispatch!($instruction_set, $function::<4>($($argument),*)),
            6 => dispatch!($instruction_set, $function::<6>($($argument),*)),
            8 => dispatch!($instruction_set, $function::<8>($($argument),*)),
            10 => dispatch!($instruction_set, $function::<10>($($argument),*)),
            12 => dispatch!($instruction_set, $function::<12>($($argument),*)),
            _ => dispatch!($instruction_set, $function::<0>($($argument),*)),
        }
    };
}

impl InstructionSet {
    /// The fastest supported set, or the supported set that `VLAKE_INSTRUCTION_SET` names. That variable is unset
    /// by default, because the other sets are slower. Set it to test or time their kernels on the same machine.
    /// See journal/measurements/scan.md.
    #[inline]
    pub fn get_active() -> Self {
        static ACTIVE: LazyLock<InstructionSet> = LazyLock::new(|| {
            let supported = InstructionSet::detect_supported();
            let requested = std::env::var("VLAKE_INSTRUCTION_SET").unwrap_or_default();
            *supported.iter().find(|set| set.get_name() == requested).unwrap_or(&supported[0])
        });
        *ACTIVE
    }

    /// Fastest first.
    fn detect_supported() -> Vec<Self> {
        let levels = [
            #[cfg(target_arch = "x86_64")]
            (Level::Avx512, avx512::is_supported()),
            #[cfg(target_arch = "x86_64")]
            (Level::Avx2, avx2::is_supported()),
            #[cfg(target_arch = "aarch64")]
            (Level::Neon, true),
            (Level::Portable, true),
        ];
        levels.iter().filter(|(_, is_supported)| *is_supported).map(|(set, _)| Self(*set)).collect()
    }

    pub fn get_name(self) -> &'static str {
        match self.0 {
            Level::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
            #[cfg(target_arch = "aarch64")]
            Level::Neon => "neon",
        }
    }

    /// Writes the wrapping dot product of `query` with each row of `codes`.
    pub(crate) fn multiply_rows(self, query: &[i16], codes: &[i8], products: &mut [i32]) {
        assert!(!query.is_empty() && query.len().is_multiple_of(DIMENSION_ALIGNMENT));
        assert_eq!(codes.len(), query.len() * products.len());
        dispatch!(self, multiply_rows(query, codes, products))
    }

    /// Returns the wrapping dot products of `query` with `first` and with `second`, of `first` with itself and with
    /// `second`, and of `second` with itself.
    #[inline(always)]
    pub(crate) fn multiply_pairs(self, query: &[i16], first: &[i8], second: &[i8]) -> [i32; 5] {
        assert!(query.len().is_multiple_of(DIMENSION_ALIGNMENT));
        assert!(query.len() == first.len() && query.len() == second.len());
        dispatch!(self, multiply_pairs(query, first, second))
    }

    /// Writes the products of each row of `codes` with the 16 rows of `panel`. `sums` holds the sum
    /// of each row of `codes`. No value may be -128.
    pub(crate) fn multiply_panel(
        self,
        panel: &[Line],
        codes: &[i8],
        sums: &[i32],
        products: &mut [[i32; 16]],
    ) {
        assert!(codes.len() == 4 * panel.len() * products.len() && sums.len() == products.len());
        dispatch!(self, multiply_panel(panel, codes.as_chunks().0, sums, products))
    }

    /// Writes the 1 to 16 rows of `codes` as `panel`. The lanes after them repeat the last row.
    pub(crate) fn interleave_rows(self, codes: &[i8], panel: &mut [Line]) {
        let code_length = 4 * panel.len();
        assert!(code_length.is_multiple_of(DIMENSION_ALIGNMENT) && codes.len() >= code_length);
        let mut rows = [&codes[codes.len() - code_length..]; 16];
        rows.iter_mut().zip(codes.chunks_exact(code_length)).for_each(|(row, code)| *row = code);
        dispatch!(self, interleave_rows(&rows, panel))
    }

    /// Inserts the score of each centroid of `tile` into `nearest`, after any equal one.
    pub(crate) fn update_nearest<const N: usize>(
        self,
        tile: &ScoredTile<'_>,
        nearest: &mut NearestLanes<N>,
    ) {
        dispatch!(self, update_nearest(tile, nearest))
    }

    /// Replaces each of `blocks` by `scale` times its Walsh-Hadamard transform.
    #[inline]
    pub(crate) fn apply_hadamard(self, blocks: &mut [[f32; 64]], scale: f32) {
        dispatch!(self, apply_hadamard(blocks, scale))
    }

    #[inline]
    pub(crate) fn count_greater(self, values: &[f32], threshold: f32) -> usize {
        dispatch!(self, count_greater(values, threshold))
    }

    #[inline]
    pub(crate) fn measure_values(self, values: &[f32]) -> ValueRange {
        dispatch!(self, measure_values(values))
    }

    /// Sets bit `i` if `values[i] > threshold`, for at most 64 values.
    #[inline]
    pub(crate) fn mask_greater(self, values: &[f32], threshold: f32) -> u64 {
        assert!(values.len() <= 64);
        dispatch!(self, mask_greater(values, threshold))
    }

    /// See [`crate::list_greater`].
    #[inline(always)]
    pub(crate) fn list_greater(
        self,
        values: &[f32],
        threshold: f32,
        first_index: u32,
        indexes: &mut Vec<u32>,
    ) {
        dispatch!(self, list_greater(values, threshold, first_index, indexes))
    }

    /// Removes the oldest batch of `queue`, and appends to `hits` each of its blocks that has a bound of at least
    /// `threshold`, or without one every block.
    #[inline]
    pub(crate) fn scan_batch(
        self,
        queue: &mut BlockQueue<'_>,
        threshold: Option<f32>,
        hits: &mut Hits,
    ) {
        let (keeps_all, threshold) = (threshold.is_none(), threshold.unwrap_or_default());
        hits.append_batch(keeps_all, |output| {
            dispatch_by_word_count!(self, queue.get_tables(), scan_batch(queue, threshold, output))
        });
    }

    /// Writes the bounds of each block of `job`.
    #[inline]
    pub(crate) fn score_blocks(
        self,
        tables: &LookupTables,
        job: &ScanJob<'_>,
        bounds: &mut [[f32; BLOCK_ROW_COUNT]],
    ) {
        dispatch_by_word_count!(self, tables, score_blocks(tables, job, bounds))
    }
}

/// Compiles `job` once for each instruction set and runs the active one. Mark the closure and the
/// functions that it calls `#[inline(always)]`; other code keeps the baseline instruction set.
#[inline(always)]
pub fn vectorize<T>(job: impl FnOnce() -> T) -> T {
    dispatch!(InstructionSet::get_active(), run_job(job))
}

/// As [`std::array::from_fn`]. A build without LTO does not inline that function, which then runs one element at a time
/// with the baseline instruction set.
#[inline(always)]
pub(crate) fn create_array<T: Copy + Default, const N: usize>(get: impl Fn(usize) -> T) -> [T; N] {
    let (mut values, mut index) = ([T::default(); N], 0);
    while index < N {
        values[index] = get(index);
        index += 1;
    }
    values
}

/// Starts to load `bytes` into the processor's cache.
#[inline(always)]
pub fn prefetch(bytes: &[u8]) {
    const GROUP_SIZE_BYTES: usize = 4 * CACHE_LINE_SIZE_BYTES;
    let Some(last_index) = bytes.len().checked_sub(1) else { return };
    // Whole groups of lines make the length of the loop easier to predict.
    let mut start = 0;
    while start < last_index + CACHE_LINE_SIZE_BYTES {
        for offset in (0..GROUP_SIZE_BYTES).step_by(CACHE_LINE_SIZE_BYTES) {
            prefetch_line(&bytes[last_index.min(start + offset)]);
        }
        start += GROUP_SIZE_BYTES;
    }
}

/// Starts to load the first and the last line of `bytes`, and so the translation of its pages.
#[inline(always)]
pub fn prefetch_ends(bytes: &[u8]) {
    if let Some((first, last)) = bytes.first().zip(bytes.last()) {
        prefetch_line(first);
        prefetch_line(last);
    }
}

/// Starts to load the cache line in which `value` begins.
#[inline(always)]
pub fn prefetch_line<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// `_address` need not be valid.
#[inline(always)]
fn prefetch_address(_address: *const u8) {
    // SAFETY: SSE is part of x86-64, and a prefetch has no observable effect.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_address.cast());
    }
}

/// One block of scan codes, with the lookup tables of each of its words.
#[derive(Clone, Copy)]
struct Block<'a> {
    words: &'a [[u8; 64]],
    tables: &'a [[[u8; 64]; 2]],
    factors: &'a [u8; 64],
}

impl<'a> Block<'a> {
    /// `N` is the number of words of a code, or 0 if that is not a constant.
    #[inline(always)]
    fn get_word_tables<const N: usize>(tables: &LookupTables) -> &[[[u8; 64]; 2]] {
        if N == 0 { &tables.words } else { &tables.words[..N] }
    }

    /// `lines` has one line more than `tables` has words.
    #[inline(always)]
    fn new(tables: &'a [[[u8; 64]; 2]], lines: &'a [[u8; 64]]) -> Self {
        Self { words: &lines[..tables.len()], tables, factors: &lines[tables.len()] }
    }
}

#[inline(always)]
fn split_blocks<'a, const N: usize>(
    tables: &'a LookupTables,
    job: &ScanJob<'a>,
) -> impl Iterator<Item = Block<'a>> {
    let (tables, mut lines) = (Block::get_word_tables::<N>(tables), job.blocks.as_chunks().0);
    std::iter::from_fn(
        #[inline(always)]
        move || Some(Block::new(tables, lines.split_off(..tables.len() + 1)?)),
    )
}

/// A matrix with its row stride and column stride.
type StridedMatrix<'a> = (&'a [f32], [usize; 2]);

/// Returns the row-major product of an `m` x `k` and a `k` x `n` matrix.
pub(crate) fn multiply_matrices(
    [m, k, n]: [usize; 3],
    left: StridedMatrix<'_>,
    right: StridedMatrix<'_>,
) -> Vec<f32> {
    let mut product = vec![0.0; m * n];
    if m * k * n == 0 {
        return product;
    }
    assert!((m - 1) * left.1[0] + (k - 1) * left.1[1] < left.0.len());
    assert!((k - 1) * right.1[0] + (n - 1) * right.1[1] < right.0.len());
    let [[a, b], [c, d]] = [left.1, right.1].map(|strides| strides.map(|stride| stride as isize));
    let (left, right, output) = (left.0.as_ptr(), right.0.as_ptr(), product.as_mut_ptr());
    // SAFETY: the assertions bound the last element of each input, and `product` has m * n elements.
    unsafe {
        matrixmultiply::sgemm(m, k, n, 1.0, left, a, b, right, c, d, 0.0, output, n as isize, 1)
    };
    product
}
