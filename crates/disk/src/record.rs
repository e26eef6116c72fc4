//! A disk's record in the catalog, and the pin that always changes with it.

use std::collections::BTreeSet;

use catalog::{Catalog, CatalogError, Dump, Record, Restored, Txn};
use format::{Name, Root};
use link::Transfer;
use serde::{Deserialize, Serialize};
use site::{Hold, HoldRecord, Loss, Pin};

use crate::journal::Chain;
use crate::named::fresh_floor;
use crate::{DiskError, DiskId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DiskRecord {
    /// Tells this disk from an earlier one of the same id.
    pub incarnation: u64,
    pub attachment: u64,
    /// The one host that may write. `None` once it has detached or been fenced.
    pub holder: Option<Name>,
    /// Names the one process that may take up the present attachment with no commit. See [`attach_for`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attached_for: Option<u64>,
    /// Earlier holders that may not know yet, and still answer reads. See [`crate::read_lease`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub readers: BTreeSet<Name>,
    pub root: Root,
    /// See [`crate::replace`].
    #[serde(default, skip_serializing_if = "is_first")]
    pub edition: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rest: Option<crate::replace::Rest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former: Option<crate::former::Former>,
    pub journal: Chain,
    pub profile: Option<Root>,
    /// A few chunks of the boot set, by which other disks find a profile to borrow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub boot_sample: Vec<u64>,
    #[serde(default)]
    pub arriving: Option<Arriving>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feeds: Option<Feeds>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cuts: Vec<Kept>,
    /// The disk or its snapshot may come from a backup of the catalog, and has not been found whole since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_collected: bool,
    /// What the catalog had beside it when it was [loaded](Self::load), and so need not be written.
    #[serde(skip)]
    stored: Option<Box<Stored>>,
}

#[derive(Clone, Debug)]
struct Stored {
    pin: Pin,
    donor: Option<Donor>,
    contents: Contents,
}

/// Where a disk's flushed writes are: its root, how far that has them, and the segments with the rest.
type Contents = (Root, u64, Vec<u64>);

fn is_first(edition: &u64) -> bool {
    *edition == 0
}

impl Record for DiskRecord {
    const TABLE: &str = "disk";
}

/// What a disk that has booted offers to those that have not, keyed by its id. It is kept apart so
/// that an import reads nothing about the other disks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Donor {
    pub root: Root,
    pub profile: Root,
    pub boot_sample: Vec<u64>,
}

impl Record for Donor {
    const TABLE: &str = "disk_donor";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Arriving {
    pub transfer: Transfer,
    /// The root as it was sent, before any fold.
    pub root: Root,
}

/// The disk that a clone's first boot teaches, unless it has learnt from another boot by then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Feeds {
    pub parent: DiskId,
    pub parent_profile: Option<Root>,
}

/// The roots of a cut whose snapshot may not be committed yet.
///
/// The cut's hold covers only the chunks written under it. Those it inherits would lose their pin
/// to the next fold, so they stay pinned here for as long as that hold is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub hold: String,
    pub roots: Vec<Root>,
}

/// What others may know of a disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskState {
    /// The disk's whole content, unless `journal_open`.
    pub root: Root,
    pub profile: Option<Root>,
    /// Goes up each time a host attaches the disk.
    pub attachment: u64,
    pub holder: Option<Name>,
    /// Whether there are, or may come, writes that `root` lacks, or a former holder may still answer reads.
    /// [`crate::fence`] settles that.
    pub journal_open: bool,
    /// If not, `root` has every write that has been flushed.
    #[serde(default)]
    pub has_journal: bool,
    /// If a fence has found a write damaged, `root` ends before it, and this has the sound ones after it too.
    #[serde(default)]
    pub past_damage: Option<Root>,
    /// The transfer that is still bringing the disk's data.
    pub arriving: Option<Transfer>,
}

