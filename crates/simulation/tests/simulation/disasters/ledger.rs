//! Every write, and every false word of the operator's: all that the two promises are judged by.
//!
//! A write replaces a disk's first block with its own number, and its parent is the number that was
//! there. So one block says which writes a state of the flock has: that one and all its ancestors.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::FLOCKS;

pub type SiteName = &'static str;
pub type FlockName = &'static str;

#[derive(Default)]
struct Write {
    flock: FlockName,
    /// `None` for what was imported.
    parent: Option<usize>,
    site: SiteName,
    /// How many writes had been issued when this one was confirmed.
    confirmed_at: Option<usize>,
    /// Its site was [belied](Ledger::belied) while it was under way.
    is_belied: bool,
    /// The loss of a site, a restore or a deletion may have taken it.
    is_forfeit: bool,
}

/// A move that was asked for, whatever came of it.
pub struct Move {
    pub flock: FlockName,
    pub from: SiteName,
    pub to: SiteName,
    /// How many writes had been issued when it was seen to be over.
    pub ended_at: Option<usize>,
}

pub struct Ledger {
    writes: Vec<Write>,
    pub moves: Vec<Move>,
    /// Sites that the operator has falsely said to be without a flock. Only they may be a second writer of it.
    pub belied: BTreeSet<(FlockName, SiteName)>,
}

impl Ledger {
    /// Each flock's first write is its import, whose number is its place in [`FLOCKS`].
    pub fn new() -> Self {
        let import = |flock| Write { flock, ..Write::default() };
        Self { writes: FLOCKS.map(import).into(), moves: Vec::new(), belied: BTreeSet::new() }
    }

    pub fn now(&self) -> usize {
        self.writes.len()
    }

    pub fn flock_of(&self, write: usize) -> Option<FlockName> {
        self.writes.get(write).map(|it| it.flock)
    }

    pub fn issue(&mut self, site: SiteName, parent: usize) -> usize {
        let (flock, parent) = (self.writes[parent].flock, Some(parent));
        let is_belied = self.belied.contains(&(flock, site));
        self.writes.push(Write { flock, parent, site, is_belied, ..Write::default() });
        self.writes.len() - 1
    }

    /// Fails if another site has confirmed a write between this one and the one `before` it on the
    /// same connection. No hand-over can lie between those two. Returns whether a false word excuses that.
    pub fn confirm(&mut self, write: usize, before: Option<usize>) -> Result<bool> {
        self.writes[write].confirmed_at = Some(self.now());
        let Write { flock, site, .. } = self.writes[write];
        self.writes[write].is_belied |= self.belied.contains(&(flock, site));
        let since = before.and_then(|before| self.writes[before].confirmed_at).unwrap_or(write);
        let is_rival = |it: &&Write| {
            it.flock == flock && it.site != site && it.confirmed_at.is_some_and(|at| at <= write)
        };
        let mut is_excused = false;
        for rival in self.writes[since..write].iter().filter(is_rival) {
            if !(rival.is_belied || self.writes[write].is_belied) {
                bail!("two writers: {site} and {} both confirm writes of {flock}", rival.site);
            }
            is_excused = true;
        }
        Ok(is_excused)
    }

    /// A false word about a site also excuses those that it may still hand the flock to.
    pub fn belie(&mut self, flock: FlockName, site: SiteName) {
        if self.belied.insert((flock, site)) {
            let open = self.moves.iter().filter(|it| it.ended_at.is_none());
            let onward = open.filter(|it| (it.flock, it.from) == (flock, site)).map(|it| it.to);
            Vec::from_iter(onward).into_iter().for_each(|to| self.belie(flock, to));
        }
    }

    pub fn begin_move(&mut self, flock: FlockName, from: SiteName, to: SiteName) {
        self.moves.push(Move { flock, from, to, ended_at: None });
        if self.belied.contains(&(flock, from)) {
            self.belie(flock, to);
        }
    }

    /// Gives up the writes that may be only at `site`: those that it made, or was handed by a move.
    pub fn forfeit(&mut self, flock: FlockName, site: SiteName) {
        let mut sources = BTreeSet::from([(site, self.now())]);
        for moved in self.moves.iter().rev().filter(|it| it.flock == flock) {
            if sources.iter().any(|(site, _)| *site == moved.to) {
                sources.insert((moved.from, moved.ended_at.unwrap_or(self.now())));
            }
        }
        let is_held = |(number, write): &(usize, &Write)| {
            write.flock == flock
                && sources.iter().any(|(site, until)| write.site == *site && number < until)
        };
        let held = self.writes.iter().enumerate().filter(is_held).map(|(number, _)| number);
        for number in self.with_ancestors(held.collect()) {
            self.writes[number].is_forfeit = true;
        }
    }

    fn with_ancestors(&self, mut writes: BTreeSet<usize>) -> BTreeSet<usize> {
        for (number, write) in self.writes.iter().enumerate().rev() {
            if writes.contains(&number) {
                writes.extend(write.parent);
            }
        }
        writes
    }

    /// The confirmed writes of a flock that these states lack, and that nothing excuses, with their sites.
    pub fn missing(&self, flock: FlockName, states: &BTreeSet<usize>) -> Vec<(usize, SiteName)> {
        let kept = self.with_ancestors(states.clone());
        let is_missing = |(number, it): &(usize, &Write)| {
            it.flock == flock
                && it.confirmed_at.is_some()
                && !it.is_forfeit
                && !kept.contains(number)
        };
        self.writes.iter().enumerate().filter(is_missing).map(|(at, it)| (at, it.site)).collect()
    }
}

#[test]
fn a_false_word_excuses_only_the_site_that_it_was_about() {
    let overlap = |belied| {
        let mut ledger = Ledger::new();
        ledger.belie(FLOCKS[0], belied);
        let mut write = |site, parent, before| {
            let write = ledger.issue(site, parent);
            ledger.confirm(write, before).map(|_| write)
        };
        let first = write("north", 0, None).unwrap();
        write("west", 0, None).unwrap();
        write("north", first, Some(first))
    };
    assert!(overlap("east").is_err());
    assert!(overlap("north").is_ok());
}

#[test]
fn a_lost_site_excuses_only_the_writes_that_it_had() {
    let mut ledger = Ledger::new();
    let [at_east, at_west] = ["east", "west"].map(|site| ledger.issue(site, 0));
    ledger.confirm(at_east, None).unwrap();
    ledger.confirm(at_west, None).unwrap();
    ledger.forfeit(FLOCKS[0], "east");
    assert_eq!(ledger.missing(FLOCKS[0], &[0].into()), [(at_west, "west")]);
    assert_eq!(ledger.missing(FLOCKS[0], &[at_west].into()), []);
}
