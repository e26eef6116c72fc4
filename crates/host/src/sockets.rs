//! Which socket leads to which launch.
//!
//! A client that dials again looks exactly like one that dials for the first time, so a socket that
//! a client of an ended launch may still dial must never lead to another launch. A host therefore
//! records a VM's socket as in use before it lets a writer in, and as free once it knows that
//! none will be back. A launch that finds it in use gets a new one. A host that says nothing, for
//! whatever reason, leaves it in use.
//!
//! Those records are lost on a machine that joins under another name, or joins another site. So
//! each new host has socket names of its own, and an older one heeds the records of its aliases.

use catalog::{Catalog, CatalogError, Dump, Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use crate::record::HostFacts;
use crate::{Assignment, paths};

/// Beyond this, the oldest retired socket but the first no longer listens at all.
const SUCCESSORS_MAX: usize = 32;

/// A VM's sockets on one host. It has a first one, and each later one is named for the launch that
/// began it. The last is the present one, and the rest are retired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sockets(Vec<String>);

impl Sockets {
    pub(crate) fn is_first(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn present(&self) -> Option<&str> {
        self.0.last().map(String::as_str)
    }

    pub(crate) fn retired(&self) -> impl Iterator<Item = Option<&str>> {
        let later = self.0.iter().map(|launch| Some(launch.as_str()));
        [None].into_iter().chain(later).take(self.0.len())
    }

    fn retire(&mut self, launch: &str) {
        self.0.push(launch.into());
        self.0.drain(..self.0.len().saturating_sub(SUCCESSORS_MAX));
    }
}

/// Keyed like a `Load`, and absent for a first socket that is free. It outlives the flock, since another
/// may take the name.
#[derive(Default, Serialize, Deserialize)]
struct Use {
    sockets: Sockets,
    /// The launch whose writers may dial the present socket.
    by: Option<String>,
    /// The site's [`Restores`] when the present socket began.
    restores: u64,
    /// The machine's boot in which writers were last let in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    boot: Option<String>,
}

impl Record for Use {
    const TABLE: &str = "host_socket";
}

/// How often the catalog has come from a backup, which knows nothing of later launches.
#[derive(Default, Serialize, Deserialize)]
struct Restores(u64);

impl Record for Restores {
    const TABLE: &str = "host_restores";
}

/// Takes the place of a launch in the name of each VM's first socket on a host. Keyed by the host,
/// and absent for those that had joined by release 0.6.0, whose URIs stay.
#[derive(Serialize, Deserialize)]
struct Salt(String);

impl Record for Salt {
    const TABLE: &str = "host_salt";
}

/// The other names that a host without a [`Salt`] may have had since its machine booted, keyed by
/// the host. Its first sockets were theirs too.
#[derive(Default, Serialize, Deserialize)]
struct Aliases(Vec<String>);

impl Record for Aliases {
    const TABLE: &str = "host_aliases";
}

/// Gives a machine that joins as `host` socket names of its own, whoever had that name before.
pub fn enrol(tx: &Txn, host: &Name) {
    tx.put(host, &Salt(format!("{:016x}", rand::random::<u64>())));
}

/// Records a host's facts and [`Aliases`]. One that a link node of 0.6.0 let in has no [`Salt`] yet.
pub(crate) async fn introduce(
    catalog: &Catalog,
    host: &Name,
    facts: &HostFacts,
) -> Result<(), CatalogError> {
    let mut others = match catalog.get::<Salt>(host).await? {
        Some(_) => Vec::new(),
        None => catalog.list::<HostFacts>("").await?,
    };
    let members = catalog.members_loaded().await.borrow().clone();
    others.retain(|(name, other)| {
        let may_be_here = match &other.boot {
            Some(_) => other.boot == facts.boot,
            None => !name.parse().is_ok_and(|name| members.is_running(&name)),
        };
        name != host.as_str() && other.run_dir == facts.run_dir && may_be_here
    });
    let aliases = &Aliases(others.into_iter().map(|(name, _)| name).collect());
    let record = |tx: Txn| async move {
        let (known, salt) = tokio::try_join!(tx.get::<HostFacts>(host), tx.get::<Salt>(host))?;
        if known.is_none() && salt.is_none() {
            enrol(&tx, host);
        }
        match aliases.0.is_empty() {
            true => tx.delete::<Aliases>(host),
            false => tx.put(host, aliases),
        }
        tx.put(host, facts);
        Ok(())
    };
    catalog.transact(record).await
}

/// Whether a writer may dial the VM's first socket which it was given under another host's name.
async fn is_used_by_alias(
    tx: &Txn,
    vm: &Assignment,
    aliases: Aliases,
) -> Result<bool, CatalogError> {
    let key = |alias| format!("{alias}/{}", vm.id().key());
    let keys = Vec::from_iter(aliases.0.iter().map(key));
    Ok(!keys.is_empty() && tx.get_many::<Use>(&keys).await?.iter().any(Option::is_some))
}

const SITE: &str = "site";

pub(crate) fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    let Restores(before) = dump.get(SITE)?.unwrap_or_default();
    dump.put(SITE, &Restores(before + 1));
    Ok(())
}

/// The sockets for a launch that is being assigned.
pub(crate) async fn choose(tx: &Txn, vm: &Assignment) -> Result<Sockets, CatalogError> {
    let key = vm.load_key();
    let (found, restores, salt, aliases) = tokio::try_join!(
        tx.get::<Use>(&key),
        tx.get::<Restores>(SITE),
        tx.get::<Salt>(&vm.host),
        tx.get::<Aliases>(&vm.host)
    )?;
    let (mut found, Restores(restores)) = (found.unwrap_or_default(), restores.unwrap_or_default());
    if found.sockets.is_first() {
        found.sockets.0.extend(salt.map(|salt| salt.0));
    }
    let aliases = aliases.filter(|_| found.sockets.is_first()).unwrap_or_default();
    if found.by.is_some() || found.restores != restores || is_used_by_alias(tx, vm, aliases).await?
    {
        found.sockets.retire(&vm.launch);
        tx.put(&key, &Use { sockets: found.sockets.clone(), by: None, restores, boot: None });
    }
    Ok(found.sockets)
}

/// Records that writers may dial this launch, and says whether an earlier agent has let any in that
/// may still run. Returns `None` if the launch has been withdrawn.
pub(crate) async fn occupy(tx: Txn, vm: &Assignment) -> Result<Option<bool>, CatalogError> {
    let key = vm.load_key();
    let (stands, found) = tokio::try_join!(vm.stands(&tx), tx.get::<Use>(&key))?;
    if !stands {
        return Ok(None);
    }
    let mut found = found.unwrap_or_default();
    let (before, boot) = (found.by.replace(vm.launch.clone()), found.boot.replace(paths::boot()));
    // Even if nothing changed, so that a `vacate` that was given up on cannot commit later.
    tx.put(&key, &found);
    Ok(Some(before.is_some() && boot.is_none_or(|boot| boot == paths::boot())))
}

/// Records that no writer of this launch is left, and that none can get in.
///
/// A launch that has been withdrawn already was ended by force, with nobody asked whether its
/// hypervisor is off. This does nothing for such a launch, unless it `was_unused`.
pub(crate) async fn vacate(tx: Txn, vm: &Assignment, was_unused: bool) -> Result<(), CatalogError> {
    let key = vm.load_key();
    let (stands, found) = tokio::try_join!(vm.stands(&tx), tx.get::<Use>(&key))?;
    match found.filter(|found| (stands || was_unused) && found.by.as_ref() == Some(&vm.launch)) {
        Some(found) if found.sockets.is_first() => tx.delete::<Use>(&key),
        Some(found) => tx.put(&key, &Use { by: None, ..found }),
        None => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_socket_and_the_latest_stay_known() {
        let mut sockets = Sockets::default();
        assert_eq!((sockets.present(), sockets.retired().count()), (None, 0));
        (0..100).for_each(|launch| sockets.retire(&launch.to_string()));
        let retired: Vec<_> = sockets.retired().collect();
        assert_eq!(sockets.present(), Some("99"));
        assert_eq!((retired[0], retired[1], retired.last()), (None, Some("68"), Some(&Some("98"))));
    }
}
