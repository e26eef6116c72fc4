//! Both sides' TLS settings for one identity and one set of trusted authorities.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig, version};
use tokio_util::sync::CancellationToken;

use crate::{CertificateError, Holder, Identity, certificate, protocol};

#[derive(Clone)]
pub(crate) struct OtherSite {
    pub ca_pem: Arc<str>,
    /// Trusts this authority alone.
    verifier: Arc<dyn ClientCertVerifier>,
    /// Cancelled once the authority is no longer trusted, which ends every connection with its nodes.
    distrusted: CancellationToken,
}

impl OtherSite {
    /// Runs `work` for as long as the peer's site is trusted. `None` stands for this node's own.
    pub async fn while_trusted<T>(site: Option<&Self>, work: impl Future<Output = T>) -> Option<T> {
        match site {
            Some(site) => site.distrusted.run_until_cancelled(work).await,
            None => Some(work.await),
        }
    }
}

pub(crate) struct Tls {
    pub identity: Identity,
    pub also_trusted: Vec<String>,
    /// One for each of `also_trusted`.
    others: Vec<OtherSite>,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Tls {
    /// Who has finished a handshake with this chain, and their site unless it is this node's own.
    pub fn holder(
        &self,
        chain: Option<&[CertificateDer]>,
    ) -> io::Result<(Holder, Option<OtherSite>)> {
        let ((name, key), site) = (certificate::holder(chain)?, self.authority_of(chain));
        let authority = site.as_ref().map(|site| site.ca_pem.clone());
        Ok((Holder { name, key, authority }, site))
    }

    /// Which other site's authority signed a peer's certificate. Names prove nothing, since any
    /// authority can use another's.
    fn authority_of(&self, chain: Option<&[CertificateDer]>) -> Option<OtherSite> {
        let (own, rest) = chain?.split_first()?;
        let mut others = self.others.iter();
        let now = UnixTime::now();
        others.find(|other| other.verifier.verify_client_cert(own, rest, now).is_ok()).cloned()
    }

    /// Makes these settings the successor of `old`, and ends the trust that they do not share.
    pub fn take_over(mut self, old: &Self) -> Self {
        for old in &old.others {
            match self.others.iter_mut().find(|new| new.ca_pem == old.ca_pem) {
                Some(new) => new.distrusted = old.distrusted.clone(),
                None => old.distrusted.cancel(),
            }
        }
        self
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
        for pem in BTreeSet::from_iter(&also_trusted) {
            let mut root = RootCertStore::empty();
            root.add(CertificateDer::from_pem_slice(pem.as_bytes())?)?;
            let alone = WebPkiClientVerifier::builder_with_provider(root.into(), provider.clone());
            let (ca_pem, distrusted) = (pem.as_str().into(), CancellationToken::new());
            others.push(OtherSite { ca_pem, verifier: alone.build()?, distrusted });
        }

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.alpn_protocols = protocol::names();
        client.enable_secret_extraction = true;
        client.resumption = rustls::client::Resumption::disabled();

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.alpn_protocols = protocol::names();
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
