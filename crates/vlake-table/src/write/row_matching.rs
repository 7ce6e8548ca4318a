//! Decides which row of a replacement's removed files each row of its added files is a copy of. No I/O.
//!
//! Rows are matched by id. Where that leaves a choice, their vectors decide, and then their other columns.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use vlake_catalog::IdHash;
use vlake_core::FileId;

/// The id of a removed file or the index of an added one, and a row's number.
pub(super) type Location = (FileId, u32);

/// What an added row is. A row without a match is a copy of the only live row with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Match {
    New,
    Deleted,
    /// A copy of this live row, whose id other rows have too.
    Live(Location),
}

/// Rows with one id that nothing has told apart yet.
#[derive(Clone, Debug, Default)]
pub(super) struct Group {
    /// In the order of their origins.
    pub live: Vec<Location>,
    pub deleted: Vec<Location>,
    pub added: Vec<Location>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Side {
    Removed,
    Added,
}

impl Group {
    pub fn iterate_rows(&self) -> impl Iterator<Item = (Side, Location)> {
        let removed = self.live.iter().chain(&self.deleted).map(|row| (Side::Removed, *row));
        removed.chain(self.added.iter().map(|row| (Side::Added, *row)))
    }

    fn count_removed_rows(&self) -> usize {
        self.live.len() + self.deleted.len()
    }

    /// Whether no comparison could change the matches.
    fn is_decided(&self) -> bool {
        match (self.live.len(), self.deleted.len(), self.added.len()) {
            (_, _, 0) | (0, 0, _) | (1, 0, 1) => true,
            (0, deleted_count, added_count) => added_count <= deleted_count,
            _ => false,
        }
    }
}

#[derive(Default)]
pub(super) struct Matcher {
    pub matches: Vec<(Location, Match)>,
    pub undecided_groups: Vec<Group>,
}

impl Matcher {
    /// `removed` is sorted, and tells whether each row is deleted. `shared_ids` are those that files
    /// outside the replacement have too. An added row with one of `filled_ids` may fill in a null vector.
    pub fn match_ids(
        removed: &[(IdHash, Location, bool)],
        mut added: Vec<(IdHash, Location)>,
        shared_ids: &FxHashSet<IdHash>,
        filled_ids: &FxHashSet<IdHash>,
    ) -> Self {
        added.sort_unstable();
        let mut matcher = Self::default();
        let mut removed = removed.chunk_by(|left, right| left.0 == right.0).peekable();
        for added in added.chunk_by(|left, right| left.0 == right.0) {
            let id = added[0].0;
            while removed.next_if(|rows| rows[0].0 < id).is_some() {}
            let removed = removed.next_if(|rows| rows[0].0 == id).unwrap_or_default();
            if matches!((removed, added), ([(_, _, false)], [_])) && !shared_ids.contains(&id) {
                continue;
            }
            let list_rows = |is_deleted| {
                removed.iter().filter(|row| row.2 == is_deleted).map(|row| row.1).collect()
            };
            let added = added.iter().map(|row| row.1).collect();
            let group = Group { live: list_rows(false), deleted: list_rows(true), added };
            match filled_ids.contains(&id) {
                true => matcher.undecided_groups.push(group),
                false => matcher.add_group(group),
            }
        }
        matcher
    }

    fn add_group(&mut self, group: Group) {
        match group.is_decided() {
            true => self.match_in_order(&group),
            false => self.undecided_groups.push(group),
        }
    }

    /// For rows that are interchangeable.
    pub fn match_in_order(&mut self, group: &Group) {
        let deleted_count = group.added.len().saturating_sub(group.live.len());
        let deleted = group.deleted.iter().take(deleted_count).map(|_| Match::Deleted);
        let matches = deleted.chain(group.live.iter().copied().map(Match::Live));
        let matches = matches.chain(std::iter::repeat(Match::New));
        self.matches.extend(group.added.iter().copied().zip(matches));
    }

    /// As [`Self::split_off_equal_rows`], and matches the remaining rows in their order.
    pub fn split_group(
        &mut self,
        group: Group,
        get_fingerprint: impl Fn(Side, Location) -> u64,
    ) -> Result<(), Location> {
        self.split_off_equal_rows(group, get_fingerprint).map(|rest| self.match_in_order(&rest))
    }

