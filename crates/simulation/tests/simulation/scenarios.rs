//! What the client does while the faults go on, and what it checks.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flock::{
    Begun, Description, Image, ImportRequest, JobState, JobView, LaunchRequest, MoveRequest,
    RemoveRequest, StopRequest, Until, Vm, VmView, When,
};
use format::Name;
use futures::future::join_all;
use host::testing::FakeHypervisor;
use host::{Assignment, DiskSpec, VmSpec};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::faults::{self, pause};
use crate::guest::{Contents, Guest};
use crate::world::{Side, Stage};

const PATIENCE: Duration = Duration::from_secs(300);

/// If this is set before the hosts start, it runs their guests.
pub static HYPERVISOR: OnceLock<FakeHypervisor> = OnceLock::new();

pub fn name(text: &str) -> Name {
    text.parse().expect("the scenarios' names are valid")
}

pub fn request_id() -> Option<String> {
    Some(format!("{:016x}", rand::random::<u64>()))
}

/// Repeats a command, as a user would after an error, until it succeeds.
pub async fn persist<T>(doing: &str, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let began = tokio::time::Instant::now();
    loop {
        match attempt().await {
            Err(error) if began.elapsed() < PATIENCE => tracing::info!(doing, %error, "failed"),
            done => return done.context(doing.to_owned()),
        }
        sleep(Duration::from_millis(300)).await;
    }
}

/// Runs `work` on healthy sites while their nodes fail and collection runs. Then deletes everything,
/// and checks that the space comes back.
pub async fn under_faults(
    stage: &Stage,
    sides: &[Side],
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    join_all(sides.iter().map(faults::healthy)).await;
    let calm = &CancellationToken::new();
    let trouble = |side| async move {
        tokio::join!(faults::fail_nodes(stage, side, calm), faults::collect(stage, side, calm))
    };
    let trouble = async { Ok(join_all(sides.iter().map(trouble)).await) };
    tokio::try_join!(trouble, async { work.await.map(|()| calm.cancel()) })?;

    for side in sides {
        let clear = async || {
            for flock in side.flocks.list(Some(&name("p"))).await?.flocks {
                let flock = &name(&flock.name);
                let force = StopRequest { force: true, ..Default::default() };
                let _only_a_copy = side.flocks.stop(&name("p"), flock, force).await;
                side.flocks.remove(&name("p"), flock, RemoveRequest::default()).await?;
            }
            collect::run_cycle(&side.site).await?;
            let left = side.site.health().await?.stored_bytes;
            ensure!(left == 0, "{} still keeps {left} bytes", side.plan.name);
            Ok(())
        };
        persist("freeing the space", clear).await?;
    }
    Ok(())
}

pub async fn import(side: &Side, flock: &str, contents: &Contents) -> Result<()> {
    import_vms(side, flock, contents, &[("vm", &[])]).await
}

/// Each VM comes with those that it starts after.
pub async fn import_vms(
    side: &Side,
    flock: &str,
    contents: &Contents,
    vms: &[(&str, &[&str])],
) -> Result<()> {
    import_bytes((&side.site, &side.flocks), flock, &contents.bytes(), vms).await
}

pub async fn import_bytes(
    (site, flocks): (&site::Site, &flock::Flocks),
    flock: &str,
    bytes: &bytes::Bytes,
    vms: &[(&str, &[&str])],
) -> Result<()> {
    let request = ImportRequest { request_id: request_id(), ..Default::default() };
    let attempt = async || {
        let begun = flocks.import_begin(&name("p"), &name(flock), request.clone()).await?;
        let Begun::Open(import) = begun else { return Ok(()) };
        let tally = flock::Tally::open(flocks, import.clone()).await?;
        let store = |floor| {
            let writer = site.writer(&site::Hold { floor, ..import.hold.clone() });
            async move {
                let root = tree::write_blob(&writer, bytes.clone()).await?;
                Ok::<_, flock::Error>((
                    root,
                    Vec::from_iter(root.top.map(|top| (root.level(), top))),
                ))
            }
        };
        let root = tally.keep(store).await?;
        let describe = |(vm, after): &(&str, &[&str])| {
            let spec =
                VmSpec::new(name(vm), vec![DiskSpec { name: name("root"), size: root.size }]);
            let spec = VmSpec { after: after.iter().copied().map(name).collect(), ..spec };
            Vm { spec, disks: vec![Image { root, profile: None }] }
        };
        let vms = vms.iter().map(describe).collect();
        flocks.import_commit(&name("p"), &import.id, Description { vms }, None).await?;
        Ok(())
    };
    persist("importing", attempt).await
}

