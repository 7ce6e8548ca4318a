//! The settings of the Azure client.

use object_store::RetryConfig;
use object_store::azure::{AzureConfigKey as Key, MicrosoftAzureBuilder};
use vlake_core::{Error, Result};

use crate::CloudOptions;
use crate::s3::http::Connector;
use crate::s3::options::{create_client_options, remove_user_info};

/// Each is complete. Without one, the client would ask the instance metadata service.
const CREDENTIAL_SOURCES: [&[Key]; 4] = [
    &[Key::AccessKey],
    &[Key::SasKey],
    &[Key::ClientId, Key::AuthorityId, Key::ClientSecret],
    &[Key::ClientId, Key::AuthorityId, Key::FederatedTokenFile],
];

pub struct Settings {
    pub builder: MicrosoftAzureBuilder,
    pub account: String,
    /// Without a trailing slash.
    pub endpoint: String,
}

impl Settings {
    /// Sends no request.
    pub fn new(options: &CloudOptions, container: &str) -> Result<Self> {
        // The `LimitedStore` retries, so that it sees each failure.
        let mut builder = MicrosoftAzureBuilder::new()
            .with_container_name(container)
            .with_client_options(create_client_options())
            .with_http_connector(Connector)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        for (name, value) in &options.settings {
            // Other keys would select another URL, or another source of credentials.
            if let Ok(key) = name.to_ascii_lowercase().parse()
                && (matches!(key, Key::AccountName | Key::Endpoint | Key::AuthorityHost)
                    || CREDENTIAL_SOURCES.iter().any(|keys| keys.contains(&key)))
            {
                builder = builder.with_config(key, value);
            }
        }
        let is_set = |key| builder.get_config_value(key).is_some();
        let has_credentials = CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(is_set));
        let account = builder.get_config_value(&Key::AccountName);
        let account = account.filter(|_| has_credentials || options.use_instance_credentials);
        let account = account.ok_or_else(|| {
            Error::invalid_argument(
                "Azure needs AZURE_STORAGE_ACCOUNT_NAME and credentials: set \
                 AZURE_STORAGE_ACCOUNT_KEY, or enable instance credentials",
            )
        })?;
        let endpoint = match builder.get_config_value(&Key::Endpoint) {
            Some(url) => remove_user_info(url.trim_end_matches('/')),
            None => format!("https://{account}.blob.core.windows.net"),
        };
        Ok(Self { builder: builder.with_endpoint(endpoint.clone()), account, endpoint })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is built here, so nothing can be contacted.
    #[test]
    fn settings_without_complete_credentials_are_refused() {
        let mut options = CloudOptions::for_azure_endpoint("http://127.0.0.1:1", "account", "a2V5");
        assert!(Settings::new(&options, "lake").is_ok());
        options.settings.retain(|(name, _)| name != "AZURE_STORAGE_ACCOUNT_KEY");
        for name in
            ["AZURE_CLIENT_ID", "AZURE_TENANT_ID", "AZURE_CREDENTIAL_TYPE", "AWS_ACCESS_KEY_ID"]
        {
            options.settings.push((name.to_owned(), "value".to_owned()));
            let message = Settings::new(&options, "lake").err().unwrap().to_string();
            assert!(message.contains("AZURE_STORAGE_ACCOUNT_KEY"), "{message}");
        }
    }
}
