//! The list of sites: every site that a chain of pairings has ever joined to this one. The rules alone, with no I/O.
//!
//! A flock can only be at a listed site, because a site joins only once all the others have stored it. So a
//! failover that hears from every listed site has missed none. The list only grows, so it does not matter in which
//! order its news arrives, or how long a site has been away.
//!
//! East and west are paired. Before east is paired with north, west stores north. If west then sleeps through
//! east's evacuation to north, it still knows that it has to ask there.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use format::Name;
use serde::{Deserialize, Serialize};

/// For a site of which only the name was kept.
pub const UNKNOWN_AUTHORITY: &str = "unknown";

/// A site that is rebuilt under a lost one's name has another authority, and is another site.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SiteId {
    pub name: Name,
    /// The fingerprint of its certificate authority.
    pub authority: String,
}

impl SiteId {
    pub fn by_name(name: Name) -> Self {
        Self { name, authority: UNKNOWN_AUTHORITY.into() }
    }
}

impl fmt::Display for SiteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.name, self.authority)
    }
}

impl From<SiteId> for String {
    fn from(id: SiteId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for SiteId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (name, authority) =
            text.split_once('/').ok_or_else(|| format!("{text} is not NAME/AUTHORITY"))?;
        let name = Name::new(name).map_err(|error| error.to_string())?;
        Ok(Self { name, authority: authority.into() })
    }
}

/// Later news of a site compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Listing {
    /// Rises when a site that was given up is paired again. It is 0 for one that joined before 0.10.0.
    pub joins: u32,
    /// Every site that had to store this has done so.
    pub is_settled: bool,
}

impl Listing {
    pub const BEFORE_THE_LIST: Self = Self { joins: 0, is_settled: true };

    /// In the same order.
    pub fn to_number(self) -> u64 {
        u64::from(self.joins) << 1 | u64::from(self.is_settled)
    }

    pub fn from_number(number: u64) -> Self {
        Self { joins: (number >> 1) as u32, is_settled: number & 1 == 1 }
    }
}

/// What one site tells another of its list.
pub type Sites = BTreeMap<SiteId, Listing>;

/// One site's list, without that site itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SiteList {
    sites: Sites,
    /// Those that this site's operator has given up, each with its [`Listing::joins`] at the time.
    given_up: BTreeMap<SiteId, u32>,
}

impl catalog::Record for SiteList {
    const TABLE: &str = "site_list";
}

impl SiteList {
    pub const KEY: &str = "site";

    /// Takes in news at site `me`.
    pub fn add(&mut self, me: &Name, news: &Sites) {
        for (id, listing) in news.iter().filter(|(id, _)| id.name != *me) {
            let known = self.sites.entry(id.clone()).or_insert(*listing);
            *known = (*listing).max(*known);
        }
        let identified = self.sites.keys().filter(|id| id.authority != UNKNOWN_AUTHORITY);
        for id in Vec::from_iter(identified.map(|id| SiteId::by_name(id.name.clone()))) {
            self.sites.remove(&id);
        }
    }

    /// Also those that have been given up.
    pub fn all(&self) -> &Sites {
        &self.sites
    }

    /// The sites that may run a flock.
    pub fn members(&self) -> Sites {
        let members = self.sites.iter().filter(|(id, _)| !self.is_given_up(id));
        members.map(|(id, listing)| (id.clone(), *listing)).collect()
    }

    fn is_given_up(&self, id: &SiteId) -> bool {
        self.given_up.get(id).zip(self.sites.get(id)).is_some_and(|(then, now)| *then >= now.joins)
    }

    pub fn give_up(&mut self, is_gone: impl Fn(&SiteId, Listing) -> bool) {
        for (id, listing) in self.sites.iter().filter(|(id, listing)| is_gone(id, **listing)) {
            self.given_up.insert(id.clone(), listing.joins);
        }
    }

    /// What it takes for site `me` to pair with `partner`, whose members are `theirs`.
    pub fn join(&self, me: &Name, partner: &SiteId, theirs: &Sites) -> Joining {
        let known = self.sites.get(partner).map(|it| it.joins);
        let joins = known.map_or(1, |it| it.saturating_add(self.is_given_up(partner).into()));
        let mut newcomers = Sites::from_iter(
            theirs.iter().map(|(id, it)| (id.clone(), Listing { is_settled: false, ..*it })),
        );
        newcomers.retain(|id, _| id.name != partner.name);
        newcomers.insert(partner.clone(), Listing { joins, is_settled: false });
        let mut joined = self.clone();
        joined.add(me, &newcomers);
        newcomers.retain(|id, _| joined.members().get(id).is_some_and(|it| !it.is_settled));
        Joining { partner: partner.name.clone(), newcomers }
    }
}

