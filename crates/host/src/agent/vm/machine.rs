//! Decides what brings one guest from what its hypervisor shows to what the catalog wants.
//!
//! It does no I/O and reads no clock. Its [task](super::task) saves the state and then carries out
//! one action at a time, whose outcome comes back as an event.

use std::time::Duration;

use format::Name;
use rpc::Backoff;

use super::state::{LATE_POWER_OFF, Life, State, Time};
use crate::agent::RETRIES;
use crate::hypervisor::{Abilities, Doubt, Seen};
use crate::wire::Stage;
use crate::{Assignment, HostError, Power, Want};

/// Lets a client that has just left be seen to have gone, and a last observation finish.
pub const GRACE: Duration = Duration::from_secs(2);
pub const LOOKS: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(250));
/// For someone else's guest, while it may obey late or be brought back, or its stop hook fails.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Attach the disks, and open the sockets.
    Serve,
    /// Ends in [`Event::Seen`].
    Look,
    /// As `Look`, but gives up after this time.
    Glance(Duration),
    /// Take on a QEMU that its other master has brought back.
    Adopt,
    /// Fetch the boot files, and find the boot disk. Unless patient, it may end in [`Event::Delayed`].
    Load {
        is_patient: bool,
    },
    /// Make a paused QEMU of what was loaded.
    Spawn,
    /// The one way in which a guest comes to run.
    Start,
    Ask {
        limit: Duration,
    },
    StopAsking,
    /// Shut the gate if the guest is off and no client is at work, or end in [`Event::Doubted`].
    Prove,
    Kill,
}

#[derive(Debug)]
pub enum Event {
    Wanted(Want),
    /// The hypervisor has something new to show.
    Changed,
    /// Time has passed.
    Tick,
    Done,
    Failed(HostError),
    Seen(Seen),
    Delayed,
    Doubted(Doubt),
}

#[derive(Clone)]
pub struct Machine {
    names: (Name, Name),
    abilities: Abilities,
    /// The launch began with a guest's memory.
    took_over: bool,
    pub want: Want,
    pub state: State,
    /// The action under way. One that is cleared before its end must be dropped.
    pub doing: Option<Action>,
    /// Why the guest does not run.
    pub fault: Option<String>,
    /// Why its disks are not served.
    pub disk_fault: Option<String>,
    /// Its boot disk is not known yet.
    pub is_delayed: bool,
    seen: Option<Seen>,
    is_served: bool,
    is_loaded: bool,
    /// This agent has told the hypervisor to run it.
    has_started: bool,
    is_asking: bool,
    attempt: Attempt,
}

/// How far the present want has got.
#[derive(Clone)]
struct Attempt {
    began: Time,
    outcome: Option<Result<Stage, HostError>>,
    has_asked: bool,
    /// Its stop hook has failed, and is run again for as long as the guest may be on.
    is_insisting: bool,
    /// The guest is being started without knowing whether it is on.
    is_blind: bool,
    inquiry: Option<Inquiry>,
    doubt: Doubt,
    rests_until: Option<Time>,
    pauses: Backoff,
}

/// Why someone else's hypervisor is asked about the guest though the attempt has failed.
#[derive(Clone, Copy, PartialEq)]
enum Inquiry {
    /// That may be because the hypervisor is away.
    FailedStart,
    /// The attempt goes on once the hypervisor answers.
    Silence,
}

impl Attempt {
    fn new(want: Want, began: Time) -> Self {
        let pauses = if want.power.is_off() { LOOKS } else { RETRIES };
        Self {
            began,
            outcome: None,
            has_asked: false,
            is_insisting: false,
            is_blind: false,
            inquiry: None,
            doubt: Doubt::On,
            rests_until: None,
            pauses,
        }
    }
}

impl Machine {
    pub fn new(vm: &Assignment, abilities: Abilities, state: State, now: Time) -> Self {
        // Up to 0.7.0 a stop wrote no want, so only a link node knows whether it has been given up.
        let is_stopping = vm.want == Want::default() && state.obeys_until == Some(Time::MAX);
        Self {
            names: (vm.spec.name.clone(), vm.host.clone()),
            abilities,
            took_over: vm.guest.is_some(),
            want: Want { power: if is_stopping { Power::Wait } else { vm.want.power }, ..vm.want },
            state,
            doing: None,
            fault: None,
            disk_fault: None,
            is_delayed: false,
            seen: None,
            is_served: false,
            is_loaded: false,
            has_started: false,
            is_asking: false,
            attempt: Attempt::new(vm.want, now),
        }
    }

