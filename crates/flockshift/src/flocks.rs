//! Commands that concern one flock at one site.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::ensure;
use api::Which;
use flock::{
    Committed, FlockList, FlockView, Keep, LaunchRequest, Launched, PromoteRequest, PruneRequest,
    RemoveRequest, Removed, RestoreRequest, Restored, SnapshotRequest, StopRequest, Stopped,
    Verified,
};
use format::Name;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::args::{self, Target};
use crate::changes;
use crate::listing::{Listing, Page};
use crate::protect::{self, Protect, Rules};
use crate::session::{Session, Usage, spin};
use crate::text::{self, bytes, table, word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Cut all of a flock's disks at one instant, as a power cut would
    Snapshot {
        #[arg(value_name = "SITE:FLOCK[@NAME]", value_parser = args::target)]
        target: Target,
    },
    /// Start a flock's VMs, even while its snapshot is still arriving
    Launch {
        #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
        target: Target,
        /// Start a clone of this name. An old snapshot, or a copy of another site's flock, needs it
        #[arg(long = "as", value_name = "NAME")]
        clone_as: Option<Name>,
        /// Connect the clone's network cards, which have the original's addresses
        #[arg(long, requires = "clone_as")]
        network: bool,
        /// Serve the disks for someone else's hypervisor
        #[arg(long)]
        disks_only: bool,
        /// Only this VM. May be repeated
        #[arg(long = "vm", value_name = "NAME")]
        vms: Vec<String>,
    },
    /// Shut a flock's VMs down and keep their writes
    Stop {
        #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
        target: Target,
        #[command(flatten)]
        shutdown: Shutdown,
        /// Only this VM. May be repeated
        #[arg(long = "vm", value_name = "NAME")]
        vms: Vec<String>,
    },
    /// Set a stopped flock back to a snapshot, first saving the state that it replaces
    Restore {
        #[arg(value_name = "SITE:FLOCK@SNAP", value_parser = args::snapshot)]
        target: Target,
        /// Only this VM, while the others may run. May be repeated
        #[arg(long = "vm", value_name = "NAME")]
        vms: Vec<String>,
    },
    /// Make a complete copy the live flock, when its home site is lost
    Promote {
        /// By default, the newest complete snapshot
        #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
        target: Target,
        /// Accept that the home site may still be running the flock until it hears of this
        #[arg(long, required = true)]
        force: bool,
    },
    /// Read and check every chunk of a snapshot, and count its copies
    Verify {
        #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
        target: Target,
    },
    /// List a site's flocks in every project that the credential may see, or a flock's snapshots
    Ls {
        #[arg(value_name = "SITE[:FLOCK]", value_parser = args::site_or_flock)]
        place: (Name, Option<Target>),
        #[command(flatten)]
        listing: Listing,
    },
    /// Describe a flock or a snapshot
    Show {
        #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
        target: Target,
    },
    /// Delete a snapshot, or a stopped flock with all its snapshots
    Rm {
        #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
        target: Target,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
        /// Only end the flock's open imports, such as one whose client was killed
        #[arg(long)]
        imports: bool,
    },
    /// Delete the snapshots that no rule keeps
    #[command(mut_group("Rules", |rules| rules.required(true)))]
    Prune {
        #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
        target: Target,
        #[command(flatten)]
        rules: Rules,
        /// Only say what would go
        #[arg(long)]
        dry_run: bool,
        /// Accepted as with `rm`. Pruning never asks
        #[arg(long, short, hide = true)]
        yes: bool,
    },
    Protect(Protect),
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

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let request_id = None;
        match self {
            Self::Snapshot { target } => {
                let request = SnapshotRequest { snapshot: target.snapshot(), request_id };
                let done: Committed = act(session, &target, "snapshot", &request).await?;
                session.print(
                    &done,
                    format!("Saved {}:{}@{}.", target.site, done.flock, done.snapshot),
                )
            }
            Self::Launch { target, clone_as, network, disks_only, vms } => {
                let (snapshot, clone_as) =
                    (target.snapshot(), clone_as.map(|name| name.to_string()));
                let request =
                    LaunchRequest { snapshot, clone_as, disks_only, network, vms, request_id };
                let done: Launched = act(session, &target, "launch", &request).await?;
                let note = if done.depends_on_source { STILL_ARRIVING } else { "" };
                let vms = text::vms(&done.vms);
                session
                    .print(&done, format!("Launched {}:{}.\n{vms}{note}", target.site, done.flock))
            }
            Self::Stop { target, shutdown, vms } => {
                let (force, timeout_s) = (shutdown.force, shutdown.timeout_s());
                let which =
                    String::from_iter(vms.first().map(|_| format!("{} of ", vms.join(", "))));
                let request = StopRequest { force, timeout_s, vms, request_id };
                let done: Stopped = act(session, &target, "stop", &request).await?;
                let rest = done.finishing_job.as_ref().map_or(String::new(), |job| {
                    format!(" Its last writes are safe, and job {job} stores them once it can reach the source.")
                });
                session.print(&done, format!("Stopped {which}{target}.{rest}"))
            }
            Self::Restore { target, vms } if !vms.is_empty() => {
                let snapshot = target.snapshot().unwrap_or_default();
                changes::change(session, &target, flock::Change::RestoreVms { snapshot, vms }).await
            }
            Self::Restore { target, vms: _ } => {
                let request =
                    RestoreRequest { snapshot: target.snapshot().unwrap_or_default(), request_id };
                let done = act(session, &target, "restore", &request).await?;
                session.print(&done, format!("Restored {target}.{}", saved_as(&done)))
            }
            Self::Promote { target, force } => {
                let request = PromoteRequest { snapshot: target.snapshot(), force, request_id };
                let done: Restored = act(session, &target, "promote", &request).await?;
                let promoted = format!("{}:{}@{}", target.site, done.flock, done.snapshot);
                session.print(
                    &done,
                    format!("Promoted {promoted}. Launch it next.{}", saved_as(&done)),
                )
            }
            Self::Verify { target } => verify(session, &target).await,
            Self::Ls { place: (site, None), listing } => {
                let route = listing.route("/v1/flocks");
                let page: Page<FlockList> = session.client(&site)?.get(&route).await?;
                let rows = page.list.flocks.iter().map(|flock| {
                    let arriving = if flock.depends_on_source { ", arriving" } else { "" };
                    let (vms, snapshots) =
                        (flock.vm_count.to_string(), flock.snapshot_count.to_string());
                    [
                        flock.project.clone(),
                        flock.name.clone(),
                        word(flock.state) + arriving,
                        flock.home.clone(),
                        vms,
                        snapshots,
                    ]
                });
                let head = ["PROJECT", "FLOCK", "STATE", "HOME", "VMS", "SNAPSHOTS"];
                session.print(&page, page.text(table(head, rows)))
            }
            Self::Ls { place: (_, Some(target)), listing } => {
                let misuse = "filters and pages are for a site's flocks; leave out the flock";
                ensure!(listing == Listing::default(), Usage(misuse.into()));
                let view = view(session, &target).await?;
                session.print(&view, snapshots(&view))
            }
            Self::Show { target } => {
                let view = view(session, &target).await?;
                let mut head =
                    format!("{target}: {}, at home in {}\n", word(view.state), view.home);
                head.extend(view.job.iter().map(|job| format!("Job {job} is moving it.\n")));
                head.extend(view.depends_on_source.then_some(STILL_ARRIVING));
                head.extend(view.protection.as_ref().map(protect::describe));
                session.print(&view, [head, text::vms(&view.vms), snapshots(&view)].join("\n"))
            }
            Self::Rm { target, imports: true, .. } => {
                let misuse = "--imports takes a whole flock, so leave out @SNAPSHOT";
                ensure!(target.snapshot.is_none(), Usage(misuse.into()));
                let done: api::Empty =
                    act(session, &target, "abort-imports", &api::Empty {}).await?;
                session.print(&done, format!("No import of {target} is open any more."))
            }
            Self::Rm { target, yes, imports: false } => {
                if !yes {
                    let all =
                        if target.snapshot.is_none() { " with all its snapshots" } else { "" };
                    confirm(&format!("{target}{all}"))?;
                }
                let request = RemoveRequest { snapshot: target.snapshot(), request_id };
                let done: Removed = act(session, &target, "remove", &request).await?;
                session.print(&done, format!("Deleted {target}."))
            }
            Self::Prune { target, rules, dry_run, yes: _ } => {
                let Keep { last: keep_last, daily: keep_daily, weekly } =
                    rules.keep().unwrap_or_default();
                let keep_weekly = (weekly > 0).then_some(weekly);
                let request =
                    PruneRequest { keep_last, keep_daily, keep_weekly, dry_run, request_id };
                let done: Removed = act(session, &target, "prune", &request).await?;
                let verb = if dry_run { "Would delete" } else { "Deleted" };
                let lines: String =
                    done.removed.iter().map(|name| format!("{verb} @{name}\n")).collect();
                session.print(&done, format!("{lines}Snapshots kept: {}", done.kept.len()))
            }
            Self::Protect(command) => command.run(session).await,
        }
    }
}

