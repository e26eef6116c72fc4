//! Deletes partitions that this node no longer holds.
//!
//! The layout drops an owner only after the new ones have caught up. Even so, nothing is deleted
//! here until every present owner has acknowledged it: a node that was given up for lost may come
//! back with the last copy.

use std::sync::Arc;

use store::Digest;

use super::Service;
use super::copy::text;
use crate::layout::{Layout, Partition};
use crate::wire::List;

/// Partitions whose entries share offers.
const PARTITIONS_AT_ONCE: usize = 128;

impl Service {
    pub(super) async fn hand_over_strays(
        self: &Arc<Self>,
        layout: &Arc<Layout>,
    ) -> Result<(), String> {
        let strays = Vec::from_iter(self.chores.lock().strays.iter().copied());
        let digests = self.on_disk(move |service| {
            let mut digests = Vec::new();
            for partition in strays {
                // Held over the look, so that a write that arrives after it lists the partition again.
                let mut chores = service.chores.lock();
                let digest = service.store.digest(partition.range())?;
                if digest.chunks == 0 {
                    chores.strays.remove(&partition);
                } else {
                    digests.push((partition, digest));
                }
            }
            Ok(digests)
        });
        let digests = digests.await.map_err(text)?;

        // A node that is about to be let back in, or whose layout is changing, may need what it has.
        let members = self.site.members();
        let returning = layout.position(&self.me).is_none()
            && members
                .get(&self.me)
                .is_some_and(|node| node.state != catalog::NodeState::Draining && node.weight > 0);
        if returning || layout.is_moving() {
            return Ok(());
        }
        let owners_up = |(partition, _): &(Partition, Digest)| {
            layout.holders(*partition).all(|owner| members.is_up(owner))
        };
        let ready: Vec<_> = digests.into_iter().filter(owners_up).collect();
        for part in ready.chunks(PARTITIONS_AT_ONCE) {
            self.hand_over(layout, part.to_vec()).await?;
        }
        Ok(())
    }

    async fn hand_over(
        self: &Arc<Self>,
        layout: &Arc<Layout>,
        digests: Vec<(Partition, Digest)>,
    ) -> Result<(), String> {
        let mut list = List {
            partitions: digests.iter().map(|(partition, _)| *partition).collect(),
            after: None,
        };
        while !list.partitions.is_empty() {
            let request = list.clone();
            let listing =
                self.on_disk(move |service| service.listing(&request)).await.map_err(text)?;
            list.advance(&listing);
            let mut offers = vec![Vec::new(); layout.members.len()];
            for entry in listing.entries {
                layout
                    .holder_positions(Partition::of(entry.id))
                    .for_each(|owner| offers[owner].push(entry));
            }
            let offers =
                layout.members.iter().zip(offers).filter(|(_, entries)| !entries.is_empty());
            futures::future::try_join_all(
                offers.map(|(owner, entries)| self.offer(&owner.name, entries)),
            )
            .await?;
        }

        let layout = Arc::clone(layout);
        let delete = move |service: &Self| {
            for (partition, offered) in digests {
                // A request raises the version before it writes. So with writers shut out, an unchanged
                // version shows that nobody counts on this copy, and an unchanged digest that all was offered.
                let _alone = service.deleting.write();
                if service.version().layout == layout.version
                    && !layout.holders(partition).any(|holder| *holder == service.me)
                    && service.store.digest(partition.range())? == offered
                {
                    service.store.drop_range(partition.range())?;
                }
            }
            Ok(())
        };
        self.on_disk(delete).await.map_err(text)
    }
}
