//! Maintains the id index: `append` sorts the ids of new rows into a run, and `merge` keeps the number
//! of runs logarithmic. See journal/id-index.md.

mod append;
mod merge;

use std::ops::Range;
use std::sync::Arc;

use vlake_catalog::{FenceLease, IdRun, ObjectKind, Operation, RowPosition, RunObject};
use vlake_core::Result;
use vlake_storage::Upload;
use vlake_table::{IdEntry, IdRunEncoder};

use crate::context::Context;
use crate::resources::Resources;
pub use append::append_run;
pub use merge::{merge_runs, select_id_merge, verify_id_run};

/// The entries that one job encodes.
const JOB_ENTRY_COUNT: usize = 1 << 16;

/// Writes one run and commits it.
struct RunWriter {
    resources: Arc<Resources>,
    encoder: IdRunEncoder,
    upload: Upload,
    _lease: FenceLease,
}

impl RunWriter {
    fn new(context: &Context, resources: &Arc<Resources>) -> Result<Self> {
        let head = context.get_head()?;
        let path = head.create_staged_path(ObjectKind::IdRun);
        Ok(Self {
            resources: resources.clone(),
            encoder: IdRunEncoder::new(context.node.options.id_run_fan_out, &path),
            upload: resources.create_upload(&resources.store, &path),
            _lease: context.table.hold_fence(&head),
        })
    }

    /// `produce` is CPU work, and returns the next entries in ascending order.
    async fn write_entries(
        mut self,
        produce: impl FnOnce() -> Vec<IdEntry> + Send + 'static,
    ) -> Result<Self> {
        let mut encoder = self.encoder;
        let encode = move || {
            produce().into_iter().for_each(|entry| encoder.push(entry));
            encoder
        };
        self.encoder = self.resources.compute(encode).await;
        self.upload.write(self.encoder.take_output()).await?;
        Ok(self)
    }

    async fn commit(mut self, context: &Context, positions: Range<RowPosition>) -> Result<()> {
        let (summary, tail) = self.encoder.finish();
        let object = RunObject {
            path: self.upload.get_path().into(),
            size_bytes: summary.size_bytes,
            directory_size_bytes: summary.root_size_bytes,
        };
        self.upload.write(tail).await?;
        self.upload.finish().await?;
        let run = IdRun { object, positions, entry_count: summary.entry_count, keys: summary.keys };
        context.commit(Operation::AddIdRun { run }).await
    }
}
