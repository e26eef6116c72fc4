//! What crosses the link, by the emulator's own count, with every node its own process.

use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE, nbd_uris};
use lab::synthetic::World;
use lab::wait::until;
use lab::workload::{Flock, Known};

const MB: u64 = 1_000_000;

async fn up(rate: &str) -> Result<Lab> {
    Lab::up(env!("CARGO_BIN_EXE_flockshift"), &["--nodes", "3", "--hosts", "1", "--link", rate])
        .await
}

fn snapshot(flock: &Flock, site: &str) -> String {
    format!("{}@s", flock.at(site))
}

/// Imports a flock at east, and returns the least that sending it to an empty west can cost.
async fn import(lab: &Lab, flock: &Flock) -> Result<u64> {
    flock.import(lab, "east", &["--snapshot", "s"]).await?;
    Ok(Known::default().minimum_bytes(from_ref(flock))?)
}

async fn start_copy(lab: &Lab, flock: &Flock) -> Result<String> {
    let reply = lab.json(&["copy", &snapshot(flock, "east"), "west", "--detach"]).await?;
    Ok(reply["job"].as_str().context("no job")?.into())
}

async fn finish(lab: &Lab, job: &str) -> Result<serde_json::Value> {
    lab.json(&["job", "wait", job, "--timeout", "180s"]).await
}

async fn carried_reaches(lab: &Lab, bytes: u64) -> Result<()> {
    until("more bytes on the link", PATIENCE, async || {
        ensure!(lab.link_bytes().await? >= bytes);
        Ok(())
    })
    .await
}

/// The link's count once it is quiet. Newly paired link nodes spend 400 kB on dialling each other,
/// with or without a copy.
pub async fn after_handshakes(lab: &Lab) -> Result<u64> {
    until("the pairing's handshakes to end", PATIENCE, async || {
        let earlier = lab.link_bytes().await?;
        tokio::time::sleep(Duration::from_secs(2)).await;
        ensure!(earlier > 0 && lab.link_bytes().await? == earlier);
        Ok(earlier)
    })
    .await
}

async fn launch_at_west(lab: &Lab, flock: &Flock) -> Result<Vec<String>> {
    let (snapshot, clone) = (snapshot(flock, "west"), format!("{}-clone", flock.name));
    let launch = ["launch", &snapshot, "--as", &clone, "--disks-only"];
    nbd_uris(&until("a launch", PATIENCE, async || lab.json(&launch).await).await?)
}

