//! `salvage`: giving up the source of a flock that is still arriving.
//!
//! Each disk and snapshot that waits for the transfer is given roots that are whole here, in a
//! transaction of its own. The transfer ends once none waits. So a salvage that is cut short leaves
//! each either arriving or salvaged, and the next one does the rest.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use catalog::Txn;
use format::{Name, Root};
use futures::{StreamExt, TryStreamExt, stream};
use link::Wanted;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

use super::race::Race;
use super::stock::{IfAbsent, Stock};
use super::{MayHaveHoles, covered};
use crate::flocks::Once;
use crate::records::holes::replace_files;
use crate::records::{Disks, Entry, Flock, Incoming, Job, Key, Outcome, Progress};
use crate::repair::mend::stuck;
use crate::repair::wants::Debt;
use crate::runner::interrupt;
use crate::transfer::open_cuts::OpenCut;
use crate::transfer::{dependents, incoming};
use crate::{Description, Error, Flocks, Result};

const ROOTS_AT_ONCE: usize = 4;
/// A move ends only once it has launched its flock, or failed to.
const LAUNCH_PATIENCE: Duration = Duration::from_secs(30);
/// An answer may queue behind the transfer's own data.
const SOURCE_PATIENCE: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// Gives up the source of a flock that is still arriving.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SalvageRequest {
    /// Even if the source is still sending.
    #[serde(default)]
    pub force: bool,
    #[serde(default)]
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Salvaged {
    pub flock: String,
    /// What has holes now, of the flock and of the clones that waited for the same data.
    pub incomplete: Vec<Shortfall>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    pub flock: String,
    /// Absent for the present state.
    pub snapshot: Option<String>,
    /// The bytes in blocks of which any part never arrived.
    pub missing_bytes: u64,
}

impl Flocks {
    #[rpc::boxed]
    pub async fn salvage(
        &self,
        project: &Name,
        flock: &Name,
        request: SalvageRequest,
    ) -> Result<Salvaged> {
        let key = &Key::new(project, flock);
        let once =
            &Once::new("salvage", key, &request, request.request_id.as_ref())?.despite_quota();
        if let Some(reply) = self.transact(|tx| async move { once.earlier(&tx).await }).await? {
            return Ok(reply);
        }
        let (mut names, flock) = (BTreeSet::from([flock.clone()]), self.flock(key).await?);
        let transfers = flock.snapshots.iter().filter_map(|entry| entry.arriving.as_ref());
        let transfers = transfers.chain(flock.arriving()).map(|it| (&it.id, &it.from));
        let transfers = BTreeSet::from_iter(transfers);
        for (id, from) in &transfers {
            if !request.force && self.is_sending(id, from).await? {
                return Err(Error::Conflict(format!(
                    "site {from} answers, and job {id} is still bringing {key} from it; `job wait` \
                     for that, or add --force to have what has not arrived read as errors"
                )));
            }
        }
        for (id, _) in &transfers {
            names.extend(Box::pin(self.salvage_transfer(id)).await?);
        }
        let mut incomplete = Vec::new();
        for name in &names {
            if let Some(flock) = self.catalog().get(&key.sibling(name).path()).await? {
                incomplete.extend(self.shortfalls(&flock).await?);
            }
        }
        if transfers.is_empty() && incomplete.is_empty() {
            return Err(Error::Conflict(format!(
                "all of {key} is at this site, so there is nothing to salvage; `verify` checks it"
            )));
        }
        let reply = &Salvaged { flock: key.to_string(), incomplete };
        self.once(once, |_| async { Ok(reply.clone()) }).await
    }

    async fn is_sending(&self, job: &str, from: &Name) -> Result<bool> {
        let progress = self.catalog().get::<Progress>(job).await?.unwrap_or_default();
        let answers = async {
            while !stuck::answers(self, from).await {
                sleep(LOOK_PERIOD).await;
            }
        };
        Ok(!progress.source_lacks && timeout(SOURCE_PATIENCE, answers).await.is_ok())
    }

