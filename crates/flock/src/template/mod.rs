//! Templates: snapshots that a site offers to every project.
//!
//! A template has its own description and its own pin, and so has each flock that is made from it. They
//! share chunks and nothing else, so any of them can be deleted first. See journal/templates.md.

pub(crate) mod damage;
mod identity;
mod launch;
mod publish;
mod seed;

use catalog::{Record, Txn};
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use site::{Loss, Pin};
use utoipa::ToSchema;

pub use self::launch::TemplateLaunchRequest;
pub use self::seed::USER_DATA_BYTES_MAX;
use crate::{Description, Error, Flocks, Result};

/// Keyed by its name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Template {
    published: Timestamp,
    description: Description,
    /// The last [`Loss::floor`] at which it was known to lack no chunk.
    whole_at: u64,
    /// Its chunks hold nothing but what its disks show. No flock is made from it before that.
    #[serde(default)]
    is_scrubbed: bool,
    /// What it had before a launch scrubbed it, which earlier backups name. No flock gets these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_roots: Vec<format::Root>,
}

impl Record for Template {
    const TABLE: &str = "template";
}

impl Template {
    /// All that it pins.
    fn roots(&self) -> Vec<format::Root> {
        [self.description.roots(), self.former_roots.clone()].concat()
    }

    async fn load(tx: &Txn, name: &Name) -> Result<Self> {
        tx.get(name).await?.ok_or_else(|| {
            Error::NotFound(format!("this site has no template {name}; `template ls` lists them"))
        })
    }
}

/// The maps of all templates' disks. Every project may read them.
pub(crate) async fn offered_maps(tx: &Txn) -> Result<std::collections::HashSet<format::Root>> {
    let all = tx.list::<Template>("").await?;
    let images = all.iter().flat_map(|(_, template)| template.description.images());
    Ok(images.map(|(.., image)| image.root.map()).collect())
}

fn pin_key(name: &Name) -> String {
    format!("offered/{name}")
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum TemplateChange {
    /// Offers a snapshot of a flock of the request's project.
    Publish {
        #[schema(value_type = String)]
        flock: Name,
        #[schema(value_type = String)]
        snapshot: Name,
    },
    /// The flocks that were made from it stay as they are.
    Remove,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TemplateRequest {
    pub change: TemplateChange,
    pub request_id: Option<String>,
}

/// It does not say whose snapshot it was made from.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TemplateView {
    pub name: String,
    #[schema(value_type = String, format = DateTime)]
    pub published: Timestamp,
    /// Their names.
    pub vms: Vec<String>,
    pub cpus: u64,
    pub memory_bytes: u64,
    /// The sum of its disks' and files' sizes.
    pub disk_bytes: u64,
    /// A project needs a grant for each.
    pub networks: Vec<String>,
    /// Whether hosts know what a boot of it reads.
    pub has_boot_profile: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TemplateList {
    /// By name.
    pub templates: Vec<TemplateView>,
}

/// A site's templates.
pub struct Templates<'a>(pub &'a Flocks);

impl Templates<'_> {
    #[rpc::boxed]
    pub async fn list(&self) -> Result<TemplateList> {
        let view = |(name, Template { published, description, .. })| {
            let (usage, cards) = (description.usage(), description.specs().flat_map(|vm| &vm.nics));
            let networks = std::collections::BTreeSet::from_iter(cards.map(|it| it.bridge.clone()));
            let has_boot_profile = description.images().any(|(.., image)| image.profile.is_some());
            TemplateView {
                name,
                published,
                vms: description.specs().map(|vm| vm.name.to_string()).collect(),
                cpus: usage.cpus,
                memory_bytes: usage.memory_bytes,
                disk_bytes: usage.disk_bytes,
                networks: networks.into_iter().collect(),
                has_boot_profile,
            }
        };
        let all = self.0.catalog().list::<Template>("").await?;
        Ok(TemplateList { templates: all.into_iter().map(view).collect() })
    }

    #[rpc::boxed]
    pub async fn remove(&self, name: &Name) -> Result<()> {
        let remove = |tx: Txn| async move {
            Template::load(&tx, name).await?;
            tx.delete::<Template>(name);
            tx.delete::<Pin>(&pin_key(name));
            Ok(())
        };
        self.0.transact(remove).await
    }

    /// Looks for the template's chunks if the site may have lost any since the last look, as after a
    /// restore of its catalog.
    async fn load_whole(&self, name: &Name) -> Result<Template> {
        let read = |tx: Txn| async move {
            let (template, loss) = tokio::join!(Template::load(&tx, name), Loss::read(&tx));
            Ok((template?, loss?.floor))
        };
        let (found, floor) = &self.0.transact(read).await?;
        if found.whole_at >= *floor {
            return Ok(found.clone());
        }
        if !self.0.broken(found.roots()).await?.is_empty() {
            return Err(Error::Conflict(format!(
                "template {name} lacks chunks that this site has lost or cannot reach; ask a site admin \
                 to see `status`, or to remove it and publish it again"
            )));
        }
        let whole = &Template { whole_at: *floor, ..found.clone() };
        let note = |tx: Txn| async move {
            if Template::load(&tx, name).await? == *found {
                tx.put(name, whole);
            }
            Ok(whole.clone())
        };
        self.0.transact(note).await
    }
}
