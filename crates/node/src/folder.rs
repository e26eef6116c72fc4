//! The node's own folder. Every file in it is replaced whole, and only its owner can read it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Context;
use flock::{Pledge, Withdrawal};
use format::Name;
use rpc::{Identity, KeyId, NodeKey, Peer};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Settings;
use crate::admission::{Doorman, References, Roll};
use crate::recover::Unreported;
use crate::revoke::Refused;

const LOCK_WAIT: Duration = Duration::from_secs(3);
const SETTINGS: &str = "node.toml";
const KEY: &str = "key.pem";
const CERTIFICATE: &str = "cert.pem";
const AUTHORITY: &str = "ca.pem";
const REFUSED: &str = "revoked-keys.json";
const ROLL: &str = "enrolled-keys.json";
const REFERENCES: &str = "references.json";
const PAIRED: &str = "paired-sites.json";
const SEEDS: &str = "catalog-nodes.json";
const SPARES: &str = "catalog-spares.json";
const MARK: &str = "catalog-mark";
const TOKENS: &str = "revoked-credentials.json";
const LOCKS: &str = "locks.json";
const WITHDRAWALS: &str = "withdrawals.json";
const PLACE: &str = "place.json";
const ADDRESSES: &str = "last-addresses.json";
const RECOVERY: &str = "unreported-recovery.json";

