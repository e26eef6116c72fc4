//! What one storage node still has to do before its partitions have all their copies.
//!
//! A missing copy is always on some node's list. A node lists what it writes until each other
//! holder acknowledges it, to this node or to the writer.
//! When it cannot (it restarted, or the list grew too long) it invites that
//! holder to compare whole partitions, and the chore moves to that holder's list.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use format::{Fingerprint, Name};
use store::Entry;

use crate::layout::{Layout, Partition};
use crate::wire::{ENTRIES_MAX, RoundId, Work};

/// Entries listed for all peers together, about 15 MiB. Past it the longest list becomes an invitation.
const OWED_MAX: usize = 1 << 18;
/// Offers are a call to each peer, however short. A site's nodes gather writes for a tick for every
/// so many of them, up to a limit, unless that many writes have gathered sooner.
const NODES_PER_TICK: usize = 8;
const GATHER_TICKS_MAX: usize = 20;
const GATHER_WRITES_MAX: usize = 1 << 14;
/// Lost copies that are tracked one by one. Past it the node compares everything.
const LOST_MAX: usize = 1 << 16;
/// Partitions that are compared with a peer as one task.
const PULL_PARTITIONS_MAX: usize = 512;

#[derive(Debug, PartialEq)]
pub(super) enum Task {
    /// Copy what the peer has in these partitions and this node lacks. They all lag alike.
    Pull(Vec<Partition>, Lag),
    Offer(Vec<Entry>),
    Invite(Vec<Partition>),
}

/// Chores carry the serial number at which they were noted, so that finishing a task cannot
/// strike out a chore that was noted again while it ran.
type Serial = u64;

type Written = (Entry, Option<RoundId>);

/// What a node may have forgotten of a partition, until it has pulled it from a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lag {
    #[default]
    None,
    /// Its "no" does not count.
    Chunks,
    /// Nor may it sweep.
    ChunksAndStamps,
}

#[derive(Default)]
struct PeerChores {
    pulls: BTreeMap<Partition, (Serial, Lag)>,
    /// Pulls that have failed, and wait until the others have been tried.
    put_off: BTreeSet<Partition>,
    invites: BTreeMap<Partition, Serial>,
    owed: VecDeque<(Serial, Entry)>,
}

pub(super) struct Chores {
    me: Name,
    /// None until the node has raised its version.
    layout: Option<Arc<Layout>>,
    position: Option<usize>,
    /// The node has never caught up on this disk, so it may be a wiped one.
    pub blank: bool,
    /// It has lost more copies since it started than it could list.
    pub has_lost_track: bool,
    serial: Serial,
    peers: BTreeMap<Name, PeerChores>,
    /// Written since the last tick, and during the tick before. The wait lets the writer's own third copy land.
    young: Vec<Written>,
    ripe: Vec<Written>,
    /// The rounds that writers have reported since the last tick.
    copied: HashSet<RoundId>,
    /// Damaged here, and not yet asked for.
    pub damaged: HashSet<Fingerprint>,
    /// Damaged here, and every other holder lacks them too. With the bound of the last sweep before that.
    pub lost: HashMap<Fingerprint, u64>,
    /// Partitions that are not held, and that may have chunks here.
    pub strays: BTreeSet<Partition>,
}

impl Chores {
    pub fn new(me: Name, blank: bool) -> Self {
        Self {
            me,
            layout: None,
            position: None,
            blank,
            has_lost_track: false,
            serial: 0,
            peers: BTreeMap::new(),
            young: Vec::new(),
            ripe: Vec::new(),
            copied: HashSet::new(),
            damaged: HashSet::new(),
            lost: HashMap::new(),
            strays: BTreeSet::new(),
        }
    }

    pub fn layout(&self) -> Option<&Arc<Layout>> {
        self.layout.as_ref()
    }

    pub fn holds(&self, partition: Partition) -> bool {
        self.layout
            .as_ref()
            .zip(self.position)
            .is_some_and(|(layout, me)| layout.holds(me, partition))
    }

    fn owns(&self, partition: Partition) -> bool {
        self.layout
            .as_ref()
            .zip(self.position)
            .is_some_and(|(layout, me)| layout.owners(partition).contains(me))
    }