    /// For a new agent. A guest that went down with its host has had its turn, and needs another.
    pub fn await_turn_to_boot(&mut self, has_qemu: bool) {
        let must_boot = match self.state.life {
            Life::Ended | Life::Failed => false,
            Life::Unbegun => self.abilities.starts,
            Life::Paused | Life::Begun => self.abilities.steers && !has_qemu,
        };
        if must_boot && self.want.power == Power::Run {
            self.want.power = Power::Wait;
        }
    }

    /// What has come of the present want, once that is known.
    pub fn outcome(&self) -> Option<&Result<Stage, HostError>> {
        self.attempt.outcome.as_ref().filter(|_| !self.is_asking)
    }

    /// When it needs a [tick](Event::Tick).
    pub fn alarm(&self) -> Option<Time> {
        self.attempt.rests_until.into_iter().chain(self.verdict_due()).min()
    }

    /// Returns the action to begin, in place of any that is under way.
    pub fn step(&mut self, event: Event, now: Time) -> Option<Action> {
        self.absorb(event, now);
        if let Power::Off { limit, .. } = self.want.power {
            let known = self.state.stop.filter(|(serial, _)| *serial == self.want.serial);
            let end = known.map_or(Time::MAX, |(_, end)| end).min(now + limit);
            self.state.stop = Some((self.want.serial, end));
        }
        if self.attempt.rests_until.take_if(|until| *until <= now).is_some() {
            self.attempt.outcome.take_if(|it| it.as_ref().is_err_and(HostError::is_transient));
            self.seen = None;
        }
        if self.verdict_due().is_some_and(|due| due <= now) {
            self.fail_to_stop();
            self.drop_harmless_action();
        }
        if self.doing.is_some() {
            return None;
        }
        self.doing = self.decide(now);
        self.doing
    }

    fn absorb(&mut self, event: Event, now: Time) {
        match event {
            Event::Wanted(want) if want.serial > self.want.serial => {
                (self.want, self.attempt, self.seen) = (want, Attempt::new(want, now), None);
                self.drop_harmless_action();
            }
            Event::Wanted(_) | Event::Tick => {}
            Event::Changed => {
                self.seen = None;
                self.doing.take_if(|action| *action == Action::Look);
                // A move's downtime runs from the guest's end.
                self.attempt.rests_until.take_if(|_| self.want.power.is_off());
            }
            outcome => {
                let action = self.doing.take().expect("only an action has an outcome");
                self.conclude(action, outcome, now);
            }
        }
    }

    /// Whatever may bring a guest about runs to its end, or a proof could overtake it.
    fn drop_harmless_action(&mut self) {
        let may_boot = matches!(self.want.power, Power::Ready | Power::Run);
        self.doing.take_if(|action| match action {
            Action::Look | Action::Glance(_) => true,
            Action::Serve | Action::Ask { .. } | Action::Prove => true,
            Action::Load { .. } => !may_boot,
            Action::Spawn | Action::Start | Action::Adopt => false,
            Action::StopAsking | Action::Kill => false,
        });
    }

