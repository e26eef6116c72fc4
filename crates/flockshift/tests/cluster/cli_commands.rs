//! The command line's own promises: exit codes, one JSON document, failover and its manual.

use std::fs;
use std::path::Path;

use anyhow::Result;
use lab::Role;
use lab::client::Cli;
use lab::emulator::Side;
use lab::harness::{Lab, text};
use serde_json::{Value, json};

use crate::user::{BINARY, MIB, first_disk, flock_of, noise, run, says, small_lab};

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

#[test]
fn the_checked_in_references_are_up_to_date() -> Result<()> {
    let docs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
    for (command, file) in [("openapi", "openapi.json"), ("reference", "commands.md")] {
        let fresh = std::process::Command::new(BINARY).arg(command).output()?.stdout;
        assert!(fresh == fs::read(docs.join(file))?, "run `flockshift {command} > docs/{file}`");
    }
    Ok(())
}

#[tokio::test]
async fn wrong_usage_exits_with_two_and_failure_with_one() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cli = Cli::new(BINARY.into(), dir.path().join("absent.toml"));
    for line in [
        "fly",
        "show shop",
        "show east:a/b",
        "restore east:shop",
        "move east:shop@old west",
        "move east:shop west --when soon",
        "promote shop@s",
        "prune east:shop",
        "rm east:shop",
        "job wait x --timeout never",
        "link cap east west fast",
    ] {
        assert_eq!(cli.output(&words(line)).await?.status.code(), Some(2), "{line}");
        let output = cli.output(&words(&format!("{line} --json"))).await?;
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout)?["code"], "invalid", "{line}");
    }
    let output = cli.output(&["ls", "east", "--json"]).await?;
    assert_eq!(output.status.code(), Some(1));
    let document: Value = serde_json::from_slice(&output.stdout)?;
    says(document["error"].as_str().unwrap_or(""), &["absent.toml", "--config"]);

    says(
        cli.json(&["completions", "bash"]).await?["script"].as_str().unwrap_or(""),
        &["--disks-only"],
    );
    cli.json(&["man", text(dir.path())]).await?;
    says(&fs::read_to_string(dir.path().join("flockshift-job-wait.1"))?, &["timeout"]);
    Ok(())
}

#[tokio::test]
async fn every_command_prints_for_people_and_a_repeat_does_not_act_twice() -> Result<()> {
    let lab = small_lab().await?;
    let bytes = noise(1, 5 * MIB);
    let import = format!("import {} east --snapshot one", flock_of(lab.dir(), "shop", &bytes)?);
    for (n, (line, expected)) in [
        (import.as_str(), "east:shop@one"),
        ("snapshot east:shop@two", "east:shop@two"),
        ("restore east:shop@one", "Restored"),
        ("verify east:shop@one", "is whole"),
        ("copy east:shop@one west --dry-run", "5.2 MB"),
        ("copy east:shop@one west", "done"),
        ("launch west:shop@one --as clone --disks-only", "nbd+unix://"),
        ("ls west", "clone"),
        ("stop west:clone", "Stopped"),
        ("rm west:clone --yes", "Deleted"),
        ("ls east:shop", "two"),
        ("move east:shop west --disks-only", "nbd+unix://"),
        ("show west:shop", "at home in west"),
        ("job ls", "move"),
        ("job limits east --moves 7", "7 moves"),
        ("link cap east west 50mbit", "50 Mbit/s"),
        ("site pair east west", "Paired"),
        ("status west", "capped at 50 Mbit/s"),
        ("gc east", "Freed"),
        ("node maintenance east east-2 on", "in maintenance"),
        ("node ls east", "maintenance, up"),
        ("credential create east ci --role operator", "fs1_"),
        ("credential revoke east ci", "Revoked"),
    ]
    .into_iter()
    .enumerate()
    {
        for _ in 0..2 {
            let output = lab.output(&words(&format!("{line} --request-id r{n}"))).await?;
            assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
            says(&String::from_utf8(output.stdout)?, &[expected]);
        }
    }
    let jobs = lab.json(&["job", "ls"]).await?;
    let sent = jobs["jobs"].as_array().into_iter().flatten().filter(|job| job["to"] == "west");
    assert_eq!(sent.count(), 2);
    assert!(first_disk(&lab, lab.dir(), "west:shop@one").await? == bytes);

    lab.json(&words("link cap east west off")).await?;
    lab.json(&words("link cap east west 50mbit --request-id r15")).await?;
    let paired = &lab.json(&["status", "east"]).await?["link"]["paired"];
    assert_eq!(*paired, json!([{ "site": "west", "cap_bits_per_s": null }]));
    says(&lab.fails(&words("node drain east east-3")).await?, &["join another node"]);
    Ok(())
}