    /// Takes up a layout. The first call, or a jump over versions, starts a catch-up on everything.
    pub fn adopt(&mut self, layout: Arc<Layout>) {
        let continuous = self.layout.as_ref().is_some_and(|old| old.version + 1 == layout.version);
        let held_before: Vec<bool> =
            Partition::all().map(|partition| continuous && self.holds(partition)).collect();
        (self.position, self.layout) = (layout.position(&self.me), Some(Arc::clone(&layout)));
        self.serial += 1;

        for (name, chores) in &mut self.peers {
            let pair = self.position.zip(layout.position(name));
            let shared = |partition| {
                pair.is_some_and(|(me, peer)| {
                    layout.holds(me, partition) && layout.holds(peer, partition)
                })
            };
            chores.pulls.retain(|&partition, _| shared(partition));
            chores.invites.retain(|&partition, _| shared(partition));
            chores.owed.retain(|(_, entry)| shared(Partition::of(entry.id)));
        }
        self.peers.retain(|_, chores| !chores.is_empty());
        self.strays = Partition::all().filter(|&partition| !self.holds(partition)).collect();
        let strays = &self.strays;
        self.damaged.retain(|&id| !strays.contains(&Partition::of(id)));
        self.lost.retain(|&id, _| !strays.contains(&Partition::of(id)));

        for partition in layout.held_by(&self.me) {
            // A receiver starts again at each version: only then has it fenced writers who knew other receivers.
            if !held_before[partition.index()] || !self.owns(partition) {
                self.catch_up(partition);
            }
            if !held_before[partition.index()] {
                self.invite_all(partition);
            }
        }
    }

    fn catch_up(&mut self, partition: Partition) {
        let Some(layout) = &self.layout else { return };
        for owner in layout.owners(partition).iter().filter(|&owner| Some(owner) != self.position) {
            let chores = self.peers.entry(layout.members[owner].name.clone()).or_default();
            chores.pulls.insert(partition, (self.serial, Lag::ChunksAndStamps));
        }
    }

    fn invite_all(&mut self, partition: Partition) {
        let Some(layout) = &self.layout else { return };
        for holder in layout.holders(partition).filter(|&holder| *holder != self.me) {
            self.peers.entry(holder.clone()).or_default().invites.insert(partition, self.serial);
        }
    }

    /// Returns false if the node is not ready to promise that it will pull.
    pub fn invited(&mut self, peer: &Name, layout_version: u64, partitions: &[Partition]) -> bool {
        if self.layout.as_ref().is_none_or(|layout| layout.version < layout_version) {
            return false;
        }
        self.serial += 1;
        let Some(position) = self.layout.as_ref().and_then(|layout| layout.position(peer)) else {
            return true;
        };
        for &partition in partitions {
            if self.holds(partition)
                && self.layout.as_ref().is_some_and(|layout| layout.holds(position, partition))
            {
                self.peers.entry(peer.clone()).or_default().pulls.entry(partition).or_default().0 =
                    self.serial;
            }
        }
        true
    }

    pub fn wrote(&mut self, entries: impl Iterator<Item = Written>) {
        for (entry, round) in entries {
            if !(self.damaged.is_empty() && self.lost.is_empty()) {
                self.found(entry.id);
            }
            self.young.push((entry, round));
        }
        // Only a node that cannot learn the layout gets here. It starts afresh once it has.
        if self.young.len() > OWED_MAX {
            self.young = Vec::new();
            self.start_over();
        }
    }

    /// Takes a writer's word that every holder has all that these rounds wrote.
    pub fn note_copied(&mut self, rounds: Vec<RoundId>) {
        if self.copied.len() < self.young.len() + self.ripe.len() {
            self.copied.extend(rounds);
        }
    }

    pub fn copied(&mut self, ids: &[Fingerprint]) {
        for &id in ids {
            self.found(id);
            if !self.holds(Partition::of(id)) {
                self.strays.insert(Partition::of(id));
            }
        }
    }

    fn found(&mut self, id: Fingerprint) {
        self.damaged.remove(&id);
        self.lost.remove(&id);
    }

    /// `overflowed` means that there were more than `ids`.
    pub fn note_damage(&mut self, ids: Vec<Fingerprint>, overflowed: bool) {
        if overflowed || self.damaged.len() + self.lost.len() + ids.len() > LOST_MAX {
            self.has_lost_track = true;
            self.start_over();
        } else {
            self.damaged.extend(ids);
        }
    }

