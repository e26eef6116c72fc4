//! The OpenAPI document, which is made from the routes themselves.

use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};

use super::{bulk_routes, control_routes};
use crate::Problem;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Flockshift", version = "1", description = "One site's API. See api.md."),
    security(("token" = [])),
    components(schemas(Problem))
)]
struct Document;

/// The description of every route.
pub fn openapi() -> OpenApi {
    let mut document = <Document as utoipa::OpenApi>::openapi();
    let routes = control_routes().merge(bulk_routes()).merge(super::consoles::ticketed_routes());
    document.merge(routes.into_openapi());
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let failure = ResponseBuilder::new()
        .description("A failure")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in path.get.iter_mut().chain(&mut path.post) {
            if let Some(RefOr::T(success)) = operation.responses.responses.get_mut("200")
                && success.description.is_empty()
            {
                success.description = "Success".into();
            }
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    document
}
