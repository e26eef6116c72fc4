//! Filling holes from whichever paired site has what belongs there, or from this site's own chunks.
//!
//! One link node does this. It needs nothing from its memory, so any other can take over.

use std::time::Duration;

use catalog::Txn;
use disk::DiskError;
use format::{Fingerprint, Name, Root};
use futures::future::join_all;
use futures::{StreamExt, stream};
use link::PairedSite;
use tokio::time::{Instant, sleep};

use super::part::{self, Part};
use super::race::Race;
use super::stock::{self, IfAbsent, Stock};
use super::{MayHaveHoles, older};
use crate::records::{Flock, Key};
use crate::repair::mend;
use crate::repair::needs::{self, Need};
use crate::repair::wants::Offer;
use crate::{Flocks, Result};

/// This many spans are fetched together, and cost one write to the catalog.
const SPANS_AT_ONCE: usize = 32;
const ROOTS_AT_ONCE: usize = 8;
/// How often the paired sites are asked whether they are back.
const LOOK_PERIOD: Duration = Duration::from_secs(2);
/// While nothing changes, the rest between passes doubles up to this.
const REST_MAX: Duration = Duration::from_secs(600);

/// Where a root is recorded.
enum Place {
    Flock(Key, Part),
    /// The stand-in that is kept for another site's holes, by the key of that [`Need`].
    StandIn(String),
}

/// Where what belongs in holes may be had.
#[derive(Clone, Default, PartialEq)]
struct Sources {
    /// Whether a chunk that is not found here may be passed over only on proof.
    needs_proof: bool,
    /// The paired sites that answer.
    sites: Vec<Name>,
    /// This site's own, and then theirs.
    stand_ins: Vec<(Fingerprint, Root)>,
}

pub async fn run(flocks: &Flocks) {
    tokio::join!(older::pin(flocks), keep_filling(flocks), stock::close_abandoned(flocks));
}

async fn keep_filling(flocks: &Flocks) {
    older::open_needs(flocks).await;
    let catalog = flocks.catalog();
    let (mut noted, mut needed) =
        tokio::join!(catalog.mirror::<MayHaveHoles>(""), catalog.mirror::<Need>(""));
    let (mut last, mut rest, mut due) = (None, LOOK_PERIOD, Instant::now());
    loop {
        let goes_on = tokio::select! {
            some = noted.wait_for(|noted| !noted.is_empty()) => some.is_ok(),
            some = needed.wait_for(|all| all.values().any(|it| it.unfilled().is_some())) => some.is_ok(),
        };
        if !goes_on {
            return;
        }
        if mend::is_mine(flocks) {
            let sources = sources(flocks).await;
            let notes =
                Vec::from_iter(noted.borrow().iter().map(|(path, it)| (path.clone(), it.clone())));
            let unfilled = |(key, need): (&String, &Need)| need.unfilled().map(|_| key.clone());
            let needs = Vec::from_iter(needed.borrow().iter().filter_map(unfilled));
            let now = Some((sources.clone(), notes.clone(), needs.clone()));
            if now != last {
                (last, rest, due) = (now, LOOK_PERIOD, Instant::now());
            }
            if due <= Instant::now() {
                let pass = async {
                    for (path, note) in &notes {
                        if let Err(error) = Box::pin(fill_flock(flocks, &sources, path, note)).await
                        {
                            tracing::warn!(flock = path, %error, "could not fill holes; trying again");
                        }
                    }
                    for need in &needs {
                        if let Err(error) = Box::pin(fill_need(flocks, &sources, need)).await {
                            tracing::warn!(need, %error, "could not fill holes; trying again");
                        }
                    }
                };
                tokio::select! {
                    () = pass => {}
                    () = another_site_answers(flocks, &sources) => {}
                }
                (due, rest) = (Instant::now() + rest, REST_MAX.min(rest * 2));
            }
        }
        sleep(LOOK_PERIOD).await;
    }
}

/// A pass over a large hole takes minutes, even with nothing to fill it from.
async fn another_site_answers(flocks: &Flocks, known: &Sources) {
    loop {
        sleep(LOOK_PERIOD).await;
        if sources(flocks).await.sites.iter().any(|site| !known.sites.contains(site)) {
            return;
        }
    }
}

async fn sources(flocks: &Flocks) -> Sources {
    let paired = flocks.catalog().list::<PairedSite>("").await.unwrap_or_default();
    let ask = async |site: Name| {
        let stand_ins = needs::stand_ins_at(flocks, &site).await?;
        for &(origin, stand_in) in &stand_ins {
            Offer::note(flocks, &site, origin, stand_in).await.ok()?;
        }
        Some((stand_ins, site))
    };
    let asks = Vec::from_iter(paired.into_iter().map(|(_, site)| ask(site.name)));
    let (stand_ins, sites): (Vec<_>, _) = join_all(asks).await.into_iter().flatten().unzip();
    let own = needs::stand_ins(flocks).await.unwrap_or_default();
    Sources { sites, stand_ins: [own, stand_ins.concat()].concat(), needs_proof: false }
}

/// Gives a need's stand-in, and so pins, all that this site's storage has of it.
pub async fn fill_need_from_here(flocks: &Flocks, key: &str) -> Result<()> {
    Box::pin(fill_need(flocks, &Sources { needs_proof: true, ..Sources::default() }, key)).await
}

async fn fill_need(flocks: &Flocks, sources: &Sources, key: &str) -> Result<()> {
    let Some(need) = flocks.catalog().get::<Need>(key).await? else { return Ok(()) };
    let Some(root) = stand_in(flocks, key, &need).await? else { return Ok(()) };
    let may_gain = fill_root(flocks, sources, Place::StandIn(key.into()), root).await?;
    let sites = &asked_in_vain(flocks, sources, may_gain).await;
    flocks.transact(|tx| async move { needs::note_asked_in_vain(&tx, key, sites).await }).await
}

