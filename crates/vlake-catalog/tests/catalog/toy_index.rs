//! A stand-in for the writer, the indexer and the query path that follows the catalog's contract.
//! Its objects are lists of rows, so a test sees every row that is lost, repeated or resurrected.

use std::ops::Range;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vlake_catalog::{
    BaseExtension, BuildOutput, DataFile, DeletionVectors, DeltaRun, ObjectKind, ObjectRef,
};
use vlake_catalog::{Operation, RunObject, Snapshot};
use vlake_core::{FileId, Result, RowIdRef};
use vlake_storage::Store;

pub const SHARD_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row {
    pub file_id: FileId,
    pub position: u32,
    pub id: i64,
}

impl Row {
    fn get_shard(&self) -> usize {
        self.position as usize % SHARD_COUNT
    }

    fn is_hidden(&self, snapshot: &Snapshot) -> bool {
        snapshot.is_hidden(RowIdRef::Int64(self.id), self.file_id, self.position)
    }
}

pub struct ToyIndex {
    pub store: Arc<dyn Store>,
}

impl ToyIndex {
    async fn write(&self, path: Arc<str>, value: &(impl Serialize + ?Sized)) -> Result<ObjectRef> {
        let content = postcard::to_stdvec(value).unwrap();
        let size_bytes = content.len() as u64;
        self.store.put(&path, content.into()).await?;
        Ok(ObjectRef { path, size_bytes })
    }

    async fn write_run(&self, path: Arc<str>, rows: &[Row]) -> Result<RunObject> {
        let ObjectRef { path, size_bytes } = self.write(path, rows).await?;
        Ok(RunObject { path, size_bytes, directory_size_bytes: 0 })
    }

    async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<Vec<T>> {
        Ok(postcard::from_bytes(&self.store.get(path).await?).unwrap())
    }

    pub async fn write_file(&self, path: Arc<str>, ids: &[i64]) -> Result<DataFile> {
        let ObjectRef { path, size_bytes } = self.write(path, ids).await?;
        let row_count = ids.len() as u32;
        Ok(DataFile { path, size_bytes, row_count, layout: "layout".into(), ..Default::default() })
    }

    pub async fn stage_file(&self, seen: &Snapshot, ids: &[i64]) -> Result<DataFile> {
        let file = self.write_file(seen.create_staged_path(ObjectKind::DataFile), ids).await?;
        let index = self.write(seen.create_staged_path(ObjectKind::FileIndex), ids).await?;
        Ok(DataFile { index: Some(index), ..file })
    }

