//! A link node that has left its work to the others sends clients there too, for all that needs storage.

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use catalog::Role;

use super::Api;
use crate::{Code, Problem};

pub fn require_storage(api: &Api) -> Result<(), Problem> {
    let (members, me) = (api.site.catalog().members().borrow().clone(), api.flocks.node());
    let lacks_storage = members.get(me).is_some_and(|node| node.fitness.lacks_storage);
    match members.up_with_role(Role::Link).find(|other| !other.fitness.lacks_storage) {
        Some(other) if lacks_storage => Err(Code::Unavailable.because(format!(
            "link node {me} cannot reach storage; check its routes and firewall, and meanwhile ask {}",
            other.api_address.as_deref().unwrap_or(&other.name)
        ))),
        _ => Ok(()),
    }
}

pub async fn refuse(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    require_storage(&api)?;
    Ok(next.run(request).await)
}
