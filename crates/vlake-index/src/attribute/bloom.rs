//! A Bloom filter of a dictionary's values, in which all bits of a value lie in one word.

use vlake_filter::Value;
use xxhash_rust::xxh3::xxh3_64;

/// These give about 1% false positives.
const BITS_PER_VALUE: usize = 12;
const SET_BIT_COUNT: u32 = 5;

/// The hash of a value. It is computed once, and then tested against the filters of all groups.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct BloomKey {
    bits: u64,
    word_hash: u32,
}

impl BloomKey {
    #[inline]
    pub fn new(value: Value<'_>) -> Self {
        let hash = match value {
            Value::Number(number) => xxh3_64(&number.to_le_bytes()),
            Value::String(string) => xxh3_64(string.as_bytes()),
            Value::Null | Value::List(_) => return Self { bits: 0, word_hash: 0 },
        };
        let add_bit = |bits: u64, index: u32| bits | 1 << (hash >> (6 * index) & 63);
        Self { bits: (0..SET_BIT_COUNT).fold(0, add_bit), word_hash: (hash >> u32::BITS) as u32 }
    }

    pub fn get_hash(self) -> u32 {
        self.word_hash
    }
}

pub(crate) struct BloomFilter(Vec<u64>);

impl BloomFilter {
    pub fn new<'a>(values: impl ExactSizeIterator<Item = Value<'a>>) -> Self {
        let mut filter = Self(vec![0; Self::compute_size_bytes(values.len()) / size_of::<u64>()]);
        for key in values.map(BloomKey::new) {
            let index = filter.locate_word(key);
            filter.0[index] |= key.bits;
        }
        filter
    }

    pub fn compute_size_bytes(value_count: usize) -> usize {
        (value_count * BITS_PER_VALUE / u64::BITS as usize + 1) * size_of::<u64>()
    }

    /// Loads the filter in order if `key_count` tests would read most of its cache lines.
    pub fn prefetch(&self, key_count: usize) {
        if key_count >= self.0.len() / 8 {
            vlake_vector::prefetch(bytemuck::cast_slice(&self.0));
        }
    }

    #[inline]
    pub(super) fn may_contain(&self, key: BloomKey) -> bool {
        key.bits & !self.0[self.locate_word(key)] == 0
    }

    #[inline]
    fn locate_word(&self, key: BloomKey) -> usize {
        ((u64::from(key.word_hash) * self.0.len() as u64) >> u32::BITS) as usize
    }
}
