//! Classifies a request before it is routed: the table that it names, the access that it needs, and its timeout.

use std::borrow::Cow;
use std::time::Duration;

use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use vlake_core::{Deadline, InactivityTimer};

use super::tokens::Access::{self, Admin, Read, Write};

#[derive(Debug, PartialEq)]
pub enum Scope<'a> {
    /// The call needs no token.
    Public,
    /// The call concerns no table, or its handler applies the token's `Grant` to the body and the response.
    AnyToken,
    /// Handlers get their table from here, and cannot read it from the path.
    Table(Cow<'a, str>),
    /// The call changes this alias.
    Alias(Cow<'a, str>),
    AllTables,
}

pub struct Call<'a> {
    pub scope: Scope<'a>,
    /// The rest of the path after the table's name, or empty.
    pub name: &'a str,
    pub access: Access,
    /// Whether the log records who has made the call.
    pub is_audited: bool,
}

impl<'a> Call<'a> {
    /// A call that is not listed here needs a token for all tables. Before you list one whose request has
    /// a path or another table's name, make its handler check that with the token's `Grant`.
    pub fn classify_request(request: &'a Parts) -> Self {
        let method = request.method.as_str();
        let is_get = matches!(method, "GET" | "HEAD");
        let path = request.uri.path();
        let table_and_name =
            path.strip_prefix("/v1/tables/").map(|it| it.split_once('/').unwrap_or((it, "")));
        let listed = match table_and_name {
            Some((table, name)) => {
                let scope = Scope::Table(percent_decode_str(table).decode_utf8_lossy());
                find_table_rule(method, name).map(|rule| (scope, rule))
            }
            None if let Some(alias) = path.strip_prefix("/v1/aliases/") => {
                let scope = Scope::Alias(percent_decode_str(alias).decode_utf8_lossy());
                (!is_get).then_some((scope, (Admin, true)))
            }
            None => match path {
                "/healthz" | "/readyz" => Some((Scope::Public, (Read, false))),
                "/v1/tables" if !is_get => Some((Scope::AnyToken, (Admin, true))),
                "/v1/tables" | "/v1/aliases" | "/v1/cluster" | "/v1/store/files"
                | "/openapi.json"
                    if is_get =>
                {
                    Some((Scope::AnyToken, (Read, false)))
                }
                _ => None,
            },
        };
        let default_rule = if is_get { (Read, false) } else { (Admin, true) };
        let (scope, (access, is_audited)) = listed.unwrap_or((Scope::AllTables, default_rule));
        Self { scope, name: table_and_name.unwrap_or_default().1, access, is_audited }
    }

    /// The key in the path of a call on a load. It is the idempotency key of the load's first commit.
    pub fn find_load_key(&self) -> Option<Cow<'a, str>> {
        let key = self.name.strip_prefix("loads/").filter(|key| !key.contains('/'))?;
        Some(percent_decode_str(key).decode_utf8_lossy())
    }

    /// Whether the call's body adds, changes or deletes rows.
    pub fn writes_rows(&self) -> bool {
        self.access == Write
            && matches!(self.name, "append" | "upsert" | "files" | "delete" | "update" | "sync")
    }

    /// For how long the call may wait for a store that answers none of its requests. A call that is not listed here
    /// gets the short timeout.
    pub fn get_inactivity_timeout(&self) -> Duration {
        let has_own_deadline =
            matches!(self.name, "search" | "search-batch" | "get" | "append" | "upsert");
        // Their steps in the node's own store have the short timeout.
        let may_use_other_store = match (&self.scope, self.access) {
            (Scope::Table(_), Write | Admin) => {
                matches!(self.name, "files" | "sync" | "verify" | "backup")
            }
            (Scope::AnyToken, Read) => true,
            _ => false,
        };
        match has_own_deadline || may_use_other_store {
            true => InactivityTimer::LONG_TIMEOUT,
            false => Deadline::CALL_TIMEOUT,
        }
    }

    pub fn get_table(&self) -> Option<&str> {
        match &self.scope {
            Scope::Table(name) => Some(name),
            _ => None,
        }
    }
}

/// The access that `call` of a table needs, and whether it is audited.
fn find_table_rule(method: &str, call: &str) -> Option<(Access, bool)> {
    Some(match (method, call) {
        ("POST", "search" | "search-batch" | "get" | "count" | "scan") => (Read, false),
        ("GET" | "HEAD", "" | "files" | "loads" | "purge" | "sample" | "snapshots") => {
            (Read, false)
        }
        ("POST", "append" | "upsert" | "flush" | "calibrate") => (Write, false),
        ("POST", "delete" | "update" | "files" | "sync") => (Write, true),
        ("POST" | "DELETE", _) if call.starts_with("loads/") => (Write, method == "DELETE"),
        ("POST", "activate" | "backup" | "gc" | "purge" | "rebuild") => (Admin, true),
        ("POST", "verify") => (Admin, false),
        ("PATCH", "") | ("DELETE", "" | "sync") => (Admin, true),
        _ => return None,
    })
}
