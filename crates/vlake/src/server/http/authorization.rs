//! Decides whether a request may run, before its body is read.

use std::net::IpAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::response::Response;
use futures::StreamExt;
use vlake_catalog::ALIAS_LOG_NAME;
use vlake_core::{Error, ErrorKind, Result};

use super::call::{Call, Scope};
use super::tokens::{Access, Grant, Tokens};

pub struct Authorizer {
    tokens: Arc<Tokens>,
    /// `--listen` and `--advertise`, whose names a node without tokens accepts in header `Host`.
    own_addresses: Vec<String>,
    /// For every call of a node without tokens, and otherwise for the public calls.
    anonymous_grant: Arc<Grant>,
}

impl Authorizer {
    pub fn new(tokens: Tokens, own_addresses: Vec<String>) -> Self {
        let anonymous_grant = Arc::new(Grant::for_all_tables("none".to_owned(), Access::Admin));
        Self { tokens: Arc::new(tokens), own_addresses, anonymous_grant }
    }

    pub(super) fn authenticate_request(
        &self,
        headers: &HeaderMap,
        call: &Call,
    ) -> Result<Arc<Grant>> {
        if !self.tokens.are_required() {
            reject_browser_request(headers)?;
            if call.scope != Scope::Public {
                self.reject_foreign_host(headers)?;
            }
        } else if call.scope != Scope::Public {
            let create_error = |message| Error::new(ErrorKind::Unauthenticated, message);
            let token = get_bearer_token(headers).ok_or_else(|| {
                create_error("header Authorization with a Bearer token is required")
            })?;
            return (self.tokens.find_grant(token))
                .ok_or_else(|| create_error("the token in header Authorization is not valid"));
        }
        Ok(self.anonymous_grant.clone())
    }

    /// Breaks the body of `response` off once the request's token has lost one of `tables`.
    pub(super) fn guard_stream<'a>(
        &self,
        headers: &HeaderMap,
        tables: impl Iterator<Item = &'a str>,
        response: Response,
    ) -> Response {
        let token = get_bearer_token(headers).filter(|token| self.tokens.is_revocable(token));
        let Some(token) = token.map(String::from) else { return response };
        let (tokens, tables) = (self.tokens.clone(), Vec::from_iter(tables.map(String::from)));
        let check_chunk = move |chunk| match tokens.find_grant(&token) {
            Some(grant) if tables.iter().all(|table| grant.allows_table(table)) => chunk,
            _ => Err(axum::Error::new("the token of the response was revoked")),
        };
        response.map(|body| Body::from_stream(body.into_data_stream().map(check_chunk)))
    }

    /// A web page whose DNS name is rebound to a loopback address sends its GET requests without
    /// `Origin`. The port is not checked, because a tunnel changes it.
    fn reject_foreign_host(&self, headers: &HeaderMap) -> Result<()> {
        let Some(host) = headers.get(HOST) else { return Ok(()) };
        let is_own_name = |name: &str| {
            let mut own_names = self.own_addresses.iter().filter_map(|it| it.rsplit_once(':'));
            let top_level_domain = name.trim_end_matches('.').rsplit('.').next();
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || top_level_domain.is_some_and(|it| it.eq_ignore_ascii_case("localhost"))
                || own_names.any(|(own_name, _)| own_name.eq_ignore_ascii_case(name))
        };
        if Authority::try_from(host.as_bytes()).is_ok_and(|it| is_own_name(it.host())) {
            return Ok(());
        }
        let message = format!(
            "a node without tokens accepts no request with header Host {host:?}: use an IP address, \
             localhost or the name in --listen or --advertise, or start the node with --token"
        );
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }
}

pub(super) fn authorize_call(grant: &Grant, call: &Call, request: &Parts) -> Result<()> {
    let reason = match (&call.scope, grant.access) {
        (Scope::AllTables, _) if !grant.allows_all_tables() => "is limited to some tables",
        (Scope::Table(name), _) if name == ALIAS_LOG_NAME && !grant.allows_all_tables() => {
            "is limited to some tables"
        }
        (_, Access::Read) if call.access > Access::Read => "is read-only",
        (_, Access::Write) if call.access > Access::Write => "lacks the access admin",
        (Scope::Table(name) | Scope::Alias(name), _) => return grant.check_table(name),
        _ => return Ok(()),
    };
    let (method, path) = (&request.method, request.uri.path());
    Err(grant.create_error(format_args!("{reason}, so it cannot {method} {path}")))
}

/// Any web page can make a browser on this machine send a POST to a loopback address.
fn reject_browser_request(headers: &HeaderMap) -> Result<()> {
    let Some(origin) = headers.get(ORIGIN) else { return Ok(()) };
    let message = format!("a node without tokens accepts no request with header Origin {origin:?}");
    Err(Error::new(ErrorKind::PermissionDenied, message))
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_name_is_no_foreign_host() {
        let own_addresses = vec!["node.test:7700".to_owned()];
        let authorizer = Authorizer::new(Tokens::load(&[], &[], None).unwrap(), own_addresses);
        for (host, is_accepted) in [("NODE.test:1", true), ("a.node.test:7700", false)] {
            let headers = HeaderMap::from_iter([(HOST, host.parse().unwrap())]);
            assert_eq!(authorizer.reject_foreign_host(&headers).is_ok(), is_accepted, "{host}");
        }
    }
}
