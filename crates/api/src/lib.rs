//! A site's HTTPS API, and the client that the command line uses.

mod client;
mod config;
mod credential;
mod problem;

pub use client::{Client, ClientError};
pub use config::{Access, Config, ConfigError, SiteConfig};
pub use credential::{Credential, Role, Token};
pub use problem::{Code, Problem};

fn random_id() -> String {
    hex::encode(rand::random::<[u8; 12]>())
}
