//! Generates rows. All clients draw on one pool of ids, so their deletes and upserts collide.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::Row;

/// The number of rows that count as recently written.
const RECENT_ROW_COUNT: usize = 300;
/// The number of ids that concurrent clients delete and upsert again and again.
const CONTENDED_ID_COUNT: usize = 4;

/// The rows that were generated for one table, committed or not.
#[derive(Default)]
pub struct RowPool {
    /// Indexed by serial.
    rows: Vec<Row>,
    used_ids_and_positions: FxHashSet<(u64, usize)>,
    /// For each id that a write named again, the number of rows that were generated before.
    reuse_serials_by_id: FxHashMap<u64, u64>,
}

impl RowPool {
    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    /// Returns the row with this serial, and whether a later write has named its id.
    pub fn get_row(&self, serial: u64) -> Option<(Row, bool)> {
        let row = *self.rows.get(serial as usize)?;
        Some((row, self.reuse_serials_by_id.get(&row.id).is_some_and(|&reuse| serial < reuse)))
    }

    /// Chooses a contended row, a recent row or any row, with equal probability.
    pub fn choose_row(&self, rng: &mut impl Rng) -> Option<Row> {
        let recent_start = self.rows.len().saturating_sub(RECENT_ROW_COUNT);
        let candidates = match rng.random_range(0..3) {
            0 => {
                let start = recent_start - recent_start % 2000;
                &self.rows[start..self.rows.len().min(start + CONTENDED_ID_COUNT)]
            }
            1 => &self.rows[recent_start..],
            _ => &self.rows,
        };
        candidates.choose(rng).copied()
    }

    /// Chooses up to `row_count` rows with distinct ids, for a write that names them again.
    pub fn reuse_rows(&mut self, row_count: usize, rng: &mut impl Rng) -> Vec<Row> {
        let mut ids = FxHashSet::default();
        let rows = (0..row_count).filter_map(|_| self.choose_row(rng));
        let rows = rows.filter(|row| ids.insert(row.id)).collect();
        self.record_reuse(ids);
        rows
    }

    pub fn record_reuse(&mut self, ids: impl IntoIterator<Item = u64>) {
        let next_serial = self.rows.len() as u64;
        self.reuse_serials_by_id.extend(ids.into_iter().map(|id| (id, next_serial)));
    }

    /// Generates the rows of a file, as many of them as possible with the ids of `reused_rows`.
    pub fn generate_file(&mut self, row_count: usize, reused_rows: &[Row]) -> Vec<Row> {
        let mut reused_ids: Vec<u64> = reused_rows.iter().map(|row| row.id).collect();
        let first_serial = self.rows.len();
        for position in 0..row_count {
            let serial = self.rows.len() as u64;
            let is_unused = |&id: &u64| !self.used_ids_and_positions.contains(&(id, position));
            let id = match reused_ids.iter().position(is_unused) {
                Some(index) => reused_ids.swap_remove(index),
                // An odd multiplier is a bijection, and spreads the ids over all 64 bits.
                None => serial.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            };
            self.used_ids_and_positions.insert((id, position));
            self.rows.push(Row { id, serial });
        }
        self.rows[first_serial..].to_vec()
    }
}
