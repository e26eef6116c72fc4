//! What an import takes from the rest of the site, and what it leaves behind.

use anyhow::Result;
use api::Which;
use api::wire::ExportBegun;
use flock::ImportRequest;
use format::Name;
use image::Import;
use lab::emulator::Side;
use lab::harness::{PATIENCE, nbd_uris};
use lab::wait::until;

use crate::flock_support::{collect, number, run};
use crate::user::{MIB, credential, flock_of, noise, small_lab};

#[tokio::test]
async fn boot_profiles_are_borrowed_only_within_a_project() -> Result<()> {
    let lab = small_lab().await?;
    let acme = credential(&lab, "acme", &["--role", "operator", "--project", "acme"]).await?;
    let bolt = credential(&lab, "bolt", &["--role", "operator", "--project", "bolt"]).await?;
    let bytes = noise(1, 8 * MIB);
    acme.0.json(&["import", &flock_of(lab.dir(), "shop", &bytes)?, "east"]).await?;
    let uris = nbd_uris(&acme.0.json(&["launch", "east:shop", "--disks-only"]).await?)?;
    let disk = nbd::Client::connect(&uris[0]).await?;

    let twin = flock_of(lab.dir(), "twin", &bytes)?;
    let borrows = async |(cli, config): &(lab::client::Cli, api::Config)| {
        cli.json(&["import", &twin, "east"]).await?;
        let client = config.client("east")?;
        let export: ExportBegun = client.post("/v1/flocks/twin/export", &Which::default()).await?;
        cli.json(&["rm", "east:twin", "--yes"]).await?;
        anyhow::Ok(export.description.vms[0].disks[0].profile.is_some())
    };
    // The host stores its recording once the guest has paused.
    disk.read(0, 1 << 20).await?;
    until("the boot to be lent", PATIENCE, async || {
        anyhow::ensure!(borrows(&acme).await?, "no profile was borrowed");
        Ok(())
    })
    .await?;
    assert!(!borrows(&bolt).await?);
    Ok(())
}

#[tokio::test]
async fn an_abandoned_import_does_not_keep_the_space_of_a_deleted_flock() -> Result<()> {
    let lab = &small_lab().await?;
    let client = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    Import::begin(&client, &Name::new("shop")?, &ImportRequest::default()).await?;
    lab.json(&["import", &flock_of(lab.dir(), "shop", &noise(1, MIB))?, "east"]).await?;
    lab.healthy(Side::East).await?;
    run(lab, "rm east:shop --yes").await?;
    collect(lab, "east").await?;
    assert_eq!(number(&run(lab, "status east").await?, "stored_bytes"), 0);
    Ok(())
}
