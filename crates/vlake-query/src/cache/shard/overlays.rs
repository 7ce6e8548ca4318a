//! The delta rows of a range of clusters.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use vlake_catalog::{DeltaRun, FileSet, Snapshot};
use vlake_core::{FileId, Result};
use vlake_index::{ClusterId, Entries, Entry, Model, Overlay, OverlayAttributes};

use super::entry_log::{EntryLog, FullPages};

/// The part of a delta that was appended before this node saw its commit.
struct AnnouncedDelta {
    path: Arc<str>,
    file_ids: Range<FileId>,
    /// Outlasts the merge that removes `path` from the generation.
    is_published: AtomicBool,
}

impl AnnouncedDelta {
    fn is_published(&self) -> bool {
        self.is_published.load(Ordering::Relaxed)
    }

    fn is_replaced_by(&self, delta: &DeltaRun) -> bool {
        delta.file_ids.start < self.file_ids.end
            && self.file_ids.start < delta.file_ids.end
            && delta.object.path != self.path
    }
}

/// Whether `snapshot` records the delta at `path`, which covers `file_id`.
fn has_delta(snapshot: &Snapshot, path: &str, file_id: FileId) -> bool {
    let deltas = snapshot.get_generation().map_or(&[][..], |generation| &generation.deltas);
    let index = deltas.partition_point(|delta| delta.file_ids.end <= file_id);
    deltas.get(index).is_some_and(|delta| *delta.object.path == *path)
}

/// The rows of the files `file_ids`, which start where the base run ends. A clone shares nearly all
/// memory.
///
/// A merge keeps the entries of published deltas, so it leaves the content valid. A delta that is never
/// published can differ from the published one: in the files that it omits and, once the table has had
/// a purge, in the deleted rows whose values it erases.
#[derive(Clone)]
pub(crate) struct Overlays {
    pub file_ids: Range<FileId>,
    omitted_files: FileSet,
    announced_deltas: Vec<Arc<AnnouncedDelta>>,
    pub entries: EntryLog,
    pub attributes: OverlayAttributes,
    clusters: Range<ClusterId>,
    /// For each of `clusters`, or empty while none has a row.
    overlays: Arc<Vec<Option<Arc<Overlay>>>>,
    overlay_bytes: u64,
}

impl Overlays {
    pub(super) fn new(
        clusters: Range<ClusterId>,
        file_id_start: FileId,
        entries: EntryLog,
    ) -> Self {
        Self {
            file_ids: file_id_start..file_id_start,
            omitted_files: FileSet::default(),
            announced_deltas: Vec::new(),
            entries,
            attributes: OverlayAttributes::new(false),
            clusters,
            overlays: Arc::default(),
            overlay_bytes: 0,
        }
    }

    pub(super) fn create_empty(&self) -> Self {
        Self::new(self.get_clusters(), self.file_ids.start, self.entries.create_empty())
    }

    /// Records which of the announced deltas `snapshot` has. All clones share the result.
    pub(in crate::cache) fn confirm_deltas(&self, snapshot: &Snapshot) {
        for announced in self.announced_deltas.iter().filter(|it| !it.is_published()) {
            if has_delta(snapshot, &announced.path, announced.file_ids.start) {
                announced.is_published.store(true, Ordering::Relaxed);
            }
        }
    }

    /// Whether one of `deltas` may have other entries for a file that is here. `snapshot` is that of
    /// the view which reads them.
    pub(in crate::cache) fn contradicts(&self, snapshot: &Snapshot, deltas: &[DeltaRun]) -> bool {
        if snapshot.get_purge().is_some() {
            self.confirm_deltas(snapshot);
            let mut unconfirmed = self.announced_deltas.iter().filter(|it| !it.is_published());
            if unconfirmed.any(|it| deltas.iter().any(|delta| it.is_replaced_by(delta))) {
                return true;
            }
        }
        deltas.iter().any(|DeltaRun { file_ids, omitted_files, .. }| {
            !(omitted_files.is_empty() && self.omitted_files.is_empty())
                && omitted_files.intersect(&self.file_ids) != self.omitted_files.intersect(file_ids)
        })
    }

    /// Records that all blocks of `delta` are appended.
    pub(super) fn complete_delta(&mut self, snapshot: &Snapshot, delta: &DeltaRun) {
        self.announced_deltas.retain(|announced| !announced.is_published());
        if !has_delta(snapshot, &delta.object.path, delta.file_ids.start) {
            self.announced_deltas.push(Arc::new(AnnouncedDelta {
                path: delta.object.path.clone(),
                file_ids: self.file_ids.end..delta.file_ids.end,
                is_published: AtomicBool::new(false),
            }));
        }
        if !delta.omitted_files.is_empty() {
            let omitted_files = delta.omitted_files.intersect(&(self.file_ids.end..FileId::MAX));
            self.omitted_files = self.omitted_files.join(omitted_files.iterate_ranges());
        }
        self.file_ids.end = delta.file_ids.end;
    }

    #[inline]
    pub fn get(&self, cluster: ClusterId) -> Option<&Overlay> {
        self.overlays.get((cluster - self.clusters.start) as usize)?.as_deref()
    }

    pub fn get_clusters(&self) -> Range<ClusterId> {
        self.clusters.clone()
    }

    /// The memory without the pages of `entries`.
    pub fn get_code_bytes(&self) -> u64 {
        let size_bytes = size_of_val(&self.overlays[..]) + self.attributes.get_size_bytes();
        self.overlay_bytes + size_bytes as u64 + self.entries.get_fixed_bytes()
    }

    /// The memory of the pages of `entries`.
    pub fn get_entry_bytes(&self) -> u64 {
        u64::from(self.entries.is_in_memory()) * self.entries.get_page_bytes()
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.get_code_bytes() + self.get_entry_bytes()
    }

    /// A block may hold other clusters too, and a merged delta holds files that are here already.
    /// Returns the new pages of `entries`.
    pub(super) fn append_blocks(&mut self, model: &Model, blocks: &[Entries]) -> Result<FullPages> {
        let is_new = |entry: &Entry<'_>| {
            entry.file_id >= self.file_ids.end && self.clusters.contains(&entry.cluster)
        };
        let entries: Vec<_> = blocks.iter().flat_map(Entries::iter).filter(is_new).collect();
        let (numbers, pages) = self.entries.extend(&entries)?;
        let (mut numbers, mut rows) = (numbers.into_iter(), Vec::with_capacity(entries.len()));
        for group in entries.chunk_by(|left, right| left.cluster == right.cluster) {
            let overlays = Arc::make_mut(&mut self.overlays);
            overlays.resize(self.clusters.len(), None);
            let overlay = &mut overlays[(group[0].cluster - self.clusters.start) as usize];
            self.overlay_bytes -= overlay.as_ref().map_or(0, |it| it.get_size_bytes() as u64);
            let overlay = Arc::make_mut(overlay.get_or_insert_default());
            rows.extend((overlay.count_rows(FileId::MAX) as u32..).zip(group.iter().copied()));
            overlay.extend(model, numbers.by_ref().take(group.len()).zip(group.iter().copied()));
            self.overlay_bytes += overlay.get_size_bytes() as u64;
        }
        self.attributes.extend(&rows);
        Ok(pages)
    }
}
