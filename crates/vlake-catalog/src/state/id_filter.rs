//! A Bloom filter of id hashes that only grows, so that all snapshots can share it: the ids of a later one only add
//! false positives to an earlier one.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

/// With 16 bits for each id, of which an id sets 4 in one word, about 0.5% of the absent ids pass a full filter.
const WORD_ID_COUNT: usize = 4;

pub(super) struct IdFilter {
    words: Box<[AtomicU64]>,
}

impl IdFilter {
    pub fn with_capacity(id_count: usize) -> Self {
        Self {
            words: (0..id_count.div_ceil(WORD_ID_COUNT).max(1))
                .map(|_| AtomicU64::new(0))
                .collect(),
        }
    }

    /// The ids reach another thread with the snapshot that has them, which orders these writes before its reads.
    pub fn insert(&self, hash: u64) {
        let (word, bits) = self.locate_bits(hash);
        word.fetch_or(bits, Ordering::Relaxed);
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (word, bits) = self.locate_bits(hash);
        word.load(Ordering::Relaxed) & bits == bits
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    #[inline]
    fn locate_bits(&self, hash: u64) -> (&AtomicU64, u64) {
        // The hashes of consecutive integers are too regular.
        let product = u128::from(hash) * 0x9e37_79b9_7f4a_7c15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let index = (u128::from(hash) * self.words.len() as u128) >> 64;
        let bits = [0, 6, 12, 18].map(|shift| 1 << (hash >> shift & 63));
        (&self.words[index as usize], bits[0] | bits[1] | bits[2] | bits[3])
    }
}

impl fmt::Debug for IdFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IdFilter of {} bytes", self.get_size_bytes())
    }
}