/// With the link cut, so that west can only answer from what it holds.
async fn check_at_west(lab: &Lab, flock: &Flock) -> Result<()> {
    lab.cut().await?;
    let uris = launch_at_west(lab, flock).await?;
    tokio::time::timeout(PATIENCE, flock.check(&uris)).await??;
    lab.heal().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_west_holds_costs_under_100_kb() -> Result<()> {
    let lab = up("1gbit").await?;
    let flock = World::new(1, 32 * MB).flock(0, 6, 1);
    import(&lab, &flock).await?;
    Flock { name: "twin".into(), ..flock.clone() }.import(&lab, "west", &[]).await?;
    let before = after_handshakes(&lab).await?;
    finish(&lab, &start_copy(&lab, &flock).await?).await?;
    let carried = lab.link_bytes().await? - before;
    ensure!(carried < 100_000, "{carried} bytes crossed");
    check_at_west(&lab, &flock).await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_moves_at_once_send_their_shared_base_once() -> Result<()> {
    two_moves(false, 115).await
}

/// What guests fetch is coded alone, so the bytes vary with who wins the race.
#[tokio::test(flavor = "multi_thread")]
async fn guests_that_race_two_moves_make_no_chunk_cross_twice() -> Result<()> {
    two_moves(true, 117).await
}

async fn two_moves(reads_race: bool, bytes_percent_max: u64) -> Result<()> {
    let lab = up("50mbit").await?;
    let world = World { bases: 1, packages: 0.05, own: 0.05, ..World::new(2, 48 * MB) };
    let flocks = [world.flock(0, 2, 1), world.flock(1, 2, 1)];
    let apart = import(&lab, &flocks[0]).await? + import(&lab, &flocks[1]).await?;
    let (together, before) = (Known::default().minimum_bytes(&flocks)?, lab.link_bytes().await?);
    ensure!(apart > together * 3 / 2, "the flocks share too little to tell");

    let start =
        async |flock: &Flock| lab.json(&["move", &flock.at("east"), "west", "--disks-only"]).await;
    let moves = tokio::try_join!(start(&flocks[0]), start(&flocks[1]))?;
    for (flock, moved) in flocks.iter().zip([moves.0, moves.1]) {
        let job = moved["job"].as_str().context("no job")?;
        if !reads_race {
            finish(&lab, job).await?;
        }
        flock.check(&nbd_uris(&moved)?).await?;
        finish(&lab, job).await?;
    }
    let carried = lab.link_bytes().await? - before;
    let status = lab.json(&["status", "east"]).await?;
    let held = status["nodes"].as_array().context("no nodes")?.iter();
    let distinct = held.filter_map(|node| node["chunks"].as_u64()).max().context("no count")?;
    let crossed = counted(&lab, Side::West, "chunks_total").await?;
    eprintln!("{crossed} chunks crossed for {distinct}, and {carried} bytes for {together}");
    ensure!(crossed > distinct * 9 / 10 && crossed <= distinct * 101 / 100);
    ensure!(carried < together * bytes_percent_max / 100);
    Ok(())
}

/// Runs `interrupt` at 10%, 50% and 90% of one copy. Only what was in flight may cross again.
/// `interrupt` returns how many bytes it made the emulator's count forget.
async fn interrupted_copy(seed: u64, interrupt: impl AsyncFn(&Lab) -> Result<u64>) -> Result<()> {
    let lab = up("30mbit").await?;
    let flock = World::new(seed, 48 * MB).flock(0, 2, 1);
    let (minimum, before) = (import(&lab, &flock).await?, lab.link_bytes().await?);
    let job = start_copy(&lab, &flock).await?;
    let mut forgotten = 0;
    for percent in [10, 50, 90] {
        carried_reaches(&lab, (before + minimum * percent / 100).saturating_sub(forgotten)).await?;
        forgotten += interrupt(&lab).await?;
    }
    finish(&lab, &job).await?;
    let carried = lab.link_bytes().await? + forgotten - before;
    ensure!(carried < minimum * 110 / 100 + 3 * MB, "{carried} bytes crossed for {minimum}");
    check_at_west(&lab, &flock).await
}

async fn restart_link_nodes(lab: &Lab, site: Side) -> Result<u64> {
    let nodes = lab.nodes(site, Role::Link);
    nodes.iter().try_for_each(|node| lab.kill(node))?;
    futures::future::try_join_all(nodes.iter().map(|node| lab.start(node))).await.map(|_| 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_senders_resend_nothing_confirmed() -> Result<()> {
    interrupted_copy(3, async |lab| restart_link_nodes(lab, Side::East).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_receivers_resend_nothing_confirmed() -> Result<()> {
    interrupted_copy(4, async |lab| restart_link_nodes(lab, Side::West).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_link_resends_nothing_confirmed() -> Result<()> {
    interrupted_copy(5, async |lab| {
        // Cut first, so that nothing crosses between the count and the kill.
        lab.cut().await?;
        let counted = lab.link_bytes().await?;
        lab.kill("link")?;
        lab.start("link").await.map(|()| counted)
    })
    .await
}

/// The sum over a site's link nodes of the series that begin so.
async fn counted(lab: &Lab, site: Side, series: &str) -> Result<u64> {
    let (series, mut sum) = (format!("flockshift_link_{series}"), 0);
    for node in lab.nodes(site, Role::Link) {
        let url = format!("http://{}/metrics", lab.node(&node)?.metrics);
        let metrics = reqwest::get(url).await?.text().await?;
        for line in metrics.lines().filter(|line| line.starts_with(&series)) {
            sum += line.rsplit_once(' ').context("no value")?.1.parse::<u64>()?;
        }
    }
    Ok(sum)
}

/// When a guest begins to read all of its disks.
#[derive(Clone, Copy, PartialEq)]
enum Reads {
    DuringTheCut,
    OnceTheJobGoesOn,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_half_way_stalls_reads_and_resends_nothing_confirmed() -> Result<()> {
    cut_half_way(Reads::DuringTheCut).await
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_after_a_cut_resend_nothing_confirmed() -> Result<()> {
    cut_half_way(Reads::OnceTheJobGoesOn).await
}

async fn cut_half_way(when: Reads) -> Result<()> {
    let lab = up("20mbit").await?;
    let flock = World::new(6, 48 * MB).flock(0, 2, 1);
    let (minimum, before) = (import(&lab, &flock).await?, lab.link_bytes().await?);
    let job = start_copy(&lab, &flock).await?;
    let uris = launch_at_west(&lab, &flock).await?;
    carried_reaches(&lab, before + minimum / 2).await?;
    lab.cut().await?;

    let reads = flock.check(&uris);
    tokio::pin!(reads);
    let stalls = until("a stalled job", PATIENCE, async || {
        ensure!(lab.json(&["job", "show", &job]).await?["state"] == "stalled");
        Ok(())
    });
    tokio::select! {
        ended = &mut reads, if when == Reads::DuringTheCut => {
            anyhow::bail!("reads of missing blocks ended with {ended:?}")
        }
        stalled = stalls => stalled?,
    }
    lab.heal().await?;
    if when == Reads::OnceTheJobGoesOn {
        until("the job to go on", PATIENCE, async || {
            ensure!(lab.json(&["job", "show", &job]).await?["state"] != "stalled");
            Ok(())
        })
        .await?;
    }
    tokio::time::timeout(PATIENCE, reads).await??;
    finish(&lab, &job).await?;

    let (carried, limit) = (lab.link_bytes().await? - before, minimum * 115 / 100 + MB);
    let received = counted(&lab, Side::West, "received_bytes_total").await?;
    eprintln!("{carried} bytes crossed and west took {received}, for {minimum}");
    ensure!(received < limit, "west took {received} bytes for {minimum}");
    if when == Reads::DuringTheCut {
        let taken = counted(&lab, Side::West, r#"received_bytes_total{class="demand"}"#).await?;
        ensure!(taken > 0, "no read crossed the link");
    }
    ensure!(carried < limit, "{carried} bytes crossed for {minimum}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn at_5_mbit_nothing_times_out() -> Result<()> {
    let lab = up("5mbit").await?;
    let flock = World::new(7, 48 * MB).flock(0, 1, 1);
    let minimum = import(&lab, &flock).await?;
    ensure!(
        Duration::from_secs(minimum * 8 / 5_000_000) > Duration::from_secs(20),
        "too short to tell"
    );
    let job = finish(&lab, &start_copy(&lab, &flock).await?).await?;
    ensure!(job["chunks_sent_again"] == 0, "{job}");
    check_at_west(&lab, &flock).await
}