#[tokio::test]
async fn commands_and_jobs_outlast_api_nodes_and_the_source_site() -> Result<()> {
    let lab = Lab::up(BINARY, &["--hosts", "0", "--rtt", "2ms"]).await?;
    lab.json(&["import", &flock_of(lab.dir(), "shop", &noise(1, 8 * MIB))?, "east"]).await?;
    lab.set_rate("1mbit").await?;
    let job = lab.json(&words("copy east:shop west --detach")).await?;
    let id = job["job"].as_str().unwrap_or("");
    says(&lab.fails(&["job", "wait", id, "--timeout", "0.2"]).await?, &[id, "still"]);

    let wait = lab.command(&["job", "wait", id]).spawn()?;
    for site in Side::BOTH {
        lab.pause(&lab.nodes(site, Role::Link)[0])?;
    }
    lab.json(&["snapshot", "east:shop@paused"]).await?;
    lab.set_rate("1gbit").await?;
    assert!(wait.wait_with_output().await?.status.success());

    for node in lab.nodes(Side::East, Role::Storage) {
        lab.kill(&node)?;
    }
    assert_eq!(lab.json(&["job", "show", id]).await?["state"], "done");
    Ok(())
}

#[tokio::test]
async fn libvirt_accepts_the_disk_xml() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    let file = flock_of(dir, "shop", &noise(1, MIB))?;
    fs::write(&file, fs::read_to_string(&file)?.replace(" },", ", sector_size = 4096 },"))?;
    lab.json(&["import", &file, "east"]).await?;
    says(&lab.fails(&["libvirt", "east:shop"]).await?, &["--disks-only"]);
    lab.json(&words("launch east:shop --disks-only")).await?;
    let xml = async |line| anyhow::Ok(String::from_utf8(lab.output(&words(line)).await?.stdout)?);
    let mut disks = xml("libvirt east:shop vm").await?;
    says(&disks, &["<reconnect delay=", "error_policy='stop' rerror_policy='stop'", "name='d0'"]);
    says(&disks, &["<serial>d0</serial>", "<blockio logical_block_size='4096'"]);
    let for_a_hook = xml("libvirt --large-sectors b --disks nbd://h:1/a nbd://h:1/b").await?;
    says(&for_a_hook, &["<serial>a</serial>\n</disk>", "<serial>b</serial>\n  <blockio"]);

    let version = run(dir, "virsh --version")?;
    let version: Vec<u32> = version.trim().split('.').map(str::parse).collect::<Result<_, _>>()?;
    if version < vec![9, 2] {
        disks = xml("libvirt east:shop vm --no-reconnect").await?;
    }
    let head = "<name>vm</name><memory>1048576</memory><os><type>hvm</type></os>";
    fs::write(
        dir.join("vm.xml"),
        format!("<domain type='kvm'>{head}<devices>{disks}</devices></domain>"),
    )?;
    run(dir, "virt-xml-validate vm.xml domain").map(drop)
}

#[tokio::test]
async fn a_copy_whose_source_is_lost_is_cancelled_at_its_destination() -> Result<()> {
    let lab = Lab::up(BINARY, &["--nodes", "3", "--hosts", "0", "--link", "1mbit"]).await?;
    lab.json(&["import", &flock_of(lab.dir(), "shop", &noise(1, 32 * MIB))?, "east"]).await?;
    let job = lab.json(&words("copy east:shop west --detach")).await?;
    let id = job["job"].as_str().unwrap_or("");
    lab::wait::until("the offer", lab::harness::PATIENCE, async || {
        anyhow::ensure!(lab.json(&words("job ls west")).await?["jobs"][0]["job"] == id);
        Ok(())
    })
    .await?;
    lab.nodes(Side::East, Role::Storage).iter().try_for_each(|node| lab.kill(node))?;
    let job = lab.json(&["job", "cancel", id]).await?;
    assert!(
        job["state"] == "unknown" && job["given_up"] == true && job["ended"].is_null(),
        "{job}"
    );
    says(&lab.fails(&words("show west:shop")).await?, &["no flock named shop"]);
    says(&lab.fails(&["job", "wait", id]).await?, &["given the job up", "site unpair"]);
    assert_eq!(lab.json(&words("site unpair west east --force")).await?["jobs"][0], id);
    says(&lab.fails(&["job", "wait", id]).await?, &["is unknown", "were unpaired"]);
    Ok(())
}
