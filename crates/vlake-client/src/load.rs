//! The calls of a load, which `docs/api.md` describes.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder};
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep};
use vlake_api::*;

use crate::{Client, Result, attach_rows};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Client {
    /// Begins the load `key`, or resumes it. No part of an earlier epoch commits afterwards. An
    /// upsert waits for the loads that block it, while each of them commits once in the retry timeout.
    pub async fn open_load(
        &self,
        table: &str,
        key: &str,
        request: &OpenLoadRequest,
    ) -> Result<LoadStatus> {
        let (mut earlier_loads, mut check_time) = (None::<Vec<_>>, Instant::now());
        loop {
            let builder = self.create_load_request(Method::POST, table, &[key]);
            let error = match self.connection.write(builder.json(request), None).await {
                Err(error)
                    if request.upsert && error.get_code() == Some(ErrorCode::LoadConflict) =>
                {
                    error
                }
                result => return result,
            };
            if Instant::now() >= check_time {
                let mut loads = self.list_loads(table).await?.loads;
                loads
                    .retain(|it| it.epoch.is_some() && it.next_row < it.row_count && it.key != key);
                let has_no_progress = |earlier: Vec<_>| {
                    earlier == loads || loads.iter().any(|it| earlier.contains(it))
                };
                if earlier_loads.is_some_and(has_no_progress) {
                    return Err(error);
                }
                (earlier_loads, check_time) =
                    (Some(loads), Instant::now() + self.connection.retry_timeout);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Commits the rows of `load` that begin at the offset `first_row` of its input. Fails with
    /// `PartOutOfOrder` if the earlier rows do not commit soon.
    pub async fn write_load_part(
        &self,
        table: &str,
        load: &LoadStatus,
        first_row: u64,
        (format, body): (RowFormat, Bytes),
        idempotency_key: &str,
    ) -> Result<WriteResponse> {
        let request = self.create_write(table, if load.upsert { "upsert" } else { "append" });
        // No load has the epoch 0, so the node refuses the part of a load that is not open.
        let request = request.header(LOAD_EPOCH_HEADER, load.epoch.unwrap_or(0));
        let request = attach_rows(request.header(LOAD_OFFSET_HEADER, first_row), format, body);
        self.connection.upload(request, Some(idempotency_key)).await
    }

    /// Returns the number of rows that all parts have added.
    pub async fn finish_load(
        &self,
        table: &str,
        key: &str,
        request: &FinishLoadRequest,
    ) -> Result<WriteResponse> {
        let builder = self.create_load_request(Method::POST, table, &[key, "finish"]);
        self.connection.fetch_json(builder.json(request)).await
    }

    pub async fn abort_load(&self, table: &str, key: &str) -> Result<()> {
        let builder = self.create_load_request(Method::DELETE, table, &[key]);
        self.connection.write::<IgnoredAny>(builder, None).await.map(drop)
    }

    pub async fn list_loads(&self, table: &str) -> Result<LoadList> {
        self.connection.fetch_json(self.create_load_request(Method::GET, table, &[])).await
    }

    fn create_load_request(&self, method: Method, table: &str, path: &[&str]) -> RequestBuilder {
        self.connection.create_request(method, &[&["v1", "tables", table, "loads"], path].concat())
    }
}
