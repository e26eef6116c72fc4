//! Routes that bring images in.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use flock::{Begun, Committed, Description, ImportPlan, ImportRequest, Tally};
use format::{Branch, Name};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Bulk, Json, NoOptions, Path, Reply, at_most, postcard_reply, reply};
use super::once::{attempt, once};
use super::signer::Signer;
use super::spans::Intake;
use crate::wire::{self, Commit, ImportBegun, NewBranch, Spans};
use crate::{Code, Empty, Problem, Role};

/// The level of the top page of the largest disk.
const LEVEL_MAX: u8 = 3;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(import))
        .routes(routes!(commit))
        .routes(routes!(abort))
        .routes(routes!(abort_all))
}

pub fn bulk_routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(spans)).routes(routes!(branches))
}

/// The open import, and the signer of its receipts.
async fn open(api: &Api, project: &Name, id: &str) -> Result<(Arc<Tally>, Signer), Problem> {
    let load = async {
        let opened = Tally::open(&api.flocks, api.flocks.import(project, id).await?).await;
        if let Err(flock::Error::Failed(_)) = opened {
            // It may have ended meanwhile.
            api.flocks.import(project, id).await?;
        }
        Ok(Arc::new(opened?))
    };
    let tally = api.imports.get(format!("{project}/{id}"), load).await?;
    Ok((tally, signer(api, project, id).await?))
}

/// An id is never used again, so a receipt cannot outlive the pin on its page.
async fn signer(api: &Api, project: &Name, id: &str) -> Result<Signer, Problem> {
    Ok(Signer::of(api).await?.within(&("pinned import", project, id)))
}

/// Whether the caller may use these VMs' networks. Only a request that `is_new` is refused.
async fn require_granted(
    api: &Api,
    caller: &Caller,
    description: &Description,
    is_new: impl Future<Output = flock::Result<bool>>,
) -> flock::Result<()> {
    if let Some(project) = &caller.credential.project {
        let networks = api.flocks.networks().await?;
        let granted =
            description.vms.iter().try_for_each(|vm| networks.require_granted(project, &vm.spec));
        if granted.is_err() && is_new.await? {
            return granted;
        }
    }
    Ok(())
}

/// Starts an import.
#[utoipa::path(post, path = "/v1/flocks/{flock}/import", tag = "imports",
    params(("flock" = String, Path), Scope), request_body = ImportRequest,
    responses((status = OK, body = ImportBegun)))]
async fn import(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(request): Json<ImportRequest>,
) -> Reply<ImportBegun> {
    let project = caller.project(Role::Operator)?;
    request.plan.iter().try_for_each(|plan| wire::check(&plan.description, plan.addition))?;
    let attempt = attempt(&project, &flock, request.request_id.as_ref());
    let begin = || async {
        if let Some(ImportPlan { description, .. }) = &request.plan {
            let is_new = api.flocks.import_is_new(&project, &flock, request.clone());
            require_granted(&api, &caller, description, is_new).await?;
        }
        api.flocks.import_begin(&project, &flock, request.clone()).await
    };
    let begun = match api.flocks.conclusively(attempt, begin).await? {
        Begun::Open(new) => {
            // Opened now, so that even an import that sends nothing gives way to collection.
            let opened = open(&api, &project, &new.id).await;
            // After `Unavailable`, the client may be going on with this import at another node.
            if opened.as_ref().is_err_and(|problem| problem.code != Code::Unavailable) {
                api.flocks.import_abort(&project, &new.id).await?;
                if let Some(committed) = api.flocks.import_committed(&project, &new.id).await? {
                    return Ok(ImportBegun::Done(committed).into());
                }
            }
            opened.map(|_| ImportBegun::Open(new.id))?
        }
        Begun::Done(committed) => ImportBegun::Done(committed),
    };
    Ok(begun.into())
}

/// Offers spans of a disk, or sends the chunks that an offer was told to bring.
#[utoipa::path(post, path = "/v1/imports/{id}/spans", tag = "imports",
    params(("id" = String, Path), Scope),
    request_body(description = "`Spans`, in postcard", content_type = "application/octet-stream"),
    responses((status = OK, description = "A `SpanReply` for each span, in postcard")))]
async fn spans(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Bulk(request): Bulk<Spans, { super::turns::BODY_BYTES_MAX }>,
) -> Result<Response, Problem> {
    let project = caller.project(Role::Operator)?;
    at_most(wire::SPANS_MAX, request.spans.len(), "spans")?;
    let (tally, signer) = open(&api, &project, &id).await?;
    let parent = tally.import.parent.as_ref().zip(request.disk);
    let parent = parent.and_then(|(parent, (vm, disk))| Some(parent.image(&vm, &disk)?.root));
    let limited = caller.is_limited().then_some((Signer::of(&api).await?, project));
    let take = |floor| {
        let (site, tally, limited) = (api.site.bulk(), tally.clone(), limited.clone());
        let intake = Intake { site, tally, floor, signer, limited, parent };
        let spans = request.spans.clone();
        async move { intake.take(spans).await }
    };
    let chunks = request.spans.iter().flat_map(|span| &span.chunks);
    let carried = chunks.map(|(_, packed)| packed.bytes().len() as u64).sum();
    postcard_reply(&tally.keep_upload(carried, take).await?)
}

