//! A protected flock loses its host again and again, beside moves and other faults, and nobody launches it.
//! In the end a catalog is restored while a host is silent.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flock::{
    LaunchRequest, MoveRequest, ProtectRequest, Restart, RestartDeed, SiteSettingsRequest, Until,
};
use format::Name;
use tokio::time::sleep;

use crate::faults::pause;
use crate::guest::{Contents, Guest};
use crate::scenarios::{check_stored, import, name, persist, request_id, under_faults, uri, wait};
use crate::world::{Event, Side, Stage};

const AFTER: Duration = Duration::from_secs(5);

struct Play<'a> {
    stage: &'a Stage,
    home: &'a Side,
    other: &'a Side,
    guest: Guest<'a>,
    /// The launch that the guest uses.
    uri: String,
}

pub async fn restarts(stage: &Stage, sides: &[Side]) -> Result<()> {
    let work = async {
        let (home, other, contents) = (&sides[0], &sides[1], Contents::numbered(1, 256));
        import(home, "f", &contents).await?;
        let setting =
            &SiteSettingsRequest { restart_after_s: Some(AFTER.as_secs()), request_id: None };
        for side in sides {
            persist("setting", async || Ok(side.flocks.change_site_settings(setting).await?))
                .await?;
        }
        protect(home, other).await?;
        let uri = persist("launching", async || launch(home).await).await?;
        let guest = Guest::new(stage, contents, uri.clone());
        let mut play = Play { stage, home, other, guest, uri };
        for round in 0..5 {
            Box::pin(play.lose_host(round % 2 == 1)).await?;
        }
        check_stored(play.home, "f", &play.guest.contents).await
    };
    under_faults(stage, sides, Box::pin(work)).await?;
    Box::pin(restore_while_silent(stage, &sides[0])).await
}

async fn protect(home: &Side, standby: &Side) -> Result<()> {
    let to = Some(standby.plan.name.to_string());
    let request = ProtectRequest { to, every_s: Some(3.0), ..Default::default() };
    let protect = async || Ok(home.flocks.protect(&name("p"), &name("f"), request.clone()).await?);
    persist("protecting", protect).await.map(drop)
}

async fn launch(side: &Side) -> Result<String> {
    let request = LaunchRequest { disks_only: true, ..Default::default() };
    uri(&side.flocks.launch(&name("p"), &name("f"), request).await?.vms)
}

async fn history(side: &Side) -> Result<Vec<Restart>> {
    let all = side.site.catalog().list::<Restart>("").await?.into_iter();
    let mut all = Vec::from_iter(all.map(|(_, restart)| restart));
    all.sort_by_key(|restart| restart.at);
    Ok(all)
}

/// The VM's host and URI, if it is served. The operator steps in only where the site asks for that.
async fn served(stage: &Stage, side: &Side) -> Result<(Name, String)> {
    let shown = side.flocks.show(&name("p"), &name("f"), None).await?;
    let vm = shown.vms.first().context("it has no VM")?;
    if vm.state.as_deref() == Some("serving") {
        return Ok((name(vm.host.as_ref().context("no host")?), uri(&shown.vms)?));
    }
    let problems = side.flocks.setbacks().await?.1;
    if problems.iter().any(|it| it.contains("site relaunch")) {
        stage.note("relaunches", side.flocks.relaunch(None).await?.flocks.len());
    } else if problems.iter().any(|it| it.contains("given up")) {
        stage.note("give-ups", launch(side).await?);
    }
    anyhow::bail!("it is not served: {vm:?}")
}

impl Play<'_> {
    async fn lose_host(&mut self, with_move: bool) -> Result<()> {
        self.ride(async |guest| guest.work(15).await).await?;
        let (stage, side) = (self.stage, self.home);
        let (host, _) = persist("finding its host", async || served(stage, side).await).await?;
        let earlier = persist("listing", async || history(side).await).await?.len();
        let others = side.plan.nodes.iter().map(|it| it.name.clone()).chain([name("client")]);
        let (others, is_cut) = (Vec::from_iter(others), rand::random());
        let lose = async {
            pause(3000).await;
            stage.note(if is_cut { "cut-off hosts" } else { "dead hosts" }, &host);
            stage.cause(match is_cut {
                true => Event::Part(vec![host.clone()], others.clone()),
                false => Event::Unplug(host.clone()),
            });
            Ok(())
        };
        let moving = async { if with_move { self.move_away().await } else { Ok(()) } };
        tokio::try_join!(lose, moving)?;
        // Another fault's end may bring the host back, so the guest need not have left it.
        sleep(Duration::from_millis(100)).await;
        self.ride(async |guest| guest.work(15).await).await?;
        stage.cause(match is_cut {
            true => Event::Rejoin(vec![host.clone()], others.clone()),
            false => Event::Start(host.clone()),
        });
        self.ride(async |guest| guest.read_all().await).await?;
        for restart in &persist("listing", async || history(side).await).await?[earlier..] {
            ensure!(restart.silence_s.is_none_or(|it| it >= AFTER.as_secs()), "{restart:?}");
            if restart.deed == RestartDeed::Restarted && restart.silence_s.is_some() {
                stage.note("restarts", &restart.job);
            }
        }
        Ok(())
    }

    async fn move_away(&mut self) -> Result<()> {
        let (from, to) = (self.home, self.other);
        let request = MoveRequest {
            to: to.plan.name.to_string(),
            force: rand::random(),
            timeout_s: Some(2.0),
            detach: true,
            request_id: request_id(),
            ..Default::default()
        };
        pause(12_000).await;
        let Ok(job) = from.flocks.move_to(&name("p"), &name("f"), request).await else {
            return Ok(());
        };
        let job = tokio::select! {
            job = wait(from, &job.job, Until::Ended) => job?,
            Err(error) = self.guest.work_until_fenced() => return Err(error),
        };
        self.stage.note(if job.launched { "moves" } else { "failed moves" }, &job.job);
        if job.launched {
            (self.home, self.other) = (to, from);
        }
        Ok(())
    }

    /// Has the guest do `work`, which starts again at each new launch. The one before must confirm nothing more.
    async fn ride(&mut self, work: impl AsyncFn(&mut Guest) -> Result<()>) -> Result<()> {
        loop {
            let elsewhere = async || {
                let (_, uri) = served(self.stage, self.home).await?;
                ensure!(uri != self.uri, "it is served as before");
                Ok(uri)
            };
            let uri = tokio::select! {
                done = work(&mut self.guest) => return done,
                uri = persist("waiting for a restart", elsewhere) => uri?,
            };
            self.guest.follow(uri.clone()).await?;
            self.uri = uri;
        }
    }
}

/// The flock may have been stopped or moved since a backup, so a restored site restarts nothing.
async fn restore_while_silent(stage: &Stage, side: &Side) -> Result<()> {
    import(side, "f", &Contents::numbered(1, 4)).await?;
    persist("launching", async || launch(side).await).await?;
    let (host, _) = persist("finding its host", async || served(stage, side).await).await?;
    let backup = persist("backing up", async || Ok(side.site.catalog().backup().await?)).await?;
    stage.cause(Event::Unplug(host));
    pause(8000).await;
    side.plan.restore(stage, &backup).await?;
    stage.note("restores", ());
    for _ in 0..4 * AFTER.as_secs() {
        let show = async || Ok(side.flocks.show(&name("p"), &name("f"), None).await?);
        let shown = persist("showing", show).await?;
        ensure!(shown.vms.iter().all(|vm| vm.host.is_none()), "it runs: {shown:?}");
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}
