//! Every command sees the writes that lie over a map's leaves.

use anyhow::{Result, ensure};
use lab::harness::text;
use lab::synthetic::rng;
use rand::{Rng, RngExt};

use crate::flock_support::{cluster, collect, number, run, served};

const SIZE: usize = 200 << 20;

#[tokio::test]
async fn scattered_writes_are_collected_copied_verified_and_exported() -> Result<()> {
    let (lab, mut rng, mut model) = (&cluster(&[]).await?, rng(&[1]), vec![0; SIZE]);
    // Some spans have leaves and others none, before, between and after them.
    rng.fill_bytes(&mut model[8 << 20..16 << 20]);
    rng.fill_bytes(&mut model[100 << 20..105 << 20]);
    std::fs::write(lab.dir().join("disk.raw"), &model)?;
    let (file, vm) =
        (lab.dir().join("one.toml"), "name = 'vm'\ndisks = [{ name = 'd', image = 'disk.raw' }]");
    std::fs::write(&file, format!("name = 'one'\n[[vm]]\n{vm}\n"))?;
    lab.json(&["import", text(&file), "east"]).await?;
    run(lab, "copy east:one west").await?;
    let disk = nbd::Client::connect(&served(lab, "launch east:one --disks-only").await?[0]).await?;
    for night in 0..2 {
        for _ in 0..200 {
            let offset = rng.random_range(0..SIZE - 4096) / 512 * 512;
            let part = &mut model[offset..offset + 4096];
            if rng.random_bool(0.8) {
                rng.fill_bytes(part)
            } else {
                part.fill(0)
            }
            disk.write(offset as u64, part.to_vec().into(), false).await?;
        }
        run(lab, format!("snapshot east:one@night{night}")).await?;
    }
    drop(disk);
    run(lab, "stop east:one").await?;
    run(lab, "prune east:one --keep-last 1").await?;
    collect(lab, "east").await?;
    let estimate = run(lab, "copy east:one@night1 west --dry-run").await?;
    let before = lab.link_bytes().await?;
    run(lab, "copy east:one@night1 west").await?;
    let sent = lab.link_bytes().await? - before;
    ensure!(
        number(&estimate, "link_bytes").abs_diff(sent) < sent / 2,
        "{estimate}, and {sent} crossed"
    );
    for site in ["east", "west"] {
        ensure!(run(lab, format!("verify {site}:one@night1")).await?["ok"] == true);
        let out = lab.dir().join(format!("out-{site}"));
        lab.json(&["export", &format!("{site}:one@night1"), text(&out)]).await?;
        ensure!(std::fs::read(out.join("vm/d.raw"))? == model, "{site} exported other bytes");
    }
    Ok(())
}
