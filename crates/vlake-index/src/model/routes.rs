//! The candidate clusters of rows, which one pass of a build finds and the later ones reuse.
//!
//! In a large tree, finding them takes most of a pass. See journal/kept-routes.md.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Error, FileId, Result};
use vlake_vector::Match;

use super::{CANDIDATE_COUNT, Candidates, Model, SourceRow};
use crate::ClusterId;

const FORMAT: Format = Format { name: "row routes", magic: *b"VLRT", version: 1 };

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Route {
    file_id: FileId,
    row: u32,
    clusters: [ClusterId; CANDIDATE_COUNT],
    scores: [f32; CANDIDATE_COUNT],
}

/// The routes of rows in (file, row) order.
#[derive(Default)]
pub struct Routes {
    bytes: Vec<u8>,
}

/// Where an encoder gets the candidate clusters of its rows.
pub enum Routing<'a> {
    Compute,
    /// Computes them, and appends them.
    Record(&'a mut Routes),
    /// Computes them only if a row has no route.
    Reuse(&'a Routes),
}

impl Routes {
    pub const ROW_SIZE_BYTES: usize = size_of::<Route>();

    pub fn with_capacity(row_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(row_count * Self::ROW_SIZE_BYTES + TRAILER_SIZE_BYTES) }
    }

    pub fn append(&mut self, other: &Self) {
        self.bytes.extend_from_slice(&other.bytes);
    }

    pub fn encode(self) -> Bytes {
        FORMAT.seal(self.bytes)
    }

    pub fn decode(model: &Model, object: Bytes) -> Result<Self> {
        let payload = FORMAT.open(&object)?;
        let is_valid = |&Route { clusters, .. }: &Route| {
            clusters.iter().all(|&cluster| (cluster as usize) < model.get_cluster_count())
        };
        if !bytemuck::try_cast_slice(payload).is_ok_and(|routes| routes.iter().all(is_valid)) {
            return Err(Error::corrupt("row routes do not match the index model"));
        }
        let size_bytes = payload.len();
        let mut bytes = Vec::from(object);
        bytes.truncate(size_bytes);
        Ok(Self { bytes })
    }

    pub(super) fn push_rows(&mut self, rows: &[SourceRow<'_>], candidates: &[Candidates]) {
        for (&SourceRow { file_id, row, .. }, candidates) in rows.iter().zip(candidates) {
            let (clusters, scores) = (candidates.map(|it| it.index), candidates.map(|it| it.score));
            self.bytes.extend_from_slice(bytemuck::bytes_of(&Route {
                file_id,
                row,
                clusters,
                scores,
            }));
        }
    }

    /// `None` unless all of `rows`, which are in (file, row) order, have a route.
    pub(super) fn find_candidates(&self, rows: &[SourceRow<'_>]) -> Option<Vec<Candidates>> {
        let (routes, first): (&[Route], _) = (bytemuck::cast_slice(&self.bytes), rows.first()?);
        let start = routes.partition_point(|it| (it.file_id, it.row) < (first.file_id, first.row));
        let mut routes = routes[start..].iter();
        let find_row = |row: &SourceRow<'_>| {
            let position = (row.file_id, row.row);
            let route = routes.find(|it| (it.file_id, it.row) >= position)?;
            let Route { file_id, row, clusters, scores } = *route;
            let create_match = |rank: usize| Match { index: clusters[rank], score: scores[rank] };
            ((file_id, row) == position).then(|| std::array::from_fn(create_match))
        };
        rows.iter().map(find_row).collect()
    }
}
