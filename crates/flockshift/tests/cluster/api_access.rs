//! What each credential may do, and what it may learn.

use anyhow::Result;
use api::wire::{self, ExportBegun, Grant, Granted, Outcome, Receipt, SpanReply, Spans};
use api::{ClientError, Code, Which};
use bytes::Bytes;
use format::Leaf;
use image::Upload;
use serde_json::{Value, json};

use crate::user::{MIB, begin, credential, first_disk, flock_of, noise, says, small_lab};

fn code<T>(result: Result<T, ClientError>) -> Option<Code> {
    result.err().map(|error| error.code())
}

#[tokio::test]
async fn no_route_is_open_without_a_token_or_to_a_lesser_role() -> Result<()> {
    let lab = small_lab().await?;
    let (_, config) = credential(&lab, "viewer", &["--role", "read-only"]).await?;
    let viewer = config.access("east")?;
    let joiner: api::Access =
        lab.json(&["node", "token", "east"]).await?["token"].as_str().unwrap_or("").parse()?;
    let authority = reqwest::Certificate::from_pem(viewer.ca_pem.as_bytes())?;
    let http = reqwest::Client::builder().tls_certs_only([authority]).no_proxy().build()?;

    let document = serde_json::to_value(api::openapi())?;
    let mut routes = 0;
    for (path, methods) in document["paths"].as_object().into_iter().flatten() {
        for method in methods.as_object().into_iter().flat_map(|methods| methods.keys()) {
            let url = format!("{}{}", viewer.urls[0], path.replace(['{', '}'], ""));
            let request = || http.request(method.to_uppercase().parse().expect("a method"), &url);
            for request in
                [request(), request().bearer_auth("fs1_0000"), request().basic_auth("a", Some("b"))]
            {
                assert_eq!(request.send().await?.status(), 401, "{method} {path}");
            }
            let with = async |token| {
                let response = request().bearer_auth(token).json(&json!({})).send().await?;
                anyhow::Ok(response.status().as_u16())
            };
            // A body that does not fit its route is refused before the role is looked at.
            let refused = |status| status == 403 || (status == 400 && method == "post");
            let for_admins =
                ["/v1/audit", "/v1/backup", "/v1/credentials"].contains(&path.as_str());
            assert_eq!(
                refused(with(&viewer.token).await?),
                method == "post" || for_admins,
                "{method} {path}"
            );
            if !["/v1/enrol", "/v1/whoami"].contains(&path.as_str()) {
                assert!(refused(with(&joiner.token).await?), "{method} {path}");
            }
            routes += 1;
        }
    }
    assert!(routes > 35, "only {routes} routes were tried");

    let metrics = http.get(format!("{}/metrics", viewer.urls[1])).bearer_auth(&viewer.token);
    says(
        &metrics.send().await?.text().await?,
        &["flockshift_status_node_up{node=\"east-2\"} 1", "# EOF"],
    );
    let spans = format!("{}/v1/imports/x/spans", viewer.urls[0]);
    let operator = credential(&lab, "operator", &["--role", "operator"]).await?.1.access("east")?;
    let garbage =
        http.post(spans).bearer_auth(&operator.token).body(vec![0xff; 4096]).send().await?;
    assert_eq!(garbage.json::<Value>().await?["code"], "invalid");
    Ok(())
}

#[tokio::test]
async fn roles_limit_commands_and_revoking_works_at_once() -> Result<()> {
    let lab = small_lab().await?;
    let file = flock_of(lab.dir(), "shop", &noise(1, MIB))?;
    let (viewer, _) = credential(&lab, "viewer", &["--role", "read-only"]).await?;
    let (operator, config) = credential(&lab, "night", &["--role", "operator"]).await?;
    operator.json(&["import", &file, "east", "--snapshot", "s"]).await?;
    viewer.json(&["show", "east:shop"]).await?;
    let out = lab.dir().join("out").display().to_string();
    for line in
        ["restore east:shop@s", "copy east:shop west", "move east:shop west", "rm east:shop -y"]
    {
        says(
            &viewer.fails(&line.split(' ').collect::<Vec<_>>()).await?,
            &["read-only", "operator"],
        );
    }
    says(&viewer.fails(&["export", "east:shop", &out]).await?, &["read-only"]);
    for line in [
        "credential create east me --role admin",
        "node token east",
        "node drain east east-2",
        "link cap east west 1mbit",
        "site pair east west",
        "site unpair east west --force",
        "job limits east --moves 1",
    ] {
        says(&operator.fails(&line.split(' ').collect::<Vec<_>>()).await?, &["needs admin"]);
    }

    let client = config.client("east")?;
    let misplaced = client.post::<Value>("/v1/flocks/shop/remove?snapshot=s", &json!({})).await;
    assert_eq!(code(misplaced), Some(Code::Invalid));
    viewer.json(&["show", "east:shop"]).await?;

    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    let backup = east.get::<Value>("/v1/backup?plain=true").await?.to_string();
    assert!(backup.contains("night") && !backup.contains(&config.sites["east"].token));
    lab.json(&["credential", "revoke", "east", "night"]).await?;
    says(&operator.fails(&["ls", "east"]).await?, &["revoked"]);
    says(&lab.fails(&["credential", "revoke", "east", "admin"]).await?, &["last admin"]);
    let (brief, _) = credential(&lab, "brief", &["--role", "admin", "--valid-for", "0"]).await?;
    says(&brief.fails(&["ls", "east"]).await?, &["expired"]);
    Ok(())
}

