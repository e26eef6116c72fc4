//! A request is authorised, understood and logged as it acts, and an uploaded map is one that its
//! readers can use.

use anyhow::{Context, Result};
use api::wire::{self, Outcome, Receipt, SpanReply, Spans, Uploaded};
use api::{Access, Client, Code};
use bytes::Bytes;
use format::{Chunk, Leaf, Packed, Root, SPAN_BYTES};
use futures::channel::mpsc;
use futures::{SinkExt, stream};
use image::Import;
use lab::harness::Lab;
use reqwest::Body;
use serde_json::{Value, json};

use crate::user::{MIB, begin, credential, flock_of, noise, says, small_lab};

const TOKEN: &str = "fs1_000000000000000000000000000000000000";

fn admin(lab: &Lab) -> Result<Access> {
    Ok(api::Config::load(Some(&lab.dir().join("config.toml")))?.access("east")?)
}

async fn post(access: &Access, path: &str, body: impl Into<Body>) -> Result<u16> {
    let authority = reqwest::Certificate::from_pem(access.ca_pem.as_bytes())?;
    let http = reqwest::Client::builder().tls_certs_only([authority]).no_proxy().build()?;
    let request = http.post(format!("{}{path}", access.urls[0])).bearer_auth(&access.token);
    let request = request.header("content-type", "application/json").body(body);
    Ok(request.send().await?.status().as_u16())
}

async fn audit(access: &Access, query: &str) -> Result<Vec<api::AuditEntry>> {
    Ok(access.client()?.get::<api::AuditLog>(&format!("/v1/audit?{query}")).await?.entries)
}