/// The sites that a pass has shown to have no more. One that has fallen silent may only have failed.
async fn asked_in_vain(flocks: &Flocks, sources: &Sources, may_gain: bool) -> Vec<Name> {
    let mut sites = Vec::new();
    for site in &sources.sites {
        if !may_gain && flocks.is_answered_by(site).await {
            sites.push(site.clone());
        }
    }
    sites
}

/// The need's stand-in, if it is to have one and that has holes.
async fn stand_in(flocks: &Flocks, key: &str, need: &Need) -> Result<Option<Root>> {
    let Some((origin, None)) = need.unfilled() else {
        return Ok(need.unfilled().and_then(|(_, stand_in)| stand_in));
    };
    let stock = &Stock::open(flocks, IfAbsent::FetchFrom(&[])).await?;
    let blank = tree::holes::blank(stock, origin).await.map_err(DiskError::from)?;
    let commit = |tx: Txn| async move {
        stock.require(&tx).await?;
        needs::replace_stand_in(&tx, key, None, blank).await
    };
    flocks.transact(commit).await
}

async fn fill_flock(
    flocks: &Flocks,
    sources: &Sources,
    path: &str,
    note: &MayHaveHoles,
) -> Result<()> {
    let mut next = None;
    if let Some(flock) = flocks.catalog().get::<Flock>(path).await? {
        let mut holed = part::roots(flocks, &flock, |entry| entry.missing_bytes > 0).await?;
        holed.retain(|(_, root)| root.holes.is_some());
        let fills = holed.into_iter().map(|(part, root)| {
            fill_root(flocks, sources, Place::Flock(flock.key.clone(), part), root)
        });
        let filled: Vec<_> =
            stream::iter(Vec::from_iter(fills)).buffer_unordered(ROOTS_AT_ONCE).collect().await;
        if !flocks.shortfalls(&flock).await?.is_empty() {
            let may_gain = filled.into_iter().collect::<Result<Vec<_>>>()?.contains(&true);
            let asked_in_vain = asked_in_vain(flocks, sources, may_gain).await;
            next = Some(MayHaveHoles { asked_in_vain, ..note.clone() });
        }
    }
    let next = next.as_ref();
    let record = |tx: Txn| async move {
        match next {
            _ if next == Some(note) || tx.get(path).await?.as_ref() != Some(note) => {}
            Some(next) => tx.put(path, next),
            None => {
                tx.delete::<MayHaveHoles>(path);
                older::unpin_after_last(&tx, path).await?;
            }
        }
        Ok(())
    };
    flocks.transact(record).await
}

/// Returns false if the root is still as it was, and every source has denied what it lacks.
async fn fill_root(
    flocks: &Flocks,
    sources: &Sources,
    place: Place,
    mut root: Root,
) -> Result<bool> {
    let (before, mut has_missed) = (root, false);
    let (spans, origin) = (tree::holes::spans(&flocks.site, root).await?, root.origin());
    for spans in spans.chunks(SPANS_AT_ONCE) {
        let if_absent =
            if sources.needs_proof { IfAbsent::Prove } else { IfAbsent::FetchFrom(&sources.sites) };
        let batch = Batch { flocks, sources, stock: Stock::open(flocks, if_absent).await?, spans };
        let now = batch.fill(&place, root).await?;
        // The pages that have just told what belongs here are pinned by nothing, and their source
        // may not be seen again.
        if now != Some(root) && !matches!(place, Place::StandIn(_)) {
            for (key, need) in flocks.catalog().list::<Need>("").await? {
                if need.unfilled().map(|(origin, _)| origin) == origin
                    && let Some(root) = stand_in(flocks, &key, &need).await?
                {
                    batch.fill(&Place::StandIn(key), root).await?;
                }
            }
        }
        let Some(now) = now else { return Ok(true) };
        root = now;
        has_missed |= batch.stock.has_missed();
    }
    Ok(root != before || has_missed)
}

/// Some spans that are filled together, under one hold.
struct Batch<'a> {
    flocks: &'a Flocks,
    sources: &'a Sources,
    stock: Stock<'a>,
    spans: &'a [u64],
}

impl Batch<'_> {
    /// Returns what is in the place now, if that can be told.
    async fn fill(&self, place: &Place, mut root: Root) -> Result<Option<Root>> {
        let Self { flocks, sources: Sources { stand_ins, .. }, stock, spans } = self;
        let mut race = Race::default();
        // After a fold it starts again, but then has all that it needs at this site.
        loop {
            let filled = match place {
                Place::StandIn(_) => tree::holes::fill_blank(stock, stand_ins, root, spans).await,
                _ => tree::holes::fill(stock, stand_ins, root, spans).await,
            };
            let filled = filled.map_err(DiskError::from)?;
            if filled == root {
                return Ok(Some(root));
            }
            let commit = |tx: Txn| async move {
                stock.require(&tx).await?;
                match place {
                    Place::Flock(key, part) => part::replace(&tx, key, part, root, filled).await,
                    Place::StandIn(key) => {
                        needs::replace_stand_in(&tx, key, Some(root), filled).await
                    }
                }
            };
            match flocks.transact(commit).await? {
                Some(now) if now != filled => root = now,
                now => return Ok(now),
            }
            if let Place::Flock(_, Part::Disk(id)) = place {
                race.lose(flocks, id).await?;
            }
        }
    }
}
