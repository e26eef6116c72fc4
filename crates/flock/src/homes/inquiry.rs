//! Taking a [census](crate::census), and answering another site's.
//!
//! A question carries no term, so it fences nobody. Only paired sites are asked: a site may [carry](crate::pairing::detour)
//! another's answer, but never speaks for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Epoch, Record, Txn};
use format::Name;
use futures::future::{OptionFuture, join_all};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::census::{Census, Claim, Gap, Obstacle, Recovery, Reply, Role, Trace, Verdict};
use crate::handover::{Standing, Term};
use crate::homes::probe::PATIENCE;
use crate::homes::{fail_over, recover, retraction, vigil};
use crate::pairing::acquaintance::{self, Acquaintance};
use crate::pairing::detour::{Portable, Route};
use crate::pairing::partner::{self, Epochs, Partner};
use crate::pairing::site_list::{self, SiteId, SiteList, Sites};
use crate::pairing::unpair::GoneSite;
use crate::records::{Flock, Incoming, Job, Key, Outcome, Remnant};
use crate::transfer::incoming;
use crate::{Error, Flocks, ForgottenSite, Result};

const TIMEOUT: Duration = Duration::from_secs(3);
/// How many censuses in a row may find that something changed under them.
const TRIES_MAX: usize = 4;

/// What release 0.7.0 kept in place of a [`Trace`], under the same key.
#[derive(Serialize, Deserialize)]
struct Succession {
    /// The promotions here whose jobs were not done.
    unsettled: Vec<Term>,
}

impl Record for Succession {
    const TABLE: &str = "flock_succession";
}

/// It gets no reply if either epoch is not the one on record there.
#[derive(Serialize, Deserialize)]
pub struct Question {
    epochs: Epochs,
    flock: Key,
    lineage: String,
    /// In a second round: the most promotions that the asking site's term may have afterwards.
    claim: Option<u64>,
    /// The site that a failover names. The second round refuses a hand-over from there that has yet to come.
    lost: Option<Name>,
}

rpc::method!(Question, "flock.census.v1" -> Result<Option<Answer>>);

/// The asking site works out [`Reply::lost`] and [`Reply::strangers`] from the two lists, since those depend on
/// whom it can ask.
type Answer = (Reply, Vec<Acquaintance>, Sites);

pub async fn update_trace(tx: &Txn, lineage: &str, change: impl FnOnce(&mut Trace)) -> Result<()> {
    let before: Trace = tx.get(lineage).await?.unwrap_or_default();
    let mut after = before.clone();
    change(&mut after);
    if after != before {
        tx.put(lineage, &after);
    }
    Ok(())
}

/// Call it before site `me` notes an offer of the flock. It keeps the [`Trace::first_epochs`], if this is the first.
pub async fn note_first_offer(tx: &Txn, me: &Name, flock: &Flock) -> Result<()> {
    if flock.standing != Standing::founded(me)
        || flock.unconfirmed
        || !flock.readers.is_empty()
        || !flock.offered_to.is_empty()
    {
        return Ok(());
    }
    let (own, partners) = tokio::join!(partner::own_epoch(tx), tx.list::<Partner>(""));
    let partners =
        partners?.into_iter().filter_map(|(site, it)| Some((Name::new(site).ok()?, it.epoch)));
    let mut epochs = BTreeMap::from_iter(partners.chain([(me.clone(), own?)]));
    epochs.retain(|_, epoch| *epoch != Epoch::default());
    if epochs.is_empty() {
        return Ok(());
    }
    update_trace(tx, &flock.lineage, |trace| trace.first_epochs = epochs).await
}

/// All that a census reads of one site's catalog.
#[derive(PartialEq)]
struct View {
    reply: Reply,
    trace: Trace,
    /// The sites that are paired now.
    paired: BTreeMap<Name, Acquaintance>,
    known: Vec<Acquaintance>,
    /// Empty but for a failover.
    list: SiteList,
}

impl View {
    /// With the list of site `me`, for a failover.
    async fn read_listed(tx: &Txn, key: &Key, lineage: &str, me: Option<&Name>) -> Result<Self> {
        let Some(me) = me else { return Self::read(tx, key, lineage).await };
        let (view, list) = tokio::join!(Self::read(tx, key, lineage), site_list::read(tx, me));
        Ok(Self { list: list?, ..view? })
    }

