//! The files of the disk cache that hold a shard's sections. See journal/scale-out.md.
//!
//! Adjacent segments form a *group* of one read's size. A group has one file for its scan sections and one for
//! its refine sections. A section that a search loads while its group's file is absent gets a file of its own.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Priority, ReadMode, Result};
use vlake_index::{Model, RefineSection, ScanSection, SectionKind, SegmentInfo};
use vlake_storage::{CacheKey, DiskCache};
use xxhash_rust::xxh3::xxh3_64;

use super::Shard;
use crate::admission::Context;
use crate::cache::ObjectKey;
use crate::cache::loader::{
    CONCURRENT_READ_COUNT, Loader, Section, format_disk_key, get_range_size, retry_after_damage,
    split_by_size,
};

const KINDS: [SectionKind; 2] = [SectionKind::Scan, SectionKind::Refine];
/// The scan kernels are fastest on whole cache lines.
const SECTION_ALIGNMENT_BYTES: usize = 64;
/// A larger read from the disk could count as slow.
const MAX_READ_SIZE_BYTES: usize = 256 << 10;

pub(crate) fn get_section_range(info: &SegmentInfo, kind: SectionKind) -> &Range<u64> {
    match kind {
        SectionKind::Scan => &info.scan,
        SectionKind::Refine => &info.refine,
    }
}

pub(in crate::cache) struct Group {
    pub segments: Range<usize>,
    /// By the kind of section.
    keys: [CacheKey; 2],
}

pub(crate) struct SegmentFiles {
    pub(in crate::cache) groups: Vec<Group>,
    /// For each segment, its group and the offsets of its sections in the group's files.
    locations: Vec<(u32, [u32; 2])>,
}

/// A section in the file of its group.
#[derive(Clone)]
pub(crate) struct FilePart {
    pub key: CacheKey,
    pub range: Range<usize>,
}

impl FilePart {
    /// Blocks.
    pub(in crate::cache) fn read_bytes(&self, disk: &DiskCache) -> Option<Bytes> {
        let reader = disk.open_reader(&self.key, ReadMode::Blocking)?;
        let mut bytes = Vec::with_capacity(self.range.len());
        let is_read = self.range.clone().step_by(MAX_READ_SIZE_BYTES).all(|start| {
            let range = start..self.range.end.min(start + MAX_READ_SIZE_BYTES);
            reader.read_ranges(&[range], ReadMode::Blocking, &mut bytes)
        });
        is_read.then(|| bytes.into())
    }
}

impl SegmentFiles {
    pub(super) fn new(key: &ObjectKey, segments: &[SegmentInfo], max_group_bytes: u64) -> Self {
        let (mut groups, mut locations) = (Vec::new(), Vec::with_capacity(segments.len()));
        let get_size = |info: &SegmentInfo| get_range_size(&(info.scan.start..info.refine.end));
        for infos in split_by_size(segments, max_group_bytes, get_size) {
            let (start, mut offsets) = (locations.len(), [0; 2]);
            for info in infos {
                locations.push((groups.len() as u32, offsets));
                for kind in KINDS {
                    offsets[kind as usize] += get_range_size(get_section_range(info, kind)) as u32;
                }
            }
            // No section has such an offset. A process with another group size finds no file.
            let create_key = |kind| {
                let name =
                    [start as u64, locations.len() as u64, kind as u64].map(u64::to_le_bytes);
                CacheKey::new(key.table_uuid, &key.path, xxh3_64(name.as_flattened()) | 1 << 63)
            };
            groups.push(Group { keys: KINDS.map(create_key), segments: start..locations.len() });
        }
        Self { groups, locations }
    }

    pub(in crate::cache) fn has_all_refines(&self, disk: &DiskCache) -> bool {
        self.groups.iter().all(|group| disk.contains(&group.keys[SectionKind::Refine as usize]))
    }
}

/// What a load for residency does with the refine sections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::cache) enum RefineUse {
    /// A later load gets them.
    Skip,
    /// They go to the disk cache, if the node has one.
    Store,
    Keep,
}

impl RefineUse {
    /// The sections that the load reads.
    pub fn list_kinds(self) -> &'static [SectionKind] {
        if self == Self::Skip { &[SectionKind::Scan] } else { &KINDS }
    }
}

