//! The web page's files, which are part of the program. Its figures come from [`overview`](super::overview).

use axum::Extension;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use utoipa_axum::router::OpenApiRouter;

use super::Api;
use super::auth::Caller;
use crate::{Code, Problem, Role};

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($path:literal)*) => {
        &[
            ("/", include_str!("../../web/index.html")),
            $((concat!("/", $path), include_str!(concat!("../../web/", $path))),)*
        ]
    };
}

const FILES: &[(&str, &str)] = files! {
    "page/style.css" "page/main.js" "page/client.js" "page/address.js" "page/words.js" "page/parts.js"
    "page/charts.js" "page/site.js" "page/protection.js" "page/rehearsal.js" "page/plans.js"
    "page/jobs.js" "page/flocks.js" "page/nodes.js"
    "vendor/preact.mjs" "vendor/htm.mjs" "vendor/uPlot.iife.min.js" "vendor/uPlot.min.css"
    "vendor/LICENSES.txt"
};

/// Whether it is one of the page's files, or a route that answers from the page's survey.
pub fn is_own(path: &str) -> bool {
    path.starts_with("/v1/overview") || FILES.iter().any(|(known, _)| *known == path)
}

fn kind(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        None => "text/html; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "js" | "mjs")) => "text/javascript; charset=utf-8",
        Some(_) => "text/plain; charset=utf-8",
    }
}

fn file(path: &str, text: impl IntoResponse) -> Response {
    let headers = [
        (CONTENT_TYPE, kind(path)),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, text).into_response()
}

pub fn routes() -> OpenApiRouter<Api> {
    FILES.iter().fold(OpenApiRouter::new(), |routes, &(path, text)| {
        let serve = move |Extension(caller): Extension<Caller>| async move {
            match caller.projects(Role::ReadOnly) {
                Ok(_) => file(path, text),
                // A browser asks for another password only after this code.
                Err(problem) => refusal(Code::Unauthorized.because(problem)),
            }
        };
        routes.route(path, get(serve))
    })
}

/// A failure as a page, for someone who asked for the page.
pub fn refusal(problem: Problem) -> Response {
    let cause = problem.error.replace('&', "&amp;").replace('<', "&lt;");
    let page = include_str!("../../web/refused.html").replace("{cause}", &cause);
    let (mut head, _) = problem.into_response().into_parts();
    head.headers.remove(CONTENT_TYPE);
    (head, file("/", page)).into_response()
}
