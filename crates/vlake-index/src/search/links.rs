//! Follows the links of a search's best rows. They travel with the next round, and the rows that the last
//! round of scans finds get rounds of their own.

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, ReadMode};
use vlake_vector::prefetch_line;

use super::query::{MissingSections, Part, Query, Refine, Rows};
use super::ranking::Node;
use super::refine::Source;
use super::round::{Candidate, Probe, Round};
use crate::run::{Link, RefineLayout, find_rows};
use crate::{ClusterId, SectionKind};

/// The bound of a row that a link has reached, and no scan.
pub(super) const LINKED_BOUND: f32 = f32::MAX;
/// The node of a probe that only links reach.
const UNOPENED_NODE: u32 = u32::MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RoundLinks {
    /// Sorted.
    targets: Vec<Link>,
    /// The candidates of earlier rounds, which must not be returned again.
    known_rows: Vec<(FileId, u32)>,
}

impl RoundLinks {
    pub fn select(&self, is_selected: impl Fn(ClusterId) -> bool) -> Self {
        let targets = self.targets.iter().filter(|link| is_selected(link.cluster));
        Self { targets: targets.copied().collect(), known_rows: self.known_rows.clone() }
    }

    pub fn is_known(&self, file_id: FileId, row: u32) -> bool {
        self.known_rows.contains(&(file_id, row))
    }

    pub fn get_targets(&self, cluster: ClusterId) -> &[Link] {
        let targets = &self.targets[self.targets.partition_point(|link| link.cluster < cluster)..];
        &targets[..targets.iter().take_while(|link| link.cluster == cluster).count()]
    }
}

impl Probe {
    pub(super) fn is_opened(&self) -> bool {
        self.node != UNOPENED_NODE
    }
}

/// The coordinator's state.
#[derive(Default)]
pub(super) struct LinkFollower {
    /// Sorted.
    followed_links: Vec<Link>,
    /// The rounds without scans.
    pub hop_count: usize,
}

impl LinkFollower {
    /// The links of the best `count` of `candidates` that lead neither to one of them nor where an earlier
    /// round went.
    pub fn take_links(&mut self, candidates: &[Candidate], count: usize) -> RoundLinks {
        let known_links = candidates.iter().map(|it| Link::new(it.cluster, it.file_id, it.row));
        self.followed_links.extend(known_links);
        self.followed_links.sort_unstable();
        let mut targets: Vec<Link> =
            candidates.iter().take(count).flat_map(|row| &row.links).copied().collect();
        targets.retain(|link| self.followed_links.binary_search(link).is_err());
        targets.sort_unstable();
        targets.dedup();
        self.followed_links.extend(&targets);
        let known_rows = candidates.iter().map(|it| (it.file_id, it.row)).collect();
        RoundLinks { targets, known_rows }
    }
}

impl Round {
    pub fn has_links(&self, cluster: ClusterId) -> bool {
        self.links.as_ref().is_some_and(|links| !links.get_targets(cluster).is_empty())
    }

    /// Adds a probe for each cluster that only `links` reach.
    pub(super) fn add_links(&mut self, links: RoundLinks) {
        let centroid = Node { score: 0.0, radius: 0.0 };
        let create_probe = |link: &Link| Probe {
            cluster: link.cluster,
            node: UNOPENED_NODE,
            centroid,
            is_new: false,
            has_listed_rows: false,
        };
        self.probes.extend(links.targets.iter().map(create_probe));
        self.probes.sort_by_key(|probe| probe.cluster);
        self.probes.dedup_by_key(|probe| probe.cluster);
        self.links = Some(links);
    }
}

impl Query<'_> {
    /// Appends a source for each row of `parts` that a link of `round` reaches.
    pub(super) fn add_linked_sources(
        &self,
        round: &Round,
        parts: &[Part<'_>],
        sources: &mut Vec<Source>,
    ) -> Result<(), MissingSections> {
        let Some(links) = &round.links else { return Ok(()) };
        let mut lookups = Vec::with_capacity(links.targets.len());
        for (part_index, part) in parts.iter().enumerate() {
            let Rows::Segment { scan, refine } = &part.rows else { continue };
            let cluster = round.probes[part.probe_index].cluster;
            for link in links.get_targets(cluster) {
                let range =
                    RefineLayout::new(self.model, cluster, scan.row_count).locate_key(link.key);
                if let Refine::Resident(section) = refine {
                    let window = section.get_bytes(range.clone());
                    window.get(window.len() / 2).into_iter().for_each(prefetch_line);
                }
                lookups.push((part_index, refine, link.key, range));
            }
        }
        let (mut missing, mut buffer) = (MissingSections::default(), Vec::new());
        for (part_index, refine, key, range) in lookups {
            let window = match refine {
                Refine::Resident(section) => Some(section.get_bytes(range)),
                Refine::Cached(reader) => {
                    let ranges = [range];
                    let read = |mode| {
                        buffer.clear();
                        reader.read_ranges(SectionKind::Refine, &ranges, mode, &mut buffer)
                    };
                    let is_read = [ReadMode::NonBlocking, ReadMode::Blocking].into_iter().any(read);
                    is_read.then_some(&buffer[..])
                }
                Refine::Absent => None,
            };
            missing.part_indexes.extend(window.is_none().then_some(part_index));
            let create_source =
                |row| Source { part_index: part_index as u32, rows: row..row + 1, cell: None };
            sources.extend(find_rows(window.unwrap_or_default(), key).map(create_source));
        }
        missing.part_indexes.dedup();
        if missing.part_indexes.is_empty() { Ok(()) } else { Err(missing) }
    }
}
