//! Of two sites that fail one flock over at once, only one promotes it.
//!
//! A plan's item is stored before its site asks, and ends only after any promotion. So at least one of two
//! rivals sees the other. One that sees none, and trades terms *afterwards*, has missed no promotion.

use format::Name;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::homes::probe::PATIENCE;
use crate::plan::record::{Item, PlanTask, Purpose};
use crate::records::{Job, Key};
use crate::{Error, Flocks, Result};

/// Asks whether a failover at the receiver has yet to finish with the flock.
#[derive(Serialize, Deserialize)]
struct Contends(Key);

rpc::method!(Contends, "flock.contends.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Contends(key)| async move {
        flocks.caller(&call).await?;
        let jobs = flocks.board.jobs().await?;
        let is_failover =
            |job: &Job| PlanTask::of(job).is_some_and(|it| it.purpose == Purpose::Failover);
        let plans = jobs.running().filter(|job| is_failover(job));
        let keys = &Vec::from_iter(plans.map(|job| Item::key(&job.id, &key)));
        let items = flocks.transact(|tx| async move { Ok(tx.get_many::<Item>(keys).await?) });
        Ok(items.await?.iter().flatten().any(|item| item.end.is_none()))
    });
}

pub async fn contends(flocks: &Flocks, site: &Name, key: &Key) -> Result<bool> {
    flocks.ask(site, &Contends(key.clone()), PATIENCE).await
}

/// The site whose name sorts first waits for the other, which gives up unless it is past asking.
pub fn yield_or_wait(me: &Name, rival: &Name) -> Error {
    let text = format!("site {rival} is failing it over too");
    match me < rival {
        true => Error::Unavailable(text),
        false => Error::Conflict(format!("{text}; run this failover again if that one fails")),
    }
}
