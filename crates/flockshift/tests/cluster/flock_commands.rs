//! The commands that stay within one site, through the real binary.

use crate::flock_support::*;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use lab::emulator::Side;
use lab::harness::nbd_uris;

#[tokio::test]
async fn snapshots_clones_and_restores_keep_their_own_bytes() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [one, two, three] = [1, 2, 3].map(|night| sample(1, 8, night));
    let uris = serve_at_east(lab, &one).await?;
    one.check(&uris).await?;
    two.write_changes(&one, &uris).await?;
    assert_eq!(run(lab, "snapshot east:flock1@s2").await?["snapshot"], "s2");
    refused(lab, "snapshot east:flock1@s2", "already has a snapshot").await?;
    three.write_changes(&two, &uris).await?;

    refused(lab, "restore east:flock1@s1", "is running").await?;
    refused(lab, "rm east:flock1 --yes", "is running").await?;
    refused(lab, "launch east:flock1", "other options").await?;
    three.check(&served(lab, "launch east:flock1 --as now --disks-only").await?).await?;
    refused(lab, "launch east:flock1@s1 --as now --disks-only", "already has a flock").await?;
    check_snapshot(lab, "east", "s1", &one).await?;
    check_snapshot(lab, "east", "s2", &two).await?;

    run(lab, "stop east:flock1").await?;
    refused(lab, "launch east:flock1@s1 --disks-only", "--as").await?;
    let saved = field(&run(lab, "restore east:flock1@s1").await?, "saved_as");
    let relaunched = served(lab, "launch east:flock1@s1 --disks-only").await?;
    one.check(&relaunched).await?;
    for old in &uris {
        let refusal = nbd::Client::connect(old).await.err().map(|error| error.to_string());
        assert!(refusal.is_some_and(|it| it.contains("`show` gives the present URI")));
    }
    check_snapshot(lab, "east", &saved, &three).await?;
    refused(lab, "restore east:nothing@s1", "no flock named nothing").await
}

#[tokio::test]
async fn an_update_adds_a_snapshot_and_keeps_what_it_replaces() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [one, two, three] = [1, 2, 3].map(|night| sample(1, 8, night));
    let error = async |options| one.import(lab, "east", options).await.unwrap_err().to_string();
    assert!(error(&["--update"]).await.contains("no flock named"));
    two.write_changes(&one, &serve_at_east(lab, &one).await?).await?;
    assert!(error(&[]).await.contains("--update"));
    assert!(error(&["--update"]).await.contains("is running"));
    run(lab, "stop east:flock1").await?;

    three.import(lab, "east", &["--update", "--snapshot", "s3"]).await?;
    let [s1, saved, s3] = snapshots(lab, "east:flock1").await?.try_into().unwrap();
    assert_eq!([s1, s3], ["s1", "s3"]);
    check_snapshot(lab, "east", &saved, &two).await?;
    three.check(&served(lab, "launch east:flock1 --disks-only").await?).await
}

#[tokio::test]
async fn stop_pulls_the_plug_only_when_forced() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let uris = serve_at_east(lab, &sample(1, 4, 1)).await?;
    let guest = Counter::start(&uris[0]).await?;
    refused(lab, "stop east:flock1", "still connected").await?;
    refused(lab, "move east:flock1 west --disks-only", "still connected").await?;
    assert!(guest.is_writing());
    assert_eq!(state(lab, "east:flock1").await?, "running");

    run(lab, "stop east:flock1 --force").await?;
    assert_eq!(state(lab, "east:flock1").await?, "stopped");
    run(lab, "stop east:flock1").await?;
    guest.check_fenced(&served(lab, "launch east:flock1 --disks-only").await?[0]).await
}

#[tokio::test]
async fn a_vm_whose_host_is_gone_launches_on_another() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [one, two] = [1, 2].map(|night| sample(1, 8, night));
    two.write_changes(&one, &serve_at_east(lab, &one).await?).await?;
    let lost = field(&run(lab, "show east:flock1").await?["vms"][0], "host");
    lab.kill(&lost)?;
    refused(lab, "snapshot east:flock1", &lost).await?;
    refused(lab, "stop east:flock1 --timeout 1", "--force").await?;

    let launched = run(lab, "launch east:flock1 --disks-only").await?;
    assert_ne!(launched["vms"][0]["host"], lost);
    two.check(&nbd_uris(&launched)?).await?;
    assert_eq!(snapshots(lab, "east:flock1").await?, ["s1"]);
    Ok(())
}

