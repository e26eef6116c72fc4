//! `ls` and `show`.

use std::time::Duration;

use anyhow::ensure;
use flock::{FlockList, FlockSummary, FlockView, Manner, Unprotected};
use format::Name;

use crate::args::{self, Target};
use crate::listing::{Listing, Page};
use crate::protect;
use crate::session::{Session, Usage};
use crate::text::{self, STILL_ARRIVING, bytes, table, word};

/// List a site's flocks in every project that the credential may see, or a flock's snapshots
#[derive(clap::Args)]
pub struct Ls {
    #[arg(value_name = "SITE[:FLOCK]", value_parser = args::site_or_flock)]
    place: (Name, Option<Target>),
    /// Only the flocks that live here and have no fresh copy at another site, unless someone chose that
    #[arg(long)]
    unprotected: bool,
    #[command(flatten)]
    listing: Listing,
}

impl Ls {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { place: (site, flock), unprotected, listing } = self;
        if let Some(target) = flock {
            let misuse = "filters and pages are for a site's flocks; leave out the flock";
            ensure!(listing == Listing::default() && !unprotected, Usage(misuse.into()));
            let view = session.view(&target).await?;
            return session.print(&view, snapshots(&view));
        }
        let route =
            listing.route("/v1/flocks") + if unprotected { "&unprotected=true" } else { "" };
        let page: Page<FlockList> = session.client(&site)?.get(&route).await?;
        session.print(&page, page.text(flocks(&page.list.flocks)))
    }
}

/// Describe a flock or a snapshot
#[derive(clap::Args)]
pub struct Show {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
}

impl Show {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (target, view) = (&self.target, session.view(&self.target).await?);
        let deleted = if view.deleted_at_home { "deleted " } else { "" };
        let mut head =
            format!("{target}: {}, {deleted}at home in {}\n", word(view.state), view.home);
        head.extend(view.at_home.as_ref().filter(|_| !view.deleted_at_home).map(describe_home));
        if !view.priority.is_normal() {
            head += &format!("Its priority is {}.\n", word(view.priority));
        }
        head.extend(view.job.iter().map(|job| format!("Job {job} is moving it.\n")));
        head.extend(view.depends_on_source.then_some(STILL_ARRIVING));
        if view.missing_bytes > 0 {
            let missing = bytes(view.missing_bytes);
            head += &format!("It was salvaged, and {missing} that never arrived read as errors.\n");
        }
        head.extend(view.protection.as_ref().map(protect::describe));
        session.print(
            &view,
            [head, text::vms(&view.vms), machines(&view), snapshots(&view)].join("\n"),
        )
    }
}

fn machines(view: &FlockView) -> String {
    let rows = view.vms.iter().filter_map(|vm| {
        let settings = vm.settings.as_ref()?;
        let cards = settings.nics.iter().map(|nic| format!("{} on {}", nic.mac, nic.network));
        let (cpus, memory) = (settings.cpus.to_string(), text::size(settings.memory_bytes));
        Some([vm.name.clone(), cpus, memory, Vec::from_iter(cards).join(", ")])
    });
    table(["VM", "CPUS", "MEMORY", "CARDS"], rows)
}

fn describe_home(manner: &Manner) -> String {
    let state = if manner.running { "running" } else { "stopped" };
    let mut text = format!("When its home was last heard from, it was {state} there");
    text.extend((manner.running && manner.disks_only).then_some(" with --disks-only"));
    if !manner.stopped_vms.is_empty() {
        let names = Vec::from_iter(manner.stopped_vms.iter().map(Name::as_str));
        text += &format!(", but for {}", names.join(", "));
    }
    text + ".\n"
}

fn flocks(flocks: &[FlockSummary]) -> String {
    let row = |flock: &FlockSummary| {
        let arriving = if flock.depends_on_source { ", arriving" } else { "" };
        let at_home = match &flock.at_home {
            _ if flock.deleted_at_home => ", deleted at home",
            Some(Manner { running: true, .. }) => ", running at home",
            Some(_) => ", stopped at home",
            None => "",
        };
        let age = |age_s| humantime::format_duration(Duration::from_secs(age_s as u64)).to_string();
        [
            flock.project.clone(),
            flock.name.clone(),
            word(flock.state) + arriving + at_home,
            flock.home.clone(),
            flock.vm_count.to_string(),
            flock.snapshot_count.to_string(),
            word(flock.priority),
            match (flock.unprotected, flock.copy_age_s.map_or("-".into(), age)) {
                (None, age) => age,
                (Some(Unprotected::NoStandby), _) => "no standby".into(),
                (Some(Unprotected::NoCopy), _) => "no copy yet".into(),
                (Some(Unprotected::Late), age) => format!("{age}, late"),
            },
        ]
    };
    table(
        ["PROJECT", "FLOCK", "STATE", "HOME", "VMS", "SNAPSHOTS", "PRIORITY", "COPY AGE"],
        flocks.iter().map(row),
    )
}

fn snapshots(view: &FlockView) -> String {
    let committed = view.snapshots.iter().map(|one| {
        (one, if one.missing_bytes > 0 { "committed, with holes" } else { "committed" })
    });
    let arriving = view.arriving.iter().map(|snapshot| (snapshot, "arriving"));
    let rows = committed.chain(arriving).map(|(one, state)| {
        let lock = one.locked_until.map(|until| format!(", locked until {until:.0}"));
        let unfrozen = if one.unfrozen { ", not frozen" } else { "" };
        let state = format!("{state}{unfrozen}{}", lock.unwrap_or_default());
        [one.name.clone(), format!("{:.0}", one.created), bytes(one.logical_bytes), state]
    });
    table(["SNAPSHOT", "CREATED", "DATA", "STATE"], rows)
}
