//! Bringing a catalog back from the logs that survive.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use api::{Credential, Token};
use catalog::{Catalog, Dump, Epoch, Node, Plan, Record, Restored, Role, Survey};
use format::Name;
use rpc::Endpoint;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::admission::rebuilding::{self, NotAdmitted};
use crate::logs::{Logs, audit_entry, listed};
use crate::memory::Memory;
use crate::refound::Refounded;
use crate::restore::{self, Listing};
use crate::{Folder, Settings, Word};

const FORGET_PAUSE: Duration = Duration::from_millis(500);
const ELECTION_TRIES: usize = 20;
const ELECTION_WAIT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Recovery {
    /// False if the lost voters may have confirmed changes that no other had. The catalog has then
    /// begun a new epoch, as after a restore.
    pub lost_nothing: bool,
    /// The node with the best log.
    pub from: Name,
    pub revision: u64,
    /// The nodes that have yet to be started, this one among them if it is stopped or must restart.
    pub to_start: Vec<Name>,
    /// Every link node was lost, so this node has taken that role.
    pub has_new_roles: bool,
    /// A new admin's token, if the catalog has no other, or this node has lost its folder.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// The node that began the epoch which this reports on, if that is another.
    #[serde(skip)]
    begun_elsewhere: Option<(Catalog, String)>,
}

/// What the operator has yet to be told of a new epoch. It is in the node's folder from before that
/// epoch's log is, since the log looks to a repeat like one that has lost nothing.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unreported {
    epoch: u64,
    from: Name,
    revision: u64,
    token: Option<String>,
}

/// The same in that epoch's log and without the token, for a repeat on another node. Keyed by the node
/// that began the epoch, which deletes it once its folder no longer has it.
impl Record for Unreported {
    const TABLE: &str = "unreported_recovery";
}

/// A running node's task. See [`Unreported`].
pub(crate) async fn forget_reported(folder: Folder, catalog: Catalog) -> Option<()> {
    let (me, mut restores) = (catalog.endpoint().name(), catalog.latest_restore());
    restores.wait_for(|epoch| *epoch > 0).await.ok()?;
    loop {
        catalog.wait::<Unreported>(me, |it| it.is_some()).await.ok()?;
        if folder.unreported_recovery().is_ok_and(|it| it.is_none()) {
            let _or_next_time = catalog.delete::<Unreported>(me).await;
        }
        sleep(FORGET_PAUSE).await;
    }
}

/// Once the result of [`recover`] has been shown, a repeat must not give it again.
pub async fn forget_recovery(folder: &Folder, done: &Recovery) {
    folder.forget_recovery();
    if let Some((catalog, author)) = &done.begun_elsewhere {
        // If this fails, the next `site recover` only says the same again.
        let _or_not = timeout(2 * ELECTION_WAIT, catalog.delete::<Unreported>(author)).await;
    }
}

impl Unreported {
    /// That of the epoch of the `records`, with its author if that is another node.
    fn find(
        folder: &Folder,
        me: &Name,
        records: &Dump,
    ) -> anyhow::Result<(Option<Self>, Option<String>)> {
        let Epoch(epoch) = Epoch::of(records.get::<Restored>(Restored::KEY)?.as_ref());
        Ok(match records.list::<Self>()?.into_iter().find(|(_, it)| it.epoch == epoch) {
            Some((author, it)) if author != me.as_str() => (Some(it), Some(author)),
            Some(_) => (folder.unreported_recovery()?.filter(|it| it.epoch == epoch), None),
            None => (None, None),
        })
    }

    fn token_in(self, records: &Dump) -> anyhow::Result<Option<String>> {
        let Some(Token { key, secret }) = self.token.map(Token::from_secret) else {
            return Ok(None);
        };
        Ok(records.get::<Credential>(&key)?.filter(|it| !it.revoked).map(|_| secret))
    }
}

