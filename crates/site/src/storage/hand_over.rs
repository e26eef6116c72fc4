//! Passes on and deletes chunks of partitions that this node does not hold: those that it used to
//! own, and those that it took as a stand-in.
//!
//! Nothing is deleted here until every owner, present and next, has acknowledged it: a stand-in has one of two
//! copies, and a node that was given up for lost may come back with the last one.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use format::Name;
use futures::future::try_join_all;
use store::{Digest, Entry};

use super::Service;
use super::copy::text;
use crate::layout::{Layout, Partition};
use crate::leaving;
use crate::wire::{List, Offer, OfferStamps};

/// Partitions whose entries share offers.
const PARTITIONS_AT_ONCE: usize = 128;

/// For each stray partition that cannot be deleted yet, what was last offered and to whom.
pub(super) type Offered = HashMap<Partition, (Digest, Vec<Name>)>;

fn list_of(digests: &[(Partition, Digest)]) -> List {
    List::of(digests.iter().map(|(partition, _)| *partition))
}

fn by_holder<'a>(
    layout: &'a Layout,
    entries: &[Entry],
) -> impl Iterator<Item = (&'a Name, Vec<Entry>)> + use<'a> {
    let mut lists = vec![Vec::new(); layout.members.len()];
    for entry in entries {
        layout.holder_positions(Partition::of(entry.id)).for_each(|at| lists[at].push(*entry));
    }
    let holders = layout.members.iter().map(|member| &member.name);
    holders.zip(lists).filter(|(_, entries)| !entries.is_empty())
}

impl Service {
    pub(super) async fn hand_over_strays(
        self: &Arc<Self>,
        layout: &Arc<Layout>,
    ) -> Result<(), String> {
        let strays = Vec::from_iter(self.chores.lock().strays.iter().copied());
        // An unread stretch may have a chunk of any partition. So a node that has left the layout is
        // done with none until it has recorded that it is empty.
        let is_out = layout.position(&self.me).is_none();
        let is_drained = is_out && !self.store.has_gaps() && self.store.usage().chunks == 0;
        if is_out {
            let (me, version) = (&self.me, layout.version);
            let note =
                |tx| async move { leaving::note_drained(&tx, me, version, is_drained).await };
            self.site.catalog().transact(note).await.map_err(|error| error.to_string())?;
        }
        let digests = self.on_disk(move |service| {
            let mut digests = Vec::new();
            for partition in strays {
                // Held over the look, so that a write that arrives after it lists the partition again.
                let mut chores = service.chores.lock();
                let digest = service.store.digest(partition.range())?;
                if digest.chunks > 0 {
                    digests.push((partition, digest));
                } else if !is_out || is_drained {
                    chores.strays.remove(&partition);
                }
            }
            Ok(digests)
        });
        let digests = digests.await.map_err(text)?;

        // A node that is about to be let back in may need what it has. So may one that a restored
        // backup lacks, which can hear of the layout before its peers shut it out.
        let members = self.site.members();
        let returning = is_out
            && members
                .get(&self.me)
                .is_none_or(|node| node.state != catalog::NodeState::Draining && node.weight > 0);
        if returning {
            return Ok(());
        }
        let is_up = |name: &Name| members.is_up(name);
        let (ready, mut waiting): (Vec<_>, Vec<_>) =
            digests.into_iter().partition(|&(partition, _)| layout.holders(partition).all(is_up));
        let mut outcome = Ok(());
        for part in ready.chunks(PARTITIONS_AT_ONCE) {
            match self.offer_strays(layout, part, is_up).await {
                Ok(()) => self.delete_strays(layout, part.to_vec()).await?,
                Err(error) => {
                    outcome = Err(error);
                    // Its failure has the same cause, and must not hold up the other partitions.
                    _ = self.delete_acknowledged(layout, part).await;
                }
            }
        }

        // An owner that is back gets its copies now, however long another stays away.
        let offer = |&(partition, digest): &(Partition, Digest)| {
            let takers = layout.holders(partition).filter(|name| is_up(name)).cloned();
            (partition, (digest, Vec::from_iter(takers)))
        };
        let mut offers: Offered = waiting.iter().map(offer).collect();
        waiting
            .retain(|(partition, _)| self.offered.lock().get(partition) != offers.get(partition));
        for part in waiting.chunks(PARTITIONS_AT_ONCE) {
            if let Err(error) = self.offer_strays(layout, part, is_up).await {
                part.iter().for_each(|(partition, _)| _ = offers.remove(partition));
                outcome = Err(error);
            }
        }
        *self.offered.lock() = offers;
        outcome
    }

    /// Returns once each holder that `is_up` has all that is here of these partitions.
    async fn offer_strays(
        self: &Arc<Self>,
        layout: &Layout,
        digests: &[(Partition, Digest)],
        is_up: impl Fn(&Name) -> bool,
    ) -> Result<(), String> {
        self.offer_list(layout, list_of(digests), is_up).await
    }

    pub(super) async fn offer_list(
        self: &Arc<Self>,
        layout: &Layout,
        mut list: List,
        is_up: impl Fn(&Name) -> bool,
    ) -> Result<(), String> {
        let mut outcome = Ok(());
        while let Some(entries) = self.next_entries(&mut list).await? {
            let offers = by_holder(layout, &entries).filter(|(holder, _)| is_up(holder));
            let offers = offers.map(|(holder, entries)| self.offer(holder, entries));
            if let Err(error) = try_join_all(offers).await {
                outcome = Err(error);
                // A copy that cannot be read is no reason to keep the later ones back.
                if !entries.iter().any(|entry| self.store.gave_read_error(entry.id)) {
                    break;
                }
            } else {
                let is_taken = |entry: &&Entry| layout.holders(Partition::of(entry.id)).any(&is_up);
                self.forget_losses(entries.iter().filter(is_taken));
            }
        }
        outcome
    }

    /// For chunks that a holder has acknowledged. One that once gave a read error here would
    /// otherwise count as lost long after its copy had been deleted.
    fn forget_losses<'a>(&self, acknowledged: impl IntoIterator<Item = &'a Entry>) {
        let mut chores = self.chores.lock();
        acknowledged.into_iter().for_each(|entry| _ = chores.lost.remove(&entry.id));
    }

    /// Deletes each chunk that all its holders have already. Full nodes lack a few of each other's
    /// chunks, so if they waited to hand over whole partitions, none would ever have room.
    async fn delete_acknowledged(
        self: &Arc<Self>,
        layout: &Layout,
        digests: &[(Partition, Digest)],
    ) -> Result<(), String> {
        let mut list = list_of(digests);
        while let Some(mut entries) = self.next_entries(&mut list).await? {
            let ask = async |(holder, entries)| {
                let offer = OfferStamps(Offer { version: self.version(), entries });
                let (version, lacking) = self.call(holder, &offer).await??;
                self.raise(version);
                Ok::<_, String>(lacking)
            };
            let asks = Vec::from_iter(by_holder(layout, &entries).map(ask));
            let lacking: HashSet<_> = try_join_all(asks).await?.into_iter().flatten().collect();
            let is_held = |id| layout.holders(Partition::of(id)).any(|holder| *holder == self.me);
            entries.retain(|entry| !lacking.contains(&entry.id) && !is_held(entry.id));
            self.forget_losses(&entries);
            let version = layout.version;
            let delete = move |service: &Self| {
                // As for whole partitions. A stamp that has risen since keeps its chunk here.
                let _alone = service.deleting.write();
                match service.version().layout == version {
                    true => service.store.drop_entries(&entries),
                    false => Ok(()),
                }
            };
            self.on_disk(delete).await.map_err(text)?;
        }
        Ok(())
    }

    async fn next_entries(self: &Arc<Self>, list: &mut List) -> Result<Option<Vec<Entry>>, String> {
        if list.ranges.is_empty() {
            return Ok(None);
        }
        let request = list.clone();
        let listing = self.on_disk(move |service| service.listing(&request)).await.map_err(text)?;
        list.advance(&listing);
        Ok(Some(listing.entries))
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