    /// Ends the search for damaged copies that no holder could supply.
    pub fn give_up(&mut self, sought: &[Fingerprint], swept_below: u64) {
        let lost = sought.iter().filter(|id| self.damaged.remove(id));
        self.lost.extend(lost.map(|&id| (id, swept_below)));
    }

    /// Makes the next [`Chores::adopt`] compare everything, as after a restart.
    pub fn start_over(&mut self) {
        self.layout = None;
    }

    /// Whether to call [`Chores::tick`], having passed over this many chances, this one included.
    pub fn is_worth_listing(&self, ticks: usize) -> bool {
        let nodes = self.layout.as_ref().map_or(0, |layout| layout.members.len());
        ticks >= (nodes / NODES_PER_TICK).min(GATHER_TICKS_MAX)
            || self.young.len() >= GATHER_WRITES_MAX
    }

    /// Lists the ripe writes for the other holders. Returns a serial that covers all that are listed.
    pub fn tick(&mut self) -> Serial {
        let Some(layout) = self.layout.clone() else { return self.serial };
        self.serial += 1;
        let mut lists = vec![Vec::new(); layout.members.len()];
        let [mut young, mut ripe] = [&mut self.young, &mut self.ripe].map(std::mem::take);
        let copied = std::mem::take(&mut self.copied);
        for list in [&mut young, &mut ripe] {
            list.retain(|(entry, round)| {
                round.is_none_or(|it| !copied.contains(&it)) || !self.holds(Partition::of(entry.id))
            });
        }
        self.ripe = young;
        for (entry, _) in ripe {
            let partition = Partition::of(entry.id);
            if self.holds(partition) {
                let others = layout
                    .holder_positions(partition)
                    .filter(|&holder| Some(holder) != self.position);
                others.for_each(|holder| lists[holder].push((self.serial, entry)));
            } else {
                self.strays.insert(partition);
            }
        }
        for (member, list) in layout.members.iter().zip(lists).filter(|(_, list)| !list.is_empty())
        {
            self.peers.entry(member.name.clone()).or_default().owed.extend(list);
        }
        while self.peers.values().map(|chores| chores.owed.len()).sum::<usize>() > OWED_MAX {
            let longest = self
                .peers
                .values_mut()
                .max_by_key(|chores| chores.owed.len())
                .expect("something is owed");
            let forgotten = std::mem::take(&mut longest.owed).into_iter();
            longest
                .invites
                .extend(forgotten.map(|(_, entry)| (Partition::of(entry.id), self.serial)));
        }
        self.serial
    }

    pub fn has_unlisted_writes(&self) -> bool {
        !self.young.is_empty() || !self.ripe.is_empty()
    }

    /// The writes that this peer may lack, and maybe some that it is not due.
    pub fn unacknowledged_by(&self, peer: &Name) -> Vec<Fingerprint> {
        let owed = self.peers.get(peer).into_iter().flat_map(|it| &it.owed).map(|(_, entry)| entry);
        let unlisted = self.ripe.iter().chain(&self.young).map(|(entry, _)| entry);
        owed.chain(unlisted).map(|entry| entry.id).collect()
    }

    pub fn busy_peers(&self) -> impl Iterator<Item = &Name> {
        self.peers.keys()
    }

    /// Whether there is something to pull from this peer, and something to tell it.
    pub fn pending(&self, peer: &Name) -> (bool, bool) {
        let of = |chores: &PeerChores| {
            (!chores.pulls.is_empty(), !chores.invites.is_empty() || !chores.owed.is_empty())
        };
        self.peers.get(peer).map(of).unwrap_or_default()
    }

    /// The oldest chore of one kind for this peer. Pass it to [`Chores::finish`] with the serial.
    pub fn next(&self, peer: &Name, pulling: bool) -> Option<(Task, Serial)> {
        let chores = self.peers.get(peer)?;
        let task = if pulling {
            let is_all_put_off = chores.is_all_put_off();
            let due =
                chores.pulls.iter().filter(|(p, _)| is_all_put_off || !chores.put_off.contains(p));
            let lag = due.clone().map(|(_, pull)| pull.1).max()?;
            let pulls = due.filter(|(_, pull)| pull.1 == lag);
            Task::Pull(
                pulls.map(|(&partition, _)| partition).take(PULL_PARTITIONS_MAX).collect(),
                lag,
            )
        } else if !chores.invites.is_empty() {
            Task::Invite(chores.invites.keys().copied().collect())
        } else {
            let entries: Vec<Entry> =
                chores.owed.iter().map(|&(_, entry)| entry).take(ENTRIES_MAX).collect();
            (!entries.is_empty()).then_some(Task::Offer(entries))?
        };
        Some((task, self.serial))
    }

