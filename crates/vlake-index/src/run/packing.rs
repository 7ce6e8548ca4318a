//! Divides the rows of a segment into cells that leave few blocks nearly empty.
//!
//! A partly used block costs as much memory and scan time as a full one, and plain k-means leaves a
//! fifth of the blocks' capacity unused. See journal/small-cells.md.

use vlake_vector::{BLOCK_ROW_COUNT, CodeMatrix, Match, Panels, compute_dot, get_sort_key};

/// A row may move to one of this many nearest cells.
const CHOICE_COUNT: usize = 4;
/// A cell gives up its last block if that holds at most this many rows.
const MAX_MOVED_ROW_COUNT: isize = 6;
/// A row moves only if its squared distance from its centroid grows by at most this factor.
const MAX_DISTANCE_RATIO: f32 = 1.5;

/// Returns the cell of each of the row-major `points`, given the cells' `centroids`. Some cell numbers may be unused.
pub(super) fn assign_cells(points: &[f32], dimension: usize, centroids: &[f32]) -> Vec<u32> {
    let centroids = CodeMatrix::quantize(centroids, dimension);
    let mut choices: Vec<[Match; CHOICE_COUNT]> = Vec::new();
    Panels::quantize(points, dimension).find_nearest(
        &centroids,
        &centroids.compute_half_squared_norms(),
        &mut choices,
    );
    let mut cells: Vec<u32> = choices.iter().map(|choices| choices[0].index).collect();

    // A positive surplus is the number of rows to give away; a negative one, of rows that fit.
    let mut surpluses = vec![0; centroids.get_row_count()];
    cells.iter().for_each(|&cell| surpluses[cell as usize] += 1);
    for surplus in &mut surpluses {
        *surplus %= BLOCK_ROW_COUNT as isize;
        if *surplus > MAX_MOVED_ROW_COUNT {
            *surplus -= BLOCK_ROW_COUNT as isize;
        }
    }

    let mut moves = Vec::new();
    for (row, (point, [nearest, others @ ..])) in
        points.chunks_exact(dimension).zip(&choices).enumerate()
    {
        if surpluses[nearest.index as usize] > 0 {
            let half_squared_distance = compute_dot(point, point) / 2.0 - nearest.score;
            for other in others.iter().filter(|other| surpluses[other.index as usize] < 0) {
                let loss = nearest.score - other.score;
                if loss <= (MAX_DISTANCE_RATIO - 1.0) * half_squared_distance {
                    moves.push((get_sort_key(loss), row as u32, other.index));
                }
            }
        }
    }
    moves.sort_unstable();
    for (_, row, target) in moves {
        let cell = &mut cells[row as usize];
        if surpluses[*cell as usize] > 0 && surpluses[target as usize] < 0 {
            surpluses[*cell as usize] -= 1;
            surpluses[target as usize] += 1;
            *cell = target;
        }
    }
    cells
}
