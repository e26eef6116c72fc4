//! Guests whose QEMU someone else's hypervisor starts and destroys, at the word of the QEMU hook.
//!
//! The hook leaves QEMU paused, with a monitor for the agent and the guest's own socket for its disks.
//! From there on it is a guest like any other, and moves by the same steps.

use std::fs::{Permissions, set_permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use format::Name;
use rustix::net::RecvFlags;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::io::Interest;
use tokio::net::UnixStream;

use super::kill::has_no_monitor;
use super::{Guest, Hardware, lost};
use crate::VmSpec;
use crate::hook::{self, Hook, Kind};
use crate::libvirt::Domain;
use crate::paths::{self, LaunchDir};
use crate::process::Process;

const KILL_TIME_MAX: Duration = Duration::from_secs(30);
/// How long a start waits for a guest of the same VM that is on its way out.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Kept in the guest's folder, so that any later agent can end the guest.
#[derive(Serialize, Deserialize)]
struct Origin {
    program: PathBuf,
    flock: String,
    vm: Name,
}

impl Origin {
    fn of(dir: &LaunchDir) -> io::Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(dir.hook_file())?)?)
    }

    fn save(&self, dir: &LaunchDir) -> io::Result<()> {
        std::fs::write(dir.hook_file(), serde_json::to_vec(self)?)
    }

    /// Lets the VM's other guests be destroyed, such as one that has just moved away. The hook cannot
    /// wait for that, since it would keep the turn from the run that destroys them.
    async fn await_others(&self, dir: &LaunchDir) {
        for other in dir.run_dir().launches().unwrap_or_default().iter().filter(|it| *it != dir) {
            while Self::of(other).is_ok_and(|it| it.flock == self.flock && it.vm == self.vm) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
    }

    fn hook(&self, action: &str, dir: &LaunchDir) -> Hook {
        Hook::new(&self.program, &self.flock, &self.vm)
            .with("FLOCKSHIFT_ACTION", action)
            .with("FLOCKSHIFT_MONITOR", dir.qmp_socket())
            .with("FLOCKSHIFT_AGENT", dir.agent_socket())
    }
}

/// The monitor of the QEMU that listens at the other end of `dialled`. That is either the monitor
/// itself, which others could dial too, or only shows that QEMU lives, and the monitor dials the agent.
///
/// It waits out every failure, since a QEMU that lives must not be taken for gone.
pub(super) async fn monitor(dialled: UnixStream, dir: &LaunchDir) -> UnixStream {
    let is_own = |stream: &UnixStream| {
        Origin::of(dir).is_ok_and(|it| Domain::of(&it.flock, &it.vm).admits(stream))
    };
    let dials = async {
        loop {
            if let Ok(listener) = crate::bind_for_group(&dir.agent_socket()) {
                while let Ok((stream, _)) = listener.accept().await {
                    if is_own(&stream) {
                        return stream;
                    }
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    let greets_or_ends = async {
        let peek = || Ok(rustix::net::recv(&dialled, &mut [0], RecvFlags::PEEK)?);
        _ = dialled.async_io(Interest::READABLE, peek).await;
        let has_ended =
            async || dialled.ready(Interest::READABLE).await.is_ok_and(|it| it.is_read_closed());
        while !is_own(&dialled) && !has_ended().await {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        stream = dials => stream,
        () = greets_or_ends => dialled,
    }
}

impl Guest {
    /// With `takes_over`, the guest will not boot, but come from a QEMU that has that hardware.
    pub async fn spawn_by_hook(
        program: &Path,
        flock: &str,
        spec: &VmSpec,
        takes_over: Option<&Hardware>,
        dir: &LaunchDir,
    ) -> io::Result<Self> {
        let origin = Origin { program: program.into(), flock: flock.into(), vm: spec.name.clone() };
        let _or_the_hook_refuses =
            tokio::time::timeout(LEAVING_TIME_MAX, origin.await_others(dir)).await;
        origin.save(dir)?;
        open_to_group(dir)?;
        let hook = match takes_over {
            Some(from) => origin.hook("receive", dir).with("FLOCKSHIFT_MACHINE", &from.machine),
            None => origin.hook("start", dir),
        };
        // A guest that has booted keeps the id that it was shown, or stays without one.
        let generation = takes_over.map_or(spec.generation, |from| from.generation);
        let spec = &VmSpec { generation, ..spec.clone() };
        let hook = hook.with_disks(spec, |disk| paths::uri(dir.disk_socket(), disk));
        hook.run(Kind::Start, hook::START_TIME_MAX, dir).await.map_err(io::Error::other)?;
        Self::adopt(dir).await.ok_or_else(|| {
            io::Error::other(format!(
                "{} left no QEMU whose monitor this user can open at {}",
                program.display(),
                dir.qmp_socket().display()
            ))
        })
    }

    /// Has QEMU dial again for each of `disks` that it has. Returns whether it has any.
    ///
    /// QEMU notices that an agent has gone only at a disk's next request. Under libvirt before 9.2 that
    /// request fails, and so does the one that makes it dial. A pause's flush must be neither.
    pub async fn redial(&self, disks: &[&Name]) -> io::Result<bool> {
        let nodes = self.execute("query-named-block-nodes", json!({"flat": true})).await?;
        let mut has_any = false;
        for node in nodes.as_array().into_iter().flatten().filter(|node| node["drv"] == "nbd") {
            let uri = node["file"].as_str().unwrap_or_default();
            if disks.iter().any(|disk| uri.starts_with(&format!("nbd+unix:///{disk}?"))) {
                let name = node["node-name"].as_str().unwrap_or_default();
                self.human(&format!("qemu-io {name} flush")).await?;
                has_any = true;
            }
        }
        Ok(has_any)
    }
}

/// For a guest whose folder was lost. Only the hook can end another user's QEMU.
pub fn note_origin(program: &Path, flock: &str, vm: &Name, dir: &LaunchDir) -> io::Result<()> {
    Origin { program: program.into(), flock: flock.into(), vm: vm.clone() }.save(dir)?;
    open_to_group(dir)
}

/// QEMU may be another user's. It makes its socket in a folder that holds nothing the agent trusts.
fn open_to_group(dir: &LaunchDir) -> io::Result<()> {
    paths::create_private(&dir.qemus_folder())?;
    admit_qemus(dir, true);
    let mut above = dir.0.ancestors().take(2);
    above.try_for_each(|folder| set_permissions(folder, Permissions::from_mode(0o710)))
}

/// All of a hypervisor's QEMUs may be one user, so their folder is open only while the launch's own has a
/// socket to make there. Does nothing if there is no such folder.
pub(super) fn admit_qemus(dir: &LaunchDir, are_admitted: bool) {
    let mode = Permissions::from_mode(if are_admitted { 0o2730 } else { 0o2700 });
    let _or_there_is_none = set_permissions(dir.qemus_folder(), mode);
}

/// Has the hook destroy the guest, unless its QEMU has gone.
pub async fn kill(dir: &LaunchDir, lost: Option<Process>) -> io::Result<()> {
    if lost.is_some_and(|it| !it.has_ended()) || !has_no_monitor(dir).await.unwrap_or(false) {
        let hook = Origin::of(dir)?.hook("kill", dir);
        hook.run(Kind::Stop, KILL_TIME_MAX, dir).await.map_err(io::Error::other)?;
    }
    if let Some(qemu) = lost {
        lost::kill(dir, qemu).await?;
    }
    // A monitor that this user may not open leaves only the hook's word.
    match has_no_monitor(dir).await {
        Ok(false) => Err(io::Error::other("the QEMU hook has left it running")),
        _ => Ok(()),
    }
}
