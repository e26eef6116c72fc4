//! Raft's messages between voters. Each passes the recovery gate as it is sent or received.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use rpc::{Endpoint, Method, Peer};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::disk::Image;
use super::recovery::{Gate, Refusal};
use super::rest::Rest;
use super::types::{Id, LogId, Types, Vote, ballot_of, position_of, vote_for};
use super::{image, log};
use crate::Catalog;

pub const ENTRIES_LANE: u8 = 30;
/// Heartbeats, votes and polls, which must not queue behind entries.
pub const CONTROL_LANE: u8 = 31;
const SNAPSHOT_LANE: u8 = 32;

/// Far above a heartbeat's period: a reply may wait for an fsync on a busy disk.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// A vote that is given up on costs a whole election, and may wait behind another sync.
const VOTE_TIMEOUT: Duration = Duration::from_secs(15);

/// Allows 1 MiB/s on top. One long limit for all would leave a follower behind for that long
/// whenever a connection died silently.
fn timeout_for(bytes: usize) -> Duration {
    REPLY_TIMEOUT + Duration::from_micros(bytes as u64)
}

#[derive(Serialize, Deserialize)]
pub struct Append {
    pub from: Peer,
    pub request: AppendEntriesRequest<Types>,
}

rpc::method!(Append, "catalog.append.v1" -> Result<Appended, Refusal>);

/// [`AppendResult`] in a form that can be sent.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Matched(Option<LogId>),
    /// With samples of the follower's log, from which the leader finds where the two part.
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Matched(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Canvass {
    pub from: Peer,
    /// A pre-vote, which changes nothing.
    pub trial: bool,
    pub request: VoteRequest<Types>,
}

rpc::method!(Canvass, "catalog.vote.v1" -> Result<VoteResponse<Types>, Refusal>);

/// Part of an encoded [`Image`]. The parts of one share a connection and are sent one at a time.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub from: Peer,
    pub vote: Vote,
    /// A checksum of the whole, which also tells two snapshots apart.
    pub checksum: u64,
    pub offset: u64,
    pub bytes: Bytes,
    pub last: bool,
}

impl Method for Piece {
    const NAME: &'static str = "catalog.snapshot.v1";
    /// After the last piece, the receiver's vote.
    type Reply = Result<Option<Vote>, Refusal>;
}

#[derive(Serialize, Deserialize)]
pub struct HandOver(pub TransferLeaderRequest<Types>);

rpc::method!(HandOver, "catalog.hand-over.v1" -> Result<TransferLeaderResponse<Types>, Refusal>);

#[derive(Clone)]
pub struct Network {
    pub me: Peer,
    pub endpoint: Endpoint,
    pub gate: Arc<Mutex<Gate>>,
    pub rest: Arc<Mutex<Rest>>,
    pub client: Option<Catalog>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Channel;

    async fn new_client(&mut self, _: Id, peer: &Peer) -> Channel {
        Channel { network: self.clone(), peer: peer.clone(), lane: ENTRIES_LANE }
    }

    async fn new_heartbeat_client(&mut self, _: Id, peer: &Peer) -> Channel {
        Channel { network: self.clone(), peer: peer.clone(), lane: CONTROL_LANE }
    }
}

pub struct Channel {
    network: Network,
    peer: Peer,
    lane: u8,
}

fn unreachable(cause: impl std::fmt::Debug) -> Unreachable<Types> {
    Unreachable::new(&std::io::Error::other(format!("{cause:?}")))
}

/// Being overruled reads to Raft as a higher vote, and any other refusal as a lost message.
fn overruled(refusal: Refusal) -> Result<Vote, Unreachable<Types>> {
    match refusal {
        Refusal::Overruled(ballot) => Ok(vote_for(ballot)),
        other => Err(unreachable(other)),
    }
}

impl Channel {
    async fn call<M: Method>(
        &self,
        lane: u8,
        request: &M,
        limit: Duration,
    ) -> Result<M::Reply, Unreachable<Types>> {
        self.network.endpoint.call_on(lane, &self.peer, request, limit).await.map_err(unreachable)
    }

    /// Raft takes up any higher vote, so one of an epoch that this node refuses reads as a lost message.
    async fn heed(&self, vote: &Vote) -> Result<(), Unreachable<Types>> {
        match &self.network.client {
            Some(client) if !client.may_follow(&self.peer, ballot_of(vote).term).await => {
                Err(unreachable("it follows another history of the site"))
            }
            _ => Ok(()),
        }
    }

    /// Raft counts its own vote without asking, so a campaign that the gate would refuse is not sent.
    async fn canvass(
        &self,
        request: VoteRequest<Types>,
        trial: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let log = position_of(request.last_log_id.as_ref());
        let admitted = self.network.gate.lock().admit_candidate(ballot_of(&request.vote), log);
        let canvass = Canvass { from: self.network.me.clone(), trial, request };
        let limit = if trial { REPLY_TIMEOUT } else { VOTE_TIMEOUT };
        let reply = match admitted {
            Ok(()) => self.call(CONTROL_LANE, &canvass, limit).await?,
            Err(refusal) => Err(refusal),
        };
        let reply = reply.or_else(|refusal| {
            overruled(refusal).map(|vote| VoteResponse::new(vote, None, false))
        })?;
        self.heed(&reply.vote).await?;
        Ok(reply)
    }

    async fn send_image(&self, vote: Vote, image: Image) -> Result<Vote, Unreachable<Types>> {
        let (mut hasher, mut length) = (xxhash_rust::xxh3::Xxh3::new(), 0);
        for piece in image::pieces(&image) {
            let piece = piece.map_err(unreachable)?;
            hasher.update(&piece);
            length += piece.len() as u64;
            tokio::task::yield_now().await;
        }
        let (checksum, mut offset) = (hasher.digest(), 0);
        for bytes in image::pieces(&image) {
            let bytes = Bytes::from(bytes.map_err(unreachable)?);
            let last = offset + bytes.len() as u64 == length;
            let piece =
                Piece { from: self.network.me.clone(), vote, checksum, offset, bytes, last };
            // The last piece's answer waits for the whole to be stored.
            let limit =
                timeout_for(piece.bytes.len() + if piece.last { offset as usize } else { 0 });
            let reply = self.call(SNAPSHOT_LANE, &piece, limit).await?;
            match reply.or_else(|refusal| overruled(refusal).map(Some))? {
                None => offset += piece.bytes.len() as u64,
                Some(vote) => return self.heed(&vote).await.map(|()| vote),
            }
        }
        Err(unreachable("the last piece of a snapshot got no vote in reply"))
    }
}

impl RaftNetworkV2<Types> for Channel {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let limit = timeout_for(request.entries.iter().map(log::size).sum());
        let append = Append { from: self.network.me.clone(), request };
        let reply = self.call(self.lane, &append, limit).await?;
        Ok(match reply.or_else(|refusal| overruled(refusal).map(Appended::HigherVote))? {
            Appended::Matched(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => {
                self.heed(&vote).await?;
                Err(AppendError::HigherVote(vote))
            }
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.network.rest.lock().lasts(Instant::now()) {
            return Err(unreachable("the last election may yet finish").into());
        }
        self.canvass(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Image>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            vote = self.send_image(vote, snapshot.snapshot) => Ok(SnapshotResponse::new(vote?)),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self
            .call(CONTROL_LANE, &HandOver(request), REPLY_TIMEOUT)
            .await?
            .map_err(unreachable)?)
    }
}
