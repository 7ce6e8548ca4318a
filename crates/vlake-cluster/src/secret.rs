//! The secret that makes a process a member: one private key with its self-signed certificate,
//! kept in the store. Both ends of a peer connection prove in a TLS 1.3 handshake that they hold it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_storage::Store;

pub(crate) const PATH: &str = "_cluster/secret";
/// Exists if no server of a release before format version 4 has created the secret.
pub(crate) const ORIGIN_PATH: &str = "_cluster/secret-origin";
const FORMAT: Format = Format { name: "peer secret", magic: *b"VLPS", version: 1 };

/// The only name in the certificate.
pub const SERVER_NAME: &str = "peer.vlake.invalid";

/// Both fields are in DER encoding.
#[derive(Serialize, Deserialize)]
pub struct Secret {
    certificate: Vec<u8>,
    private_key: Vec<u8>,
}

impl Secret {
    /// Of nodes that start at once, all get the secret of the first put.
    pub async fn load_or_create(store: &dyn Store) -> Result<Self> {
        if store.head(PATH).await?.is_none() {
            // Valid from 1975 to 4096, so no clock matters.
            let generated =
                rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()]).map_err(|error| {
                    Error::internal("cannot generate a peer secret").with_source(error)
                })?;
            let certificate = generated.cert.der().to_vec();
            let secret = Self { certificate, private_key: generated.signing_key.serialize_der() };
            let _ = store.put_if_absent(ORIGIN_PATH, bytes::Bytes::new()).await?;
            let _ = store.put_if_absent(PATH, FORMAT.encode(&secret)).await?;
        }
        store.sync(PATH).await?;
        FORMAT.decode(&store.get(PATH).await?).map_err(|error| error.with_context(PATH))
    }

    pub fn create_endpoints(&self) -> Result<(TlsConnector, TlsAcceptor)> {
        self.configure_tls().map_err(|error| {
            Error::corrupt(format!("{PATH} is not a usable key")).with_source(error)
        })
    }

    fn configure_tls(&self) -> Result<(TlsConnector, TlsAcceptor), rustls::Error> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let certificate = CertificateDer::from(self.certificate.clone());
        let private_key = PrivatePkcs8KeyDer::from(self.private_key.clone());
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let roots = Arc::new(roots);

        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], private_key.clone_key().into())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .expect("the root store is not empty");
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], private_key.into())?;
        server.send_tls13_tickets = 0;
        Ok((Arc::new(client).into(), Arc::new(server).into()))
    }
}
