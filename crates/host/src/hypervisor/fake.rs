//! A hypervisor with no processes, whose guests a simulation plays.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use format::Name;
use parking_lot::Mutex;

use super::{Abilities, Doubt, Hypervisor, Seen};
use crate::Assignment;
use crate::hook::HookError;
use crate::record::VmId;

/// Clones share their guests, which therefore outlive an agent.
#[derive(Clone, Debug, Default)]
pub struct FakeHypervisor(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    on: BTreeMap<VmId, Guest>,
    boots: u64,
    deeds: Vec<(Name, Deed)>,
    is_mute: bool,
    is_failing: bool,
    delay_max: Duration,
}

#[derive(Debug)]
struct Guest {
    host: Name,
    boot: u64,
    is_asked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Started,
    Asked,
    PoweredOff,
}

impl FakeHypervisor {
    pub fn is_on(&self, vm: &Assignment) -> bool {
        self.boot_of(vm).is_some()
    }

    /// Tells each boot from every other.
    pub fn boot_of(&self, vm: &Assignment) -> Option<u64> {
        Some(self.0.lock().on.get(&vm.id())?.boot)
    }

    /// Whether the guest has been asked to stop since the last call.
    pub fn take_request(&self, vm: &Assignment) -> bool {
        self.0.lock().on.get_mut(&vm.id()).is_some_and(|it| std::mem::take(&mut it.is_asked))
    }

    /// What has happened to which VM since the last call.
    pub fn take_deeds(&self) -> Vec<(Name, Deed)> {
        std::mem::take(&mut self.0.lock().deeds)
    }

    pub fn power_off(&self, vm: &Assignment) {
        let mut state = self.0.lock();
        state.on.remove(&vm.id());
        state.deeds.push((vm.spec.name.clone(), Deed::PoweredOff));
    }

    pub fn unplug(&self, host: &Name) {
        self.0.lock().on.retain(|_, guest| guest.host != *host);
    }

    /// Each action then takes a random time up to this.
    pub fn set_delay_max(&self, delay_max: Duration) {
        self.0.lock().delay_max = delay_max;
    }

    /// While it is failing, some starts and requests fail, whether or not they take effect.
    pub fn set_failing(&self, is_failing: bool) {
        self.0.lock().is_failing = is_failing;
    }

    async fn act(&self, act: impl FnOnce(&mut State)) -> Result<(), HookError> {
        let delay_max = self.0.lock().delay_max;
        if !delay_max.is_zero() {
            tokio::time::sleep(delay_max.mul_f32(rand::random::<f32>().powi(3))).await;
        }
        let mut state = self.0.lock();
        let fails = state.is_failing && rand::random_ratio(1, 8);
        if !fails || rand::random() {
            act(&mut state);
        }
        if fails { Err(HookError::Failed("it is failing".into())) } else { Ok(()) }
    }

    /// While it is mute, it cannot say whether a guest is on.
    pub fn set_mute(&self, is_mute: bool) {
        self.0.lock().is_mute = is_mute;
    }
}

impl PartialEq for FakeHypervisor {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for FakeHypervisor {}

#[async_trait]
impl Hypervisor for FakeHypervisor {
    fn abilities(&self) -> Abilities {
        Abilities { starts: true, stops: true, steers: false, is_shared: false }
    }

    async fn start(&self, vm: &Assignment) -> Result<(), HookError> {
        self.act(|state| {
            if !state.on.contains_key(&vm.id()) {
                state.boots += 1;
                state.on.insert(
                    vm.id(),
                    Guest { host: vm.host.clone(), boot: state.boots, is_asked: false },
                );
                state.deeds.push((vm.spec.name.clone(), Deed::Started));
            }
        })
        .await
    }

    async fn ask_to_stop(&self, vm: &Assignment, _: Duration, _: bool) -> Result<(), HookError> {
        self.act(|state| {
            state.on.entry(vm.id()).and_modify(|guest| guest.is_asked = true);
            state.deeds.push((vm.spec.name.clone(), Deed::Asked));
        })
        .await
    }

    async fn stop_asking(&self) {}

    async fn kill(&self) -> bool {
        false
    }

    async fn check_disks(&self, _: &Assignment) -> Result<(), crate::Unsaved> {
        Ok(())
    }

    async fn observe(&self, vm: &Assignment) -> Seen {
        match &*self.0.lock() {
            State { is_mute: true, .. } => Seen::Unknown(Doubt::Status(HookError::Busy)),
            State { on, .. } if on.contains_key(&vm.id()) => Seen::On,
            _ => Seen::Off,
        }
    }
}
