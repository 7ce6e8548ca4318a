//! Bearer tokens.

use axum::http::header::{AUTHORIZATION, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method};
use subtle::ConstantTimeEq;
use vlake_core::{Error, ErrorKind, Result};

use super::body::CallKind;

/// With no token at all, every call is allowed. Not `Debug`, so that no log can hold a token.
pub struct Tokens {
    pub read_write: Vec<String>,
    pub read_only: Vec<String>,
}

impl Tokens {
    pub fn is_empty(&self) -> bool {
        self.read_write.is_empty() && self.read_only.is_empty()
    }

    pub(super) fn authorize_request(&self, request: &Parts) -> Result<()> {
        if self.is_empty() {
            return reject_browser_request(&request.headers);
        }
        if matches!(request.uri.path(), "/healthz" | "/readyz") {
            return Ok(());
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
