//! The variables that configure the clients of S3 and Azure.

use std::fmt;

#[derive(Clone, Default)]
pub struct CloudOptions {
    /// Pairs such as `("AWS_ENDPOINT_URL", "http://127.0.0.1:9000")`, named like the environment
    /// variables of the AWS and Azure SDKs. Unknown names are ignored.
    pub settings: Vec<(String, String)>,
    /// Allows requests to the instance metadata service if `settings` names no credentials, so that a node
    /// needs no stored keys. Off by default, so that missing credentials give an error in place of requests to that
    /// address. Turn it on for a machine with an instance role or a managed identity. See journal/azure.md.
    pub use_instance_credentials: bool,
}

impl CloudOptions {
    /// Takes the `AWS_*` and `AZURE_*` variables of the process.
    pub fn from_env(use_instance_credentials: bool) -> Self {
        let settings = std::env::vars_os()
            .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
            .filter(|(name, value)| {
                (name.starts_with("AWS_") || name.starts_with("AZURE_")) && !value.is_empty()
            })
            .collect();
        Self { settings, use_instance_credentials }
    }

    pub fn for_s3_endpoint(endpoint: &str, access_key_id: &str, secret_access_key: &str) -> Self {
        Self::from_settings([
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_ACCESS_KEY_ID", access_key_id),
            ("AWS_SECRET_ACCESS_KEY", secret_access_key),
        ])
    }

    pub fn for_azure_endpoint(endpoint: &str, account: &str, account_key: &str) -> Self {
        Self::from_settings([
            ("AZURE_STORAGE_ENDPOINT", endpoint),
            ("AZURE_STORAGE_ACCOUNT_NAME", account),
            ("AZURE_STORAGE_ACCOUNT_KEY", account_key),
        ])
    }

    fn from_settings(settings: [(&str, &str); 3]) -> Self {
        let settings = settings.map(|(name, value)| (name.to_owned(), value.to_owned())).to_vec();
        Self { settings, use_instance_credentials: false }
    }
}

/// Omits the values, which include secrets.
impl fmt::Debug for CloudOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.settings.iter().map(|(name, _)| name)).finish()
    }
}
