//! A site's certificate authority, and the identities that it issues to nodes.

use std::net::IpAddr;

use format::Name;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, PublicKeyData,
    SubjectPublicKeyInfo,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, SubjectPublicKeyInfoDer};
use serde::{Deserialize, Serialize};
use time::{Duration, OffsetDateTime};

const NODE_SUFFIX: &str = ".node.flockshift";
/// A node of a large site makes hundreds of handshakes at once, and browsers accept this curve too.
const KEY_KIND: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const AUTHORITY_LIFE: Duration = Duration::days(50 * 365);
const NODE_LIFE: Duration = Duration::days(2 * 365);

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("{0:?} cannot name a node; use up to 63 lower-case ASCII letters, digits and '-'")]
    NodeName(Name),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("a certificate or key is not valid PEM: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("a certificate or key cannot be used: {0}")]
    Tls(#[from] rustls::Error),
    #[error("a certificate authority cannot be used: {0}")]
    Trust(#[from] rustls::server::VerifierBuilderError),
    #[error(
        "a certificate for both {0} and {1} would vouch for every name below {0}; repeat `node join` \
         on one of those link nodes with another --api-address"
    )]
    NestedHosts(String, String),
}

/// What a node proves itself with, and its own site's authority.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    pub name: Name,
    pub cert_pem: String,
    pub key_pem: String,
    pub ca_pem: String,
}

/// A new key pair. Only the public half leaves the node.
pub struct NodeKey {
    pub key_pem: String,
    pub public_pem: String,
}

impl NodeKey {
    pub fn generate() -> Result<Self, CertificateError> {
        Ok(Self::of(&KeyPair::generate_for(KEY_KIND)?))
    }

    pub fn from_pem(key_pem: &str) -> Result<Self, CertificateError> {
        Ok(Self::of(&KeyPair::from_pem(key_pem)?))
    }

    pub fn sign(&self, message: &[u8]) -> Result<Vec<u8>, CertificateError> {
        Ok(rcgen::SigningKey::sign(&KeyPair::from_pem(&self.key_pem)?, message)?)
    }

    /// Whether [`Self::sign`] made `signature`, with the key whose public half is given.
    pub fn has_signed(public_pem: &str, message: &[u8], signature: &[u8]) -> bool {
        let check = || {
            let der = SubjectPublicKeyInfoDer::from_pem_slice(public_pem.as_bytes()).ok()?;
            let key = webpki::RawPublicKeyEntity::try_from(&der).ok()?;
            let mut kinds = webpki::ALL_VERIFICATION_ALGS.iter();
            kinds.find_map(|kind| key.verify_signature(*kind, message, signature).ok())
        };
        check().is_some()
    }

    fn of(key: &KeyPair) -> Self {
        Self { key_pem: key.serialize_pem(), public_pem: key.public_key_pem() }
    }
}

/// The BLAKE3 hash of a public key, in hex. Renewing a certificate does not change it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub String);

impl KeyId {
    pub fn of_pem(public_pem: &str) -> Result<Self, CertificateError> {
        Ok(Self::of(&SubjectPublicKeyInfoDer::from_pem_slice(public_pem.as_bytes())?))
    }

    pub fn in_certificate(der: &CertificateDer) -> Option<Self> {
        Some(Self::of(&webpki::EndEntityCert::try_from(der).ok()?.subject_public_key_info()))
    }

    /// The key in an authority's certificate. None unless the certificate's own signature holds.
    pub fn of_authority(cert_pem: &str) -> Option<Self> {
        let der = CertificateDer::from_pem_slice(cert_pem.as_bytes()).ok()?;
        let (_, cert) = x509_parser::parse_x509_certificate(&der).ok()?;
        cert.verify_signature(None).ok()?;
        Some(Self::of(&cert.public_key().raw.into()))
    }

    fn of(key: &SubjectPublicKeyInfoDer<'_>) -> Self {
        Self(blake3::hash(key).to_string())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    pub cert_pem: String,
    pub key_pem: String,
}

impl Authority {
    pub fn generate(site: &Name) -> Result<Self, CertificateError> {
        let key = KeyPair::generate_for(KEY_KIND)?;
        let params = authority_params(site)?;
        Ok(Self { cert_pem: params.self_signed(&key)?.pem(), key_pem: key.serialize_pem() })
    }

