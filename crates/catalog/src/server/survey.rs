//! Finding the logs that survive, and reading the best, whether or not the catalog has a leader.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;
use rpc::{Endpoint, OtherProtocol, Peer, Router, RpcError};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::disk::{Contents, Image};
use super::mark::Mark;
use super::packed::Packed;
use super::records::{Key, Records};
use super::recovery::{Gate, Position, Report, Standing, holds_every_commit};
use super::survivors::{self, Way};
use super::types::{Entry, Id, id_of, standing_of, vote_for};
use super::{Keeper, StartError, Voter, folder};
use crate::epoch::witness::promise_in;
use crate::protocol::{Ballot, PAGE_BYTES};
use crate::{Catalog, Dump, Node};

const ASK_TIMEOUT: Duration = Duration::from_secs(3);
/// The first page waits for the log to be applied to a copy of the records.
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);

type Rows = Vec<(Key, Packed)>;

/// Asks a node what it holds of the catalog.
#[derive(Serialize, Deserialize)]
struct Inquire;

rpc::method!(Inquire, "catalog.inquire.v1" -> Account, Rebuilder);

#[derive(Serialize, Deserialize)]
struct Account {
    /// `None` if it has a file that it has not been able to read.
    report: Option<Report>,
    /// The nodes that its log names.
    members: Vec<Peer>,
    /// The voters as it last heard of them from a leader.
    remembered: Vec<Peer>,
    /// Where it would look for the nodes that can vote.
    addresses: Vec<Peer>,
    /// See [`Catalog::latest_restore`].
    restore: u64,
}

impl Account {
    fn new(found: Option<(Report, Vec<Peer>)>, client: Option<&Catalog>) -> Self {
        let (report, members) = found.unzip();
        Self {
            report,
            members: members.unwrap_or_default(),
            remembered: client.map(|it| it.voters().borrow().clone()).unwrap_or_default(),
            addresses: client
                .map(|it| voters_addresses(it.members().borrow().nodes()))
                .unwrap_or_default(),
            restore: client.map_or(0, |it| *it.latest_restore().borrow()),
        }
    }
}

fn voters_addresses<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Vec<Peer> {
    nodes.into_iter().filter(|node| node.can_vote()).flat_map(Node::whereabouts).collect()
}

fn no_log() -> (Report, Vec<Peer>) {
    (Gate::new(Position::UNKNOWN).report(Standing::default()), Vec::new())
}

/// See [`Gate::give_up`].
#[derive(Serialize, Deserialize)]
struct GiveUp(BTreeSet<Id>);

rpc::method!(GiveUp, "catalog.give-up.v1" -> (), Rebuilder);

/// Asks for the records as of the end of a node's log, whether or not that was committed.
#[derive(Serialize, Deserialize)]
struct Fetch {
    /// The same for each page of one copy.
    copy: u64,
    skip: usize,
}

// The revision and the next rows, of which the last page has none. `None` if the copy is gone.
rpc::method!(Fetch, "catalog.fetch.v1" -> Option<(u64, Rows)>, Rebuilder);

/// The copy that is being fetched.
pub struct Outgoing {
    copy: u64,
    revision: u64,
    rows: Rows,
}

pub fn serve(voter: &Arc<Voter>, router: &Router) {
    router.handle_with(voter, |voter, _, Inquire| async move {
        let found = voter.standing().await;
        let found = found.map(|(standing, peers)| (voter.gate.lock().report(standing), peers));
        Account::new(found, voter.options.client.as_ref())
    });
    router.handle_with(voter, |voter, _, GiveUp(lost)| async move {
        voter.gate.lock().give_up(lost);
    });
    router.handle_with(voter, |voter, _, request| async move {
        rpc::spawn_blocking(move || voter.page(request)).await.ok()?
    });
}

pub fn serve_without_voter(client: &Catalog, has_file: bool, router: &Router) {
    router.handle_with(client, move |client, _, Inquire| async move {
        Account::new((!has_file).then(no_log), Some(&client))
    });
}

