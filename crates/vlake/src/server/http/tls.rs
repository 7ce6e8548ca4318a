//! The certificate of the HTTP API, which follows its files.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use arc_swap::ArcSwap;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use vlake_core::abort_on_panic;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The configuration for the next connection.
pub type TlsConfig = Arc<ArcSwap<ServerConfig>>;

pub struct TlsFiles {
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
}

impl TlsFiles {
    /// Follows the changes of both files in a task.
    pub async fn load_config(self) -> Result<TlsConfig> {
        let contents = self.read_contents().await?;
        let config = Arc::new(ArcSwap::from_pointee(self.parse_contents(&contents)?));
        tokio::spawn(abort_on_panic(self.follow_changes(contents, config.clone())));
        Ok(config)
    }

    async fn follow_changes(self, contents: [Vec<u8>; 2], config: TlsConfig) {
        let mut last_contents = Some(contents);
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let contents = self.read_contents().await;
            if contents.as_ref().ok() == last_contents.as_ref() {
                continue;
            }
            last_contents = contents.as_ref().ok().cloned();
            match contents.and_then(|contents| self.parse_contents(&contents)) {
                Ok(new_config) => {
                    config.store(Arc::new(new_config));
                    tracing::info!("reloaded --tls-certificate");
                }
                Err(error) => tracing::error!(
                    error = format!("{error:#}"),
                    "cannot reload --tls-certificate, so the previous one stays"
                ),
            }
        }
    }

    async fn read_contents(&self) -> Result<[Vec<u8>; 2]> {
        let Self { certificate_path, key_path } = self;
        let certificate = (tokio::fs::read(certificate_path).await)
            .with_context(|| format!("cannot read --tls-certificate {certificate_path:?}"))?;
        let key = (tokio::fs::read(key_path).await)
            .with_context(|| format!("cannot read --tls-key {key_path:?}"))?;
        Ok([certificate, key])
    }

    fn parse_contents(&self, [certificate, key]: &[Vec<u8>; 2]) -> Result<ServerConfig> {
        let Self { certificate_path, key_path } = self;
        let certificates = (CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>())
            .with_context(|| format!("cannot read --tls-certificate {certificate_path:?}"))?;
        let key = PrivateKeyDer::from_pem_slice(key)
            .with_context(|| format!("cannot read --tls-key {key_path:?}"))?;
        ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(certificates, key)
            .with_context(|| format!("{key_path:?} is not the key of {certificate_path:?}"))
    }
}
