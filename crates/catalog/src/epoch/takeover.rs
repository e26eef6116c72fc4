//! How a restore takes a new epoch from the storage nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::{Endpoint, Peer};
use tokio::time::{Instant, sleep};

use super::fork::BlindRestore;
use super::pledge::Pledge;
use super::roster::{Roster, Vouchers};
use super::rounds::{CALL_TIMEOUT, LANE};
use super::witness::{Promise, key_in, key_of};
use crate::{CatalogError, Dump, Epoch, Node, Restored};

/// Each epoch has this many numbers for its counters, and starts at random in their first quarter. One
/// that is blind, or goes on from one that was, starts in the second.
const SPAN: u64 = 1 << 40;
/// Above the epochs of releases up to 0.7.0, which are times in microseconds.
const FIRST: u64 = 1 << 51;
/// Counters must fit in JSON's numbers.
const END: u64 = 1 << 53;
/// A restore that relies on lost nodes leaves room for this many that only they knew of.
const UNKNOWN_EPOCHS_MAX: u64 = 7;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub struct Takeover {
    /// The operator's word that these machines are off for good.
    pub lost: BTreeSet<Name>,
    /// The highest number that the caller knows the site to have used, such as a stamp or a term.
    pub above: u64,
    /// More addresses to try. A node may have moved since the records and the roster were written.
    pub peers: Vec<Peer>,
    /// Whether this node will be a storage node, whatever the records say.
    pub stores: bool,
    /// The public keys that the records bind names to, as PEM. A site's first roster has no keys.
    pub enrolled: BTreeMap<String, String>,
    /// The operator's word that the site has nothing but what [`EpochError::Blind`] lists, and `newer`.
    pub is_complete: bool,
    /// Storage nodes that only the operator knows of.
    pub newer: BTreeSet<Name>,
}

/// All that a blind restore has found out about the site, besides its records.
#[derive(Clone, Debug)]
pub struct Known {
    /// The members that may know more: they are lost, replaced or silent.
    pub unheard: BTreeSet<Name>,
    pub keepers: BTreeSet<Name>,
    /// Every place where it has looked for a node.
    pub peers: Vec<Peer>,
    /// The sites that were ever paired.
    pub sites: BTreeSet<String>,
}

#[derive(Clone, Debug)]
pub struct Taken {
    /// Also the first number of the new catalog's terms, revisions and counters.
    pub epoch: Epoch,
    /// Every node that may keep data and is not lost, unless only `lost_witnesses` knew of it.
    pub keepers: BTreeSet<Name>,
    /// Lost or replaced nodes that could have let another join without any that answered.
    pub lost_witnesses: BTreeSet<Name>,
    /// The other nodes, of every role, that took the new roster, each where it answered.
    pub fenced: BTreeSet<Peer>,
}