impl Voter {
    fn page(&self, Fetch { copy, skip }: Fetch) -> Option<(u64, Rows)> {
        let mut outgoing = self.outgoing.lock();
        if skip == 0 {
            // In this order, so that no checkpoint between the two leaves a gap.
            let entries = self.log.entries();
            let image = self.machine.state.lock().image();
            let (revision, rows) = rows_of(&replay(image, entries)?);
            *outgoing = Some(Outgoing { copy, revision, rows });
        }
        let Outgoing { revision, rows, .. } = outgoing.as_ref().filter(|it| it.copy == copy)?;
        let mut bytes = 0;
        let fits = |(key, value): &&(Key, Packed)| {
            let fits = bytes < PAGE_BYTES;
            bytes += key.len() + value.plain_len();
            fits
        };
        let page = (*revision, Rows::from_iter(rows.get(skip..)?.iter().take_while(fits).cloned()));
        outgoing.take_if(|_| page.1.is_empty());
        Some(page)
    }
}

/// The records after the last entry. `None` unless the entries join the image.
pub fn replay(Image { head, rows }: Image, entries: Vec<Entry>) -> Option<Records> {
    let mut records = Records::new(head.applied?.index, rows, head.fates);
    for entry in entries.into_iter().filter(|entry| Some(entry.log_id) > head.applied) {
        let revision = Some(entry.log_id.index).filter(|&next| next == records.revision() + 1)?;
        records.advance(revision);
        if let EntryPayload::Normal(batch) = entry.payload {
            batch.0.iter().for_each(|commit| _ = records.apply(commit, |_| {}));
        }
    }
    Some(records)
}

fn rows_of(records: &Records) -> (u64, Rows) {
    let rows = records.rows().iter().map(|(key, row)| (key.clone(), row.value.clone()));
    (records.revision(), rows.collect())
}

pub fn dump_of(records: &Records) -> Dump {
    let (revision, rows) = rows_of(records);
    Dump::of_rows(revision, rows.into_iter())
}

/// How `site recover` goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Call [`Survey::give_up`]. Nothing is lost, and the epoch stays.
    Elect,
    /// Take a new epoch, and restore the best log's records as they are after that.
    NewEpoch,
}

#[derive(Debug, thiserror::Error)]
pub enum SurveyError {
    #[error(
        "{} may hold later changes than any log that was found; start them and mend their disks, or \
         switch them off for good and add them to --lost",
        .0.join(", ")
    )]
    Silent(Vec<String>),
    #[error(
        "no node that answers has a log of the catalog; start the storage nodes, or use `site \
         restore` with a backup"
    )]
    NoLog,
    #[error("node {0} stopped sending its log; check that it is running, and try again")]
    Interrupted(Name),
}

/// What the nodes that answered hold of the catalog.
pub struct Survey {
    endpoint: Endpoint,
    accounts: BTreeMap<Id, (Peer, Account)>,
    /// Every node that was asked.
    names: BTreeMap<Id, Name>,
    /// The nodes that run another release, and so cannot answer.
    other_protocols: BTreeMap<Name, OtherProtocol>,
    /// This machine's node if it is stopped, with the records of its log.
    stopped: Option<(Keeper, Option<Dump>)>,
}

