//! The choice of hosts, given what is known of them. See `journal/placing-an-estate.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use format::Name;

use super::ledger::Amount;
use super::room::Room;
use crate::VmSpec;

/// A host gets at most this many times its share of one flock, while others have the memory.
const FLOCK_SHARES_MAX: f64 = 1.5;
/// A VM does not return to a host that has this many times its share of the site, and a few VMs more.
const CROWDED_SHARES: f64 = 1.05;
const CROWDED_VMS: f64 = 6.0;
/// With fewer, a host's warm cache matters more than its share.
const CROWD_MIN: u64 = 32;
/// Equal hosts measure very different speeds in a burst, so these bound what speed can shift.
const WEIGHED_VMS_MAX: f64 = 4.0;
const SPEED_MIN: f64 = 0.25;

/// A host that is up and active.
pub struct Candidate {
    pub name: Name,
    pub memory_bytes: u64,
    pub recorded: Amount,
    /// By this node, and not recorded yet.
    pub chosen: Amount,
    pub room: Room,
    /// See [`crate::record::Speed`].
    pub speed: f64,
}

/// Keeps each VM on its `earlier` host unless that is crowded, and gives the others, largest first,
/// to the host that would then have the smallest share of its memory promised. A host that has the
/// memory comes before any that lacks it, and the first of equals wins. `None` if some VM `fits` no
/// candidate that has room.
///
/// The site's other `placers` see the same loads, so they are taken to have chosen as this node has.
/// Speed weighs only this flock's VMs, which boot together: it changes too fast to decide more.
pub fn place(
    vms: &[VmSpec],
    earlier: &BTreeMap<Name, Name>,
    hosts: &[Candidate],
    placers: usize,
    fits: impl Fn(&VmSpec, &Name) -> bool,
) -> Option<BTreeMap<Name, Name>> {
    let placers = placers as f64;
    let likely = |it: &Candidate| it.recorded.bytes as f64 + placers * it.chosen.bytes as f64;
    let sum = |of: &dyn Fn(&Candidate) -> f64| hosts.iter().map(of).sum::<f64>();
    let site_memory = sum(&|it| it.memory_bytes as f64);
    let site_power = sum(&|it| it.memory_bytes as f64 * it.speed);
    let site_bytes = sum(&likely) + vms.iter().map(|vm| vm.memory_bytes as f64).sum::<f64>();
    let site_vms = sum(&|it| it.recorded.vms as f64 + placers * it.chosen.vms as f64);
    let slack = CROWDED_VMS * site_bytes / (site_vms + vms.len() as f64);

    let former = |vm: &VmSpec| {
        let name = earlier.get(&vm.name).filter(|host| fits(vm, host))?;
        hosts.iter().position(|host| host.name == *name)
    };
    let mut order = Vec::from_iter(vms.iter().map(|vm| (former(vm), vm)));
    order.sort_by_key(|(former, vm)| (former.is_none(), Reverse(vm.memory_bytes)));
    let (mut given, mut placed) = (vec![Amount::default(); hosts.len()], BTreeMap::new());
    for (former, vm) in order {
        let has_room = |&i: &usize| {
            let Candidate { room, recorded, chosen, .. } = &hosts[i];
            room.shortage_at(recorded.vms + chosen.vms + given[i].vms).is_none()
        };
        let is_crowded = |i: usize| {
            let fair = site_bytes * hosts[i].memory_bytes as f64 / site_memory;
            hosts[i].recorded.vms + hosts[i].chosen.vms >= CROWD_MIN
                && likely(&hosts[i]) + given[i].bytes as f64 > CROWDED_SHARES * fair + slack
        };
        let rank = |i: usize| {
            let (host, own) = (&hosts[i], given[i].bytes + u128::from(vm.memory_bytes));
            let memory = host.memory_bytes as f64;
            let lacks_memory =
                host.recorded.bytes + host.chosen.bytes + own > host.memory_bytes.into();
            let flock_share =
                vms.len() as f64 * memory * (host.speed / site_power).max(1.0 / site_memory);
            let has_enough = given[i].vms as f64 >= FLOCK_SHARES_MAX * flock_share;
            let weighed = own as f64 * (WEIGHED_VMS_MAX / (given[i].vms + 1) as f64).min(1.0);
            let penalty = weighed * (1.0 / host.speed.max(SPEED_MIN) - 1.0);
            ((lacks_memory, has_enough), (likely(host) + own as f64 + penalty) / memory, i)
        };
        let lightest = || {
            let open = (0..hosts.len()).filter(|i| has_room(i) && fits(vm, &hosts[*i].name));
            open.map(rank).min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|it| it.2)
        };
        let kept = former.filter(|i| has_room(i) && !is_crowded(*i));
        // A flock whose move has come to nothing must be able to run where it did.
        let chosen = kept.or_else(lightest).or(former)?;
        given[chosen].vms += 1;
        given[chosen].bytes += u128::from(vm.memory_bytes);
        placed.insert(vm.name.clone(), hosts[chosen].name.clone());
    }
    Some(placed)
}

#[cfg(test)]
mod tests {
    use super::super::ledger::{Ledger, Seat, Table};
    use super::super::room::Shortage;
    use super::*;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn host(host: &str, gib: u64, promised: u64) -> Candidate {
        let recorded = Amount { vms: promised, bytes: u128::from(promised) << 30 };
        let (chosen, room) = Default::default();
        Candidate { name: name(host), memory_bytes: gib << 30, recorded, chosen, room, speed: 1.0 }
    }

    fn vms(count: usize) -> Vec<VmSpec> {
        (0..count).map(|i| VmSpec::new(name(&format!("vm{i}")), vec![])).collect()
    }