    async fn read(tx: &Txn, key: &Key, lineage: &str) -> Result<Self> {
        let (flock, epoch, forgotten, gone) = tokio::try_join!(
            Flock::find_of(tx, key, lineage),
            partner::own_epoch(tx),
            sites::<ForgottenSite>(tx),
            sites::<GoneSite>(tx),
        )?;
        let (remnant, trace, succession, pairs, known) = tokio::try_join!(
            tx.get::<Remnant>(lineage),
            tx.get::<Trace>(lineage),
            tx.get::<Succession>(lineage),
            tx.list::<PairedSite>(""),
            acquaintance::with_homes(tx, key, lineage),
        )?;
        let (role, trace) = (flock.as_ref().map_or(Role::Away, role), trace.unwrap_or_default());
        let term = flock.map(|flock| flock.standing.term).or(remnant.map(|Remnant(term)| term));
        let paired = known.iter().filter(|it| pairs.iter().any(|(_, pair)| it.is(pair)));
        let paired = BTreeMap::from_iter(paired.map(|it| (it.site.clone(), it.clone())));
        let partners = paired.keys().chain(&forgotten).filter(|site| !gone.contains(*site));
        let mut reply = Reply::new(epoch, role, term, &trace, partners.cloned().collect());
        reply.gone = gone;
        reply.is_untraced = succession.is_some_and(|it| !it.unsettled.is_empty());
        Ok(Self { reply, trace, paired, known, list: SiteList::default() })
    }

    /// Those of some site's acquaintances that this one cannot ask, and will not wait for.
    fn lost_among(&self, known: &[Acquaintance]) -> BTreeSet<(Name, Gap)> {
        let is_lost = |it: &&Acquaintance| match self.paired.get(&it.site) {
            Some(paired) => paired.key() != it.key(),
            None => it.is_given_up || self.reply.gone.contains(&it.site),
        };
        known.iter().filter(is_lost).map(|it| (it.site.clone(), it.gap)).collect()
    }

    /// Those members of this site's list and of `theirs` that site `me` cannot ask. The operator's word on `lost`
    /// does not cover a site that has been founded under that name since this one met it.
    fn strangers_with(&self, theirs: &Sites, me: &Name, lost: &Name) -> BTreeSet<Name> {
        let met = Vec::from_iter(self.known.iter().filter(|it| it.site == *lost));
        let is_lost = |id: &SiteId| {
            id.name == *lost && (met.is_empty() || met.iter().any(|it| it.id() == *id))
        };
        let is_paired = |id: &SiteId| self.paired.get(&id.name).is_some_and(|it| it.id() == *id);
        let mut list = self.list.clone();
        list.add(me, theirs);
        let members = list.members().into_keys();
        members.filter(|id| !is_lost(id) && !is_paired(id)).map(|id| id.name).collect()
    }
}

pub fn role(flock: &Flock) -> Role {
    Role::of(flock.standing.live, flock.unconfirmed, flock.disks.is_some(), flock.moving.is_some())
}

pub async fn sites<R: Record>(tx: &Txn) -> Result<BTreeSet<Name>> {
    Ok(tx.list::<R>("").await?.iter().map(|(site, _)| Name::new(site)).collect::<Result<_, _>>()?)
}

/// What a census has shown. It holds only while this site's own records are as they were.
pub struct Finding<T> {
    verdict: T,
    own: View,
    /// This site, if that view has its list.
    listed_at: Option<Name>,
}

impl<T> Finding<T> {
    /// The verdict, which may no longer hold.
    pub fn foreseen(&self) -> &T {
        &self.verdict
    }

    /// Call it in the transaction that acts on the verdict, before that changes anything.
    pub async fn verdict(&self, tx: &Txn, key: &Key, lineage: &str) -> Result<&T> {
        let now = View::read_listed(tx, key, lineage, self.listed_at.as_ref()).await?;
        let is_current = now == self.own;
        is_current.then_some(&self.verdict).ok_or_else(|| changed(key))
    }
}

/// For a promotion whose job is done.
pub fn settle(tx: &Txn, lineage: &str) {
    tx.delete::<Succession>(lineage);
}

/// Refuses a restored flock that this site will not take back by itself, with the way forward.
pub async fn require_confirmable(tx: &Txn, flock: &Flock) -> Result<()> {
    if role(flock) == Role::Restored
        && let Some(Acquaintance { site, .. }) =
            acquaintance::all(tx).await?.iter().find(|it| it.is_given_up && it.gap == Gap::Latest)
    {
        return Err(Error::Conflict(partner_lost(&flock.standing.term.home, site, &flock.key)));
    }
    Ok(())
}