impl DiskRecord {
    /// Also forgets a transfer or a cut whose hold has closed.
    pub async fn load(tx: &Txn, id: &str) -> Result<Option<Self>, CatalogError> {
        let Some(mut record) = tx.get::<Self>(id).await? else { return Ok(None) };
        record.stored = {
            let (pin, donor, contents) = (record.pin(), record.donor(), record.contents());
            Some(Box::new(Stored { pin, donor, contents }))
        };
        if let Some(arriving) = &record.arriving
            && !is_open(tx, &arriving.transfer.hold.id).await?
        {
            record.arriving = None;
        }
        for cut in std::mem::take(&mut record.cuts) {
            if is_open(tx, &cut.hold).await? {
                record.cuts.push(cut);
            }
        }
        Ok(Some(record))
    }

    pub async fn require(tx: &Txn, id: &str) -> Result<Self, DiskError> {
        Self::load(tx, id).await?.ok_or_else(|| DiskError::NotFound(id.to_owned()))
    }

    pub fn save(&self, tx: &Txn, id: &str) {
        let (pin, donor, stored) = (self.pin(), self.donor(), self.stored.as_deref());
        match self.former.map(|former| former.unless_outdated(tx, id, self.root)) {
            Some(former) => tx.put(id, &Self { former, ..self.clone() }),
            None => tx.put(id, self),
        }
        // Flushes are confirmed on the word of this change, and segments are deleted.
        if stored.is_some_and(|stored| stored.contents != self.contents()) {
            tx.require_second_copy();
        }
        if stored.is_none_or(|stored| stored.pin != pin) {
            tx.put(&pin_key(id), &pin);
        }
        if stored.is_none_or(|stored| stored.donor != donor) {
            donor.inspect(|donor| tx.put(id, donor));
        }
    }

    fn contents(&self) -> Contents {
        (self.root, self.journal.folded, self.journal.segments.iter().map(|it| it.id).collect())
    }

    fn pin(&self) -> Pin {
        let kept = self.cuts.iter().flat_map(|cut| cut.roots.iter().copied());
        let mut roots: Vec<Root> = kept.chain([self.root]).chain(self.profile).collect();
        roots.extend(self.journal.past_damage);
        roots.sort_unstable();
        roots.dedup();
        let covered_by = self.arriving.as_ref().map(|arriving| arriving.transfer.hold.id.clone());
        Pin { roots, covered_by }
    }

    fn donor(&self) -> Option<Donor> {
        let profile = self.profile.filter(|_| !self.boot_sample.is_empty())?;
        Some(Donor { root: self.root, profile, boot_sample: self.boot_sample.clone() })
    }

    pub fn state(&self) -> DiskState {
        DiskState {
            root: self.root,
            profile: self.profile,
            attachment: self.attachment,
            holder: self.holder.clone(),
            has_journal: !self.journal.segments.is_empty(),
            past_damage: self.journal.past_damage,
            journal_open: self.holder.is_some()
                || !self.readers.is_empty()
                || !self.journal.segments.is_empty(),
            arriving: self.arriving.as_ref().map(|arriving| arriving.transfer.clone()),
        }
    }

    /// Whether the catalog still has this journal. If not, what its nodes said of it means nothing.
    pub async fn is_journal_current(
        &self,
        catalog: &Catalog,
        id: &str,
    ) -> Result<bool, CatalogError> {
        Ok(catalog.get::<Self>(id).await?.is_some_and(|now| now.journal == self.journal))
    }

    /// Makes `host` the one writer, and saves the record.
    pub async fn attach(
        &mut self,
        tx: &Txn,
        id: &str,
        host: &Name,
        process: Option<u64>,
    ) -> Result<(), CatalogError> {
        self.attachment = tx.next_number(self.attachment).await?;
        self.tell_holder(tx, id);
        self.readers.extend(self.holder.take().filter(|holder| holder != host));
        (self.holder, self.attached_for) = (Some(host.clone()), process);
        self.journal.ticket = rand::random();
        if self.journal.segments.is_empty() {
            self.set_floor(tx, id, None);
        }
        self.save(tx, id);
        close_fold_hold(tx, id);
        Ok(())
    }

    pub fn lease(&self, id: &str) -> Lease {
        Lease { disk: id.to_owned(), incarnation: self.incarnation, attachment: self.attachment }
    }
}

pub(crate) async fn is_open(tx: &Txn, hold: &str) -> Result<bool, CatalogError> {
    Ok(tx.get::<HoldRecord>(hold).await?.is_some())
}

fn pin_key(id: &str) -> String {
    format!("disk/{id}")
}

