//! What a site does once it may have lost every copy of a chunk.
//!
//! A seal vouches for everything below it, and nothing leads from a chunk back to those seals. So a
//! loss voids them all, by moving the generation past the highest. Writers then look for each chunk
//! again, until a collection cycle has found all of them and resealed the maps.

pub(crate) mod absent;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use catalog::{CatalogError, Members, Mirror, Record, Txn};
use format::{Fingerprint, Name, Root};
use serde::{Deserialize, Serialize};

use crate::layout::{Layout, Partition, QUORUM};
use crate::records::{Generation, HoldRecord, Pin};
use crate::{Site, unsettled};

/// The latest loss that the site has found or must assume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Seals under this may be false. A writer whose hold has a lower floor must look again before
    /// it commits.
    pub floor: u64,
    /// The last `floor` for which [`Damage`] has been recorded in full.
    pub surveyed: u64,
    /// The last `floor` that was raised only because owners had restarted together.
    #[serde(default)]
    pub precaution: u64,
}

impl Record for Loss {
    const TABLE: &str = "loss";
}

impl Loss {
    pub const KEY: &str = "latest";

    #[rpc::boxed]
    pub async fn read(tx: &Txn) -> Result<Self, CatalogError> {
        Ok(tx.get(Self::KEY).await?.unwrap_or_default())
    }

    /// Whether some flock is known to lack chunks, or has yet to be looked at.
    pub async fn may_last(tx: &Txn) -> Result<bool, CatalogError> {
        let (loss, is_damaged) = futures::try_join!(Self::read(tx), has_any::<Damage>(tx))?;
        Ok(is_damaged || loss.surveyed < loss.floor)
    }

    /// Whether nothing but restarts gives reason for the next survey.
    pub fn is_precaution(&self) -> bool {
        self.precaution == self.floor
    }

    /// The lowest floor that trusts no seal given out up to generation `g`.
    pub fn floor_after(g: u64) -> u64 {
        g + 1
    }

    /// Voids every seal.
    #[rpc::boxed]
    pub async fn record(tx: &Txn) -> Result<(), CatalogError> {
        let (known, Generation { g }) = futures::try_join!(Self::read(tx), Generation::read(tx))?;
        let floor = Self::floor_after(g);
        tx.put(Generation::KEY, &Generation { g: floor + 1 });
        tx.put(Self::KEY, &Self { floor, ..known });
        Ok(())
    }
}

/// What lacks chunks in one flock. Keyed by the flock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    pub snapshots: Vec<Name>,
    pub present_state: bool,
    /// Maps that the last survey found at fault. A state made from one since is damaged too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roots: Vec<Root>,
    /// How many of those, from the first, have been found to lack a chunk that no node could have.
    #[serde(default)]
    pub roots_proven: usize,
    /// The newest snapshot when the present state was found damaged. A later one may be damaged too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newest_examined: Option<Name>,
    /// Those of the snapshots, or with None the present state, that lack only chunks whose absence is
    /// not proven. They are as unfit for use, but are not known to be lost.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub out_of_reach: BTreeSet<Option<Name>>,
    /// The nodes that may have those chunks.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub may_be_on: BTreeMap<Name, tree::Why>,
}

impl Damage {
    /// Whether the snapshot, or else the present state, lacks chunks.
    pub fn lists(&self, snapshot: Option<&Name>) -> bool {
        snapshot.map_or(self.present_state, |name| self.snapshots.contains(name))
    }

    pub fn is_out_of_reach(&self, snapshot: Option<&Name>) -> bool {
        self.out_of_reach.contains(&snapshot.cloned())
    }

    /// Whether every node has answered, and only read errors leave hope for what is out of reach.
    pub fn is_unreadable(&self) -> bool {
        !self.may_be_on.is_empty()
            && self.may_be_on.values().all(|why| *why == tree::Why::ReadErrors)
    }

    /// Whether all that it lacks are boot profiles, which stay until they are proven lost.
    pub fn is_of_profiles_only(&self) -> bool {
        self.snapshots.is_empty() && !self.present_state
    }
}

impl Record for Damage {
    const TABLE: &str = "damage";
}

