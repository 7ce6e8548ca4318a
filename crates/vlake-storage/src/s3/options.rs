//! The settings of the S3 client.

use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientOptions, RetryConfig};
use vlake_core::{Error, Result};

use crate::CloudOptions;

impl CloudOptions {
    /// Sends no request.
    pub(super) fn create_s3_builder(&self, bucket: &str) -> Result<AmazonS3Builder> {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is built here, so nothing can be contacted.
    #[test]
    fn settings_without_complete_credentials_are_refused() {
        let complete = CloudOptions::for_s3_endpoint("http://127.0.0.1:1", "key", "secret");
        assert!(complete.create_s3_builder("lake").is_ok());
        assert!(!format!("{complete:?}").contains("secret"));
        for setting_count in 0..complete.settings.len() {
            let settings = complete.settings[..setting_count].to_vec();
            let error = CloudOptions { settings, ..CloudOptions::default() }
                .create_s3_builder("lake")
                .unwrap_err();
            assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"), "{error}");
        }
    }

    /// No client is built here either.
    #[test]
    fn directory_bucket_of_amazon_s3_uses_sessions() {
        let with_endpoint = CloudOptions::for_s3_endpoint("http://127.0.0.1:1", "key", "secret");
        let settings = with_endpoint.settings[1..].to_vec();
        let without_endpoint = CloudOptions { settings, ..CloudOptions::default() };
        for (options, bucket, expected) in [
            (&without_endpoint, "lake--use1-az4--x-s3", "true"),
            (&without_endpoint, "lake", "false"),
            (&with_endpoint, "lake--use1-az4--x-s3", "false"),
        ] {
            let builder = options.create_s3_builder(bucket).unwrap();
            assert_eq!(builder.get_config_value(&AmazonS3ConfigKey::S3Express).unwrap(), expected);
        }
    }
}
