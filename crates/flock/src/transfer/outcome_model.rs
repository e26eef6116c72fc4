//! An exhaustive search of how one copy or move ends, driving the [rules](super::outcome) that ship.
//!
//! Each action is one transaction. A message stays in the network for good, so it can come late, often or
//! never. Either site may cancel, fail, be promoted, be restored from a backup, or unpair the other. A
//! restored site admits no message from before, and nor does the other once the two have met.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use format::Name;
use stateright::{Checker, Model, Property};

use crate::handover::{Arrival, Ask, Departure, Standing};
use crate::records::{Incoming, Job, Outcome, Outgoing, Severed};
use crate::samples::{flock, name};
use crate::{Error, MoveRequest};

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    Nothing,
    /// The destination shows how its own part ended.
    ShowsItsPart,
    /// The source tells how it means to end the job, before its guests run again.
    TellsEarly,
    /// A job that its source has forgotten is taken to be done.
    ForgottenIsDone,
    /// A restored source goes on with the jobs in its backup.
    SourceGoesOn,
    /// So does a restored destination.
    DestinationGoesOn,
    /// A destination with no record of a job says that it refused it.
    ForgottenIsRefused,
    /// Messages of an epoch that has ended are admitted.
    NoEpochs,
}

/// An [`Outcome`] without its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum End {
    Done,
    Cancelled,
    Failed,
    Unknown,
}

impl End {
    fn of(outcome: &Option<Outcome>) -> Option<Self> {
        outcome.as_ref().map(|outcome| match outcome {
            Outcome::Done => Self::Done,
            Outcome::Cancelled => Self::Cancelled,
            Outcome::Failed(_) => Self::Failed,
            Outcome::Unknown(_) => Self::Unknown,
        })
    }