/// A disk has one hold for its folds, so a writer that dies leaves at most one behind.
fn fold_hold_id(id: &str) -> String {
    format!("fold/{id}")
}

/// Always at a fresh floor: a fold that keeps failing on a full site must not keep collection from
/// freeing the space that it needs.
pub(crate) async fn open_fold_hold(tx: &Txn, id: &str) -> Result<Hold, CatalogError> {
    close_fold_hold(tx, id);
    Hold::open(tx, &fold_hold_id(id), "fold").await
}

/// A hold with no record, which costs no commit. It lasts for as long as [`is_floor_fresh`].
pub(crate) async fn unrecorded_fold_hold(tx: &Txn, id: &str) -> Result<Hold, DiskError> {
    Ok(Hold { id: fold_hold_id(id), floor: fresh_floor(tx).await? })
}

/// Whether the generation is still the one in which the hold began. Then it needs no record: the cycles so far
/// sweep only under its floor, and later ones will see what this transaction pins.
pub(crate) async fn is_floor_fresh(tx: &Txn, hold: &Hold) -> Result<bool, DiskError> {
    Ok(hold.floor == fresh_floor(tx).await?)
}

pub(crate) fn close_fold_hold(tx: &Txn, id: &str) {
    tx.delete::<HoldRecord>(&fold_hold_id(id));
}

/// One attachment of one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub disk: DiskId,
    pub incarnation: u64,
    pub attachment: u64,
}

impl Lease {
    pub fn is_held_in(&self, record: &DiskRecord) -> bool {
        record.holder.is_some() && record.lease(&self.disk) == *self
    }

    /// The disk's record, if this attachment may still change it.
    pub async fn load(&self, tx: &Txn) -> Result<DiskRecord, DiskError> {
        let record = DiskRecord::load(tx, &self.disk).await?;
        record.filter(|record| self.is_held_in(record)).ok_or_else(|| self.fenced())
    }

    pub fn fenced(&self) -> DiskError {
        DiskError::Fenced(self.disk.clone())
    }
}

/// Makes a disk with these contents, replacing any of the same id.
///
/// The roots must be pinned, or under a hold that the transaction requires, or brought by
/// `arriving`. Fence a disk before replacing it, or its writer will notice only later.
pub async fn create(
    tx: &Txn,
    id: &str,
    root: Root,
    profile: Option<Root>,
    arriving: Option<Transfer>,
) -> Result<(), CatalogError> {
    let (replaced, restored) =
        futures::try_join!(tx.get::<DiskRecord>(id), tx.get::<Restored>(Restored::KEY))?;
    if let Some(replaced) = &replaced {
        tx.require_second_copy();
        replaced.tell_holder(tx, id);
        replaced.former.inspect(|former| former.unpin(tx, id));
        close_fold_hold(tx, id);
        tx.delete::<HoldRecord>(&crate::named::hold_id(id));
        tx.delete::<Donor>(id);
    }
    let record = DiskRecord {
        incarnation: rand::random(),
        attachment: replaced.map_or(0, |replaced| replaced.attachment + 1),
        holder: None,
        attached_for: None,
        readers: BTreeSet::new(),
        root,
        edition: 0,
        rest: None,
        former: None,
        journal: Chain { ticket: rand::random(), ..Chain::default() },
        profile,
        boot_sample: Vec::new(),
        arriving: arriving.map(|transfer| Arriving { transfer, root }),
        feeds: None,
        cuts: Vec::new(),
        may_be_collected: restored.is_some() && Loss::may_last(tx).await?,
        stored: None,
    };
    record.save(tx, id);
    Ok(())
}

/// Attaches a disk that has no writer and no journal on behalf of a host, so that many hosts' disks share one
/// commit. Only one process must know the `token`, and it must [use](crate::Disks::attach_with) that only once.
pub async fn attach_for(tx: &Txn, id: &str, host: &Name, token: u64) -> Result<(), CatalogError> {
    match DiskRecord::load(tx, id).await? {
        Some(mut record) if !record.state().journal_open => {
            record.attach(tx, id, host, Some(token)).await
        }
        _ => Ok(()),
    }
}

