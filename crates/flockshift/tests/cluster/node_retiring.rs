//! No drain or removal takes a node that the site still needs.

use anyhow::Result;
use lab::emulator::Side;
use lab::harness::Lab;

use crate::flock_support::run;
use crate::user::{BINARY, says};

async fn four_nodes() -> Result<Lab> {
    Lab::up(BINARY, &["--nodes", "4", "--link-nodes", "2", "--hosts", "1"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_running_link_node_cannot_be_removed() -> Result<()> {
    let lab = four_nodes().await?;
    let links = lab.nodes(Side::East, catalog::Role::Link);
    run(&lab, &format!("node drain east {} --wait", links[0])).await?;
    lab.kill(&links[1])?;
    for force in [&[][..], &["--force"]] {
        let line = [&["node", "remove", "east", &links[0]], force].concat();
        says(&lab.fails(&line).await?, &["only link node"]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_does_not_call_a_drain_off() -> Result<()> {
    let lab = four_nodes().await?;
    run(&lab, "node drain east east-4").await?;
    says(&lab.fails(&["node", "maintenance", "east", "east-4", "on"]).await?, &["is draining"]);
    run(&lab, "node maintenance east east-4 off").await?;
    run(&lab, "node maintenance east east-4 on").await.map(drop)
}
