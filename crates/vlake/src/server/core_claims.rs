//! Keeps the I/O threads on separate cores.
//!
//! While background threads occupy the other cores, Linux wakes a thread on the core of the one that
//! woke it, and may take hundreds of milliseconds to separate the two. So a thread that finds its
//! core claimed moves to an unclaimed one. It is not pinned: the kernel can still move it away from
//! another process. See journal/stalls.md.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};

use crossbeam_utils::CachePadded;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// For each core, the number of threads that last ran there and have not released it.
static CLAIM_COUNTS: [CachePadded<AtomicU32>; CpuSet::MAX_CPU] =
    [const { CachePadded::new(AtomicU32::new(0)) }; CpuSet::MAX_CPU];

thread_local! {
    static CLAIMED_CORE: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Call it when a thread wakes, and often while it works. It makes no system call unless the thread
/// has arrived on a claimed core.
pub fn claim_core() {
    if CLAIMED_CORE.get() != Some(sched_getcpu()) && claim_current_core() > 0 {
        claim_other_core().ok();
    }
}

/// Call it before a thread sleeps.
pub fn release_core() {
    if let Some(core) = CLAIMED_CORE.take() {
        CLAIM_COUNTS[core].fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns the number of other threads that have claimed it.
fn claim_current_core() -> u32 {
    release_core();
    let core = sched_getcpu();
    let Some(claim_count) = CLAIM_COUNTS.get(core) else { return 0 };
    CLAIMED_CORE.set(Some(core));
    claim_count.fetch_add(1, Ordering::Relaxed)
}

/// Fails if all cores that the thread may use are claimed.
fn claim_other_core() -> rustix::io::Result<()> {
    let allowed_cores = sched_getaffinity(None)?;
    let mut unclaimed_cores = CpuSet::new();
    for (core, claim_count) in CLAIM_COUNTS.iter().enumerate() {
        if allowed_cores.is_set(core) && claim_count.load(Ordering::Relaxed) == 0 {
            unclaimed_cores.set(core);
        }
    }
    sched_setaffinity(None, &unclaimed_cores)?;
    claim_current_core();
    sched_setaffinity(None, &allowed_cores)
}

#[test]
fn thread_moves_to_the_unclaimed_core_and_keeps_its_affinity() {
    let allowed_cores = sched_getaffinity(None).unwrap();
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)).collect();
    for &unclaimed_core in &cores {
        for &core in &cores {
            CLAIM_COUNTS[core].store(u32::from(core != unclaimed_core), Ordering::Relaxed);
        }
        claim_core();
        assert_eq!(CLAIMED_CORE.get(), Some(unclaimed_core));
        assert_eq!(sched_getaffinity(None).unwrap(), allowed_cores);
        release_core();
        let counts = CLAIM_COUNTS.iter().map(|count| count.load(Ordering::Relaxed) as usize);
        assert_eq!(counts.sum::<usize>(), cores.len() - 1);
    }
}
