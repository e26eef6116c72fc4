//! How much of a job's disks has arrived. Only the destination can tell, so a source asks it.
//!
//! A job's bytes left do not give that share, since they count what its disks have in common once.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::cells;
use crate::records::{Incoming, Job, Outgoing, no_such_job};
use crate::{Error, Flocks, Result};

const DISKS_AT_ONCE: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, ToSchema)]
pub struct JobMap {
    /// The part of the disks' data that has arrived, from 0 to 1. Null if the destination does not say.
    share: Option<f64>,
    /// Empty at the source.
    disks: Vec<DiskMap>,
}

#[derive(Serialize, ToSchema)]
struct DiskMap {
    vm: String,
    disk: String,
    size: u64,
    /// Up to 128 equal parts of the disk: `#` has arrived, `+` is arriving, `.` is awaited, and a
    /// space is zeros.
    cells: String,
}

/// Asks for [`JobMap::share`] of the job with this id.
#[derive(Serialize, Deserialize)]
struct GetShare(String);

rpc::method!(GetShare, "flock.share.v1" -> Result<Option<f64>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, GetShare(id)| async move {
        let (caller, job) = (flocks.caller(&call).await?, flocks.catalog().get::<Job>(&id).await?);
        match job.and_then(|job| job.narrow::<Incoming>()) {
            Some(job) if job.task.from == caller => Ok(flocks.map_here(&id).await?.share),
            _ => Err(no_such_job(&id)),
        }
    });
}

impl Flocks {
    #[rpc::boxed]
    pub async fn job_map(&self, id: &str) -> Result<JobMap> {
        let job = self.catalog().get::<Job>(id).await?;
        let Some(sent) = job.and_then(|job| job.narrow::<Outgoing>()) else {
            return self.map_here(id).await;
        };
        let told = self.link.call(&sent.task.to, &GetShare(id.into()), TIMEOUT).await;
        Ok(JobMap { share: told.ok().and_then(Result::ok).flatten(), disks: Vec::new() })
    }

    async fn map_here(&self, id: &str) -> Result<JobMap> {
        let (description, hold) = self.job_images(None, id).await?;
        let site = &self.site.bulk();
        let mut maps = Vec::new();
        for (vm, disk, image) in description.images() {
            let (vm, disk, root) = (vm.to_string(), disk.to_string(), image.root);
            maps.push(async move {
                let cells = cells::map(site, root, hold.floor).await?;
                Ok::<_, Error>(DiskMap { vm, disk, size: root.size, cells })
            });
        }
        let disks: Vec<_> = stream::iter(maps).buffered(DISKS_AT_ONCE).try_collect().await?;
        let share = cells::share(disks.iter().map(|disk| (disk.size, disk.cells.as_str())));
        Ok(JobMap { share: Some(share), disks })
    }
}
