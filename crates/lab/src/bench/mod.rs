//! Timed moves of synthetic flocks on a local cluster, with every byte checked.

mod cli;
mod demo;
mod estate;
mod figures;
mod gauges;
mod guests;
mod moves;
mod stage;
mod trouble;

pub use cli::Bench;
pub use demo::Demo;
use tokio::signal::unix::{SignalKind, signal};

/// Drops `work` on a signal, so that its cluster is stopped and deleted instead of left running.
async fn until_interrupted(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        done = Box::pin(work) => return done,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    anyhow::bail!("interrupted")
}