/// Reads a flock's present state from the site, and not through a host.
pub async fn check_stored(side: &Side, flock: &str, contents: &Contents) -> Result<()> {
    let read = async || {
        let view = side.flocks.export_begin(&name("p"), &name(flock), None).await?;
        let bytes = tree::read_blob(&side.site, view.description.vms[0].disks[0].root).await;
        side.flocks.export_end(&name("p"), &view.id).await?;
        Ok(bytes?)
    };
    contents.check(0, &persist("exporting", read).await?)
}

pub fn uri(vms: &[VmView]) -> Result<String> {
    vms.first().and_then(|vm| vm.disks[0].nbd_uri.clone()).context("the disk is not served")
}

async fn launch(side: &Side) -> Result<String> {
    let request = LaunchRequest { disks_only: true, ..Default::default() };
    let attempt =
        async || uri(&side.flocks.launch(&name("p"), &name("f"), request.clone()).await?.vms);
    persist("launching", attempt).await
}

/// Imports overlap, and the older ones are deleted, so new flocks lean on chunks that are doomed.
pub async fn replication(stage: &Stage, sides: &[Side]) -> Result<()> {
    let side = &sides[0];
    let work = async {
        let mut kept = Vec::new();
        for number in 0..40 {
            let (flock, first) = (format!("f{number}"), rand::random_range(1..1500));
            let contents = Contents::numbered(first, rand::random_range(1..300));
            import(side, &flock, &contents).await?;
            stage.note("imports", first);
            kept.push((flock, contents));
            pause(4000).await;
            let (flock, contents) = &kept[rand::random_range(0..kept.len())];
            check_stored(side, flock, contents).await?;
            if kept.len() > 3 {
                let (flock, contents) = kept.swap_remove(rand::random_range(0..kept.len()));
                check_stored(side, &flock, &contents).await?;
                let request = RemoveRequest { snapshot: None, request_id: request_id() };
                let (project, flock) = (name("p"), name(&flock));
                let remove =
                    async || Ok(side.flocks.remove(&project, &flock, request.clone()).await?);
                persist("deleting", remove).await?;
            }
        }
        Ok(())
    };
    under_faults(stage, sides, work).await
}

/// A guest writes without rest, and is snapshotted and stopped by force.
pub async fn journal(stage: &Stage, sides: &[Side]) -> Result<()> {
    let side = &sides[0];
    let work = async {
        let contents = Contents::numbered(1, 256);
        import(side, "f", &contents).await?;
        let mut guest = Guest::new(stage, contents, launch(side).await?);
        for _ in 0..6 {
            guest.work(150).await?;
            if rand::random() {
                check_stored(side, "f", &guest.contents).await?;
                continue;
            }
            let force = StopRequest { force: true, ..Default::default() };
            let stop = async || Ok(side.flocks.stop(&name("p"), &name("f"), force.clone()).await?);
            tokio::select! {
                stopped = persist("stopping", stop) => stopped?,
                Err(error) = guest.work_until_fenced() => return Err(error),
            };
            guest.follow(launch(side).await?).await?;
            guest.read_all().await?;
        }
        guest.read_all().await
    };
    under_faults(stage, sides, work).await
}

/// A guest that is idle, slow and at times deaf is stopped without force. It is off by then.
pub async fn stops(stage: &Stage, sides: &[Side]) -> Result<()> {
    let (side, hypervisor) = (&sides[0], HYPERVISOR.get().context("no hypervisor")?);
    let assigned = async || {
        let read = |tx| async move { host::assignments(&tx, "p/f").await };
        side.site.catalog().transact(read).await?.pop().context("it is not launched")
    };
    let stop = async || {
        let request = StopRequest { timeout_s: Some(3.0), ..Default::default() };
        let stopped = side.flocks.stop(&name("p"), &name("f"), request).await;
        Ok(stopped.inspect_err(|_| stage.note("failed stops", ()))?)
    };
    let work = async {
        let contents = Contents::numbered(1, 256);
        import(side, "f", &contents).await?;
        let (mut guest, mut is_first) = (Guest::new(stage, contents, String::new()), true);
        for _ in 0..8 {
            let uri = launch(side).await?;
            let vm = persist("finding the launch", assigned).await?;
            guest.hang_up(uri.clone());
            guest.work(10).await?;
            pause(10_000).await;
            tokio::select! {
                stopped = persist("stopping", stop) => stopped?,
                Err(error) = dawdle(stage, hypervisor, &vm, &mut guest, &uri, &mut is_first) => return Err(error),
            };
            ensure!(!hypervisor.is_on(&vm), "a plain stop fenced a guest that is on");
            hypervisor.set_mute(false);
        }
        check_stored(side, "f", &guest.contents).await
    };
    under_faults(stage, sides, work).await
}

