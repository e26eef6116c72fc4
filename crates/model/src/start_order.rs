//! Keeping the order in which VMs start as some are removed and put back.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use host::VmSpec;

/// For each VM, those that it starts right after.
pub struct StartOrder(BTreeMap<Name, Vec<Name>>);

impl StartOrder {
    pub fn of<'a>(vms: impl IntoIterator<Item = &'a VmSpec>) -> Self {
        Self(vms.into_iter().map(|vm| (vm.name.clone(), vm.after.clone())).collect())
    }

    /// What `vm` starts after if only some VMs stay. If `web` comes after `app`, and that after `db`,
    /// then without `app`, `web` comes after `db`.
    pub fn after(&self, vm: &Name, stays: impl Fn(&Name) -> bool) -> Vec<Name> {
        self.earlier(vm, |name| !stays(name)).into_iter().filter(stays).collect()
    }

    /// Whether `vm` waits for `other`, directly or not.
    pub fn waits_for(&self, vm: &Name, other: &Name) -> bool {
        self.earlier(vm, |_| true).contains(other)
    }

    /// The VMs that `vm` names, and those named by each that `is_followed`.
    fn earlier(&self, vm: &Name, is_followed: impl Fn(&Name) -> bool) -> Vec<Name> {
        let (mut found, mut seen, mut next) = (Vec::new(), BTreeSet::from([vm]), vec![vm]);
        while let Some(vm) = next.pop() {
            for name in self.0.get(vm).into_iter().flatten().filter(|name| seen.insert(name)) {
                found.push(name.clone());
                next.extend(is_followed(name).then_some(name));
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vm_inherits_the_order_of_those_that_go() {
        let name = |text| Name::new(text).unwrap();
        let order = [("web", vec!["app", "cache"]), ("app", vec!["db"]), ("cache", vec!["db"])];
        let names = |texts: Vec<_>| Vec::from_iter(texts.into_iter().map(name));
        let order = StartOrder(order.map(|(vm, after)| (name(vm), names(after))).into());
        for (gone, after) in [
            (vec![], vec!["app", "cache"]),
            (vec!["app"], vec!["cache", "db"]),
            (vec!["app", "cache"], vec!["db"]),
            (vec!["app", "cache", "db"], vec![]),
        ] {
            let gone = names(gone);
            assert_eq!(order.after(&name("web"), |vm| !gone.contains(vm)), names(after));
        }
        assert!(order.waits_for(&name("web"), &name("db")));
        assert!(!order.waits_for(&name("db"), &name("web")));
    }
}