/// The folder's node may be running or stopped. If it has lost that folder, `data` are its data folders.
/// Once the result has been shown, call [`forget_recovery`]. Until then a repeat gives it again.
pub async fn recover(
    folder: &Folder,
    data: &[PathBuf],
    lost: &BTreeSet<Name>,
    word: &Word,
) -> anyhow::Result<Recovery> {
    folder.require_own()?;
    let (identity, settings, refounded) = match folder.settings()? {
        Some(settings) => (folder.identity(&settings)?, settings, None),
        None => {
            let node = Refounded::from_data(folder, data)?;
            (node.identity.clone(), node.settings.clone(), Some(node))
        }
    };
    let stopped = folder.lock().ok();
    let endpoint = Endpoint::new(identity)?;
    ensure!(
        !lost.contains(&settings.name),
        "{} is this node; leave it out of --lost, even if its disk was lost",
        settings.name
    );
    let none = Dump::new();
    let known = refounded.as_ref().map_or(&none, |it| &it.records);
    if let Err(error) = rebuilding::claim(folder, &endpoint, known).await {
        let serves = error.downcast_ref().is_some_and(|it: &NotAdmitted| it.catalog_serves);
        ensure!(!serves, needless(&settings.name));
        return Err(error);
    }
    let logs = Logs::new(folder, &settings, &endpoint, &none, stopped.is_some())?;
    let survey = logs.survey(lost).await?;
    if let Some(refounded) = &refounded {
        require_needed(&endpoint, &survey).await?;
        refounded.save(folder)?;
    }
    let mut plan = survey.plan(lost, true)?;
    let mut records = survey.records().await?;
    let listing = Listing::of(&records, folder, &settings.name)?;
    // Only a new epoch lets a new key vouch in the place of a lost one.
    let rekeyed = records.get::<Node>(&settings.name)?.filter(|_| listing == Listing::Absent);
    if rekeyed.is_some() && refounded.is_none() {
        require_needed(&endpoint, &survey).await?;
    }
    if rekeyed.is_some() || !catalog::can_serve_without(&records, lost)? {
        plan = survey.plan(lost, false)?;
    }
    rekeyed.map_or(Ok(()), |node| restore::enrol(folder, &mut records, node))?;
    let nodes = Vec::from_iter(records.list::<Node>()?.into_iter().map(|(_, node)| node));
    let is_known = |name: &Name| nodes.iter().any(|it| it.name == *name) || survey.has_asked(name);
    let (earlier, author) = Unreported::find(folder, &settings.name, &records)?;
    let lost_nothing = plan == Plan::Elect && earlier.is_none();
    // Only a log with every confirmed change is sure to have every node.
    if let Some(name) = lost.iter().find(|name| lost_nothing && !is_known(name)) {
        bail!("the site has no node {name}; it has {}", listed(nodes.iter().map(|it| &it.name)));
    }

    let mut to_start = BTreeSet::from_iter(survey.silent(lost));
    to_start.extend(stopped.as_ref().map(|_| settings.name.clone()));
    let unreported = match plan {
        Plan::Elect if stopped.is_some() => {
            survey.require_every_commit(lost)?;
            survey.give_up(lost).await.map(|()| earlier)?
        }
        Plan::Elect => elect(folder, &endpoint, &survey, lost).await.map(|()| earlier)?,
        Plan::NewEpoch => {
            let found = (&survey, records, listing);
            Some(begin_epoch(folder, &settings, &endpoint, &logs, found, lost, word).await?)
        }
    };
    let has_new_roles = !nodes.iter().any(|it| it.has(Role::Link) && !lost.contains(&it.name));
    if has_new_roles {
        // One that runs at an earlier address takes the role only when it starts again.
        if stopped.is_none() && endpoint.connect(&settings.peer()).await.is_err() {
            to_start.insert(settings.name.clone());
        }
        let me = endpoint.identity();
        folder.save(&settings.with_link_role()?, &me.cert_pem, &me.ca_pem, &folder.seeds()?)?;
    }
    let ((from, revision), token) = match unreported {
        Some(Unreported { from, revision, token, .. }) => ((from, revision), token),
        None => (survey.best().ok_or(catalog::SurveyError::NoLog)?, None),
    };
    let to_start = Vec::from_iter(to_start);
    let begun_elsewhere =
        author.map(|author| (Catalog::connect(endpoint, survey.found().collect()), author));
    Ok(Recovery { lost_nothing, from, revision, to_start, has_new_roles, token, begun_elsewhere })
}

