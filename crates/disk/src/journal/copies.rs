//! How many copies of each journal are within reach, for `status`, `ok-to-stop` and `node remove`.

use std::collections::BTreeSet;

use catalog::{CatalogError, Members, Node, Record, Role, Txn};
use format::Name;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use site::{AdminError, Health, Reprieve, Site, State, Trouble};

use super::chain::{Chain, Segment};
use super::nodes::Nodes;
use super::spread::{COPIES_MIN, Spread, is_staying, share_a_rack, takers};
use super::wire::{HasSegments, Refusal};
use crate::DiskId;
use crate::record::DiskRecord;

const DISKS_AT_ONCE: usize = 64;
/// A busy journal replaces its segments, and one that has gone must not be taken for a lost one.
const LOOKS_MAX: usize = 3;
const NAMED_DISKS_MAX: usize = 3;

/// One listed segment.
struct Copies {
    disk: DiskId,
    listed: Vec<Name>,
    sound: Vec<Name>,
}

/// A journal that could not be recovered, keyed by its disk. It counts while the disk lists them all.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unreadable {
    pub problem: String,
    pub segments: Vec<u64>,
}

impl Unreadable {
    pub fn of(journal: &Chain, problem: &str) -> Self {
        Self {
            problem: problem.into(),
            segments: journal.segments.iter().map(|it| it.id).collect(),
        }
    }
}

impl Record for Unreadable {
    const TABLE: &str = "journal_unreadable";
}

/// As [`Site::health`], with the journals of live disks counted too.
pub async fn health(site: &Site) -> Result<Health, CatalogError> {
    let nodes = Nodes::new(site.clone());
    let (health, refusing) = tokio::join!(Box::pin(site.health()), Box::pin(nodes.refusing()));
    let (mut health, members) = (health?, nodes.members().await);
    // One that refuses for another reason is about to count as down.
    let full = refusing.into_iter().filter(|(_, refusal)| *refusal == Refusal::Full);
    let mut full = Vec::from_iter(full.map(|(name, _)| name));
    full.retain(|name| !health.nodes.iter().any(|node| node.full && node.name == *name));
    if !full.is_empty() {
        let names = Vec::from_iter(full.iter().map(Name::as_str)).join(", ");
        health.degrade([Trouble::of(
            "full",
            names.clone(),
            crate::DiskError::Full(names).to_string(),
        )]);
    }
    for (disk, Unreadable { problem, segments }) in site.catalog().list("").await? {
        let record = site.catalog().get::<DiskRecord>(&disk).await?;
        if record.is_some_and(|record| segments.iter().all(|id| record.journal.lists(*id))) {
            (health.healthy, health.state) = (false, State::AtRisk);
            health.problems.insert(0, Trouble::of("unreadable journal", disk, problem));
        }
    }
    let best = best_spread(&members, &[]);
    let full_count = best.copies;
    let takers = Vec::from_iter(takers(&members).map(|node| &node.name));
    let unreached = health.nodes.iter().filter(|node| node.unreached);
    let unreached = Vec::from_iter(unreached.map(|node| node.name.clone()));
    let spread = |copies: &Copies| {
        let may_have = |name: &&Name| copies.sound.contains(name) || unreached.contains(name);
        Spread::of(copies.listed.iter().filter(may_have).filter_map(|name| members.get(name)))
    };
    let is_short = |copies: &Copies| spread(copies).falls_short_of(best);
    let is_leaving = |name: &Name| members.get(name).is_some_and(|node| !is_staying(node));
    // A copy that its node cannot vouch for may still be the best that there is.
    let is_moving = |copies: &Copies| copies.listed.iter().any(is_leaving);
    let mut short = find(&nodes, |copies| is_short(copies) || is_moving(copies)).await?;
    health.rebalancing |= short.iter().any(is_moving);
    short.retain(is_short);
    let Some(fewest) = short.iter().map(|copies| copies.sound.len()).min() else {
        return Ok(health);
    };
    health.healthy = false;
    // A new segment needs nodes enough to take it, and a copy to be made from.
    let are_too_few = takers.iter().filter(|name| members.is_up(name)).count() < full_count;
    let sources = short.iter().filter(|copies| copies.sound.is_empty()).flat_map(|it| &it.listed);
    let awaited = takers.into_iter().filter(|_| are_too_few).chain(sources);
    let awaited = awaited.filter(|name| members.get(name).is_some() && !members.is_up(name));
    let repair = match &Vec::from_iter(BTreeSet::from_iter(awaited.map(Name::as_str)))[..] {
        [] => "runs by itself, unless `stop` says that they are gone".into(),
        names => format!(
            "waits for {}: start each, or replace it if it is lost for good",
            names.join(", ")
        ),
    };
    let lack = match short.iter().any(|copies| spread(copies).copies < full_count) {
        true => format!("{full_count} copies"),
        false => format!("{} copies in different racks", best.racks),
    };
    health.problems.push(Trouble::new(
        "short journals",
        format!("recent writes to {} have fewer than {lack}; repair {repair}", name_disks(&short)),
    ));
    health.state = match health.state {
        State::Ok | State::Degraded if fewest >= full_count.min(COPIES_MIN) => State::Degraded,
        _ => State::AtRisk,
    };
    Ok(health)
}

