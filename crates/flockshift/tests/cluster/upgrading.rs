//! Sites with a node of the last release. `scripts/check-upgrade.sh` runs the real one.

use anyhow::{Result, ensure};
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;
use site::Pin;

use crate::flock_support::{field, inside, run, served};
use crate::user::{BINARY, MIB, flock_of, noise};

/// Kills a host, and leaves its record as release 0.5.0 writes it.
async fn go_down_before_the_upgrade(lab: &Lab, site: &str) -> Result<()> {
    let (host, site) = (format!("{site}-host-2"), inside(lab, &format!("{site}-1"))?);
    lab.kill(&host)?;
    let node: catalog::Node = site.catalog().get(&host).await?.expect("a member");
    site.catalog().put(&host, &catalog::Node { release: [0, 0], ..node }).await?;
    let mut members = site.catalog().members_loaded().await;
    members.wait_for(|members| members.up_with_role(catalog::Role::Host).count() == 1).await?;
    Ok(())
}

async fn has_patches(lab: &Lab) -> Result<bool> {
    let site = inside(lab, "east-1")?;
    let mut patches = 0;
    for root in site.catalog().list::<Pin>("").await?.into_iter().flat_map(|(_, pin)| pin.roots) {
        patches += tree::patch_refs(&site, root).await?.len();
    }
    Ok(patches > 0)
}

#[tokio::test]
async fn a_host_that_is_down_and_not_upgraded_holds_moves_and_patches_back() -> Result<()> {
    let lab = &Lab::up(BINARY, &["--nodes", "1", "--hosts", "2", "--rtt", "2ms"]).await?;
    lab.json(&["import", &flock_of(lab.dir(), "f", &noise(1, 9 * MIB))?, "east"]).await?;
    // An earlier good answer must not be remembered.
    run(lab, "copy east:f west").await?;
    for site in ["east", "west"] {
        go_down_before_the_upgrade(lab, site).await?;
    }
    let disk = nbd::Client::connect(&served(lab, "launch east:f --disks-only").await?[0]).await?;
    let scribble = async |seed| {
        disk.write(seed * MIB as u64, noise(seed, 4096).into(), true).await?;
        run(lab, "snapshot east:f").await
    };
    scribble(2).await?;
    let job = field(&run(lab, "move east:f west --disks-only --force --detach").await?, "job");

    for (site, seed) in [("east", 3), ("west", 4)] {
        let cause = format!("node {site}-host-2 of site {site} is down, and last ran an earlier");
        until("the job to wait", PATIENCE, async || {
            let job = run(lab, format!("job show {job}")).await?;
            ensure!(job["state"] == "stalled" && field(&job, "error").contains(&cause), "{job}");
            Ok(())
        })
        .await?;
        scribble(seed).await?;
        assert_eq!(has_patches(lab).await?, site == "west");
        lab.start(&format!("{site}-host-2")).await?;
    }
    run(lab, format!("job wait {job}")).await?;
    let moved = nbd::Client::connect(&served(lab, "show west:f").await?[0]).await?;
    for seed in 2..5 {
        assert!(moved.read(seed * MIB as u64, 4096).await? == noise(seed, 4096));
    }
    Ok(())
}
