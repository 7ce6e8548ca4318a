//! Asks an Iceberg REST catalog for a table's current metadata file. The command does that and not the
//! node, so the catalog's credentials stay here, and no request can make a node call a URL.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use reqwest::{RequestBuilder, StatusCode, Url};
use serde_json::Value;
use vlake_client::{ClientError, ErrorCode};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

const DEFAULT_SCOPE: &str = "catalog";

#[derive(Args)]
#[command(next_help_heading = "Iceberg REST catalog")]
pub struct CatalogArguments {
    /// The catalog's bearer token
    #[arg(long, env = "VLAKE_CATALOG_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    catalog_token: Option<String>,
    /// OAuth2 client credentials, with which tokens are fetched and renewed
    #[arg(
        long,
        env = "VLAKE_CATALOG_CREDENTIAL",
        hide_env_values = true,
        value_name = "ID:SECRET"
    )]
    catalog_credential: Option<String>,
    /// The OAuth2 token endpoint [default: the catalog's /v1/oauth/tokens]
    #[arg(long, value_name = "URL")]
    catalog_oauth_url: Option<String>,
    /// The OAuth2 scope
    #[arg(long, default_value = DEFAULT_SCOPE, value_name = "SCOPE")]
    catalog_scope: String,
}

pub struct CatalogTable {
    http: reqwest::Client,
    url: String,
    /// Without a user and a password.
    display_url: String,
    arguments: CatalogArguments,
}

impl CatalogTable {
    /// The arguments of `sync` that name this table, without its credentials.
    pub fn list_public_arguments(&self) -> Vec<&str> {
        let CatalogArguments { catalog_oauth_url, catalog_scope, .. } = &self.arguments;
        let mut words = vec!["--iceberg", &self.display_url];
        words.extend(catalog_oauth_url.iter().flat_map(|url| ["--catalog-oauth-url", url]));
        if catalog_scope != DEFAULT_SCOPE {
            words.extend(["--catalog-scope", catalog_scope]);
        }
        words
    }

    /// Returns `None` unless `location` is an HTTP URL.
    pub fn open(location: &str, arguments: CatalogArguments) -> Result<Option<Self>> {
        if !location.starts_with("http://") && !location.starts_with("https://") {
            return Ok(None);
        }
        let mut url = Url::parse(location).context("--iceberg is not a valid URL")?;
        url.set_password(None).and(url.set_username("")).expect("an HTTP URL has a host");
        let display_url = String::from(url);
        if !["/v1/", "/namespaces/", "/tables/"].iter().all(|part| location.contains(part)) {
            bail!(
                "--iceberg {display_url:?} is not a table of a REST catalog, which has the form \
                 https://HOST/v1/[PREFIX/]namespaces/NAMESPACE/tables/TABLE"
            );
        }
        let http = reqwest::Client::builder().timeout(REQUEST_TIMEOUT).build()?;
        Ok(Some(Self { http, url: location.to_owned(), display_url, arguments }))
    }

    pub async fn fetch_metadata_location(&mut self) -> Result<String> {
        let mut response = self.fetch_table().await;
        let is_unauthorized = |error: &ClientError| {
            // 419 is the specification's status for an expired token.
            matches!(error, ClientError::Api { status: 401 | 419, .. })
        };
        if let Some(credential) = &self.arguments.catalog_credential
            && response.as_ref().is_err_and(is_unauthorized)
        {
            let token = self.fetch_token(credential).await;
            self.arguments.catalog_token = Some(token.context("cannot use --catalog-credential")?);
            response = self.fetch_table().await;
        }
        let mut prefix = "";
        if let Err(ClientError::Api { status: 404, code, .. }) = &mut response {
            (*code, prefix) = (ErrorCode::SourceNotFound, "no source table: ");
        }
        let table =
            response.with_context(|| format!("{prefix}cannot load {}", self.display_url))?;
        let location = table["metadata-location"].as_str();
        let describe_absence = || format!("{} has no metadata-location", self.display_url);
        Ok(location.with_context(describe_absence)?.to_owned())
    }

    async fn fetch_table(&self) -> Result<Value, ClientError> {
        let request = self.http.get(&self.url).query(&[("snapshots", "refs")]);
        match &self.arguments.catalog_token {
            Some(token) => fetch_json(request.bearer_auth(token.trim())).await,
            None => fetch_json(request).await,
        }
    }

    async fn fetch_token(&self, credential: &str) -> Result<String> {
        let (catalog_url, _) = self.url.split_once("/v1/").expect("the URL was checked");
        let default_url = format!("{catalog_url}/v1/oauth/tokens");
        let credential = credential.trim();
        let (client_id, client_secret) = credential.split_once(':').unwrap_or(("", credential));
        let form = [
            ("grant_type", "client_credentials"),
            ("client_id", client_id),
            ("client_secret", client_secret),
            ("scope", &self.arguments.catalog_scope),
        ];
        let url = self.arguments.catalog_oauth_url.as_ref().unwrap_or(&default_url);
        let response = fetch_json(self.http.post(url).form(&form)).await?;
        Ok(response["access_token"]
            .as_str()
            .context("the response has no access_token")?
            .to_owned())
    }
}

/// Fails as a call of a node does. A server error, a timeout or a response that is not JSON is an outage, which
/// a follower waits out.
async fn fetch_json(request: RequestBuilder) -> Result<Value, ClientError> {
    let response = request.send().await?;
    let (status, content) = (response.status(), response.bytes().await?);
    if status == StatusCode::OK {
        return serde_json::from_slice(&content).map_err(ClientError::from_incomplete_response);
    }
    let body: Value = serde_json::from_slice(&content).unwrap_or_default();
    let reason =
        body["error"]["message"].as_str().or(body["error"].as_str()).unwrap_or("no reason");
    Err(ClientError::Api {
        status: if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT {
            503
        } else {
            status.as_u16()
        },
        code: vlake_client::ErrorCode::Internal,
        message: format!("HTTP status {status}: {reason}"),
        retry_after: None,
    })
}
