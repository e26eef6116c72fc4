//! The catalog's logs, as a command on one node's machine finds them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use api::AuditEntry;
use catalog::{Dump, Keeper, Node, Record, StartError, Survey};
use format::Name;
use jiff::Timestamp;
use rpc::{Endpoint, Peer};
use serde::{Deserialize, Serialize};

use crate::{Folder, Settings, data};

/// A message names no more than this many things of a kind.
const LISTED_MAX: usize = 20;

pub(crate) struct Logs {
    endpoint: Endpoint,
    keeper: Keeper,
    own_dir: PathBuf,
    is_stopped: bool,
    voters: Vec<Peer>,
    others: Vec<Peer>,
}

impl Logs {
    /// Those of the nodes that `folder` or `records` name, and of the nodes that those name.
    pub fn new(
        folder: &Folder,
        settings: &Settings,
        endpoint: &Endpoint,
        records: &Dump,
        is_stopped: bool,
    ) -> anyhow::Result<Self> {
        if is_stopped {
            data::claim(settings, &endpoint.identity().ca_pem)?;
        }
        let mut others = folder.spares()?;
        for (_, node) in records.list::<Node>()?.iter().filter(|(_, node)| node.can_vote()) {
            others.extend(node.whereabouts());
        }
        others.push(settings.peer());
        let voters = folder.settings()?.map(|_| folder.seeds()).transpose()?.unwrap_or_default();
        let (keeper, own_dir) = (data::keeper(folder, settings), folder.path().to_owned());
        Ok(Self { endpoint: endpoint.clone(), keeper, own_dir, is_stopped, voters, others })
    }

    pub async fn survey(&self, lost: &BTreeSet<Name>) -> anyhow::Result<Survey> {
        let (voters, others) = (self.voters.clone(), self.others.clone());
        let stopped = self.is_stopped.then_some((&self.keeper, &*self.own_dir));
        let survey = Survey::take(&self.endpoint, voters, others, stopped).await?;
        let others = survey.other_protocols();
        if let Some((name, other)) = others.first_key_value() {
            bail!(
                "node {name} is running, but {other}. Install one release on every node, restart \
                 {}, and repeat this command",
                listed(others.keys())
            );
        }
        // A new machine may have the name of a lost one.
        let runs = |name: &&Name| **name != self.keeper.me.name && survey.has_answered(name);
        if let Some(name) = lost.iter().find(runs) {
            bail!("node {name} is running; leave it out of --lost, or switch it off for good");
        }
        Ok(survey)
    }

    pub fn save(&self, log: &Dump) -> Result<PathBuf, StartError> {
        self.keeper.save(log)
    }

    /// Gives this node the catalog that `make` creates in an empty folder.
    pub fn replace_own(
        &self,
        make: impl FnOnce(&Path) -> Result<(), StartError>,
    ) -> Result<(), StartError> {
        self.keeper.prepare_next(make)?;
        if self.is_stopped { self.keeper.take_next() } else { Ok(()) }
    }
}

/// What the best log that could be reached holds, and a backup does not.
#[derive(Debug, Serialize)]
pub struct Dropped {
    /// Whose log that is.
    pub node: Name,
    pub revision: u64,
    /// As `PROJECT/FLOCK@SNAPSHOT`.
    pub snapshots: BTreeSet<String>,
    /// Those that were made, changed, written or deleted, as `PROJECT/FLOCK`.
    pub flocks: BTreeSet<String>,
    /// How many records differ in each table.
    pub records: BTreeMap<String, usize>,
    /// The backup that was made of that log, on the machine that was restored.
    pub saved_as: Option<PathBuf>,
}

impl Dropped {
    /// With that log's records.
    pub(crate) async fn by(backup: &Dump, survey: &Survey) -> anyhow::Result<Option<(Self, Dump)>> {
        let Some((node, _)) = survey.best().filter(|(_, last)| *last > backup.revision()) else {
            return Ok(None);
        };
        let newer = survey.records().await?;
        let keys = newer.differences(backup);
        let records = BTreeMap::from_iter(keys.iter().map(|(table, it)| (table.clone(), it.len())));
        let snapshots = snapshots_only_in(&newer, backup)?;
        let flocks = catalog::changed_flocks(&newer, &keys)?;
        let dropped =
            Self { node, revision: newer.revision(), snapshots, flocks, records, saved_as: None };
        Ok((!dropped.records.is_empty()).then_some((dropped, newer)))
    }