/// A node that has lost its folder stops every flock by recovering, so it may not if the others will do.
async fn require_needed(endpoint: &Endpoint, survey: &Survey) -> anyhow::Result<()> {
    let catalog = Catalog::connect(endpoint.clone(), survey.found().collect());
    ensure!(
        !matches!(timeout(2 * ELECTION_WAIT, catalog.tick()).await, Ok(Ok(_))),
        needless(endpoint.name())
    );
    Ok(())
}

fn needless(node: &Name) -> String {
    format!(
        "the catalog serves without this node; `node remove --force` {node}, and join it again. If no \
         other link node is left, first run `site recover --lost {node}` on a voter, which takes that role"
    )
}

/// Returns once the voters that are left have committed.
async fn elect(
    folder: &Folder,
    endpoint: &Endpoint,
    survey: &Survey,
    lost: &BTreeSet<Name>,
) -> anyhow::Result<()> {
    let catalog = Catalog::connect(endpoint.clone(), folder.seeds()?).also_asking(folder.spares()?);
    let (key, entry) = audit_entry("site recover", lost, &[]);
    for _ in 0..ELECTION_TRIES {
        survey.give_up(lost).await?;
        if let Ok(Ok(())) = timeout(ELECTION_WAIT, catalog.put(&key, &entry)).await {
            return Ok(());
        }
    }
    match &survey.silent(lost)[..] {
        [] => bail!(
            "the voters that are left have confirmed nothing; their logs say what they wait for"
        ),
        silent => bail!(
            "the catalog still waits for {}; start them, or add them to --lost",
            listed(silent)
        ),
    }
}

/// Makes this node the only voter of a catalog that holds the best log's records.
async fn begin_epoch(
    folder: &Folder,
    settings: &Settings,
    endpoint: &Endpoint,
    logs: &Logs,
    (before, mut records, listing): (&Survey, Dump, Listing),
    lost: &BTreeSet<Name>,
    word: &Word,
) -> anyhow::Result<Unreported> {
    let Some(node) = records.get::<Node>(&settings.name)?.filter(|_| settings.can_vote()) else {
        bail!(
            "this node cannot vote in the catalog that is left; run `site recover` on {}",
            listed(before.best().map(|(name, _)| name))
        )
    };
    // A node that has lost its folder cannot tell whether its log is old.
    let needed = (listing == Listing::Absent || !before.misses_nothing(lost)).then_some(word);
    let found = (before, &records);
    let taken = restore::take_epoch(folder, settings, endpoint, found, lost, needed).await?;
    // The old catalog could confirm changes until now.
    let survey = logs.survey(lost).await?;
    survey.plan(lost, false)?;
    if !survey.agrees_with(before) {
        records = survey.records().await?;
        if listing == Listing::Absent {
            restore::enrol(folder, &mut records, node)?;
        }
    }
    let (key, entry) = audit_entry("site recover", lost, &[("complete", word.complete)]);
    records.put(&key, &entry);
    site::LostWitnesses::note_recovery(&mut records, &taken)?;
    let mut memories = Memory::gather(folder, endpoint, &taken.fenced).await?;
    let partners = needed.iter().flat_map(|it| it.possible_partners(&settings.site, &taken));
    memories[0].ever_paired.extend(partners);
    let listing = if listing == Listing::Absent { listing } else { Listing::CatalogNode };
    let age = survey.require_every_commit(lost).map_or(disk::Age::MayLag, |()| disk::Age::Latest);
    let (from, revision) = survey.best().ok_or(catalog::SurveyError::NoLog)?;
    let owed = folder.unreported_recovery()?.map_or(Ok(None), |it| it.token_in(&records))?;
    let Epoch(epoch) = taken.epoch;
    let unreported = Unreported { epoch, from, revision, token: None };
    records.put(&settings.name, &unreported);
    let (done, make) =
        restore::rebuild(folder, &memories, settings, (records, age), listing, taken)?;
    let unreported = Unreported { token: done.token.or(owed), ..unreported };
    folder.save_unreported_recovery(&unreported)?;
    // The log goes last. Without it a repeat begins another epoch, but with it and the old seeds the node
    // would wait for the lost voters.
    folder.save_seeds(&[settings.peer()])?;
    logs.replace_own(make)?;
    Ok(unreported)
}
