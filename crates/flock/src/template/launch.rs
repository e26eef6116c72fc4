//! `launch --template`: one transaction makes the flock and records its launch.

use catalog::Txn;
use format::Name;
use serde::{Deserialize, Serialize};
use site::{Hold, Loss};
use utoipa::ToSchema;

use super::{Template, Templates, identity, seed};
use crate::flocks::Once;
use crate::handover::Standing;
use crate::records::{Flock, Key, random_id};
use crate::{Description, Error, Launched, Result};

/// Makes a flock from a template, and starts it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TemplateLaunchRequest {
    #[schema(value_type = String)]
    pub template: Name,
    /// For cloud-init, up to 256 KiB. Each VM gets it on a disk named `cidata`.
    pub user_data: Option<String>,
    /// Serves the disks and starts no hypervisor.
    #[serde(default)]
    pub disks_only: bool,
    pub request_id: Option<String>,
}

/// A flock that is about to be made.
struct Draft<'a> {
    key: &'a Key,
    request: &'a TemplateLaunchRequest,
    template: Template,
    description: Description,
}

impl Templates<'_> {
    #[rpc::boxed]
    pub async fn launch(
        &self,
        project: &Name,
        flock: &Name,
        mut request: TemplateLaunchRequest,
    ) -> Result<Launched> {
        let (flocks, key) = (self.0, &Key::new(project, flock));
        // It may hold secrets, so the request's receipt has only a digest of it.
        let user_data = request.user_data.take().as_deref().map(seed::clean).transpose()?;
        let once = Once::new("launch-template", key, &request, request.request_id.as_ref())?;
        let once = &once.with(&user_data);
        let earlier = flocks.transact(|tx| async move { once.earlier::<String>(&tx).await });
        let job = match earlier.await? {
            Some(job) => job,
            None => self.found(key, &request, user_data.as_deref(), once).await?,
        };
        flocks.launched(&job).await
    }

    /// Returns the launch's job.
    async fn found(
        &self,
        key: &Key,
        request: &TemplateLaunchRequest,
        user_data: Option<&str>,
        once: &Once,
    ) -> Result<String> {
        let (flocks, template) = (self.0, self.load_scrubbed(&request.template).await?);
        let mut description = template.description.clone();
        description.vms.iter_mut().for_each(|vm| vm.spec.renew_uuid());
        if user_data.is_some() {
            description.vms.iter_mut().for_each(seed::add_disk);
        }
        description.check()?;
        let mut draft = Draft { key, request, template, description };
        if !draft.description.vms.iter().any(seed::has_disk) {
            return flocks.once(once, |tx| self.commit(tx, &draft, None)).await;
        }
        // A project stores nothing by asking for flocks that it cannot have.
        flocks.rehearse(once, |tx| self.commit(tx, &draft, None)).await?;
        let hold = &flocks.site.open_hold(&format!("seed/{}", random_id()), Hold::IMPORT).await?;
        let committed = async {
            let (sink, text) = (flocks.site.writer(hold), user_data.unwrap_or_default());
            seed::write_all(&sink, &key.name, &mut draft.description, text).await?;
            flocks.once(once, |tx| self.commit(tx, &draft, Some(hold))).await
        };
        let committed = committed.await;
        // A commit whose outcome is unknown reads the hold, so it cannot follow this.
        // Collection closes the hold if this fails.
        let close = |tx: Txn| {
            hold.close(&tx);
            std::future::ready(Ok(()))
        };
        _ = flocks.transact(close).await;
        committed
    }

    async fn commit(&self, tx: Txn, draft: &Draft<'_>, hold: Option<&Hold>) -> Result<String> {
        let Draft {
            key, request: TemplateLaunchRequest { template: name, disks_only, .. }, ..
        } = *draft;
        if Flock::find(&tx, key).await?.is_some() {
            return Err(Error::Conflict(format!(
                "this site already has a flock named {key}; choose another name, or leave out \
                 --template to start that one"
            )));
        }
        // Its pin keeps the chunks until the flock's own pins do.
        let (template, loss) = tokio::join!(Template::load(&tx, name), Loss::read(&tx));
        let is_held = match hold {
            Some(hold) => hold.is_intact(&tx).await?,
            None => true,
        };
        if template? != draft.template || loss?.floor > draft.template.whole_at || !is_held {
            return Err(Error::Unavailable(format!("template {name} changed just now; try again")));
        }
        let mut description = draft.description.clone();
        identity::renew_macs(&tx, &self.0.name, &key.project, &mut description).await?;
        let mut flock = Flock::new(key.clone(), random_id(), Standing::founded(&self.0.name));
        flock.set_disks(&tx, &description, None).await?;
        let disks = draft.template.description.images();
        flock.template =
            disks.map(|(vm, disk, it)| (vm.clone(), disk.clone(), it.root.map())).collect();
        flock.begin_generation();
        self.0.begin_launch(&tx, flock, *disks_only, false, &[]).await
    }
}