/// Deletes a disk, if it exists. Its journal's nodes notice by themselves.
pub async fn remove(tx: &Txn, id: &str) -> Result<(), CatalogError> {
    if let Some(record) = tx.get::<DiskRecord>(id).await? {
        record.tell_holder(tx, id);
        record.former.inspect(|former| former.unpin(tx, id));
    }
    tx.delete::<DiskRecord>(id);
    tx.delete::<Donor>(id);
    tx.delete::<Pin>(&pin_key(id));
    close_fold_hold(tx, id);
    tx.delete::<HoldRecord>(&crate::named::hold_id(id));
    Ok(())
}

pub async fn state(tx: &Txn, id: &str) -> Result<Option<DiskState>, CatalogError> {
    Ok(DiskRecord::load(tx, id).await?.map(|record| record.state()))
}

/// Whether the disk may have acknowledged a write that its root lacks. Once it has, that lasts for a
/// minute after the fold.
pub async fn has_journal(tx: &Txn, id: &str) -> Result<bool, CatalogError> {
    Ok(tx.get::<DiskRecord>(id).await?.is_some_and(|record| !record.journal.segments.is_empty()))
}

/// Lets the first boot of `clone`, which was made from a snapshot of `parent`, update the parent's
/// profile. Call it after [`create`].
pub async fn feed(tx: &Txn, clone: &str, parent: &str) -> Result<(), CatalogError> {
    let records = futures::try_join!(tx.get::<DiskRecord>(clone), tx.get::<DiskRecord>(parent))?;
    if let (Some(mut record), Some(taught)) = records {
        record.feeds = Some(Feeds { parent: parent.to_owned(), parent_profile: taught.profile });
        record.save(tx, clone);
    }
    Ok(())
}

impl DiskState {
    /// Takes in that none of the disk's chunks is missing, so that none was collected after a backup.
    pub async fn note_whole(tx: &Txn, id: &str) -> Result<(), CatalogError> {
        if let Some(record) = tx.get::<DiskRecord>(id).await?.filter(|it| it.may_be_collected) {
            tx.put(id, &DiskRecord { may_be_collected: false, ..record });
        }
        Ok(())
    }

    /// For a profile that has been lost. An attached disk hears of it at its next fold.
    pub async fn forget_profile(tx: &Txn, id: &str) -> Result<(), CatalogError> {
        if let Some(mut record) = DiskRecord::load(tx, id).await? {
            (record.profile, record.boot_sample) = Default::default();
            record.tell_holder(tx, id);
            record.save(tx, id);
            tx.delete::<Donor>(id);
        }
        Ok(())
    }
}

/// Whether the disk's root in a backup may lack writes that had been acknowledged by then.
pub fn had_journal(dump: &Dump, id: &str) -> Result<bool, CatalogError> {
    Ok(dump.get::<DiskRecord>(id)?.is_some_and(|record| !record.journal.segments.is_empty()))
}

/// Whether the disk's root in a backup may have a write but lack an earlier one.
pub fn had_left_out(dump: &Dump, id: &str) -> Result<bool, CatalogError> {
    Ok(dump.get::<DiskRecord>(id)?.is_some_and(|record| {
        let may_have = record.arriving.is_some_and(|sent| sent.root != record.root);
        record.journal.has_left_out.unwrap_or(may_have)
    }))
}

/// Whether the records that a catalog is restored from have every commit of the one before.
#[derive(Clone, Copy, PartialEq)]
pub enum Age {
    /// So each journal that they list was never deleted, and one that is missing is lost.
    Latest,
    MayLag,
}

/// Prepares a backup of the catalog for being restored.
///
/// Every disk loses its writer. One whose journal has since been folded and deleted goes back to
/// its root as of the backup, like everything else in it, where it would otherwise be damaged.
pub fn after_restore(dump: &mut Dump, age: Age) -> Result<(), CatalogError> {
    for (id, mut record) in dump.list::<DiskRecord>()? {
        (record.holder, record.readers) = Default::default();
        record.journal.from_backup |= age == Age::MayLag;
        record.may_be_collected = true;
        if record.journal.segments.is_empty() && record.journal.floor.take().is_some() {
            dump.delete::<HoldRecord>(&crate::named::hold_id(&id));
        }
        dump.put(&id, &record);
    }
    Ok(())
}
