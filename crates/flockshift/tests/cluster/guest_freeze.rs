//! Snapshots of a real Linux guest that its own QEMU guest agent has frozen.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE, nbd_uris, text};
use lab::wait::until;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::time::timeout;

use crate::flock_support::{field, refused, run, snapshots};
use crate::guest_move::{add_agent, describe_tiny, writes};
use crate::user::{BINARY, export, small_lab};

/// Whether the snapshot's ext4 has its flag `needs_recovery`, which a freeze or an unmount clears.
async fn needs_recovery(lab: &Lab, snapshot: &str) -> Result<bool> {
    let exported = export(lab, lab.dir(), snapshot).await?;
    Ok(std::fs::read(exported.join("tiny/root.raw"))?[1024 + 0x60] & 4 != 0)
}

async fn writes_on(lab: &Lab, flock: &str) -> Result<()> {
    let console = field(&run(lab, format!("show {flock}")).await?["vms"][0], "console");
    let count = || Ok::<_, anyhow::Error>(writes(&std::fs::read_to_string(&console)?).count());
    let before = count().unwrap_or(0);
    until("the guest's writes", PATIENCE, async || {
        ensure!(count()? > before + 2);
        Ok(())
    })
    .await
}

/// Flock files for a plain guest, one that only asks to be frozen, and one that has the agent too.
fn describe_three(lab: &Lab) -> Result<[String; 3]> {
    let plain = describe_tiny(lab, "flock=write")?;
    add_agent(lab)?;
    let asking = format!("{plain}freeze = true\n");
    let able = asking.replace("quiet", "quiet rdinit=/with-agent");
    Ok([plain, asking, able])
}

/// What the guest's own agent says: `frozen` or `thawed`.
async fn freeze_status(launch: &Path) -> Result<String> {
    let mut agent = BufReader::new(UnixStream::connect(launch.join("qga")).await?);
    agent.write_all(b"{\"execute\": \"guest-fsfreeze-status\"}\n").await?;
    let mut line = String::new();
    timeout(Duration::from_secs(2), agent.read_line(&mut line)).await??;
    Ok(serde_json::from_str::<Value>(&line)?["return"].as_str().context("no status")?.into())
}

#[tokio::test]
async fn a_frozen_guests_snapshot_is_clean_and_one_with_no_agent_is_refused() -> Result<()> {
    let lab = &small_lab().await?;
    let [plain, asking, able] = describe_three(lab)?;
    for (name, description) in [("plain", plain), ("asking", asking), ("able", able)] {
        let file = lab.dir().join("flock.toml");
        std::fs::write(&file, description.replacen("tiny", name, 1))?;
        lab.json(&["import", text(&file), "east"]).await?;
        run(lab, format!("launch east:{name}")).await?;
    }

    writes_on(lab, "east:plain").await?;
    run(lab, "snapshot east:plain@cut").await?;
    assert!(needs_recovery(lab, "east:plain@cut").await?);

    writes_on(lab, "east:asking").await?;
    refused(lab, "snapshot east:asking@cut", "qemu-guest-agent").await?;
    assert_eq!(snapshots(lab, "east:asking").await?.len(), 1);

    for snapshot in ["east:able@first", "east:able@second"] {
        writes_on(lab, "east:able").await?;
        run(lab, format!("snapshot {snapshot}")).await?;
        assert!(!needs_recovery(lab, snapshot).await?);
    }
    writes_on(lab, "east:able").await
}

/// The flock's second guest has no agent, so a snapshot keeps the first frozen while it waits.
#[tokio::test]
async fn a_guest_thaws_though_whoever_froze_it_hangs_or_crashes() -> Result<()> {
    let options = ["--nodes", "3", "--hosts", "1", "--link-nodes", "1", "--rtt", "2ms"];
    let lab = &Lab::up(BINARY, &options).await?;
    let [_, asking, able] = describe_three(lab)?;
    let second = asking[asking.find("[[vm]]").context("no VM")?..].replacen("tiny", "unable", 1);
    let file = lab.dir().join("flock.toml");
    std::fs::write(&file, able + &second)?;
    lab.json(&["import", text(&file), "east"]).await?;
    let uri = nbd_uris(&run(lab, "launch east:tiny").await?)?.remove(0);
    let sockets = Path::new(uri.rsplit_once('=').context("no socket")?.1).parent().unwrap();
    writes_on(lab, "east:tiny").await?;
    let launch = &until("the guest's agent", PATIENCE, async || {
        for launch in sockets.join("launches").read_dir()? {
            let launch = launch?.path();
            if freeze_status(&launch).await.is_ok() {
                return Ok(launch);
            }
        }
        bail!("none answers")
    })
    .await?;
    let becomes = async |wanted: &str| {
        let is_so = async || {
            ensure!(freeze_status(launch).await? == wanted);
            Ok(())
        };
        until(wanted, PATIENCE, is_so).await
    };

    for victim in ["east-1", "east-host-1"] {
        let mut snapshot = lab.command(&["snapshot", "east:tiny@never"]).spawn()?;
        until("the request", PATIENCE, async || Ok(launch.join("frozen").metadata()?)).await?;
        becomes("frozen").await?;
        if victim == "east-1" {
            lab.pause(victim)?;
            assert_eq!(freeze_status(launch).await?, "frozen");
            becomes("thawed").await?;
            lab.resume(victim)?;
        } else {
            lab.kill(victim)?;
            assert_eq!(freeze_status(launch).await?, "frozen");
            lab.start(victim).await?;
            becomes("thawed").await?;
        }
        assert!(!snapshot.wait().await?.success());
        lab.healthy(Side::East).await?;
        writes_on(lab, "east:tiny").await?;
    }
    assert_eq!(snapshots(lab, "east:tiny").await?.len(), 1);
    Ok(())
}
