//! The site of six machines that the scripted scenarios run on.

use std::path::Path;

use anyhow::Result;
use catalog::{Dump, Node, Role};
use flock::Flocks;
use format::Name;
use link::Link;
use rpc::Router;
use site::Site;
use tokio_util::sync::CancellationToken;

use crate::datacenter::Datacenter;
use crate::scenarios::name;
use crate::world::{Event, Stage};

const MACHINES: [(&str, &[Role]); 6] = [
    ("-store0", &[Role::Storage, Role::Catalog, Role::Link]),
    ("-store1", &[Role::Storage, Role::Catalog, Role::Link]),
    ("-store2", &[Role::Storage, Role::Catalog]),
    ("-store3", &[Role::Storage]),
    ("-host0", &[Role::Host]),
    ("-host1", &[Role::Host]),
];

pub struct Plan {
    pub name: Name,
    pub nodes: Vec<Node>,
    pub datacenter: Datacenter,
}

impl Plan {
    pub fn new(site: &'static str, root: &Path) -> Self {
        let datacenter = Datacenter::new(site, &MACHINES, root);
        let nodes = datacenter.machines.iter().map(|machine| machine.node.clone()).collect();
        Self { name: name(site), nodes, datacenter }
    }

    /// Stops the first node, runs `site restore` on it and starts it again.
    pub async fn restore(&self, stage: &Stage, backup: &Dump) -> Result<()> {
        let machine = &self.datacenter.machines[0];
        self.datacenter.save_backup(backup)?;
        machine.stop(stage, Event::Crash).await;
        self.datacenter.restore(machine, "--force").await?;
        machine.start(stage).await;
        Ok(())
    }

    /// What the API serves, on a machine that is never made to fail. It has the first node's key.
    pub fn client(&self) -> Result<(Site, Flocks)> {
        let site = node::Folder::new(self.datacenter.machines[0].own_dir()).connect()?;
        let (link, unserved, stop) =
            (Link::connect(site.clone()), &Router::new(), CancellationToken::new());
        let (home, me) = (self.name.clone(), name("client"));
        Ok((site.clone(), flock::start(home, me, site, link, unserved, unserved, stop)))
    }
}
