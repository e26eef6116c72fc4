//! The leader's background work: noticing who is down, and choosing the voters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{ChangeMembers, Instant as _, RaftMetrics};
use rpc::Peer;
use tokio::time::{Instant, sleep, timeout};

use super::Voter;
use super::presence::TICK;
use super::roster::{Candidate, Health, Roster, Step};
use super::types::{Id, Types, id_of};
use super::vouching::CouldServe;
use crate::protocol::{Ballot, HEARTBEAT_PERIOD, NotLeader};
use crate::record::{decode, path};
use crate::{Node, NodeState, Role, reach};

/// A member this close to the leader, in entries and in time, can vote without delaying commits.
const LAG_ENTRIES_MAX: u64 = 256;
const LAG_TIME_MAX: Duration = Duration::from_secs(1);
/// Well above what a slow disk's syncs of a new leader's vote take.
const PERIODS_ALONE_MAX: u32 = 3;
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// How soon to look again while the voters are changing.
const STEP_PAUSE: Duration = Duration::from_millis(20);

/// The node table, decoded again only when it changes.
#[derive(Default)]
struct Nodes {
    by_name: BTreeMap<Name, Node>,
    /// False if a record could not be read, and so might be a voter's.
    complete: bool,
    stamp: Option<(usize, u64)>,
}

impl Nodes {
    fn refresh(&mut self, voter: &Voter) -> bool {
        let (prefix, state) = (path::<Node>(""), voter.machine.state.lock());
        let rows = || state.records.under(&prefix);
        let stamp = (rows().count(), rows().map(|(_, row)| row.version).max().unwrap_or(0));
        let changed = self.stamp.replace(stamp) != Some(stamp);
        if changed {
            let nodes =
                rows().filter_map(|(key, row)| decode::<Node>(key, &row.value.plain()).ok());
            self.by_name = nodes.map(|node| (node.name.clone(), node)).collect();
            self.complete = self.by_name.len() == stamp.0;
        }
        changed
    }
}

impl Voter {
    /// As far as this node has applied its log.
    pub(super) fn other_nodes(&self) -> Vec<Node> {
        let mut nodes = Nodes::default();
        nodes.refresh(self);
        nodes.by_name.into_values().filter(|node| node.name != self.me.name).collect()
    }

    /// Does the leader's work whenever this node leads.
    pub(super) async fn lead(self: &Arc<Self>) {
        let mut leader = self.leader.subscribe();
        loop {
            leader.mark_unchanged();
            if let Ok(ballot) = self.leading() {
                tracing::info!(term = ballot.term, "leading the catalog");
                tokio::select! {
                    biased;
                    () = self.deposed(ballot) => {}
                    _ = self.take_attendance() => {}
                    () = self.keep_roster(ballot) => {}
                    _ = self.choose_voters(ballot) => {}
                    _ = self.give_way() => {}
                }
            }
            let _ = leader.changed().await;
        }
    }

    async fn take_attendance(self: &Arc<Self>) -> Result<(), NotLeader> {
        let mut nodes = Nodes::default();
        loop {
            if nodes.refresh(self) {
                self.attend(|all| nodes.by_name.keys().for_each(|name| all.expect(name)))?;
            }
            // Only a voter is likely to have died with the old leader, and knocking on every
            // door would add to the rush of handshakes.
            let quiet = self.attend(|all| all.tick())?;
            for node in quiet
                .iter()
                .filter_map(|name| nodes.by_name.get(name))
                .filter(|node| self.raft.voter_ids().any(|id| id == id_of(&node.name)))
            {
                let (voter, peer) = (self.clone(), node.peer());
                tokio::spawn(async move {
                    if let Ok(Err(_)) = timeout(TICK, voter.endpoint.connect(&peer)).await {
                        let _ = voter.attend(|all| all.lost(&peer.name, None));
                    }
                });
            }
            sleep(TICK).await;
        }
    }

