//! Asking a site whether its operator has yet to end a restore's [`Reprieve`] with `gc`.

use std::time::Duration;

use format::Name;
use rpc::{Method, Router, RpcError};
use serde::{Deserialize, Serialize};
use site::Reprieve;

use crate::{Error, Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct IsReprieved;

rpc::method!(IsReprieved, "flock.reprieved.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, _, IsReprieved| async move { holds_here(&flocks).await });
}

async fn holds_here(flocks: &Flocks) -> Result<bool> {
    flocks.transact(|tx| async move { Ok(Reprieve::holds(&tx).await?) }).await
}

/// `None` if the link node that answers runs a release before 0.7.0, which has no reprieves.
pub async fn holds_at(flocks: &Flocks, site: &Name) -> Result<Option<bool>> {
    if *site == flocks.name {
        return holds_here(flocks).await.map(Some);
    }
    match flocks.link.call(site, &IsReprieved, TIMEOUT).await {
        Ok(holds) => holds.map(Some),
        // A link node serves this from before it listens.
        Err(RpcError::Refused(why))
            if why.contains(IsReprieved::NAME) && why.ends_with("runs another release") =>
        {
            Ok(None)
        }
        Err(error) => Err(Error::Unavailable(format!("site {site} is unreachable ({error})"))),
    }
}
