//! Which host gets which VM.

mod rule;

use std::collections::BTreeMap;

use catalog::{Mirror, NodeState, Role};
use format::Name;
use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;

use self::rule::{Candidate, place};
use crate::client::{SHORT_PATIENCE, by_host};
use crate::record::{HostFacts, Load, Speed};
use crate::{Berth, Hardware, HostError, Hosts, Mode, VmSpec, wire};

/// What a node keeps in order to place VMs.
#[derive(Default)]
pub struct Placer {
    /// Followed from first use, so that placing a flock does not list every VM of the site.
    loads: OnceCell<Mirror<Load>>,
}

impl Hosts {
    /// Picks a host for each VM, by name. A VM stays on the host given in `earlier` if that one is
    /// up and active, which keeps its warm cache. The rest go to the least loaded.
    pub async fn choose(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
    ) -> Result<BTreeMap<Name, Name>, HostError> {
        place(vms, earlier, self.candidates().await?, |_, _| true).ok_or(HostError::NoHosts)
    }

    /// As [`choose`](Self::choose), among the hosts that know of no obstacle to starting the VM.
    /// The inner error says why some VM can start on none. A host that does not answer is taken
    /// to be able.
    pub async fn choose_able(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
        mode: Mode,
    ) -> Result<Result<BTreeMap<Name, Name>, String>, HostError> {
        let Mode::Qemu { network } = mode else { return self.choose(vms, earlier).await.map(Ok) };
        let hosts = self.candidates().await?;
        let mut refusals = BTreeMap::<Name, BTreeMap<Name, String>>::new();
        loop {
            let fits = |vm: &VmSpec, host: &Name| {
                refusals.get(&vm.name).is_none_or(|by_host| !by_host.contains_key(host))
            };
            let Some(placed) = place(vms, earlier, hosts.clone(), fits) else {
                let homeless = refusals.iter().find(|(_, by_host)| by_host.len() == hosts.len());
                let (vm, (host, cause)) = homeless
                    .and_then(|(vm, by_host)| Some((vm, by_host.first_key_value()?)))
                    .ok_or(HostError::NoHosts)?;
                return Ok(Err(format!("no host can start VM {vm}; {host} says that {cause}")));
            };
            let mut checks = Vec::new();
            for (host, vms) in by_host(vms, |vm| placed[&vm.name].clone()) {
                checks.push(async move {
                    let check = wire::CheckStart::new(&vms, network);
                    let causes = self.call(&host, &check, SHORT_PATIENCE).await.unwrap_or_default();
                    (host, vms, causes)
                });
            }
            let mut is_agreed = true;
            for (host, vms, causes) in join_all(checks).await {
                for (vm, cause) in vms.iter().zip(causes) {
                    let Some(cause) = cause else { continue };
                    refusals.entry(vm.name.clone()).or_default().insert(host.clone(), cause);
                    is_agreed = false;
                }
            }
            if is_agreed {
                return Ok(Ok(placed));
            }
        }
    }

    /// As [`choose_able`](Self::choose_able), but refuses no VM, and leaves that to its host.
    pub async fn prefer_able(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
        mode: Mode,
    ) -> Result<BTreeMap<Name, Name>, HostError> {
        match self.choose_able(vms, earlier, mode).await? {
            Ok(placed) => Ok(placed),
            Err(_) => self.choose(vms, earlier).await,
        }
    }

    /// As [`choose`](Self::choose), for guests that come with their memory and so need all of it at
    /// once. `None` if that would promise more memory than some host has.
    pub async fn choose_with_room(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
        leaving: Option<&Name>,
        hardware: &BTreeMap<Name, Hardware>,
    ) -> Result<Option<BTreeMap<Name, Name>>, HostError> {
        let mut hosts = self.candidates().await?;
        hosts.retain(|host| Some(&host.name) != leaving);
        if hardware.values().any(|it| it.is_hooked) {
            let facts = BTreeMap::from_iter(self.site.catalog().list::<HostFacts>("").await?);
            let has_hook = |host: &Candidate| {
                facts.get(host.name.as_str()).is_some_and(|it| !it.lacks_qemu_hook)
            };
            // If none has, the one that is chosen says so.
            if hosts.iter().any(has_hook) {
                hosts.retain(has_hook);
            }
        }
        let has_room = |placed: &BTreeMap<Name, Name>| {
            hosts.iter().all(|host| {
                let own = vms.iter().filter(|vm| placed[&vm.name] == host.name);
                let bytes = own.map(|vm| vm.memory_bytes).fold(0, u64::saturating_add);
                bytes <= host.memory_bytes.saturating_sub(host.promised_bytes)
            })
        };
        let plan = |earlier: &_| place(vms, earlier, hosts.clone(), |_, _| true).filter(has_room);
        Ok(plan(earlier).or_else(|| plan(&BTreeMap::new())))
    }

    async fn candidates(&self) -> Result<Vec<Candidate>, HostError> {
        let catalog = self.site.catalog();
        let (facts, speeds, berths) = tokio::try_join!(
            catalog.list::<HostFacts>(""),
            catalog.list::<Speed>(""),
            catalog.list::<Berth>("")
        )?;
        let (facts, speeds) = (BTreeMap::from_iter(facts), BTreeMap::from_iter(speeds));
        let loads = self.placer.loads.get_or_init(|| catalog.mirror("")).await.borrow().clone();
        let members = catalog.members_loaded().await.borrow().clone();
        let landing = berths.iter().map(|(_, berth)| berth).filter(|berth| berth.landing.is_some());
        let mut promised = BTreeMap::<&Name, u64>::new();
        for (host, bytes) in (loads.values().map(|load| (&load.host, load.memory_bytes)))
            .chain(landing.map(|berth| (&berth.host, berth.spec.memory_bytes)))
        {
            let sum = promised.entry(host).or_default();
            *sum = sum.saturating_add(bytes);
        }
        let active =
            members.up_with_role(Role::Host).filter(|node| node.state == NodeState::Active);
        let mut hosts: Vec<_> = active
            .filter_map(|node| {
                Some(Candidate {
                    name: node.name.clone(),
                    memory_bytes: facts.get(node.name.as_str())?.memory_bytes,
                    promised_bytes: promised.get(&node.name).copied().unwrap_or(0),
                    speed: speeds.get(node.name.as_str()).map_or(1.0, |speed| speed.0),
                })
            })
            .collect();
        // Flocks placed at the same moment see the same loads, and should not pick the same hosts.
        hosts.shuffle(&mut rand::rng());
        Ok(hosts)
    }
}
