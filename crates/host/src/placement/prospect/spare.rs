//! The room that real VMs leave for a [rehearsal's](crate::rehearsal) clones.
//!
//! Only this counts the clones' loads. So no launch, move or dry run is ever refused for them, and it is the
//! rehearsal that must notice when a host has been promised too much.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;

use super::Prospect;
use crate::placement::rule::{Candidate, place};
use crate::record::Load;
use crate::{HostError, Hosts, Mode, VmSpec, is_rehearsal};

/// The hosts with their real VMs and all clones, and with those that have been [seated](Self::seat).
pub struct Spare<'a> {
    prospect: Prospect<'a>,
    /// The memory of each host's clones.
    cloned: BTreeMap<Name, u128>,
}

impl Hosts {
    pub async fn spare(&self) -> Result<Spare<'_>, HostError> {
        let (mut prospect, mut cloned) = (self.prospect().await?, BTreeMap::new());
        let loads = self.site.catalog().table::<Load>().await?;
        for load in loads.values().filter(|load| is_rehearsal(&load.id.flock)) {
            if let Ok(index) = prospect.candidates.binary_search_by(|it| it.name.cmp(&load.host)) {
                prospect.candidates[index].recorded.vms += 1;
                prospect.candidates[index].recorded.bytes += u128::from(load.memory_bytes);
                *cloned.entry(load.host.clone()).or_default() += u128::from(load.memory_bytes);
            }
        }
        Ok(Spare { prospect, cloned })
    }
}

impl Spare<'_> {
    /// Whether any rehearsal had clones on the hosts when they were looked at.
    pub fn has_clones(&self) -> bool {
        !self.cloned.is_empty()
    }

    /// The hosts on which clones may stay: those that are up, active, and not short of anything for them.
    pub fn hospitable(&self) -> BTreeSet<Name> {
        let has_room = |host: &&Candidate| {
            let takes_memory = self.cloned.get(&host.name).is_some_and(|bytes| *bytes > 0);
            let is_overfull = host.recorded.bytes > host.memory_bytes.into();
            host.room.shortage.is_none() && !(takes_memory && is_overfull)
        };
        self.prospect.candidates.iter().filter(has_room).map(|host| host.name.clone()).collect()
    }

    /// Gives each of one flock's VMs a host that can start it and has its memory, or gives none a host.
    pub async fn seat(&mut self, vms: &[VmSpec], mode: Mode) -> Option<BTreeMap<Name, Name>> {
        let mut able = BTreeSet::new();
        for vm in vms {
            for index in 0..self.prospect.candidates.len() {
                if self.prospect.obstacle(index, vm, mode).await.is_none() {
                    able.insert((vm.name.clone(), self.prospect.candidates[index].name.clone()));
                }
            }
        }
        let hosts = &mut self.prospect.candidates;
        let fits = |vm: &VmSpec, host: &Name| able.contains(&(vm.name.clone(), host.clone()));
        let placed = place(vms, &BTreeMap::new(), hosts, 1, fits)?;
        let share = |host: &Candidate| {
            let own = vms.iter().filter(|vm| placed[&vm.name] == host.name);
            (own.clone().count() as u64, own.map(|vm| u128::from(vm.memory_bytes)).sum::<u128>())
        };
        let left = |it: &Candidate| u128::from(it.memory_bytes).saturating_sub(it.recorded.bytes);
        if hosts.iter().any(|host| share(host).1 > left(host)) {
            return None;
        }
        for host in hosts {
            let (vms, bytes) = share(host);
            host.recorded.vms += vms;
            host.recorded.bytes += bytes;
        }
        Some(placed)
    }
}
