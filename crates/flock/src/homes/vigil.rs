//! Whether the site that a failover names is still down.
//!
//! One watcher for each such site asks it without a break, for as long as anyone wants to know. Silence
//! counts only while this node runs and reaches its own catalog, so its own faults prove nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use link::PairedSite;
use parking_lot::Mutex;
use rpc::OtherProtocol;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::probe::{self, ASK_PAUSE, PATIENCE};
use crate::{Error, Flocks, GoneSite, Result};

/// A longer gap between two answers of this site's catalog breaks the watch.
const GAP_MAX: Duration = Duration::from_secs(2);
/// A watcher outlasts its last reader by this long, so that a failover goes on with the watch that admitted it.
const LINGER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Vigils(Mutex<BTreeMap<Name, watch::Sender<Seen>>>);

/// How often a site has asked, after an outage, which of its flocks this one has taken. Keyed by its name.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Returns(u64);

impl Record for Returns {
    const TABLE: &str = "site_returns";
}

/// Call it before answering. No failover then takes a flock on the silence that the `site` has just ended.
pub async fn note_return(flocks: &Flocks, site: &Name) -> Result<()> {
    let note = |tx: Txn| async move {
        let Returns(count) = tx.get(site).await?.unwrap_or_default();
        tx.put(site, &Returns(count + 1));
        Ok(())
    };
    flocks.transact(note).await
}

#[derive(Clone, Copy)]
struct Seen {
    /// Throughout this stretch the site was asked, and never said that it could evacuate.
    silent: (Instant, Instant),
    /// When the latest question was sent to which it said so.
    able: Option<Instant>,
    /// It did not say so then, but answered as another release, which may be well.
    other_protocol: Option<OtherProtocol>,
    /// As they were throughout the silence.
    returns: Returns,
}

impl Seen {
    fn new(now: Instant) -> Self {
        Self { silent: (now, now), able: None, other_protocol: None, returns: Returns(0) }
    }

    fn reach_own_site(&mut self, now: Instant, returns: Returns) {
        let (from, to) = self.silent;
        let is_broken = now - to > GAP_MAX || returns != self.returns;
        (self.silent, self.returns) = ((if is_broken { now } else { from }, now), returns);
    }

    fn hear_able(&mut self, asked: Instant, now: Instant) {
        *self = Self { able: self.able.max(Some(asked)), returns: self.returns, ..Self::new(now) };
    }

    /// Whether it has been silent for long enough until just now, counting from `since` at the earliest.
    fn is_down(&self, since: Option<Instant>, now: Instant) -> bool {
        let (from, to) = self.silent;
        to - from.max(since.unwrap_or(from)) >= PATIENCE && now - to <= GAP_MAX
    }
}

/// A reader of one site's watcher.
pub struct Vigil {
    site: Name,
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

    pub async fn over(flocks: &Flocks, site: &Name) -> Result<Self> {
        Self::require_possible(flocks, site).await?;
        let mut all = flocks.vigils.0.lock();
        let seen = all.entry(site.clone()).or_insert_with(|| {
            let seen = watch::Sender::new(Seen::new(Instant::now()));
            tokio::spawn(keep(flocks.clone(), site.clone(), seen.clone()));
            seen
        });
        Ok(Self { site: site.clone(), seen: seen.subscribe() })
    }

    /// Gives the site all of its time to answer, from now on.
    pub async fn is_down_afresh(&mut self) -> Result<bool> {
        self.judge(Some(Instant::now())).await
    }

    /// Answers at once if the site has been silent for long enough already.
    pub async fn is_down(&mut self) -> Result<bool> {
        self.judge(None).await
    }

    /// For a site that has been found not to be down.
    pub fn refusal(&self, me: &Name) -> Error {
        let site = &self.site;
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

    /// The last step of a transaction that relies on [`Self::is_down`].
    pub fn require_down(&self) -> Result<()> {
        self.seen.borrow().is_down(None, Instant::now()).then_some(()).ok_or_else(|| self.doubt())
    }

    /// For the same transaction, which then conflicts with [`note_return`].
    pub async fn require_no_return(&self, tx: &Txn) -> Result<()> {
        let returns: Returns = tx.get(&self.site).await?.unwrap_or_default();
        let is_away = returns == self.seen.borrow().returns;
        is_away
            .then_some(())
            .ok_or_else(|| Error::Unavailable(format!("site {} is back", self.site)))
    }

    async fn judge(&mut self, since: Option<Instant>) -> Result<bool> {
        let began = Some(Instant::now());
        let is_known = |seen: &Seen| seen.able >= began || seen.is_down(since, Instant::now());
        let known = timeout(PATIENCE + 2 * GAP_MAX, self.seen.wait_for(is_known)).await;
        let is_down = known.ok().and_then(|seen| Some(seen.ok()?.able < began));
        is_down.ok_or_else(|| self.doubt())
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
        let read = timeout(GAP_MAX, flocks.catalog().get::<Returns>(&site));
        if let (Ok(Ok(returns)), ()) = tokio::join!(read, sleep(ASK_PAUSE)) {
            seen.send_modify(|seen| {
                seen.reach_own_site(Instant::now(), returns.unwrap_or_default())
            });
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
    let asked = Instant::now();
    let note = |other_protocol| {
        seen.send_modify(|seen| {
            seen.hear_able(asked, Instant::now());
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

#[cfg(test)]
mod tests {
    use super::*;

    fn watch_for(seen: &mut Seen, now: &mut Instant, time: Duration) {
        let end = *now + time;
        while *now < end {
            *now += ASK_PAUSE;
            seen.reach_own_site(*now, seen.returns);
        }
    }

    #[test]
    fn only_a_whole_unbroken_and_recent_silence_shows_that_a_site_is_down() {
        let mut now = Instant::now();
        let mut seen = Seen::new(now);
        let breaks: [fn(&mut Seen, &mut Instant); 3] = [
            |seen, now| seen.hear_able(*now, *now),
            |seen, now| {
                *now += GAP_MAX + ASK_PAUSE;
                assert!(!seen.is_down(None, *now), "an old finding counts");
                seen.reach_own_site(*now, seen.returns);
            },
            |seen, now| seen.reach_own_site(*now, Returns(1)),
        ];
        watch_for(&mut seen, &mut now, PATIENCE);
        for interrupt in breaks {
            assert!(seen.is_down(None, now) && !seen.is_down(Some(now), now));
            interrupt(&mut seen, &mut now);
            watch_for(&mut seen, &mut now, PATIENCE - ASK_PAUSE);
            assert!(!seen.is_down(None, now));
            watch_for(&mut seen, &mut now, ASK_PAUSE);
        }
        assert!(seen.is_down(None, now));
    }
}
