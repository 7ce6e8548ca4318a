//! Corrects the strata of a table that cannot commit. See journal/bugs/recall/read-only-table-cannot-correct-its-effort.md.
//!
//! The calibrating node holds the corrected classes in memory, and returns them to each node whose traffic report lacks
//! them. They are committed once the table is writable.

use std::sync::Arc;

use bytes::Bytes;
use vlake_core::Result;
use vlake_index::{FULL_CURVE_QUERY_COUNT, Membership, PROMISED_RECALL, TrafficClasses};
use xxhash_rust::xxh3::xxh3_64;

use super::history::Failure;
use super::learner::Learner;
use super::learners::TableLearning;
use super::measurer::Measurer;
use crate::admission::{Context, MeasurementPriority};
use crate::cache::{CorrectedClasses, IndexView, TableState};
use crate::recall::RecallMonitor;
use crate::search::load_calibrated_path;

/// The path of the committed classes, and the encoding of their corrected copy.
pub(super) type EncodedCorrection = (Arc<str>, Bytes);

fn get_classes_path(index: &IndexView) -> Option<&Arc<str>> {
    index.generation.calibration.classes.as_ref().map(|it| &it.classes.path)
}

impl RecallMonitor {
    /// Returns `false` if the table is writable, or has no classes.
    pub(super) async fn correct_locally(
        &self,
        table: &Arc<TableState>,
        learning: &Arc<TableLearning>,
        membership: Membership,
        failure: &Failure,
    ) -> Result<bool> {
        // A concurrent correction of another stratum would overwrite this one.
        let _lock = learning.learner.lock().await;
        let is_read_only = !table.handle.is_writable().await?;
        let view = table.get_view(&self.searcher.cache, &table.handle.get_cached_head()?);
        let Some(index) = view.index.clone().filter(|_| is_read_only) else { return Ok(false) };
        let (searcher, learning, table) = (self.searcher.clone(), learning.clone(), table.clone());
        let measurer = Measurer { searcher, learning, table, view, index };
        let (context, index) = (self.create_correction_context(), &measurer.index);
        let Some(path) = load_calibrated_path(&context, index, Some(PROMISED_RECALL), true).await?
        else {
            return Ok(false);
        };
        let mut learner = Learner::default();
        learner.measured.classes = TrafficClasses::clone(&path.classes);
        learner.correct_stratum(&measurer, membership, failure).await?;
        let classes = Arc::new(learner.measured.classes);
        let hash_classes = move || CorrectedClasses { hash: xxh3_64(&classes.encode()), classes };
        index.set_corrected_classes(context.compute(hash_classes).await);
        Ok(true)
    }

    /// Returns `None` unless `index` has corrected classes with another hash than `known_hash`.
    pub(super) async fn encode_correction(
        &self,
        index: Option<&IndexView>,
        known_hash: Option<u64>,
    ) -> Option<EncodedCorrection> {
        let corrected = index?.get_corrected_classes().filter(|it| Some(it.hash) != known_hash)?;
        let (path, context) = (get_classes_path(index?)?.clone(), self.create_correction_context());
        Some((path, context.compute(move || corrected.classes.encode()).await))
    }

    /// Does nothing if `index` has other committed classes than the calibrating node.
    pub(super) async fn apply_correction(
        &self,
        index: &IndexView,
        (path, bytes): EncodedCorrection,
    ) -> Result<()> {
        if get_classes_path(index) == Some(&path) {
            let dimension = index.snapshot.get_settings().dimension;
            let decode = move || {
                let classes = Arc::new(TrafficClasses::decode(&bytes, dimension)?);
                Result::<_>::Ok(CorrectedClasses { classes, hash: xxh3_64(&bytes) })
            };
            index.set_corrected_classes(self.create_correction_context().compute(decode).await?);
        }
        Ok(())
    }

    /// A correction must not wait for idle cores.
    fn create_correction_context(&self) -> Context<'_> {
        Context::for_measurement(&self.searcher.resources, MeasurementPriority::Sliced)
    }
}

impl Learner {
    /// Commits the corrections from the time when the table was read-only. Returns whether there were any.
    pub async fn commit_local_corrections(&mut self, measurer: &Measurer) -> Result<bool> {
        let Some(corrected) = measurer.index.get_corrected_classes() else { return Ok(false) };
        self.measured.classes = TrafficClasses::clone(&corrected.classes);
        for membership in self.measured.list_measured_strata() {
            self.measured.samples.needed_counts.insert(membership, FULL_CURVE_QUERY_COUNT);
        }
        self.commit_classes(measurer).await.map(|()| true)
    }
}