/// Stores branch pages over pages that the import has receipts for.
#[utoipa::path(post, path = "/v1/imports/{id}/branches", tag = "imports",
    params(("id" = String, Path), Scope),
    request_body(description = "`NewBranch`es, in postcard", content_type = "application/octet-stream"),
    responses((status = OK, description = "A `Receipt` for each branch, in postcard")))]
async fn branches(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Bulk(request): Bulk<Vec<NewBranch>>,
) -> Result<Response, Problem> {
    let (tally, signer) = open(&api, &caller.project(Role::Operator)?, &id).await?;
    at_most(wire::BRANCHES_MAX, request.len(), "branches")?;
    let (mut receipts, mut pages) = (Vec::new(), Vec::new());
    for children in request {
        children.iter().try_for_each(|(_, child)| signer.check_receipt(child))?;
        let below = children.first().map_or(LEVEL_MAX, |(_, child)| child.level);
        if below >= LEVEL_MAX || children.iter().any(|(_, child)| child.level != below) {
            return Err(Code::Invalid.because("a branch needs children of one level, up to 2"));
        }
        let children = children.into_iter().map(|(slot, child)| (slot, child.page)).collect();
        let (page, chunk) = Branch::new(below + 1, children).encode().expect("not empty");
        receipts.push(signer.receipt(page, below + 1));
        pages.push(chunk);
    }
    let site = api.site.bulk();
    let ids: Vec<_> = pages.iter().map(|page| page.id()).collect();
    let store = async |floor| {
        site.put(pages.clone(), floor).await?;
        // The pages below may have been stamped before the hold was renewed.
        site.seal(&ids, tally.import.hold.floor).await?;
        Ok::<_, Problem>((
            (),
            receipts.iter().map(|receipt| (receipt.level, receipt.page)).collect(),
        ))
    };
    tally.keep_upload(pages.iter().map(|page| page.bytes().len() as u64).sum(), store).await?;
    postcard_reply(&receipts)
}

/// Commits an import as a snapshot.
#[utoipa::path(post, path = "/v1/imports/{id}/commit", tag = "imports",
    params(("id" = String, Path), Scope), request_body = Commit,
    responses((status = OK, body = Committed)))]
async fn commit(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Json(Commit { description, receipts, addition }): Json<Commit>,
) -> Reply<Committed> {
    let project = caller.project(Role::Operator)?;
    wire::check(&description, addition)?;
    let signer = signer(&api, &project, &id).await?;
    receipts.iter().try_for_each(|receipt| signer.check_receipt(receipt))?;
    let levels: HashMap<_, _> = receipts.iter().map(|r| (r.page, r.level)).collect();
    for root in wire::roots(&description) {
        if root.holes.is_some()
            || root.top.is_some_and(|top| levels.get(&top) != Some(&root.level()))
        {
            return Err(Code::Forbidden.because("a root has no receipt; upload it in this import"));
        }
    }
    super::withdrawn::require_storage(&api)?;
    super::edge::check_all(&api.site.bulk(), wire::roots(&description).collect()).await?;
    let commit = || async {
        let is_new = api.flocks.import_is_open(&project, &id);
        require_granted(&api, &caller, &description, is_new).await?;
        api.flocks.import_commit(&project, &id, description.clone(), addition).await
    };
    // An id holds for a whole project, so the flock's name does not matter.
    let request_id = flock::Flocks::commit_id(&id, &description, addition);
    reply(api.flocks.conclusively(attempt(&project, &project, Some(&request_id)), commit).await)
}

/// Gives up an import. What it uploaded stays until collection, which lets a new one resume.
#[utoipa::path(post, path = "/v1/imports/{id}/abort", tag = "imports",
    params(("id" = String, Path), Scope), responses((status = OK, body = Empty)))]
async fn abort(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    _: NoOptions,
) -> Reply<Empty> {
    reply(api.flocks.import_abort(&caller.project(Role::Operator)?, &id).await.map(|()| Empty {}))
}

/// Gives up every open import of a flock, such as one whose client was killed.
#[utoipa::path(post, path = "/v1/flocks/{flock}/abort-imports", tag = "imports",
    params(("flock" = String, Path), Scope), responses((status = OK, body = Empty)))]
async fn abort_all(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    NoOptions(request): NoOptions,
) -> Reply<Empty> {
    let project = caller.project(Role::Operator)?;
    let end = async { Ok(api.flocks.end_imports(&project, &flock).await?) };
    once(&api, request.request_id.as_deref(), ("abort-imports", &project, &flock), end).await
}
