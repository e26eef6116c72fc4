//! Moves while the link is cut and nodes die.

use std::time::Duration;

use crate::flock_support::*;
use anyhow::{Result, bail};
use futures::future::try_join_all;
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, nbd_uris, text};
use lab::synthetic::World;
use lab::workload::Flock;

/// The steps of a move that last at least a round trip, in order, as its source names them.
const STEPS: [&str; 3] = [
    "sending the boot set",
    "handing over",
    "running at the destination while the rest streams in",
];

/// A move of a flock whose guest is writing.
struct Moving {
    flock: Flock,
    guest: Counter,
    job: String,
}

impl Moving {
    /// Starts moves until one is caught at `step`.
    async fn at(lab: &Lab, step: &str, numbers: &mut impl Iterator<Item = u64>) -> Result<Self> {
        let rank = |step: &str| STEPS.iter().position(|known| *known == step);
        for number in numbers.take(10) {
            let flock = sample(number, 4, 1);
            let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
            run(lab, "job limits east --moves 0").await?;
            let job =
                detach(lab, format!("move {} west --force --disks-only", flock.at("east"))).await?;
            run(lab, "job limits east --moves 32").await?;
            let is_there = |job: &serde_json::Value| {
                job["state"] == "done" || rank(&field(job, "step")) >= rank(step)
            };
            let caught = job_when(lab, "east", &job, is_there).await?["step"] == step;
            let moving = Self { flock, guest, job };
            if caught {
                return Ok(moving);
            }
            moving.ends_at_west(lab).await?;
        }
        bail!("no move was caught {step}")
    }

    async fn ends_at_west(self, lab: &Lab) -> Result<()> {
        self.ends_at_west_without(lab, None).await
    }

    /// Only a VM on `dead_host` may be other than served.
    async fn ends_at_west_without(self, lab: &Lab, dead_host: Option<&str>) -> Result<()> {
        finish(lab, &self.job).await?;
        assert_eq!(state(lab, &self.flock.at("east")).await?, "copy");
        // Launching again only moves a VM whose host has died since.
        let west = &self.flock.at("west");
        let shown = run(lab, format!("show {west}")).await?;
        let vms = shown["vms"].as_array().into_iter().flatten();
        let unserved = Vec::from_iter(vms.filter(|vm| vm["state"] != "serving"));
        assert!(unserved.iter().all(|vm| dead_host.is_some_and(|it| vm["host"] == it)), "{shown}");
        let is_unknown = shown["state"] == "unknown" && !unserved.is_empty();
        assert!(shown["state"] == "running" || is_unknown, "{shown}");
        let uris = served(lab, format!("launch {west} --disks-only")).await?;
        lab::wait::until("every VM to have a host", lab::harness::PATIENCE, async || {
            anyhow::ensure!(state(lab, west).await? == "running");
            Ok(())
        })
        .await?;
        self.guest.check_fenced(&uris[0]).await?;
        check_others(&self.flock, &uris).await
    }
}

async fn slow_cluster() -> Result<Lab> {
    cluster(&["--rtt", "400ms"]).await
}

#[tokio::test]
async fn a_move_rides_out_a_cut_link_at_each_step() -> Result<()> {
    let (lab, numbers) = (&slow_cluster().await?, &mut (1..));
    for step in STEPS {
        let moving = Moving::at(lab, step, numbers).await?;
        lab.cut().await?;
        job_when(lab, "east", &moving.job, |job| {
            job["state"] == "stalled" || job["state"] == "done"
        })
        .await?;
        let west = state(lab, &moving.flock.at("west")).await.unwrap_or_default();
        let east = state(lab, &moving.flock.at("east")).await?;
        assert!(east != "running" || west != "running", "both sites run it, cut while {step}");
        lab.heal().await?;
        moving.ends_at_west(lab).await?;
    }
    Ok(())
}

