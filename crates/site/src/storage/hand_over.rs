//! Passes on and deletes chunks of partitions that this node does not hold: those that it used to
//! own, and those that it took as a stand-in.
//!
//! Nothing is deleted here until every present owner has acknowledged it: a stand-in has one of two
//! copies, and a node that was given up for lost may come back with the last one.

use std::collections::HashMap;
use std::sync::Arc;

use format::Name;
use store::Digest;

use super::Service;
use super::copy::text;
use crate::layout::{Layout, Partition};
use crate::wire::List;

/// Partitions whose entries share offers.
const PARTITIONS_AT_ONCE: usize = 128;

/// For each stray partition that cannot be deleted yet, what was last offered and to whom.
pub(super) type Offered = HashMap<Partition, (Digest, Vec<Name>)>;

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
        if returning {
            return Ok(());
        }
        let is_up = |name: &Name| members.is_up(name);
        let (ready, mut waiting): (Vec<_>, Vec<_>) =
            digests.into_iter().partition(|&(partition, _)| {
                !layout.is_moving() && layout.holders(partition).all(is_up)
            });
        for part in ready.chunks(PARTITIONS_AT_ONCE) {
            self.offer_strays(layout, part, is_up).await?;
            self.delete_strays(layout, part.to_vec()).await?;
        }

        // An owner that is back gets its copies now, however long another stays away.
        let offer = |&(partition, digest): &(Partition, Digest)| {
            let takers = layout.holders(partition).filter(|name| is_up(name)).cloned();
            (partition, (digest, Vec::from_iter(takers)))
        };
        let offers: Offered = waiting.iter().map(offer).collect();
        waiting
            .retain(|(partition, _)| self.offered.lock().get(partition) != offers.get(partition));
        for part in waiting.chunks(PARTITIONS_AT_ONCE) {
            self.offer_strays(layout, part, is_up).await?;
            self.offered.lock().extend(part.iter().map(offer));
        }
        *self.offered.lock() = offers;
        Ok(())
    }

    /// Returns once each holder that `is_up` has all that is here of these partitions.
    async fn offer_strays(
        self: &Arc<Self>,
        layout: &Layout,
        digests: &[(Partition, Digest)],
        is_up: impl Fn(&Name) -> bool,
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
            let offers = (layout.members.iter().zip(offers))
                .filter(|(owner, entries)| !entries.is_empty() && is_up(&owner.name));
            futures::future::try_join_all(
                offers.map(|(owner, entries)| self.offer(&owner.name, entries)),
            )
            .await?;
        }
        Ok(())
    }

    /// Deletes those of the partitions that are still as they were when every holder acknowledged them.
    async fn delete_strays(
        self: &Arc<Self>,
        layout: &Arc<Layout>,
        digests: Vec<(Partition, Digest)>,
    ) -> Result<(), String> {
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
