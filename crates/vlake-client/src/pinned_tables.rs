//! Keeps the calls of one job on the table that each name had at first.

use std::collections::BTreeMap;
use std::sync::Mutex;

use reqwest::header::HeaderValue;
use reqwest::{Request, Url};
use serde::Deserialize;
use vlake_api::{ALIAS_HEADER, TABLE_UUID_HEADER};

/// The fields of a status that identify its table.
#[derive(Clone, Deserialize)]
pub(crate) struct TableIdentity {
    pub name: String,
    /// `None` if only the response to a call through an alias has named the table.
    pub uuid: Option<String>,
}

/// By the name in a request's path.
#[derive(Default)]
pub(crate) struct PinnedTables(Mutex<BTreeMap<String, TableIdentity>>);

impl PinnedTables {
    pub fn find_table(&self, name: &str) -> Option<TableIdentity> {
        self.0.lock().expect("no holder panics").get(name).cloned()
    }

    /// The first table of a name stays. It is also pinned under its own name.
    pub fn pin_table(&self, name: &str, table: TableIdentity) {
        let mut tables = self.0.lock().expect("no holder panics");
        for name in [name, &table.name] {
            let pinned = tables.entry(name.to_owned()).or_insert_with(|| table.clone());
            if pinned.name == table.name && pinned.uuid.is_none() {
                pinned.uuid = table.uuid.clone();
            }
        }
    }

    /// Sends a call on a pinned name to its table.
    pub fn redirect_request(&self, request: &mut Request) -> Option<()> {
        let (prefix, name, call) = split_table_path(request.url())?;
        let table = self.find_table(name)?;
        let path = format!("{prefix}{TABLES_PATH}{}{call}", table.name);
        let alias = HeaderValue::try_from(name).ok().filter(|_| name != table.name);
        request.url_mut().set_path(&path);
        if let Some(alias) = alias {
            request.headers_mut().insert(ALIAS_HEADER, alias);
        }
        request.headers_mut().insert(TABLE_UUID_HEADER, HeaderValue::try_from(table.uuid?).ok()?);
        Some(())
    }
}

const TABLES_PATH: &str = "/v1/tables/";

/// The parts of the path before the table's name, that name, and the rest. A valid name needs no decoding.
pub(crate) fn split_table_path(url: &Url) -> Option<(&str, &str, &str)> {
    let (prefix, rest) = url.path().split_once(TABLES_PATH)?;
    let (name, call) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    Some((prefix, name, call))
}