#[derive(Debug, thiserror::Error)]
pub enum EpochError {
    /// Nothing was changed.
    #[error(
        "the storage nodes {} do not answer, so the old catalog could still be serving with them; \
         start them, or name those that are off for good with --lost",
        list(.0)
    )]
    TooFew(Vec<Name>),
    /// Nothing was changed.
    #[error("the nodes that answer may not know of the whole site")]
    Blind(Box<Known>),
    #[error(
        "the storage nodes {} fell silent halfway, and the old catalog may be stopped already; \
         start them or name them with --lost, and repeat this command",
        list(.0)
    )]
    Interrupted(Vec<Name>),
    #[error("node {0} has just taken part in another restore; make only one at a time")]
    Overtaken(Name),
    #[error(transparent)]
    Records(#[from] CatalogError),
    #[error(transparent)]
    Folder(#[from] io::Error),
}

fn list(names: &[Name]) -> String {
    Vec::from_iter(names.iter().map(Name::as_str)).join(", ")
}

impl Epoch {
    /// When its restore was made, if by a release up to 0.7.0.
    pub fn time_us(self) -> Option<i64> {
        (1..FIRST).contains(&self.0).then_some(self.0 as i64)
    }
}

/// For an epoch, or any of its terms and revisions.
pub(super) fn may_be_blind(number: u64) -> bool {
    number >= FIRST && number % SPAN >= SPAN / 4
}

/// Whether the term or revision is of this epoch or an earlier one.
pub(super) fn belongs_to(number: u64, epoch: u64) -> bool {
    number < epoch + SPAN / 2
}

/// The random part tells apart two restores that nobody is left to tell of each other.
fn epoch_after(known: u64, is_blind: bool, random: u64) -> Option<u64> {
    let spans = known.max(FIRST - 1) / SPAN + 1 + u64::from(is_blind) * UNKNOWN_EPOCHS_MAX;
    (spans < END / SPAN).then(|| spans * SPAN + random % (SPAN / 4))
}

/// Fences every catalog that the site has had, for a new one that holds `records` and whose only
/// voter is this node. `dir` holds the node's key. Call this last before creating that catalog.
pub async fn take_epoch(
    endpoint: &Endpoint,
    dir: &Path,
    records: &Dump,
    Takeover { lost, above, peers, stores, enrolled, is_complete, newer }: Takeover,
) -> Result<Taken, EpochError> {
    let mut restore = Restore::of(records, lost, above)?;
    restore.nodes.extend(peers);
    restore.enrolled = enrolled;
    let heard = restore.ask(endpoint, dir, &Promise::default(), Heard::default()).await?;
    if !restore.has_enough(&heard) {
        return Err(EpochError::TooFew(restore.silent(&heard)));
    }
    let is_blind = restore.is_blind(&heard);
    if is_blind && !is_complete {
        return Err(EpochError::Blind(restore.known(&heard).into()));
    }
    restore.known = heard.promises.values().copied().fold(restore.known, u64::max);
    restore.epoch = epoch_after(restore.known, is_blind, rand::random()).ok_or_else(|| {
        io::Error::other("this site has used up its epochs; found another, and import the flocks")
    })?;
    let was_ever_blind = is_blind || !restore.roster.blind_restores.is_empty();
    restore.epoch += u64::from(was_ever_blind) * (SPAN / 4);
    restore.fence(endpoint, dir, is_blind).await?;
    restore.roster.keepers.extend(newer);
    restore.roster.keepers.extend(stores.then(|| endpoint.name().clone()));
    let mut fenced = restore.hand_out_roster(endpoint, dir).await?.peers;
    fenced.retain(|peer| peer.name != *endpoint.name());
    let Roster { keepers, lost_witnesses, .. } =
        restore.roster.without(&restore.lost, restore.epoch);
    Ok(Taken { epoch: Epoch(restore.epoch), keepers, lost_witnesses, fenced })
}

/// Whether a catalog of these records could confirm changes without these nodes. If not, only a new
/// epoch can drop them.
pub fn can_serve_without(records: &Dump, lost: &BTreeSet<Name>) -> Result<bool, CatalogError> {
    Ok(vouchers_in(records)?.rosters().all(|it| it.serves_with(|name| !lost.contains(name))))
}

fn vouchers_in(records: &Dump) -> Result<Vouchers, CatalogError> {
    let Epoch(epoch) = Epoch::of(records.get::<Restored>(Restored::KEY)?.as_ref());
    let all = Roster::of_all(epoch, records.list::<Node>()?.iter().map(|(_, node)| node));
    Ok(records.get(Vouchers::KEY)?.unwrap_or(all.into()))
}

struct Restore {
    epoch: u64,
    /// The highest number that was known to be used when the epoch was chosen.
    known: u64,
    lost: BTreeSet<Name>,
    /// The newest that it has found of an earlier epoch.
    roster: Roster,
    /// Nodes of any role may know a newer one.
    nodes: Vec<Peer>,
    enrolled: BTreeMap<String, String>,
}

/// Of the nodes that have answered.
#[derive(Default)]
struct Heard {
    keys: BTreeMap<Name, u64>,
    promises: BTreeMap<Name, u64>,
    peers: BTreeSet<Peer>,
}

impl Restore {
    fn of(records: &Dump, lost: BTreeSet<Name>, above: u64) -> Result<Self, CatalogError> {
        let Epoch(last) = Epoch::of(records.get::<Restored>(Restored::KEY)?.as_ref());
        Ok(Self {
            epoch: u64::MAX,
            known: above.max(last).max(records.revision()),
            lost,
            enrolled: BTreeMap::new(),
            roster: vouchers_in(records)?.roster,
            nodes: records
                .list::<Node>()?
                .iter()
                .flat_map(|(_, node)| node.whereabouts())
                .collect(),
        })
    }

    /// Whether the member itself has answered. Only a key shows that, since a new machine may have its name.
    fn has_heard(&self, name: &Name, heard: &Heard) -> bool {
        let listed = self.roster.members.get(name).and_then(|member| member.key);
        let key = listed.or_else(|| self.enrolled.get(name.as_str()).map(|pem| key_in(pem)));
        key.is_some_and(|key| heard.keys.get(name) == Some(&key))
    }

    /// Whether the members that are lost, replaced or silent may know more than all who answered.
    fn is_blind(&self, heard: &Heard) -> bool {
        !self.roster.is_fenced_by(|name| self.has_heard(name, heard), &BTreeSet::new())
    }

    fn known(&self, heard: &Heard) -> Known {
        let unheard = self.roster.members.keys().filter(|name| !self.has_heard(name, heard));
        Known {
            unheard: unheard.cloned().collect(),
            keepers: self
                .roster
                .keepers
                .iter()
                .chain(self.roster.members.keys())
                .cloned()
                .collect(),
            peers: self.nodes.iter().cloned().chain(self.roster.peers()).collect(),
            sites: self.roster.pairings.keys().cloned().collect(),
        }
    }

    fn has_enough(&self, heard: &Heard) -> bool {
        self.roster.is_fenced_by(|name| heard.keys.contains_key(name), &self.lost)
    }

    fn silent(&self, heard: &Heard) -> Vec<Name> {
        let is_silent =
            |name: &&Name| !heard.keys.contains_key(*name) && !self.lost.contains(*name);
        self.roster.members.keys().filter(is_silent).cloned().collect()
    }

    /// No roster goes with the promise. If this failed halfway, that would hide the old catalog's later ones.
    async fn fence(
        &mut self,
        endpoint: &Endpoint,
        dir: &Path,
        may_be_blind: bool,
    ) -> Result<(), EpochError> {
        let promise = Promise { epoch: self.epoch, roster: None };
        let heard = self.ask(endpoint, dir, &promise, Heard::default()).await?;
        if self.is_blind(&heard) {
            if !may_be_blind {
                return Err(EpochError::Interrupted(self.silent(&heard)));
            }
            let (roster, silent) = (&self.roster, self.silent(&heard));
            let is_gone = |it: &&Name| !self.has_heard(it, &heard) && !silent.contains(it);
            let gone = Vec::from_iter(roster.members.keys().filter(is_gone).cloned());
            self.roster.lost_witnesses.extend(gone);
            let (epoch, found, nodes) =
                (self.epoch, self.roster.version, self.known(&heard).keepers);
            self.roster.blind_restores.push(BlindRestore { epoch, found, nodes });
        }
        // A machine that has taken over a lost one's name has promised now, so it can vouch.
        for (name, member) in &mut self.roster.members {
            member.key = heard.keys.get(name).copied().or(member.key);
        }
        self.judge(&heard)
    }

    /// Lets any later restore find the new roster, and outlasts the lease of any host that may
    /// have a journal wholly on nodes that are not fenced.
    async fn hand_out_roster(
        &mut self,
        endpoint: &Endpoint,
        dir: &Path,
    ) -> Result<Heard, EpochError> {
        let roster = Some(self.roster.without(&self.lost, self.epoch));
        let (promise, fenced_at) = (Promise { epoch: self.epoch, roster }, Instant::now());
        let mut heard = self.ask(endpoint, dir, &promise, Heard::default()).await?;
        while self
            .roster
            .lease_to_outlast(|name| heard.keys.contains_key(name), &self.lost)
            .is_some_and(|lease| fenced_at.elapsed() < lease + RETRY_PAUSE)
        {
            sleep(RETRY_PAUSE).await;
            heard = self.ask(endpoint, dir, &promise, heard).await?;
        }
        self.judge(&heard).map(|()| heard)
    }

    fn judge(&self, heard: &Heard) -> Result<(), EpochError> {
        if let Some((node, _)) = heard.promises.iter().find(|(_, promise)| **promise > self.epoch) {
            return Err(EpochError::Overtaken(node.clone()));
        }
        let is_enough =
            self.roster.is_fenced_by(|name| self.roster.is_among(name, &heard.keys), &self.lost);
        if is_enough { Ok(()) } else { Err(EpochError::Interrupted(self.silent(heard))) }
    }

    /// Sends `request` to every node that is not among the `heard`, and to those of each newer roster.
    async fn ask(
        &mut self,
        endpoint: &Endpoint,
        dir: &Path,
        request: &Promise,
        mut heard: Heard,
    ) -> io::Result<Heard> {
        let call = async |peer: Peer| {
            let answer = endpoint.call_on(LANE, &peer, request, CALL_TIMEOUT).await;
            Some((peer, answer.ok()??))
        };
        // This node is called as well, in case it is running.
        let done = BTreeSet::from_iter(heard.keys.keys().cloned());
        let own = Pledge::raise(dir, request.epoch, request.roster.clone())?;
        let mut answer = Some((endpoint.name().clone(), (key_of(endpoint)?, own)));
        let (mut asked, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            if let Some((name, (key, Pledge { promise, roster }))) = answer {
                heard.keys.insert(name.clone(), key);
                heard.promises.insert(name, promise);
                let newer = roster
                    .filter(|it| it.version > self.roster.version && it.version.epoch < self.epoch);
                if newer.map(|newer| self.roster = newer).is_some() || asked.is_empty() {
                    for peer in self.nodes.iter().cloned().chain(self.roster.peers()) {
                        if !done.contains(&peer.name) && asked.insert(peer.clone()) {
                            calls.push(call(peer));
                        }
                    }
                }
            }
            let Some(next) = calls.next().await else { return Ok(heard) };
            heard.peers.extend(next.as_ref().map(|(peer, _)| peer.clone()));
            answer = next.map(|(peer, answer)| (peer.name, answer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::epoch::roster::tests::{name, roster};

    #[test]
    fn a_roster_without_keys_takes_no_machine_for_a_member_by_its_name_alone() {
        let mut restore = Restore::of(&Dump::new(), BTreeSet::new(), 0).unwrap();
        restore.roster = roster([(0, String::new())]);
        let heard = |pem| Heard { keys: [(name(0), key_in(pem))].into(), ..Heard::default() };
        assert!(restore.is_blind(&heard("first")));
        restore.enrolled.insert(name(0).to_string(), "first".into());
        assert!(!restore.is_blind(&heard("first")) && restore.is_blind(&heard("second")));
    }

    #[test]
    fn an_epoch_is_far_above_the_last_whatever_is_drawn_and_fits_in_json() {
        let (mut last, mut epochs) = (1_799_380_800_000_000, 0);
        while let Some(next) = epoch_after(last, false, if epochs % 2 == 0 { u64::MAX } else { 0 })
        {
            let blind = next + SPAN / 4;
            assert!(next - last > SPAN / 2 + SPAN / 4 || epochs == 0);
            assert!(next - last > SPAN / 2 && blind + SPAN / 2 < END);
            assert!(!may_be_blind(next) && may_be_blind(blind) && !belongs_to(next, last));
            (last, epochs) = (next, epochs + 1);
        }
        assert_eq!(epochs, 6144);
    }
}
