//! Draws the operator's steps. Each seed has its own mix of them, and leaves some out altogether.
//!
//! Steps are drawn to suit what the sites last showed, since most commands on random names would
//! only be refused. Whether a step is allowed is still left to the sites.

mod comebacks;

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::ledger::{FlockName, SiteName};
use super::operator::Operator;
use super::sight::site_named;
use super::{FLOCKS, SITES};

const DRAWS: usize = 14;
const LOST_SITES_MAX: usize = 2;
/// How often a deed's commands are repeated after doing what its refusal advises.
const REPEATS_MAX: usize = 3;

/// Gives the steps of one deed, or `None` if nothing suits it now.
type Deed = fn(&mut Chooser, &Operator) -> Option<String>;

/// Each deed with its name, its usual weight, and the deeds that are most dangerous right after it.
pub type Deeds = &'static [(&'static str, Deed, u32, &'static str)];

pub use self::comebacks::DEEDS as COMEBACKS;

pub const DEEDS: Deeds = &[
    ("pair", Chooser::pair, 1, "move evacuate"),
    ("unpair", Chooser::unpair, 1, "restore failover"),
    ("give-up", Chooser::give_up, 1, "failover promote"),
    ("protect", Chooser::protect, 1, "absence failover"),
    ("copy", Chooser::copy, 2, "absence failover promote"),
    ("move", Chooser::move_one, 3, "move unpair restore down failover"),
    ("evacuate", Chooser::evacuate, 2, "evacuate unpair restore down failover"),
    ("failback", Chooser::fail_back, 1, "restore failover"),
    ("backup", Chooser::back_up, 1, "move evacuate"),
    ("restore", Chooser::restore, 2, "restore copy promote failover"),
    ("cut", Chooser::cut, 1, "move evacuate restart"),
    ("absence", Chooser::absence, 3, "move evacuate"),
    ("down", Chooser::stop_nodes, 1, "move failover"),
    ("restart", Chooser::restart, 1, "failover"),
    ("lose", Chooser::lose, 1, "give-up failover"),
    ("promote", Chooser::promote, 2, "restore move"),
    ("failover", Chooser::fail_over, 3, "failback restore rm move"),
    ("rm", Chooser::remove, 1, "restore promote"),
];

pub struct Chooser {
    rng: SmallRng,
    deeds: Deeds,
    /// This seed's weight for each.
    weights: Vec<u32>,
    /// Those of the last deed.
    sequels: &'static str,
    /// Whether this operator gives false words too.
    lies: bool,
    /// The one site that has three nodes, if any has.
    large: Option<SiteName>,
    queue: VecDeque<String>,
    draws_left: usize,
    last_step: String,
    repeats_left: usize,
    /// Where flocks may fail back from, and to.
    departures: Vec<(SiteName, SiteName)>,
}

