//! A whole site on a file system that something else has filled to its last byte.

use std::io::Write;

use anyhow::Result;
use lab::emulator::Side;
use lab::harness::PATIENCE;
use lab::wait::until;

use crate::flock_support::*;

#[tokio::test]
#[ignore = "fills the temporary folder's file system; scripts/test-full-disk.sh runs it"]
async fn a_site_with_no_space_refuses_writes_and_still_reads_deletes_and_collects() -> Result<()> {
    let disk = rustix::fs::statvfs(std::env::temp_dir())?;
    assert!(disk.f_blocks * disk.f_frsize <= 1 << 30, "TMPDIR is not a small file system");
    let lab = &cluster(&[]).await?;
    let (kept, doomed, new) = (sample(1, 4, 1), sample(2, 96, 1), sample(3, 4, 1));
    let uris = serve_at_east(lab, &kept).await?;
    doomed.import(lab, "east", &[]).await?;
    let guest = nbd::Client::connect(&uris[0]).await?;
    lab.healthy(Side::East).await?;

    let mut filler = tempfile::tempfile()?;
    while filler.write_all(&[1; 4096]).is_ok() {}
    let refusal = guest.write(0, vec![7; 4096].into(), true).await.unwrap_err();
    assert!(refusal.to_string().contains("No space left"), "{refusal}");
    check_others(&kept, &uris).await?;
    refused(lab, "snapshot east:flock1", "full").await?;

    let before = number(&run(lab, "status east").await?, "stored_bytes");
    run(lab, "rm east:flock2 --yes").await?;
    collect(lab, "east").await?;
    assert!(number(&run(lab, "status east").await?, "stored_bytes") < before / 4);

    drop(filler);
    until("a write", PATIENCE, async || Ok(guest.write(0, vec![8; 4096].into(), true).await?))
        .await?;
    new.import(lab, "east", &[]).await?;
    run(lab, "stop east:flock1 --force").await?;
    let uris = served(lab, "launch east:flock1 --disks-only").await?;
    assert_eq!(nbd::Client::connect(&uris[0]).await?.read(0, 4096).await?, vec![8; 4096]);
    check_others(&kept, &uris).await?;
    lab.healthy(Side::East).await
}
