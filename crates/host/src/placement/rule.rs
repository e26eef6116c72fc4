//! The choice of hosts, given what is known of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use format::Name;

use crate::VmSpec;

/// A host that can take VMs.
#[derive(Clone)]
pub struct Candidate {
    pub name: Name,
    pub memory_bytes: u64,
    pub promised_bytes: u64,
    /// See [`crate::record::Speed`].
    pub speed: f64,
}

/// Keeps each VM on its `earlier` host if that is a candidate, and gives the others, largest first,
/// to the host that would then have the smallest share of its memory promised, divided by its speed.
/// A host that has the memory comes before any that lacks it, and the first of equals wins. `None`
/// if some VM `fits` no candidate.
pub fn place(
    vms: &[VmSpec],
    earlier: &BTreeMap<Name, Name>,
    mut hosts: Vec<Candidate>,
    fits: impl Fn(&VmSpec, &Name) -> bool,
) -> Option<BTreeMap<Name, Name>> {
    let kept = |vm: &VmSpec| {
        hosts
            .iter()
            .position(|host| earlier.get(&vm.name) == Some(&host.name) && fits(vm, &host.name))
    };
    let mut order: Vec<_> = vms.iter().map(|vm| (kept(vm), vm)).collect();
    order.sort_by_key(|(kept, vm)| (kept.is_none(), Reverse(vm.memory_bytes)));
    let mut placed = BTreeMap::new();
    for (kept, vm) in order {
        let load = |host: &Candidate| {
            let share = host.promised_bytes.saturating_add(vm.memory_bytes) as f64
                / host.memory_bytes as f64;
            (share > 1.0, share / host.speed)
        };
        let lightest = || {
            (0..hosts.len())
                .filter(|&i| fits(vm, &hosts[i].name))
                .map(|i| (i, load(&hosts[i])))
                .min_by(|(_, a), (_, b)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))
                .map(|(i, _)| i)
        };
        let chosen = kept.or_else(lightest)?;
        let host = &mut hosts[chosen];
        host.promised_bytes = host.promised_bytes.saturating_add(vm.memory_bytes);
        placed.insert(vm.name.clone(), host.name.clone());
    }
    Some(placed)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn host(host: &str, gib: u64, promised: u64) -> Candidate {
        let (memory_bytes, promised_bytes) = (gib << 30, promised << 30);
        Candidate { name: name(host), memory_bytes, promised_bytes, speed: 1.0 }
    }

    fn vms(count: usize) -> Vec<VmSpec> {
        (0..count).map(|i| VmSpec::new(name(&format!("vm{i}")), vec![])).collect()
    }

    #[test]
    fn a_slow_host_gets_fewer_until_the_others_are_full() {
        let on_slow = |count| {
            let hosts = vec![Candidate { speed: 0.25, ..host("slow", 16, 0) }, host("fast", 16, 0)];
            let placed = place(&vms(count), &BTreeMap::new(), hosts, |_, _| true).unwrap();
            placed.values().filter(|chosen| **chosen == name("slow")).count()
        };
        assert_eq!([3, 10, 32].map(on_slow), [0, 2, 16]);
    }

    #[test]
    fn fills_hosts_in_proportion_and_keeps_earlier_choices() {
        let vms = vms(13);
        let earlier = [(name("vm5"), name("full")), (name("vm6"), name("gone"))].into();
        let hosts = vec![host("full", 16, 15), host("small", 16, 0), host("large", 32, 0)];
        let only_large = place(&vms, &earlier, hosts.clone(), |_, host| *host == name("large"));
        assert!(only_large.unwrap().values().all(|host| *host == name("large")));
        let placed = place(&vms, &earlier, hosts, |_, _| true).unwrap();
        let count = |host| placed.values().filter(|chosen| **chosen == name(host)).count();
        assert_eq!(placed[&name("vm5")], name("full"));
        assert_eq!([count("full"), count("small"), count("large")], [1, 4, 8]);
        assert_eq!(place(&vms, &earlier, vec![], |_, _| true), None);
    }
}
