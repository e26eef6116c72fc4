//! Keeps two running VMs from having one MAC address on one network.
//!
//! Each connected card of a launched VM has a [`Claim`], which the transaction that changes its flock
//! writes or deletes. So a launch reads only the claims on its own addresses, and of two that race, one
//! starts over and sees the other's. A VM that has its claim already is never refused.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use catalog::{CatalogError, Changed, Dump, Priority, Record, Txn};
use format::Name;
use futures::future::try_join_all;
use host::{Mode, Nic, VmSpec};
use serde::{Deserialize, Serialize};

use crate::network::Networks;
use crate::records::{Flock, Key};
use crate::{Error, Flocks, Result};

const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Its key begins with the address.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Claim {
    flock: Key,
    vm: Name,
    network: String,
}

impl Record for Claim {
    const TABLE: &str = "mac_claim";
}

fn prefix(nic: &Nic) -> String {
    format!("{}/", nic.mac.to_ascii_lowercase())
}

fn claim(flock: &Key, vm: &VmSpec, nic: &Nic) -> (String, Claim) {
    let key = format!("{}{}/{}/{}", prefix(nic), nic.bridge, flock.path(), vm.name);
    (key, Claim { flock: flock.clone(), vm: vm.name.clone(), network: nic.bridge.clone() })
}

fn claims(flock: Option<&Flock>) -> BTreeMap<String, Claim> {
    let connected = flock.filter(|it| it.mode() == Some(Mode::Qemu { network: true }));
    let Some(Flock { key, disks: Some(disks), .. }) = connected else { return BTreeMap::new() };
    disks.launched().flat_map(|vm| vm.nics.iter().map(move |nic| claim(key, vm, nic))).collect()
}

/// Brings the claims into line with a transaction's changes. It reads nothing.
pub fn note(tx: &Txn, flocks: &[Changed<Flock>]) {
    for Changed { before, after } in flocks {
        let (before, after) = (claims(before.as_ref()), claims(after.as_ref()));
        for key in before.keys().filter(|key| !after.contains_key(*key)) {
            tx.delete::<Claim>(key);
        }
        for (key, claim) in after.iter().filter(|(key, _)| !before.contains_key(*key)) {
            tx.put(key, claim);
        }
    }
}

/// Fails if one of these VMs would share an address with another of them, or with one that runs.
pub async fn require_unique(
    tx: &Txn,
    networks: &Networks,
    flock: &Key,
    vms: &[VmSpec],
) -> Result<()> {
    let cards = Vec::from_iter(vms.iter().flat_map(|vm| vm.nics.iter().map(move |nic| (vm, nic))));
    let prefixes = Vec::from_iter(cards.iter().map(|(_, nic)| prefix(nic)));
    let found =
        try_join_all(Vec::from_iter(prefixes.iter().map(|it| tx.list::<Claim>(it)))).await?;
    let mut newcomers = BTreeMap::new();
    for (((vm, nic), prefix), holders) in cards.into_iter().zip(&prefixes).zip(found) {
        let ((key, own), bridge) = (claim(flock, vm, nic), networks.bridge_of(&nic.bridge));
        if holders.iter().any(|(held, _)| *held == key) {
            continue;
        }
        let is_rival = |it: &Claim| {
            (&it.flock, &it.vm) != (flock, &vm.name) && networks.bridge_of(&it.network) == bridge
        };
        if let Some(sibling) = newcomers.insert((prefix, bridge), own).filter(is_rival) {
            return Err(refusal(flock, vm, nic, &sibling));
        }
        for (key, rival) in holders.iter().filter(|(_, holder)| is_rival(holder)) {
            // A flock's record has the last word.
            if claims(Flock::find(tx, &rival.flock).await?.as_ref()).contains_key(key) {
                return Err(refusal(flock, vm, nic, rival));
            }
        }
    }
    Ok(())
}

fn refusal(flock: &Key, vm: &VmSpec, Nic { mac, bridge }: &Nic, rival: &Claim) -> Error {
    let other = match rival.flock.project == flock.project {
        true => format!("VM {} of {}", rival.vm, rival.flock),
        false => "a VM of another project".into(),
    };
    Error::Conflict(format!(
        "VM {} has the MAC address {mac} on network {bridge}, and so has {other}; only one can run. \
         Stop that one, start a clone without --network, or get new addresses with `launch --template`",
        vm.name
    ))
}