    async fn choose_voters(&self, ballot: Ballot) -> Result<(), NotLeader> {
        // Until then the node table may be far behind the log, too.
        self.roster_is_recorded(ballot).await;
        let (mut nodes, mut mute) = (Nodes::default(), BTreeMap::new());
        loop {
            nodes.refresh(self);
            let (mut roster, unfinished) = self.roster(&nodes)?;
            self.pass_over_mute(&mut roster, &mut mute);
            let mut pause = if roster.is_changing() { STEP_PAUSE } else { TICK };
            let next = match roster.next_step().filter(|_| nodes.complete && unfinished.is_none()) {
                Some(Step::SetVoters(voters)) if !self.answers_now(&voters).await => None,
                next => next,
            };
            if let Some(step) = unfinished.map(Step::SetVoters).or(next) {
                pause = if self.take(step).await { Duration::ZERO } else { TICK };
            }
            sleep(pause).await;
        }
    }

    /// A node can be up and yet not answer Raft, as when it cannot read its file. It then counts as
    /// dead, but is tried again now and then, and whenever no other spare is left for a seat. `mute` has
    /// when each was first seen so.
    fn pass_over_mute(&self, roster: &mut Roster, mute: &mut BTreeMap<Id, Instant>) {
        let beats = self.raft.metrics().borrow_watched().heartbeat.clone().unwrap_or_default();
        let patience = self.options.replace_after;
        mute.retain(|_, since| since.elapsed() < 10 * patience);
        for (id, candidate) in &mut roster.candidates {
            let answered = beats.get(id).and_then(Option::as_ref);
            if candidate.health != Health::Up
                || answered.is_some_and(|at| at.elapsed() < LAG_TIME_MAX)
            {
                mute.remove(id);
            } else if *id != self.id && roster.members.contains_key(id) {
                mute.entry(*id).or_insert_with(Instant::now);
            }
            if mute.get(id).is_some_and(|since| since.elapsed() > patience) {
                candidate.health = Health::Dead;
            }
        }
        if roster.is_short_of_candidates() {
            mute.retain(|id, _| roster.members.contains_key(id));
        }
    }

    /// Hands the lead to another voter whenever that one would serve and this one cannot.
    async fn give_way(&self) -> Result<(), NotLeader> {
        let mut periods_alone = 0;
        loop {
            sleep(HEARTBEAT_PERIOD).await;
            let acknowledged = self.raft.metrics().borrow_watched().last_quorum_acked;
            let has_majority = acknowledged.is_some_and(|at| at.elapsed() < LAG_TIME_MAX);
            periods_alone = if has_majority { 0 } else { periods_alone + 1 };
            if let Some((heir, cause)) = self.heir(periods_alone > PERIODS_ALONE_MAX).await? {
                tracing::warn!(%heir, "this leader gives way, since {cause}");
                let _ = self.raft.trigger().transfer_leader(id_of(&heir)).await;
            }
        }
    }

    async fn heir(&self, lacks_majority: bool) -> Result<Option<(Name, &str)>, NotLeader> {
        let (roster, _) = self.roster(&Nodes::default())?;
        let others = roster.voters.intersection(&roster.caught_up).filter(|&&id| id != self.id);
        let others = Vec::from_iter(others.map(|id| roster.members[id].clone()));
        let any = |cause| Ok(others.first().map(|peer| (peer.name.clone(), cause)));
        if self.is_out_of_space() || self.disk.has_stalled() {
            return any("its disk is full or has stalled");
        }
        // A follower that still hears this leader would vote for no other.
        if lacks_majority {
            return any("most voters do not answer it");
        }
        // Raft runs over connections that the leader opens, so it goes on while no client can connect.
        let is_heard = self.attend(|all| others.iter().any(|peer| all.is_up(&peer.name)))?;
        if !is_heard
            && others.len() > roster.voters.len() / 2
            && reach::ask_witnesses(&self.endpoint, &self.me, None, &others).await.is_shut_out(&[])
        {
            return any("no other voter can connect to it");
        }
        let ask = async |peer: &Peer| {
            let answer = self.endpoint.call(peer, &CouldServe, STEP_TIMEOUT).await;
            (answer == Ok(true)).then(|| peer.name.clone())
        };
        let asked = others.iter().filter(|_| self.is_short_of_vouchers());
        let mut answers = FuturesUnordered::from_iter(asked.map(ask));
        while let Some(answer) = answers.next().await {
            if let Some(heir) = answer {
                // The nodes may just have come back.
                sleep(HEARTBEAT_PERIOD).await;
                let cause = "it alone reaches too few storage nodes";
                return Ok(self.is_short_of_vouchers().then_some((heir, cause)));
            }
        }
        Ok(None)
    }

