//! Asking the other sites where a flock lives: the rules alone, with no I/O and no clock.
//!
//! A site that was not handed a flock becomes its home in one of two ways. `promote --force` takes it
//! first, and its job is done once a census shows that every earlier home has given way. Any other
//! [`Claim`] needs a census that shows no home at all, but for the lost one that a failover names.
//!
//! Sites answer at different times, so a flock could move behind the questions. A census therefore
//! counts only if a second round gets the same replies, which shows that all were true at one instant.
//! From then on only another claim can make a home. The second round [voids](Trace::note_claim) the
//! census of each site that it reaches, so of two claims at most one goes through.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Epoch;
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::handover::Term;
use crate::records::Label;

/// What a site remembers of a flock besides its latest term. It outlasts the flock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trace {
    /// Sites that may write under another term than that, each with its [`Term::promotions`].
    pub rivals: BTreeMap<Name, u64>,
    /// The site knew nothing of the flock when it heard of a promotion.
    pub was_blank: bool,
    /// How many second rounds have reached this site.
    pub claims: u64,
    /// The most promotions that a term may have which one of those has led to.
    #[serde(default)]
    pub claimed: u64,
    /// The restored sites' epochs before the flock first left this site, where it was made. None that is still in
    /// that epoch has forgotten anything of it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_epochs: BTreeMap<Name, Epoch>,
}

impl Trace {
    /// For a site that knew of the term `was`, and keeps only the later of that and `term`. If that
    /// comes of a promotion, the other's home may never have given the flock up.
    pub fn note_terms(&mut self, was: Option<&Term>, term: &Term) {
        match was {
            None => self.was_blank |= term.promotions > 0,
            Some(was)
                if was != term
                    && *was.min(term) != Term::none()
                    && was.max(term).promotions > 0 =>
            {
                self.note_rival(was.min(term))
            }
            Some(_) => {}
        }
    }

    /// For a term that a [restored](Role::Restored) home hears outside its census. It may be long out of
    /// date, and so decides nothing. But a new promotion voids the census, which would overrule it.
    pub fn note_passed_over(&mut self, term: &Term) {
        if term.promotions > 0 {
            self.note_rival(term);
        }
    }

    /// The most promotions that the site has heard of in claims, and in terms which it did not keep.
    pub fn promotions(&self) -> u64 {
        self.rivals.values().copied().fold(self.claimed, Ord::max)
    }

    fn note_rival(&mut self, term: &Term) {
        let promotions = self.rivals.entry(term.home.clone()).or_default();
        *promotions = term.promotions.max(*promotions);
    }

    /// For the second round of a census by `site`. A census is void once its own site's trace changes.
    pub fn note_claim(&mut self, site: &Name) {
        self.rivals.entry(site.clone()).or_default();
        self.claims += 1;
    }
}

/// What a site has to do with a flock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// It has at most a copy.
    Away,
    Home,
    /// It was the home in the backup that it was restored from, and has yet to ask.
    Restored,
    /// A hand-over, or the refusal of one, may yet make it the home.
    Moving,
    /// It has given way, but its disks may still confirm writes.
    Fencing,
}

impl Role {
    pub fn of(is_live: bool, is_restored: bool, has_disks: bool, is_moving: bool) -> Self {
        match is_live {
            true if is_restored => Self::Restored,
            true => Self::Home,
            false if has_disks => Self::Fencing,
            false if is_moving => Self::Moving,
            false => Self::Away,
        }
    }
}

/// How far a restored site's own nodes have made up for what its backup lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Recovery {
    Done,
    /// Hosts of the lost catalog may still write, and more partners may come to light.
    Waiting,
    /// No node is left that could name the sites which were paired after the backup.
    PartnersUnknown,
}

/// The last time, of those that restores have made a site forget, in which another was paired with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gap {
    None,
    Earlier,
    /// Since the site was last sure of the flocks that its latest restore put in doubt.
    Latest,
}

