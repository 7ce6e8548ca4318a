//! Bearer tokens.

use std::net::IpAddr;

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method};
use subtle::ConstantTimeEq;
use vlake_core::{Error, ErrorKind, Result};

use super::body::CallKind;

/// With no token at all, every call is allowed. Not `Debug`, so that no log can hold a token.
pub struct Tokens {
    pub read_write: Vec<String>,
    pub read_only: Vec<String>,
    /// `--listen` and `--advertise`, whose names a node without tokens accepts in header `Host`.
    pub own_addresses: Vec<String>,
}

/// A request extension: whether the request may commit. A `GET` can do so to save later work.
#[derive(Clone, Copy)]
pub(super) struct MayCommit(pub bool);

impl Tokens {
    pub fn is_empty(&self) -> bool {
        self.read_write.is_empty() && self.read_only.is_empty()
    }

    pub(super) fn allows_commits(&self, headers: &HeaderMap) -> MayCommit {
        let is_read_write = |token| contains_token(&self.read_write, token);
        MayCommit(self.is_empty() || get_bearer_token(headers).is_some_and(is_read_write))
    }

    pub(super) fn authorize_request(&self, request: &Parts) -> Result<()> {
        if self.is_empty() {
            reject_browser_request(&request.headers)?;
        }
        if matches!(request.uri.path(), "/healthz" | "/readyz") {
            return Ok(());
        }
        if self.is_empty() {
            return self.reject_foreign_host(&request.headers);
        }
        let Some(token) = get_bearer_token(&request.headers) else {
            let message = "header Authorization with a Bearer token is required";
            return Err(Error::new(ErrorKind::Unauthenticated, message));
        };
        if contains_token(&self.read_write, token) {
            return Ok(());
        }
        if !contains_token(&self.read_only, token) {
            let message = "the token in header Authorization is not valid";
            return Err(Error::new(ErrorKind::Unauthenticated, message));
        }
        if matches!(request.method, Method::GET | Method::HEAD)
            || CallKind::classify_request(request) == CallKind::Search
        {
            return Ok(());
        }
        let message = format!("a read-only token cannot {} {}", request.method, request.uri.path());
        Err(Error::new(ErrorKind::PermissionDenied, message))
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

fn contains_token(tokens: &[String], token: &str) -> bool {
    tokens.iter().any(|expected| expected.as_bytes().ct_eq(token.as_bytes()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_name_is_no_foreign_host() {
        let own_addresses = vec!["node.test:7700".to_owned()];
        let tokens = Tokens { read_write: Vec::new(), read_only: Vec::new(), own_addresses };
        for (host, is_accepted) in [("NODE.test:1", true), ("a.node.test:7700", false)] {
            let headers = HeaderMap::from_iter([(HOST, host.parse().unwrap())]);
            assert_eq!(tokens.reject_foreign_host(&headers).is_ok(), is_accepted, "{host}");
        }
    }
}
