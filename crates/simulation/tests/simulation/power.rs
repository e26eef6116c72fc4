//! Guests that start in order, under a hypervisor that is slow and at times fails, while commands
//! overlap, nodes fail and hosts reboot.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use catalog::Role;
use flock::{Error, LaunchRequest, StopRequest};
use format::Name;
use futures::future::try_join_all;
use host::Assignment;
use host::testing::{Deed, FakeHypervisor};
use tokio::time::sleep;

use crate::faults::pause;
use crate::guest::Contents;
use crate::scenarios::{HYPERVISOR, import_vms, name, persist, request_id, under_faults};
use crate::world::{Event, Side, Stage};

/// Each VM, with those that it comes after.
const VMS: [(&str, &[&str]); 4] =
    [("db", &[]), ("app", &["db"]), ("web", &["app"]), ("batch", &[])];
const CHAIN: [&str; 3] = ["db", "app", "web"];

struct Play<'a> {
    stage: &'a Stage,
    side: &'a Side,
    hypervisor: &'a FakeHypervisor,
    is_db_deaf: Cell<bool>,
    /// A forced stop may have left guests on.
    is_forced: Cell<bool>,
    /// Every launch that has been seen since the last clean start.
    launches: RefCell<Vec<Assignment>>,
}

pub async fn power(stage: &Stage, sides: &[Side]) -> Result<()> {
    let hypervisor = HYPERVISOR.get().context("no hypervisor")?;
    hypervisor.set_delay_max(Duration::from_secs(4));
    let (is_db_deaf, is_forced, launches) = Default::default();
    let play = Play { stage, side: &sides[0], hypervisor, is_db_deaf, is_forced, launches };
    let rounds = async {
        import_vms(play.side, "f", &Contents::numbered(1, 4), &VMS).await?;
        for _ in 0..3 {
            play.round().await?;
        }
        Ok(())
    };
    let work = async {
        tokio::select! {
            done = rounds => done,
            Err(error) = try_join_all(VMS.map(|(vm, _)| play.guest(vm))) => Err(error),
            Err(error) = play.watch_launches() => Err(error),
        }
    };
    under_faults(stage, sides, work).await
}

