//! Projects' usage, quotas and settings.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::ensure;
use flock::{
    Project, ProjectChanged, ProjectList, ProjectProtectRequest, ProjectRequest, Quota,
    SettingsChange,
};
use format::Name;
use serde_json::{Map, Value, json};

use crate::protect::{Rules, describe_terms};
use crate::session::{Session, Usage, confirm};
use crate::text::{self, or_dash, table};
use crate::{args, restarts};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the projects, with what each uses of its quota
    Ls {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Change a project's quota and settings at one site. `none` lifts a limit
    Set {
        #[arg(value_parser = args::site)]
        site: Name,
        #[arg(value_name = "PROJECT")]
        name: Name,
        #[command(flatten)]
        options: Options,
        #[command(flatten)]
        schedule: Box<Schedule>,
    },
}

/// `None` is no limit.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

#[derive(clap::Args)]
pub struct Options {
    /// The sizes of all its disks, such as 2TiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    disk: Option<Limit>,
    /// The snapshots of all its flocks
    #[arg(long, value_name = "N", value_parser = count)]
    snapshots: Option<Limit>,
    /// The CPUs of all its VMs, running or not
    #[arg(long, value_name = "N", value_parser = count)]
    cpus: Option<Limit>,
    /// The memory of all its VMs, running or not
    #[arg(long, value_name = "SIZE", value_parser = size)]
    memory: Option<Limit>,
    /// Its copies and moves that are queued or running
    #[arg(long, value_name = "N", value_parser = count)]
    jobs: Option<Limit>,
    /// Each disk's reads and writes a second
    #[arg(long, value_name = "N", value_parser = count)]
    disk_iops: Option<Limit>,
    /// Each disk's bytes read and written a second, such as 100MiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    disk_throughput: Option<Limit>,
    /// Lock each snapshot for this long, such as 14d. A shorter lock takes effect only after the old period
    #[arg(long, value_name = "T", value_parser = seconds)]
    lock: Option<Limit>,
    /// Start its VMs on other hosts once theirs has been silent this long. `site` follows `site set` again
    #[arg(long, value_name = "T|off|site", value_parser = restart_after)]
    restart_after: Option<Limit>,
}

#[derive(clap::Args)]
pub struct Schedule {
    /// Copy each flock that has no schedule of its own to this site, now and in future. `off` records that they
    /// are to have no copy, and `none` takes either choice back
    #[arg(long, value_name = "SITE2|off|none", value_parser = args::site)]
    protect: Option<Name>,
    /// The time between their snapshots, such as 15m. A new schedule needs it
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    every: Option<Duration>,
    #[command(flatten)]
    rules: Rules,
    /// Do not ask if the new rules delete snapshots
    #[arg(long, short)]
    yes: bool,
}

impl Schedule {
    /// `None` if nothing of it was given.
    fn request(&self) -> Option<ProjectProtectRequest> {
        let word = self.protect.as_ref().map(Name::as_str);
        let (off, lift) = (word == Some("off"), word == Some("none"));
        let request = ProjectProtectRequest {
            to: word.filter(|_| !off && !lift).map(Into::into),
            every_s: self.every.map(|every| every.as_secs_f64()),
            keep: self.rules.change(),
            off,
            lift,
            may_delete: false,
        };
        (request != Default::default())
            .then_some(ProjectProtectRequest { may_delete: self.yes, ..request })
    }
}

fn count(text: &str) -> Result<Limit, &'static str> {
    limit(text, text.parse().ok()).ok_or("give a whole number, or `none`")
}

fn size(text: &str) -> Result<Limit, &'static str> {
    limit(text, args::size(text).ok()).ok_or("give a size such as 100MiB or 2TiB, or `none`")
}

fn seconds(text: &str) -> Result<Limit, &'static str> {
    let rounded_up = args::duration(text).ok().map(|length| length.as_secs_f64().ceil() as u64);
    limit(text, rounded_up).ok_or("give a time such as 12h or 14d, or `none`")
}

fn restart_after(text: &str) -> Result<Limit, &'static str> {
    (text != "site").then(|| restarts::seconds(text)).transpose().map(Limit)
}

