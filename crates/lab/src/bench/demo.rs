//! The `demo` command: one move beside one plain copy, over the same link.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use super::moves::Trial;
use super::stage::{Case, Stage};
use crate::emulator::Side;
use crate::harness::Lab;
use crate::synthetic::World;
use crate::workload::{Flock, pieces};

const VMS: u64 = 8;
const DATA_BYTES: u64 = 48_000_000;
const LINK: &str = "150mbit";

/// Move a synthetic flock between two local sites, and compare that with a plain copy
#[derive(Debug, clap::Args)]
pub struct Demo {}

impl Demo {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        super::until_interrupted(Self::show(json)).await
    }

    async fn show(json: bool) -> anyhow::Result<()> {
        eprintln!("Starting the sites east and west, 80 ms and {LINK}/s apart");
        let lab = Lab::up(std::env::current_exe()?, &["--link", LINK]).await?;
        eprintln!("Importing {VMS} VMs at east, and booting them once");
        let world = World { bases: 1, boot_reads: 60, ..World::new(rand::random(), DATA_BYTES) };
        let stage = Stage::set(&lab, world, Case::BaseMissing, 1, VMS).await?;
        eprintln!("Moving them to west, booting them there, and checking every byte");
        let (flock, trial) = (stage.moving[0].clone(), Trial::new(stage));
        let local_boot_s = trial.time_locally(&lab)?.as_secs_f64();
        let (figures, booted) = trial.time(&lab, lab.plan().shape, None, || ()).await?;
        let moved = trial.finish(&lab, figures, booted).await?;
        eprintln!("Copying the same disks plainly over the same link");
        let (copy_time, copy_bytes) = plain_copy(&lab, &flock).await?;
        let copy_s = copy_time.as_secs_f64();

        if json {
            let copy = json!({ "time_to_complete_s": copy_s, "link_bytes": copy_bytes });
            println!("{}", json!({ "flockshift": moved, "plain_copy": copy }));
            return Ok(());
        }
        let row = |name: &str, running: f64, complete: f64, bytes: u64| {
            println!(
                "{name:<12}{running:>12.1} s{complete:>14.1} s{:>13.1} MB",
                bytes as f64 / 1e6
            );
        };
        println!(
            "\n{:<12}{:>14}{:>16}{:>16}",
            "", "running after", "complete after", "over the link"
        );
        let running = moved.time_to_running_s.worst;
        row("flockshift", running, moved.time_to_complete_s, moved.link_bytes);
        row("plain copy", copy_s + local_boot_s, copy_s, copy_bytes);
        println!("\nEvery byte of the {VMS} disks read back right at west, with the link cut.");
        Ok(())
    }
}

/// Sends each disk's data, without its holes, on a connection of its own.
async fn plain_copy(lab: &Lab, flock: &Flock) -> anyhow::Result<(Duration, u64)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let across = lab.plan().front(listener.local_addr()?, Side::West).await?;
    let started = Instant::now();
    let send = flock.images.iter().map(async |image| {
        let mut stream = TcpStream::connect(across).await?;
        for range in pieces(image.data_bytes()) {
            stream.write_all(&image.read(range)).await?;
        }
        stream.shutdown().await
    });
    let receive = flock.images.iter().map(async |_| {
        tokio::io::copy(&mut listener.accept().await?.0, &mut tokio::io::sink()).await
    });
    let (_, received) = tokio::try_join!(try_join_all(send), try_join_all(receive))?;
    let bytes = received.into_iter().sum();
    ensure!(bytes == flock.data_bytes(), "the plain copy was cut short");
    Ok((started.elapsed(), bytes))
}
