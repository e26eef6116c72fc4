//! Live moves of guests that a real libvirt runs, through the packaged QEMU hook.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Result, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{PATIENCE, text};
use lab::wait::until;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::guest_move::describe_tiny;
use crate::live_move::{Guests, WORDS, configure, leave_room_for, number};

const PACKAGING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");
const FIRST: &str = "default:tiny:vm0";
const DOMAIN: &str = include_str!("../../../../cases/lib/tiny_domain.xml");

/// One host's libvirt, which shares nothing with the machine's.
struct Libvirt {
    host: String,
    _daemon: Child,
    home: TempDir,
}

impl Libvirt {
    async fn start(host: String, lab: &Path, vms: usize) -> Result<Self> {
        let home = tempfile::tempdir()?;
        let at = home.path();
        std::fs::create_dir_all(at.join("default/tiny"))?;
        for vm in (0..vms).map(|i| format!("vm{i}")) {
            let domain = DOMAIN
                .replace("{kernel}", text(&lab.join("vmlinuz")))
                .replace("{initrd}", text(&lab.join("initrd.img")))
                .replace("{console}", text(&lab.join(format!("{vm}.console"))))
                .replace("{words}", WORDS);
            std::fs::write(at.join(format!("default/tiny/{vm}.xml")), domain)?;
        }
        for hook in ["libvirt-qemu", "libvirt-start"] {
            symlink(format!("{PACKAGING}/{hook}.sh"), at.join(hook))?;
        }
        symlink(env!("CARGO_BIN_EXE_flockshift"), at.join("flockshift"))?;
        let (folder, uri) = (text(at), uri(at));
        let hook = format!(
            "#!/bin/sh\nPATH={folder}:$PATH FLOCKSHIFT_DOMAINS={folder} LIBVIRT_DEFAULT_URI='{uri}' \
             exec libvirt-qemu \"$@\"\n"
        );
        std::fs::write(at.join("hook"), hook)?;
        std::fs::set_permissions(at.join("hook"), PermissionsExt::from_mode(0o755))?;
        std::fs::create_dir(at.join("libvirt"))?;
        std::fs::write(at.join("libvirt/qemu.conf"), "stdio_handler = \"file\"\n")?;
        // A libvirt that took itself for root's would use the machine's folders.
        let mut daemon = Command::new("unshare");
        daemon.args(["--user", "--map-user=1000", "/usr/sbin/libvirtd"]);
        daemon.envs(["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"].map(|name| (name, at)));
        let _daemon = daemon.stderr(Stdio::null()).kill_on_drop(true).spawn()?;
        let libvirt = Self { host, _daemon, home };
        until("libvirt", PATIENCE, async || libvirt.virsh(&["list"]).await).await?;
        Ok(libvirt)
    }

    async fn virsh(&self, args: &[&str]) -> Result<String> {
        let mut virsh = Command::new("virsh");
        let ran = virsh
            .args(["-c", &uri(self.home.path())])
            .args(args)
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
        Ok(String::from_utf8(ran.stdout)?)
    }

    async fn running(&self) -> Result<usize> {
        Ok(self.virsh(&["list", "--name", "--state-running"]).await?.split_whitespace().count())
    }
}

fn uri(home: &Path) -> String {
    format!("qemu+unix:///session?socket={}/libvirt/libvirt-sock", text(home))
}

/// The guests go first, while there is a libvirt to destroy them.
struct Sites {
    guests: Guests,
    /// East's hosts, then west's.
    libvirts: Vec<Libvirt>,
}

async fn launch(vms: usize, hosts: &str) -> Result<Sites> {
    let mut libvirts = Vec::new();
    let lab = Guests::lab(&["--hosts", hosts]).await?;
    for site in Side::BOTH {
        for host in lab.nodes(site, Role::Host) {
            let libvirt = Libvirt::start(host, lab.dir(), vms).await?;
            let hook = libvirt.home.path().join("hook");
            configure(&lab, &libvirt.host, "qemu_hook", text(&hook)).await?;
            libvirts.push(libvirt);
        }
        lab.healthy(site).await?;
    }
    if vms > 1 {
        leave_room_for(&lab, 1).await?;
    }
    let one = describe_tiny(&lab, WORDS)?;
    Ok(Sites { guests: Guests::launch_in(lab, &one, vms, &["--disks-only"]).await?, libvirts })
}

async fn running(libvirts: &[Libvirt]) -> Result<Vec<usize>> {
    futures::future::try_join_all(libvirts.iter().map(Libvirt::running)).await
}

