//! Served disks, as qemu-img and libnbd's tools see them.

use anyhow::ensure;
use lab::harness::{Lab, nbd_uris, text};
use rand::Rng;
use serde_json::Value;
use tokio::process::Command;

use crate::user::{first_disk, flock_of, noise, small_lab};

const MIB: usize = 1 << 20;

async fn run(program: &str, args: &[&str]) -> anyhow::Result<Vec<u8>> {
    let output = Command::new(program).args(args).output().await?;
    let said = [&output.stdout[..output.stdout.len().min(500)], &output.stderr].concat();
    ensure!(output.status.success(), "{program} {args:?}: {}", String::from_utf8_lossy(&said));
    Ok(output.stdout)
}

/// 40 MiB and a sector, with random bytes in every `period`th MiB and zeros between.
fn image(period: usize) -> Vec<u8> {
    let mut bytes = vec![0; 40 * MIB + 512];
    bytes.chunks_mut(MIB).step_by(period).for_each(|part| rand::rng().fill_bytes(part));
    bytes
}

#[tokio::test]
async fn other_peoples_clients_read_and_write_served_disks() -> anyhow::Result<()> {
    let options = ["--nodes", "3", "--hosts", "1", "--link", "100mbit"];
    let lab = Lab::up(env!("CARGO_BIN_EXE_flockshift"), &options).await?;
    let [first, second, file] =
        ["first.raw", "second.raw", "flock.toml"].map(|name| lab.dir().join(name));
    let (first, second) = (text(&first), text(&second));
    std::fs::write(first, image(4))?;
    std::fs::write(second, image(3))?;
    let long = "é".repeat(60);
    let vm =
        format!("[[vm]]\nname = '{long}'\ndisks = [{{ name = '{long}', image = 'first.raw' }}]");
    std::fs::write(&file, format!("name = 'tools'\n{vm}"))?;
    lab.json(&["import", text(&file), "east"]).await?;
    let uri = &nbd_uris(&lab.json(&["launch", "east:tools", "--disks-only"]).await?)?.remove(0);

    let info: Value = serde_json::from_slice(&run("nbdinfo", &["--json", uri]).await?)?;
    assert_eq!(info["exports"][0]["export-size"], 40 * MIB + 512);
    for ability in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
        assert_eq!(info["exports"][0][ability], true, "{ability}");
    }
    let totals: Value =
        serde_json::from_slice(&run("nbdinfo", &["--map", "--totals", "--json", uri]).await?)?;
    assert_eq!(
        (&totals[1]["description"], &totals[1]["size"]),
        (&"hole,zero".into(), &(30 * MIB).into())
    );
    run("qemu-img", &["compare", "-f", "raw", "-F", "raw", first, uri]).await?;
    run("nbdcopy", &["--flush", second, uri]).await?;
    run("qemu-img", &["compare", "-f", "raw", "-F", "raw", second, uri]).await?;

    lab.json(&["stop", "east:tools"]).await?;
    let again = nbd_uris(&lab.json(&["launch", "east:tools", "--disks-only"]).await?)?;
    run("qemu-img", &["compare", "-f", "raw", "-F", "raw", second, &again[0]]).await?;
    let refusal = run("qemu-img", &["info", uri]).await.unwrap_err();
    assert!(refusal.to_string().contains("`show` gives the present URI"), "{refusal}");

    // nbdcopy skips what block status calls zero, so this also shows that data which has not
    // arrived is never reported as a hole.
    let moved = lab.json(&["move", "east:tools", "west", "--disks-only"]).await?;
    let copy = lab.dir().join("copy.raw");
    run("nbdcopy", &[&nbd_uris(&moved)?[0], text(&copy)]).await?;
    assert!(std::fs::read(copy)? == std::fs::read(second)?);
    Ok(())
}

#[tokio::test]
async fn zeroing_works_though_no_space_can_be_set_aside() -> anyhow::Result<()> {
    let (lab, mut disk) = (&small_lab().await?, image(1));
    lab.json(&["import", &flock_of(lab.dir(), "full", &disk)?, "east"]).await?;
    let uri = &nbd_uris(&lab.json(&["launch", "east:full", "--disks-only"]).await?)?[0];

    // Without -u this is a guest's request to zero and not unmap, for which QEMU sends NO_HOLE.
    run("qemu-io", &["-f", "raw", uri, "-c", "write -z 512 35M"]).await?;
    disk[512..][..35 * MIB].fill(0);
    assert!(run("nbdcopy", &[uri, "-"]).await? == disk);

    let sparse = lab.dir().join("sparse.raw");
    for (period, least_hole) in [(2, "4k"), (3, "0")] {
        std::fs::write(&sparse, image(period))?;
        let convert = ["convert", "-n", "-f", "raw", "-O", "raw", "-S", least_hole];
        run("qemu-img", &[&convert[..], &[text(&sparse), uri]].concat()).await?;
        run("qemu-img", &["compare", "-f", "raw", "-F", "raw", text(&sparse), uri]).await?;
    }
    disk = std::fs::read(&sparse)?;
    std::fs::File::create(&sparse)?.set_len(MIB as u64)?;
    run("nbdcopy", &["--allocated", text(&sparse), uri]).await?;
    disk[..MIB].fill(0);
    assert!(run("nbdcopy", &[uri, "-"]).await? == disk);
    Ok(())
}

#[tokio::test]
async fn qemu_writes_the_last_sector_of_a_disk_of_an_odd_length() -> anyhow::Result<()> {
    let (lab, mut disk) = (&small_lab().await?, noise(1, 1_000_000));
    lab.json(&["import", &flock_of(lab.dir(), "odd", &disk)?, "east"]).await?;
    let uri = &nbd_uris(&lab.json(&["launch", "east:odd", "--disks-only"]).await?)?[0];
    assert_eq!(nbd::Client::connect(uri).await?.size(), 1_000_000);
    let commands = ["-c", "write -P 7 999936 512", "-c", "read -P 7 999936 512"];
    run("qemu-io", &[&["-f", "raw", uri], &commands[..]].concat()).await?;
    disk.splice(999_936.., [7; 512]);

    let moved = lab.json(&["move", "east:odd", "west", "--when", "complete"]).await?;
    assert!(nbd::Client::connect(&nbd_uris(&moved)?[0]).await?.read(0, disk.len()).await? == disk);
    assert!(first_disk(lab, lab.dir(), "west:odd").await? == disk);
    Ok(())
}
