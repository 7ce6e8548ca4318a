//! Reads the counters of an index from a snapshot.

use crate::{Generation, IndexState, Snapshot};

impl IndexState {
    /// `snapshot` supplies the deletes. `generation` is its own, or a pending one.
    pub fn new(snapshot: &Snapshot, generation: &Generation) -> Self {
        let applied_snapshots = generation.bases.iter().map(|base| base.applied_snapshot);
        Self {
            encoded_row_count: generation.count_encoded_rows(),
            base_row_count: generation.count_base_rows(),
            unfolded_row_count: generation.estimate_unfolded_rows(),
            hidden_row_count: snapshot.get_hidden_row_count()
                + snapshot.get_tombstone_count() as u64,
            fold_snapshot: applied_snapshots.min().unwrap_or(0),
        }
    }
}
