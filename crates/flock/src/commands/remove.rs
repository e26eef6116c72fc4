//! `rm` and `prune`. Each is one transaction, and collection frees the space later.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Txn;
use format::Name;

use crate::commands::lease::Lease;
use crate::flocks::{Once, optional_name};
use crate::records::{Entry, Flock, Job, Key, Label, Task};
use crate::transfer::incoming;
use crate::{Error, Flocks, PruneRequest, RemoveRequest, Removed, Result};

const HAND_OVER_WAIT: Duration = Duration::from_secs(3);

impl Flocks {
    /// Deletes a snapshot or a stopped flock. Jobs, clones and exports keep what they still need.
    pub async fn remove(
        &self,
        project: &Name,
        flock: &Name,
        request: RemoveRequest,
    ) -> Result<Removed> {
        let (key, name) = (&Key::new(project, flock), &optional_name(request.snapshot.as_ref())?);
        let once = Once::new("rm", key, &request, request.request_id.as_ref())?;
        // A client can learn from the destination that a move is through before this site does.
        let is_settled = |flock: Option<&Flock>| {
            flock.is_none_or(|flock| flock.standing.live || flock.moving.is_none())
        };
        let _ = tokio::time::timeout(HAND_OVER_WAIT, self.catalog().wait(&key.path(), is_settled))
            .await;
        self.once(&once, |tx| async move {
            let mut flock = Flock::load(&tx, key).await?;
            let mut transfers = BTreeSet::new();
            if let Some(name) = name {
                flock.entry(name)?;
            } else {
                if !is_stranded(&tx, &flock).await? {
                    flock.require_idle()?;
                }
                transfers.extend(flock.arriving().map(|transfer| transfer.id.clone()));
                flock.remove_disks(&tx).await?;
                Lease::end_all(&tx, key).await?;
            }
            let removed = flock.remove_snapshots(&tx, |entry| {
                name.as_ref().is_none_or(|name| entry.label.name == *name)
            });
            flock.save(&tx);
            transfers.extend(
                removed.iter().filter_map(|entry| Some(entry.arriving.as_ref()?.id.clone())),
            );
            for id in transfers {
                incoming::end_if_unwanted(&tx, &id, &removed).await?;
            }
            Ok(report(&flock, &removed))
        })
        .await
    }

    /// Deletes the committed snapshots that no rule keeps.
    pub async fn prune(
        &self,
        project: &Name,
        flock: &Name,
        request: PruneRequest,
    ) -> Result<Removed> {
        let PruneRequest { keep_last, keep_daily, dry_run, .. } = request;
        if keep_last == 0 && keep_daily == 0 {
            return Err(Error::Invalid(
                "that would keep no snapshot; give --keep-last or --keep-daily".into(),
            ));
        }
        let key = &Key::new(project, flock);
        let once =
            Once::new("prune", key, &request, request.request_id.as_ref().filter(|_| !dry_run))?;
        let body = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            let labels: Vec<_> = flock.committed().map(|entry| &entry.label).collect();
            let verdicts = flock.committed().zip(kept(&labels, keep_last, keep_daily));
            let doomed: BTreeSet<_> = verdicts
                .filter(|(_, kept)| !kept)
                .map(|(entry, _)| entry.label.id.clone())
                .collect();
            let is_doomed = |entry: &Entry| doomed.contains(&entry.label.id);
            if dry_run {
                let removed: Vec<_> =
                    flock.snapshots.extract_if(.., |entry| is_doomed(entry)).collect();
                return Ok(report(&flock, &removed));
            }
            let removed = flock.remove_snapshots(&tx, is_doomed);
            flock.save(&tx);
            Ok(report(&flock, &removed))
        };
        self.once(&once, body).await
    }
}