    fn outcome(self) -> Outcome {
        match self {
            Self::Done => Outcome::Done,
            Self::Cancelled => Outcome::Cancelled,
            Self::Failed => Outcome::Failed(Error::Failed(String::new())),
            Self::Unknown => Outcome::Unknown(Severed::Forgotten),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Offer { was_heard: bool },
    Take,
    Watch,
    Withdraw { was_heard: bool },
    Word { end: End, was_heard: bool },
    Report { is_taken: bool, part: Option<End> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Side {
    Source,
    Destination,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver(Message),
    HandOver,
    /// `job cancel` at the source asks the destination first.
    AskToCancel,
    GiveUp(Side, End),
    /// The source's guests did not start again.
    FailRestart,
    Decide,
    Arrive,
    Promote(Side),
    BackUp,
    Restore,
    Meet,
    /// The site that was not restored severs the job. Nothing here relies on its doing so as they meet.
    LearnOfRestore,
    Unpair(Side),
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Records {
    sent: Option<Job<Outgoing>>,
    received: Option<Job<Incoming>>,
}

/// Leaves out times and texts, which no rule reads.
impl Hash for Records {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let sent = self.sent.as_ref().map(|Job { outcome, severed, task, .. }| {
            let departure = task.moving.as_ref().map(|moving| &moving.departure);
            (
                End::of(outcome),
                End::of(&task.ending),
                severed.is_some(),
                departure,
                task.round_heard,
            )
        });
        let received = self.received.as_ref().map(|Job { outcome, severed, task, .. }| {
            let is_open = task.transfer.is_some();
            (End::of(outcome), End::of(&task.part), severed.is_some(), task.arrival, is_open)
        });
        (sent, received).hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    now: Records,
    standings: [Standing; 2],
    network: BTreeSet<Message>,
    backup: Option<(Records, Standing)>,
    is_restored: bool,
    /// The sites have yet to meet after the restore.
    are_strangers: bool,
    /// Every outcome that either site has ever shown, apart from `unknown`.
    shown: BTreeSet<End>,
    was_taken: bool,
    was_taken_back: bool,
}

#[derive(Clone)]
struct Transfer {
    is_move: bool,
    /// The site that may be restored. With none, either may be promoted or unpair the other.
    restored: Option<Side>,
    broken: Break,
    names: [Name; 2],
    offered: Job<Incoming>,
}

impl Transfer {
    fn new(is_move: bool, restored: Option<Side>, broken: Break) -> Self {
        let hold = serde_json::json!({ "floor": 0, "id": "" });
        let task = serde_json::json!({
            "from": "east", "disks_only": true, "round": 1, "reached": "recorded",
            "transfer": { "from": "east", "id": "", "hold": hold },
        });
        let offered = Job::new(&name("east"), &flock("a"), serde_json::from_value(task).unwrap());
        Self { is_move, restored, broken, names: [name("east"), name("west")], offered }
    }

    /// What each site would say now. Saying it at once loses nothing, since it need never arrive.
    fn speak(&self, state: &mut State) {
        if state.are_strangers {
            return;
        }
        let sent = state.now.sent.as_ref();
        let was_heard = sent.is_none_or(|job| job.task.round_heard > 0);
        let word = match (self.broken, sent) {
            (Break::TellsEarly, Some(job)) => End::of(&job.task.ending),
            (Break::ForgottenIsDone, None) => Some(End::Done),
            _ => End::of(&Job::word(sent)),
        };
        state.network.extend(match (word, sent.map(|job| job.ask(Some(&state.standings[0])))) {
            (Some(end), _) => Some(Message::Word { end, was_heard }),
            (_, Some(Ask::Offer)) => Some(Message::Offer { was_heard }),
            (_, Some(Ask::Take(_))) => Some(Message::Take),
            (_, Some(Ask::Withdraw)) => Some(Message::Withdraw { was_heard }),
            _ => was_heard.then_some(Message::Watch),
        });
        state.network.extend(state.now.received.as_ref().map(|job| Message::Report {
            is_taken: job.task.arrival == Some(Arrival::Taken),
            part: End::of(&job.reported_part()),
        }));
    }

    fn hear(&self, state: &mut State, is_taken: bool, part: Option<End>) -> Option<()> {
        let job = state.now.sent.as_mut()?;
        let arrival = self.is_move.then_some(match (is_taken, part) {
            (true, _) => Arrival::Taken,
            (false, Some(_)) => Arrival::Refused,
            (false, None) => Arrival::Expected,
        });
        let (part, standing) = (part.map(End::outcome), Some(&mut state.standings[0]));
        state.was_taken_back |= job.hear(arrival, part.as_ref(), standing, &self.names[0]);
        job.task.round_heard = 1;
        Some(())
    }

    fn answer(&self, state: &mut State, ask: Ask, was_heard: bool, word: Option<End>) {
        let standing = &mut state.standings[1];
        let job = state.now.received.get_or_insert_with(|| {
            let mut job = self.offered.clone();
            let is_open = ask == Ask::Offer && !was_heard && !(self.is_move && standing.live);
            job.task.arrival = self.is_move.then(|| Arrival::answer(None, &ask, standing, is_open));
            if !is_open {
                let was_heard = was_heard && self.broken != Break::ForgottenIsRefused;
                close(&mut job, Job::unrecorded_part(was_heard));
            }
            job
        });
        let is_expected = job.task.arrival == Some(Arrival::Expected);
        match (word, job.reported_part(), &ask) {
            (Some(word), ..) => job.hear(&word.outcome()),
            (_, Some(part), _) if is_expected => close(job, part),
            (_, None, Ask::Withdraw) if job.task.arrival != Some(Arrival::Taken) => {
                close(job, Outcome::Cancelled)
            }
            (_, None, Ask::Take(_)) if is_expected => {
                match Arrival::answer(job.task.arrival, &ask, standing, true) {
                    Arrival::Taken => {
                        (job.task.arrival, state.was_taken) = (Some(Arrival::Taken), true)
                    }
                    _ => close(job, End::Failed.outcome()),
                }
            }
            _ => {}
        }
    }

    fn sever(&self, state: &mut State, side: Side, why: Severed) -> Option<()> {
        match side {
            Side::Source => state.now.sent.as_mut()?.severed = Some(why),
            Side::Destination => {
                let job = state.now.received.as_mut()?;
                job.severed = Some(why);
                job.wind_up();
            }
        }
        Some(())
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let Records { sent, received } = &mut state.now;
        match action {
            Action::Deliver(Message::Report { is_taken, part }) => {
                self.hear(state, is_taken, part)?
            }
            Action::Deliver(Message::Offer { was_heard }) => {
                self.answer(state, Ask::Offer, was_heard, None)
            }
            Action::Deliver(Message::Watch) => self.answer(state, Ask::Watch, true, None),
            Action::Deliver(Message::Take) => {
                let mut given = Standing::founded(&self.names[0]);
                assert!(Departure::Holding.give(&mut given, &self.names[1]));
                self.answer(state, Ask::Take(given.term), true, None)
            }
            Action::Deliver(Message::Withdraw { was_heard }) => {
                self.answer(state, Ask::Withdraw, was_heard, None)
            }
            Action::Deliver(Message::Word { end, was_heard }) => {
                self.answer(state, Ask::Watch, was_heard, Some(end))
            }
            Action::HandOver => {
                let Job { severed: None, task, .. } = sent.as_mut()? else { return None };
                let may = task.round_heard > 0 && task.ending.is_none();
                let departure = &mut task.moving.as_mut().filter(|_| may)?.departure;
                departure.give(&mut state.standings[0], &self.names[1]).then_some(())?
            }
            Action::AskToCancel => {
                let job =
                    sent.as_ref().filter(|job| job.outcome.is_none() && !state.are_strangers)?;
                state.network.insert(Message::Withdraw { was_heard: job.task.round_heard > 0 });
            }
            Action::GiveUp(Side::Source, end) => {
                sent.as_mut()?.give_up(end.outcome()).then_some(())?
            }
            Action::GiveUp(Side::Destination, end) => close(received.as_mut()?, end.outcome()),
            Action::FailRestart => {
                let job = sent.as_mut().filter(|job| job.outcome.is_none())?;
                job.task.moving.as_ref().filter(|it| it.departure == Departure::Kept)?;
                job.task.ending = Some(End::Failed.outcome());
            }
            Action::Decide => sent.as_mut()?.decide(),
            Action::Arrive => {
                let job = received.as_mut().filter(|it| it.task.arrival != Some(Arrival::Expected));
                close(job?, Outcome::Done)
            }
            Action::Promote(side) => {
                state.standings[side as usize].promote(&self.names[side as usize])
            }
            Action::BackUp => {
                let side = self.restored?;
                let sent = sent.clone().filter(|_| side == Side::Source);
                let received = received.clone().filter(|_| side == Side::Destination);
                let standing = state.standings[side as usize].clone();
                state.backup = Some((Records { sent, received }, standing));
            }
            Action::Restore => {
                let side = self.restored?;
                // With no backup of the job, the site has one from before it.
                let first =
                    Standing { live: side == Side::Source, ..Standing::founded(&self.names[0]) };
                let (backup, standing) = state.backup.take().unwrap_or((Records::default(), first));
                match side {
                    Side::Source => *sent = backup.sent,
                    Side::Destination => *received = backup.received,
                }
                (state.standings[side as usize], state.is_restored) = (standing, true);
                state.are_strangers = self.broken != Break::NoEpochs;
                let is_to_source = |it: &Message| matches!(it, Message::Report { .. });
                state.network.retain(|it| {
                    !state.are_strangers || is_to_source(it) != (side == Side::Source)
                });
                if self.broken != [Break::SourceGoesOn, Break::DestinationGoesOn][side as usize] {
                    self.sever(state, side, Severed::Restored(self.names[side as usize].clone()));
                }
            }
            Action::Meet => {
                std::mem::take(&mut state.are_strangers).then(|| state.network.clear())?
            }
            Action::LearnOfRestore => {
                let side = self.restored?;
                let why = Severed::Restored(self.names[side as usize].clone());
                match side {
                    Side::Source => self.sever(state, Side::Destination, why)?,
                    Side::Destination if sent.as_ref()?.task.round_heard == 0 => return None,
                    Side::Destination => self.sever(state, Side::Source, why)?,
                }
            }
            Action::Unpair(side) => self.sever(state, side, Severed::Unpaired)?,
        }
        Some(())
    }
}

fn close(job: &mut Job<Incoming>, part: Outcome) {
    job.end_part(part);
    job.task.transfer = None;
}

const AGREE: &str = "the sites only ever show one outcome";
const DONE_IS_TRUE: &str = "a destination shows done only if it has everything";
const ONE_HOME: &str = "a flock that was taken is not taken back";
const CAN_END: &str = "both sites end the job once letters flow";

impl Model for Transfer {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (shop, moving) = (flock("a"), super::plan(&MoveRequest::default()).unwrap());
        let task = Outgoing::new(&shop, &self.names[1], true, self.is_move.then_some(moving));
        let mut state = State {
            now: Records { sent: Some(Job::new(&self.names[0], &shop, task)), received: None },
            standings: [shop.standing.clone(), Standing::heard_of(shop.standing.term)],
            network: BTreeSet::new(),
            backup: None,
            is_restored: false,
            are_strangers: false,
            shown: BTreeSet::new(),
            was_taken: false,
            was_taken_back: false,
        };
        self.speak(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.network.iter().copied().map(Action::Deliver));
        actions.extend([Action::HandOver, Action::AskToCancel, Action::FailRestart]);
        actions.extend([Action::Decide, Action::Arrive]);
        for side in [Side::Source, Side::Destination] {
            actions.extend([End::Cancelled, End::Failed].map(|end| Action::GiveUp(side, end)));
            if self.restored.is_none() {
                let is_first = state.standings.iter().all(|it| it.term.promotions == 0);
                actions.extend(is_first.then_some(Action::Promote(side)));
                actions.push(Action::Unpair(side));
            }
        }
        match (state.is_restored, &state.backup) {
            (true, _) => actions.extend([Action::Meet, Action::LearnOfRestore]),
            (false, None) => actions.extend([Action::BackUp, Action::Restore]),
            (false, Some(_)) => actions.push(Action::Restore),
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.act(&mut state, action)?;
        self.speak(&mut state);
        let Records { sent, received } = &state.now;
        let there = received.as_ref().and_then(|job| match self.broken {
            Break::ShowsItsPart => End::of(&job.part()),
            _ => End::of(&job.outcome),
        });
        let shown = sent.as_ref().and_then(|job| End::of(&job.outcome)).into_iter().chain(there);
        state.shown.extend(shown.filter(|end| *end != End::Unknown));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREE, |_, state: &State| state.shown.len() <= 1),
            Property::always(DONE_IS_TRUE, |_, state: &State| {
                let mut done =
                    state.now.received.iter().filter(|it| it.outcome == Some(Outcome::Done));
                done.all(|job| job.task.part == Some(Outcome::Done))
            }),
            Property::always(ONE_HOME, |_, state: &State| {
                !(state.was_taken && state.was_taken_back)
            }),
            Property::always(CAN_END, ends),
            Property::sometimes("done at both", |_, state| both_show(state, End::Done)),
            Property::sometimes("cancelled at both", |_, state| both_show(state, End::Cancelled)),
            Property::sometimes("failed at both", |_, state| both_show(state, End::Failed)),
            Property::sometimes("unknown at both", |_, state| both_show(state, End::Unknown)),
        ]
    }
}

fn both_show(state: &State, end: End) -> bool {
    let Records { sent: Some(sent), received: Some(received) } = &state.now else { return false };
    [End::of(&sent.outcome), End::of(&received.outcome)] == [Some(end); 2]
}

/// Whether fresh messages and ordinary work end the job at both sites, with no operator's help.
fn ends(model: &Transfer, state: &State) -> bool {
    let mut state = state.clone();
    model.act(&mut state, Action::Meet);
    (0..8).any(|_| {
        state.network.clear();
        model.speak(&mut state);
        let deliveries = std::mem::take(&mut state.network).into_iter().map(Action::Deliver);
        for action in deliveries.chain([Action::HandOver, Action::Arrive, Action::Decide]) {
            model.act(&mut state, action);
        }
        let Records { sent, received } = &state.now;
        sent.iter().all(|job| job.outcome.is_some())
            && received.iter().all(|job| job.outcome.is_some())
    })
}

fn check(is_move: bool, restored: Option<Side>) {
    let search = Transfer::new(is_move, restored, Break::Nothing).checker().spawn_bfs().join();
    println!("move: {is_move}, restored: {restored:?}: {} states", search.unique_state_count());
    for property in [AGREE, DONE_IS_TRUE, ONE_HOME, CAN_END] {
        assert_eq!(search.discovery(property).map(|path| path.into_actions()), None, "{property}");
    }
    search.assert_properties();
}

#[test]
fn a_copy_ends_alike_at_both_sites() {
    [None, Some(Side::Source), Some(Side::Destination)].into_iter().for_each(|it| check(false, it));
}

#[test]
fn a_move_ends_alike_through_promotions_and_unpairing() {
    check(true, None);
}

#[test]
fn a_move_ends_alike_through_a_restore_of_its_source() {
    check(true, Some(Side::Source));
}

#[test]
fn a_move_ends_alike_through_a_restore_of_its_destination() {
    check(true, Some(Side::Destination));
}

#[test]
fn each_guard_is_needed() {
    for (broken, restored, property) in [
        (Break::ShowsItsPart, None, AGREE),
        (Break::TellsEarly, None, AGREE),
        (Break::ForgottenIsDone, Some(Side::Source), AGREE),
        (Break::SourceGoesOn, Some(Side::Source), AGREE),
        (Break::DestinationGoesOn, Some(Side::Destination), ONE_HOME),
        (Break::ForgottenIsRefused, Some(Side::Destination), ONE_HOME),
        (Break::NoEpochs, Some(Side::Destination), ONE_HOME),
    ] {
        let is_move = broken != Break::ForgottenIsDone;
        let until = stateright::HasDiscoveries::AnyOf([property].into());
        let search = Transfer::new(is_move, restored, broken).checker().finish_when(until);
        assert!(search.spawn_bfs().join().discovery(property).is_some(), "{broken:?}");
    }
}