/// The victim at each site is the job's runner there, which also stores chunks and votes.
async fn each_step_with(
    fault: fn(&Lab, &str) -> Result<()>,
    mend: impl AsyncFn(&Lab, &str) -> Result<()>,
) -> Result<()> {
    let (lab, numbers) = (&slow_cluster().await?, &mut (1..));
    for step in STEPS {
        let moving = Moving::at(lab, step, numbers).await?;

        let mut victims = Vec::new();
        for site in Side::BOTH {
            let listed = job_when(lab, site.name(), &moving.job, |_| true).await?;
            let any = || lab.nodes(site, Role::Link).remove(0);
            victims.push(listed["runner"].as_str().map_or_else(any, Into::into));
            fault(lab, victims.last().unwrap())?;
        }
        moving.ends_at_west(lab).await?;
        for node in victims {
            mend(lab, &node).await?;
        }
        try_join_all(Side::BOTH.map(|site| lab.healthy(site))).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_move_outlives_a_killed_node_per_site_at_each_step() -> Result<()> {
    each_step_with(Lab::kill, async |lab, node| lab.start(node).await).await
}

#[tokio::test]
async fn a_move_outlives_a_paused_node_per_site_at_each_step() -> Result<()> {
    each_step_with(Lab::pause, async |lab, node| lab.resume(node)).await
}

#[tokio::test]
async fn a_move_outlives_a_killed_host_per_site_at_each_step() -> Result<()> {
    let (lab, numbers) = (&slow_cluster().await?, &mut (1..));
    let victims = Side::BOTH.map(|site| lab.nodes(site, Role::Host).remove(0));
    for step in STEPS {
        let moving = Moving::at(lab, step, numbers).await?;
        victims.iter().try_for_each(|node| lab.kill(node))?;
        moving.ends_at_west_without(lab, Some(&victims[1])).await?;
        try_join_all(victims.iter().map(|node| lab.start(node))).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_move_outlives_a_restart_of_both_sites_at_each_step() -> Result<()> {
    let (lab, numbers) = (&slow_cluster().await?, &mut (1..));
    for step in STEPS {
        let moving = Moving::at(lab, step, numbers).await?;
        lab.cut().await?;
        lab.plan().members().iter().try_for_each(|node| lab.kill(&node.name))?;
        lab.dev(&["down"]).await?;
        lab.dev(&["up"]).await?;
        moving.ends_at_west(lab).await?;
    }
    Ok(())
}

#[tokio::test]
async fn guests_that_wait_for_their_last_changes_start_again_when_the_link_is_lost() -> Result<()> {
    let lab = &cluster(&["--rtt", "1s"]).await?;
    let flock = sample(1, 4, 1);
    let uris = serve_at_east(lab, &flock).await?;
    let first = Counter::start(&uris[0]).await?;
    let job = detach(lab, "move east:flock1 west --force --disks-only --when complete").await?;
    job_when(lab, "east", &job, |job| job["step"] == "sending the last changes").await?;
    lab.cut().await?;
    job_when(lab, "east", &job, |job| job["step"] == "copying").await?;
    let uris = served(lab, "show east:flock1").await?;
    first.check_fenced(&uris[0]).await?;

    let guest = Counter::start(&uris[0]).await?;
    lab.heal().await?;
    Moving { flock, guest, job }.ends_at_west(lab).await?;
    assert_eq!(snapshots(lab, "west:flock1").await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_flock_that_is_refused_after_its_hand_over_runs_at_its_source_again() -> Result<()> {
    let lab = &cluster(&["--rtt", "2s"]).await?;
    let Moving { flock, guest, job } = Moving::at(lab, "handing over", &mut (1..)).await?;
    // The hand-over is on its way, and will find no host.
    lab.nodes(Side::West, Role::Host).iter().try_for_each(|node| lab.kill(node))?;
    refused(lab, format!("job wait {job}"), "no host").await?;
    let uris = served(lab, format!("show {}", flock.at("east"))).await?;
    guest.check_fenced(&uris[0]).await?;
    check_others(&flock, &uris).await?;
    assert!(!flock_names(lab, "west").await?.contains(&flock.name));
    Ok(())
}

#[tokio::test]
async fn the_source_may_delete_and_collect_a_flock_that_runs_lazily_elsewhere() -> Result<()> {
    let lab = &cluster(&["--link", "1mbit"]).await?;
    let flock = sample(1, 32, 1);
    flock.import(lab, "east", &[]).await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    run(lab, "rm east:flock1 --yes").await?;
    for _ in 0..4 {
        tokio::try_join!(run(lab, "gc east"), run(lab, "gc west"))?;
    }
    let job = field(&moved, "job");
    assert!(
        number(&run(lab, format!("job show {job}")).await?, "bytes_remaining")
            > flock.data_bytes() / 2
    );
    lab.set_rate("10gbit").await?;
    flock.check(&nbd_uris(&moved)?).await?;
    finish(lab, &job).await?;
    for _ in 0..3 {
        tokio::try_join!(run(lab, "gc east"), run(lab, "gc west"))?;
    }
    assert_eq!(run(lab, "status east").await?["stored_bytes"], 0);
    assert_eq!(
        run(lab, format!("verify west:flock1@{}", field(&moved, "snapshot"))).await?["ok"],
        true
    );
    Ok(())
}

#[tokio::test]
async fn a_destination_that_restarts_with_the_link_cut_serves_what_has_arrived() -> Result<()> {
    let lab = &cluster(&["--link", "2mbit"]).await?;
    let flock = World { boot_reads: 8, ..World::new(1, 32 << 20) }.flock(1, 2, 1);
    // A guest's read is answered before the boot set is durable, so only the job can say that it is.
    let boot = flock.boot(0);
    boot.replay(&serve_at_east(lab, &flock).await?).await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    let uris = nbd_uris(&moved)?;
    lab::wait::until("the boot set", lab::harness::PATIENCE, async || {
        let job = run(lab, format!("job show {}", field(&moved, "job"))).await?;
        anyhow::ensure!(job["boot_set_here"] == true, "{job}");
        Ok(())
    })
    .await?;

    lab.cut().await?;
    let west: Vec<_> =
        lab.plan().members().into_iter().filter(|node| node.site == Side::West).collect();
    west.iter().try_for_each(|node| lab.kill(&node.name))?;
    try_join_all(west.iter().map(|node| lab.start(&node.name))).await?;
    let resume = async || run(lab, "site resume west --force").await;
    lab::wait::until("the restarted site", lab::harness::PATIENCE, resume).await?;
    for uri in &uris {
        let connect = async || Ok(nbd::Client::connect(uri).await?);
        lab::wait::until("the disks", lab::harness::PATIENCE, connect).await?;
    }
    // Only once, since another try would hide wrong bytes.
    tokio::time::timeout(lab::harness::PATIENCE, boot.replay(&uris)).await??;
    let mut everything = std::pin::pin!(flock.check(&uris));
    assert!(tokio::time::timeout(Duration::from_secs(2), &mut everything).await.is_err());

    lab.set_rate("10gbit").await?;
    lab.heal().await?;
    tokio::time::timeout(lab::harness::PATIENCE, everything).await??;
    finish(lab, &field(&moved, "job")).await.map(drop)
}

#[tokio::test]
async fn a_restored_catalog_does_not_bring_back_a_flock_that_has_moved_away() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [moved, stayed] = [1, 2].map(|number| sample(number, 4, 1));
    for flock in [&moved, &stayed] {
        flock.import(lab, "east", &[]).await?;
    }
    let backup = lab.dir().join("backup.json");
    lab.json(&["site", "backup", "east", text(&backup)]).await?;
    finish(lab, &field(&run(lab, "move east:flock1 west --disks-only").await?, "job")).await?;

    lab.cut().await?;
    let voters = lab.nodes(Side::East, Role::Catalog);
    for node in &voters {
        lab.kill(node)?;
        std::fs::remove_dir_all(lab.node(node)?.data_dir.join("catalog"))?;
    }
    try_join_all(voters[1..].iter().map(|node| lab.start(node))).await?;
    let folder = lab.dir().join(&voters[0]).join("node");
    lab.json(&["site", "restore", text(&backup), "--dir", text(&folder)]).await?;
    lab.start(&voters[0]).await?;
    lab.healthy(Side::East).await?;
    refused(lab, "launch east:flock1 --disks-only", "restored from a backup").await?;

    lab.heal().await?;
    flock_when(lab, "east:flock1", "copy").await?;
    let launch = async || served(lab, "launch east:flock2 --disks-only").await;
    stayed.check(&lab::wait::until("a launch", lab::harness::PATIENCE, launch).await?).await?;
    moved.check(&served(lab, "show west:flock1").await?).await
}

/// Loses the source of a move whose guest is writing, and promotes an earlier copy in its place.
async fn promote_during_a_move(lab: &Lab) -> Result<Moving> {
    let earlier = sample(1, 32, 1);
    earlier.import(lab, "east", &["--snapshot", "s1"]).await?;
    run(lab, "copy east:flock1@s1 west").await?;
    let later = Flock { name: earlier.name.clone(), ..sample(2, 32, 1) };
    later.import(lab, "east", &["--update"]).await?;
    lab.set_rate("1mbit").await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    let guest = Counter::start(&nbd_uris(&moved)?[0]).await?;
    lab.cut().await?;

    let name = field(&run(lab, "promote west:flock1@s1 --force").await?, "set_aside_as");
    earlier.check(&served(lab, "launch west:flock1 --disks-only").await?).await?;
    Ok(Moving { flock: Flock { name, ..later }, guest, job: field(&moved, "job") })
}

#[tokio::test]
async fn a_flock_that_a_promotion_set_aside_is_whole_once_its_source_returns() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let Moving { flock, guest, job } = promote_during_a_move(lab).await?;
    lab.set_rate("10gbit").await?;
    lab.heal().await?;
    finish(lab, &job).await?;
    let uris = served(lab, format!("launch {} --disks-only", flock.at("west"))).await?;
    guest.check_fenced(&uris[0]).await?;
    check_others(&flock, &uris).await
}

fn is_given_up(job: &serde_json::Value) -> bool {
    job["state"] == "unknown" && job["given_up"] == true && job["depends_on_source"] == false
}

#[tokio::test]
async fn a_move_whose_source_never_returns_can_be_cleared_away() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let Moving { flock, job, .. } = promote_during_a_move(lab).await?;
    run(lab, format!("rm {} --yes", flock.at("west"))).await?;
    let arriving = field(&run(lab, "show west:flock1").await?["arriving"][0], "name");
    run(lab, format!("rm west:flock1@{arriving} --yes")).await?;
    job_when(lab, "west", &job, is_given_up).await?;
    collect(lab, "west").await?;
    assert_eq!(run(lab, "verify west:flock1@s1").await?["ok"], true);
    Ok(())
}

#[tokio::test]
async fn a_flock_that_cannot_finish_stopping_without_its_source_can_be_deleted() -> Result<()> {
    let lab = &cluster(&["--link", "1mbit"]).await?;
    sample(1, 32, 1).import(lab, "east", &[]).await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    lab.cut().await?;
    let disk = nbd::Client::connect(&nbd_uris(&moved)?[0]).await?;
    disk.write(20 << 20, vec![1; 4096].into(), true).await?;
    refused(lab, "rm west:flock1 --yes", "is running").await?;

    let stop = lab.output(&["stop", "west:flock1", "--force"]);
    let remove = lab::wait::until("rm", lab::harness::PATIENCE, async || {
        run(lab, "rm west:flock1 --yes").await
    });
    tokio::try_join!(stop, remove)?;
    job_when(lab, "west", &field(&moved, "job"), is_given_up).await?;
    collect(lab, "west").await?;
    assert_eq!(run(lab, "status west").await?["stored_bytes"], 0);
    Ok(())
}

#[tokio::test]
async fn what_is_left_falls_while_a_boot_set_crosses() -> Result<()> {
    let lab = &cluster(&["--link", "2mbit"]).await?;
    let disk = crate::user::noise(1, 32 << 20);
    lab.json(&["import", &crate::user::flock_of(lab.dir(), "f", &disk)?, "east"]).await?;
    let uris = served(lab, "launch east:f --disks-only").await?;
    let guest = nbd::Client::connect(&uris[0]).await?;
    for at in (0..32 << 20).step_by(1 << 20) {
        guest.read(at, 1 << 20).await?;
    }
    drop(guest);
    let job = detach(lab, "move east:f west").await?;
    let seen = job_when(lab, "west", &job, |job| number(job, "bytes_remaining") < 31 << 20).await?;
    assert_eq!(seen["boot_set_here"], false, "{seen}");
    let counted = (32 << 20) - number(&seen, "bytes_remaining");
    assert!(counted <= number(&seen, "link_bytes"), "{seen}");
    lab.set_rate("10gbit").await?;
    finish(lab, &job).await.map(drop)
}

#[tokio::test]
async fn a_boot_set_that_a_cut_link_has_held_up_is_not_here() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let disk = crate::user::noise(1, 32 << 20);
    lab.json(&["import", &crate::user::flock_of(lab.dir(), "f", &disk)?, "east"]).await?;
    // A repeat move does not wait for its boot set.
    run(lab, "copy east:f west").await?;
    let guest = nbd::Client::connect(&served(lab, "launch east:f --disks-only").await?[0]).await?;
    for at in (0..8 << 20).step_by(1 << 20) {
        guest.read(at, 1 << 20).await?;
    }
    for at in (0..32 << 20).step_by(1 << 20) {
        guest.write(at, crate::user::noise(at + 2, 1 << 20).into(), true).await?;
    }
    drop(guest);
    lab.set_rate("1mbit").await?;
    let job = &field(&run(lab, "move east:f west").await?, "job");
    lab.cut().await?;
    job_when(lab, "west", job, |job| job["stalled"] == true).await?;
    for _ in 0..20 {
        let seen = job_when(lab, "west", job, |_| true).await?;
        assert_eq!(seen["boot_set_here"], false, "{seen}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    lab.set_rate("10gbit").await?;
    lab.heal().await?;
    finish(lab, job).await.map(drop)
}
