//! Damage that cannot be deleted. Collection is told of it, and so are the nodes' folders, since a
//! restored site could not tell such a snapshot from a copy that never came.

use std::time::Instant;

use catalog::Txn;
use collect::LockedDamage;
use site::Damage;
use tokio::time::sleep;

use super::{Rest, is_mine};
use crate::lock::Locks;
use crate::records::Flock;
use crate::{Flocks, Result};

/// Locks begin and end without a change to the damage, so it keeps looking while there is any.
pub async fn run(flocks: &Flocks) {
    let catalog = flocks.catalog();
    let (mut damage, mut noted) =
        tokio::join!(catalog.mirror::<Damage>(""), catalog.mirror::<LockedDamage>(""));
    let mut rest = Rest::default();
    loop {
        let goes_on = tokio::select! {
            some = damage.wait_for(|all| !all.is_empty()) => some.is_ok(),
            some = noted.wait_for(|all| !all.is_empty()) => some.is_ok(),
        };
        if !goes_on {
            return;
        }
        let began = Instant::now();
        if is_mine(flocks)
            && let Err(error) = flocks.note_locked_damage().await
        {
            tracing::debug!(%error, "could not tell whether damage is locked; trying again");
        }
        sleep(rest.after(began.elapsed())).await;
    }
}

impl Flocks {
    async fn note_locked_damage(&self) -> Result<()> {
        let mut exists = false;
        for (path, damage) in &self.catalog().list::<Damage>("").await? {
            let is_locked = |tx: Txn| async move {
                let Some(flock) = tx.get::<Flock>(path).await? else { return Ok(false) };
                let mut locks = Locks::of(&tx, &flock.key).await?;
                let damaged = flock.committed().filter(|it| damage.lists(Some(&it.label.name)));
                let locked = Vec::from_iter(damaged.filter(|it| locks.until(it).is_some()));
                locks.name_each(&tx, &flock.key, &locked);
                Ok(!locked.is_empty())
            };
            exists |= self.transact(is_locked).await?;
        }
        self.transact(|tx| async move { Ok(LockedDamage::set(&tx, exists).await?) }).await
    }
}
