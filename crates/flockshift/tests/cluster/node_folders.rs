//! Joining a site, and what a node refuses to start on.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;
use serde_json::Value;

use crate::flock_support::{cluster, field, run};

async fn join(lab: &Lab, token: &str, dir: &Path, roles: &str) -> Result<Value> {
    let address = format!("{}:9000", lab.plan().control.address.ip());
    let (node, data) = (dir.join("node"), dir.join("data"));
    let options = ["--name", "extra", "--address", &address, "--roles", roles, "--token", token];
    let folders = ["--dir", text(&node), "--data", text(&data)];
    lab.json(&[&["node", "join"], &options[..], &folders].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_can_be_repeated_but_a_name_cannot_be_taken_over() -> Result<()> {
    let lab = cluster(&[]).await?;
    let token = field(&run(&lab, "node token east").await?, "token");
    let (first, second) = (lab.dir().join("first"), lab.dir().join("second"));

    assert_eq!(join(&lab, &token, &first, "host").await?["changed"], true);
    assert_eq!(join(&lab, &token, &first, "host").await?["changed"], false);
    let dropped = join(&lab, &token, &first, "catalog").await.unwrap_err().to_string();
    assert!(dropped.contains("cannot drop a role"), "{dropped}");
    let taken = join(&lab, &token, &second, "host").await.unwrap_err().to_string();
    assert!(taken.contains("another machine is node extra"), "{taken}");

    run(&lab, "node remove east extra --force").await?;
    assert_eq!(join(&lab, &token, &second, "host").await?["changed"], true);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_starts_only_on_its_own_mounted_disk_and_renews_its_certificate() -> Result<()> {
    let lab = cluster(&[]).await?;
    let home = lab.dir().join("east-2");
    let refusal = async || lab.start("east-2").await.unwrap_err().to_string();
    lab.kill("east-2")?;

    let settings = fs::read_to_string(home.join("node/node.toml"))?;
    let mut moved: toml::Table = settings.parse()?;
    moved["data_mount"] = text(&home.join("data")).into();
    fs::write(home.join("node/node.toml"), moved.to_string())?;
    assert!(refusal().await.contains("mount its disk"));
    fs::write(home.join("node/node.toml"), settings)?;

    fs::copy(lab.dir().join("east-3/data/owner"), home.join("data/owner"))?;
    assert!(refusal().await.contains("belongs to node east:east-3"));

    let certificate = fs::read(home.join("node/cert.pem"))?;
    lab.wipe("east-2")?;
    lab.start("east-2").await?;
    lab.healthy(Side::East).await?;
    until("a new certificate", PATIENCE, async || {
        ensure!(fs::read(home.join("node/cert.pem"))? != certificate);
        Ok(())
    })
    .await
}
