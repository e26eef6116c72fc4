//! What a move may have to put up with.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use catalog::Role;
use futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{interval, sleep};

use super::gauges;
use crate::emulator::{Rate, Side};
use crate::harness::Lab;

/// Once this much has crossed, the boot set is in full flow.
const PEAK_BYTES: u64 = 3_000_000;
const TICK: Duration = Duration::from_millis(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Trouble {
    /// Kill a node with only the storage role in each site, while the boot set crosses
    KillStorage,
    /// The same with each site's busiest link node
    KillLink,
    /// The same with each site's catalog leader
    KillLeader,
    /// Run collection cycles back to back in both sites
    Collection,
    /// Send other traffic at half the link's rate
    Traffic,
}

impl Trouble {
    /// Goes on until dropped. `other_bytes` counts the other traffic that has arrived.
    pub async fn make(
        self,
        lab: &Lab,
        rate: Rate,
        other_bytes: &AtomicU64,
    ) -> anyhow::Result<Infallible> {
        match self {
            Self::Collection => loop {
                tokio::try_join!(lab.json(&["gc", "east"]), lab.json(&["gc", "west"]))?;
            },
            Self::Traffic => send(lab, rate.0 / 8.0 / 2.0, other_bytes).await,
            Self::KillStorage | Self::KillLink | Self::KillLeader => {
                let peak = lab.link_bytes().await? + PEAK_BYTES;
                while lab.link_bytes().await? < peak {
                    sleep(TICK).await;
                }
                for victim in try_join_all(Side::BOTH.map(|site| self.victim(lab, site))).await? {
                    tokio::task::block_in_place(|| lab.kill(&victim))?;
                    eprintln!("killed {victim}");
                }
                std::future::pending().await
            }
        }
    }

    async fn victim(self, lab: &Lab, site: Side) -> anyhow::Result<String> {
        match (self, site) {
            (Self::KillLeader, _) => {
                gauges::highest(lab, site, Role::Storage, "catalog_leading").await
            }
            (Self::KillLink, Side::East) => {
                gauges::highest(lab, site, Role::Link, "link_sent_bytes").await
            }
            (Self::KillLink, Side::West) => {
                gauges::highest(lab, site, Role::Link, "link_received_bytes").await
            }
            _ => {
                let mut members = lab.plan().members().into_iter();
                let plain = members.find(|m| m.site == site && m.roles == [Role::Storage]);
                Ok(plain.context("every node has a second role; raise --nodes")?.name)
            }
        }
    }
}

/// Sends from east to west at a steady rate, as far as the link takes it.
async fn send(lab: &Lab, bytes_per_s: f64, arrived: &AtomicU64) -> anyhow::Result<Infallible> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let across = lab.plan().front(listener.local_addr()?, Side::West).await?;
    let piece = vec![0; (bytes_per_s * TICK.as_secs_f64()) as usize];
    let send = async {
        let (mut stream, mut ticks) = (TcpStream::connect(across).await?, interval(TICK));
        loop {
            ticks.tick().await;
            stream.write_all(&piece).await?;
        }
    };
    let receive = async {
        let (mut stream, mut scratch) = (listener.accept().await?.0, vec![0; 1 << 20]);
        loop {
            let length = stream.read(&mut scratch).await?;
            ensure!(length > 0, "the other traffic's connection closed");
            arrived.fetch_add(length as u64, Relaxed);
        }
    };
    tokio::select! {
        failed = send => failed,
        failed = receive => failed,
    }
}
