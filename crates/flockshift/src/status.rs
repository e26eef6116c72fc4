//! `status` and `gc`.

use api::{Client, Collected, GcRequest, Urls};
use format::Name;

use crate::args;
use crate::session::{Session, spin};
use crate::text::{bytes, or_dash, word};

/// Show a site's health, space, repair backlog and link use
#[derive(clap::Args)]
pub struct Status {
    #[arg(value_parser = args::site)]
    site: Name,
}

impl Status {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let status = status(&session.client(&self.site)?).await?;
        session.print(&status, describe(&status))
    }
}

/// Run one whole collection cycle now
#[derive(clap::Args)]
pub struct Gc {
    #[arg(value_parser = args::site)]
    site: Name,
    /// Let go of the site's other histories that `status` names, and collect what only they need
    #[arg(long)]
    dismiss_forks: bool,
}

impl Gc {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let client = session.client(&self.site)?;
        let given = std::time::Instant::now();
        let Urls { epoch, restored_ms_ago, .. } = client.get("/v1/urls").await?;
        anyhow::ensure!(
            restored_ms_ago.is_none_or(|age| u128::from(age) >= given.elapsed().as_millis()),
            "site {} may have been restored while this command waited; run it again once you are sure \
             that no newer backup exists",
            self.site
        );
        let request =
            GcRequest { epoch: Some(epoch), dismiss_forks: self.dismiss_forks, request_id: None };
        let done: Collected = spin("collecting", client.post("/v1/gc", &request)).await?;
        session.print(&done, describe_cycle(&done))
    }
}

pub async fn status(client: &Client) -> anyhow::Result<api::Status> {
    Ok(client.get("/v1/status").await?)
}

fn describe(status: &api::Status) -> String {
    let api::Status { site, health, setbacks, link, imports, collection } = status;
    let up = health.nodes.iter().filter(|node| node.up).count();
    let [stored, free] = [health.stored_bytes, health.free_bytes].map(bytes);
    let mut lines = vec![format!("{site} is {}", word(health.state).replace('_', " "))];
    lines.extend(health.problems.iter().map(|problem| format!("  {problem}")));
    lines.push(format!("Nodes:  {up} of {} up", health.nodes.len()));
    lines.push(format!("Space:  {stored} stored in {} copies, {free} free", health.copies));
    lines.extend(status.space_warning().map(|warning| format!("        {warning}")));
    let moving = if health.rebalancing { "; rebalancing" } else { "" };
    let (chunks, partitions) = (health.repair_chunks, health.repair_partitions);
    lines.push(format!("Repair: {chunks} chunks, {partitions} partitions to compare{moving}"));
    if let Some(first) = setbacks.unprotected_flocks.first().filter(|_| !link.paired.is_empty()) {
        let count = setbacks.unprotected_flocks.len();
        lines.push(format!("Flocks: {count} unprotected here or at a partner, such as {first}"));
    }
    lines.extend(
        collection.last.iter().map(|last| format!("Last collection: {}", describe_cycle(last))),
    );
    lines.extend(collection.error.iter().map(|error| format!("Collection is failing: {error}")));
    lines.extend(imports.iter().map(|flock::OpenImport { project, flock, .. }| {
        format!(
            "Import: {flock} of project {project} is open; if its client has gone, \
             run `rm {site}:{flock} --imports --project {project}`"
        )
    }));
    for pair in &link.paired {
        let trip = or_dash(link.round_trip_ms.map(|ms| format!("{ms:.0} ms")));
        let age = setbacks.partner_age_s.get(&pair.site).filter(|age| **age >= 1.);
        lines.push(format!(
            "Link:   to {}, round trip {trip}, {}{}",
            pair.site,
            describe_cap(pair.cap_bits_per_s),
            age.map(|age| format!("; last heard {age:.1} s ago")).unwrap_or_default()
        ));
    }
    lines.extend(link.classes.iter().filter(|_| !link.paired.is_empty()).map(|class| {
        let [received, sent] = [class.received_bytes, class.sent_bytes].map(bytes);
        format!("        {:6} {received} in, {sent} out", class.class)
    }));
    lines.join("\n")
}

fn describe_cycle(cycle: &Collected) -> String {
    let mut text = format!("Freed {}.", bytes(cycle.bytes_freed));
    text.extend(
        cycle.blocked_by.iter().map(|hold| format!("\n  More is kept until this ends: {hold}")),
    );
    text.extend(cycle.warnings.iter().map(|warning| format!("\n  {warning}")));
    text
}

pub fn describe_cap(bits_per_s: Option<u64>) -> String {
    bits_per_s.map_or("no cap".into(), |bits| format!("capped at {} Mbit/s", bits as f64 / 1e6))
}
