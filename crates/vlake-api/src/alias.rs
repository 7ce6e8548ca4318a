//! Other names of tables.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// In the response to a call through an alias, the name of the table that has served it.
pub const RESOLVED_TABLE_HEADER: &str = "vlake-table";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetAliasRequest {
    /// The name of an existing table.
    pub table: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alias {
    pub alias: String,
    pub table: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AliasList {
    /// Sorted by `alias`.
    pub aliases: Vec<Alias>,
}
