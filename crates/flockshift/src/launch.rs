//! `launch` and `stop`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use flock::{LaunchRequest, Launched, StopRequest, Stopped, TemplateLaunchRequest};
use format::Name;

use crate::args::{self, Target};
use crate::session::{Session, Usage};
use crate::templates;
use crate::text::{self, STILL_ARRIVING};

/// Start a flock's VMs, even while its snapshot is still arriving
#[derive(clap::Args)]
pub struct Launch {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    /// Start a clone of this name. An old snapshot, or a copy of another site's flock, needs it
    #[arg(long = "as", value_name = "NAME")]
    clone_as: Option<Name>,
    /// Connect the clone's network cards, which have the original's addresses. Refused while that runs on them
    #[arg(long, requires = "clone_as")]
    network: bool,
    /// Serve the disks for someone else's hypervisor
    #[arg(long)]
    disks_only: bool,
    /// Only this VM. May be repeated
    #[arg(long = "vm", value_name = "NAME")]
    vms: Vec<String>,
    /// Make the flock from this template, with new UUIDs and MAC addresses
    #[arg(long, value_name = "NAME", conflicts_with_all = ["clone_as", "network", "vms"])]
    template: Option<Name>,
    /// Give each VM this file for cloud-init, on a NoCloud disk
    #[arg(long, value_name = "FILE", requires = "template", conflicts_with_all = ["clone_as", "vms"])]
    user_data: Option<PathBuf>,
}

impl Launch {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, clone_as, network, disks_only, vms, template, user_data } = self;
        let (snapshot, clone_as) = (target.snapshot(), clone_as.map(|name| name.to_string()));
        let done: Launched = if let Some(template) = template {
            let misuse = "--template makes a new flock, so leave out @SNAPSHOT";
            ensure!(snapshot.is_none(), Usage(misuse.into()));
            let user_data = user_data.as_deref().map(templates::read_user_data).transpose()?;
            let request =
                TemplateLaunchRequest { template, user_data, disks_only, request_id: None };
            session.act(&target, "launch-template", &request).await?
        } else {
            let request =
                LaunchRequest { snapshot, clone_as, disks_only, network, vms, request_id: None };
            session.act(&target, "launch", &request).await?
        };
        let note = if done.depends_on_source { STILL_ARRIVING } else { "" };
        let vms = text::vms(&done.vms);
        session.print(&done, format!("Launched {}:{}.\n{vms}{note}", target.site, done.flock))
    }
}

/// Shut a flock's VMs down and keep their writes
#[derive(clap::Args)]
pub struct Stop {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    #[command(flatten)]
    shutdown: Shutdown,
    /// Only this VM. May be repeated
    #[arg(long = "vm", value_name = "NAME")]
    vms: Vec<String>,
}

impl Stop {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, shutdown, vms } = self;
        let mut text = match vms.is_empty() {
            true => format!("Stopped {target}."),
            false => format!("Stopped {} of {target}.", vms.join(", ")),
        };
        let (force, timeout_s) = (shutdown.force, shutdown.timeout_s());
        let request = StopRequest { force, timeout_s, vms, request_id: None };
        let done: Stopped = session.act(&target, "stop", &request).await?;
        if let Some(job) = &done.finishing_job {
            text += &format!(
                " Its last writes are safe, and job {job} stores them once it can reach the source."
            );
        }
        session.print(&done, text)
    }
}

#[derive(clap::Args)]
pub struct Shutdown {
    /// Fence the disks: at once, or with --timeout after asking the guests. Every acknowledged write is kept
    #[arg(long)]
    pub force: bool,
    /// How long the guests have to shut down [default: 2m]
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    timeout: Option<Duration>,
}

impl Shutdown {
    pub fn timeout_s(&self) -> Option<f64> {
        self.timeout.map(|timeout| timeout.as_secs_f64())
    }
}