    /// The backup's own entry is completed after it was taken, a restore follows the newest roster, and the
    /// rest change with time alone.
    pub(crate) fn matters(&self) -> bool {
        let single = [AuditEntry::TABLE, catalog::Vouchers::TABLE];
        !self.records.iter().all(|(table, count)| {
            flock::TICKING_TABLES.contains(&table.as_str())
                || (*count == 1 && single.contains(&table.as_str()))
        })
    }

    /// Fails if a restore of `backup` may drop what a log holds, other than those of the `lost`.
    pub(crate) async fn require_none(
        backup: &Dump,
        survey: &Survey,
        lost: &BTreeSet<Name>,
    ) -> anyhow::Result<()> {
        if let Some((dropped, _)) = Self::by(backup, survey).await?.filter(|it| it.0.matters()) {
            bail!(
                "node {} has a newer log than the backup, so a restore would drop {dropped}. Run \
                 `site recover` to keep all that, or add --force to drop it",
                dropped.node
            );
        }
        let unread = survey.unread();
        ensure!(
            unread.is_empty(),
            "the catalog's file on {} cannot be read, and may be newer than the backup; mend that \
             disk and run `site recover`, or add --force to drop it",
            listed(unread)
        );
        let silent = survey.silent(lost);
        ensure!(
            silent.is_empty(),
            "{} did not answer, and may hold changes that the backup lacks; start them, name those \
             that are off for good with --lost, or add --force to drop such changes",
            listed(silent)
        );
        Ok(())
    }
}

/// As much of a flock's record as tells its snapshots apart.
#[derive(Default, Serialize, Deserialize)]
struct Flock {
    snapshots: Vec<Snapshot>,
}

impl Record for Flock {
    const TABLE: &str = "flock";
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    label: Label,
    arriving: Option<serde_json::Value>,
}

#[derive(Serialize, Deserialize)]
struct Label {
    id: String,
    name: String,
}

/// A name may be used again, and a snapshot that is only arriving in the backup may never be whole.
fn snapshots_only_in(newer: &Dump, backup: &Dump) -> anyhow::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for (key, flock) in newer.list::<Flock>()? {
        let kept = backup.get::<Flock>(&key)?.unwrap_or_default().snapshots;
        let is_whole =
            BTreeMap::from_iter(kept.iter().map(|it| (&it.label.id, it.arriving.is_none())));
        let is_dropped = |it: &&Snapshot| is_whole.get(&it.label.id) < Some(&it.arriving.is_none());
        let dropped = flock.snapshots.iter().filter(is_dropped);
        names.extend(dropped.map(|it| format!("{key}@{}", it.label.name)));
    }
    Ok(names)
}

impl Display for Dropped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count: usize = self.records.values().sum();
        write!(f, "changes to {count} records (tables: {}", listed(self.records.keys()))?;
        for (kind, names) in [("flocks", &self.flocks), ("snapshots", &self.snapshots)] {
            if !names.is_empty() {
                write!(f, "; {kind}: {}", listed(names))?;
            }
        }
        f.write_str(")")
    }
}

pub(crate) fn listed(names: impl IntoIterator<Item = impl Display>) -> String {
    let names = Vec::from_iter(names.into_iter().map(|name| name.to_string()));
    match names.split_at_checked(LISTED_MAX) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// For a command that has no credential but the node's own key. With its key in the catalog.
pub(crate) fn audit_entry(
    command: &str,
    lost: &BTreeSet<Name>,
    flags: &[(&str, bool)],
) -> (String, AuditEntry) {
    let flags = flags.iter().filter(|(_, is_given)| *is_given).map(|(flag, _)| flag.to_string());
    let words = lost.iter().map(|name| format!("lost={name}")).chain(flags);
    let entry = AuditEntry {
        at: Timestamp::now(),
        credential: "(node key)".into(),
        role: api::Role::Admin,
        credential_project: None,
        address: "local".into(),
        project: None,
        path: command.into(),
        details: Vec::from_iter(words).join(" "),
        outcome: Some("ok".into()),
    };
    (format!("{:020}.node", entry.at.as_nanosecond()), entry)
}
