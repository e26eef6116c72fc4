//! An exhaustive search of the rules in [`crate::named`]: one write's chunk, a host that may die, a
//! fold, a renewal of the hold and three cycles of collection.

use stateright::{Checker, Model, Property};

const FLOOR_MAX: u64 = 3;
const KEPT: &str = "a chunk that a journal or a root names is stored";

/// A rule left out, to show that the search notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    Nothing,
    FoldForgetsWritesUnderWay,
    FoldIgnoresARenewal,
    RenewalKeepsTheTicket,
    RenewalDoesNotFence,
    RenewalRaisesNoStamps,
    WriterIgnoresARenewal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Write {
    #[default]
    Unbegun,
    Begun,
    Stored,
    Applied,
    Journalled,
    Folded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Renewal {
    floor: u64,
    ticket: u64,
    has_read: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// The floor that a new hold gets.
    fresh: u64,
    hold: Option<u64>,
    ticket: u64,
    stamp: Option<u64>,
    /// A cycle has listed the holds and pins, and will delete what is stamped below this.
    sweep: Option<u64>,
    grant: Option<u64>,
    write: Write,
    write_floor: u64,
    /// The ticket and the hold as the writer last saw them.
    known: (u64, Option<u64>),
    is_open: bool,
    /// The hold as a fold that stores nothing for the write saw it.
    fold: Option<u64>,
    renewal: Option<Renewal>,
}

impl Broken {
    fn host_steps(self, now: &World, when: &mut impl FnMut(bool, &dyn Fn(&mut World))) {
        when(true, &|w| (w.hold, w.grant) = (w.hold.or(Some(w.fresh)), Some(w.fresh)));
        if let (Write::Unbegun, Some(grant)) = (now.write, now.grant) {
            when(true, &|w| (w.write, w.write_floor) = (Write::Begun, grant));
        }
        when(now.write == Write::Begun, &|w| {
            (w.write, w.stamp) = (Write::Stored, Some(w.write_floor));
        });
        when(now.write == Write::Stored, &|w| w.write = Write::Applied);
        let journal = |w: &mut World| {
            if w.known.1 > Some(w.write_floor) && self != Self::WriterIgnoresARenewal {
                w.stamp = w.stamp.max(w.known.1);
            }
            w.write = Write::Journalled;
        };
        when(!now.is_open && now.ticket < 4, &|w| {
            w.is_open = w.known.0 == w.ticket;
            // A new segment is filled before it is listed.
            if w.is_open && w.write == Write::Applied {
                journal(w);
            }
            w.ticket += u64::from(w.is_open);
            w.known = (w.ticket, w.hold);
        });
        when(now.write == Write::Applied && now.is_open, &journal);

        // A fold that stops short of the write.
        let counted = match self {
            Self::FoldForgetsWritesUnderWay => Write::Applied..Write::Folded,
            _ => Write::Begun..Write::Folded,
        };
        for grant in [None, now.grant] {
            let in_use = counted.contains(&now.write).then_some(now.write_floor);
            let needed = in_use.into_iter().chain(grant).min();
            when(true, &|w| (w.grant, w.hold) = (grant, crate::named::moved(w.hold, needed)));
        }
        // One that takes it in.
        let is_unfolded = (Write::Applied..Write::Folded).contains(&now.write);
        when(is_unfolded, &|w| w.fold = w.hold.filter(|hold| *hold <= w.write_floor));
        let may_commit = now.fold == now.hold || self == Self::FoldIgnoresARenewal;
        when(now.fold.is_some() && may_commit, &|w| (w.write, w.fold) = (Write::Folded, None));
    }

    fn renewal_steps(self, now: &World, when: &mut impl FnMut(bool, &dyn Fn(&mut World))) {
        when(now.hold.is_some_and(|hold| hold < now.fresh), &|w| {
            w.renewal = Some(Renewal { floor: w.fresh, ticket: w.ticket, has_read: false });
        });
        let Some(renewal) = now.renewal else { return };
        when(!renewal.has_read, &|w| {
            w.is_open &= self == Self::RenewalDoesNotFence;
            if w.write == Write::Journalled && self != Self::RenewalRaisesNoStamps {
                w.stamp = w.stamp.map(|stamp| stamp.max(renewal.floor));
            }
            w.renewal = Some(Renewal { has_read: true, ..renewal });
        });
        when(renewal.has_read && renewal.ticket == now.ticket, &|w| {
            (w.hold, w.renewal) = (crate::named::moved(w.hold, Some(renewal.floor)), None);
            w.ticket += u64::from(self != Self::RenewalKeepsTheTicket);
        });
    }
}

impl Model for Broken {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, now: &World, successors: &mut Vec<World>) {
        let mut when = |enabled: bool, step: &dyn Fn(&mut World)| {
            if enabled {
                let mut world = now.clone();
                step(&mut world);
                successors.push(world);
            }
        };
        self.host_steps(now, &mut when);
        self.renewal_steps(now, &mut when);
        when(now.fresh < FLOOR_MAX, &|w| {
            w.fresh += 1;
            w.sweep = (w.write != Write::Folded).then(|| w.hold.unwrap_or(w.fresh));
        });
        when(now.stamp.is_some() && now.stamp < now.sweep, &|w| w.stamp = None);
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(KEPT, |_, w: &World| {
            w.write < Write::Journalled || w.stamp.is_some()
        })]
    }
}

#[test]
fn no_named_chunk_is_collected_and_each_rule_is_needed() {
    use Broken::*;
    let checker = Nothing.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
    for broken in [
        FoldForgetsWritesUnderWay,
        FoldIgnoresARenewal,
        RenewalKeepsTheTicket,
        RenewalDoesNotFence,
        RenewalRaisesNoStamps,
        WriterIgnoresARenewal,
    ] {
        assert!(broken.checker().spawn_bfs().join().discovery(KEPT).is_some(), "{broken:?}");
    }
}