/// Reads the groups of one shard.
#[derive(Clone, Copy)]
pub(in crate::cache) struct GroupLoader<'a> {
    pub context: &'a Context<'a>,
    pub loader: &'a Loader,
    pub model: &'a Arc<Model>,
    pub shard: &'a Shard,
    /// Whether the sections may evict others from a full disk cache. Those of a run that is not
    /// published yet would evict what searches need.
    pub may_evict: bool,
}

impl Shard {
    #[inline]
    pub fn locate_section(&self, segment_index: usize, kind: SectionKind) -> FilePart {
        let (group, offsets) = self.files.locations[segment_index];
        let range = get_section_range(&self.directory.get_segments()[segment_index], kind);
        let start = offsets[kind as usize] as usize;
        FilePart {
            key: self.files.groups[group as usize].keys[kind as usize],
            range: start..start + get_range_size(range) as usize,
        }
    }

    /// The key of the section's own file.
    pub fn format_section_key(&self, segment_index: usize, kind: SectionKind) -> CacheKey {
        format_disk_key(
            &self.key,
            get_section_range(&self.directory.get_segments()[segment_index], kind),
        )
    }

    pub fn has_refine_on_disk(&self, loader: &Loader, segment_index: usize) -> bool {
        loader.disk.as_ref().is_some_and(|disk| {
            disk.contains(&self.locate_section(segment_index, SectionKind::Refine).key)
                || disk.contains(&self.format_section_key(segment_index, SectionKind::Refine))
        })
    }
}

type Sections = (Vec<ScanSection>, Vec<RefineSection>);

