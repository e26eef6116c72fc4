//! Snapshots of a real Linux guest that its own QEMU guest agent has frozen.

use anyhow::{Result, ensure};
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;

use crate::flock_support::{field, refused, run, snapshots};
use crate::guest_move::{add_agent, describe_tiny, writes};
use crate::user::{export, small_lab};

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

#[tokio::test]
async fn a_frozen_guests_snapshot_is_clean_and_one_with_no_agent_is_refused() -> Result<()> {
    let lab = &small_lab().await?;
    let plain = describe_tiny(lab, "flock=write")?;
    add_agent(lab)?;
    let asking = format!("{plain}freeze = true\n");
    let able = asking.replace("quiet", "quiet rdinit=/with-agent");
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
