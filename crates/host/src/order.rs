//! Applies `after`. A host knows nothing of it, and is told of each wave by one transaction.
//!
//! Every function here is safe to drop, and goes on from the catalog's wants when it is repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use tokio::time::{Instant, sleep, timeout_at};

use crate::record::VmId;
use crate::spec::waves_from;
use crate::wire::{self, PATIENCE, Report, Stage};
use crate::{Assignment, Author, HostError, Hosts, Power, VmStatus, Wants};

/// How long a host may take to say that a VM which someone else has launched has begun.
const LEADER_PATIENCE: Duration = Duration::from_secs(2);
/// For a host to say how the last step of a shut-down went.
const ASKING_SLACK: Duration = Duration::from_secs(3);
const ASKING_PAUSE: Duration = Duration::from_millis(250);

/// The last report of each launch, with the serial of the want that it is about.
#[derive(Default)]
struct Heard(BTreeMap<VmId, (u32, Report)>);

impl Heard {
    fn of(&self, vm: &Assignment) -> Option<&Report> {
        self.0.get(&vm.id()).filter(|(serial, _)| *serial == vm.want.serial).map(|it| &it.1)
    }

    fn has_reached(&self, vm: &Assignment, stage: Stage) -> bool {
        self.of(vm).is_some_and(|report| report.outcome == Some(Ok(stage)))
    }

    /// Lets each waiting VM run whose leaders have all begun, and are ready if they say how. One that has no host holds up none.
    fn give_turns(&self, flock: &mut [Assignment]) {
        let has_turn = |leaders: &Vec<&Assignment>| {
            leaders.iter().all(|vm| {
                self.has_reached(vm, Stage::Begun) && self.of(vm).is_some_and(|it| !it.is_awaited)
            })
        };
        let turns = Vec::from_iter(awaited(flock).iter().map(has_turn));
        for (vm, has_turn) in flock.iter_mut().zip(turns) {
            if vm.want.power.is_waiting() && has_turn {
                vm.want.power = Power::Run;
            }
        }
    }
}

impl Hosts {
    /// Sees the guests of `flock` that are `meant` through their starts, and reports them in its order.
    ///
    /// A VM whose leaders have not all begun is left [waiting](crate::Waiting). The first failure is
    /// the inner error, and holds up no VM that does not come after it.
    pub async fn start_in_order<W: Wants>(
        &self,
        wants: &W,
        mut flock: Vec<Assignment>,
        meant: &[Assignment],
    ) -> Result<Result<Vec<VmStatus>, HostError>, W::Error> {
        let (ids, mut heard) =
            (BTreeSet::from_iter(meant.iter().map(Assignment::id)), Heard::default());
        let waves = async {
            loop {
                let leaders =
                    BTreeSet::from_iter(awaited(&flock).concat().iter().map(|vm| &vm.spec.name));
                let unheard = flock.iter().filter(|vm| heard.of(vm).is_none());
                let (own, mut others): (Vec<_>, Vec<_>) =
                    unheard.partition(|vm| ids.contains(&vm.id()));
                others.retain(|vm| leaders.contains(&vm.spec.name) && self.is_up(&vm.host));
                let is_last = own.is_empty() && others.is_empty();
                if is_last && !heard.0.is_empty() {
                    return Ok(());
                }
                let (own, others) = tokio::join!(
                    self.follow(&own, Duration::MAX),
                    self.follow(&others, LEADER_PATIENCE)
                );
                let is_overtaken = own.0.values().any(|(_, report)| report.outcome.is_none());
                heard.0.extend(own.0.into_iter().chain(others.0));
                if is_overtaken || flock.iter().any(|vm| vm.want.power.is_waiting()) {
                    flock = wants.change(&|flock| heard.give_turns(flock)).await?;
                }
                if is_last {
                    return Ok(());
                }
            }
        };
        let (done, facts) = tokio::join!(waves, self.facts(meant));
        done?;
        let status = |vm: &Assignment| {
            let gone = || HostError::NotAssigned { vm: vm.spec.name.clone() };
            let (_, report) = heard.0.get(&vm.id()).ok_or_else(gone)?;
            report.outcome.clone().ok_or_else(gone)??;
            Ok(crate::client::describe(vm, report.clone(), facts.as_ref().map_err(Clone::clone)?))
        };
        Ok(meant.iter().map(status).collect())
    }

