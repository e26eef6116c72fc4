//! A guest that writes at a steady rate until its disk is taken away, and the count of what was kept.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use nbd::{Client, ClientError};

const READS_IN_FLIGHT: usize = 16;

/// Returns how many of the writes were acknowledged before one failed.
pub async fn write_until_refused(
    disk: &Client,
    writes: impl Iterator<Item = (u64, Vec<u8>)>,
    per_second: u32,
) -> u64 {
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / per_second);
    let mut acknowledged = 0;
    for (offset, bytes) in writes {
        ticks.tick().await;
        if disk.write(offset, bytes.into(), false).await.is_err() {
            break;
        }
        acknowledged += 1;
    }
    acknowledged
}

/// How many of the writes the disk holds, up to the first that it lacks.
pub async fn count_kept(
    disk: &Client,
    writes: impl Iterator<Item = (u64, Vec<u8>)>,
) -> Result<u64, ClientError> {
    let is_kept = async |(offset, bytes): (u64, Vec<u8>)| {
        disk.read(offset, bytes.len()).await.map(|found| found == bytes)
    };
    let (mut answers, mut kept) = (stream::iter(writes).map(is_kept).buffered(READS_IN_FLIGHT), 0);
    while answers.try_next().await? == Some(true) {
        kept += 1;
    }
    Ok(kept)
}
