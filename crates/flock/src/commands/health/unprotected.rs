//! The flocks that would be lost with their home, at this site and at its partners.

use std::collections::BTreeSet;

use format::Name;
use futures::future::try_join_all;
use model::failover::Need;
use site::Trouble;

use super::partners::Hearings;
use super::setbacks::list;
use crate::protect::{candidates, inventory, lack};
use crate::records::Flock;
use crate::records::inventory::Cover;
use crate::records::plan::Scope;
use crate::{Flocks, Result, Unprotected};

/// Of the flocks that live at one site, by `PROJECT/FLOCK`.
#[derive(Default)]
struct Gaps {
    /// It protects a flock, at this site if it is a partner. One that only moves and copies flocks has no
    /// standby to keep ready.
    has_standby: bool,
    without_standby: BTreeSet<String>,
    without_first_copy: BTreeSet<String>,
}

impl Gaps {
    fn add(&mut self, path: String, cover: &Cover, has_copy: bool) {
        self.has_standby |= matches!(cover, Cover::Standby(_));
        match cover {
            Cover::Standby(_) if !has_copy => _ = self.without_first_copy.insert(path),
            Cover::Missing => _ = self.without_standby.insert(path),
            Cover::Standby(_) | Cover::Waived => {}
        }
    }

    fn problems(&self, home: &Name) -> impl Iterator<Item = Trouble> + use<> {
        let unprotected = (self.has_standby && !self.without_standby.is_empty()).then(|| {
            let text = format!(
                "{}: not protected at another site; run `protect {home}:FLOCK SITE2 --every TIME` or \
                 `project set {home} PROJECT --protect SITE2 --every TIME`, or `protect {home}:FLOCK --off` to have no copy",
                list(&self.without_standby)
            );
            Trouble::of("unprotected", home, text)
        });
        let uncopied = (!self.without_first_copy.is_empty()).then(|| {
            let text = format!(
                "{}: the standby has no complete copy yet; `job ls {home}` shows how far it is",
                list(&self.without_first_copy)
            );
            Trouble::of("first copies", home, text)
        });
        unprotected.into_iter().chain(uncopied)
    }
}

/// With the problems that name them. The partners that have not been `heard` are asked.
pub async fn find(
    flocks: &Flocks,
    partners: &[Name],
    heard: &Hearings,
) -> Result<(BTreeSet<String>, Vec<Trouble>)> {
    let theirs = partners.iter().map(|site| at_partner(flocks, site, heard.contains_key(site)));
    let theirs = try_join_all(Vec::from_iter(theirs));
    let (theirs, own) = tokio::try_join!(theirs, here(flocks))?;
    let (mut paths, mut problems) = (BTreeSet::new(), Vec::new());
    for (home, gaps) in [(&flocks.name, own)].into_iter().chain(partners.iter().zip(theirs)) {
        problems.extend(gaps.problems(home));
        paths.extend(gaps.without_standby.into_iter().chain(gaps.without_first_copy));
    }
    Ok((paths, problems))
}

async fn here(flocks: &Flocks) -> Result<Gaps> {
    let (all, schedules) =
        tokio::try_join!(flocks.catalog().table::<Flock>(), flocks.board.schedules.now())?;
    let mut gaps = Gaps::default();
    for (path, flock) in all.iter().filter(|(_, flock)| flock.standing.live) {
        let schedule = schedules.get(path).map(|it| &**it);
        let has_copy = lack(schedule, flock, &flocks.name) != Some(Unprotected::NoCopy);
        gaps.add(path.clone(), &Cover::of(flock, schedule.map(|it| &it.plan)), has_copy);
    }
    Ok(gaps)
}

async fn at_partner(flocks: &Flocks, home: &Name, is_fresh: bool) -> Result<Gaps> {
    if !is_fresh {
        inventory::try_refresh(flocks, home).await;
    }
    let mut gaps = Gaps::default();
    for it in candidates::of(flocks, home, &Scope::default()).await?.all {
        let is_meant = match &it.need {
            Need::Promotion => true,
            Need::Nothing(end) => {
                !end.is_good() && it.flock.as_ref().is_none_or(|it| !it.standing.live)
            }
            Need::Launch | Need::CallOff(_) => false,
        };
        if is_meant {
            gaps.add(it.key.path(), &it.cover, it.has_copy);
        }
    }
    Ok(gaps)
}

/// The running flocks whose schedule's last snapshot went without a freeze that was asked for.
pub async fn unfrozen(flocks: &Flocks) -> Result<BTreeSet<String>> {
    let (all, schedules) =
        tokio::try_join!(flocks.catalog().table::<Flock>(), flocks.board.schedules.now())?;
    let is_unfrozen = |path: &String, flock: &Flock| {
        let last = flock.history().rfind(|it| it.label.is_scheduled());
        last.is_some_and(|it| it.label.is_unfrozen)
            && flock.disks.iter().flat_map(|it| it.launched()).any(|vm| vm.freeze)
            && schedules.get(path).is_some_and(|it| it.plan.rule.is_some())
    };
    Ok(all
        .iter()
        .filter(|(path, flock)| is_unfrozen(path, flock))
        .map(|(path, _)| path.clone())
        .collect())
}