fn limit(text: &str, number: Option<u64>) -> Option<Limit> {
    (number.is_some() || text == "none").then_some(Limit(number))
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Ls { site } => {
                let list: ProjectList = session.client(&site)?.get("/v1/projects").await?;
                session.print(&list, describe(&list.projects))
            }
            Self::Set { site, name, options, schedule } => {
                let mut request = options.request(schedule.request());
                let is_empty = request.quota.is_empty() && request.settings == Default::default();
                ensure!(!is_empty, Usage("give a limit or a setting; --help lists them".into()));
                let client = session.client(&site)?.in_project(Some(name.to_string()));
                let route = &format!("/v1/projects/{name}");
                let trial = ProjectRequest { dry_run: true, ..request.clone() };
                // Elsewhere the site's refusal says what would go.
                if let Some(protection) = &mut request.settings.protection
                    && !protection.may_delete
                    && std::io::stdin().is_terminal()
                {
                    let ProjectChanged { deletes } = client.change(route, &trial).await?;
                    protection.may_delete = deletes.as_deref().map(confirm).transpose()?.is_some();
                }
                client.change::<ProjectChanged>(route, &request).await?;
                let ProjectList { projects } = client.get("/v1/projects").await?;
                session.print(&projects.first(), describe(&projects))
            }
        }
    }
}

impl Options {
    fn request(self, protection: Option<ProjectProtectRequest>) -> ProjectRequest {
        let quota = self.quota();
        let settings = SettingsChange {
            lock_s: self.lock.map(|Limit(length)| length.unwrap_or(0)),
            restart_after_s: self.restart_after.map(|Limit(seconds)| seconds),
            protection,
        };
        ProjectRequest { quota, settings, ..Default::default() }
    }

    fn quota(&self) -> Map<String, Value> {
        let all = [
            ("disk_bytes", self.disk),
            ("snapshots", self.snapshots),
            ("cpus", self.cpus),
            ("memory_bytes", self.memory),
            ("jobs", self.jobs),
            ("disk_iops", self.disk_iops),
            ("disk_bytes_per_s", self.disk_throughput),
        ];
        let given =
            all.into_iter().filter_map(|(name, limit)| Some((name.into(), json!(limit?.0))));
        given.collect()
    }
}

fn describe(projects: &[Project]) -> String {
    let share = |show: fn(u64) -> String, used: u64, limit: Option<u64>| match limit {
        Some(limit) => format!("{} of {}", show(used), show(limit)),
        None => show(used),
    };
    let number = |count: u64| count.to_string();
    let row = |Project { name, flocks, usage, quota, .. }: &Project| {
        let Quota { disk_iops, disk_bytes_per_s, .. } = quota;
        [
            name.clone(),
            number(*flocks),
            share(text::size, usage.disk_bytes, quota.disk_bytes),
            share(number, usage.snapshots, quota.snapshots),
            share(number, usage.cpus, quota.cpus),
            share(text::size, usage.memory_bytes, quota.memory_bytes),
            share(number, usage.jobs, quota.jobs),
            or_dash(*disk_iops),
            or_dash(disk_bytes_per_s.map(|rate| text::size(rate.get()) + "/s")),
        ]
    };
    let heads =
        ["PROJECT", "FLOCKS", "DISK", "SNAPSHOTS", "CPUS", "MEMORY", "JOBS", "IOPS", "THROUGHPUT"];
    let mut text = table(heads, projects.iter().map(row));
    text.extend(projects.iter().filter_map(|Project { name, settings, .. }| {
        let length = humantime::format_duration(Duration::from_secs(settings.lock_s?));
        Some(format!("Each snapshot of {name} is locked for {length}.\n"))
    }));
    text.extend(projects.iter().filter_map(|Project { name, settings, .. }| {
        Some(format!("VMs of {name} {}.\n", restarts::describe(settings.restart_after_s?)))
    }));
    for Project { name, settings, .. } in projects {
        let flocks = format!("Flocks of {name} with no choice of their own");
        text.extend(settings.protection_off.then(|| format!("{flocks} are to have no copy.\n")));
        if let Some(it) = &settings.protection {
            text += &format!(
                "{flocks} are copied to {} {}",
                it.site,
                describe_terms(it.every_s, it.keep)
            );
            text.extend(it.is_borrowed.then_some("That came with a failover or an evacuation.\n"));
        }
    }
    text
}
