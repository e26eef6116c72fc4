//! Flocks, snapshots and jobs: the meaning of every command that names a flock.
#![allow(unused, clippy::todo)]

mod description;
mod error;
mod reply;
mod request;

use std::time::Duration;

pub use description::{DISKS_PER_VM_MAX, Description, Image, VMS_MAX, Vm};
pub use error::{Error, Result};
use format::Name;
pub use reply::*;
pub use request::*;
use site::Hold;

/// Runs job runners and answers the other site, on link node `me` of the site `site_name`.
pub fn start(
    site_name: Name,
    me: Name,
    site: site::Site,
    link: link::Link,
    router: &rpc::Router,
    wan: &rpc::Router,
    stop: tokio_util::sync::CancellationToken,
) -> Flocks {
    todo!()
}

/// An import that has begun.
#[derive(Clone, Debug)]
pub struct Import {
    pub id: String,
    /// Store the chunks with `site.writer(&hold)`.
    pub hold: Hold,
    /// With `update`, the flock's present state, kept until the import ends.
    pub parent: Option<Description>,
}

#[derive(Clone, Debug)]
pub enum Begun {
    /// A new import, or an unfinished one with the same request id.
    Open(Import),
    /// An import with the same request id has already been committed.
    Done(Committed),
}

/// A snapshot that stays readable, even if it is deleted, until the export ends.
#[derive(Clone, Debug)]
pub struct Export {
    pub id: String,
    pub snapshot: String,
    pub description: Description,
}

/// One site's flocks and jobs. Dropping a method's future never leaves a flock half changed.
#[derive(Clone)]
pub struct Flocks {}

impl Flocks {
    pub fn site_name(&self) -> &Name {
        todo!()
    }

    pub async fn import_begin(
        &self,
        project: &Name,
        flock: &Name,
        request: ImportRequest,
    ) -> Result<Begun> {
        todo!()
    }
    /// An open import. One that nobody asks for in a day is aborted.
    pub async fn import(&self, project: &Name, id: &str) -> Result<Import> {
        todo!()
    }
    /// Every root must be durable under the import's hold, or come from its parent. A disk with no profile inherits its parent's.
    pub async fn import_commit(
        &self,
        project: &Name,
        id: &str,
        description: Description,
    ) -> Result<Committed> {
        todo!()
    }
    pub async fn import_abort(&self, project: &Name, id: &str) -> Result<()> {
        todo!()
    }
    /// With no `snapshot`, the flock's present state.
    pub async fn export_begin(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<Export> {
        todo!()
    }
    /// An open export. One that nobody asks for in a day is ended.
    pub async fn export(&self, project: &Name, id: &str) -> Result<Export> {
        todo!()
    }
    pub async fn export_end(&self, project: &Name, id: &str) -> Result<()> {
        todo!()
    }

    pub async fn snapshot(
        &self,
        project: &Name,
        flock: &Name,
        request: SnapshotRequest,
    ) -> Result<Committed> {
        todo!()
    }
    pub async fn launch(
        &self,
        project: &Name,
        flock: &Name,
        request: LaunchRequest,
    ) -> Result<Launched> {
        todo!()
    }
    pub async fn stop(
        &self,
        project: &Name,
        flock: &Name,
        request: StopRequest,
    ) -> Result<Stopped> {
        todo!()
    }
    pub async fn restore(
        &self,
        project: &Name,
        flock: &Name,
        request: RestoreRequest,
    ) -> Result<Restored> {
        todo!()
    }
    pub async fn promote(
        &self,
        project: &Name,
        flock: &Name,
        request: PromoteRequest,
    ) -> Result<Restored> {
        todo!()
    }
    pub async fn remove(
        &self,
        project: &Name,
        flock: &Name,
        request: RemoveRequest,
    ) -> Result<Removed> {
        todo!()
    }
    pub async fn prune(
        &self,
        project: &Name,
        flock: &Name,
        request: PruneRequest,
    ) -> Result<Removed> {
        todo!()
    }
    /// Damage is reported in the reply (`ok` is false), not as an error.
    pub async fn verify(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<Verified> {
        todo!()
    }
    pub async fn list(&self, project: &Name) -> Result<FlockList> {
        todo!()
    }
    pub async fn show(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<FlockView> {
        todo!()
    }

    /// Returns once the job is recorded. Follow it with [`Self::job_wait`].
    pub async fn copy(
        &self,
        project: &Name,
        flock: &Name,
        request: CopyRequest,
    ) -> Result<JobView> {
        todo!()
    }
    /// Returns once the job is recorded. Follow it with [`Self::job_wait`] and [`Until::Launched`].
    pub async fn move_to(
        &self,
        project: &Name,
        flock: &Name,
        request: MoveRequest,
    ) -> Result<JobView> {
        todo!()
    }
    pub async fn estimate(
        &self,
        project: &Name,
        flock: &Name,
        request: EstimateRequest,
    ) -> Result<Estimated> {
        todo!()
    }

    /// With no `project`, every project's.
    pub async fn jobs(&self, project: Option<&Name>) -> Result<JobList> {
        todo!()
    }
    pub async fn job(&self, project: Option<&Name>, id: &str) -> Result<JobView> {
        todo!()
    }
    /// Returns the job as soon as it reaches `until`, or as it is after `timeout`.
    pub async fn job_wait(
        &self,
        project: Option<&Name>,
        id: &str,
        until: Until,
        timeout: Duration,
    ) -> Result<JobView> {
        todo!()
    }
    pub async fn job_cancel(&self, project: Option<&Name>, id: &str) -> Result<JobView> {
        todo!()
    }
    pub async fn limits(&self) -> Result<Limits> {
        todo!()
    }
    pub async fn set_limits(&self, limits: Limits) -> Result<Limits> {
        todo!()
    }
    /// The disks of an incoming job and the transfer that brings them, for drawing what has arrived.
    pub async fn job_images(
        &self,
        project: Option<&Name>,
        id: &str,
    ) -> Result<(Description, Hold)> {
        todo!()
    }
}