/// A snapshot's place in its flock's history. One with later work compares greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Age(pub Option<Term>, pub Timestamp);

impl Age {
    pub fn of(label: &Label) -> Self {
        Self(label.term.clone(), label.order())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    pub epoch: Epoch,
    pub recovery: Recovery,
    pub role: Role,
    pub term: Option<Term>,
    /// The [`Trace::rivals`], and in the same form the home under that term.
    pub homes: BTreeMap<Name, u64>,
    /// If the flock was here before any promotion, the site cannot say where it went.
    pub is_blank: bool,
    /// A promotion here is not done, and began before sites kept a [`Trace`].
    pub is_untraced: bool,
    /// Those that it is or was paired with, unless they are gone for good.
    pub partners: BTreeSet<Name>,
    /// By its operator's word.
    pub gone: BTreeSet<Name>,
    /// Those that it was ever paired with and that can no longer be asked. A site that answers to such
    /// a name is another.
    pub lost: BTreeSet<(Name, Gap)>,
    /// For a failover: the members of its [list](crate::site_list) that the asking site is not paired with, and
    /// has not given up.
    pub strangers: BTreeSet<Name>,
    /// For a failover: the copy that the same failover would take there.
    pub offer: Option<Age>,
    /// See [`Trace::first_epochs`].
    pub first_epochs: BTreeMap<Name, Epoch>,
}

impl Reply {
    pub fn new(
        epoch: Epoch,
        role: Role,
        term: Option<Term>,
        trace: &Trace,
        partners: BTreeSet<Name>,
    ) -> Self {
        let mut homes = trace.rivals.clone();
        homes.extend(term.iter().map(|term| (term.home.clone(), term.promotions)));
        let (recovery, is_blank) = (Recovery::Done, term.is_none() || trace.was_blank);
        let (gone, lost, strangers) = Default::default();
        Self {
            epoch,
            recovery,
            role,
            term,
            homes,
            is_blank,
            is_untraced: false,
            partners,
            gone,
            lost,
            strangers,
            offer: None,
            first_epochs: trace.first_epochs.clone(),
        }
    }
}

/// Why a site would become a flock's home without `promote --force`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Claim {
    /// It was the home in its backup.
    Restored,
    /// It had handed the flock over when a restore at either site severed the move.
    Given { term: Term, was_taken: bool },
    /// A plain `promote`.
    Operator,
    /// The operator's word that this site is lost, and writes nothing. It would promote that `copy`.
    Failover { lost: Name, copy: Option<Age> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// There is no home. The new term must be above this one.
    Take(Term),
    /// Another site has the flock, or a better claim to it, under this term.
    GiveWay(Term),
}

impl Verdict {
    pub fn term(&self) -> &Term {
        let (Self::Take(term) | Self::GiveWay(term)) = self;
        term
    }
}

/// Why a census settles nothing yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Unheard(Name),
    /// One of the [`Reply::strangers`].
    Stranger(Name),
    Recovering(Name, Recovery),
    Has(Name, Role),
    /// A failover there would lose less work.
    LaterCopy(Name),
    /// The last home that anyone knows of is gone for good, and may have passed the flock on.
    HomeLost(Name),
    /// One of the [`Reply::lost`] may have had the flock, and passed it on.
    PartnerLost(Name),
    /// Another census is needed, and may well do.
    Changed,
}

/// One round of replies.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Census {
    pub me: Name,
    /// With this site's own.
    pub replies: BTreeMap<Name, Reply>,
    /// The other sites' epochs when this one was last sure to be the home. A site that is still in
    /// that one, or in its first, has forgotten nothing that matters.
    pub epochs: BTreeMap<Name, Epoch>,
}

impl Census {
    pub fn hear(&mut self, site: Name, mut reply: Reply) {
        // The second round adds it.
        reply.homes.remove(&self.me);
        self.replies.insert(site, reply);
    }