    /// Shuts the guests down in reverse order, within one `timeout` for all. On success nothing is
    /// writing, and the disks stay attached but take no new connections. Otherwise the guests that
    /// have gone stay off until they are [wanted as before](Assignment::want_as_before).
    pub async fn stop_in_order<W: Wants>(
        &self,
        wants: &W,
        vms: &[Assignment],
        by: Author,
        timeout: Duration,
    ) -> Result<Result<(), HostError>, W::Error> {
        let waves = match self.check_shut_down(vms).await {
            Ok(true) => start_order(vms),
            Ok(false) => vec![Vec::from_iter(vms)],
            Err(refusal) => return Ok(Err(refusal)),
        };
        let mut end = Instant::now() + timeout;
        for wave in waves.iter().rev() {
            let asked = want_off(wants, wave, by, end, false).await?;
            let heard = self.follow(&Vec::from_iter(&asked), Duration::MAX).await;
            for vm in wave {
                let report =
                    heard.0.get(&vm.id()).map(|(_, report)| report.clone()).unwrap_or_default();
                end = report.time_left.map_or(end, |left| end.min(Instant::now() + left));
                return Ok(Err(match report.outcome {
                    Some(Ok(Stage::Off)) => continue,
                    Some(Err(HostError::StillRunning { vm, .. })) => {
                        HostError::StillRunning { vm, timeout }
                    }
                    Some(Err(error)) => error,
                    _ => HostError::NotAssigned { vm: vm.spec.name.clone() },
                }));
            }
        }
        Ok(Ok(()))
    }

    /// As [`stop_in_order`](Self::stop_in_order), but goes on past guests that stay. Each wave gets an
    /// equal share of the time left, so that a deaf guest does not use up that of those that must wait
    /// for it. A host goes on asking to the end, which gives a slow guest the later waves' time too.
    pub async fn ask_in_order<W: Wants>(
        &self,
        wants: &W,
        vms: &[Assignment],
        by: Author,
        timeout: Duration,
    ) -> Result<(), W::Error> {
        // The hosts have kept the time of an earlier runner.
        let begun = Vec::from_iter(vms.iter().filter(|vm| limit_by(vm, by).is_some()).cloned());
        let left = self.reports(&begun).await.into_values().filter_map(|it| it.time_left).min();
        let end = Instant::now() + left.unwrap_or(timeout);
        let members = self.site.catalog().members_loaded().await;
        let down = BTreeSet::from_iter(vms.iter().map(|vm| &vm.host).filter(|it| !self.is_up(it)));
        let (mut waves, mut absent) = (start_order(vms), Vec::new());
        while let Some(wave) = waves.pop() {
            let later = waves.len() as u32;
            let mut asked = want_off(wants, &wave, by, end, true).await?;
            let limit = asked.iter().find_map(|vm| limit_by(vm, by)).unwrap_or_default();
            let step_end =
                if later == 0 { end + ASKING_SLACK } else { end - limit * later / (later + 1) };
            // A host that shows as down is waited for, since a restart or a short cut does that too.
            match later {
                0 => asked.append(&mut absent),
                _ => absent.extend(asked.iter().filter(|vm| down.contains(&vm.host)).cloned()),
            }
            asked.retain(|vm| members.borrow().get(&vm.host).is_some());
            let answered = async {
                while !asked.is_empty() {
                    // But it may be dead, so no guest that could be asked gives it time.
                    if waves.iter().flatten().any(|vm| self.is_up(&vm.host)) {
                        asked.retain(|vm| !down.contains(&vm.host) || self.is_up(&vm.host));
                    }
                    let heard = self.follow(&Vec::from_iter(&asked), Duration::MAX).await;
                    let is_unheard =
                        |it: &Report| matches!(&it.outcome, Some(Err(e)) if e.is_transient());
                    asked.retain(|vm| heard.of(vm).is_some_and(is_unheard) && Instant::now() < end);
                    if !asked.is_empty() {
                        sleep(ASKING_PAUSE).await;
                    }
                }
            };
            let _or_force_follows = timeout_at(step_end, answered).await;
        }
        Ok(())
    }

