//! The machines of one site, and the commands that its operator runs on its machines.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use api::{Code, Problem};
use catalog::Role;
use clap::{Args, Command};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::machine::Machine;
use crate::scenarios::{name, persist};
use crate::world::Stage;

/// The operator gives up on a request after this long. Its job may go on.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(20);
/// And waits this long for a site to serve after its start.
const START_TIME_MAX: Duration = Duration::from_secs(15);

pub struct Datacenter {
    pub name: &'static str,
    pub machines: Vec<Rc<Machine>>,
    /// The operator's client configuration, which has every site.
    config: PathBuf,
    token: std::cell::OnceCell<String>,
}

/// Reads a command's options as the command line does.
fn parse<T: Args>(line: &str) -> Result<T> {
    let command = T::augment_args(Command::new("").no_binary_name(true));
    Ok(T::from_arg_matches(&command.try_get_matches_from(line.split_whitespace())?)?)
}

impl Datacenter {
    /// Each machine comes with what its name adds to the site's. The first founds the site.
    pub fn new(site: &'static str, machines: &[(&str, &[Role])], root: &Path) -> Self {
        let machine = |(suffix, roles): &(&str, &[Role])| {
            Rc::new(Machine::new(name(&format!("{site}{suffix}")), roles, root))
        };
        let (machines, config) = (machines.iter().map(machine).collect(), root.join("admin.toml"));
        Self { name: site, machines, config, token: Default::default() }
    }

    pub async fn found(&self, stage: &Stage) -> Result<()> {
        node::init(name(self.name), parse(&self.machines[0].options())?, &self.config)?;
        let access = api::Config::load(Some(&self.config))?.access(self.name)?;
        self.token.get_or_init(|| access.token.clone());
        self.machines[0].start(stage).await;
        for machine in &self.machines[1..] {
            let enrol = async |request| Ok(self.post("/v1/enrol", request).await?);
            let join = async || node::join_by(&access, parse(&machine.options())?, &enrol).await;
            persist("joining", join).await?;
            machine.start(stage).await;
        }
        let is_healthy = async || {
            let status = self.get("/v1/status").await?;
            (status["healthy"] == true).then_some(()).with_context(|| status.to_string())
        };
        persist("founding", is_healthy).await
    }

    /// Whether any of its nodes runs.
    pub fn is_up(&self) -> bool {
        self.machines.iter().any(|machine| machine.is_up())
    }

    pub fn machine_names(&self) -> Vec<format::Name> {
        self.machines.iter().map(|it| it.name.clone()).collect()
    }

    pub async fn await_service(&self) {
        let serves = async {
            while self.get("/v1/flocks").await.is_err() {
                sleep(Duration::from_millis(500)).await;
            }
        };
        _ = timeout(START_TIME_MAX, serves).await;
    }

    /// The machine that the operator's requests go to.
    pub fn front(&self) -> &Machine {
        self.machines.iter().find(|it| it.is_up()).unwrap_or(&self.machines[0])
    }

    async fn call(&self, path: &str, body: Option<Value>) -> Result<Value, Problem> {
        let token = self.token.get().expect("the site is founded");
        let answer = timeout(REQUEST_TIME_MAX, self.front().call(token, path, body)).await;
        answer.unwrap_or_else(|_| Err(Code::Unavailable.because("no answer in time")))
    }

    pub async fn get(&self, path: &str) -> Result<Value, Problem> {
        self.call(path, None).await
    }

    pub async fn post(&self, path: &str, body: Value) -> Result<Value, Problem> {
        self.call(path, Some(body)).await
    }

    /// As `site pair`, which has each site trust the other in turn.
    pub async fn pair(&self, other: &Self) -> Result<(), Problem> {
        for (a, b) in [(self, other), (other, self)] {
            a.post("/v1/pairs", json!({ "site": b.get("/v1/site").await? })).await?;
        }
        Ok(())
    }

    fn backup_file(&self) -> PathBuf {
        self.config.with_file_name(format!("{}.backup", self.name))
    }

    pub fn has_backup(&self) -> bool {
        self.backup_file().exists()
    }

    pub async fn back_up(&self) -> Result<()> {
        self.save_backup(&self.get("/v1/backup?plain=true").await?)
    }

    pub fn save_backup(&self, records: &impl serde::Serialize) -> Result<()> {
        Ok(std::fs::write(self.backup_file(), serde_json::to_vec(records)?)?)
    }

    /// `site restore` of the latest backup, on a machine whose node is stopped.
    pub async fn restore(&self, machine: &Machine, options: &str) -> Result<()> {
        let (backup, own, config) = (self.backup_file(), machine.own_dir(), self.config.clone());
        let command: node::cli::Restore =
            parse(&format!("{} --dir {} {options}", backup.display(), own.display()))?;
        let restore = async move { command.run(true, Some(&config)).await };
        machine.run(restore).await.context("the machine has crashed")?
    }
}
