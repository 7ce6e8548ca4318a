//! Finds the table of a call whose path may have an alias.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::response::Response;
use futures::future;
use vlake_core::{Error, ErrorKind, Result};
use vlake_node::Node;

use super::tokens::Grant;

/// The table of an alias, or `None` for a name that is no alias.
pub type Target = Option<Arc<str>>;

pub struct Resolver<'a> {
    pub node: &'a Node,
    pub grant: &'a Grant,
    pub name: &'a str,
}

impl Resolver<'_> {
    /// Sends no request for a table that the node has open. A token needs both the alias and its table.
    pub async fn resolve_name(&self) -> Result<Target> {
        if self.node.has_open_table(self.name) {
            return Ok(None);
        }
        match Box::pin(self.node.resolve_alias(self.name)).await? {
            Some(table) if !self.grant.allows_table(&table) => {
                let reason = format_args!("has no access to the table of alias {:?}", self.name);
                Err(self.grant.create_error(reason))
            }
            target => Ok(target),
        }
    }

    /// The target that the alias probably has.
    pub fn find_cached_target(&self) -> Target {
        let target = self.node.get_catalog().find_cached_alias(self.name);
        target.filter(|table| self.grant.allows_table(table))
    }

    /// Runs `call` on `target`, and again on another table if `target` turns out to be outdated.
    ///
    /// With `is_speculative`, the call changes nothing, and `target` is from [`Self::find_cached_target`]. The check of
    /// the alias then overlaps the call, so that it adds no round trip to a search.
    pub async fn run_call<Call: Future<Output = Result<Response>>>(
        &self,
        target: &mut Target,
        is_speculative: bool,
        call: impl Fn(Target) -> Call,
    ) -> Result<Response> {
        let (result, fresh_target) = if is_speculative {
            Box::pin(future::join(call(target.clone()), self.resolve_name())).await
        } else {
            let result = call(target.clone()).await;
            if !may_have_become_alias(target, &result) {
                return result;
            }
            (result, self.resolve_name().await)
        };
        let fresh_target = fresh_target?;
        if fresh_target == *target {
            return result;
        }
        drop(result);
        *target = fresh_target;
        Box::pin(call(target.clone())).await
    }

    /// For a call whose body is gone, so that only its client can repeat it if `target` was outdated.
    pub async fn check_result(
        &self,
        target: &Target,
        result: Result<Response>,
    ) -> Result<Response> {
        if may_have_become_alias(target, &result) && self.resolve_name().await?.is_some() {
            let name = self.name;
            let message =
                format!("table {name:?} has been replaced by an alias: repeat the request");
            return Err(Error::unavailable(message));
        }
        result
    }
}

/// A call on `target` may have found that its table was dropped, and an alias may have that name now.
fn may_have_become_alias(target: &Target, result: &Result<Response>) -> bool {
    target.is_none()
        && result.as_ref().map_or_else(
            |error| error.kind() == ErrorKind::TableNotFound,
            |response| response.status() == StatusCode::NOT_FOUND,
        )
}
