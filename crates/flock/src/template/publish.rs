//! Making a template, which holds only the bytes that its disks show.

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use site::{Hold, Loss, Pin};
use tree::UpdateError;

use super::{Template, Templates, pin_key, seed};
use crate::records::{Flock, Key, random_id};
use crate::repair::mend;
use crate::transfer::open_cuts;
use crate::{Description, Error, Result};

/// Bounds a node's memory when many launches meet a template that has yet to be scrubbed.
static SCRUBBING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// A template whose chunks are stored, and which no project sees yet.
pub struct Publication {
    name: Name,
    flock: Key,
    snapshot: Name,
    original: Description,
    scrubbed: Scrubbed,
}

struct Scrubbed {
    description: Description,
    /// Keeps the new chunks. The original's pin keeps the rest.
    hold: Hold,
}

impl Templates<'_> {
    /// Takes as long as it takes to read the chunks that the snapshot uses only in part.
    #[rpc::boxed]
    pub async fn prepare(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: &Name,
        name: &Name,
    ) -> Result<Publication> {
        let key = &Key::new(project, flock);
        let read = |tx: Txn| async move { contents(&tx, key, snapshot, name).await };
        let original = self.0.transact(read).await?;
        let scrubbed = self.scrub(&original).await?;
        let (name, flock, snapshot) = (name.clone(), key.clone(), snapshot.clone());
        Ok(Publication { name, flock, snapshot, original, scrubbed })
    }

    /// One transaction.
    #[rpc::boxed]
    pub async fn publish(&self, publication: &Publication) -> Result<()> {
        let Publication { name, flock, snapshot, original, scrubbed } = publication;
        let publish = |tx: Txn| async move {
            let now = contents(&tx, flock, snapshot, name).await?;
            if !now.same_content(original) {
                return Err(Error::Conflict(format!(
                    "{flock}@{snapshot} was replaced while it was being published; publish it again"
                )));
            }
            // A boot may have left another profile meanwhile, and only that one is still pinned.
            let mut description = scrubbed.description.clone();
            for (vm, now) in description.vms.iter_mut().zip(&now.vms) {
                vm.disks.iter_mut().zip(&now.disks).for_each(|(it, now)| it.profile = now.profile);
            }
            scrubbed.hold.require(&tx).await?;
            // The snapshot's soundness is known only as far as the site has been surveyed.
            let (published, whole_at) = (Timestamp::now(), Loss::read(&tx).await?.surveyed);
            Template {
                published,
                description,
                whole_at,
                is_scrubbed: true,
                former_roots: Vec::new(),
            }
            .save(&tx, name);
            Ok(())
        };
        self.0.transact(publish).await
    }

    /// Whether it was published or not. Collection does the same some time later.
    #[rpc::boxed]
    pub async fn release(&self, publication: Publication) {
        _ = self.0.site.close_hold(&publication.scrubbed.hold).await;
    }

    /// Scrubs a template that a release before 0.11.0 has published.
    pub(super) async fn load_scrubbed(&self, name: &Name) -> Result<Template> {
        let found = self.load_whole(name).await?;
        if found.is_scrubbed {
            return Ok(found);
        }
        let _turn = SCRUBBING.lock().await;
        let found = &self.load_whole(name).await?;
        if found.is_scrubbed {
            return Ok(found.clone());
        }
        let Scrubbed { description, hold } = &self.scrub(&found.description).await?;
        let replace = |tx: Txn| async move {
            let now = Template::load(&tx, name).await?;
            if now.is_scrubbed {
                return Ok(now);
            }
            if now.description != found.description {
                return Err(Error::Unavailable(format!(
                    "template {name} changed just now; try again"
                )));
            }
            hold.require(&tx).await?;
            let (kept, mut former_roots) = (description.roots(), now.description.roots());
            former_roots.retain(|root| !kept.contains(root));
            let description = description.clone();
            let scrubbed = Template { description, is_scrubbed: true, former_roots, ..now };
            scrubbed.save(&tx, name);
            Ok(scrubbed)
        };
        let replaced = self.0.transact(replace).await;
        _ = self.0.site.close_hold(hold).await;
        replaced
    }

    async fn scrub(&self, original: &Description) -> Result<Scrubbed> {
        let (site, mut description) = (self.0.site.bulk(), original.clone());
        let hold = site.open_hold(&format!("scrub/{}", random_id()), Hold::IMPORT).await?;
        let sink = site.writer(&hold);
        for vm in &mut description.vms {
            let spec = &mut vm.spec;
            let files =
                spec.kernel.iter_mut().chain(&mut spec.initrd).chain(spec.files.values_mut());
            for root in Vec::from_iter(vm.disks.iter_mut().map(|it| &mut it.root).chain(files)) {
                match tree::scrub(&site, &sink, *root).await {
                    Ok(scrubbed) => *root = scrubbed,
                    Err(error) => {
                        _ = site.close_hold(&hold).await;
                        return Err(match error {
                            UpdateError::Read(error) => error.into(),
                            UpdateError::Write(error) => error.into(),
                        });
                    }
                }
            }
        }
        Ok(Scrubbed { description, hold })
    }
}

impl Template {
    fn save(&self, tx: &Txn, name: &Name) {
        tx.require_second_copy();
        tx.put(&pin_key(name), &Pin { roots: self.roots(), covered_by: None });
        tx.put(name, self);
    }
}

/// What a template of this snapshot shows, if there may be one under that name.
async fn contents(tx: &Txn, key: &Key, snapshot: &Name, name: &Name) -> Result<Description> {
    if tx.get::<Template>(name).await?.is_some() {
        return Err(Error::Conflict(format!(
            "this site already has a template {name}; choose another name, or `template rm` that one"
        )));
    }
    let flock = Flock::load(tx, key).await?;
    let entry = flock.whole(Some(snapshot))?;
    open_cuts::require_closed(tx, entry).await?;
    mend::require_undamaged(tx, key, Some(snapshot)).await?;
    let mut description = flock.contents_to_boot(tx, entry).await?;
    if description.missing_bytes() > 0 {
        return Err(Error::Conflict(format!(
            "{key}@{snapshot} was salvaged, and has blocks that read as errors; publish another snapshot"
        )));
    }
    description.vms.iter_mut().for_each(seed::erase);
    Ok(description)
}
