//! The state machine of a copy or a move at its destination. No I/O and no clock.
//!
//! ```text
//! copy   Copying ─────────────────────────────▶ Closed
//! move   Expecting ─▶ Launching ─▶ [Streaming] ─▶ Closed
//!            └────────────┴─▶ GivenUp ───────────────┘
//! ```
//!
//! One transaction stores the job, its flock and the [`Effect`]s of an event. The [`Stage`] follows from
//! the facts that the job stores, since the source and every reader need those too.

use format::Name;
use jiff::Timestamp;

use super::wire::{JobLetter, Want};
use crate::handover::{Arrival, Ask};
use crate::records::{Cargo, Flock, Incoming, Job, Lane, Outcome, Reached};
use crate::{Error, Result, VmView};

/// Two letters that were not held up take the same time to within this.
const JITTER_S: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    Copying,
    /// The guests still run at the source, or wait there for their last changes to cross.
    Expecting,
    /// The flock has been taken.
    Launching,
    /// Its guests run while the rest arrives.
    Streaming,
    /// This site's part has ended, but flocks here need the rest of the data.
    GivenUp,
    /// The hold is closed. At most the source's word is still to come.
    Closed,
}

#[derive(Clone, Debug)]
pub enum Event<'a> {
    /// Link node `me` has got a letter. `refusal` is what would rule out taking the flock.
    Letter {
        asked: &'a JobLetter,
        me: &'a Name,
        refusal: Option<Error>,
    },
    Reached(Reached),
    /// The VMs and their downtime.
    Launched(Result<(Vec<VmView>, Option<f64>)>),
    /// The hosts no longer have the memory of a flock that is being handed over.
    GuestsLost(Error),
    /// Someone has deleted the round's snapshot, and the job is to end so.
    Deleted(Outcome),
    GiveUp(Outcome),
    /// Answers [`Effect::CloseIfUnused`].
    Unused(Outcome),
    Word(Outcome),
    Severed,
}

/// What the transaction must store, beside the job and its flock.
#[derive(Debug, PartialEq)]
pub enum Effect<'a> {
    /// Lists a round as arriving. The one before it had come as far as `before`. If whole, that is the best basis.
    Unload {
        cargo: &'a Cargo,
        before: Reached,
    },
    /// Gives the flock writable disks from the last round.
    MakeDisks,
    Queue(Option<Lane>),
    /// Lets collection past the hold, as far as the job's state allows.
    GiveWay,
    FreeHosts,
    Placed(Vec<VmView>),
    CloseIfUnused(Outcome),
    Close(link::Transfer),
    /// The runner's work has changed.
    Interrupt,
    EndRun,
}

impl Incoming {
    /// Whether `move` may return. From then on a salvage gives up only blocks that have changed.
    pub fn counts_as_launched(&self) -> bool {
        self.launched == Some(Ok(())) && !(self.awaits_changes && self.transfer.is_some())
    }

    /// Whether the round is a snapshot that has yet to arrive whole.
    pub fn is_round_unfinished(&self) -> bool {
        self.target.is_some() && self.reached != Reached::Committed
    }
}

impl Job<Incoming> {
    pub fn stage(&self) -> Stage {
        match (&self.task.transfer, self.task.arrival) {
            (None, _) => Stage::Closed,
            (_, Some(Arrival::Expected)) => Stage::Expecting,
            (_, Some(Arrival::Taken)) if self.task.launched.is_none() => Stage::Launching,
            (_, Some(Arrival::Taken)) if self.part().is_none() => Stage::Streaming,
            (_, None) if self.part().is_none() => Stage::Copying,
            _ => Stage::GivenUp,
        }
    }

    /// `flock` is `None` once it has been deleted. After an error, neither record may be saved.
    pub fn apply<'a>(
        &mut self,
        flock: Option<&mut Flock>,
        now: Timestamp,
        event: Event<'a>,
    ) -> Result<Vec<Effect<'a>>> {
        let mut destination = Destination { job: self, flock, now, effects: Vec::new() };
        destination.apply(event)?;
        let effects = destination.effects;
        self.ended = self.ended.or(self.outcome.as_ref().map(|_| now));
        Ok(effects)
    }
}

struct Destination<'r, 'a> {
    job: &'r mut Job<Incoming>,
    flock: Option<&'r mut Flock>,
    now: Timestamp,
    effects: Vec<Effect<'a>>,
}