    pub fn judge(&self, claim: &Claim) -> Result<Verdict, Obstacle> {
        let terms = || self.replies.values().flat_map(|reply| &reply.term);
        let (own, latest) = self.own().term.as_ref().zip(terms().max()).ok_or(Obstacle::Changed)?;
        match claim {
            Claim::Restored => {
                // Any one partner's news may be out of date, and another know that the flock came back.
                self.require_heard(&self.own().partners)?;
                let last = terms().filter(|term| !self.was_refused(term)).max().unwrap_or(own);
                if last.home != self.me {
                    return Ok(Verdict::GiveWay(last.clone()));
                }
            }
            Claim::Given { term, was_taken } => {
                let keeps_it = |to: &Reply| {
                    to.term.as_ref() == Some(term) || (*was_taken && to.role == Role::Restored)
                };
                if latest > term || self.replies.get(&term.home).is_some_and(keeps_it) {
                    return Ok(Verdict::GiveWay(latest.clone()));
                }
            }
            // That site may have a later state than any copy, and takes the flock by itself.
            Claim::Operator => self.require_none(&[Role::Home, Role::Restored])?,
            Claim::Failover { lost, copy } => return self.judge_failover(lost, copy, latest),
        }
        self.require_all_heard()?;
        self.require_recovered(Recovery::Waiting, |_, _| true)?;
        self.require_recovered(Recovery::PartnersUnknown, |site, it| self.is_restored(site, it))?;
        self.require_none(&[Role::Home, Role::Moving, Role::Fencing])?;
        if *claim != Claim::Restored && !self.speaks_for(&latest.home) {
            return Err(Obstacle::HomeLost(latest.home.clone()));
        }
        // Only a restore makes a home forget its flock, so this is another site of that name.
        let is_new = |home: &Reply| home.term.is_none() && home.epoch == Epoch::default();
        if *claim == Claim::Operator && self.replies.get(&latest.home).is_some_and(is_new) {
            return Err(Obstacle::HomeLost(latest.home.clone()));
        }
        if let Some(site) = self.lost_holder(claim) {
            return Err(Obstacle::PartnerLost(site.clone()));
        }
        Ok(Verdict::Take(latest.clone()))
    }

    /// The lost site cannot say where the flock went, so every other listed site says whether it came there.
    /// None speaks for another, and so it does not matter what a restore has made one forget.
    fn judge_failover(
        &self,
        lost: &Name,
        copy: &Option<Age>,
        latest: &Term,
    ) -> Result<Verdict, Obstacle> {
        if ![lost, &self.me].contains(&&latest.home) {
            return Ok(Verdict::GiveWay(latest.clone()));
        }
        if let Some(site) = self.replies.values().flat_map(|reply| &reply.strangers).next() {
            return Err(Obstacle::Stranger(site.clone()));
        }
        self.require_heard(self.own().partners.iter().filter(|site| *site != lost))?;
        self.require_recovered(Recovery::Waiting, |_, _| true)?;
        self.require_none(&[Role::Home, Role::Moving, Role::Fencing])?;
        match self.others().max_by_key(|(_, reply)| &reply.offer) {
            Some((site, reply)) if reply.offer > *copy => Err(Obstacle::LaterCopy(site.clone())),
            _ => Ok(Verdict::Take(latest.clone())),
        }
    }

    /// Succeeds if no site can write under an earlier term than `promoted`, of which all have been told.
    pub fn require_fenced(&self, promoted: &Term) -> Result<(), Obstacle> {
        self.require_all_heard()?;
        self.require_recovered(Recovery::Waiting, |site, _| *site != self.me)?;
        // Also this site, whose promotion may have lost to another.
        if let Some((site, _)) = self.replies.iter().find(|(_, it)| it.role == Role::Fencing) {
            return Err(Obstacle::Has(site.clone(), Role::Fencing));
        }
        let knows = |it: &Reply| it.term.as_ref() >= Some(promoted) || it.role == Role::Restored;
        self.others().all(|(_, reply)| knows(reply)).then_some(()).ok_or(Obstacle::Changed)
    }

