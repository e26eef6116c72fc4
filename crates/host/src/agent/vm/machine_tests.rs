//! The machine against a model of a QEMU, through random wants, delays, deaths and restarts.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Author;

const LIMIT: Duration = Duration::from_secs(5);

struct World {
    vm: Assignment,
    machine: Machine,
    now: Time,
    /// What the QEMU shows.
    qemu: Seen,
    /// The present guest has been asked to stop since it began.
    is_asked: bool,
    /// The guest has ended by itself, and no job has launched it since.
    has_retired: bool,
    /// The present want, or agent, dates from then.
    since: Time,
}

impl World {
    fn new() -> Self {
        let vm =
            serde_json::from_str(include_str!("../../../tests/agent/assignment.v1.json")).unwrap();
        let (machine, now) = (Self::agent(&vm, State::default(), Time::ZERO), Time::ZERO);
        Self { vm, machine, now, qemu: Seen::Off, is_asked: false, has_retired: false, since: now }
    }

    fn agent(vm: &Assignment, state: State, now: Time) -> Machine {
        Machine::new(
            vm,
            Abilities { starts: true, stops: true, steers: true, is_shared: false },
            state,
            now,
        )
    }

    fn send(&mut self, event: Event) {
        let is_wanted = self.vm.want.power == Power::Run || self.machine.state.life == Life::Begun;
        match self.machine.step(event, self.now) {
            Some(Action::Start) => assert!(is_wanted, "a guest began out of turn"),
            Some(Action::Spawn) => assert!(!self.has_retired, "a guest was booted unasked"),
            Some(Action::Ask { .. }) => self.is_asked = self.machine.state.life == Life::Begun,
            _ => {}
        }
        let is_proven = self.machine.outcome() == Some(&Ok(Stage::Off));
        assert!(!is_proven || self.qemu == Seen::Off, "a QEMU outlived the proof");
        let is_overdue = self.vm.want.power.is_off() && self.now > self.since + LIMIT + GRACE;
        assert!(!is_overdue || self.machine.attempt.outcome.is_some(), "a stop overran");
    }

    fn want(&mut self, change: impl FnOnce(&mut Want)) {
        let before = self.machine.doing;
        change(&mut self.vm.want);
        (self.vm.want.serial, self.since) = (self.vm.want.serial + 1, self.now);
        self.send(Event::Wanted(self.vm.want));
        assert!(
            before != Some(Action::Spawn) || self.machine.doing == before,
            "a spawn was dropped"
        );
    }

    fn show(&mut self, seen: Seen) {
        self.qemu = seen;
        self.send(Event::Changed);
    }

    fn finish_action(&mut self) {
        let Some(action) = self.machine.doing else { return };
        let mut event = Event::Done;
        match (action, &self.qemu) {
            (Action::Look | Action::Glance(_), seen) => event = Event::Seen(seen.clone()),
            (Action::Spawn, seen) => {
                assert_eq!(*seen, Seen::Off, "a second QEMU");
                (self.qemu, self.is_asked) = (Seen::Loading, false);
            }
            (Action::Start, Seen::Ready) => self.qemu = Seen::On,
            (Action::Prove, seen) if *seen != Seen::Off => event = Event::Doubted(Doubt::On),
            (Action::Kill, seen) => {
                assert!(matches!(seen, Seen::Halted(_)), "a guest was killed");
                self.qemu = Seen::Off;
            }
            _ => {}
        }
        self.send(event);
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        if self.machine.alarm().is_some_and(|alarm| alarm <= self.now) {
            self.send(Event::Tick);
        }
    }

    fn disturb(&mut self, rng: &mut StdRng) {
        let by = Author::of(&rng.random::<u64>().to_string());
        match (rng.random_range(0..40), &self.qemu) {
            (0, _) => {
                self.want(|want| want.power = Power::Off { by, limit: LIMIT, is_forced: false })
            }
            (1, _) => self.want(|want| want.power = Power::Wait),
            (2, _) => self.want(|want| want.power = Power::Ready),
            (3, _) => self.want(|want| want.power = Power::Run),
            (4, _) => {
                self.has_retired = false;
                self.want(|want| (want.power, want.boot) = (Power::Run, by));
            }
            (draw @ (5 | 6), _) => {
                // The host reboots too. A power-off that no agent has seen is lost with it.
                if draw == 6 {
                    self.qemu = Seen::Off;
                    self.has_retired &= self.machine.state.life != Life::Begun;
                }
                self.machine = Self::agent(&self.vm, self.machine.state.clone(), self.now);
                self.since = self.now;
                self.send(Event::Tick);
            }
            (7..10, Seen::Loading) => self.show(Seen::Ready),
            (10, Seen::On) => {
                self.has_retired = !self.is_asked && self.machine.state.boot == self.vm.want.boot;
                self.show(Seen::Halted(None));
            }
            (11..14, Seen::On | Seen::Ready) if self.machine.is_asking => {
                self.show(Seen::Halted(None))
            }
            (14..18, _) => self.pass(Duration::from_millis(rng.random_range(0..3000))),
            _ => self.finish_action(),
        }
    }
}