impl Chooser {
    pub fn new(seed: u64, deeds: Deeds) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let weights = deeds.iter().map(|it| it.2 * rng.random_range(0..4)).collect();
        let large = rng.random_ratio(1, 5).then(|| SITES[rng.random_range(0..2)]);
        let (lies, (queue, last_step, departures)) = (rng.random_ratio(1, 4), Default::default());
        let mut chooser = Self {
            rng,
            deeds,
            weights,
            sequels: "absence",
            lies,
            large,
            queue,
            draws_left: DRAWS,
            last_step,
            repeats_left: 0,
            departures,
        };
        chooser.set_up();
        chooser
    }

    pub fn size_of(&self, site: SiteName) -> usize {
        if self.large == Some(site) { 3 } else { 1 }
    }

    /// East and west start with a flock each. The backups are from before the pairings, or after.
    fn set_up(&mut self) {
        let mut backups = Vec::from_iter(SITES.map(|site| format!("backup {site}")));
        self.enqueue("import east a; import west b; launch");
        self.queue.extend(backups.extract_if(.., |_| self.rng.random_ratio(1, 3)));
        self.enqueue("pair east west");
        let odds = self.rng.random_range(0..=4);
        for (a, b) in pairs().skip(1) {
            if self.rng.random_ratio(odds, 4) {
                self.enqueue(&format!("pair {a} {b}"));
            }
        }
        self.enqueue("copy east a west; await 10000; copy west b east; await 10000");
        self.queue.extend(backups);
    }

    fn enqueue(&mut self, steps: &str) {
        self.queue
            .extend(steps.split(';').map(str::trim).filter(|it| !it.is_empty()).map(Into::into));
    }

    pub fn next(&mut self, operator: &Operator) -> Option<String> {
        if let Some(steps) = self.follow_advice(operator) {
            operator.stage.note("advice followed", &steps);
            let later = std::mem::take(&mut self.queue);
            self.enqueue(&steps);
            self.queue.extend(later);
        }
        while self.queue.is_empty() {
            self.draws_left = self.draws_left.checked_sub(1)?;
            self.repeats_left = REPEATS_MAX;
            let mending = self.mend(operator).filter(|_| self.odds(1, 4));
            let deed = mending.or_else(|| (0..20).find_map(|_| self.draw(operator)));
            self.enqueue(&deed.unwrap_or_default());
            if self.odds(2, 3) {
                let pause = self.rng.random_range(0..3000);
                self.enqueue(&format!("sleep {pause}; launch"));
            }
        }
        let step = self.queue.pop_front()?;
        self.last_step.clone_from(&step);
        Some(step)
    }

    fn draw(&mut self, operator: &Operator) -> Option<String> {
        let is_sequel = self.odds(2, 3);
        let suits = |name| !is_sequel || self.sequels.split(' ').any(|it| it == name);
        let deeds = Vec::from_iter(
            self.deeds.iter().zip(self.weights.clone()).filter(|(it, _)| suits(it.0)),
        );
        let (_, deed, _, sequels) = deeds.choose_weighted(&mut self.rng, |it| it.1).ok()?.0;
        deed(self, operator).inspect(|_| self.sequels = sequels)
    }

    /// Does what the last refusal advises, if that is true or this operator lies, and repeats the command.
    fn follow_advice(&mut self, operator: &Operator) -> Option<String> {
        let (refusal, command) = (operator.refusal.as_deref()?, self.last_step.clone());
        if !["failover", "promote", "restore", "pair", "launch"]
            .iter()
            .any(|it| command.starts_with(it))
        {
            return None;
        }
        self.repeats_left = self.repeats_left.checked_sub(1)?;
        // A refused launch points to the jobs that it waits for.
        let jobs =
            operator.sights.values().filter(|_| command == "launch").flat_map(|it| &it.open_jobs);
        let texts = [refusal].into_iter().chain(jobs.filter_map(|job| job.error.as_deref()));
        let quoted = texts.flat_map(|text| text.split('`').skip(1).step_by(2));
        let advised = quoted.filter_map(|advice| {
            let words = advice.trim_start_matches("flockshift ").split(' ');
            self.steps_for(&Vec::from_iter(words), operator)
        });
        let advised = Vec::from_iter(advised);
        match advised.choose(&mut self.rng) {
            _ if command.starts_with("restore") && refusal.contains("--complete") => {
                Some(format!("{command} complete"))
            }
            steps => Some(format!("{}; sleep 1000; {command}", steps?)),
        }
    }

    fn steps_for(&mut self, advice: &[&str], operator: &Operator) -> Option<String> {
        match *advice {
            ["site", "unpair", at, other, "--force"] => {
                self.giving_up(site_named(at)?, site_named(other)?, operator)
            }
            ["site", "pair", a, b]
                if [a, b]
                    .iter()
                    .all(|it| site_named(it).is_some_and(|it| operator.site(it).is_up())) =>
            {
                Some(format!("pair {a} {b}"))
            }
            ["site", "resume", at, "--force"] => {
                let is_true = operator.taken_from(site_named(at)?).is_empty();
                (is_true || self.lies).then(|| format!("resume {at}"))
            }
            _ => None,
        }
    }

    fn odds(&mut self, chances: u32, of: u32) -> bool {
        self.rng.random_ratio(chances, of)
    }

    fn pick<T>(&mut self, all: impl IntoIterator<Item = T>) -> Option<T> {
        all.into_iter().choose(&mut self.rng)
    }

    /// Mostly long enough for the job, and at times so short that the next step meets it.
    fn awaiting(&mut self) -> String {
        format!("await {}", if self.odds(3, 4) { 15_000 } else { self.rng.random_range(0..2000) })
    }

    fn mend(&mut self, operator: &Operator) -> Option<String> {
        let down = SITES.iter().filter(|it| operator.machines(it).iter().any(|it| !it.is_up()));
        let heal = (!operator.cuts.is_empty()).then(|| "heal".into());
        self.pick(down.map(|site| format!("up {site}")).chain(heal))
    }

    fn pair(&mut self, operator: &Operator) -> Option<String> {
        let (a, b) =
            self.pick(working_pairs(operator).filter(|(a, b)| !is_paired(operator, a, b)))?;
        Some(format!("pair {a} {b}"))
    }

    fn unpair(&mut self, operator: &Operator) -> Option<String> {
        let (a, b) =
            self.pick(working_pairs(operator).filter(|(a, b)| is_paired(operator, a, b)))?;
        Some(if self.odds(1, 2) { format!("unpair {a} {b}") } else { format!("unpair {b} {a}") })
    }

    fn give_up(&mut self, operator: &Operator) -> Option<String> {
        let at = self.pick(working(operator))?;
        let other = self.pick(SITES.into_iter().filter(|it| *it != at))?;
        self.giving_up(at, other, operator)
    }

    /// An honest operator gives a site up only if it is lost, which one that is down may turn out to be.
    fn giving_up(&mut self, at: SiteName, other: SiteName, operator: &Operator) -> Option<String> {
        let step = format!("give-up {at} {other}");
        if operator.is_lost(other) || self.lies && self.odds(1, 2) {
            return Some(step);
        }
        (!operator.site(other).is_up() && may_lose(operator))
            .then(|| format!("lose {other}; {step}"))
    }

    /// A site that has a flock, the flock, and a site to send it to, after the step that pairs the two if need be.
    fn route(
        &mut self,
        operator: &Operator,
        is_home: bool,
    ) -> Option<(String, SiteName, FlockName, SiteName)> {
        let (from, flock) =
            self.pick(holders(operator, is_home).filter(|(it, _)| operator.sights[it].is_fresh))?;
        let is_bold = self.odds(1, 8);
        let suits = |to: &SiteName| *to != from && (is_bold || operator.sights[to].is_fresh);
        let to = self.pick(SITES.into_iter().filter(suits))?;
        let pairing = if is_paired(operator, from, to) {
            String::new()
        } else {
            format!("pair {from} {to};")
        };
        Some((pairing, from, flock, to))
    }

    fn protect(&mut self, operator: &Operator) -> Option<String> {
        let (pairing, from, flock, to) = self.route(operator, true)?;
        Some(format!("{pairing} protect {from} {flock} {to}; sleep 3000"))
    }

    fn copy(&mut self, operator: &Operator) -> Option<String> {
        let is_home = self.odds(3, 4);
        let (pairing, from, flock, to) = self.route(operator, is_home)?;
        let which = if is_home && self.odds(3, 4) { "" } else { "old" };
        Some(format!("{pairing} copy {from} {flock} {to} {which}; {}", self.awaiting()))
    }

    fn move_one(&mut self, operator: &Operator) -> Option<String> {
        let (pairing, from, flock, to) = self.route(operator, true)?;
        let when = self.pick(["ready", "complete"])?;
        Some(format!("{pairing} move {from} {flock} {to} {when}; {}", self.awaiting()))
    }

    fn evacuate(&mut self, operator: &Operator) -> Option<String> {
        let (pairing, from, _, to) = self.route(operator, true)?;
        self.departures.push((to, from));
        Some(format!("{pairing} evacuate {from} {to}; {}", self.awaiting()))
    }

    fn fail_back(&mut self, operator: &Operator) -> Option<String> {
        let (from, to) = self.departures.pop_if(|(from, _)| operator.sights[from].is_fresh)?;
        (!operator.is_lost(to))
            .then(|| format!("up {to}; sleep 3000; failback {from} {to}; {}", self.awaiting()))
    }

    fn back_up(&mut self, operator: &Operator) -> Option<String> {
        Some(format!("backup {}", self.pick(working(operator))?))
    }

    /// Of a large site, often on a node that has been down, and as the only one that is left.
    fn restore(&mut self, operator: &Operator) -> Option<String> {
        let site = self.some_site(operator).filter(|it| operator.site(it).has_backup())?;
        let machines = operator.machines(site);
        let stale = machines.iter().find(|it| !it.is_up()).copied();
        let machine = stale.or(self.pick(machines.iter().copied()))?;
        let is_alone = machines.len() > 1 && self.odds(1, 2);
        Some(format!("restore {} {}", machine.name, if is_alone { "alone" } else { "" }))
    }

    /// One that is not lost, and more often one that has a flock.
    fn some_site(&mut self, operator: &Operator) -> Option<SiteName> {
        let holders = [true, false].into_iter().flat_map(|it| holders(operator, it)).map(|it| it.0);
        self.pick(holders.chain(SITES).filter(|it| !operator.is_lost(it)))
    }

    fn cut(&mut self, operator: &Operator) -> Option<String> {
        let site = self.some_site(operator)?;
        match self.odds(1, 2) {
            true => Some(isolation(site)),
            false => Some(format!(
                "cut {site} {}",
                self.pick(SITES.into_iter().filter(|it| *it != site))?
            )),
        }
    }

    /// A site that has a copy misses what comes next, or one node of a large site does.
    fn absence(&mut self, operator: &Operator) -> Option<String> {
        let (site, _) =
            self.pick(holders(operator, false).filter(|it| operator.sights[it.0].is_fresh))?;
        let large = self
            .large
            .filter(|it| operator.machines(it).iter().filter(|it| it.is_up()).count() == 3);
        if let Some(large) = large.filter(|_| self.odds(1, 2)) {
            return Some(format!("down {large}3"));
        }
        let absence = if self.odds(3, 4) { format!("down {site}") } else { isolation(site) };
        (working(operator).count() > 2).then_some(absence)
    }

    /// `down` takes the machines with their guests, and `kill` only the nodes' processes.
    fn stop_nodes(&mut self, operator: &Operator) -> Option<String> {
        let (site, how) = (self.some_site(operator)?, self.pick(["down", "down", "kill"])?);
        let machines = operator.machines(site);
        if machines.len() > 1 && self.odds(2, 3) {
            return Some(format!("{how} {}", self.pick(machines)?.name));
        }
        (working(operator).count() > 2).then(|| format!("{how} {site}"))
    }

    fn restart(&mut self, operator: &Operator) -> Option<String> {
        let (site, how) = (self.some_site(operator)?, self.pick(["down", "kill"])?);
        Some(format!("{how} {site}; sleep {}; up {site}", self.rng.random_range(0..12_000)))
    }

    fn lose(&mut self, operator: &Operator) -> Option<String> {
        let site = self.some_site(operator)?;
        may_lose(operator).then(|| format!("lose {site}"))
    }

    /// An honest operator forces it only when no other site that is up may run the flock.
    fn promote(&mut self, operator: &Operator) -> Option<String> {
        let (at, flock) =
            self.pick(holders(operator, false).filter(|(it, _)| operator.sights[it].is_fresh))?;
        let is_forced = self.odds(1, 2) && (self.lies || operator.rivals(at, flock).is_empty());
        Some(format!("promote {at} {flock} {}", if is_forced { "force" } else { "" }))
    }

    /// At a site that has a copy, of the site that it takes for the home. That one fails first, unless the
    /// operator lies. A standby that was down returns only then, so it has missed what happened meanwhile.
    fn fail_over(&mut self, operator: &Operator) -> Option<String> {
        let claim = |(at, flock)| (at, operator.sights[&at].flocks[flock].1);
        let claims =
            Vec::from_iter(holders(operator, false).map(claim).filter(|(at, home)| at != home));
        let weight = |(at, home): &(SiteName, SiteName)| {
            let is_behind = !operator.sights[at].is_fresh
                || !FLOCKS.iter().any(|it| operator.sights[home].is_home(it));
            if is_behind { 6 } else { 1 }
        };
        let &(at, lost) = claims.choose_weighted(&mut self.rng, weight).ok()?;
        let disaster = if self.lies && self.odds(1, 2) {
            self.pick([isolation(lost), format!("cut {lost} {at}"), String::new()])?
        } else if may_lose(operator) && self.odds(1, 4) {
            format!("lose {lost}")
        } else {
            format!("{} {lost}", self.pick(["down", "down", "kill"])?)
        };
        let rivals = claims.iter().filter(|it| it.1 == lost && it.0 != at);
        let rival = self.pick(rivals).filter(|_| self.odds(1, 3));
        let rival = rival.map_or(String::new(), |(rival, _)| format!(",{rival}"));
        let haste = if self.odds(1, 4) { "even-if-up" } else { "" };
        let pause = if haste.is_empty() || self.lies { "" } else { "sleep 8000" };
        let comeback =
            if self.odds(1, 5) { format!("cut {lost} {at}; up {lost}") } else { String::new() };
        self.departures.push((at, lost));
        Some(format!(
            "{disaster}; up {at}; {pause}; failover {lost} {at}{rival} {haste}; {comeback}"
        ))
    }

    fn remove(&mut self, operator: &Operator) -> Option<String> {
        let (is_home, step) = self.pick([(true, "stop"), (true, "rm"), (false, "rm")])?;
        let (at, flock) = self.pick(holders(operator, is_home))?;
        Some(format!("{step} {at} {flock}"))
    }
}

