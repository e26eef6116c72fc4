//! Fixed values for tests, and a site to try them on.

use bytes::Bytes;
use format::{Leaf, Name, Root};
use host::{DiskSpec, VmSpec};
use jiff::Timestamp;
use link::{Link, PairedSite};
use site::Site;

use crate::handover::Standing;
use crate::records::{Cargo, Flock, Key, Label};
use crate::{Description, Flocks, Image, PromoteRequest, Vm};

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn time() -> Timestamp {
    "2027-01-05T12:00:00Z".parse().unwrap()
}

pub fn root() -> Root {
    let (leaf, _) = Leaf::cut(Bytes::from(vec![7; 4096]));
    Root::new(4096, leaf.encode().map(|(page, _)| page))
}

pub fn vm(vm: &str) -> Vm {
    let spec = VmSpec::new(name(vm), vec![DiskSpec { name: name("root"), size: 4096 }]);
    Vm { spec, disks: vec![Image { root: root(), profile: None }] }
}

pub fn label(id: &str) -> Label {
    Label {
        name: name(id),
        id: id.into(),
        sorts_at: None,
        term: None,
        stamp: None,
        created: time(),
    }
}

/// A flock that was made at east.
pub fn flock(flock: &str) -> Flock {
    let key = Key::new(&name("acme"), &name(flock));
    Flock::new(key, format!("lineage-of-{flock}"), Standing::founded(&name("east")))
}

pub fn cargo(round: u32, snapshot: Option<Label>) -> Cargo {
    Cargo {
        round,
        snapshot,
        description: Description { vms: vec![vm("db")] },
        bases: Vec::new(),
        head_start: false,
        urgent: false,
        origin: None,
        isolated: false,
        disks_only: false,
        off: Default::default(),
        whereabouts: None,
        hides_costs: false,
        wanted: Vec::new(),
    }
}

/// A site with a real catalog and no runners. It is paired with east, which never answers.
pub struct West {
    pub flocks: Flocks,
    _cluster: catalog::testing::Cluster,
}

impl West {
    pub async fn start() -> Self {
        let cluster = catalog::testing::Cluster::start(1).await;
        let site = Site::connect(cluster.catalog(), cluster.endpoint("link"));
        let flocks = Flocks::new(name("west"), name("link"), site.clone(), Link::connect(site));
        let east = serde_json::json!({ "name": "east", "ca_pem": "", "link_nodes": [] });
        let east: PairedSite = serde_json::from_value(east).unwrap();
        flocks.catalog().put("east", &east).await.unwrap();
        Self { flocks, _cluster: cluster }
    }

    pub async fn shop(&self) -> Flock {
        self.flocks.flock(&flock("shop").key).await.unwrap()
    }

    /// Promotes the flock `shop`, and names the snapshot that it took.
    pub async fn promote(&self) -> String {
        let request = PromoteRequest { force: true, ..Default::default() };
        self.flocks.promote(&name("acme"), &name("shop"), request).await.unwrap().snapshot
    }
}