    fn own(&self) -> &Reply {
        &self.replies[&self.me]
    }

    fn others(&self) -> impl Iterator<Item = (&Name, &Reply)> {
        self.replies.iter().filter(|(site, _)| **site != self.me)
    }

    fn is_restored(&self, site: &Name, reply: &Reply) -> bool {
        reply.epoch != self.epochs.get(site).copied().unwrap_or_default()
            && self.replies.values().all(|it| it.first_epochs.get(site) != Some(&reply.epoch))
    }

    /// Whether the site that `term` names would remember it, and does not.
    fn was_refused(&self, term: &Term) -> bool {
        self.replies.get(&term.home).is_some_and(|reply| {
            let is_behind = reply.term.as_ref().is_some_and(|known| known < term);
            is_behind && !self.is_restored(&term.home, reply) && self.speaks_for(&term.home)
        })
    }

    /// Whether a site of this name has replied, and no other is known to have had the name.
    fn speaks_for(&self, site: &Name) -> bool {
        let mut lost = self.replies.values().flat_map(|reply| &reply.lost);
        self.replies.contains_key(site) && lost.all(|(name, _)| name != site)
    }

    /// A lost site that may have had the flock, though no term says so.
    fn lost_holder(&self, claim: &Claim) -> Option<&Name> {
        self.replies.iter().find_map(|(site, reply)| {
            let matters = |(lost, gap): &&(Name, Gap)| match claim {
                Claim::Restored if *site == self.me => *gap == Gap::Latest,
                // It may have been lost between a claim of its own and the news of that.
                Claim::Operator if reply.homes.contains_key(lost) => true,
                _ if self.is_restored(site, reply) && *gap != Gap::None => true,
                _ => self.kept_no_trace(site, reply),
            };
            reply.lost.iter().find(matters).map(|(lost, _)| lost)
        })
    }

    fn kept_no_trace(&self, site: &Name, reply: &Reply) -> bool {
        let mut homes = self.replies.values().flat_map(|reply| &reply.homes);
        self.replies.values().any(|reply| reply.is_untraced)
            || (reply.is_blank && homes.any(|home| home == (site, &0)))
    }

    /// The flock can only be at a site that some reply names as a home, or that is paired with one
    /// which may have forgotten passing it on.
    fn must_answer(&self) -> impl Iterator<Item = &Name> {
        let may_have_forgotten = |&(site, reply): &(&Name, &Reply)| {
            self.is_restored(site, reply) || self.kept_no_trace(site, reply)
        };
        let further = self.others().filter(may_have_forgotten).flat_map(|(_, it)| &it.partners);
        let homes = self
            .replies
            .values()
            .flat_map(|it| it.homes.keys().filter(|home| !it.gone.contains(*home)));
        self.own().partners.iter().chain(homes).chain(further)
    }

    fn require_all_heard(&self) -> Result<(), Obstacle> {
        self.require_heard(self.must_answer())
    }

    fn require_heard<'a>(&self, sites: impl IntoIterator<Item = &'a Name>) -> Result<(), Obstacle> {
        let is_owed =
            |site: &&Name| !self.replies.contains_key(*site) && !self.own().gone.contains(*site);
        sites.into_iter().find(is_owed).map_or(Ok(()), |site| Err(Obstacle::Unheard(site.clone())))
    }

    fn require_recovered(
        &self,
        state: Recovery,
        matters: impl Fn(&Name, &Reply) -> bool,
    ) -> Result<(), Obstacle> {
        let found =
            self.replies.iter().find(|(site, it)| it.recovery == state && matters(site, it));
        found.map_or(Ok(()), |(site, _)| Err(Obstacle::Recovering(site.clone(), state)))
    }

    fn require_none(&self, roles: &[Role]) -> Result<(), Obstacle> {
        let found = self.others().find(|(_, reply)| roles.contains(&reply.role));
        found.map_or(Ok(()), |(site, reply)| Err(Obstacle::Has(site.clone(), reply.role)))
    }
}