    /// Divides `group` into those with equal fingerprints, and returns the live and the added rows that
    /// equal none of the other side. If a deleted row has no copy, it fails with an added row that may be
    /// a changed one: it equals no removed row, or is a surplus copy of one.
    pub fn split_off_equal_rows(
        &mut self,
        group: Group,
        get_fingerprint: impl Fn(Side, Location) -> u64,
    ) -> Result<Group, Location> {
        let mut parts: BTreeMap<u64, Group> = BTreeMap::new();
        for &row in &group.live {
            parts.entry(get_fingerprint(Side::Removed, row)).or_default().live.push(row);
        }
        for &row in &group.deleted {
            parts.entry(get_fingerprint(Side::Removed, row)).or_default().deleted.push(row);
        }
        let mut changed = Group::default();
        for row in group.added {
            parts
                .get_mut(&get_fingerprint(Side::Added, row))
                .unwrap_or(&mut changed)
                .added
                .push(row);
        }
        let lacks_deleted_row =
            |part: &Group| !part.deleted.is_empty() && part.added.len() < part.count_removed_rows();
        let surplus_row = (std::iter::once(&changed).chain(parts.values()))
            .find_map(|part| part.added.get(part.count_removed_rows()));
        if let Some(row) = surplus_row.filter(|_| parts.values().any(lacks_deleted_row)) {
            return Err(*row);
        }
        let has_no_copy =
            |row: &Location| parts[&get_fingerprint(Side::Removed, *row)].added.is_empty();
        changed.live = group.live.into_iter().filter(has_no_copy).collect();
        parts.into_values().for_each(|part| self.add_group(part));
        Ok(changed)
    }
}

#[cfg(test)]
mod tests {
    use super::Match::{Deleted, Live, New};
    use super::*;

    /// Each row is a two-digit number: its vector and its columns. The live rows are in file 0.
    fn match_rows(added: &[u64], live: &[u64], deleted: &[u64]) -> Option<Vec<Match>> {
        let locate =
            |file_id, rows: &[u64]| (0..rows.len() as u32).map(|row| (file_id, row)).collect();
        let mut matcher = Matcher::default();
        matcher.add_group(Group {
            live: locate(0, live),
            deleted: locate(1, deleted),
            added: locate(2, added),
        });
        for divisor in [10, 1] {
            let get_fingerprint = |_, (file_id, row): Location| {
                [live, deleted, added][file_id as usize][row as usize] / divisor
            };
            for group in std::mem::take(&mut matcher.undecided_groups) {
                matcher.split_group(group, get_fingerprint).ok()?;
            }
        }
        std::mem::take(&mut matcher.undecided_groups)
            .iter()
            .for_each(|it| matcher.match_in_order(it));
        matcher.matches.sort_by_key(|(row, _)| *row);
        Some(matcher.matches.into_iter().map(|(_, it)| it).collect())
    }

    #[test]
    fn rows_are_matched_by_id_then_by_vector_then_by_columns() {
        let [first, second] = [0, 1].map(|row| Live((0, row)));
        assert_eq!(match_rows(&[30], &[], &[10]).unwrap(), [Deleted]);
        assert_eq!(match_rows(&[30, 10], &[], &[10]).unwrap(), [New, Deleted]);
        assert_eq!(match_rows(&[21, 11], &[20], &[10]).unwrap(), [first, Deleted]);
        assert_eq!(match_rows(&[10], &[20], &[10]).unwrap(), [Deleted]);
        assert_eq!(match_rows(&[20], &[20], &[10]).unwrap(), [first]);
        assert_eq!(match_rows(&[30, 10], &[20], &[10]).unwrap(), [first, Deleted]);
        assert_eq!(match_rows(&[30, 20, 10], &[20], &[10]).unwrap(), [New, first, Deleted]);
        assert_eq!(match_rows(&[12, 11], &[12], &[11]).unwrap(), [first, Deleted]);
        assert_eq!(match_rows(&[11], &[12], &[11]).unwrap(), [Deleted]);
        assert_eq!(match_rows(&[10], &[10], &[10]).unwrap(), [first]);
        assert_eq!(match_rows(&[10, 10], &[10], &[10]).unwrap(), [Deleted, first]);
        assert_eq!(match_rows(&[20, 10], &[10, 20], &[]).unwrap(), [second, first]);
        assert_eq!(match_rows(&[30, 40, 50], &[10, 20], &[]).unwrap(), [first, second, New]);
    }

    #[test]
    fn row_that_may_be_a_changed_copy_of_a_deleted_row_has_no_match() {
        assert_eq!(match_rows(&[30, 40], &[20], &[10]), None);
        assert_eq!(match_rows(&[20, 30], &[20], &[10]), None);
        assert_eq!(match_rows(&[30, 40], &[], &[10]), None);
        assert_eq!(match_rows(&[13], &[12], &[11]), None);
        assert_eq!(match_rows(&[12, 12], &[12], &[11]), None);
        assert_eq!(match_rows(&[20, 20], &[20], &[10]), None);
    }
}
