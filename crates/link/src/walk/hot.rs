//! Brings what the guests have lately used most, hottest first, ahead of the sweep.

use std::cmp::Reverse;
use std::ops::Range;

use format::profile::Heat;
use futures::future::try_join_all;
use futures::{TryStreamExt, stream};

use crate::LinkError;
use crate::calls::Part;
use crate::plan::Planned;
use crate::walk::Entry;
use crate::walk::team::Team;

/// Enough that a node never falls back on the sweep while it learns what its next task lacks.
const TASKS_PER_NODE: usize = 16;
const TASK_BYTES_MAX: u64 = 32 << 20;
/// Each range may need a leaf of its own, which the link node holds in memory.
const TASK_RANGES_MAX: usize = 256;

pub async fn bring(team: &Team, disks: &[Entry]) -> Result<(), LinkError> {
    let profiles = disks.iter().map(|(_, profile)| super::profile::load(team, *profile));
    let profiles = try_join_all(Vec::from_iter(profiles)).await?;
    let mut levels = Vec::new();
    for (&(Planned { disk, .. }, _), profile) in disks.iter().zip(&profiles) {
        let mut hottest = profile.heat.hot_levels(disk.root.data_bytes());
        // All that differs from a basis has been used once, by the write. That is the sweep's work.
        hottest.retain(|(level, _)| *level > 1 || disk.basis.is_none());
        levels
            .extend(hottest.into_iter().map(|(level, bytes)| (level, bytes, disk, &profile.heat)));
    }
    levels.sort_by_key(|(level, ..)| Reverse(*level));
    let at_once = TASKS_PER_NODE * team.size().await?;
    // Even a little hot data goes to every node, or the others would fill the link with the sweep.
    let all_bytes: u64 = levels.iter().map(|(_, bytes, ..)| bytes).sum();
    let task_bytes = (all_bytes / (4 * at_once as u64)).min(TASK_BYTES_MAX);
    let mut parts = Vec::new();
    for (level, _, disk, heat) in levels {
        let tasks = tasks(heat, level, task_bytes).into_iter();
        parts.extend(tasks.map(|ranges| Ok(Part::Ranges(disk, ranges))));
    }
    let run = |part| async { team.run(part).await.map(drop) };
    stream::iter(parts).try_for_each_concurrent(at_once, run).await
}

/// Cuts one level into tasks of about `bytes`.
fn tasks(heat: &Heat, level: u8, bytes: u64) -> Vec<Vec<Range<u64>>> {
    let (mut tasks, mut room) = (Vec::<Vec<Range<u64>>>::new(), 0u64);
    for cell in heat.cells_at(level) {
        if room == 0 || tasks.last().is_some_and(|task| task.len() == TASK_RANGES_MAX) {
            tasks.push(Vec::new());
            room = bytes;
        }
        room = room.saturating_sub(cell.end - cell.start);
        let task = tasks.last_mut().expect("pushed above");
        match task.last_mut().filter(|last| last.end == cell.start) {
            Some(last) => last.end = cell.end,
            None => task.push(cell),
        }
    }
    tasks
}
