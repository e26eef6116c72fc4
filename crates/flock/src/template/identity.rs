//! New MAC addresses for a flock that is made from a template.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use catalog::{Record, Txn};
use format::Name;
use futures::future::try_join_all;
use host::VmSpec;
use link::PairedSite;
use serde::{Deserialize, Serialize};

use crate::description::octets;
use crate::network::Networks;
use crate::records::Flock;
use crate::{Description, Error, Result};

/// For a project that has no prefix. It marks an address as locally administered.
const OWN_PREFIX: &str = "52";
/// With this many random bits, a project's stopped flocks need not be looked through.
const AMPLE_BITS: u32 = 40;

/// Keyed by a project and an address's last octet. Two launches that draw one address at once both
/// write it, so one starts over and finds the other's flock.
#[derive(Serialize, Deserialize)]
struct LastDrawn(String);

impl Record for LastDrawn {
    const TABLE: &str = "mac_drawn";
}

/// A project has one prefix at all sites, and a site does not know all of another's flocks. So each site of a
/// pairing draws from a part of its own: the addresses that leave `place` when divided by `sites`.
#[derive(Clone, Copy)]
struct Part {
    place: u64,
    sites: u64,
}

impl Part {
    async fn of(tx: &Txn, site: &Name) -> Result<Self> {
        let mut part = Self { place: 0, sites: 1 };
        tx.scan("", |_, partner: PairedSite| {
            part =
                Self { place: part.place + u64::from(partner.name < *site), sites: part.sites + 1 };
            ControlFlow::Continue(())
        })
        .await?;
        Ok(part)
    }
}

/// Gives each card an address in the project's prefix that none of its other flocks has, running or not.
pub async fn renew_macs(
    tx: &Txn,
    site: &Name,
    project: &Name,
    description: &mut Description,
) -> Result<()> {
    if description.specs().all(|vm| vm.nics.is_empty()) {
        return Ok(());
    }
    let networks = Networks::read(tx).await?.list(Some(project)).into_iter();
    let granted = networks.filter_map(|mut it| Some((it.name, it.projects.remove(&**project)?)));
    let prefixes = BTreeMap::from_iter(granted.filter(|(_, prefix)| !prefix.is_empty()));
    let mut taken = match prefixes.values().any(|prefix| free_bits(prefix) < AMPLE_BITS) {
        true => in_project(tx, project).await?,
        false => BTreeSet::new(),
    };
    let part = Part::of(tx, site).await?;
    for nic in description.vms.iter_mut().flat_map(|vm| &mut vm.spec.nics) {
        let prefix = prefixes.get(&nic.bridge).map_or(OWN_PREFIX, String::as_str);
        nic.mac = draw(prefix, &taken, part, rand::random()).ok_or_else(|| {
            Error::Conflict(format!(
                "project {project} uses every MAC address that begins with {prefix} on network {}; \
                 delete a flock, or ask a site admin for a shorter --mac-prefix",
                nic.bridge
            ))
        })?;
        taken.insert(nic.mac.clone());
    }
    let macs = Vec::from_iter(description.specs().flat_map(|vm| &vm.nics).map(|nic| &nic.mac));
    let keys =
        Vec::from_iter(macs.iter().map(|mac| format!("{project}/{}", &mac[mac.len() - 2..])));
    tx.get_many::<LastDrawn>(&keys).await?;
    keys.iter().zip(macs).for_each(|(key, mac)| tx.put(key, &LastDrawn(mac.clone())));
    Ok(())
}

/// A copy's addresses count too, since it may be promoted here.
async fn in_project(tx: &Txn, project: &Name) -> Result<BTreeSet<String>> {
    let (mut taken, mut copies) = (BTreeSet::new(), Vec::new());
    let macs = |vm: &VmSpec| Vec::from_iter(vm.nics.iter().map(|it| it.mac.to_ascii_lowercase()));
    let note = |_, flock: Flock| {
        match &flock.disks {
            Some(disks) => taken.extend(disks.vms.iter().flat_map(macs)),
            None => copies.push(flock),
        }
        ControlFlow::Continue(())
    };
    tx.scan(&format!("{project}/"), note).await?;
    let reads = copies.iter().filter_map(|copy| Some(copy.contents(tx, copy.latest().ok()?)));
    let described = try_join_all(Vec::from_iter(reads)).await?;
    taken.extend(described.iter().flat_map(Description::specs).flat_map(macs));
    Ok(taken)
}

fn free_bits(prefix: &str) -> u32 {
    48 - 8 * octets(prefix).unwrap_or(0) as u32
}

/// The first address of the site's part that is free, from a random place on. Once that is full, any other.
fn draw(prefix: &str, taken: &BTreeSet<String>, part: Part, random: u64) -> Option<String> {
    let bits = free_bits(prefix);
    let address = |number: u64| {
        let rest = number.to_be_bytes().into_iter().skip(8 - bits as usize / 8);
        rest.fold(prefix.to_owned(), |mac, octet| format!("{mac}:{octet:02x}"))
    };
    let all = (0..1 << bits).map(|step| random.wrapping_add(step) % (1 << bits));
    let own = all.clone().filter(|number| number % part.sites == part.place);
    own.chain(all).map(address).find(|mac| !taken.contains(mac))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALONE: Part = Part { place: 0, sites: 1 };

    #[test]
    fn a_prefix_gives_each_of_its_addresses_once() {
        for (prefix, count) in [("52:54:00:0a:00", 256), ("52:54:00:0a:00:01", 1)] {
            let mut taken = BTreeSet::new();
            while let Some(mac) = draw(prefix, &taken, Part { place: 1, sites: 3 }, rand::random())
            {
                assert!(mac.starts_with(prefix) && octets(&mac) == Some(6), "{mac}");
                assert!(taken.insert(mac));
            }
            assert_eq!(taken.len(), count);
        }
        assert_eq!(
            draw(OWN_PREFIX, &BTreeSet::new(), ALONE, u64::MAX).unwrap(),
            "52:ff:ff:ff:ff:ff"
        );
    }
}