#[tokio::test]
async fn a_token_that_is_revoked_while_its_request_arrives_does_nothing() -> Result<()> {
    let lab = small_lab().await?;
    let leaver = credential(&lab, "leaver", &["--role", "admin"]).await?.1.access("east")?;
    let (mut parts, body) = mpsc::channel::<std::io::Result<Vec<u8>>>(0);
    let send = async {
        // More than the sockets hold, so the site has let the request in and is reading it.
        for _ in 0..18 {
            parts.send(Ok(vec![b' '; MIB])).await?;
        }
        lab.json(&["credential", "revoke", "east", "leaver"]).await?;
        parts.send(Ok(br#"{"moves": 1}"#.to_vec())).await?;
        anyhow::Ok(parts.close().await?)
    };
    let (status, ()) =
        tokio::try_join!(post(&leaver, "/v1/limits", Body::wrap_stream(body)), send)?;
    assert_eq!(status, 401);
    Ok(())
}

#[tokio::test]
async fn a_repeated_creation_gives_the_same_token_which_only_the_site_can_make() -> Result<()> {
    let lab = small_lab().await?;
    let create = async |site| {
        let line = ["credential", "create", site, "next", "--role", "admin", "--request-id", "r1"];
        anyhow::Ok(lab.json(&line).await?["token"].as_str().context("no token")?.to_owned())
    };
    let token = create("east").await?;
    assert_eq!(create("east").await?, token);
    let whoami: Value =
        Access { token: token.clone(), ..admin(&lab)? }.client()?.get("/v1/whoami").await?;
    assert_eq!(whoami["name"], "next");

    // The same caller's token and request id make another token at another site.
    let west = api::Config::load(Some(&lab.dir().join("config.toml")))?.access("west")?;
    let twin = json!({ "name": "twin", "role": "admin", "token": admin(&lab)?.token });
    west.client()?.post::<Value>("/v1/credentials", &twin).await?;
    let twin =
        Access { token: admin(&lab)?.token, ..west }.client()?.with_request_id(Some("r1".into()));
    let made = twin.create_credential(Some("next".parse()?), api::Role::Admin, None).await?;
    assert_ne!(made.1, token);
    Ok(())
}

#[tokio::test]
async fn a_body_that_is_not_understood_whole_is_refused() -> Result<()> {
    let lab = small_lab().await?;
    lab.json(&["import", &flock_of(lab.dir(), "shop", &noise(1, 4096))?, "east"]).await?;
    let (east, protect) = (admin(&lab)?, "/v1/flocks/shop/protect");
    let keeping = |keep| json!({ "to": "west", "every_s": 600, "keep": keep });
    for (path, body) in [
        (protect, keeping(json!({ "keep_last": 100, "daily": 7 }))),
        (protect, keeping(json!([100, 7, 0]))),
        ("/v1/credentials", json!(["spare", "admin", null, TOKEN])),
        ("/v1/gc", json!({ "dry_run": true })),
        ("/v1/flocks/shop/abort-imports", json!({ "dry_run": true })),
        ("/v1/jobs/none/cancel", json!({ "dry_run": true })),
        ("/v1/imports/none/abort", json!({ "dry_run": true })),
        ("/v1/exports/none/end", json!({ "dry_run": true })),
    ] {
        assert_eq!(post(&east, path, body.to_string()).await?, 400, "{path} {body}");
    }
    for body in ["", "{}", r#"{"request_id": "night"}"#] {
        assert_eq!(post(&east, "/v1/flocks/shop/abort-imports", body).await?, 200, "{body}");
    }
    assert_eq!(post(&east, protect, keeping(json!({ "last": 100 })).to_string()).await?, 200);
    Ok(())
}

#[tokio::test]
async fn every_refusal_is_audited_and_entries_are_in_the_project_acted_on() -> Result<()> {
    let lab = small_lab().await?;
    let viewer = credential(&lab, "viewer", &["--role", "read-only"]).await?.1.access("east")?;
    let chunked = Body::wrap_stream(stream::iter([std::io::Result::Ok("{}")]));
    assert_eq!(post(&viewer, "/v1/flocks/shop/remove", chunked).await?, 403);
    assert_eq!(post(&viewer, "/v1/flocks/shop/remove?force=true", "").await?, 400);
    assert_eq!(post(&viewer, "/v1/flocks/shop/remove?project=a/b", "").await?, 400);
    let entries = audit(&admin(&lab)?, "credential=viewer").await?;
    let outcomes = Vec::from_iter(entries.iter().filter_map(|entry| entry.outcome.as_deref()));
    assert_eq!(outcomes, ["forbidden", "invalid", "invalid"]);

    let (acme, config) =
        credential(&lab, "acme", &["--role", "admin", "--project", "acme"]).await?;
    acme.json(&["import", &flock_of(lab.dir(), "shop", &noise(1, 4096))?, "east"]).await?;
    let job = acme.json(&["copy", "east:shop", "west", "--detach"]).await?;
    let cancel = format!("/v1/jobs/{}/cancel", job["job"].as_str().context("no job")?);
    post(&admin(&lab)?, &cancel, "").await?;
    lab.json(&["project", "set", "east", "rival", "--cpus", "4", "--project", "acme"]).await?;
    lab.json(&["network", "set", "east", "rival", "--bridge", "br7", "--project", "acme"]).await?;
    let seen = audit(&config.access("east")?, "").await?;
    assert!(seen.iter().any(|entry| entry.path == cancel), "{seen:?}");
    assert!(seen.iter().all(|entry| !entry.path.contains("rival")), "{seen:?}");
    Ok(())
}

/// An import that offers whatever it is given.
struct Handmade(Client, Import);

impl Handmade {
    async fn offer(
        &self,
        leaf: &Leaf,
        chunks: &[(&Chunk, Packed)],
        vouchers: &[wire::Voucher],
    ) -> Result<SpanReply> {
        let (_, page) = leaf.encode().context("no data")?;
        let span = wire::Span {
            number: 0,
            leaf: (page.id(), page.bytes().clone()),
            chunks: chunks.iter().map(|(chunk, packed)| (chunk.id(), packed.clone())).collect(),
            vouchers: vouchers.to_vec(),
        };
        let route = format!("/v1/imports/{}/spans", self.1.id());
        Ok(self.0.bulk(&route, &Spans { disk: None, spans: vec![span] }, 1).await?.remove(0))
    }

    async fn commit(&self, size: u64, top: Receipt) -> Result<()> {
        let disks = json!([{ "name": "d", "size": size }]);
        let spec = json!({ "name": "vm", "cpus": 1, "memory_bytes": 1 << 27, "disks": disks });
        let root = Root::new(size, Some(top.page));
        let description = json!({ "vms": [{ "spec": spec, "disks": [{ "root": root }] }] });
        let uploaded = Uploaded { size, top: Some(top) };
        Ok(self.1.commit(serde_json::from_value(description)?, &[uploaded]).await.map(drop)?)
    }
}

#[tokio::test]
async fn a_map_must_fit_its_chunks_and_its_disk() -> Result<()> {
    let lab = small_lab().await?;
    let client = admin(&lab)?.client()?;
    let import = Handmade(client.clone(), begin(&client, "odd").await?);
    let (leaf, chunks) = Leaf::cut(Bytes::from(noise(1, 4096)));
    let stored = import.offer(&leaf, &[(&chunks[0], chunks[0].pack())], &[]).await?;
    let Outcome::Stored(receipt) = stored.outcome else { panic!("{stored:?}") };

    let mut long = leaf.clone();
    (long.extents[0].blocks, long.extents[0].chunk_blocks) = (32, 32);
    for vouchers in [&[][..], &stored.vouchers] {
        let refusal = import.offer(&long, &[], vouchers).await.err().context("it was stored")?;
        assert_eq!(refusal.downcast::<api::ClientError>()?.code(), Code::Invalid);
    }

    let route = format!("/v1/imports/{}/branches", import.1.id());
    let branches: Vec<Receipt> = client.bulk(&route, &vec![vec![(2u8, receipt)]], 1).await?;
    for (size, top) in
        [(2 * SPAN_BYTES, branches[0]), (2 * SPAN_BYTES + 512, branches[0]), (512, receipt)]
    {
        let refusal = import.commit(size, top).await.err().context("it was committed")?;
        says(&refusal.to_string(), &["past the end"]);
    }
    import.commit(2 * SPAN_BYTES + 4096, branches[0]).await
}

#[tokio::test]
async fn padding_in_a_packed_chunk_is_not_stored() -> Result<()> {
    let lab = small_lab().await?;
    let client = admin(&lab)?.client()?;
    let import = Handmade(client.clone(), begin(&client, "padded").await?);
    let (leaf, chunks) = Leaf::cut(Bytes::from(vec![7; 4096]));
    let skippable_frame =
        [&0x184d_2a50u32.to_le_bytes()[..], &100_000u32.to_le_bytes(), &[0; 100_000]];
    let padded = [&chunks[0].pack().bytes()[..], &skippable_frame.concat()].concat();
    import.offer(&leaf, &[(&chunks[0], Packed::from_bytes(padded.into()))], &[]).await?;
    let stored = lab.json(&["status", "east"]).await?["stored_bytes"].as_u64().context("no sum")?;
    assert!((1..50_000).contains(&stored), "{stored} bytes are stored");
    Ok(())
}

#[tokio::test]
async fn a_command_whose_job_fails_prints_a_code_and_an_error() -> Result<()> {
    let lab = small_lab().await?;
    for site in ["east", "west"] {
        lab.json(&["import", &flock_of(lab.dir(), "shop", &noise(1, 4096))?, site]).await?;
    }
    let copy = lab.output(&["copy", "east:shop", "west", "--json"]).await?;
    let printed: Value = serde_json::from_slice(&copy.stdout)?;
    assert_eq!((copy.status.code(), &printed["code"]), (Some(1), &json!("conflict")), "{printed}");
    says(&printed["error"].to_string(), &["shop"]);
    Ok(())
}

#[tokio::test]
async fn the_default_projects_own_credential_may_use_every_network() -> Result<()> {
    let lab = small_lab().await?;
    lab.json(&["network", "set", "east", "public", "--bridge", "br0"]).await?;
    let (own, _) = credential(&lab, "own", &["--role", "operator", "--project", "default"]).await?;
    let file = lab.dir().join("shop.toml");
    let vm = r#"{ name = "db", disks = [{ name = "d", size = "1MiB" }], nics = [{ mac = "52:54:00:0a:00:01", network = "public" }] }"#;
    std::fs::write(&file, format!("name = 'shop'\nvm = [{vm}]\n"))?;
    own.json(&["import", lab::harness::text(&file), "east"]).await?;
    says(&own.json(&["network", "ls", "east"]).await?.to_string(), &["public"]);
    Ok(())
}