#[test]
fn a_guest_runs_when_it_is_owed_that_and_only_then() {
    let mut retirements = 0;
    for seed in 0..20_000 {
        let (mut rng, mut world) = (StdRng::seed_from_u64(seed), World::new());
        world.send(Event::Tick);
        (0..150).for_each(|_| world.disturb(&mut rng));
        world.want(|want| want.power = Power::Run);
        for _ in 0..20 {
            world.finish_action();
            if world.qemu == Seen::Loading {
                world.show(Seen::Ready);
            }
        }
        assert_eq!(world.machine.outcome(), Some(&Ok(Stage::Begun)), "seed {seed}");
        assert_eq!(world.qemu, if world.has_retired { Seen::Off } else { Seen::On }, "seed {seed}");
        retirements += u32::from(world.has_retired);
    }
    assert!(retirements > 100);
}

#[test]
fn a_guest_that_is_off_keeps_no_error_of_disks_that_are_served() {
    let mut world = World::new();
    world.machine.state.life = Life::Ended;
    world.send(Event::Tick);
    world.finish_action();
    assert_eq!(world.machine.doing, Some(Action::Serve));
    world.send(Event::Failed(HostError::Unavailable("no storage node answers".into())));
    assert!(world.machine.disk_fault.is_some());
    world.pass(Duration::from_secs(60));
    (0..3).for_each(|_| world.finish_action());
    assert_eq!(world.machine.outcome(), Some(&Ok(Stage::Begun)));
    assert_eq!((world.machine.fault, world.machine.disk_fault), (None, None));
}

#[test]
fn a_guest_that_obeyed_an_earlier_releases_stop_boots_only_once_it_is_wanted() {
    let mut world = World::new();
    let obeyed = State { is_shut: true, obeys_until: Some(Time::MAX), ..State::default() };
    world.machine = World::agent(&world.vm, obeyed, world.now);
    for event in [Event::Wanted(world.vm.want), Event::Seen(Seen::Off), Event::Done] {
        world.send(event);
    }
    assert_eq!((world.machine.doing, world.machine.outcome()), (None, Some(&Ok(Stage::Waiting))));
    world.want(|want| want.power = Power::Run);
    world.send(Event::Seen(Seen::Off));
    assert_eq!(world.machine.doing, Some(Action::Load { is_patient: false }));
}

/// A guest that someone else's hypervisor has started, with its disks served.
fn foreign() -> World {
    let mut world = World::new();
    world.machine.abilities.steers = false;
    [Event::Tick, Event::Done, Event::Done].into_iter().for_each(|event| world.send(event));
    assert_eq!(world.machine.outcome(), Some(&Ok(Stage::Begun)));
    world
}

#[test]
fn a_launch_that_meets_silence_leaves_the_guest_begun_and_goes_on_at_the_answer() {
    for (answer, next) in [(Seen::On, None), (Seen::Off, Some(Action::Start))] {
        let mut world = foreign();
        world.qemu = Seen::Unknown(Doubt::Status(crate::HookError::Busy));
        world.want(|want| want.boot = Author::of("another launch"));
        world.finish_action();
        world.send(Event::Failed(world.machine.did_not_start("no daemon")));
        for seen in [world.qemu.clone(), answer] {
            assert_eq!(world.machine.state.life, Life::Begun);
            assert!(matches!(world.machine.outcome(), Some(Err(_))));
            world.pass(LOOK_EVERY);
            assert_eq!(world.machine.doing, Some(Action::Look));
            world.send(Event::Seen(seen));
        }
        assert_eq!((world.machine.doing, world.machine.fault), (next, None));
    }
}

#[test]
fn a_stop_hook_that_fails_is_run_again_if_force_would_follow() {
    let mut world = foreign();
    let by = Author::default();
    world.want(|want| want.power = Power::Off { by, limit: LIMIT, is_forced: true });
    while world.now < LIMIT {
        world.send(Event::Seen(Seen::On));
        assert!(matches!(world.machine.doing, Some(Action::Ask { .. })));
        let (vm, host) = world.machine.names.clone();
        world.send(Event::Failed(HostError::HookFailed { vm, host, cause: "no daemon".into() }));
        world.finish_action();
        assert_eq!(world.machine.outcome(), None);
        world.pass(LOOK_EVERY);
    }
    (0..2).for_each(|_| world.finish_action());
    assert_eq!(world.machine.outcome(), Some(&Ok(Stage::Off)));
}
