//! Keeps each of libvirt's guests from the disks of the others.
//!
//! libvirt runs all its QEMUs as one user, so a socket's permissions cannot tell them apart. But it notes
//! each one's process before that starts, in a file that no QEMU can change.

use std::path::Path;

use format::Name;
use tokio::net::UnixStream;

const PID_FILES: &str = "/run/libvirt/qemu";

/// A VM's domain, as the packaged hooks name it.
pub struct Domain {
    pid_file: String,
}

impl Domain {
    pub fn of(flock: &str, vm: &Name) -> Self {
        Self { pid_file: format!("{flock}/{vm}.pid").replace('/', ":") }
    }

    /// Of the processes of a user that runs such domains, only this domain's own may have the VM's disks.
    pub fn admits(&self, client: &UnixStream) -> bool {
        let Ok(client) = client.peer_cred() else { return false };
        let is_own = || {
            pid_in(&Path::new(PID_FILES).join(&self.pid_file))
                .is_some_and(|it| Some(it) == client.pid())
        };
        let is_admitted = [0, rustix::process::geteuid().as_raw()].contains(&client.uid())
            || is_own()
            || !may_run_domains(client.uid());
        if !is_admitted {
            tracing::warn!(
                pid = client.pid(),
                own = self.pid_file,
                "refused a disk to another domain"
            );
        }
        is_admitted
    }
}

fn may_run_domains(user: u32) -> bool {
    let files = match std::fs::read_dir(PID_FILES) {
        Ok(files) => files.flatten(),
        Err(error) => return crate::is_shortage(&error),
    };
    let is_ours = |name: &str| name.ends_with(".pid") && name.matches(':').count() == 2;
    let user_of = |pid| Some(procfs::process::Process::new(pid).ok()?.status().ok()?.euid);
    files
        .filter(|file| file.file_name().to_str().is_some_and(is_ours))
        .any(|file| pid_in(&file.path()).and_then(user_of) == Some(user))
}

fn pid_in(file: &Path) -> Option<i32> {
    std::fs::read_to_string(file).ok()?.trim().parse().ok()
}