#[tokio::test]
async fn domains_go_there_and_back_and_leave_a_draining_host() -> Result<()> {
    let Sites { guests, libvirts } = &mut launch(2, "2").await?;
    for (from, to, counts) in [("east", "west", [0, 0, 1, 1]), ("west", "east", [1, 1, 0, 0])] {
        let done = guests.fly(from, to, &[]).await?;
        assert!(number(&done, "memory_bytes") < 80 << 20, "cached files crossed: {done}");
        assert_eq!(running(libvirts).await?, counts);
    }
    leave_room_for(&guests.lab, 2).await?;
    guests.lab.json(&["node", "drain", "east", &libvirts[0].host, "--wait"]).await?;
    guests.run_on_at("east").await?;
    assert_eq!(running(libvirts).await?, [0, 2, 0, 0]);

    guests.lab.json(&["stop", "east:tiny"]).await?;
    assert!(std::fs::read_to_string(guests.lab.dir().join("vm0.console"))?.contains("FLOCK-OFF"));
    until("the domains to go", PATIENCE, async || {
        ensure!(guests.qemus()?.is_empty());
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_domain_whose_move_fails_runs_on_at_the_source_and_nowhere_else() -> Result<()> {
    let Sites { guests, libvirts } = &mut launch(1, "1").await?;
    let (east, west) = (&libvirts[0], &libvirts[1]);

    east.virsh(&["suspend", FIRST]).await?;
    let refusal = guests.lab.fails(&["move", "east:tiny", "west", "--live"]).await?;
    assert!(refusal.contains("it is paused"), "{refusal}");
    east.virsh(&["resume", FIRST]).await?;

    guests.lab.set_rate("4mbit").await?;
    for victim in [&east.host, &west.host] {
        let job = guests.begin_sending("east", "west").await?;
        guests.lab.kill(victim)?;
        guests.lab.start(victim).await?;
        guests.lab.fails(&["job", "wait", &job]).await?;
        guests.run_on_at("east").await?;
        guests.leave_nothing_behind().await?;
    }

    guests.lab.set_rate("1gbit").await?;
    let job = guests.move_until_cut_at("stopping", &[]).await?;
    let failure = guests.lab.fails(&["job", "wait", &job]).await?;
    assert!(failure.contains("while the guests were paused"), "{failure}");
    guests.run_on_at("east").await?;
    assert_eq!(running(libvirts).await?, [1, 0]);
    guests.lab.heal().await?;
    guests.leave_nothing_behind().await?;

    guests.fly("east", "west", &[]).await?;
    assert_eq!(running(libvirts).await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn virsh_cannot_resume_a_domain_that_another_host_may_run() -> Result<()> {
    let Sites { guests, libvirts } = &mut launch(1, "1").await?;
    // A destination whose agent has restarted refuses the guest.
    for (restarts, home) in [(true, "east"), (false, "west")] {
        let job = guests.move_until_cut_at("handing over", &[]).await?;
        for libvirt in libvirts.iter() {
            if restarts {
                guests.lab.kill(&libvirt.host)?;
            }
            let refusal = libvirt.virsh(&["resume", FIRST]).await.expect_err(&libvirt.host);
            assert!(refusal.to_string().contains("read-only"), "{refusal}");
            if restarts {
                guests.lab.start(&libvirt.host).await?;
            }
        }
        assert_eq!(running(libvirts).await?, [0, 0]);
        guests.lab.heal().await?;
        assert_eq!(guests.lab.json(&["job", "wait", &job]).await.is_err(), restarts);
        guests.run_on_at(home).await?;
        guests.leave_nothing_behind().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_domain_that_is_resumed_at_every_step_of_its_move_runs_once() -> Result<()> {
    let Sites { guests, libvirts } = &mut launch(1, "1").await?;
    let job = guests.begin_move("east", "west", &[]).await?;
    let pester = async |libvirt: &Libvirt| {
        let commands = format!("resume {FIRST};").repeat(100);
        loop {
            _ = libvirt.virsh(&[&commands]).await;
        }
    };
    let wait = ["job", "wait", &job];
    let home = tokio::select! {
        ended = guests.lab.json(&wait) => match ended {
            Err(error) if format!("{error:#}").contains("was resumed") => "east",
            ended => ended.map(|_| "west")?,
        },
        never = pester(&libvirts[0]) => never,
        never = pester(&libvirts[1]) => never,
    };
    eprintln!("it went on at {home}");
    guests.run_on_at(home).await?;
    guests.leave_nothing_behind().await
}
