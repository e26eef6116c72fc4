//! A project's schedule reaches every flock, and outlasts a failover, while nodes fail and the link is cut.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use flock::{
    FlockView, KeepChange, LaunchRequest, PlanCommand, ProjectProtectRequest, ProjectRequest,
    ProtectRequest, SettingsChange,
};

use crate::faults;
use crate::guest::Contents;
use crate::plans::{complete, failover, towards};
use crate::scenarios::{check_stored, import, name, persist, request_id, under_faults};
use crate::world::{Side, Stage};

const DAY_S: f64 = 86400.;
const HEIRS: [&str; 3] = ["old", "rival", "clone"];

pub async fn project_schedules(stage: &Stage, sides: &[Side]) -> Result<()> {
    let (east, west) = (&sides[0], &sides[1]);
    let contents = &Contents::numbered(1, 20);
    let work = async {
        for flock in ["old", "waived"] {
            import(east, flock, contents).await?;
        }
        let off = || ProtectRequest { off: Some(true), ..Default::default() };
        let waive = async || Ok(east.flocks.protect(&name("p"), &name("waived"), off()).await?);
        persist("waiving", waive).await?;
        let first = ProjectProtectRequest { to: Some("west".into()), ..keeping(9, DAY_S) };
        let newcomers = async { tokio::try_join!(import(east, "rival", contents), clone(east)) };
        tokio::try_join!(set(east, first), Box::pin(newcomers))?;
        inherited(east, &HEIRS, "west", 9).await?;
        // Each new interval brings a snapshot.
        for days in [2., 3.] {
            let before = scheduled(east, "old").await?.len();
            set(east, keeping(9, days * DAY_S)).await?;
            let has_grown = async || {
                ensure!(scheduled(east, "old").await?.len() > before, "no new snapshot");
                Ok(())
            };
            persist("waiting for a snapshot", has_grown).await?;
        }
        all_copied(east).await?;

        ensure!(
            change(east, keeping(1, DAY_S)).await.is_err(),
            "narrower rules were taken unasked"
        );
        let histories = [scheduled(east, "old").await?, scheduled(west, "old").await?];
        let from_east = |id| failover(east, id);
        let taken = Box::pin(complete(stage, west, &from_east));
        tokio::join!(faults::cut_link(stage, east, west), taken).1?;
        import(west, "new", contents).await?;
        inherited(west, &[&HEIRS[..], &["new"]].concat(), "east", 9).await?;
        all_copied(west).await?;
        check_stored(west, "rival", contents).await?;

        complete(stage, west, &|id| PlanCommand::Failback(towards(east, id))).await?;
        inherited(east, &HEIRS, "west", 9).await?;
        let own = || ProtectRequest { every_s: Some(DAY_S), ..Default::default() };
        let keep_own = async || Ok(west.flocks.protect(&name("p"), &name("new"), own()).await?);
        persist("choosing", keep_own).await?;
        // Nobody counts the flocks that will come to west, so its narrower rule may cost them nothing.
        set(west, ProjectProtectRequest { to: Some("east".into()), ..keeping(1, DAY_S) }).await?;
        complete(stage, east, &|id| PlanCommand::Evacuate(towards(west, id))).await?;
        inherited(west, &HEIRS, "east", 1).await?;
        all_copied(west).await?;
        for (side, history) in sides.iter().zip(histories) {
            let lost = &history - &scheduled(side, "old").await?;
            ensure!(lost.is_empty(), "{} has lost {lost:?}", side.plan.name);
            stage.note("spared histories", history.len());
        }
        ensure!(show(west, "waived").await?.protection.is_none(), "a choice was overruled");
        let kept = show(west, "new").await?.protection.map(|it| it.keep.last);
        ensure!(kept == Some(9), "a flock's own schedule keeps {kept:?}");

        // Or the schedules would send again what is deleted at the end.
        let inherit =
            || ProtectRequest { inherit: Some(true), may_delete: Some(true), ..Default::default() };
        let follow = async || Ok(west.flocks.protect(&name("p"), &name("new"), inherit()).await?);
        persist("inheriting", follow).await?;
        set(west, ProjectProtectRequest { off: true, ..Default::default() }).await?;
        let have_ended = async || {
            for flock in HEIRS.iter().chain(&["new"]) {
                ensure!(show(west, flock).await?.protection.is_none(), "{flock} has a schedule");
            }
            Ok(())
        };
        persist("waiting for the schedules to end", have_ended).await
    };
    under_faults(stage, sides, Box::pin(work)).await
}

fn keeping(last: u32, every_s: f64) -> ProjectProtectRequest {
    let keep = Some(KeepChange { last: Some(last), ..Default::default() });
    ProjectProtectRequest { every_s: Some(every_s), keep, ..Default::default() }
}

/// Only records it, as a command that is cut off does, so the site has to do the rest.
async fn change(side: &Side, protection: ProjectProtectRequest) -> Result<()> {
    let settings = SettingsChange { protection: Some(protection), ..Default::default() };
    let request = ProjectRequest { settings, ..Default::default() };
    Ok(side.flocks.change_project(&name("p"), &request).await?)
}

async fn set(side: &Side, protection: ProjectProtectRequest) -> Result<()> {
    persist("setting the project's schedule", async || change(side, protection.clone()).await).await
}

async fn clone(side: &Side) -> Result<()> {
    let attempt = async || {
        if side.flocks.show(&name("p"), &name("clone"), None).await.is_err() {
            let request = LaunchRequest {
                clone_as: Some("clone".into()),
                disks_only: true,
                request_id: request_id(),
                ..Default::default()
            };
            side.flocks.launch(&name("p"), &name("old"), request).await?;
        }
        Ok(())
    };
    persist("cloning", attempt).await
}

async fn show(side: &Side, flock: &str) -> Result<FlockView> {
    persist("showing", async || Ok(side.flocks.show(&name("p"), &name(flock), None).await?)).await
}

async fn scheduled(side: &Side, flock: &str) -> Result<BTreeSet<String>> {
    let names = show(side, flock).await?.snapshots.into_iter().map(|it| it.name);
    Ok(names.filter(|name| name.starts_with("auto-")).collect())
}

/// Waits until each of these flocks has its project's schedule.
async fn inherited(side: &Side, flocks: &[&str], standby: &str, last: u32) -> Result<()> {
    let have_it = async || {
        for flock in flocks {
            let found = show(side, flock).await?.protection;
            let terms = found.as_ref().map(|it| (it.is_inherited, it.site.as_str(), it.keep.last));
            ensure!(terms == Some((true, standby, last)), "{flock} has {found:?}");
        }
        Ok(())
    };
    persist("waiting for the project's schedule", have_it).await
}

/// Waits until no flock that lives there is unprotected. The intervals are long, so what fails is tried again.
async fn all_copied(side: &Side) -> Result<()> {
    let are_copied = async || {
        for flock in side.flocks.list(None).await?.flocks {
            let Some(lack) = flock.unprotected else { continue };
            let found = show(side, &flock.name).await?.protection;
            if found.as_ref().is_some_and(|it| it.error.is_some()) {
                let again = ProtectRequest { off: Some(false), ..Default::default() };
                side.flocks.protect(&name("p"), &name(&flock.name), again).await?;
            }
            anyhow::bail!("{} is unprotected: {lack:?}, {found:?}", flock.name);
        }
        Ok(())
    };
    persist("waiting for the copies", are_copied).await
}
