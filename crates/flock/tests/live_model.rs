//! An exhaustive search of one live move of two guests, around the hand-over functions that ship.
//!
//! Each action is one catalog transaction, one letter, or one step of a host's agent. Letters stay in
//! the network for good. Agents notice the catalog late, restart, and lose their QEMUs at any point.
//! A guest's **age** counts what it has done. Its disk has the age at which it last wrote.

use std::collections::BTreeSet;

use flock::handover::{Arrival, Ask, Departure, Standing};
use format::Name;
use stateright::{Checker, Model, Property};

const EAST: usize = 0;
const WEST: usize = 1;
const AGE_MAX: u8 = 2;

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Break {
    Nothing,
    /// The source hands over as soon as the disks are fenced.
    GiveUnloaded,
    /// An agent that restarts lets any paused guest go on.
    RunFromTransit,
    /// The source gives its transits up at the hand-over, and not once it has been answered.
    KillEarly,
    /// The destination takes the flock without asking its hosts.
    TakeUnconfirmed,
    /// QEMU obeys its other master at any time.
    NoLatch,
}

struct Move(Break);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Qemu {
    Absent,
    Receiving,
    Paused(u8),
    Running(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stream {
    Open,
    /// QEMU has written the last pages, of this age.
    Ended(u8),
    /// It has been latched, and they have left.
    Closed(u8),
    Confirmed,
    Void,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Guest {
    qemus: [Qemu; 2],
    stream: Stream,
    /// The agent has the disks, as far as the catalog is concerned.
    attached: [bool; 2],
    disk: u8,
    /// The greatest age that anyone outside has seen.
    seen: u8,
    has_booted: bool,
    /// Its own host failed, at a time when no other had the guest.
    may_boot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    standings: [Standing; 2],
    departure: Departure,
    arrival: Arrival,
    letters: Vec<Ask>,
    reports: Vec<Arrival>,
    transits: [bool; 2],
    assigned: [bool; 2],
    has_paused: bool,
    guests: [Guest; 2],
    faults: u8,
    wrongs: BTreeSet<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Withdraw,
    Give,
    Keep,
    Send,
    Deliver(usize, bool),
    Hear(usize),
    Launch(usize),
    GiveUpTransits(usize),
    Agent(usize, usize, Step),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Work,
    Park,
    Latch,
    /// By another master, such as libvirt.
    Resume,
    /// By the agent, or by the job's runner if the agent is slow.
    Fence,
    Load,
    Confirm,
    Start,
    Reap,
    Restart,
    Die,
}

fn name(site: usize) -> Name {
    Name::new(["east", "west"][site]).unwrap()
}

fn post<T: PartialEq>(set: &mut Vec<T>, message: T) {
    if !set.contains(&message) {
        set.push(message);
    }
}

impl Move {
    fn job(&self, state: &mut State, action: Action) -> Option<()> {
        let is_holding = state.departure == Departure::Holding;
        match action {
            Action::Withdraw if is_holding && !state.has_paused => {
                (state.assigned[EAST], state.has_paused) = (false, true);
            }
            Action::Give if state.has_paused => {
                let is_ready = |guest: &Guest| {
                    let is_loaded = guest.stream == Stream::Confirmed;
                    !guest.attached[EAST] && (is_loaded || self.0 == Break::GiveUnloaded)
                };
                state.guests.iter().all(is_ready).then_some(())?;
                state.departure.give(&mut state.standings[EAST], &name(WEST)).then_some(())?;
            }
            Action::Keep => state.departure.keep().then_some(())?,
            Action::Send => {
                post(&mut state.letters, state.departure.ask(Some(&state.standings[EAST])));
            }
            Action::Deliver(letter, able) => {
                let has_all = state.guests.iter().all(|guest| guest.qemus[WEST] != Qemu::Absent);
                let able = able && (has_all || self.0 == Break::TakeUnconfirmed);
                let (ask, standing) = (&state.letters[letter], &mut state.standings[WEST]);
                state.arrival = Arrival::answer(Some(state.arrival), ask, standing, able);
                post(&mut state.reports, state.arrival);
            }
            Action::Hear(report) => {
                let standing = Some(&mut state.standings[EAST]);
                _ = state.departure.hear(state.reports[report], standing, &name(EAST));
            }
            Action::Launch(site) if state.standings[site].live && !state.assigned[site] => {
                (site == WEST || state.departure == Departure::Kept).then_some(())?;
                (state.assigned[site], state.transits[site]) = (true, false);
            }
            Action::GiveUpTransits(site) => {
                let is_over = match (site, &state.departure) {
                    (WEST, _) => state.arrival == Arrival::Refused,
                    (_, Departure::Holding) => false,
                    (_, Departure::Given(_)) => self.0 == Break::KillEarly,
                    (_, Departure::Taken) => true,
                    (_, Departure::Kept) => state.assigned[EAST],
                };
                state.transits[site] &= !is_over;
            }
            _ => return None,
        }
        Some(())
    }

    fn agent(&self, state: &mut State, site: usize, guest: usize, step: Step) -> Option<()> {
        let (is_assigned, has_transit) = (state.assigned[site], state.transits[site]);
        let guest = &mut state.guests[guest];
        let qemu = guest.qemus[site];
        match (step, qemu) {
            // Without its disks a guest still computes, until it next writes.
            (Step::Work, Qemu::Running(age)) if age < AGE_MAX => {
                if guest.attached[site] {
                    if age < guest.disk {
                        state.wrongs.insert("its disk is newer than its memory");
                    }
                    guest.disk = age + 1;
                }
                if age < guest.seen && !guest.has_booted {
                    state.wrongs.insert("it went back in time");
                }
                (guest.qemus[site], guest.seen) = (Qemu::Running(age + 1), age + 1);
            }
            (Step::Park, Qemu::Running(age)) if site == EAST && state.has_paused => {
                guest.qemus[EAST] = Qemu::Paused(age);
                if guest.stream == Stream::Open {
                    guest.stream = Stream::Ended(age);
                }
            }
            (Step::Latch, Qemu::Paused(_)) if site == EAST => {
                let Stream::Ended(age) = guest.stream else { return None };
                guest.stream = Stream::Closed(age);
            }
            (Step::Resume, Qemu::Paused(age)) => {
                if site == EAST && matches!(guest.stream, Stream::Ended(_) | Stream::Void) {
                    guest.stream = Stream::Void;
                } else if self.0 != Break::NoLatch {
                    return None;
                }
                guest.qemus[site] = Qemu::Running(age);
            }
            (Step::Fence, _) if !is_assigned => guest.attached[site] = false,
            (Step::Load, Qemu::Receiving) => {
                let Stream::Closed(age) = guest.stream else { return None };
                guest.qemus[WEST] = Qemu::Paused(age);
            }
            (Step::Confirm, Qemu::Paused(_)) if site == WEST && guest.stream != Stream::Void => {
                guest.stream = Stream::Confirmed;
            }
            (Step::Start, _) if is_assigned => {
                guest.attached[site] = true;
                guest.qemus[site] = match qemu {
                    Qemu::Paused(age) | Qemu::Running(age) => Qemu::Running(age),
                    Qemu::Absent | Qemu::Receiving => {
                        guest.has_booted = true;
                        Qemu::Running(guest.disk)
                    }
                };
            }
            (Step::Reap, _) if !is_assigned && !has_transit => guest.qemus[site] = Qemu::Absent,
            (Step::Restart | Step::Die, _) if state.faults == 0 => {
                state.faults += 1;
                if guest.stream != Stream::Confirmed {
                    guest.stream = Stream::Void;
                }
                guest.qemus[site] = match (step, qemu) {
                    (Step::Restart, Qemu::Paused(age)) if self.0 == Break::RunFromTransit => {
                        Qemu::Running(age)
                    }
                    (Step::Restart, _) => qemu,
                    _ => {
                        guest.may_boot = site == EAST || state.arrival == Arrival::Taken;
                        Qemu::Absent
                    }
                };
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Move {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founded = Standing::founded(&name(EAST));
        let guest = Guest {
            qemus: [Qemu::Running(0), Qemu::Receiving],
            stream: Stream::Open,
            attached: [true, false],
            disk: 0,
            seen: 0,
            has_booted: false,
            may_boot: false,
        };
        vec![State {
            standings: [founded.clone(), Standing::heard_of(founded.term)],
            departure: Departure::Holding,
            arrival: Arrival::Expected,
            letters: Vec::new(),
            reports: Vec::new(),
            transits: [true; 2],
            assigned: [true, false],
            has_paused: false,
            guests: [guest.clone(), guest],
            faults: 0,
            wrongs: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        actions.extend([Action::Withdraw, Action::Give, Action::Keep, Action::Send]);
        for letter in 0..state.letters.len() {
            actions.extend([true, false].map(|able| Action::Deliver(letter, able)));
        }
        actions.extend((0..state.reports.len()).map(Action::Hear));
        for site in [EAST, WEST] {
            actions.extend([Action::Launch(site), Action::GiveUpTransits(site)]);
            for step in [Work, Park, Latch, Resume, Fence, Load, Confirm, Start, Reap, Restart, Die]
            {
                actions.extend([0, 1].map(|guest| Action::Agent(site, guest, step)));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Agent(site, guest, step) => self.agent(&mut state, site, guest, step)?,
            _ => self.job(&mut state, action)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn all_run(state: &State, site: usize) -> bool {
            let runs = |guest: &Guest| matches!(guest.qemus[site], Qemu::Running(_));
            state.guests.iter().all(|guest| runs(guest) && !guest.has_booted)
        }
        vec![
            Property::<Self>::always("one guest", |_, state| {
                let runs =
                    |site| state.guests.iter().any(|g| matches!(g.qemus[site], Qemu::Running(_)));
                !(runs(EAST) && runs(WEST)) && state.wrongs.is_empty()
            }),
            Property::<Self>::always("only its own host loses it", |_, state| {
                state.guests.iter().all(|guest| !guest.has_booted || guest.may_boot)
            }),
            Property::<Self>::sometimes("they arrive", |_, state| all_run(state, WEST)),
            Property::<Self>::sometimes("they come back after a refusal", |_, state| {
                state.standings[EAST].term.moves == 2 && all_run(state, EAST)
            }),
        ]
    }
}

#[test]
fn a_guest_runs_once_and_goes_on_from_where_it_was() {
    let checker = Move(Break::Nothing).checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_guard_is_needed() {
    for (broken, property) in [
        (Break::GiveUnloaded, "one guest"),
        (Break::RunFromTransit, "one guest"),
        (Break::NoLatch, "one guest"),
        (Break::KillEarly, "only its own host loses it"),
        (Break::TakeUnconfirmed, "only its own host loses it"),
    ] {
        let finish = stateright::HasDiscoveries::AnyOf([property].into());
        Move(broken)
            .checker()
            .finish_when(finish)
            .spawn_bfs()
            .join()
            .assert_any_discovery(property);
    }
}