    pub fn finish(&mut self, peer: &Name, task: &Task, begun: Serial) {
        let Some(chores) = self.peers.get_mut(peer) else { return };
        match task {
            Task::Pull(partitions, _) => {
                for partition in partitions {
                    chores.put_off.remove(partition);
                    if chores.pulls.get(partition).is_some_and(|&(noted, _)| noted <= begun) {
                        chores.pulls.remove(partition);
                    }
                }
            }
            Task::Invite(_) => chores.invites.retain(|_, &mut noted| noted > begun),
            // A change of layout may have taken some out of the list, but never reorders it.
            Task::Offer(entries) => {
                for offered in entries {
                    chores.owed.pop_front_if(|(_, entry)| entry == offered);
                }
            }
        }
        if chores.is_empty() {
            self.peers.remove(peer);
        }
    }

    /// Puts a pull that failed behind the others, which one unreadable chunk must not hold up.
    pub fn put_off(&mut self, peer: &Name, partitions: &[Partition]) {
        let Some(chores) = self.peers.get_mut(peer) else { return };
        if chores.is_all_put_off() {
            chores.put_off.clear();
        }
        chores.put_off.extend(partitions);
    }

    /// Has the peer compare the partitions of these chunks, in place of an offer that cannot succeed.
    pub fn invite_for(&mut self, peer: &Name, entries: &[Entry]) {
        self.serial += 1;
        let Some(chores) = self.peers.get_mut(peer) else { return };
        chores.invites.extend(entries.iter().map(|entry| (Partition::of(entry.id), self.serial)));
    }

    /// Ends a pull that took all the peer's stamps but not all its chunks, which stay to be pulled.
    pub fn finish_stamps(&mut self, peer: &Name, partitions: &[Partition], begun: Serial) {
        let Some(chores) = self.peers.get_mut(peer) else { return };
        for partition in partitions {
            if let Some((_, lag)) = chores.pulls.get_mut(partition).filter(|pull| pull.0 <= begun) {
                *lag = Lag::Chunks.min(*lag);
            }
        }
    }

    /// Whether this node has every chunk of the partition that it ever acknowledged.
    ///
    /// That is certain once it has caught up from every other owner. So that a site can restart with
    /// a node missing, a disk that is not blank may leave out one owner that is down. Were that wrong
    /// (a rollback *and* a dead peer), the cost would be a chunk sent twice: nothing is deleted on a "no".
    pub fn is_sure(&self, partition: Partition, is_up: impl Fn(&Name) -> bool) -> bool {
        let Some(layout) = self.layout.as_ref().filter(|_| self.owns(partition)) else {
            return false;
        };
        let owners = layout.owners(partition).iter().map(|owner| &layout.members[owner].name);
        let mut behind = owners.filter(|&owner| {
            self.peers.get(owner).is_some_and(|chores| chores.is_behind(partition))
        });
        match (behind.next(), behind.next()) {
            (None, _) => true,
            (Some(only), None) => !self.blank && !is_up(only),
            _ => false,
        }
    }

    /// Whether a pull of a partition that is moving here, under this layout, has left chunks behind.
    pub fn has_failed_to_receive(&self, version: u64) -> bool {
        let mut pulls = self.peers.values().flat_map(|chores| &chores.pulls);
        self.layout.as_ref().is_some_and(|layout| layout.version == version)
            && pulls.any(|(&partition, &(_, lag))| lag == Lag::Chunks && !self.owns(partition))
    }

    pub fn is_missing(&self, id: Fingerprint) -> bool {
        self.damaged.contains(&id) || self.lost.contains_key(&id)
    }

    /// Whether every catch-up is done, with no owner left out.
    pub fn is_caught_up(&self) -> bool {
        self.lag() == Lag::None
    }

