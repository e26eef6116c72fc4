//! An exhaustive search of restores, moves, promotions and failovers among three sites, driving the rules that ship.
//!
//! Each search has a bag of commands, which are given in any order and at any moment. A letter about a
//! move stays in the network for good, so it may come at any later time, any number of times, or never.
//! A source may act on an answer late. A census asks one site at a time, and any may be silent. A
//! restored site's old hosts go on writing until its nodes have reported. A failover names a site that is
//! down, and which may be back before the promotion.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Epoch;
use flock::census::{Age, Census, Claim, Recovery, Reply, Role, Trace, Verdict};
use flock::handover::{Arrival, Ask, Departure, Standing, Term};
use flock::partner::{Epochs, Partner};
use flock::site_list::{Listing, SiteId, SiteList, Sites};
use format::Name;
use jiff::Timestamp;
use stateright::{Checker, HasDiscoveries, Model, Property};

use Command::*;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const SITES: [usize; 3] = [A, B, C];

const ONE_WRITER: &str = "two sites write only while the job of a `promote --force` is not done";
const SURE: &str = "among paired sites, a census misses no writer that was there when it began";
const COMES_BACK: &str = "a flock that was at home in the backup and at its loss is not fenced";
const SETTLES: &str =
    "once all are paired and answer, every job ends and the flock can have a home";
const LATEST: &str = "no failover takes a copy while another site would take a later one";
const STAYS_OFF: &str =
    "a home that was down for a `promote --force` never writes under its old term";
