//! `rm` and `prune`. Each is one transaction, and collection frees the space later.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Txn;
use format::Name;

use crate::commands::lease::Lease;
use crate::commands::unfolded::is_stranded;
use crate::flocks::{Once, optional_name};
use crate::homes::retraction;
use crate::protect::{deletion, notice};
use crate::records::{Entry, Flock, Key, Remnant};
use crate::retention::Keep;
use crate::retention::pruning::Pruning;
use crate::transfer::incoming;
use crate::{Error, Flocks, PruneRequest, RemoveRequest, Removed, Result};

const HAND_OVER_WAIT: Duration = Duration::from_secs(3);

impl Flocks {
    /// Deletes a snapshot or a stopped flock. Jobs, clones and exports keep what they still need.
    #[rpc::boxed]
    pub async fn remove(
        &self,
        project: &Name,
        flock: &Name,
        request: RemoveRequest,
    ) -> Result<Removed> {
        let (key, name) = (&Key::new(project, flock), &optional_name(request.snapshot.as_ref())?);
        let once = Once::new("rm", key, &request, request.request_id.as_ref())?.despite_quota();
        // A client can learn from the destination that a move is through before this site does.
        let is_settled = |flock: Option<&Flock>| {
            flock.is_none_or(|flock| flock.standing.live || flock.moving.is_none())
        };
        let _ = tokio::time::timeout(HAND_OVER_WAIT, self.catalog().wait(&key.path(), is_settled))
            .await;
        let copies = &match name {
            None => deletion::open_copies(self, key).await?,
            Some(_) => Vec::new(),
        };
        self.once(&once, |tx| async move {
            // A flock's first import is all that there is of it until the commit.
            if name.is_none()
                && Flock::find(&tx, key).await?.is_none()
                && Lease::end_all(self, &tx, key).await?
            {
                return Ok(Removed { flock: key.to_string(), removed: vec![], kept: vec![] });
            }
            let mut flock = Flock::load(&tx, key).await?;
            let mut transfers = BTreeSet::new();
            let ends_at_home = name.is_none() && flock.own_disks().is_ok();
            if let Some(name) = name {
                flock.entry(name)?;
            } else {
                // Its last writes may never be folded, and deleting it must not wait for that.
                if !is_stranded(&tx, &flock).await? {
                    flock.require_idle()?;
                }
                transfers.extend(flock.arriving().map(|transfer| transfer.id.clone()));
                flock.remove_disks(&tx).await?;
                Lease::end_all(self, &tx, key).await?;
            }
            let may_be_elsewhere = flock.deleted_order.is_some()
                || flock.snapshots.iter().any(|it| !it.shared.is_empty());
            let mut before = flock.clone();
            let removed = flock.remove_snapshots(&tx, |entry| {
                name.as_ref().is_none_or(|name| entry.label.name == *name)
            });
            notice::post_deletion(&tx, &self.name, &flock, &removed).await?;
            crate::repair::mend::note_removed(&tx, key, &removed).await?;
            if name.is_none() {
                retraction::retract(&tx, &mut flock).await?;
            }
            // A promotion that has been taken back made no home, but this site may have been one before.
            if ends_at_home && flock.standing.term.home == self.name {
                before.standing.term = flock.standing.term.clone();
                deletion::announce(&tx, &before, copies).await?;
                if may_be_elsewhere {
                    // It shows a census that the flock went no further.
                    tx.put(&flock.lineage, &Remnant(flock.standing.term.clone()));
                }
            }
            flock.save(&tx);
            for entry in &removed {
                transfers.extend(entry.arriving.as_ref().map(|transfer| transfer.id.clone()));
                transfers.extend(entry.also_in.iter().cloned());
            }
            for id in transfers {
                incoming::end_if_unwanted(&tx, &id, &removed).await?;
            }
            Ok(report(&flock, &removed))
        })
        .await
    }

    /// Deletes the committed snapshots that no rule keeps, but none that a schedule prunes or relies on.
    #[rpc::boxed]
    pub async fn prune(
        &self,
        project: &Name,
        flock: &Name,
        request: PruneRequest,
    ) -> Result<Removed> {
        let PruneRequest { keep_last: last, keep_daily: daily, dry_run, .. } = request;
        let [weekly, minutely, hourly, monthly, within_s] = [
            request.keep_weekly,
            request.keep_minutely,
            request.keep_hourly,
            request.keep_monthly,
            request.keep_within_s,
        ]
        .map(Option::unwrap_or_default);
        let keep = Keep { last, daily, weekly, minutely, hourly, monthly, within_s };
        if keep == Keep::NONE {
            return Err(Error::Invalid(
                "that would keep no snapshot; give --keep-last, --keep-daily or --keep-weekly"
                    .into(),
            ));
        }
        let key = &Key::new(project, flock);
        let once =
            Once::new("prune", key, &request, request.request_id.as_ref().filter(|_| !dry_run))?;
        let body = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            let Pruning { doomed, .. } = Pruning::by_hand(&tx, &flock, keep, &self.name).await?;
            let is_doomed = |entry: &Entry| doomed.contains(&entry.label.id);
            if dry_run {
                let removed: Vec<_> =
                    flock.snapshots.extract_if(.., |entry| is_doomed(entry)).collect();
                return Ok(report(&flock, &removed));
            }
            let removed = flock.remove_snapshots(&tx, is_doomed);
            notice::post_deletion(&tx, &self.name, &flock, &removed).await?;
            crate::repair::mend::note_removed(&tx, key, &removed).await?;
            flock.save(&tx);
            Ok(report(&flock, &removed))
        };
        self.once(&once.despite_quota(), body).await
    }
}

fn report(flock: &Flock, removed: &[Entry]) -> Removed {
    let names =
        |entries: &[Entry]| entries.iter().map(|entry| entry.label.name.to_string()).collect();
    Removed { flock: flock.key.to_string(), removed: names(removed), kept: names(&flock.snapshots) }
}