/// A map under which a reader found no copy of a chunk. Keyed by its top page.
#[derive(Clone, Serialize, Deserialize)]
pub struct Doubt {
    pub top: Fingerprint,
}

impl Record for Doubt {
    const TABLE: &str = "doubt";
}

/// A storage node whose copies are gone and have not been made again. Keyed by its name.
#[derive(Clone, Serialize, Deserialize)]
struct Emptied {}

impl Record for Emptied {
    const TABLE: &str = "emptied";
}

/// A storage node that has not caught up since it started, and so may have an older disk. Keyed by
/// its name.
#[derive(Clone, Serialize, Deserialize)]
struct Restarted {}

impl Record for Restarted {
    const TABLE: &str = "restarted";
}

/// Records that a node has lost its copies, and a [`Loss`] if some may have been the last.
pub(crate) async fn note_emptied(tx: &Txn, node: &Name) -> Result<(), CatalogError> {
    let Some(layout) = layout_at_stake(tx, node).await? else { return Ok(()) };
    let others = tx.list::<Emptied>("").await?;
    tx.put(node, &Emptied {});
    if leaves_bare(&layout, node, |name| others.iter().any(|(other, _)| other == name.as_str())) {
        Loss::record(tx).await?;
    }
    Ok(())
}

/// Returns the floor of the latest loss, for [`doubt_restarts`].
pub(crate) async fn note_restart(tx: &Txn, node: &Name) -> Result<u64, CatalogError> {
    if layout_at_stake(tx, node).await?.is_some() {
        tx.put(node, &Restarted {});
        unsettled::note(tx);
    }
    Ok(Loss::read(tx).await?.floor)
}

/// Records a [`Loss`] if owners that could have confirmed a chunk have restarted together, unless
/// that was done after `node` started. Only a survey can tell if they all went back to older disks.
///
/// It is apart from [`note_restart`] so that the nodes of a whole site that starts do not all
/// conflict with each other.
pub(crate) async fn doubt_restarts(tx: &Txn, node: &Name, floor: u64) -> Result<(), CatalogError> {
    let known = Loss::read(tx).await?;
    let Some(layout) = layout_at_stake(tx, node).await?.filter(|_| known.floor == floor) else {
        return Ok(());
    };
    let (restarted, emptied) =
        futures::try_join!(tx.list::<Restarted>(""), tx.list::<Emptied>(""))?;
    let behind = restarted.into_iter().map(|(name, _)| name);
    let behind = BTreeSet::from_iter(behind.chain(emptied.into_iter().map(|(name, _)| name)));
    if leaves_bare(&layout, node, |name| behind.contains(name.as_str())) {
        Loss::record(tx).await?;
        if known.surveyed >= known.floor || known.is_precaution() {
            let now = Loss::read(tx).await?;
            tx.put(Loss::KEY, &Loss { precaution: now.floor, ..now });
        }
    }
    Ok(())
}

pub(crate) async fn note_caught_up(tx: &Txn, node: &Name) -> Result<(), CatalogError> {
    let (emptied, restarted) =
        futures::try_join!(tx.get::<Emptied>(node), tx.get::<Restarted>(node))?;
    emptied.inspect(|_| tx.delete::<Emptied>(node));
    restarted.inspect(|_| tx.delete::<Restarted>(node));
    Ok(())
}

/// Takes in a new layout, and records a [`Loss`] if it gives up on all but one of a partition's owners.
pub(crate) async fn note_layout(tx: &Txn, old: &Layout, new: &Layout) -> Result<(), CatalogError> {
    let is_stripped = |partition| {
        let kept = new.owners(partition).len();
        kept < QUORUM && kept < old.owners(partition).len()
    };
    crate::leaving::note_layout(tx, old, new).await?;
    if has_held_data(tx).await? {
        unsettled::note(tx);
        if Partition::all().any(is_stripped) {
            Loss::record(tx).await?;
        }
    }
    Ok(())
}

