//! Who may name which network. `scripts/check-bridge.sh` runs guests on real bridges.

use anyhow::Result;
use lab::harness::Lab;

use crate::flock_support::{refused, run};
use crate::user::{credential, flock_of, says, small_lab};

fn with_card(lab: &Lab, mac: &str, network: &str) -> Result<String> {
    let file = flock_of(lab.dir(), "f", &[1; 4096])?;
    let card = format!("nics = [{{ mac = '{mac}', network = '{network}' }}]\n");
    std::fs::write(&file, std::fs::read_to_string(&file)? + &card)?;
    Ok(file)
}

#[tokio::test]
async fn a_project_gets_only_the_networks_and_addresses_that_it_was_granted() -> Result<()> {
    let lab = small_lab().await?;
    let (acme, _) = credential(&lab, "acme", &["--role", "admin", "--project", "acme"]).await?;
    let import =
        async |mac, network| acme.fails(&["import", &with_card(&lab, mac, network)?, "east"]).await;
    lab.json(&["network", "set", "east", "public", "--bridge", "absent0"]).await?;
    for name in ["public", "absent0", "lo"] {
        says(&import("52:54:00:0a:00:01", name).await?, &[name, "has not been granted"]);
    }
    assert_eq!(acme.json(&["network", "ls", "east"]).await?["networks"], serde_json::json!([]));
    says(&acme.fails(&["network", "grant", "east", "public", "acme"]).await?, &["site admin"]);

    let grant =
        |project, prefix| ["network", "grant", "east", "public", project, "--mac-prefix", prefix];
    lab.json(&grant("other", "")).await?;
    says(&lab.fails(&grant("acme", "52:54:00:0a")).await?, &["other", "same MAC addresses"]);
    lab.json(&grant("other", "52:54:00:0b")).await?;
    says(&lab.fails(&grant("acme", "52:54")).await?, &["same MAC addresses"]);
    lab.json(&grant("acme", "52:54:00:0A")).await?;
    says(
        &lab.fails(&["network", "set", "east", "again", "--bridge", "absent0"]).await?,
        &["public"],
    );
    let listed = acme.json(&["network", "ls", "east"]).await?;
    assert_eq!(listed["networks"][0]["projects"], serde_json::json!({ "acme": "52:54:00:0a" }));

    says(&import("52:54:00:0b:00:01", "public").await?, &["begins with 52:54:00:0a"]);
    acme.json(&["import", &with_card(&lab, "52:54:00:0A:00:01", "public")?, "east"]).await?;

    // East's grant means nothing at west, whose own bridge is the one that its hosts look for.
    let moves = [&["move", "east:f", "west"][..], &["move", "east:f", "west", "--dry-run"]];
    for command in moves {
        says(&acme.fails(command).await?, &["at site west", "has not been granted"]);
    }
    lab.json(&["network", "set", "west", "public", "--bridge", "absent1"]).await?;
    lab.json(&["network", "grant", "west", "public", "acme"]).await?;
    for command in moves {
        says(&acme.fails(command).await?, &["has no bridge absent1"]);
    }

    lab.json(&["network", "revoke", "east", "public", "acme"]).await?;
    says(&acme.fails(&["launch", "east:f"]).await?, &["has not been granted"]);
    // The refusal left it stopped, and a clone has no cards.
    acme.json(&["launch", "east:f", "--as", "clone"]).await?;
    lab.json(&["move", "east:f", "west", "--disks-only", "--project", "acme"]).await?;
    lab.json(&["show", "west:f", "--project", "acme"]).await.map(drop)
}

#[tokio::test]
async fn a_late_copy_of_a_refused_change_to_the_site_does_not_act() -> Result<()> {
    let lab = &crate::user::small_lab().await?;
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    let remove = flock::NetworkRequest {
        change: flock::NetworkChange::Remove,
        request_id: Some("a".into()),
    };
    let copy = || east.post::<api::Empty>("/v1/networks/lan", &remove);
    assert!(copy().await.is_err());
    refused(lab, "network rm east lan --request-id b", "no network").await?;
    run(lab, "network set east lan --bridge br0").await?;
    assert!(copy().await.is_err());
    run(lab, "network rm east lan --request-id b").await.map(drop)
}
