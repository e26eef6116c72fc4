//! A wave's hold, which is all the record that it has at either site.
//!
//! Its id names the flocks' home and the node that runs it. Closing it too soon only fails the wave's commit.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use jiff::SignedDuration;
use link::Link;
use site::{Hold, HoldRecord};

use crate::flocks::heir;
use crate::records::random_id;
use crate::transfer::room;
use crate::{Flocks, Result};

const PREFIX: &str = "wave/";
/// No wave needs its hold for longer, so that of a dead node then holds no collection back, and is closed.
const LIFE: Duration = Duration::from_secs(60);

/// Whether a wave has this id, and not a job.
pub fn is_id(id: &str) -> bool {
    id.starts_with(PREFIX)
}

pub(super) fn new_id(flocks: &Flocks, home: &Name) -> String {
    format!("{PREFIX}{home}/{}/{}", flocks.me, random_id())
}

pub(super) async fn open(tx: &Txn, id: &str, purpose: &str) -> Result<Hold> {
    let hold = Hold::open(tx, id, purpose).await?;
    hold.give_way(tx, SignedDuration::try_from(LIFE).expect("some seconds")).await?;
    Ok(hold)
}

pub(super) async fn open_for_cut(flocks: &Flocks) -> Result<Hold> {
    let id = &new_id(flocks, &flocks.name);
    flocks.transact(|tx| async move { open(&tx, id, Hold::CUT).await }).await
}

/// If this fails, [`sweep`] does it.
pub(super) async fn close(flocks: &Flocks, id: &str) {
    let close = |tx: Txn| async move {
        tx.delete::<HoldRecord>(id);
        room::release(&tx, id);
        Ok(Link::forget(&tx, id).await?)
    };
    if let Err(error) = flocks.transact(close).await {
        tracing::debug!(wave = id, %error, "cannot close a wave's hold");
    }
}

/// The waves that are bringing flocks from `home`, and the node that runs each.
pub async fn of_site(tx: &Txn, home: &Name) -> Result<Vec<(String, Name)>> {
    let prefix = format!("{PREFIX}{home}/");
    let with_node = |(id, _): (String, HoldRecord)| {
        let node = Name::new(id[prefix.len()..].split('/').next()?).ok()?;
        Some((id, node))
    };
    Ok(tx.list(&prefix).await?.into_iter().filter_map(with_node).collect())
}

/// Closes the holds that this node has seen open for a whole [`LIFE`].
pub(super) async fn sweep(flocks: Flocks) {
    let mut seen = BTreeSet::new();
    loop {
        tokio::time::sleep(LIFE).await;
        if heir(&flocks.members(), PREFIX).is_some_and(|node| node.name == flocks.me)
            && let Ok(open) = flocks.catalog().list::<HoldRecord>(PREFIX).await
        {
            let open = BTreeSet::from_iter(open.into_iter().map(|(id, _)| id));
            for id in open.intersection(&seen) {
                close(&flocks, id).await;
            }
            seen = open;
        }
    }
}
