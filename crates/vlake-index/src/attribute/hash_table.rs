//! An immutable multimap from a hash to its position in the list from which it was built.

use std::ops::Range;

use vlake_vector::prefetch_line;

/// An entry has the position, and below it these many bits of the hash. The bucket depends on the highest ones.
const FINGERPRINT_BIT_COUNT: u32 = u8::BITS;
pub(super) const MAX_HASH_COUNT: usize = 1 << (u32::BITS - FINGERPRINT_BIT_COUNT);
/// With this mean, a lookup has a probability of 1.6% for a false positive.
const BUCKET_ENTRY_COUNT: usize = 4;
/// The cache misses of this many lookups overlap.
const BATCH_HASH_COUNT: usize = 64;

pub(super) struct HashTable {
    /// The first of `entries` for each bucket, then their number.
    starts: Vec<u32>,
    entries: Vec<u32>,
}

impl HashTable {
    pub fn new(hashes: &[u32]) -> Self {
        assert!(hashes.len() <= MAX_HASH_COUNT, "{} hashes exceed the limit", hashes.len());
        let starts = vec![0; hashes.len() / BUCKET_ENTRY_COUNT + 2];
        let mut table = Self { starts, entries: vec![0; hashes.len()] };
        for &hash in hashes {
            let bucket = table.locate_bucket(hash);
            table.starts[bucket] += 1;
        }
        let mut end = 0;
        for start in &mut table.starts {
            end += *start;
            *start = end;
        }
        for (position, &hash) in hashes.iter().enumerate().rev() {
            let bucket = table.locate_bucket(hash);
            table.starts[bucket] -= 1;
            table.entries[table.starts[bucket] as usize] =
                (position as u32) << FINGERPRINT_BIT_COUNT | u32::from(hash as u8);
        }
        table
    }

    pub fn compute_size_bytes(hash_count: usize) -> usize {
        (hash_count + hash_count / BUCKET_ENTRY_COUNT + 2) * size_of::<u32>()
    }

    /// Returns each position that may have one of `hashes`, with the index of that hash. Returns `None` if there are
    /// more than `max_count`.
    pub fn find_positions(&self, hashes: &[u32], max_count: usize) -> Option<Vec<(u32, u32)>> {
        let (mut found, mut count) = (Vec::new(), 0);
        let mut buckets: Vec<Range<usize>> = Vec::with_capacity(BATCH_HASH_COUNT);
        for (batch_index, batch) in hashes.chunks(BATCH_HASH_COUNT).enumerate() {
            for &hash in hashes.iter().skip((batch_index + 1) * batch.len()).take(batch.len()) {
                prefetch_line(&self.starts[self.locate_bucket(hash)]);
            }
            buckets.clear();
            for &hash in batch {
                let bucket = self.locate_bucket(hash);
                let [start, end] = [bucket, bucket + 1].map(|it| self.starts[it] as usize);
                self.entries.get(start).map(prefetch_line);
                buckets.push(start..end);
            }
            let first_index = (batch_index * BATCH_HASH_COUNT) as u32;
            for ((index, &hash), bucket) in (first_index..).zip(batch).zip(buckets.drain(..)) {
                if found.len() < count + bucket.len() {
                    found.resize(2 * (count + bucket.len()), (0, 0));
                }
                // The next entry overwrites one that does not match, so there is no branch to mispredict.
                for &entry in &self.entries[bucket] {
                    found[count] = (entry >> FINGERPRINT_BIT_COUNT, index);
                    count += usize::from(entry as u8 == hash as u8);
                }
                if count > max_count {
                    return None;
                }
            }
        }
        found.truncate(count);
        Some(found)
    }

    #[inline]
    fn locate_bucket(&self, hash: u32) -> usize {
        ((u64::from(hash) * (self.starts.len() - 1) as u64) >> u32::BITS) as usize
    }
}
