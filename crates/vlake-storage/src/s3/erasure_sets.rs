//! Selects keys that together reach every erasure set of a MinIO.
//!
//! The set of a key is its SipHash-2-4 under the deployment's id, modulo the number of sets. Each upload's id
//! starts with that id. No response has the number, so the keys cover each remainder of every number up to
//! [`MAX_SET_COUNT`]. See journal/bugs/s3-servers/sync-misses-erasure-sets.md.

use std::ops::RangeInclusive;

use siphasher::sip::SipHasher24;
use vlake_core::Result;

use super::S3Store;
use super::errors::convert_error;
use crate::{CHECK_PREFIX, run_blocking};

const MAX_SET_COUNT: u64 = u64::BITS as u64;
/// Each lower count divides one of these.
const COVERED_SET_COUNTS: RangeInclusive<u64> = MAX_SET_COUNT / 2 + 1..=MAX_SET_COUNT;
const CANDIDATE_COUNT: u64 = 2048;

fn format_flush_path(index: u64) -> String {
    format!("{CHECK_PREFIX}flush-{index}")
}

/// For a server whose hash is unknown.
pub(crate) fn list_default_paths() -> Vec<String> {
    (0..MAX_SET_COUNT).map(format_flush_path).collect()
}

impl S3Store {
    pub(super) async fn select_flush_paths(&self) -> Result<Vec<String>> {
        let path = format_flush_path(0);
        let upload_id = self.start_empty_upload(&self.get_key(&path)?).await;
        let upload_id = upload_id.map_err(|error| convert_error(&path, error))?;
        let Some(deployment_id) = parse_deployment_id(&upload_id) else {
            return Ok(list_default_paths());
        };
        let (hasher, prefix) = (SipHasher24::new_with_key(&deployment_id), self.key_prefix.clone());
        let hash_path = move |path: &str| hasher.hash(format!("{prefix}{path}").as_bytes());
        Ok(run_blocking(move || select_covering_paths(hash_path)).await)
    }
}

/// `upload_id` is `UUID.REST` in Base64.
fn parse_deployment_id(upload_id: &str) -> Option<[u8; 16]> {
    let text = base64_simd::URL_SAFE_NO_PAD.decode_to_vec(upload_id).ok()?;
    let digits = str::from_utf8(&text).ok()?.split_once('.')?.0.replace('-', "");
    Some(u128::from_str_radix(&digits, 16).ok()?.to_be_bytes())
}

/// A greedy set cover. For each count, a mask has one bit for each set.
fn select_covering_paths(hash_path: impl Fn(&str) -> u64) -> Vec<String> {
    let compute_masks = |index| {
        let hash = hash_path(&format_flush_path(index));
        (index, Vec::from_iter(COVERED_SET_COUNTS.map(|count| 1u64 << (hash % count))))
    };
    let candidates = Vec::from_iter((0..CANDIDATE_COUNT).map(compute_masks));
    let (mut covered, mut paths) = (vec![0; COVERED_SET_COUNTS.count()], Vec::new());
    loop {
        let gains = candidates.iter().map(|candidate| {
            let masks = candidate.1.iter().zip(&covered);
            (masks.filter(|(mask, covered)| *mask & *covered == 0).count(), candidate)
        });
        let Some((1.., (index, masks))) = gains.max_by_key(|(gain, _)| *gain) else { return paths };
        covered.iter_mut().zip(masks).for_each(|(covered, mask)| *covered |= mask);
        paths.push(format_flush_path(*index));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn check_coverage(set_counts: RangeInclusive<u64>) {
        for seed in 0..4 {
            let hash_path = |path: &str| SipHasher24::new_with_keys(seed, 1).hash(path.as_bytes());
            let paths = select_covering_paths(hash_path);
            assert!(paths.len() < 110, "{} paths", paths.len());
            for count in set_counts.clone() {
                let sets = BTreeSet::from_iter(paths.iter().map(|path| hash_path(path) % count));
                assert_eq!(sets.len() as u64, count, "no flush reaches an erasure set");
            }
        }
    }

    #[test]
    fn paths_reach_each_of_up_to_64_sets() {
        check_coverage(1..=64);
    }

    /// An open bug: see journal/bugs/s3-servers/sync-misses-erasure-sets.md.
    #[test]
    #[should_panic(expected = "no flush reaches an erasure set")]
    fn paths_reach_each_of_over_64_sets() {
        check_coverage(65..=128);
    }
}