#[tokio::test]
async fn projects_share_a_name_and_learn_nothing_of_each_other() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    let (acme, _) = credential(&lab, "acme", &["--role", "admin", "--project", "acme"]).await?;
    let (bolt, _) = credential(&lab, "bolt", &["--role", "operator", "--project", "bolt"]).await?;
    let (ours, theirs) = (noise(1, 9 * MIB), noise(2, MIB));
    let sent = |reply: Value| reply["sent_bytes"].as_u64().unwrap_or(u64::MAX);
    let first = sent(acme.json(&["import", &flock_of(dir, "shop", &ours)?, "east"]).await?);
    bolt.json(&["import", &flock_of(dir, "shop", &theirs)?, "east"]).await?;
    assert!(first_disk(&acme, dir, "east:shop").await? == ours);
    assert!(first_disk(&bolt, dir, "east:shop").await? == theirs);
    for (cli, expected) in [(&*lab, &["acme", "bolt"][..]), (&acme, &["acme"])] {
        let listed = cli.json(&["ls", "east"]).await?["flocks"].clone();
        let projects = listed.as_array().into_iter().flatten().map(|flock| &flock["project"]);
        assert_eq!(Vec::from_iter(projects), Vec::from_iter(expected));
    }
    assert_eq!(lab.json(&["ls", "east", "--project", "bolt"]).await?["flocks"][0]["name"], "shop");

    // Bytes that another project has stored cost as much as new ones. A project's own cost nothing.
    let twin = flock_of(dir, "twin", &ours)?;
    assert_eq!(sent(bolt.json(&["import", &twin, "east"]).await?), first);
    assert_eq!(sent(acme.json(&["import", &twin, "east"]).await?), 0);
    assert_eq!(sent(lab.json(&["import", &twin, "east"]).await?), 0);

    let job = acme.json(&["copy", "east:shop", "west"]).await?;
    let id = job["job"].as_str().unwrap_or("");
    let listed = &acme.json(&["job", "ls"]).await?["jobs"][0];
    let estimate = bolt.json(&["copy", "east:twin", "west", "--dry-run"]).await?;
    for reply in [&job, listed, &estimate] {
        assert_eq!(reply["logical_bytes"], ours.len());
        for field in
            ["link_bytes", "bytes_remaining", "chunks_sent", "chunks_sent_again", "seconds"]
        {
            assert_eq!(reply[field], Value::Null, "{field} of {reply}");
        }
    }
    assert!(lab.json(&["job", "show", id]).await?["link_bytes"].as_u64() > Some(0));
    says(&bolt.fails(&["job", "show", id]).await?, &[id]);
    for line in ["status east", "gc east", "node token east", "ls east --project bolt"] {
        says(&acme.fails(&line.split(' ').collect::<Vec<_>>()).await?, &["ask a site admin"]);
    }
    let made = acme.json(&["credential", "create", "east", "helper", "--role", "admin"]).await?;
    assert_eq!(made["project"], "acme");
    assert_eq!(
        acme.json(&["credential", "ls", "east"]).await?["credentials"].as_array().map(Vec::len),
        Some(2)
    );
    Ok(())
}

