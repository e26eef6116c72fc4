//! Asking a site whether its operator has yet to end a restore's [`Reprieve`] with `gc`.

use std::time::Duration;

use format::Name;
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::Reprieve;

use crate::{Flocks, Result};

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

pub async fn holds_at(flocks: &Flocks, site: &Name) -> Result<bool> {
    match *site == flocks.name {
        true => holds_here(flocks).await,
        false => flocks.ask(site, &IsReprieved, TIMEOUT).await,
    }
}
