//! Handing out and revoking tokens.

use std::time::Duration;

use api::{Access, Credential, CredentialList, Empty, Once, Role};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use format::Name;
use serde_json::json;

use crate::args;
use crate::session::Session;
use crate::text::{or_dash, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a credential and print its token. With --project, it works only in that project
    Create {
        #[arg(value_parser = args::site)]
        site: Name,
        name: Name,
        /// What it may do
        #[arg(long, value_parser = PossibleValuesParser::new(["admin", "operator", "backup", "read-only"])
            .try_map(|role| serde_json::from_value::<Role>(role.into())))]
        role: Role,
        /// How long it works [default: until revoked]
        #[arg(long, value_name = "TIME", value_parser = args::duration)]
        valid_for: Option<Duration>,
    },
    /// List the credentials that work
    Ls {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Make a credential stop working
    Revoke {
        #[arg(value_parser = args::site)]
        site: Name,
        name: Name,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Create { site, name, role, valid_for } => {
                let (credential, token) =
                    create(session, &site, Some(name), role, valid_for).await?;
                print_token(session, &credential, &token)
            }
            Self::Ls { site } => {
                let list: CredentialList = session.client(&site)?.get("/v1/credentials").await?;
                let rows = list.credentials.iter().map(|one| {
                    let expires = or_dash(one.expires.map(|at| format!("{at:.0}")));
                    [one.name.clone(), one.role.to_string(), or_dash(one.project.as_ref()), expires]
                });
                session.print(&list, table(["NAME", "ROLE", "PROJECT", "EXPIRES"], rows))
            }
            Self::Revoke { site, name } => {
                let route = format!("/v1/credentials/{name}/revoke");
                session.client(&site)?.change::<Empty>(&route, &Once::default()).await?;
                session.print(&json!({ "name": name, "revoked": true }), format!("Revoked {name}."))
            }
        }
    }
}

/// Prints one line with all that a new node needs to reach the site and be let in.
pub async fn join_token(session: &Session, site: &str, valid_for: Duration) -> anyhow::Result<()> {
    let (credential, token) = create(session, site, None, Role::Join, Some(valid_for)).await?;
    print_token(
        session,
        &credential,
        &Access { token, ..session.config()?.access(site)? }.to_string(),
    )
}

async fn create(
    session: &Session,
    site: &str,
    name: Option<Name>,
    role: Role,
    valid_for: Option<Duration>,
) -> anyhow::Result<(Credential, String)> {
    let valid_for_s = valid_for.map(|duration| duration.as_secs() as u32);
    Ok(session.client(site)?.create_credential(name, role, valid_for_s).await?)
}

fn print_token(session: &Session, credential: &Credential, token: &str) -> anyhow::Result<()> {
    let mut document = serde_json::to_value(credential)?;
    document["token"] = token.into();
    session.print(&document, token)
}
