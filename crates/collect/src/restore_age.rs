//! How long ago the catalog was restored. An order to collect that has waited for longer is from before.
//!
//! No date enters into it, since any node's may be wrong or be set meanwhile.

use std::time::Duration;

use catalog::{Catalog, CatalogError, Record, Role};
use futures::future::join_all;
use procfs::{Current, Uptime};
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::Site;

use crate::records::KEY;

const TIMEOUT: Duration = Duration::from_secs(1);

/// An instant by the clock that counts from a machine's boot.
#[derive(Serialize, Deserialize)]
struct BootTime {
    boot: String,
    uptime: Duration,
}

/// When the last restore was made, on its machine.
impl Record for BootTime {
    const TABLE: &str = "restore_boot_time";
}

rpc::method!(BootTime, "collect.time-since.v1" -> Option<Duration>);

impl BootTime {
    fn now() -> Option<Self> {
        let boot = procfs::sys::kernel::random::boot_id().ok()?;
        Some(Self { boot, uptime: Uptime::current().ok()?.uptime_duration() })
    }

    /// `None` on another machine, or after another boot.
    fn elapsed(&self) -> Option<Duration> {
        Self::now().filter(|now| now.boot == self.boot)?.uptime.checked_sub(self.uptime)
    }
}

pub fn after_restore(dump: &mut catalog::Dump) {
    match BootTime::now() {
        Some(now) => dump.put(KEY, &now),
        None => dump.delete::<BootTime>(KEY),
    }
}

/// For every node, since any may have made the restore.
pub fn serve_restore_age(router: &Router) {
    router.handle(|_, then: BootTime| async move { then.elapsed() });
}

/// Never too long. `None` if there was no restore.
pub async fn restored_ms_ago(site: &Site) -> Result<Option<u64>, CatalogError> {
    let catalog = site.catalog();
    let Some(known_for) = catalog.has_known_for(catalog.epoch().await?) else { return Ok(None) };
    let measured = match catalog.get::<BootTime>(KEY).await? {
        Some(then) => time_since(catalog, &then).await,
        None => None,
    };
    Ok(Some(known_for.max(measured.unwrap_or_default()).as_millis() as u64))
}

/// Only the restore's machine can tell, which has had the catalog role since.
async fn time_since(catalog: &Catalog, then: &BootTime) -> Option<Duration> {
    let members = catalog.members_loaded().await.borrow().clone();
    let ask = async |peer| catalog.endpoint().call(&peer, then, TIMEOUT).await.ok()?;
    let asks = members.with_role(Role::Catalog).map(|node| ask(node.peer()));
    match then.elapsed() {
        None => join_all(Vec::from_iter(asks)).await.into_iter().flatten().min(),
        here => here,
    }
}
