//! Where a host keeps its sockets and the marks that outlive an agent.
//!
//! Every name here is a hash, so paths have one length whatever users call things, and are the
//! same after a restart. The folder is apart from the data folder: an agent that comes back with
//! an empty disk must still find its guests, or it would start each of them a second time.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use format::Name;
use serde::{Deserialize, Serialize};

use crate::record::VmId;
use crate::{Assignment, Config};

const SOCKET_PATH_BYTES_MAX: usize = 107;
const HASH_DIGITS: usize = 20;

/// A run folder may outlive a reboot, and what its marks say of processes does not.
static BOOT_ID: LazyLock<Vec<u8>> =
    LazyLock::new(|| std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// A host's run folder. Only its owner can enter it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunDir(PathBuf);

/// The files of one launch of one VM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaunchDir(pub PathBuf);

impl RunDir {
    /// Where it is, or would be.
    pub fn find(config: &Config, data_dir: &Path) -> io::Result<Self> {
        Ok(Self(match &config.run_dir {
            Some(dir) => std::path::absolute(dir)?,
            None => user_dir()?
                .join(hash(std::path::absolute(data_dir)?.as_os_str().as_encoded_bytes())),
        }))
    }

    pub fn create(config: &Config, data_dir: &Path) -> io::Result<Self> {
        // Now, while there are descriptors to spare.
        LazyLock::force(&BOOT_ID);
        let Self(dir) = Self::find(config, data_dir)?;
        let longest = LaunchDir(dir.join("launches").join(hash(b""))).disk_socket();
        let excess = longest.as_os_str().len().saturating_sub(SOCKET_PATH_BYTES_MAX);
        if excess > 0 {
            return Err(io::Error::other(format!(
                "run_dir {} is {excess} bytes too long to hold sockets; choose a shorter one",
                dir.display()
            )));
        }
        let dir = Self(dir);
        dir.make().map(|()| dir)
    }

    pub fn make(&self) -> io::Result<()> {
        create_private(&self.0)?;
        create_private(&self.0.join("launches"))?;
        create_private(&self.hook_turns())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// A file whose absence shows that the folder has been emptied since an agent made it.
    pub fn stamp(&self) -> PathBuf {
        self.0.join(format!("stamp-{}", boot()))
    }

    pub fn hook_turns(&self) -> PathBuf {
        self.0.join(format!("hooks-{}", boot()))
    }

    /// The same for every launch of the VM.
    pub fn hook_turn(&self, flock: &str, vm: &Name) -> PathBuf {
        self.hook_turns().join(hash(format!("{flock}\n{vm}").as_bytes()))
    }

    pub fn socket(&self, vm: &Assignment) -> PathBuf {
        let suffix = vm.sockets.last().map(|name| format!("\n{name}")).unwrap_or_default();
        self.0.join(format!("{}.sock", hash((vm.id().key() + &suffix).as_bytes())))
    }

    pub fn uri(&self, vm: &Assignment, disk: &Name) -> String {
        uri(self.socket(vm), disk)
    }

    pub fn launch(&self, id: &VmId) -> LaunchDir {
        self.launch_named(&launch_name(id))
    }

    pub fn launch_named(&self, name: &str) -> LaunchDir {
        LaunchDir(self.0.join("launches").join(name))
    }

    pub fn launches(&self) -> io::Result<Vec<LaunchDir>> {
        match self.0.join("launches").read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?.map(|entry| Ok(LaunchDir(entry?.path()))).collect(),
        }
    }

    pub fn remove(self) -> io::Result<()> {
        std::fs::remove_dir_all(self.0)
    }
}

impl LaunchDir {
    /// The same in every run folder.
    pub fn name(&self) -> String {
        self.0.file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// QEMU's own way to the disks. A leftover guest can never reach a later launch through it.
    pub fn disk_socket(&self) -> PathBuf {
        self.0.join("disk.sock")
    }

    /// Says which node's launch this is.
    pub fn owner_file(&self) -> PathBuf {
        self.0.join("owner.json")
    }

    pub fn run_dir(&self) -> RunDir {
        RunDir(self.0.ancestors().nth(2).unwrap_or(&self.0).into())
    }

    /// Receives the error output of each hook but the status hook.
    pub fn hook_log(&self) -> PathBuf {
        self.0.join("hook.log")
    }

    /// Has the number of the disk that QEMU was told to boot from.
    pub fn boot_disk_file(&self) -> PathBuf {
        self.0.join("boot-disk")
    }

    /// What the agent knows of the guest's power.
    pub fn state_file(&self) -> PathBuf {
        self.0.join("state.json")
    }

    /// Says which hook started the guest, if one did.
    pub fn hook_file(&self) -> PathBuf {
        self.0.join("hook.json")
    }

    /// On a host with a stop hook, for an agent that finds the launch abandoned.
    pub fn assignment_file(&self) -> PathBuf {
        self.0.join("assignment.json")
    }

    /// Names a [disk that is not the flock's](crate::ForeignDisk), if its guest had one when last asked.
    pub fn foreign_disk_file(&self) -> PathBuf {
        self.0.join("foreign-disk.json")
    }

    pub fn is_hooked(&self) -> bool {
        self.hook_file().exists()
    }

    /// Where a QEMU that a hook started makes its socket.
    pub fn qemus_folder(&self) -> PathBuf {
        self.0.join("q")
    }

    /// Where QEMU listens for the memory of a guest that arrives.
    pub fn incoming_socket(&self) -> PathBuf {
        self.0.join("ram.sock")
    }

    /// Where the monitor of a QEMU that a hook started may dial the agent.
    pub fn agent_socket(&self) -> PathBuf {
        self.0.join("mon.sock")
    }

    /// Where QEMU listens for the frames of a card that is on a private network.
    pub fn card_socket(&self, card: usize) -> PathBuf {
        self.0.join(format!("net{card}"))
    }

    pub fn guest_agent_socket(&self) -> PathBuf {
        self.0.join("qga")
    }

    pub fn qmp_socket(&self) -> PathBuf {
        if self.is_hooked() { self.qemus_folder().join("qmp") } else { self.0.join("qmp.sock") }
    }

    /// QEMU holds a lock on it for as long as it lives.
    pub fn pid_file(&self) -> PathBuf {
        self.0.join("qemu.pid")
    }

    /// Names a QEMU that has [lost its monitor](crate::qemu::lost).
    pub fn lost_file(&self) -> PathBuf {
        self.0.join(format!("lost-{}", boot()))
    }

    /// Names a QEMU that may have been left [stopped](crate::qemu::stutter).
    pub fn slowed_file(&self) -> PathBuf {
        self.0.join(format!("slowed-{}", boot()))
    }

    pub fn qemu_log(&self) -> PathBuf {
        self.0.join("qemu.log")
    }

    /// Tickets name processes, so each boot has its own. Those that a fence has cut off lie apart.
    pub fn tickets(&self, are_cut_off: bool) -> PathBuf {
        self.0.join(format!("{}-{}", if are_cut_off { "cut-off" } else { "tickets" }, boot()))
    }

    pub fn has_tickets(&self) -> bool {
        let found = self.tickets(false).read_dir();
        found.map_or_else(|_| self.has(Mark::Writable), |mut all| all.next().is_some())
    }

    /// Whether the mark was set since the machine booted.
    pub fn has(&self, mark: Mark) -> bool {
        let path = self.0.join(mark.file_name());
        // Looking needs no descriptor, as reading does.
        let Ok(boot) = std::fs::read(&path) else { return path.exists() };
        // An agent that died while writing a mark left it empty.
        boot.is_empty() || boot == *BOOT_ID
    }

    pub fn try_set(&self, mark: Mark, present: bool) -> io::Result<()> {
        let path = self.0.join(mark.file_name());
        let result =
            if present { std::fs::write(&path, &*BOOT_ID) } else { std::fs::remove_file(&path) };
        match result {
            // With the folder gone, so is the launch.
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(io::Error::other(format!("cannot change {}: {error}", path.display())))
            }
            _ => Ok(()),
        }
    }

    /// For what has happened already, and cannot be refused.
    pub fn set(&self, mark: Mark, present: bool) {
        if let Err(error) = self.try_set(mark, present) {
            tracing::warn!(%error, "a mark is out of date");
        }
    }
}

/// What one part of the agent must tell its successor about a launch. None says whether a guest should
/// run. Marks are not synced: they describe processes, which a power cut ends too.
#[derive(Clone, Copy)]
pub enum Mark {
    /// Someone else's hypervisor may have been let in.
    Writable,
    /// A guest that a hook started has run under this launch, so a pause is its hypervisor's doing.
    Begun,
    /// The guest has been asked to freeze its file systems, and has not confirmed a thaw.
    Frozen,
    /// It has been sent the command to thaw since.
    ThawSent,
    /// The [cell](crate::qemu::cell) of the last QEMU has not been sealed, so its guest has not run.
    Unsealed,
    /// The guest has passed its test of readiness.
    Ready,
}

impl Mark {
    fn file_name(self) -> &'static str {
        match self {
            Self::Writable => "connected",
            Self::Begun => "begun",
            Self::Frozen => "frozen",
            Self::ThawSent => "thaw-sent",
            Self::Unsealed => "unsealed",
            Self::Ready => "ready",
        }
    }
}

