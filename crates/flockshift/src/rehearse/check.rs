//! Runs a rehearsal's check for each clone, and carries its frames to and from the site.
//!
//! The program runs on the caller's machine, so the site never runs what a customer wrote.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use api::{Client, ClientError, Code, Empty};
use flock::{CheckVerdict, RehearsedFlock, RunningClone};
use futures::future::try_join_all;
use host::Frame;
use rustix::fs::Access;
use tokio::sync::Semaphore;

use super::sandbox::{self, Card, Sandbox};

/// Each keeps a request open at the site.
const AT_ONCE: usize = 8;
const TIME_MAX: Duration = Duration::from_secs(300);
/// The site's limit holds this even if no byte is text.
const OUTPUT_BYTES_MAX: u64 = 1024;

pub struct Check {
    client: Client,
    program: PathBuf,
    places: Semaphore,
}

impl Check {
    /// Fails if this machine could not run it.
    pub fn new(client: &Client, program: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("--check needs the path of a program, and {program:?} is none");
        rustix::fs::access(program, Access::EXEC_OK).with_context(unusable)?;
        anyhow::ensure!(program.is_file(), unusable());
        sandbox::try_out()?;
        let program = std::path::absolute(program)?;
        Ok(Self { client: client.clone(), program, places: Semaphore::new(AT_ONCE) })
    }

    /// Gives the site the verdict, unless the clone has gone meanwhile.
    pub async fn run(
        &self,
        job: &str,
        flock: RehearsedFlock,
        clone: RunningClone,
    ) -> anyhow::Result<()> {
        let _place = self.places.acquire().await;
        let route =
            format!("/v1/rehearsals/{job}/clones/{}/{}/{}", flock.project, flock.flock, clone.id);
        let variables = [
            ("FLOCKSHIFT_PROJECT", flock.project),
            ("FLOCKSHIFT_FLOCK", flock.flock),
            ("FLOCKSHIFT_SNAPSHOT", flock.snapshot.unwrap_or_default()),
            ("FLOCKSHIFT_NETWORKS", clone.networks.join(" ")),
            ("FLOCKSHIFT_VMS", serde_json::to_string(&clone.vms)?),
        ];
        let output = tempfile::tempfile()?;
        let (mut sandbox, cards) =
            Sandbox::start(&self.program, clone.networks.len(), variables, &output).await?;
        let frames = format!("{route}/frames");
        let cause = tokio::select! {
            status = sandbox.wait() => Some(status?).filter(|it| !it.success()).map(|it| it.to_string()),
            () = tokio::time::sleep(TIME_MAX) => Some(format!("it ran for {TIME_MAX:?}")),
            Err(error) = self.carry(&frames, &cards) => return unless_gone(error),
        };
        drop(sandbox);
        let verdict = CheckVerdict { passed: cause.is_none(), cause, output: end_of(&output)? };
        match self.client.post(&format!("{route}/verdict"), &verdict).await {
            Ok(Empty {}) => Ok(()),
            Err(error) => unless_gone(error.into()),
        }
    }

    /// Returns only on an error, or at once if there are no cards.
    async fn carry(&self, route: &str, cards: &[Card]) -> anyhow::Result<()> {
        let exchange = async |frames: Vec<Frame>| {
            anyhow::Ok(self.client.bulk::<Vec<Frame>>(route, &frames, 1).await?.concat())
        };
        let send = async |(network, card): (usize, &Card)| -> anyhow::Result<()> {
            let frame = |bytes: Vec<u8>| Frame { network, bytes: bytes.into() };
            loop {
                exchange(card.take().await?.into_iter().map(frame).collect()).await?;
            }
        };
        let receive = async {
            while !cards.is_empty() {
                for Frame { network, bytes } in exchange(Vec::new()).await? {
                    cards.get(network).inspect(|card| card.give(&bytes));
                }
            }
            Ok(())
        };
        tokio::try_join!(try_join_all(cards.iter().enumerate().map(send)), receive).map(drop)
    }
}

/// The rehearsal has given that clone up, and makes another if it goes on.
fn unless_gone(error: anyhow::Error) -> anyhow::Result<()> {
    let is_gone = error.downcast_ref::<ClientError>().is_some_and(|it| it.code() == Code::NotFound);
    if is_gone { Ok(()) } else { Err(error) }
}

fn end_of(output: &File) -> io::Result<String> {
    let length = output.metadata()?.len();
    let mut end = vec![0; length.min(OUTPUT_BYTES_MAX) as usize];
    output.read_exact_at(&mut end, length.saturating_sub(OUTPUT_BYTES_MAX))?;
    Ok(String::from_utf8_lossy(&end).into())
}