/// One side's part in a pairing. The other side has its own members store this side's.
pub struct Joining {
    partner: Name,
    /// None, if the two sites were in one list already.
    pub newcomers: Sites,
}

impl Joining {
    /// The members that must store the newcomers before the pairing is made.
    pub fn witnesses(&self, list: &SiteList) -> BTreeSet<SiteId> {
        let is_witness = |id: &SiteId| id.name != self.partner && !self.newcomers.contains_key(id);
        list.members()
            .into_keys()
            .filter(|id| !self.newcomers.is_empty() && is_witness(id))
            .collect()
    }

    /// The newcomers, once all witnesses have stored them.
    pub fn settled(&self) -> Sites {
        let settle =
            |(id, it): (&SiteId, &Listing)| (id.clone(), Listing { is_settled: true, ..*it });
        self.newcomers.iter().map(settle).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(text: &str) -> SiteId {
        SiteId::try_from(text.to_owned()).unwrap()
    }

    fn west() -> Name {
        Name::new("west").unwrap()
    }

    fn sites(ids: &[&str]) -> Sites {
        ids.iter().map(|it| (id(it), Listing { joins: 1, is_settled: true })).collect()
    }

    fn list(ids: &[&str]) -> SiteList {
        let mut list = SiteList::default();
        list.add(&west(), &sites(ids));
        list
    }

    fn witnesses(list: &SiteList, partner: &str, theirs: &[&str]) -> Vec<String> {
        let joining = list.join(&west(), &id(partner), &sites(theirs));
        joining.witnesses(list).into_iter().map(String::from).collect()
    }

    #[test]
    fn only_a_pairing_that_brings_a_new_site_needs_the_others() {
        let both = list(&["east/1", "north/1"]);
        assert!(witnesses(&list(&[]), "east/1", &[]).is_empty());
        assert!(witnesses(&list(&["east/1"]), "east/2", &[]).is_empty(), "it replaces east");
        assert!(witnesses(&both, "north/1", &["east/1", "west/1"]).is_empty());
        assert_eq!(witnesses(&both, "south/1", &[]), ["east/1", "north/1"]);
        assert_eq!(witnesses(&both, "north/2", &[]), ["east/1"]);
        assert_eq!(witnesses(&both, "north/1", &["south/1"]), ["east/1"]);
    }

    #[test]
    fn a_pairing_that_was_cut_short_needs_the_others_again_until_it_is_settled() {
        let mut list = list(&["east/1"]);
        let joining = list.join(&west(), &id("north/1"), &sites(&["south/1"]));
        list.add(&west(), &joining.newcomers);
        assert_eq!(witnesses(&list, "north/1", &["south/1"]), ["east/1"]);
        assert_eq!(witnesses(&list, "south/1", &["north/1"]), ["east/1"]);
        list.add(&west(), &joining.settled());
        assert!(witnesses(&list, "south/1", &["north/1"]).is_empty());
    }

    #[test]
    fn a_site_stays_given_up_until_some_site_pairs_with_it_again() {
        let mut here = list(&["east/1", "north/1"]);
        here.give_up(|id, _| id.name.as_str() == "north");
        here.add(&west(), &sites(&["north/1"]));
        assert_eq!(here.members(), sites(&["east/1"]));
        assert_eq!(witnesses(&here, "north/1", &[]), ["east/1"]);
        for news in [sites(&["north/2"]), here.join(&west(), &id("north/1"), &sites(&[])).newcomers]
        {
            let mut told = here.clone();
            told.add(&west(), &news);
            assert_eq!(told.members().len(), 2, "{news:?}");
        }
    }

    #[test]
    fn a_name_alone_gives_way_to_its_authority_and_numbers_keep_their_order() {
        assert_eq!(list(&["north/unknown", "north/1", "west/1"]).members(), sites(&["north/1"]));
        let all = Vec::from_iter((0..6).map(Listing::from_number));
        assert!(all.is_sorted() && all.iter().map(|it| it.to_number()).eq(0..6));
    }
}
