//! Stopping the guests, sending their last writes, and committing.
//!
//! Until the commit is sent, any failure starts the guests again. After that only the site's word that the import
//! has ended does, so they never run beside their flock.

use std::time::Duration;

use api::Code;
use flock::follow::{Cutover, Order, Phase};
use flock::{Description, Halt};
use format::Root;
use tokio::time::Instant;

use super::guest::Guest;
use super::{Follower, all, arrange, parting, replicas};
use crate::plan::describe;
use crate::{Error, Uploaded};

/// How long stopped guests wait for a site that does not take their last writes.
const FINISH_TIME_MAX: Duration = Duration::from_secs(90);

impl Follower {
    /// The inner error is why the guests run on at their source, and are still followed.
    pub(super) async fn cut_over(
        &mut self,
        cutover: Cutover,
        files: Vec<Uploaded>,
    ) -> Result<Result<(), String>, Error> {
        let line = self.line.clone();
        let finished = async {
            self.halt(cutover).await?;
            line.change(|report| report.phase = Phase::Finishing);
            let finished = line.unless_left(in_time(self.finish(files))).await?;
            all(&mut self.guests, Guest::disable_autostart).await?;
            Ok::<_, Error>(finished)
        };
        let (description, uploaded) = match finished.await {
            Ok(finished) => finished,
            Err(error) => {
                self.resume().await?;
                return if line.has_left() {
                    Err(Error::Interrupted)
                } else {
                    Ok(Err(error.to_string()))
                };
            }
        };
        let Err(error) = self.import.commit(description, &uploaded).await else {
            return Ok(Ok(()));
        };
        loop {
            match line.part(parting(&error)).await {
                Ok(Order::Committed) => return Ok(Ok(())),
                Ok(_) => return self.resume().await.and(Err(error)),
                Err(cause) if cause.code() == Code::Unavailable => line.notice(format!(
                    "The guests stay stopped until the site says whether it has taken them: {cause}"
                )),
                Err(cause) => {
                    return Err(Error::Invalid(format!(
                        "the guests are stopped, and the site may have taken them ({cause}); start \
                         them only once job {} has been cancelled",
                        self.job
                    )));
                }
            }
        }
    }

    /// Leaves every guest stopped. It is never dropped, since a guest that is shutting down must be seen off
    /// before it can be started again.
    async fn halt(&mut self, cutover: Cutover) -> Result<(), Error> {
        // Devices may have been plugged in since the import began.
        all(&mut self.guests, Guest::examine).await?;
        if cutover.halt != Halt::Force
            && all(&mut self.guests, Guest::prepare_shutdown).await?.contains(&true)
        {
            // Only spans that a witness has seen written are then left to read through a second QEMU.
            self.line.clone().unless_left(in_time(self.round())).await?;
        }
        // No guest is stopped for a site that is away, or a job that has just been cancelled.
        self.line.change(|report| report.phase = Phase::ShuttingDown);
        if self.line.unless_left(async { Ok(self.line.report().await?) }).await?
            != Order::CutOver(cutover)
        {
            return Err(Error::Interrupted);
        }
        if let Halt::Ask(patience) | Halt::AskThenForce(patience) = cutover.halt {
            let deaf = self.shut_down(Instant::now() + patience).await?;
            if !deaf.is_empty() && matches!(cutover.halt, Halt::Ask(_)) {
                return Err(Error::Invalid(format!(
                    "VM {} did not shut down in {patience:?}; give a longer --timeout, or --force",
                    deaf.join(", ")
                )));
            }
        }
        // A stopped guest hears nothing more, so none can have written what depends on a write that is left out.
        all(&mut self.guests, Guest::pause).await.map(drop)
    }

    /// In the reverse of their start order. Returns the first guests that did not go in time.
    async fn shut_down(&mut self, deadline: Instant) -> Result<Vec<String>, Error> {
        let description = describe(&self.file, std::iter::repeat(Root::zeros(0)))?;
        let waves = host::waves(&Vec::from_iter(description.specs()));
        for wave in (0..=waves.iter().copied().max().unwrap_or(0)).rev() {
            if self.line.has_left() {
                return Err(Error::Interrupted);
            }
            let guests = self.guests.iter_mut().zip(&waves).filter(|it| *it.1 == wave);
            let ask = async |guest: &mut Guest| {
                Ok((!guest.shut_down(deadline).await?).then(|| guest.name.to_string()))
            };
            let deaf = Vec::from_iter(all(guests.map(|it| it.0), ask).await?.into_iter().flatten());
            if !deaf.is_empty() {
                return Ok(deaf);
            }
        }
        Ok(Vec::new())
    }

    async fn finish(
        &mut self,
        files: Vec<Uploaded>,
    ) -> Result<(Description, Vec<Uploaded>), Error> {
        all(&mut self.guests, Guest::note_changes).await?;
        if replicas(&mut self.guests).iter().any(|replica| replica.is_doubted()) {
            return Err(Error::Invalid(
                "a guest's QEMU did not tell of all its last writes, or its disk lacked them once it \
                 was off, so its disks are being read again; cut over once more, with --force if \
                 something resets them when it stops"
                    .into(),
            ));
        }
        self.send_pending(&mut 0).await?;
        let disks = self.import.tops(&replicas(&mut self.guests)).await?;
        all(&mut self.guests, Guest::require_still).await?;
        let description = arrange(
            &self.file,
            disks.iter().map(Uploaded::root),
            files.iter().map(Uploaded::root),
        )?;
        Ok((description, [disks, files].concat()))
    }

    async fn resume(&mut self) -> Result<(), Error> {
        let resumed = all(&mut self.guests, Guest::resume).await.map(drop);
        resumed.map_err(|error| {
            Error::Invalid(format!("{error}; nothing was imported, so see that every guest runs"))
        })
    }
}

async fn in_time<T>(sending: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let late = |_| Error::Invalid("the site did not take the last changes in time".into());
    tokio::time::timeout(FINISH_TIME_MAX, sending).await.map_err(late)?
}
