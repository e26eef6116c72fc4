//! Finds the guests that have powered themselves off, so that a flock's copies do not count them as running.
//!
//! A disaster may end guests before it ends their site, and those must start in a failover. So one
//! counts only if its host knows of no fault, and says so at two looks in a row.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::{StreamExt, stream};
use host::{Assignment, VmState, Want};
use tokio::time::sleep;

use crate::Flocks;
use crate::flocks::heir;
use crate::records::{Disks, Flock, is_scheduled};

/// Looks are this far apart for each VM, within the bounds below, since each may run a status hook.
const REST_PER_VM: Duration = Duration::from_millis(30);
const REST_MIN: Duration = Duration::from_secs(5);
const REST_MAX: Duration = Duration::from_secs(60);
const FLOCKS_AT_ONCE: usize = 16;

/// By flock and VM: the launch, and the want under which its guest was off.
type Sightings = BTreeMap<(String, Name), (String, Want)>;

fn sighting(vm: &Assignment) -> ((String, Name), (String, Want)) {
    ((vm.flock.clone(), vm.spec.name.clone()), (vm.launch.clone(), vm.want))
}

fn includes(sightings: &Sightings, vm: &Assignment) -> bool {
    let (id, state) = sighting(vm);
    sightings.get(&id) == Some(&state)
}

/// Looks at the flocks that other sites hold, and that fall to this node.
pub async fn run(flocks: Flocks) {
    let (all, assigned) =
        (flocks.catalog().kept::<Flock>(""), flocks.catalog().kept::<Assignment>(""));
    let (mut seen, mut rest) = (Sightings::new(), REST_MIN);
    loop {
        sleep(rest).await;
        let Ok((all, assigned)) = tokio::try_join!(all.now(), assigned.now()) else { continue };
        let (members, mut watched) = (flocks.members(), BTreeMap::<_, Vec<_>>::new());
        for vm in assigned.values().filter(|vm| members.is_running(&vm.host)) {
            if all.get(&vm.flock).is_some_and(|it| !it.readers.is_empty() && is_left_alone(it))
                && heir(&members, &vm.flock).is_some_and(|node| node.name == flocks.me)
            {
                watched.entry(&vm.flock).or_default().push(Assignment::clone(vm));
            }
        }
        rest = (REST_PER_VM * watched.values().flatten().count() as u32).clamp(REST_MIN, REST_MAX);
        let looks = watched.iter().map(|(path, vms)| look(&flocks, &all[*path], vms, &seen));
        let looks = stream::iter(Vec::from_iter(looks)).buffer_unordered(FLOCKS_AT_ONCE);
        seen = looks.concat().await;
    }
}

/// Whether no job is starting or stopping its guests.
fn is_left_alone(flock: &Flock) -> bool {
    flock.live().is_ok() && flock.busy.as_deref().is_none_or(is_scheduled)
}

async fn look(flocks: &Flocks, flock: &Flock, vms: &[Assignment], before: &Sightings) -> Sightings {
    let Some(Disks { powered_off: noted, .. }) = &flock.disks else { return Sightings::new() };
    let mut seen = Sightings::from_iter(flocks.hosts.powered_off(vms).await.iter().map(sighting));
    let mut news = Vec::from(vms);
    news.retain(|vm| includes(&seen, vm) != noted.contains(&vm.spec.name));
    if news.is_empty() {
        return seen;
    }
    let mut off = noted.clone();
    for (vm, status) in news.iter().zip(flocks.hosts.status(&news).await) {
        if status.state == VmState::Unknown || (includes(&seen, vm) && status.error.is_some()) {
            seen.remove(&sighting(vm).0);
        } else if !includes(&seen, vm) {
            off.remove(&vm.spec.name);
        } else if includes(before, vm) {
            off.insert(vm.spec.name.clone());
        }
    }
    let (path, off) = (&flock.key.path(), &off);
    let note = |tx: Txn| async move {
        let (flock, now) = tokio::try_join!(tx.get::<Flock>(path), host::assignments(&tx, path))?;
        let now = Sightings::from_iter(now.iter().map(sighting));
        if let Some(mut flock) = flock.filter(is_left_alone)
            && let Some(disks) = flock.disks.as_mut().filter(|it| it.powered_off == *noted)
            && vms.iter().all(|vm| includes(&now, vm))
        {
            disks.powered_off = off.clone();
            flock.save(&tx);
        }
        Ok(())
    };
    if off != noted
        && let Err(error) = flocks.transact(note).await
    {
        tracing::debug!(flock = path, %error, "cannot record which guests are off");
    }
    seen
}
