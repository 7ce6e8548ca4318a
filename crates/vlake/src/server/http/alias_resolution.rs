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
    /// Only a read follows its alias to another table. A write may hold vectors of the first table's model.
    pub is_read: bool,
}

impl Resolver<'_> {
    /// Sends no request for a table that the node has served before. A token needs both the alias and its table.
    pub async fn resolve_name(&self) -> Result<Target> {
        if self.is_table_name() {
            return Ok(None);
        }
        let target = Box::pin(self.node.resolve_alias(self.name)).await?;
        target.iter().try_for_each(|table| check_alias_table(self.grant, self.name, table))?;
        Ok(target)
    }

    pub fn is_table_name(&self) -> bool {
        self.node.get_catalog().is_table_name(self.name)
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
        let mut first_result = None;
        if is_speculative {
            let (result, fresh_target) =
                Box::pin(future::join(call(target.clone()), self.resolve_name())).await;
            let used_target = std::mem::replace(target, fresh_target?);
            first_result = (used_target == *target).then_some(result);
        }
        loop {
            let result = match first_result.take() {
                Some(result) => result,
                None => call(target.clone()).await,
            };
            let is_not_found = is_not_found(&result);
            match self.find_new_target(target, is_not_found).await? {
                Some(new_target) => *target = new_target,
                None => return result,
            }
        }
    }

    /// For a call whose body is gone, so that only its client can repeat it if `target` was outdated.
    pub async fn check_result(
        &self,
        target: &Target,
        result: Result<Response>,
    ) -> Result<Response> {
        let is_not_found = is_not_found(&result);
        if self.find_new_target(target, is_not_found).await?.is_some() {
            let name = self.name;
            let message = format!("{name:?} now names another table: repeat the request");
            return Err(Error::unavailable(message));
        }
        result
    }

    /// A call on `target` that `is_not_found` may have found its table dropped. Returns the name's target if that
    /// has changed, and the call may follow it.
    async fn find_new_target(&self, target: &Target, is_not_found: bool) -> Result<Option<Target>> {
        if !is_not_found || target.is_some() && !self.is_read {
            return Ok(None);
        }
        Ok(Some(self.resolve_name().await?).filter(|fresh_target| fresh_target != target))
    }
}

/// Fails unless `grant` allows `table`, to which `alias` points. The error does not name the table.
pub fn check_alias_table(grant: &Grant, alias: &str, table: &str) -> Result<()> {
    if grant.allows_table(table) {
        return Ok(());
    }
    Err(grant.create_error(format_args!("has no access to the table of alias {alias:?}")))
}

fn is_not_found(result: &Result<Response>) -> bool {
    result.as_ref().map_or_else(
        |error| error.kind() == ErrorKind::TableNotFound,
        |response| response.status() == StatusCode::NOT_FOUND,
    )
}
