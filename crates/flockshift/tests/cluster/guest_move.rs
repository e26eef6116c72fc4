//! A real Linux guest, moved and booted before its disk has arrived.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;

const BINARY: &str = env!("CARGO_BIN_EXE_flockshift");

/// What one of the repository's scripts prints.
pub fn script(name: &str) -> anyhow::Result<Vec<u8>> {
    let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts");
    let ran = Command::new(scripts.join(name)).output()?;
    ensure!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    Ok(ran.stdout)
}

/// Puts QEMU's guest agent in the lab's tiny guest, for those that boot with `rdinit=/with-agent`.
pub fn add_agent(lab: &Lab) -> anyhow::Result<()> {
    let mut initrd = std::fs::File::options().append(true).open(lab.dir().join("initrd.img"))?;
    Ok(initrd.write_all(&script("agent-guest.sh")?)?)
}

/// Puts the tiny guest in the lab's folder. Returns its flock file, with more words on its command line.
pub fn describe_tiny(lab: &Lab, words: &str) -> anyhow::Result<String> {
    let built = script("tiny-guest.sh")?;
    let guest = Path::new(str::from_utf8(&built)?.trim_end());
    for file in ["vmlinuz", "initrd.img", "root.raw"] {
        std::fs::copy(guest.join(file), lab.dir().join(file))?;
    }
    let description = std::fs::read_to_string(guest.join("flock.toml"))?;
    Ok(description.replace("quiet", &format!("quiet {words}")))
}

/// Imports it at east as the flock `tiny`.
async fn import_tiny(lab: &Lab, words: &str) -> anyhow::Result<()> {
    let file = lab.dir().join("flock.toml");
    std::fs::write(&file, describe_tiny(lab, words)?)?;
    lab.json(&["import", text(&file), "east"]).await.map(drop)
}

/// Waits for `wanted` on the guest's console, and returns all of it.
async fn console(lab: &Lab, flock: &str, wanted: &str) -> anyhow::Result<String> {
    let shown = lab.json(&["show", flock]).await?;
    let path =
        shown["vms"][0]["console"].as_str().with_context(|| format!("no console: {shown}"))?;
    until(wanted, PATIENCE, async || {
        let console = std::fs::read_to_string(path)?;
        ensure!(console.contains(wanted), "the console holds: {console}");
        Ok(console)
    })
    .await
}

pub fn writes(console: &str) -> impl DoubleEndedIterator<Item = u64> {
    let whole_lines = console.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole_lines.filter_map(|line| line.strip_prefix("FLOCK-WROTE ")?.trim().parse().ok())
}

#[tokio::test]
async fn a_guest_boots_at_west_while_its_disk_is_still_arriving() -> anyhow::Result<()> {
    let lab = Lab::up(BINARY, &["--nodes", "3", "--hosts", "1", "--link", "12mbit"]).await?;
    import_tiny(&lab, "").await?;
    lab.json(&["launch", "east:tiny"]).await?;
    console(&lab, "east:tiny", "FLOCK-READY boot 1").await?;

    let moved = lab.json(&["move", "east:tiny", "west"]).await?;
    // At this rate the 24 MiB that no boot reads would outlast the test, however slow the machine.
    lab.set_rate("500kbit").await?;
    assert_eq!(moved["depends_on_source"], true);
    let job = moved["job"].as_str().context("no job")?;
    console(&lab, "west:tiny", "FLOCK-READY boot 2").await?;
    let streaming = lab.json(&["job", "show", job]).await?;
    assert!(
        streaming["state"] != "done" && streaming["bytes_remaining"].as_u64() > Some(0),
        "{streaming}"
    );

    lab.set_rate("1gbit").await?;
    lab.json(&["job", "wait", job]).await?;
    lab.json(&["stop", "west:tiny"]).await?;
    let snapshot = moved["snapshot"].as_str().context("no snapshot")?;
    let export = async |site: &str| {
        let out = lab.dir().join(format!("export-{site}"));
        lab.json(&["export", &format!("{site}:tiny@{snapshot}"), text(&out)]).await?;
        anyhow::Ok(std::fs::read(out.join("tiny/root.raw"))?)
    };
    let at_east = export("east").await?;
    for node in lab.plan().nodes().iter().filter(|node| node.site == lab::emulator::Side::East) {
        lab.kill(&node.name)?;
    }
    assert!(export("west").await? == at_east);
    Ok(())
}

