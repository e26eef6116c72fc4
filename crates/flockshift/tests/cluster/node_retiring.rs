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
async fn most_voters_get_new_addresses_at_their_next_start_and_no_sooner() -> Result<()> {
    let lab = crate::user::small_lab().await?;
    lab.healthy(Side::East).await?;
    let token = crate::flock_support::field(&run(&lab, "node token east").await?, "token");
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    let is_recorded = async |address: &str| {
        let backup: catalog::Dump =
            serde_json::from_slice(&east.get_bytes("/v1/backup?plain=true").await?)?;
        anyhow::Ok(backup.list::<catalog::Node>()?.iter().any(|(_, node)| node.address == address))
    };
    let (moving, mut addresses) = (["east-2", "east-3"], Vec::new());
    for (member, port) in
        lab.plan().members().iter().filter(|m| moving.contains(&&*m.name)).zip(9100..)
    {
        let old = lab.plan().options(member);
        let address = format!("{}:{port}", lab.plan().control.address.ip());
        let moved = node::Options { address: address.clone(), ..old };
        assert!(node::join(&token.parse()?, moved).await?.changed);
        assert!(!is_recorded(&address).await?);
        addresses.push(address);
    }
    moving.iter().try_for_each(|name| lab.kill(name))?;
    futures::future::try_join_all(moving.map(|name| lab.start(name))).await?;
    until("the new addresses", PATIENCE, async || {
        for address in &addresses {
            ensure!(is_recorded(address).await?);
        }
        Ok(())
    })
    .await?;
    lab.healthy(Side::East).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_may_give_its_former_port_to_its_api() -> Result<()> {
    let lab = crate::user::small_lab().await?;
    lab.healthy(Side::East).await?;
    let token = crate::flock_support::field(&run(&lab, "node token east").await?, "token");
    let member = lab.plan().members().into_iter().find(|member| member.name == "east-2").unwrap();
    let old = lab.plan().options(&member);
    let (address, api_address) = (old.api_address.clone().unwrap(), Some(old.address.clone()));
    let roles = [&old.roles[..], &[catalog::Role::Link]].concat();
    node::join(&token.parse()?, node::Options { address, api_address, roles, ..old }).await?;
    lab.kill("east-2")?;
    lab.start("east-2").await?;
    lab.healthy(Side::East).await
}