    /// Also returns the voters that an earlier leader was changing to, if it did not finish.
    fn roster(&self, nodes: &Nodes) -> Result<(Roster, Option<BTreeSet<u64>>), NotLeader> {
        let eligible = nodes
            .by_name
            .values()
            .filter(|node| node.can_vote() && node.state != NodeState::Draining);
        let candidates = self.attend(|all| {
            let candidate = |node: &Node| {
                let health = match node.state {
                    NodeState::Maintenance => Health::Away,
                    _ if node.name == self.me.name || all.is_up(&node.name) => Health::Up,
                    _ if all.silence(&node.name) < self.options.replace_after => Health::Away,
                    _ => Health::Dead,
                };
                (
                    id_of(&node.name),
                    Candidate {
                        peer: node.peer(),
                        rack: node.rack.clone(),
                        health,
                        is_preferred: node.has(Role::Catalog),
                    },
                )
            };
            eligible.map(candidate).collect()
        })?;
        let metrics = self.raft.metrics().borrow_watched().clone();
        let membership = metrics.membership_config.membership();
        let caught_up = |id: &u64| {
            let matched = metrics.replication.as_ref()?.get(id)?.as_ref()?.index;
            let answered = metrics.heartbeat.as_ref()?.get(id)?.as_ref()?.elapsed();
            Some(
                matched + LAG_ENTRIES_MAX >= metrics.last_applied?.index && answered < LAG_TIME_MAX,
            )
        };
        let members: BTreeMap<_, _> =
            membership.nodes().map(|(id, peer)| (*id, peer.clone())).collect();
        let caught_up = members
            .keys()
            .copied()
            .filter(|id| *id == self.id || caught_up(id) == Some(true))
            .collect();
        let voters = membership.voter_ids().collect();
        let draining = nodes.by_name.values().filter(|node| node.state == NodeState::Draining);
        let draining = draining.map(|node| id_of(&node.name)).collect();
        let roster = Roster { leader: self.id, voters, members, caught_up, candidates, draining };
        Ok((roster, membership.get_joint_config().get(1).cloned()))
    }

    /// Whether a majority of these answers from now on, with every newcomer. One that answered a moment
    /// ago may have died since, and a change that the new voters cannot commit stops the catalog.
    pub(super) async fn answers_now(&self, voters: &BTreeSet<u64>) -> bool {
        let (asked, mut metrics) = (Instant::now(), self.raft.metrics());
        let _ = self.raft.trigger().heartbeat().await;
        let has_answered = |metrics: &RaftMetrics<Types>, id: &u64| {
            let sent = metrics.heartbeat.as_ref().and_then(|beats| beats.get(id)?.as_ref());
            *id == self.id || sent.is_some_and(|sent| sent.elapsed() <= asked.elapsed())
        };
        let seated = BTreeSet::from_iter(self.raft.voter_ids());
        let majority = metrics.wait_until(|metrics: &RaftMetrics<Types>| {
            voters.iter().filter(|id| has_answered(metrics, id)).count() > voters.len() / 2
                && voters.difference(&seated).all(|id| has_answered(metrics, id))
        });
        matches!(timeout(LAG_TIME_MAX, majority).await, Ok(Ok(_)))
    }

    async fn take(&self, step: Step) -> bool {
        tracing::info!(?step, "changing the catalog's members");
        let change = match step {
            Step::SetNode(id, peer) => ChangeMembers::SetNodes([(id, peer)].into()),
            Step::DropLearner(id) => ChangeMembers::RemoveNodes([id].into()),
            Step::SetVoters(voters) => ChangeMembers::ReplaceAllVoters(voters),
        };
        let result = timeout(STEP_TIMEOUT, self.raft.change_membership(change, false)).await;
        if let Ok(Err(error)) = &result {
            tracing::info!(%error, "the catalog's members did not change; will try again");
        }
        matches!(result, Ok(Ok(_)))
    }
}
