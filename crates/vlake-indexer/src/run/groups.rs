//! Collects the ids and attribute values of a base run's segments into attribute groups.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use vlake_filter::AttributeId;
use vlake_index::{MAX_GROUP_ROW_COUNT, ValueRows};

use crate::resources::Resources;

pub(super) struct EncodedGroup {
    pub segment_count: usize,
    pub columns: Vec<(AttributeId, Bytes)>,
}

/// Encodes one group while it collects the next.
pub(super) struct GroupEncoder {
    resources: Arc<Resources>,
    /// For the encoding of one group. The rows of the next take far less.
    max_size_bytes: usize,
    segments: Vec<ValueRows>,
    row_count: usize,
    size_bytes: usize,
    running_job: Option<BoxFuture<'static, EncodedGroup>>,
}

impl GroupEncoder {
    pub fn new(resources: Arc<Resources>, max_size_bytes: usize) -> Self {
        let (segments, row_count, size_bytes, running_job) = Default::default();
        Self { resources, max_size_bytes, segments, row_count, size_bytes, running_job }
    }

    /// Returns the next group, at times.
    pub async fn push_segment(&mut self, values: ValueRows) -> Option<EncodedGroup> {
        let mut group = None;
        if self.row_count + values.get_row_count() > MAX_GROUP_ROW_COUNT
            || self.size_bytes + values.get_build_size_bytes() > self.max_size_bytes
        {
            group = self.start_job().await;
        }
        self.row_count += values.get_row_count();
        self.size_bytes += values.get_build_size_bytes();
        self.segments.push(values);
        group
    }

    /// Returns the remaining groups.
    pub async fn finish(mut self) -> Vec<EncodedGroup> {
        [self.start_job().await, self.start_job().await].into_iter().flatten().collect()
    }

    /// Returns the result of the previous job.
    async fn start_job(&mut self) -> Option<EncodedGroup> {
        let group = OptionFuture::from(self.running_job.take()).await;
        let (segments, resources) = (std::mem::take(&mut self.segments), self.resources.clone());
        (self.row_count, self.size_bytes) = (0, 0);
        if !segments.is_empty() {
            let encode = move || EncodedGroup {
                segment_count: segments.len(),
                columns: ValueRows::encode_columns(&segments),
            };
            let job = async move { resources.compute(encode).await };
            self.running_job = Some(self.resources.environment.spawn_scoped(job).boxed());
        }
        group
    }
}
