//! Whether the site that a failover names is still down, by the rules of [`model::silence`].
//!
//! One watcher for each such site asks it without a break, for as long as anyone wants to know.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use link::PairedSite;
use model::silence::{ASK_PAUSE, Finding, GAP_MAX, PATIENCE, Silence, Time, Word};
use parking_lot::Mutex;
use rpc::OtherProtocol;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::probe;
use crate::{Error, Flocks, GoneSite, Result};

/// A watcher outlasts its last reader by this long, so that a failover goes on with the watch that admitted it.
const LINGER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Vigils(Mutex<BTreeMap<Name, watch::Sender<Seen>>>);

/// Rises whenever a site asks, after an outage or a restore, which of its flocks this one has taken. Keyed by its name.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Returns(u64);

impl Record for Returns {
    const TABLE: &str = "site_returns";
}

/// Call it before answering. No failover that was given before then takes another flock of that `site`.
pub async fn note_return(flocks: &Flocks, site: &Name) -> Result<()> {
    let note = |tx: Txn| async move {
        let Returns(count) = tx.get(site).await?.unwrap_or_default();
        tx.put(site, &Returns(count + 1));
        Ok(())
    };
    flocks.transact(note).await
}

/// The same for a transaction, of which thousands may run at once. It reads nothing, and so conflicts with none of them.
/// The `tick` must be [the catalog's](catalog::Catalog::tick), and new.
pub fn note_return_in(tx: &Txn, site: &Name, tick: u64) {
    tx.put(site, &Returns(tick));
}

/// For [`Word::returns`].
pub async fn returns(flocks: &Flocks, site: &Name) -> Result<u64> {
    Ok(flocks.catalog().get::<Returns>(site).await?.unwrap_or_default().0)
}

fn watcher(flocks: &Flocks, site: &Name) -> watch::Receiver<Seen> {
    let mut all = flocks.vigils.0.lock();
    let seen = all.entry(site.clone()).or_insert_with(|| {
        let seen = watch::Sender::new(Seen {
            origin: Instant::now(),
            silence: Silence::new(Time::ZERO),
            other_protocol: None,
        });
        tokio::spawn(keep(flocks.clone(), site.clone(), seen.clone()));
        seen
    });
    seen.subscribe()
}

struct Seen {
    origin: Instant,
    silence: Silence,
    /// Its last answer was that of another release, which may be well.
    other_protocol: Option<OtherProtocol>,
}

impl Seen {
    fn now(&self) -> Time {
        self.origin.elapsed()
    }
}

/// A reader of one site's watcher.
pub struct Vigil {
    site: Name,
    me: Name,
    word: Word,
    seen: watch::Receiver<Seen>,
}

impl Vigil {
    /// Fails for a site that cannot be asked, unless the operator has given it up.
    pub async fn require_possible(flocks: &Flocks, site: &Name) -> Result<()> {
        let (catalog, me) = (flocks.catalog(), &flocks.name);
        if let (None, None) =
            tokio::try_join!(catalog.get::<PairedSite>(site), catalog.get::<GoneSite>(site))?
        {
            return Err(Error::Conflict(format!(
                "site {site} is not paired with this one, so it may be up; `site pair` them, or \
                 `site unpair {me} {site} --force` if it is lost"
            )));
        }
        Ok(())
    }

    /// For a failover that was given after the site's so many [`returns`].
    pub async fn over(flocks: &Flocks, site: &Name, returns: u64) -> Result<Self> {
        Self::require_possible(flocks, site).await?;
        let (word, seen) = (Word { returns, given: None }, watcher(flocks, site));
        Ok(Self { site: site.clone(), me: flocks.name.clone(), word, seen })
    }

    /// As [`Self::objection`], for a word that has only just been given.
    pub async fn first_objection(mut self) -> Result<Option<Error>> {
        self.word.given = Some(self.seen.borrow().now());
        self.objection().await
    }

    /// Why the site must not be failed over. It answers at once if that has been silent for long enough already.
    pub async fn objection(&mut self) -> Result<Option<Error>> {
        let (word, began, mut finding) = (self.word, self.seen.borrow().now(), None);
        let is_known = |seen: &Seen| {
            finding = seen.silence.judge(word, began, seen.now());
            finding.is_some()
        };
        _ = timeout(PATIENCE + 2 * GAP_MAX, self.seen.wait_for(is_known)).await.map(drop);
        Ok(match finding.ok_or_else(|| self.doubt())? {
            Finding::Down => None,
            Finding::Able => Some(self.is_up()),
            Finding::Returned => Some(self.has_returned()),
        })
    }

    /// The last step of a transaction that relies on there being no [`Self::objection`].
    pub fn require_down(&self) -> Result<()> {
        let seen = self.seen.borrow();
        seen.silence.is_down(self.word, seen.now()).then_some(()).ok_or_else(|| self.doubt())
    }

    /// For the same transaction, which then conflicts with [`note_return`].
    pub async fn require_no_return(&self, tx: &Txn) -> Result<()> {
        let Returns(returns) = tx.get(&self.site).await?.unwrap_or_default();
        (returns == self.word.returns).then_some(()).ok_or_else(|| self.has_returned())
    }

    fn is_up(&self) -> Error {
        let Self { site, me, .. } = self;
        Error::Conflict(match self.seen.borrow().other_protocol {
            None => format!(
                "site {site} is up and can still evacuate, which loses nothing: run `site evacuate {site} \
                 {me}`, with --force if its hosts are down. If that cannot work, add --even-if-up"
            ),
            Some(cause) => format!(
                "site {site} is up, and may be running its flocks, but {cause}. If it is lost all the \
                 same, add --even-if-up"
            ),
        })
    }

    fn has_returned(&self) -> Error {
        let Self { site, me, .. } = self;
        Error::Conflict(format!(
            "site {site} is up again, and runs the flocks that had not been taken; `site evacuate {site} \
             {me}` loses nothing. If it has been lost once more, run the failover again"
        ))
    }

    fn doubt(&self) -> Error {
        Error::Unavailable(format!(
            "it is not known whether site {} is down, since this link node lost touch with its own \
             site while it asked; see `status`, or add --even-if-up",
            self.site
        ))
    }
}

async fn keep(flocks: Flocks, site: Name, seen: watch::Sender<Seen>) {
    let (mut questions, mut wanted) = (JoinSet::new(), Instant::now());
    loop {
        while questions.try_join_next().is_some() {}
        questions.spawn(ask(flocks.clone(), site.clone(), seen.clone()));
        let (read, ()) = tokio::join!(timeout(GAP_MAX, returns(&flocks, &site)), sleep(ASK_PAUSE));
        if let Ok(Ok(returns)) = read {
            seen.send_modify(|seen| seen.silence.reach_own_site(seen.now(), returns));
        }
        let mut all = flocks.vigils.0.lock();
        if !seen.is_closed() {
            wanted = Instant::now();
        } else if wanted.elapsed() > LINGER {
            all.remove(&site);
            return;
        }
    }
}

async fn ask(flocks: Flocks, site: Name, seen: watch::Sender<Seen>) {
    let asked = seen.borrow().now();
    let note = |other_protocol| {
        seen.send_modify(|seen| {
            seen.silence.hear_able(asked, seen.now());
            seen.other_protocol = other_protocol;
        })
    };
    tokio::select! {
        biased;
        true = probe::can_evacuate(&flocks, &site) => note(None),
        other @ Some(_) = probe::other_protocol(&flocks, &site) => note(other),
        else => {}
    }
}