const CLAIMS: &str = "a census ends well after the last command";

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    SendersEpoch,
    ReceiversEpoch,
    /// A site goes on with a move whose other end was restored.
    SeveringPartnersMoves,
    /// A restored site goes on with the moves in its backup.
    SeveringOwnMoves,
    SecondRound,
    /// A second round does not void the census of the site that it reaches.
    Voiding,
    /// Nor does it leave its site's name there.
    NamingClaimants,
    /// A site forgets the homes whose terms were overruled.
    Rivals,
    /// A restored site is trusted to know where the flock went.
    RestoredSitesPartners,
    /// So is a former home that knows nothing of the flock.
    BlankSitesPartners,
    /// A restored site asks only the partners in its backup.
    ForgottenPairings,
    WaitingForMoves,
    WaitingForFences,
    WaitingForNodes,
    /// A restored home gives way to any later term that it hears.
    PassingNewsOver,
    /// A restored home decides on the replies that it has.
    WaitingForPartners,
    /// A restored home gives way to news of a hand-over that was refused.
    NoticingRefusals,
    /// A failover asks only the sites that its own is paired with.
    Strangers,
    /// A new site joins though a listed one is down.
    Witnesses,
    /// A restore takes the list of sites back too.
    KeepingTheList,
    /// A failover's second round leaves a hand-over from the lost site open.
    RefusingHandOvers,
    /// A site that has been down attaches its disks at once.
    AskingAfterOutage,
    /// Its question does not end a failover that is under way.
    NotingReturns,
    /// It hands its flock over before it has its answers.
    HoldingMoves,
    /// A failover does not ask for the other sites' copies.
    ComparingCopies,
    /// `promote --force` takes a flock from a former partner.
    RefusingFormerPartners,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Move(usize, usize),
    /// Any letter, with its term.
    Tell(usize, usize),
    Pair(usize, usize),
    /// Without `--force`.
    Unpair(usize, usize),
    Delete(usize),
    /// As release 0.7.0 deleted a flock, leaving no term.
    Forget(usize),
    BackUp(usize),
    /// From the backup, or else to the first state.
    Restore(usize),
    Promote(usize),
    Force(usize),
    Stop(usize),
    Start(usize),
    /// The second takes the flock from the first.
    FailOver(usize, usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Run(usize),
    Give(usize),
    Deliver(usize),
    Refuse(usize, usize),
    Hear(usize),
    Meet(usize, usize),
    Report(usize),
    Fence(usize),
    Begin(usize),
    Ask(usize, usize),
    Judge(usize),
    /// The first has been down, and compares terms.
    Compare(usize, usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    /// Without `holds`, only a term is left.
    standing: Option<Standing>,
    holds: bool,
    trace: Trace,
    paired: [bool; 3],
    forgotten: [bool; 3],
    partners: [Partner; 3],
    /// The move's id, its destination and how far it has got.
    departure: Option<(usize, usize, Departure)>,
    /// By source, with the move's id.
    arrivals: [Option<(usize, Arrival)>; 3],
    claim: Option<Claim>,
    epochs: BTreeMap<Name, Epoch>,
    /// The term of a `promote --force` whose job is not done.
    forced: Option<Term>,
    /// The term under which disks still confirm writes.
    fencing: Option<Term>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    catalog: Catalog,
    backup: Option<Box<Catalog>>,
    epoch: Epoch,
    /// The pairings that its nodes have yet to report.
    unreported: Option<[bool; 3]>,
    /// The term under which the hosts of a lost catalog write.
    old_hosts: Option<Term>,
    answer: Option<(Arrival, Term)>,
    asking: Option<Box<Asking>>,
    listed: [bool; 3],
    is_down: bool,
    /// The partners that it has yet to ask after an outage.
    unheard: [bool; 3],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Asking {
    /// `None` for the job of a `promote --force`.
    claim: Option<Claim>,
    first: Option<Census>,
    round: Census,
    trace: Trace,
    is_forced_since: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Letter {
    id: usize,
    from: usize,
    to: usize,
    epochs: Epochs,
    term: Term,
    ask: Ask,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sites: [Site; 3],
    letters: Vec<Letter>,
    /// A bit for each command that has been given.
    given: u16,
    /// Those of `promote --force` whose jobs are not done, or were lost.
    forced: BTreeSet<Term>,
    /// The site to which [`COMES_BACK`] applies.
    owed: Option<usize>,
    /// The site to which [`STAYS_OFF`] applies, and the term that has overruled it.
    overruled: Option<(usize, Term)>,
    has_missed_a_writer: bool,
    has_passed_a_copy_over: bool,
    has_ended_well: bool,
}

#[derive(Clone, Copy)]
struct Search {
    /// A and C are not paired at first.
    is_chain: bool,
    /// Nor are B and C.
    is_c_apart: bool,
    /// The first is the home.
    holders: &'static [usize],
    /// Its copy is later than the others, which are alike.
    latest: Option<usize>,
    commands: &'static [Command],
    without: Without,
}

fn name(site: usize) -> Name {
    thread_local!(static NAMES: [Name; 3] = ["a", "b", "c"].map(|name| Name::new(name).unwrap()));
    NAMES.with(|names| names[site].clone())
}

fn links() -> impl Iterator<Item = (usize, usize)> {
    SITES.into_iter().flat_map(|one| SITES.map(|other| (one, other))).filter(|(a, b)| a != b)
}

impl Catalog {
    fn term(&self) -> Option<Term> {
        Some(self.standing.as_ref()?.term.clone())
    }

    fn is_live(&self) -> bool {
        self.standing.as_ref().is_some_and(|it| it.live)
    }

    fn is_moving(&self) -> bool {
        let is_expected = self.arrivals.iter().flatten().any(|(_, it)| *it == Arrival::Expected);
        is_expected || self.departure.is_some() || matches!(self.claim, Some(Claim::Given { .. }))
    }

    fn role(&self) -> Role {
        let is_restored = self.claim == Some(Claim::Restored);
        Role::of(self.is_live(), is_restored, self.fencing.is_some(), self.is_moving())
    }

    fn give_way(&mut self, term: &Term) {
        let was = self.term();
        self.trace.note_terms(was.as_ref(), term);
        if self.standing.get_or_insert(Standing::heard_of(term.clone())).learn(term) {
            self.fencing = was.filter(|_| self.claim.is_none());
            self.claim = None;
        }
    }

    fn raise_term(&mut self, me: usize, above: &Term) {
        let mut standing = Standing::heard_of(above.clone());
        standing.promote_above(&name(me), self.trace.promotions() + 1);
        let was = self.term();
        self.trace.note_terms(was.as_ref(), &standing.term);
        (self.standing, self.claim, self.epochs) = (Some(standing), None, BTreeMap::new());
    }

    /// The record of a severed move is pruned at once, which is the worst time.
    fn sever(&mut self, partner: usize) {
        self.arrivals[partner] = None;
        if let Some((.., Departure::Given(term))) = self.departure.take_if(|it| it.1 == partner)
            && self.term() == Some(term.clone())
        {
            self.claim = Some(Claim::Given { term, was_taken: false });
        }
    }
}

fn site_id(site: usize) -> SiteId {
    SiteId { name: name(site), authority: "ca".into() }
}

impl Site {
    fn members(&self) -> Sites {
        let listed = SITES.into_iter().filter(|it| self.listed[*it]);
        listed.map(|it| (site_id(it), Listing { joins: 1, is_settled: true })).collect()
    }

    /// One that does not wait for the old home ends this site's part in any move, and has a job to tell the others.
    fn promote(&mut self, me: usize, above: &Term, is_forced: bool) {
        self.catalog.raise_term(me, above);
        self.unheard = [false; 3];
        if is_forced {
            let expected = self.catalog.arrivals.iter_mut().flatten();
            expected.filter(|it| it.1 == Arrival::Expected).for_each(|it| it.1 = Arrival::Refused);
            (self.catalog.departure, self.catalog.forced) = (None, self.catalog.term());
            (self.answer, self.asking) = (None, None);
        }
    }

    fn is_sure(&self) -> bool {
        !self.is_down && self.unheard == [false; 3]
    }

    fn writes(&self) -> Option<Term> {
        self.is_sure().then_some(())?;
        let own = self.catalog.term().filter(|_| self.catalog.role() == Role::Home);
        own.into_iter().chain(self.catalog.fencing.clone()).chain(self.old_hosts.clone()).min()
    }
}

impl Search {
    fn first_catalog(&self, at: usize) -> Catalog {
        let (home, holds) = (self.holders[0], self.holders.contains(&at));
        let standing = Standing { live: at == home, ..Standing::founded(&name(home)) };
        let paired = self.first_list(at);
        let paired = SITES.map(|it| paired[it] && (!self.is_chain || it == B || at == B));
        Catalog { standing: holds.then_some(standing), holds, paired, ..Catalog::default() }
    }

    fn first_list(&self, at: usize) -> [bool; 3] {
        SITES.map(|it| it != at && !(self.is_c_apart && [it, at].contains(&C)))
    }

    /// The copy that a failover of `lost` would take at this site.
    fn offer(&self, state: &State, lost: usize, at: usize) -> Option<Age> {
        let catalog = &state.sites[at].catalog;
        let is_copy = catalog.holds && matches!(catalog.role(), Role::Away | Role::Moving);
        let time = Timestamp::from_second((self.latest == Some(at)).into()).unwrap();
        (is_copy && catalog.term()?.home == name(lost) && catalog.paired[lost])
            .then_some(Age(None, time))
    }

    /// One side's part in a pairing. Among three sites, a witness is that side's partner.
    fn introduce(
        &self,
        state: &mut State,
        at: usize,
        partner: usize,
        theirs: &Sites,
    ) -> Option<()> {
        let mut list = SiteList::default();
        list.add(&name(at), &state.sites[at].members());
        let joining = list.join(&name(at), &site_id(partner), theirs);
        let witnesses = joining.witnesses(&list);
        for site in SITES.into_iter().filter(|it| *it == at || witnesses.contains(&site_id(*it))) {
            let Site { listed, is_down, .. } = &mut state.sites[site];
            if !*is_down {
                *listed =
                    SITES.map(|it| listed[it] || joining.newcomers.contains_key(&site_id(it)));
            } else if site == at || self.without != Without::Witnesses {
                return None;
            }
        }
        Some(())
    }

    fn learn(&self, state: &mut State, at: usize, term: &Term) {
        let catalog = &mut state.sites[at].catalog;
        let standing = catalog.standing.clone().unwrap_or(Standing::heard_of(Term::none()));
        if catalog.role() == Role::Restored && self.without != Without::PassingNewsOver {
            catalog.trace.note_passed_over(term);
        } else if !standing.is_untaken(term, &name(at)) {
            catalog.give_way(term);
        }
    }

    fn meet(&self, state: &mut State, at: usize, other: usize) {
        let (epoch, site) = (state.sites[other].epoch, &mut state.sites[at]);
        let partner = &mut site.catalog.partners[other];
        let before = partner.epoch;
        partner.own = site.epoch;
        partner.succeed(before, epoch);
        if before != epoch && self.without != Without::SeveringPartnersMoves {
            site.catalog.sever(other);
            site.answer.take_if(|_| site.catalog.departure.is_none());
        }
    }

    fn reach(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let is_open = |at: usize, other: usize| {
            !state.sites[at].is_down && state.sites[at].catalog.paired[other]
        };
        (is_open(from, to) && is_open(to, from)).then(|| {
            self.meet(state, from, to);
            self.meet(state, to, from);
        })
    }

    fn tell(&self, state: &mut State, from: usize, to: usize, term: &Term) -> Option<()> {
        self.reach(state, from, to)?;
        self.learn(state, to, term);
        let answer = state.sites[to].catalog.term().filter(|answer| answer > term);
        answer.iter().for_each(|answer| self.learn(state, from, answer));
        Some(())
    }

    /// Sends what the source of a move now has to say, and returns the letter's place.
    fn post(&self, state: &mut State, from: usize) -> Option<usize> {
        let Site { catalog, epoch, .. } = &state.sites[from];
        let (id, to, departure) = catalog.departure.clone()?;
        let epochs = Epochs { from: *epoch, to: catalog.partners[to].epoch };
        let (term, ask) = (catalog.term()?, departure.ask(catalog.standing.as_ref()));
        let letter = Letter { id, from, to, epochs, term, ask };
        if !state.letters.contains(&letter) {
            state.letters.push(letter.clone());
        }
        state.letters.iter().position(|it| *it == letter)
    }

    fn deliver(&self, state: &mut State, place: usize) -> Option<Arrival> {
        let Letter { id, from, to, mut epochs, term, ask } = state.letters[place].clone();
        let Site { catalog, epoch, is_down, unheard, .. } = &mut state.sites[to];
        (!*is_down).then_some(())?;
        match self.without {
            Without::SendersEpoch => epochs.from = catalog.partners[from].epoch,
            Without::ReceiversEpoch => epochs.to = *epoch,
            _ => {}
        }
        (catalog.paired[from] && catalog.partners[from].admits(*epoch, epochs)).then_some(())?;
        let record = catalog.arrivals[from].filter(|it| it.0 == id).map(|it| it.1);
        (record.is_some() || ask != Ask::Offer || catalog.role() == Role::Away).then_some(())?;
        let mut standing = catalog.standing.clone().unwrap_or(Standing::heard_of(term.clone()));
        let arrival = Arrival::answer(record, &ask, &mut standing, catalog.fencing.is_none());
        catalog.arrivals[from] = Some((id, arrival));
        if record != Some(arrival) && arrival != Arrival::Refused {
            (catalog.standing, catalog.holds) = (Some(standing), true);
            let is_from_source = SITES.iter().all(|it| !unheard[*it] || *it == from);
            *unheard = unheard.map(|it| it && record.is_some() && !is_from_source);
        }
        self.learn(state, to, &term);
        let (answer, source) = (state.sites[to].catalog.term(), &mut state.sites[from]);
        if matches!(source.catalog.departure, Some((open, _, Departure::Given(_))) if open == id)
            && ask != Ask::Offer
            && !source.is_down
        {
            source.answer = Some((arrival, answer.unwrap_or(term)));
        }
        Some(arrival)
    }

    fn reply(&self, state: &State, at: usize) -> Reply {
        let Site { catalog, epoch, unreported, .. } = &state.sites[at];
        let mut trace = catalog.trace.clone();
        trace.rivals.retain(|_, _| self.without != Without::Rivals);
        let is_partner = |&it: &usize| {
            catalog.paired[it]
                || (catalog.forgotten[it] && self.without != Without::ForgottenPairings)
        };
        let role = match (catalog.role(), self.without) {
            (Role::Moving, Without::WaitingForMoves) => Role::Away,
            (Role::Fencing, Without::WaitingForFences) => Role::Away,
            (role, _) => role,
        };
        let partners = SITES.into_iter().filter(is_partner).map(name).collect();
        let mut reply = Reply::new(*epoch, role, catalog.term(), &trace, partners);
        reply.is_blank &= self.without != Without::BlankSitesPartners;
        if unreported.is_some() && self.without != Without::WaitingForNodes {
            reply.recovery = Recovery::Waiting;
        }
        reply
    }

    fn new_round(&self, state: &State, at: usize) -> Census {
        let Site { listed, catalog, .. } = &state.sites[at];
        let is_stranger =
            |it: &usize| listed[*it] && !catalog.paired[*it] && self.without != Without::Strangers;
        let strangers = SITES.into_iter().filter(is_stranger).map(name).collect();
        let mut reply = Reply { strangers, ..self.reply(state, at) };
        if self.without == Without::Strangers || self.without == Without::KeepingTheList {
            reply.partners = SITES.into_iter().filter(|it| catalog.paired[*it]).map(name).collect();
        }
        let replies = [(name(at), reply)].into();
        let epochs = state.sites[at].catalog.epochs.clone();
        Census { me: name(at), replies, epochs }
    }

    fn begin(&self, state: &mut State, at: usize, claim: Option<Claim>) -> Option<()> {
        let (round, site) = (self.new_round(state, at), &mut state.sites[at]);
        let trace = site.catalog.trace.clone();
        let asking = Asking { claim, first: None, round, trace, is_forced_since: false };
        site.asking.replace(Box::new(asking)).is_none().then_some(())
    }

    fn ask(&self, state: &mut State, at: usize, other: usize) -> Option<()> {
        let mut asking = state.sites[at].asking.take()?;
        (!asking.round.replies.contains_key(&name(other))).then_some(())?;
        let lost = match &asking.claim {
            Some(Claim::Failover { lost, .. }) => SITES.into_iter().find(|it| name(*it) == *lost),
            _ => None,
        };
        (lost != Some(other)).then_some(())?;
        self.reach(state, at, other)?;
        let told = match &asking.claim {
            None => state.sites[at].catalog.forced.clone(),
            Some(claim) => state.sites[at].catalog.term().filter(|_| *claim == Claim::Restored),
        };
        if asking.first.is_some() {
            let site = &mut state.sites[other];
            if !matches!(self.without, Without::Voiding | Without::NamingClaimants) {
                site.catalog.trace.note_claim(&name(at));
            }
            // A count would make the search endless, so the census that it would void ends now.
            site.catalog.trace.claims = 0;
            site.asking.take_if(|_| self.without != Without::Voiding);
        } else if let Some(term) = told {
            self.tell(state, at, other, &term)?;
        }
        let mut reply = self.reply(state, other);
        if let Some(lost) = lost
            && let Some((id, Arrival::Expected)) = state.sites[other].catalog.arrivals[lost]
            && reply.role == Role::Moving
        {
            reply.role = Role::Away;
            if asking.first.is_some() && self.without != Without::RefusingHandOvers {
                state.sites[other].catalog.arrivals[lost] = Some((id, Arrival::Refused));
            }
        }
        if self.without != Without::ComparingCopies {
            reply.offer = lost.and_then(|lost| self.offer(state, lost, other));
        }
        let is_trusted = self.without == Without::RestoredSitesPartners;
        let partners = if is_trusted { BTreeSet::new() } else { reply.partners.clone() };
        asking.round.hear(name(other), Reply { partners, ..reply });
        state.sites[at].asking = Some(asking);
        Some(())
    }

    fn judge(&self, state: &mut State, at: usize) -> Option<()> {
        let mut asking = state.sites[at].asking.take()?;
        let (fresh, catalog) = (self.new_round(state, at), &mut state.sites[at].catalog);
        if fresh.replies[&name(at)] != asking.round.replies[&name(at)]
            || catalog.trace != asking.trace
        {
            return Some(());
        }
        let mut census = asking.round.clone();
        match self.without {
            Without::WaitingForPartners => {
                census.replies.get_mut(&census.me).unwrap().gone = SITES.map(name).into()
            }
            Without::NoticingRefusals => {
                census.epochs = SITES.map(|it| (name(it), Epoch(u64::MAX))).into()
            }
            _ => {}
        }
        let latest = match asking.claim.as_ref().map(|claim| census.judge(claim)) {
            Some(Ok(Verdict::Take(latest))) => Some(latest),
            Some(Ok(Verdict::GiveWay(term)))
                if matches!(asking.claim, Some(Claim::Failover { .. })) =>
            {
                self.learn(state, at, &term);
                state.has_ended_well = self.is_through(state);
                return Some(());
            }
            Some(Ok(Verdict::GiveWay(term))) => {
                catalog.give_way(&term);
                (catalog.claim, catalog.epochs) = Default::default();
                return Some(());
            }
            None if census.require_fenced(catalog.forced.as_ref()?).is_ok() => None,
            _ => return Some(()),
        };
        if asking.first.is_none() && self.without != Without::SecondRound {
            asking.first = Some(std::mem::replace(&mut asking.round, fresh));
            state.sites[at].asking = Some(asking);
            return Some(());
        }
        if asking.first.is_some_and(|first| first != asking.round) {
            return Some(());
        }
        let promoted = catalog.forced.take_if(|_| latest.is_none());
        if let Some(latest) = &latest {
            let is_failover = matches!(asking.claim, Some(Claim::Failover { .. }));
            if let Some(Claim::Failover { lost, copy }) = &asking.claim {
                let mut others = links().filter(|(it, _)| name(*it) == *lost);
                state.has_passed_a_copy_over |=
                    others.any(|(a, b)| self.offer(state, a, b) > *copy);
            }
            state.sites[at].promote(at, latest, is_failover);
        }
        promoted.iter().for_each(|term| _ = state.forced.remove(term));
        let mut writers =
            SITES.iter().filter(|it| **it != at).flat_map(|it| state.sites[*it].writes());
        let has_missed = writers.any(|term| promoted.as_ref().is_none_or(|it| term < *it));
        state.has_missed_a_writer |= has_missed && !asking.is_forced_since && !self.is_chain;
        state.owed.take_if(|owed| *owed == at);
        state.has_ended_well = self.is_through(state);
        Some(())
    }

    fn restore(&self, state: &mut State, at: usize) {
        // A source that still awaits its answer has a later state than the backup, and takes it back.
        let is_calm =
            state.sites.iter().all(|it| it.epoch == Epoch::default() && !it.catalog.is_moving());
        let is_failover = |(id, it): (usize, &Command)| {
            matches!(it, FailOver(..)) && state.given & (1 << id) != 0
        };
        let is_calm = is_calm && !self.commands.iter().enumerate().any(is_failover);
        let site = &mut state.sites[at];
        let mut catalog = site.backup.take().map_or_else(|| self.first_catalog(at), |it| *it);
        let is_owed = site.catalog.role() == Role::Home && catalog.is_live();
        state.owed = (is_owed && is_calm && state.forced.is_empty()).then_some(at);
        if catalog.role() == Role::Home {
            let others = SITES.into_iter().filter(|it| *it != at);
            catalog.epochs = others.map(|it| (name(it), catalog.partners[it].epoch)).collect();
            catalog.claim = Some(Claim::Restored);
        }
        catalog.fencing = None;
        if self.without != Without::SeveringOwnMoves {
            SITES.into_iter().for_each(|partner| catalog.sever(partner));
        }
        let known = |it: usize| {
            let Catalog { paired, forgotten, .. } = &site.catalog;
            paired[it] || forgotten[it] || site.unreported.is_some_and(|seen| seen[it])
        };
        let (unreported, old_hosts) = (Some(SITES.map(known)), site.writes());
        let epoch = Epoch(site.epoch.0 + 1);
        let listed =
            if self.without == Without::KeepingTheList { self.first_list(at) } else { site.listed };
        *site = Site { catalog, epoch, unreported, old_hosts, listed, ..Site::default() };
    }

    fn start(&self, state: &mut State, at: usize) -> Option<()> {
        let site = &mut state.sites[at];
        std::mem::take(&mut site.is_down).then_some(())?;
        let asks = site.catalog.holds && self.without != Without::AskingAfterOutage;
        site.unheard = site.catalog.paired.map(|it| it && asks);
        Some(())
    }

    fn run(&self, state: &mut State, id: usize) -> Option<()> {
        match self.commands[id] {
            Move(from, to) => {
                self.reach(state, from, to)?;
                let source = &mut state.sites[from].catalog;
                (source.role() == Role::Home && !source.is_moving()).then_some(())?;
                source.departure = Some((id, to, Departure::Holding));
                let offer = self.post(state, from)?;
                (self.deliver(state, offer)? == Arrival::Expected).then_some(())?;
            }
            Tell(from, to) => self.tell(state, from, to, &state.sites[from].catalog.term()?)?,
            Pair(one, other) => {
                self.reach(&mut state.clone(), one, other).is_none().then_some(())?;
                let lists = [one, other].map(|at| state.sites[at].members());
                self.introduce(state, one, other, &lists[1])?;
                self.introduce(state, other, one, &lists[0])?;
                state.sites[one].catalog.paired[other] = true;
                state.sites[other].catalog.paired[one] = true;
            }
            Unpair(one, other) => {
                self.reach(state, one, other)?;
                for (at, partner) in [(one, other), (other, one)] {
                    let catalog = &mut state.sites[at].catalog;
                    let has_job = catalog.claim.is_some() || catalog.forced.is_some();
                    (!has_job && !catalog.is_moving()).then_some(())?;
                    (catalog.paired[partner], catalog.forgotten[partner]) = (false, true);
                    state.sites[at].unheard[partner] = false;
                }
            }
            command @ (Delete(at) | Forget(at)) => {
                let catalog = &mut state.sites[at].catalog;
                (catalog.holds && !catalog.is_moving() && catalog.fencing.is_none())
                    .then_some(())?;
                let is_kept =
                    |it: &Term| command == Delete(at) || it.promotions > 0 || it.moves > 1;
                catalog.standing = catalog.term().filter(is_kept).map(Standing::heard_of);
                (catalog.holds, catalog.claim) = (false, None);
                state.owed.take_if(|owed| *owed == at);
            }
            BackUp(at) => {
                let is_due =
                    |(id, it): (usize, _)| it == &Restore(at) && state.given & (1 << id) == 0;
                self.commands.iter().enumerate().any(is_due).then_some(())?;
                state.sites[at].backup = Some(Box::new(state.sites[at].catalog.clone()));
            }
            Restore(at) => self.restore(state, at),
            Promote(at) => {
                let catalog = &state.sites[at].catalog;
                (catalog.holds && catalog.role() == Role::Away).then_some(())?;
                self.begin(state, at, Some(Claim::Operator))?;
            }
            Force(at) => {
                let site = &mut state.sites[at];
                let may = !matches!(site.catalog.role(), Role::Home | Role::Fencing);
                (site.catalog.holds && may).then_some(())?;
                let before = site.catalog.term()?;
                let home = SITES.into_iter().find(|it| name(*it) == before.home)?;
                let has_parted = site.catalog.forgotten[home] && !site.catalog.paired[home];
                (!has_parted || self.without == Without::RefusingFormerPartners).then_some(())?;
                site.promote(at, &before, true);
                let term = site.catalog.term()?;
                state.forced.insert(term.clone());
                state.overruled = state.sites[home].is_down.then_some((home, term));
                state.owed = None;
                let all = state.sites.iter_mut().flat_map(|site| &mut site.asking);
                all.for_each(|asking| asking.is_forced_since = true);
            }
            Stop(at) => {
                let site = &mut state.sites[at];
                (site.is_down, site.asking, site.answer) = (true, None, None);
                (site.old_hosts, site.catalog.fencing) = (None, None);
            }
            Start(at) => self.start(state, at)?,
            FailOver(lost, at) => {
                let copy = Some(self.offer(state, lost, at)?);
                (state.sites[lost].is_down && !state.sites[at].is_down).then_some(())?;
                self.begin(state, at, Some(Claim::Failover { lost: name(lost), copy }))?;
                state.owed = None;
            }
        }
        state.given |= 1 << id;
        Some(())
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Run(id) => self.run(state, id)?,
            Action::Give(at) => {
                (state.sites[at].is_sure() || self.without == Without::HoldingMoves)
                    .then_some(())?;
                let catalog = &mut state.sites[at].catalog;
                (catalog.role() != Role::Restored).then_some(())?;
                let (_, to, departure) = catalog.departure.as_mut()?;
                if !departure.give(catalog.standing.as_mut()?, &name(*to)) && departure.keep() {
                    catalog.departure = None;
                }
                self.post(state, at);
            }
            Action::Deliver(place) => _ = self.deliver(state, place)?,
            Action::Refuse(at, from) => {
                let (_, arrival) = state.sites[at].catalog.arrivals[from].as_mut()?;
                (*arrival == Arrival::Expected).then(|| *arrival = Arrival::Refused)?;
            }
            Action::Hear(at) => {
                let (arrival, term) = state.sites[at].answer.take()?;
                self.learn(state, at, &term);
                let Catalog { departure, standing, .. } = &mut state.sites[at].catalog;
                _ = departure.take()?.2.hear(arrival, standing.as_mut(), &name(at));
            }
            Action::Meet(at, other) => self.meet(state, at, other),
            Action::Report(at) => {
                let site = &mut state.sites[at];
                (site.catalog.forgotten, site.old_hosts) = (site.unreported.take()?, None);
            }
            Action::Fence(at) => drop(state.sites[at].catalog.fencing.take()?),
            Action::Begin(at) => {
                let Catalog { claim, forced, .. } = &state.sites[at].catalog;
                (claim.is_some() || forced.is_some()).then_some(())?;
                self.begin(state, at, claim.clone())?;
            }
            Action::Ask(at, other) => self.ask(state, at, other)?,
            Action::Judge(at) => self.judge(state, at)?,
            Action::Compare(at, other) => {
                (self.reply(state, other).recovery == Recovery::Done).then_some(())?;
                self.tell(state, at, other, &state.sites[at].catalog.term()?)?;
                let names_it = |it: &mut Box<Asking>| matches!(&it.claim, Some(Claim::Failover { lost, .. }) if *lost == name(at));
                state.sites[other]
                    .asking
                    .take_if(|it| names_it(it) && self.without != Without::NotingReturns);
                // Its disks have not been attached, so there is nothing to fence.
                (state.sites[at].unheard[other], state.sites[at].catalog.fencing) = (false, None);
            }
        }
        Some(())
    }

    fn is_through(&self, state: &State) -> bool {
        state.given.count_ones() as usize == self.commands.len()
    }

    fn try_to(&self, state: &mut State, actions: impl IntoIterator<Item = Action>) {
        for action in actions {
            if self.is_possible(state, action)
                && let Some(next) = self.next_state(state, action)
            {
                *state = next;
            }
        }
    }

    fn settles(&self, state: &State) -> bool {
        let census = |at: usize| {
            let round =
                [Action::Ask(at, (at + 1) % 3), Action::Ask(at, (at + 2) % 3), Action::Judge(at)];
            round.into_iter().chain(round)
        };
        let is_idle = |site: &Site| {
            let Catalog { claim, forced, fencing, .. } = &site.catalog;
            let has_job = claim.is_some() || forced.is_some() || fencing.is_some();
            !has_job && !site.catalog.is_moving()
        };
        let state = &mut state.clone();
        links().for_each(|(at, other)| state.sites[at].catalog.paired[other] = true);
        SITES.into_iter().for_each(|at| _ = self.start(state, at));
        self.try_to(state, SITES.map(Action::Report));
        self.try_to(state, links().map(|(at, other)| Action::Compare(at, other)));
        for _ in 0..4 {
            for (from, to) in links() {
                let term = state.sites[from].catalog.term();
                term.and_then(|term| self.tell(state, from, to, &term));
            }
            for at in SITES {
                self.try_to(state, [Action::Give(at)]);
                self.post(state, at).and_then(|letter| self.deliver(state, letter));
                self.try_to(state, SITES.map(|from| Action::Refuse(at, from)));
                self.try_to(state, [Action::Hear(at), Action::Fence(at), Action::Begin(at)]);
                self.try_to(state, census(at));
            }
            if state.sites.iter().all(is_idle) {
                let Some(at) = state.sites.iter().position(|site| site.catalog.holds) else {
                    return true;
                };
                if state.sites.iter().all(|site| site.writes().is_none()) {
                    self.begin(state, at, Some(Claim::Operator));
                    self.try_to(state, census(at));
                }
                return state.sites.iter().flat_map(Site::writes).count() == 1;
            }
        }
        false
    }

    /// Saves copying the state for most actions that would do nothing.
    fn is_possible(&self, state: &State, action: Action) -> bool {
        let (site, catalog) = (|at: usize| &state.sites[at], |at: usize| &state.sites[at].catalog);
        use Action::*;
        match action {
            Give(at) | Refuse(at, _) | Meet(at, _) | Report(at) | Begin(at) if site(at).is_down => {
                false
            }
            Action::Run(id) => state.given & (1 << id) == 0,
            Action::Compare(at, other) => site(at).unheard[other],
            Action::Give(at) => catalog(at).departure.is_some(),
            Action::Deliver(_) => true,
            Action::Refuse(at, from) => {
                matches!(catalog(at).arrivals[from], Some((_, Arrival::Expected)))
            }
            Action::Hear(at) => site(at).answer.is_some(),
            // Any call meets both ways. One site meeting alone matters only to a move's letters.
            Action::Meet(at, other) => {
                let Partner { own, epoch, .. } = catalog(at).partners[other];
                let is_between =
                    |it: &Letter| [(at, other), (other, at)].contains(&(it.from, it.to));
                (own, epoch) != (site(at).epoch, site(other).epoch)
                    && state.letters.iter().any(is_between)
            }
            Action::Report(at) => site(at).unreported.is_some(),
            Action::Fence(at) => catalog(at).fencing.is_some(),
            Action::Begin(at) => {
                site(at).asking.is_none()
                    && (catalog(at).claim.is_some() || catalog(at).forced.is_some())
            }
            Action::Ask(at, _) | Action::Judge(at) => site(at).asking.is_some(),
        }
    }
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = |at| Site {
            catalog: self.first_catalog(at),
            listed: self.first_list(at),
            ..Site::default()
        };
        let sites = SITES.map(first);
        vec![State { sites, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..self.commands.len()).map(Run));
        actions.extend((0..state.letters.len()).map(Deliver));
        actions
            .extend([Give, Hear, Report, Fence, Begin, Judge].iter().flat_map(|at| SITES.map(at)));
        actions.extend(
            links().flat_map(|(at, other)| [Refuse, Meet, Ask, Compare].map(|it| it(at, other))),
        );
        actions.retain(|action| self.is_possible(state, *action));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.act(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WRITER, |_, state: &State| {
                state.sites.iter().flat_map(Site::writes).count() <= 1 + state.forced.len()
            }),
            Property::always(SURE, |_, state: &State| !state.has_missed_a_writer),
            Property::always(LATEST, |_, state: &State| !state.has_passed_a_copy_over),
            Property::always(STAYS_OFF, |_, state: &State| {
                let writes = |(at, term): &(usize, Term)| {
                    state.sites[*at].writes().is_some_and(|old| old < *term)
                };
                !state.overruled.as_ref().is_some_and(writes)
            }),
            Property::always(COMES_BACK, |_, state: &State| {
                state.owed.is_none_or(|at| state.sites[at].catalog.is_live())
            }),
            Property::always(SETTLES, |search: &Self, state: &State| {
                let is_asking = state.sites.iter().any(|site| site.asking.is_some());
                is_asking || !search.is_through(state) || search.settles(state)
            }),
            Property::sometimes(CLAIMS, |_, state: &State| state.has_ended_well),
        ]
    }
}

