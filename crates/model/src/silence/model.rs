//! Every timing of a few outages, cuts and pauses around one failover, second by second.
//!
//! East keeps the real [`Pulse`], and west the real [`Silence`]. The operator gives the word only while east is down.
//! West may begin to watch at any time before that, and may promote at any time that the rules allow. No letter
//! fences east, so only its own question can keep it from writing.

use std::collections::{BTreeSet, HashSet};

use format::Name;

use super::*;
use crate::outage::{self, BEAT_PERIOD, Pulse};

const SECOND: Duration = Duration::from_secs(1);
const END: Time = Duration::from_secs(24);

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    /// A return only starts the silence again.
    EndingTheWord,
    /// West counts the time in which it was paused itself.
    OwnGaps,
    /// It counts silence from before the word.
    WaitingAfterTheWord,
}

/// At most so many of each.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Faults {
    outages: u8,
    cuts: u8,
    pauses: u8,
    /// East's outages end its link node. Otherwise that is only paused, and measures the gap.
    is_restart: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    Open,
    /// East can call west.
    OneWay,
    Cut,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    left: Faults,
    link: Link,
    /// For how long, up to the gap that east is sure to notice.
    east_down: Option<Duration>,
    last_beat: Time,
    /// Its link node has started since then.
    has_restarted: bool,
    must_ask: bool,
    is_west_paused: bool,
    silence: Option<Silence>,
    returns: u64,
    word: Option<Word>,
    is_promoted: bool,
    /// East has been back within that gap, between the word and the promotion, which no rule covers for a pause behind a cut.
    was_brief: bool,
}

impl World {
    /// With each set of things that can happen within a second.
    fn choices(self, now: Time) -> Vec<Self> {
        let events: [fn(Self, Time) -> Option<Self>; 6] = [
            |mut it, _| {
                match it.east_down.take() {
                    Some(time) => {
                        it.has_restarted = it.left.is_restart;
                        it.was_brief |=
                            it.word.is_some() && !it.is_promoted && time < outage::GAP_MAX
                    }
                    None => it.east_down = Some(Duration::ZERO),
                }
                it.left.outages = it.left.outages.checked_sub(it.east_down.is_some().into())?;
                Some(it)
            },
            |it, _| it.toggle(Link::Cut),
            |it, _| it.toggle(Link::OneWay),
            |mut it, _| {
                it.is_west_paused ^= true;
                it.left.pauses = it.left.pauses.checked_sub(it.is_west_paused.into())?;
                Some(it)
            },
            |it, now| it.silence.is_none().then(|| Self { silence: Some(Silence::new(now)), ..it }),
            |it, now| {
                let may = it.word.is_none() && it.east_down.is_some() && !it.is_west_paused;
                let word = Some(Word { returns: it.returns, given: Some(now) });
                (may && it.silence.is_some()).then_some(Self { word, ..it })
            },
        ];
        events.into_iter().fold(vec![self], |mut all, event| {
            all.extend(Vec::from_iter(all.iter().filter_map(|it| event(it.clone(), now))));
            all
        })
    }

    fn toggle(mut self, fault: Link) -> Option<Self> {
        self.link = if self.link == Link::Open { fault } else { Link::Open };
        self.left.cuts = self.left.cuts.checked_sub((self.link == fault).into())?;
        Some(self)
    }

    /// Returns whether east writes.
    fn run_east(&mut self, now: Time, partners: &BTreeSet<Name>) -> bool {
        if let Some(time) = &mut self.east_down {
            *time = outage::GAP_MAX.min(*time + SECOND);
            return false;
        }
        let has_restarted = std::mem::take(&mut self.has_restarted);
        if has_restarted || now >= self.last_beat + BEAT_PERIOD {
            let mut pulse = Pulse::default();
            pulse.beat((!has_restarted).then(|| now - self.last_beat), partners);
            (self.last_beat, self.must_ask) = (now, self.must_ask || !pulse.unheard.is_empty());
        }
        if self.must_ask && self.link != Link::Cut && !self.is_west_paused && !self.is_promoted {
            (self.returns, self.must_ask) = (self.returns + 1, false);
        }
        !self.must_ask
    }

