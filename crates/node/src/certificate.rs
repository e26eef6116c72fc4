//! The site's authority in the catalog, and a node's renewal of its own certificate.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arc_swap::ArcSwap;
use catalog::{Catalog, Dump, Node, Record};
use jiff::Timestamp;
use rpc::{Authority, Endpoint, Identity};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::address::https_hosts;

const RENEW_EVERY: Duration = Duration::from_hours(7 * 24);
const RENEW_RETRY: Duration = Duration::from_mins(1);

/// The one record of its table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SiteAuthority(pub Authority);

impl Record for SiteAuthority {
    const TABLE: &'static str = "authority";
}

impl SiteAuthority {
    pub const KEY: &str = "site";

    pub async fn load(catalog: &Catalog) -> anyhow::Result<Self> {
        catalog.get(Self::KEY).await?.context("the catalog holds no certificate authority")
    }

    pub fn issue(&self, node: &Node, public_pem: &str) -> Result<String, rpc::CertificateError> {
        self.0.issue(&node.name, &https_hosts(node.api_address.as_deref()), public_pem)
    }

    pub fn issue_by(
        &self,
        issuer: &Endpoint,
        node: &Node,
        public_pem: &str,
    ) -> Result<String, rpc::CertificateError> {
        let hosts = https_hosts(node.api_address.as_deref());
        self.0.issue_by(&issuer.identity(), &node.name, &hosts, public_pem)
    }

    /// For the key in `folder`, which is made if there is none. It counts from no earlier than the
    /// last deed in the site's `records`, in case this machine's clock is behind.
    pub fn identify(
        &self,
        node: &Node,
        folder: &Folder,
        records: &Dump,
    ) -> anyhow::Result<Identity> {
        let (key, hosts) = (folder.key()?, https_hosts(node.api_address.as_deref()));
        let deeds = records.list::<api::AuditEntry>()?.into_iter();
        let now = deeds.map(|(_, deed)| deed.at).fold(Timestamp::now(), Timestamp::max);
        Ok(Identity {
            name: node.name.clone(),
            cert_pem: self.0.issue_at(now.as_second(), &node.name, &hosts, &key.public_pem)?,
            key_pem: key.key_pem,
            ca_pem: self.0.cert_pem.clone(),
        })
    }
}

/// See [`Authority::limited_to`]. It covers the link nodes that the site has now.
pub(crate) async fn for_browsers(folder: &Folder) -> anyhow::Result<String> {
    let catalog = folder.connect_as_node()?;
    let nodes = catalog.list::<Node>("").await?;
    let hosts =
        Vec::from_iter(nodes.iter().flat_map(|it| https_hosts(it.1.api_address.as_deref())));
    let SiteAuthority(authority) = SiteAuthority::load(&catalog).await?;
    Ok(authority.limited_to(&folder.required_settings()?.site, &hosts)?)
}

/// The certificate that the API presents, which renewal replaces.
#[derive(Debug)]
pub(crate) struct Presented(ArcSwap<CertifiedKey>);

impl Presented {
    pub fn new(identity: &Identity) -> anyhow::Result<Self> {
        Ok(Self(ArcSwap::new(certified(identity)?)))
    }
}

impl ResolvesServerCert for Presented {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}

fn certified(identity: &Identity) -> anyhow::Result<Arc<CertifiedKey>> {
    let chain = vec![CertificateDer::from_pem_slice(identity.cert_pem.as_bytes())?];
    let key = PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes())?;
    Ok(CertifiedKey::from_der(chain, key, &rustls::crypto::aws_lc_rs::default_provider())?.into())
}

pub(crate) struct Renewal {
    pub folder: Folder,
    pub catalog: Catalog,
    pub endpoints: Vec<Endpoint>,
    pub presented: Arc<Presented>,
    /// Where this process serves the API, which the catalog may have yet to hear.
    pub api_address: Option<String>,
}

impl Renewal {
    /// Renews at once and then weekly, so a certificate is never near its end on a working node.
    pub async fn run(self) {
        loop {
            let renewed = self.renew().await;
            if let Err(error) = &renewed {
                tracing::warn!("cannot renew this node's certificate: {error:#}");
            }
            tokio::time::sleep(if renewed.is_ok() { RENEW_EVERY } else { RENEW_RETRY }).await;
        }
    }

    async fn renew(&self) -> anyhow::Result<()> {
        let mut identity = self.endpoints[0].identity();
        let node: Option<Node> = self.catalog.get(&identity.name).await?;
        node.context("it was removed from the site")?;
        let SiteAuthority(authority) = SiteAuthority::load(&self.catalog).await?;
        identity.cert_pem =
            authority.renew(&identity, &https_hosts(self.api_address.as_deref()))?;
        self.folder.save_certificate(&identity.cert_pem)?;
        self.presented.0.store(certified(&identity)?);
        for endpoint in &self.endpoints {
            endpoint.set_identity(identity.clone())?;
        }
        Ok(())
    }
}