impl Play<'_> {
    async fn round(&self) -> Result<()> {
        self.hypervisor.take_deeds();
        persist("launching", async || Ok(self.launch().await??)).await?;
        self.check_start_order("a launch").await?;

        self.until_on(&["batch"]).await?;
        self.power_off("batch");
        self.is_db_deaf.set(true);
        ensure!(self.stop(false, &[]).await?.is_err(), "a stop passed over a deaf guest");
        self.stage.note("failed stops", ());
        self.check_stop_order()?;
        // By then every guest that was asked has obeyed, unless its host heard very late.
        sleep(Duration::from_secs(25)).await;
        self.until_on(&CHAIN).await.context("after a failed stop")?;
        ensure!(!self.is_on("batch"), "a guest that had powered itself off was booted");

        self.hypervisor.take_deeds();
        self.reboot(self.hosts()).await;
        self.is_db_deaf.set(false);
        self.check_start_order("a reboot").await?;

        self.hypervisor.set_failing(true);
        try_join_all((0..8).map(|which| self.command(which))).await?;
        self.hypervisor.set_failing(false);
        persist("stopping", async || Ok(self.stop(false, &[]).await??)).await?;
        // A start that is still under way would show by then.
        sleep(Duration::from_secs(15)).await;
        self.hosts().iter().for_each(|host| self.hypervisor.unplug(host));
        self.launches.take();
        self.is_forced.set(false);
        Ok(())
    }

    async fn command(&self, which: u8) -> Result<()> {
        pause(16_000).await;
        let (what, outcome) = match which {
            0..3 => ("launches", self.launch().await?),
            3..5 => ("stops", self.stop(false, &[]).await?),
            5 => ("stops of one VM", self.stop(false, &["app"]).await?),
            6 => {
                self.is_forced.set(true);
                ("forced stops", self.stop(true, &[]).await?)
            }
            _ => {
                self.reboot(self.hosts().split_off(1)).await;
                return Ok(());
            }
        };
        self.stage.note(what, outcome.is_ok());
        Ok(())
    }

    /// The inner result is the job's.
    async fn outcome(command: impl AsyncFn() -> flock::Result<()>) -> Result<flock::Result<()>> {
        let attempt = async || match command().await {
            Err(error @ Error::Unavailable(_)) => Err(error.into()),
            outcome => Ok(outcome),
        };
        persist("awaiting a job", attempt).await
    }

    async fn launch(&self) -> Result<flock::Result<()>> {
        let request =
            LaunchRequest { disks_only: true, request_id: request_id(), ..Default::default() };
        let (flocks, project, flock) = (&self.side.flocks, &name("p"), &name("f"));
        Self::outcome(async || flocks.launch(project, flock, request.clone()).await.map(drop)).await
    }

    async fn stop(&self, force: bool, vms: &[&str]) -> Result<flock::Result<()>> {
        let vms = vms.iter().map(|vm| vm.to_string()).collect();
        let request = StopRequest { force, vms, timeout_s: Some(8.0), request_id: request_id() };
        let (flocks, project, flock) = (&self.side.flocks, &name("p"), &name("f"));
        Self::outcome(async || flocks.stop(project, flock, request.clone()).await.map(drop)).await
    }

    fn hosts(&self) -> Vec<Name> {
        let hosts = self.side.plan.nodes.iter().filter(|node| node.has(Role::Host));
        hosts.map(|node| node.name.clone()).collect()
    }

    async fn reboot(&self, hosts: Vec<Name>) {
        self.stage.note("reboots", &hosts);
        hosts.iter().for_each(|host| self.stage.cause(Event::Unplug(host.clone())));
        pause(3000).await;
        hosts.into_iter().for_each(|host| self.stage.cause(Event::Start(host)));
    }

    fn latest(&self, vm: &str) -> Option<Assignment> {
        self.launches.borrow().iter().rfind(|it| it.spec.name.as_str() == vm).cloned()
    }

    fn is_on(&self, vm: &str) -> bool {
        self.latest(vm).is_some_and(|vm| self.hypervisor.is_on(&vm))
    }

    fn power_off(&self, vm: &str) {
        self.latest(vm).inspect(|vm| self.hypervisor.power_off(vm));
    }

    async fn until_on(&self, vms: &[&str]) -> Result<()> {
        let look = async || {
            let off = Vec::from_iter(vms.iter().filter(|vm| !self.is_on(vm)));
            ensure!(off.is_empty(), "{off:?} stayed off");
            Ok(())
        };
        persist("waiting for guests", look).await
    }

    async fn check_start_order(&self, occasion: &str) -> Result<()> {
        self.until_on(&CHAIN).await.with_context(|| format!("after {occasion}"))?;
        let deeds = self.hypervisor.take_deeds();
        let first_start = |vm| deeds.iter().position(|it| *it == (name(vm), Deed::Started));
        ensure!(CHAIN.map(first_start).is_sorted(), "{occasion} ignored `after`: {deeds:?}");
        Ok(())
    }

    fn check_stop_order(&self) -> Result<()> {
        let deeds = self.hypervisor.take_deeds();
        let first =
            |vm, deed| deeds.iter().position(|it| *it == (name(vm), deed)).unwrap_or(usize::MAX);
        let has_waited =
            |pair: &[_]| first(pair[1], Deed::PoweredOff) <= first(pair[0], Deed::Asked);
        ensure!(CHAIN.windows(2).all(has_waited), "a stop ignored `after`: {deeds:?}");
        Ok(())
    }

    /// Plays a guest that may take longer to obey than a stop waits.
    async fn guest(&self, vm: &str) -> Result<Infallible> {
        loop {
            sleep(Duration::from_millis(50)).await;
            let Some(launch) = self.latest(vm).filter(|it| self.hypervisor.take_request(it)) else {
                continue;
            };
            if vm != "db" || !self.is_db_deaf.get() {
                let boot = self.hypervisor.boot_of(&launch);
                pause(10_000).await;
                if self.hypervisor.boot_of(&launch) == boot {
                    self.stage.note("power-offs", vm);
                    self.hypervisor.power_off(&launch);
                }
            }
        }
    }

    /// Fails as soon as a guest is on whose launch has ended without force.
    async fn watch_launches(&self) -> Result<Infallible> {
        let standing = self.side.site.catalog().mirror::<Assignment>("").await;
        let is_same =
            |a: &Assignment, b: &Assignment| a.launch == b.launch && a.spec.name == b.spec.name;
        loop {
            sleep(Duration::from_millis(20)).await;
            let (standing, mut seen) = (standing.borrow().clone(), self.launches.borrow_mut());
            for vm in standing.values() {
                if !seen.iter().any(|it| is_same(it, vm)) {
                    seen.push(vm.clone());
                }
            }
            for vm in seen.iter_mut() {
                match standing.values().find(|it| is_same(it, vm)) {
                    Some(now) => vm.want = now.want,
                    // A launch that takes a VM from a silent host wants nothing more of that host.
                    None if !vm.want.power.is_off() || self.is_forced.get() => {}
                    None => {
                        ensure!(!self.hypervisor.is_on(vm), "a plain stop left {} on", vm.spec.name)
                    }
                }
            }
        }
    }
}
