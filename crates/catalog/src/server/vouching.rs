//! The leader's part in [`crate::epoch`]: it keeps the roster, and asks it before each commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use format::Name;
use futures::future::join_all;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use rpc::Peer;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Voter;
use super::presence::TICK;
use super::types::Batch;
use crate::epoch::lease::ROSTER_LEASE;
use crate::epoch::roster::{Roster, Version, Vouchers};
use crate::epoch::rounds::Panel;
use crate::epoch::witness::{Announce, Vouch};
use crate::protocol::{Ballot, CATCH_UP_WAIT, Commit, NotLeader, Outcome};
use crate::record::{decode, encode, path};
use crate::{Catalog, Enrolment, Epoch, Node, Record, Restored};

/// Every node copies each roster, so a large site gathers its changes for longer.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Vouching {
    /// The ballot under which this node has found a roster of its epoch in the records.
    ready: watch::Sender<Ballot>,
    /// Each node's address and key.
    announced: Mutex<BTreeMap<Name, (String, u64)>>,
    /// The last round failed. Commits are then refused at once, so that clients know their fate.
    is_short: watch::Sender<bool>,
    rounds_begun: AtomicU64,
    last_round: tokio::sync::Mutex<Round>,
}

#[derive(Default)]
struct Round {
    number: u64,
    /// With the version of their record.
    vouchers: (u64, Arc<Vouchers>),
    panel: Panel,
}

/// Asks a follower whether enough storage nodes would vouch for it.
#[derive(Serialize, Deserialize)]
pub struct CouldServe;

rpc::method!(CouldServe, "catalog.could-serve.v1" -> bool);

impl Voter {
    pub(super) fn is_short_of_vouchers(&self) -> bool {
        *self.vouching.is_short.borrow()
    }

    pub(super) async fn could_serve(&self) -> bool {
        let (Some(client), Some((_, vouchers))) =
            (&self.options.client, self.record(Vouchers::KEY))
        else {
            return false;
        };
        self.panel(client, &vouchers).ask(client, &vouchers).await
    }

    pub(super) fn announce(
        &self,
        node: Name,
        Announce { address, key }: Announce,
    ) -> Result<(), NotLeader> {
        self.vouching.announced.lock().insert(node, (address, key));
        self.leading().map(drop)
    }

    /// Returns once the records hold this epoch's roster. Until then no other node may get a vote,
    /// since only the one that was restored knows that roster.
    pub(super) async fn roster_is_recorded(&self, ballot: Ballot) {
        let _ = self.vouching.ready.subscribe().wait_for(|ready| *ready == ballot).await;
    }

    /// Succeeds if enough storage nodes vouch after this call began.
    pub(super) async fn ask_vouchers(&self, ballot: Ballot) -> Result<(), NotLeader> {
        let Some(client) = &self.options.client else { return Ok(()) };
        timeout(CATCH_UP_WAIT, self.roster_is_recorded(ballot)).await.map_err(|_| NotLeader)?;
        if self.is_short_of_vouchers() { Err(NotLeader) } else { self.next_round(client).await }
    }

    /// Callers that wait together share it.
    async fn next_round(&self, client: &Catalog) -> Result<(), NotLeader> {
        let is_short = || self.is_short_of_vouchers();
        let begun_before = self.vouching.rounds_begun.load(SeqCst);
        let round = &mut *self.vouching.last_round.lock().await;
        if round.number <= begun_before {
            let number = self.vouching.rounds_begun.fetch_add(1, SeqCst) + 1;
            if is_short() || self.version::<Vouchers>(Vouchers::KEY) != Some(round.vouchers.0) {
                let (version, vouchers) = self.record(Vouchers::KEY).ok_or(NotLeader)?;
                round.panel = self.panel(client, &vouchers);
                round.vouchers = (version, Arc::new(vouchers));
            }
            let vouchers = &round.vouchers.1;
            let has_failed = !round.panel.ask(client, vouchers).await;
            if has_failed && !is_short() {
                tracing::warn!(
                    "too few storage nodes vouch for this catalog, so it takes no changes; start \
                     them, or run `site recover --lost` if they are off for good"
                );
            }
            round.number = number;
            self.vouching.is_short.send_if_modified(|it| std::mem::replace(it, has_failed) != *it);
        }
        if is_short() { Err(NotLeader) } else { Ok(()) }
    }