/// Those of the `down` nodes that may be given up, in order. Any other may have the last copy of
/// a chunk, because the other owners are down too or have not caught up.
pub(crate) async fn dispensable(
    tx: &Txn,
    members: &Members,
    down: &[Name],
) -> Result<Vec<Name>, CatalogError> {
    let (layout, restarted, emptied) = futures::try_join!(
        tx.get::<Layout>(Layout::KEY),
        tx.list::<Restarted>(""),
        tx.list::<Emptied>("")
    )?;
    let Some(layout) = layout else { return Ok(Vec::new()) };
    let is_emptied = |node: &Name| emptied.iter().any(|(name, _)| name == node.as_str());
    let is_behind = |node: &Name| restarted.iter().any(|(name, _)| name == node.as_str());
    let is_dispensable = |dead: &&Name| {
        let is_covered = |partition| {
            let owners = layout.owners(partition).iter().map(|owner| &layout.members[owner].name);
            let left =
                Vec::from_iter(owners.filter(|name| members.is_up(name) && !is_emptied(name)));
            left.len() >= QUORUM || left.into_iter().any(|name| !is_behind(name))
        };
        let owns = |partition: &Partition| {
            layout.position(dead).is_some_and(|at| layout.owners(*partition).contains(at))
        };
        layout.held_by(dead).into_iter().filter(owns).all(is_covered)
    };
    Ok(down.iter().filter(is_dispensable).cloned().collect())
}

/// Whether a node that the layout has given up may have a chunk that is needed and is nowhere else.
pub(crate) async fn may_need_absentees(tx: &Txn, layout: &Layout) -> Result<bool, CatalogError> {
    Ok(Loss::may_last(tx).await? || layout.lacks_owners())
}

/// None if the node has nothing to lose, as in a new site, whose nodes all start empty.
async fn layout_at_stake(tx: &Txn, node: &Name) -> Result<Option<Layout>, CatalogError> {
    let layout = tx.get::<Layout>(Layout::KEY).await?;
    let layout = layout.filter(|layout| layout.position(node).is_some());
    Ok(if layout.is_some() && has_held_data(tx).await? { layout } else { None })
}

/// What has been deleted counts too, since its seals stay until it is collected.
async fn has_held_data(tx: &Txn) -> Result<bool, CatalogError> {
    Ok(Generation::was_used(tx).await?
        || has_any::<HoldRecord>(tx).await?
        || has_any::<Pin>(tx).await?)
}

async fn has_any<R: Record>(tx: &Txn) -> Result<bool, CatalogError> {
    let mut is_found = false;
    let stop = |_, _: R| {
        is_found = true;
        ControlFlow::Break(())
    };
    tx.scan("", stop).await?;
    Ok(is_found)
}

/// Whether a chunk may have been confirmed only by `node`, by others that are `behind`, and by
/// owners that have been dropped and not yet replaced.
fn leaves_bare(layout: &Layout, node: &Name, behind: impl Fn(&Name) -> bool) -> bool {
    let is_sound = |owner: &usize| {
        let name = &layout.members[*owner].name;
        name != node && !behind(name)
    };
    let is_bare = |partition| layout.owners(partition).iter().filter(is_sound).count() < QUORUM;
    layout.held_by(node).into_iter().any(is_bare)
}

impl Site {
    /// Has the flocks that have these top pages checked, because a read under one met a hole. This
    /// voids nothing by itself, so a reader may be wrong, and may meet one hole any number of times.
    pub fn doubt(&self, tops: impl IntoIterator<Item = Fingerprint>) {
        let (catalog, tops) = (self.catalog().clone(), Vec::from_iter(tops));
        tokio::spawn(async move {
            let tops = &tops;
            let record = |tx: Txn| async move {
                tops.iter().for_each(|&top| tx.put(&top.to_string(), &Doubt { top }));
                Ok::<_, CatalogError>(())
            };
            if let Err(error) = catalog.transact(record).await {
                tracing::warn!(%error, "could not report a missing chunk");
            }
        });
    }

    /// What [`Self::doubt`] has recorded and nobody has settled.
    #[rpc::boxed]
    pub async fn doubts(&self) -> Mirror<Doubt> {
        self.catalog().mirror("").await
    }

    #[rpc::boxed]
    pub async fn settle_doubt(&self, top: Fingerprint) -> Result<(), CatalogError> {
        self.catalog().delete::<Doubt>(&top.to_string()).await
    }
}