const fn paired(holders: &'static [usize], commands: &'static [Command]) -> Search {
    let without = Without::Nothing;
    Search { is_chain: false, is_c_apart: false, holders, latest: None, commands, without }
}

const fn chain(holders: &'static [usize], commands: &'static [Command]) -> Search {
    Search { is_chain: true, ..paired(holders, commands) }
}

/// Only A and B are paired at first.
const fn apart(holders: &'static [usize], commands: &'static [Command]) -> Search {
    Search { is_c_apart: true, ..chain(holders, commands) }
}

impl Search {
    /// Also checks that each of these guards is needed for the property beside it.
    fn holds(self, guards: &[(Without, &'static str)]) {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        for property in [ONE_WRITER, SURE, LATEST, STAYS_OFF, COMES_BACK, SETTLES] {
            assert_eq!(
                checker.discovery(property).map(|path| path.into_actions()),
                None,
                "{property}"
            );
        }
        checker.assert_properties();
        for &(without, property) in guards {
            let found = HasDiscoveries::AnyOf([property].into());
            let checker = Self { without, ..self }.checker().finish_when(found).spawn_bfs().join();
            assert!(checker.discovery(property).is_some(), "{without:?} is not needed");
        }
    }
}

#[test]
fn both_sites_of_a_move_are_restored() {
    paired(&[A], &[Move(A, B), BackUp(A), BackUp(B), Restore(A), Restore(B)]).holds(&[
        (Without::SendersEpoch, ONE_WRITER),
        (Without::ReceiversEpoch, ONE_WRITER),
        (Without::WaitingForNodes, ONE_WRITER),
    ]);
}

#[test]
fn both_are_restored_after_the_flock_has_moved_on() {
    paired(&[A], &[Move(A, B), Move(B, C), BackUp(B), Restore(A), Restore(B)]).holds(&[
        (Without::SeveringPartnersMoves, ONE_WRITER),
        (Without::WaitingForMoves, ONE_WRITER),
        (Without::SecondRound, ONE_WRITER),
    ]);
}

#[test]
fn a_source_is_restored_into_an_earlier_move() {
    paired(&[A], &[Move(A, B), Move(A, C), Tell(A, C), BackUp(A), Restore(A)])
        .holds(&[(Without::SeveringOwnMoves, ONE_WRITER), (Without::NoticingRefusals, COMES_BACK)]);
}

#[test]
fn two_sites_of_a_chain_are_restored() {
    chain(&[A], &[Move(A, B), Move(B, C), Delete(B), Restore(A), Restore(B), Pair(A, C)])
        .holds(&[(Without::RestoredSitesPartners, ONE_WRITER)]);
}

#[test]
fn the_backup_lacks_a_pairing() {
    chain(&[A], &[Pair(A, C), Move(A, C), Restore(A), Restore(A), Pair(A, C)])
        .holds(&[(Without::ForgottenPairings, ONE_WRITER)]);
}

#[test]
fn a_flock_goes_round_and_its_home_is_restored() {
    paired(&[A], &[Move(A, B), Move(B, C), Move(C, A), Delete(C), Restore(A)])
        .holds(&[(Without::WaitingForPartners, COMES_BACK)]);
}

#[test]
fn a_flock_fails_over_and_moves_back_and_its_home_is_restored() {
    paired(&[A, B], &[Force(B), Move(B, A), Restore(A)])
        .holds(&[(Without::PassingNewsOver, COMES_BACK)]);
}

#[test]
fn the_old_home_is_restored_during_a_promotion() {
    paired(&[A, B], &[Force(B), Move(A, C), Restore(A)])
        .holds(&[(Without::WaitingForFences, ONE_WRITER)]);
}

#[test]
fn a_site_that_a_promotion_has_told_is_restored_and_handed_the_flock() {
    paired(&[A, B], &[Force(B), Move(A, C), Restore(C)]).holds(&[(Without::SecondRound, SURE)]);
}

#[test]
fn the_promoted_site_is_restored_too() {
    paired(&[A, B], &[Force(B), BackUp(B), Restore(A), Restore(B)]).holds(&[]);
}

#[test]
fn a_flock_is_promoted_away_and_back_and_restored() {
    paired(&[A, B], &[Force(B), Force(A), Restore(A)]).holds(&[]);
}

#[test]
fn the_ends_of_a_chain_are_promoted() {
    chain(&[B, A, C], &[Force(A), Force(C), Pair(A, C)]).holds(&[]);
    chain(&[B, A], &[Force(A), Move(B, C), Delete(B), Pair(A, C)])
        .holds(&[(Without::Rivals, ONE_WRITER)]);
}

#[test]
fn a_former_home_has_forgotten_the_flock() {
    chain(&[B, A], &[Move(B, C), Forget(B), Promote(A), Force(A), Pair(A, C)])
        .holds(&[(Without::BlankSitesPartners, ONE_WRITER)]);
}

#[test]
fn two_operators_promote_a_flock_that_has_no_home() {
    const COMMANDS: &[Command] = &[Delete(B), Promote(A), Promote(C), Restore(B)];
    paired(&[B, A, C], COMMANDS).holds(&[(Without::Voiding, ONE_WRITER)]);
    chain(&[B, A, C], COMMANDS).holds(&[(Without::NamingClaimants, ONE_WRITER)]);
}

#[test]
fn a_site_is_lost_while_it_moves_the_flock_to_a_third() {
    paired(&[A, B], &[Move(A, C), Stop(A), FailOver(A, B)])
        .holds(&[(Without::RefusingHandOvers, ONE_WRITER)]);
}

#[test]
fn a_site_that_was_failed_over_comes_back() {
    paired(&[A, B], &[Stop(A), FailOver(A, B), Start(A), Move(A, C)]).holds(&[
        (Without::AskingAfterOutage, ONE_WRITER),
        (Without::NotingReturns, ONE_WRITER),
        (Without::HoldingMoves, ONE_WRITER),
    ]);
}

#[test]
fn the_standby_is_restored_before_the_lost_site_comes_back() {
    paired(&[A, B], &[Stop(A), FailOver(A, B), Restore(B), Start(A)])
        .holds(&[(Without::WaitingForNodes, ONE_WRITER)]);
}

#[test]
fn the_lost_site_is_restored_during_its_failover() {
    paired(&[A, B], &[Stop(A), FailOver(A, B), Restore(A)]).holds(&[]);
}

#[test]
fn two_standbys_fail_a_site_over_at_once() {
    paired(&[A, B, C], &[Stop(A), FailOver(A, B), FailOver(A, C)])
        .holds(&[(Without::Voiding, ONE_WRITER)]);
    chain(&[B, A, C], &[Stop(B), FailOver(B, A), FailOver(B, C), Pair(A, C)])
        .holds(&[(Without::Strangers, ONE_WRITER)]);
}

#[test]
fn one_of_two_standbys_has_a_later_copy() {
    Search { latest: Some(C), ..paired(&[A, B, C], &[Stop(A), FailOver(A, B), FailOver(A, C)]) }
        .holds(&[(Without::ComparingCopies, LATEST)]);
}

#[test]
fn a_former_partner_is_down_for_a_promotion() {
    apart(&[A, B], &[Unpair(A, B), Pair(A, B), Stop(A), Force(B), Start(A)])
        .holds(&[(Without::RefusingFormerPartners, STAYS_OFF)]);
}

#[test]
fn a_site_joins_while_the_standby_is_down() {
    const COMMANDS: &[Command] =
        &[Stop(A), Pair(B, C), Move(B, C), Start(A), Stop(B), FailOver(B, A), Pair(A, C)];
    apart(&[B, A], COMMANDS).holds(&[(Without::Witnesses, ONE_WRITER)]);
}

#[test]
fn the_standby_forgets_a_pairing_and_that_it_passed_the_flock_on() {
    const COMMANDS: &[Command] =
        &[Pair(B, C), Move(A, B), Move(B, C), Restore(B), Stop(A), FailOver(A, B), Pair(B, C)];
    apart(&[A, B], COMMANDS).holds(&[(Without::KeepingTheList, ONE_WRITER)]);
}

#[test]
fn a_third_site_is_restored_around_a_failover() {
    const COMMANDS: &[Command] = &[Move(A, C), BackUp(C), Restore(C), Stop(A), FailOver(A, B)];
    paired(&[A, B], COMMANDS).holds(&[]);
}

#[test]
fn the_lost_site_was_being_handed_the_flock() {
    const COMMANDS: &[Command] = &[Move(C, A), Tell(C, B), Stop(A), FailOver(A, B), Start(A)];
    paired(&[C, B], COMMANDS).holds(&[(Without::WaitingForMoves, ONE_WRITER)]);
}

#[test]
fn the_standby_moves_the_flock_on_before_the_lost_site_comes_back() {
    const COMMANDS: &[Command] = &[Stop(A), FailOver(A, B), Move(B, C), Delete(B), Start(A)];
    paired(&[A, B], COMMANDS).holds(&[]);
}
