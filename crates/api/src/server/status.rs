//! Routes for the site as a whole: its health, collection and backups.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use catalog::{Epoch, Fitness, Fork, Members};
use futures::{StreamExt, TryStreamExt, stream};
use link::{Class, PairedSite};
use site::Trouble;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::Caller;
use super::extract::{NoOptions, Query, Reply, reply};
use super::withdrawn::require_storage;
use crate::backup::{Owner, encrypt};
use crate::{
    BackupForm, ClassUse, Code, Collected, GcRequest, LinkStatus, Pair, Problem, Role, Status, Urls,
};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(urls))
        .routes(routes!(site_status))
        .routes(routes!(gc))
        .routes(routes!(backup))
}

/// Lists the API nodes that are up.
#[utoipa::path(get, path = "/v1/urls", tag = "site", responses((status = OK, body = Urls)))]
async fn urls(State(api): State<Api>, Extension(caller): Extension<Caller>) -> Reply<Urls> {
    caller.projects(Role::ReadOnly)?;
    let Epoch(epoch) = api.site.catalog().epoch().await?;
    let restored_ms_ago = collect::restored_ms_ago(&api.site).await?;
    Ok(Urls { urls: running_urls(&api, |_| true), epoch, restored_ms_ago }.into())
}

pub fn running_urls(api: &Api, is_wanted: impl Fn(&format::Name) -> bool) -> Vec<String> {
    let members = api.site.catalog().members().borrow().clone();
    let nodes = members
        .with_role(catalog::Role::Link)
        .filter(|it| members.is_running(&it.name) && is_wanted(&it.name));
    let urls = nodes.filter_map(|node| Some(format!("https://{}", node.api_address.as_ref()?)));
    urls.collect()
}

/// Reports health, space, repair backlog and link use.
#[utoipa::path(get, path = "/v1/status", tag = "site", responses((status = OK, body = Status)))]
async fn site_status(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<Status> {
    caller.whole_site(Role::ReadOnly)?;
    reply(status(&api).await)
}

pub async fn status(api: &Api) -> Result<Status, Problem> {
    // It would call sound storage nodes down.
    require_storage(api)?;
    let pairs = api.site.catalog().list::<PairedSite>("");
    let (health, setbacks, pairs, usage, lost_routes, collection, vms, imports, rooms) = tokio::join!(
        disk::journal::health(&api.site),
        Box::pin(api.flocks.setbacks()),
        pairs,
        api.link.usage(),
        api.link.lost_routes(),
        collect::status(&api.site),
        host::vm_counts(api.site.catalog()),
        api.flocks.open_imports(),
        api.site.catalog().list::<host::Room>("")
    );
    let pair =
        |(site, pair): (String, PairedSite)| Pair { site, cap_bits_per_s: pair.cap_bits_per_s };
    let class = |(index, class): (usize, Class)| ClassUse {
        class: class.name().into(),
        received_bytes: usage.received_bytes[index],
        sent_bytes: usage.sent_bytes[index],
    };
    let link = LinkStatus {
        paired: pairs?.into_iter().map(pair).collect(),
        round_trip_ms: usage.round_trip_ms,
        classes: Class::ALL.into_iter().enumerate().map(class).collect(),
    };
    let mut health = health?;
    let vms = vms?;
    health.nodes.iter_mut().for_each(|node| node.vms = vms.get(&node.name).copied().unwrap_or(0));
    let (setbacks, problems) = setbacks?;
    api.flocks.add_problems(&mut health, &lost_routes, &setbacks).await?;
    health.degrade(problems);
    let members = api.site.catalog().members().borrow().clone();
    health.degrade(rooms?.into_iter().filter_map(|(host, room)| {
        let host = format::Name::new(&host).ok().filter(|host| members.is_running(host))?;
        let shortage = room.shortage_at(vms.get(&host).copied().unwrap_or(0))?;
        let text = format!("{host} takes no more VMs, since it {shortage}");
        Some(Trouble::of("full host", host, text))
    }));
    health.degrade(unfit_nodes(&members));
    let forks = api.site.catalog().list::<Fork>("").await?.into_iter();
    health.degrade(forks.map(|(key, fork)| Trouble::of("fork", key, fork.to_string())));
    Ok(Status {
        site: api.name.to_string(),
        health,
        setbacks,
        link,
        imports: imports?,
        collection: collection?,
    })
}

/// What the nodes that are running say is wrong with them.
fn unfit_nodes(members: &Members) -> Vec<Trouble> {
    let naming = |has: fn(&Fitness) -> bool, problem: &'static str| {
        let nodes = members.nodes().filter(|it| has(&it.fitness) && members.is_running(&it.name));
        let names = Vec::from_iter(nodes.map(|node| node.name.as_str())).join(", ");
        (!names.is_empty()).then(|| Trouble::naming(names, problem))
    };
    let problems = [
        naming(
            |it| it.lacks_storage,
            "cannot reach storage nodes that are up, and gets link work only if no other node can \
             take it; check its routes and firewall",
        ),
        naming(
            |it| it.port_is_shut,
            "takes no new connections; check the firewall before you restart any node",
        ),
        naming(
            |it| it.name_is_gone,
            "reached only at the last address that the host name had; mend DNS or the hosts files",
        ),
        naming(
            |it| it.cannot_remember,
            "cannot write in its own folder what a restore would need, such as locks; make room in \
             its --dir, or mend that disk",
        ),
    ];
    problems.into_iter().flatten().collect()
}

