//! A project's link bytes. Only the site that receives them [counts](Tally) them. The site that sent them asks for
//! those running totals and keeps them, so the two cannot differ for long.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use catalog::{Priority, Record, Txn};
use format::Name;
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use link::{Class, PairedSite, Tally};
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::sums::{Accrued, LinkBytes, Month, Sums};
use crate::flocks::heir;
use crate::{Flocks, Result};

/// A partner that is lost for good takes this much of what was sent to it along.
const PERIOD: Duration = Duration::from_secs(10);
/// A report waits no longer for a partner.
const TIMEOUT: Duration = Duration::from_secs(3);
/// Nor for this site's link nodes, which store their tallies by themselves too.
const STORE_TIMEOUT: Duration = Duration::from_secs(1);

/// A partner's tally of this site's bytes. Keyed by `MONTH/SITE/ID`.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Sent(Tally);

impl Record for Sent {
    const TABLE: &str = "usage_sent";
}

/// Asks for the tallies of the caller's bytes in these months.
#[derive(Serialize, Deserialize)]
struct ListTallies(Vec<String>);

rpc::method!(ListTallies, "flock.tallies.v1" -> Result<Vec<Tally>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListTallies(months)| async move {
        let site = flocks.catalog().get::<PairedSite>(&flocks.caller(&call).await?).await?;
        _ = timeout(STORE_TIMEOUT, flocks.link.store_tallies()).await;
        let all = flocks.catalog().list::<Tally>("").await?.into_iter().map(|(_, tally)| tally);
        let is_callers = |tally: &Tally| site.as_ref().is_some_and(|site| tally.is_from(site));
        Ok(all.filter(|it| months.contains(&it.month) && is_callers(it)).collect())
    });
}

/// Returns whether every partner has answered.
async fn ask_partners(flocks: &Flocks, months: &[Month]) -> bool {
    let Ok(sites) = flocks.catalog().list::<PairedSite>("").await else { return false };
    let question = &ListTallies(months.iter().map(Month::to_string).collect());
    let ask = async |site: &Name| {
        let tallies = &flocks.link.call(site, question, TIMEOUT).await.ok()?.ok()?;
        flocks.transact(|tx| async move { keep(&tx, site, tallies).await }).await.ok()
    };
    let asked = Vec::from_iter(sites.iter().map(|(_, site)| ask(&site.name)));
    join_all(asked).await.iter().all(Option::is_some)
}

/// A partner that has been restored may tell of less than it did.
pub(super) async fn keep(tx: &Txn, site: &Name, tallies: &[Tally]) -> Result<()> {
    let keys = Vec::from_iter(tallies.iter().map(|it| format!("{}/{site}/{}", it.month, it.id)));
    for ((key, tally), known) in keys.iter().zip(tallies).zip(tx.get_many::<Sent>(&keys).await?) {
        if known.is_none_or(|Sent(known)| known.total() < tally.total()) {
            tx.put(key, &Sent(tally.clone()));
        }
    }
    Ok(())
}

/// Brings a month's records up to now, as far as this site's link nodes and its partners answer.
pub async fn refresh(flocks: &Flocks, month: Month) {
    let months = [month];
    _ = tokio::join!(
        timeout(STORE_TIMEOUT, flocks.link.store_tallies()),
        ask_partners(flocks, &months)
    );
}

pub async fn add(tx: &Txn, month: Month, all: &mut Accrued) -> Result<()> {
    let mut add = |bytes: BTreeMap<Name, u64>, way: fn(u64) -> LinkBytes| {
        for (project, bytes) in bytes {
            all.add(&project, month, Sums { link: way(bytes), ..Sums::default() });
        }
    };
    // Scans, since the records change several times a second.
    let prefix = &format!("{month}/");
    tx.scan(prefix, |_, tally: Tally| {
        add(tally.bytes, |received| LinkBytes { sent: 0, received });
        ControlFlow::Continue(())
    })
    .await?;
    tx.scan(prefix, |_, Sent(tally)| {
        add(tally.bytes, |sent| LinkBytes { sent, received: 0 });
        ControlFlow::Continue(())
    })
    .await?;
    Ok(())
}

/// Asks the partners whenever this site has sent more, so that an idle link stays idle.
pub async fn follow(flocks: Flocks) {
    let mut answered_at = Some(0);
    loop {
        sleep(PERIOD).await;
        if heir(&flocks.members(), Sent::TABLE).is_none_or(|node| node.name != flocks.me) {
            continue;
        }
        // The questions themselves cross as demand.
        let sent = flocks.link.usage().await.sent_bytes;
        let sent = Some(sent[Class::Boot as usize] + sent[Class::Bulk as usize]);
        if sent != answered_at {
            let now = Timestamp::now();
            let mut months =
                vec![Month::of(now - SignedDuration::from_hours(28 * 24)), Month::of(now)];
            months.dedup();
            let is_answered = Priority::Background.run(ask_partners(&flocks, &months)).await;
            answered_at = sent.filter(|_| is_answered);
        }
    }
}