    fn conclude(&mut self, action: Action, outcome: Event, now: Time) {
        match (action, outcome) {
            (_, Event::Seen(seen)) => self.note(seen, now),
            (_, Event::Delayed) => self.is_delayed = true,
            (_, Event::Failed(error)) => self.fail(action, error, now),
            (_, Event::Doubted(doubt)) => {
                self.attempt.doubt = doubt;
                let end =
                    if self.abilities.stops { self.stop_end() } else { self.attempt.began + GRACE };
                match now < end {
                    true => {
                        self.attempt.rests_until =
                            Some(end.min(now + self.attempt.pauses.next_pause()))
                    }
                    false => self.fail_to_stop(),
                }
            }
            (Action::Serve, _) => (self.is_served, self.disk_fault) = (true, None),
            (Action::Load { .. }, _) => (self.is_loaded, self.is_delayed) = (true, false),
            (Action::Spawn, _) => (self.seen, self.fault) = (None, None),
            (Action::Start, _) => {
                (self.state.life, self.has_started) = (Life::Begun, true);
                (self.seen, self.fault) = (None, None);
                if std::mem::take(&mut self.attempt.is_blind) {
                    self.settle_boot(now);
                }
            }
            (Action::StopAsking, _) => self.is_asking = false,
            (Action::Prove, _) => {
                if self.state.life == Life::Begun {
                    self.note_power_off(now);
                }
                (self.state.is_shut, self.state.obeys_until) = (true, None);
                self.attempt.outcome = Some(Ok(Stage::Off));
            }
            (Action::Look | Action::Glance(_), _) => self.seen = None,
            (Action::Adopt, _) => (self.seen, self.has_started) = (None, false),
            (Action::Ask { .. } | Action::Kill, _) => self.seen = None,
        }
    }

    fn note(&mut self, seen: Seen, now: Time) {
        let may_obey = self.state.may_obey(now);
        match (&seen, self.state.life) {
            (Seen::Halted(fault), Life::Begun) => {
                self.fault.clone_from(fault);
                self.note_power_off(now);
                self.state.has_died = fault.is_some();
            }
            (Seen::Halted(fault), Life::Unbegun) if !may_obey => {
                (self.state.life, self.fault) = (Life::Failed, fault.clone());
            }
            // A reboot of the host would have left no state that says `Begun`.
            (Seen::Off, Life::Begun) if self.abilities.is_shared => self.note_power_off(now),
            // A QEMU whose guest powers off stays until it is killed, so this one went with its host.
            (Seen::Off, Life::Begun | Life::Paused) if self.abilities.steers => {
                (self.state.life, self.state.has_lost_memory) = (Life::Unbegun, self.took_over);
            }
            (Seen::Off, Life::Begun) if may_obey && !self.want.power.is_off() => {
                self.note_power_off(now);
            }
            // A status hook may mean an earlier launch's guest, which only the start hook can tell.
            (Seen::On, Life::Unbegun) if !self.abilities.steers => {}
            (Seen::On, Life::Unbegun | Life::Ended) => self.state.life = Life::Begun,
            (
                Seen::Unknown(doubt @ Doubt::LostMonitor(_)),
                Life::Unbegun | Life::Paused | Life::Begun,
            ) => {
                (self.state.life, self.fault) = (Life::Begun, Some(doubt.to_string()));
            }
            _ => {}
        }
        if seen == Seen::Off && self.state.life != Life::Begun {
            self.state.obeys_until = None;
        }
        match self.attempt.inquiry.take() {
            Some(_) if seen.is_silence() => self.await_answer(now),
            Some(Inquiry::Silence) => (self.attempt.outcome, self.fault) = (None, None),
            Some(Inquiry::FailedStart) | None => {}
        }
        self.seen = Some(seen);
    }

    fn await_answer(&mut self, now: Time) {
        self.attempt.inquiry = Some(Inquiry::Silence);
        self.attempt.rests_until = Some(now + LOOK_EVERY);
    }

    /// Without a start hook, whoever starts the guest also decides whether to, and needs its disks.
    fn note_power_off(&mut self, now: Time) {
        let is_owed = self.state.may_obey(now) || !self.abilities.starts;
        self.state.life = if is_owed { Life::Unbegun } else { Life::Ended };
        (self.state.has_lost_memory, self.state.has_died) = (false, false);
    }

