//! Three sites hold the same flocks, and must agree on them while nodes fail and links are cut.

use anyhow::{Context, Result, bail, ensure};
use flock::{CopyRequest, FlockState, PlanCommand, PlanStep, ProtectRequest, StopRequest};
use link::PairedSite;

use crate::faults;
use crate::guest::Contents;
use crate::plans::{complete, failover, launch, run_list, towards};
use crate::scenarios::{import, name, persist, under_faults};
use crate::world::{Side, Stage};

/// Each is named for its schedule.
const FLOCKS: [&str; 3] = ["standby", "local", "none"];

pub async fn three_sites(stage: &Stage, sides: &[Side]) -> Result<()> {
    let (east, west, north) = (&sides[0], &sides[1], &sides[2]);
    let work = async {
        for flock in FLOCKS {
            import(east, flock, &Contents::numbered(1, 20)).await?;
            launch(east, flock).await?;
        }
        let copy = |flock| PlanStep {
            flock: format!("p/{flock}"),
            copy: Some(CopyRequest { to: "north".into(), ..Default::default() }),
            ..Default::default()
        };
        run_list(stage, east, FLOCKS.map(copy).into()).await?;
        protect(east, "standby", Some("west"), Some(86400.)).await?;
        protect(east, "local", None, Some(86400.)).await?;

        let to_west = |id| PlanCommand::Evacuate(towards(west, id));
        let moved = Box::pin(complete(stage, east, &to_west));
        tokio::join!(moved, faults::cut_link(stage, west, north)).0?;
        stop(west, "none").await?;
        agree([east, north], "west", &["local", "standby"]).await?;

        let pairings = [unpair(north, "east").await?, unpair(north, "west").await?];
        stop(west, "local").await?;
        launch(west, "none").await?;
        for site in &pairings {
            persist("pairing", async || {
                Ok(north.flocks.pair(site, &Default::default(), false).await?)
            })
            .await?;
            stage.note("pairings", &site.name);
        }
        agree([east, north], "west", &["none", "standby"]).await?;

        complete(stage, west, &|id| PlanCommand::Evacuate(towards(north, id))).await?;
        agree([east, west], "north", &["none", "standby"]).await?;
        for (flock, expected) in FLOCKS.into_iter().zip([Some("east"), Some("north"), None]) {
            let show = async || Ok(north.flocks.show(&name("p"), &name(flock), None).await?);
            let site = persist("showing", show).await?.protection.map(|it| it.site);
            ensure!(site.as_deref() == expected, "{flock} is protected at {site:?}");
            protect(north, flock, None, None).await?;
        }

        // Neither need reach north, and only one may take each flock.
        let from_north = |id| failover(north, id);
        let rivals = async {
            let [first, second] =
                [east, west].map(|side| Box::pin(complete(stage, side, &from_north)));
            tokio::try_join!(first, second)
        };
        let cuts = [east, west].map(|side| faults::cut_link(stage, side, north));
        tokio::join!(futures::future::join_all(cuts), rivals).1?;
        for flock in FLOCKS {
            stage.note("failovers", failed_over(sides, flock).await?);
        }
        Ok(())
    };
    under_faults(stage, sides, Box::pin(work)).await
}

/// Waits until each of these sites knows the flocks' `home`, and which are `running` there.
async fn agree(holders: [&Side; 2], home: &str, running: &[&str]) -> Result<()> {
    for side in holders {
        let knows = async || {
            for flock in FLOCKS {
                let view = side.flocks.show(&name("p"), &name(flock), None).await?;
                let runs = view.at_home.as_ref().map(|it| it.running);
                let is_right = view.home == home && runs == Some(running.contains(&flock));
                ensure!(is_right, "{} has {view:?}", side.plan.name);
            }
            Ok(())
        };
        persist("waiting for the news", knows).await?;
    }
    Ok(())
}

/// The flock's one home after both other sites have failed north over. It runs there if it did at north.
async fn failed_over(sides: &[Side], flock: &str) -> Result<String> {
    let show = async |side: &Side| {
        persist("showing", async || Ok(side.flocks.show(&name("p"), &name(flock), None).await?))
            .await
    };
    let (mut homes, expected) =
        (Vec::new(), if flock == "local" { FlockState::Stopped } else { FlockState::Running });
    for side in &sides[..2] {
        let view = show(side).await?;
        let jobs = persist("listing", async || Ok(side.flocks.jobs(None).await?)).await?.jobs;
        if jobs.iter().any(|job| job.kind == "promote" && job.flock == flock) {
            ensure!(view.state != FlockState::Copy, "{} was overruled: {view:?}", side.plan.name);
            homes.push(side);
        }
    }
    let [home] = homes[..] else { bail!("{} sites have promoted {flock}", homes.len()) };
    let has_settled = async || {
        for side in sides {
            let view = show(side).await?;
            let state = if side.plan.name == home.plan.name { expected } else { FlockState::Copy };
            ensure!(
                view.home == *home.plan.name && view.state == state,
                "{} has {view:?}",
                side.plan.name
            );
        }
        Ok(home.plan.name.to_string())
    };
    persist("waiting for north to give way", has_settled).await
}

async fn protect(side: &Side, flock: &str, to: Option<&str>, every_s: Option<f64>) -> Result<()> {
    let request = || ProtectRequest { to: to.map(Into::into), every_s, ..Default::default() };
    let attempt = async || Ok(side.flocks.protect(&name("p"), &name(flock), request()).await?);
    persist("protecting", attempt).await.map(drop)
}

async fn stop(side: &Side, flock: &str) -> Result<()> {
    let request = || StopRequest { force: true, ..Default::default() };
    let attempt = async || Ok(side.flocks.stop(&name("p"), &name(flock), request()).await?);
    persist("stopping", attempt).await.map(drop)
}

/// Returns the pairing that has ended.
async fn unpair(side: &Side, other: &str) -> Result<PairedSite> {
    let read = async || side.site.catalog().get(other).await?.context("not paired");
    let pairing = persist("reading a pairing", read).await?;
    persist("unpairing", async || Ok(side.flocks.unpair(&name(other), true).await?)).await?;
    Ok(pairing)
}