fn partner_lost(me: &Name, site: &str, key: &Key) -> String {
    format!(
        "site {site}, which was given up, may have had {key} and passed it on; `site pair` any site \
         that may have it, or make sure that it runs nowhere and `promote {me}:{key} --force`"
    )
}

fn changed(key: &Key) -> Error {
    Error::Unavailable(format!("another site is settling where {key} lives"))
}

pub struct Inquiry<'a> {
    pub flocks: &'a Flocks,
    pub key: &'a Key,
    pub lineage: &'a str,
}

/// How a census is taken.
#[derive(Clone, Copy, Default)]
struct Mode<'a> {
    /// The site that a failover names, which is not asked.
    lost: Option<&'a Name>,
    is_dry_run: bool,
}

impl Inquiry<'_> {
    pub async fn judge(&self, claim: &Claim) -> Result<Finding<Verdict>> {
        self.judge_as(claim, false).await
    }

    /// Asks only the first round, which leaves no mark at any site.
    pub async fn foresee(&self, claim: &Claim) -> Result<Verdict> {
        Ok(self.judge_as(claim, true).await?.verdict)
    }

    async fn judge_as(&self, claim: &Claim, is_dry_run: bool) -> Result<Finding<Verdict>> {
        let (epochs, lost) = match claim {
            Claim::Restored => (recover::epochs_in_backup(self.flocks.catalog()).await?, None),
            Claim::Given { .. } | Claim::Operator => (BTreeMap::new(), None),
            Claim::Failover { lost, .. } => (BTreeMap::new(), Some(lost)),
        };
        let makes_no_home = |verdict: &Verdict| matches!(verdict, Verdict::GiveWay(_));
        let mode = Mode { lost, is_dry_run };
        Box::pin(self.take(mode, epochs, |census| census.judge(claim), makes_no_home)).await
    }

    pub async fn require_fenced(&self, promoted: &Term) -> Result<Finding<()>> {
        let judge = |census: &Census| census.require_fenced(promoted);
        Box::pin(self.take(Mode::default(), BTreeMap::new(), judge, |()| false)).await
    }

    async fn take<T>(
        &self,
        mode: Mode<'_>,
        epochs: BTreeMap<Name, Epoch>,
        judge: impl Fn(&Census) -> Result<T, Obstacle>,
        makes_no_home: fn(&T) -> bool,
    ) -> Result<Finding<T>> {
        let Self { flocks, key, lineage } = *self;
        let listed_at = mode.lost.map(|_| &flocks.name);
        for _ in 0..TRIES_MAX {
            let read = |tx| async move { View::read_listed(&tx, key, lineage, listed_at).await };
            let own = flocks.transact(read).await?;
            let mut reply = own.reply.clone();
            reply.recovery = recover::recovery(flocks.catalog(), reply.epoch).await?;
            // A site that has forgotten nothing knows whether a former partner had the flock.
            if reply.epoch == Epoch::default() {
                reply.partners = own.paired.keys().cloned().collect();
            }
            let reply = self.complete((reply, own.known.clone(), Sites::new()), &own, mode);
            let (me, epochs) = (flocks.name.clone(), epochs.clone());
            let mut first = Census { replies: [(me.clone(), reply)].into(), me, epochs };
            let mut second = first.clone();
            let silent = self.ask_all(&mut first, &own, mode, None).await;
            let verdict = match judge(&first) {
                Ok(verdict) => verdict,
                Err(obstacle) if mode.lost.is_some() => {
                    return Err(self.refuse_failover(obstacle, &own).await);
                }
                Err(obstacle) => return Err(self.explain(obstacle, silent).await),
            };
            let needs_one_round = mode.is_dry_run || makes_no_home(&verdict);
            if !needs_one_round {
                let terms = first.replies.values().flat_map(|reply| &reply.term);
                let heard = terms.map(|it| it.promotions).fold(own.trace.promotions(), Ord::max);
                let next = flocks.transact(|tx| async move { Ok(tx.next_number(heard).await?) });
                self.ask_all(&mut second, &own, mode, Some(next.await?)).await;
            }
            if needs_one_round || second == first {
                return Ok(Finding { verdict, own, listed_at: listed_at.cloned() });
            }
        }
        Err(changed(key))
    }

    fn complete(&self, (reply, known, listed): Answer, own: &View, mode: Mode<'_>) -> Reply {
        let strangers = mode.lost.map(|lost| own.strangers_with(&listed, &self.flocks.name, lost));
        Reply { lost: own.lost_among(&known), strangers: strangers.unwrap_or_default(), ..reply }
    }

    /// Returns why each site that has not replied did not.
    async fn ask_all(
        &self,
        census: &mut Census,
        own: &View,
        mode: Mode<'_>,
        claim: Option<u64>,
    ) -> BTreeMap<Name, Error> {
        let sites = Vec::from_iter(own.paired.keys().filter(|site| Some(*site) != mode.lost));
        let answers = join_all(Vec::from_iter(sites.iter().map(|it| self.ask(it, mode, claim))));
        let mut silent = BTreeMap::new();
        for (site, answer) in sites.iter().zip(answers.await) {
            match answer {
                Ok(answer) => census.hear((*site).clone(), self.complete(answer, own, mode)),
                Err(error) => drop(silent.insert((*site).clone(), error)),
            }
        }
        silent
    }

    async fn ask(&self, site: &Name, mode: Mode<'_>, claim: Option<u64>) -> Result<Answer> {
        let Self { flocks, key, lineage } = *self;
        let question = |epochs| Question {
            epochs,
            flock: key.clone(),
            lineage: lineage.into(),
            claim,
            lost: mode.lost.cloned(),
        };
        // The site that a dry run supposes to be lost would carry the question.
        let route = if mode.is_dry_run { Route::Direct } else { Route::Any };
        let ask = |timeout| Box::pin(partner::call(flocks, route, site, question, timeout));
        match mode.lost {
            None => ask(TIMEOUT).await,
            // Silence fails the flock, where a job would ask again.
            Some(_) => {
                let answer = flocks.silences.persist(site, || ask(PATIENCE)).await;
                answer.ok_or_else(|| Error::Unreachable(site.to_string()))
            }
        }
    }

    /// What only an operator can end fails the flock. A failover waits for the rest.
    async fn refuse_failover(&self, obstacle: Obstacle, own: &View) -> Error {
        let (me, key) = (&self.flocks.name, self.key);
        Error::Conflict(match obstacle {
            Obstacle::Unheard(site) => format!(
                "site {site} does not answer, and {key} may have moved there; run the failover again once \
                 it does, or after `site unpair {me} {site} --force` if that site is lost too"
            ),
            Obstacle::Stranger(site) if own.paired.contains_key(&site) => format!(
                "two sites have been named {site}, and {key} may have moved to the one that is not paired \
                 with this one; `site pair {me} {site} --replace` pairs the one in your client's settings, \
                 and gives up the other"
            ),
            Obstacle::Stranger(site) => format!(
                "{key} may have moved to site {site}, which is not paired with this one; `site pair {me} \
                 {site}`, or `site unpair {me} {site} --force` if it is lost too"
            ),
            Obstacle::Has(site, Role::Home) => format!("{key} lives at site {site}"),
            Obstacle::Has(site, Role::Moving) => format!(
                "site {site} has yet to settle a move of {key}, and may have its latest state; fail it over \
                 at {site}, or here once `job ls {site}` shows that the move has ended"
            ),
            obstacle @ Obstacle::LaterCopy(_) => {
                self.explain(obstacle, BTreeMap::new()).await.to_string()
            }
            obstacle => return self.explain(obstacle, BTreeMap::new()).await,
        })
    }

    async fn explain(&self, obstacle: Obstacle, mut silent: BTreeMap<Name, Error>) -> Error {
        let (me, key) = (&self.flocks.name, self.key);
        Error::Unavailable(match obstacle {
            Obstacle::Unheard(site) | Obstacle::Stranger(site) => {
                let cure = format!("If it is gone for good, `site unpair {me} {site} --force`");
                match silent.remove(&site) {
                    Some(Error::Unreachable(cause)) => {
                        return Error::Unreachable(format!("{cause}. {cure}"));
                    }
                    Some(cause) => format!("{cause}. {cure}"),
                    None => format!(
                        "site {site} may have {key}, and is not paired with this one; `site pair {me} {site}`. {cure}"
                    ),
                }
            }
            Obstacle::Recovering(site, Recovery::PartnersUnknown) => format!(
                "no node of site {site} is left that knows which sites it was paired with after its \
                 backup; `site pair` any such site again, and `promote --force` {key} if it did not \
                 move there"
            ),
            Obstacle::Recovering(site, _) => {
                let own = recover::awaited_nodes(self.flocks.catalog())
                    .await
                    .ok()
                    .filter(|_| site == *me);
                format!(
                    "too few nodes of site {site} have said which sites it was paired with after its \
                     backup, and fenced the hosts of that time; start {}, or `node remove --force` \
                     those that are lost",
                    own.map_or("the rest".into(), |nodes| nodes.join(", "))
                )
            }
            Obstacle::Has(site, Role::Fencing) => {
                format!("site {site} is still saving its later writes")
            }
            Obstacle::Has(site, Role::Moving) => {
                format!("site {site} has yet to settle a move of {key}")
            }
            Obstacle::Has(site, Role::Restored) => {
                format!(
                    "site {site} was restored from a backup in which {key} lives there; see its `job ls`"
                )
            }
            Obstacle::Has(site, _) => format!("{key} lives at site {site}"),
            Obstacle::HomeLost(site) => format!(
                "{key} last lived at site {site}, which was lost or is known only by its name, so nobody \
                 can say whether it moved on, and only `promote --force` takes it"
            ),
            Obstacle::LaterCopy(site) => format!(
                "site {site} has a later copy of {key}; fail it over there or `promote {site}:{key} --force`, \
                 or take this site's with `promote {me}:{key} --force`"
            ),
            Obstacle::PartnerLost(site) => partner_lost(me, &site, key),
            Obstacle::Changed => return changed(key),
        })
    }
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, question: Question| async move {
        answer(&flocks, &flocks.caller(&call).await?, &question).await
    });
}