impl GroupLoader<'_> {
    fn get_infos(&self, group: &Group) -> &[SegmentInfo] {
        &self.shard.directory.get_segments()[group.segments.clone()]
    }

    pub fn measure_bytes(&self, group: &Group, kind: SectionKind) -> u64 {
        self.get_infos(group).iter().map(|info| get_range_size(get_section_range(info, kind))).sum()
    }

    pub fn is_on_disk(&self, group: &Group, kind: SectionKind) -> bool {
        self.loader.disk.as_ref().is_some_and(|disk| disk.contains(&group.keys[kind as usize]))
    }

    /// Leaves what it reads from the store in the disk cache. The second list is empty unless `refine_use` keeps it.
    pub async fn load_group(&self, group: &Group, refine_use: RefineUse) -> Result<Sections> {
        if (refine_use == RefineUse::Skip || self.is_on_disk(group, SectionKind::Refine))
            && let Some(scans) = self.read_file(group, SectionKind::Scan).await
            && let Some(refines) = match refine_use {
                RefineUse::Keep => self.read_file(group, SectionKind::Refine).await,
                _ => Some(Vec::new()),
            }
            && let Ok(sections) = self.open_sections(group, [scans, refines], refine_use).await
        {
            return Ok(sections);
        }
        self.read_from_store(group, refine_use.list_kinds(), refine_use).await
    }

    /// Completes a load that has skipped the refine sections.
    pub async fn store_refines(&self, group: &Group) -> Result<()> {
        if !self.is_on_disk(group, SectionKind::Refine) {
            self.read_from_store(group, &[SectionKind::Refine], RefineUse::Store).await?;
        }
        Ok(())
    }

    async fn read_file(&self, group: &Group, kind: SectionKind) -> Option<Vec<Bytes>> {
        let disk = self.loader.disk.clone().filter(|_| self.is_on_disk(group, kind))?;
        // After a swap, all nodes move sections from their disks into memory at once.
        let key = group.keys[kind as usize];
        let read = move || disk.read_value_at_priority(&key, Priority::Background);
        let compute = self.context.resources.environment.get_compute();
        let bytes = self.loader.run_disk_reads(compute.run(Priority::Background, read)).await??;
        let slice_section = |index| bytes.slice(self.shard.locate_section(index, kind).range);
        (bytes.len() as u64 == self.measure_bytes(group, kind))
            .then(|| group.segments.clone().map(slice_section).collect())
    }

    async fn read_from_store(
        &self,
        group: &Group,
        kinds: &[SectionKind],
        refine_use: RefineUse,
    ) -> Result<Sections> {
        let read = || async {
            let mut sections = self.read_sections(self.get_infos(group), kinds).await?;
            if refine_use != RefineUse::Keep && self.loader.disk.is_none() {
                sections[SectionKind::Refine as usize].clear();
            }
            Ok((self.open_sections(group, sections.clone(), refine_use).await?, sections))
        };
        let (opened, sections) = retry_after_damage(&self.shard.key.path, read).await?;
        let size_bytes: u64 = kinds.iter().map(|&kind| self.measure_bytes(group, kind)).sum();
        let has_capacity =
            |disk: &DiskCache| disk.get_used_bytes() + 2 * size_bytes <= disk.get_capacity_bytes();
        if let Some(disk) =
            self.loader.disk.clone().filter(|disk| self.may_evict || has_capacity(disk))
        {
            let files =
                group.keys.into_iter().zip(sections).filter(|(_, sections)| !sections.is_empty());
            let (job_disk, model) = (disk.clone(), self.model.clone());
            let write = move || {
                for (key, sections) in files {
                    job_disk.write_value(&key, &sections.concat());
                }
                // The eviction after a purge waits for this, also if the load has not.
                drop(model);
            };
            // Not on an idle thread, which could starve while it holds a lock of the file system.
            let compute = self.context.resources.environment.get_compute();
            disk.run_unless_hung(compute.run_disk_job(write)).await;
        }
        Ok(opened)
    }

    /// The two kinds alternate in the object, so both take one read, and one of them a read for each segment.
    async fn read_sections(
        &self,
        infos: &[SegmentInfo],
        kinds: &[SectionKind],
    ) -> Result<[Vec<Bytes>; 2]> {
        let read_range = |range| self.loader.read_range(self.context, &self.shard.key.path, range);
        let mut sections = [Vec::new(), Vec::new()];
        if let &[kind] = kinds {
            let ranges: Vec<_> =
                infos.iter().map(|info| get_section_range(info, kind).clone()).collect();
            let reads: Vec<_> = ranges.into_iter().map(read_range).collect();
            sections[kind as usize] =
                stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
            return Ok(sections);
        }
        let start = infos[0].scan.start;
        let bytes = read_range(start..infos[infos.len() - 1].refine.end).await?;
        for (info, kind) in infos.iter().flat_map(|info| KINDS.map(|kind| (info, kind))) {
            let range = get_section_range(info, kind);
            sections[kind as usize]
                .push(bytes.slice((range.start - start) as usize..(range.end - start) as usize));
        }
        Ok(sections)
    }

    /// Also verifies the refine sections that it does not keep.
    async fn open_sections(
        &self,
        group: &Group,
        [scans, refines]: [Vec<Bytes>; 2],
        refine_use: RefineUse,
    ) -> Result<Sections> {
        let (model, infos) = (self.model.clone(), self.get_infos(group).to_vec());
        let open = move || {
            let keeps_refine = refine_use == RefineUse::Keep;
            let scans = open_all(&model, &infos, copy_aligned(&scans))?;
            let refines = if keeps_refine { copy_aligned(&refines) } else { refines };
            let mut refines = open_all(&model, &infos, refines)?;
            refines.retain(|_| keeps_refine);
            Ok((scans, refines))
        };
        self.context.compute(open).await
    }
}

fn open_all<S: Section>(model: &Model, infos: &[S::Info], sections: Vec<Bytes>) -> Result<Vec<S>> {
    infos.iter().zip(sections).map(|(info, bytes)| S::open(model, info, bytes)).collect()
}

/// Copies `sections` into one aligned buffer, which frees the rest of the read that held them.
fn copy_aligned(sections: &[Bytes]) -> Vec<Bytes> {
    let size_bytes: usize = sections.iter().map(Bytes::len).sum();
    let mut buffer: Vec<u8> = Vec::with_capacity(size_bytes + SECTION_ALIGNMENT_BYTES);
    let padding_bytes = buffer.as_ptr().align_offset(SECTION_ALIGNMENT_BYTES);
    buffer.resize(padding_bytes, 0);
    for section in sections {
        buffer.extend_from_slice(section);
    }
    let mut remainder = Bytes::from(buffer).slice(padding_bytes..);
    sections.iter().map(|section| remainder.split_to(section.len())).collect()
}