    fn fail(&mut self, action: Action, error: HostError, now: Time) {
        let was_silent = self.seen.take().is_some_and(|seen| seen.is_silence());
        if action == Action::Start && !self.abilities.steers && !self.want.power.is_off() {
            self.attempt.inquiry = Some(Inquiry::FailedStart);
            if was_silent {
                self.await_answer(now);
            }
        }
        match &error {
            HostError::HookFailed { .. } if self.is_forced() => {
                (self.attempt.has_asked, self.attempt.is_insisting) = (false, true);
                return self.attempt.rests_until = Some(now + LOOK_EVERY);
            }
            HostError::HookFailed { .. } | HostError::Unsaved { .. } => {
                return self.attempt.outcome = Some(Err(error));
            }
            _ if action == Action::Serve => self.disk_fault = Some(error.to_string()),
            HostError::DidNotStart { cause, .. } if self.abilities.steers => {
                return (self.state.life, self.fault) = (Life::Failed, Some(cause.clone()));
            }
            _ => self.fault = Some(error.to_string()),
        }
        if error.is_transient() || self.want.power.is_off() {
            self.attempt.rests_until = Some(now + self.attempt.pauses.next_pause());
        }
        if !self.want.power.is_off() {
            self.attempt.outcome = Some(Err(error));
        }
    }

    fn decide(&mut self, now: Time) -> Option<Action> {
        if self.is_asking && (self.attempt.outcome.is_some() || !self.attempt.has_asked) {
            return Some(Action::StopAsking);
        }
        match &self.seen {
            None if self.abilities.steers => Some(Action::Look),
            Some(Seen::Halted(_)) => Some(Action::Kill),
            _ if self.attempt.rests_until.is_some() => None,
            _ if self.attempt.inquiry.is_some() => Some(Action::Look),
            Some(Seen::Unknown(Doubt::On)) if self.may_return() => {
                self.attempt.rests_until = Some(now + LOOK_EVERY);
                Some(Action::Adopt)
            }
            _ if matches!(self.attempt.outcome, Some(Err(_) | Ok(Stage::Off))) => None,
            _ if self.want.power.is_off() => self.towards_off(now),
            _ => self.towards_on(now),
        }
    }

    fn towards_on(&mut self, now: Time) -> Option<Action> {
        if !self.is_served {
            return Some(Action::Serve);
        }
        self.state.is_shut = false;
        let is_launched = self.state.boot != self.want.boot;
        if is_launched || self.state.obeys_until == Some(Time::MAX) {
            match (self.state.life, &self.seen) {
                (Life::Begun, None) => return Some(Action::Look),
                (Life::Begun, Some(Seen::Off)) if !self.abilities.steers => {
                    self.state.life = Life::Unbegun;
                }
                (Life::Begun, Some(Seen::Unknown(doubt @ Doubt::Status(_)))) if !is_launched => {
                    self.attempt.outcome = Some(Err(self.did_not_start(doubt)));
                    self.await_answer(now);
                    return None;
                }
                // A start does nothing to a guest that is on after all.
                (Life::Begun, Some(Seen::Unknown(_))) if !self.abilities.steers => {
                    let (outcome, action) = self.boot();
                    (self.attempt.outcome, self.attempt.is_blind) = (outcome, true);
                    return action;
                }
                (Life::Ended | Life::Failed, _) if is_launched => {
                    (self.state.life, self.fault) = (Life::Unbegun, None)
                }
                _ => {}
            }
            self.settle_boot(now);
        }
        let (outcome, action) = match (self.state.life, &self.seen) {
            (Life::Unbegun, _) => self.boot(),
            (Life::Ended, _) => {
                self.attempt.rests_until = self.may_return().then_some(now + LOOK_EVERY);
                (Some(Ok(Stage::Begun)), None)
            }
            (Life::Failed, _) => {
                let cause = self.fault.as_deref().unwrap_or("its QEMU has gone; `launch` it again");
                (Some(Err(self.did_not_start(cause))), None)
            }
            (_, Some(seen @ Seen::Unknown(doubt))) if self.abilities.steers => {
                let error = self.did_not_start(doubt);
                if seen.is_silence() {
                    self.await_answer(now);
                }
                (Some(Err(error)), None)
            }
            (Life::Paused, _) => (None, Some(Action::Start)),
            (_, Some(Seen::Ready | Seen::On)) if self.abilities.steers && !self.has_started => {
                (None, Some(Action::Start))
            }
            (Life::Begun, _) => (Some(Ok(Stage::Begun)), self.watch_for_late_end(now)),
        };
        self.attempt.outcome = outcome;
        action
    }

    /// The state now reflects the last launch, and any shut-down that was given up.
    fn settle_boot(&mut self, now: Time) {
        self.state.boot = self.want.boot;
        self.state.obeys_until = self.state.obeys_until.min(Some(now + LATE_POWER_OFF));
    }

