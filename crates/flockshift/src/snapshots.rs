//! Making a snapshot, checking one, and going back to one.

use api::Which;
use flock::{
    Change, Committed, PromoteRequest, RestoreRequest, Restored, SnapshotRequest, Verified,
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
    #[arg(value_name = "SITE:FLOCK@SNAP", value_parser = args::snapshot)]
    target: Target,
    /// Only this VM, while the others may run. May be repeated
    #[arg(long = "vm", value_name = "NAME")]
    vms: Vec<String>,
}

impl Restore {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, vms } = self;
        let snapshot = target.snapshot().unwrap_or_default();
        if !vms.is_empty() {
            return changes::change(session, &target, Change::RestoreVms { snapshot, vms }).await;
        }
        let request = RestoreRequest { snapshot, request_id: None };
        let done = session.act(&target, "restore", &request).await?;
        session.print(&done, format!("Restored {target}.{}", saved_as(&done)))
    }
}

/// Make a complete copy the live flock, when its home site is lost
#[derive(clap::Args)]
pub struct Promote {
    /// By default, the newest complete snapshot
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    /// Accept that the home site may still be running the flock until it hears of this
    #[arg(long, required = true)]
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
        session.print(&done, format!("Promoted {promoted}. {next}{}", saved_as(&done)))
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
            (false, true) => "is damaged",
            (false, false) => "is partly out of reach",
        };
        let (size, copies) = (bytes(done.bytes), table(["COPIES", "CHUNKS"], copies));
        let text = format!("{target} {verdict} ({size} read).\n{copies}");
        if done.ok {
            return session.print(&done, text);
        }
        let disks = done.damaged.join(", ");
        let error = match done.missing {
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
