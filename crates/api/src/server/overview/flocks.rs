//! Lists of flocks, one flock, and the ages of the copies.

use axum::Extension;
use axum::extract::State;
use flock::overview::{FlockRow, Safety};
use flock::{FlockState, FlockView};
use format::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Sight;
use super::slice::{Search, Slice};
use crate::Role;
use crate::server::auth::{Caller, Scope};
use crate::server::extract::{Path, Query, Reply};
use crate::server::{Api, paging};

const AGES_MAX: usize = 1000;

impl Sight {
    pub fn flocks(&self) -> impl Iterator<Item = &FlockRow> + Clone {
        self.survey.flocks.iter().filter(|flock| self.covers(&flock.project))
    }
}

/// Its copy's age, as a share of what was promised.
fn lateness(flock: &FlockRow) -> Option<f64> {
    Some(flock.age_s? / flock.promise_s?)
}

fn sort_by_risk(flocks: &mut [&FlockRow]) {
    let share = |flock| lateness(flock).unwrap_or(0.);
    flocks.sort_by(|a, b| a.safety.cmp(&b.safety).then(share(b).total_cmp(&share(a))));
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Words that are each in `PROJECT/FLOCK`, or in the name of one of its VMs.
    search: Option<String>,
    /// States, with commas between.
    state: Option<String>,
    /// Values of `safety`, with commas between.
    safety: Option<String>,
    /// Only those with a VM on this host.
    host: Option<String>,
    /// Puts the least protected first. Otherwise they go by project and name.
    #[serde(default)]
    by_risk: bool,
    #[serde(default)]
    offset: usize,
}

#[derive(Serialize, ToSchema)]
pub struct FlockRows {
    flocks: Vec<FlockRow>,
    slice: Slice,
}

/// Gives the web page 25 flocks, with their protection.
#[utoipa::path(get, path = "/v1/overview/flocks", tag = "page", params(Wanted, Scope),
    responses((status = OK, body = FlockRows)))]
pub async fn overview_flocks(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(wanted): Query<Wanted>,
) -> Reply<FlockRows> {
    let (sight, search) = (Sight::of(&api, &caller).await?, Search::new(wanted.search.as_deref()));
    let states = paging::states::<FlockState>(wanted.state.as_deref())?;
    let safeties = paging::states::<Safety>(wanted.safety.as_deref())?;
    let mut found = Vec::from_iter(sight.flocks().filter(|flock| {
        (states.is_empty() || states.contains(&flock.state))
            && (safeties.is_empty() || safeties.contains(&flock.safety))
            && wanted.host.as_ref().is_none_or(|host| flock.runs_on(host))
            && search.all(|word| flock.mentions(word))
    }));
    if wanted.by_risk {
        sort_by_risk(&mut found);
    }
    let (flocks, slice) = Slice::of(found, wanted.offset);
    Ok(FlockRows { flocks: flocks.into_iter().cloned().collect(), slice }.into())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Offsets {
    #[serde(default)]
    vm_offset: usize,
    #[serde(default)]
    snapshot_offset: usize,
}

#[derive(Serialize, ToSchema)]
pub struct FlockDetail {
    /// As `show` gives it, but with only some of its VMs, and of its snapshots from the newest back.
    flock: FlockView,
    vms: Slice,
    snapshots: Slice,
    /// Null for a flock that is only a moment old.
    row: Option<FlockRow>,
}

/// Gives the web page one flock, with 25 of its VMs and of its snapshots.
#[utoipa::path(get, path = "/v1/overview/flocks/{flock}", tag = "page",
    params(("flock" = String, Path), Offsets, Scope), responses((status = OK, body = FlockDetail)))]
pub async fn overview_flock(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<Name>,
    Query(offsets): Query<Offsets>,
) -> Reply<FlockDetail> {
    let project = caller.project(Role::ReadOnly)?;
    let (sight, flock) =
        tokio::join!(Sight::of(&api, &caller), api.flocks.show(&project, &name, None));
    let (sight, mut flock) = (sight?, flock?);
    let (vms, snapshots);
    (flock.vms, vms) = Slice::of(flock.vms, offsets.vm_offset);
    (flock.snapshots, snapshots) =
        Slice::of(flock.snapshots.into_iter().rev(), offsets.snapshot_offset);
    let row = sight.flocks().find(|it| it.project == project.as_str() && it.name == name.as_str());
    Ok(FlockDetail { flock, vms, snapshots, row: row.cloned() }.into())
}

#[derive(Serialize, ToSchema)]
pub struct CopyAge {
    /// `PROJECT/FLOCK`.
    flock: String,
    age_s: f64,
    promise_s: f64,
}

#[derive(Serialize, ToSchema)]
pub struct CopyAges {
    /// By their promises, and the oldest first within each.
    ages: Vec<CopyAge>,
    /// Each stands for so many flocks, of which it is the latest.
    stride: usize,
}

/// Gives the web page the ages of the protected flocks' copies, beside what was promised.
#[utoipa::path(get, path = "/v1/overview/ages", tag = "page", params(Scope),
    responses((status = OK, body = CopyAges)))]
pub async fn overview_ages(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<CopyAges> {
    let sight = Sight::of(&api, &caller).await?;
    let mut all =
        Vec::from_iter(sight.flocks().filter_map(|it| Some((it.promise_s?, it.age_s?, it))));
    all.sort_by(|a, b| a.0.total_cmp(&b.0).then(b.1.total_cmp(&a.1)));
    let stride = all.len().div_ceil(AGES_MAX).max(1);
    let ages = all.chunks(stride).filter_map(|some| {
        let &(promise_s, age_s, flock) =
            some.iter().max_by(|a, b| (a.1 / a.0).total_cmp(&(b.1 / b.0)))?;
        Some(CopyAge { flock: flock.path(), age_s: (age_s * 10.).round() / 10., promise_s })
    });
    Ok(CopyAges { ages: ages.collect(), stride }.into())
}