    #[test]
    fn a_slow_host_gets_fewer_until_the_others_are_full() {
        let on_slow = |count| {
            let hosts = vec![Candidate { speed: 0.25, ..host("slow", 16, 0) }, host("fast", 16, 0)];
            let placed = place(&vms(count), &BTreeMap::new(), &hosts, 1, |_, _| true).unwrap();
            placed.values().filter(|chosen| **chosen == name("slow")).count()
        };
        assert_eq!([3, 10, 32].map(on_slow), [0, 2, 16]);
    }

    #[test]
    fn fills_hosts_in_proportion_and_keeps_earlier_choices() {
        let vms = vms(13);
        let earlier = [(name("vm5"), name("full")), (name("vm6"), name("gone"))].into();
        let hosts = vec![host("full", 16, 15), host("small", 16, 0), host("large", 32, 0)];
        let only_large = place(&vms, &earlier, &hosts, 1, |_, host| *host == name("large"));
        assert!(only_large.unwrap().values().all(|host| *host == name("large")));
        let placed = place(&vms, &earlier, &hosts, 1, |_, _| true).unwrap();
        let count = |host| placed.values().filter(|chosen| **chosen == name(host)).count();
        assert_eq!(placed[&name("vm5")], name("full"));
        assert_eq!([count("full"), count("small"), count("large")], [1, 4, 8]);
        assert_eq!(place(&vms, &earlier, &[], 1, |_, _| true), None);
    }

    #[test]
    fn a_flock_is_spread_although_one_host_is_far_emptier() {
        let mut hosts = Vec::from_iter((0..7).map(|i| host(&format!("h{i}"), 1000, 500)));
        hosts.push(host("new", 1000, 0));
        let placed = place(&vms(40), &BTreeMap::new(), &hosts, 1, |_, _| true).unwrap();
        assert_eq!(placed.values().filter(|host| **host == name("new")).count(), 8);
    }

    #[test]
    fn a_host_near_a_limit_gets_only_its_own_vms_back_and_those_as_a_last_resort() {
        let short = Room { vms_max: None, shortage: Some(Shortage::Memory) };
        let hosts = [
            Candidate { room: short, ..host("short", 64, 0) },
            Candidate { room: Room { vms_max: Some(12), shortage: None }, ..host("other", 16, 10) },
        ];
        let earlier = BTreeMap::from_iter(vms(3).into_iter().map(|vm| (vm.name, name("short"))));
        let placed = place(&vms(3), &earlier, &hosts, 1, |_, _| true).unwrap();
        assert!(placed.into_values().eq(["other", "other", "short"].map(name)));
        assert_eq!(place(&vms(3), &BTreeMap::new(), &hosts, 1, |_, _| true), None);
    }

    /// Three nodes place 1,000 flocks on 16 equal hosts, which differ in what they had at first and
    /// in their measured speeds. Each hears of all launches only `lag` flocks later.
    fn fullest_over_mean(size: fn(usize) -> usize, lag: usize, earlier: Option<&str>) -> f64 {
        let names = Vec::from_iter((0..16).map(|i| name(&format!("h{i}"))));
        let total: usize = (0..1000).map(size).sum();
        let had = |i: usize| if i < 2 { 0 } else { total as u64 / 32 };
        let (mut ledgers, now) = (<[Ledger; 3]>::default(), tokio::time::Instant::now());
        let mut launches = Vec::<BTreeMap<Name, Name>>::new();
        for flock in 0..1000 {
            let (vms, ledger) = (vms(size(flock)), &mut ledgers[flock % 3]);
            let hosts = Vec::from_iter(names.iter().enumerate().map(|(i, name)| Candidate {
                chosen: ledger.chosen(name),
                speed: [0.1, 0.15, 0.6, 1.0][i % 4],
                ..host(name, 1 << 20, had(i) + ledger.recorded(name).vms)
            }));
            let earlier = vms.iter().filter_map(|vm| Some((vm.name.clone(), name(earlier?))));
            launches.push(place(&vms, &earlier.collect(), &hosts, 3, |_, _| true).unwrap());
            ledger.note(&flock.to_string(), &vms, &launches[flock], now);
            let Some(heard) = flock.checked_sub(lag) else { continue };
            for (vm, host) in &launches[heard] {
                for ledger in &mut ledgers {
                    let seat = Seat { host: host.clone(), bytes: 1 << 30 };
                    let row = ((heard.to_string(), vm.clone()), seat);
                    ledger.record(Table::Loads, format!("{heard}/{vm}"), Some(row));
                }
            }
        }
        let given =
            |name| launches.iter().flat_map(|it| it.values()).filter(|it| *it == name).count();
        let loads =
            Vec::from_iter(names.iter().enumerate().map(|(i, it)| had(i) + given(it) as u64));
        16.0 * *loads.iter().max().unwrap() as f64 / loads.iter().sum::<u64>() as f64
    }

    #[test]
    fn a_thousand_launches_at_once_leave_equal_hosts_about_equally_full() {
        let sizes: [fn(usize) -> usize; 3] =
            [|_| 1, |_| 40, |flock| 1 + 200 / (1 + flock * 7 % 100)];
        for (kind, size) in sizes.into_iter().enumerate() {
            for (lag, earlier) in [(0, None), (100, None), (1000, None), (100, Some("h0"))] {
                let ratio = fullest_over_mean(size, lag, earlier);
                assert!(ratio <= 1.15, "{ratio} for sizes {kind}, lag {lag} and {earlier:?}");
            }
        }
    }
}