    /// Returns the flocks that waited for the job.
    async fn salvage_transfer(&self, id: &str) -> Result<BTreeSet<Name>> {
        let read = |tx: Txn| async move {
            let job = Job::<Incoming>::find(&tx, id).await?;
            let Some(mut job) = job.filter(|job| job.task.transfer.is_some()) else {
                return Ok(None);
            };
            if !std::mem::replace(&mut job.task.is_salvaged, true) {
                job.save(&tx);
            }
            let names = dependents::with_own(&tx, &job).await?;
            Ok(Some((job.cargo(&tx).await?, job, names)))
        };
        let end = |tx: Txn| async move {
            incoming::abandon(&tx, id, Outcome::Failed(Error::Conflict(super::SALVAGED.into())))
                .await
        };
        let (stock, mut all) = (&Stock::open(self, IfAbsent::Prove).await?, BTreeSet::new());
        let mut deadline = None;
        // A clone or a hand-over may add to what waits at any time.
        while let Some((cargo, Job { flock, task, .. }, names)) = self.transact(read).await? {
            if deadline.is_some_and(|deadline| Instant::now() > deadline) {
                return Err(Error::Conflict(format!(
                    "what had arrived is salvaged, but job {id} is still launching it; see `job show`"
                )));
            }
            if deadline.is_none() {
                Box::pin(copy_unchanged(stock, &cargo.wanted)).await?;
            }
            let maps = tree::holes::Salvage::new(stock).await.map_err(disk::DiskError::from)?;
            let (maps, sent) = (Maps::Salvage(Box::new(maps)), cargo.description);
            let salvage = Salvage { flocks: self, job: id, from: task.from, sent, stock, maps };
            for name in &names {
                Box::pin(salvage.flock(&flock.sibling(name))).await?;
            }
            all.extend(names);
            deadline.get_or_insert(Instant::now() + LAUNCH_PATIENCE);
            if !self.transact(end).await? {
                sleep(LOOK_PERIOD).await;
            }
        }
        Ok(all)
    }
}

/// So that no block which the source's folds have only copied becomes a hole.
async fn copy_unchanged(stock: &Stock<'_>, wanted: &[Wanted]) -> Result<(), disk::DiskError> {
    let copy = |it: &Wanted| Some(tree::holes::copy_again(stock, it.root, it.basis?));
    let each = Vec::from_iter(wanted.iter().filter_map(copy));
    Ok(stream::iter(each).buffer_unordered(ROOTS_AT_ONCE).try_collect().await?)
}

/// Gives whole roots to what waits for a transfer.
pub(super) struct Salvage<'a> {
    pub flocks: &'a Flocks,
    pub job: &'a str,
    pub from: Name,
    pub sent: Description,
    pub stock: &'a Stock<'a>,
    pub maps: Maps<'a>,
}

/// How a map becomes whole.
pub(super) enum Maps<'a> {
    Salvage(Box<tree::holes::Salvage<'a>>),
    /// It gets no holes, and the transfer goes on to commit its `target`. See [`super::covered`].
    Shed {
        target: Option<&'a String>,
    },
}

