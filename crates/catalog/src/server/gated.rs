//! The receiving side of Raft's messages, and the poll that opens the gate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::{Method, Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Voter;
use super::image::Arriving;
use super::machine::snapshot_of;
use super::peers::{Append, CONTROL_LANE, Canvass, HandOver, Piece};
use super::recovery::{Gate, Refusal, Report, Standing, Verdict};
use super::types::{Id, Vote, ballot_of, id_of, position_of, standing_of};
use crate::protocol::Ballot;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(50);
const POLL_PAUSE_MAX: Duration = Duration::from_millis(400);
/// Naming a live leader as absent costs an election, so the first polls wait for everyone.
const NAME_ABSENT_AFTER: Duration = Duration::from_millis(250);
/// A poll also brings news, as of a restore, so it is tried first.
const RESUME_AFTER: Duration = Duration::from_secs(1);
const WARN_PERIOD: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct Poll {
    absent: BTreeSet<Id>,
}

impl Method for Poll {
    const NAME: &'static str = "catalog.poll.v1";
    /// With the addresses of the nodes that the report's log names. `None` unless its file is open.
    type Reply = Option<(Report, Vec<Peer>)>;
}

pub fn serve(voter: &Arc<Voter>, router: &Router) {
    router.handle_with(voter, |voter, _, Poll { absent }| async move {
        voter.change_gate(|gate| gate.doubt(voter.id, &absent));
        let (standing, peers) = voter.standing().await?;
        Some((voter.gate.lock().report(standing), peers))
    });
    router.handle_with(voter, |voter, _, Append { from, request }| async move {
        let ballot = ballot_of(&request.vote);
        let handling = voter.raft.append_entries(request);
        let reply = voter.gated(&from, ballot, |gate| gate.admit_leader(ballot), handling).await?;
        if voter.disk.has_stalled() { Err(Refusal::Abstaining) } else { Ok(reply.into()) }
    });
    router.handle_with(voter, |voter, _, Canvass { from, trial, request }| async move {
        let (ballot, log) = (ballot_of(&request.vote), position_of(request.last_log_id.as_ref()));
        let answer = async {
            if trial { voter.raft.pre_vote(request).await } else { voter.raft.vote(request).await }
        };
        voter.gated(&from, ballot, |gate| gate.admit_candidate(ballot, log), answer).await
    });
    router.handle_with(voter, |voter, _, piece: Piece| async move {
        let (from, ballot) = (piece.from.clone(), ballot_of(&piece.vote));
        voter.gated(&from, ballot, |gate| gate.admit_leader(ballot), voter.receive(piece)).await
    });
    router.handle_with(voter, |voter, _, HandOver(request)| async move {
        voter.gate.lock().admit_leader(ballot_of(request.from_leader()))?;
        voter.raft.handle_transfer_leader(request).await.map_err(|_| Refusal::Abstaining)
    });
}

impl Voter {
    fn change_gate<T>(&self, change: impl FnOnce(&mut Gate) -> T) -> T {
        let mut gate = self.gate.lock();
        let result = change(&mut gate);
        self.memo.note_gate(&gate);
        result
    }

