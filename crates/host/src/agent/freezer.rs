//! Freezing a guest's file systems for a cut.
//!
//! The thaw depends on nobody who asked for the freeze. A mark is set before the guest is asked, and
//! is cleared only once it has confirmed a thaw. [`Freezer::tend`] works towards that from the
//! deadline on, or from the start in an agent that finds the mark.

use std::io;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::paths::{LaunchDir, Mark};
use crate::qemu::GuestAgent;

/// From the request to the thaw. It covers the guest's flush, the other guests', and the cut.
const FREEZE_TIME_MAX: Duration = Duration::from_secs(20);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
/// For the answer to a thaw. The guest is not frozen meanwhile, but runs its hook.
const THAW_HOOK_TIME_MAX: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const NO_CHANNEL: &str = "the channel to its agent is gone until it is stopped and launched";

pub struct Freezer {
    dir: LaunchDir,
    /// The freeze that must not be ended yet, and its deadline.
    wanted: watch::Sender<Option<(u64, Instant)>>,
    /// The guest's agent takes one client at a time. Holds what the last freeze found.
    turn: Mutex<Found>,
}

/// What the launch knows of its guest. A missing socket proves nothing.
#[derive(Clone, Copy, PartialEq)]
pub enum Presence {
    /// Its QEMU may listen already, with no agent behind it.
    Unbegun,
    Off,
    MayRun,
}

#[derive(Clone, Copy)]
enum Found {
    Still(Presence),
    /// This many file systems.
    Frozen(u64),
}

impl Freezer {
    pub fn new(dir: LaunchDir) -> Self {
        Self { dir, wanted: watch::Sender::new(None), turn: Found::Frozen(0).into() }
    }

    /// Ends any earlier freeze. A guest that is off, or has not begun, counts as frozen.
    pub async fn freeze(&self, id: u64, guest: Presence) -> io::Result<()> {
        let mut found = self.turn.lock().await;
        self.wanted.send_replace(None);
        self.undo(0).await?;
        let deadline = Instant::now() + FREEZE_TIME_MAX;
        let agent = match guest {
            Presence::MayRun => Some(self.connect().await?.ok_or(io::Error::other(NO_CHANNEL))?),
            Presence::Unbegun | Presence::Off => None,
        };
        *found = Found::Still(guest);
        self.wanted.send_replace(Some((id, deadline)));
        let Some(mut agent) = agent else { return Ok(()) };
        let marked = (self.dir.try_set(Mark::ThawSent, false))
            .and_then(|()| self.dir.try_set(Mark::Frozen, true));
        marked.inspect_err(|_| _ = self.wanted.send_replace(None))?;
        let frozen = timeout_at(deadline, agent.freeze()).await;
        let frozen = frozen.unwrap_or_else(|_| Err(io::Error::other("its agent took too long")));
        *found = Found::Frozen(frozen.inspect_err(|_| _ = self.wanted.send_replace(None))?);
        Ok(())
    }

    /// Returns whether freeze `id` had lasted until now.
    pub async fn thaw(&self, id: u64, guest: Presence) -> bool {
        let found = self.turn.lock().await;
        if !self.wanted.send_if_modified(|it| it.take_if(|it| it.0 == id).is_some()) {
            return false;
        }
        match *found {
            Found::Still(then) => guest == then && guest != Presence::MayRun,
            // A thaw that fails is left to `tend`.
            Found::Frozen(count) => self.undo(count).await.unwrap_or(false),
        }
    }

    /// Runs other `work` with the guest's agent, while no freeze or thaw is talking to that.
    pub async fn between_freezes<F: Future>(&self, work: F) -> F::Output {
        let _turn = self.turn.lock().await;
        work.await
    }

    /// False if the guest is overdue for a thaw, and still is after the time that one takes.
    pub async fn thaws_in_time(&self) -> bool {
        let thawed = async {
            while self.dir.has(Mark::Frozen) && self.wanted.borrow().is_none() {
                sleep(RETRY_PAUSE / 10).await;
            }
        };
        timeout(ANSWER_TIME_MAX, thawed).await.is_ok()
    }

    /// Thaws a guest that nobody else has. Never returns.
    pub async fn tend(&self) {
        let mut wanted = self.wanted.subscribe();
        loop {
            let turn = self.turn.lock().await;
            self.wanted.send_if_modified(|it| it.take_if(|it| it.1 <= Instant::now()).is_some());
            let deadline = wanted.borrow_and_update().map(|(_, deadline)| deadline);
            let thawed = if deadline.is_none() { self.undo(0).await.map(drop) } else { Ok(()) };
            drop(turn);
            match (thawed, deadline) {
                (Err(error), _) => {
                    tracing::warn!(%error, dir = %self.dir.0.display(), "a guest may still be frozen");
                    sleep(RETRY_PAUSE).await;
                }
                (Ok(()), Some(deadline)) => _ = timeout_at(deadline, wanted.changed()).await,
                (Ok(()), None) => _ = wanted.changed().await,
            }
        }
    }

