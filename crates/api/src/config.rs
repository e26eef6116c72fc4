//! The client's list of sites, and the join token that stands in for it on a new node.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use etcetera::BaseStrategy;
use serde::{Deserialize, Serialize};

use crate::{Client, Token};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(
        "cannot read the client configuration {0}: {1}; name the file with --config or \
         FLOCKSHIFT_CONFIG (`site init` and `dev up` write one)"
    )]
    Unreadable(PathBuf, std::io::Error),
    #[error("{0} is not a valid client configuration: {1}")]
    Malformed(PathBuf, String),
    #[error("{path} has no site named {site:?}; it has: {known}")]
    UnknownSite { path: PathBuf, site: String, known: String },
    #[error("cannot read the CA certificate {0}: {1}; correct `ca` in the client configuration")]
    NoAuthority(PathBuf, std::io::Error),
    #[error("the settings for site {0} are unusable: {1}")]
    Unusable(String, String),
    #[error("the join token is damaged; copy the whole line that `flockshift node token` prints")]
    DamagedToken,
    #[error("there is no home folder; name the client configuration with --config")]
    NoHome,
}

/// The contents of `config.toml`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default)]
    pub sites: BTreeMap<String, SiteConfig>,
    /// The file that this came from.
    #[serde(skip)]
    pub path: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// The site's API nodes. Any of them can serve any request.
    pub urls: Vec<String>,
    /// The site's CA certificate, relative to the configuration file.
    pub ca: PathBuf,
    pub token: String,
    /// An `age` key. Its public half is enough to make backups, and its secret half restores them.
    pub backup_key: Option<String>,
}

impl Config {
    /// Reads `path`, or else `flockshift/config.toml` in the user's config folder.
    pub fn load(path: Option<&Path>) -> Result<Self, ConfigError> {
        let path = match path {
            Some(path) => path.to_owned(),
            None => etcetera::choose_base_strategy()
                .map_err(|_| ConfigError::NoHome)?
                .config_dir()
                .join("flockshift/config.toml"),
        };
        let text = std::fs::read_to_string(&path)
            .map_err(|error| ConfigError::Unreadable(path.clone(), error))?;
        Self::parse(&text, path)
    }

    /// An error gives the line's number and nothing that may be a token, since scripts log it.
    pub fn parse(text: &str, path: PathBuf) -> Result<Self, ConfigError> {
        let error = match toml::from_str(text) {
            Ok(config) => return Ok(Self { path, ..config }),
            Err(error) => error,
        };
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        let line = 1 + before.iter().filter(|byte| **byte == b'\n').count();
        let hidden = |word| if str::len(word) < *Token::BYTES.start() { word } else { "..." };
        let cause = Vec::from_iter(error.message().split_whitespace().map(hidden)).join(" ");
        Err(ConfigError::Malformed(path, format!("line {line}: {cause}")))
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    pub fn access(&self, site: &str) -> Result<Access, ConfigError> {
        let entry = self.sites.get(site).ok_or_else(|| ConfigError::UnknownSite {
            path: self.path.clone(),
            site: site.to_owned(),
            known: self
                .sites
                .keys()
                .cloned()
                .reduce(|all, site| all + ", " + &site)
                .unwrap_or("none".into()),
        })?;
        let ca = self.path.parent().unwrap_or(Path::new("")).join(&entry.ca);
        Ok(Access {
            site: site.to_owned(),
            urls: entry.urls.clone(),
            known_nodes: Some(ca.with_extension("nodes.json")),
            ca_pem: std::fs::read_to_string(&ca).map_err(|e| ConfigError::NoAuthority(ca, e))?,
            token: entry.token.clone(),
        })
    }

    pub fn client(&self, site: &str) -> Result<Client, ConfigError> {
        self.access(site)?.client()
    }
}

/// All that it takes to call a site. Its text form (`Display`, `FromStr`) is a join token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub site: String,
    pub urls: Vec<String>,
    pub ca_pem: String,
    /// Where the client notes the keys of the nodes that it has used.
    #[serde(skip)]
    pub known_nodes: Option<PathBuf>,
    pub token: String,
}

const JOIN_TOKEN_PREFIX: &str = "fsjoin1.";

impl Access {
    pub fn client(&self) -> Result<Client, ConfigError> {
        Client::new(self).map_err(|cause| ConfigError::Unusable(self.site.clone(), cause))
    }
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let json = serde_json::to_vec(self).map_err(|_| fmt::Error)?;
        write!(f, "{JOIN_TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(json))
    }
}

impl FromStr for Access {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        text.trim()
            .strip_prefix(JOIN_TOKEN_PREFIX)
            .and_then(|text| URL_SAFE_NO_PAD.decode(text).ok())
            .and_then(|json| serde_json::from_slice(&json).ok())
            .ok_or(ConfigError::DamagedToken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_gives_the_line_and_never_the_token() {
        let token = Token::generate().secret;
        for line in ["token = T", "tokn = 'T'", "T = 1", "urls = 'T'", "ca = 'T'"] {
            let text = format!("[sites.east]\nca = 'ca.pem'\n{}\n", line.replace('T', &token));
            let error = Config::parse(&text, "config.toml".into()).unwrap_err().to_string();
            assert!(error.contains("line 3: ") && !error.contains(&token), "{error}");
        }
    }
}
