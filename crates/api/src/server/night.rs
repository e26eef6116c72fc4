//! The web page that shows the night at a glance, and the routes that only it needs.

use axum::Extension;
use axum::extract::State;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::get;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Caller;
use super::extract::{Path, Reply, reply};
use super::history::{self, LinkHistory};
use super::{Api, arrival};
use crate::{Problem, Role};

const DISKS_AT_ONCE: usize = 8;
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";
const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../../web/night.html")),
    ("/night.css", "text/css; charset=utf-8", include_str!("../../web/night.css")),
    ("/night.js", "text/javascript; charset=utf-8", include_str!("../../web/night.js")),
];

pub fn routes() -> OpenApiRouter<Api> {
    let routes = OpenApiRouter::new().routes(routes!(link_history)).routes(routes!(job_map));
    FILES.into_iter().fold(routes, |routes, (path, kind, text)| {
        let file = move |Extension(caller): Extension<Caller>| async move {
            caller.whole_site(Role::ReadOnly)?;
            Ok::<_, Problem>(
                ([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)], text).into_response(),
            )
        };
        routes.route(path, get(file))
    })
}

/// Gives the last day's bytes on the link, by class, in steps of ten seconds.
#[utoipa::path(get, path = "/v1/link/history", tag = "site",
    responses((status = OK, body = LinkHistory)))]
async fn link_history(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<LinkHistory> {
    caller.whole_site(Role::ReadOnly)?;
    reply(history::read(api.site.catalog()).await)
}

#[derive(Serialize, ToSchema)]
struct JobMap {
    disks: Vec<DiskMap>,
}

#[derive(Serialize, ToSchema)]
struct DiskMap {
    vm: String,
    disk: String,
    size: u64,
    /// Up to 128 equal parts of the disk: `#` has arrived, `+` is arriving, `.` is awaited, and a
    /// space is zeros.
    cells: String,
}

/// Shows what has arrived of each disk of a job that is bringing data to this site.
#[utoipa::path(get, path = "/v1/jobs/{id}/map", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = JobMap)))]
async fn job_map(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<JobMap> {
    caller.whole_site(Role::ReadOnly)?;
    let (description, hold) = api.flocks.job_images(None, &id).await?;
    let site = &api.site.bulk();
    let mut maps = Vec::new();
    for (vm, disk, image) in description.images() {
        let (vm, disk, root) = (vm.to_string(), disk.to_string(), image.root);
        maps.push(async move {
            let cells = arrival::map(site, root, hold.floor).await?;
            Ok::<_, Problem>(DiskMap { vm, disk, size: root.size, cells })
        });
    }
    Ok(JobMap { disks: stream::iter(maps).buffered(DISKS_AT_ONCE).try_collect().await? }.into())
}
