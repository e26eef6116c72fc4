//! Which job each byte belongs to, so that sums over jobs count it once.

use std::collections::HashSet;

use crate::plan::record::Item;
use crate::records::Outcome;
use crate::{Flocks, JobView, Result};

impl Flocks {
    /// Leaves each of `jobs` only the bytes that none of the others has, and that are to cross the link.
    ///
    /// A plan keeps those of the flocks that it has yet to give a job. A transfer that has yet to cut its
    /// disks gets a guess.
    #[rpc::boxed]
    pub async fn apportion(&self, jobs: &mut [JobView]) -> Result<()> {
        let board = self.board.jobs().await?;
        let open = jobs.iter().filter(|job| !job.has_ended() || job.depends_on_source);
        let open = HashSet::<_>::from_iter(open.map(|job| job.job.clone()));
        let is_counted = |id: &String| {
            open.contains(id)
                || board.all.get(id).is_some_and(|job| job.outcome == Some(Outcome::Done))
        };
        for job in jobs.iter_mut().filter(|job| !matches!(&*job.kind, "copy" | "move")) {
            let mut items = match board.all.get(&job.job).is_some_and(|it| super::is_open_plan(it))
            {
                true => Item::all(self.catalog(), &job.job).await?,
                false => Vec::new(),
            };
            items.retain(|item| item.end.is_none() && item.action.destination().is_some());
            items.retain(|item| !item.job.as_ref().is_some_and(is_counted));
            let bytes = items.iter().map(|item| item.figures.logical_bytes).sum();
            (job.logical_bytes, job.bytes_remaining, job.link_bytes) =
                (bytes, Some(bytes), Some(0));
        }
        self.guess_sizes(jobs).await
    }
}