    /// A second certificate of this authority, which vouches only for nodes at these `hosts`. A browser
    /// takes a trusted authority's word for every website.
    pub fn limited_to(&self, site: &Name, hosts: &[String]) -> Result<String, CertificateError> {
        let subtree = |host: &String| match host.parse::<IpAddr>() {
            Ok(ip) => subnet(ip, if ip.is_ipv4() { 32 } else { 128 }),
            Err(_) => GeneralSubtree::DnsName(host.clone()),
        };
        let mut permitted_subtrees = vec![GeneralSubtree::DnsName(NODE_SUFFIX[1..].into())];
        permitted_subtrees.extend(hosts.iter().map(subtree));
        // A kind of name that the list lacks would have no limit.
        permitted_subtrees.push(subnet([0u8; 4].into(), 32));
        // A permitted name covers all those below it. With a leading dot, it means only those.
        let names = hosts.iter().filter(|host| host.parse::<IpAddr>().is_err());
        let mut excluded_subtrees = Vec::new();
        for name in names {
            let below = format!(".{}", name.to_lowercase());
            if let Some(host) = hosts.iter().find(|host| host.to_lowercase().ends_with(&below)) {
                return Err(CertificateError::NestedHosts(name.clone(), host.clone()));
            }
            excluded_subtrees.push(GeneralSubtree::DnsName(below));
        }
        let mut params = authority_params(site)?;
        params.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees });
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Browsers refuse two certificates of one issuer and serial number.
        params.serial_number =
            Some((OffsetDateTime::now_utc().unix_timestamp_nanos() as u64).into());
        Ok(params.self_signed(&KeyPair::from_pem(&self.key_pem)?)?.pem())
    }

    /// Whether it was generated for a site of this name.
    pub fn is_of(&self, site: &Name) -> bool {
        let read = || {
            let der = CertificateDer::from_pem_slice(self.cert_pem.as_bytes()).ok()?;
            let (_, cert) = x509_parser::parse_x509_certificate(&der).ok()?;
            Some(cert.subject().iter_common_name().next()?.as_str().ok()? == title(site))
        };
        read().unwrap_or(false)
    }

    /// A certificate for the node `name`, also valid for HTTPS at `hosts` (names or addresses).
    pub fn issue(
        &self,
        name: &Name,
        hosts: &[String],
        public_pem: &str,
    ) -> Result<String, CertificateError> {
        self.issue_at(OffsetDateTime::now_utc().unix_timestamp(), name, hosts, public_pem)
    }

    /// As [`Self::issue`], for a caller that knows the time better than its clock does.
    pub fn issue_at(
        &self,
        unix_s: i64,
        name: &Name,
        hosts: &[String],
        public_pem: &str,
    ) -> Result<String, CertificateError> {
        self.issue_until(
            name,
            hosts,
            public_pem,
            OffsetDateTime::UNIX_EPOCH.saturating_add(Duration::seconds(unix_s) + NODE_LIFE),
        )
    }

    /// A new certificate for the same key.
    pub fn renew(&self, identity: &Identity, hosts: &[String]) -> Result<String, CertificateError> {
        let key = NodeKey::from_pem(&identity.key_pem)?;
        self.issue_by(identity, &identity.name, hosts, &key.public_pem)
    }

    /// As [`Self::issue`], on the node `issuer`. It ends no sooner than that node's own, or else a clock
    /// that was two years behind would make one that has expired.
    pub fn issue_by(
        &self,
        issuer: &Identity,
        name: &Name,
        hosts: &[String],
        public_pem: &str,
    ) -> Result<String, CertificateError> {
        let end = OffsetDateTime::now_utc() + NODE_LIFE;
        let end = end_of(&issuer.cert_pem).map_or(end, |own| own.max(end));
        self.issue_until(name, hosts, public_pem, end)
    }

    fn issue_until(
        &self,
        name: &Name,
        hosts: &[String],
        public_pem: &str,
        end: OffsetDateTime,
    ) -> Result<String, CertificateError> {
        let is_label = name.len() <= 63
            && !name.ends_with('-')
            && name.bytes().all(|b| b.is_ascii_lowercase() || b.is_ascii_digit() || b == b'-');
        if !is_label {
            return Err(CertificateError::NodeName(name.clone()));
        }
        // A host under the suffix would let this node answer for another.
        let hosts = hosts.iter().filter(|host| !host.to_lowercase().ends_with(NODE_SUFFIX));
        let names = [tls_name(name)].into_iter().chain(hosts.cloned()).collect();
        let mut params = params(names, name.to_string(), end)?;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let public = SubjectPublicKeyInfo::from_pem(public_pem)?;
        let mut serial = xxhash_rust::xxh3::xxh3_64(public.der_bytes()).to_be_bytes().to_vec();
        serial.extend(OffsetDateTime::now_utc().unix_timestamp().to_be_bytes());
        params.serial_number = Some(serial.into());
        let issuer = Issuer::from_ca_cert_pem(&self.cert_pem, KeyPair::from_pem(&self.key_pem)?)?;
        Ok(params.signed_by(&public, &issuer)?.pem())
    }

    /// A new key and its certificate in one step, for a node on this machine.
    pub fn identity(&self, name: &Name, hosts: &[String]) -> Result<Identity, CertificateError> {
        let key = NodeKey::generate()?;
        Ok(Identity {
            name: name.clone(),
            cert_pem: self.issue(name, hosts, &key.public_pem)?,
            key_pem: key.key_pem,
            ca_pem: self.cert_pem.clone(),
        })
    }
}

