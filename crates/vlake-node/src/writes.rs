//! Appends, upserts, registrations and deletes.

use bytes::Bytes;
use vlake_api::{DeleteResponse, RowFormat, WriteResponse};
use vlake_core::{Result, RowId};
use vlake_table::Write;

use crate::{Node, run_call};

impl Node {
    pub async fn append(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        let write = Write::Append { format, content };
        self.write(table, write, idempotency_key).await
    }

    pub async fn upsert(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        let write = Write::Upsert { format, content };
        self.write(table, write, idempotency_key).await
    }

    pub async fn add_files(
        &self,
        table: &str,
        paths: Vec<String>,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        self.write(table, Write::AddFiles { paths }, idempotency_key).await
    }

    pub async fn delete(
        &self,
        table: &str,
        ids: Vec<RowId>,
        idempotency_key: Option<String>,
    ) -> Result<DeleteResponse> {
        let response = self.write(table, Write::Delete { ids }, idempotency_key).await?;
        Ok(DeleteResponse { snapshot: response.snapshot })
    }

    async fn write(
        &self,
        table: &str,
        write: Write,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        let table = run_call("opening the table", self.shared.catalog.open_table(table)).await?;
        let outcome = self.shared.writer.write(&table, write, idempotency_key).await?;
        Ok(WriteResponse { snapshot: outcome.snapshot, row_count: outcome.row_count })
    }
}
