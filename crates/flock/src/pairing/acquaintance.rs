//! Every site that this one has been paired with, each known by its authority and not by its name.
//!
//! A site that is rebuilt under a lost one's name knows nothing of that one's flocks, and so cannot
//! answer for it in a [census](crate::census). The records are never deleted, and a restore gets back
//! those that its backup lacks from the [`partners`] in the roster. A site may also hear of a home
//! that it has never met, and then gets that one's authority as [`PastHomes`].

use std::collections::{BTreeMap, BTreeSet};

use catalog::{CatalogError, Dump, Record, Txn, partners};
use format::{Fingerprint, Name};
use link::PairedSite;
use model::site_list::{SiteId, UNKNOWN_AUTHORITY as UNKNOWN};
use serde::{Deserialize, Serialize};

use crate::census::Gap;
use crate::records::{Flock, Key};
use crate::{Flocks, ForgottenSite, Right, Withdrawal};

type Result<T> = std::result::Result<T, CatalogError>;

/// Keyed by the site's name and authority.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acquaintance {
    pub site: Name,
    authority: String,
    /// Rises with each `site pair`, even across restores.
    pub pairing: u64,
    pub is_given_up: bool,
    pub gap: Gap,
}

impl Record for Acquaintance {
    const TABLE: &str = "acquaintance";
}

impl Acquaintance {
    pub fn new(site: &Name, ca_pem: &str) -> Self {
        Self::known_by(site.clone(), Fingerprint::of_data(ca_pem.as_bytes()).to_string())
    }

    fn known_by(site: Name, authority: String) -> Self {
        Self { site, authority, pairing: 0, is_given_up: false, gap: Gap::None }
    }

    /// For a site that may have been paired at some time since the backup.
    pub fn doubted(self) -> Self {
        Self { is_given_up: false, gap: Gap::Latest, ..self }
    }

    pub fn key(&self) -> String {
        self.id().to_string()
    }

    pub fn id(&self) -> SiteId {
        SiteId { name: self.site.clone(), authority: self.authority.clone() }
    }

    pub fn is(&self, paired: &PairedSite) -> bool {
        self.key() == Self::new(&paired.name, &paired.ca_pem).key()
    }
}

/// Adds the pairings of releases up to 0.7.0, which kept no such records and ended one only to replace it.
fn with_unrecorded(
    recorded: Vec<(String, Acquaintance)>,
    paired: Vec<(String, PairedSite)>,
    withdrawals: Vec<(String, Withdrawal)>,
) -> BTreeMap<String, Acquaintance> {
    let replaced = withdrawals.iter().filter_map(|(_, it)| it.acquaintance());
    let replaced = replaced.map(|it| Acquaintance { is_given_up: true, ..it });
    let paired = paired.iter().map(|(_, it)| Acquaintance::new(&it.name, &it.ca_pem));
    replaced.chain(paired).map(|it| (it.key(), it)).chain(recorded).collect()
}

pub async fn all(tx: &Txn) -> Result<Vec<Acquaintance>> {
    let (recorded, paired, withdrawals, forgotten) = tokio::try_join!(
        tx.list(""),
        tx.list(""),
        tx.list(Withdrawal::PAIRINGS),
        tx.list::<ForgottenSite>("")
    )?;
    let mut all = Vec::from_iter(with_unrecorded(recorded, paired, withdrawals).into_values());
    for site in forgotten.into_iter().filter_map(|(site, _)| Name::new(site).ok()) {
        if all.iter().all(|it| it.site != site) {
            all.push(Acquaintance::known_by(site, UNKNOWN.into()).doubted());
        }
    }
    Ok(all)
}

async fn named(tx: &Txn, site: &Name) -> Result<Vec<Acquaintance>> {
    Ok(all(tx).await?.into_iter().filter(|it| it.site == *site).collect())
}

/// A flock's homes, as known to the sites that told this one of their terms. Keyed by its lineage.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct PastHomes {
    /// By [`Acquaintance::key`].
    sites: BTreeMap<String, Acquaintance>,
}

impl Record for PastHomes {
    const TABLE: &str = "flock_past_homes";
}

/// [`all`], with those of a flock's homes that this site was never paired with.
pub async fn with_homes(tx: &Txn, key: &Key, lineage: &str) -> Result<Vec<Acquaintance>> {
    let path = key.path();
    let (met, homes, flock) =
        tokio::try_join!(all(tx), tx.get::<PastHomes>(lineage), tx.get::<Flock>(&path))?;
    let mut homes = homes.unwrap_or_default().sites;
    if let Some(flock) = flock.filter(|it| it.lineage == lineage && may_be_second_hand(it, &met))
        && homes.values().all(|it| it.site != flock.standing.term.home)
    {
        let unknown = Acquaintance::known_by(flock.standing.term.home, UNKNOWN.into());
        homes.insert(unknown.key(), unknown);
    }
    homes.retain(|key, _| met.iter().all(|it| it.key() != *key));
    for home in homes.values_mut() {
        home.is_given_up |= met.iter().any(|it| it.site == home.site);
    }
    Ok(met.into_iter().chain(homes.into_values()).collect())
}

