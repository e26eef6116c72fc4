//! When a transaction runs again. Nothing here is generic, so all transactions share this code.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::group::Groups;
use super::proviso;
use super::route::{DEADLINE, Route};
use super::txn::Txn;
use crate::CatalogError;
use crate::protocol::Priority;

/// A transaction that loses every race for this long fails as unavailable.
const CONTENTION_DEADLINE: Duration = DEADLINE.saturating_mul(3);
/// A transaction then goes alone, so that only its own conflicts can hold it up.
const GROUPED_ATTEMPTS: u32 = 2;
const CONFLICT_PAUSE_MAX: Duration = Duration::from_millis(128);

pub struct Attempts<'a> {
    route: &'a Arc<Route>,
    priority: Priority,
    groups: Option<&'a Groups>,
    deadline: Instant,
    pause: Duration,
    made: u32,
}

impl<'a> Attempts<'a> {
    pub fn new(route: &'a Arc<Route>, priority: Priority, groups: Option<&'a Groups>) -> Self {
        let deadline = Instant::now() + CONTENTION_DEADLINE;
        Self { route, priority, groups, deadline, pause: Duration::ZERO, made: 0 }
    }

    pub fn begin(&mut self) -> Txn {
        let groups = self.groups.filter(|_| self.made < GROUPED_ATTEMPTS).cloned();
        let tx = Txn::new(self.route.clone(), self.priority, self.made, groups);
        self.made += 1;
        tx
    }

    /// Waits before the next attempt, or fails if there have been conflicts for too long.
    pub async fn pause(&mut self) -> Result<(), CatalogError> {
        if Instant::now() > self.deadline {
            return Err(CatalogError::Unavailable);
        }
        if !self.pause.is_zero() {
            sleep(self.route.some_of(self.pause)).await;
        }
        self.pause = (2 * self.pause).clamp(Duration::from_millis(2), CONFLICT_PAUSE_MAX);
        Ok(())
    }
}

/// Commits an attempt whose body has succeeded. Returns false if the body must run again.
#[rpc::boxed]
pub async fn conclude(tx: &Txn, has_succeeded: bool) -> Result<bool, CatalogError> {
    let checked = if has_succeeded { proviso::check(tx).await } else { Ok(()) };
    if tx.expired() {
        return Ok(false);
    }
    checked?;
    Ok(!has_succeeded || tx.commit().await?)
}
