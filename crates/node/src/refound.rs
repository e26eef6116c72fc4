//! Making a node's own folder again from the log in its data folder, which has the site's authority.

use std::path::PathBuf;

use anyhow::Context;
use catalog::{Dump, Node};
use rpc::Identity;

use crate::admission::Roll;
use crate::certificate::SiteAuthority;
use crate::{DataFolder, Folder, Options, Settings, data};

/// A node under a new key. Only that key is in its folder yet.
pub(crate) struct Refounded {
    pub settings: Settings,
    pub identity: Identity,
    pub records: Dump,
    node: Node,
}

impl Refounded {
    pub fn from_data(folder: &Folder, data: &[PathBuf]) -> anyhow::Result<Self> {
        let first = data.first().with_context(|| {
            format!(
                "{} holds no node; give the --dir of one that is left. If this node has lost that \
                 folder, give each of its data folders with --data",
                folder.path().display()
            )
        })?;
        let shown = first.display();
        let (site, name) = DataFolder::find(first)?.owner()?;
        let records = data::records_in(first)?.with_context(|| {
            format!(
                "{shown} holds no log of the catalog; give the node's data folders in the order \
                 that it joined with, or run this on another node"
            )
        })?;
        let lacks = || format!("the log in {shown} is from before {name} joined; try another node");
        let known: Node = records.get(&name)?.with_context(lacks)?;
        let authority: SiteAuthority = records.get(SiteAuthority::KEY)?.with_context(lacks)?;
        let (settings, node) = Options::of(known, folder.path(), data).resolve(site, None)?;
        Ok(Self { identity: authority.identify(&node, folder, &records)?, settings, records, node })
    }

    /// The node can run from now on, if only to answer for its log.
    pub fn save(&self, folder: &Folder) -> anyhow::Result<()> {
        let nodes = self.records.list::<Node>()?;
        let seeds = nodes.iter().filter(|(_, it)| it.can_vote()).map(|(_, it)| it.peer());
        let Identity { cert_pem, ca_pem, .. } = &self.identity;
        folder.save_roll(&Roll::in_records(&self.records)?)?;
        folder.save_place(&self.node)?;
        folder.save_spares(seeds.collect())?;
        folder.save(&self.settings, cert_pem, ca_pem, &[self.settings.peer()])
    }
}
