//! No drain or removal takes a node that the site still needs.

use anyhow::{Result, ensure};
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;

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

#[tokio::test(flavor = "multi_thread")]
async fn a_site_learns_of_link_nodes_that_it_has_no_way_to_ask() -> Result<()> {
    let lab = four_nodes().await?;
    let config = api::Config::load(Some(&lab.dir().join("config.toml")))?;
    let (east, west) = (config.client("east")?, config.client("west")?);
    let mut site: api::SiteInfo = west.get("/v1/site").await?;
    // As if west had replaced them all.
    site.link_nodes.truncate(1);
    site.link_nodes[0].name = "retired".parse()?;
    let request = api::PairRequest { site, replace: false, request_id: None };
    east.post::<api::Empty>("/v1/pairs", &request).await?;

    let links = lab.nodes(Side::West, catalog::Role::Link);
    run(&lab, &format!("node remove west {} --force", links[1])).await?;
    until("east to hear of the change", PATIENCE, async || {
        ensure!(!String::from_utf8_lossy(&east.get_bytes("/v1/backup").await?).contains("retired"));
        Ok(())
    })
    .await
}