    /// What looked like the guest's end may have been `virsh save`.
    fn may_return(&self) -> bool {
        self.abilities.is_shared && self.state.life == Life::Ended
    }

    fn is_forced(&self) -> bool {
        matches!(self.want.power, Power::Off { is_forced: true, .. })
    }

    fn boot(&mut self) -> (Option<Result<Stage, HostError>>, Option<Action>) {
        let (Abilities { starts, steers, .. }, power) = (self.abilities, self.want.power);
        let (stage, action) = match &self.seen {
            _ if !steers && (power == Power::Run || !starts) => (None, Some(Action::Start)),
            _ if !steers || power == Power::Wait => (Some(Stage::Waiting), None),
            Some(Seen::Ready) if power == Power::Ready => (Some(Stage::Waiting), None),
            Some(Seen::Ready) => {
                // Beforehand, since a guest that may have run has memory to lose.
                (self.state.life, self.state.obeys_until) = (Life::Begun, None);
                (None, Some(Action::Start))
            }
            Some(Seen::Loading) => (None, None),
            _ if std::mem::take(&mut self.is_loaded) => (None, Some(Action::Spawn)),
            _ => {
                let is_patient = self.is_delayed;
                (is_patient.then_some(Stage::Delayed), Some(Action::Load { is_patient }))
            }
        };
        (stage.map(Ok), action)
    }

    fn watch_for_late_end(&mut self, now: Time) -> Option<Action> {
        if self.abilities.steers || !self.state.may_obey(now) {
            return None;
        }
        self.attempt.rests_until = self.seen.as_ref().map(|_| now + LOOK_EVERY);
        self.seen.is_none().then_some(Action::Look)
    }

    fn towards_off(&mut self, now: Time) -> Option<Action> {
        if self.attempt.has_asked || !self.abilities.stops {
            return Some(Action::Prove);
        }
        let limit = self.stop_end().saturating_sub(now);
        let Some(seen) = &self.seen else {
            // A status hook that hangs must not use up the time of a guest that has yet to be asked.
            let glance = Action::Glance(GRACE.min(limit / 4));
            return Some(if self.is_forced() { glance } else { Action::Look });
        };
        // It must run to shut down.
        if self.state.life == Life::Paused && !matches!(seen, Seen::Unknown(_)) {
            return Some(if self.is_served { Action::Start } else { Action::Serve });
        }
        self.attempt.has_asked = true;
        // A stop hook may have tidying to do after a guest that has powered itself off.
        if *seen == Seen::Off && (self.state.life != Life::Begun || self.attempt.is_insisting) {
            return Some(Action::Prove);
        }
        if *seen != Seen::Off {
            self.state.obeys_until = Some(Time::MAX);
        }
        self.is_asking = true;
        Some(Action::Ask { limit })
    }

    fn stop_end(&self) -> Time {
        self.state.stop.map_or(Time::ZERO, |(_, end)| end)
    }

    /// When a shut-down fails, whatever the hypervisor is busy with.
    fn verdict_due(&self) -> Option<Time> {
        let is_open = self.want.power.is_off() && self.attempt.outcome.is_none();
        is_open.then(|| self.stop_end().max(self.attempt.began) + GRACE)
    }

    fn fail_to_stop(&mut self) {
        let (vm, host) = self.names.clone();
        self.attempt.outcome = Some(Err(match (self.attempt.doubt.clone(), self.want.power) {
            (Doubt::On, Power::Off { limit, .. }) if self.abilities.stops => {
                HostError::StillRunning { vm, timeout: limit }
            }
            (doubt, _) => HostError::InUse { vm, host, doubt },
        }));
    }

    /// Whether the guest stays off until the next launch.
    pub fn is_over(&self) -> bool {
        matches!(self.state.life, Life::Ended | Life::Failed)
    }

    fn did_not_start(&self, cause: impl ToString) -> HostError {
        let (vm, host) = self.names.clone();
        HostError::DidNotStart { vm, host, cause: cause.to_string() }
    }
}

#[cfg(test)]
#[path = "machine_tests.rs"]
mod tests;