impl Portable for Question {
    async fn answer(self, flocks: &Flocks, from: &Name) -> Result<Option<Answer>> {
        answer(flocks, from, &self).await
    }
}

async fn answer(flocks: &Flocks, from: &Name, question: &Question) -> Result<Option<Answer>> {
    let Question { epochs, flock, lineage, claim, lost } = question;
    let listed_at = lost.as_ref().map(|_| &flocks.name);
    // First, so that the reply names every partner that the nodes have reported.
    let recovery = recover::recovery(flocks.catalog(), epochs.to).await?;
    // A site that is about to take a flock back is not lost, whatever a failover here has been told.
    let takes_back = claim.is_some() && lost.is_none();
    let tick = OptionFuture::from(takes_back.then(|| flocks.catalog().tick())).await.transpose()?;
    let read = |tx: Txn| async move {
        tick.into_iter().for_each(|tick| vigil::note_return_in(&tx, from, tick));
        let view = View::read_listed(&tx, flock, lineage, listed_at);
        let (is_admitted, mut view) = tokio::try_join!(partner::admits(&tx, from, *epochs), view)?;
        if let Some(lost) = lost.as_ref().filter(|_| is_admitted && view.reply.role == Role::Moving)
            && let Some(job) = move_from(&tx, flock, lineage, lost).await?
        {
            view.reply.role = Role::Away;
            if claim.is_some() {
                let text =
                    format!("site {from} has failed {flock} over before the move was through");
                let outcome = Outcome::Failed(Error::Conflict(text));
                Box::pin(incoming::abandon(&tx, &job, outcome)).await?;
            }
        }
        if let Some(lost) = lost
            && let Some(copy) = Flock::find_of(&tx, flock, lineage).await?
        {
            view.reply.offer = Box::pin(fail_over::offer(&tx, &copy, lost, &flocks.name)).await?;
        }
        if let Some(promotions) = claim.filter(|_| is_admitted) {
            let note = |trace: &mut Trace| {
                trace.note_claim(from);
                trace.claimed = trace.claimed.max(promotions);
            };
            update_trace(&tx, lineage, note).await?;
        }
        Ok(is_admitted.then_some((
            Reply { recovery, ..view.reply },
            view.known,
            view.list.members(),
        )))
    };
    let reply = flocks.transact(read).await?;
    if let Some((Reply { term: Some(term), .. }, ..)) = &reply
        && retraction::finalise(flocks, lineage, term).await?.is_some()
    {
        return Err(changed(flock));
    }
    Ok(reply)
}