    /// Reads each file through its index if it has one.
    async fn read_files(&self, snapshot: &Snapshot, file_ids: Range<FileId>) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for (file, file_id) in snapshot.get_files(file_ids.clone()).await?.iter().zip(file_ids) {
            if snapshot.get_removed_files().contains(file_id) {
                continue;
            }
            let ids =
                self.read(file.index.as_ref().map_or(&file.path, |index| &index.path)).await?;
            rows.extend(ids.into_iter().zip(0..).map(|(id, position)| Row {
                file_id,
                position,
                id,
            }));
        }
        Ok(rows)
    }

    async fn read_shard(&self, snapshot: &Snapshot, shard: usize, end: FileId) -> Result<Vec<Row>> {
        let generation = snapshot.get_generation().unwrap();
        let mut rows: Vec<Row> = self.read(&generation.bases[shard].object.path).await?;
        for delta in generation.get_shard_deltas(shard).iter().filter(|it| it.file_ids.end <= end) {
            let entries: Vec<Row> = self.read(&delta.object.path).await?;
            rows.extend(entries.into_iter().filter(|row| row.get_shard() == shard));
        }
        Ok(rows)
    }

    async fn read_undeleted_rows(&self, snapshot: &Snapshot, end: FileId) -> Result<Vec<Row>> {
        let vectors = snapshot.get_deletion_vectors(0..end).await?;
        let mut rows = self.read_files(snapshot, 0..end).await?;
        rows.retain(|row| vectors.get(&row.file_id).is_none_or(|it| !it.contains(row.position)));
        Ok(rows)
    }

    /// Reads the live rows as a search does and as an exact scan does, and requires them to be equal.
    pub async fn read_live_rows(&self, snapshot: &Snapshot) -> Result<Vec<Row>> {
        let (covered_end, end) = (snapshot.get_covered_end(), snapshot.get_next_file_id());
        let mut searched = self.read_files(snapshot, covered_end..end).await?;
        assert_eq!(searched.len() as u64, snapshot.get_uncovered_row_count());
        for shard in 0..snapshot.get_generation().map_or(0, |generation| generation.bases.len()) {
            searched.extend(self.read_shard(snapshot, shard, end).await?);
        }
        searched.retain(|row| !row.is_hidden(snapshot));
        searched.sort();
        let mut scanned = self.read_undeleted_rows(snapshot, end).await?;
        scanned.retain(|row| !row.is_hidden(snapshot));
        assert_eq!(searched, scanned, "{snapshot:?}");
        Ok(searched)
    }

    async fn write_delta(
        &self,
        seen: &Snapshot,
        path: Arc<str>,
        ids: Range<FileId>,
    ) -> Result<DeltaRun> {
        let rows = self.read_files(seen, ids.clone()).await?;
        let (object, row_count) = (self.write_run(path, &rows).await?, rows.len() as u64);
        Ok(DeltaRun {
            omitted_files: Default::default(),
            object,
            file_ids: ids,
            row_count,
            squared_error_sum: 0.0,
            outlying_clusters: Default::default(),
        })
    }

    pub async fn stage_delta(&self, seen: &Snapshot, file_ids: Range<FileId>) -> Result<Operation> {
        let path = seen.create_staged_path(ObjectKind::DeltaRun);
        let delta = self.write_delta(seen, path, file_ids).await?;
        Ok(Operation::PublishDeltas {
            generation: seen.get_generation().unwrap().number,
            deltas: vec![delta],
        })
    }

    pub async fn stage_merge(&self, seen: &Snapshot, indexes: Range<usize>) -> Result<Operation> {
        let generation = seen.get_generation().unwrap();
        let deltas = &generation.deltas[indexes];
        let file_ids = deltas[0].file_ids.start..deltas[deltas.len() - 1].file_ids.end;
        let path = seen.create_staged_path(ObjectKind::DeltaRun);
        let output = self.write_delta(seen, path, file_ids).await?;
        let inputs = deltas.iter().map(|delta| delta.object.path.clone()).collect();
        Ok(Operation::MergeDeltas { generation: generation.number, inputs, output })
    }

    /// Removes the hidden rows, and writes their positions to `path`.
    async fn drop_hidden_rows(
        snapshot: &Snapshot,
        rows: &mut Vec<Row>,
        path: Arc<str>,
    ) -> Result<Option<ObjectRef>> {
        let mut vectors = DeletionVectors::new();
        for row in rows.extract_if(.., |row| row.is_hidden(snapshot)) {
            vectors.entry(row.file_id).or_default().insert(row.position);
        }
        if vectors.is_empty() {
            return Ok(None);
        }
        snapshot.write_deletion_vectors(path, &vectors).await.map(Some)
    }

    pub async fn stage_fold(&self, seen: &Snapshot, shard: usize) -> Result<Operation> {
        let generation = seen.get_generation().unwrap();
        let (round, base) = (generation.fold_round.unwrap(), &generation.bases[shard]);
        let mut rows = self.read_shard(seen, shard, round.file_id_end).await?;
        let path = seen.create_staged_path(ObjectKind::DeletionVectors);
        let deletion_vectors = Self::drop_hidden_rows(seen, &mut rows, path).await?;
        let row_count = rows.len() as u64;
        let mut object = base.object.clone();
        if deletion_vectors.is_some() || row_count != base.row_count {
            object = self.write_run(seen.create_staged_path(ObjectKind::BaseRun), &rows).await?;
        }
        Ok(Operation::FoldShard {
            generation: generation.number,
            round: round.snapshot,
            shard,
            applied_snapshot: seen.get_id(),
            object,
            row_count,
            deletion_vectors,
        })
    }

    /// Takes the deletion vectors from `early` and the tombstones from `late`, as two tasks may.
    /// Catches up with half of the later files.
    pub async fn stage_generation(&self, early: &Snapshot, late: &Snapshot) -> Result<Operation> {
        let build = early.get_build().unwrap();
        let create_path = |kind| early.create_build_path(build.id, kind);
        let spill_path = format!("{}/spill", early.get_scratch_directory(build.id));
        let rows = self.read_undeleted_rows(early, build.file_id_end).await?;
        self.write(spill_path.as_str().into(), &rows).await?;
        let mut rows: Vec<Row> = self.read(&spill_path).await?;
        let path = create_path(ObjectKind::DeletionVectors);
        let deletion_vectors = Vec::from_iter(Self::drop_hidden_rows(late, &mut rows, path).await?);
        let mut bases = Vec::new();
        for shard in 0..SHARD_COUNT {
            let rows: Vec<Row> =
                rows.iter().copied().filter(|row| row.get_shard() == shard).collect();
            let object = self.write_run(create_path(ObjectKind::BaseRun), &rows).await?;
            bases.push((object, rows.len() as u64));
        }
        let mut deltas = Vec::new();
        let file_ids = build.file_id_end..build.file_id_end.midpoint(late.get_next_file_id());
        if !file_ids.is_empty() {
            deltas.push(self.write_delta(late, create_path(ObjectKind::DeltaRun), file_ids).await?);
        }
        let model = self.write(create_path(ObjectKind::Model), "model").await?;
        let extension = BaseExtension::default();
        let output = BuildOutput {
            model,
            cell_map: None,
            search_effort: 1.0,
            outlying_clusters: Default::default(),
            calibration: Default::default(),
            bases,
            extension,
            deltas,
            deletion_vectors,
        };
        Ok(Operation::PublishGeneration { build_id: build.id, output })
    }
}
