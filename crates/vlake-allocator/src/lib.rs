//! The global allocator: mimalloc, behind a small cache of the blocks that a thread has freed last.
//!
//! mimalloc hands out every block of a page before it reuses a freed one. A search makes over a hundred
//! short-lived allocations while its scan flushes the processor's caches, so each of them was a cache miss.
//! The block that was freed last is usually still cached. See journal/search-on-avx512.md.

#![allow(unsafe_code)]

mod collection;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

use self::collection::MIN_CHECKED_SIZE_BYTES;
pub use self::collection::{collect_if_requested, request_collection};

const MAX_BLOCK_SIZE_BYTES: usize = 32 << 10;
const ALIGNMENT_BYTES: usize = 8;
const CLASS_COUNT: usize = SizeClass::new(MAX_BLOCK_SIZE_BYTES).index + 1;
/// A thread keeps at most this many blocks of a class, and stops at this many bytes: under 1 MiB in all.
const MAX_BLOCK_COUNT: usize = 15;
const MAX_CLASS_SIZE_BYTES: usize = 24 << 10;

pub struct Allocator;

/// Makes the calling thread keep the blocks that it has freed last, which makes its searches a few percent faster.
///
/// It is off by default, because each cached block keeps one of mimalloc's pages in use: on all threads, that added
/// 30 MiB to the peak of a node with 256 MiB. Enable it for threads that run searches, unless memory is that scarce.
/// See journal/search-on-avx512.md.
pub fn enable_thread_cache() {
    IS_CACHE_ENABLED.set(true);
}

/// The classes are those of mimalloc, so rounding a size up wastes nothing: multiples of 8 bytes up to
/// 64, and then four for each doubling.
#[derive(Clone, Copy, PartialEq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

impl SizeClass {
    #[inline]
    const fn new(size_bytes: usize) -> Self {
        let last_offset = size_bytes - 1;
        let shift = (last_offset | 32).ilog2() as usize - 2;
        let step_count = last_offset >> shift;
        Self { index: 4 * (shift - 3) + step_count, size_bytes: (step_count + 1) << shift }
    }

    /// Returns `None` if blocks of `layout` are not cached.
    #[inline]
    fn find(layout: Layout) -> Option<Self> {
        let is_cached = (1..=MAX_BLOCK_SIZE_BYTES).contains(&layout.size())
            && layout.align() <= ALIGNMENT_BYTES;
        is_cached.then(|| Self::new(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        Layout::from_size_align(self.size_bytes, ALIGNMENT_BYTES).expect("a class is small")
    }
}

/// A stack of unused blocks of one class. Links in the blocks themselves would each cost a cache miss.
#[repr(C, align(64))]
struct FreeList {
    block_count: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_BLOCK_COUNT],
}

impl FreeList {
    const fn new() -> Self {
        Self { block_count: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] }
    }

    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        let index = self.block_count.get().checked_sub(1)?;
        self.block_count.set(index);
        Some(self.blocks[index].get())
    }

    /// Returns false if the list is full.
    #[inline]
    fn push_block(&self, block: *mut u8, class: SizeClass) -> bool {
        let index = self.block_count.get();
        let has_room = index < MAX_BLOCK_COUNT && index * class.size_bytes < MAX_CLASS_SIZE_BYTES;
        if has_room {
            self.blocks[index].set(block);
            self.block_count.set(index + 1);
        }
        has_room
    }
}

struct ThreadCache([FreeList; CLASS_COUNT]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        let mut class = SizeClass::new(1);
        for list in &self.0 {
            while let Some(block) = list.pop_block() {
                // SAFETY: `Allocator::alloc` got each block of the list with this layout.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
            class = SizeClass::new(class.size_bytes + 1);
        }
    }
}

/// Returns `None` if the thread has no cache, or is ending.
#[inline]
fn access_list<T>(class: SizeClass, access: impl FnOnce(&FreeList) -> T) -> Option<T> {
    IS_CACHE_ENABLED.get().then(|| CACHE.try_with(|it| access(&it.0[class.index])).ok())?
}

thread_local! {
    static IS_CACHE_ENABLED: Cell<bool> = const { Cell::new(false) };
    static CACHE: ThreadCache = const { ThreadCache([const { FreeList::new() }; _]) };
}

// SAFETY: a block with a class always comes from mimalloc with the layout of that class, which fits every
// layout of the class. It has one owner at a time: a caller, one thread's list, or mimalloc.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= MIN_CHECKED_SIZE_BYTES {
            collect_if_requested();
        }
        let class = SizeClass::find(layout);
        let cached = class.and_then(|class| access_list(class, FreeList::pop_block)?);
        // SAFETY: the size of a class is not zero, and the caller guarantees that for `layout`.
        cached.unwrap_or_else(|| unsafe {
            MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::find(layout);
        let push_block = |class| access_list(class, |list| list.push_block(block, class));
        if class.and_then(push_block) != Some(true) {
            // SAFETY: the caller gives up `block`, which `alloc` got with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout)) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those that both allocators need, and a block has `layout`.
        unsafe {
            if SizeClass::find(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::find) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn classes_are_consecutive_and_fit_their_sizes() {
        let mut previous = SizeClass::new(1);
        assert_eq!((previous.index, previous.size_bytes), (0, ALIGNMENT_BYTES));
        for size_bytes in 1..=MAX_BLOCK_SIZE_BYTES {
            let class = SizeClass::new(size_bytes);
            assert_eq!(class.index, previous.index + usize::from(size_bytes > previous.size_bytes));
            assert!((size_bytes..size_bytes + (size_bytes / 4).max(8)).contains(&class.size_bytes));
            previous = class;
        }
    }

    #[test]
    fn last_freed_block_is_reused_and_zeroed_on_request() {
        enable_thread_cache();
        let used = vec![1u8; 1000];
        let address = used.as_ptr();
        drop(used);
        let zeroed = vec![0u8; 990];
        assert_eq!(zeroed.as_ptr(), address);
        assert!(zeroed.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn thread_keeps_no_block_by_default() {
        let count_blocks = || {
            drop(std::hint::black_box(vec![1u8; 1000]));
            CACHE.with(|cache| cache.0.iter().map(|list| list.block_count.get()).sum::<usize>())
        };
        assert_eq!(std::thread::spawn(count_blocks).join().unwrap(), 0);
    }

    #[test]
    fn contents_survive_reallocation_and_the_end_of_other_threads() {
        let build_lists = |seed: usize| -> Vec<Vec<u8>> {
            if seed > 1 {
                enable_thread_cache();
            }
            let build_list = |index: usize| {
                let mut list = Vec::new();
                for length in [index * 7 + seed, 3 * MAX_BLOCK_SIZE_BYTES, index * 131 % 40_000] {
                    list.resize(length, index as u8);
                    list.shrink_to_fit();
                }
                list
            };
            (0..500).map(build_list).collect()
        };
        let threads = [1, 2, 3].map(|seed| std::thread::spawn(move || build_lists(seed)));
        for lists in threads.map(|thread| thread.join().unwrap()) {
            for (index, list) in lists.into_iter().enumerate() {
                assert_eq!(list, vec![index as u8; index * 131 % 40_000]);
            }
        }
    }
}
