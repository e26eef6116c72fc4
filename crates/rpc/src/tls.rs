//! Both sides' TLS settings for one identity and one set of trusted authorities.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig, version};

use crate::{CertificateError, Identity, KeyId, Release, certificate};

/// Keys that are refused although their certificates are good.
#[derive(Clone, Default)]
pub(crate) struct Revoked(Arc<ArcSwap<BTreeSet<KeyId>>>);

impl Revoked {
    pub fn set(&self, keys: BTreeSet<KeyId>) {
        self.0.store(Arc::new(keys));
    }

    pub fn includes(&self, key: &KeyId) -> bool {
        self.0.load().contains(key)
    }

    /// Checks the node that was dialled.
    pub fn admit(&self, chain: Option<&[CertificateDer]>) -> io::Result<()> {
        match self.includes(&certificate::holder(chain)?.1) {
            true => Err(io::Error::other("it was removed from its site")),
            false => Ok(()),
        }
    }
}

pub(crate) struct Tls {
    pub identity: Identity,
    pub also_trusted: Vec<String>,
    /// Each of `also_trusted`, with a verifier that trusts it alone.
    others: Vec<(Arc<str>, Arc<dyn ClientCertVerifier>)>,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Tls {
    /// Which other site's authority signed a caller's certificate. Names prove nothing, since any
    /// authority can use another's.
    pub fn authority_of(&self, chain: Option<&[CertificateDer]>) -> Option<Arc<str>> {
        let (own, rest) = chain?.split_first()?;
        let mut others = self.others.iter();
        let signer =
            others.find(|other| other.1.verify_client_cert(own, rest, UnixTime::now()).is_ok());
        Some(signer?.0.clone())
    }

    pub fn new(identity: Identity, also_trusted: Vec<String>) -> Result<Self, CertificateError> {
        let mut roots = RootCertStore::empty();
        for pem in also_trusted.iter().chain([&identity.ca_pem]) {
            roots.add(CertificateDer::from_pem_slice(pem.as_bytes())?)?;
        }
        let roots = Arc::new(roots);
        let chain = vec![CertificateDer::from_pem_slice(identity.cert_pem.as_bytes())?];
        let key = PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes())?;
        let provider = Arc::new(rustls::crypto::CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });

        let mut others = Vec::new();
        for pem in &also_trusted {
            let mut root = RootCertStore::empty();
            root.add(CertificateDer::from_pem_slice(pem.as_bytes())?)?;
            let alone = WebPkiClientVerifier::builder_with_provider(root.into(), provider.clone());
            others.push((pem.as_str().into(), alone.build()?));
        }

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.alpn_protocols = Release::protocols();
        client.enable_secret_extraction = true;
        client.resumption = rustls::client::Resumption::disabled();

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.alpn_protocols = Release::protocols();
        server.enable_secret_extraction = true;
        server.send_tls13_tickets = 0;

        Ok(Self {
            identity,
            also_trusted,
            others,
            client: Arc::new(client),
            server: Arc::new(server),
        })
    }
}
