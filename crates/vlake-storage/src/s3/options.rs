//! The settings of the S3 client, and the variables that the Azure client takes too.

use std::fmt;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientOptions, RetryConfig};
use vlake_core::{Error, Result};

#[derive(Clone, Default)]
pub struct S3Options {
    /// Pairs such as `("AWS_ENDPOINT_URL", "http://127.0.0.1:9000")`, named like the environment
    /// variables of the AWS and Azure SDKs. Unknown names are ignored.
    pub settings: Vec<(String, String)>,
    /// Allows requests to the instance metadata service if `settings` names no credentials.
    pub use_instance_credentials: bool,
}

impl S3Options {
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

    pub fn for_endpoint(endpoint: &str, access_key_id: &str, secret_access_key: &str) -> Self {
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

    /// Sends no request.
    pub(super) fn create_builder(&self, bucket: &str) -> Result<AmazonS3Builder> {
        use AmazonS3ConfigKey as Key;
        // The `LimitedStore` retries, so that it sees each failure.
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(bucket)
            .with_client_options(create_client_options())
            .with_http_connector(super::http::Connector)
            .with_retry(retry)
            .with_disable_bulk_delete(true);
        for (name, value) in &self.settings {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                let is_endpoint = matches!(key, Key::Endpoint | Key::S3Endpoint | Key::StsEndpoint);
                let value = if is_endpoint { remove_user_info(value) } else { value.clone() };
                builder = builder.with_config(key, value);
            }
        }
        // The client requests its sessions from Amazon S3, whatever the endpoint.
        if is_directory_bucket(bucket) && get_endpoint(&builder).is_none() {
            builder = builder.with_s3_express(true);
        }
        let credential_sources: [&[Key]; 4] = [
            &[Key::AccessKeyId, Key::SecretAccessKey],
            &[Key::WebIdentityTokenFile, Key::RoleArn],
            &[Key::ContainerCredentialsRelativeUri],
            &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
        ];
        let is_set = |key| builder.get_config_value(key).is_some();
        if self.use_instance_credentials
            || credential_sources.iter().any(|keys| keys.iter().all(is_set))
        {
            return Ok(builder);
        }
        Err(Error::invalid_argument(
            "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or enable \
             instance credentials",
        ))
    }
}

/// The HTTP layer has its own timeouts for responses.
pub(crate) fn create_client_options() -> ClientOptions {
    ClientOptions::new()
        .with_timeout_disabled()
        .with_connect_timeout(Duration::from_secs(2))
        .with_allow_http(true)
}

/// Also true for the alias of an access point of such a bucket.
pub(super) fn is_directory_bucket(bucket: &str) -> bool {
    bucket.ends_with("--x-s3") || bucket.ends_with("--xa-s3")
}

/// Returns `None` for Amazon S3's default endpoint.
pub(super) fn get_endpoint(builder: &AmazonS3Builder) -> Option<String> {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    keys.iter().find_map(|key| builder.get_config_value(key))
}

/// The client's errors quote the URL, and the signature replaces `USER:PASSWORD@` in any case.
pub(crate) fn remove_user_info(url: &str) -> String {
    let Some((prefix, host_and_path)) = url.rsplit_once('@') else { return url.to_owned() };
    let scheme_length = prefix.find("://").map_or(0, |index| index + "://".len());
    [&prefix[..scheme_length], host_and_path].concat()
}

/// Omits the values, which include secrets.
impl fmt::Debug for S3Options {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.settings.iter().map(|(name, _)| name)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is built here, so nothing can be contacted.
    #[test]
    fn settings_without_complete_credentials_are_refused() {
        let complete = S3Options::for_endpoint("http://127.0.0.1:1", "key", "secret");
        assert!(complete.create_builder("lake").is_ok());
        assert!(!format!("{complete:?}").contains("secret"));
        for setting_count in 0..complete.settings.len() {
            let settings = complete.settings[..setting_count].to_vec();
            let error =
                S3Options { settings, ..S3Options::default() }.create_builder("lake").unwrap_err();
            assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"), "{error}");
        }
    }

    /// No client is built here either.
    #[test]
    fn directory_bucket_of_amazon_s3_uses_sessions() {
        let with_endpoint = S3Options::for_endpoint("http://127.0.0.1:1", "key", "secret");
        let settings = with_endpoint.settings[1..].to_vec();
        let without_endpoint = S3Options { settings, ..S3Options::default() };
        for (options, bucket, expected) in [
            (&without_endpoint, "lake--use1-az4--x-s3", "true"),
            (&without_endpoint, "lake", "false"),
            (&with_endpoint, "lake--use1-az4--x-s3", "false"),
        ] {
            let builder = options.create_builder(bucket).unwrap();
            assert_eq!(builder.get_config_value(&AmazonS3ConfigKey::S3Express).unwrap(), expected);
        }
    }
}