    /// Returns whether west may promote.
    fn run_west(&mut self, now: Time, without: Without) -> bool {
        let Some(silence) = &mut self.silence else { return false };
        if !self.is_west_paused || without == Without::OwnGaps {
            silence.reach_own_site(now, self.returns);
        }
        if self.is_west_paused {
            return false;
        }
        let word = self.word.map(|word| match without {
            Without::EndingTheWord => Word { returns: self.returns, ..word },
            Without::WaitingAfterTheWord => Word { given: None, ..word },
            _ => word,
        });
        // An answer takes a while, so the site can have come back since the last.
        let is_down = word.is_some_and(|word| silence.is_down(word, now));
        if self.east_down.is_none() && self.link == Link::Open {
            silence.hear_able(Time::ZERO, now);
        }
        is_down
    }
}

#[derive(Default)]
struct Found {
    has_two_writers: bool,
    has_two_unexcused: bool,
    /// From the word to a promotion.
    least_wait: Option<Duration>,
}

fn search(left: Faults, without: Without) -> Found {
    let (partners, mut found) = (&[Name::new("west").unwrap()].into(), Found::default());
    let mut worlds = HashSet::from([World {
        left,
        link: Link::Open,
        east_down: None,
        last_beat: Time::ZERO,
        has_restarted: false,
        must_ask: false,
        is_west_paused: false,
        silence: None,
        returns: 0,
        word: None,
        is_promoted: false,
        was_brief: false,
    }]);
    for now in (1..=END.as_secs()).map(Time::from_secs) {
        for mut world in std::mem::take(&mut worlds).into_iter().flat_map(|it| it.choices(now)) {
            if world.run_east(now, partners) && world.is_promoted {
                found.has_two_writers = true;
                found.has_two_unexcused |= !world.was_brief;
                continue;
            }
            if !world.is_promoted && world.run_west(now, without) {
                let wait = world.word.and_then(|word| Some(now - word.given?));
                found.least_wait = found.least_wait.into_iter().chain(wait).min();
                let word = Some(Word { returns: 0, given: None });
                worlds.insert(World { is_promoted: true, silence: None, word, ..world.clone() });
            }
            worlds.insert(world);
        }
    }
    found
}

#[test]
fn a_site_that_stays_down_for_its_failover_or_a_whole_gap_never_writes_beside_its_standby() {
    let faults = Faults { outages: 1, cuts: 1, pauses: 0, is_restart: false };
    let found = search(faults, Without::Nothing);
    assert!(!found.has_two_unexcused);
    assert!(found.has_two_writers, "the manual's limit of a brief pause behind a cut has gone");
    assert_eq!(found.least_wait, Some(PATIENCE));
    for without in [Without::EndingTheWord, Without::WaitingAfterTheWord] {
        assert!(search(faults, without).has_two_unexcused, "{without:?}");
    }
}

#[test]
fn no_restart_is_too_brief_even_behind_a_cut() {
    let faults = Faults { outages: 1, cuts: 1, pauses: 0, is_restart: true };
    assert!(!search(faults, Without::Nothing).has_two_writers);
    assert!(search(faults, Without::EndingTheWord).has_two_writers);
}

#[test]
fn with_the_link_up_no_outage_is_too_brief() {
    for is_restart in [false, true] {
        let faults = Faults { outages: 1, cuts: 0, pauses: 1, is_restart };
        assert!(!search(faults, Without::Nothing).has_two_writers);
        let twice = Faults { outages: 2, pauses: 0, ..faults };
        assert!(!search(twice, Without::Nothing).has_two_writers);
        assert!(is_restart || search(faults, Without::OwnGaps).has_two_writers);
    }
}