fn pairs() -> impl Iterator<Item = (SiteName, SiteName)> {
    (0..SITES.len()).flat_map(|at| SITES[at + 1..].iter().map(move |b| (SITES[at], *b)))
}

fn isolation(site: SiteName) -> String {
    SITES.iter().filter(|it| **it != site).map(|other| format!("cut {site} {other};")).collect()
}

fn working(operator: &Operator) -> impl Iterator<Item = SiteName> {
    SITES.into_iter().filter(|it| operator.sights[it].is_fresh)
}

fn working_pairs(operator: &Operator) -> impl Iterator<Item = (SiteName, SiteName)> {
    pairs().filter(|(a, b)| operator.sights[a].is_fresh && operator.sights[b].is_fresh)
}

fn is_paired(operator: &Operator, a: SiteName, b: SiteName) -> bool {
    operator.sights[a].partners.contains(b) && operator.sights[b].partners.contains(a)
}

fn may_lose(operator: &Operator) -> bool {
    SITES.iter().filter(|it| operator.is_lost(it)).count() < LOST_SITES_MAX
}

/// The sites that last showed a flock as living there, or else those that showed a copy of it.
fn holders(operator: &Operator, is_home: bool) -> impl Iterator<Item = (SiteName, FlockName)> {
    let all = SITES.into_iter().flat_map(|site| FLOCKS.map(|flock| (site, flock)));
    all.filter(move |(site, flock)| {
        let sight = &operator.sights[site];
        !operator.is_lost(site)
            && sight.flocks.contains_key(flock)
            && sight.is_home(flock) == is_home
    })
}
