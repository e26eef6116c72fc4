//! Routes that pair this site with others, and cap the link to them.

use axum::Extension;
use axum::extract::State;
use catalog::Node;
use catalog::keys::{self, PartnerKeys};
use flock::{Subject, Unpaired};
use format::Name;
use link::PairedSite;
use rpc::Peer;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::Caller;
use super::extract::{Json, Path, Reply};
use super::once::{once, once_in_steps};
use crate::{CapRequest, Code, Empty, PairRequest, ResumeRequest, Role, SiteInfo, UnpairRequest};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(site_info))
        .routes(routes!(pair))
        .routes(routes!(unpair))
        .routes(routes!(resume))
        .routes(routes!(cap))
}

/// Gives what another site needs in order to pair with this one.
#[utoipa::path(get, path = "/v1/site", tag = "site", responses((status = OK, body = SiteInfo)))]
async fn site_info(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<SiteInfo> {
    caller.whole_site(Role::ReadOnly)?;
    let nodes = api.site.catalog().list::<Node>("").await?.into_iter();
    let link_nodes = nodes
        .filter(|(_, node)| node.has(catalog::Role::Link))
        .filter_map(|(_, node)| Some(Peer { name: node.name, address: node.wan_address? }))
        .collect();
    let keys = Some(api.site.catalog().transact(keys::enrolled).await?);
    let (name, sites) = (api.name.clone(), api.flocks.listed_sites().await?);
    Ok(SiteInfo { name, ca_pem: api.ca_pem.clone(), link_nodes, keys, sites }.into())
}

/// Makes this site trust another. Pairing takes one such request at each.
#[utoipa::path(post, path = "/v1/pairs", tag = "site", request_body = PairRequest,
    responses((status = OK, body = Empty)))]
async fn pair(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<PairRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let (SiteInfo { name, ca_pem, link_nodes, keys, sites }, replace) =
        (&request.site, request.replace);
    if *name == api.name {
        return Err(Code::Invalid.because(format!("both sites are named {name}; pair two sites")));
    }
    let ca = CertificateDer::from_pem_slice(ca_pem.as_bytes()).ok();
    if link_nodes.is_empty() || ca.is_none_or(|ca| rustls::RootCertStore::empty().add(ca).is_err())
    {
        return Err(Code::Invalid.because(format!("site {name} needs a valid CA and a link node")));
    }
    let (ca_pem, link_nodes) = (ca_pem.clone(), link_nodes.clone());
    let site = PairedSite { name: name.clone(), ca_pem, link_nodes, cap_bits_per_s: None };
    let record = async {
        api.flocks.pair(&site, sites, replace).await?;
        Ok(match keys.clone().map(|keys| PartnerKeys { ca_pem: site.ca_pem.clone(), keys }) {
            Some(keys) => api.site.catalog().put(name, &keys).await,
            None => api.site.catalog().delete::<PartnerKeys>(name).await,
        }?)
    };
    let what = ("pair", name, &site.ca_pem, replace);
    api.lasting(
        once_in_steps(&api, request.request_id.as_deref(), Subject::pairing(name), what, record)
            .await,
    )
    .await
}

/// Ends a pairing at both sites, with its jobs, holds and schedules. With `force`, only at this one.
#[utoipa::path(post, path = "/v1/pairs/{site}/unpair", tag = "site", params(("site" = String, Path)),
    request_body = UnpairRequest, responses((status = OK, body = Unpaired)))]
async fn unpair(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(site): Path<Name>,
    Json(UnpairRequest { force, request_id }): Json<UnpairRequest>,
) -> Reply<Unpaired> {
    caller.whole_site(Role::Admin)?;
    let (id, mut unpaired) = (request_id.as_deref(), None);
    let end = async {
        unpaired = Some(Box::pin(api.flocks.unpair_as(&site, force, id)).await?);
        Ok(())
    };
    once_in_steps(&api, id, Subject::pairing(&site), ("unpair", &site, force), end)
        .await
        .map(drop)?;
    let unpaired = match unpaired {
        Some(unpaired) => unpaired,
        None => api.flocks.unpaired_by(&site, id).await?,
    };
    api.lasting(Ok(unpaired.into())).await
}

/// Lets a site that has been down start its flocks, though a partner has yet to say that it has not taken them.
#[utoipa::path(post, path = "/v1/resume", tag = "site", request_body = ResumeRequest,
    responses((status = OK, body = Empty)))]
async fn resume(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(ResumeRequest { force, request_id }): Json<ResumeRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let resume = async {
        if !force {
            return Err(Code::Invalid.because(format!(
                "a flock that another site has taken would run twice; add --force if none has failed site {} over",
                api.name
            )));
        }
        Ok(api.flocks.resume().await?)
    };
    once(&api, request_id.as_deref(), ("resume", force), resume).await
}

/// Caps the traffic from a paired site that no guest is waiting for: boot sets and bulk.
#[utoipa::path(post, path = "/v1/pairs/{site}/cap", tag = "site", params(("site" = String, Path)),
    request_body = CapRequest, responses((status = OK, body = Empty)))]
async fn cap(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(site): Path<Name>,
    Json(CapRequest { bits_per_s, request_id }): Json<CapRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    if bits_per_s == Some(0) {
        return Err(Code::Invalid.because("a cap of zero would stall every job; give a rate"));
    }
    let site = &site;
    let set = api.site.catalog().transact(|tx| async move {
        let unpaired = || Code::NotFound.because(link::LinkError::NotPaired(site.clone()));
        let old = tx.get::<PairedSite>(site).await?.ok_or_else(unpaired)?;
        tx.put(site, &PairedSite { cap_bits_per_s: bits_per_s, ..old });
        Ok(())
    });
    once(&api, request_id.as_deref(), ("cap", site, bits_per_s), set).await
}
