//! A hypervisor with no processes and no clock, whose guests a simulation plays.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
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
    /// The launches whose guests are on, and whether each has been asked to stop.
    on: BTreeMap<VmId, bool>,
    is_mute: bool,
}

impl FakeHypervisor {
    pub fn is_on(&self, vm: &Assignment) -> bool {
        self.0.lock().on.contains_key(&vm.id())
    }

    /// Whether the guest has been asked to stop since the last call.
    pub fn take_request(&self, vm: &Assignment) -> bool {
        self.0.lock().on.get_mut(&vm.id()).is_some_and(std::mem::take)
    }

    pub fn power_off(&self, vm: &Assignment) {
        self.0.lock().on.remove(&vm.id());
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
        Abilities { starts: true, stops: true, steers: false }
    }

    async fn start(&self, vm: &Assignment) -> Result<(), HookError> {
        self.0.lock().on.entry(vm.id()).or_default();
        Ok(())
    }

    async fn ask_to_stop(&self, vm: &Assignment, _: Duration) -> Result<(), HookError> {
        self.0.lock().on.entry(vm.id()).and_modify(|is_asked| *is_asked = true);
        Ok(())
    }

    async fn stop_asking(&self) {}

    async fn kill(&self) -> bool {
        false
    }

    async fn observe(&self, vm: &Assignment) -> Seen {
        match &*self.0.lock() {
            State { is_mute: true, .. } => Seen::Unknown(Doubt::Status(HookError::Busy)),
            State { on, .. } if on.contains_key(&vm.id()) => Seen::On,
            _ => Seen::Off,
        }
    }
}