/// Runs one whole collection cycle.
#[utoipa::path(post, path = "/v1/gc", tag = "site", request_body = Option<GcRequest>,
    responses((status = OK, body = Collected)))]
async fn gc(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    NoOptions(request): NoOptions<GcRequest>,
) -> Reply<Collected> {
    caller.whole_site(if request.dismiss_forks { Role::Admin } else { Role::Operator })?;
    require_storage(&api)?;
    let (catalog, now) = (api.site.catalog(), api.site.catalog().epoch().await?);
    let collect = async {
        if request.dismiss_forks {
            catalog.transact(Fork::dismiss_all).await?;
        }
        collect::require_no_fork(&api.site).await?;
        if let Err(error) = api.flocks.drop_spared_profiles().await {
            tracing::warn!(%error, "could not drop the boot profiles that are lost");
        }
        collect::run_cycle_in(&api.site, now).await
    };
    // Only an order that was given after a restore ends its reprieve.
    let done = match request.epoch.is_none_or(|epoch| Epoch(epoch) == now) {
        true => catalog.within(now, Box::pin(collect)).await,
        false => None,
    };
    reply(
        done.unwrap_or(Err(collect::Error::Restored)).map_err(|error| Code::Failed.because(error)),
    )
}

/// Returns every catalog record at one instant. The site's secrets are among them, so it needs `key` or `plain`.
#[utoipa::path(get, path = "/v1/backup", tag = "site", params(BackupForm),
    responses((status = OK, description = "An `age` file, or with `plain` the JSON inside it",
        content((Vec<u8> = "application/octet-stream"), (Object = "application/json")))))]
async fn backup(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(BackupForm { key, plain }): Query<BackupForm>,
) -> Result<impl IntoResponse, Problem> {
    caller.whole_site(Role::Admin)?;
    if key.is_some() == plain {
        return Err(Code::Invalid.because(
            "a backup holds the site's secrets; give either `key`, the public half that `flockshift \
             site backup-key` prints, or `plain=true`",
        ));
    }
    let key = key.map(|text| text.parse()).transpose().map_err(|_| {
        Code::Invalid.because("`key` is the public half of a backup_key, which starts with age1pq1")
    })?;
    let mut text = api.flocks.backup_text().boxed();
    // Any later failure can only cut the reply off.
    let start = disk::journal::keep_for_backup(&api.site, text.try_next()).await?.map(Ok);
    let text = stream::iter(start).chain(text).map_err(std::io::Error::other);
    let Some(key) = key else {
        return Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(text)));
    };
    let file = encrypt(text, &key, &Owner::of_authority(&api.ca_pem));
    let file = file.map_err(|error| Code::Failed.because(error))?;
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(file)))
}
