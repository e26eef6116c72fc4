//! Backup files, and the operator's keys for them.
//!
//! A backup is the catalog as JSON, in the `age` format. No catalog holds its key.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read, Seek};
use std::path::{Path, PathBuf};

use age::pq::{Identity, Recipient};
use age::secrecy::ExposeSecret;
use age::{DecryptError, Decryptor};
use anyhow::{Context, anyhow, bail, ensure};
use api::backup::Owner;
use api::{Config, ConfigError};
use catalog::Dump;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::certificate::SiteAuthority;

const ENCRYPTED: &[u8] = b"age-encryption.org/";

pub(crate) fn new_key() -> String {
    new_key_pair().0
}

/// A new key's secret half, and its public one.
pub fn new_key_pair() -> (String, String) {
    let key = Identity::generate();
    (text_of(&key), key.to_public().to_string())
}

fn text_of(key: &Identity) -> String {
    key.to_string().expose_secret().into()
}

/// What a site's backups are encrypted to.
pub struct PublicKey(Recipient);

impl PublicKey {
    /// A configuration may have either half of the key.
    pub fn of(config: &Config, site: &str) -> anyhow::Result<Self> {
        let Some(text) = config.sites.get(site).and_then(|it| it.backup_key.as_deref()) else {
            bail!(
                "a backup holds the site's secrets, and {} has no backup_key for {site}; run \
                 `flockshift site backup-key` and add the line that it prints, or add --plain if you \
                 encrypt the file yourself",
                config.path.display()
            );
        };
        let secret = text.trim().parse::<Identity>();
        match secret.map(|key| key.to_public()).or_else(|_| text.trim().parse()) {
            Ok(key) => Ok(Self(key)),
            Err(_) => bail!(
                "the backup_key of site {site} in {} is damaged; copy the whole key, which starts \
                 with AGE-SECRET-KEY-PQ-1 or age1pq1",
                config.path.display()
            ),
        }
    }
}

/// Writes a backup to what `path` leads to, and returns its size. With no `key` it is plain. A file is replaced in
/// one step, with one that only its owner can read, and only if it is empty or a backup of the same site.
pub async fn save(
    client: &api::Client,
    key: Option<&PublicKey>,
    (path, keys): (&Path, &Keys),
) -> anyhow::Result<u64> {
    // A download that is cut off starts its file again. In memory, no secret touches a disk.
    let mut backup = File::from(memfd_create("backup", MemfdFlags::CLOEXEC)?);
    let form = key.map_or("plain=true".into(), |PublicKey(key)| format!("key={key}"));
    client.download(&format!("/v1/backup?{form}"), &backup).await?;
    backup.rewind()?;
    let out = crate::OutFile::new(path, 0o600)?;
    if let Some(old) = out.replaces() {
        if keys.cannot_tell_owner_of(old) {
            let kept = old.with_added_extension("before-0.10");
            ensure!(!kept.try_exists()?, "{} is in the way; move it", kept.display());
            std::fs::rename(old, kept)?;
        }
        keys.require_replaceable(old, &backup)?;
        backup.rewind()?;
    }
    out.write(backup)
}

/// The secret keys that a restore may try.
pub struct Keys {
    keys: Vec<Identity>,
    /// Where they were sought.
    files: Vec<PathBuf>,
    /// It matters only if no other configuration has the key.
    unreadable: Option<ConfigError>,
}

pub(crate) struct Backup {
    pub dump: Dump,
    pub authority: SiteAuthority,
    /// The one that opened it.
    pub key: Option<String>,
}

impl Keys {
    /// Those of every site in the client's configuration, and in the one that `site init` writes.
    pub fn in_configs(client: Option<&Path>, written: &Path) -> Self {
        let mut found = Self { keys: Vec::new(), files: Vec::new(), unreadable: None };
        for config in [client, Some(written)].map(Config::load) {
            match config {
                Ok(config) => {
                    let texts = config.sites.into_values().filter_map(|site| site.backup_key);
                    found.keys.extend(texts.filter_map(|text| text.trim().parse().ok()));
                    found.files.push(config.path);
                }
                Err(error) => found.unreadable = found.unreadable.or(Some(error)),
            }
        }
        found.files.dedup();
        found
    }

