//! Answers clients.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::watch::WatchReceiver;
use rpc::{Call, Method, Router, RpcError};
use tokio::time::{Instant, sleep, timeout};

use super::Voter;
use super::metrics::METRICS;
use super::presence::Attendance;
use super::types::{ballot_of, position_of, voters_of};
use super::vouching::CouldServe;
use crate::client::turns::{Place, Turns};
use crate::protocol::{
    Ballot, Busy, CATCH_UP_WAIT, CaughtUp, Delta, Expired, FIND_WAIT, Find, Heartbeat,
    IsVouchedFor, LONG_POLL, NotLeader, Presence, PresenceDelta, Read, Refresh, Relay, Sighting,
    Submit, Suspect, Turn, Voters, Watch,
};

/// News for more polls than this is held for [`COALESCE`], so that a burst costs each one reply.
const CROWD: usize = 32;
const COALESCE: Duration = Duration::from_millis(50);
/// A request that has waited this long for its turn is refused, well before its client would send it again.
const TURN_WAIT_MAX: Duration = Duration::from_millis(300);

const RELAY_LANE: u8 = 33;
/// A relayed call arrives under this node's name, so it must be one that means the same from any.
const RELAYED: [&str; 7] = [
    Find::NAME,
    IsVouchedFor::NAME,
    Read::NAME,
    Submit::NAME,
    Watch::NAME,
    Refresh::NAME,
    Presence::NAME,
];

pub fn serve(voter: &Arc<Voter>, router: &Router) {
    router.handle_with(voter, |voter, _, request| async move { voter.find(request).await });
    router.handle_with(voter, |voter, _, request| async move { voter.caught_up(request).await });
    router.handle_with(voter, |voter, call, request| async move {
        let answer = voter.clone().read(&call, request).await?;
        let rows = answer.iter().flatten().flat_map(|page| &page.rows);
        voter.may_tell(rows.map(|(_, row)| row.version).max()).await.map(|()| answer)
    });
    router.handle_with(
        voter,
        |voter, call, request| async move { voter.commit(&call, request).await },
    );
    router.handle_with(voter, |voter, call, request| async move {
        let answer = voter.watch(&call, request).await?;
        voter.may_tell(answer.iter().find_map(newest_change)).await.map(|()| answer)
    });
    router.handle_with(voter, |voter, call, request| async move {
        let answer = voter.refresh(&call, request).await?;
        voter.may_tell(answer.iter().flatten().find_map(newest_change)).await.map(|()| answer)
    });
    router.handle_with(voter, |voter, _, request| async move { voter.relay(request).await });
    router.handle_with(voter, |voter, _, Suspect(ballot)| async move {
        voter.check_leader(ballot).await
    });
    router.handle_with(voter, |voter, _, IsVouchedFor| async move {
        let ballot = voter.leading()?;
        match voter.ask_vouchers(ballot).await {
            Err(NotLeader) if voter.is_short_of_vouchers() => Ok(false),
            Err(NotLeader) => Err(NotLeader),
            Ok(()) => Ok(voter.owes_copy_nothing().await),
        }
    });
    router.handle_with(voter, |voter, _, CouldServe| async move { voter.could_serve().await });
    router.handle_with(voter, |voter, call, request| async move {
        voter.announce(call.caller, request)
    });
    router.handle_with(voter, |voter, call, request| async move { voter.heartbeat(call, request) });
    router.handle_with(voter, |voter, call, request| async move {
        voter.presence(&call, request).await
    });
}

/// The latest revision that any of its changes can have.
fn newest_change(delta: &Delta) -> Option<u64> {
    (!delta.changes.is_empty()).then_some(delta.revision)
}

pub async fn take_turn(turns: &Turns, call: &Call, turn: Turn, cost: usize) -> Result<Place, Busy> {
    let place = turns.enter(turn, cost, Instant::now() + TURN_WAIT_MAX).await;
    let place =
        place.and_then(|place| if call.closed.is_cancelled() { Err(Busy) } else { Ok(place) });
    place.inspect_err(|Busy| _ = METRICS.refusals.inc())
}

impl Voter {
    /// This node's ballot, if it believes that it leads. Reads and writes check for themselves.
    pub(super) fn leading(&self) -> Result<Ballot, NotLeader> {
        let leader = self.leader.borrow();
        leader
            .as_ref()
            .map(|leader| leader.ballot)
            .filter(|ballot| ballot.candidate == self.id)
            .ok_or(NotLeader)
    }

    pub(super) async fn deposed(&self, ballot: Ballot) {
        let mut leader = self.leader.subscribe();
        let _ = leader
            .wait_for(|leader| leader.as_ref().is_none_or(|leader| leader.ballot != ballot))
            .await;
    }

    /// Waits for `news`, or for as long as a poll may stay open.
    async fn long_poll(
        &self,
        call: &Call,
        ballot: Ballot,
        news: impl Future,
    ) -> Result<(), NotLeader> {
        tokio::select! {
            biased;
            () = self.deposed(ballot) => Err(NotLeader),
            () = call.closed.cancelled() => Err(NotLeader),
            _ = timeout(LONG_POLL, news) => Ok(()),
        }
    }

