//! A hypervisor with no processes and no clock, whose guests a simulation plays.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;

use super::{Doubt, Hypervisor, Seen};
use crate::Assignment;
use crate::hook::HookError;
use crate::record::VmId;

/// Clones share their guests, which therefore outlive an agent. It suits one VM at a time.
#[derive(Clone, Debug, Default)]
pub struct FakeHypervisor(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// The launches whose guests are on, and whether each has been asked to stop.
    on: BTreeMap<VmId, bool>,
    is_mute: bool,
}

impl FakeHypervisor {
    pub fn is_on(&self) -> bool {
        !self.0.lock().on.is_empty()
    }

    /// Whether a guest has been asked to stop since the last call.
    pub fn take_request(&self) -> bool {
        self.0.lock().on.values_mut().fold(false, |any, is_asked| std::mem::take(is_asked) | any)
    }

    pub fn power_off(&self) {
        self.0.lock().on.clear();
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