impl Survey {
    /// Asks the `voters` that this machine's node has saved, the `others`, and every node that any
    /// of them names. If that node is `stopped`, its catalog and the folder of its key answer for it.
    pub async fn take(
        endpoint: &Endpoint,
        voters: Vec<Peer>,
        others: Vec<Peer>,
        stopped: Option<(&Keeper, &Path)>,
    ) -> Result<Self, StartError> {
        let (accounts, names, other_protocols) = Default::default();
        let mut survey =
            Self { endpoint: endpoint.clone(), accounts, names, other_protocols, stopped: None };
        let mut heard_of = [voters.clone(), others].concat();
        if let Some((keeper, dir)) = stopped {
            let (mut account, records) = read_folder(keeper)?;
            account.remembered = voters;
            account.restore = promise_in(dir).map_err(|error| folder::storage_error(dir, error))?;
            heard_of.extend(account.members.iter().chain([&keeper.me]).cloned());
            // Its log has a node's new address before the node moves. Its saved lists may lag.
            let nodes = records.iter().flat_map(|it| it.list::<Node>().unwrap_or_default());
            heard_of.extend(nodes.flat_map(|(_, node)| voters_addresses([&node])));
            survey.accounts.insert(id_of(&keeper.me.name), (keeper.me.clone(), account));
            survey.stopped = Some((keeper.clone(), records));
        }
        let (mut asked, mut replies) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            for peer in heard_of.drain(..) {
                let id = id_of(&peer.name);
                survey.names.insert(id, peer.name.clone());
                if !survey.accounts.contains_key(&id) && asked.insert(peer.clone()) {
                    replies.push(async move { (id, inquire(endpoint, &peer).await, peer) });
                }
            }
            match replies.next().await {
                Some((id, Ok(account), peer)) => {
                    heard_of.extend(account.members.iter().chain(&account.remembered).cloned());
                    heard_of.extend(account.addresses.iter().cloned());
                    survey.accounts.insert(id, (peer, account));
                }
                Some((_, Err(error), peer)) => {
                    let other = OtherProtocol::named_in(&error);
                    survey.other_protocols.extend(other.map(|other| (peer.name, other)));
                }
                None => return Ok(survey),
            }
        }
    }

    pub fn other_protocols(&self) -> &BTreeMap<Name, OtherProtocol> {
        &self.other_protocols
    }

    pub fn has_asked(&self, node: &Name) -> bool {
        self.names.contains_key(&id_of(node))
    }

    /// The nodes that answered, each where it did.
    pub fn found(&self) -> impl Iterator<Item = Peer> {
        self.accounts.values().map(|(peer, _)| peer.clone())
    }

    pub fn has_answered(&self, node: &Name) -> bool {
        self.accounts.contains_key(&id_of(node))
    }

    /// The nodes that have a file, and cannot say what is in it.
    pub fn unread(&self) -> Vec<Name> {
        let unread = self.accounts.values().filter(|(_, account)| account.report.is_none());
        unread.map(|(peer, _)| peer.name.clone()).collect()
    }

    /// The voters that have not said what they hold.
    pub fn silent(&self, lost: &BTreeSet<Name>) -> Vec<Name> {
        let Way::AskFirst(silent) = self.way_on(lost, false) else { return Vec::new() };
        let names = silent.iter().filter_map(|id| self.names.get(id)).cloned();
        Vec::from_iter(BTreeSet::from_iter(names))
    }

    /// The node with the best log, and the revision at which that ends.
    pub fn best(&self) -> Option<(Name, u64)> {
        self.best_log().map(|(peer, log)| (peer.name.clone(), log.index))
    }

    /// No term or revision that was reported is higher.
    pub fn highest_number(&self) -> u64 {
        let each = self.reports().into_values().map(|report| report.standing);
        each.map(|it| it.vote.term.max(it.log.index)).max().unwrap_or(0)
    }

    /// Whether both found the same log to be the best.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.best_log().map(|(_, log)| log) == other.best_log().map(|(_, log)| log)
    }

    pub fn plan(&self, lost: &BTreeSet<Name>, may_keep_epoch: bool) -> Result<Plan, SurveyError> {
        match self.way_on(lost, may_keep_epoch && !self.has_ended()) {
            Way::Elect => Ok(Plan::Elect),
            Way::NewEpoch => Ok(Plan::NewEpoch),
            Way::AskFirst(_) => Err(self.awaiting(lost)),
            Way::NoLog => Err(SurveyError::NoLog),
        }
    }

    /// Whether a node knows of a later epoch than the best log's.
    fn has_ended(&self) -> bool {
        let term = self.best_log().map_or(0, |(_, log)| log.ballot.term);
        self.accounts.values().any(|(_, account)| account.restore > term)
    }

    /// Whether the best log has all that the site ever confirmed, and so every node and pairing.
    pub fn misses_nothing(&self, lost: &BTreeSet<Name>) -> bool {
        !self.has_ended() && self.require_every_commit(lost).is_ok()
    }

    /// [`Plan::Elect`] hopes the best of silent voters. This fails unless those that answered prove it.
    pub fn require_every_commit(&self, lost: &BTreeSet<Name>) -> Result<(), SurveyError> {
        let reports = self.reports();
        let (_, best) = survivors::best(&reports).ok_or(SurveyError::NoLog)?;
        let is_proven = holds_every_commit(&best.standing.voters, |id| reports.get(id));
        if is_proven { Ok(()) } else { Err(self.awaiting(lost)) }
    }

    fn awaiting(&self, lost: &BTreeSet<Name>) -> SurveyError {
        SurveyError::Silent(self.silent(lost).iter().map(Name::to_string).collect())
    }

    /// Has the voters do without the `lost` and the [unread](Self::unread) until their next commit.
    /// They pass the word on.
    pub async fn give_up(&self, lost: &BTreeSet<Name>) -> Result<(), StartError> {
        let word = GiveUp(lost.iter().chain(&self.unread()).map(id_of).collect());
        let tell = |(peer, _): &(Peer, _)| {
            let (peer, word) = (peer.clone(), &word);
            async move { self.endpoint.call(&peer, word, ASK_TIMEOUT).await }
        };
        join_all(Vec::from_iter(self.accounts.values().map(tell))).await;
        self.stopped.iter().try_for_each(|(keeper, _)| keeper.give_up(&word.0))
    }

    /// The records as of the end of the best log.
    pub async fn records(&self) -> Result<Dump, SurveyError> {
        let (peer, _) = self.best_log().ok_or(SurveyError::NoLog)?;
        if let Some((keeper, Some(records))) = &self.stopped
            && keeper.me == *peer
        {
            return Ok(records.clone());
        }
        let (copy, mut rows) = (rand::random(), Rows::new());
        loop {
            let fetch = Fetch { copy, skip: rows.len() };
            let Ok(Some((revision, page))) = self.endpoint.call(peer, &fetch, PAGE_TIMEOUT).await
            else {
                return Err(SurveyError::Interrupted(peer.name.clone()));
            };
            if page.is_empty() {
                return Ok(Dump::of_rows(revision, rows.into_iter()));
            }
            rows.extend(page);
        }
    }

    fn way_on(&self, lost: &BTreeSet<Name>, may_keep_epoch: bool) -> Way {
        let remembered = self.accounts.values().flat_map(|(_, account)| &account.remembered);
        let remembered = remembered.map(|peer| id_of(&peer.name)).collect();
        let lost = lost.iter().map(id_of).collect();
        survivors::way_on(&self.reports(), &remembered, &lost, may_keep_epoch)
    }

    fn best_log(&self) -> Option<(&Peer, Position)> {
        let reports = self.reports();
        survivors::best(&reports).map(|(id, best)| (&self.accounts[&id].0, best.standing.log))
    }

    fn reports(&self) -> BTreeMap<Id, Report> {
        let each = self.accounts.iter();
        each.filter_map(|(&id, (_, account))| Some((id, account.report.clone()?))).collect()
    }
}

