//! An import that cannot finish says why and leaves nothing behind, and one that can, does.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Result, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;
use serde_json::json;
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Notify;

use crate::user::{BINARY, MIB, first_disk, flock_file, flock_of, noise, run, says, small_lab};

async fn no_flocks(lab: &Lab) -> Result<()> {
    assert_eq!(lab.json(&["ls", "east"]).await?["flocks"], json!([]));
    Ok(())
}

async fn stored_bytes(lab: &Lab) -> Result<u64> {
    Ok(lab.json(&["status", "east"]).await?["stored_bytes"].as_u64().unwrap_or(0))
}

#[tokio::test]
async fn bad_files_and_images_are_refused_by_name() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    let file = flock_of(dir, "shop", &noise(1, MIB))?;
    let good = fs::read_to_string(&file)?;
    fs::write(dir.join("broken.qcow2"), noise(2, 4096))?;
    run(dir, "qemu-img create -f qcow2 -u -b gone.raw -F raw orphan.qcow2 1M")?;
    run(dir, "mkfifo pipe")?;
    let many = good.replace("name = \"shop\"", "").repeat(1100);
    for (contents, words) in [
        (good.replace("shop.raw", "absent.raw"), &["absent.raw", "No such file"][..]),
        (good.replace("shop.raw", "."), &["neither a file nor a block device"]),
        (good.replace("shop.raw", "pipe"), &["pipe", "neither"]),
        (good.replace("shop.raw", "broken.qcow2"), &["broken.qcow2", "qcow2"]),
        (good.replace("shop.raw", "orphan.qcow2"), &["gone.raw", "No such file"]),
        (
            good.replace("shop.raw", &format!("nbd+unix:///?socket={}/no", dir.display())),
            &["nbd+unix"],
        ),
        (good.replace("[[vm]]", "[[vm]"), &["shop.toml", "line 2"]),
        (format!("{good}colour = 1\n"), &["colour", "line 5"]),
        (format!("{good}after = ['nobody']\n"), &["nobody"]),
        (format!("{good}kernel = 'lost'\n"), &["lost", "No such file"]),
        (good.replace("\"vm\"", "\"../../etc\""), &["not a valid name", "line 3"]),
        (format!("{good}{many}"), &["1024"]),
        (String::new(), &["name"]),
    ] {
        fs::write(&file, contents)?;
        says(&lab.fails(&["import", &file, "east"]).await?, words);
    }
    says(&lab.fails(&["import", "nowhere.toml", "east"]).await?, &["nowhere.toml"]);
    fs::write(&file, good)?;
    says(&lab.fails(&["import", &file, "north"]).await?, &["north", "east, west"]);
    no_flocks(&lab).await
}

#[tokio::test]
async fn an_image_that_qemu_is_writing_is_refused() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    run(dir, "qemu-img create -f raw busy.raw 1M")?;
    run(dir, "qemu-img create -f qcow2 busy.qcow2 1M")?;
    run(dir, "qemu-img create -f qcow2 -b busy.raw -F raw over.qcow2")?;
    let mut qemu = tokio::process::Command::new("qemu-system-x86_64")
        .args(
            "-S -nodefaults -display none -pidfile qemu.pid -qmp unix:qmp,server,nowait".split(' '),
        )
        .args([
            "-drive",
            "file=busy.raw,format=raw,if=virtio",
            "-drive",
            "file=busy.qcow2,if=virtio",
        ])
        .current_dir(dir)
        .kill_on_drop(true)
        .spawn()?;
    until("QEMU's locks", PATIENCE, async || {
        let inodes = run(dir, "stat -c %i busy.raw busy.qcow2")?;
        let locks = fs::read_to_string("/proc/locks")?;
        ensure!(inodes.lines().all(|inode| locks.contains(&format!(":{inode} 100 101"))));
        Ok(())
    })
    .await?;
    let images = ["busy.raw", "busy.qcow2", "over.qcow2"];
    for image in images {
        let refusal = lab.fails(&["import", &flock_file(dir, "busy", &[image])?, "east"]).await?;
        says(&refusal, &["busy.", "locked by a running QEMU"]);
    }
    no_flocks(&lab).await?;
    qemu.kill().await?;
    lab.json(&["import", &flock_file(dir, "busy", &images)?, "east"]).await.map(drop)
}

#[tokio::test]
async fn a_full_site_refuses_an_import_and_gets_its_space_back() -> Result<()> {
    let lab = Lab::up(BINARY, &["--nodes", "3", "--hosts", "0", "--capacity", "64MiB"]).await?;
    let file = flock_of(lab.dir(), "shop", &noise(1, 160 * MIB))?;
    says(&lab.fails(&["import", &file, "east"]).await?, &["full"]);
    no_flocks(&lab).await?;
    for _ in 0..3 {
        lab.json(&["gc", "east"]).await?;
    }
    let bytes = noise(2, 8 * MIB);
    lab.json(&["import", &flock_of(lab.dir(), "shop", &bytes)?, "east"]).await?;
    assert!(first_disk(&lab, lab.dir(), "east:shop").await? == bytes);
    Ok(())
}

#[tokio::test]
async fn an_unreachable_site_is_named() -> Result<()> {
    let lab = small_lab().await?;
    let file = flock_of(lab.dir(), "shop", &noise(1, MIB))?;
    lab.dev(&["down"]).await?;
    says(&lab.fails(&["import", &file, "east"]).await?, &["site east is unreachable", "refused"]);
    lab.dev(&["up"]).await?;
    no_flocks(&lab).await
}

