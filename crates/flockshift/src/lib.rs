//! The command line: a node, a local lab, and the client of both.

mod args;
mod audit;
mod changes;
mod console;
mod credentials;
mod follow;
mod images;
mod jobs;
mod launch;
mod libvirt;
mod listing;
mod lock;
mod manual;
mod moment;
mod networks;
mod nodes;
mod plans;
mod projects;
mod protect;
mod rehearse;
mod remove;
mod restarts;
mod send;
mod serve;
mod session;
mod show;
mod sites;
mod snapshots;
mod status;
mod templates;
mod text;
mod usage;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use format::Name;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::session::Session;

/// Snapshots, moves and launches groups of VMs between datacenters
///
/// A thing is named SITE:FLOCK@SNAPSHOT. With no @SNAPSHOT, a command takes the flock's present
/// state. The exit status is 0 when done, 1 on failure and 2 for wrong usage.
#[derive(Parser)]
#[command(name = "flockshift", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    globals: Globals,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options of every command")]
struct Globals {
    /// Print one JSON document
    #[arg(long, global = true)]
    json: bool,
    /// The file that lists sites and credentials [default: ~/.config/flockshift/config.toml]
    #[arg(long, global = true, env = "FLOCKSHIFT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The project to work in [default: the credential's own, or else `default`]
    #[arg(long, global = true, env = session::PROJECT_VARIABLE)]
    project: Option<Name>,
    /// A command that is repeated with the same id does not act twice
    #[arg(long, global = true, value_name = "ID")]
    request_id: Option<String>,
    /// Read a site's records even if too few storage nodes are up to show that they are the latest
    #[arg(long, global = true)]
    stale: bool,
}

#[derive(Subcommand)]
enum Command {
    Import(images::Import),
    Export(images::Export),
    Serve(serve::Serve),
    Snapshot(snapshots::Snapshot),
    Launch(launch::Launch),
    Stop(launch::Stop),
    Console(console::Console),
    Restore(snapshots::Restore),
    Promote(snapshots::Promote),
    Salvage(snapshots::Salvage),
    Verify(snapshots::Verify),
    Ls(show::Ls),
    Show(show::Show),
    Rm(remove::Rm),
    Prune(remove::Prune),
    Lock(lock::Lock),
    Protect(protect::Protect),
    /// Add, resize and remove a flock's disks
    #[command(subcommand)]
    Disk(changes::DiskCommand),
    /// Add, change and remove VMs, while the others run
    #[command(subcommand)]
    Vm(changes::VmCommand),
    /// Offer snapshots to every project
    #[command(subcommand)]
    Template(templates::Command),
    Copy(send::Copy),
    Move(send::Move),
    /// Run many moves and copies as one job
    #[command(subcommand)]
    Plan(plans::Command),
    Libvirt(libvirt::Libvirt),
    /// Follow and cancel copies and moves
    #[command(subcommand)]
    Job(jobs::Command),
    Status(status::Status),
    Gc(status::Gc),
    /// Found, pair, evacuate, fail over, back up and restore sites
    #[command(subcommand)]
    Site(sites::SiteCommand),
    /// Run, join, drain and remove nodes
    #[command(subcommand)]
    Node(nodes::Command),
    /// Cap the link between two sites
    #[command(subcommand)]
    Link(sites::LinkCommand),
    /// Hand out and revoke tokens
    #[command(subcommand)]
    Credential(credentials::Command),
    /// Name networks and grant them to projects
    #[command(subcommand)]
    Network(networks::Command),
    /// List projects, and set their quotas and locks
    #[command(subcommand)]
    Project(projects::Command),
    Usage(usage::Usage),
    Audit(audit::Audit),
    Demo(lab::cli::Demo),
    Dev(lab::cli::Dev),
    Bench(lab::cli::Bench),
    Synth(lab::cli::Synth),
    #[command(flatten)]
    Manual(manual::Command),
}

impl Command {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Import(command) => command.run(session).await,
            Self::Export(command) => command.run(session).await,
            Self::Serve(command) => command.run(session).await,
            Self::Snapshot(command) => command.run(session).await,
            Self::Launch(command) => command.run(session).await,
            Self::Stop(command) => command.run(session).await,
            Self::Console(command) => command.run(session).await,
            Self::Restore(command) => command.run(session).await,
            Self::Promote(command) => command.run(session).await,
            Self::Salvage(command) => command.run(session).await,
            Self::Verify(command) => command.run(session).await,
            Self::Ls(command) => command.run(session).await,
            Self::Show(command) => command.run(session).await,
            Self::Rm(command) => command.run(session).await,
            Self::Prune(command) => command.run(session).await,
            Self::Lock(command) => command.run(session).await,
            Self::Protect(command) => command.run(session).await,
            Self::Disk(command) => command.run(session).await,
            Self::Vm(command) => command.run(session).await,
            Self::Template(command) => command.run(session).await,
            Self::Copy(command) => command.run(session).await,
            Self::Move(command) => command.run(session).await,
            Self::Plan(command) => command.run(session).await,
            Self::Libvirt(command) => command.run(session).await,
            Self::Job(command) => command.run(session).await,
            Self::Status(command) => command.run(session).await,
            Self::Gc(command) => command.run(session).await,
            Self::Site(command) => command.run(session).await,
            Self::Node(command) => command.run(session).await,
            Self::Link(command) => command.run(session).await,
            Self::Credential(command) => command.run(session).await,
            Self::Network(command) => command.run(session).await,
            Self::Project(command) => command.run(session).await,
            Self::Usage(command) => command.run(session).await,
            Self::Audit(command) => command.run(session).await,
            Self::Demo(command) => command.run(session.json()).await,
            Self::Dev(command) => command.run(session.json()).await,
            Self::Bench(command) => command.run(session.json()).await,
            Self::Synth(command) => command.run(session.config()).await,
            Self::Manual(command) => command.run(session),
        }
    }
}

/// With `--json`, wrong usage prints one document too.
fn refuse(error: &clap::Error) -> ! {
    if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
        let problem = api::Code::Invalid.because(error.to_string().trim_start_matches("error: "));
        let _ = serde_json::to_writer_pretty(std::io::stdout(), &problem);
        let _ = writeln!(std::io::stdout());
    }
    error.exit()
}

/// Tokio panics if it has no thread for blocking work and the system refuses it one. So the first is started
/// at once, and none ends: any time-out could pass while the process is paused.
fn runtime() -> anyhow::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        builder.enable_all().thread_keep_alive(Duration::from_secs(u32::MAX.into())).build()?;
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

pub fn main() -> ExitCode {
    host::keep_hook_if_asked();
    rehearse::sandbox::enter_if_asked();
    let matches = args::with_local_paths(Cli::command()).try_get_matches();
    let parsed = matches.and_then(|matches| Cli::from_arg_matches(&matches));
    let Cli { command, globals } = parsed.unwrap_or_else(|error| refuse(&error));
    let session = Session::new(globals);
    // A node keeps a connection to each peer, and an import or an export a file for each disk.
    let files = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files });

    let outcome = runtime().and_then(|runtime| {
        let outcome = runtime.block_on(command.run(&session));
        // A shutdown would detach threads as they exit, and glibc may then read a stack that it has freed.
        std::mem::forget(runtime);
        outcome
    });
    outcome.map_or_else(|error| session.fail(&error), |()| ExitCode::SUCCESS)
}
