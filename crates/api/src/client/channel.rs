//! Connections to one URL that all lead to the same key, so that vetting it once covers each.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use rpc::KeyId;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// The site's authority, as a client checks certificates against it.
#[derive(Clone)]
pub(super) struct Anchor(Arc<WebPkiServerVerifier>);

impl Anchor {
    pub fn new(ca_pem: &str) -> Option<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(ca_pem.as_bytes()) {
            roots.add(certificate.ok()?).ok()?;
        }
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into());
        verifier.build().ok().map(Self)
    }

    pub fn channel(&self) -> Channel {
        let pin = Arc::new(Pin {
            usual: self.0.clone(),
            key: OnceLock::new(),
            has_met_another: AtomicBool::new(false),
        });
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .dangerous()
            .with_custom_certificate_verifier(pin.clone())
            .with_no_client_auth();
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .https_only(true)
            .http1_only()
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(crate::server::IDLE_MAX / 2)
            .no_proxy()
            .build()
            .expect("reqwest uses this version of rustls");
        Channel { http, pin, vetted: Default::default() }
    }
}

pub(super) struct Channel {
    pub http: reqwest::Client,
    /// Whether the key may have a token, and if not, why.
    pub vetted: tokio::sync::OnceCell<Result<(), String>>,
    pin: Arc<Pin>,
}

impl Channel {
    /// `None` before the first handshake.
    pub fn key(&self) -> Option<&KeyId> {
        self.pin.key.get()
    }

    pub fn is_outdated(&self) -> bool {
        self.pin.has_met_another.load(Relaxed)
    }
}

/// Makes the usual checks, and refuses any key but the first that passed them.
#[derive(Debug)]
struct Pin {
    usual: Arc<WebPkiServerVerifier>,
    key: OnceLock<KeyId>,
    has_met_another: AtomicBool,
}

impl ServerCertVerifier for Pin {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.usual.verify_server_cert(own, rest, name, ocsp, now)?;
        let key = KeyId::in_certificate(own).ok_or(rustls::CertificateError::BadEncoding)?;
        if *self.key.get_or_init(|| key.clone()) != key {
            self.has_met_another.store(true, Relaxed);
            return Err(Error::General("another machine answers there now".into()));
        }
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
