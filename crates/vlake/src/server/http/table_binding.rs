//! Keeps a call with the header `Vlake-Table-Uuid` to that table, whatever its name means by now.

use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use vlake_api::TABLE_UUID_HEADER;
use vlake_catalog::{Catalog, bind_table};
use vlake_core::{Deadline, Error, Result};

pub struct TableBinding<'a> {
    catalog: &'a Catalog,
    table: &'a str,
    uuid: u128,
}

impl<'a> TableBinding<'a> {
    /// Returns `None` for a request without the header. `table` is no alias.
    pub fn from_request(
        parts: &Parts,
        catalog: &'a Catalog,
        table: &'a str,
    ) -> Result<Option<Self>> {
        let Some(value) = parts.headers.get(TABLE_UUID_HEADER) else { return Ok(None) };
        let uuid = value.to_str().ok().and_then(|text| u128::from_str_radix(text, 16).ok());
        let uuid = uuid.ok_or_else(|| {
            Error::invalid_argument(format!("Vlake-Table-Uuid is not a table's uuid: {value:?}"))
        })?;
        Ok(Some(Self { catalog, table, uuid }))
    }

    /// Runs after a read, which has advanced the cached head to the table that it has read.
    pub async fn check_after_read(&self) -> Result<()> {
        match self.find_cached_result() {
            Some(Err(_)) => Box::pin(self.check_fresh_head()).await,
            _ => Ok(()),
        }
    }

    pub async fn run_write(
        &self,
        call: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        if !matches!(self.find_cached_result(), Some(Ok(()))) {
            self.check_fresh_head().await?;
        }
        let result = bind_table(self.table, self.uuid, call).await;
        // The request may be invalid only for a later table.
        if result.as_ref().is_ok_and(|response| response.status() == StatusCode::BAD_REQUEST) {
            self.check_after_read().await?;
        }
        result
    }

    pub async fn check_fresh_head(&self) -> Result<()> {
        let read_head = async { self.catalog.open_log(self.table).await?.get_fresh_head().await };
        match Deadline::start_call().run_operation("reading the snapshot", read_head).await {
            // Some calls repair a table whose head is damaged.
            Err(error) if error.is_damage() => Ok(()),
            head => head?.check_uuid(self.uuid),
        }
    }

    fn find_cached_result(&self) -> Option<Result<()>> {
        let head = self.catalog.find_open_table(self.table)?.get_cached_head().ok()?;
        Some(head.check_uuid(self.uuid))
    }
}
