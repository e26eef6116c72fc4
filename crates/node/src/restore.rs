//! Rebuilding a lost catalog from a backup.
//!
//! Each part of the system edits the backup to allow for what may have happened since.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, ensure};
use api::{Credential, Token};
use catalog::keys::KnownKey;
use catalog::{Dump, EpochError, Node, Role, Seen, StartError, Survey, Taken, Takeover};
use flock::Network;
use format::Name;
use jiff::Timestamp;
use link::PairedSite;
use rpc::{Endpoint, KeyId};
use serde::Serialize;
use store::Store;

use crate::admission::{Roll, partners, rebuilding};
use crate::backup::{Backup, Keys};
use crate::enrol::Enrolment;
use crate::logs::{Dropped, Logs, audit_entry};
use crate::memory::Memory;
use crate::revoke::{Refused, Revoked};
use crate::{Folder, Settings, Word, data};

/// What an operator says is lost.
#[derive(Debug, Default, clap::Args)]
pub struct Losses {
    /// Nodes whose machines are off for good
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',', requires = "backup")]
    pub lost: Vec<Name>,
    /// Drop what a surviving log holds and the backup does not
    #[arg(long, requires = "backup")]
    pub force: bool,
    #[command(flatten)]
    pub word: Word,
}

#[derive(Debug, Default, Serialize)]
pub struct Restoration {
    pub records: usize,
    /// The records are those of a newer log in the node's data folder, and not the backup's.
    pub kept_log: bool,
    pub dropped: Option<Dropped>,
    /// The voters whose logs could not be read. What only they hold is dropped too.
    pub unread: Vec<Name>,
    /// Those that work again, as `NAME` or `PROJECT/NAME`.
    pub credentials: Vec<String>,
    /// The networks that projects may use again, as `NETWORK/PROJECT`.
    pub grants: Vec<String>,
    /// The sites that are trusted again.
    pub paired_sites: Vec<Name>,
    /// The node had no catalog role, so no other knows to look for the catalog on it.
    pub has_new_roles: bool,
    /// A new admin's token, if all that the backup has were revoked since, or may be lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// Makes a stopped node the only voter of a catalog that holds a backup's records. One that lacks the
/// catalog role gets it, and the link role too, so that the others can join it.
pub async fn restore(
    folder: &Folder,
    (backup, keys): (&Path, &Keys),
    losses: &Losses,
) -> anyhow::Result<Restoration> {
    let earlier = folder.settings()?.context(
        "this folder holds no node; give the --dir of one that is left, or rebuild a lost one with \
         `site init --backup`",
    )?;
    folder.require_own()?;
    let _stopped = folder.lock()?;
    let Backup { dump, authority, .. } = keys.open(backup)?;
    let endpoint = Endpoint::new(folder.identity(&earlier)?)?;
    let ca_pem = endpoint.identity().ca_pem;
    ensure!(authority.0.cert_pem == ca_pem, "{} is a backup of another site", backup.display());
    let listing = Listing::of(&dump, folder, &earlier.name)?;
    if earlier.has(Role::Catalog) {
        let done =
            pass_over_logs(folder, &earlier, &endpoint, dump, losses, listing, |_| Ok(())).await?;
        folder.save_seeds(&[earlier.peer()])?;
        return Ok(done);
    }
    let settings = earlier.able_to_lead()?;
    let (rack, weight) = folder.place()?.unwrap_or((String::new(), 1));
    let node = settings.record(rack, weight);
    let cert_pem = authority.issue_by(&endpoint, &node, &folder.key()?.public_pem)?;
    let enrol = |dump: &mut Dump| enrol(folder, dump, node);
    let done = pass_over_logs(folder, &settings, &endpoint, dump, losses, listing, enrol).await?;
    folder.save(&settings, &cert_pem, &ca_pem, &[settings.peer()])?;
    Ok(Restoration { has_new_roles: true, ..done })
}

/// Puts a backup, as `edit` leaves it, in the place of whatever logs survive.
pub(crate) async fn pass_over_logs(
    folder: &Folder,
    settings: &Settings,
    endpoint: &Endpoint,
    backup: Dump,
    losses: &Losses,
    listing: Listing,
    edit: impl FnOnce(&mut Dump) -> anyhow::Result<()>,
) -> anyhow::Result<Restoration> {
    let (mut dump, lost) = (backup.clone(), BTreeSet::from_iter(losses.lost.clone()));
    edit(&mut dump)?;
    rebuilding::claim(folder, endpoint, &backup).await?;
    let logs = Logs::new(folder, settings, endpoint, &backup, true)?;
    let survey = logs.survey(&lost).await?;
    if !losses.force {
        Dropped::require_none(&backup, &survey, &lost).await?;
    }
    let word = Some(&losses.word);
    let taken = take_epoch(folder, settings, endpoint, (&survey, &backup), &lost, word).await?;
    // The old catalog could confirm changes until now.
    let survey = logs.survey(&lost).await?;
    if !losses.force {
        let checked = Dropped::require_none(&backup, &survey, &lost).await;
        checked
            .context("the old catalog is stopped now, until `site recover` or another restore")?;
    }
    let mut memories = Memory::gather(folder, endpoint, &taken.fenced).await?;
    let mut dropped = None;
    if let Some((changes, newer)) = Dropped::by(&backup, &survey).await? {
        memories.push(Memory::in_log(&newer)?);
        Seen::in_log(&newer)?.add_to(&mut dump)?;
        let saved_as = changes.matters().then(|| logs.save(&newer)).transpose()?;
        dropped = Some(Dropped { saved_as, ..changes });
    }
    memories[0].ever_paired.extend(losses.word.possible_partners(&settings.site, &taken));
    let flags = [("force", losses.force), ("complete", losses.word.complete)];
    let (key, entry) = audit_entry("site restore", &lost, &flags);
    dump.put(&key, &entry);
    let records = (dump, disk::Age::MayLag);
    let (done, make) = rebuild(folder, &memories, settings, records, listing, taken)?;
    logs.replace_own(make)?;
    Ok(Restoration { dropped, unread: survey.silent(&lost), ..done })
}

/// What a backup says of the node that restores it.
#[derive(PartialEq)]
pub(crate) enum Listing {
    /// Or its name was another machine's.
    Absent,
    /// An earlier restore may have made it a catalog node, because those of the backup were lost.
    OtherNode,
    CatalogNode,
}

impl Listing {
    pub fn of(dump: &Dump, folder: &Folder, name: &Name) -> anyhow::Result<Self> {
        let own_pem = folder.key()?.public_pem;
        let is_same = dump.get::<Enrolment>(name)?.is_none_or(|known| known.public_pem == own_pem);
        Ok(match dump.get::<Node>(name)?.filter(|_| is_same) {
            None => Self::Absent,
            Some(known) if known.has(Role::Catalog) => Self::CatalogNode,
            Some(_) => Self::OtherNode,
        })
    }
}

/// Lists the folder's node in a backup, as `node join` would in a catalog. The key of a lost machine
/// that had its name is revoked.
pub(crate) fn enrol(folder: &Folder, dump: &mut Dump, mut node: Node) -> anyhow::Result<()> {
    let (name, public_pem) = (node.name.clone(), folder.key()?.public_pem);
    let key = KeyId::of_pem(&public_pem)?;
    ensure!(
        dump.get::<Revoked>(&key.0)?.is_none() && !folder.refused()?.here.contains(&key),
        "node {name} was removed from its site; restore on another"
    );
    if let Some(known) = dump.get::<Node>(&name)? {
        ensure!(
            known.roles.is_subset(&node.roles),
            "node {name} has more roles in the backup; give them all, or choose another --name"
        );
        node.state = known.state;
    }
    if let Some(lost) = dump.get::<Enrolment>(&name)?.filter(|it| it.public_pem != public_pem) {
        let lost = KnownKey::new(&name, &KeyId::of_pem(&lost.public_pem)?);
        dump.put(&lost.path(), &lost);
        dump.put(&lost.key.0, &Revoked { by_this_site: true });
    }
    dump.put(&name, &node);
    dump.put(&name, &Enrolment { public_pem });
    Ok(())
}

/// Fences every catalog that the site has had. It needs no `word` if the records are known to miss nothing.
pub(crate) async fn take_epoch(
    folder: &Folder,
    settings: &Settings,
    endpoint: &Endpoint,
    (survey, records): (&Survey, &Dump),
    lost: &BTreeSet<Name>,
    word: Option<&Word>,
) -> anyhow::Result<Taken> {
    // Stamps start from an epoch too, and outlast every other record of it.
    let stores = data::store_dirs(settings);
    let stamps = stores.iter().map(|dir| Store::highest_stamp_in(dir));
    let used = stamps.chain(survey.best().map(|(_, revision)| revision));
    let above = used.fold(collect::stamp_ahead_of(records)?, u64::max);
    let enrolments = records.list::<Enrolment>()?.into_iter();
    let takeover = Takeover {
        enrolled: enrolments.map(|(name, it)| (name, it.public_pem)).collect(),
        lost: lost.clone(),
        above,
        peers: survey.found().chain(folder.spares()?).collect(),
        stores: settings.has(Role::Storage),
        is_complete: word.is_none(),
        newer: word.iter().flat_map(|it| it.newer.clone()).collect(),
    };
    let take = |takeover| catalog::take_epoch(endpoint, folder.path(), records, takeover);
    let taken = match (take(takeover.clone()).await, word) {
        (Err(EpochError::Blind(known)), Some(word)) => {
            word.require(settings, &known, records, &folder.ever_paired()?)?;
            take(Takeover { is_complete: true, ..takeover }).await?
        }
        (taken, _) => taken?,
    };
    rebuilding::succeed(endpoint, settings.peer(), &taken).await?;
    Ok(taken)
}

/// Returns what creates the catalog, for [`Logs::replace_own`].
pub(crate) fn rebuild(
    folder: &Folder,
    memories: &[Memory],
    settings: &Settings,
    (mut dump, age): (Dump, disk::Age),
    listing: Listing,
    taken: Taken,
) -> anyhow::Result<(Restoration, impl FnOnce(&Path) -> Result<(), StartError>)> {
    let records = dump.records();
    let mut ever_paired =
        BTreeSet::from_iter(memories.iter().flat_map(|it| it.ever_paired.clone()));
    // Flocks wait for a site whose pairing is about to be withdrawn, too.
    ever_paired.extend(paired_sites(&dump)?);
    let (credentials, token) = revoke_again(memories, &mut dump, listing != Listing::CatalogNode)?;
    let (roll, own) = (Roll::in_records(&dump)?, folder.key_id()?);
    for (_, key) in roll.keys.iter().filter(|(name, key)| *name == settings.name && *key != own) {
        dump.put(&key.0, &Revoked { by_this_site: true });
    }
    folder.add_refused(Refused::of(BTreeMap::from_iter(dump.list()?).iter()))?;
    folder.save_roll(&roll)?;
    let (grants, paired_sites) = (grants(&dump)?, paired_sites(&dump)?);
    let new_node = (listing == Listing::Absent).then_some(&settings.name);
    let epoch = taken.epoch;
    let adjust = move |dump: &mut Dump, floor| {
        crate::abandoned::note(dump, floor)?;
        site::after_restore(dump, floor, &taken)?;
        flock::after_restore(dump, &settings.site, &Vec::from_iter(ever_paired), new_node)?;
        partners::after_restore(dump)?;
        collect::after_restore(dump);
        disk::after_restore(dump, age)?;
        host::after_restore(dump)
    };
    let done =
        Restoration { records, credentials, grants, paired_sites, token, ..Restoration::default() };
    Ok((done, move |dir: &Path| catalog::restore(dir, settings.peer(), dump, epoch, adjust)))
}

fn paired_sites(dump: &Dump) -> anyhow::Result<Vec<Name>> {
    Ok(dump.list::<PairedSite>()?.into_iter().map(|(_, site)| site.name).collect())
}

fn grants(dump: &Dump) -> anyhow::Result<Vec<String>> {
    let each = |(name, network): (String, Network)| {
        network.projects.into_keys().map(move |project| format!("{name}/{project}"))
    };
    Ok(dump.list()?.into_iter().flat_map(each).collect())
}

/// Revokes what the nodes have seen revoked. Returns the credentials that are left, and a new
/// admin's token if the site `needs_admin` or would otherwise have none.
fn revoke_again(
    memories: &[Memory],
    dump: &mut Dump,
    needs_admin: bool,
) -> anyhow::Result<(Vec<String>, Option<String>)> {
    memories.iter().try_for_each(|memory| memory.repeat_in_backup(dump))?;
    let mut working = Vec::from_iter(dump.list::<Credential>()?.into_iter().map(|(_, one)| one));
    working.retain(|one| one.works_at(Timestamp::now()));
    let is_admin = |one: &Credential| {
        one.role == api::Role::Admin && one.project.is_none() && one.expires.is_none()
    };
    let token = (needs_admin || !working.iter().any(is_admin)).then(Token::generate);
    if let Some(token) = &token {
        let name = format!("restored-{}", &token.key[..8]);
        dump.put(&token.key, &Credential { name, ..Credential::first_admin() });
    }
    let name = |one: Credential| match one.project {
        Some(project) => format!("{project}/{}", one.name),
        None => one.name,
    };
    let mut names = Vec::from_iter(working.into_iter().map(name));
    names.sort();
    Ok((names, token.map(|token| token.secret)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_whose_admins_were_all_revoked_since_the_backup_gets_a_new_one() {
        let (dir, mut dump) = (tempfile::tempdir().unwrap(), Dump::new());
        let folder = Folder::new(dir.path());
        dump.put("old", &Credential::first_admin());
        let memories = || [Memory::default(), Memory::in_folder(&folder).unwrap()];
        assert_eq!(
            revoke_again(&memories(), &mut dump, false).unwrap(),
            (vec!["admin".into()], None)
        );

        folder.add_revoked_credentials(vec!["old".into()]).unwrap();
        let (left, token) = revoke_again(&memories(), &mut dump, false).unwrap();
        assert!(left.is_empty() && dump.get::<Credential>("old").unwrap().unwrap().revoked);
        let new = dump.get::<Credential>(&Token::from_secret(token.unwrap()).key).unwrap();
        assert!(new.is_some_and(|new| new.works_at(Timestamp::now())));
    }
}