    pub(crate) fn open(&self, path: &Path) -> anyhow::Result<Backup> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        self.read(&file, path)
    }

    /// A backup from before 0.10.0 names its site only to a secret key, which a machine that makes them need not have.
    fn cannot_tell_owner_of(&self, path: &Path) -> bool {
        let Ok(mut old) = File::open(path).map(BufReader::new) else { return false };
        self.keys.is_empty()
            && old.fill_buf().is_ok_and(|it| it.starts_with(ENCRYPTED))
            && Owner::in_header(old).is_none()
    }

    fn require_replaceable(&self, path: &Path, new: &File) -> anyhow::Result<()> {
        let old = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            old => old.context("the file that is there cannot be read")?,
        };
        if old.metadata()?.len() == 0 {
            return Ok(());
        }
        let cure = "name another file, or delete that one first";
        let Ok(owner) = self.owner(&old, path) else {
            bail!(
                "the file that is there is no backup, or an old one that your key does not open; {cure}"
            );
        };
        ensure!(
            owner == self.owner(new, path)?,
            "the file that is there is a backup of another site, or of an earlier one of this name; {cure}"
        );
        Ok(())
    }

    fn owner(&self, mut file: &File, path: &Path) -> anyhow::Result<Owner> {
        if let Some(owner) = Owner::in_header(BufReader::new(file)) {
            return Ok(owner);
        }
        file.rewind()?;
        Ok(Owner::of_authority(&self.read(file, path)?.authority.0.cert_pem))
    }

    fn read(&self, file: &File, path: &Path) -> anyhow::Result<Backup> {
        let name = path.display();
        let unreadable = || format!("cannot read {name}");
        let invalid = || format!("{name} is not a catalog backup");
        let mut file = BufReader::new(file);
        let is_encrypted = file.fill_buf().with_context(unreadable)?.starts_with(ENCRYPTED);
        let (dump, key): (Dump, _) = if is_encrypted {
            let opened = self.decrypt(file).with_context(|| format!("{name} is damaged"))?;
            let (dump, key) = opened.ok_or_else(|| self.none_opens(path))?;
            (dump, Some(text_of(key)))
        } else {
            (serde_json::from_reader(file).with_context(invalid)?, None)
        };
        let authority = dump.get(SiteAuthority::KEY)?.with_context(invalid)?;
        Ok(Backup { dump, authority, key })
    }

    fn decrypt(&self, mut file: impl Read) -> anyhow::Result<Option<(Dump, &Identity)>> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        for key in &self.keys {
            match Decryptor::new_buffered(&bytes[..])?.decrypt(std::iter::once(key as _)) {
                Err(DecryptError::NoMatchingKeys) => {}
                plain => return Ok(Some((serde_json::from_reader(BufReader::new(plain?))?, key))),
            }
        }
        Ok(None)
    }

    fn none_opens(&self, path: &Path) -> anyhow::Error {
        let lacks =
            self.files.iter().map(|file| format!("{} lacks it, or has it damaged", file.display()));
        let unreadable = self.unreadable.iter().map(|error| match error {
            ConfigError::Unreadable(file, cause) => format!("{}: {cause}", file.display()),
            other => other.to_string(),
        });
        anyhow!(
            "{} is encrypted; give --config a configuration with its site's secret backup_key ({})",
            path.display(),
            Vec::from_iter(lacks.chain(unreadable)).join("; ")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config(dir: &Path, key: &str) -> Config {
        let path = dir.join("admin.toml");
        let text = format!("[sites.east]\nurls = []\nca = 'c'\ntoken = 't'\nbackup_key = '{key}'");
        std::fs::write(&path, text).unwrap();
        Config::load(Some(&path)).unwrap()
    }

    fn encrypted_to(config: &Config) -> Vec<u8> {
        let mut dump = Dump::new();
        let authority = rpc::Authority::generate(&format::Name::new("east").unwrap()).unwrap();
        let owner = Owner::of_authority(&authority.cert_pem);
        dump.put(SiteAuthority::KEY, &SiteAuthority(authority));
        let plain = serde_json::to_string(&dump).unwrap();
        assert!(plain.contains("PRIVATE KEY"));
        let PublicKey(key) = PublicKey::of(config, "east").unwrap();
        let text = futures::stream::iter([Ok(plain.into())]);
        let pieces = api::backup::encrypt(text, &key, &owner).unwrap();
        let pieces = futures::executor::block_on_stream(Box::pin(pieces));
        let bytes = Vec::from_iter(pieces.flat_map(Result::unwrap));
        assert_eq!(Owner::in_header(&bytes[..]), Some(owner));
        assert!(!String::from_utf8_lossy(&bytes).contains("PRIVATE KEY"));
        bytes
    }

    fn open(config: &Config, bytes: &[u8]) -> Result<Option<String>, String> {
        let file = config.path.with_file_name("backup");
        std::fs::write(&file, bytes).unwrap();
        let keys = Keys::in_configs(Some(&file.with_file_name("absent")), &config.path);
        keys.open(&file).map(|backup| backup.key).map_err(|error| error.to_string())
    }

    #[test]
    fn the_public_half_makes_backups_that_only_the_secret_half_opens() {
        let (dir, key) = (tempfile::tempdir().unwrap(), Identity::generate());
        let public = key.to_public().to_string();
        let bytes = encrypted_to(&config(dir.path(), &public));
        for other in [public, new_key()] {
            let refusal = open(&config(dir.path(), &other), &bytes).unwrap_err();
            assert!(refusal.contains("admin.toml lacks it"), "{refusal}");
        }
        assert_eq!(open(&config(dir.path(), &text_of(&key)), &bytes), Ok(Some(text_of(&key))));
    }

    #[test]
    fn a_backup_that_was_cut_or_changed_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let config = config(dir.path(), &new_key());
        let whole = encrypted_to(&config);
        let mut changed = whole.clone();
        changed[whole.len() - 40] ^= 1;
        for bytes in [&changed[..], &whole[..whole.len() - 1], &whole[..60]] {
            assert!(open(&config, bytes).unwrap_err().contains("is damaged"));
        }
    }

    #[test]
    fn a_backup_that_names_no_site_is_replaced_only_if_it_opens_as_the_same_sites() {
        let dir = tempfile::tempdir().unwrap();
        let (old, new) = (dir.path().join("old"), dir.path().join("new"));
        let (secret, public) = new_key_pair();
        let whole = config(dir.path(), &secret);
        let keys = |config: &Config| Keys::in_configs(Some(&config.path), &config.path);
        std::fs::write(&new, encrypted_to(&whole)).unwrap();
        let text = serde_json::to_vec(&keys(&whole).open(&new).unwrap().dump).unwrap();
        // As release 0.9.0 wrote it.
        let bytes = age::encrypt(&public.parse::<Recipient>().unwrap(), &text).unwrap();
        std::fs::write(&old, bytes).unwrap();
        let replaces =
            |keys: Keys| keys.require_replaceable(&old, &File::open(&new).unwrap()).is_ok();
        assert!(replaces(keys(&whole)));
        assert!(!replaces(keys(&config(dir.path(), &public))));
        std::fs::write(&new, encrypted_to(&whole)).unwrap();
        assert!(!replaces(keys(&config(dir.path(), &secret))));
    }

    #[test]
    fn a_damaged_key_makes_no_backup_and_is_not_shown() {
        let (dir, key) = (tempfile::tempdir().unwrap(), new_key());
        let refusal = PublicKey::of(&config(dir.path(), &key[..60]), "east").err().unwrap();
        assert!(!refusal.to_string().contains(&key[20..60]), "{refusal}");
    }
}