#[tokio::test]
async fn knowing_a_fingerprint_grants_no_read() -> Result<()> {
    let lab = small_lab().await?;
    let (acme, acme_config) =
        credential(&lab, "acme", &["--role", "operator", "--project", "acme"]).await?;
    let (bolt, bolt_config) =
        credential(&lab, "bolt", &["--role", "operator", "--project", "bolt"]).await?;
    let secret = Bytes::from(noise(1, MIB));
    acme.json(&["import", &flock_of(lab.dir(), "shop", &secret)?, "east"]).await?;
    bolt.json(&["import", &flock_of(lab.dir(), "shop", &noise(2, MIB))?, "east"]).await?;
    let (acme, bolt) = (acme_config.client("east")?, bolt_config.client("east")?);
    let theirs: ExportBegun = acme.post("/v1/flocks/shop/export", &Which::default()).await?;
    let own: ExportBegun = bolt.post("/v1/flocks/shop/export", &Which::default()).await?;

    let read = async |export: &ExportBegun, grant: Grant| {
        bolt.bulk::<Granted>(&format!("/v1/exports/{}/read", export.id), &vec![grant], 1).await
    };
    assert_eq!(code(read(&own, own.grants[0]).await), None);
    assert_eq!(code(read(&own, theirs.grants[0]).await), Some(Code::Forbidden));
    assert_eq!(
        code(read(&own, Grant { id: theirs.grants[0].id, ..own.grants[0] }).await),
        Some(Code::Forbidden)
    );
    assert_eq!(code(read(&theirs, theirs.grants[0]).await), Some(Code::NotFound));

    // Offering their leaf only gets a demand for every one of its chunks.
    let import = begin(&bolt, "loot").await?;
    let (leaf, chunks) = Leaf::cut(secret.clone());
    let (top, page) = leaf.encode().expect("it holds data");
    let offer = async |chunks, vouchers| {
        let span =
            wire::Span { number: 0, leaf: (page.id(), page.bytes().clone()), chunks, vouchers };
        let route = format!("/v1/imports/{}/spans", import.id());
        bolt.bulk::<SpanReply>(&route, &Spans { disk: None, spans: vec![span] }, 1).await
    };
    assert!(
        matches!(&offer(vec![], vec![]).await?[0].outcome, Outcome::Needs(all) if all.len() == chunks.len())
    );
    let forged = chunks.iter().map(|chunk| (chunk.id(), chunks[0].pack())).collect();
    assert_eq!(code(offer(forged, vec![]).await), Some(Code::Invalid));
    assert_eq!(code(offer(vec![], vec![(0, own.grants[0].mac)]).await), Some(Code::Forbidden));

    // Nor can their root be committed: with no receipt, a forged one, or one from their import.
    let upload = Upload { source: std::sync::Arc::new(secret), disk: None };
    let uploaded = begin(&acme, "again").await?.upload(upload).await?;
    let forged =
        wire::Uploaded { top: Some(Receipt { page: top, level: 0, mac: [0; 16] }), ..uploaded };
    for receipts in [&[][..], &[forged], &[uploaded]] {
        let refusal = import.commit(theirs.description.clone(), receipts).await;
        assert!(
            matches!(refusal, Err(image::Error::Site(error)) if error.code() == Code::Forbidden)
        );
    }
    Ok(())
}

#[tokio::test]
async fn lists_are_filtered_and_paged_while_they_change() -> Result<()> {
    let lab = small_lab().await?;
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.access("east")?.client()?;
    let list = async |kind: &str, query: &str, field: &str| {
        let page: Value = east.get(&format!("/v1/{kind}?{query}")).await?;
        let names =
            page[kind].as_array().into_iter().flatten().filter_map(|one| one[field].as_str());
        anyhow::Ok((Vec::from_iter(names).join(" "), page["next"].as_str().map(str::to_owned)))
    };
    for name in ["web-b", "db", "web-a", "web-c"] {
        lab.json(&["import", &flock_of(lab.dir(), name, &noise(1, 4096))?, "east"]).await?;
        lab.json(&["copy", &format!("east:{name}"), "west"]).await?;
    }
    lab.json(&["launch", "east:web-c", "--disks-only"]).await?;
    assert_eq!(list("flocks", "state=running", "name").await?, ("web-c".into(), None));

    let (first, next) = list("flocks", "name=web&limit=2", "name").await?;
    assert_eq!(first, "web-a web-b");
    lab.json(&["rm", "east:web-b", "--yes"]).await?;
    let rest = format!("name=web&limit=2&after={}", next.unwrap_or_default());
    assert_eq!(list("flocks", &rest, "name").await?, ("web-c".into(), None));

    let (first, next) = list("jobs", "state=done,failed&limit=3", "flock").await?;
    assert_eq!(first, "web-b db web-a");
    assert_eq!(
        list("jobs", &format!("after={}", next.unwrap_or_default()), "flock").await?.0,
        "web-c"
    );

    credential(&lab, "viewer", &["--role", "read-only"]).await?;
    assert_eq!(list("credentials", "state=read-only", "name").await?.0, "viewer");
    for query in ["state=finished", "limit=0", "limt=1"] {
        assert_eq!(
            code(east.get::<Value>(&format!("/v1/jobs?{query}")).await),
            Some(Code::Invalid)
        );
    }
    Ok(())
}
