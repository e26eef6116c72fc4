//! What a site with many flocks has lately heard from its partners, so that `status` need not wait for them.
//!
//! A link node keeps asking for as long as it is itself being asked. A smaller site, or one that has heard
//! nothing recent, asks when the command comes. See journal/quick-status.md.

use std::collections::BTreeMap;
use std::time::Duration;

use format::Name;
use futures::future::join_all;
use link::PairedSite;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::protect::faults::Faults;
use crate::protect::inventory;
use crate::records::Flock;
use crate::{Flocks, Result};

/// A site with no more has partners that answer in a round trip, whatever they are doing.
const FEW_FLOCKS: usize = 100;
const ASK_PAUSE: Duration = Duration::from_secs(1);
const AGE_MAX: Duration = Duration::from_secs(3);
/// Longer than monitoring leaves between two looks.
const INTEREST_TIME: Duration = Duration::from_secs(300);

/// The partner's faults and its inventory here are no older than `asked`.
#[derive(Clone)]
pub struct Hearing {
    pub asked: Instant,
    pub faults: Faults,
}

pub type Hearings = BTreeMap<Name, Hearing>;

#[derive(Default)]
pub struct Partners {
    heard: Mutex<Hearings>,
    wanted_until: watch::Sender<Option<Instant>>,
}

/// The partners that need not be asked now.
pub async fn lately_heard(flocks: &Flocks) -> Result<Hearings> {
    let Partners { heard, wanted_until } = &*flocks.partners;
    let mut heard = heard.lock().clone();
    heard.retain(|site, it| {
        it.asked.elapsed() < AGE_MAX && !flocks.link.is_cut(site) && !flocks.outages.includes(site)
    });
    let are_many = flocks.catalog().table::<Flock>().await?.len() > FEW_FLOCKS;
    wanted_until.send_replace(are_many.then(|| Instant::now() + INTEREST_TIME));
    Ok(if are_many { heard } else { Hearings::new() })
}

pub async fn keep_asking(flocks: Flocks) {
    let mut wanted = flocks.partners.wanted_until.subscribe();
    while wanted.wait_for(|until| *until > Some(Instant::now())).await.is_ok() {
        let paired = flocks.catalog().list::<PairedSite>("").await.unwrap_or_default();
        join_all(Vec::from_iter(paired.iter().map(|(_, site)| ask(&flocks, &site.name)))).await;
        sleep(ASK_PAUSE).await;
    }
}

async fn ask(flocks: &Flocks, site: &Name) {
    let asked = Instant::now();
    let refreshed = timeout(AGE_MAX, Box::pin(inventory::refresh(flocks, site)));
    let (faults, refreshed) = tokio::join!(Faults::told_by(flocks, site, AGE_MAX), refreshed);
    let mut heard = flocks.partners.heard.lock();
    match (faults, refreshed) {
        (Some(faults), Ok(Ok(()))) => heard.insert(site.clone(), Hearing { asked, faults }),
        _ => heard.remove(site),
    };
}
