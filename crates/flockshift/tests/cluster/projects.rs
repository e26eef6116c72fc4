//! Quotas, disk limits and the audit log, as a provider meets them.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use image::Upload;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;
use serde_json::{Value, json};

use crate::flock_support::{detach, field, finish, refused, run, served, snapshots, state};
use crate::user::{self, MIB, begin, credential, flock_of, noise, says, small_lab};

/// A flock of one VM with one CPU, 1 GiB of memory and a disk of 1 MiB.
async fn import(lab: &Lab, name: &str) -> Result<Value> {
    run(lab, format!("import {} east", flock_of(lab.dir(), name, &noise(1, MIB))?)).await
}

async fn usage(lab: &Lab, site: &str) -> Result<Value> {
    Ok(run(lab, format!("project ls {site}")).await?["projects"][0]["usage"].clone())
}

#[tokio::test]
async fn a_quota_holds_on_every_path_within_a_site() -> Result<()> {
    let lab = &small_lab().await?;
    import(lab, "shop").await?;
    run(lab, "project set east default --disk 3MiB --cpus 2 --memory 2GiB --snapshots 3").await?;
    let large = flock_of(lab.dir(), "large", &noise(2, 3 * MIB))?;
    refused(lab, format!("import {large} east"), "disk size (1.0 MiB of 3.0 MiB used, 3.0").await?;
    assert_eq!(run(lab, "status east").await?["imports"], json!([]));

    let clones = (0..6).map(|n| run(lab, format!("launch east:shop --as c{n} --disks-only")));
    let made = Vec::from_iter(join_all(clones).await.into_iter().flatten());
    assert_eq!(made.len(), 1, "there are CPUs for one clone");
    let clone = format!("east:{}", field(&made[0], "flock"));
    refused(lab, "vm set east:shop vm --cpus 2", "CPUs (2 of 2 used, 1 more").await?;
    refused(lab, "vm set east:shop vm --memory 2GiB", "memory").await?;
    refused(lab, "disk resize east:shop vm d0 3MiB", "disk size").await?;
    refused(lab, "disk add east:shop vm d1 --size 2MiB", "disk size").await?;
    for change in ["resize FLOCK vm d0 3MiB", "add FLOCK vm d1 --size 2MiB"] {
        refused(lab, format!("disk {}", change.replace("FLOCK", &clone)), "disk size").await?;
    }
    run(lab, "disk resize east:shop vm d0 2MiB").await?;

    run(lab, "snapshot east:shop@grown").await?;
    let cuts = ["east:shop", &clone].map(|flock| run(lab, format!("snapshot {flock}")));
    assert_eq!(join_all(cuts).await.into_iter().flatten().count(), 1);
    for command in ["snapshot east:shop", "restore east:shop@grown", &format!("copy {clone} west")]
    {
        // A copy needs a snapshot of its own only if the flock has changed.
        let uri = &served(lab, format!("show {clone}")).await?[0];
        user::run(lab.dir(), &format!("qemu-img bench -w -c 1 --pattern 7 -f raw {uri}"))?;
        refused(lab, command, "snapshots (3 of 3 used").await?;
    }
    // A new disk makes no snapshot.
    run(lab, "disk add east:shop vm empty --size 0").await?;
    run(lab, "protect east:shop west --every 1s").await?;
    until("the schedule's refusal", PATIENCE, async || {
        let shown = run(lab, "show east:shop").await?["protection"]["error"].to_string();
        ensure!(shown.contains("snapshots (3 of 3 used"), "it says {shown}");
        Ok(())
    })
    .await?;
    run(lab, "protect east:shop --off").await?;
    let full = json!({ "disk_bytes": 3 * MIB, "snapshots": 3, "cpus": 2, "memory_bytes": 2_u64 << 30, "jobs": 0 });
    assert_eq!(usage(lab, "east").await?, full);

    // Far over its quota, a project still stops, starts and deletes.
    run(lab, "project set east default --disk 0 --cpus 0 --memory 0 --snapshots 0 --jobs 0")
        .await?;
    run(lab, format!("stop {clone}")).await?;
    run(lab, "launch east:shop --disks-only").await?;
    run(lab, "rm east:shop@grown --yes").await?;
    run(lab, format!("rm {clone} --yes")).await?;
    run(lab, "project set east default --disk none --cpus 2 --memory none --snapshots 9").await?;
    import(lab, "second").await.map(drop)
}