/// Gives a node that has just started a moment to open its file.
async fn inquire(endpoint: &Endpoint, peer: &Peer) -> Result<Account, RpcError> {
    let began = Instant::now();
    loop {
        let account = endpoint.call(peer, &Inquire, ASK_TIMEOUT).await?;
        if account.report.is_some() || began.elapsed() > ASK_TIMEOUT {
            return Ok(account);
        }
        sleep(ASK_TIMEOUT / 30).await;
    }
}

pub fn records_of(contents: Contents) -> Option<Dump> {
    replay(contents.image, contents.log).as_ref().map(dump_of)
}

/// The records as of the end of the log in a stopped node's folder, if it has one.
pub fn records_in(dir: &Path) -> Result<Option<Dump>, StartError> {
    let opened = folder::may_have_file(dir).then(|| folder::open_briefly(dir)).transpose()?;
    Ok(opened.and_then(|(_, contents)| records_of(contents)))
}

fn read_folder(keeper: &Keeper) -> Result<(Account, Option<Dump>), StartError> {
    let contents = match folder::may_have_file(&keeper.dir)
        .then(|| folder::open_briefly(&keeper.dir))
    {
        Some(Err(StartError::Unreadable { .. })) => return Ok((Account::new(None, None), None)),
        opened => opened.transpose()?.map(|(_, contents)| contents).unwrap_or_default(),
    };
    let (_, held) = Mark::open(&keeper.mark, id_of(&keeper.me.name), &contents)
        .map_err(|error| folder::storage_error(&keeper.dir, error))?;
    let changed = contents.log.iter().rev().find_map(|entry| match &entry.payload {
        EntryPayload::Membership(members) if Some(entry.log_id) > contents.image.head.applied => {
            Some(members)
        }
        _ => None,
    });
    let members = changed.unwrap_or(contents.image.head.membership.membership());
    let vote = contents.vote.unwrap_or(vote_for(Ballot::default()));
    let (standing, peers) = standing_of(&vote, contents.last().as_ref(), members);
    let records = records_of(contents);
    Ok((Account::new(Some((Gate::new(held).report(standing), peers)), None), records))
}
