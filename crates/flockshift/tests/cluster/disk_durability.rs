//! What is written over NBD is there afterwards, whatever is killed.

use anyhow::{Context, Result, bail, ensure};
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;
use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::process::Command;

use crate::flock_support::{cluster, run, served};

const LAUNCH: &str = "launch east:one --disks-only";

/// Imports a flock of one blank disk, and serves it.
async fn blank_disk(lab: &Lab, bytes: u64) -> Result<String> {
    std::fs::File::create(lab.dir().join("blank.raw"))?.set_len(bytes)?;
    let file = lab.dir().join("one.toml");
    let vm = "[[vm]]\nname = 'vm'\ndisks = [{ name = 'd', image = 'blank.raw' }]";
    std::fs::write(&file, format!("name = 'one'\n{vm}\n"))?;
    lab.json(&["import", text(&file), "east"]).await?;
    Ok(served(lab, LAUNCH).await?.remove(0))
}

/// A storage node that holds a segment of a journal.
async fn journal_node(lab: &Lab) -> Result<String> {
    until("a journal", PATIENCE, async || {
        for node in lab.plan().nodes() {
            if std::fs::read_dir(node.data_dir.join("journal")).is_ok_and(|dir| dir.count() > 0) {
                return Ok(node.name);
            }
        }
        bail!("no node has a segment")
    })
    .await
}

/// The host whose process answers at `uri`.
async fn host_of(lab: &Lab, uri: &str) -> Result<String> {
    let nbd::Address::Unix(socket) = uri.parse::<nbd::Uri>()?.address else { bail!("{uri}") };
    let pid = tokio::net::UnixStream::connect(socket).await?.peer_cred()?.pid();
    let mut nodes = lab.plan().nodes().into_iter();
    Ok(nodes.find(|node| node.pid == pid.map(i32::cast_unsigned)).context("no such host")?.name)
}

async fn fio(lab: &Lab, uri: &str, mode: &str) -> Result<()> {
    let job = "--name=verify --ioengine=nbd --rw=randwrite --bsrange=512-192k --iodepth=16 \
               --fsync=64 --verify=crc32c --verify_fatal=1 --randseed=7";
    let mut fio = Command::new("fio");
    fio.args(job.split(' ')).args([&format!("--uri={uri}"), mode]).current_dir(lab.dir());
    let output = fio.kill_on_drop(true).output().await.context("cannot run fio")?;
    let [report, errors] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    ensure!(output.status.success() && report.contains("READ:"), "fio: {report}{errors}");
    Ok(())
}

#[tokio::test]
async fn fio_verifies_its_writes_while_a_node_dies_and_after_a_relaunch() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let uri = blank_disk(lab, 96 << 20).await?;
    let kill = async { lab.kill(&journal_node(lab).await?) };
    tokio::try_join!(fio(lab, &uri, "--verify_backlog=200"), kill)?;
    run(lab, "stop east:one").await?;
    fio(lab, &served(lab, LAUNCH).await?[0], "--verify_only").await
}

#[tokio::test]
async fn writes_outlive_their_host_and_a_storage_node() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let mut model = vec![0; 12_345_679];
    let uri = blank_disk(lab, model.len() as u64).await?;
    let (disk, mut rng) = (nbd::Client::connect(&uri).await?, Xoshiro256PlusPlus::seed_from_u64(3));
    // The last fifty are acknowledged but never flushed.
    for count in 1..=350 {
        let start = rng.random_range(0..model.len() - 200_000);
        let bytes = &mut model[start..start + rng.random_range(1..200_000)];
        rng.fill_bytes(bytes);
        disk.write(start as u64, bytes.to_vec().into(), false).await?;
        if count % 100 == 0 {
            disk.flush().await?;
        }
    }

    let host = host_of(lab, &uri).await?;
    for lost in [&host, &journal_node(lab).await?] {
        lab.kill(lost)?;
        lab.wipe(lost)?;
    }
    run(lab, "stop east:one --force").await?;
    let uri = served(lab, LAUNCH).await?.remove(0);
    assert_ne!(host_of(lab, &uri).await?, host);
    let found = nbd::Client::connect(&uri).await?.read(0, model.len()).await?;
    ensure!(found == model, "the disk lacks writes that were acknowledged");
    Ok(())
}
