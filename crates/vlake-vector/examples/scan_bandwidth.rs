//! Compares the scan of cells scattered over RAM with a plain read of the same cells.
//!
//! Usage: `cargo run --release -p vlake-vector --example scan_bandwidth -- [THREAD_COUNT]`

#![allow(clippy::disallowed_methods)]

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use vlake_vector::{Hits, InstructionSet, ScanCodec, ScanJob, prefetch, vectorize};

/// The server's allocator, which uses huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMORY_SIZE_BYTES: usize = 2 << 30;
/// A typical cell has 32 rows.
const CELL_BLOCK_COUNT: usize = 2;
/// The plain read counts with the best of these.
const PREFETCH_DISTANCES_BYTES: [usize; 3] = [2048, 4096, 8192];
const BATCH_CELL_COUNT: usize = 256;
const BATCH_COUNT: usize = 8000;

fn main() {
    let thread_count =
        std::env::args().nth(1).map_or(1, |count| count.parse().expect("THREAD_COUNT is a number"));
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    // These bytes are valid codes, and as factors they are normal numbers.
    let words: Vec<u64> = (0..MEMORY_SIZE_BYTES / 8 + 8)
        .map(|_| rng.next_u64() & 0x3fff_3fff_3fff_3fff | 0x3000_3000_3000_3000)
        .collect();
    let memory: &[u8] = bytemuck::cast_slice(&words);
    let memory = &memory[memory.as_ptr().align_offset(64)..];
    println!("{}, {thread_count} threads", InstructionSet::get_active().get_name());
    for (dimension, bit_count) in [(64, 2), (384, 1), (768, 1)] {
        let codec = ScanCodec::new(dimension, bit_count);
        let cell_size = CELL_BLOCK_COUNT * codec.get_block_size_bytes();
        let tables = codec.create_tables(&vec![1.0; dimension]);
        let read_rates = PREFETCH_DISTANCES_BYTES.map(|distance_bytes| {
            let read = |jobs: &[ScanJob<'_>]| read_cells(jobs, distance_bytes.div_ceil(cell_size));
            measure_bandwidth(memory, cell_size, thread_count, read)
        });
        let read_rate = read_rates.into_iter().fold(0.0, f64::max);
        let scan_rate = measure_bandwidth(memory, cell_size, thread_count, |jobs| {
            tables.scan(jobs, f32::MAX, black_box(&mut Hits::default()));
        });
        println!(
            "{dimension} x {bit_count} bits, cells of {cell_size} B: read {read_rate:.1} GB/s, scan {scan_rate:.1} GB/s ({:.0}%)",
            100.0 * scan_rate / read_rate
        );
    }
}

fn read_cells(jobs: &[ScanJob<'_>], prefetch_cell_count: usize) {
    jobs[..prefetch_cell_count].iter().for_each(|job| prefetch(job.blocks));
    for (index, job) in jobs.iter().enumerate() {
        prefetch(jobs.get(index + prefetch_cell_count).map_or(&[], |job| job.blocks));
        let words: &[u64] = bytemuck::cast_slice(job.blocks);
        black_box(vectorize(
            #[inline(always)]
            || words.iter().fold(0, |checksum, word| checksum ^ word),
        ));
    }
}

/// Returns GB/s over all threads.
fn measure_bandwidth(
    memory: &[u8],
    cell_size: usize,
    thread_count: u64,
    process: impl Fn(&[ScanJob<'_>]) + Sync,
) -> f64 {
    let run_thread = |seed| {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut create_job = || {
            let blocks =
                &memory[rng.random_range(0..memory.len() / cell_size) * cell_size..][..cell_size];
            ScanJob { blocks, ..ScanJob::default() }
        };
        (0..BATCH_COUNT).for_each(|_| process(&[(); BATCH_CELL_COUNT].map(|()| create_job())));
    };
    let start = Instant::now();
    std::thread::scope(|scope| {
        (0..thread_count).for_each(|seed| drop(scope.spawn(move || run_thread(seed))))
    });
    (thread_count as usize * BATCH_COUNT * BATCH_CELL_COUNT * cell_size) as f64
        / start.elapsed().as_secs_f64()
        / 1e9
}
