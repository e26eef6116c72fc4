//! The sites' nodes, wired as the real ones are but on the simulated network.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use catalog::{Catalog, Dump, Node, Role};
use flock::Flocks;
use format::Name;
use link::{Link, PairedSite};
use rpc::{Authority, Endpoint, Peer, Router};
use site::Site;
use store::Store;
use tokio_util::sync::CancellationToken;

const MACHINES: [(&str, &[Role]); 6] = [
    ("store0", &[Role::Storage, Role::Catalog, Role::Link]),
    ("store1", &[Role::Storage, Role::Catalog, Role::Link]),
    ("store2", &[Role::Storage, Role::Catalog]),
    ("store3", &[Role::Storage]),
    ("host0", &[Role::Host]),
    ("host1", &[Role::Host]),
];

pub struct Plan {
    pub name: Name,
    pub nodes: Vec<Node>,
    authority: Authority,
    /// A node with a new key would be a new member.
    identities: RefCell<BTreeMap<Name, rpc::Identity>>,
    root: PathBuf,
    /// The voters as last seen. A real node keeps them outside its data folder.
    seeds: RefCell<Vec<Peer>>,
}

/// Ends what the death of a process would, so that its store's folder is unlocked.
#[derive(Default)]
struct Process {
    stop: CancellationToken,
    router: Router,
    wan_router: Router,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop.cancel();
        self.router.clear();
        self.wan_router.clear();
    }
}

impl Plan {
    pub fn new(site: &str, root: &Path) -> Result<Self> {
        let node = |(machine, roles): (&str, &[Role])| {
            let name = Name::new(format!("{site}-{machine}"))?;
            let wan_address = roles.contains(&Role::Link).then(|| format!("{name}:2"));
            let peer = Peer { address: format!("{name}:1"), name };
            Ok(Node { wan_address, ..Node::new(peer, roles.iter().copied()) })
        };
        let nodes: Vec<Node> = MACHINES.into_iter().map(node).collect::<Result<_>>()?;
        let (name, seeds) = (Name::new(site)?, vec![nodes[0].peer()].into());
        let (authority, identities) = (Authority::generate(&name)?, RefCell::default());
        Ok(Self { authority, identities, name, nodes, root: root.into(), seeds })
    }

    pub fn data_dir(&self, node: &Name) -> PathBuf {
        self.root.join(node.as_str())
    }

    /// Creates the site's catalog, paired with `others`.
    pub fn found<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Result<()> {
        let mut records = Dump::new();
        self.nodes.iter().for_each(|node| records.put(&node.name, node));
        for other in others {
            let front = |node: &Node| {
                Some(Peer { name: node.name.clone(), address: node.wan_address.clone()? })
            };
            let paired = PairedSite {
                name: other.name.clone(),
                ca_pem: other.authority.cert_pem.clone(),
                link_nodes: other.nodes.iter().filter_map(front).collect(),
                cap_bits_per_s: None,
            };
            records.put(&other.name, &paired);
        }
        let first = self.nodes[0].peer();
        Ok(catalog::bootstrap(&self.data_dir(&first.name).join("catalog"), first, records)?)
    }

    fn endpoint(&self, name: &Name) -> Result<Endpoint> {
        let new = self.authority.identity(name, &[])?;
        let identity = self.identities.borrow_mut().entry(name.clone()).or_insert(new).clone();
        Ok(Endpoint::on(Arc::new(rpc::sim::Simulated), identity)?)
    }

    fn keeper(&self, node: &Node) -> catalog::Keeper {
        let dir = self.data_dir(&node.name);
        catalog::Keeper {
            me: node.peer(),
            dir: dir.join("catalog"),
            mark: dir.with_extension("mark"),
            has_role: node.has(Role::Catalog),
        }
    }

    /// Does what `site restore` would on the first node, which must be down.
    pub async fn restore(&self, backup: Dump, partner: &Name) -> Result<()> {
        let node = &self.nodes[0];
        let (endpoint, keeper) = (self.endpoint(&node.name)?, self.keeper(node));
        let own_dir = self.data_dir(&node.name).with_extension("node");
        let takeover = catalog::Takeover { is_complete: true, ..Default::default() };
        let taken = catalog::take_epoch(&endpoint, &own_dir, &backup, takeover).await?;
        let adjust = |dump: &mut Dump, floor| {
            site::after_restore(dump, floor, &taken)?;
            flock::after_restore(dump, &self.name, std::slice::from_ref(partner), None)?;
            disk::after_restore(dump, disk::Age::MayLag)?;
            host::after_restore(dump)
        };
        keeper
            .prepare_next(|dir| catalog::restore(dir, node.peer(), backup, taken.epoch, adjust))?;
        self.seeds.replace(vec![node.peer()]);
        Ok(keeper.take_next()?)
    }