    /// The worst of any partition, behind any owner.
    pub fn lag(&self) -> Lag {
        let worst = self.peers.values().filter_map(PeerChores::lag).max().unwrap_or_default();
        if self.layout.is_some() { worst } else { Lag::ChunksAndStamps }
    }

    /// Counts the chores, leaving out writes that were listed after `up_to`.
    pub fn work(&self, up_to: Serial, is_up: impl Fn(&Name) -> bool) -> Work {
        let mut work = Work {
            repair_chunks: self.damaged.len() as u64,
            lost_chunks: self.lost.len() as u64,
            outgoing_partitions: self.strays.len() as u64,
            ..Work::default()
        };
        let Some(layout) = &self.layout else { return work };
        let (mut incoming, mut unsure) = (BTreeSet::new(), BTreeSet::new());
        for (name, chores) in &self.peers {
            // What a receiver lacks is part of the move, and not a missing copy.
            let position = layout.position(name);
            let is_owner =
                |partition| position.is_some_and(|peer| layout.owners(partition).contains(peer));
            for (&partition, &(_, lag)) in &chores.pulls {
                let behind = lag > Lag::None;
                work.repair_partitions += u64::from(self.owns(partition) && is_owner(partition));
                if behind && !self.owns(partition) {
                    incoming.insert(partition);
                } else if behind && !self.is_sure(partition, &is_up) {
                    unsure.insert(partition);
                }
            }
            work.repair_partitions +=
                chores.invites.keys().filter(|&&p| self.owns(p) && is_owner(p)).count() as u64;
            let owed = chores.owed.iter().take_while(|&&(listed, _)| listed <= up_to);
            work.repair_chunks +=
                owed.filter(|(_, entry)| is_owner(Partition::of(entry.id))).count() as u64;
        }
        Work {
            incoming_partitions: incoming.len() as u64,
            unsure_partitions: unsure.len() as u64,
            ..work
        }
    }

    /// Whether nothing is damaged here, and no comparison is due with a peer that is up.
    pub fn is_in_step(&self, is_up: impl Fn(&Name) -> bool) -> bool {
        let compares = |chores: &PeerChores| !chores.pulls.is_empty() || !chores.invites.is_empty();
        self.layout.is_some()
            && self.damaged.is_empty()
            && !self.peers.iter().any(|(name, chores)| compares(chores) && is_up(name))
    }

    /// Whether every copy that is still due, up to `up_to`, is due to a node that has no room.
    pub fn owes_only_the_full(&self, up_to: Serial, has_room: impl Fn(&Name) -> bool) -> bool {
        let lacks = !self.damaged.is_empty() || self.peers.values().any(|it| !it.pulls.is_empty());
        let invites = self.peers.iter().any(|(name, it)| !it.invites.is_empty() && has_room(name));
        !((lacks && has_room(&self.me)) || invites || self.awaits_live_peer(up_to, has_room))
    }

    /// The peers that may lack a write listed at or before `up_to`.
    pub fn owed_to(&self, up_to: Serial) -> Vec<Name> {
        let is_owed = |chores: &PeerChores| {
            !chores.invites.is_empty() || chores.owed.front().is_some_and(|owed| owed.0 <= up_to)
        };
        self.peers.iter().filter(|(_, it)| is_owed(it)).map(|(name, _)| name.clone()).collect()
    }

    /// Whether a peer that is up has yet to acknowledge a write listed at or before `up_to`.
    pub fn awaits_live_peer(&self, up_to: Serial, is_up: impl Fn(&Name) -> bool) -> bool {
        self.peers.iter().any(|(name, chores)| {
            chores.owed.front().is_some_and(|owed| owed.0 <= up_to) && is_up(name)
        })
    }
}

impl PeerChores {
    fn is_empty(&self) -> bool {
        self.pulls.is_empty() && self.invites.is_empty() && self.owed.is_empty()
    }

    fn is_all_put_off(&self) -> bool {
        self.pulls.keys().all(|partition| self.put_off.contains(partition))
    }

    fn is_behind(&self, partition: Partition) -> bool {
        self.pulls.get(&partition).is_some_and(|pull| pull.1 > Lag::None)
    }

    /// None if there is nothing to pull.
    fn lag(&self) -> Option<Lag> {
        self.pulls.values().map(|pull| pull.1).max()
    }
}

#[cfg(test)]
#[path = "chores_tests.rs"]
mod tests;
