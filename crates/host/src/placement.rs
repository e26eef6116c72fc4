//! Which host gets which VM.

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
}

/// Keeps each VM on its `earlier` host if that is a candidate, and gives the others, largest first,
/// to the host that would then have the smallest share of its memory promised. The first of equals
/// wins. `None` if some VM `fits` no candidate.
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
        let share = |host: &Candidate| {
            host.promised_bytes.saturating_add(vm.memory_bytes) as f64 / host.memory_bytes as f64
        };
        let lightest = || {
            (0..hosts.len())
                .filter(|&i| fits(vm, &hosts[i].name))
                .min_by(|&a, &b| share(&hosts[a]).total_cmp(&share(&hosts[b])))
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

    #[test]
    fn fills_hosts_in_proportion_and_keeps_earlier_choices() {
        let host = |host, gib: u64, promised: u64| Candidate {
            name: name(host),
            memory_bytes: gib << 30,
            promised_bytes: promised << 30,
        };
        let vms: Vec<_> = (0..13).map(|i| VmSpec::new(name(&format!("vm{i}")), vec![])).collect();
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