    /// Lets Raft handle a message if the gate admits it, and answers if it still does afterwards.
    async fn gated<T, E>(
        &self,
        from: &Peer,
        ballot: Ballot,
        admit: impl Fn(&Gate) -> Result<(), Refusal>,
        handling: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Refusal> {
        if !self.may_follow(from, ballot).await {
            return Err(Refusal::Abstaining);
        }
        let admit = || admit(&self.gate.lock());
        match admit() {
            Err(Refusal::Doubted(ticket)) => {
                if let Some((report, _)) = self.ask(from, BTreeSet::new()).await {
                    self.change_gate(|gate| {
                        gate.resolve(id_of(&from.name), ticket, report.standing.vote)
                    });
                }
            }
            // This node's seeds may all be gone, so the sender is someone to poll.
            Err(Refusal::Abstaining) => {
                drop(self.known.lock().insert(id_of(&from.name), from.clone()))
            }
            _ => {}
        }
        admit()?;
        let reply = handling.await.map_err(|_| Refusal::Abstaining)?;
        admit().map(|()| reply)
    }

    async fn may_follow(&self, peer: &Peer, ballot: Ballot) -> bool {
        let Some(client) = &self.options.client else { return true };
        client.may_follow(peer, ballot.term).await
    }

    /// Fails on a piece out of turn, and the leader then starts again.
    async fn receive(self: &Arc<Self>, piece: Piece) -> Result<Option<Vote>, ()> {
        let whole = {
            let (checksum, arriving) = &mut *self.incoming.lock();
            if piece.offset == 0 {
                (*checksum, *arriving) = (piece.checksum, Arriving::default());
            }
            if (*checksum, arriving.offset) != (piece.checksum, piece.offset) {
                return Err(());
            }
            arriving.add(&piece.bytes).map_err(drop)?;
            if !piece.last {
                return Ok(None);
            }
            std::mem::take(arriving)
        };
        let image = whole.finish(piece.checksum).ok_or(())?;
        self.save_unseen(ballot_of(&piece.vote), &image).await?;
        let snapshot = snapshot_of(image);
        Ok(Some(self.raft.install_full_snapshot(piece.vote, snapshot).await.map_err(drop)?.vote))
    }

    pub(super) async fn standing(&self) -> Option<(Standing, Vec<Peer>)> {
        let read = self.raft.with_raft_state(|state| {
            let members = state.membership_state.effective().membership();
            standing_of(state.vote_ref(), state.log_ids.last(), members)
        });
        read.await.ok()
    }

    async fn ask(&self, peer: &Peer, absent: BTreeSet<Id>) -> Option<(Report, Vec<Peer>)> {
        let poll = Poll { absent };
        let (report, peers) =
            self.endpoint.call_on(CONTROL_LANE, peer, &poll, POLL_TIMEOUT).await.ok()??;
        let ballot = report.standing.vote.max(report.ballot_floor);
        self.may_follow(peer, ballot).await.then_some((report, peers))
    }

    /// Polls until the gate opens.
    pub(super) async fn recover(&self) {
        let started = Instant::now();
        let (mut pause, mut warn_at) = (POLL_PAUSE, started + WARN_PERIOD);
        loop {
            match self.poll(BTreeSet::new()).await {
                Verdict::Open => return,
                Verdict::Name(absent) if started.elapsed() >= NAME_ABSENT_AFTER => {
                    if self.poll(absent).await == Verdict::Open {
                        return;
                    }
                }
                Verdict::Name(_) | Verdict::Wait => {}
            }
            if started.elapsed() >= RESUME_AFTER && self.change_gate(Gate::resume) {
                return tracing::info!("too few voters answer, but this one has forgotten nothing");
            }
            if Instant::now() > warn_at {
                warn_at += WARN_PERIOD;
                let asked: Vec<Peer> = self.known.lock().values().cloned().collect();
                tracing::warn!(
                    ?asked,
                    "this catalog node abstains until enough other voters answer; \
                     start them, or run `site recover` if they or their disks are lost"
                );
            }
            sleep(pause).await;
            pause = (pause + POLL_PAUSE).min(POLL_PAUSE_MAX);
        }
    }

    /// Asks every node known, and every node that they name, until the gate opens or all have
    /// answered or timed out.
    async fn poll(&self, absent: BTreeSet<Id>) -> Verdict {
        let Some((own, mut heard_of)) = self.standing().await else { return Verdict::Wait };
        heard_of.extend(self.seeds.iter().chain(self.known.lock().values()).cloned());
        let seeds = self.seeds.iter().map(|peer| id_of(&peer.name)).collect();
        let (mut asked, mut reports) = (BTreeSet::new(), BTreeMap::new());
        let mut replies = FuturesUnordered::new();
        loop {
            let verdict =
                self.change_gate(|gate| gate.judge(self.id, &own, &seeds, &absent, &reports));
            if verdict == Verdict::Open {
                return verdict;
            }
            for peer in heard_of.drain(..) {
                let (id, absent) = (id_of(&peer.name), absent.clone());
                if id != self.id && !absent.contains(&id) && asked.insert(peer.clone()) {
                    self.known.lock().entry(id).or_insert_with(|| peer.clone());
                    replies.push(async move { (id, self.ask(&peer, absent).await) });
                }
            }
            match replies.next().await {
                Some((id, Some((report, peers)))) => {
                    reports.insert(id, report);
                    heard_of = peers;
                }
                Some((_, None)) => {}
                None => return verdict,
            }
        }
    }
}
