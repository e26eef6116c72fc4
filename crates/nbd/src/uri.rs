//! `nbd://HOST[:PORT]/EXPORT` and `nbd+unix:///EXPORT?socket=PATH`.

use std::ffi::OsString;
use std::fmt;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::str::FromStr;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use crate::ClientError;

const DEFAULT_PORT: u16 = 10809;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'/');

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    pub address: Address,
    pub export: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    Unix(PathBuf),
    /// `HOST:PORT`.
    Tcp(String),
}

impl FromStr for Uri {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self, ClientError> {
        let parse = || {
            let url = url::Url::parse(text).ok()?;
            let address = match url.scheme() {
                "nbd" => {
                    Address::Tcp(format!("{}:{}", url.host()?, url.port().unwrap_or(DEFAULT_PORT)))
                }
                // Not `query_pairs`, which would turn a plus sign into a space.
                "nbd+unix" => {
                    let path = url.query()?.split('&').find_map(|p| p.strip_prefix("socket="))?;
                    Address::Unix(OsString::from_vec(percent_decode_str(path).collect()).into())
                }
                _ => return None,
            };
            let export = url.path().strip_prefix('/').unwrap_or_default();
            Some(Self { address, export: percent_decode_str(export).decode_utf8().ok()?.into() })
        };
        parse().ok_or_else(|| ClientError::Uri(text.to_owned()))
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let export = percent_encode(self.export.as_bytes(), ESCAPED);
        match &self.address {
            Address::Tcp(address) => write!(f, "nbd://{address}/{export}"),
            Address::Unix(path) => {
                let path = percent_encode(path.as_os_str().as_bytes(), ESCAPED);
                write!(f, "nbd+unix:///{export}?socket={path}")
            }
        }
    }
}