/// Whether an earlier release may have heard of this copy's home from another site than that.
fn may_be_second_hand(flock: &Flock, met: &[Acquaintance]) -> bool {
    let home = &flock.standing.term.home;
    !flock.knows_home && flock.disks.is_none() && met.iter().any(|it| it.site != *home)
}

/// The sites that a term may mean by `home`, for whoever is told of that term to [`note_homes`].
pub async fn homes_named(
    flocks: &Flocks,
    key: &Key,
    lineage: &str,
    home: &Name,
) -> Result<Vec<Acquaintance>> {
    let read = |tx: Txn| async move {
        let known = match *home == flocks.name {
            true => tx
                .get::<PastHomes>(lineage)
                .await?
                .unwrap_or_default()
                .sites
                .into_values()
                .collect(),
            false => Box::pin(with_homes(&tx, key, lineage)).await?,
        };
        let named = known.into_iter().filter(|it| it.site == *home);
        Ok(named.map(|it| Acquaintance { pairing: 0, gap: Gap::None, ..it }).collect())
    };
    Box::pin(flocks.catalog().transact(read)).await
}

/// Call it before storing the term that `homes` came with.
pub async fn note_homes(flocks: &Flocks, lineage: &str, homes: &[Acquaintance]) -> Result<()> {
    let note = |tx: Txn| async move {
        let before: PastHomes = tx.get(lineage).await?.unwrap_or_default();
        let mut after = before.clone();
        for home in homes {
            let known = after.sites.entry(home.key()).or_insert_with(|| home.clone());
            known.is_given_up |= home.is_given_up;
        }
        if after != before {
            tx.put(lineage, &after);
        }
        Ok(())
    };
    if homes.is_empty() { Ok(()) } else { Box::pin(flocks.catalog().transact(note)).await }
}

/// Records a pairing, which gives up every other site of that name. Returns false, and records
/// nothing, until every restore is sure to hear of them all: commit the transaction and ask again.
pub async fn pair(tx: &Txn, site: &PairedSite) -> Result<bool> {
    let (mut same, others): (Vec<_>, Vec<_>) =
        named(tx, &site.name).await?.into_iter().partition(|it| it.is(site));
    let known = same.pop().unwrap_or_else(|| Acquaintance::new(&site.name, &site.ca_pem));
    let pairing = tx.next_number(known.pairing).await?;
    let mut all = vec![Acquaintance { pairing, is_given_up: false, ..known }];
    all.extend(others.into_iter().map(|it| Acquaintance { is_given_up: true, ..it }));
    let is_kept = partners::keep(tx, all.iter().map(|it| (it.key(), it.pairing)).collect()).await?;
    if is_kept {
        all.iter().for_each(|it| tx.put(&it.key(), it));
    }
    Ok(is_kept)
}

/// Call it before the pairing's other records change.
pub async fn unpair(tx: &Txn, site: &Name, is_given_up: bool) -> Result<()> {
    for mut known in named(tx, site).await? {
        known.is_given_up |= is_given_up;
        tx.put(&known.key(), &known);
    }
    Ok(())
}

/// Withdraws the trust in every other site of that name. This catalog may lack their pairings, which
/// another backup has.
pub async fn withdraw_all_but(tx: &Txn, site: &Name, kept: Option<&PairedSite>) -> Result<()> {
    let goes = |it: &Acquaintance| it.authority != UNKNOWN && !kept.is_some_and(|kept| it.is(kept));
    for known in named(tx, site).await?.into_iter().filter(goes) {
        let known = Acquaintance::known_by(known.site, known.authority);
        Right::ForgottenPairing(known).record_withdrawal(tx).await?;
    }
    Ok(())
}

/// `is_sure` says that no flock in the backup waits for a census after an earlier restore.
pub fn after_restore(dump: &mut Dump, is_sure: bool) -> Result<()> {
    for (key, known) in with_unrecorded(dump.list()?, dump.list()?, dump.list()?) {
        let known = match known.is_given_up {
            false => known.doubted(),
            true if is_sure => Acquaintance { gap: known.gap.min(Gap::Earlier), ..known },
            true => known,
        };
        dump.put(&key, &known);
    }
    Ok(())
}

/// Takes in the pairings that the roster has and the backup lacks, and returns their sites' names.
pub async fn recall(tx: &Txn) -> Result<BTreeSet<Name>> {
    let mut sites = BTreeSet::new();
    for (key, pairing) in partners::list(tx).await? {
        let known = tx.get::<Acquaintance>(&key).await?;
        if known.is_none_or(|known| known.pairing < pairing)
            && let Some((site, authority)) = key.split_once('/')
            && let Ok(site) = Name::new(site)
        {
            let known = Acquaintance::known_by(site.clone(), authority.into());
            tx.put(&key, &Acquaintance { pairing, ..known.doubted() });
            sites.insert(site);
        }
    }
    Ok(sites)
}