#[tokio::test]
async fn deleting_everything_gives_the_space_back() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flock = sample(1, 8, 1);
    flock.import(lab, "east", &["--snapshot", "s1"]).await?;
    for name in ["s2", "s3", "s4"] {
        run(lab, format!("snapshot east:flock1@{name}")).await?;
    }
    lab.healthy(Side::East).await?;
    let verified = run(lab, "verify east:flock1@s1").await?;
    assert_eq!((&verified["ok"], number(&verified, "copies_min")), (&true.into(), 3));
    assert!(number(&verified, "bytes") > flock.data_bytes() / 3, "{verified}");

    assert_eq!(run(lab, "prune east:flock1 --keep-last 1 --dry-run").await?["kept"][0], "s4");
    run(lab, "prune east:flock1 --keep-last 2 --keep-daily 1").await?;
    run(lab, "rm east:flock1@s4 --yes").await?;
    assert_eq!(snapshots(lab, "east:flock1").await?, ["s3"]);
    refused(lab, "verify east:flock1@s1", "no snapshot named s1").await?;

    let clone = served(lab, "launch east:flock1@s3 --as kept --disks-only").await?;
    run(lab, "rm east:flock1 --yes").await?;
    assert_eq!(flock_names(lab, "east").await?, ["kept"]);
    let collect = async || -> Result<u64> {
        collect(lab, "east").await?;
        Ok(number(&run(lab, "status east").await?, "stored_bytes"))
    };
    assert!(collect().await? > 0);
    flock.check(&clone).await?;
    run(lab, "stop east:kept").await?;
    run(lab, "rm east:kept --yes").await?;
    assert_eq!(collect().await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_late_copy_of_a_refused_request_does_not_act() -> Result<()> {
    let lab = &cluster(&[]).await?;
    serve_at_east(lab, &sample(1, 1, 1)).await?;
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    let copy = async |action: &str, snapshot: Option<&str>| {
        let body = serde_json::json!({ "snapshot": snapshot, "request_id": action });
        let path = format!("/v1/flocks/flock1/{action}");
        let refusal = east.post::<serde_json::Value>(&path, &body).await.expect_err("it acted");
        assert!(refusal.to_string().contains("is running"), "{refusal}");
    };
    tokio::join!(copy("remove", None), copy("restore", Some("s1")));
    refused(lab, "rm east:flock1 --yes --request-id mine", "is running").await?;
    run(lab, "stop east:flock1").await?;
    tokio::join!(copy("remove", None), copy("restore", Some("s1")));
    assert_eq!(snapshots(lab, "east:flock1").await?, ["s1"]);
    // A new command is no copy of an earlier one.
    run(lab, "rm east:flock1 --yes --request-id mine").await.map(drop)
}

#[tokio::test]
async fn a_repeated_request_does_not_act_twice() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flock = sample(1, 4, 1);
    let import = async || flock.import(lab, "east", &["--request-id", "import"]).await;
    let first = field(&import().await?, "snapshot");
    assert_eq!(import().await?["snapshot"], first);

    let commands = [
        ("snapshot east:flock1".into(), "snapshot"),
        (format!("restore east:flock1@{first}"), "saved_as"),
        ("launch east:flock1 --as twin --disks-only".into(), "vms"),
        ("stop east:twin".into(), "flock"),
        ("rm east:twin --yes".into(), "flock"),
        ("copy east:flock1 west".into(), "job"),
        ("move east:flock1 west --disks-only".into(), "job"),
    ];
    for (id, (command, answer)) in commands.iter().enumerate() {
        let command = format!("{command} --request-id {id}");
        let (one, other) = tokio::try_join!(run(lab, &command), run(lab, &command))?;
        assert!(!one[answer].is_null(), "{command}: {one}");
        assert_eq!(
            [&other[answer], &run(lab, &command).await?[answer]],
            [&one[answer]; 2],
            "{command}"
        );
    }
    // The import's, the snapshot, what the restore replaced, the copy's and the move's.
    assert_eq!(snapshots(lab, "east:flock1").await?.len(), 5);
    refused(lab, "snapshot east:flock1@other --request-id 0", "different request").await
}

#[tokio::test]
async fn verify_counts_copies_and_names_a_damaged_disk() -> Result<()> {
    let lab = &cluster(&[]).await?;
    sample(1, 8, 1).import(lab, "east", &["--snapshot", "s1"]).await?;
    lab.healthy(Side::East).await?;
    let nodes = lab.nodes(Side::East, lab::Role::Storage);
    lab.kill(&nodes[0])?;
    let verified = run(lab, "verify east:flock1@s1").await?;
    assert_eq!((&verified["ok"], number(&verified, "copies_min")), (&true.into(), 2));

    lab.start(&nodes[0]).await?;
    lab.healthy(Side::East).await?;
    for node in &nodes {
        for pack in std::fs::read_dir(lab.node(node)?.data_dir.join("store/packs"))? {
            let pack = std::fs::OpenOptions::new().write(true).open(pack?.path())?;
            pack.write_all_at(&vec![0; pack.metadata()?.len() as usize], 0)?;
        }
    }
    let output = lab.output(&["verify", "east:flock1@s1", "--json"]).await?;
    let verified: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!((output.status.code(), &verified["ok"]), (Some(1), &false.into()), "{verified}");
    assert_eq!(verified["damaged"], serde_json::json!(["vm0/root", "vm1/root"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_refuses_a_map_that_gives_a_wrong_length_for_a_good_chunk() -> Result<()> {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Snapshot(serde_json::Value);
    impl catalog::Record for Snapshot {
        const TABLE: &str = "snapshot";
    }
    let (lab, disk) = (crate::user::small_lab().await?, crate::user::noise(1, 4096));
    let file = crate::user::flock_of(lab.dir(), "odd", &disk)?;
    lab.json(&["import", &file, "east", "--snapshot", "s"]).await?;
    run(&lab, "verify east:odd@s").await?;

    // No client can store such a map now, so it is put in the place of the right one.
    let (site, mut leaf) =
        (crate::flock_support::inside(&lab, "east-1")?, format::Leaf::cut(disk.into()).0);
    let right = leaf.encode().unwrap().0.page.to_string();
    leaf.extents[0].chunk_blocks = 32;
    let wrong = leaf.encode().unwrap().1;
    site.put(vec![wrong.clone()], 1).await?;
    let (key, Snapshot(contents)) = site.catalog().list("").await?.remove(0);
    let contents = contents.to_string().replace(&right, &wrong.id().to_string());
    site.catalog().put(&key, &Snapshot(contents.parse()?)).await?;
    refused(&lab, "verify east:odd@s", "does not fit its chunks").await.map(drop)
}
