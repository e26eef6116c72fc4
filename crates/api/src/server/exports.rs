//! Routes that read a snapshot out. Leave to read flows only from a page to its children.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use format::{Fingerprint, Name, Page};
use tree::ReadError;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Bulk, Json, NoOptions, Path, Reply, at_most, postcard_reply, reply};
use super::once::attempt;
use super::signer::Signer;
use crate::wire::{self, ExportBegun, Grant, Granted};
use crate::{Empty, ExportRequest, Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(export)).routes(routes!(end_export))
}

pub fn bulk_routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(read))
}

async fn signer(api: &Api, project: &Name, id: &str) -> Result<Signer, Problem> {
    Ok(Signer::of(api).await?.within(&("export", project, id)))
}

/// Starts an export, which keeps the snapshot readable even if it is pruned. Deleting the flock ends it.
#[utoipa::path(post, path = "/v1/flocks/{flock}/export", tag = "exports",
    params(("flock" = String, Path), Scope), request_body = ExportRequest,
    responses((status = OK, body = ExportBegun)))]
async fn export(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(ExportRequest { snapshot, partial, request_id }): Json<ExportRequest>,
) -> Reply<ExportBegun> {
    let project = caller.project(Role::Operator)?;
    let (name, request_id) = (snapshot.as_ref(), request_id.as_ref());
    let begin = || api.flocks.export_begin_once(&project, &flock, name, request_id);
    // Only an export of the present state can change the flock, by taking a snapshot.
    let changing = request_id.filter(|_| name.is_none());
    let flock::Export { id, snapshot, description } =
        api.flocks.conclusively(attempt(&project, &flock, changing), begin).await?;
    if let Some(refusal) = description.require_no_holes().err().filter(|_| !partial) {
        api.flocks.export_end(&project, &id).await?;
        return Err(refusal.into());
    }
    let signer = signer(&api, &project, &id).await?;
    let maps = wire::roots(&description).flat_map(|root| [root.map(), root.mask()]);
    let tops = maps.filter_map(|root| root.top);
    let grants = tops.map(|top| signer.grant(top.page)).collect();
    Ok(ExportBegun { id, snapshot, description, grants }.into())
}

/// Reads chunks and pages.
#[utoipa::path(post, path = "/v1/exports/{id}/read", tag = "exports",
    params(("id" = String, Path), Scope),
    request_body(description = "`Grant`s, in postcard", content_type = "application/octet-stream"),
    responses((status = OK, description = "A `Granted` for each grant, in postcard")))]
async fn read(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Bulk(grants): Bulk<Vec<Grant>>,
) -> Result<Response, Problem> {
    let project = caller.project(Role::Operator)?;
    at_most(wire::GRANTS_MAX, grants.len(), "grants")?;
    let still_open = async { Ok(api.flocks.export(&project, &id).await.map(drop)?) };
    api.exports.get(format!("{project}/{id}"), still_open).await?;
    let signer = signer(&api, &project, &id).await?;
    grants.iter().try_for_each(|grant| signer.check_grant(grant))?;

    let ids: Vec<_> = grants.iter().map(|grant| grant.id).collect();
    let mut granted = Vec::with_capacity(ids.len());
    let found = api.site.bulk().find_packed(&ids).await;
    // With one of its nodes down, a chunk that is lost gives an error.
    if !found.as_ref().is_ok_and(|found| found.iter().all(Option::is_some)) {
        let description = api.flocks.export(&project, &id).await?.description;
        api.site.doubt(wire::roots(&description).filter_map(|root| Some(root.top?.page)));
    }
    for (id, packed) in ids.iter().zip(found?) {
        let Some(packed) = packed else { return Err(api.site.explain_miss(*id).await.into()) };
        let mut children = Vec::new();
        if id.is_page() {
            let page = packed.open(*id).map_err(|_| ReadError::Missing(*id))?;
            let page = Page::decode(&page).map_err(ReadError::from)?;
            children.extend(page.children().into_iter().map(|child| signer.grant(child).mac));
        }
        granted.push(Granted { packed, children });
    }
    if caller.is_limited() {
        granted = super::spans::compute(move || repack(&ids, granted)).await?;
    }
    postcard_reply(&granted)
}

/// A chunk is stored as its first uploader packed it, which would show that somebody else has it.
fn repack(ids: &[Fingerprint], mut granted: Vec<Granted>) -> Result<Vec<Granted>, ReadError> {
    for (&id, Granted { packed, .. }) in ids.iter().zip(&mut granted) {
        *packed = packed.open(id).map_err(|_| ReadError::Missing(id))?.pack();
    }
    Ok(granted)
}

/// Ends an export.
#[utoipa::path(post, path = "/v1/exports/{id}/end", tag = "exports",
    params(("id" = String, Path), Scope), responses((status = OK, body = Empty)))]
async fn end_export(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    _: NoOptions,
) -> Reply<Empty> {
    reply(api.flocks.export_end(&caller.project(Role::Operator)?, &id).await.map(|()| Empty {}))
}