/// Serves a 200 MiB image, but holds back its last 30 MiB until released, so that an import of it
/// is caught part way however fast or slow the machine is.
struct HeldBack {
    uri: String,
    release: Arc<Notify>,
    _server: tokio::process::Child,
}

async fn held_back(lab: &Lab, image: &str) -> Result<HeldBack> {
    let (back, front) = (lab.dir().join("back.sock"), lab.dir().join("front.sock"));
    let mut command = tokio::process::Command::new("qemu-nbd");
    command.args(["--read-only", "--format=raw", image, "--socket"]).arg(&back);
    let _server =
        command.current_dir(lab.dir()).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    let server =
        until("qemu-nbd", PATIENCE, async || Ok(UnixStream::connect(&back).await?)).await?;
    let (listener, release) = (UnixListener::bind(&front)?, Arc::new(Notify::new()));
    let released = release.clone();
    tokio::spawn(async move {
        let (mut requests, mut client) = listener.accept().await?.0.into_split();
        let (mut replies, mut server) = server.into_split();
        let answer = async {
            tokio::io::copy(&mut (&mut replies).take(170 * MIB as u64), &mut client).await?;
            released.notified().await;
            tokio::io::copy(&mut replies, &mut client).await
        };
        tokio::try_join!(tokio::io::copy(&mut requests, &mut server), answer)
    });
    Ok(HeldBack { uri: format!("nbd+unix:///?socket={}", front.display()), release, _server })
}

async fn under_way(lab: &Lab) -> Result<()> {
    until("the first chunks", PATIENCE, async || {
        ensure!(stored_bytes(lab).await? > 3 * 32 * MIB as u64);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_killed_import_resumes() -> Result<()> {
    let lab = small_lab().await?;
    let bytes = noise(1, 200 * MIB);
    let file = flock_of(lab.dir(), "shop", &bytes)?;
    let source = held_back(&lab, "shop.raw").await?;
    let mut first = lab
        .command(&["import", &flock_file(lab.dir(), "shop", &[&source.uri])?, "east"])
        .spawn()?;
    under_way(&lab).await?;
    first.kill().await?;
    no_flocks(&lab).await?;

    flock_file(lab.dir(), "shop", &["shop.raw"])?;
    let sent = lab.json(&["import", &file, "east"]).await?["sent_bytes"].as_u64().unwrap_or(0);
    assert!((1..=170 * MIB as u64).contains(&sent), "it sent {sent} bytes");
    assert!(first_disk(&lab, lab.dir(), "east:shop").await? == bytes);
    Ok(())
}

#[tokio::test]
async fn an_import_outlasts_a_paused_api_node_and_an_export_a_dead_one() -> Result<()> {
    let lab = Lab::up(BINARY, &["--hosts", "0"]).await?;
    let bytes = noise(1, 200 * MIB);
    fs::write(lab.dir().join("shop.raw"), &bytes)?;
    let source = held_back(&lab, "shop.raw").await?;
    let mut import =
        lab.command(&["import", &flock_file(lab.dir(), "shop", &[&source.uri])?, "east"]);
    let mut import = import.stderr(Stdio::piped()).spawn()?;
    under_way(&lab).await?;
    let first = &lab.nodes(Side::East, Role::Link)[0];
    lab.pause(first)?;
    assert!(import.try_wait()?.is_none(), "the import ended before the pause");
    source.release.notify_one();
    let output = import.wait_with_output().await?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    assert!(first_disk(&lab, lab.dir(), "east:shop").await? == bytes);
    lab.kill(first)?;
    assert!(first_disk(&lab, lab.dir(), "east:shop").await? == bytes);
    assert_eq!(
        lab.json(&["show", "east:shop"]).await?["snapshots"].as_array().map(Vec::len),
        Some(1)
    );
    Ok(())
}

#[tokio::test]
async fn an_import_that_knows_one_url_outlasts_a_restart_of_the_site_without_that_node()
-> Result<()> {
    // Seven nodes have five voters. A catalog of three needs all of them back after a restart.
    let lab = Lab::up(BINARY, &["--nodes", "7", "--hosts", "0"]).await?;
    let bytes = noise(1, 200 * MIB);
    fs::write(lab.dir().join("shop.raw"), &bytes)?;
    let mut config = api::Config::load(Some(&lab.dir().join("config.toml")))?;
    config.sites.values_mut().for_each(|site| site.urls.truncate(1));
    let one_url = lab.dir().join("one-url.toml");
    fs::write(&one_url, config.to_toml()?)?;
    let source = held_back(&lab, "shop.raw").await?;
    let mut import =
        lab.command(&["import", &flock_file(lab.dir(), "shop", &[&source.uri])?, "east"]);
    let mut import = import.arg("--config").arg(one_url).stderr(Stdio::piped()).spawn()?;
    under_way(&lab).await?;

    let nodes = lab.nodes(Side::East, Role::Storage);
    nodes.iter().try_for_each(|node| lab.kill(node))?;
    source.release.notify_one();
    // By the time that a new command has given up, the import must not have.
    says(&lab.fails(&["ls", "east"]).await?, &["unreachable"]);
    assert!(import.try_wait()?.is_none(), "the import has ended");
    futures::future::try_join_all(nodes[1..].iter().map(|node| lab.start(node))).await?;
    let output = import.wait_with_output().await?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(first_disk(&lab, lab.dir(), "east:shop").await? == bytes);
    Ok(())
}
