//! What the tests of flocks, moves and jobs share.

use anyhow::{Context, Result, ensure};
use lab::harness::{Lab, PATIENCE, nbd_uris};
use lab::synthetic::World;
use lab::wait::until;
use lab::workload::Flock;
use serde_json::Value;
use tokio::task::JoinHandle;

/// Two sites of three storage nodes, each also a catalog and a link node, and two hosts.
pub async fn cluster(options: &[&str]) -> Result<Lab> {
    Lab::up(env!("CARGO_BIN_EXE_flockshift"), &[&["--nodes", "3"], options].concat()).await
}

/// The site as one of its nodes sees it, to set up what no command can.
pub fn inside(lab: &Lab, node: &str) -> Result<site::Site> {
    node::Folder::new(lab.dir().join(node).join("node")).connect()
}

/// A flock of two VMs that shares no data with a flock of another `number`.
pub fn sample(number: u64, mib_per_vm: u64, night: u64) -> Flock {
    World::new(number, mib_per_vm << 20).flock(number, 2, night)
}

/// Runs a command that should succeed. Its words hold no spaces.
pub async fn run(lab: &Lab, command: impl AsRef<str>) -> Result<Value> {
    lab.json(&command.as_ref().split(' ').collect::<Vec<_>>()).await
}

/// Runs a command that should fail, with `cause` in its message.
pub async fn refused(lab: &Lab, command: impl AsRef<str>, cause: &str) -> Result<()> {
    let command = command.as_ref();
    let message = lab.fails(&command.split(' ').collect::<Vec<_>>()).await?;
    ensure!(message.contains(cause), "`{command}` should have said {cause:?}, not: {message}");
    Ok(())
}

pub fn field(value: &Value, name: &str) -> String {
    value[name].as_str().unwrap_or_else(|| panic!("no {name} in {value}")).to_owned()
}

pub fn number(value: &Value, name: &str) -> u64 {
    value[name].as_u64().unwrap_or_else(|| panic!("no {name} in {value}"))
}

/// Runs a command that launches or shows a flock, and returns where its disks are served.
pub async fn served(lab: &Lab, command: impl AsRef<str>) -> Result<Vec<String>> {
    nbd_uris(&run(lab, command).await?)
}

/// Imports a flock at east as snapshot `s1`, and serves its disks.
pub async fn serve_at_east(lab: &Lab, flock: &Flock) -> Result<Vec<String>> {
    flock.import(lab, "east", &["--snapshot", "s1"]).await?;
    served(lab, format!("launch {} --disks-only", flock.at("east"))).await
}

/// Checks every byte of a snapshot through a clone, which it then removes.
pub async fn check_snapshot(lab: &Lab, site: &str, snapshot: &str, expected: &Flock) -> Result<()> {
    let command = format!("launch {}@{snapshot} --as checking --disks-only", expected.at(site));
    expected.check(&served(lab, command).await?).await?;
    run(lab, format!("stop {site}:checking")).await?;
    run(lab, format!("rm {site}:checking --yes")).await.map(drop)
}

pub async fn snapshots(lab: &Lab, flock: &str) -> Result<Vec<String>> {
    let shown = run(lab, format!("show {flock}")).await?;
    let listed = shown["snapshots"].as_array().context("no snapshots")?;
    Ok(listed.iter().map(|snapshot| field(snapshot, "name")).collect())
}

pub async fn state(lab: &Lab, flock: &str) -> Result<String> {
    Ok(field(&run(lab, format!("show {flock}")).await?, "state"))
}

/// Runs as many cycles as deleted data can take to go.
pub async fn collect(lab: &Lab, site: &str) -> Result<()> {
    for _ in 0..3 {
        run(lab, format!("gc {site}")).await?;
    }
    Ok(())
}

pub async fn flock_names(lab: &Lab, site: &str) -> Result<Vec<String>> {
    let listed = run(lab, format!("ls {site}")).await?;
    Ok(listed["flocks"]
        .as_array()
        .context("no flocks")?
        .iter()
        .map(|flock| field(flock, "name"))
        .collect())
}

/// Starts a copy or a move, and returns its job.
pub async fn detach(lab: &Lab, command: impl AsRef<str>) -> Result<String> {
    Ok(field(&run(lab, format!("{} --detach", command.as_ref())).await?, "job"))
}

pub async fn finish(lab: &Lab, job: &str) -> Result<Value> {
    run(lab, format!("job wait {job} --timeout {}", PATIENCE.as_secs())).await
}

/// Waits until the job, as `site` sees it, satisfies `holds`.
pub async fn job_when(
    lab: &Lab,
    site: &str,
    job: &str,
    holds: impl Fn(&Value) -> bool,
) -> Result<Value> {
    until("a job's state", PATIENCE, async || {
        let listed = run(lab, format!("job ls {site}")).await?;
        let found = listed["jobs"].as_array().into_iter().flatten().find(|view| view["job"] == job);
        let view = found.with_context(|| format!("{site} does not list {job}"))?;
        ensure!(holds(view), "it is {view}");
        Ok(view.clone())
    })
    .await
}

pub async fn flock_when(lab: &Lab, flock: &str, wanted: &str) -> Result<()> {
    until("a flock's state", PATIENCE, async || {
        let now = state(lab, flock).await?;
        ensure!(now == wanted, "{flock} is {now}, not {wanted}");
        Ok(())
    })
    .await
}

/// A guest that writes 1, 2, 3 and so on to its disk's first bytes until a write fails.
pub struct Counter(JoinHandle<u64>);

impl Counter {
    pub async fn start(uri: &str) -> Result<Self> {
        let disk = nbd::Client::connect(uri).await?;
        let write =
            async move |count: u64| disk.write(0, count.to_le_bytes().to_vec().into(), true).await;
        write(1).await?;
        Ok(Self(tokio::spawn(async move {
            let mut acknowledged = 1;
            while write(acknowledged + 1).await.is_ok() {
                acknowledged += 1;
            }
            acknowledged
        })))
    }

    pub fn is_writing(&self) -> bool {
        !self.0.is_finished()
    }

    /// Waits for the guest to be fenced, and checks that the disk at `uri` has its last write.
    /// A write that was acknowledged after the cut would be missing there.
    pub async fn check_fenced(self, uri: &str) -> Result<()> {
        let acknowledged =
            tokio::time::timeout(PATIENCE, self.0).await.context("it is still writing")??;
        let bytes = nbd::Client::connect(uri).await?.read(0, 8).await?;
        let found = u64::from_le_bytes(bytes[..].try_into()?);
        ensure!(
            found.wrapping_sub(acknowledged) <= 1,
            "{acknowledged} was acknowledged, and {found} is there"
        );
        Ok(())
    }
}

/// Checks every byte of every disk but the first, which a [`Counter`] has written to.
pub async fn check_others(flock: &Flock, uris: &[String]) -> Result<()> {
    Flock { name: flock.name.clone(), images: flock.images[1..].to_vec() }.check(&uris[1..]).await
}

/// Cuts the link, and checks that a moved flock has all of its bytes and of its guest's writes.
pub async fn check_without_link(
    lab: &Lab,
    moved: &Value,
    guest: Counter,
    flock: &Flock,
) -> Result<()> {
    lab.cut().await?;
    let uris = nbd_uris(moved)?;
    guest.check_fenced(&uris[0]).await?;
    check_others(flock, &uris).await
}
