//! Whether the hosts could take many flocks together. Nothing is started or reserved.

mod spare;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;

pub use self::spare::Spare;
use super::no_room;
use super::rule::Candidate;
use crate::client::SHORT_PATIENCE;
use crate::{HostError, Hosts, Mode, VmSpec, wire};

/// All that decides whether a host can start a VM: its bridges, and the size of its UEFI variables.
type Needs = (BTreeSet<String>, Option<u64>);

/// The hosts as they would be with the flocks that have been [admitted](Self::admit).
pub struct Prospect<'a> {
    hosts: &'a Hosts,
    candidates: Vec<Candidate>,
    /// What each candidate that has been asked has against such a VM.
    obstacles: BTreeMap<Needs, BTreeMap<usize, Option<String>>>,
    /// As in a launch, these are taken to be able.
    silent: BTreeSet<usize>,
}

impl Hosts {
    pub async fn prospect(&self) -> Result<Prospect<'_>, HostError> {
        let looked = self.placing("").decide(&[], |hosts, _| Err(hosts)).await?;
        let mut candidates = looked.err().unwrap_or_default();
        candidates.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(Prospect {
            hosts: self,
            candidates,
            obstacles: BTreeMap::new(),
            silent: BTreeSet::new(),
        })
    }
}

impl Prospect<'_> {
    /// Counts in all of one flock's VMs, or none and says why.
    pub async fn admit(&mut self, vms: &[VmSpec], mode: Mode) -> Result<(), String> {
        let before = Vec::from_iter(self.candidates.iter().map(|host| host.recorded));
        let mut vms = Vec::from_iter(vms);
        vms.sort_by_key(|vm| std::cmp::Reverse(vm.memory_bytes));
        for vm in vms {
            if let Err(cause) = self.seat(vm, mode).await {
                self.candidates.iter_mut().zip(before).for_each(|(host, was)| host.recorded = was);
                return Err(cause);
            }
        }
        Ok(())
    }

    /// Fills one host after another, so that few have to be asked about each kind of VM.
    async fn seat(&mut self, vm: &VmSpec, mode: Mode) -> Result<(), String> {
        // Another hypervisor's memory is not this site's to count.
        let bytes = if mode == Mode::DisksOnly { 0 } else { u128::from(vm.memory_bytes) };
        let (mut lacks_memory, mut refusal) = (false, None);
        for index in 0..self.candidates.len() {
            let Candidate { room, recorded, memory_bytes, .. } = self.candidates[index];
            if room.shortage_at(recorded.vms).is_some() {
                continue;
            }
            if bytes > u128::from(memory_bytes).saturating_sub(recorded.bytes) {
                lacks_memory = true;
            } else if let Some(cause) = self.obstacle(index, vm, mode).await {
                refusal.get_or_insert(format!("{} says that {cause}", self.candidates[index].name));
            } else {
                self.candidates[index].recorded.vms += 1;
                self.candidates[index].recorded.bytes += bytes;
                return Ok(());
            }
        }
        let (name, mib) = (&vm.name, vm.memory_bytes >> 20);
        Err(match refusal {
            Some(refusal) => format!("no host can start VM {name}; {refusal}"),
            None if lacks_memory => format!(
                "no host would have {mib} MiB of memory left for VM {name}; add a host, or stop some VMs"
            ),
            None => no_room(&self.candidates).to_string(),
        })
    }

    async fn obstacle(&mut self, index: usize, vm: &VmSpec, mode: Mode) -> Option<String> {
        let Mode::Qemu { network } = mode else { return None };
        let bridges = vm.nics.iter().filter(|_| network).map(|nic| nic.bridge.clone());
        let variables = vm.disks.iter().find(|disk| vm.firmware_vars.as_ref() == Some(&disk.name));
        let needs = (bridges.collect(), variables.map(|disk| disk.size));
        let known = self.obstacles.entry(needs).or_default();
        if !known.contains_key(&index) {
            // After one refusal more are likely, so the rest are asked at once.
            let end =
                if known.values().any(Option::is_some) { self.candidates.len() } else { index + 1 };
            let (hosts, candidates) = (self.hosts, &self.candidates);
            let check = &wire::CheckStart::new(&[vm], network);
            let ask = |at: usize| async move {
                (at, hosts.call(&candidates[at].name, check, SHORT_PATIENCE).await)
            };
            let asks = Vec::from_iter((index..end).filter(|at| !self.silent.contains(at)).map(ask));
            for (at, answer) in join_all(asks).await {
                match answer {
                    Ok(mut causes) => _ = known.insert(at, causes.pop().flatten()),
                    Err(_) => _ = self.silent.insert(at),
                }
            }
        }
        known.get(&index)?.clone()
    }
}
