use std::time::Duration;

use vlake_api::ErrorCode;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The server answered with an error.
    #[error("{message}")]
    Api { status: u16, code: ErrorCode, message: String, retry_after: Option<Duration> },
    /// No complete response arrived. A write may or may not have been applied.
    #[error(transparent)]
    Transport(#[from] reqwest::Error),
    /// The repeat of a write was refused, but an earlier attempt has had no response.
    #[error("an attempt without a response may still commit, although its repeat was refused")]
    UnansweredAttempt(#[source] Box<Self>),
    #[error("url {url:?} is not an http:// or https:// URL")]
    InvalidUrl { url: String },
    #[error("the response is not the expected JSON")]
    InvalidResponse(#[from] serde_json::Error),
}

impl ClientError {
    /// For a successful response that is not JSON: a proxy has cut it, or sent its own page.
    pub fn from_incomplete_response(error: serde_json::Error) -> Self {
        let message = format!("the response is incomplete or not JSON: {error}");
        Self::Api { status: 502, code: ErrorCode::Internal, message, retry_after: None }
    }

    /// The server's error code, if the server answered.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { code, .. } => Some(*code),
            _ => None,
        }
    }

    /// Whether the same request may succeed later. Repeat a write with its idempotency key.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Api { status, .. } => matches!(status, 429 | 502..=504),
            Self::Transport(error) => !error.is_builder(),
            Self::UnansweredAttempt(_) => true,
            Self::InvalidUrl { .. } | Self::InvalidResponse(_) => false,
        }
    }

    /// Whether the request may have been sent, and no node has answered it.
    pub(crate) fn may_be_in_flight(&self) -> bool {
        match self {
            // A proxy has answered.
            Self::Api { status, code, .. } => *status >= 502 && *code == ErrorCode::Internal,
            Self::Transport(error) => !(error.is_builder() || error.is_connect()),
            _ => false,
        }
    }
}