    /// Has the roster follow the storage nodes, for as long as this node leads under `ballot`.
    pub(super) async fn keep_roster(&self, ballot: Ballot) {
        while self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
            sleep(TICK).await;
        }
        let Some(client) = &self.options.client else {
            self.vouching.ready.send_replace(ballot);
            return std::future::pending().await;
        };
        while self.record_first_roster(client).await.is_none() {
            sleep(TICK).await;
        }
        self.vouching.ready.send_replace(ballot);
        let changes = async {
            loop {
                let members = self.change_roster(client).await;
                sleep(TICK.max(PAUSE_PER_MEMBER * members.unwrap_or(0) as u32)).await;
            }
        };
        let retries = async {
            while self.vouching.is_short.subscribe().wait_for(|it| *it).await.is_ok() {
                let _ = self.next_round(client).await;
                sleep(RETRY_PAUSE).await;
            }
        };
        let stragglers = async {
            let mut seen = None;
            loop {
                self.catch_up(client, &mut seen).await;
                sleep(TICK).await;
            }
        };
        tokio::join!(biased; changes, retries, stragglers);
    }

    async fn record_first_roster(&self, client: &Catalog) -> Option<()> {
        let restored = self.record::<Restored>(Restored::KEY).map(|(_, last)| last);
        let Epoch(epoch) = Epoch::of(restored.as_ref());
        let (version, listed) = self.record::<Vouchers>(Vouchers::KEY).unzip();
        if listed.is_some_and(|listed| listed.roster.version.epoch == epoch) {
            return Some(());
        }
        let warn = |error: &_| tracing::error!(%error, "cannot read this node's roster");
        let restores = client.first_roster(epoch).await.inspect_err(warn).ok()?;
        let mut roster = restores.unwrap_or(Roster::of_all(epoch, &self.all_nodes()?));
        roster.bind(|name| Some(self.record::<Enrolment>(name)?.1.public_pem));
        self.write_vouchers(version, &roster.into()).await
    }

    /// Ends the change that is under way, or makes one that is due. Returns the roster's size.
    async fn change_roster(&self, client: &Catalog) -> Option<usize> {
        let (version, Vouchers { roster, previous }) = self.record(Vouchers::KEY)?;
        let is_due = self.next_roster(&roster)?.is_some();
        if previous.is_none() && is_due != roster.is_under_notice {
            self.write_vouchers(Some(version), &roster.with_notice(is_due).into()).await?;
        }
        if let (version, notice @ Vouchers { previous: None, .. }) = self.record(Vouchers::KEY)?
            && notice.roster.is_under_notice
            && let Some(next) = self.next_roster(&notice.roster)?
        {
            let both = Vouchers { roster: next, previous: Some(notice.roster.clone()) };
            // A change that could not end would stop the catalog.
            if self.panel(client, &notice).hand_out(client, &notice).await
                && self.panel(client, &both).ask(client, &both).await
            {
                self.write_vouchers(Some(version), &both).await?;
            }
        }
        if let (version, both @ Vouchers { previous: Some(_), .. }) = self.record(Vouchers::KEY)?
            && self.panel(client, &both).hand_out(client, &both).await
        {
            self.write_vouchers(Some(version), &both.roster.into()).await?;
        }
        Some(roster.members.len())
    }

    fn next_roster(&self, roster: &Roster) -> Option<Option<Roster>> {
        Some(roster.next(&self.all_nodes()?, &self.vouching.announced.lock()))
    }

    /// Strikes off the nodes that were [behind](Roster::behind) and have the roster now, or all once
    /// no host can count by an earlier one. `seen` is a seating, and since when this leader has had it.
    async fn catch_up(
        &self,
        client: &Catalog,
        seen: &mut Option<(Version, Instant)>,
    ) -> Option<()> {
        let Vouchers { roster, previous } = self.record(Vouchers::KEY)?.1;
        seen.take_if(|(seating, _)| *seating != roster.seating());
        let (_, since) = seen.get_or_insert((roster.seating(), Instant::now()));
        if roster.behind.is_empty() || previous.is_some() {
            return None;
        }
        let mut behind = roster.behind.clone();
        if since.elapsed() > ROSTER_LEASE {
            behind.clear();
        }
        let request = &Vouch::storing(&roster);
        let tell = async |peer: Peer| {
            Some((peer.name.clone(), client.ask_to_vouch(&peer, request).await?))
        };
        let calls = Vec::from_iter(roster.peers().filter(|it| behind.contains(&it.name)).map(tell));
        let keys = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten());
        behind.retain(|name| !roster.is_among(name, &keys));
        let (version, mut now) = self.record::<Vouchers>(Vouchers::KEY)?;
        if behind == roster.behind || now.roster.seating() != roster.seating() {
            return None;
        }
        now.roster.behind = behind;
        now.roster.version.number += 1;
        self.write_vouchers(Some(version), &now).await
    }

    fn panel(&self, client: &Catalog, vouchers: &Vouchers) -> Panel {
        let announced = self.vouching.announced.lock();
        let whereabouts = |peer: Peer| match announced.get(&peer.name) {
            Some((address, _)) => Peer { address: address.clone(), ..peer },
            None => peer,
        };
        Panel::new(client, vouchers.rosters().flat_map(Roster::peers).map(whereabouts))
    }

    async fn write_vouchers(&self, replaces: Option<u64>, vouchers: &Vouchers) -> Option<()> {
        let key = path::<Vouchers>(Vouchers::KEY);
        let commit = Commit {
            origin: None,
            base: self.machine.state.lock().records.revision(),
            writes: vec![(key.clone(), Some(encode(&key, vouchers).ok()?))],
            keys: vec![(key, replaces)],
            prefixes: Vec::new(),
        };
        let written = self.raft.client_write(Batch([commit].into())).await.ok()?;
        (written.data == [Outcome::Applied]).then_some(())
    }

    fn version<R: Record>(&self, key: &str) -> Option<u64> {
        self.machine.state.lock().records.rows().get(&*path::<R>(key)).map(|row| row.version)
    }

    fn record<R: Record>(&self, key: &str) -> Option<(u64, R)> {
        let path = path::<R>(key);
        let row = self.machine.state.lock().records.rows().get(&*path)?.clone();
        Some((row.version, decode(&path, &row.value.plain()).ok()?))
    }

    /// `None` if a record cannot be read, and so might be a storage node's.
    fn all_nodes(&self) -> Option<Vec<Node>> {
        let prefix = path::<Node>("");
        let state = self.machine.state.lock();
        let values = Vec::from_iter(state.records.under(&prefix).map(|(_, row)| row.value.clone()));
        drop(state);
        values.iter().map(|value| decode(&prefix, &value.plain()).ok()).collect()
    }
}
