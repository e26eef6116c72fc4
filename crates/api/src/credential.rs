//! Who may do what. The catalog keeps only a token's hash, as the key of its record.

use std::fmt;

use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Everything. Limited to a project: that project's flocks and credentials.
    Admin,
    /// Imports, exports, runs, moves and deletes flocks.
    Operator,
    /// Lists, snapshots, copies and verifies. It deletes nothing, and cannot read a disk's bytes.
    Backup,
    /// Lists and describes. It cannot read a disk's bytes.
    ReadOnly,
    /// Enrols nodes, and nothing else.
    Join,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credential {
    pub name: String,
    pub role: Role,
    /// The one project that it works in. With none it works in all, and on the site itself.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub project: Option<Name>,
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires: Option<Timestamp>,
    /// The record stays, so that a late repeat of its creation cannot bring the token back.
    #[serde(default)]
    pub revoked: bool,
}

impl catalog::Record for Credential {
    const TABLE: &'static str = "credential";
}

/// A new secret, and the catalog key under which to store its [`Credential`].
#[derive(Clone)]
pub struct Token {
    pub secret: String,
    pub key: String,
}

impl Role {
    /// Whether this role may do what `needed` may.
    pub(crate) fn covers(self, needed: Self) -> bool {
        self == needed
            || matches!(
                (self, needed),
                (Self::Admin, _)
                    | (Self::Operator, Self::Backup)
                    | (Self::Operator | Self::Backup, Self::ReadOnly)
            )
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Admin => "admin",
            Self::Operator => "operator",
            Self::Backup => "backup",
            Self::ReadOnly => "read-only",
            Self::Join => "join",
        })
    }
}

impl Credential {
    /// A site's first credential.
    pub fn first_admin() -> Self {
        Self {
            name: "admin".into(),
            role: Role::Admin,
            project: None,
            expires: None,
            revoked: false,
        }
    }

    pub fn works_at(&self, now: Timestamp) -> bool {
        !self.revoked && self.expires.is_none_or(|expires| now < expires)
    }
}

impl Token {
    pub(crate) const BYTES: std::ops::RangeInclusive<usize> = 32..=256;

    pub fn generate() -> Self {
        Self::from_seed(&rand::random::<[u8; 32]>())
    }

    pub(crate) fn from_seed(seed: &[u8]) -> Self {
        let secret = blake3::derive_key("flockshift 2027 new api token", seed);
        Self::from_secret(format!("fs1_{}", hex::encode(&secret[..24])))
    }

    /// Secrets are random and long, so a fast hash protects them as well as a slow one would.
    pub fn from_secret(secret: String) -> Self {
        let key = hex::encode(blake3::derive_key("flockshift 2027 api token", secret.as_bytes()));
        Self { secret, key }
    }
}
