//! What each project has used, as JSON, CSV and metrics.

use std::sync::atomic::AtomicU64;

use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use flock::{Meter, Month, ProjectUsage, UsageReport};
use jiff::Timestamp;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::Query;
use crate::{Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(usage))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct UsageQuery {
    /// As YYYY-MM, in UTC. By default the present one.
    month: Option<String>,
    /// Answers with `text/csv`.
    #[serde(default)]
    csv: bool,
}

/// Says what the request's project, or with none each project, used at this site in a month.
#[utoipa::path(get, path = "/v1/usage", tag = "projects", params(UsageQuery, Scope),
    responses((status = OK, body = UsageReport)))]
async fn usage(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(UsageQuery { month, csv }): Query<UsageQuery>,
) -> Result<Response, Problem> {
    let only = caller.projects(Role::ReadOnly)?;
    let month = month.map_or(Ok(Month::of(Timestamp::now())), |text| text.parse())?;
    let mut report = Meter(&api.flocks).report(month, only).await?;
    if caller.is_limited() {
        report.hide_link_bytes();
    }
    Ok(match csv {
        true => ([(CONTENT_TYPE, "text/csv; charset=utf-8")], report.csv()).into_response(),
        false => axum::Json(report).into_response(),
    })
}

type Figure = fn(&ProjectUsage) -> f64;

const FIGURES: [(&str, &str, Figure); 7] = [
    ("cpu_hours", "Of launched VMs", |it| it.cpu_hours),
    ("memory_gib_hours", "Of launched VMs", |it| it.memory_gib_hours),
    ("disk_gib_hours", "Of the disks that live here", |it| it.disk_gib_hours),
    ("snapshot_gib_hours", "Of snapshots, each counted whole", |it| it.snapshot_gib_hours),
    ("snapshot_bytes", "The most in snapshots at once", |it| it.snapshot_bytes as f64),
    ("link_sent_bytes", "By copies and moves", |it| it.link_sent_bytes.unwrap_or(0) as f64),
    ("link_received_bytes", "By copies and moves", |it| it.link_received_bytes.unwrap_or(0) as f64),
];

/// Adds the present month's figures to the site's metrics.
pub async fn register(api: &Api, registry: &mut Registry) -> Result<(), Problem> {
    let report = Meter(&api.flocks).glance().await?;
    for (name, help, figure) in FIGURES {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for it in &report.projects {
            family.get_or_create(&[("project", it.project.clone())]).set(figure(it));
        }
        registry.register(format!("usage_{name}"), format!("{help}, in this month"), family);
    }
    Ok(())
}