/// Runs `backup`, and has the journals that it lists keep all their entries. A restore can then read each
/// from the backup's root onward, for as long as its segment lasts.
pub async fn keep_for_backup<T>(site: &Site, backup: impl Future<Output = T>) -> T {
    let nodes = Nodes::new(site.clone());
    nodes.keep_folded().await;
    let taken = backup.await;
    // For the segments that were made in between.
    nodes.keep_folded().await;
    taken
}

/// What every segment of a healthy site has. A rack that is down is reported as that.
fn best_spread(members: &Members, full: &[Name]) -> Spread {
    let up = takers(members).filter(|node| members.is_up(&node.name) && !full.contains(&node.name));
    Spread { racks: Spread::of(up).racks, ..Spread::of(takers(members)) }
}

/// As [`Site::ok_to_stop`], if every journal would be left with two copies too, and room for them.
pub async fn ok_to_stop(site: &Site, node: &Name) -> Result<(), AdminError> {
    site.ok_to_stop(node).await?;
    let nodes = Nodes::new(site.clone());
    let members = nodes.members().await;
    let Some(stopping) =
        members.get(node).filter(|it| it.has(Role::Storage) && members.is_up(node))
    else {
        return Ok(());
    };
    let refusing = nodes.refusing().await;
    let full = Vec::from_iter(refusing.keys().cloned());
    let with_room = members.up_with_role(Role::Storage).filter(|it| !full.contains(&it.name));
    if !full.contains(node)
        && with_room.count() == COPIES_MIN
        && let Some((other, refusal)) = refusing.first_key_value()
    {
        let why = match refusal {
            Refusal::Full => {
                "has no room for journals, so writes would stop; make room there first"
            }
            _ => "cannot write journals, so writes would stop; its log says why",
        };
        return Err(AdminError::Refused(format!("it is not safe to stop {node}: {other} {why}")));
    }
    let best = best_spread(&members, &full);
    let needs_it = |copies: &Copies| {
        let sound = || copies.sound.iter().filter_map(|name| members.get(name));
        // The rest of its rack may be stopped with it. So a segment that is about to leave that rack goes first.
        let is_crowded = Spread::of(sound()).falls_short_of(best);
        let others =
            sound().filter(|it| it.name != *node && !(is_crowded && share_a_rack(it, stopping)));
        copies.listed.contains(node) && others.count() < COPIES_MIN
    };
    match &find(&nodes, needs_it).await?[..] {
        [] => Ok(()),
        short => Err(AdminError::Refused(format!(
            "it is not safe to stop {node}: recent writes to {} would have fewer than \
             {COPIES_MIN} copies; wait until `status` is healthy",
            name_disks(short)
        ))),
    }
}