/// The job that waits for `source` to hand the flock over.
async fn move_from(tx: &Txn, key: &Key, lineage: &str, source: &Name) -> Result<Option<String>> {
    let moving = Flock::find_of(tx, key, lineage).await?.and_then(|flock| flock.moving);
    let Some(id) = moving else { return Ok(None) };
    Ok(Job::<Incoming>::find(tx, &id).await?.filter(|job| job.task.from == *source).map(|_| id))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::samples::{West, cargo, flock, label, name};

    #[derive(Serialize, Deserialize)]
    struct Stored(Value);

    impl Record for Stored {
        const TABLE: &str = "flock_succession";
    }

    async fn view(west: &West) -> View {
        let shop = &flock("shop");
        let read = |tx| async move { View::read(&tx, &shop.key, &shop.lineage).await };
        west.flocks.transact(read).await.unwrap()
    }

    #[tokio::test]
    async fn a_promotion_that_an_earlier_release_began_waits_for_every_partners_partner() {
        let (west, shop) = (West::start().await, flock("shop"));
        let promoted = Term { promotions: 1, moves: 0, home: name("west") };
        let judge = async || {
            let partners = [name("west"), name("north")].into();
            let east = Reply::new(
                Epoch(0),
                Role::Away,
                Some(promoted.clone()),
                &Trace::default(),
                partners,
            );
            let replies = [(name("west"), view(&west).await.reply), (name("east"), east)].into();
            let census = Census { me: name("west"), replies, epochs: [].into() };
            census.require_fenced(&promoted)
        };
        assert_eq!(judge().await, Ok(()));
        let overruled = Standing::heard_of(Standing::founded(&name("north")).term);
        let stored = Stored(json!({ "overruled": overruled, "unsettled": [promoted] }));
        west.flocks.catalog().put(&shop.lineage, &stored).await.unwrap();
        assert_eq!(judge().await, Err(Obstacle::Unheard(name("north"))));
    }

    #[tokio::test]
    async fn a_copy_that_an_earlier_release_made_of_a_copy_takes_no_site_for_its_home() {
        for (knows_home, sender, is_taken) in
            [(false, "south", false), (false, "east", false), (true, "south", true)]
        {
            let west = West::start().await;
            let store = |tx: Txn| async move {
                let (mut shop, south) =
                    (Flock { knows_home, ..flock("shop") }, Acquaintance::new(&name("south"), ""));
                shop.standing.live = false;
                let entry = shop.put_snapshot(&tx, &label("s1"), &cargo(0, None).description, None);
                entry.shared.insert(name(sender));
                shop.save(&tx);
                tx.put(&south.key(), &south);
                Ok(())
            };
            west.flocks.transact(store).await.unwrap();
            let own = view(&west).await;
            let east =
                Reply::new(Epoch(0), Role::Away, own.reply.term.clone(), &own.trace, [].into());
            let here = Reply { lost: own.lost_among(&own.known), ..own.reply };
            let replies = [(name("west"), here), (name("east"), east)].into();
            let verdict =
                Census { me: name("west"), replies, epochs: [].into() }.judge(&Claim::Operator);
            assert_eq!(
                verdict.err(),
                (!is_taken).then(|| Obstacle::HomeLost(name("east"))),
                "{sender}"
            );
        }
    }

    #[tokio::test]
    async fn a_forced_promotion_outranks_a_claim_that_has_had_its_last_answer() {
        let (west, Flock { key, lineage, .. }) = (West::start().await, flock("shop"));
        let store = |tx: Txn| async move {
            let mut shop = flock("shop");
            shop.standing.live = false;
            shop.put_snapshot(&tx, &label("s1"), &cargo(0, None).description, None);
            shop.save(&tx);
            Ok(())
        };
        west.flocks.transact(store).await.unwrap();
        let (epochs, claim) = (Epochs::default(), Some(700));
        let last = Question { epochs, flock: key, lineage, claim, lost: None };
        answer(&west.flocks, &name("east"), &last).await.unwrap().unwrap();
        west.promote().await;
        assert!(west.shop().await.standing.term.promotions > 700);
    }

    #[tokio::test]
    async fn each_second_round_of_another_site_voids_a_finding() {
        let (west, Flock { key, lineage, .. }) = (West::start().await, &flock("shop"));
        for _ in 0..2 {
            let finding = &Finding { verdict: (), own: view(&west).await, listed_at: None };
            let act = |tx| async move { finding.verdict(&tx, key, lineage).await.copied() };
            assert_eq!(west.flocks.transact(act).await, Ok(()));
            let ask = |tx| async move {
                update_trace(&tx, lineage, |it| it.note_claim(&name("east"))).await
            };
            west.flocks.transact(ask).await.unwrap();
            assert_eq!(west.flocks.transact(act).await, Err(changed(key)));
        }
    }
}
