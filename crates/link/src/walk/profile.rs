//! Brings what boots read, in the order that they read it.

use std::ops::Range;

use format::Root;
use format::profile::Profile;
use futures::{TryStreamExt, future::try_join_all, stream};
use tokio::sync::Semaphore;

use super::team::Team;
use crate::calls::Part;
use crate::client::LinkSource;
use crate::wire::Disk;
use crate::{Class, LinkError};

/// A task costs several round trips however little it lacks, so they are few and large.
const TASK_BYTES: u64 = 48 << 20;
const TASKS_PER_NODE_MAX: usize = 128;
/// A blob larger than this is no profile.
const PROFILE_BYTES_MAX: u64 = 16 << 20;

/// For [`Class::Boot`], the ranges that a launch waits for; for bulk, all of each profile.
pub async fn bring(team: &Team, disks: &[(Disk, Option<Root>)]) -> Result<(), LinkError> {
    let slots =
        &Semaphore::new(TASKS_PER_NODE_MAX * team.persist(|| team.crew.nodes()).await?.len());
    let mut each = Vec::new();
    for &(disk, profile) in disks {
        each.push(async move {
            // The top page is on its way while the profile is read.
            let top = async {
                let top = disk.root.top.filter(|_| team.order.class == Class::Boot);
                let Some(top) = top else { return Ok(0) };
                team.run(Part::Pages(disk, disk.root.level(), vec![(0, top)])).await
            };
            let (_, ranges) = tokio::try_join!(top, read(team, profile))?;
            let tasks = stream::iter(split(ranges).into_iter().map(Ok));
            tasks
                .try_for_each_concurrent(None, |ranges| async move {
                    let _slot = slots.acquire().await;
                    team.run(Part::Ranges(disk, ranges)).await.map(drop)
                })
                .await
        });
    }
    try_join_all(each).await.map(drop)
}

async fn read(team: &Team, profile: Option<Root>) -> Result<Vec<Range<u64>>, LinkError> {
    let Some(root) = profile.filter(|root| root.size <= PROFILE_BYTES_MAX) else {
        return Ok(Vec::new());
    };
    let source = LinkSource::new(team.crew.clone(), team.order.transfer.clone(), Class::Demand);
    let bytes = team.persist(|| tree::read_blob(&source, root)).await?;
    // A profile is advice. One from a later release is done without.
    Ok(match Profile::decode(&bytes) {
        Ok(profile) if team.order.class == Class::Boot => profile.boot_ranges().collect(),
        Ok(profile) => profile.ranges().collect(),
        Err(_) => Vec::new(),
    })
}

fn split(ranges: Vec<Range<u64>>) -> Vec<Vec<Range<u64>>> {
    let (mut tasks, mut room) = (Vec::<Vec<_>>::new(), 0);
    for mut range in ranges {
        while !range.is_empty() {
            if room == 0 {
                tasks.push(Vec::new());
                room = TASK_BYTES;
            }
            let length = room.min(range.end - range.start);
            tasks.last_mut().expect("pushed above").push(range.start..range.start + length);
            range.start += length;
            room -= length;
        }
    }
    tasks
}
