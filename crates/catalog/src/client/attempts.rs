//! When a transaction runs again. Nothing here is generic, so all transactions share this code.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::errand::Errand;
use super::group::Groups;
use super::route::{DEADLINE, Route};
use super::txn::Txn;
use super::{binding, proviso};
use crate::CatalogError;
use crate::protocol::Priority;

/// A transaction that loses every race for this long fails as unavailable.
const CONTENTION_DEADLINE: Duration = DEADLINE.saturating_mul(3);
/// A transaction then goes alone, so that only its own conflicts can hold it up.
const GROUPED_ATTEMPTS: u32 = 2;
const CONFLICT_PAUSE_MAX: Duration = Duration::from_millis(128);

/// How a handle's transactions reach the leader.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub route: &'a Arc<Route>,
    pub priority: Priority,
    pub groups: Option<&'a Groups>,
    pub errand: Option<&'a Arc<Errand>>,
}

pub struct Attempts<'a> {
    reader: Reader<'a>,
    deadline: Instant,
    pause: Duration,
    made: u32,
}

impl<'a> Attempts<'a> {
    pub fn new(reader: Reader<'a>) -> Self {
        let deadline = Instant::now() + CONTENTION_DEADLINE;
        Self { reader, deadline, pause: Duration::ZERO, made: 0 }
    }

    pub fn begin(&mut self) -> Txn {
        let Reader { route, priority, groups, errand } = self.reader;
        let groups = groups.filter(|_| self.made < GROUPED_ATTEMPTS).cloned();
        let tx = Txn::new(route.clone(), priority, self.made, groups, errand.cloned());
        self.made += 1;
        tx
    }

    /// Waits before the next attempt, or fails if there have been conflicts for too long.
    pub async fn pause(&mut self) -> Result<(), CatalogError> {
        if Instant::now() > self.deadline {
            return Err(CatalogError::Unavailable);
        }
        if !self.pause.is_zero() {
            sleep(self.reader.route.some_of(self.pause)).await;
        }
        self.pause = (2 * self.pause).clamp(Duration::from_millis(2), CONFLICT_PAUSE_MAX);
        Ok(())
    }
}

/// Commits an attempt whose body has succeeded. Returns false if the body must run again.
#[rpc::boxed]
pub async fn conclude(tx: &Txn, has_succeeded: bool) -> Result<bool, CatalogError> {
    let check = async { proviso::check(tx).await.and(binding::check(tx).await) };
    let checked = if has_succeeded { check.await } else { Ok(()) };
    // No failure rests on a state that may have passed.
    if tx.expired() || (tx.is_reusing() && !(has_succeeded && checked.is_ok())) {
        tx.move_on();
        return Ok(false);
    }
    checked?;
    Ok(!has_succeeded || tx.commit().await?)
}