impl Salvage<'_> {
    /// The present state comes first, since guests wait for it, and it can give rise to snapshots.
    pub async fn flock(&self, key: &Key) -> Result<()> {
        let Some(flock) = self.flocks.catalog().get::<Flock>(&key.path()).await? else {
            return Ok(());
        };
        if let Some(present) = &flock.disks
            && present.arriving.as_ref().is_some_and(|transfer| transfer.id == self.job)
        {
            let mut disks = Vec::new();
            for vm in &present.vms {
                disks.extend(vm.disks.iter().map(|it| self.disk(key, present, &vm.name, &it.name)));
            }
            stream::iter(disks).buffer_unordered(ROOTS_AT_ONCE).try_collect::<()>().await?;
            self.files(&flock).await?;
        }
        for entry in flock.snapshots.iter().filter(|entry| entry.waits_for(self.job)) {
            if !matches!(self.maps, Maps::Shed { target } if target == Some(&entry.label.id)) {
                self.snapshot(key, entry).await?;
            }
        }
        Ok(())
    }

    async fn roots(&self, roots: Vec<Root>) -> Result<HashMap<Root, Root>> {
        let Maps::Salvage(maps) = &self.maps else {
            return Box::pin(covered::made_whole(self.flocks, self.stock, &self.from, roots)).await;
        };
        let salvage = async |root| Ok((root, maps.root(root).await?));
        let each = Vec::from_iter(BTreeSet::from_iter(roots).into_iter().map(salvage));
        let all: Result<_, disk::DiskError> =
            stream::iter(each).buffer_unordered(ROOTS_AT_ONCE).try_collect().await;
        Ok(all?)
    }

    /// Records that the source has what `salvaged` lacks of `root`. A file is as it was sent, and a
    /// disk has come from the one of its name.
    fn note_debt(&self, tx: &Txn, disk: Option<(&Name, &Name)>, root: Root, salvaged: Root) {
        if salvaged != root && matches!(self.maps, Maps::Salvage(_)) {
            let sent = disk.and_then(|(vm, disk)| self.sent.image(vm, disk));
            let sent = sent.map_or(root, |image| image.root);
            Debt { site: self.from.clone(), job: self.job.into(), sent }.note(tx, salvaged);
        }
    }

    /// Each fold meanwhile costs another look, but only at what that fold wrote.
    async fn disk(&self, key: &Key, present: &Disks, vm: &Name, disk: &Name) -> Result<()> {
        let (id, mut race) = (&present.id_of(vm, disk), Race::default());
        while let Some(seen) = &self.flocks.disk_state(id).await?.filter(|it| it.arriving.is_some())
        {
            let new = &self.roots([seen.root].into_iter().chain(seen.profile).collect()).await?;
            let keeps_profile = seen.profile.is_none_or(|profile| new[&profile] == profile);
            let replace = |tx: Txn| async move {
                self.stock.require(&tx).await?;
                if disk::replace_root(&tx, id, seen, new[&seen.root], keeps_profile).await? {
                    self.note_debt(&tx, Some((vm, disk)), seen.root, new[&seen.root]);
                    note_change(&tx, &Flock::load(&tx, key).await?).await?;
                    return Ok(true);
                }
                Ok(false)
            };
            if !self.flocks.transact(replace).await? {
                race.lose(self.flocks, id).await?;
            }
        }
        Ok(())
    }

    /// Ends the present state's wait, unless it has other disks or files than were `seen`.
    async fn files(&self, seen: &Flock) -> Result<()> {
        let new = &self.roots(seen.files()).await?;
        let replace = |tx: Txn| async move {
            let is_same =
                |it: &Flock| (it.disk_ids(), it.files()) == (seen.disk_ids(), seen.files());
            let Some(mut flock) = Flock::find(&tx, &seen.key).await?.filter(is_same) else {
                return Ok(());
            };
            self.stock.require(&tx).await?;
            new.iter().for_each(|(file, salvaged)| self.note_debt(&tx, None, *file, *salvaged));
            flock.disks.iter_mut().for_each(|disks| disks.arriving = None);
            flock.replace_files(&tx, new).await?;
            for mut vm in host::assignments(&tx, &flock.key.path()).await? {
                if vm.spec.boot_blobs().any(|blob| new.get(&blob).is_some_and(|new| *new != blob)) {
                    replace_files(&mut vm.spec, new);
                    host::revise(&tx, vm);
                }
            }
            flock.save(&tx);
            note_change(&tx, &flock).await
        };
        self.flocks.transact(replace).await
    }

    async fn snapshot(&self, key: &Key, entry @ Entry { label, .. }: &Entry) -> Result<()> {
        let if_waiting = &async |tx: &Txn| {
            let Some(flock) = Flock::find(tx, key).await? else { return Ok(None) };
            match flock.entry_by_id(&label.id).filter(|entry| entry.waits_for(self.job)) {
                Some(entry) => Ok(Some((flock.contents(tx, entry).await?, flock))),
                None => Ok::<_, Error>(None),
            }
        };
        let read = |tx| async move { Ok((if_waiting(&tx).await?, OpenCut::of(&tx, entry).await?)) };
        let (Some((seen, _)), open) = &self.flocks.transact(read).await? else { return Ok(()) };
        let images = seen.images().flat_map(|(_, _, image)| [Some(image.root), image.profile]);
        let roots = images.flatten().chain(seen.specs().flat_map(|spec| spec.blobs()));
        let (new, mut whole) = (self.roots(roots.collect()).await?, seen.clone());
        whole.replace_roots(&new);
        for image in whole.vms.iter_mut().flat_map(|vm| &mut vm.disks) {
            image.profile.take_if(|profile| new[profile] != *profile);
        }
        if let Some(cut) = open {
            cut.add_to(self.flocks, &mut whole, None, self.stock.hold()).await?;
        }
        let (whole, new) = (&whole, &new);
        let commit = |tx: Txn| async move {
            if let Some((_, mut flock)) = if_waiting(&tx).await?.filter(|(now, _)| now == seen) {
                self.stock.require(&tx).await?;
                for (vm, disk, image) in seen.images() {
                    self.note_debt(&tx, Some((vm, disk)), image.root, new[&image.root]);
                }
                for file in seen.specs().flat_map(|spec| spec.blobs()) {
                    self.note_debt(&tx, None, file, new[&file]);
                }
                OpenCut::close(&tx, entry);
                flock.put_snapshot(&tx, label, whole, None).interim_of = None;
                let old = open.iter().flat_map(OpenCut::stored_writes).chain(seen.roots());
                flock.keep_former_roots(&tx, &label.id, old.collect(), whole);
                flock.save(&tx);
            }
            Ok(())
        };
        self.flocks.transact(commit).await
    }
}

/// A job that has the flock's lock starts again, since it may have cut roots that are no longer kept.
async fn note_change(tx: &Txn, flock: &Flock) -> Result<()> {
    MayHaveHoles::note(tx, &flock.key);
    match &flock.busy {
        Some(holder) => interrupt(tx, holder).await,
        None => Ok(()),
    }
}