/// Its clones take turns to update a file.
#[derive(Debug, Clone)]
pub struct Folder(PathBuf, Arc<Mutex<()>>);

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into(), Arc::default())
    }

    pub(crate) fn path(&self) -> &Path {
        &self.0
    }

    pub(crate) fn require_own(&self) -> anyhow::Result<()> {
        let is_anothers = |found: fs::Metadata| found.uid() != rustix::process::geteuid().as_raw();
        anyhow::ensure!(
            !self.0.metadata().is_ok_and(is_anothers),
            "{} belongs to another user, who could not read what this writes; run it as that user, \
             as in `sudo -u flockshift`",
            self.0.display()
        );
        Ok(())
    }

    /// `None` until `site init` or `node join` has finished here.
    pub fn settings(&self) -> anyhow::Result<Option<Settings>> {
        let parse = |text: String| toml::from_str(&text).with_context(|| self.invalid(SETTINGS));
        self.read(SETTINGS)?.map(parse).transpose()
    }

    pub(crate) fn required_settings(&self) -> anyhow::Result<Settings> {
        self.settings()?.with_context(|| {
            format!("{} holds no node; run `site init` or `node join` first", self.0.display())
        })
    }

    pub(crate) fn identity(&self, settings: &Settings) -> anyhow::Result<Identity> {
        Ok(Identity {
            name: settings.name.clone(),
            cert_pem: self.require(CERTIFICATE)?,
            key_pem: self.require(KEY)?,
            ca_pem: self.require(AUTHORITY)?,
        })
    }

    /// A client of the node's site, under the node's identity.
    pub fn connect(&self) -> anyhow::Result<site::Site> {
        let catalog = self.connect_as_node()?;
        Ok(site::Site::connect(catalog.clone(), catalog.endpoint().clone()))
    }

    pub(crate) fn connect_as_node(&self) -> anyhow::Result<catalog::Catalog> {
        let endpoint = rpc::Endpoint::new(self.identity(&self.required_settings()?)?)?;
        endpoint.set_revoked(self.refused()?.here);
        let catalog =
            catalog::Catalog::connect(endpoint, self.seeds()?).also_asking(self.spares()?);
        Doorman::start(self, &catalog, &rpc::Router::new())?;
        Ok(catalog)
    }

    /// The node's key, made on first use. It is saved before anyone hears of it, so that a join
    /// that is repeated after a crash is recognised as the same node.
    pub(crate) fn key(&self) -> anyhow::Result<NodeKey> {
        if let Some(pem) = self.read(KEY)? {
            return NodeKey::from_pem(&pem).with_context(|| self.invalid(KEY));
        }
        self.new_key()
    }

    pub(crate) fn key_id(&self) -> anyhow::Result<KeyId> {
        Ok(KeyId::of_pem(&self.key()?.public_pem)?)
    }

    pub(crate) fn new_key(&self) -> anyhow::Result<NodeKey> {
        let key = NodeKey::generate()?;
        write(&self.0.join(KEY), &key.key_pem)?;
        Ok(key)
    }

    /// The nodes to look for the catalog on.
    pub(crate) fn seeds(&self) -> anyhow::Result<Vec<Peer>> {
        serde_json::from_str(&self.require(SEEDS)?).with_context(|| self.invalid(SEEDS))
    }

    pub(crate) fn save_seeds(&self, seeds: &[Peer]) -> anyhow::Result<()> {
        self.save_json(SEEDS, &seeds)
    }

    /// The catalog nodes that this node last knew of, whether or not they voted.
    pub(crate) fn spares(&self) -> anyhow::Result<Vec<Peer>> {
        self.json_or_default(SPARES)
    }

    pub(crate) fn save_spares(&self, spares: Vec<Peer>) -> anyhow::Result<()> {
        self.update(SPARES, |known| *known = spares)
    }

    /// The file by which a lone voter knows an old disk.
    pub(crate) fn catalog_mark(&self) -> PathBuf {
        self.0.join(MARK)
    }

    /// The file by which a storage node knows an old copy of a journal.
    pub(crate) fn journal_witness(&self) -> PathBuf {
        self.0.join("journal-witness")
    }

    pub(crate) fn unreported_recovery(&self) -> anyhow::Result<Option<Unreported>> {
        self.json_or_default(RECOVERY)
    }

    pub(crate) fn save_unreported_recovery(&self, recovery: &Unreported) -> anyhow::Result<()> {
        self.save_json(RECOVERY, recovery)
    }

    /// If this fails, the next `site recover` only says the same again.
    pub(crate) fn forget_recovery(&self) {
        let _if_any = fs::remove_file(self.0.join(RECOVERY));
    }

    /// The node's rack and weight, as its last join gave them.
    pub(crate) fn place(&self) -> anyhow::Result<Option<(String, u32)>> {
        self.json_or_default(PLACE)
    }

    pub(crate) fn save_place(&self, node: &catalog::Node) -> anyhow::Result<()> {
        self.update(PLACE, |known| *known = Some((node.rack.clone(), node.weight)))
    }

    /// See [`catalog::Fitness::last_address`].
    pub(crate) fn last_addresses(&self) -> anyhow::Result<BTreeMap<Name, String>> {
        self.json_or_default(ADDRESSES)
    }

    pub(crate) fn save_last_addresses(&self, all: &BTreeMap<Name, String>) -> anyhow::Result<()> {
        self.save_json(ADDRESSES, all)
    }

    /// The keys of every credential that this node has seen revoked.
    pub(crate) fn revoked_credentials(&self) -> anyhow::Result<BTreeSet<String>> {
        self.json_or_default(TOKENS)
    }

    pub(crate) fn add_revoked_credentials(&self, keys: Vec<String>) -> anyhow::Result<()> {
        self.update(TOKENS, |known: &mut BTreeSet<String>| known.extend(keys))
    }

    /// The network grants and pairings that this node has seen withdrawn, by their records' keys.
    pub(crate) fn withdrawals(&self) -> anyhow::Result<BTreeMap<String, Withdrawal>> {
        self.json_or_default(WITHDRAWALS)
    }

    pub(crate) fn add_withdrawals(
        &self,
        seen: &BTreeMap<String, Withdrawal>,
    ) -> anyhow::Result<()> {
        self.update(WITHDRAWALS, |known: &mut BTreeMap<String, Withdrawal>| {
            for (key, withdrawal) in seen {
                if withdrawal.is_later_than(known.get(key)) {
                    known.insert(key.clone(), withdrawal.clone());
                }
            }
        })
    }

    pub(crate) fn locks(&self) -> anyhow::Result<BTreeMap<String, Pledge>> {
        self.json_or_default(LOCKS)
    }

    pub(crate) fn add_locks(&self, seen: &BTreeMap<String, Pledge>) -> anyhow::Result<()> {
        self.update(LOCKS, |kept| Pledge::remember(kept, seen))
    }

    /// `None` in a folder of release 0.8.0, until the node has reached the catalog.
    pub(crate) fn roll(&self) -> anyhow::Result<Option<Roll>> {
        self.json_or_default(ROLL)
    }

    pub(crate) fn save_roll(&self, roll: &Roll) -> anyhow::Result<()> {
        self.update(ROLL, |known: &mut Option<Roll>| known.get_or_insert_default().update(roll))
    }

    /// Does nothing if there is none.
    pub(crate) fn change_roll(&self, change: impl FnOnce(&mut Roll)) -> anyhow::Result<()> {
        self.update(ROLL, |known: &mut Option<Roll>| _ = known.as_mut().map(change))
    }

    pub(crate) fn references(&self) -> anyhow::Result<References> {
        self.json_or_default(REFERENCES)
    }

    /// Replaces a file that cannot be read, since other nodes give them again.
    pub(crate) fn add_references(&self, new: References) -> anyhow::Result<()> {
        let _turn = self.1.lock();
        let kept = self.references().unwrap_or_default();
        let mut all = kept.clone();
        all.add(new);
        if all == kept { Ok(()) } else { self.save_json(REFERENCES, &all) }
    }

    pub(crate) fn refused(&self) -> anyhow::Result<Refused> {
        self.json_or_default(REFUSED)
    }

    pub(crate) fn add_refused(&self, more: Refused) -> anyhow::Result<()> {
        self.update(REFUSED, |known: &mut Refused| known.extend(more))
    }

    /// Every site that this node has seen paired with its own.
    pub(crate) fn ever_paired(&self) -> anyhow::Result<BTreeSet<Name>> {
        self.json_or_default(PAIRED)
    }

    pub(crate) fn add_paired(&self, sites: impl Iterator<Item = Name>) -> anyhow::Result<()> {
        self.update(PAIRED, |known: &mut BTreeSet<Name>| known.extend(sites))
    }

    pub(crate) fn save_certificate(&self, cert_pem: &str) -> anyhow::Result<()> {
        write(&self.0.join(CERTIFICATE), cert_pem)
    }

    /// Settings go last: a crash before them leaves a folder that counts as not yet joined.
    pub(crate) fn save(
        &self,
        settings: &Settings,
        cert_pem: &str,
        ca_pem: &str,
        seeds: &[Peer],
    ) -> anyhow::Result<()> {
        if self.read(AUTHORITY)?.is_some_and(|earlier| earlier != ca_pem) {
            // What the node remembers is of another site.
            write(&self.catalog_mark(), "")?;
            catalog::forget_epochs(&self.0)?;
            self.save_json(PAIRED, &BTreeSet::<Name>::new())?;
            self.save_json(WITHDRAWALS, &BTreeMap::<String, Withdrawal>::new())?;
            self.save_json(LOCKS, &BTreeMap::<String, Pledge>::new())?;
        }
        self.save_certificate(cert_pem)?;
        write(&self.0.join(AUTHORITY), ca_pem)?;
        self.save_seeds(seeds)?;
        write(&self.0.join(SETTINGS), &toml::to_string(settings)?)
    }

    /// Held for as long as the node runs. It first waits for any command that has the folder.
    pub(crate) fn lock_to_run(&self) -> anyhow::Result<File> {
        Ok(self.lock()?.0)
    }

    /// Held by a command that works on a stopped node. The lock on the folder refuses a second
    /// holder. The one on the key is waited for, and a running node does not keep it.
    pub(crate) fn lock(&self) -> anyhow::Result<(File, File)> {
        let key = self.0.join(KEY);
        let turn = File::open(&key).and_then(|file| file.lock().map(|()| file));
        let turn = turn.with_context(|| format!("cannot lock {}", key.display()))?;
        let folder = File::open(&self.0)?;
        // A process that is seen to have ended keeps its files until its last thread leaves a sync.
        let began = Instant::now();
        while folder.try_lock().is_err() && began.elapsed() < LOCK_WAIT {
            std::thread::sleep(LOCK_WAIT / 100);
        }
        folder.try_lock().with_context(|| {
            format!("the node in {} is running already; stop it first", self.0.display())
        })?;
        Ok((folder, turn))
    }

    fn read(&self, file: &str) -> anyhow::Result<Option<String>> {
        read(&self.0.join(file))
    }

    fn json_or_default<T: DeserializeOwned + Default>(&self, file: &str) -> anyhow::Result<T> {
        let Some(text) = self.read(file)? else { return Ok(T::default()) };
        serde_json::from_str(&text).with_context(|| self.invalid(file))
    }

    /// Writes the file only if `change` changes it.
    fn update<T>(&self, file: &str, change: impl FnOnce(&mut T)) -> anyhow::Result<()>
    where
        T: Serialize + DeserializeOwned + Default + Clone + PartialEq,
    {
        let _turn = self.1.lock();
        let known: T = self.json_or_default(file)?;
        let mut changed = known.clone();
        change(&mut changed);
        if changed == known { Ok(()) } else { self.save_json(file, &changed) }
    }

    fn save_json(&self, file: &str, value: &impl Serialize) -> anyhow::Result<()> {
        write(&self.0.join(file), &serde_json::to_string_pretty(value)?)
    }

    fn require(&self, file: &str) -> anyhow::Result<String> {
        let path = self.0.join(file);
        read(&path)?
            .with_context(|| format!("{} is missing; run `node join` again", path.display()))
    }

    fn invalid(&self, file: &str) -> String {
        format!("{} is not valid", self.0.join(file).display())
    }
}

pub(crate) fn read(path: &Path) -> anyhow::Result<Option<String>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text.with_context(|| format!("cannot read {}", path.display()))?)),
    }
}

/// A crash leaves the old file or the new one.
pub(crate) fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    let replace = || {
        let path = std::path::absolute(path)?;
        let parent = path.parent().context("it has no folder")?;
        let new_folders = parent.ancestors().take_while(|folder| !folder.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(parent)?;
        // A power cut that took a folder's name would take all that was synced inside it.
        for folder in parent.ancestors().skip(1).take(new_folders) {
            File::open(folder)?.sync_all()?;
        }
        let mut file = tempfile::NamedTempFile::new_in(parent)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(File::open(parent)?.sync_all()?)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_waits_for_a_command_and_refuses_a_second_node() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        folder.key().unwrap();
        let command = folder.lock().unwrap();
        let _running = std::thread::scope(|scope| {
            let node = scope.spawn(|| folder.lock_to_run());
            std::thread::sleep(2 * LOCK_WAIT);
            assert!(!node.is_finished());
            drop(command);
            node.join().unwrap().unwrap()
        });
        assert!(folder.lock_to_run().is_err() && folder.lock().is_err());
    }
}
