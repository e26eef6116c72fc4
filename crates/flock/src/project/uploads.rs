//! What a project's open imports have stored, which no flock counts until they are committed.
//!
//! Each API node keeps a count of its own for each import, so that uploads never conflict. Requests
//! that are under way can therefore pass the limit, by at most what they carry.

use std::ops::ControlFlow;

use catalog::{Dump, Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use super::{Quota, iec, turnover};
use crate::{Error, Flocks, Result};

/// Open imports may hold this many times the disk quota. An import that fills the quota can then
/// carry kernels too, and can be repeated beside one whose client was killed.
pub(super) const QUOTA_MULTIPLE: u64 = 2;

/// The bytes that are not zero, whether or not the site had them. Keyed by project and tally.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Uploaded(u64);

impl Record for Uploaded {
    const TABLE: &str = "project_upload";
}

pub fn forget(tx: &Txn, project: &Name, tally: &str) {
    tx.delete::<Uploaded>(&format!("{project}/{tally}"));
}

pub fn forget_in(dump: &mut Dump, project: &Name, tally: &str) {
    dump.delete::<Uploaded>(&format!("{project}/{tally}"));
}

impl Flocks {
    /// Adds `bytes` to a tally's count. Returns why the project may upload no more after them.
    pub(crate) async fn count_upload(
        &self,
        tx: &Txn,
        project: &Name,
        tally: &str,
        bytes: u64,
    ) -> Result<Option<Error>> {
        let key = format!("{project}/{tally}");
        let (before, refusal) =
            tokio::join!(tx.get::<Uploaded>(&key), self.upload_refusal(tx, project, bytes));
        let total = before?.unwrap_or_default().0 + bytes;
        tx.put(&key, &Uploaded(total));
        turnover::note(tx, project, &key, total).await?;
        refusal
    }

    /// Why the project may upload no more, once its open imports have stored `more_bytes`.
    pub(crate) async fn upload_refusal(
        &self,
        tx: &Txn,
        project: &Name,
        more_bytes: u64,
    ) -> Result<Option<Error>> {
        let quota = tx.get::<Quota>(project).await?.unwrap_or_default();
        let Some(quota_bytes) = quota.disk_bytes else { return Ok(None) };
        let mut held_bytes = more_bytes;
        let add = |_, Uploaded(bytes)| {
            held_bytes += bytes;
            ControlFlow::Continue(())
        };
        tx.scan(&format!("{project}/"), add).await?;
        Ok((held_bytes > quota_bytes.saturating_mul(QUOTA_MULTIPLE)).then(|| {
            Error::Conflict(format!(
                "the open imports of project {project} at site {site} hold {}, which is over \
                 {QUOTA_MULTIPLE} times its disk quota of {}; let them finish, or end them with \
                 `rm {site}:FLOCK --imports`",
                iec(held_bytes),
                iec(quota_bytes),
                site = self.name,
            ))
        }))
    }
}
