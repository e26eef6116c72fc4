//! How a snapshot's description is stored.
//!
//! A flock's scheduled snapshots are many, and differ in little but their disks' roots. So each stores only those,
//! and they share the rest as an [`Outline`]. See journal/an-hour-of-minutes.md.

use catalog::{Record, Txn};
use format::{Fingerprint, Root};
use serde::{Deserialize, Serialize};

use super::{Entry, Flock};
use crate::{Description, Error, Image, Result, Vm};

/// Of an outline's hash, in hex. Only one flock's outlines have to differ.
const ID_CHARS: usize = 20;

/// Keyed by the flock and the snapshot's id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Contents {
    /// The whole description, unless it has an outline.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub vms: Vec<Vm>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outline: Option<String>,
    /// One for each disk of the outline.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub roots: Vec<Root>,
}

impl Record for Contents {
    const TABLE: &str = "snapshot";
}

/// A description whose disks are blank. It is keyed by the flock and its hash, and lasts while an [`Entry`] names it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Outline(Description);

impl Record for Outline {
    const TABLE: &str = "snapshot_outline";

    fn from_json(json: &[u8]) -> serde_json::Result<Self> {
        static PARSED: catalog::Parsed<Outline> = catalog::Parsed::new();
        PARSED.get(json)
    }
}

impl Outline {
    /// With the roots that it lacks.
    fn of(description: &Description) -> (Self, Vec<Root>) {
        let mut outline = Self(description.clone());
        let take = |image: &mut Image| std::mem::replace(&mut image.root, Root::new(0, None));
        let roots = outline.images().map(take).collect();
        (outline, roots)
    }

    fn images(&mut self) -> impl Iterator<Item = &mut Image> {
        self.0.vms.iter_mut().flat_map(|vm| &mut vm.disks)
    }

    fn id(&self) -> String {
        let json = serde_json::to_vec(self).expect("a record has a JSON form");
        Fingerprint::of_data(&json).to_string()[..ID_CHARS].into()
    }

    /// `None` if the roots are not as many as its disks.
    fn filled(mut self, roots: Vec<Root>) -> Option<Description> {
        let fits = self.images().count() == roots.len();
        self.images().zip(roots).for_each(|(image, root)| image.root = root);
        fits.then_some(self.0)
    }
}

impl Flock {
    pub async fn contents(&self, tx: &Txn, entry: &Entry) -> Result<Description> {
        let outline = async |id: &Option<String>| match id {
            Some(id) => tx.get::<Outline>(&self.contents_key(id)).await,
            None => Ok(None),
        };
        // The entry may be from an earlier transaction, so its word only saves a round trip.
        let key = self.contents_key(&entry.label.id);
        let (stored, likely) = tokio::try_join!(tx.get::<Contents>(&key), outline(&entry.outline))?;
        let description = match stored {
            None => None,
            Some(Contents { vms, outline: None, .. }) => Some(Description { vms }),
            Some(Contents { outline: id, roots, .. }) => {
                let found = if id == entry.outline { likely } else { outline(&id).await? };
                found.and_then(|it| it.filled(roots))
            }
        };
        description.ok_or_else(|| {
            Error::Failed(format!("the catalog has lost snapshot {}; `rm` it", entry.label.name))
        })
    }

    /// Stores the description of the snapshot at `index`.
    pub(super) fn put_contents(&mut self, tx: &Txn, index: usize, description: &Description) {
        let label = &self.snapshots[index].label;
        let contents = if label.is_scheduled() {
            let (outline, roots) = Outline::of(description);
            let id = outline.id();
            if !self.uses_outline(&id) {
                tx.put(&self.contents_key(&id), &outline);
            }
            Contents { outline: Some(id), roots, ..Contents::default() }
        } else {
            Contents { vms: description.vms.clone(), ..Contents::default() }
        };
        tx.put(&self.contents_key(&label.id), &contents);
        let former = std::mem::replace(&mut self.snapshots[index].outline, contents.outline);
        self.release_outline(tx, former.as_ref());
    }

    /// For a snapshot that is no longer listed.
    pub(super) fn delete_contents(&self, tx: &Txn, entry: &Entry) {
        tx.delete::<Contents>(&self.contents_key(&entry.label.id));
        self.release_outline(tx, entry.outline.as_ref());
    }

    fn uses_outline(&self, id: &String) -> bool {
        self.snapshots.iter().any(|entry| entry.outline.as_ref() == Some(id))
    }

    fn release_outline(&self, tx: &Txn, id: Option<&String>) {
        if let Some(id) = id.filter(|id| !self.uses_outline(id)) {
            tx.delete::<Outline>(&self.contents_key(id));
        }
    }

    pub(super) fn contents_key(&self, id: &str) -> String {
        format!("{}/{id}", self.key.path())
    }
}