/// Plays a guest that uses its disk again only to shut down. It ignores the first request, and a quarter of the rest.
async fn dawdle(
    stage: &Stage,
    hypervisor: &FakeHypervisor,
    vm: &Assignment,
    guest: &mut Guest<'_>,
    uri: &str,
    is_first: &mut bool,
) -> Result<std::convert::Infallible> {
    loop {
        sleep(Duration::from_millis(50)).await;
        if !hypervisor.take_request(vm) {
            continue;
        }
        if rand::random_ratio(1, 4) | std::mem::take(is_first) {
            stage.note("ignored requests", ());
            continue;
        }
        if rand::random_ratio(1, 3) {
            stage.note("mute spells", ());
            hypervisor.set_mute(true);
        }
        pause(12_000).await;
        guest.work(5).await?;
        guest.hang_up(uri.into());
        hypervisor.power_off(vm);
        hypervisor.set_mute(false);
        stage.note("power-offs", ());
    }
}

/// A flock is moved back and forth under its guest, the link is cut in each move, and some are cancelled.
pub async fn hand_over(stage: &Stage, sides: &[Side]) -> Result<()> {
    let work = async {
        let contents = Contents::numbered(1, 2200);
        import(&sides[0], "f", &contents).await?;
        let mut guest = Guest::new(stage, contents, launch(&sides[0]).await?);
        let (mut from, mut to) = (&sides[0], &sides[1]);
        for _ in 0..4 {
            guest.work(40).await?;
            let cut = async {
                pause(3000).await;
                faults::cut_link(stage, from, to).await;
                Ok(())
            };
            if tokio::try_join!(move_once(stage, &mut guest, from, to), cut)?.0 {
                (from, to) = (to, from);
            }
        }
        guest.read_all().await?;
        check_stored(from, "f", &guest.contents).await
    };
    under_faults(stage, sides, work).await
}

/// Returns whether the flock moved. Either way, it lives at exactly one site.
async fn move_once(stage: &Stage, guest: &mut Guest<'_>, from: &Side, to: &Side) -> Result<bool> {
    let (project, flock) = (&name("p"), &name("f"));
    let request = MoveRequest {
        to: to.plan.name.to_string(),
        when: if rand::random_ratio(1, 4) { When::Complete } else { When::Ready },
        disks_only: true,
        force: true,
        detach: true,
        request_id: request_id(),
        ..Default::default()
    };
    let begin = async || Ok(from.flocks.move_to(project, flock, request.clone()).await?);
    let id = &persist("starting a move", begin).await?.job;
    let second_thoughts = async {
        if rand::random_ratio(1, 3) {
            pause(2000).await;
            stage.note("cancellations", from.flocks.job_cancel(None, id).await.is_ok());
        }
        std::future::pending().await
    };
    let job = tokio::select! {
        job = wait(from, id, Until::Launched) => job?,
        () = second_thoughts => unreachable!(),
        Err(error) = guest.work_until_fenced() => return Err(error),
    };
    let (home, other) = if job.launched { (to, from) } else { (from, to) };
    stage.note(if job.launched { "moves" } else { "failed moves" }, id);
    if job.launched {
        guest.follow(launch(to).await?).await?;
        if job.depends_on_source {
            stage.note("early launches", ());
        }
        guest.work(10).await?;
        let ended = wait(from, id, Until::Ended).await?;
        ensure!(ended.state == JobState::Done, "a launched move ended as {ended:?}");
    } else {
        tracing::info!(?job, "the move failed");
        guest.hang_up(launch(from).await?);
    }
    let request = LaunchRequest { disks_only: true, ..Default::default() };
    if other.flocks.launch(project, flock, request).await.is_ok() {
        bail!("the flock runs at both {} and {}", home.plan.name, other.plan.name);
    }
    guest.read_all().await?;
    Ok(job.launched)
}

pub async fn wait(side: &Side, id: &str, until: Until) -> Result<JobView> {
    let attempt = async || {
        let job = side.flocks.job_wait(None, id, until, Duration::from_secs(10)).await?;
        ensure!(job.has_ended() || until == Until::Launched && job.launched, "{job:?}");
        Ok(job)
    };
    persist("waiting for a move", attempt).await
}
