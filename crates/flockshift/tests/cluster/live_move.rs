//! Real Linux guests, moved with their memory.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;
use serde_json::Value;

use crate::flock_support::inside;
use crate::guest_move::{describe_tiny, writes};

const BINARY: &str = env!("CARGO_BIN_EXE_flockshift");
/// These tests are of what a move keeps, and must pass on a slow machine.
const MOVE: [&str; 5] = ["move", "--live", "--max-pause", "30s", "--detach"];
pub const WORDS: &str = "flock=write flock=memory";

/// Restarts a host's agent with a new value for a key of its `[host]` settings.
pub async fn configure(lab: &Lab, host: &str, key: &str, value: &str) -> anyhow::Result<()> {
    let file = lab.dir().join(host).join("node/node.toml");
    let mut settings: toml::Table = std::fs::read_to_string(&file)?.parse()?;
    settings["host"].as_table_mut().context("no [host]")?.insert(key.into(), value.into());
    lab.kill(host)?;
    std::fs::write(file, settings.to_string())?;
    lab.start(host).await
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct HostFacts(Value);

impl catalog::Record for HostFacts {
    const TABLE: &str = "host";
}

/// Has every host count as having the memory for just so many guests, until it restarts. Placement
/// otherwise goes by the hosts' speeds, which on a busy machine can put two guests on one.
pub async fn leave_room_for(lab: &Lab, guests: u64) -> anyhow::Result<()> {
    for site in Side::BOTH {
        let inside = inside(lab, &lab.nodes(site, Role::Link)[0])?;
        for host in lab.nodes(site, Role::Host) {
            let read = async || inside.catalog().get::<HostFacts>(&host).await?.context("none");
            let mut facts = until("a host's facts", PATIENCE, read).await?;
            facts.0["memory_bytes"] = (guests * (192 << 20)).into();
            inside.catalog().put(&host, &facts).await?;
        }
    }
    Ok(())
}

/// Guests that count on their disks and check their memory, wherever they run.
pub struct Guests {
    pub lab: Lab,
    vms: usize,
    /// For each VM, every console that it has had.
    consoles: Vec<Vec<PathBuf>>,
    /// For each VM, the text of those that were replaced.
    earlier: Vec<String>,
}

impl Guests {
    async fn launch(count: usize, options: &[&str]) -> anyhow::Result<Self> {
        let lab = Self::lab(options).await?;
        let one = describe_tiny(&lab, WORDS)?;
        Self::launch_in(lab, &one, count, &[]).await
    }

    pub async fn lab(options: &[&str]) -> anyhow::Result<Lab> {
        Lab::up(BINARY, &[&["--nodes", "3"], options].concat()).await
    }

    /// Launches copies of the VM of a flock file. One that has no console of the host's writes
    /// to `VM.console` in the lab's folder.
    pub async fn launch_in(
        lab: Lab,
        one: &str,
        count: usize,
        options: &[&str],
    ) -> anyhow::Result<Self> {
        let one = one.replace("}]", r#"}, { name = "idle", image = "root.raw" }]"#);
        let (head, vm) = one.split_at(one.find("[[vm]]").context("no VM")?);
        let copies = (0..count).map(|i| vm.replace("\"tiny\"", &format!("\"vm{i}\"")));
        let file = lab.dir().join("flock.toml");
        std::fs::write(&file, head.to_owned() + &String::from_iter(copies))?;
        lab.json(&["import", text(&file), "east"]).await?;
        let launched = lab.json(&[&["launch", "east:tiny"], options].concat()).await?;
        let vms = launched["vms"].as_array().context("no VMs")?.len();
        let mut guests =
            Self { lab, vms, consoles: vec![vec![]; count], earlier: vec![String::new(); count] };
        guests.run_on_at("east").await?;
        Ok(guests)
    }

    /// Returns the finished job, once the guests have gone on and their old QEMUs have gone.
    pub async fn fly(&mut self, from: &str, to: &str, more: &[&str]) -> anyhow::Result<Value> {
        let job = self.begin_move(from, to, more).await?;
        let done = self.lab.json(&["job", "wait", &job]).await?;
        eprintln!("paused for {} ms, and sent {}", number(&done, "pause_ms"), done["memory_bytes"]);
        self.run_on_at(to).await?;
        self.leave_nothing_behind().await.map(|()| done)
    }

    /// Returns the job as soon as memory is crossing a slow link.
    pub async fn begin_sending(&self, from: &str, to: &str) -> anyhow::Result<String> {
        let (job, before) = (self.begin_move(from, to, &[]).await?, self.lab.link_bytes().await?);
        until("memory to be on its way", PATIENCE, async || {
            ensure!(self.lab.link_bytes().await? > before + (1 << 20));
            Ok(())
        })
        .await?;
        Ok(job)
    }

    pub async fn begin_move(&self, from: &str, to: &str, more: &[&str]) -> anyhow::Result<String> {
        let moved =
            self.lab.json(&[&MOVE, &[&format!("{from}:tiny"), to][..], more].concat()).await?;
        Ok(moved["job"].as_str().context("no job")?.into())
    }

    /// Returns as soon as east has reached the step.
    async fn reach_step(&self, job: &str, step: &str) -> anyhow::Result<()> {
        while !self.is_at_step(job, step).await? {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Begins a move to west, and cuts the link so that nothing which east sends from `step` on arrives.
    pub async fn move_until_cut_at(&self, step: &str, more: &[&str]) -> anyhow::Result<String> {
        let (job, lab) = (self.begin_move("east", "west", more).await?, &self.lab);
        lab.step_link(Side::West).await?;
        while !self.is_at_step(&job, step).await? {
            lab.step_link(Side::West).await?;
        }
        lab.cut().await.map(|()| job)
    }

    async fn is_at_step(&self, job: &str, step: &str) -> anyhow::Result<bool> {
        let listed = self.lab.json(&["job", "ls", "east"]).await?;
        let mut jobs = listed["jobs"].as_array().into_iter().flatten();
        let shown = jobs.find(|shown| shown["job"] == job).context("no such job")?;
        ensure!(shown["ended"].is_null(), "{shown}");
        Ok(shown["step"].as_str().is_some_and(|now| now.contains(step)))
    }

    /// Waits until every guest has gone on at `site`, and checks that none has booted again, lost a
    /// page, or made any write twice or not at all.
    pub async fn run_on_at(&mut self, site: &str) -> anyhow::Result<()> {
        let shown = self.lab.json(&["show", &format!("{site}:tiny")]).await?;
        for (i, consoles) in self.consoles.iter_mut().enumerate() {
            let own = self.lab.dir().join(format!("vm{i}.console"));
            let now = shown["vms"][i]["console"].as_str().map_or(own, PathBuf::from);
            if let Some(left) = consoles.last().filter(|last| **last != now) {
                self.earlier[i] += &std::fs::read_to_string(left)?;
            }
            consoles.push(now.clone());
            let read = || {
                Ok::<_, std::io::Error>(self.earlier[i].clone() + &std::fs::read_to_string(&now)?)
            };
            let progress = |all: &str| (writes(all).count(), all.matches("FLOCK-INTACT").count());
            let before = progress(&read()?);
            let all = until("the guest to go on", PATIENCE, async || {
                let all = read()?;
                let now = progress(&all);
                ensure!(
                    all.contains("FAILED") || (now.0 > before.0 + 2 && now.1 > before.1 + 1),
                    "{all}"
                );
                Ok(all)
            })
            .await?;
            assert!(all.matches("FLOCK-READY").count() == 1 && !all.contains("FAILED"), "{all}");
            assert!(writes(&all).zip(1..).all(|(wrote, expected)| wrote == expected), "{all}");
        }
        Ok(())
    }

    pub async fn hosts(&self, site: &str) -> anyhow::Result<Vec<String>> {
        let shown = self.lab.json(&["show", &format!("{site}:tiny")]).await?;
        let vms = shown["vms"].as_array().context("no VMs")?.iter();
        Ok(vms.filter_map(|vm| Some(vm["host"].as_str()?.to_owned())).collect())
    }

    /// The command lines of the lab's QEMUs.
    pub fn qemus(&self) -> anyhow::Result<Vec<String>> {
        let processes = std::fs::read_dir("/proc")?.flatten();
        let lines =
            processes.filter_map(|p| std::fs::read_to_string(p.path().join("cmdline")).ok());
        let is_qemu = |line: &str| line.split('\0').take(1).any(|it| it.contains("qemu-system"));
        Ok(lines.filter(|line| is_qemu(line) && line.contains(text(self.lab.dir()))).collect())
    }

    /// Waits until the lab has one QEMU for each VM.
    pub async fn leave_nothing_behind(&self) -> anyhow::Result<()> {
        until("spare QEMUs to go", PATIENCE, async || {
            let count = self.qemus()?.len();
            ensure!(count == self.vms, "{count} are there");
            Ok(())
        })
        .await
    }
}

pub fn number(job: &Value, field: &str) -> u64 {
    job[field].as_u64().unwrap_or_else(|| panic!("no {field} in {job}"))
}

#[tokio::test]
async fn guests_go_there_and_back_without_a_boot_and_their_cached_files_do_not_cross()
-> anyhow::Result<()> {
    let mut guests = Guests::launch(2, &["--hosts", "2"]).await?;
    for (from, to, more) in [
        ("east", "west", &[][..]),
        ("west", "east", &["--when", "complete"]),
        ("east", "west", &["--within", "60s"]),
    ] {
        let done = guests.fly(from, to, more).await?;
        // Each guest has about 28 MiB that are on no disk, mostly kernel, and caches 24 MiB more.
        assert!((4 << 20..80 << 20).contains(&number(&done, "memory_bytes")), "{done}");
    }
    guests.lab.json(&["stop", "west:tiny"]).await.map(drop)
}

#[tokio::test]
async fn memory_obeys_the_links_cap() -> anyhow::Result<()> {
    const CAP_BYTES_PER_S: f64 = 1e6;
    let mut guests = Guests::launch(1, &["--hosts", "1"]).await?;
    guests.lab.json(&["copy", "east:tiny", "west"]).await?;
    guests.lab.json(&["link", "cap", "east", "west", "8mbit"]).await?;
    let began = Instant::now();
    let job = guests.begin_move("east", "west", &[]).await?;
    let done = guests.lab.json(&["job", "wait", &job]).await?;
    // A slow machine only lowers the rate. The slack is for the last pages, which do not wait.
    let (bytes, seconds) = (number(&done, "memory_bytes") as f64, began.elapsed().as_secs_f64());
    assert!(bytes > 5.0 * CAP_BYTES_PER_S, "too little to tell: {done}");
    assert!(bytes < CAP_BYTES_PER_S * (seconds + 1.0), "{bytes} bytes in {seconds} s");
    guests.run_on_at("west").await
}

#[tokio::test]
async fn memory_waits_out_a_cut_link_and_dead_link_nodes() -> anyhow::Result<()> {
    let mut guests = Guests::launch(1, &["--hosts", "1", "--link", "8mbit"]).await?;
    let job = guests.begin_move("east", "west", &[]).await?;
    guests.reach_step(&job, "memory").await?;
    until("memory to be on its way", PATIENCE, async || {
        ensure!(guests.lab.link_bytes().await? > 1 << 20);
        Ok(())
    })
    .await?;
    guests.lab.cut().await?;
    guests.run_on_at("east").await?;
    guests.lab.heal().await?;
    guests.lab.set_rate("100mbit").await?;
    for side in [Side::East, Side::West] {
        for node in guests.lab.nodes(side, Role::Link) {
            tokio::time::sleep(Duration::from_millis(500)).await;
            guests.lab.kill(&node)?;
            guests.lab.start(&node).await?;
        }
    }
    guests.lab.json(&["job", "wait", &job]).await?;
    guests.run_on_at("west").await
}

#[tokio::test]
async fn a_move_that_fails_or_is_cancelled_leaves_the_guests_running() -> anyhow::Result<()> {
    let mut guests = Guests::launch(1, &["--hosts", "1"]).await?;
    let refusal =
        guests.lab.fails(&["move", "east:tiny", "west", "--live", "--max-pause", "10ms"]).await?;
    assert!(refusal.contains("--max-pause"), "{refusal}");
    guests.run_on_at("east").await?;

    guests.lab.set_rate("4mbit").await?;
    let source = guests.hosts("east").await?.remove(0);
    let destination = guests.lab.nodes(Side::West, Role::Host).remove(0);
    for victim in [None, Some(source), Some(destination)] {
        let job = guests.begin_sending("east", "west").await?;
        match &victim {
            None => drop(guests.lab.json(&["job", "cancel", &job]).await?),
            Some(host) => {
                guests.lab.kill(host)?;
                guests.lab.start(host).await?;
            }
        }
        guests.lab.fails(&["job", "wait", &job]).await?;
        guests.run_on_at("east").await?;
        guests.leave_nothing_behind().await?;
    }
    guests.lab.set_rate("1gbit").await?;
    let job = guests.begin_move("east", "west", &[]).await?;
    guests.lab.json(&["job", "wait", &job]).await?;
    guests.run_on_at("west").await
}

#[tokio::test]
async fn a_drain_moves_one_hosts_guests_and_leaves_the_others_running() -> anyhow::Result<()> {
    let lab = Guests::lab(&["--hosts", "2"]).await?;
    leave_room_for(&lab, 1).await?;
    let one = describe_tiny(&lab, WORDS)?;
    let mut guests = Guests::launch_in(lab, &one, 2, &[]).await?;
    let hosts = guests.hosts("east").await?;
    assert_ne!(hosts[0], hosts[1]);
    leave_room_for(&guests.lab, 2).await?;
    guests.lab.json(&["node", "drain", "east", &hosts[0], "--wait"]).await?;
    assert_eq!(guests.hosts("east").await?, [hosts[1].clone(), hosts[1].clone()]);
    guests.run_on_at("east").await?;

    let refusal = guests.lab.fails(&["node", "drain", "east", &hosts[1], "--wait"]).await?;
    assert!(refusal.contains("add a host"), "{refusal}");
    guests.run_on_at("east").await?;
    guests.leave_nothing_behind().await
}

#[tokio::test]
async fn paused_guests_go_on_at_the_source_if_the_destination_cannot_have_them()
-> anyhow::Result<()> {
    let mut guests = Guests::launch(1, &["--hosts", "1"]).await?;

    let job = guests.move_until_cut_at("stopping", &[]).await?;
    let failure = guests.lab.fails(&["job", "wait", &job]).await?;
    assert!(failure.contains("while the guests were paused"), "{failure}");
    guests.run_on_at("east").await?;
    guests.lab.heal().await?;
    guests.leave_nothing_behind().await?;

    let job = guests.move_until_cut_at("handing over", &[]).await?;
    let host = guests.lab.nodes(Side::West, Role::Host).remove(0);
    guests.lab.kill(&host)?;
    guests.lab.heal().await?;
    let failure = guests.lab.fails(&["job", "wait", &job]).await?;
    assert!(failure.contains("at site west"), "{failure}");
    guests.run_on_at("east").await?;
    guests.lab.start(&host).await?;
    guests.leave_nothing_behind().await
}

#[tokio::test]
async fn a_host_that_was_away_when_the_move_failed_resumes_its_guest() -> anyhow::Result<()> {
    let mut guests = Guests::launch(1, &["--hosts", "1"]).await?;
    let host = guests.hosts("east").await?.remove(0);

    let job = guests.move_until_cut_at("stopping", &[]).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    guests.lab.pause(&host)?;
    guests.lab.fails(&["job", "wait", &job]).await?;
    guests.lab.resume(&host)?;
    guests.run_on_at("east").await?;
    guests.lab.heal().await?;
    guests.leave_nothing_behind().await
}

#[tokio::test]
async fn paused_guests_go_on_at_the_source_if_their_disks_last_changes_are_late()
-> anyhow::Result<()> {
    let mut guests = Guests::launch(1, &["--hosts", "1"]).await?;
    guests.lab.json(&["copy", "east:tiny", "west"]).await?;
    let job = guests.move_until_cut_at("last changes", &["--when", "complete"]).await?;
    let failure = guests.lab.fails(&["job", "wait", &job]).await?;
    assert!(failure.contains("a longer --max-pause"), "{failure}");
    guests.run_on_at("east").await?;
    guests.lab.heal().await?;
    guests.leave_nothing_behind().await
}