const STILL_ARRIVING: &str =
    "Some of its data is still only at the other site, and is streaming in.\n";

pub async fn act<R: DeserializeOwned>(
    session: &Session,
    target: &Target,
    action: &str,
    request: &impl Serialize,
) -> anyhow::Result<R> {
    let client = session.client(&target.site)?;
    Ok(spin(format!("{action} {target}"), client.change(&target.route(action), request)).await?)
}

pub async fn view(session: &Session, target: &Target) -> anyhow::Result<FlockView> {
    Ok(session.client(&target.site)?.get(&target.view_route()).await?)
}

fn saved_as(done: &Restored) -> String {
    let saved = done.saved_as.iter().map(|name| format!(" The state before is kept as @{name}."));
    let aside = done
        .set_aside_as
        .iter()
        .map(|name| format!(" The flock that was arriving is now named {name}."));
    saved.chain(aside).collect()
}

fn snapshots(view: &FlockView) -> String {
    let committed = view.snapshots.iter().map(|snapshot| (snapshot, "committed"));
    let arriving = view.arriving.iter().map(|snapshot| (snapshot, "arriving"));
    let rows = committed.chain(arriving).map(|(one, state)| {
        [one.name.clone(), format!("{:.0}", one.created), bytes(one.logical_bytes), state.into()]
    });
    table(["SNAPSHOT", "CREATED", "DATA", "STATE"], rows)
}

async fn verify(session: &Session, target: &Target) -> anyhow::Result<()> {
    let (client, which) =
        (session.client(&target.site)?, Which { snapshot: target.snapshot.clone() });
    let done: Verified =
        spin(format!("verify {target}"), client.post(&target.route("verify"), &which)).await?;
    let copies = done.copies.iter().enumerate().filter(|(_, chunks)| **chunks > 0);
    let copies = copies.map(|(copies, chunks)| [copies.to_string(), chunks.to_string()]);
    let verdict = if done.ok { "is whole" } else { "is damaged" };
    let (size, copies) = (bytes(done.bytes), table(["COPIES", "CHUNKS"], copies));
    session.print(&done, format!("{target} {verdict} ({size} read).\n{copies}"))?;
    ensure!(
        done.ok,
        "{} chunks of {} have no good copy; start any storage node that is down, or copy the \
         snapshot again from the other site",
        done.missing,
        done.damaged.join(", ")
    );
    Ok(())
}

pub fn confirm(what: &str) -> anyhow::Result<()> {
    if !std::io::stdin().is_terminal() {
        return Err(Usage(format!("this deletes {what} for good; add --yes to do so")).into());
    }
    eprint!("Delete {what} for good? [y/N] ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was deleted");
    Ok(())
}
