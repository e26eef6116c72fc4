//! What an agent knows of a guest that its hypervisor cannot show, in one file for the next agent.
//!
//! The file is not synced. It describes processes, which a power cut ends too.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::paths::{self, LaunchDir};
use crate::{Assignment, Author};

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
    pub fn load(dir: &LaunchDir, vm: &Assignment, now: Time) -> Self {
        let fresh = Self {
            launch: vm.launch.clone(),
            machine_boot: paths::boot(),
            life: if vm.guest.is_some() { Life::Paused } else { Life::Unbegun },
            boot: vm.want.boot,
            obeys_until: vm.late_for.map(|left| now + left),
            is_unannounced: vm.guest.is_some(),
            ..Self::default()
        };
        let saved = std::fs::read(dir.state_file()).ok();
        let Some(saved) = saved.and_then(|saved| serde_json::from_slice::<Self>(&saved).ok())
        else {
            return fresh.with_marks(dir);
        };
        if saved.launch != fresh.launch {
            Self { obeys_until: saved.obeys_until, is_unannounced: saved.is_unannounced, ..fresh }
        } else if saved.machine_boot != fresh.machine_boot && saved.life != Life::Ended {
            fresh
        } else {
            Self { machine_boot: fresh.machine_boot, ..saved }
        }
    }

    /// Agents up to 0.7.0 kept a file for each fact.
    fn with_marks(self, dir: &LaunchDir) -> Self {
        let [is_off, was_asked] = ["off", "asked"].map(|mark| dir.0.join(mark).exists());
        let late_since = || dir.0.join("late").metadata().ok()?.modified().ok();
        let late_since = late_since().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let obeys_until =
            was_asked.then_some(Time::MAX).or(late_since.map(|it| it + LATE_POWER_OFF));
        let life = match is_off {
            true if obeys_until.is_none() => Life::Ended,
            true => Life::Unbegun,
            false if dir.has_file("unbegun") || dir.has_file("put-off") => Life::Unbegun,
            false if dir.has_file("ran") || dir.has_file("started") => Life::Begun,
            false => return Self { obeys_until: obeys_until.or(self.obeys_until), ..self },
        };
        let [has_lost_memory, is_unannounced] = ["rebooted", "arrived"].map(|it| dir.has_file(it));
        let boot = Author::default();
        Self { life, boot, is_shut: is_off, obeys_until, has_lost_memory, is_unannounced, ..self }
    }

    pub fn save(&self, dir: &LaunchDir) -> io::Result<()> {
        let open =
            || File::options().write(true).create(true).truncate(false).open(dir.state_file());
        let file = open().or_else(|_| paths::create_private(&dir.0).and_then(|()| open()))?;
        file.write_all_at(format!("{:FILE_BYTES$}", serde_json::to_string(self)?).as_bytes(), 0)
    }

    pub fn may_obey(&self, now: Time) -> bool {
        self.obeys_until.is_some_and(|until| now < until)
    }
}