    async fn find(&self, Find { known }: Find) -> Sighting {
        let mut leader = self.leader.subscribe();
        let news = leader.wait_for(|leader| {
            leader.as_ref().is_some_and(|leader| {
                Some(leader.ballot) > known || leader.ballot.candidate == self.id
            })
        });
        drop(timeout(FIND_WAIT, news).await);
        let voters = voters_of(&self.raft.server_metrics().borrow_watched().membership_config);
        Sighting { leader: leader.borrow().clone(), voters }
    }

    async fn relay(&self, Relay { leader, method, request }: Relay) -> Result<Bytes, RpcError> {
        if !RELAYED.contains(&method.as_str()) {
            return Err(RpcError::Refused(format!("{method} is not passed on")));
        }
        let connection = self.endpoint.pooled(RELAY_LANE, &leader).await?;
        let reply = timeout(2 * LONG_POLL, connection.call_raw(&method, &request)).await;
        let silent = |_| {
            connection.close();
            RpcError::TimedOut(leader.name.clone())
        };
        Ok(reply.map_err(silent)??.into())
    }

    async fn caught_up(&self, CaughtUp(revision): CaughtUp) -> bool {
        let wait = self.raft.wait(Some(CATCH_UP_WAIT));
        let applied = wait.applied_index_at_least(Some(revision), "a health check").await;
        applied.is_ok_and(|raft| {
            !self.disk.has_stalled()
                && self.gate.lock().is_caught_up(position_of(raft.last_applied.as_ref()))
        })
    }

    async fn watch(
        &self,
        call: &Call,
        Watch { prefix, after }: Watch,
    ) -> Result<Result<Delta, Expired>, NotLeader> {
        let ballot = self.leading()?;
        let (mut changed, others, quiet_through) = {
            let mut state = self.machine.state.lock();
            if after > state.records.revision() {
                return Err(NotLeader);
            }
            match state.records.delta(after, &prefix) {
                Ok(delta) if delta.changes.is_empty() => {}
                news => {
                    drop(state);
                    return Ok(news.map(Delta::unpack));
                }
            }
            let (changed, others) = state.watchers.watch(&prefix);
            (changed, others, state.records.revision())
        };
        self.long_poll(call, ballot, changed.changed()).await?;
        if others >= CROWD {
            sleep(COALESCE).await;
        }
        METRICS.poll_replies.inc();
        let state = self.machine.state.lock();
        let records = &state.records;
        // A quiet prefix needs no history, however busy the rest has been.
        let after = if changed.has_changed().is_ok() { records.revision() } else { quiet_through };
        let delta = records.delta(after, &prefix);
        drop(state);
        Ok(delta.map(Delta::unpack))
    }

    /// Changes the attendance of this node's present time as leader, and wakes its polls.
    pub(super) fn attend<T>(
        &self,
        change: impl FnOnce(&mut Attendance) -> T,
    ) -> Result<T, NotLeader> {
        let mut attendance = self.attendance.lock();
        let ballot = self.leading()?;
        if attendance.ballot != ballot {
            *attendance = Attendance::new(ballot);
        }
        let result = change(&mut attendance);
        self.presence
            .send_if_modified(|cursor| std::mem::replace(cursor, attendance.cursor()) != *cursor);
        Ok(result)
    }

    fn heartbeat(
        self: Arc<Self>,
        call: Call,
        beat: Heartbeat,
    ) -> Result<Option<Voters>, NotLeader> {
        METRICS.heartbeats.inc();
        let (first, ballot) =
            self.attend(|all| (all.beat(call.caller.clone(), call.connection), all.ballot))?;
        let voters = {
            let metrics = self.raft.server_metrics();
            let metrics = metrics.borrow_watched();
            if ballot_of(&metrics.vote) != ballot {
                return Err(NotLeader);
            }
            voters_of(&metrics.membership_config)
        };
        if first {
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = self.deposed(ballot) => {}
                    () = call.closed.cancelled() => { let _ = self.attend(|all| all.lost(&call.caller, Some(call.connection))); }
                }
            });
        }
        Ok((voters.revision != beat.voters_revision).then_some(voters))
    }

    async fn presence(&self, call: &Call, cursor: Presence) -> Result<PresenceDelta, NotLeader> {
        let ballot = self.attend(|all| all.ballot)?;
        if ballot < cursor.ballot {
            return Err(NotLeader);
        }
        let mut latest = self.presence.subscribe();
        let crowded = self.presence.receiver_count() > CROWD;
        self.long_poll(call, ballot, async {
            drop(latest.wait_for(|latest| *latest != cursor).await)
        })
        .await?;
        if crowded {
            sleep(COALESCE).await;
        }
        METRICS.poll_replies.inc();
        self.attend(|all| all.since(cursor))
    }
}
