//! Appends, upserts, registrations and deletes.

use bytes::Bytes;
use vlake_api::{DeleteResponse, RowFormat, WriteResponse};
use vlake_core::{Result, RowId};
use vlake_table::{Write, WriteOptions};

use crate::{Node, run_call};

impl Node {
    pub async fn append(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let write = Write::Append { format, content };
        self.write(table, write, options).await
    }

    pub async fn upsert(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let write = Write::Upsert { format, content };
        self.write(table, write, options).await
    }

    pub async fn add_files(
        &self,
        table: &str,
        paths: Vec<String>,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        self.write(table, Write::AddFiles { paths }, options).await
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
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let table = run_call("opening the table", self.shared.catalog.open_table(table)).await?;
        let outcome = self.shared.writer.write(&table, write, options).await?;
        Ok(WriteResponse { snapshot: outcome.snapshot, row_count: outcome.row_count })
    }
}