    /// The agent works in order, so this also undoes a freeze that it has yet to finish.
    /// Returns whether the guest says that as many file systems as were `frozen` had stayed so.
    async fn undo(&self, frozen: u64) -> io::Result<bool> {
        let mut has_lasted = false;
        if self.dir.has(Mark::Frozen) {
            if let Some(mut agent) = self.connect().await? {
                let is_thawed = timeout(ANSWER_TIME_MAX, agent.is_thawed()).await?;
                // The first thaw is owed in any case, since the guest's hook may have stopped something.
                if !(self.dir.has(Mark::ThawSent) && matches!(is_thawed, Ok(true))) {
                    timeout(ANSWER_TIME_MAX, agent.ask_to_thaw()).await??;
                    self.dir.set(Mark::ThawSent, true);
                    let answer = agent.await_thaw(frozen, is_thawed.unwrap_or(true));
                    has_lasted = timeout(THAW_HOOK_TIME_MAX, answer).await??;
                }
            }
            self.dir.set(Mark::Frozen, false);
        }
        Ok(has_lasted)
    }

    async fn connect(&self) -> io::Result<Option<GuestAgent>> {
        let socket = self.dir.guest_agent_socket();
        let connected = timeout(ANSWER_TIME_MAX, GuestAgent::connect(&socket)).await;
        connected.unwrap_or_else(|_| Err(io::Error::other("its agent does not answer")))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use serde_json::{Value, json};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    use super::Presence::MayRun;
    use super::*;

    /// A guest whose agent starts each connection with the end of an old answer. Says if it is frozen.
    fn guest(dir: &LaunchDir) -> watch::Receiver<bool> {
        let listener = crate::bind(&dir.guest_agent_socket()).unwrap();
        let (frozen, is_frozen) = watch::channel(false);
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let (reader, mut writer) = stream.split();
                let mut lines = BufReader::new(reader).split(b'\n');
                while let Ok(Some(line)) = lines.next_segment().await {
                    let (line, mut answer) = match line.strip_prefix(b"\xff") {
                        Some(sync) => (sync, b"{\"return\": 7}\n{\"retu\xff".to_vec()),
                        None => (&line[..], Vec::new()),
                    };
                    let asked: Value = serde_json::from_slice(line).unwrap();
                    let result = match asked["execute"].as_str().unwrap() {
                        "guest-fsfreeze-freeze" => json!(u8::from(!frozen.send_replace(true))),
                        "guest-fsfreeze-thaw" => json!(u8::from(frozen.send_replace(false))),
                        _ => asked["arguments"]["id"].clone(),
                    };
                    answer.extend(format!("{}\n", json!({"return": result})).bytes());
                    writer.write_all(&answer).await.unwrap();
                }
            }
        });
        is_frozen
    }

    #[tokio::test]
    async fn a_guest_is_not_frozen_unless_its_thaw_is_on_record() {
        let folder = tempfile::tempdir().unwrap();
        let dir = LaunchDir(folder.path().into());
        let is_frozen = guest(&dir);
        std::os::unix::fs::symlink("frozen", dir.0.join("frozen")).unwrap();
        assert!(Freezer::new(dir).freeze(1, MayRun).await.is_err() && !*is_frozen.borrow());
    }

    #[tokio::test]
    async fn a_freeze_that_the_guest_has_ended_has_not_lasted() {
        let folder = tempfile::tempdir().unwrap();
        let freezer = Freezer::new(LaunchDir(folder.path().into()));
        let _guest = guest(&freezer.dir);
        freezer.freeze(1, MayRun).await.unwrap();
        let mut inside = freezer.connect().await.unwrap().unwrap();
        inside.call("guest-fsfreeze-thaw", json!({})).await.unwrap();
        drop(inside);
        assert!(!freezer.thaw(1, MayRun).await);
    }

    #[tokio::test]
    async fn an_unbegun_guest_counts_as_frozen_until_it_begins() {
        let folder = tempfile::tempdir().unwrap();
        let freezer = Freezer::new(LaunchDir(folder.path().into()));
        let _silent = crate::bind(&freezer.dir.guest_agent_socket()).unwrap();
        for (then, stays_so) in [(Presence::Unbegun, true), (MayRun, false)] {
            freezer.freeze(1, Presence::Unbegun).await.unwrap();
            assert_eq!(freezer.thaw(1, then).await, stays_so);
        }
    }

    #[tokio::test]
    async fn a_guest_thaws_when_asked_at_the_deadline_and_under_the_next_agent() {
        let folder = tempfile::tempdir().unwrap();
        let dir = LaunchDir(folder.path().into());
        let mut is_frozen = guest(&dir);
        let agent = || {
            let freezer = Arc::new(Freezer::new(dir.clone()));
            let tended = freezer.clone();
            (freezer, tokio::spawn(async move { tended.tend().await }))
        };
        let (freezer, tending) = agent();
        freezer.freeze(1, MayRun).await.unwrap();
        assert!(!freezer.thaw(0, MayRun).await && *is_frozen.borrow());
        assert!(freezer.thaw(1, MayRun).await && !*is_frozen.borrow());

        freezer.freeze(2, MayRun).await.unwrap();
        assert!(*is_frozen.borrow());
        freezer.wanted.send_replace(Some((2, Instant::now() + Duration::from_millis(50))));
        is_frozen.wait_for(|is_frozen| !is_frozen).await.unwrap();
        assert!(!freezer.thaw(2, MayRun).await);

        freezer.freeze(3, MayRun).await.unwrap();
        tending.abort();
        assert!(*is_frozen.borrow());
        let (next, _) = agent();
        is_frozen.wait_for(|is_frozen| !is_frozen).await.unwrap();
        assert!(!next.thaw(3, MayRun).await);
    }
}
