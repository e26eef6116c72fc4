//! What a request id promises holds on every route that takes one.

use std::collections::BTreeSet;

use anyhow::Result;
use flock::Attempt;
use serde_json::{Value, json};

use crate::flock_support::{cluster, field, refused, run, sample};

/// Nothing that a site holds can make it refuse these.
const NEVER_REFUSED: [&str; 4] =
    ["/v1/gc", "/v1/limits", "/v1/projects/{name}", "/v1/flocks/{flock}/abort-imports"];

/// The routes whose body has a `request_id`, but for dry runs.
fn routes_with_ids() -> Result<BTreeSet<String>> {
    let spec: Value = serde_json::from_str(include_str!("../../../../docs/openapi.json"))?;
    let takes_id = |route: &Value| {
        let body = route["post"]["requestBody"]["content"]["application/json"]["schema"]["$ref"]
            .as_str()?;
        spec.pointer(&body[1..])?["properties"].get("request_id")
    };
    let routes = spec["paths"].as_object().into_iter().flatten();
    Ok(routes
        .filter(|(path, route)| takes_id(route).is_some() && !path.ends_with("/estimate"))
        .map(|(path, _)| path.clone())
        .collect())
}

#[tokio::test]
async fn every_route_remembers_its_refusals() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    run(lab, "credential create east taken --role operator").await?;
    let mut impostor: Value = east.get("/v1/site").await?;
    impostor["name"] = json!("west");
    let (to, snapshot) = (json!({ "to": "none" }), json!({ "snapshot": "none" }));
    let body = |route: &str| match route.trim_start_matches("/v1/flocks/{flock}") {
        "/copy" | "/move" | "/v1/site/evacuate" | "/v1/site/failback" => to.clone(),
        "/restore" => snapshot.clone(),
        "/lock" => json!({ "snapshot": "none", "for_s": 1 }),
        "/import" => json!({ "update": true }),
        "/change" => json!({ "change": { "remove_vm": { "vm": "none" } } }),
        "/v1/plans" => json!({ "steps": [{ "flock": "none", "copy": to }] }),
        "/v1/site/failover" => json!({ "from": "west", "force": true }),
        "/v1/site/rehearse" => json!({ "from": "west" }),
        "/v1/credentials" => json!({ "name": "taken", "role": "admin" }),
        "/launch-template" => json!({ "template": "none" }),
        "/v1/networks/{name}" | "/v1/templates/{name}" => json!({ "change": "remove" }),
        "/v1/nodes/{node}" => json!({ "action": "drain" }),
        "/v1/pairs" => json!({ "site": impostor }),
        _ => json!({}),
    };
    let routes = routes_with_ids()?;
    assert!(routes.len() > 20, "{routes:?}");
    let mut forgetful = Vec::new();
    for route in routes.iter().filter(|route| !NEVER_REFUSED.contains(&route.as_str())) {
        let parts = route.split('/').map(|part| if part.starts_with('{') { "none" } else { part });
        let (path, mut body) = (Vec::from_iter(parts).join("/"), body(route));
        body["request_id"] = json!(route);
        let ask = async || east.post::<Value>(&path, &body).await.map_err(|it| it.to_string());
        let (first, second) = (ask().await, ask().await);
        if first.is_ok() || !second.as_ref().is_err_and(|it| it.contains(Attempt::REFUSED_BEFORE)) {
            forgetful.push((route, second));
        }
    }
    assert!(forgetful.is_empty(), "{forgetful:#?}");
    Ok(())
}

#[tokio::test]
async fn a_plans_id_covers_its_times_and_project_as_they_were_typed() -> Result<()> {
    let lab = &cluster(&[]).await?;
    sample(1, 1, 1).import(lab, "east", &[]).await?;
    let file = lab.dir().join("plan.toml");
    std::fs::write(&file, "from = 'east'\nto = 'west'\n[[copy]]\nflock = 'flock1'\n")?;
    let plan = format!("plan run {} --request-id night", file.display());
    let job = field(&run(lab, format!("{plan} --detach --at 2h")).await?, "job");
    for other in ["--detach", "--at 3h", "--by 2h", "--at 2h --project default"] {
        refused(lab, format!("{plan} {other}"), "different request").await?;
    }
    run(lab, "rm east:flock1 --yes").await?;
    assert_eq!(run(lab, format!("{plan} --detach --at 2h")).await?["job"], job);
    Ok(())
}