    /// What the API serves, on a machine that is never made to fail.
    pub fn client(&self) -> Result<(Site, Flocks)> {
        let name = Name::new("client")?;
        let endpoint = self.endpoint(&name)?;
        let catalog = Catalog::connect(endpoint.clone(), self.seeds.borrow().clone());
        let (site, unserved) = (Site::connect(catalog, endpoint), &Router::new());
        let (link, stop) = (Link::connect(site.clone()), CancellationToken::new());
        Ok((
            site.clone(),
            flock::start(self.name.clone(), name, site, link, unserved, unserved, stop),
        ))
    }

    pub async fn run(&self, node: &Node) -> Result<()> {
        let process = Process::default();
        let (Process { stop, router, wan_router }, me) = (&process, &node.name);
        let (dir, endpoint) = (self.data_dir(me), self.endpoint(me)?);
        let seeds = self.seeds.borrow().clone();
        endpoint.listen("0.0.0.0:1", router.clone()).await?;
        let catalog = Catalog::connect(endpoint.clone(), seeds.clone());
        let own_dir = dir.with_extension("node");
        std::fs::create_dir_all(&own_dir)?;
        catalog.witness(&own_dir, node.peer(), router, stop.clone())?;
        if node.can_vote() {
            let kept = self.keeper(node).run(catalog.clone(), router.clone(), stop.clone());
            tokio::spawn(async { kept.await.expect("the catalog's node works") });
        }
        let site = Site::connect(catalog.clone(), endpoint);
        if node.has(Role::Storage) {
            let options = store::Options { upkeep_thread: false, ..Default::default() };
            let store = Store::open(dir.join("store"), options)?;
            disk::journal::serve(
                &dir.join("journal"),
                me.clone(),
                site.clone(),
                router,
                stop.clone(),
            )?;
            let storage = site::serve(&site, me.clone(), store, &dir, router, stop.clone())?;
            collect::start(&site, storage, router, collect::Options::default(), stop.clone());
        }
        let link = Link::connect(site.clone());
        if node.has(Role::Link) {
            let (name, wan) = (self.name.clone(), self.endpoint(me)?);
            link::start(&name, me.clone(), &link, router, wan.clone(), wan_router, stop.clone());
            flock::start(
                name,
                me.clone(),
                site.clone(),
                link.clone(),
                router,
                wan_router,
                stop.clone(),
            );
            wan.listen("0.0.0.0:2", wan_router.clone()).await?;
        }
        if node.has(Role::Host) {
            let run_dir = Some(dir.with_extension("run"));
            let config = host::Config {
                run_dir,
                kvm: Some(false),
                measures_speed: false,
                fake: crate::scenarios::HYPERVISOR.get().cloned(),
                ..Default::default()
            };
            host::start(
                config,
                &dir,
                me.clone(),
                (site, link),
                flock::may_attach,
                router,
                stop.clone(),
            )
            .await?;
        }
        catalog.heartbeat(me.clone(), stop.clone());
        tokio::spawn(report_to_restored(catalog.clone(), self.name.clone(), me.clone()));
        let mut voters = catalog.voters();
        loop {
            voters.changed().await?;
            self.seeds.replace(voters.borrow().clone());
        }
    }
}

/// No flock of a restored catalog is confirmed until the nodes have closed their earlier journals.
async fn report_to_restored(catalog: Catalog, site: Name, me: Name) {
    let mut restores = catalog.mirror::<catalog::Restored>("").await;
    loop {
        let last = restores.borrow_and_update().values().next().map(|last| last.number_floor);
        if let Some(floor) = last {
            catalog.note_restore(floor);
            catalog.store_latest_restore().await;
            while flock::ForgottenSite::report(&catalog, &site, &me, &[]).await.is_err() {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
        }
        if restores.changed().await.is_err() {
            return;
        }
    }
}
