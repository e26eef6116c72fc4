//! Sends slightly changed disks in convoys, so that the calls follow the batches and not the disks.
//!
//! See journal/convoys.md.

use futures::{StreamExt, TryStreamExt, stream};

use super::Entry;
use super::team::Team;
use crate::LinkError;
use crate::calls::{Done, Part};
use crate::maps::SLIGHT_BYTES_MAX;
use crate::wire::Disk;

const CONVOYS_PER_NODE: usize = 16;

/// Disks that one link node has found to have changed little. It has their top pages in its cache.
pub struct Convoy {
    home: u64,
    pub entries: Vec<Entry>,
}

/// A disk that may have changed little, or a short blob such as a profile.
fn may_join((planned, _): &Entry) -> bool {
    let root = planned.disk.root;
    match planned.disk.basis {
        Some(basis) => basis.level() == root.level(),
        None => root.level() == 0 && root.data_bytes() <= SLIGHT_BYTES_MAX,
    }
}

/// Also returns the entries that are in no convoy.
pub async fn form(
    team: &Team,
    mut entries: Vec<Entry>,
) -> Result<(Vec<Convoy>, Vec<Entry>), LinkError> {
    let (least, most) = team.crew.tuning.convoy_disks;
    let repeats = entries.iter().filter(|it| it.0.disk.basis.is_some() && may_join(it));
    if repeats.count() < least {
        return Ok((Vec::new(), entries));
    }
    let candidates = Vec::from_iter(entries.extract_if(.., |entry| may_join(entry)));
    let nodes = team.size().await?;
    let size = candidates.len().div_ceil(nodes).clamp(most.div_ceil(4), most);
    let first_home = u64::from(rand::random::<u32>());
    let muster = |(home, entries): (u64, &[Entry])| {
        let entries = entries.to_vec();
        async move {
            let (slight, rest) = split(team, home, Part::Muster, entries).await?;
            Ok::<_, LinkError>((Convoy { home, entries: slight }, rest))
        }
    };
    let musters = Vec::from_iter((first_home..).zip(candidates.chunks(size)).map(muster));
    let mustered = stream::iter(musters).buffered(CONVOYS_PER_NODE * nodes).try_collect();
    let (mut convoys, rest): (Vec<Convoy>, Vec<Vec<Entry>>) = mustered.await?;
    convoys.retain(|convoy| !convoy.entries.is_empty());
    entries.extend(rest.concat());
    Ok((convoys, entries))
}

/// Seals the convoys' disks, and tells `passed` of their data. Returns those that differ too much after all.
pub async fn bring(
    team: &Team,
    convoys: Vec<Convoy>,
    passed: &(dyn Fn(u64) + Sync),
) -> Result<Vec<Entry>, LinkError> {
    if convoys.is_empty() {
        return Ok(Vec::new());
    }
    let escort = |Convoy { home, entries }| async move {
        let (sealed, rest) = split(team, home, Part::Convoy, entries).await?;
        passed(data_bytes(&sealed));
        Ok(rest)
    };
    let (at_once, escorts) =
        (CONVOYS_PER_NODE * team.size().await?, convoys.into_iter().map(escort));
    stream::iter(Vec::from_iter(escorts)).buffer_unordered(at_once).try_concat().await
}

pub fn data_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|(planned, _)| planned.disk.root.data_bytes()).sum()
}

/// Those of which the task says yes, and the others.
async fn split(
    team: &Team,
    home: u64,
    part: fn(Vec<Disk>) -> Part,
    mut entries: Vec<Entry>,
) -> Result<(Vec<Entry>, Vec<Entry>), LinkError> {
    let disks = entries.iter().map(|(planned, _)| planned.disk).collect();
    let mut answers = match team.run_at(Some(home), part(disks)).await? {
        Done::Each(answers) => answers.into_iter(),
        Done::Whole(_) | Done::TooMuch(_) => Vec::new().into_iter(),
    };
    Ok((entries.extract_if(.., |_| answers.next() == Some(true)).collect(), entries))
}
