//! Joining a site, and what a node refuses to start on.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;
use rpc::{Endpoint, Identity, Peer, RpcError};
use serde_json::Value;

use crate::flock_support::{check_snapshot, cluster, field, number, refused, run, sample};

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
    let member = lab.plan().members().into_iter().find(|member| member.name == "east-3").unwrap();
    for expected in [true, false] {
        let moved = node::Options { rack: Some("other".into()), ..lab.plan().options(&member) };
        assert_eq!(node::join(&token.parse()?, moved).await?.changed, expected);
    }
    let dropped = join(&lab, &token, &first, "catalog").await.unwrap_err().to_string();
    assert!(dropped.contains("cannot drop a role"), "{dropped}");
    let taken = join(&lab, &token, &second, "host").await.unwrap_err().to_string();
    assert!(taken.contains("another machine is node extra"), "{taken}");
    assert_eq!(
        fs::read(second.join("data/owner"))?,
        b"",
        "the folder is still free for another name"
    );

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

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_labels_are_damaged_starts_and_writes_them_again() -> Result<()> {
    let lab = crate::user::small_lab().await?;
    let labels = ["owner", "authority.pem"].map(|file| lab.dir().join("east-2/data").join(file));
    let read = || labels.each_ref().map(|path| fs::read(path).unwrap());
    let sound = read();
    for fill in [0, 0xff] {
        lab.kill("east-2")?;
        for (path, bytes) in labels.iter().zip(&sound) {
            fs::write(path, vec![fill; bytes.len()])?;
        }
        lab.start("east-2").await?;
        assert_eq!(read(), sound);
    }
    lab.healthy(Side::East).await
}

/// What a node answers to a call of no known method, made as `identity`.
async fn answer(identity: &Identity, trusted: &Path, peer: &Peer) -> Result<String> {
    let endpoint = Endpoint::new(identity.clone())?;
    endpoint.set_trust(vec![fs::read_to_string(trusted)?])?;
    match endpoint.connect(peer).await?.call_raw("no.such.call", &[]).await {
        Err(RpcError::Refused(cause)) => Ok(cause),
        other => anyhow::bail!("{other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_voter_is_refused_at_both_sites_until_it_joins_again() -> Result<()> {
    let lab = Lab::up(env!("CARGO_BIN_EXE_flockshift"), &["--nodes", "4", "--hosts", "1"]).await?;
    let options = |name: &str| {
        let members = lab.plan().members();
        lab.plan().options(members.iter().find(|member| member.name == name).expect("a member"))
    };
    let pem = |file| fs::read_to_string(options("east-2").dir.join(file));
    let (cert_pem, key_pem, ca_pem) = (pem("cert.pem")?, pem("key.pem")?, pem("ca.pem")?);
    let old = Identity { name: "east-2".parse()?, cert_pem, key_pem, ca_pem };
    let west_ca = options("west-1").dir.join("ca.pem");
    let inside = Peer { name: "east-1".parse()?, address: options("east-1").address };
    let across = Peer { name: "west-1".parse()?, address: options("west-1").wan_address.unwrap() };
    let both_say = async |identity: &Identity, cause: &str| {
        until(cause, PATIENCE, async || {
            for peer in [&inside, &across] {
                let said = answer(identity, &west_ca, peer).await?;
                ensure!(said.contains(cause), "{said}");
            }
            Ok(())
        })
        .await
    };
    both_say(&old, "lacks that role").await?;

    run(&lab, "node drain east east-2 --wait").await?;
    run(&lab, "node remove east east-2").await?;
    both_say(&old, "was removed").await?;
    until("the node to stop", PATIENCE, async || {
        ensure!(lab.node("east-2")?.pid.is_none());
        Ok(())
    })
    .await?;
    lab.await_exit("east-2")?;
    let again =
        lab.command(&["node", "run", "--dir", text(&options("east-2").dir)]).output().await?;
    assert_eq!(again.status.code(), Some(3), "{}", String::from_utf8_lossy(&again.stderr));
    assert!(String::from_utf8(again.stderr)?.contains("run `node join`"));

    // With no catalog to ask, a node knows from its own folder.
    until("the key to be saved", PATIENCE, async || {
        let saved = fs::read(options("east-1").dir.join("revoked-keys.json"))?;
        ensure!(serde_json::from_slice::<Value>(&saved)?["here"][0].is_string());
        Ok(())
    })
    .await?;
    lab.kill("east-1")?;
    lab.kill("east-3")?;
    lab.start("east-1").await?;
    assert!(answer(&old, &west_ca, &inside).await?.contains("was removed"));
    lab.start("east-3").await?;

    let token = field(&run(&lab, "node token east").await?, "token");
    node::join(&token.parse()?, options("east-2")).await?;
    lab.start("east-2").await?;
    lab.healthy(Side::East).await?;
    let new = Identity { cert_pem: pem("cert.pem")?, key_pem: pem("key.pem")?, ..old.clone() };
    both_say(&new, "lacks that role").await?;
    both_say(&old, "was removed").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_spreads_chunks_over_its_folders_and_refills_one_that_was_replaced() -> Result<()> {
    let lab = cluster(&["--hosts", "1"]).await?;
    let token = field(&run(&lab, "node token east").await?, "token");
    let member = lab.plan().members().into_iter().find(|member| member.name == "east-3").unwrap();
    let disk = |name: &str| member.home.join(name);
    let join = async |disks: &[&str]| {
        let data = disks.iter().map(|name| disk(name)).collect();
        let options = node::Options { data, ..lab.plan().options(&member) };
        node::join(&token.parse()?, options).await.map(drop)
    };
    let refusal = async |disks: &[&str]| join(disks).await.unwrap_err().to_string();
    lab.kill("east-3")?;
    assert!(refusal(&["data", "b"]).await.contains("To change their number"));
    assert!(refusal(&["x", "x"]).await.contains("give each folder once"));
    join(&["a", "b", "c"]).await?;
    assert!(refusal(&["a", "c", "b"]).await.contains("folder 3 of 3"));
    lab.start("east-3").await?;

    let flock = sample(1, 16, 0);
    flock.import(&lab, "east", &["--snapshot", "s1"]).await?;
    lab.healthy(Side::East).await?;
    let stored = number(&run(&lab, "status east").await?, "stored_bytes") / 3;
    let check_shares = || {
        for name in ["a", "b", "c"] {
            let packs = fs::read_dir(disk(name).join("store/packs"))?;
            let bytes: u64 = packs.flatten().flat_map(|p| p.metadata()).map(|m| m.len()).sum();
            ensure!((stored / 5..stored / 2).contains(&bytes), "{name} has {bytes} of {stored}");
        }
        Ok(())
    };
    until("three equal shares", PATIENCE, async || check_shares()).await?;

    lab.kill("east-3")?;
    fs::remove_dir_all(disk("b"))?;
    fs::rename(disk("c"), disk("b"))?;
    refused(&lab, format!("node run --dir {}", text(&member.node_dir())), "folder 3 of 3").await?;
    fs::rename(disk("b"), disk("c"))?;
    lab.start("east-3").await?;
    lab.healthy(Side::East).await?;
    check_shares()?;

    // With the other copies gone, every byte comes from the three folders.
    for other in ["east-1", "east-2"] {
        lab.kill(other)?;
        fs::remove_dir_all(lab.node(other)?.data_dir.join("store"))?;
    }
    for other in ["east-1", "east-2"] {
        lab.start(other).await?;
    }
    lab.healthy(Side::East).await?;
    check_snapshot(&lab, "east", "s1", &flock).await
}
