//! Binds a call to one table, so that it does not reach a later table of the same name.

use vlake_core::{Error, ErrorKind, Result};

use crate::Snapshot;

tokio::task_local! {
    /// The name and the uuid of the table of the call that the task is running.
    static BOUND_TABLE: (String, u128);
}

/// Runs `call`, whose commits to the table `name` fail with `TableNotFound` unless that has `uuid`.
pub async fn bind_table<T>(name: &str, uuid: u128, call: impl Future<Output = T>) -> T {
    BOUND_TABLE.scope((name.to_owned(), uuid), call).await
}

impl Snapshot {
    /// Fails if the task runs a call that [`bind_table`] has bound to another table of this name.
    pub fn check_binding(&self) -> Result<()> {
        let check = |(name, uuid): &(String, u128)| match name == self.get_table_name() {
            true => self.check_uuid(*uuid),
            false => Ok(()),
        };
        BOUND_TABLE.try_with(check).unwrap_or(Ok(()))
    }

    /// The Python client recognizes the error by the name of the header.
    pub fn check_uuid(&self, uuid: u128) -> Result<()> {
        if self.get_uuid() == uuid {
            return Ok(());
        }
        let message = format!(
            "table {:?} is not that of Vlake-Table-Uuid {uuid:032x}: that table was dropped, or its \
             alias has changed",
            self.get_table_name()
        );
        Err(Error::new(ErrorKind::TableNotFound, message))
    }
}
