//! The classes of queries that take the calibrated path.

use vlake_api::{CalibrateRequest, CalibrateResponse, ClassRecallStatus};
use vlake_catalog::{ClassSummary, Snapshot};
use vlake_core::Result;

use crate::Node;

impl Node {
    /// Has no deadline: it takes a few conservative searches' time for each of some hundred queries.
    pub async fn calibrate_table(
        &self,
        table: &str,
        request: CalibrateRequest,
    ) -> Result<CalibrateResponse> {
        let table = self.get_catalog().open_table(table).await?;
        let pending_count =
            self.shared.query_engine.learn_queries(&table.get_fresh_head().await?, request).await?;
        let head = table.get_fresh_head().await?;
        let classes = self.describe_learned_classes(&head).await;
        Ok(CalibrateResponse {
            snapshot: head.get_id(),
            classes,
            pending_query_count: pending_count as u64,
        })
    }

    pub(crate) async fn describe_learned_classes(&self, head: &Snapshot) -> Vec<ClassRecallStatus> {
        let classes = head.get_generation().and_then(|it| it.calibration.classes.as_ref());
        let Some(classes) = classes else { return Vec::new() };
        let audits = self.shared.query_engine.request_class_audits(head).await;
        let describe_class = |class: &ClassSummary| ClassRecallStatus {
            name: ClassSummary::format_name(class.index),
            query_count: class.query_count as u64,
            recall: class.recall,
            search_effort: class.search_effort,
            search_share: Some(self.shared.query_engine.get_class_share(head, class.index)),
            audit: audits.get(&class.index).copied(),
        };
        classes.summaries.iter().map(describe_class).collect()
    }
}
