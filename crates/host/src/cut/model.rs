//! Every interleaving of the shipped machines with a chain of writes that goes round the hosts,
//! each beginning after the last has finished. Messages are reordered and delayed without limit,
//! and a few faults strike anywhere.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::machine::{Action, Coordinator, Event, Participant, Ticket};

/// How many of the chain's writes a host had applied.
type Position = u8;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    /// A host that gave up still answers the release.
    SilentGiveUp,
    /// A restarted host numbers its holds from the same start.
    ReusedTickets,
}

struct Cut {
    hosts: usize,
    writes: u8,
    faults: u8,
    flaw: Flaw,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Request(Action<Position, String>),
    Answer(usize, Event<Position, String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    coordinator: Coordinator<Position>,
    hosts: Vec<Participant<Position>>,
    network: BTreeSet<Message>,
    written: u8,
    faults: u8,
    duplicated: bool,
    committed: Option<Vec<Position>>,
    voided: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Write,
    Deliver(Message),
    DeliverAndKeep(Message),
    GiveUp(usize, Ticket),
    Restart(usize),
    TimeOut(usize),
}

impl Cut {
    fn position(&self, host: usize, written: u8) -> Position {
        (0..written).filter(|write| usize::from(*write) % self.hosts == host).count() as u8
    }

    fn act(world: &mut World, actions: Vec<Action<Position, String>>) {
        for action in actions {
            match action {
                Action::Commit(shares) => world.committed = Some(shares),
                Action::Void(..) => world.voided = true,
                request => drop(world.network.insert(Message::Request(request))),
            }
        }
    }

    fn deliver(&self, world: &mut World, message: Message) {
        let (host, event) = match message {
            Message::Answer(host, event) => {
                let actions = world.coordinator.apply(host, event);
                return Self::act(world, actions);
            }
            Message::Request(Action::Hold(host)) => {
                (host, Event::Held(world.hosts[host].hold(self.position(host, world.written))))
            }
            Message::Request(Action::Release(host, ticket)) => {
                let anyway =
                    (self.flaw == Flaw::SilentGiveUp).then(|| self.position(host, world.written));
                let noted = world.hosts[host].release(ticket).or(anyway);
                (host, noted.map_or(Event::Failed(String::new()), Event::Cut))
            }
            Message::Request(Action::Abandon(host, ticket)) => {
                world.hosts[host].release(ticket);
                return;
            }
            Message::Request(outcome) => unreachable!("{outcome:?} is not sent"),
        };
        world.network.insert(Message::Answer(host, event));
    }
}

impl Model for Cut {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (coordinator, actions) = Coordinator::begin(self.hosts);
        let mut world = World {
            coordinator,
            hosts: vec![Participant::new(0); self.hosts],
            network: BTreeSet::new(),
            written: 0,
            faults: 0,
            duplicated: false,
            committed: None,
            voided: false,
        };
        Self::act(&mut world, actions);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let next_writer = &world.hosts[usize::from(world.written) % self.hosts];
        if world.written < self.writes && next_writer.tickets().next().is_none() {
            steps.push(Step::Write);
        }
        steps.extend(world.network.iter().cloned().map(Step::Deliver));
        if world.faults < self.faults {
            steps.extend(world.network.iter().cloned().map(Step::DeliverAndKeep));
            for (host, participant) in world.hosts.iter().enumerate() {
                steps.extend(participant.tickets().map(|ticket| Step::GiveUp(host, ticket)));
                steps.extend([Step::Restart(host), Step::TimeOut(host)]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        world.faults += u8::from(!matches!(step, Step::Write | Step::Deliver(_)));
        match step {
            Step::Write => world.written += 1,
            Step::Deliver(message) => {
                world.network.remove(&message);
                self.deliver(&mut world, message);
            }
            Step::DeliverAndKeep(message) => {
                world.duplicated = true;
                self.deliver(&mut world, message);
            }
            Step::GiveUp(host, ticket) => drop(world.hosts[host].release(ticket)),
            Step::Restart(host) => {
                let first = if self.flaw == Flaw::ReusedTickets {
                    0
                } else {
                    100 * u64::from(world.faults)
                };
                world.hosts[host] = Participant::new(first);
            }
            Step::TimeOut(host) => {
                self.deliver(&mut world, Message::Answer(host, Event::Failed(String::new())))
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no write without its predecessor", |cut: &Self, world: &World| {
                world.committed.as_ref().is_none_or(|shares| {
                    let total = shares.iter().sum();
                    shares
                        .iter()
                        .enumerate()
                        .all(|(host, share)| *share == cut.position(host, total))
                })
            }),
            Property::always("one outcome", |_, world: &World| {
                !(world.voided && world.committed.is_some())
            }),
            Property::always(
                "a quiet network leaves an outcome, and nobody held",
                |_, world: &World| {
                    let free = world.hosts.iter().all(|host| host.tickets().next().is_none());
                    !world.network.is_empty()
                        || world.duplicated
                        || (free && world.coordinator == Coordinator::Ended)
                },
            ),
            Property::sometimes(
                "a cut commits in the middle of the chain",
                |cut: &Self, world: &World| {
                    world
                        .committed
                        .as_ref()
                        .is_some_and(|shares| (1..cut.writes).contains(&shares.iter().sum::<u8>()))
                },
            ),
            Property::sometimes("a cut is voided", |_, world: &World| world.voided),
        ]
    }
}

#[test]
fn no_interleaving_tears_a_cut() {
    for (hosts, writes, faults) in [(2, 5, 3), (3, 6, 2)] {
        let checker = Cut { hosts, writes, faults, flaw: Flaw::None }.checker().spawn_bfs().join();
        checker.assert_properties();
        println!("{hosts} hosts, {faults} faults: {} states", checker.unique_state_count());
    }
}

#[test]
fn each_guard_is_needed() {
    for flaw in [Flaw::SilentGiveUp, Flaw::ReusedTickets] {
        let checker = Cut { hosts: 2, writes: 5, faults: 2, flaw }.checker().spawn_bfs().join();
        assert!(checker.discovery("no write without its predecessor").is_some());
    }
}