/// Shared by all of this user's agents on this machine. Not under `TMPDIR`, which may be long and
/// may differ between one start and the next.
pub fn user_dir() -> io::Result<PathBuf> {
    let dir = PathBuf::from(format!("/tmp/flockshift-{}", rustix::process::geteuid().as_raw()));
    create_private(&dir).map(|()| dir)
}

pub fn launch_name(id: &VmId) -> String {
    hash(format!("{}\n{}", id.key(), id.launch).as_bytes())
}

/// The file that receives the serial console of every launch of a VM.
pub fn console(consoles: &Path, id: &VmId) -> PathBuf {
    consoles.join(format!("{}.log", hash(id.key().as_bytes())))
}

pub fn uri(socket: PathBuf, disk: &Name) -> String {
    nbd::Uri { address: nbd::Address::Unix(socket), export: disk.to_string() }.to_string()
}

/// Differs from one boot of the machine to the next.
pub fn boot() -> String {
    hash(&BOOT_ID)
}

pub fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..HASH_DIGITS].to_owned()
}

pub fn create_private(dir: &Path) -> io::Result<()> {
    let explain = |error| io::Error::other(format!("cannot create {}: {error}", dir.display()));
    DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(explain)?;
    let found = dir.symlink_metadata()?;
    if !found.is_dir()
        || found.uid() != rustix::process::geteuid().as_raw()
        || found.mode() & 0o007 != 0
    {
        return Err(io::Error::other(format!(
            "{} is open to other users or belongs to one; remove it, or make it private with chmod 700",
            dir.display()
        )));
    }
    Ok(())
}
