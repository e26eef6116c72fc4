//! What an agent knows of a guest that its hypervisor cannot show, in one file for the next agent.
//!
//! The file is not synced. It describes processes, which a power cut ends too.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::paths::{self, LaunchDir};
use crate::record::PowerOff;
use crate::{Assignment, Author, Mode};

/// Since 1970, by this host's clock.
pub type Time = Duration;

/// After a shut-down that was given up, a guest that powers off within this time is taken to be
/// obeying it late, and is booted again.
pub const LATE_POWER_OFF: Duration = Duration::from_secs(600);
/// Each version covers the last in one write, which needs no new space.
const FILE_BYTES: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// A guest that is paused and goes on passes from one launch to the next, with its folder.
    pub launch: String,
    pub machine_boot: String,
    pub life: Life,
    /// The [boot](crate::Want::boot) that `life` is about.
    pub boot: Author,
    /// The guest was proven off, and no client is let in.
    pub is_shut: bool,
    /// The serial of the last shut-down, and when it runs out.
    pub stop: Option<(u32, Time)>,
    /// Until then a power-off is not the guest's own idea. [`Time::MAX`] while it is wanted off.
    pub obeys_until: Option<Time>,
    /// It should have gone on from its memory, and has had to boot.
    pub has_lost_memory: bool,
    /// It has come from another host, and the network has yet to hear of that.
    pub is_unannounced: bool,
    /// Its last end came with a fault.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_died: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Life {
    /// It is owed a boot.
    #[default]
    Unbegun,
    /// A move has left it here with its memory.
    Paused,
    Begun,
    /// It powered itself off, or died.
    Ended,
    /// Its QEMU did not start.
    Failed,
}

impl State {
    /// `None` while the file cannot be read for now.
    pub fn load(dir: &LaunchDir, vm: &Assignment, now: Time) -> Option<Self> {
        let state = Self::of_file(std::fs::read(dir.state_file()), dir, vm, now)?;
        let has_powered_off = vm.power_off.as_ref().is_some_and(|it| {
            it.boot == vm.want.boot
                && it.only_in.as_ref().is_none_or(|it| *it == state.machine_boot)
        });
        Some(match has_powered_off {
            true => Self { life: Life::Ended, boot: vm.want.boot, ..state },
            false => state,
        })
    }

    fn of_file(
        file: io::Result<Vec<u8>>,
        dir: &LaunchDir,
        vm: &Assignment,
        now: Time,
    ) -> Option<Self> {
        if file.as_ref().is_err_and(crate::is_shortage) && dir.0.exists() {
            return None;
        }
        let fresh = Self {
            launch: vm.launch.clone(),
            machine_boot: paths::boot(),
            life: if vm.guest.is_some() { Life::Paused } else { Life::Unbegun },
            boot: vm.want.boot,
            obeys_until: vm.late_for.map(|left| now + left),
            is_unannounced: vm.guest.is_some() || vm.is_arrival,
            ..Self::default()
        };
        let Some(saved) = file.ok().and_then(|saved| serde_json::from_slice::<Self>(&saved).ok())
        else {
            return Some(fresh);
        };
        Some(if saved.launch != fresh.launch {
            Self { obeys_until: saved.obeys_until, is_unannounced: saved.is_unannounced, ..fresh }
        } else if saved.machine_boot != fresh.machine_boot && saved.life != Life::Ended {
            fresh
        } else {
            Self { machine_boot: fresh.machine_boot, ..saved }
        })
    }

    pub fn save(&self, dir: &LaunchDir) -> io::Result<()> {
        let open =
            || File::options().write(true).create(true).truncate(false).open(dir.state_file());
        let file = open().or_else(|_| paths::create_private(&dir.0).and_then(|()| open()))?;
        file.write_all_at(format!("{:FILE_BYTES$}", serde_json::to_string(self)?).as_bytes(), 0)
    }

    /// What the catalog should say of a steered guest. One that died is owed a boot after its host's.
    pub fn power_off(&self, vm: &Assignment) -> Option<PowerOff> {
        let only_in = (vm.mode == Mode::DisksOnly).then(|| self.machine_boot.clone());
        (self.life == Life::Ended && !self.has_died)
            .then_some(PowerOff { boot: self.boot, only_in })
    }

    pub fn may_obey(&self, now: Time) -> bool {
        self.obeys_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn launch() -> (tempfile::TempDir, LaunchDir, Assignment) {
        let folder = tempfile::tempdir().unwrap();
        let vm = serde_json::from_str(include_str!("../../../tests/agent/assignment.v1.json"));
        let dir = LaunchDir(folder.path().into());
        (folder, dir, vm.unwrap())
    }

    #[test]
    fn only_a_guests_end_outlives_a_reboot() {
        let (_folder, dir, vm) = launch();
        let load = || State::load(&dir, &vm, Time::ZERO).unwrap();
        let fresh = load();
        let rebooted = |life| if life == Life::Ended { life } else { Life::Unbegun };
        for life in [Life::Begun, Life::Failed, Life::Ended] {
            State { life, ..fresh.clone() }.save(&dir).unwrap();
            assert_eq!(load().life, life);
            State { life, machine_boot: "an earlier boot".into(), ..fresh.clone() }
                .save(&dir)
                .unwrap();
            assert_eq!(load().life, rebooted(life));
        }
        dir.set(paths::Mark::Writable, true);
        assert!(dir.has(paths::Mark::Writable));
        std::fs::write(dir.0.join("connected"), "an earlier boot").unwrap();
        assert!(!dir.has(paths::Mark::Writable));
    }

    #[test]
    fn the_catalog_keeps_a_power_off_until_the_next_launch() {
        let (_folder, dir, vm) = launch();
        let ended = State { life: Life::Ended, ..State::load(&dir, &vm, Time::ZERO).unwrap() };
        let stays_off = |state: State, mode| {
            let vm = Assignment { mode, ..vm.clone() };
            let vm = Assignment { power_off: state.power_off(&vm), ..vm };
            State::load(&dir, &vm, Time::ZERO).unwrap().life == Life::Ended
        };
        let (own, hooked) = (Mode::Qemu { network: true }, Mode::DisksOnly);
        let rebooted = State { machine_boot: "an earlier boot".into(), ..ended.clone() };
        assert!(stays_off(ended.clone(), hooked) && stays_off(rebooted.clone(), own));
        assert!(!stays_off(rebooted, hooked));
        assert!(!stays_off(State { has_died: true, ..ended.clone() }, own));
        assert!(!stays_off(State { boot: Author::of("an earlier launch"), ..ended }, own));
    }

    #[test]
    fn a_file_that_cannot_be_opened_is_not_taken_for_none() {
        let (folder, dir, vm) = launch();
        let load = || State::of_file(Err(rustix::io::Errno::MFILE.into()), &dir, &vm, Time::ZERO);
        assert_eq!(load(), None);
        drop(folder);
        assert_eq!(load().unwrap().life, Life::Unbegun);
    }
}