/// Succeeds if no journal counts on `node`. Recovery takes a node that was removed for an empty one.
pub async fn ok_to_forget(site: &Site, node: &Name) -> Result<(), AdminError> {
    let disks = site.catalog().list::<DiskRecord>("").await?;
    let is_there = |segment: &Segment| segment.nodes.contains(node);
    match disks.iter().find(|(_, record)| record.journal.segments.iter().any(is_there)) {
        None => require_none_reprieved(site, node).await,
        Some((disk, _)) => Err(AdminError::Refused(format!(
            "{node} still keeps recent writes, as to disk {disk}; drain it and wait for that to \
             finish, or use --force if it is lost for good"
        ))),
    }
}

/// A newer backup than the one that was restored may list segments that the catalog does not. It names
/// their nodes, so a drain cannot move them.
async fn require_none_reprieved(site: &Site, node: &Name) -> Result<(), AdminError> {
    let read =
        |tx: Txn| async move { tokio::try_join!(Reprieve::holds(&tx), tx.get::<Node>(node)) };
    let (is_reprieved, found) = site.catalog().transact(read).await?;
    let Some(found) = found.filter(|it| is_reprieved && it.has(Role::Storage)) else {
        return Ok(());
    };
    match Nodes::new(site.clone()).call(&found.peer(), &HasSegments {}).await {
        Ok(false) => Ok(()),
        _ => Err(AdminError::Refused(format!(
            "the catalog has been restored, and {node} may keep recent writes that a newer backup \
             needs; run `gc` once you are sure that there is none, or use --force"
        ))),
    }
}

/// Every segment that `is_short`, disk by disk.
async fn find(
    nodes: &Nodes,
    is_short: impl Fn(&Copies) -> bool + Sync,
) -> Result<Vec<Copies>, CatalogError> {
    let disks = nodes.catalog().table::<DiskRecord>().await?;
    let (mut owners, mut segments) = (Vec::new(), Vec::new());
    for (disk, record) in disks.iter() {
        segments.extend(&record.journal.segments);
        owners.resize(segments.len(), disk);
    }
    let mut doubtful = BTreeSet::new();
    for (at, sound) in nodes.vouchers_of(&segments).await.into_iter().enumerate() {
        let copies = Copies { disk: owners[at].clone(), listed: segments[at].nodes.clone(), sound };
        doubtful.extend(is_short(&copies).then_some(copies.disk));
    }
    let mut looks = Vec::new();
    for disk in doubtful {
        let record = DiskRecord::clone(&disks[&disk]);
        looks.push(look(nodes, disk, record, &is_short));
    }
    let found: Vec<_> = stream::iter(looks).buffered(DISKS_AT_ONCE).collect().await;
    Ok(found.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}

async fn look(
    nodes: &Nodes,
    disk: DiskId,
    mut record: DiskRecord,
    is_short: &impl Fn(&Copies) -> bool,
) -> Result<Vec<Copies>, CatalogError> {
    let mut looks = 0;
    loop {
        looks += 1;
        let (mut ids, mut short) = (Vec::new(), Vec::new());
        for segment in &record.journal.segments {
            let sound = nodes.vouchers(segment).await;
            let copies = Copies { disk: disk.clone(), listed: segment.nodes.clone(), sound };
            if is_short(&copies) {
                ids.push(segment.id);
                short.push(copies);
            }
        }
        if short.is_empty() {
            return Ok(short);
        }
        let Some(now) = nodes.catalog().get::<DiskRecord>(&disk).await? else {
            return Ok(Vec::new());
        };
        if ids.iter().all(|id| now.journal.lists(*id)) || looks == LOOKS_MAX {
            return Ok(short);
        }
        record = now;
    }
}

fn name_disks(short: &[Copies]) -> String {
    let mut disks: Vec<_> = short.iter().map(|one| one.disk.as_str()).collect();
    disks.dedup();
    let named = &disks[..disks.len().min(NAMED_DISKS_MAX)];
    match disks.len() - named.len() {
        0 => format!("disk {}", named.join(", ")),
        more => format!("disk {} and {more} more", named.join(", ")),
    }
}