/// Whether the VMs are gone but their last writes may never be folded: the source that holds the
/// disks' maps is lost, or the site is full. Deleting the flock must not wait for that.
async fn is_stranded(tx: &Txn, flock: &Flock) -> Result<bool> {
    let is_left_alone = match &flock.busy {
        Some(id) => matches!(Job::<Task>::load(tx, id).await?.task, Task::Stop(_)),
        None => true,
    };
    Ok(is_left_alone
        && flock.moving.is_none()
        && host::assignments(tx, &flock.key.path()).await?.is_empty())
}

fn report(flock: &Flock, removed: &[Entry]) -> Removed {
    let names =
        |entries: &[Entry]| entries.iter().map(|entry| entry.label.name.to_string()).collect();
    Removed { flock: flock.key.to_string(), removed: names(removed), kept: names(&flock.snapshots) }
}

/// Which of the snapshots, oldest first, at least one rule keeps.
///
/// One that was made to save writes stays, and so does one whose day is not known if days count.
/// Neither takes another's place.
fn kept(labels: &[&Label], keep_last: u32, keep_daily: u32) -> Vec<bool> {
    let (mut kept, mut days, mut newer) = (vec![true; labels.len()], BTreeSet::new(), 0);
    for (at, label) in labels.iter().enumerate().rev().filter(|(_, label)| !label.saves_writes()) {
        let daily = match labels[..at].last() {
            Some(previous) if label.has_borrowed_time(previous) => keep_daily > 0,
            _ => {
                let day = label.created.as_second().div_euclid(24 * 3600);
                days.len() < keep_daily as usize && days.insert(day)
            }
        };
        kept[at] = daily || newer < keep_last;
        newer += 1;
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Rescue;

    /// Snapshots made one after another, at these hours of 2027 and for these purposes.
    fn made(snapshots: &[(&str, &str)]) -> Vec<Label> {
        let mut labels = Vec::<Label>::new();
        for (time, purpose) in snapshots {
            let now = format!("2027-{time}:00:00Z").parse().unwrap();
            labels.push(Label::after(labels.last(), now, None, purpose));
        }
        assert!(labels.is_sorted_by_key(Label::order));
        labels
    }

    fn kept(labels: &[Label], keep_last: u32, keep_daily: u32) -> Vec<bool> {
        super::kept(&Vec::from_iter(labels), keep_last, keep_daily)
    }

    #[test]
    fn rules_add_up_and_count_only_days_that_have_a_snapshot() {
        let times =
            ["01-01T09", "01-01T23", "01-05T00", "01-05T12", "01-09T01", "01-09T02", "01-09T03"];
        let times = made(&times.map(|time| (time, "snap")));
        assert_eq!(kept(&times, 2, 0), [false, false, false, false, false, true, true]);
        assert_eq!(kept(&times, 0, 2), [false, false, false, true, false, false, true]);
        assert_eq!(kept(&times, 2, 3), [false, true, false, true, false, true, true]);
        assert_eq!(kept(&times, 99, 0), [true; 7]);
    }

    #[test]
    fn saved_writes_stay_and_take_no_other_snapshots_place() {
        let fenced = Rescue::Fenced.purpose();
        let mut labels = made(&[("01-01T01", fenced), ("01-02T01", "snap"), ("01-02T02", fenced)]);
        assert_eq!(kept(&labels, 1, 0), [true; 3]);
        assert_eq!(kept(&labels, 0, 1), [true; 3]);
        labels[0].name = "fenced-garden".parse().unwrap();
        assert_eq!(kept(&labels, 1, 0), [false, true, true]);
    }

    #[test]
    fn a_clock_that_was_ahead_costs_no_later_day() {
        let times = ["12-01T01", "01-01T01", "01-02T01", "01-02T02", "01-03T01"];
        let mut labels = made(&times.map(|time| (time, "snap")));
        assert_eq!(kept(&labels, 0, 3), [false, true, false, true, true]);

        // As release 0.5.0 stored them.
        for label in &mut labels {
            label.created = label.sorts_at.take().unwrap_or(label.created);
        }
        assert_eq!(kept(&labels, 0, 3), [true; 5]);
    }
}