#[tokio::test]
async fn a_writing_guest_loses_nothing_to_a_killed_agent_or_a_forced_move() -> anyhow::Result<()> {
    let lab = Lab::up(BINARY, &["--nodes", "3", "--hosts", "1", "--link", "200mbit"]).await?;
    import_tiny(&lab, "flock=write flock=deaf flock=check").await?;
    let launched = lab.json(&["launch", "east:tiny"]).await?;
    let host = launched["vms"][0]["host"].as_str().context("no host")?;
    console(&lab, "east:tiny", "FLOCK-WROTE 3").await?;

    lab.kill(host)?;
    lab.start(host).await?;
    let so_far = writes(&console(&lab, "east:tiny", "").await?).next_back().context("no writes")?;
    let survived = console(&lab, "east:tiny", &format!("FLOCK-WROTE {}", so_far + 5)).await?;
    assert!(survived.contains("FLOCK-READY boot 1"), "{survived}");

    let refusal = lab.fails(&["move", "east:tiny", "west", "--timeout", "1s"]).await?;
    assert!(refusal.contains("--force"), "{refusal}");
    let so_far = writes(&console(&lab, "east:tiny", "").await?).next_back().context("no writes")?;
    console(&lab, "east:tiny", &format!("FLOCK-WROTE {}", so_far + 5)).await?;

    lab.json(&["move", "east:tiny", "west", "--force"]).await?;
    let at_east =
        std::fs::read_to_string(launched["vms"][0]["console"].as_str().context("no console")?)?;
    let confirmed = writes(&at_east).next_back().context("no writes")?;
    let at_west = console(&lab, "west:tiny", &format!("FLOCK-WROTE {}", confirmed + 5)).await?;
    assert!(
        at_west.contains("FLOCK-READY boot 2") && at_west.contains("FLOCK-CHECKED"),
        "{at_west}"
    );
    assert!(writes(&at_west).next() > Some(confirmed), "east confirmed {confirmed}: {at_west}");
    Ok(())
}

#[tokio::test]
async fn a_flock_that_no_host_can_start_stays_at_its_source() -> anyhow::Result<()> {
    let lab = crate::user::small_lab().await?;
    let file = crate::user::flock_of(lab.dir(), "f", &[1; 4096])?;
    let nic = "nics = [{ mac = '52:54:00:12:34:56', bridge = 'absent0' }]\n";
    std::fs::write(&file, std::fs::read_to_string(&file)? + nic)?;
    lab.json(&["import", &file, "east"]).await?;
    for when in ["ready", "complete"] {
        let refusal = lab.fails(&["move", "east:f", "west", "--when", when]).await?;
        assert!(refusal.contains("has no bridge absent0"), "{refusal}");
        assert_eq!(lab.json(&["show", "east:f"]).await?["home"], "east");
    }
    lab.json(&["move", "east:f", "west", "--disks-only"]).await.map(drop)
}

#[tokio::test]
async fn force_with_a_timeout_asks_first_and_forces_only_a_deaf_guest() -> anyhow::Result<()> {
    for (words, timeout, is_clean) in [("", "60s", true), ("flock=deaf", "1s", false)] {
        let lab = crate::user::small_lab().await?;
        import_tiny(&lab, words).await?;
        let launched = lab.json(&["launch", "east:tiny"]).await?;
        console(&lab, "east:tiny", "FLOCK-READY boot 1").await?;
        lab.json(&["move", "east:tiny", "west", "--force", "--timeout", timeout]).await?;
        let at_east =
            std::fs::read_to_string(launched["vms"][0]["console"].as_str().context("no console")?)?;
        assert_eq!(at_east.contains("Power down"), is_clean, "{at_east}");
    }
    Ok(())
}
