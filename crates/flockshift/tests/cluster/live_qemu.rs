//! Live moves between releases of QEMU and models of processor, and what they do to a guest's clock.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;
use serde_json::Value;

use crate::guest_move::{add_agent, describe_tiny, script};
use crate::live_move::{Guests, WORDS, configure, number};

async fn configure_site(lab: &Lab, site: Side, key: &str, value: &str) -> Result<()> {
    for host in lab.nodes(site, Role::Host) {
        configure(lab, &host, key, value).await?;
    }
    lab.healthy(site).await
}

#[tokio::test]
async fn a_guest_moves_to_a_newer_qemu_and_on_from_it_and_keeps_its_processor() -> Result<()> {
    let newer = String::from_utf8(script("newer-qemu.sh")?)?;
    let lab = Guests::lab(&["--hosts", "1"]).await?;
    configure_site(&lab, Side::East, "cpu_model", "Nehalem").await?;
    configure_site(&lab, Side::West, "qemu", newer.trim()).await?;
    let one = describe_tiny(&lab, WORDS)?;
    let mut guests = Guests::launch_in(lab, &one, 1, &[]).await?;
    guests.fly("east", "west", &[]).await?;
    let line = guests.qemus()?.remove(0);
    assert!(line.contains("newer-qemu") && line.contains("-cpu\0Nehalem\0"), "{line}");
    configure_site(&guests.lab, Side::East, "qemu", newer.trim()).await?;
    guests.fly("west", "east", &[]).await.map(drop)
}

#[tokio::test]
async fn a_newer_qemu_holds_an_idle_guest_and_lets_a_cancelled_one_run_on() -> Result<()> {
    let newer = String::from_utf8(script("newer-qemu.sh")?)?;
    let lab = Guests::lab(&["--hosts", "1"]).await?;
    for site in Side::BOTH {
        configure_site(&lab, site, "qemu", newer.trim()).await?;
    }
    let one = describe_tiny(&lab, WORDS)?;
    // It has nothing to boot, so it is ready to leave long before the other.
    std::fs::write(lab.dir().join("blank.raw"), vec![0; 1 << 20])?;
    let idle =
        "[[vm]]\nname = 'z'\nmemory = '32MiB'\ndisks = [{ name = 'a', image = 'blank.raw' } ]";
    let mut guests = Guests::launch_in(lab, &format!("{one}{idle}"), 1, &[]).await?;
    guests.lab.set_rate("4mbit").await?;
    let job = guests.begin_sending("east", "west").await?;
    guests.lab.json(&["job", "cancel", &job]).await?;
    guests.lab.fails(&["job", "wait", &job]).await?;
    guests.run_on_at("east").await?;
    guests.lab.set_rate("100mbit").await?;
    guests.fly("east", "west", &[]).await?;
    guests.fly("west", "east", &["--when", "complete"]).await.map(drop)
}

/// How far the clock of the lab's one guest is behind, at most.
fn lag(guests: &Guests) -> Result<Duration> {
    let line = guests.qemus()?.remove(0);
    let folder = line.split('\0').find_map(|word| word.strip_suffix("qemu.pid"));
    let mut agent = UnixStream::connect(folder.context("no folder")?.to_owned() + "qga")?;
    agent.set_read_timeout(Some(Duration::from_secs(10)))?;
    agent.write_all(b"{\"execute\": \"guest-get-time\"}\n")?;
    let answer: Value = BufReader::new(agent).lines().next().context("no answer")??.parse()?;
    let shown = Duration::from_nanos(answer["return"].as_u64().context("no time")?);
    Ok(SystemTime::now().duration_since(UNIX_EPOCH + shown)?)
}

#[tokio::test]
async fn a_guest_with_an_agent_has_its_clock_stepped_past_the_pause() -> Result<()> {
    let lab = Guests::lab(&["--hosts", "1"]).await?;
    let one = describe_tiny(&lab, &format!("{WORDS} rdinit=/with-agent"))? + "freeze = true\n";
    add_agent(&lab)?;
    let mut guests = Guests::launch_in(lab, &one, 1, &[]).await?;
    guests.lab.dev(&["link", "set", "--rtt", "1500ms"]).await?;
    let pause = number(&guests.fly("east", "west", &[]).await?, "pause_ms");
    assert!(pause > 2000, "{pause}");
    until("the guest's clock to be right", PATIENCE, async || {
        let lag = lag(&guests)?;
        ensure!(lag < Duration::from_millis(pause / 2), "it is {lag:?} behind");
        Ok(())
    })
    .await
}