impl<'a> Destination<'_, 'a> {
    fn apply(&mut self, event: Event<'a>) -> Result<()> {
        use Stage::*;
        match (self.job.stage(), event) {
            (_, Event::Word(word)) => self.follow(|job| job.hear(&word)),
            (_, Event::Severed) => self.follow(Job::wind_up),
            (_, Event::Letter { asked, me, refusal }) => self.read(asked, me, refusal)?,
            (Closed, _) => {}
            (stage, Event::Reached(Reached::Committed)) => {
                self.job.task.reached = Reached::Committed;
                match stage {
                    // It keeps its place in the queue for its next round.
                    Expecting => self.effects.push(Effect::GiveWay),
                    Launching => {}
                    _ => self.close(Outcome::Done),
                }
            }
            (_, Event::Reached(reached)) => {
                self.job.task.reached = self.job.task.reached.max(reached)
            }
            (Launching, Event::Launched(launched)) => self.launched(launched),
            (Expecting, Event::GuestsLost(error)) => {
                self.job.task.stopped = Some(self.now);
                self.give_up(Outcome::Failed(error));
            }
            (_, Event::Deleted(part)) => {
                self.job.task.target = None;
                self.give_up(part);
            }
            (_, Event::GiveUp(part)) => self.give_up(part),
            (_, Event::Unused(part)) => self.close(part),
            (_, Event::Launched(_) | Event::GuestsLost(_)) => {}
        }
        Ok(())
    }

    /// Applies one of the [rules of a job's end](super::outcome).
    fn follow(&mut self, rule: impl FnOnce(&mut Job<Incoming>)) {
        rule(self.job);
        match (self.job.stage(), self.job.part()) {
            (Stage::Closed, _) => self.end_run(),
            (_, Some(part)) => self.give_up(part),
            (_, None) => {}
        }
    }

    fn read(&mut self, asked: &'a JobLetter, me: &Name, refusal: Option<Error>) -> Result<()> {
        let (task, part) = (&self.job.task, self.job.reported_part());
        // A snapshot that has begun to arrive may have been launched, so it finishes before the next.
        // A hand-over cannot wait for that. It replaces the snapshot, or is refused if anything depends on that.
        let is_free = !task.is_round_unfinished() || matches!(asked.ask, Ask::Take(_));
        let next = asked.cargo.as_ref().filter(|cargo| cargo.round > task.round && is_free);
        match (self.job.stage(), part, &asked.ask) {
            _ if let Some(word) = &asked.outcome => self.follow(|job| job.hear(word)),
            // The job has been severed, and its runner has yet to wind it up.
            (Stage::Expecting, Some(part), _) => self.give_up(part),
            (Stage::Expecting, None, Ask::Take(_)) => self.take(asked, next, me, refusal)?,
            (Stage::Expecting | Stage::Copying, None, Ask::Withdraw) => {
                self.give_up(Outcome::Cancelled)
            }
            (Stage::Expecting | Stage::Copying, None, Ask::Offer) if let Some(cargo) = next => {
                let has_runner = task.round > 0;
                self.unload(cargo);
                let small = asked.small.as_ref().zip(self.flock.as_deref());
                let passes = cargo.urgent || small.is_some_and(|(it, flock)| it.holds_for(flock));
                let lane = (cargo.snapshot.is_some() && !passes).then_some(Lane::Copies);
                self.effects.extend([Effect::Queue(lane), Effect::GiveWay]);
                self.effects.extend(has_runner.then_some(Effect::Interrupt));
            }
            _ => self.correct_downtime(asked, me),
        }
        Ok(())
    }

    fn unload(&mut self, cargo: &'a Cargo) {
        let job = &mut *self.job;
        self.effects.push(Effect::Unload { cargo, before: job.task.reached });
        job.snapshot = cargo.snapshot.as_ref().map(|label| label.name.clone());
        job.logical_bytes = cargo.description.logical_bytes();
        (job.task.round, job.task.reached) = (cargo.round, Reached::Recorded);
        job.task.target = cargo.snapshot.as_ref().map(|label| label.id.clone());
    }

    /// Takes the flock with its lock for the launch, or refuses it for good.
    fn take(
        &mut self,
        asked: &JobLetter,
        next: Option<&'a Cargo>,
        me: &Name,
        refusal: Option<Error>,
    ) -> Result<()> {
        // Only readings of one clock can be compared.
        let is_mine = asked.stopped.as_ref().is_none_or(|(_, node)| node == me);
        let own = self.stopped_at(asked).filter(|_| is_mine).map(|time| (time, me.clone()));
        let task = &mut self.job.task;
        (task.disks_only, task.memory_bytes) = (asked.disks_only, asked.memory_bytes);
        (task.stopped, task.timed_by) = own.into_iter().chain(asked.stopped.clone()).min().unzip();
        if let Some(flock) = &mut self.flock {
            let able = refusal.is_none() && flock.disks.is_none();
            let arrival = Arrival::answer(task.arrival, &asked.ask, &mut flock.standing, able);
            if arrival == Arrival::Taken {
                (task.arrival, flock.moving, flock.awaited) = (Some(arrival), None, None);
                task.stays_stopped = asked.landing.stays_stopped;
                flock.displaced_from = asked.landing.displaced_from.clone();
                flock.before_promotion = None;
                self.job.seize(flock);
            }
        }
        if self.job.stage() != Stage::Launching {
            let promoted =
                format!("{} was promoted while it was being handed over", self.job.flock);
            self.give_up(Outcome::Failed(refusal.unwrap_or(Error::Conflict(promoted))));
            return Ok(());
        }
        next.into_iter().for_each(|cargo| self.unload(cargo));
        if self.job.task.round != asked.round || self.job.snapshot.is_none() {
            let text = "the hand-over came without the flock's last state";
            return Err(Error::Unavailable(text.into()));
        }
        use Effect::*;
        self.effects.extend([MakeDisks, Queue(None), GiveWay, Interrupt]);
        Ok(())
    }

    /// By this site's clock, and late by any time for which the letter was held up.
    fn stopped_at(&self, asked: &JobLetter) -> Option<Timestamp> {
        self.now.checked_sub(asked.down_for?).ok()
    }

    /// A hand-over that was held up on its way made the guests' stop seem later than it was. Its repeat
    /// shows by how much.
    fn correct_downtime(&mut self, asked: &JobLetter, me: &Name) {
        let task = &self.job.task;
        // Not the letters of later hours, by when the clocks may have drifted apart.
        let is_repeat = asked.until != Want::Closed
            && asked.ask != Ask::Withdraw
            && task.arrival == Some(Arrival::Taken)
            && task.timed_by.as_ref().is_none_or(|node| node == me);
        let Some((noted, stopped)) = task.stopped.zip(self.stopped_at(asked)) else { return };
        let missed_s = noted.duration_since(stopped).as_secs_f64();
        if is_repeat && missed_s > JITTER_S {
            self.job.task.stopped = Some(stopped);
            self.job.downtime_s = self.job.downtime_s.map(|seconds| seconds + missed_s);
        }
    }

    fn launched(&mut self, launched: Result<(Vec<VmView>, Option<f64>)>) {
        self.unlock();
        self.job.task.launched = Some(launched.clone().map(drop));
        match launched {
            Ok((vms, downtime_s)) => {
                // All of its guests may have powered off before the move.
                if let Some(flock) = self.flock.as_mut().filter(|flock| flock.busy.is_none())
                    && flock.disks.as_ref().is_some_and(|disks| disks.launched().count() == 0)
                {
                    flock.set_mode(None);
                }
                self.flock.as_mut().map(|flock| flock.settle_launch(&[]));
                self.job.downtime_s = downtime_s.filter(|_| !self.job.task.stays_stopped);
                self.effects.push(Effect::Placed(vms));
            }
            Err(error) => self.job.end_part(Outcome::Failed(error)),
        }
        if self.job.task.reached == Reached::Committed {
            self.close(Outcome::Done);
        }
    }

    /// Refuses a move that has not been taken, and closes the transfer unless something depends on it.
    fn give_up(&mut self, part: Outcome) {
        if self.job.stage() == Stage::Expecting {
            self.job.end_part(part.clone());
        }
        if let (Some(Arrival::Refused), Some(flock)) = (self.job.task.arrival, &mut self.flock)
            && flock.moving.take_if(|mover| *mover == self.job.id).is_some()
        {
            self.effects.push(Effect::FreeHosts);
        }
        if self.job.stage() != Stage::Launching {
            self.effects.push(Effect::CloseIfUnused(part));
        }
    }

    fn close(&mut self, part: Outcome) {
        self.job.end_part(part);
        self.unlock();
        self.effects.extend(self.job.task.transfer.take().map(Effect::Close));
        self.effects.extend([Effect::FreeHosts, Effect::Queue(None), Effect::Interrupt]);
        self.end_run();
    }

    fn end_run(&mut self) {
        self.effects.extend(self.job.outcome.is_some().then_some(Effect::EndRun));
    }

    fn unlock(&mut self) {
        self.flock.as_mut().map(|flock| flock.busy.take_if(|holder| *holder == self.job.id));
        self.job.locked = false;
    }
}
