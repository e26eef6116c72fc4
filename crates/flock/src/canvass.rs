//! When a promotion's job may say that the flock's earlier home is fenced: the rules alone, with no I/O
//! and no clock.
//!
//! The job visits every site that a chain of pairings leads to, and each gives way. A site that it
//! misses might be the earlier home, or the only way to it, unless that home has been found elsewhere.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use format::Name;
use serde::{Deserialize, Serialize};

use crate::handover::{Standing, Term};

/// What one site remembers of a flock's promotions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Succession {
    /// The site's standing until the last promotion that it made or heard of.
    pub overruled: Option<Standing>,
    /// Its own promotions whose jobs are not done. The homes before them may still write.
    pub unsettled: BTreeSet<Term>,
    /// The term in which it deleted the flock as its home, and so gave it to nobody.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended: Option<Term>,
    /// Its [`Testimony::holders`] at that time, until a later term is overruled.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub last_holders: BTreeSet<Name>,
}

impl Succession {
    /// Whether a site that goes from the term `was` to `term` must note its standing as overruled.
    pub fn overrules(term: &Term, was: &Term) -> bool {
        term.is_promotion() || term.promotions > was.promotions
    }

    /// For a `term` that is news to a site which knew of the flock what `was` says.
    pub fn learn(&mut self, was: Option<Standing>, term: &Term) {
        let ended = self.ended.clone().map(|term| Standing { term, live: true });
        let last = was.into_iter().chain(ended).max_by_key(|it| (it.term.clone(), it.live));
        if let Some(last) = last.filter(|last| Self::overrules(term, &last.term)) {
            self.last_holders.retain(|_| self.ended.as_ref() == Some(&last.term));
            self.overruled = Some(last);
        }
    }

    pub fn promote(&mut self, was: Standing, term: &Term) {
        self.learn(Some(was), term);
        self.unsettled.insert(term.clone());
    }

    /// For a visit by the job of the promotion `term`, at a site that knows of the term `present`. A
    /// promotion that has lost to another made a home too, which that one's job must find.
    pub fn note_rival(&mut self, term: &Term, present: &Term) {
        let is_news = self.overruled.as_ref().is_none_or(|was| was.term < *term);
        if is_news && term < present && Self::overrules(present, term) {
            self.overruled = Some(Standing::heard_of(term.clone()));
        }
    }

    /// Whether this site, which now knows of the term `present`, shows that news of its term `told` is
    /// spent for a restored site `me`: it had given the flock to nobody when a promotion at `me` fenced it.
    pub fn gave_way_to(&self, me: &Name, told: &Term, present: &Term) -> bool {
        let was_home = self.overruled.as_ref().is_some_and(|was| was.live && was.term == *told);
        was_home && present > told && present.home == *me && present.is_promotion()
    }

    pub fn settle(&mut self, term: &Term) {
        self.unsettled.retain(|other| other > term);
    }
}

/// What a site that has given way tells a promotion's job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony {
    pub succession: Succession,
    pub partners: BTreeSet<Name>,
    /// Sites that it knows to hold a snapshot, which they may have promoted unheard.
    pub holders: BTreeSet<Name>,
}

/// One attempt to visit every site.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Canvass {
    term: Term,
    heard: BTreeMap<Name, Testimony>,
    /// Each ends at the site to visit, and leaves the promoted site out.
    routes: VecDeque<Vec<Name>>,
}

impl Canvass {
    /// For the promotion that made `term`, whose site testifies `own`.
    pub fn new(term: &Term, mut own: Testimony) -> Self {
        own.succession.unsettled.remove(term);
        own.holders.extend(own.partners.iter().cloned());
        let routes = own.partners.iter().map(|site| vec![site.clone()]).collect();
        Self { term: term.clone(), heard: [(term.home.clone(), own)].into(), routes }
    }

    /// A way to a site that has not been heard. If it fails, just take the next.
    pub fn next_route(&mut self) -> Option<Vec<Name>> {
        let is_unheard = |site: &Name| !self.heard.contains_key(site);
        std::iter::from_fn(|| self.routes.pop_front()).find(|it| it.last().is_some_and(is_unheard))
    }

    /// The site at the end of `route` has taken the term in, and has finished any fencing.
    pub fn hear(&mut self, route: &[Name], testimony: Testimony) {
        let onward = |site| route.iter().chain([site]).cloned().collect::<Vec<_>>();
        self.routes.extend(testimony.partners.iter().map(onward));
        self.heard.extend(route.last().map(|site| (site.clone(), testimony)));
    }

    /// Once no route is left: a site that the job must wait for.
    pub fn awaited(&self) -> Option<&Name> {
        let is_found = self.has_found_the_only_home();
        let holders =
            || self.heard.values().flat_map(|it| [&it.holders, &it.succession.last_holders]);
        let is_holder = |site: &Name| holders().any(|holders| holders.contains(site));
        let mut known = self.heard.values().flat_map(|it| &it.partners);
        let missed =
            known.find(|&site| !self.heard.contains_key(site) && (!is_found || is_holder(site)));
        // Release 0.6.0 names no partners, and the earlier home may be one of them.
        let mut mute = self.heard.iter().filter(|(_, it)| it.partners.is_empty()).map(|it| it.0);
        missed.or(mute.find(|site| !is_found && **site != self.term.home))
    }

    /// A home that was still live when it was overruled has given the flock to nobody.
    fn has_found_the_only_home(&self) -> bool {
        let all = || self.heard.values().map(|it| &it.succession);
        let last = all().flat_map(|it| &it.overruled).max_by_key(|was| (&was.term, was.live));
        last.is_some_and(|was| was.live && was.term < self.term)
            && all().all(|it| it.unsettled.is_empty())
    }
}