/// A restore stops every flock.
pub fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    dump.list::<Claim>()?.iter().for_each(|(key, _)| dump.delete::<Claim>(key));
    Ok(())
}

/// Writes the claims of VMs that a release before 0.10.0 launched.
pub async fn claim_for_earlier_launches(flocks: Flocks) {
    while let Err(error) = Priority::Background.run(claim_missing(&flocks)).await {
        tracing::debug!(%error, "cannot note the running VMs' addresses yet");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn claim_missing(flocks: &Flocks) -> Result<()> {
    let find = |tx: Txn| async move {
        let mut missing = BTreeMap::new();
        let want = |_, flock: Flock| {
            missing.append(&mut claims(Some(&flock)));
            ControlFlow::Continue(())
        };
        tx.scan("", want).await?;
        if !missing.is_empty() {
            let have = |key, _: Claim| {
                missing.remove(&key);
                ControlFlow::Continue(())
            };
            tx.scan("", have).await?;
        }
        Ok(BTreeMap::from_iter(missing.into_values().map(|it| (it.flock.path(), it.flock))))
    };
    for key in flocks.transact(find).await?.values() {
        let write = |tx: Txn| async move {
            let all = claims(Flock::find(&tx, key).await?.as_ref());
            all.iter().for_each(|(key, claim)| tx.put(key, claim));
            Ok(())
        };
        flocks.transact(write).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Description;
    use crate::guests::launch::turn_on;
    use crate::samples::{West, flock, vm};

    /// A stopped flock with a VM on each of these networks, all with one address.
    async fn make(flocks: &Flocks, name: &str, networks: &[&str]) -> Key {
        let with_card = |(number, network): (usize, &&str)| {
            let mut vm = vm(&format!("vm{number}"));
            vm.spec.nics.push(Nic { mac: "52:54:00:0A:00:01".into(), bridge: (*network).into() });
            vm
        };
        let description =
            &Description { vms: networks.iter().enumerate().map(with_card).collect() };
        let make = |tx: Txn| async move {
            let mut flock = flock(name);
            flock.key.project = Name::new(host::DEFAULT_PROJECT)?;
            flock.set_disks(&tx, description, None).await?;
            flock.save(&tx);
            Ok(flock.key)
        };
        flocks.transact(make).await.unwrap()
    }

    async fn set(flocks: &Flocks, key: &Key, is_on: bool) -> Result<()> {
        let change = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            match is_on {
                true => turn_on(&tx, &mut flock, &[], false, true).await?,
                false => flock.set_mode(None),
            }
            flock.save(&tx);
            Ok(())
        };
        flocks.transact(change).await
    }

    #[tokio::test]
    async fn of_launches_that_race_for_an_address_one_gets_it() {
        let west = West::start().await;
        let (flocks, mut keys) = (&west.flocks, Vec::new());
        for name in ["a", "b", "c", "d"] {
            keys.push(make(flocks, name, &["br0"]).await);
        }
        let outcomes = futures::future::join_all(keys.iter().map(|it| set(flocks, it, true))).await;
        assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 1, "{outcomes:?}");
        let winner = keys.remove(outcomes.iter().position(Result::is_ok).unwrap());
        set(flocks, &winner, true).await.unwrap();
        set(flocks, &make(flocks, "apart", &["br1", "br2"]).await, true).await.unwrap();
        let twins = set(flocks, &make(flocks, "twins", &["br3", "br3"]).await, true).await;
        assert!(twins.unwrap_err().to_string().contains("so has VM vm0 of twins"));
        set(flocks, &winner, false).await.unwrap();
        set(flocks, &keys[0], true).await.unwrap();
    }

    #[tokio::test]
    async fn a_vm_that_an_earlier_release_launched_keeps_its_address() {
        let west = West::start().await;
        let flocks = &west.flocks;
        let (old, new) = (make(flocks, "old", &["br0"]).await, make(flocks, "new", &["br0"]).await);
        let mut running = flocks.flock(&old).await.unwrap();
        running.set_mode(Some(Mode::Qemu { network: true }));
        flocks.catalog().put(&old.path(), &running).await.unwrap();
        claim_missing(flocks).await.unwrap();
        let refusal = set(flocks, &new, true).await.unwrap_err();
        assert!(refusal.to_string().contains("so has VM vm0 of old"), "{refusal}");
    }
}
