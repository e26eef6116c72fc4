//! What each host has been given: as the catalog records it, and as this node has lately chosen.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use format::Name;
use tokio::time::Instant;

use crate::VmSpec;

/// A choice that the catalog has not recorded by then no longer counts.
const CHOICE_LIFE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    pub vms: u64,
    /// Wide, since a VM may ask for any memory.
    pub bytes: u128,
}

/// One VM's place on a host.
pub struct Seat {
    pub host: Name,
    pub bytes: u64,
}

/// A VM of the site: its flock and its name.
pub type Vm = (String, Name);

/// Seats, and their sum for each host.
struct Seats<K> {
    each: HashMap<K, Seat>,
    sums: HashMap<Name, Amount>,
}

impl<K> Default for Seats<K> {
    fn default() -> Self {
        Self { each: HashMap::new(), sums: HashMap::new() }
    }
}

impl<K: Eq + std::hash::Hash> Seats<K> {
    fn set(&mut self, key: K, seat: Option<Seat>) {
        if let Some(old) = self.each.remove(&key) {
            let sum = self.sums.entry(old.host).or_default();
            *sum = Amount { vms: sum.vms - 1, bytes: sum.bytes - u128::from(old.bytes) };
        }
        if let Some(seat) = seat {
            let sum = self.sums.entry(seat.host.clone()).or_default();
            *sum = Amount { vms: sum.vms + 1, bytes: sum.bytes + u128::from(seat.bytes) };
            self.each.insert(key, seat);
        }
    }

    fn of(&self, host: &Name) -> Amount {
        self.sums.get(host).copied().unwrap_or_default()
    }
}

/// The tables that give VMs to hosts.
#[derive(Clone, Copy)]
pub enum Table {
    Loads,
    Transits,
}

#[derive(Default)]
pub struct Ledger {
    recorded: [Seats<String>; 2],
    chosen: Seats<Vm>,
    /// Oldest first.
    choices: VecDeque<(Instant, Vm)>,
}

impl Ledger {
    pub fn clear(&mut self, table: Table) {
        self.recorded[table as usize] = Seats::default();
    }

    /// Takes in a change to one row.
    pub fn record(&mut self, table: Table, key: String, row: Option<(Vm, Seat)>) {
        let (vm, seat) = row.unzip();
        if let Some(vm) = vm {
            self.chosen.set(vm, None);
        }
        self.recorded[table as usize].set(key, seat);
    }

    /// Forgets the choices that are about to be made again, and any that are old.
    pub fn reopen(&mut self, flock: &str, vms: &[VmSpec], now: Instant) {
        while let Some((_, vm)) = self.choices.pop_front_if(|(at, _)| *at + CHOICE_LIFE < now) {
            self.chosen.set(vm, None);
        }
        vms.iter().for_each(|vm| self.chosen.set((flock.into(), vm.name.clone()), None));
    }

    pub fn note(&mut self, flock: &str, vms: &[VmSpec], on: &BTreeMap<Name, Name>, now: Instant) {
        for VmSpec { name, memory_bytes, .. } in vms {
            let seat = Seat { host: on[name].clone(), bytes: *memory_bytes };
            self.chosen.set((flock.into(), name.clone()), Some(seat));
            self.choices.push_back((now, (flock.into(), name.clone())));
        }
    }

    pub fn recorded(&self, host: &Name) -> Amount {
        let [loads, transits] = self.recorded.each_ref().map(|seats| seats.of(host));
        Amount { vms: loads.vms + transits.vms, bytes: loads.bytes + transits.bytes }
    }

    pub fn chosen(&self, host: &Name) -> Amount {
        self.chosen.of(host)
    }
}