    /// Tells the hosts of these VMs' wants, ahead of the catalog, and hears what comes of them.
    async fn follow(&self, vms: &[&Assignment], patience: Duration) -> Heard {
        let wants = BTreeMap::from_iter(vms.iter().map(|vm| (vm.id(), vm.want)));
        let with_want = |id: VmId| (wants[&id], id);
        let request =
            |ids: Vec<_>| wire::Follow { vms: ids.into_iter().map(with_want).collect(), patience };
        let heard = self.each(vms, request, PATIENCE.min(patience)).await.into_iter();
        Heard(
            heard
                .map(|(id, it)| {
                    (id.clone(), (wants[&id].serial, it.unwrap_or_else(Report::unknown)))
                })
                .collect(),
        )
    }

    /// Those of these [waiting](Power::Wait) VMs whose hosts confirm that no guest has begun.
    #[rpc::boxed]
    pub async fn unbegun(&self, mut vms: Vec<Assignment>) -> Vec<Assignment> {
        let heard = self.follow(&Vec::from_iter(&vms), PATIENCE).await;
        vms.retain(|vm| {
            heard.has_reached(vm, Stage::Waiting) && heard.of(vm).is_some_and(|it| it.is_unbegun)
        });
        vms
    }

    /// Whether some VM waits for its turn, or has a test that it has neither passed nor run out of time for.
    #[rpc::boxed]
    pub async fn is_any_unready(&self, vms: &[Assignment]) -> bool {
        let reports = self.reports(vms).await;
        vms.iter().any(|vm| {
            let report = &reports[&vm.id()];
            // A host that is only slow to answer may have the guest that is waited for.
            let may_be_starting = report.state == crate::VmState::Starting
                || (report.state == crate::VmState::Unknown && self.is_up(&vm.host));
            report.is_awaited
                || report.awaits == Some(crate::Awaited::Turn)
                || (may_be_starting && vm.spec.ready.is_some())
        })
    }

    fn is_up(&self, host: &Name) -> bool {
        self.site.catalog().members().borrow().is_running(host)
    }
}

/// Returns those of `wave` that still stand, as they now are.
async fn want_off<W: Wants>(
    wants: &W,
    wave: &[&Assignment],
    by: Author,
    end: Instant,
    is_forced: bool,
) -> Result<Vec<Assignment>, W::Error> {
    let ids = BTreeSet::from_iter(wave.iter().map(|vm| vm.id()));
    let limit = end.saturating_duration_since(Instant::now());
    let change = |flock: &mut [Assignment]| {
        let due =
            flock.iter_mut().filter(|vm| ids.contains(&vm.id()) && limit_by(vm, by).is_none());
        due.for_each(|vm| vm.want.power = Power::Off { by, limit, is_forced });
    };
    Ok(wants.change(&change).await?.into_iter().filter(|vm| ids.contains(&vm.id())).collect())
}

/// The time that this job has given the guest to shut down.
fn limit_by(vm: &Assignment, job: Author) -> Option<Duration> {
    match vm.want.power {
        Power::Off { by, limit, .. } if by == job => Some(limit),
        _ => None,
    }
}

/// Each VM's place in the order.
fn places(vms: &[Assignment]) -> Vec<usize> {
    let (specs, earliest): (Vec<_>, _) = vms.iter().map(|vm| (&vm.spec, vm.wave)).unzip();
    waves_from(&specs, earliest)
}

/// The VMs of one flock, grouped into waves that may each start at once.
fn start_order(vms: &[Assignment]) -> Vec<Vec<&Assignment>> {
    let mut order = BTreeMap::<_, Vec<_>>::new();
    vms.iter().zip(places(vms)).for_each(|(vm, place)| order.entry(place).or_default().push(vm));
    order.into_values().collect()
}

/// For each VM, the leaders that it is waiting for. Earlier waves only, so that no two wait for each other.
fn awaited(flock: &[Assignment]) -> Vec<Vec<&Assignment>> {
    let placed = Vec::from_iter(flock.iter().zip(places(flock)));
    let by_name = BTreeMap::from_iter(placed.iter().map(|it| (&it.0.spec.name, *it)));
    let leaders = |&(vm, place): &(&Assignment, usize)| {
        // Release 0.6.0 records no leaders.
        let names = vm.leaders.iter().chain(&vm.spec.after).filter(|_| vm.want.power.is_waiting());
        names
            .filter_map(|name| by_name.get(name))
            .filter(|it| it.1 < place)
            .map(|it| it.0)
            .collect()
    };
    placed.iter().map(leaders).collect()
}