fn authority_params(site: &Name) -> Result<CertificateParams, rcgen::Error> {
    let mut params = params(Vec::new(), title(site), OffsetDateTime::now_utc() + AUTHORITY_LIFE)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

fn subnet(ip: IpAddr, prefix: u8) -> GeneralSubtree {
    GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, prefix))
}

fn title(site: &Name) -> String {
    format!("Flockshift site {site}")
}

fn params(
    names: Vec<String>,
    common_name: String,
    end: OffsetDateTime,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    // Neither the issuer's clock nor the reader's can then make a certificate not yet valid.
    params.not_before = OffsetDateTime::UNIX_EPOCH;
    params.not_after = end;
    Ok(params)
}

fn end_of(cert_pem: &str) -> Option<OffsetDateTime> {
    let der = CertificateDer::from_pem_slice(cert_pem.as_bytes()).ok()?;
    Some(x509_parser::parse_x509_certificate(&der).ok()?.1.validity().not_after.to_datetime())
}

pub(crate) fn tls_name(name: &Name) -> String {
    format!("{name}{NODE_SUFFIX}")
}

/// The node at the other end of a finished handshake, and its key.
pub(crate) fn holder(chain: Option<&[CertificateDer]>) -> std::io::Result<(Name, KeyId)> {
    let read = || {
        let cert = webpki::EndEntityCert::try_from(chain?.first()?).ok()?;
        let name = Name::new(cert.valid_dns_names().next()?.strip_suffix(NODE_SUFFIX)?).ok()?;
        Some((name, KeyId::of(&cert.subject_public_key_info())))
    };
    read().ok_or_else(|| std::io::Error::other("the certificate names no node"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_makes_an_authority_pass_for_another() {
        let generate = || Authority::generate(&Name::new("east").unwrap()).unwrap().cert_pem;
        let pem = generate();
        let key = KeyId::of_authority(&pem).unwrap();
        assert_ne!(KeyId::of_authority(&generate()).unwrap(), key);
        for bit in 0..8 * pem.len() {
            let mut bytes = pem.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let found = KeyId::of_authority(&String::from_utf8_lossy(&bytes));
            assert!(found.is_none_or(|found| found == key), "bit {bit} of {pem}");
        }
    }

    #[test]
    fn a_renewal_lengthens_a_certificate_and_never_shortens_it() {
        let name = Name::new("node").unwrap();
        let authority = Authority::generate(&name).unwrap();
        let mut identity = authority.identity(&name, &[]).unwrap();
        let key = NodeKey::from_pem(&identity.key_pem).unwrap();
        let now = OffsetDateTime::now_utc().replace_nanosecond(0).unwrap();
        // To a clock that is three years behind, a new certificate has five years left.
        for left in [Duration::days(5 * 365), Duration::DAY] {
            identity.cert_pem =
                authority.issue_until(&name, &[], &key.public_pem, now + left).unwrap();
            let end = end_of(&authority.renew(&identity, &[]).unwrap()).unwrap();
            assert!(end >= now + left.max(NODE_LIFE), "{left} left became {end}");
        }
    }
}