#[tokio::test]
async fn imports_that_are_never_committed_stop_at_twice_the_quota() -> Result<()> {
    let lab = &small_lab().await?;
    let (acme, config) =
        credential(lab, "ops", &["--role", "operator", "--project", "acme"]).await?;
    run(lab, "project set east acme --disk 4MiB").await?;
    // Each node sees at once what it has stored itself, and what others have after a request.
    let mut access = config.access("east")?;
    access.urls.truncate(1);
    let client = access.client()?;
    let upload = |seed| Upload { source: Arc::new(Bytes::from(noise(seed, 3 * MIB))), disk: None };
    let (first, second) = (begin(&client, "first").await?, begin(&client, "second").await?);
    first.upload(upload(1)).await?;
    second.upload(upload(2)).await?;
    second.upload(upload(3)).await?;
    let words = ["open imports of project acme", "hold 9.0 MiB", "quota of 4.0 MiB"];
    says(&second.upload(upload(4)).await.expect_err("over the limit").to_string(), &words);
    let full = flock_of(lab.dir(), "full", &noise(5, 4 * MIB))?;
    says(&acme.fails(&["import", &full, "east"]).await?, &words);
    assert_eq!(run(lab, "status east").await?["imports"].as_array().map(Vec::len), Some(2));
    import(lab, "neighbour").await?;

    // Beside one that was abandoned, an import can still fill the quota. Its commit ends its count.
    acme.json(&["rm", "east:second", "--imports"]).await?;
    acme.json(&["import", &full, "east"]).await?;
    for seed in 6..9 {
        let changed = flock_of(lab.dir(), "full", &noise(seed, 4 * MIB))?;
        acme.json(&["import", &changed, "east", "--update"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_flood_of_requests_is_refused_and_locks_no_other_role_out() -> Result<()> {
    let lab = &small_lab().await?;
    let (admin, _) = credential(lab, "boss", &["--role", "admin", "--project", "acme"]).await?;
    let (ops, config) =
        credential(lab, "ops", &["--role", "operator", "--project", "acme"]).await?;
    ops.json(&["import", &flock_of(lab.dir(), "shop", &[1; 4096])?, "east"]).await?;
    ops.json(&["rm", "east:shop", "--yes"]).await?;

    let client = config.client("east")?;
    let flood = stream::iter(0..50_000).map(|_| client.post::<Value>("/v1/gc", &api::Empty {}));
    let forbidden = flood.buffer_unordered(64).take_while(|answer| {
        std::future::ready(answer.as_ref().is_err_and(|error| error.code() == api::Code::Forbidden))
    });
    let taken = forbidden.count().await;
    assert!((9_900..50_000).contains(&taken), "{taken} requests were taken");
    says(&ops.fails(&["stop", "east:shop"]).await?, &["operator credentials", "audit log"]);
    ops.json(&["ls", "east"]).await?;

    let found = admin.json(&["audit", "east", "remove"]).await?["entries"].clone();
    assert_eq!((&found[0]["credential"], &found[0]["role"]), (&json!("ops"), &json!("operator")));
    admin.json(&["credential", "revoke", "east", "ops"]).await.map(drop)
}

#[tokio::test]
async fn a_destination_refuses_before_guests_stop_or_not_at_all() -> Result<()> {
    let lab = &small_lab().await?;
    import(lab, "shop").await?;
    run(lab, "launch east:shop --disks-only").await?;
    let uris = served(lab, "show east:shop").await?;
    for (limit, name) in
        [("disk", "disk size"), ("snapshots", "snapshots"), ("jobs", "jobs"), ("cpus", "CPUs")]
    {
        run(lab, format!("project set west default --{limit} 0")).await?;
        let commands = if limit == "cpus" { &["move"][..] } else { &["move", "copy"] };
        for (command, option) in commands.iter().flat_map(|it| [(it, ""), (it, " --dry-run")]) {
            let cause = format!("quota at site west on {name}");
            refused(lab, format!("{command} east:shop west{option}"), &cause).await?;
        }
        run(lab, format!("project set west default --{limit} none")).await?;
    }
    assert_eq!(served(lab, "show east:shop").await?, uris, "it was never stopped");

    // A failed move leaves the snapshot that it was sending, which the next one counts.
    run(lab, "project set west default --cpus 0").await?;
    run(lab, "project set east default --snapshots 0").await?;
    for cause in ["at site west on CPUs", "at site east on snapshots"] {
        refused(lab, "move east:shop west --when complete", cause).await?;
    }
    run(lab, "project set east default --snapshots none").await?;

    // With its queue held, the move has been admitted and waits.
    run(lab, "project set west default --cpus 1").await?;
    run(lab, "project set east default --jobs 1").await?;
    run(lab, "job limits west --copies 0").await?;
    let job = detach(lab, "move east:shop west --when complete").await?;
    until("the offer", PATIENCE, async || {
        ensure!(usage(lab, "west").await?["cpus"] == 1, "no room is kept yet");
        Ok(())
    })
    .await?;
    let other = flock_of(lab.dir(), "other", &[1; 4096])?;
    refused(lab, format!("import {other} west"), "CPUs (1 of 1 used").await?;
    refused(lab, "copy east:shop west", "at site east on jobs").await?;
    for site in ["east", "west"] {
        run(lab, format!("project set {site} default --disk 0 --cpus 0 --snapshots 0 --jobs 0"))
            .await?;
    }
    run(lab, "job limits west --copies 1").await?;
    finish(lab, &job).await?;
    assert_eq!(state(lab, "west:shop").await?, "running");

    // A promotion needs room. The fence that follows saves its writes with none.
    let uri = &served(lab, "show west:shop").await?[0];
    user::run(lab.dir(), &format!("qemu-img bench -w -c 1 --pattern 7 -f raw {uri}"))?;
    refused(lab, "promote east:shop --force", "CPUs").await?;
    run(lab, "project set east default --cpus 1").await?;
    run(lab, "promote east:shop --force").await?;
    until("the fence", PATIENCE, async || {
        let names = snapshots(lab, "west:shop").await?;
        ensure!(names.iter().any(|name| name.starts_with("fenced")), "west has {names:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_disk_limit_slows_a_running_disk_and_outlives_its_agent() -> Result<()> {
    let lab = &small_lab().await?;
    import(lab, "shop").await?;
    let vms = run(lab, "launch east:shop --disks-only").await?["vms"].clone();
    let (host, uri) = (field(&vms[0], "host"), field(&vms[0]["disks"][0], "nbd_uri"));
    // Only lower bounds, which a slow machine cannot break.
    let slowed = async |options: &str| {
        until("the limit", PATIENCE, async || {
            let began = Instant::now();
            user::run(lab.dir(), &format!("qemu-img bench -d 16 {options} -f raw {uri}"))?;
            ensure!(began.elapsed().as_secs_f64() > 1.8, "it took {:?}", began.elapsed());
            Ok(())
        })
        .await
    };
    run(lab, "project set east default --disk-iops 50").await?;
    slowed("-c 100 -s 4096").await?;
    run(lab, "project set east default --disk-iops none --disk-throughput 1MiB").await?;
    lab.kill(&host)?;
    lab.start(&host).await?;
    slowed("-c 32 -s 65536 -w").await
}

#[tokio::test]
async fn the_audit_log_says_who_did_what_and_keeps_to_each_project() -> Result<()> {
    let lab = &small_lab().await?;
    let (acme, config) = credential(lab, "ops", &["--role", "admin", "--project", "acme"]).await?;
    import(lab, "private").await?;
    acme.json(&["import", &flock_of(lab.dir(), "shop", &[1; 4096])?, "east"]).await?;
    acme.json(&["snapshot", "east:shop@monday"]).await?;
    says(&acme.fails(&["project", "set", "east", "acme", "--cpus", "9"]).await?, &["site admin"]);
    let listed = acme.json(&["project", "ls", "east"]).await?["projects"].clone();
    assert_eq!((listed.as_array().map(Vec::len), &listed[0]["flocks"]), (Some(1), &json!(1)));
    acme.json(&["rm", "east:shop@monday", "--yes"]).await?;
    until("the outcomes", PATIENCE, async || {
        ensure!(run(lab, "audit east unknown").await?["entries"] == json!([]), "some lack one");
        Ok(())
    })
    .await?;

    let nodes = lab.nodes(lab::emulator::Side::East, lab::Role::Link);
    nodes.iter().try_for_each(|node| lab.kill(node))?;
    join_all(nodes.iter().map(|node| lab.start(node))).await.into_iter().collect::<Result<()>>()?;
    let found = async |search: &str| {
        let entries = run(lab, format!("audit east {search}")).await?["entries"].clone();
        let line =
            |entry| ["credential", "path", "details", "outcome"].map(|key| field(entry, key));
        anyhow::Ok(Vec::from_iter(
            entries.as_array().into_iter().flatten().map(|it| line(it).join(" ")),
        ))
    };
    let removal = "ops /v1/flocks/shop/remove snapshot=monday ok";
    assert_eq!(
        found("monday").await?,
        ["ops /v1/flocks/shop/snapshot snapshot=monday ok", removal]
    );
    assert_eq!(found("--credential ops --since 1h --limit 1").await?, [removal]);
    assert_eq!(found("forbidden").await?, ["ops /v1/projects/acme cpus=9 forbidden"]);
    assert_eq!(found("credentials").await?, ["admin /v1/credentials name=ops role=admin ok"]);

    assert_eq!(found("acme remove --since 2020-01-31").await?, [removal]);
    import(lab, "café").await?;
    run(lab, "snapshot east:café@月曜").await?;
    says(&found("café 月曜").await?[0], &["/v1/flocks/café/snapshot snapshot=月曜"]);

    let (all, own) = (run(lab, "audit east").await?, acme.json(&["audit", "east"]).await?);
    assert!(all.to_string().contains("private") && !own.to_string().contains("private"));
    says(&own.to_string(), &["monday", "127.0.0.1"]);
    assert!(!all.to_string().contains(&config.access("east")?.token));
    Ok(())
}
