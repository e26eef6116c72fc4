//! Making a snapshot, checking one, and going back to one.

use api::Which;
use flock::{
    Change, Committed, PromoteRequest, RestoreRequest, Restored, SalvageRequest, Salvaged,
    Shortfall, SnapshotRequest, Verified,
};

use crate::args::{self, Target};
use crate::changes;
use crate::session::{Session, spin};
use crate::text::{bytes, table};

/// Cut all of a flock's disks at one instant, as a power cut would
#[derive(clap::Args)]
pub struct Snapshot {
    #[arg(value_name = "SITE:FLOCK[@NAME]", value_parser = args::target)]
    target: Target,
}

impl Snapshot {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let target = &self.target;
        let request = SnapshotRequest { snapshot: target.snapshot(), request_id: None };
        let done: Committed = session.act(target, "snapshot", &request).await?;
        session.print(&done, format!("Saved {}:{}@{}.", target.site, done.flock, done.snapshot))
    }
}

/// Set a stopped flock back to a snapshot, first saving the state that it replaces
#[derive(clap::Args)]
pub struct Restore {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    /// In place of @SNAP, the last snapshot before a time such as 2027-01-31T22:00Z, or 2h for that long ago
    #[arg(long, value_name = "TIME", value_parser = args::typed(crate::moment::past))]
    before: Option<args::Typed<jiff::Timestamp>>,
    /// Only this VM, while the others may run. May be repeated
    #[arg(long = "vm", value_name = "NAME")]
    vms: Vec<String>,
}

impl Restore {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, before, vms } = self;
        if target.snapshot.is_some() == before.is_some() {
            let text = "name a snapshot, as in east:shop@monday, or else give --before";
            return Err(crate::session::Usage(text.into()).into());
        }
        let snapshot = target.snapshot().unwrap_or_default();
        let (before, typed_times) = before.map(|it| (it.value, it.text)).unzip();
        if !vms.is_empty() {
            let change = Change::RestoreVms { snapshot, vms };
            let request = flock::ChangeRequest { change, before, typed_times, request_id: None };
            return changes::send(session, &target, &request).await;
        }
        let request = RestoreRequest { snapshot, before, typed_times, request_id: None };
        let done: Restored = session.act(&target, "restore", &request).await?;
        let target = Target { snapshot: Some(format::Name::new(&done.snapshot)?), ..target };
        session.print(
            &done,
            format!(
                "Restored {target}.{}{}",
                caveats(&done.passed_over, done.missing_bytes),
                saved_as(&done)
            ),
        )
    }
}

pub fn caveats(passed_over: &[String], missing_bytes: u64) -> String {
    let passed_over = match passed_over {
        [] => String::new(),
        [only] => format!(" A later snapshot was passed over: {only}."),
        all @ [.., next] => {
            format!(" {} later snapshots were passed over: {next}, for one.", all.len())
        }
    };
    passed_over + &holes(missing_bytes)
}

fn holes(missing_bytes: u64) -> String {
    match missing_bytes {
        0 => String::new(),
        missing => format!(
            " {} of it never arrived, and read as errors; `show` lists the snapshots without holes.",
            bytes(missing)
        ),
    }
}

/// Make a complete copy the live flock, when its home site is lost or no longer has it
#[derive(clap::Args)]
pub struct Promote {
    /// By default, the newest complete snapshot
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    /// Accept that the home site may still be running the flock until it hears of this. Without it, the other sites must first say that the flock has no home
    #[arg(long)]
    force: bool,
}

impl Promote {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, force } = self;
        let request = PromoteRequest { snapshot: target.snapshot(), force, request_id: None };
        let done: Restored = session.act(&target, "promote", &request).await?;
        let promoted = format!("{}:{}@{}", target.site, done.flock, done.snapshot);
        let next = match done.deleted_at_home {
            true => "It had been deleted at home, so launch it only if you want it back.",
            false => "Launch it next.",
        };
        session.print(
            &done,
            format!(
                "Promoted {promoted}.{} {next}{}",
                caveats(&done.passed_over, done.missing_bytes),
                saved_as(&done)
            ),
        )
    }
}

/// Give up the source of a flock that is still arriving, and keep all that has come
///
/// Blocks that never came read as errors, until they are written over or a paired site supplies them.
/// Clones and snapshots that wait for the same data are salvaged too.
#[derive(clap::Args)]
pub struct Salvage {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    /// Even if the source is still sending
    #[arg(long)]
    force: bool,
}

impl Salvage {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, force } = self;
        let request = SalvageRequest { force, request_id: None };
        let done: Salvaged = session.act(&target, "salvage", &request).await?;
        if done.incomplete.is_empty() {
            return session.print(&done, format!("Salvaged {target}. Nothing is missing."));
        }
        let row = |Shortfall { flock, snapshot, missing_bytes }: &Shortfall| {
            let name = snapshot.as_ref().map_or(flock.clone(), |name| format!("{flock}@{name}"));
            [name, bytes(*missing_bytes)]
        };
        let text = format!(
            "Salvaged {target}. What never arrived reads as errors, and `export --partial` lists it.\n{}",
            table(["NAME", "MISSING"], done.incomplete.iter().map(row))
        );
        session.print(&done, text)
    }
}

/// Read and check every chunk of a snapshot, and count its copies
#[derive(clap::Args)]
pub struct Verify {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
}

impl Verify {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let target = &self.target;
        let (client, route) = (session.client(&target.site)?, target.route("verify"));
        let which = Which { snapshot: target.snapshot.clone() };
        let done: Verified = spin(format!("verify {target}"), client.post(&route, &which)).await?;
        let copies = done.copies.iter().enumerate().filter(|(_, chunks)| **chunks > 0);
        let copies = copies.map(|(copies, chunks)| [copies.to_string(), chunks.to_string()]);
        let verdict = match (done.ok, done.may_be_on.is_empty()) {
            (true, _) => "is whole",
            _ if done.missing == 0 && done.missing_bytes > 0 => "has holes",
            (false, true) => "is damaged",
            (false, false) => "is partly out of reach",
        };
        let (size, copies) = (bytes(done.bytes), table(["COPIES", "CHUNKS"], copies));
        let uncounted = match Vec::from_iter(done.uncounted.iter().map(String::as_str)).join(", ") {
            names if names.is_empty() => names,
            names => {
                format!(" Copies on {names} are not counted, since no answer came from there.")
            }
        };
        let text = format!("{target} {verdict} ({size} read).{uncounted}\n{copies}");
        if done.ok {
            return session.print(&done, text);
        }
        let disks = done.damaged.join(", ");
        let error = match done.missing {
            0 if done.missing_bytes > 0 => format!(
                "{} of {disks} never arrived before the flock was salvaged; `export --partial` lists \
                 the ranges",
                bytes(done.missing_bytes)
            ),
            0 => format!("the map of {disks} does not fit its chunks; import the image again"),
            missing if !done.may_be_on.is_empty() => format!(
                "{missing} chunks of {disks} have no good copy within reach, but may be on {}; start \
                 any storage node that is down, or remove it if it is lost",
                done.may_be_on.join(" or ")
            ),
            missing => format!(
                "{missing} chunks of {disks} have no good copy; start any storage node that is down, \
                 or copy the snapshot again from the other site"
            ),
        };
        session.print_failure(&done, text, error)
    }
}

fn saved_as(done: &Restored) -> String {
    let saved = done.saved_as.iter().map(|name| format!(" The state before is kept as @{name}."));
    let aside = done.set_aside_as.iter().map(|name| {
        format!(" Its disks lacked data, and are kept with all their writes as the flock {name}.")
    });
    saved.chain(aside).collect()
}
