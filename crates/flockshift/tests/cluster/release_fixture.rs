//! Sites that earlier releases wrote open whole.
//!
//! A fixture is a local cluster that was killed with a live disk unfolded and a copy committed.
//! Its keys are in the archive, and are trusted by nothing else.
//! To add one for a new release, run this file's ignored test with that release's binary in
//! `FLOCKSHIFT_BIN`.

mod later_formats;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use lab::harness::{Lab, PATIENCE, text};
use lab::synthetic::World;
use lab::wait::until;
use lab::workload::Flock;

use crate::flock_support::{check_snapshot, run, serve_at_east, served, snapshots};

const OPTIONS: [&str; 4] = ["--nodes", "1", "--hosts", "1"];

fn flock(night: u64) -> Flock {
    World { change: 0.2, ..World::new(1, 256 << 10) }.flock(0, 2, night)
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

fn tar(args: &[&str]) -> Result<()> {
    ensure!(Command::new("tar").args(args).status()?.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes a release's fixture"]
async fn write_fixture() -> Result<()> {
    let binary = std::env::var("FLOCKSHIFT_BIN")?;
    let version = String::from_utf8(Command::new(&binary).arg("--version").output()?.stdout)?;
    let lab = Lab::up(binary, &OPTIONS).await?;
    let uris = serve_at_east(&lab, &flock(1)).await?;
    flock(1).boot(0).replay(&uris).await?;
    flock(2).write_changes(&flock(1), &uris).await?;
    run(&lab, "snapshot east:flock0@s2").await?;
    run(&lab, "copy east:flock0@s2 west").await?;
    // `rehouse` takes the authorities from plain backups.
    for site in ["east", "west"] {
        let backup = lab.dir().join(format!("{site}.json"));
        run(&lab, format!("gc {site}")).await?;
        lab.json(&["site", "backup", site, text(&backup), "--plain"]).await?;
    }
    later_formats::write(&lab).await?;
    flock(3).write_changes(&flock(2), &uris).await?;
    lab.dev(&["down"]).await?;

    fs::create_dir_all(fixtures())?;
    let archive =
        fixtures().join(format!("{}.tar.xz", version.trim_start_matches("flockshift").trim()));
    let left_out = ["--exclude=*-1/log", "--exclude=link", "--exclude=pid", "--exclude=reserve"];
    tar(&[&left_out[..], &["-cJf", text(&archive), "-C", text(lab.dir()), "."]].concat())
}

/// Points each node at its new folder, and replaces certificates that may have run out.
fn rehouse(lab: &Lab) -> Result<()> {
    for member in lab.plan().members() {
        let (site, node_dir, data_dir) = (member.site.name(), member.node_dir(), member.data_dir());
        let path = node_dir.join("node.toml");
        let mut settings: toml::Table = fs::read_to_string(&path)?.parse()?;
        settings["data_dir"] = text(&data_dir).into();
        settings["data_mount"] = text(&node::mount_point(&data_dir)?).into();
        fs::write(&path, settings.to_string())?;

        let backup = fs::read(lab.dir().join(format!("{site}.json")))?;
        let mut backup: serde_json::Value = serde_json::from_slice(&backup)?;
        let authority: rpc::Authority =
            serde_json::from_value(backup["tables"]["authority"]["site"].take())?;
        let key = rpc::NodeKey::from_pem(&fs::read_to_string(node_dir.join("key.pem"))?)?;
        let hosts = [lab.plan().control.address.ip().to_string()];
        let certificate = authority.issue(&member.name.parse()?, &hosts, &key.public_pem)?;
        fs::write(node_dir.join("cert.pem"), certificate)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_release_opens() -> Result<()> {
    let archives = fs::read_dir(fixtures())?.collect::<Result<Vec<_>, _>>()?;
    assert!(!archives.is_empty());
    for archive in archives {
        let dir = tempfile::tempdir()?;
        tar(&["-xf", text(&archive.path()), "--no-same-owner", "-C", text(dir.path())])?;
        let lab = Lab::at(env!("CARGO_BIN_EXE_flockshift"), dir)?;
        rehouse(&lab)?;
        lab.dev(&["up"]).await?;

        until("the live disks", PATIENCE, async || {
            flock(3).check(&served(&lab, "show east:flock0").await?).await
        })
        .await?;
        assert_eq!(snapshots(&lab, "east:flock0").await?, ["s1", "s2"]);
        if later_formats::are_in(&lab) {
            later_formats::check(&lab).await?;
        }
        for site in ["east", "west", "east", "west", "east", "west"] {
            run(&lab, format!("gc {site}")).await?;
        }
        check_snapshot(&lab, "east", "s1", &flock(1)).await?;
        check_snapshot(&lab, "west", "s2", &flock(2)).await?;
        flock(3).check(&served(&lab, "move east:flock0 west --disks-only").await?).await?;
        if later_formats::are_in(&lab) {
            later_formats::check_restore(&lab).await?;
        }
    }
    Ok(())
}
